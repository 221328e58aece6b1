# Notices against watches
