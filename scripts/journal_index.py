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

One entry for each decision: the problem, the options, the numbers that settled it, and what failed. An entry describes
the code as it was that day. [docs/](../docs) says how things stand now. A design that lost may lie beside its entry as a patch.
[Bugs](bugs/README.md) have a list of their own.

## The key decisions

Read [the architecture](../docs/architecture.md) first, and then these, in order.

| The question | The answer |
|---|---|
| Who decides a transaction? | [Every replica](protocol/transactions-are-decided-in-the-log.md), [from the log alone](transactions/verdicts-from-the-log-alone.md). [The first design](transactions/validation-by-value.md) split the replicas |
| What if one executes it wrongly? | [Replicas compare digests](protocol/replicas-that-differ.md), which [travel with their votes](protocol/forecasts.md) |
| How does a commit apply once, in one round trip? | [A transaction has one home](transactions/transactions-at-home.md), and [a gateway decides how it ends](transactions/a-gateway-decides-how-a-transaction-ends.md) |
| Which regions read locally? | [Those that use a group](protocol/readers.md), [from their first read](protocol/lease-regions-on-the-first-read.md) |
| What about a busy group? | [One proposer batches its writes](protocol/hot-groups.md), and rivals [take turns](protocol/taking-turns.md) |
| What about several groups? | [Two-phase commit in their own logs](transactions/transactions-over-several-groups.md), or [queues](transactions/queues.md) |
| Which disks may vote? | [Not a copy](membership/a-copy-counts-as-a-lost-disk.md), and [only an operator writes one off](membership/only-an-operator-writes-a-disk-off.md) |
| How does a region come back? | [Without hurting clients](protocol/coming-back.md), from [logs that have waited for it](storage/the-log-waits-for-its-peers.md) |
| How is data stored? | [A vote log, and checkpoints](storage/a-vote-log-and-checkpoints.md) into [RocksDB](storage/storage-engine.md) |
| How are the cores used? | [Workers share nothing](speed/workers.md), and [a light load takes few](speed/partitions-that-fold.md) |
| What happens under overload? | [One admission control](speed/one-admission-control.md) lets [commits give way first](speed/commits-give-way-first.md). [An unseen queue](speed/the-queue-that-nobody-saw.md) once made overload last |
| How is a sick node avoided? | [Gateways ping it](network/routing-by-health.md), and [go by how long calls wait](network/waits-and-not-busy-time.md) |
| Why believe any of it? | [The simulator fails without each rule](testing/making-the-simulator-bite.md), and [a check judges clients' records](testing/independent-check.md), though [it has missed faults](testing/faults-that-the-check-lacked.md) |

All entries follow, by subject. Older ones say "seat" for a replica, "standing" for its status, and "readers" for lease regions.
"The brief" is the project's original requirements.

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
