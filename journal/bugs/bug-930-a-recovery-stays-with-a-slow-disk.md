# Bug 930: a recovery stays with a peer whose disk is slow

**How it showed.** An independent review varied [bug 190](bug-190-a-hung-disk-at-one-peer-blocks-a-recovery.md) on five real nodes. It emptied one, and delayed each read at its nearest peer by 40 ms.
The node copied a group of 40 MB from that peer at 100 kB a second, and had not recovered after 90 s, although its other three peers were idle.

**What caused it.** A copy left its source if that was unhealthy, or sent nothing for ten seconds, or was slow while the replica's vote was needed ([bug 193](bug-193-a-slow-neighbour-stops-a-group.md)).
A peer whose own clients are served from memory stays healthy, and this one sent a page every nine seconds. Nobody needs the vote of a replica that is recovering.
And what one group had learnt about a source did not help the next, which asked the nearest peer first again.

**How it was fixed.** The backlog notes, once a second, whether each source has owed a reply for over a second. When its late seconds outnumber its prompt ones by eight, its fetches are dropped,
and it goes behind the other healthy peers for all groups of the partition. That happens only once to each source, until nothing has been fetched in the background for a minute (see also [bug 931](bug-931-a-slow-copy-begins-again-with-each-session.md)). So a copy ends even if all are slow.
The same node now recovers in 13 to 22 s. With 12,000 small groups and reads of 20 ms, it takes 17 s in place of 43.

**Which test shows it.** The script `recovery/a_source_that_sends_its_pages_slowly_is_left`. `a_copy_ends_although_all_its_sources_are_slow` guards the fix's other side.

**What the fix cost.** The next source begins with the first page. A single stall of a source now ends a transfer after nine seconds in place of ten. If the node's own link carries under about 4 Mbit/s, all sources look slow, and a large copy can begin again up to four times. In the simulator, such copies took 1.2 to 2.4 times as long as before, and 3.3 times with a stall of 9.7 s in every minute.
A source that sends a reply every two seconds, or more often, is not left.
