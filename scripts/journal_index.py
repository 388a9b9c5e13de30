#!/usr/bin/env python3
"""Writes journal/README.md and journal/bugs/README.md from the entries' first lines."""

import re
from pathlib import Path

JOURNAL = Path(__file__).resolve().parent.parent / "journal"

SUBJECTS = {
    "protocol": "The protocol",
    "membership": "Nodes that come and go",
    "transactions": "Transactions and queries",
    "storage": "Storage",
    "network": "The network and the client port",
    "speed": "CPU and overload",
    "testing": "Testing and measuring",
}

INTRODUCTION = """\
# The journal

One entry for each decision: the problem, the options, and the numbers that settled it. An entry describes
the code as it was that day. [docs/](../docs) says how things stand now. Older entries say "seat" for a replica, "standing" for its status,
and "readers" for lease regions. [Bugs](bugs/README.md) have a list of their own.

Start with [the baseline](speed/baseline.md), [transactions are decided in the log](protocol/transactions-are-decided-in-the-log.md)
and [the queue that nobody saw](speed/the-queue-that-nobody-saw.md).

`make journal` writes this page from each entry's title, and from the line in italics that may follow it.
"""

BUGS = """\
# Bugs

Each file says how a bug showed, what caused it, how it was fixed and what that cost.
Those that are open are the [known issues](../../docs/known-issues.md). `make journal` writes this page.

"""


def item(entry: Path, index: Path) -> str:
    title, *rest = entry.read_text().split("\n\n", 2)
    summary = re.fullmatch(r"\*([^*\n]+)\*", rest[0]) if rest else None
    link = f"- [{title.removeprefix('# ').strip()}]({entry.relative_to(index)})"
    return f"{link}. {summary[1]}\n" if summary else f"{link}\n"


def main() -> None:
    others = sorted({entry.parent.name for entry in JOURNAL.glob("*/*.md")} - {*SUBJECTS, "bugs"})
    text = INTRODUCTION
    for folder in [*SUBJECTS, *others]:
        text += f"\n## {SUBJECTS.get(folder, folder.capitalize())}\n\n"
        text += "".join(item(entry, JOURNAL) for entry in sorted(JOURNAL.glob(f"{folder}/*.md")))
    (JOURNAL / "README.md").write_text(text)

    bugs = sorted(JOURNAL.glob("bugs/bug-*.md"), key=lambda entry: (int(entry.name.split("-")[1]), entry))
    (JOURNAL / "bugs/README.md").write_text(BUGS + "".join(item(bug, bug.parent) for bug in bugs))


if __name__ == "__main__":
    main()
