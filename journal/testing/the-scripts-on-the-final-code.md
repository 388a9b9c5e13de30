# The scripts on the final code

*The 86 independent scripts for the bugs of `729cc945` were run twice against `73561866`. None showed its bug. Two have a set-up that can fail, and both passed once that was adapted.*

A script exits 0 if it does not see its bug, 1 if it does, and 2 if it cannot tell. Four ran at once, on three cores each of a busy machine. The mail server was that of the same commit.

| Run | Exit 0 | Exit 1 | Exit 2 |
|---|---|---|---|
| A trial at `63f676f8` | 85 | 0 | 1 |
| The first at `73561866` | 84 | 0 | 2 |
| The second at `73561866` | 85 | 0 | 1 |

## The runs that did not exit 0

| Script | Run | Why | Afterwards |
|---|---|---|---|
| 3861 | All three | Its spare never joins. With TLS, a new node now [waits for an operator](../bugs/bug-3060-a-nodes-certificate-joins-without-consent.md) | A copy that gives `cluster admit` passed 3 of 3, and once at `63f676f8` |
| 3456 | The first at `73561866` | Its set-up waited in vain for a salvaged copy of the cluster. That was most likely the race below, but the run kept no output that could show it | A copy that waits until the node is ready passed 3 of 3 |
| 3456's set-up alone | 3 of 720 | That race | |

What the two scripts judge was not changed.

**The race.** 3456 repeats `cluster salvage` until that succeeds and the node is ready in the same instant. If the node is ready a moment later, each further salvage is rightly refused, and the script waits for ever.
A copy that prints each attempt passed 12 of 12. Its set-up alone then ran 240 times and 480 times, on one core each, and failed in three of the 480. Each time the salvage had ended, and the node was ready 0.3 s later at most. All five nodes were ready at the end.

## What these runs do not show

- A script tries one case. Several of these bugs remain in part, as the [known issues](../../docs/known-issues.md) say, and their scripts pass: 3055, 3602, 3609, 3611 and 3859.
- Some pass by a refusal. Every trial of 415, 3200, 3652, 3653 and 3655 is aborted, and the query of 3751 is refused for its size. In 3451 the program is told that its commit is in doubt.
- 3614 hides a file for 3 s, and a writer now waits 20 s before it copies a shard afresh. So only the project's [own test](../bugs/bug-3614-a-backup-skips-writes-while-it-copies-a-shard-afresh.md) reaches that fix.
- 3853 reads the `Dockerfile`, and builds no image.
- Many of these bugs are races, and a fix was meant to pass three runs of three. The final code had two. The scripts were not run without their triggers, or against `729cc945` again.
