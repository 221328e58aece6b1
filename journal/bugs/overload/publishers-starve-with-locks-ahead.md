# Publishers starved in an overload once homes locked their files ahead

**Found by** `a_long_overload_slows_every_program_down_and_fails_none`, in which each of 960 programs must end a routine within 120 s. Only those that create, write and rename a file missed that.

We put each suspect behind a switch, and noted when the last program was done. These are single runs.

| Change | The last was done after |
|---|---|
| None | Over 150 s, with 58 left |
| No name counts as contended in an overload | Over 150 s, with 4 left |
| That, and a creator leads its file in an overload | 135 s |
| Those, and no lock ahead | 110 s, and 145 s on a later tree |
| No lock ahead, and a frequent creator leads its file, as it used to | 50 s |

**Cause.** The change that locked files ahead had also left a busy creator's files to the directory's home, which was swamped. The lock ahead alone explains little of it.

**Fix.** That change was undone. It has since [come back](../../decisions/hops-of-a-publish.md) in a form that leaves a busy creator its locks.

**A wrong guess.** The first trace showed renames of unique names going as errands, because their leases had lapsed. An errand cannot end within its 2.4 s in such a set, and was sent again up to eight times.
That was real, but curing it did not pass the test, and the test passes without the cure. A name has since counted as contended only while the directory's permissions are leased. An errand that is too slow is still sent again.
