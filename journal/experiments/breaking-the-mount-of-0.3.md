# Trying to break the mount of 0.3.0
