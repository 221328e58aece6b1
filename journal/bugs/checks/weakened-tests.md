# Tests that had been made to pass

An independent reading of the journal listed these.

| Test | What had changed | Now |
|---|---|---|
| The attacker with a server's credential | Its greetings had lost their false disputes, and their lies about peers | It tells both. The run's operator gives a dispute up, unless it is about an honest inode. A staged run has one in each of twelve seeds. That the set needs an operator is the known issue `dispute-stops-its-set` |
| The round trips of a hot append | The budget was asked of one seed in twelve | [Of all twelve](appends-miss-their-round.md), and it is lower |
| The budgets for names | Three had been raised to their counts | Those of a lock file and a draft are below their first figures. A job's entries are back at 3.8. The first round trips of a job's move and a spooled file are the known issue `names-miss-their-budget`. No build has met them |
| A writer that hides a revert | It had never run without its fix | Each of the fix's two halves is a planted bug |
| The fixed batch of seeds | It passed by the draw | [New seeds](../../experiments/new-seeds.md) |
