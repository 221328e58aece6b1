<!-- Written by scripts/generate-docs. Edit the files in journal/, and run it. -->
# Bugs: the store and its drives

## The others

- [A dead drive passed for sound](dead-drive-passes-for-sound.md)
- [Deleted rows slowed every scan, and kept their room](deleted-rows.md)
- [Deleting a fragmented file took memory without limit](deleting-takes-memory.md)
- [A drive was called drained while it had the last copy](drained-drive-has-the-last-copy.md)
- [Failed syncs at a start, and then a power cut, emptied a sound store](false-rollback.md)
- [A server with a hung drive could not be restarted](hung-drive-blocks-a-restart.md)
- [An idle store began its scrub again at each start](idle-scrub-forgets-its-place.md)
- [Each lock and unlock left a deleted key](lock-keys.md)
- [`heal` passed a store whose extent files were gone](lost-extent-files.md)
- [An emptied WAL went unnoticed](lost-wal.md)
- [An old image of a drive passed for the drive](old-image-between-looks.md)
- [A power cut after a copy lost a whole set](power-cut-after-a-copy.md)
- [A power cut lost drives that had just been restored](power-cut-loses-restored-drives.md)
- [After a restart, a snapshot had a newer write's fragments](replay-forgets-a-large-write.md)
- [Rot in a quarantined copy stops all repair of fragments](rot-in-quarantine.md)
- [A server started without its drives](server-starts-without-its-drives.md)
- [A server stopped answering while its index committed](server-waits-for-its-index.md)
- [A server with a slow disk grew without bound](slow-disk-memory.md)
- [Writing a sparse file twice stopped the whole set](sparse-file-written-twice.md)
- [A power cut during a checkpoint made a server discard its store](torn-index-edit.md)
