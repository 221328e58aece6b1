# Keeping the device when a mount is killed

Status: current.

## The problem

A write that fails must not land afterwards, so the fd keeper holds a dead mount's device for 3 s. A kill of the whole control group takes the keeper too.

## Options

| Option | Verdict |
|---|---|
| Move the keeper to another control group | It would escape the limits and the clean-up that the operator has set |
| Leave the device in a socket that nobody reads | The kernel collects it when the last process has gone |
| Leave it in systemd's descriptor store | Chosen. Only a service has a store, so the package has `sixfold-mount@.service` |

A restarted mount is handed the device and the file that aborts it, and does the keeper's work. A stopped service sleeps 3 s before systemd closes the store.
The test plays systemd's part with a socket. The unit has not been run under systemd itself.

The keeper was a shell script. It is now the program itself, since it also has to make the kernel ask about a dead mount's files. It runs under another name, so that `killall sixfold` spares it.

## Proof

Calls on a FUSE mount wait only while some process has its `/dev/fuse` file. At the last close, `fuse_dev_release` ends each request that has been read, and aborts the connection if no other
device file is left. No code of the file system runs after `SIGKILL`, and nothing can recall a request that has reached another machine. So if every holder is killed at once, a call fails while its write may still land.
A second step at the server would not help: the kill can come just after the last step has been sent.
It could keep a failed write as it is first seen, if a reader could void the first step. That would cost each forwarded change a round trip, and has not been tried.

The same kill can also leave the mount hung. A notification that drops a page waits for that page's lock, and no signal ends the wait. Its thread keeps a device file open meanwhile, so the last close never comes.
The mount's notifiers have device files of their own, so the requests that were read fail and unlock their pages. But one that is still in the kernel's queue ends only by an abort, and nobody is left to ask for one.
No file system can know of such a request before it notifies.
