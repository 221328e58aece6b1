# Two machines keep publishing by rename: a file with rsync, a program with mv, and a symbolic link to a directory.
# The third reads, runs and archives them.

publish() {
  local version=$((ROUND % 2 + 1))
  rsync --ignore-times versions/$version/data live/data
  cp versions/$version/tool live/.tool-$VIEW
  mv live/.tool-$VIEW live/tool
  # The link keeps another name, since ext4 can wipe a deleted link's target under a walk that is following it.
  ln -P links/$VIEW-$version live/.current-$VIEW
  mv -T live/.current-$VIEW live/current
}

expect_a_version() {
  local sum
  sum=$(cksum)
  [[ $sum == "$SUM_1" ]] || expect "$1" "$sum" "$SUM_2"
}

consume() {
  for _ in $(seq 20); do
    expect_a_version "the file" <live/data
    live/tool live/current/data | expect_a_version "the program's output"
    # A file's ctime moves when it loses its name.
    tolerate 'tar: .*: file changed as we read it' tar -c live/data | tar -xO | expect_a_version "the archive"
    expect "the names" "$(find live/{current,data,tool} -maxdepth 0 -printf %y)" lff
  done
}

mkdir -p a/versions/{1,2} a/live
for version in 1 2; do
  # The sizes are equal, since tar takes the size from a stat that it may make before the open.
  seq ${version}00000 ${version}20000 >a/versions/$version/data
  cp "$(command -v cat)" a/versions/$version/tool
done
SUM_1=$(cksum <a/versions/1/data) SUM_2=$(cksum <a/versions/2/data)
give_away a
on a eval 'mkdir links; for name in {b,c}-{1,2}; do ln -s ../versions/${name#*-} links/$name; done'
ROUND=0 on b publish

on b repeat publish &
on c repeat publish &
on a consume
stop_repeating

for view in a b c; do
  expect "what is left on $view" "$(ls -A $view/live)" $'current\ndata\ntool'
  cmp a/live/data $view/live/data
done
