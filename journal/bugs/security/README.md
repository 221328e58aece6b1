<!-- Written by scripts/generate-docs. Edit the files in journal/, and run it. -->
# Bugs: security

## Behind a known issue or a limit

- [A listing left out names that have the same hash](colliding-names.md)
- [A cached file's handle led out of a subfolder, and past root's squashing](handle-leads-out-of-subfolder.md)
- [A read-only bind could seal and remove a tree](read-only-bind-removes-a-tree.md)
- [Readers and past mounts leave rows for good](reader-fills-servers.md)
- [A squashed root passed the checks that only the kernel makes](root-squash-leaks.md)
- [Two credentials could end each other's sessions](sixteen-bit-identity.md)
- [A program went on in a tree that had left its mounted folder](subfolder-escape.md)

## The others

- [Callers used up a server's descriptors](callers-use-up-descriptors.md)
- [A revoked credential's change was made after the command had returned](change-after-revocation.md)
- [A container's root saw the names of `trusted.` attributes](container-root-sees-trusted-names.md)
- [Several credentials together could use up a server's memory](credentials-exhaust-memory.md)
- [Servers that were cut off stopped serving honest mounts](cut-off-server-stops-serving.md)
- [Root's `dev up` obeyed another user's folder](dev-folder-of-another-user.md)
- [An entry under a false key blocked its directory](entry-under-a-false-key.md)
- [An evicted mount wrote again after the servers had restarted](evicted-mount-comes-back.md)
- [A false cached reply crashed a mount](false-cached-reply.md)
- [A false parent hung a mount's renames](false-parent.md)
- [A writer could forge the repair that it relayed](forged-relay.md)
- [A user's bytes passed for WAL batches](forged-wal-batches.md)
- [One server's word started a whole mend](hearsay-starts-a-mend.md)
- [One server's word can stop its set](lying-server.md)
- [One inode with many transaction records swells every server](many-transaction-records.md)
- [Memory that no quota counted](memory-outside-the-quotas.md)
- [One server's word stops a set](one-servers-word.md)
- [One user could take all of a mount's file locks](one-user-takes-all-locks.md)
- [Reads of one huge item took gigabytes of a server's memory](pages-of-a-huge-item.md)
- [Keys, counts and log lines that a peer chooses](peers-keys.md)
- [Any local user could read a server's files](readable-store.md)
- [Two read-only sessions stopped a writer](readers-stop-a-writer.md)
- [A name was made by an access list that had been replaced](replaced-access-list.md)
- [Requests that waited for a busy machine were outside every quota](requests-outside-every-quota.md)
- [A restored set lets a revoked credential in](restored-set-forgets-revocations.md)
- [Servers that only mounts reached stopped serving after a revocation](revocation-stops-cut-off-servers.md)
- [A revoked credential took the volume over](revocation-undone.md)
- [A revocation missed one of a volume's first credentials](revoke-misses-a-first-credential.md)
- [`credential revoke` succeeded, and the farm went on writing](revoke-misses-a-reissued-credential.md)
- [A server that was cut off served a revoked credential](revoked-caller-at-a-cut-off-server.md)
- [A server that had just started served a revoked credential](revoked-caller-at-a-starting-server.md)
- [Root obeyed folders that another user controlled](root-trusts-a-named-folder.md)
- [`seal --remove` deleted another user's private folder](seal-remove-deletes-anothers-files.md)
- [Revoking a server did not wait for the other sets](server-revoked-in-one-set.md)
- [Four small openings](small-openings.md)
- [The new gate kept a squashed root from sealed files that it had reached by a path](squashed-root-loses-sealed-files.md)
- [Two processes passed for one server](two-credentials-for-a-server.md)
- [`credential revoke` succeeded although no server had saved the revocation](unsaved-revocation.md)
- [Three stolen credentials fool a node whose volume file is not signed](unsigned-description.md)
- [Root's mount believed a user's list of locks](users-lock-list-cuts-off-mount.md)
- [A writer could tamper with the counter of inode numbers](writer-tampers-with-the-counter.md)
