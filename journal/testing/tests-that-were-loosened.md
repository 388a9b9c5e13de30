# Tests that were loosened, and tests that fail on a busy machine

*What became of each test that was loosened after a failure, and why some fail on a busy machine.*

2027-01-02

An independent review of `ebd6ebc` listed the tests and judges that had been loosened or lost after a failure. This entry says what became of each that hid a fault, or might have.

## What had been loosened

| Commit | The change | Now |
|---|---|---|
| `43ebc4e` | `bench mail` deleted no message whose delivery might be sent again | It deletes one whose delivery has failed. It still spares one that its client is still sending, which is [known issue 135](../bugs/bug-135-one-put-delivers-a-message-twice.md). |
| `d6b81f1` | The check accepted any answer to a `Rollback` and any later place for a write in doubt, and followed no deferred keys | It allows only a success or `UNKNOWN` as a node's answer, gives a write in doubt a margin of 5 s, and follows deferred keys. |
| `601042c`, `16f4751` | The check excused the exception to promises 8 and 10 | The exception went with [bug 123](../bugs/bug-123-a-committed-transaction-is-rolled-back.md). |
| `c562bb9`, `5149d6f`, `de42c83` | The simulated operator put a damaged copy's rows back | No random run does that. One script does, as the fault that it is about. |
| `f915c34` | The simulated operator also came if the only copy in service could not catch up | **Put back.** It comes only if a dispute is undecided, or no copy is in service. With that, 58,000 seeds passed at `dd95bae`. |
| `cee2118` | The simulator salvaged only while no write was lost | `crates/sim/tests/salvage.rs` salvages after writes are lost. |
| `57ca32a` | Three disks were rolled back only if something proved it | It stays, because the rest is [known issue 262](../bugs/bug-262-three-disks-rolled-back-with-a-reboot-lose-a-write-silently.md), which has its own test. |
| `2e8564d` | The script of fault 48 passed with its load spread out | [Bug 48](../bugs/bug-48-a-busy-large-group-never-catches-up.md) has a test that cannot pass for want of load. |
| `2ae925b`, `5f5f463` | A store that forgot a shard had to shrink to a third, and no longer to a tenth | **Put back.** It passed 40 runs of 40. |
| `2ae925b` | The test of a checkpoint that overlaps another flush was deleted | **Put back,** as `a_checkpoint_that_overlaps_another_flush_is_in_the_tables_when_it_ends`. Without the loop in `Engine::flush` it failed 11 runs of 11, so that loop is needed. |
| `3af4c45` | The fuzzer withheld slots far beyond the log | **Put back.** It ran 221,000 inputs in five minutes without a failure. |
| `8de250a` | A test of a returning node no longer rebooted two peers | **Put back** beside its successor, as `a_node_that_returns_after_a_stand_in_recovers_from_a_peer_that_moved_meanwhile`. |
| `cc911ab` | Scripts ran without the slower idle pings | **Put back.** Each script is played with them too, and so are half of the shaken runs. Of 175 scripts, they changed the leader in one and the order of the answers in two. |
| `0c7a64f` | A set-up repeats a commit of a million values that timed out | It stays. [Bug 136](../bugs/bug-136-busy-cores-starve-large-requests.md) has its own test. Without the repetition, and with 16 tests on three cores, the commits all succeeded, but took up to 9.5 of the 10 s that a node waits. That measures the machine. |

## Two seeds that once failed

- **12002466** was [bug 452](../bugs/bug-452-a-read-is-answered-in-the-instant-of-a-stop.md). It fails at the parent of `a6aa51a`, which fixed that, and passes there.
- **33004214** fails at the parent of `675c256`, and passes there. That commit changed only the simulator. In the seed all nodes lose power, and the target of a move stays off for good. The shard
  waits for it, and the simulated map did not write it off, as an operator would have to. No answer was wrong.

Both pass at `ea5301d`.

## Process tests on a busy machine

We ran them with 10 to 16 tests at once, on three cores of a machine that was busy with other work.

