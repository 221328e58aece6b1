# Samba deletes or renames the successor of an open file

**Found by** an independent check of 0.3.0. Its delete-on-close removed the file that another machine had put at that name.

**Cause.** Samba checks its descriptor, and then acts on the name. Only its own clients are kept from replacing an open file.

**Fix.** That check is an `fstat`, which the mount sees. So a gateway's mount remembers the last files that a thread has read the attributes of, and their names. Its unlink or rename gets `ENOENT` if the last with that name is not the one that is there now.
We first thought of going by the thread's last lookup, but any listing would have spoilt that. Keeping only a file's last name failed its test in the same way. Failing the `fstat` of a deleted file would have harmed readers, and missed a file that was only moved away.

**Still open.** Every step of a path reads a folder's attributes, so folders are not covered. Nor is a file that is replaced between the kernel's lookup and the change, which names no inode.

**Tests.** `samba_deletes_the_file_that_is_open_and_not_its_successor`. `samba_deletes_the_folder_that_is_open_and_not_its_successor` is expected to fail.

**Cost.** Reasoned: 16 bytes for each node, and on a gateway its last four names.
