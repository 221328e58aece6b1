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
