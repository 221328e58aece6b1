"""What /proc says of a test's processes. Run with the pids of a guard and its test, it prints their stacks and logs."""

import collections
import contextlib
import os
import re
import subprocess
import sys
from pathlib import Path

LOG_LINES = 30


def read(path: Path) -> str:
    """A process may end at any time, and only root may read some of its files."""
    try:
        return path.read_text(errors="replace")
    except OSError:
        return ""


def entries(folder: Path) -> list[Path]:
    try:
        return [it for it in folder.iterdir() if it.name.isdigit()]
    except OSError:
        return []


def threads(pid: int) -> list[Path]:
    return entries(Path(f"/proc/{pid}/task"))


def status(process: Path, key: str) -> str:
    """Tests lay FIFOs over `stat` and `syscall`, so neither is read here."""
    found = re.search(rf"^{key}:\t(.*)", read(process / "status"), re.MULTILINE)
    return found[1] if found else ""


def descendants(ancestor: int) -> list[int]:
    children = collections.defaultdict(list)
    for process in entries(Path("/proc")):
        children[status(process, "PPid")].append(int(process.name))
    found = [ancestor]
    for pid in found:
        found += children.pop(str(pid), [])
    return found[1:]


def open_files(pid: int, pattern: str) -> list[Path]:
    """The links to a process's open files whose paths match. Its first thread may have ended, and then shows none."""
    found = []
    for link in next(filter(None, (entries(thread / "fd") for thread in threads(pid))), []):
        with contextlib.suppress(OSError):
            if re.fullmatch(pattern, os.readlink(link)):
                found.append(link)
    return found


def print_kernel_stacks(pid: int) -> None:
    alike = collections.defaultdict(list)
    for thread in threads(pid):
        place = f"{status(thread, 'State')} in {read(thread / 'wchan')}\n{read(thread / 'stack')}"
        alike[place.replace("[<0>]", "   ")].append(status(thread, "Name"))
    print(f"\nProcess {pid}:", read(Path(f"/proc/{pid}/comm")).strip())
    for place, names in alike.items():
        print(f"  {len(names)} x {', '.join(sorted(set(names)))}: {place}", end="")


def print_logs(pids: list[int]) -> None:
    """A node's log is its standard error."""
    logs = {}
    for pid in pids:
        with contextlib.suppress(OSError):
            logs[Path(os.readlink(f"/proc/{pid}/fd/2"))] = pid
    for log, pid in sorted(logs.items()):
        if os.path.isfile(log):
            print(
                f"\nThe end of {log}, from process {pid}:", *read(log).splitlines()[-LOG_LINES:], sep="\n", flush=True
            )


def main(guard: int, test: int) -> None:
    pids = [pid for pid in descendants(guard) if pid != os.getpid()]
    for pid in pids:
        print_kernel_stacks(pid)
        sys.stdout.flush()
    print_logs(pids)
    # A thread that waits for a mount cannot be stopped and traced, and the list then ends with it.
    print("\nThe test's own stacks:", flush=True)
    subprocess.run(["timeout", "--signal=KILL", "5", "stdbuf", "-oL", "eu-stack", "-p", str(test)], check=False)


if __name__ == "__main__":
    main(*map(int, sys.argv[1:]))
