# The kernel says whether an order's mount is writable

Status: current.

`seal`, `policy` and `quota` give their orders by `ioctl`. Linux lets that through a read-only bind, and no request names its mount. So [a container could remove a tree](../bugs/security/read-only-bind-removes-a-tree.md).

| Option | Verdict |
|---|---|
| The command checks | It stops mistakes, and no other program |
| Read the caller's call, descriptor and mounts in `/proc` | Another thread can swap the descriptor meanwhile, and `/proc` may hide the caller |
| Demand a descriptor that is open for writing | A directory has none |
| Send the order as an extended attribute | The kernel guards that, but locks the directory for as long as the order takes, and returns no text |
| **Set an attribute first, and then send the `ioctl`** | Built |

The mount stores no attribute. It notes a **clearance** for that user, thread, inode and order, which one `ioctl` uses up. Whoever can get one could have given the order through that writable mount anyway.
The call fails with `ENODATA`, so no time moves and no watcher hears of it. None of the other options was built.
