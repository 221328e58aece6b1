# Comes before each scenario. The arguments are three views of one empty directory, which become /tmp/a, /tmp/b and
# /tmp/c. The script itself is the administrator, who sets the scene. The programs under test are started by `on`.

# Every function and variable is exported, so that `on` can pass them to a shell of another identity.
set -a
STRICT='set -Eeuo pipefail; shopt -s inherit_errexit; trap "echo \"status \$? from: \$BASH_COMMAND\" >&2" ERR'
eval "$STRICT"

# on VIEW COMMAND...: runs a program or a function at the top of a view, as the identity under test.
on() {
  (cd "/tmp/$1" && VIEW=$1 exec $BECOME_IDENTITY bash -c "$STRICT"'; "$@"' on "${@:2}")
}

# on_all COMMAND...: runs it on the three views at once, and waits for them.
on_all() {
  local view pid pids=()
  for view in a b c; do
    on $view "$@" &
    pids+=($!)
  done
  for pid in "${pids[@]}"; do wait "$pid"; done
}

# repeat COMMAND...: runs it at least once, and then until `stop_repeating`. $ROUND counts the runs.
repeat() {
  for ((ROUND = 1; ; ROUND++)); do
    "$@"
    [[ ! -e /tmp/stop ]] || break
  done
}

# Waits for every background job. One that has failed has said so, which fails the scenario.
stop_repeating() {
  touch /tmp/stop
  wait
  rm /tmp/stop
}

# attempt PATTERN COMMAND...: runs a program that can lose a race on a local disk too, and gives its status.
# Each line of its errors must match the whole of PATTERN. It may not fail in silence, or be killed.
attempt() {
  local line errors status=0
  { errors=$("${@:2}" 2>&1 >&4) || status=$?; } 4>&1
  if [[ $errors ]]; then
    while read -r line; do
      if [[ $line =~ ^($1)$ ]]; then echo "tolerated: $line"; else echo "on $VIEW: $line"; fi
    done <<<"$errors" >&2
  fi
  if ((status > 128)) || [[ $status != 0 && ! $errors ]]; then echo "status $status from: ${*:2}" >&2; fi
  return $status
}

# tolerate PATTERN COMMAND...: like `attempt`, for a caller that goes on whether or not the race was lost.
tolerate() { attempt "$@" || true; }

# expect WHAT FOUND DUE: fails the scenario if the last two differ, but lets it go on.
expect() {
  [[ $2 == "$3" ]] || echo "$1: found '${2//$'\n'/ }', but expected '${3//$'\n'/ }'" >&2
}

# Gives the trees to another user, if there are any. The identities keep their rights by a supplementary group or
# by a capability, and a request to the mount shows neither.
give_away() {
  if $HAS_OTHER_USERS; then chown -hR 50:60 "$@"; fi
  chmod -R ug+rwX,o= "$@"
}

ENOENT='No such file or directory'

# Unlike the checkout, /tmp is within any user's reach. Relative paths still work once it has been covered.
mount -t tmpfs scratch /tmp
for view in a b c; do
  mkdir /tmp/$view
  mount --no-canonicalize --bind "$1" /tmp/$view
  shift
done
# This namespace's copies of other tests' mounts would keep those from ending. Only root may drop them.
if $HAS_OTHER_USERS; then
  findmnt --list --noheadings --types fuse.sixfold,fuseblk.sixfold --output TARGET | grep -vx '/tmp/[abc]' |
    xargs -rd '\n' umount --lazy --no-canonicalize 2>/dev/null || true
fi

HOME=/tmp LC_ALL=C GIT_CONFIG_NOSYSTEM=1
umask 002
cd /tmp
git config --global user.name Test
git config --global user.email test@example.com
git config --global init.defaultBranch main
git config --global safe.directory '*'
git config --global maintenance.auto false
give_away a
