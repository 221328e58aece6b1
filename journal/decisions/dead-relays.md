# A dead client's write that lands late

Status: current.

A dead client's write that lands late, and how a failed call still stays as first seen.

## The problem

A failed write must stay as it is first seen. A holder's last records do, because the next holder fences them. A relay is fenced
by nothing but its deadline. If a mount was killed while one was on its way, its program got an error at once, could have another
machine find the write absent, and up to 2.5 s later the write could land. We knew from the simulator, whose checker had to excuse it, and
for two rounds we only documented it, believing that it was the price of combining.

## Options

None of the first three was built. Their costs are reasoned, not measured.

| | |
|---|---|
| A relay names the tenure that may run it | The combiner can answer a read and then run the late relay, both in one tenure. |
| The combiner asks the sender again, if it has answered a look since the relay was sent | Exact. But a hot file at the peak has some 300 looks a second, so with round trips of a few milliseconds most writes would take one more. |
| Every look waits as long as a relay may travel | That bound must cover a slow network, and every read and `open` of a hot file would pay it. |
| **Do not let the call fail until the relay is over** | Chosen. |

The first three try to move the write's effect before the death. But the promise is about *failure*, and it is the kernel that reports
that, when the last descriptor of the FUSE device closes. So each mount gives a copy to a shell, which waits for the mount to die and then
sleeps for 3 s. Until then the call is under way, and a reader that finds it absent has merely come first.

## What it costs, and what is left

Nothing on the path of a write. There is one more small process for each mount, and mounting again after a kill takes 3 s. The checker
of the tests with real processes now holds a killed mount's failures to the same rule as `EIO`.

If the whole machine dies, or the mourner is killed too, nothing can hold the call open. Somebody who learns of that by other means must
allow 2.5 s before trusting that a write is absent. That is well within the 10 s that a dead holder's operations have to be decided.
