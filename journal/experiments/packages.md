# The packages, under real package managers and a real systemd

The guide's test unpacks the Debian package, and a shell function stands in for systemd. So no test had run the package's
scripts or its units.

`tests/cluster/packages.sh` now installs both packages with `dpkg` and `rpm`. We also booted Debian 12 in QEMU, with software
emulation, once on Linux 6.1 and once on 6.18. Server 0 and one mount ran under their units, beside five more servers. Each
machine was then rebooted with those five down.

| What was wrong | How it showed | Now |
|---|---|---|
| The package did not set `fs.fuse.max_pages_limit`, though the manual said so | Reading, while the manual was rewritten | It does, and loads `fuse` first. On 6.18 the value was 2304 after the reboot |
| The mount's unit held `multi-user.target` while the servers were down | Our own script was ordered after that target, and never ran | The boot finishes, and the mount comes up when the servers do |
| Under its unit the server ran at nice 0 | The five that root had started ran at -20 | `LimitNICE` |
| The package asked for the glibc of the machine that built it | The program's highest symbol version is 2.34, and the package said 2.36 | It asks for what the program needs |

On 6.1, `systemctl start` failed for an empty data folder, as it should. The server, the mount's unit and a mount from fstab
all served metrics. A mount whose whole control group was killed was replaced. The real `updatedb` indexed nothing on the volume.
SQLite worked across two mounts with a rollback journal, and its WAL mode gave an I/O error.

## Keeping updatedb away

plocate's settings are one file, which is another package's. So our packages edit it, and an upgrade of plocate that changes that
file will ask which to keep. Triggers cover a plocate that is installed later. Ours did not fire at first, and the cause was the
test: it had forced the package in without its dependencies. GNU `locate` has other settings, which we leave alone.

## With the limit at 2304

The tests run with the kernel's default of 256. In the emulator, on 6.18 at 2304, three tests of `posix::contents` and five of
`posix::writes` passed, among them the long list of small buffers that tears a stripe at 256. None failed, but the other 16
were cut short or never began. We took the first of those for a hang. Its counts of system calls showed that it was only slow.