| Failed | Cause |
|---|---|
| `health_checks_on_connections_that_get_no_time_…`, `heavy_requests_on_connections_that_get_no_time_…` | Probably [bug 550](../bugs/bug-550-a-busy-machine-makes-a-newcomer-a-stranger.md). |
| `with_three_dark_large_commits_…`, `with_three_dark_a_large_commit_that_finds_no_room_…` | [Bug 551](../bugs/bug-551-a-deadline-hides-that-there-is-no-majority.md). |
| The three tests that repair a large, busy group, once, in their set-up | Starvation. Four clusters under attack ran beside the 16 tests. The logs that we read show nodes that stood still for a second at a time, and a commit of 1 MB got no answer in 10 s. |
| `no_file_can_grow`, once, in its set-up | Starvation, with 14 tests at once. Its workers stood still for seconds. In a like run we sampled them: they were ready to run for up to 14 s on end, and got 1% of a core. |
| `all_other_regions_reboot_before_two_heirs_have_their_replicas` | The test. It polled a node that had just been started, and a start of over 3.5 s now answers "it is starting". The poll goes on after that one refusal, within its old limit. |

`a_cold_run_on_full_mailboxes_reports_its_conditions` failed once before `ebd6ebc`, and its output was not kept. It has passed 64 runs of 64, up to ten at once. Twelve of those had bug 136 put back, which was our guess. Its cause is unknown.
An independent review ran its command and checks 63 more times on a busy machine, 25 of them on one core beside 6 to 20 busy processes, and all passed. Pausing processes showed two ways in which starvation alone would fail it.
If a node stands still for about six seconds while the load connects, the benchmark ends without a report. If the load generator stands still for over ten, every query misses its deadline, and `rows_per_query` is missing.
Stalls of that length are in the table above, so one of these is likely, but that is not shown. The test is unchanged.

## Later changes

An independent review checked the tests that later fixes had changed. Four had become weaker.

- `waiting_calls_take_no_more_memory_than_their_connection_may_hold` had come to use the median of its steps, which hid growth in bursts. It measures the whole growth again: 111 to 122 MiB in 96 runs on a busy machine, against a limit of 128.
- In `a_repair_gives_way_to_a_group_that_needs_its_vote` and `one_of_three_repairs_gives_way`, the bound on the slowest answer had gone from 10 s to 11 s with the fix of bug 450. The answers take 10.01 s and 10.05 s, which is a cost of that fix.
  Giving way a quarter of a second sooner changed neither. The scripts now demand 10.1 s.

The limit of 884 MiB in the test of bug 542 stays, although it began as 740. A sound node has reached 741 MiB, and one without the fix takes over 1,300.

The audit of the cluster tests' load had come to wait up to 20 s while a node refused it with any limit of the class `commit`. Its reads are admitted as commits, which a node that is short of processor time must shed, so it was wrong to fail on that.
But the limits `commit/bytes` and `commit/group_queue` would show a leak or a stuck group. It now waits only for `commit/quota` and `commit/queue`.

## An operator for a group whose only whole copy is wrong

Seed 70465274 failed at `e152f0f` and at `10093f9` with "no catch-up". In it one replica executes slot 13 wrongly, and is outvoted. All logs are then trimmed, and all five copies are damaged.
Two become readable again: the wrong one at slot 21, and a right one at slot 14. No disk has slot 15 any more, so nothing can rebuild the right state. The replicas did what they should.
They served no current read, and four of them reported the group as stopped. But the simulated operator never came, because the fifth had not stopped it.

The test was wrong, since it demanded a recovery that no disk could give. The operator now also comes if no readable copy that was executed rightly can reach the end of the log, from any log or vote.
That is narrower than `f915c34`, whose operator came even when a right copy could have been rebuilt. The run still requires that the group is served afterwards.
Seed 100657 failed at `10093f9` with the same words, and passes with this operator.

## A replacement that a silenced node cannot hear of

