# Bug 813: a replica that has missed an operator's order loses its copy

It gave no wrong answer, other than the copy that the operator has chosen.

**How it showed.** An independent review played 15,000 shaken random scripts with orders for any copy, under a temporary check. In 20 of them a right copy was replaced by a wrong state, and was not kept aside.
[The guide](../../docs/recovery.md#when-replicas-differ) says that the other regions save their copies before they take the chosen one.

**The cause.** The replica had missed the order, had not noticed the difference, and was behind the logs. The choice had confirmed the wrong state, so the rule of [bug 684](bug-684-a-wrong-state-replaces-confirmed-copies.md) let it be sent.

**The first fix** kept a copy aside if its source's confirmation might rest on a choice up to a later slot than its own did (`assumed`, of [bug 775](bug-775-a-copy-of-a-repaired-mistake-stops-its-group.md)).
The check still fired in 3 of the 15,000 runs, and three gaps were left.

- A state did not say what had confirmed it. So a source that had only just installed it, or had lost its confirmation in a crash, could not tell of the choice.
- A slot does not tell two choices apart. A replica that had followed one order, and had missed another of the same slot or an earlier one, saw nothing new.
- A damaged copy could become readable again while the state for its repair was on its way. That takes no order at all.

**The fix.** The acceptor state and testimony name the last chosen state that a copy goes back to, by its slot and its digest (`Choice`, `group/choice.rs`). A copy is kept aside before a state with another name replaces it.
A replica takes the name from the operator, from the testimony that confirms its copy, or from the source of a state. Two rules keep a crash from parting the name and the rows.
No apply deletes the entries of confirmed slots until a new name is durable. And before a state with another name is installed, the replica saves a name that matches no other, which is true of either copy.

A repair also keeps the copy aside if it can be read by then, unless the new state is confirmed as far as that copy goes.

| Option | Why not |
|---|---|
| Store `assumed` among a state's rows | It closes only the first gap, and every apply would have to log it |
| Keep a copy aside for every source that cannot tell | That caused [bug 685](bug-685-a-region-that-merely-lags-fills-diverged.md) |
| Refuse the state of such a source | Three healthy regions could stay behind for good |

**The tests** are `a_copy_is_kept_aside_for_a_chosen_state_that_its_source_has_only_just_installed`, the scripts `a_replica_that_has_missed_an_order_keeps_its_copy_aside` and
`a_replica_that_has_missed_the_second_of_two_orders_keeps_its_copy_aside` in `divergence`, and `damage/a_copy_that_is_mended_during_its_repair_is_kept_aside`.
The check is now part of every simulated install (`Drive::check_kept`): no state that is wrong in a slot replaces a right, readable copy of that slot which has not been kept aside.
It holds in 45,000 shaken runs of the scripts with orders. In 20 of those a right witness is outvoted by a choice and kept aside, as bug 775 describes. The case has not been run with real processes.

An independent review traced those 20. In each, the operator's last accepted order before the verdict had chosen a wrong copy, and the outvoted replica kept its right one aside. The code before this fix does the same in 18 of those runs.
The review found bugs [1030](bug-1030-a-restore-forgets-an-operators-choice.md), [1031](bug-1031-a-doubt-about-a-choice-never-ends.md),
[1032](bug-1032-a-repair-parts-a-confirmation-from-its-choice.md) and [1033](bug-1033-a-state-of-last-resort-hides-its-choice.md).

**The cost.** The acceptor state and testimony have one more field, of two bytes unless there has been a choice, and an idle group takes 24 more bytes in memory, and a busy one about 150. The source of a state reads the acceptor state once more.
An install that changes the name waits for one sync. A crash during it can leave a name that matches no other, and copies are then kept aside for nothing until the next writes settle it ([bug 1031](bug-1031-a-doubt-about-a-choice-never-ends.md)).
A recheck no longer makes anybody keep a copy aside, as it did under the first fix. A mended copy is saved by the thread that installs the state, and not by one of those for long jobs. A copy that cannot be read when its repair ends is still replaced without being saved.
