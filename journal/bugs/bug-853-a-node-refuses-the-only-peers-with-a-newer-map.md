# Bug 853: a node that was away refuses the only peers that have a newer map

**How it showed.** An independent review kept one node off while others were replaced, with real nodes, in two ways.

- Two nodes were replaced, the two remaining regions went dark, and the node returned. Three regions were healthy and in reach of each other, but served nothing, against promise 12.
- One node was replaced, and the other three lost their disks. The heir was running, and had every write. The emptied nodes took the old map from the node that had been off, so all four refused the heir.
  `quorate cluster salvage` asked for the replaced node, and then gave up acknowledged writes without naming the heir.

**The cause.** A node fetched maps only from members that it knew, and from the addresses in its file. The heirs called it, but it refused them as unknown, and waited for news that nobody was left to bring.

**The fix.** A node remembers the addresses of a few callers that it has refused as unknown. Callers that are retired, or belong to another cluster or to a fork, are refused before that. While the node is not ready,
it calls those addresses as it would a seed, and takes the map if that can follow its own. It takes nothing else from them, and their addresses do not count as ones that its file names.

**The tests** are `three_regions_serve_although_one_has_missed_the_replacement_of_both_others` and `a_salvage_uses_the_disk_of_a_node_that_the_other_survivor_has_never_heard_of`.

**The cost.** A node that is not ready, and has missed both the joining and the retirement of a node, now talks with that node until it reaches a member that knows better. That was already so if it had missed only the retirement.
