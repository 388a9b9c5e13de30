# Bug 5233: the upgrade returns before every node knows

**Who found it.** [An independent record](../testing/the-last-record.md) of `73561866`.

**How it showed.** Within 25 ms after `quorate cluster upgrade` had returned, one node gave two snapshot replies that were not the state at their own `read_time`. The manual allows that only until that command.

To repeat it, start a demo with `729cc945`, and again with the new release. Run `quorate fault slow eu-east 700`, upgrade, and at once write an entity in us-east. Then make a snapshot query without an ancestor in eu-east.
It shows the old value, and a query at its `read_time` shows the new one. That happened in three runs of three, and in neither of two that waited five seconds after the command.

**The cause.** `Membership::upgrade` returns once the new map is chosen. A node answers by the rules of version 12 until it has that map, so by reading, the other faults of that version can show then too.

**The fix.** Once the map is chosen, the command has every node raise its own copy, with the step that a salvage uses. If one does not answer, it says that the upgrade is unfinished.
A first patch polled the nodes until each had heard of the map. That worked too, but it waited for gossip and needed a loop of its own.

**The test** is `every_node_knows_of_an_upgrade_once_it_has_returned`.

**The cost.** One more round trip and a sync at each node, in that command.
