# Bug 3069: a region that returns over narrow links fails operations

**This bug is open.** On cores that nothing else uses, `73561866` fails about as many operations as `729cc945`.

**Who found it.** The benchmarks.

**How it showed.** Operations failed while a region with [millions of stale groups](../protocol/three-million-stale-groups.md) caught up over narrow links. An earlier run at full size ran out of memory. Overload was not over 5 s after it had ended.

**The cause.** One was [bug 2590](bug-2590-short-cores-hide-a-full-link-from-catching-up.md). Whether there are others is not known.

**What is left.** Since that fix, the case has been run only at a quarter of the size. [A returning region's calls now stay abroad](../protocol/what-a-fault-costs.md) until it has caught up, but not if the way there is full.

**On busy cores, it looked worse than at `729cc945`.** `quorate bench rejoin --users 40000 --writes 600 --links 4 --partitions 2 --after-seconds 30` had four cores, which other programs used too. No answer was wrong.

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
over the link that is full, and the summaries never end. That is [bug 2590](bug-2590-short-cores-hide-a-full-link-from-catching-up.md)'s circle.

**On quiet cores, the two fail about as many operations.** We ran the first command with `--seed`, under `taskset`, on a machine with 32 virtual AMD EPYC cores and no other work. Six copies of one commit ran at once, each on four cores of its own, and shared the disk.
The commits were built with `make build`, and took turns three times. These are the operations that failed after the return:

| | Seeds 10 to 15 | 20 to 25 | 30 to 35 |
|---|---|---|---|
| `729cc945` | 3; 1,905; 6,720; 943; 894; 2,812 | 69; 541; 8; 4,270; 381; 14 | 1,810; 1; 8,179; 1,263; 0; 0 |
| `73561866` | 362; 4,232; 1,430; 0; 1,909; 1,353 | 0; 3,770; 2; 2,161; 0; 2,470 | 365; 7,404; 207; 96; 3,780; 176 |

| In 18 runs each | `729cc945` | `73561866` |
|---|---|---|
| Failed operations, total / median / most | 29,813 / 718 / 8,179 | 29,717 / 859 / 7,404 |
| Runs with none | 2 | 3 |
| Failed calls, with those that were retried, total / median | 157,352 / 5,441 | 295,296 / 7,778 |
| Runs whose summaries had not ended after 30 s | 5 | 6 |
| Runs that had caught up after 30 s | 0 | 0 |
| Wrong answers | 0 | 0 |

The newer build was worse with eight seeds, and better with ten. The runs vary so much that a moderate difference would not show.
It had nearly twice the failed calls, mostly in its worst runs. We did not look for the reason, or record the kinds of refusal.

Other programs are thus not needed for the failures. After the first second of the return, the nodes of both builds took 2.1 to 2.5 of the four cores, which the gateways, the emulator and the generator shared.
Whether more cores end the failures was not tried here.

**The test** is `known_issue_3069_a_returning_region_refuses_no_commit_for_the_queue_of_its_fetches`, which is expected to fail. On a simulated link, it shows one way in which operations fail then: commits are refused while fetches keep a queue of 0.4 to 0.7 s. That queue is assumed, and the test does not show how it arises.
