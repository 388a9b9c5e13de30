# Bug 1000: a founder forgets its peers in a crash, and takes a fork's map

**How it showed.** `a_node_that_is_not_ready_takes_no_map_from_a_caller_that_has_joined_a_fork` failed in CI, and then in one of 48 runs on busy cores. The test was right.
A live node had taken the map from a node of a fork, and had given up two of its replicas to it.

**The cause.** A node tells a fork from its own cluster by where it knows the members to be. The founders learnt that of each other only when they first met as members, and saved it a moment later.
The node had been killed about 150 ms after the creation, on a busy machine. Its disk lacked most of its peers, and so did the fork that was salvaged from a copy of that disk. Too few of the fork's nodes then looked as if they had moved.
A founder that had crashed before it met the others was in the same state, however long it then stayed off.

**The fix.** Each founder hands in its arrival with its ticket, and gets those of the others with the first map. It saves them before that map, as a node that joins already did. So no member has a map without knowing where the founders were.

**The tests.** `founders_know_where_all_are_before_they_have_met_as_members` fails without the fix. The test that showed the bug is unchanged.
With the fix, the tests of copies also pass if every later save of an arrival is held up for 700 ms.

**The cost.** The messages of a creation have changed.
