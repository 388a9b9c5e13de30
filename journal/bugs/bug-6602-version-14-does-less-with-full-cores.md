# Bug 6602: version 14 does less with full cores

**This bug is open.** It loses no data and gives no wrong answer.

**How it showed.** In [three alternating runs](../speed/overload-at-a621a51b.md), `mail` did at most 2,961 to 3,172 writes a second, where `b299f29f` did 3,721 to 3,993. An operation took 215 to 220 µs, where it had taken 194 to 204.

**What [a search for the cause](../speed/beyond-saturation.md) found.** With a steeper rise of the load, the two versions did the same, and turning off the beats, the credit or the long waits changed nothing. Version 14 did recover more slowly, because of its retries. That is fixed.
The counting for `quorate top` was [measured by itself](../speed/finding-the-cause-of-slow-calls.md) at 3.5% of the CPU. But [measured by thread](../speed/what-a-write-copies.md), compaction has 11 to 15 of the 17 to 19 µs that an operation had lost. Gateways have 2 to 3, and the workers none. [A quicker level of zstd](../storage/the-level-of-zstd.md) has since taken about a fifth off compaction.

**What is fixed.** Far beyond saturation, calls waited for seconds until an overload had lasted for about ten. [Calls now wait for their node's credit](../speed/calls-wait-for-a-nodes-credit.md). Those that are served are quick within six seconds, and over 90% of the saturated writes are done.

**What is left.** Calls stay slow for as long as clients repeat those that were refused.

**The tests** are `retries_leave_the_cores_queue_far_shorter_than_an_overload_does`, and the rig's `the_calls_that_are_served_are_quick_from_the_sixth_second_of_an_overload` and `known_issue_6602_calls_are_quick_five_seconds_after_an_overload_although_clients_try_again`.
