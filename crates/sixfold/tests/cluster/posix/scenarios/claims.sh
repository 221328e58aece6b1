# Three machines race to claim each job with `mv JOB done`. Each has a tmpfs mounted below `done`, as a container would.

JOBS=$(seq 60)
LOST="mv: cannot (stat|move) .*: $ENOENT"
REFUSED="mv: cannot (move|overwrite) .*: Directory not empty|mv: cannot overwrite directory 'done' with non-directory.*"

claim_jobs() {
  for job in $JOBS; do
    # Nobody can win this way, since `done` is not empty.
    if ((job % 5 == 0)); then tolerate "$LOST|$REFUSED" mv -T queue/$job "done"; fi
    if attempt "$LOST" mv queue/$job "done"; then echo $job >>claimed; fi
  done
}

mkdir -p a/queue a/done/shot/scratch
for job in $JOBS; do
  if ((job % 2)); then mkdir a/queue/$job; else echo $job >a/queue/$job; fi
done
touch a/claimed
give_away a
for view in a b c; do
  mount -t tmpfs scratch $view/done/shot/scratch
  touch $view/done/shot/scratch/of-$view
done

on_all claim_jobs

expect "the winners' jobs" "$(sort -n a/claimed)" "$JOBS"
for view in a b c; do
  expect "jobs on $view" "$(ls $view/queue; ls $view/done | sort -n)" "shot"$'\n'"$JOBS"
  expect "the tmpfs on $view" "$(ls $view/done/shot/scratch)" of-$view
done
