# Gateways use the mount, and a handle is an inode's id

Status: current.

Editors on Windows and macOS need Samba or NFS. Samba could not keep their permissions, and an NFS client's files turned stale whenever the gateway's kernel dropped them.

| Option | Outcome |
|---|---|
| A module inside Samba and one inside Ganesha, as CephFS has | Not built. They could grant leases, but need a C library and a package for each release of both |
| **The stock servers on a mount** | Chosen. They must not cache, so each call costs what it costs on a mount |

**Only `security.NTACL` is let in.** The rest of that namespace is labels and capabilities, which nothing here enforces. The kernel also asks for `security.capability` before writes, and a refusal by name costs no round trip.

**A node's number was the inode's id already,** so a handle needed only the lookups of `.` and `..`. An alias has a number of its own, which means nothing to another mount. Those began at 1 on every mount, and only the generation told
them apart, which files from before format 10 lack. They now begin at random.

A handle passes by the directories above its file. So a mount of a subfolder follows the file's pointers up to its top, and a mount that squashes root answers none.

**Ganesha knows no access lists,** and Samba gives one to every file.

| Option | Outcome |
|---|---|
| `Disable_ACL = false`, `Enable_NFSACL` | No effect. Debian's build has no code for lists |
| Check the client's user in the mount | Ganesha opens and reads as root, so the mount never learns it |
| Refuse handles where the mode overstates | Kept for mounts without `gateway`. Alone, it shuts the owner out too, and misses a file that is open |
| Show everybody a narrower mode | Not built. With no group bits Linux skips the list, so Samba's users on that mount would lose their grants |
| **Show root a narrower mode, with `gateway`** | Chosen. It is an option because a backup by root would store those modes. The kernel has one copy of the mode, so root's `stat` can, for an instant, cost another user a grant |

**What is left.** A file in a snapshot has a number that is mixed from its era and its id, and cannot be taken apart. Its handle ends with the kernel's cache. So does that of a sealed file, which gave `ESTALE` on a mount that had not looked it up.
