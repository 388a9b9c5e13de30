# A record of version 14

*An independent test added version 14's features to the recorder, and ran `ec1443c0` under faults. No run lost a write or had a wrong answer. Most runs failed for slow answers, on a machine with three to nine times more work than cores, so the promises about time are not shown.*

[The patch](the-recorder-for-version-14.patch) has all changes to [the recorder](the-last-record.md) since the last release. `two.sh` in it runs the kinds `swaps` and `upgrade`.

## The judge

[An earlier test](fences-closes-and-the-busiest-group.md) had proposed two allowances, which nobody else had checked.

| Allowance | What was found | Now |
|---|---|---|
| A group may show the version of a transaction that has only read it | It also let that version pass in groups that were never locked, and bug 5955's fix has made it needless. Without it the judge rejects `e8fcf7f8`, which lacks the fix (118 replies in one run), and has no such complaint about `ec1443c0` | Dropped |
| In a restored cluster a message was delivered once if its create time is its update time | That is right, but it said nothing of the version | The version must be the update time, or one to two years above it. The check of posts during the run does the same |

Two more excuses were wider than the documents. Before an upgrade, the judge took the old release for version 12, and excused five bugs that `b299f29f` does not have. And it excused bug 4602 for two commits through one gateway. Both are gone.

Two checks were older than the documents, and were changed by this test alone. Statistics must now be answered, where they had to get `UNIMPLEMENTED`. A `Rollback` may get `ABORTED` at the gateway where its transaction has made provisional reads, and the transaction must then never apply.
The first form of that missed transactions whose reads are in another group than their writes.

The judge catches all 111 corruptions, of which four are new.

## The new load

| Feature | What must hold |
|---|---|
| Numbers | The stored numbers are those from one to the counter, also in each restored copy. The reply's is the stored one, a second copy is told the same, and a later commit has a higher one |
| Kept answers | Three identical requests are repeated, mostly through gateways, between writes and erasures. Each reply is one whole state that its time allows |
| The feed | Four consumers are killed every few seconds, and go on anywhere. Each copy ends equal to an export, and no entity's version goes back |
| Expiry | What is not due stays, as does what was written again around the time of its delete. What was due a minute ago is gone |
| Declared indexes | Six serve a part of the queries without an ancestor, which the judge already checks |
| Before the upgrade | Numbers, erasures, feeds and policies are refused |

The first four are checked during the run, so they have no corruptions. A client that was made to repeat commits, read old states, ignore deletions and write the wrong time failed each of them.

## The runs

| Kind | Calls | Faults | Complaints that are no known issue |
|---|---|---|---|
| `calm` | 73,032 | | None |
| `swaps` | 261,329 | 121 | One commit over several groups had no answer in 15 s |
| `upgrade` | 342,598 | 79 | None |
| `repairs` (flipped bits, wiped and old disks) | 166,980 | 65 | Slow answers |
| `moves` | 316,552 | 91 | Slow answers, and none in 15 s |
| `upgrade` | 289,411 | 63 | The same, and 19 refusals for overload in the rolling restart |
| `swaps`, with the final judge | 272,102 | 129 | None, and no known issue |
| `upgrade`, with the final judge | 338,408 | 73 | 42 slow answers or heartbeats, and 2 refusals for overload |

The first `swaps` and `upgrade`, `calm` and `moves` had also failed for `ABORTED` from `Rollback`, and were judged again after that change.

- **The one commit** had spent 7.8 s in queues and 3.9 s in consensus when its client left, at an overloaded node and amid some twenty faults. It did not apply, and its next copy was told so.
- **The slow answers** came when the test itself had put more work on its eight cores. All 239 slow reads of `repairs` began within 20 s. All 794 unanswered reads of `moves` began within 40 s, at every node, with no fault of a node and with turns of 357 ms. In those same seconds the nodes of `b299f29f` in the second `upgrade` gave no answers either. That points to the machine, but only a run on an idle one can prove it.
- **In the last `upgrade`,** both refusals came from a node that still ran `b299f29f`. The slow calls began in the five seconds after all nodes had restarted, but for eight reads in the rolling restart. The three late heartbeats were not traced.
- **A declared index seemed unused after the upgrade.** The first run had not applied `index.yaml` again, as the changelog says to. The second ended before the indexes were built. A third used them within 40 s.

## Not tried

A repair of a diverged copy beneath a kept answer; the feed with `--part` or `--kind`, or after a salvage; an early expiry by less than 41 s in `swaps`, whose clocks are all stepped by that much; and the kinds `clocks`, `secure`, `cramped` and `leases`. Few pairs of commits through one gateway met the conditions of their check: at most ten in a run.

## On the last code

`158d1128` ran on a quiet machine, with the same recorder and judge. `swaps` made 289,117 calls under 142 faults, and `upgrade` made 308,755 under 103, with a rolling upgrade from `b299f29f`.
Both showed only known issues: 135, 4602, 4604 and 5231. The promises about time held there too.
