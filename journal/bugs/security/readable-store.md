# Any local user could read a server's files

**Found by** models' independent tests at 79eb0a9, and again by the independent review of 4a7cdd4.

**How it showed.** Outside the systemd unit, a store's folders and files got the default umask. Four fragments in six hold a file's plain bytes, and the WAL holds names and attributes.

**The cause.** Only the unit set a umask.

**The fix.** The store makes its folder with mode 700. Each time it opens, it takes all access by others from that folder and from any that were set aside.

**The cost.** A backup must run as the server's user, or as root.

**The test.** `only_the_servers_user_may_enter_a_store_or_one_that_was_set_aside`.
