<!-- Written by scripts/generate-docs. Edit the files in journal/, and run it. -->
# Bugs: samba and NFS

## Behind a known issue or a limit

- [Handles of sealed files and of files in snapshots go stale](gateway-handles-go-stale.md)
- [NFS refuses what only an access list grants](nfs-ignores-grants.md)
- [A listing through NFS fails if a name goes meanwhile](nfs-listing-fails.md)
- [Through NFS, `..` led to a moved folder's old parent](nfs-parent-is-stale.md)
- [NFS refused shared locks on files that cannot change](nfs-shared-lock-refused.md)
- [Samba deletes or renames the successor of an open file](samba-acts-on-the-name.md)
- [Samba does not answer a flush that has failed](samba-leaves-a-flush-unanswered.md)
- [Samba's listings succeeded with names missing](samba-listing-ends-early.md)
- [Samba fails to open a name that is being replaced](samba-misses-a-replaced-name.md)
- [One ousted reader stops all Samba's users](samba-reader-stops-all.md)
- [Samba showed an old mtime for an open file](samba-shows-old-mtime.md)
- [An exclusive open through Samba binds only one gateway](share-modes-are-local.md)

## The others

- [Ganesha kept files open for minutes](ganesha-keeps-files-open.md)
- [Ganesha failed every call after its mount had been replaced](ganesha-outlives-its-mount.md)
- [NFS let in whom an access list shuts out](nfs-ignores-access-lists.md)
- [An NFS client reclaimed a lock that another had held meanwhile](nfs-lock-passes-in-a-restart.md)
- [Colleagues could not change what Samba had made in a set-gid folder](samba-defeats-set-gid.md)
- [A rename through Samba replaced a file that it must not](samba-rename-overwrites.md)
- [A second Samba gateway refused the owners of files](second-samba-gateway-refuses-owners.md)
- [A second gateway confirmed the writes that the first had lost](takeover-hides-lost-writes.md)
- [A replaced gateway carried out its old calls over newer work](takeover-lands-old-calls.md)
