"""Reads testing/known-issues/, where each open bug and each limit has a file. docs/contributing.md describes the keys."""

import tomllib
from dataclasses import dataclass
from pathlib import Path

from project import PROJECT

# The kinds of bug, worst first, with their names in the manual.
GRAVE = {"lost-data": "Lost data", "wrong-answer": "Wrong answers", "hole-or-hang": "Security holes and hangs"}
MILD = {"error": "False errors", "wait": "Long waits"}
# The kinds of limit, by what it takes to meet one.
LIMITS = {
    "plain-limit": "With no fault",
    "fault-limit": "When a mount or a set fails",
    "restore-limit": "After a restore or a revert",
}
KINDS = GRAVE | MILD | LIMITS


@dataclass(frozen=True)
class Test:
    issue: str
    name: str
    fails_with: str
    is_race: bool = False
    needs_root: bool = False


@dataclass(frozen=True)
class Issue:
    name: str
    tests: list[Test]
    kind: str
    summary: str
    what: str
    avoid: str = ""


def read_issue(path: Path) -> Issue:
    try:
        fields = tomllib.loads(path.read_text(encoding="utf-8-sig"))
        tests = [Test(path.stem, name, **test) for name, test in fields.pop("tests", {}).items()]
        issue = Issue(path.stem, tests, **fields)
    except (tomllib.TOMLDecodeError, TypeError) as error:
        raise SystemExit(f"{path}: {error}") from None
    if issue.kind not in KINDS:
        raise SystemExit(f"{path}: the kind must be one of {', '.join(KINDS)}")
    if issue.kind in LIMITS and not tests:
        raise SystemExit(f"{path}: a limit must have a test")
    return issue


def read_issues() -> list[Issue]:
    return [read_issue(path) for path in sorted((PROJECT / "testing/known-issues").glob("*.toml"))]
