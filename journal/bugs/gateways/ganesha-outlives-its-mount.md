# Ganesha failed every call after its mount had been replaced

**Found by** an independent check of 0.3.0. Clients got `SERVERFAULT` until it was restarted.

**Cause.** It holds a descriptor of the dead mount.

**Fix.** The guide binds its unit to the mount's, which also wants it.

**Test.** Each case in `gateways/cases.py` checks that the guide writes those lines. No test runs them under systemd.

**Cost.** Clients lose their locks, as they did with the mount.
