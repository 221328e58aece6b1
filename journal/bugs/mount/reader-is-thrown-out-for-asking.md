# A reader lost its sessions for asking about a lease

**Found by** `every_call_ends_whatever_well_formed_replies_have_been_cached_for_it`, before any release had it.

**Cause.** A read that meets a lease in a set that cannot write asks the servers whether its holder lives. Only a writer might ask that, and only about a file.
So a forged conflict on a directory made an honest mount break the rule, and the servers turned it away. By reading, so would every read-only mount that met such a lease.

**Fix.** A read-only credential may inspect one file. That adds the ids of its lock holders, and whether it is open, to the state that a grant shows. No client sends the question unless its role allows it.

**Tests.** That one, and `four_servers_give_a_read_only_mount_a_file_whose_writer_has_died`. Nothing changes while a set can write.