`quorate-check --secure` with seed 298510467 ended after 194 s at `10093f9`, because it could not inject a fault. It had silenced two nodes in order to replace both. The first order was carried out, and
answered, as [the changelog](../../CHANGELOG.md) says it must, that the second node had not heard of the retirement. The check took every error of an order for a failure.
It now goes on after exactly that answer, and only if every node that the answer names has been silenced in order to be replaced.

## An operator for a node that is taken for a fork

With the fix of [bug 517](../bugs/bug-517-a-node-whose-founders-name-a-fork-joins-it.md), the check came to empty the folder of such a node, and to pass with a notice. An independent review found that this could excuse other false refusals too.
It has been removed, because a node that stays out breaks a promise even if the bug is known.

## Three tests that the fixes of bugs 507, 650 and 690 changed

An independent review found that each had become weaker, and tightened it.

- **The fault `misvote`** bypassed the acceptor's new check only at the moment of the fault. If the group had to be loaded first, the request was checked afterwards, and the fault did nothing. Half of the random runs cache one group or none.
  The bypass now covers the requests that have waited for a load at that process, and leaves a rule that a test has switched off as it is. `a_vote_out_of_reach_is_forgotten_in_a_group_that_was_not_loaded` fails without that.
- **`NameAnUnseenPredecessor`** had been given another witness in `teeth.rs`. That one does fail without the rule, but `a_late_target_waits_for_no_deleted_copy` no longer showed what its name says.
  The old node is now silent in that script, which fails without the rule as it used to, and is the witness again.
- **`a_wrong_copy_that_is_furthest_on_holds_up_no_recovery`** is right to lose the votes, since its old schedule now ends in a repair. But all four copies that it replaced had become empty, where they used to have rows.
  It now begins with one more write, so two of them have rows, and two are empty.

## The tests that the fix of bug 506 changed

An independent review checked what `03e7b91` did to the simulator's tests. Each still ran under the oracle, which had become stricter, since it no longer excuses any wrong answer that an operator has not chosen. But several had become weaker, and two changes hid faults of the system.

| The change | The verdict |
|---|---|
| The tests of 601, 621 and 630 no longer required that three replicas have the wrong state and have not stopped the group | **Weaker.** Two rechecks stopped the group before the third copy was made, so no majority ever had that state. Each test now also runs with the rechecks held back, with the old precondition, and then requires that all three stop |
| The test of 600 checked one last read, in place of a counter that is gone | As strict, since the oracle judges every answer to its 400 writes. It now also runs with the rechecks held back, as does the test of 509, so that the wrong replica has not stopped the group |
| The test of 603 accepted any stop of another replica, up to five seconds after the last read | **Weaker.** It now requires that the wrong replica and a copy have both stopped while the reads went on |
| Three scripts gained `pace` | Justified. They show that copies are no executions, and a recheck would stop the group before that rule is needed. Their earlier schedules are back as three further scripts, which give the earlier output, except that the copies stop the group too |
| In two scripts the wrong replica no longer stopped the group | **A fault of the system,** which is [bug 682](../bugs/bug-682-a-replica-ignores-the-rechecks-that-contradict-it.md). It stops again. In `copies_do_not_outvote_the_truth` it rightly goes on waiting, because the rechecks that could confirm its state have not run |
| A replica whose load hangs no longer abstained, and its script was renamed | **A fault of the system,** which is [bug 681](../bugs/bug-681-two-executions-wait-for-a-load-that-hangs.md). The renamed script is as strict, but no script had covered the abstention's other use |

With `CopiesDoNotConfirm` switched off, the tests of 509, 600, 601, 621 and 630 all fail.
## The memory of admitted calls, and the tests of time limits

With the fix of [bug 548](../bugs/bug-548-the-limits-on-memory-add-up-to-more-than-was-promised.md), `admitted_calls_take_no_more_memory_than_they_are_charged` came to allow the connection's charge and all of `max_request_mib`.
An independent review agreed that both are charges, but found the test looser than its purpose. Its limit admitted only a third of the calls, so each of those could have taken 28 kB, where it is charged 17 KiB.
It now allows only one project's part of the limit, and runs a second time with room for all calls. They took 42 MiB of 53, and 83 of 99.

