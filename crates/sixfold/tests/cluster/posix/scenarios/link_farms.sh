# Each machine runs a program from a release, and has a file and a FIFO of that release open. All three meanwhile make
# snapshots of the release with `cp -al`, measure them and remove them.

snapshot() {
  cp -al release $1
  du -s $1 >/dev/null
}

use_release_and_make_snapshots() {
  local top=$PWD/release
  exec {pipe}<>release/pipe-$VIEW {data}<release/data
  # The program is running once it has echoed a line.
  coproc SERVICE { exec release/cat; }
  echo ready >&"${SERVICE[1]}"
  read -r -u "${SERVICE[0]}"

  for round in 1 2 3 4; do
    snapshot first-$VIEW
    snapshot second-$VIEW
    expect "the program on $VIEW" "$(readlink /proc/$SERVICE_PID/exe)" $top/cat
    expect "the open file on $VIEW" "$(readlink /proc/self/fd/$data)" $top/data
    expect "the snapshot on $VIEW" "$(second-$VIEW/cat first-$VIEW/data)" contents

    # Both of these belong to the kernel's inode, so they show whether all names still lead to one.
    for dir in release first-$VIEW second-$VIEW; do
      expect "a write to $dir/cat on $VIEW" "$(dd of=$dir/cat count=0 conv=notrunc status=none 2>&1 || true)" \
        "dd: failed to open '$dir/cat': Text file busy"
      dd of=$dir/pipe-$VIEW oflag=nonblock status=none <<<$round
      read -r -u $pipe
      expect "the line through $dir/pipe-$VIEW" "$REPLY" $round
    done
    rm -r first-$VIEW
    if ((round < 4)); then rm -r second-$VIEW; fi
  done
}

mkdir a/release
cp "$(command -v cat)" a/release
echo contents >a/release/data
give_away a
# Linux lets a user link to another's regular files, but to no FIFO of theirs.
on a mkfifo release/pipe-{a,b,c}

on_all use_release_and_make_snapshots

for view in a b c; do
  expect "link counts on $view" "$(stat -c %h $view/*/* | sort -u)" 4
  expect "inodes on $view" "$(stat -c %i $view/*/* | sort -u | wc -l)" 5
done
