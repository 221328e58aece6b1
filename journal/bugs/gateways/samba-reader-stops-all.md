# One ousted reader stops all Samba's users

**Found by** an independent check of 0.3.0. It was seen twice, with a `read-only` credential.

**Cause.** We infer that all Samba's processes count as the reader's job.

**Still open.** Nothing has been tried. It has no test, since Samba's own clients cannot lock bytes in SMB 2.
