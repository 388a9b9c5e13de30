# Bug 11704: a ping that spans a pause hides it, and a snapshot read goes backwards

**Found by** `nor_do_they_at_a_node_that_was_paused_with_its_clocks`, which failed once in four runs on a very busy machine. The first read after the node had woken was refused, and all later ones showed a state older than the gateway had already shown.

**The cause,** by reading. [The fix of bug 5702](bug-5702-a-snapshot-read-at-a-gateway-goes-backwards.md) compares each reading of a node's clock with the last. The node's clock must have run for the time from the last one's arrival until this one was asked for. A pause between a ping and its pong lies in no such span, so the gateway believed that the clock had run through it.
The test usually passed because a silent link is closed after 5 s, which forgets its readings. A gateway that is held up begins that count again. A pause of under 5 s needs no such help.

**The fix.** Each reading is also compared with the oldest that is kept, which lies before the pause. No reading is dropped for a pong that has merely come late.

**The test** is `a_ping_that_spans_a_standstill_does_not_hide_it`. Without the fix, it counts 7.3 s as seen.
