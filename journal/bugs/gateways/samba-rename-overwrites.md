# A rename through Samba replaced a file that it must not

**Found by** an independent check during the work on 0.4.0. In 40 of 300 races both it and a `RENAME_NOREPLACE` on another machine won.

**Cause.** Samba 4.17 looks for the name and then calls `renameat`. No setting changes that.

**Fix.** A gateway's mount remembers the names that a thread has looked for in vain, until the thread meets them outside a rename. Its rename to such a name does not replace. Root is left out, since Ganesha looks as root in one thread and makes the name in another. So Samba's `admin users` are not covered.

**Test.** `a_rename_through_samba_replaces_no_file_that_has_just_been_made`.

**Cost.** Reasoned: on a gateway, a look at the caller's system call for each name that is missing, and a few MB. A rename that was meant to replace gets a false `EEXIST` if it loses that same race.
