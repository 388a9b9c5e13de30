# Bug 692: a copy goes back to the slow source that it has left

**How it showed.** An independent review of the fix of [bug 651](bug-651-a-group-stalls-beside-a-congested-region.md) found another way to the same stall, in the simulator. A replica left a slow source of a group's state,
and asked a healthy peer that had nothing. It then began again at the slow source, although two healthy peers had the state. It caught up after 34 s in place of 12, and sent its clients elsewhere meanwhile. No write was lost.

**The cause.** After a fetch in vain a replica takes its peers in turn, by the number of such fetches. That could be the turn of the source that it had just left, with which it now had twice the patience.

**The fix.** A source that has been left is passed over for the next four turns, so every other replica is asked first.

**The tests.** The script `catch_up/a_slow_source_is_asked_again_only_after_the_others` fails without the fix. `a_slow_source_is_asked_again_if_no_other_has_the_state` shows that a copy from the only source still ends.

**The cost.** If the slow source is the only one with the state, up to four more fetches are made in vain each time that it is left.

**The runs.** With the fix, 20,000 shaken scripts passed, and so did 129,998 of the 130,000 seeds from 74,200,000. The other two fail at `998dd5a` too, and both concern the confirmation of executions.
In seed 74305872 a replica answers from its wrong copy once two others have installed that copy, although a fourth has testified to another digest. In seed 74297198 three healthy replicas agree on a state that only one has executed, and never confirm it.
