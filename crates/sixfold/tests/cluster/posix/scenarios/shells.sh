# A shell on a sits in a job's directory, which b moves to a new parent. Some program on a then uses the new path for
# the first time, and another holds it open. The shell must be able to go on, and must know where it is.
# A tmpfs that a has mounted inside the directory must move with it.

# The kernel walks the path differently for each of these.
FIRST_USES=(
  'mkdir -p $new/frames'
  'touch $new'
  'touch $new/started'
  'mv note-$job $new'
  'mv note-$job $new/note'
  'ln note-$job $new'
  'cp note-$job $new'
  'rsync note-$job $new/'
  'cat $new/Makefile'
  'ls $new'
  'cd $new'
  'find running -name none'
  'make --silent --question -C $new Makefile'
)

# Has the shell run a command, and prints its output.
ask() {
  local line
  echo "$1; echo end" >&"${SITTER[1]}"
  while read -r -u "${SITTER[0]}" line && [[ $line != end ]]; do echo "$line"; done
}

tell() {
  ask "$2" >answer
  expect "$2, $1" "$(<answer)" "$3"
}

mkdir a/queue a/running a/done
for job in "${!FIRST_USES[@]}"; do
  mkdir -p a/queue/$job/scratch
  echo 'result: ; echo made >$@' >a/queue/$job/Makefile
  touch a/note-$job
done
give_away a

coproc SITTER { on a bash --norc 2>&1; }
for job in "${!FIRST_USES[@]}"; do
  use=${FIRST_USES[job]} new=running/$job
  mount -t tmpfs scratch a/queue/$job/scratch
  touch a/queue/$job/scratch/mounted
  tell "at the start" "cd /tmp/a/queue/$job" ''
  on b mv queue/$job running
  # Until this machine uses the new path, getcwd may give the old one (docs/guarantees.md). All else must work.
  tell "before $use" 'ls . && echo early >log' $'Makefile\nscratch'

  on a eval "$use" >/dev/null
  exec {held}<a/$new
  tell "after $use" 'ls . | grep -x Makefile' Makefile
  tell "after $use" 'env pwd -P' /tmp/a/$new
  tell "after $use" 'ls ..' $job
  tell "after $use" 'make --silent && find . -name result && echo late >>log' ./result
  tell "after $use" "echo scratch/* /tmp/a/$new/scratch/*" "scratch/mounted /tmp/a/$new/scratch/mounted"
  flock $held
  tell "after $use" 'flock --nonblock . true || echo locked' locked
  exec {held}<&-

  # The shell's own machine moves it on.
  on a mv $new "done"
  tell "after $use and a second move" 'env pwd -P' /tmp/a/done/$job
  expect "the tmpfs after $use and a second move" "$(ls a/done/$job/scratch)" mounted
  expect "job $job on c" "$(cat c/done/$job/{log,result})" $'early\nlate\nmade'
done
