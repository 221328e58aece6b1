# Two machines build, archive, copy and commit in another user's directories. The third keeps changing the modes and
# owners of those directories and of the sources, but never takes a right from the two.

ROUNDS=$(seq 3)

change_permissions() {
  local modes=(o+r o-r) shared=(b b/log b/source b/source/* b/of-? b/of-?/.git)
  chmod "${modes[ROUND % 2]}" "${shared[@]}"
  if $HAS_OTHER_USERS; then chown $((50 + ROUND % 2)) "${shared[@]}"; fi
}

work() {
  cd of-$VIEW
  for round in $ROUNDS; do
    make --silent --jobs 4 --file ../source/Makefile
    mv all built-$round
    rm ./*.part
    mkdir linked untarred
    cp -al ../source/*.txt linked
    # A chmod moves the ctime, which tar takes for a change.
    tolerate 'tar: .*: file changed as we read it' tar -cf archive -C ../source .
    tar -xf archive -C untarred
    rsync -a ../source/ synced
    for copy in linked untarred synced; do expect "$copy on $VIEW" "$(cat $copy/*.txt)" "$(seq 4)"; done
    expect "find on $VIEW" "$(find ../source -readable -writable | wc -l)" 6
    rm -r archive linked untarred synced
    git add built-$round
    git commit -qm $round
    echo $VIEW$round >>../log
  done
}

mkdir a/source
for number in 1 2 3 4; do echo $number >a/source/$number.txt; done
cat >a/source/Makefile <<'END'
all: 1.part 2.part 3.part 4.part ; cat $^ >$@
%.part: ../source/%.txt ; cp $< $@.new && mv $@.new $@
END
for view in a c; do git init -q --template= a/of-$view; done
touch a/log
give_away a

repeat change_permissions &
on a work &
worker=$!
on c work
wait $worker
stop_repeating

for view in a c; do
  expect "the log of $view" "$(sed -n "s/^$view//p" b/log)" "$ROUNDS"
  expect "the commits of $view" "$(git -C b/of-$view log --reverse --format=%s)" "$ROUNDS"
  expect "the last build of $view" "$(git -C b/of-$view show HEAD:built-3)" "$(seq 4)"
  git -C b/of-$view fsck --strict
done
