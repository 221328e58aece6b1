# The store and its drives: state and next steps

## What there is

| Piece | State |
|---|---|
| A purge holds no commit up, (`../decisions/purges-beside-commits.md` in the patch) and old segments are opened after the start | Tested. It changes no simulated timing, and can land alone |
| Brief files (`../decisions/brief-files.md` in the patch) | Tested, and measured on one store. Not measured on a cluster |
| Drives, (`../decisions/drives.md` in the patch) the mover and their faults, `drive add` and `drain`, `dev up --drives`, `status`, `backup open` | Tested: the store's own tests, 3,000 seeds of `--runs drives`, and five tests of real processes. Only its author has tested it |
| Streams wait while the drives are behind; the scrub is paced by the drives; `heal` shows the bytes owed | **Never run or linted.** The libraries compile. `heal.rs` and the tests of the store and of real processes have not been compiled since |

The last row is the commit "Hold streams while the drives are behind, and pace the scrub by the drives". Run its four tests first: `streams_that_outlast_the_flash_...`, `streams_are_held_only_while_...`,
`the_scrub_gets_through_the_drives_in_time_...` and `a_drive_that_hangs_holds_no_call_up`. The first one's limit of 100 ms is a guess, it has a `println!` to remove, and nobody has seen that it fails without the hold.
`Space` has a new field, so the wire's recorded encodings may want a sample. Nor have the two planted bugs of drives been tried against their tests.

The simulator's other runs keep `number_ranges` at 0, so only the runs with drives cover the quick lock of a new inode. With it on everywhere, `a_call_whose_every_attempt_is_aborted_ends_at_its_deadline` failed, probably because it depends on the phase of two clients.

## Two failures of the simulator, in healing

Both came when several changes that shift timing were merged. Neither is fixed, and no test has been changed for them.

- **Seed 968** is the known issue `undecided-file-needs-a-salvage`, by its trace. All six lose power 3 ms after a new directory's first entry was sent, and two have it. Two others run on wrong folders, and their right ones come back without the entry,
  counting as old. So `is_undecided` holds for ever, while `play_swap_under_load` demands healing with no command. Nothing is lost, but the issue's advice to put a folder back fails here.
  A cure needs the folders that return to prove that they are the ones that were there at the power cut, so that their lack of the entry counts. Each store records where its runs ended, which may be enough.
- **`two_disks_that_are_lost_under_load_are_rebuilt_with_no_salvage`, case 0,** ends with one unrepairable inode. **Our guess, from reading only:** a commit is on just three of the four stores that are left, which the test allows.
  But it looks for that after 60 s, and after 30 the fourth store takes the version without its fragments (`is_fourth`), so `is_short_of_fragments` no longer sees it. Open snapshots of the four disks from before their start to find out.
  If all four had the commit, this is a loss of data. If not, the test should judge by those snapshots.

## Not begun

1. **Measure** on drives of capped speed: cold reads from four against `fio`, writes that outlast the flash, and a hot write's p99 beside a hung drive.
2. **Share each drive's time** among clients, the mover, rebuilding and the scrub. `WatchedThreads` has one queue. Slow drives also count in the disk time that pongs report, so they can pass for an overload, and clients hedge their reads after 50 ms.
3. **Read a whole piece ahead** for a sequential fetch. A read that crosses pieces asks their drives in turn, and so does the scrub.
4. **Rebuild quickly.** Owed fragments go through the ordinary repair: eight files at a time, 128 stripes a step, and through flash. More than 32 damaged ranges make a restart read every fragment, which owed ones should not.
   A whole server should copy rows first, and its least protected stripes first. `heal` should show a bar and the time left.
5. **Fewer bytes and rows for large writes.** They still send 2.5 times their size, and a file has a row for each `write`.
6. **Save a damaged index,** and let a new flash adopt the pieces on the drives. That needs a list of its pieces beside each segment, which the mover does not write yet.
7. **Make an existing data folder a drive.** A segment's row can name a drive for any number, but `is_on_flash` goes by the address, and would have to ask the routes.
8. **Snapshots** will move spans to rows of another kind. The searches in `mover.rs` and `owed.rs` must then cover it, or a drive can be neither drained nor rebuilt.
9. A checkpoint still holds the server's mutex for 10 ms, to take its 16,384 inodes.
10. Metrics and alerts for each drive, and a test that follows the guide. Its lines for systemd have never been run.
