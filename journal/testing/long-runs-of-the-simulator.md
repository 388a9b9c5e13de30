# Long runs of the simulator and the models, up to `c64d4c4`

*How often chance finds each missing rule, the bounds that were searched, and the seeds that failed.*

## The checks can fail

The `sabotage` feature, which only this crate turns on, switches off one safety rule at a time.
`tests/teeth.rs` holds this table, and does not compile if a rule is missing from it.

| Without | This script | Broken promise | Random runs | Shaken scripts |
|---|---|---|---|---|
| `LeadOnlyAfterPrepare` | `traps/10_promise_is_not_leadership` | agreement | 3 in 1,007 | 3 in 160 |
| `RecoveryEndsLeadership` | `recovery/a_recovered_leader_prepares_again` | one entry a ballot | 3 in 7,183 | 3 in 254 |
| `SendAfterSync` | `recovery/nothing_is_sent_before_it_is_durable` | durability | 5 in 5 | 5 in 5 |
| `PromiseCoversUnreleased` | `basics/a_promise_to_a_forgotten_campaign_is_ignored` | agreement | not measured | not measured |
| `PromiseWaitsForEntries` | `basics/a_promise_names_large_entries_without_carrying_them` | agreement | not measured | not measured |
| `KeepVotesWithinReach` | `basics/a_vote_far_beyond_the_log_is_reached_in_steps` | none in the script; agreement or durability in random runs | 2 in 5,000 | not measured |
| `RequestsWithinReach` | `basics/a_request_out_of_reach_gets_no_vote` | the script's output differs | not measured | not measured |
| `SlotBeforeDeadline` | `late/a_forward_that_waited_in_a_link_is_dropped` | late write | 6 in 568 | not measured |
| `SameLogBefore` | `late/an_old_vote_does_not_undo_a_later_write` | late write | 0 in 10,000 | not measured |
| `PromisesAreAnnounced` | `late/a_read_fences_a_leader_whose_prepare_it_has_missed` | missed write | not measured | not measured |
| `FenceAbsentLeaders` | `late/a_write_that_a_read_has_missed_never_applies` | missed write | 0 in 10,000 | not measured |
| `FenceReplacedDisks` | `late/a_disk_that_returns_brings_back_no_write_that_a_read_has_missed` | missed write | not measured | not measured |
| `SummaryCoversApplied` | `recovery/a_recovered_replica_speaks_for_its_lost_votes` | stale read | 0 in 30,000 | 3 in 120 |
| `NoGap` | `catch_up/a_gap_makes_pongs_useless` | stale read | 3 in 62 | 3 in 97 |
| `FreshPing` | `leases/a_barrier_needs_new_pongs` | stale read | 4 in 7 | 3 in 21 |
| `LeaseRegionsOfEarlierSlots` | `leases/a_lease_region_is_waited_for_until_it_is_dropped` | stale read | 3 in 584 | 3 in 675 |
| `WaitOut` | `leases/a_dark_lease_region_is_waited_out_once` | stale read | 3 in 25 | 3 in 42 |
| `GrantsAsOfSending` | `traps/11_pong_overtakes_vote` | stale read | 3 in 11,248 | 3 in 229 |
| `RestartAssumesGrants` | `leases/a_restart_assumes_grants` | stale read | 0 in 30,000 | 3 in 135 |
| `StillLeaseRegion` | `traps/01_dropped_lease_region` | stale read | 3 in 9,972 | 3 in 150 |
| `SkipNeedsEveryEntry` | `traps/02_skip_of_a_losing_entry` | stale read | 3 in 12 | 3 in 89 |
| `NeverSkipHearsay` | `traps/02_skip_of_a_losing_entry` | stale read | 3 in 607 | 3 in 272 |
| `CursorPassesOnlyApplied` | `catch_up/a_cursor_waits_for_what_it_has_passed` | stale read | 1 in 30,000 | 3 in 236 |
| `FreshnessCounter` | `traps/18_reboot_start_crash_start` | durability | 3 in 52 | 3 in 59 |
| `ThreeGoodOrAllFour` | `recovery/three_peers_must_be_good` | durability | 3 in 951 | 3 in 59 |
| `RefuseThreeBlank` | `traps/12_five_moves_at_once` | durability | 0 in 30,000 | 3 in 176 |
| `ProvedOldCountsAsLost` | `recovery/three_disks_that_are_proved_old_wait_for_a_salvage` | durability | not drawn | not measured |
| `MoveNeedsFourGood` | `recovery/a_move_waits_for_the_other_four` | none: the move only goes ahead | 0 in 30,000 | 0 in 3,000 |
| `AskThePredecessor` | `recovery/a_move_is_no_lost_disk` | durability | 3 in 12,317 | 3 in 129 |
| `FollowEveryPredecessor` | `recovery/an_interrupted_rebuild_still_leads_to_the_votes` | durability | not measured | not measured |
| `RememberEveryPredecessor` | `recovery/an_older_copy_does_not_stand_in_for_a_newer_one` | none: the recovery only waits | not measured | not measured |
| `OnlyTheLastToServeCounts` | `recovery/a_disk_that_returns_with_a_later_incarnation_is_still_old` | durability | not measured | not measured |
| `PeersKnowWhoServes` | `recovery/a_holder_serves_only_once_three_peers_know_it` | durability | not measured | not measured |
| `NameAnUnseenPredecessor` | `recovery/a_late_target_names_the_holder_that_it_never_saw` | none: the recovery only waits | not measured | not measured |
| `RebuildWritesNothingOff` | `recovery/a_rebuild_does_not_write_off_the_last_copy` | durability | not measured | not measured |
| `SalvageCoversOneLoss` | `recovery/salvage_covers_only_the_loss_that_was_accepted` | durability | not drawn | not measured |
| `ObsoleteDiskStaysOut` | `recovery/a_lost_disk_does_not_bring_back_what_was_given_up` | durability | not drawn | not measured |
| `LostDiskEndsEnlistment` | `recovery/a_survivor_that_meets_a_lost_disk_first_stays_out` | agreement | not drawn | not measured |
| `FarewellIsTakenBack` | `recovery/a_restart_takes_its_farewell_back` | durability | not measured | not measured |
| `FarewellCountsOnce` | `recovery/a_farewell_proves_a_disk_only_once` | durability | not measured | not measured |
| `SalvageUsesEveryCopy` | `recovery/a_salvage_uses_the_copy_of_a_superseded_node` | durability | not drawn | not measured |
| `ProofOutlastsAStart` | `recovery/a_second_start_does_not_erase_the_proof` | durability | not drawn | not measured |
| `PeersProveADiskOld` | `recovery/peers_prove_a_disk_old` | durability | not drawn | not measured |
| `NamedNodeAnswers` | `recovery/a_lost_target_of_a_move_answers_for_its_shard` | the script's output differs | not measured | not measured |
| `IncarnationNonce` | `traps/08_two_nodes_one_incarnation` | stale read | 0 in 30,000 | 3 in 368 |
| `RecordBeforeCopy` | `recovery/the_copy_waits_for_the_record` | durability | 0 in 30,000 | 3 in 378 |
| `CopyPromises` | `recovery/a_recovered_replica_speaks_for_its_lost_votes` | durability | 3 in 69 | 3 in 128 |
| `CopyVotes` | `recovery/an_undecided_vote_is_copied` | durability | 3 in 764 | 3 in 163 |
| `PeerKeepsItsLife` | `traps/07_all_four_is_no_snapshot` | durability | 3 in 20 | 3 in 402 |
| `RecoveryWaitsOutGrants` | `recovery/a_successor_waits_for_the_old_lease` | stale read | 3 in 1,272 | 3 in 145 |
| `RecoveryWaitsOutAllRegions` | `recovery/a_successor_waits_for_leases_that_the_old_node_helps` | stale read | 0 in 30,000 | 3 in 243 |
| `NewStreamFromTheStart` | `recovery/a_recovered_replica_speaks_for_its_lost_votes` | stale read | 2 in 30,000 | 3 in 95 |
| `TableFirst` | `traps/09_pong_of_a_zombie` | stale read | 3 in 73 | 3 in 66 |
| `IgnoreSuperseded` | `traps/09_pong_of_a_zombie` | stale read | 2 in 22,373 | 3 in 251 |
| `ForgetSuperseded` | `traps/04_record_in_a_gap` | durability | 0 in 30,000 | 3 in 164 |
| `StopWhenSuperseded` | `recovery/a_zombie_stops` | stale read | 3 in 45 | 3 in 81 |
| `OnlyExecutionsCount` | `divergence/copies_do_not_outvote_the_truth` | repair | | |
| `AnswersAreConfirmed` | `confirm/a_wrong_execution_gives_no_answer` | wrong answer | | |
| `CopiesDoNotConfirm` | `confirm/copies_confirm_nothing` | wrong answer | | |
| `ConfirmationEndsWithItsCopy` | `confirm/a_confirmation_does_not_outlive_its_copy` | wrong answer | | |
| `HeadNeverFalls` | `divergence/a_repair_never_lowers_the_head` | disk | | |
| `DamagedCopyDecidesNothing` | `damage/damage_that_an_apply_finds_gives_no_outcome` | outcome | | |
| `VotesMustMatchTheLog` | `damage/votes_that_lost_are_not_applied` | agreement | | |
| `MissingSlotsStayDecided` | `damage/a_lost_group_holds_up_no_recovery` | durability | | |
| `MoveKeepsTheLastCopy` | `damage/a_move_keeps_the_last_readable_copy` | none: the move goes ahead | | |

