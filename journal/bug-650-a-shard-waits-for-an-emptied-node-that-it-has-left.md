# Bug 650: a shard waits for an emptied node that it has left

**This bug is open.** The run that showed it lost no write and gave no wrong answer.

**How it showed.** The simulator's seed 71068984 failed at `1496fd8`, and fails at `10093f9` too. A replica is moving to another node, which loses its disk just after the old node has given way. The move is
sent elsewhere, and then back to the old node. A second region has lost a disk, and a third is rebooted. None of the three recovers, although all nodes run, so the shard has no majority.

**The cause,** as far as the trace shows it. The recovering replicas follow the move back to its votes, and so need a word from the abandoned target (`count_predecessors`). That node is empty, and the map gives it
nothing, so it has no replica that would answer their claims. They take it for a silent node that may have votes.

**The fix to try.** None has been tried. A node that has nothing of a shard could say so, and would then count as a lost disk.

**The test** is `known_issue_650_a_shard_recovers_although_an_abandoned_target_has_lost_its_disk`, in `crates/sim/tests/seeds.rs`.
