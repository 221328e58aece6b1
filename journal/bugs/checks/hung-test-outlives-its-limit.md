# A hung test held CI for all of its 90 minutes

**Found by** CI. A model's reading of the tests gave the cause.

**How it showed.** nextest said that it was ending the test, and then waited for ever. `guard::hang_on_purpose` repeats that: with a limit of 12 s and no
guard, nextest still waited a minute later.

**Cause.** nextest signals the test's process group. The mount is in another, and a thread whose request it has read outlives `SIGKILL`.

**Fix.** `scripts/guard-test` adopts all that a test starts. At the signal it prints their stacks and logs, aborts their mounts and kills them. The same hang
then ends 5 s after its limit. The limit fell from twenty minutes to five for all but the simulator, the models and the tests with long limits of their own.
`scripts/known-issues` had no limit at all, and now runs its tests through nextest. A test that hangs there is an error, whatever it has printed.

- The test needs a process group of its own. Otherwise the signal takes its stacks away before they are read.
- For root, the guard gives the test a mount namespace. That is simpler than finding its mounts afterwards.
- `eu-stack` cannot stop a thread that waits for a mount, so such a thread has only its kernel stack. That is the 5 s.

**Cost.** One start of Python for each test. Without root, a hung test leaves its dead mounts behind.

**Tests.** `a_hung_test_fails_with_its_stacks_and_logs_and_leaves_nothing` and `the_guard_passes_on_what_a_test_prints_and_how_it_ends`.
