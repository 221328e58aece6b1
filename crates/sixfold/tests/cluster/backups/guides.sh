#!/usr/bin/env bash
# shellcheck disable=SC2033 # Here ssh is a function, which can call other functions.
# Runs the manual's commands as they stand, to add drives, back up, restore, take a salvage back and move a kept store.
# Of set 0, one server has no drives. This script is the first process of a process namespace, so nothing outlives it.
#
# Usage: guides.sh SOURCE-FOLDER PROGRAM WORK-FOLDER
# shellcheck source-path=SCRIPTDIR
. "$(dirname "$0")/../machines.sh"

reach() { echo "== $1"; }

# Usage: section PAGE HEADING
section() { steps "$1" | sed -n "/^reach \"$2\"/,/^reach /p" | grep -v '^reach '; }

heal() { sixfold heal --volume volume.toml --wait 120; }

# Usage: on_set_0 COMMAND
on_set_0() { for host in store{0..5}; do ssh "$host" "$1"; done; }

remount() { ssh render0 "umount -l /mnt/studio && mount /mnt/studio"; }

add_drives() {
  for host in store{0..4}; do
    ssh "$host" "for bay in 0 1; do mkdir -p /srv/sixfold/\$bay && mount --no-mtab --bind /srv/sixfold/\$bay{,}; done"
    ssh "$host" "$(section drives.md 'Add a drive')"
    ssh "$host" "echo $(grep -om 1 '[A-Z]*=--trust-clock' "$source/docs/install.md") >> /etc/default/sixfold"
    ssh "$host" 'systemctl restart sixfold-server; grep -a -- "--drives.*--trust-clock" /proc/$(</run/server.pid)/cmdline >/dev/null'
  done
  for host in store{0..4}; do
    until (($(du -ck "$work/hosts/$host"/lib/sixfold/sixfold-store/extents-* | tail -n 1 | cut -f 1) < 512)); do sleep 0.2; done
  done
}

# Without two of the servers, and so only from drives.
check_the_frame() {
  for host in store{4,5}; do ssh "$host" systemctl stop sixfold-server; done
  remount
  ssh render0 cmp /mnt/studio/frame "$work/frame"
  for host in store{4,5}; do ssh "$host" systemctl start sixfold-server; done
  heal
}

salvage() { sixfold heal --volume volume.toml --salvage 0 --keep 3,4,5 --force --wait 120; }

set_up_machines
mkdir mnt
mount --no-mtab --bind mnt /mnt
cd admin
eval "$(steps install.md)"
head -c 8M /dev/urandom >"$work/frame"
ssh render0 cp "$work/frame" /mnt/studio
add_drives
heal

reach "Back it up"
eval "$(section operate.md 'Back it up')"
heal
ssh render0 "echo newer > /mnt/studio/frame"

reach "Restoring a set"
eval "$(section troubleshoot.md 'Restoring a set')"
heal
check_the_frame

reach "Taking a salvage back"
ssh render0 touch /mnt/studio/later
eval "$(section troubleshoot.md 'Restoring a set' | sed 's/{0..5}/{0..2}/')"
until grep 'set 0: stopped' <(sixfold status --volume volume.toml); do sleep 0.2; done
salvage
on_set_0 "systemctl stop sixfold-server; cd /var/lib/sixfold; $(section troubleshoot.md 'Taking a salvage back')"
# An administrator's own folder, which the server's user cannot close to others.
ssh store0 mkdir /var/lib/sixfold/sixfold-kept.mine
on_set_0 "systemctl start sixfold-server"

reach "Moving a kept or damaged store"
eval "$(section troubleshoot.md 'Moving a kept or damaged store')"
sixfold backup open --dir /mnt/opened /mnt/backups/moved/store{0..3}/data /mnt/backups/tuesday/store{6..11}/data
cmp /mnt/opened/mnt/0/frame "$work/frame"
test -f /mnt/opened/mnt/0/later
sixfold backup close --dir /mnt/opened
salvage
check_the_frame
