#!/usr/bin/env bash
# shellcheck disable=SC2033 # Here ssh is a function, which can call other functions.
# Runs the commands of docs/install.md and docs/operate.md as they stand, with two clients working throughout the changes.
#
# backups/guides.sh runs the section on backups.
# This script is the first process of a process namespace, so nothing outlives it.
#
# Usage: guide.sh SOURCE-FOLDER PROGRAM WORK-FOLDER
# shellcheck source-path=SCRIPTDIR
. "$(dirname "$0")/machines.sh"

# Makes a file, tells of it in a log that both clients append to, and reads the other client's latest file.
load() {
  local number=0 name
  cd /mnt/studio
  until [ -e "$work/enough" ]; do
    mkdir "$1-$number"
    seq $number $((number + 3000)) >"$1-$number/draft"
    mv "$1-$number/draft" "$1-$number/frame"
    echo "$1-$number" >>log
    name=$(tail -n 20 log | grep -v "^$1" | tail -n 1) && check_frame "$name"
    echo $((++number)) >>"$work/$1.done"
    sleep 0.02
  done
}
check_frame() { seq "${1#*-}" $((${1#*-} + 3000)) | cmp - "$1/frame"; }
export -f load check_frame

done_by() { wc -l <"$work/$1.done"; }

await_progress() {
  local host goal
  for host in "${!loads[@]}"; do
    goal=$(($(done_by "$host") + 20))
    while (($(done_by "$host") < goal)); do
      kill -0 "${loads[$host]}"
      sleep 0.1
    done
  done
}

# Called at each of the guide's headings.
reach() {
  echo "== $1"
  await_progress
  case $1 in
    "Change it while it runs")
      for host in render0 render1; do
        touch "$work/$host.done"
        ssh $host load $host &
        loads[$host]=$!
      done
      ;;
    "Replace a dead server")
      ip link set store3 down
      ssh store3 'kill -KILL $(</run/server.pid)'
      await_progress
      ;;
  esac
}

check_the_outcome() {
  await_progress
  touch "$work/enough"
  for host in render0 render1; do wait "${loads[$host]}"; done
  sixfold heal --volume volume.toml
  sixfold status --volume volume.toml
  sixfold fsck --volume volume.toml
  sixfold status --volume volume.toml --json | grep '"inodes":' | tail -n 6 | (! grep ': 0,')
  if ssh screening cat /mnt/studio/log; then exit 1; fi
  grep revoked "$work/hosts/screening/log/sixfold-mount.log"

  # Set 0 can now be read only with the new server's help, and a new mount has nothing cached.
  for host in store0 store4; do ssh $host 'kill -KILL $(</run/server.pid)'; done
  ssh render0 "umount /mnt/studio && mount /mnt/studio && mount -a && test \$(grep -c studio /proc/mounts) = 1"
  for host in render0 render1; do
    ssh render0 "cd /mnt/studio; grep $host log | cmp - <(seq -f $host-%g 0 $(($(done_by $host) - 1)))
      for name in $host-*; do check_frame \$name; done"
    echo "$host made $(done_by $host) frames without an error."
  done
}

set_up_machines
declare -A loads=()
cd admin
{ steps install.md; steps operate.md | sed '/^reach "Back it up"/,/^reach /d'; } >../commands
. ../commands
check_the_outcome
