#!/usr/bin/env bash
# Runs the commands of one section of docs/gateways.md as they stand, and then uses that gateway with its real clients.
#
# This is the first process of namespaces of its own, so nothing outlives it or reaches the machine's network or settings.
#
# Usage: gateways.sh GUIDE SECTION MOUNT OTHER-MOUNT [CASE], where a case is a function of gateways/cases.py
set -euo pipefail
guide=$1 section=$2 mount=$3 other=$4 case=${5-}
cases=$(realpath "$(dirname "$0")")/gateways/cases.py
export PATH=/usr/sbin:/usr/bin

ip link set lo up
ip address add 192.0.2.1/24 dev lo
mount -t tmpfs tmpfs /run
for folder in /etc /var/lib /var/log /var/cache; do
  mkdir -p "/run/changes$folder"/{upper,work}
  mount -t overlay overlay -o "lowerdir=$folder,upperdir=/run/changes$folder/upper,workdir=/run/changes$folder/work" "$folder"
done
mount -t tmpfs tmpfs /mnt
mkdir -p /mnt/{studio,local} /run/{samba,ganesha}
mount --bind "$mount" /mnt/studio
chmod 777 "$other"
cd /mnt/local
head -c 9000000 /dev/urandom >plate
trap 'tail -n 20 /var/log/samba/log.* /var/log/ganesha.log >&2' ERR

apt-get() { :; }
smbpasswd() { { id "$2" || useradd --no-create-home "$2"; } && printf 'secret\nsecret\n' | command smbpasswd -s "$@"; }
systemctl() {
  case $2 in
  smbd) smbd --daemon ;;
  nfs-ganesha)
    # shellcheck source=/dev/null
    . /etc/default/nfs-ganesha
    # As in its unit, a shell expands what the variable holds.
    bash -c "exec ganesha.nfsd -F -L /var/log/ganesha.log -f /etc/ganesha/ganesha.conf -p /run/ganesha/pid ${EPOCH-}" &
    ;;
  esac
}
follow_guide() { eval "$(sed -n "/^## $section/,/^\`\`\`$/p" "$guide" | sed '1,/^```sh/d; $d')"; }
await() { timeout 30 bash -c 'until "$@" &>/dev/null; do sleep 0.2; done' - "$@"; }
smb() { smbclient //127.0.0.1/studio -U "$1%secret" -c "$2"; }

use_samba() {
  follow_guide
  smbpasswd -a bob
  await smbclient //127.0.0.1/studio -U alice%secret -c ls
  smb alice "mkdir shot; put plate shot/plate; put plate shot/draft; rename shot/draft shot/final"
  cmp plate "$other/shot/final"

  # Windows' permissions are kept, and bind both Samba's users and those of another mount.
  smbcacls //127.0.0.1/studio shot/plate -U alice%secret --set "ACL:alice:ALLOWED/0/FULL"
  getfattr --name security.NTACL "$other/shot/plate"
  smb bob "get shot/plate copy" && exit 1
  setpriv --reuid bob --regid bob --clear-groups cat /mnt/studio/shot/plate >/dev/null && exit 1
  smbcacls //127.0.0.1/studio shot/plate -U alice%secret --add "ACL:bob:ALLOWED/0/READ"
  smbcacls //127.0.0.1/studio shot/plate -U alice%secret | grep 'bob:ALLOWED/0x0/READ'
  smb bob "get shot/plate copy"
  cmp plate copy

  echo changed >"$other/notes"
  smb alice "get notes copy; allinfo notes" | grep @GMT-2027.01.10-09.00.00
  smb alice "get @GMT-2027.01.10-09.00.00/notes old"
  [ "$(cat old copy)" = $'first\nchanged' ]
}

use_ganesha() {
  rpcbind
  follow_guide
  local ganesha=$! share=nfs://192.0.2.1/mnt/studio
  await nfs-ls $share
  mkdir -m 777 "$other/shot"
  nfs-cp plate "$share/shot/plate?uid=1000"
  cmp plate "$other/shot/plate"
  # Debian 12's libnfs can send only small writes in version 4.
  nfs-cp /etc/passwd "$share/shot/notes?version=4&uid=1000"
  cmp /etc/passwd "$other/shot/notes"
  for version in 3 4; do
    echo more | tee -a plate >>"$other/shot/plate"
    nfs-cat "$share/shot/plate?version=$version&uid=1000" | cmp plate
  done

  # A client is in the middle of a file when its gateway dies, and comes back on a mount that has never seen that file.
  cp plate /mnt/studio/shot/late
  mkfifo pipe
  nfs-cat "$share/shot/late" >pipe &
  exec 3<pipe
  dd bs=4096 count=1 status=none of=copy <&3
  kill -KILL "$ganesha"
  wait "$ganesha" || true
  umount /mnt/studio
  mount --bind "$other" /mnt/studio
  systemctl restart nfs-ganesha
  await nfs-ls $share
  timeout 60 cat <&3 >>copy
  cmp plate copy
}

if [ -n "$case" ]; then
  export guide section
  export -f apt-get smbpasswd systemctl follow_guide
  python3 -B "$cases" "$case" "$other"
elif [ "$section" = Samba ]; then
  use_samba
else
  use_ganesha
fi
