#!/usr/bin/env bash
# Builds a package, and installs and removes it with its real manager. It needs a mount namespace of its own.
#
# Usage: packages.sh SOURCE-FOLDER PROGRAM WORK-FOLDER deb|rpm
set -euxo pipefail
source=$1 program=$2 work=$3 kind=$4
PATH=$PATH:/usr/sbin:/sbin

# The machine's files, its list of packages and its systemd stay out of reach.
for place in "$work" /run /var/log; do mount --no-mtab -t tmpfs -o mode=755 none "$place"; done
cd "$work"
for place in usr etc; do
  mkdir -p $place/{upper,work}
  mount -t overlay overlay -o "lowerdir=/$place,upperdir=$work/$place/upper,workdir=$work/$place/work" /$place
done
# Containers' settings leave manuals out.
rm -rf /etc/dpkg/dpkg.cfg.d /etc/updatedb.conf
sed -i /^sixfold:/d /etc/{passwd,shadow,group,gshadow}
mkdir -p database locate/etc
printf '# PRUNEFS="fuse.sixfold"\nPRUNEFS = "nfs tmpfs"\n' >locate/etc/updatedb.conf

# Each kind also makes a stand-in for plocate, which has only its settings.
case $kind in
  deb)
    add() { dpkg --admindir "$work/database" --install "$1"; }
    remove() { dpkg --admindir "$work/database" --purge "$1"; }
    # dpkg runs no trigger of a package that lacks its dependencies.
    dpkg-query --show --showformat 'Package: ${Package}\nStatus: ${Status}\nVersion: ${Version}\nArchitecture: all\n\n' \
      {libc6,libgcc-s1,passwd}:"$(dpkg --print-architecture)" >database/status
    mkdir -m 755 locate/DEBIAN
    printf '%s\n' 'Package: plocate' 'Version: 1' 'Architecture: all' {Maintainer,Description}': none' >locate/DEBIAN/control
    echo /etc/updatedb.conf >locate/DEBIAN/conffiles
    dpkg-deb --build locate locate.deb
    ;;
  rpm)
    add() { rpm --dbpath "$work/database" --nodeps --replacepkgs --upgrade "$1"; }
    remove() { rpm --dbpath "$work/database" --erase "$1"; }
    printf '%s\n' 'Name: plocate' {Version,Release,Summary,License}': 1' %description \
      %install "cp -a '$work/locate/.' '%{buildroot}'" %files /etc/updatedb.conf >locate.spec
    rpmbuild -bb --quiet --define "_topdir $work/rpm" --define "_rpmdir $work" --define "_rpmfilename locate.rpm" locate.spec
    ;;
esac
is_pruned() { test "$(grep ^PRUNEFS /etc/updatedb.conf)" = "${1:-PRUNEFS = \"fuseblk.sixfold fuse.sixfold nfs tmpfs\"}"; }

package=$("$source/packaging/build-$kind" "$program" .)
add "$package"
test "$(/usr/bin/sixfold --version)" = "$("$program" --version)"
getent passwd sixfold
test /usr/sbin/mount.sixfold -ef /usr/bin/sixfold
test -f "$(sed -n 's/^Documentation=file://p' /usr/lib/systemd/system/sixfold-server.service)"
grep -x -- '-fs.fuse.max_pages_limit = 2304' /usr/lib/sysctl.d/60-sixfold.conf
zgrep -F 'kill\-on\-lost\-lock' /usr/share/man/man1/sixfold-mount.1.gz
zgrep -F 'sixfold volume replace' /usr/share/man/man1/sixfold-volume-replace.1.gz
"$source/scripts/check-links" /usr/share/doc/sixfold

# updatedb leaves the volume alone, whichever package comes first, and an upgrade adds nothing twice.
test ! -e /etc/updatedb.conf
add "locate.$kind"
is_pruned
add "$package"
is_pruned
remove sixfold
for path in /usr/bin/sixfold /usr/lib/sixfold /usr/share/doc/sixfold; do test ! -e $path; done
printf 'PRUNE_BIND_MOUNTS="yes"' >/etc/updatedb.conf
add "$package"
is_pruned 'PRUNEFS="fuseblk.sixfold fuse.sixfold"'
