# Two machines walk a tree with four programs each, while the third moves a job's directory from parent to parent.
# A walk may miss the job, or meet it twice. It must find all that stays, and read only right bytes.

STAGES='done queue running'
FLEETING=".*/(job|note).*"
GONE="$FLEETING: $ENOENT"

move_job() {
  local stages
  read -ra stages <<<"$STAGES"
  mv tree/${stages[(ROUND - 1) % 3]}/job tree/${stages[ROUND % 3]}
}

# The kernel needs the lock of a directory's old parent to follow its move, and these hold that lock much of the time.
come_and_go() {
  touch tree/$1/note-$VIEW-{1..5}
  rm tree/$1/note-$VIEW-{1..5}
}

expect_all_that_stays() {
  expect "$1 on $VIEW" "$(grep -o 'tree/.*/stays/.*file$' | sort)" "$(printf 'tree/%s/stays/frames/file\n' $STAGES)"
}

# Each file holds the name of the directory two above it.
check_copy() {
  find $1 -type f | expect_all_that_stays $1
  expect "wrong files in $1" "$(grep -r '' $1 | sed -E '\,/([^/]+)/frames/file:\1$,d')" ''
  rm -r $1
}

# find and du walk one stage at a time. If a directory moves just after they have opened it, and that happens twice in
# one walk, they report a loop on any file system.
with_find() {
  for stage in $STAGES; do tolerate "find: $GONE" find tree/$stage -type f -size 1; done | expect_all_that_stays find
}

with_du() {
  for stage in $STAGES; do tolerate "du: $GONE" du -a tree/$stage; done | expect_all_that_stays du
}

with_tar() {
  local copy=/tmp/tar-$VIEW
  local changed=".*: file changed as we read it|$FLEETING: File removed before we read it"
  mkdir $copy
  tolerate "tar: ($GONE|$changed|Exiting with failure status due to previous errors)" tar -c tree | tar -xC $copy
  check_copy $copy
}

with_rsync() {
  local copy=/tmp/rsync-$VIEW
  local summary='rsync (warning|error): some files.* \(code 2[34]\) .*'
  tolerate "(file|directory) has vanished: $FLEETING|rsync: $GONE \(2\)|$summary" rsync -r tree $copy
  check_copy $copy
}

walk() {
  for walker in with_find with_du with_tar with_rsync; do
    for _ in $(seq 8); do $walker; done &
  done
  wait
}

for dir in done/job {done,queue,running}/stays; do
  mkdir -p a/tree/$dir/frames
  echo ${dir#*/} >a/tree/$dir/frames/file
done
give_away a
# On a the job is always open. On c it is open only while it is walked.
exec {held}<a/tree/done/job

on b repeat move_job &
for stage in $STAGES; do
  for view in a c; do on $view repeat come_and_go $stage & done
done
on a walk &
walker=$!
on c walk
wait $walker
stop_repeating

for view in a b c; do expect "the job on $view" "$(cat $view/tree/*/job/frames/file)" job; done
