# Bug 1001: founders that crash and move take each other for a fork

**How it showed.** An independent review of the fix of [bug 1000](bug-1000-a-founder-forgets-its-peers-and-takes-a-forks-map.md) held all five founders after they had saved their first map, and before they had saved their `Home`.
It then killed them, and started them at new addresses. Each refused the others as a fork, and the cluster never served.

**The cause.** That fix gave each founder the arrivals of the others, but not its own. So after such a crash its peers remembered a place that it had forgotten.
Its new arrival did not come from the old one, which is how a copy looks.

**The fix.** A founder's own arrival comes with the rest, and is saved before its map. A folder without a `Home` continues from that, as one that joins already did.
The node then takes its own arrival out of those that it keeps for its peers, as the gossip does.

**The tests.** `founders_know_where_all_are_before_they_have_met_as_members` now requires each founder's own arrival too. The case above needs a hook in the node's start, so it is not among the tests.
With that hook it failed without the fix, and passed with it.

**The cost.** None.
