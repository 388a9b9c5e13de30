# Bugs 9506 and 9509: dead links, and a warning that does not apply

**Found by** an independent trial that followed the manual.

**What happened.** Three links named a heading that had been renamed (9506). `quorate cluster upgrade` warned a single node of refusals that only a cluster's nodes make (9509).

**The causes.** Nothing checked the links. The warning looked only at `allow_repeatable_commits`.

**The fixes.** The links went with the rewriting of the manual, and `make lint` now runs `scripts/check_links.py`. A single node gives no such warning.

**The tests.** The script is that of 9506. Bug 9509 has none in the project, since no fixture is a single node's folder of version 13.

**The cost.** None.
