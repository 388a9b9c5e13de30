# Bug 775: a copy of a repaired mistake stops its group

**How it showed.** In an independent check of `7fdce1d`, one node executed wrongly for a few seconds, beside full disks and hung connections. It was outvoted and repaired. All five replicas then stopped one group,
and it stayed stopped for two minutes, long after the last fault. `quorate verify` showed four equal copies, and a different one in a region that had made no mistake. The stop ended only when a later round restored the stores of three nodes.
Promise G17 says that a copy which a majority contradicts is replaced. The run lost no write and gave no wrong answer.

**The cause.** The logs do not say which replicas had installed a state, so this is the schedule that gives the same stop in the simulator.
A replica takes the wrong state. The one that made the mistake is then repaired, and its verdict goes with its old copy. The remaining wrong copy has no digests from before its install, so
the copies are known to agree only at slot 0 (`History::fork`), as the nodes' logs also said. A witness must have executed everything since that slot. The repaired replica has not, and if one more has ever installed a state, only two are left.

**The fix.** An `Account` now says how far its copy is confirmed. A majority of equal copies, one of which is confirmed beyond the fork, counts as a majority of witnesses does. That is sound because no confirmation rests on one
execution any more ([bug 506](bug-506-the-only-execution-in-reach-is-wrong.md)). The rule does not apply if a copy that differs is confirmed beyond the fork too, which takes an operator's choice or the same mistake at two replicas.

The first form of this fix had two faults, which shaken and random scripts found. A copy that an operator had chosen outvoted a right execution that had missed the order. So a witness is now outvoted only if two witnesses are against it,
or if it has rechecked its own slots with another result.
And four right copies stayed stopped if they had not been confirmed before the stop, because only a waiting client made a replica ask for testimony. A replica with an undecided stop now asks in each round, and rechecks its copy.

The same rule lets a replica whose own recheck went wrong serve again with three regions. It used to need all five.

**The tests** are `four_equal_copies_serve_beside_a_copy_of_a_mistake_that_has_been_repaired`, `a_wrong_recheck_stops_only_its_own_replica` and the scripts
`a_confirmed_majority_outvotes_a_copy_of_a_mistake`, `an_operators_choice_outvotes_no_witness`, `a_witness_that_fails_its_recheck_is_outvoted` and `a_stopped_group_gets_its_copies_confirmed` in `divergence`.
The check with real nodes that first showed the bug has not been repeated.

**The cost.** The messages with histories have one more field, in version 9 of the protocol, and reading a history also reads the group's acceptor state. That is saved up to a second late, so the right copies may stop for a round or two.
If two replicas make the very same mistake and a third copies it, they now outvote the other two, where the group used to stop. Their state had been served in either case.

**The second fix.** That left a witness whose recheck repeats its mistake, or cannot run, and that has fewer than two witnesses against it. It stopped the group beside three confirmed copies, because nobody could tell
a confirmation by executions from one by a choice. The acceptor state, testimony and accounts now say up to which slot a confirmation may rest on a choice (`assumed`). A replica raises that slot when it is chosen,
when it relies on testimony with a later one, and when its recheck leaves out slots that it does not know to be confirmed. A confirmation of later slots proves two executions, and so counts as two witnesses do.

Its tests are `three_confirmed_copies_outvote_a_replica_that_stands_by_its_mistake` and the scripts `a_confirmation_by_rechecks_outvotes_a_witness` and `later_executions_do_not_prove_an_operators_choice`.
The simulator's rechecks never repeat a mistake, so the first two give that recheck no thread. Real nodes do repeat it in `a_state_that_rechecks_have_confirmed_outvotes_a_replica_that_stands_by_its_mistake`. The cost is one more slot number in those three places, and eight bytes for each group in memory.
If the slots in question reach back to `assumed`, nobody knows whether two replicas have executed them. Such a witness then still stops the group until an operator chooses.

**A witness is not always safe from an operator's choice.** If a replica that is no witness has the same copy, that one is outvoted, and its verdict then condemns the witness too.
An independent review played 15,000 shaken random scripts, half of them with orders for any copy. Five outvoted a right witness. In the three that were traced, the winner was the copy that an operator had chosen last, and the witness had missed the order.

After the second fix, another review played them again, and a right witness was outvoted in eleven. An operator had chosen a wrong copy in each, and in ten that was the last choice. In the other, later orders had chosen a right copy.
An outvoted copy is kept aside, so none was lost. The review also checked, at each saved confirmation of a wrong copy, that `assumed` reaches the slot of the mistake. It always did, so no choice passed for two executions.
