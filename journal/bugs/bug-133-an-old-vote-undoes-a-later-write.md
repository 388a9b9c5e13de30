# Bug 133: an old vote undoes a later write

2027-01-02

## How it showed

A leader went dark with six writes in flight, and their calls failed. Its successor used two slots. After the return, a new leader found the old votes in the other four,
and a draft replaced the final text. Restarts and 20 minutes in between made no difference.

## The cause

Paxos decides each slot alone. A new leader must propose whatever may have been chosen there, whatever has been chosen in the slots before it.

## The fix

An entry has an *origin*: the ballot that first proposed it, and a hash of the entries that this leader had in all earlier slots, which we call their lineage. A head has the lineage of what was applied.
If the two differ, the entry's transactions are postponed (`Head::admits`). Nobody can have been told that they committed, and whoever still waits proposes them again. This is the second half of the rule of [bug 121](bug-121-a-failed-write-undoes-a-later-one.md).

Comparing ballots alone is not enough. A leader that does not know that it has been replaced can put a newer write in an earlier slot under a *lower* ballot, and a third leader can then choose both.
Nor would it notice the gap of bug 255. A promise carries its sender's head, so a new leader that is behind need not fetch before it proposes.

## The test

`late/an_old_vote_does_not_undo_a_later_write` breaks the simulator's check without `SameLogBefore`. `an_entry_is_not_executed_after_a_gap` tests the store, also across a restart.

## What it cost

An entry has about 20 bytes more, and every group's head 8. After a takeover that leaves a hole, the writes behind the hole take another round. A leader that restarts before it has fetched what its
predecessors decided proposes nothing until it has.
