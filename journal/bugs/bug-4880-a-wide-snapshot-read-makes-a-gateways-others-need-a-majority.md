# Bug 4880: a wide snapshot read makes a gateway's others need a majority

**Who found it.** An independent test of the fix of bug 3056. No release had it.

**How it showed.** A region had two nodes. After one snapshot lookup of twelve groups through a gateway, five of twelve single lookups were refused without a majority, although nobody wrote and no replica had changed.
On a healthy cluster, beside another project's snapshot query, 19 of 120 single lookups took a round trip abroad, and the query's median went from 3.7 to 50 ms.

**The cause.** The gateway noted a read under the process that it had called. For several groups that node only routes. Their holders then counted as other processes, and had to prove that they had all that they had shown themselves.

**The fix.** An answer names its region and the map's version if no replicas but that region's holders have had a part in it (`route/src/showings.rs`). The gateway keeps a second record by that name, and sends a limit from each record.
Either is enough by itself, so the router gives a holder the looser, and any other replica the first. A holder must still have been level once since it started, which covers its restart.

| The options that lost | Why |
|---|---|
| Noting each group under the holder in the gateway's chart | The router may have asked another region, whose newer state would be forgotten |
| Only the record by holders | The router may turn to another region after the call has left, and would have no limit for that |
| Undoing the fix of 3056 | That was a wrong answer, and this a refusal |

**The tests** are `narrow_and_wide_snapshot_reads_of_the_same_replicas_go_on_without_a_majority`, and the one in `showings.rs`.

**The cost.** A gateway takes 4.5 MiB more, and an answer to a read about three bytes. A snapshot read takes a lock more at the gateway, each way, and every read that is not warm takes one at its node.
A node does not tell its calls apart: while one of its snapshot reads is answered by another region, the others' answers name no holders. Those, and a new map, count as a change of node does.
