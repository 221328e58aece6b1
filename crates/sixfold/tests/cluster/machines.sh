# shellcheck shell=bash
# The machines of the manual, for a script that is given SOURCE-FOLDER PROGRAM WORK-FOLDER and has namespaces of its own.
#
# Each machine is a set of namespaces with the package unpacked in it. Only ssh, scp and systemctl are stand-ins.
source=$1 program=$2 work=$3
export work PATH=/usr/sbin:/usr/bin
set -euo pipefail
umask 022
cd "$work"

ssh() {
  local host=$1
  shift
  nsenter --target "$(<"$work/hosts/$host/pid")" --mount --net bash -euo pipefail -c "$*"
}

scp() { ssh "${2%%:*}" cp "$PWD/$1" "${2#*:}"; }

export -f ssh
export RSYNC_RSH="bash -c 'ssh \"\$@\"' ssh"

# Runs the command in the unit file, as its user, with its settings, and with no more of /srv writable than it says.
systemctl() {
  local unit=/usr/lib/systemd/system/${*: -1}.service setting user
  setting() { sed -n "s/^$1=-\?//p" "$unit"; }
  case ${*:1:$#-1} in
    stop | restart) kill "$(</run/server.pid)" && flock /run/server.lock true ;;
    start | "enable --now") ;;
    *) echo "the stand-in has no systemctl $*" >&2 && return 1 ;;
  esac
  [ "$1" != stop ] || return 0
  while read -r setting; do export "${setting?}"; done < <(setting Environment && setting EnvironmentFile | xargs cat 2>/dev/null)
  user=$(setting User)
  # A user namespace has only root.
  setpriv --reuid "$user" true || user=root
  setting StateDirectory | sed 's,[^ ]\+,/var/lib/&,g' | xargs install -d -m 700 -o "$user" -g "$user" /run/credentials
  install -m 400 -o "$user" /etc/sixfold/server.pem /run/credentials
  : >/run/server.said
  flock /run/server.lock unshare --mount --propagation slave sh -c "
    findmnt -rno TARGET | grep ^/srv/ | grep -v '^$(setting ReadWritePaths)/[^/]*\$' | xargs -rn 1 mount -o remount,bind,ro
    echo \$\$ >/run/server.pid
    exec setpriv --reuid $user --regid $user --clear-groups $(setting ExecStart | sed 's,%d,/run/credentials,')" \
    </dev/null >/run/server.said 2>>/var/log/server.log &
  until [ -s /run/server.said ]; do
    kill -0 $! || { tail -n 5 /var/log/server.log >&2 && return 1; }
    sleep 0.05
  done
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
  mkdir package/etc/default
  touch package/etc/{hosts,fstab,default/sixfold}
  overlay /usr package/usr
  overlay /etc package/etc
  getent passwd sixfold >/dev/null || useradd --system --no-log-init --user-group sixfold || true
  ip link set lo up
  ip link add name switch up type bridge
  ip address add 10.6.0.254/24 dev switch
  local number=0 host
  for host in store{0..17} spare render0 render1 screening; do
    number=$((number + 1))
    echo "10.6.0.$number $host" >>/etc/hosts
    mkdir -p "hosts/$host"/{etc,log,lib/sixfold,run,mnt,srv}
    touch "hosts/$host"/{fstab,default}
    read -r pid < <(unshare --mount --net sh -c 'echo $$; exec sleep infinity')
    echo "$pid" >"hosts/$host/pid"
    ip link add name "$host" up master switch type veth peer name wire netns "$pid"
    ssh "$host" "ip link set lo up; ip link set wire up; ip address add 10.6.0.$number/24 dev wire; cd $work/hosts/$host
      for place in etc:/etc/sixfold fstab:/etc/fstab default:/etc/default/sixfold log:/var/log lib:/var/lib run:/run mnt:/mnt srv:/srv; do
        mount --no-mtab --bind \${place%:*} \${place#*:}
      done"
  done
}

# Usage: steps PAGE. Prints a page's `sh` blocks, and a call of `reach` for each heading.
steps() {
  awk '/^ *```/ { inside = ($1 == "```sh"); next } inside; !inside && sub(/^##+ /, "") { print "reach \"" $0 "\"" }' "$source/docs/$1"
}
