"""Where the project's files are."""

from collections.abc import Iterator
from pathlib import Path

PROJECT = Path(__file__).resolve().parent.parent


def rust_sources() -> Iterator[str]:
    for folder in ("crates", "testing"):
        for path in (PROJECT / folder).rglob("*.rs"):
            yield path.read_text(encoding="utf-8")