The same review ran the tests in `time_limits.rs` beside other tests, at a load average of 40 to 60. They passed in every run, of which there were at least five. The rollback took 16.9 s, against a limit of 19 s.
## The tests of the fixes for bugs 573, 576, 610, 710, 711, 750 and 751

An independent review compared every test that these fixes changed with its earlier form.

- The fix of 610 had narrowed its expected-to-fail test and the test of its remedy to the case in which one node comes back. With [bug 712](../bugs/bug-712-a-fork-that-has-visited-three-machines-stops-the-live-cluster.md) the fix was undone,
  and both tests and their helper are again what they were. The tests that it had added went with it. One of them kept out a fork that had visited one machine, and the test of 712 does so for three.
- `failing_disk.rs` now also fails `read`, and not only `pread`. A rule that fails every call thereby fails more, and the others are unchanged, so no test is weaker.
- The former expected-to-fail tests of 573 and 576 keep their steps, assertions and limits, and each demands more afterwards. The tests of the counting of revocations only gained the new field.

## A wait for a compaction that never came

`giving_up_a_block_brings_back_no_deleted_row_not_even_in_an_old_view` hung in one of thirty runs on busy cores, before it had injected any fault. It wrote four tables, and waited for them to become one.
Two new tables start a compaction, so one that began late took three, and the fourth stayed alone. The test now waits after each pair. Its rows, its fault and its assertions are the same, and it passed 120 runs under the same load.
An independent review read that change, and agreed that it only orders the test's preparation.

## The tests that the fixes of bugs 682, 684 and 775 changed

A second independent review checked these.

| The change | The verdict |
|---|---|
| In the script of 690 a right copy serves again | Justified, because three equal copies are confirmed and the wrong one is gone. But nothing read that copy. The script now ends with a read of it, which must show the last write |
| `votes_that_lost_are_not_applied` showed a copy kept aside | **A fault of the system,** which is [bug 685](../bugs/bug-685-a-region-that-merely-lags-fills-diverged.md). The script has its earlier output again |
| `a_recheck_that_differs_stops_the_group` counts three rechecks instead of two | As strict. The count is still exact, one for each replica. The third is the wrong replica's own, which begins only after its stop, and so cannot stand in for the rule of 682 |
| The test of 509 runs with and without rechecks | Stricter. The run without them keeps every earlier assertion, and the other requires that the wrong replica stops too |

That review made two changes itself, which nobody else has checked. A read that fences a leader ([bug 774](../bugs/bug-774-a-late-write-leaves-a-cache-stale.md)) adds an empty slot.
So `a_witness_that_fails_its_recheck_is_outvoted` ends at slot 3, and the test of 630 with a recovering peer accepts slot 2 or 3. It still requires that all three copies are at the same slot, are wrong, and stop only once their rechecks have run.

## The simulated operator and an unrepeatable copy

Two seeds ended with sound copies behind the log ([bug 791](../bugs/bug-791-a-sound-copy-stays-behind-stopped-ones.md)). The simulated operator had not come, because the oracle knew that the one readable copy at the end of the log was right.
But that copy's own recheck had contradicted it, and no other could repeat its execution, so no replica could know that. The operator now comes in that case too.
An independent review checked the change. Promise G17 leaves a group with no majority for any copy to an operator, and the change excuses no answer. In 15,000 other seeds the operator chose 222 times, both before and after it.

## The tests that the fix of bug 684 changed

A replica now gets entries where it used to get a state or nothing ([bug 684](../bugs/bug-684-a-wrong-state-replaces-confirmed-copies.md)). So four tests no longer reached the cases that they are for.

