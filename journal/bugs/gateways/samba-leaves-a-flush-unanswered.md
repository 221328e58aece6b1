# Samba does not answer a flush that has failed

**Found by** an independent check of 0.3.0. It was seen twice, after a failed `fsync`.

**Cause.** Unknown, within Samba.

**Still open.** Nothing has been tried. It has no test, since Samba's own clients cannot send a flush.
