# Three machines commit in clones of their own, and race to push to one branch. A loser rebases and tries again.

COMMITS=$(seq 2)
LOST_THE_RACE="To .*|! \[(remote )?rejected\] +main -> main \((fetch first|non-fast-forward|failed to update ref|incorrect old value provided)\)"
LOST_THE_RACE+="|remote: error: cannot lock ref .*: is at [0-9a-f]+ but expected [0-9a-f]+|error: failed to push some refs to .*"

contribute() {
  git clone -q --template= --no-local origin clone-$VIEW
  cd clone-$VIEW
  for commit in $COMMITS; do
    echo $commit >>$VIEW
    git add $VIEW
    git commit -qm $VIEW$commit
    # Each loss is another machine's win, so there can be no more losses than the others have commits.
    for _ in $COMMITS $COMMITS last; do
      if attempt "$LOST_THE_RACE" git push -q origin main; then continue 2; fi
      git pull -q --rebase
    done
    echo "$VIEW could not push commit $commit" >&2
  done
  git gc -q --prune=now
}

git config --global advice.pushUpdateRejected false
git config --global core.filesRefLockTimeout -1
git init -q --template= --bare a/origin
git -C a/origin update-ref HEAD "$(git -C a/origin commit-tree -m start "$(git -C a/origin mktree </dev/null)")"
give_away a

on_all contribute

for view in a b c; do
  expect "the commits of $view" "$(git -C b/origin log --reverse --format=%s | sed -n "s/^$view//p")" "$COMMITS"
  expect "the file of $view" "$(git -C c/origin show main:$view)" "$COMMITS"
  on a git -C clone-$view fsck --strict --no-dangling
  on b git -C clone-$view status --short
done
on c git -C origin fsck --strict --no-dangling