| The test | The change |
|---|---|
| `a_condemned_replica_sends_the_digest_of_its_log` | Its replica is one slot further behind, so that it still needs the digest. The old schedule is `a_condemned_replica_sends_the_entries_that_its_state_carries` |
| `a_wrong_copy_that_is_furthest_on_holds_up_no_recovery` | The others lack a confirmed slot too, so that they still need the last resort. The old schedule is `a_recovery_executes_the_entries_of_an_outvoted_state`, and ends with five right copies |
| `copies_are_not_served_while_the_peer_that_has_stopped_abstains` | Entries take the clogged lane too, so that the stopped peer still cannot catch up. The assertions are the same |
| The two seeds of bug 791 | They must now end without an operator, where they had to end with one |

An independent review checked these.

| The test | The verdict |
|---|---|
| `a_condemned_replica_sends_the_digest_of_its_log` | As strict. It still counts two votes that the digest proves, and the old schedule still ends with a read at the replica that had stopped |
| `a_wrong_copy_that_is_furthest_on_holds_up_no_recovery` | **Weaker.** Its source had become an unrepeatable copy, so no script took an outvoted state as a last resort. `an_outvoted_copy_that_is_furthest_on_holds_up_no_recovery` now does |
| `copies_are_not_served_while_the_peer_that_has_stopped_abstains` | As strict. Its assertions still require that the stopped peer is a slot behind three wrong copies that have not stopped |
| `an_unconfirmed_state_replaces_no_copy` | Stricter than the script that it replaces, with the same steps. It requires five right copies, where four were only kept aside |
| The two seeds of bug 791 | **Wrong, before and after.** 28 of their 2,000 other timings need an operator for other reasons, mostly because no copy has a majority. So the old test could not miss its operator, and the new one could not pass. It now forbids only the choice of an unrepeatable copy over a sound one. One timing makes that choice without the fix of 684 |

That review wrote the last of these changes, and that of [bug 812](../bugs/bug-812-a-write-that-was-given-up-makes-another-look-late.md) to the simulator's check for late writes. A second independent review checked those two.

| The change | The verdict |
|---|---|
| The check for late writes (bug 812) | As strict as the promise. Without a salvage it computes the same value as before. After one, it forgets only writes that have left the log, and any that comes back passes through the check again. Without the cut, the new script ends with "late write" |
| The two seeds of bug 791 | **Narrower, and rightly so.** 28 of the 2,002 runs need an operator, so the broader assertion could not pass. The same 28 need one if states give no entries, so that is not what the test is about. Without those entries four more do, and the test fails on one of them. So it does catch the loss of that fix, but by a single timing, which a change of the protocol may move. The script `an_unconfirmed_state_replaces_no_copy` does not depend on chance |

## A copy of a folder that no crash can leave

`a_stopped_group_is_kept_aside_before_its_shard_is_gone_even_across_a_crash` failed once in CI, with a `CURRENT` that named a missing manifest. The test copies the folder of an open store file by file,
and RocksDB writes a new manifest at every change, so the copy could mix two moments. `read_files` now reads the folder until two passes agree. The test's steps and assertions are the same.

## The best of eight reads

The second fix of [bug 660](../bugs/bug-660-some-answers-come-late-on-a-busy-machine.md) turned an expected-to-fail test into `a_read_that_has_used_most_of_its_time_unseen_gets_no_more`, and let it pass if any of eight reads took under 4.7 s.
An independent review found that **weaker**. It did fail without the fix, but it reran itself until it passed, so a fix that worked one time in four would have passed nine runs in ten.

The test now makes one try. Beside the unseen read it sends one that the same worker has seen just before its pause, and the unseen one may take 200 ms longer. On a quiet machine that is the earlier 4.7 s, and a busy one delays both alike.
Without the fix the two took 4.50 s and 5.10 s. A stall of over 200 ms between the two answers could still fail it, so it is steadier than a fixed bound, but not deterministic.
Two new tests check the parts, and a stalled process cannot fail them: `the_extra_second_never_outlasts_the_limit_that_is_certain`, which fails without the fix, and `the_sure_wait_is_that_of_the_newest_bytes_however_long_the_connection_was_idle`.

