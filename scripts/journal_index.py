"""The journal's index: its entries by subject, and a list of each subject's bugs."""

import os
import re
import tomllib
from collections.abc import Iterable
from pathlib import Path

from issue_files import read_issues
from project import PROJECT

JOURNAL = PROJECT / "journal"
FOLDERS = ("decisions", "experiments", "unfinished")

OPENING = """# The journal

Why Sixfold is as it is: each problem, the options with their numbers, and what we got wrong. Entries are dated by the
commits that they name, and are not rewritten when the code moves on. [Words](words.md) translates the older ones' terms.
Language models wrote the code and the entries, and made every check that they report.

Each [subject](subjects.toml) has its choices of design, its measurements and checks, [what is unfinished](unfinished/README.md),
and its bugs with their causes and fixes. [The milder open bugs](open-bugs.md) have a page of their own.
The code of designs that lost, or were not finished, is kept in [patches](#patches).
"""


def read(path: Path) -> str:
    return path.read_text(encoding="utf-8-sig")


def link(page: Path, start: Path = JOURNAL) -> str:
    title = re.match(r"# (.*)", read(page))
    if not title:
        raise SystemExit(f"{page} must begin with a title")
    return f"[{title[1]}]({os.path.relpath(page, start)})"


def item(page: Path) -> str:
    status = re.search(r"^Status: (current|superseded)", read(page), re.MULTILINE)
    if page.parent.name == "decisions" and not status:
        raise SystemExit(f'{page} needs "Status: current." or "Status: superseded by ..."')
    return link(page) + (" (superseded)" if status and status[1] == "superseded" else "")


def listing(heading: str, items: Iterable[str]) -> str:
    lines = "".join(f"- {it}\n" for it in items)
    return f"\n{heading}\n\n{lines}" if lines else ""


def pages_in(folder: Path) -> list[Path]:
    return sorted(page for page in folder.rglob("*.md") if page.name != "README.md")


def bugs_page(folder: Path, title: str) -> str:
    named = " ".join(issue.what for issue in read_issues())
    pages = pages_in(folder)
    still_open = [page for page in pages if f"journal/bugs/{folder.name}/{page.name}" in named]
    return (
        f"# Bugs: {title[0].lower()}{title[1:]}\n"
        + listing("## Behind a known issue or a limit", (link(page, folder) for page in still_open))
        + listing("## The others", (link(page, folder) for page in pages if page not in still_open))
    )


def patches(entries: list[Path]) -> str:
    """Each patch, with the entries that link to it. One that has none is left for scripts/check-links to find."""
    texts, items = {page: read(page) for page in entries}, []
    for patch in sorted(JOURNAL.rglob("*.patch*")):
        if users := [link(page) for page in entries if f"({os.path.relpath(patch, page.parent)})" in texts[page]]:
            items.append(f"[`{patch.name}`]({patch.relative_to(JOURNAL)}): {'; '.join(users)}")
    return listing("## Patches", items)


def index_pages() -> dict[str, str]:
    """The texts, by their paths in the project."""
    pages, index = {}, OPENING
    entries = [page for folder in FOLDERS for page in pages_in(JOURNAL / folder)]
    unsorted = set(entries)
    for name, subject in tomllib.loads(read(JOURNAL / "subjects.toml")).items():
        index += f"\n## {subject['title']}\n"
        if (JOURNAL / "bugs" / name).is_dir():
            pages[f"journal/bugs/{name}/README.md"] = bugs_page(JOURNAL / "bugs" / name, subject["title"])
            index += f"\n[Its bugs](bugs/{name}/README.md)\n"
        for folder in FOLDERS:
            listed = [JOURNAL / folder / f"{entry}.md" for entry in subject.get(folder, [])]
            index += listing(f"**{folder.capitalize()}**", (item(page) for page in listed if page in unsorted))
            unsorted -= set(listed)
    index += listing("## Not yet under a subject", map(item, sorted(unsorted)))
    return {**pages, "journal/README.md": index + patches([*entries, JOURNAL / "unfinished/README.md"])}
