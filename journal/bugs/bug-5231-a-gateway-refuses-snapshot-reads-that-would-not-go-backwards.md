# Bug 5231: a gateway refuses snapshot reads that would not go backwards

**This bug is open.** The fix of [bug 3056](bug-3056-snapshot-reads-through-one-gateway-go-backwards.md) has caused it.

**Who found it.** An independent recorder of clients' requests.

**How it showed.** Three of five nodes were killed, among them a gateway's own. The gateway then refused every snapshot read of a group that it had read before, although that had not changed for 20 s. Both remaining nodes answered the same read, and so does a gateway of `729cc945`.

**The cause.** A gateway remembers when a group was last shown, and not in which state. Another replica may answer only if it has been level with a majority since then, and without a majority it cannot become so.

**Why it stays.** We had no time for a fix. Each answer would have to name its group's slot, and each call a floor, which changes the gateway's wire. Undoing the earlier fix would turn this refusal into a wrong answer.

**The test** is `known_issue_5231_a_gateway_shows_an_unchanged_group_again_when_its_node_and_the_majority_are_lost`, which is expected to fail.