A second independent review checked the rewritten test, after the fix of bug 834, which left it unchanged. It is **stricter** about the fix: it has one try, passed three runs of three, and failed both runs with the fix taken out (4.50 s and 5.10 s).
It is **looser** in one way. Its only fixed bound is 6 s, so it would miss a fault that delayed both reads alike by up to 1.4 s. `the_extra_second_never_outlasts_the_limit_that_is_certain` holds the limit itself to exactly 4.5 s.
The unseen read always ends 100 ms after the other (`GRACE`), so a stall of 100 ms between the two answers is already enough to fail the test.

## The floods of bug 841

The fix of [bug 841](../bugs/bug-841-one-projects-connections-keep-anothers-waiting.md) changed `all_floods_at_once_stay_within_the_memory_and_spare_another_project`. An independent review found that the test became stricter.
It has two more floods, and its other floods, its length and its assertions are the same. Its limit on memory fell from 5,568 to 5,452 MiB, which is the table of `docs/operations.md` for two workers, with the cache.
That limit is over four times the highest peak, so this test would not notice a return of bug 840, which has tests of its own.
## The tests that the second fix of bug 774 changed

An independent review checked these, by taking out the rule that each is for.

| The change | The verdict |
|---|---|
| `traps/08` reads for an update | Justified. A current read now asks its peers, and passes without `IncarnationNonce`. The new read is stale without it. The review put the current read back after it |
| `traps/11` reads once more before the trap | Justified, and it is still stale without `GrantsAsOfSending`. In its old form the read is now refused, because a replica that hears nobody cannot learn what its leader has proposed. That is a cost of the fix |
| `the_copy_waits_for_the_record` hides two promises | Justified. Announced promises would otherwise do the rule's work. It still loses a promise without `RecordBeforeCopy` |
| `a_penalty_ends_without_a_link` reads twice | As strict. With a penalty that never ends, the second read waits |
| `a_rebuild_needs_only_a_majority` reads twice | As strict, by reading. It still requires good standing and a local read. The first read's wait is a recorded cost |
| `a_leader_whose_entries_get_stuck_is_replaced_in_time` had later slots | As strict. Slots 4 and 6 hold second copies of two writes, which have no effect. Both versions have 14 takeovers, and no write is slower. Since the fix of bug 891 it has its first form again |
| `a_load_that_hangs_keeps_only_so_many_messages` drops six more messages | As strict. The count is still exact, and promises are now announced |
| The script of bug 790 is new | As strict. If a read's doubt follows the newest leader, the script gets a second fence. That bug's seed passes either way, so only the script guards it |
| The test of bug 791 runs 2,002 timings, and wants any choice by the operator | **Looser.** Only one timing fails without the fix, and choices for other reasons satisfied the test. The fix of bug 684 has since ended that case, and the test now forbids it |

The read that this review added to `traps/08` only adds a demand.
## The tests that the fixes of bugs 505, 820 and 821 changed

An independent review checked these.

| The change | The verdict |
|---|---|
| `known_issue_502_a_row_that_changed_before_its_checksum_is_served` was removed | Justified. It forged a page with a good checksum, which one flipped bit can no longer do, and the tests in `flips.rs` flip real bits in that window. Other tests still plant such a row. The new test of 502 shows only the part that no server can fix, and no test shows the others |
| `an_outcome_is_shortened_…` takes its outcome from an apply, and no longer from the stored row | **Weaker,** since nothing read the stored outcome any more. It now also requires that a repeat gets the very same bytes |
| The simulator's test of 505 is no longer expected to fail | Stricter, since it requires the confirmed value, where any would do. But it passes because the simulator's *model* of a worker was changed, so it shows the protocol's part alone. The tests of the store and with real nodes show the rest |

The review took out each check of 821 and each part of the fix of 505 in turn, and saw their tests fail. The tests of 821 call the checks directly, so none would fail if the router or the API stopped asking for them.

It also looked for a check that fails on sound data, and found none. `no_check_fails_on_sound_data_while_indexes_are_built_given_up_and_dropped` is its random workload.

## The tests that the fixes of bugs 878 and 893 changed

An independent review checked these, by changing each rule in turn.

