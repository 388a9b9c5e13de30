# Bug 3069: a region that returns over narrow links fails operations

**This bug is open.**

**Who found it.** The benchmarks.

**How it showed.** Operations failed while a region with [millions of stale groups](../protocol/three-million-stale-groups.md) caught up over narrow links. An earlier run at full size ran out of memory. Overload was not over 5 s after it had ended.

**The cause.** One was [bug 2590](bug-2590-short-cores-hide-a-full-link-from-catching-up.md). Whether there are others is not known.

**What is left.** Since that fix, the case has been run only at a quarter of the size.

**Run again, it looks worse than at `729cc945`.** `quorate bench rejoin --users 40000 --writes 600 --links 4 --partitions 2 --after-seconds 30` had four cores, which other programs used too. No answer was wrong.

| Nodes and gateways | Failed operations | The machine's load average at the end |
|---|---|---|
| `729cc945` | 148, 0 | 66, 32 |
| `d8a6ed7f` | 4,250 | 12 |
| With the second fix of [bug 2700](bug-2700-a-gateway-blames-the-nodes.md) | 1,628, 1,254 | 78, 15 |

One more run of each of the last two, at a load average of over 100, did not end within the 115 s that we gave it.

**We looked for the change that has caused this, and found none. Nor is it certain that there is one.** The case takes about 3.3 of its four cores after the return, so it depends on what else runs there.
In the order of the runs, all with one seed. The brackets have the cores that compilers took after the return, where we recorded that.

| `729cc945` | `508ef70c` |
|---|---|
| 392 | 1,241 |
| 0 | 1,378 |
| 908 (0.01) | 2,348 (0.12) |
| 0 (0.18) | 46 (0.65) |
| 21 (0.01) | 374 (0.43) |

The newer build is worse in each row, but it also had less of the cores in each that was recorded. At 400 writes a second, the old one failed 4,822 operations (1.8), and the new one 115 (0.5) and 3,548 (1.5).

So we ran both **at the same time** on the same four cores, each with `--users 16000 --writes 240 --no-large-bodies`. The cores were full, and the links had about 10 Mbit/s. The newer build was better in three of four.

| `729cc945` | `508ef70c` |
|---|---|
| 5,540 | 1,254 |
| 359 | 132 |
| 661 | 490 |
| 1,756 | 2,151 |

Our guesses were tried on the first case, with one run each, and with as much noise. None ended the failures.

| The newer build | Failed |
|---|---|
| In a cluster at version 12, which closes no times | 1,324 |
| Without closes in the background. A returning replica bars all its peers while it waits for their summaries, which had looked like the cause | 1,703 |
| With the gateways of `729cc945` | 467 |
| Without those closes, the gateway's rules of bugs 2700 and 2553, and the fetching of a young group's entries | 5,927 |

Nearly all refusals are `commit/turn` and `retry/turn`, which mean that cores are short. In the worst runs the returning node also calls itself cut off again and again. Its gateway then sends thousands of calls abroad,
over the link that is full, and the summaries never end. That is [bug 2590](bug-2590-short-cores-hide-a-full-link-from-catching-up.md)'s circle. What is needed next is a comparison on cores that nothing else uses.

**The test** is `known_issue_3069_a_returning_region_refuses_no_commit_for_the_queue_of_its_fetches`, which is expected to fail. On a simulated link, it shows one way in which operations fail then: commits are refused while fetches keep a queue of 0.4 to 0.7 s. That queue is assumed, and the test does not show how it arises.
