# Samba showed an old mtime for an open file

**Found by** an independent check during the work on 0.4.0. It was 9 s behind after three appends, and falling.

**Cause.** Samba 4.17 keeps the time in `locking.tdb` while the file is open, and prefers that to `stat`.

**Fix.** `smbd search ask sharemode = no` cures listings.

**Still open.** Questions about the file itself. We tried `smbd getinfo ask sharemode = no`, and Samba then told a time of 1970. The mount cannot help, since its answer is right and is ignored.

**Tests.** `samba_lists_the_present_mtime_of_an_open_file`. `samba_tells_the_present_mtime_of_an_open_file` is expected to fail.
