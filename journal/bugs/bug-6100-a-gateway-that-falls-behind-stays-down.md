# Bug 6100: a gateway that falls behind stays down

**Who found it.** An independent test of overload, at `b299f29f`.

**How it showed.** A gateway lost half its CPU for 14 s. It served a third of what it could have, and in two runs of three it went on failing nearly every call afterwards.

**The cause.** It began thousands of calls for each look at its links, and read only 128 KB of answers at each.

**The fix** is to [finish before it begins](../network/finish-before-you-begin.md).

**The test** is `other_sockets_and_pings_and_commits_and_cancellations_all_pass_a_backlog_of_reads`. The collapse itself needs a real shortage of CPU.