| The change | The verdict |
|---|---|
| `a_new_ballot_waits_for_the_overdue_entries_of_an_old_one` became `overdue_entries_are_not_sent_again_under_any_ballot_while_every_connection_is_late` | Justified, and as strict about the rule that remains. The old test required that one overdue entry holds a new ballot back although two connections are idle, which is bug 893 itself. The new one fails if a new ballot is not held back, if a second copy is not, or if no connection ever counts as late. `an_entry_that_is_stuck_on_one_connection_is_tried_on_another` fails if every connection does |
| The modest connections of `the_connections_with_the_largest_tables_are_retired_and_then_closed` are clients | Justified, with the same assertions, but **a little weaker.** It still fails if sizes are ignored, if the smallest go first, if no client is ever retired, or if a commit does not keep its connection open. But its idle connection is now retired for being a stranger, so no test noticed when the smallest strangers were made to go first. The review made that connection a client too, as in bug 876, and added a smaller stranger to the test of bug 878, which now notices |

The same review read the fixes of bugs 825, 826, 858, 878, 879, 893 to 895 and 931, and found no fault in them. It saw the tests of 878, 893, 894 and 931 fail without their fixes.
In 200,000 random steps of the bulk lane, no connection carried two copies of an entry at once, and no entry was held back while no other was on its way.

## Races in the process tests

After [bug 1000](../bugs/bug-1000-a-founder-forgets-its-peers-and-takes-a-forks-map.md), an independent review read the process tests for races of their own. `Fault::Start` waits only until the node's port is open.
A node whose start then takes over 3.5 s refuses its clients with "not ready: it is starting", although its peers may hear from it already.

| The change | The verdict |
|---|---|
| `lose_disks` in `salvage.rs` waits until the nodes that get the commands have ended their starts | As strict. Both of its tests had failed with that refusal on busy cores. No command is repeated that was not before |
| `a_node_that_starts_with_a_wrong_clock_stamps_its_first_commit_rightly` sends its commit again after that refusal, and after no other | As strict. The commit is still sent at once, and the first that the node takes must succeed with the right stamp |
| `deletions_are_remembered_through_a_crash_…` waits until the restarted nodes are ready | As strict about deletions. It repeated only what was refused as unavailable, but a commit at a node that is starting can also end in doubt, or lose its connection |
| `a_retired_node_is_cut_off_and_can_never_return` copies the spare's folder only once all its threads have stopped | As strict. The copy fails if a file is deleted meanwhile |
| `a_read_that_has_used_most_of_its_time_unseen_gets_no_more` asks with pings, after 4.7 s, whether the answer has come | As strict on a quiet machine, where the bound was 4.7 s too, and it no longer misses a fault that delays all reads alike. A stall now delays the question with the answer, where one of 100 ms could fail the test. Without the fix of bug 660 it failed both of two runs |

The test of the first commit and `a_salvage_of_the_maps_shard_undoes_no_order` also passed with every node's start held up for six seconds.

One failure of the latter, at a load average of over 200 on 32 cores, changed no test. Links timed out just before the order, so one shard did not count as lost at that moment. The command salvaged the other three, and an operator would have run it again.

## The scripts that the fix of bug 801 changed

An independent review played these seven scripts with each safety rule switched off in turn, before the fix and after it. Each still notices every rule that it noticed before, and fails in the same way.

| The change | The verdict |
|---|---|
| The last read comes "after a wait" in `recovery/a_move_waits_for_the_other_four`, `recovery/a_replacement_can_be_replaced` and `traps/17_nobody_waits_for_ever` | As strict about their claims. The commands, the statuses and the values are the same, and the wait is the fence. They no longer show that the new holder reads under a lease. `late/a_recovery_costs_a_group_one_fence` shows that for a rebooted one |
| A write gets slot 3 for slot 2 in `recovery/a_lost_disk_with_later_incarnations_stays_out` and `recovery/salvage_uses_the_copies_that_are_left` | As strict. The read before it has put a fence in slot 2. The lost disk of the first script has other entries in both slots |
| The log of `recovery/a_write_that_was_given_up_makes_no_other_late` ends with an empty entry | As strict. The write that it is about still applies in slot 2 |
| In `recovery/a_zombie_stops`, b leads, and every region reads under a lease | Justified, and as strict. Without `StopWhenSuperseded`, or without `TableFirst`, the zombie still gives a stale read. The zombie is no longer the leader, but must still pass on both a read and a write |
## The votes with a flipped bit

