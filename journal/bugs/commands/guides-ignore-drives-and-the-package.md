# The manual's steps left drives out, and did not fit the package

**Found by** a review of the design, and two independent checks.

**How it showed.** A backup or a moved kept copy had no large files, and the steps of a restore did not mention drives. Two pages each added an `OPTIONS=` line, of which the last took `--drives` or `--trust-clock` away.
`systemctl edit --stdin` needs systemd 256, where 251 is promised. After root had taken a salvage back, no server started.

**The cause.** No test ran those steps, and the one of the installation ran servers as root. A server failed if it could not close root's new `sixfold-kept.undone` to other users.

**The fix.** The steps are commands, which copy drives with data folders. The unit has `DRIVES` and `CLOCK`, and may write to `/srv/sixfold`. A server only warns of a copy that it cannot close, since the store inside is private.

**The test.** `the_steps_to_back_up_restore_and_move_a_store_work_as_written`. Its stand-in for systemd runs a server as the unit's user, with the unit's settings and writable paths. No real systemd has run these steps.

**The cost.** None.
