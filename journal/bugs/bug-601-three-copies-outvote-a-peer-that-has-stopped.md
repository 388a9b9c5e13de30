# Bug 601: three copies outvote a peer that has stopped the group

**How it showed.** In an independent review, a replica executed a slot wrongly, and the three others that it could reach took its state, directly or from each other. It then heard the one right replica, and stopped the group.
The three served the wrong state, although it told them of its stop.

**The cause.** The fix of [bug 509](bug-509-disputed-copies-count-for-the-last-resort.md) only left a stopped peer out of the majority of the last resort. The other three were a majority without it.

**The fix.** No last resort is taken while any peer's last testimony says that it has stopped the group, and is on a slot that is not confirmed.

**The test** is `copies_do_not_outvote_a_peer_that_has_stopped_the_group`, in `crates/sim/tests/confirm.rs`.

**The cost.** Three copies of one right execution also wait for that dispute to end. If the stopped peer goes dark, its word holds until the group leaves memory, as it does a second after its last client.

**Since then** the fix of [bug 506](bug-506-the-only-execution-in-reach-is-wrong.md) has deleted the last resort, and copies execute the slot again instead. The tests remain.