The fix of [bug 1015](../bugs/bug-1015-a-flipped-bit-in-a-vote-loses-a-write.md) deleted the record of spoiled votes, and cases of the store's `rechecks.rs` with it. An independent review read them.

| The change | The verdict |
|---|---|
| The two tests of bug 810 no longer expect an entry with a flipped bit from a replica that has voted for it | As strict. No store can have such a vote, which `a_vote_for_an_entry_with_a_flipped_bit_is_never_saved` shows. The cases with a sound vote are unchanged |
| The expected failure of known issue 502 about a vote became that test | Stricter. The vote must not even be saved |
| Two tests of bug 670 became `a_replica_can_recheck_a_flipped_bit_only_if_it_has_executed_that_itself` | Justified for the cases with spoiled votes, but **a little weaker.** It had lost the case of a replica that copies one slot and executes the next itself, and of a copy of that state. The review put both back |

## From `1b74fad2` to `960ccf74`

An independent review read every change to an existing test, script and oracle. Those not listed only add cases or follow an interface.

| The change | The verdict |
|---|---|
| `1af976a3` deleted `forgetting_a_shard_frees_its_space_in_files_that_it_shares_with_other_shards`, together with a duplicate of its neighbour | **Lost.** It is restored, and passes |
| `turns/regions_get_equal_time` became `turns/a_distant_region_gets_its_share` | As strict, about a policy that promises distant regions less. It fixes the order of eight turns, where the old one fixed four |
| `catch_up/a_gap_makes_pongs_useless` expects the new value, and not "elsewhere" | As strict. It is still the script that must give a stale read without `NoGap` |
| `catching_up_gives_way_first_and_neither_window_closes` expects 16,384 for 8,192, and a floor of 512 for 16 | As exact, about a new design. It no longer sees a window between the two ends |
| `the_base_version_of_a_missing_entity…` allows twelve more bytes for each deletion | Justified. That is the size of the key that is now kept |
| `the_log_stays_within_its_limit_and_reuses_its_files` also holds segments that become old later | As strict. Each is still held open, so only a real reuse passes |
| `against_h2` lets its client hang up early | Justified, since calls are now cancelled. Every other call must still come back whole, and an error of the protocol now fails the test |
| The store's model leaves an empty undo row out of its scans | Justified. One with any content still counts |
| The two tests of bug 1843 became `javas_equal_commit_applies_if_and_only_if_the_last_answer_was_read` and `javas_copy_cannot_overtake_its_hang_up` | Stricter. The case of a slow answer went with the guess that it tested |
| Three tests and the check's `call-orders` no longer expect a transaction to be refused for using several groups | Justified by the feature. The check now changes what was read in the other group, and catches the planted bug |
| The check ignores the `read_time` of a reply to a query without an ancestor | Justified, since it names no one group's version. Reads *at* a time are judged for such queries |
| `explain_names_the_projects_own_index…` counts one entity read for none, and a proxy's test expects a status without Huffman's code | As exact |
| The model of farewells takes the number of regions | The same for five, and new for three and seven |
| Half of the simulator's random farewells are announced reboots | Wider, but two stops beside a dark region are drawn a quarter less often |
| Google's suites have fewer exceptions, and run their own clean-up | Stricter |
| `mypy` allows calls of untyped functions | **A little weaker,** for all scripts. It is a lint |
| The review itself left `mirrors` and `queues` out of `TestACorrectStorePasses` | That runs the same clients as before. The stand-in has neither feature |
| Later, `2b81d583` has the test of upgrades write more groups before it begins | Justified. Its helper asks for ten groups, of which chance had to supply five. No assertion has changed |
