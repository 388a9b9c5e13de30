# Bug 194: a stopped copy never catches up

**How it showed.** In the simulator's seeds 6078032 and 6092467, four copies of a group were damaged, and the fifth was stopped and a few slots behind. The group stayed stopped, since an
operator cannot choose a copy that is behind.

**The cause.** With `catch_up_window = 0` only a client's request makes a group catch up, and clients are sent away from a stopped group before that.

**The fix.** A stale group catches up, whatever the window, while it is in dispute at this replica or a peer asks for its history. A damaged peer asks every second.

**The test** is the script `divergence/a_stale_copy_catches_up_when_its_group_is_stopped`. Other changes have since given those seeds other schedules, but both pass at `ebd6ebc` with this fix alone.

**The cost.** Groups that are damaged or stopped anywhere are fetched outside the window, though within the budget of bytes.
