#!/usr/bin/env bash
# shellcheck disable=SC2033 # Here ssh is a function, which can call other functions.
# Runs the commands of docs/install.md and docs/operate.md as they stand, with two clients working throughout the changes.
#
# Each machine is a set of namespaces with the package unpacked in it. Only ssh, scp and systemctl are stand-ins.
# This script is the first process of a process namespace, so nothing outlives it.
#
# Usage: guide.sh SOURCE-FOLDER PROGRAM WORK-FOLDER
set -euo pipefail
source=$1 program=$2 work=$3
export work PATH=/usr/sbin:/usr/bin
cd "$work"

ssh() {
  local host=$1
  shift
  nsenter --target "$(<"$work/hosts/$host/pid")" --mount --net bash -euo pipefail -c "$*"
}

scp() { ssh "${2%%:*}" cp "$PWD/$1" "${2#*:}"; }

# Starts the command in the unit file, after stopping the one that runs.
systemctl() {
  local unit=/usr/lib/systemd/system/${*: -1}.service
  if [ "$1" = restart ]; then
    kill "$(</run/server.pid)"
    flock /run/server.lock true
  fi
  while read -r setting; do export "${setting?}"; done < <(sed -n 's/^Environment=//p' "$unit")
  for file in $(sed -n 's/^EnvironmentFile=-//p' "$unit"); do
    if [ -e "$file" ]; then export "$(<"$file")"; fi
  done
  flock /run/server.lock sh -c "echo \$\$ >/run/server.pid; exec $(sed -n 's|%d|/etc/sixfold|; s/^ExecStart=//p' "$unit")" \
    &>>/var/log/server.log &
}
export -f systemctl

# Usage: overlay FOLDER MORE-FILES. Changes to the folder then stay within this mount namespace.
overlay() {
  local changes
  changes=$(mktemp -d "$work/overlays/XXXXXX")
  mkdir "$changes"/{upper,work}
  mount -t overlay overlay -o "lowerdir=$2:$1,upperdir=$changes/upper,workdir=$changes/work" "$1"
}

# The administrator's machine is this one, and has the switch.
set_up_machines() {
  mkdir overlays admin
  mount -t tmpfs none overlays
  dpkg-deb --extract "$("$source/packaging/build-deb" "$program" .)" package
  touch package/etc/{hosts,fstab}
  overlay /usr package/usr
  overlay /etc package/etc
  ip link set lo up
  ip link add name switch up type bridge
  ip address add 10.6.0.254/24 dev switch
  local number=0 host
  for host in store{0..17} spare render0 render1 screening; do
    number=$((number + 1))
    echo "10.6.0.$number $host" >>/etc/hosts
    mkdir -p "hosts/$host"/{etc,log,lib/sixfold,run,mnt}
    touch "hosts/$host/fstab"
    read -r pid < <(unshare --mount --net sh -c 'echo $$; exec sleep infinity')
    echo "$pid" >"hosts/$host/pid"
    ip link add name "$host" up master switch type veth peer name wire netns "$pid"
    ssh "$host" "ip link set lo up; ip link set wire up; ip address add 10.6.0.$number/24 dev wire; cd $work/hosts/$host
      for place in etc:/etc/sixfold fstab:/etc/fstab log:/var/log lib:/var/lib run:/run mnt:/mnt; do
        mount --no-mtab --bind \${place%:*} \${place#*:}
      done"
  done
}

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
awk '/^```/ { inside = ($0 == "```sh"); next } inside; !inside && sub(/^##+ /, "") { print "reach \"" $0 "\"" }' \
  "$source"/docs/{install,operate}.md >../commands
. ../commands
check_the_outcome
