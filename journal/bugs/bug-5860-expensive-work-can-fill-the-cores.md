# Bug 5860: one project's expensive work can fill the cores

**This bug is open.** It loses no data and gives no wrong answer.

**How it showed.** `quorate-check --seed 94871803 --length 15m --rate 800 --keep-going` failed in its first round, after [the shares had gone](../speed/fair-queues-in-place-of-shares.md). It had 62 failed calls in calm spells, four needless aborts, and ten cases of too little progress.
Its findings name `commit/turn` 49 times, and the queue of `background` twice. The run had four cores where it needs eight, on a machine of 32 whose load average was 60 to 170. Every node logged overload, from the first seconds on. The old code was not run beside it, and the seed was not run again.

So that run cannot tell starvation from this bug, and **it does not show that bug 3064's seeds pass.** An import beside a nearly idle project shows the same effect more mildly: that project's median write rose from 3 ms to 48 to 95.

**The cause, by reasoning.** A fair queue orders the work of one class. One project's background threads compete with the workers as equals, and when the cores are full it is every project's commits that give way.

**What to try.** While commits wait for their window, let each project start only one background job of each class at a time, as large commits already give way then. It was not built, because it could not be measured, and on a busy machine it may bring bug 3064 back.

`known_issue_5860_expensive_requests_give_way_while_commits_wait_for_the_cores` shows that cause in simulated time. The delay itself comes from the kernel's sharing of cores among threads, so only a timed run can show it.

## Wide commits through a gateway are fixed

A flood of commits of 500 groups took [a quiet project's median read from 1 ms to 129 to 200](../speed/overload-at-a621a51b.md#a-flood-beside-a-quiet-project). Each commit sends 256 groups at once, so 32 connections put 8,192 calls into the link, the turn and the queue that the quiet project's calls pass too.

Now those groups wait in the gateway, and each project has a window of them for each node, which follows that node's pings. It has no fixed rate. Commits of up to 16 groups pass it by.

| In the rig, with a node of one core | The quiet project's read p50 and p99, ms | The flood's part of the core |
|---|---|---|
| Before | 166, 2,069 | Not counted |
| Pings may wait for 15 ms, and at least 256 groups are on their way | 23, 28 | All |
| The same with at least 128 | 23, 28 | All |
| **Pings may wait for 7.5 ms** | 11, 19 | All, and 95% of four cores |

On real processes, 32 connections flooded a gateway for 8 s, and each region had one core of a very busy machine. The builds ran in turn. Alone, the quiet project's median write took 68 ms, and its read 1.

| | `b299f29f` | `48466a72` | With the window |
|---|---|---|---|
| Its median write, ms | 79 | 279; 604 | 86; 83 |
| Its median read | 4 | 60; 240 | 5; 5 |
| The flood's groups a second | 1,611 | 7,572; 5,628 | 4,123; 3,960 |

So the import pays with a third of its speed, also when it has no neighbour. We first blamed the least window for the 23 ms, but a read passes the core's queue more often than a ping does. An import into nodes that are busy anyway gets only 128 groups in a round trip at each.
Wide commits that call a node directly are as before. They have no test, since the rig's nodes take calls only from gateways.

**The test** is `a_flood_of_wide_commits_uses_a_nodes_cores_and_hardly_delays_a_quiet_project`.
