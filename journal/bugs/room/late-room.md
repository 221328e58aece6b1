# `ENOSPC` just before the room came back

**Found by** the independent review of 4a7cdd4 for a closed file, which our own documents admitted. Who found it for attributes was not recorded.

**How it showed.** On a full volume, a program removed large attributes and wrote, or closed a file that it had unlinked and wrote. The write failed, though the room came back by itself seconds later.

**The cause.** A write waits only while the servers say that they are reclaiming. They said so for deleted fragments, but for attributes and names only once a checkpoint, up to 30 s later, had found a purge due. Nor could
they know of a close before the client's next ping.

**The fix.** Deleting a name or an attribute, or an inode of any size, now counts as freeing room, from the entry that does it until the disk has been measured after the purge. On a full disk it also begins a checkpoint at once.
A client that is told that a set is full looks at the files which it has closed since the servers last heard, and waits if one has no name.

**The cost.** On a full volume, `ENOSPC` comes up to 6 s late after a rename or a removal, and up to 30 s late while those go on without a pause.

**What is left.** A `close` returns before the kernel tells the mount, so no other machine can be promised that room. Its write may get `ENOSPC` for 0.7 s. An attribute that is made smaller, and not removed, gives its room back only at the next checkpoint.

**The tests.** `a_full_disk_says_that_room_is_coming_as_soon_as_items_are_deleted`, `a_write_waits_for_the_room_of_an_attribute_that_has_just_been_removed` and `a_write_waits_for_the_room_of_a_nameless_file_that_its_machine_has_just_closed`.
