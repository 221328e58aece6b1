# A restore sent a file of a sound set to `/lost+found`

**Found by** case 5 of `restore_amid_moves` in the simulator, which a model wrote. It was listed as `mend-misplaces-a-moved-file`.

**How it showed.** One set of three went back. A file on another, which had kept moving between them, ended with its inode number for a name.

**Cause.** We had guessed that the mend learnt too late which sets had gone back. Its log shows that it knew.
A move across sets is resolved at its old directory and at its file in parallel, and the mount had died with only the first done.
The decider then lost the commit, so the file's intent was dropped. Its pointer led to a sound directory that no longer had the entry,
and a mend made entries again only in directories that had gone back.

**Fix.** What makes an old name dangerous is that the *inode* may have gone back, since somebody may have removed the name since. So a whole mend now makes
the entry wherever the inode's set is sound. That undoes the move, which had not returned: the call waits for both resolves.

An audit's mend keeps the narrow rule. It runs on the decider's set even when it is the inode's that has lost a resolve.
`fsck --repair` knows of no set that has gone back, and still uses `/lost+found`.

**Cost.** If the inode's set has gone back as well and nobody has noticed, a removed file gets its old name where it got one in `/lost+found`.

**Test.** `a_file_keeps_one_of_its_own_names_when_a_restore_undoes_a_move_that_was_cut_short` cuts a move at 32 points. Nine failed in this way. The random test passes over no case any more.