The last two columns count failing seeds, measured once, at commit `d43caa5` (`AskThePredecessor` at `59039a2`, `RecoveryWaitsOutAllRegions` at `856e2a7`).
A sweep stopped at about three failures. They say what a long run is worth: chance alone is weak around recovery. Without
`PeerKeepsItsLife` or `AskThePredecessor`, the random runs fail by never recovering, and not by losing data. Two failures
that had nothing to do with the rule are left out; the journal tells of both.

## Models

A real host has too many states to search, so three small models state the protocol's arguments, and
[Stateright](https://www.stateright.rs) visits every state of each. They check the design and not the
code. Each has five replicas. Each file begins with what it leaves out, and why that is safe.

| Model | Claim | Fails without |
|---|---|---|
| Agreement | One value is chosen in each slot. | `LeadOnlyAfterPrepare` |
| Creation | No node founds replicas after it may have voted. While no disk is lost, there is at most one cluster, and no founder is left with empty replicas. | Five planted bugs (`CreationBug`), among them the witnesses that the outside audit broke |
| Farewells | No disk that lacks a vote comes back on the word of the peers that saw it stop. One region, on two machines. | `FarewellIsTakenBack`, `FarewellCountsOnce` |
| Leases | A read under a lease shows every slot released before it. Two slots; a lease is two ticks; no drift. | `NoGap`, `LeaseRegionsOfEarlierSlots`, `WaitOut`, `GrantsAsOfSending`, `RestartAssumesGrants`, `StillLeaseRegion` |
| Recovery | A vote, and a promise that does not report it, never both get a majority. | `ThreeGoodOrAllFour`, `RecordBeforeCopy`, `CopyPromises`, `CopyVotes`, `PeerKeepsItsLife`, `AskThePredecessor`, `IncarnationNonce`, `TableFirst`, `IgnoreSuperseded`, `ForgetSuperseded` |

Every bound below was searched to the end, with no violation. Mishaps come in the order given, at any
moments. States are told apart by 64-bit hashes, and replicas that are alike are counted once.

| Model | Bound | States | In CI |
|---|---|---|---|
| Agreement | 1 slot, 3 ballots | 290,276 | yes |
| Agreement | 2 slots, 2 ballots | 1,625,998 |  |
| Creation | 3 founders, 2 attempts, 2 restarts, wipes or restored images | 590,440 | yes |
| Creation | 3 founders, 2 attempts, 3 of those | 7,805,232 |  |
| Creation | 3 founders, 3 attempts, 1 of those | 222,783 |  |
| Creation | 5 founders, 2 attempts, 1 of those | 5,728,495 |  |
| Farewells | 1 stop, 2 starts, 1 incarnation drawn | 1,102,181 | yes |
| Farewells | 1 stop, 2 starts, 2 incarnations drawn | 24,937,670 |  |
| Leases | reader dropped by slot 1; 1 gap or restart | 5,370,223 | yes |
| Leases | reader dropped by slot 1; 3 gaps or restarts | 87,034,511 |  |
| Leases | reader stays; 2 gaps or restarts | 24,561,693 |  |
| Leases | reader added by slot 1; 2 gaps or restarts | 11,229,276 |  |
| Recovery | replace a; 1 incarnation drawn | 1,521 | yes |
| Recovery | wipe a, wipe b; 2 incarnations drawn | 135,651 | yes |
| Recovery | replace a, replace a; 2 incarnations drawn | 1,404,063 | yes |
| Recovery | move a, wipe b, wipe c; 2 incarnations drawn | 3,023,258 | yes |
| Recovery | move a, wipe b, wipe c; 3 incarnations drawn | 63,283,435 |  |
| Recovery | replace a, replace b; 3 incarnations drawn | 3,757,456 |  |
| Recovery | replace a, reboot b, replace c; 2 incarnations drawn | 7,372,166 |  |
| Recovery | wipe a, wipe b, wipe c; 3 incarnations drawn | 3,963,037 |  |
| Recovery | wipe a, wipe b, reboot d, wipe c; 2 incarnations drawn | 4,544,451 |  |
| Recovery | wipe a, wipe a; 3 incarnations drawn | 40,054 |  |
| Recovery | replace a, replace a, wipe b; 2 incarnations drawn | 12,172,410 |  |
| Recovery | replace a, replace a; 3 incarnations drawn | 8,964,933 |  |

The rules for adding, moving, rebuilding and retiring have a model of their own, in `crates/cluster/src/model/`. It runs the real code
for orders, refusals, claims and each node's steps, over a paraphrase of recovery with one shard and one write. It checks that a replica
which recovers has the write, that a move is recorded only for a node that has the replica, that no copy is deleted before its successor
is in good standing, and that every move ends once all nodes run. Its seven situations have up to half a million states, and all run in CI. It must catch five
planted bugs, among them faults 16, 17 and 24 of the outside audit. Nodes in it always see the current map, and it has no salvage.

Three larger bounds did not finish in 800 s on one core: three replacements, and a third incarnation
for "wipe a, wipe b, reboot d, wipe c" and for "replace a, replace a, wipe b". No model joins leases
with recovery; only the simulator does.

## The last long run

Seeds 73,000,000 to 73,709,999 were run while bugs 690 and 691 were being fixed, the last 250,000 with both fixes. Five failed, and all five also fail at `998dd5a`. Two were those bugs.
By their traces, 73226129 and 73649880 are stops of the kind of bug 508, and in 73366785 all five replicas take a wrong state, as in bug 506.

Seeds 90,000,000 to 90,099,999 passed with the fix of [bug 814](../bugs/bug-814-a-leader-that-waits-out-a-lease-takes-it-for-a-stall.md), which one of them had shown, except for seed 90088456.
That is [known issue 815](../bugs/bug-815-a-late-incarnation-makes-two-lost-disks-need-a-salvage.md).

At commit `1496fd8`, seeds 71,000,000 to 71,499,999 passed, except for two that ended in a stop. They were bugs [650](../bugs/bug-650-a-shard-waits-for-an-emptied-node-that-it-has-left.md) and
[651](../bugs/bug-651-a-group-stalls-beside-a-congested-region.md), and pass now. Seeds 70,000,000 to 70,499,999 had been run twice before. At `e152f0f` three failed: two were [bug 509](../bugs/bug-509-disputed-copies-count-for-the-last-resort.md),
and one was [a fault of the simulated operator](tests-that-were-loosened.md#an-operator-for-a-group-whose-only-whole-copy-is-wrong). With the protocol of `10093f9` one failed, which was
[bug 603](../bugs/bug-603-a-last-resort-stops-a-group-as-it-answers-a-read.md). Three of those four pass now. Seed 70283705 failed again after the fix of bug 601, until that of
[bug 508](../bugs/bug-508-a-replica-that-cannot-catch-up-blocks-the-last-resort.md).

At commit `55ebf37`, seeds 1,000,000 to 1,109,999 passed, except for seed 1069812. In it one node is replaced, one disk is old, and the logs are trimmed.
The only other replica that has applied a group's last slots has a damaged copy of it. Recovery waited for those slots, and the whole shard waited with it. The simulated operator was then
widened to put that copy's rows back, which hid bugs [174](../bugs/bug-174-one-bad-block-and-a-power-cut-stop-a-shard.md) and
[175](../bugs/bug-175-a-lost-group-keeps-its-shard-from-recovering.md). Both are fixed, and the seed passes with no such operator.

Seed 6136955 failed at commit `ebd6ebc`, because a recovering replica waited for undecided slots. That was [bug 191](../bugs/bug-191-recovery-waits-for-a-slot-that-nobody-can-decide.md).

At commit `c20d1a4`, seeds 0 to 959,999 passed, except for seed 437329. In it a rebuild went back and forth between two nodes, which
then no longer named the node that had the votes. That [has been fixed](../membership/following-a-replica-back-to-its-votes.md), and the seed
passes. An attempt just before found
[a difference between replicas that went unrepaired](../protocol/replicas-that-differ.md#a-report-that-was-lost).

The table below is from commit `2e651ed`. There seeds 0 to 999,999 all passed, at about 9 ms of CPU a seed. So did 100,000 shaken scripts. Two attempts at earlier commits
found [three bugs](bugs-the-simulator-found.md) that gave no wrong answer, at one or two seeds in a million each, so rarer ones may well be left.

| Path | Runs that took it | Times in all |
|---|---|---|
| recovery from a predecessor | 2,403 | 9,486 |
| read found reader dropped | 20,369 | 65,380 |
| no op | 28,566 | 49,198 |
| stale group sent elsewhere | 72,897 | 514,083 |
| turn given | 134,207 | 291,788 |
| message dropped while swamped | 134,480 | 7,351,060 |
| recovery from all four | 182,680 | 1,941,883 |
| progress with three regions | 231,614 | 231,614 |
| superseded | 269,731 | 1,180,824 |
| shed | 310,171 | 13,255,514 |
| timed out | 333,042 | 4,527,336 |
| readers changed | 353,816 | 1,563,362 |
| recovery restarted | 359,190 | 1,590,294 |
| leader invited | 403,516 | 859,749 |
| vote copied | 429,454 | 2,859,955 |
| wait out | 465,567 | 3,517,560 |
| large entry | 474,150 | 47,805,435 |
| slot finished for another leader | 505,598 | 1,931,768 |
| outbid | 533,556 | 1,407,270 |
| recovery from three | 542,781 | 2,620,576 |
| recovered | 628,844 | 3,084,718 |
| state installed | 683,381 | 3,615,518 |
| page fetched | 684,078 | 7,894,287 |
| read skipped slot | 697,233 | 9,824,812 |
| slot sent again | 705,177 | 6,135,357 |
| takeover | 749,597 | 3,275,655 |
| relayed | 753,948 | 19,029,038 |
| lease read | 824,499 | 40,914,866 |
| entries fetched | 868,192 | 33,642,632 |
| transaction resent | 871,230 | 36,436,304 |
| sent elsewhere | 940,870 | 89,382,932 |
| read waited for slot | 970,722 | 40,485,454 |
| barrier read | 986,802 | 46,657,416 |
| cursor saved | 1,000,000 | 41,998,543 |
| forwarded | 1,000,000 | 58,274,578 |
| group loaded | 1,000,000 | 84,186,819 |
| prepare | 1,000,000 | 3,598,079 |
| slot proposed | 1,000,000 | 43,285,813 |
| summary pulled | 1,000,000 | 80,059,334 |

There are no void entries to count: transactions are decided in the log.
