# Inode numbers without a clock

Status: current.

**The problem.** A restored counter leapt to the number that stood for the present time. That was certain with right
clocks, but [likely to repeat numbers](../bugs/restores/unlucky-restore.md) if all clocks had gone back too. It also
needed two counts, and small blocks for crowds.

**The decision.** A repeated number harms only whatever still refers to the lost file. A mend sees every such
reference in the volume, so it raises the count past them. One count with random leaps does the rest.

| After a restore, a lost number that | By the clock | Now |
|---|---|---|
| The volume still has a name for | Safe only with right clocks | Is never used again |
| Nothing remembers, with right clocks | Is never used again | Odds of 1 in 140,000 for each million files, if the lost time had a restart |
| Nothing remembers, with clocks gone back | Likely to be used again | The same odds |

The second row is a loss. A program that has kept such a number can tell the files apart only by the generation.

**What failed.** With restarts as the only sign, `servers_that_are_reverted_with_their_clocks_give_out_no_id_again`
failed: a revert with memory restarts nothing, and had been noticed only because the mount's clock disagreed. A leap
for each new client would shrink leaps to 2<sup>17</sup> after a million mounts. A gap before every block would use
up the numbers in months at 10,000 creates a second. So only a client's first block has a gap, of one part in 65,536
of a leap. After 2.6 million mounts, a leap is still above 2<sup>36</sup>.

A hop is a weak guard. Two first blocks are the same once in 2,000 times, and a lost count that ran on for millions
of files covers the hop. Until a mend has run, the random ids of names are what keeps files safe.

## Inode numbers in detail

As of 01f28ed8.

An id includes its set, so each set numbers its own inodes, and a create needs no set but those of its directory
and its new inode. A client reserves 1,024 numbers at a time from the set's **counter**, an inode without a name.
It always forwards that request, since only servers and administrators may lock a counter.

A client does without the counter if that has not answered in 2 s during which the set could write, if it has been
deleted, or if one of the client's ids turns out to be taken. It then draws a block at random from 2<sup>34</sup>
that no counter gives out. A birth checks that its id is free.

The count can go back, with a backup or in a salvage. Four things keep a new file from passing for a lost one, and
none of them reads a clock.

- **A leap.** The counter records the runs of its six servers, and skips about 2<sup>37</sup> numbers whenever it
  finds another run, unless only the same one server has restarted again. The distance is random, because the lost
  count may have leapt too. Leaps shrink as the numbers run out, to 2<sup>30</sup> at the ten thousandth.
- **A hop.** Virtual machines that are reverted with their memory do not restart. So each client's first block
  comes after a random gap of about 2<sup>21</sup> numbers.
- **A [mend](../../docs/design/admission.md#the-mend)** leaps from the highest number that any directory, inode or quarantine still has. It
  ignores a number more than 70 leaps ahead, since a writer can choose any id.
- **A generation,** 32 random bits that each inode gets at birth. Every name of an inode has a random
  [id](../../docs/design/admission.md#pointers) too, so removing a lost file's name cannot delete a new file with the same number.

So a number can be used again only if the volume has no trace of it, and if the lost count had leapt. The odds are
then one in 140,000 for each million files.
