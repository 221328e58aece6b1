# The guide's loop restarted the next server although `heal` had failed

**Found by** a model that read the guide at e036ebb7. A second restart beside a server that has not come back stops the set's writes.

**Cause.** The loop's two commands were not joined. The guide's test runs under `set -e`, which hid that.

**Fix.** The loop ends at the first failure, as that of the upgrade guide does. That guide also had root install a package from `/tmp`, where any
user can take the name first. It now uses root's home.

**Test.** `no_guide_restarts_a_second_server_after_a_failed_heal`.
