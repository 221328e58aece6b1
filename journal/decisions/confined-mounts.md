# Mounting a subfolder, and squashing root

Status: current.

## The problem

A machine that works on one show saw them all, and its root could remove them all.

Both cures are options of the mount. The servers believe a credential about its users, so they guard against mistakes, and against
a container's root who cannot read the credential. They do not stop a root who can mount again.

## A subfolder

| Option | Verdict |
|---|---|
| Mount the whole volume, and bind the folder over it | The kernel would do all the work. But only root can bind, and the refresher needs the hidden top, whose descriptor would keep the mount alive after `umount`. Not built |
| Let node 1 stand for the folder | Chosen. The table of nodes already had aliases |

The path is walked once, and no symlink is followed, since a user could plant one. From then on the mount stays with the inode.

A directory that another machine moves out has no path on the mount, and its `..` would lead to its old parent. So it gives `ESTALE`.
[So do those further down](../bugs/security/subfolder-escape.md). The mounted folder can even be moved beneath them, where a racing lookup may find it. It gets
an alias, because the kernel refuses node 1 in a lookup's answer.

## Root

The kernel lets root pass every check of its own, but the leader checks again, with the identity that the mount gives. So
squashing is a change of that identity: user and group 0 become 65534, root loses its other groups, and everybody loses their capabilities.
The refresher is spared, or it could not follow moves through closed directories.

Three things are judged only by the kernel's capabilities, and the mount now does them itself. It refuses device files, has every write drop
the set-id bits that its caller may not keep, and hides the names of `trusted` attributes.

Calls that send no request of their own, and the kernel's rule on hard links, [came later](../bugs/security/root-squash-leaks.md).
