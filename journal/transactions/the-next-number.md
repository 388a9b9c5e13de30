# A commit takes the next number

*A delivery numbers its message without reading the mailbox, and why the mail example still cannot.*

## The problem

A transaction that may read only what is chosen waits for the consensus of the one before, so one counter takes about 16 updates a second from five regions. An increment has no such limit, but its result cannot go into another entity of the same commit.
So a delivery reads its mailbox only to learn a number. In a trace of `mail`, such deliveries from another region were 12% of the writes and 78% of the slowest hundredth, because each pays a barrier and then a commit.

## The options

The figures are those of a model of `mail` that has only distances and conflicts. Its first row agrees with the measured 73 and 226.

| Design | Write p50 / p99 / p99.9, ms | Verdict |
|---|---|---|
| Read, and then write | 70 / 220 / 342 | The state before |
| Every region has a lease | 130 / 195 / 331 | It doubles the median |
| A read for update takes the lead | 70 / 190 / 277 | It needs a new rule for leases, and the home loses its lead after each delivery |
| The least that any design with a current read allows | 70 / 175 / 236 | |
| Provisional reads | 70 / 155 / 221 | They give up a promise |
| **The commit takes the number** | 70 / 155 / 171 | Chosen. The program must ask for it |

A new transform would have been the plain way to ask, but most of Google's clients cannot send transforms, and none can send a new one. All can write an embedded entity, and `__next__` was refused as reserved, so no stored value changes its meaning.

## How it is built

The first plan kept that value in the log, and searched for it when applying. Every entity would then be searched, and limits, masks and indexes would each have to know that a value may be unfinished.
Instead, the node that checks the mutation puts the integer -1 in its place, which has the longest encoding, and adds a transform with the counter's path and the way to the place. The search runs only after the usual check has refused a name, so other writes pay nothing.
As a transform, it counts in the fingerprint, the size of the reply and the limit of 500 without further code, and its number comes back among `transform_results`.

**Why it is safe.** It is an increment of the root in the same draft. A commit that is refused drops the draft, a copy gets the first one's outcome, and a Lock keeps the root among its rows, while its intent keeps all other writes out.

| Trap | What we did |
|---|---|
| A current read skips the slots that do not name its keys, and so would show an old counter | The root is added to the transaction's footprint. For the same reason a key cannot take a number |
| The root's own mutation would overwrite the counter from which it has just taken a number | The number comes from the stored root, and the new count is put into the written one |
| A value outside the mask would take a number that is stored nowhere | It takes none |
| An increment replaces a string with 1, and stays at the largest integer. Here that would destroy a value, or repeat a number | The commit is refused |
| An import may be run twice, and its own line for the root may follow | An import refuses such a value. An export never has one |
| A message to another group is applied by a step that cannot be refused | It cannot take a number |
| A node of version 13 could not decode the transform | It is refused until the upgrade, and garbled in a transaction of format 5 |

## Measured

These are single runs on eight cores of a machine whose load was over 100, with little optimisation. There, plain increments took 122 / 269 ms where a quiet machine gives 74 / 129. So the counts mean something, and the times do not.

| `quorate bench hot --scenario` | Done | Gaps or doubles | p50 / p99, ms |
|---|---|---|---|
| `deliveries`, four runs | All of 1,000 a second | None | 290 / 928, 257 / 662, 171 / 525, 159 / 343 |
| `deliveries --rate 200` | All | None | 86 / 161 |
| `dark-deliveries --rate 500` | All from the other regions | None | |

The simulator's seeds take numbers in transactions that are blocked, cancelled, run by two nodes and finished by others. The check's `numbers` clients take them under faults, and a judge looks for gaps, doubles and numbers that are out of order.

## Why the mail example keeps its arrivals

We had meant to delete them. But IMAP forbids giving a UID twice even after [a mailbox has been put back](a-mailbox-that-is-put-back.md), which takes the counter back too (bug 3702). The server notices that by reading the deleted keys, which hold the UIDs, before it gives another.
A commit that reads nothing cannot notice it, and its message's key would hold no UID. No precondition helps, since a restore rewrites only what differs, and the root differs after every delivery.
A reader could check each new number against the ledger, but only if that had the last UID that was shown. That is one commit for each look at new mail, which is just what numbering the arrivals costs. The example's deliveries read nothing already.
So the next number suits a program whose numbers may go back with its data.
