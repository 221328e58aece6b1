# For ./check: runs its parts, several at once, and sums them up. A part that fails hides no other.

logs=target/check
rm -rf $logs
mkdir -p $logs

declare -A pids

# Usage: start NAME COMMAND... Each line of its output starts with its name.
start() {
  run_part "$@" &
  pids[$1]=$!
}

await() { for name; do wait "${pids[$name]}"; done; }

await_all() { await "${!pids[@]}"; }

run_part() {
  local name=$1 began=$SECONDS outcome=passed TIMEFORMAT='%0U %0S' user system
  # Bash has what it starts in the background ignore Ctrl-C.
  { time env --default-signal=INT,QUIT "${@:2}" 2>&1 | tee "$logs/$name.log" | sed -u "s/^/$name: /"; } 2>"$logs/$name.time" ||
    outcome=FAILED
  read -r user system <"$logs/$name.time"
  printf '%-20s %-7s %7d %9d %13d\n' "$name" $outcome $began $((SECONDS - began)) $((user + system)) >>$logs/parts
}

has_passed() { grep --quiet "^$1 *passed" $logs/parts; }

# Waits for all parts, prints their times and the tests that failed, and exits.
conclude() {
  local name failed
  await_all
  printf '\n%-28s %7s %9s %13s\n' Part 'Start s' 'Length s' 'Processor s'
  sort --key 3,3n $logs/parts
  echo "In all $((SECONDS / 60)) min $((SECONDS % 60)) s."
  mapfile -t failed < <(awk '$2 == "FAILED" { print $1 }' $logs/parts)
  for name in "${failed[@]}"; do
    printf '\nFailed: %s. See %s\n' "$name" "$logs/$name.log"
    # The lines after nextest's summary, and the verdicts of scripts/known-issues.
    sed -En '/^ +Summary \[/,$ { /^ +[A-Z +-]+ \[/p }; / \.\.\. (PASSED|FAILED FOR)/p' "$logs/$name.log"
  done
  [ ${#failed[@]} = 0 ] || fail "these parts failed: ${failed[*]}"
  echo "All checks passed."
  exit
}
