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

One more run of each of the last two, at a load average of over 100, did not end within the 115 s that we gave it. Which change since `729cc945` has caused this is not known.

**The test** is `known_issue_3069_a_returning_region_refuses_no_commit_for_the_queue_of_its_fetches`, which is expected to fail. On a simulated link, it shows one way in which operations fail then: commits are refused while fetches keep a queue of 0.4 to 0.7 s. That queue is assumed, and the test does not show how it arises.
