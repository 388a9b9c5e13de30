//! Random runs. `quorate-sim trace SEED --shrink` replays one that fails.

use std::thread;

use quorate_protocol::Quorum;
use quorate_protocol::rules::Rule;
use quorate_sim::random::Plan;
use quorate_sim::sweep::Sweep;

#[test]
fn ten_thousand_seeds_pass_and_take_every_path() {
    let threads = thread::available_parallelism().map_or(2, usize::from).min(8);
    let findings = Sweep { seeds: 0..10_000, threads, without: None, most_failures: 5 }.random_runs();
    assert!(findings.failures.is_empty(), "{:#?}", findings.failures);
    for (path, (runs, _)) in findings.paths {
        assert!(runs >= 10, "only {runs} runs took the path {path}");
    }
}

#[test]
fn seeds_pass_with_one_three_and_seven_regions() {
    for (quorum, count) in [(Quorum::ONE, 2000), (Quorum::THREE, 4000), (Quorum::SEVEN, 1000)] {
        let findings =
            Sweep { seeds: 0..count, threads: 2, without: None, most_failures: 5 }.random_runs_for(quorum);
        assert!(findings.failures.is_empty(), "{quorum:?}: {:#?}", findings.failures);
    }
}

#[test]
fn seeds_find_broken_rules_with_one_three_and_seven_regions() {
    use Rule::*;
    let rules = [SendAfterSync, NoGap, WaitOut, FreshnessCounter, CopyVotes, AnswersAreConfirmed];
    for (quorum, rules) in [(Quorum::ONE, &rules[..1]), (Quorum::THREE, &rules), (Quorum::SEVEN, &rules)] {
        for &rule in rules {
            let sweep = Sweep { seeds: 0..5000, threads: 2, without: Some(rule), most_failures: 1 };
            assert!(!sweep.random_runs_for(quorum).failures.is_empty(), "{quorum:?} passes without {rule:?}");
        }
    }
}

#[test]
fn seeds_among_reboots_pass_and_find_a_broken_rule_of_recovery() {
    for (quorum, count) in [(Quorum::THREE, 100), (Quorum::FIVE, 200), (Quorum::SEVEN, 50)] {
        let sweep = Sweep { seeds: 0..count, threads: 2, without: None, most_failures: 5 };
        let findings = sweep.planned_runs(|seed| Plan::among_reboots(quorum, seed));
        assert!(findings.failures.is_empty(), "{quorum:?}: {:#?}", findings.failures);
    }
    let sweep = Sweep { seeds: 0..1000, threads: 2, without: Some(Rule::CopyVotes), most_failures: 1 };
    assert!(!sweep.planned_runs(|seed| Plan::among_reboots(Quorum::FIVE, seed)).failures.is_empty());
}

#[test]
fn scripts_keep_the_promises_when_they_are_shaken() {
    let sweep = Sweep { seeds: 0..2000, threads: 2, without: None, most_failures: 5 };
    let findings = sweep.shaken_scripts("tests/scripts".as_ref()).unwrap();
    assert!(findings.failures.is_empty(), "{:#?}", findings.failures);
}

#[test]
fn a_rebooted_node_recovers_beside_a_slow_region() {
    for seed in [1_799_448_261_054_743, 1_799_448_261_357_066] {
        passes(Quorum::FIVE, seed);
    }
}

/// Closes change a run's timing, so a seed that once found a bug is run both with and without them.
fn passes(quorum: Quorum, seed: u64) {
    for plan in Plan::draw_for(quorum, seed).and_its_quiet_twin() {
        assert_eq!(plan.run(false).failure, None, "seed {seed}, {:?}", plan.setup.settings);
    }
}

/// Bug 2534.
#[test]
fn a_node_recovers_beside_a_slow_region_and_a_lost_group() {
    passes(Quorum::SEVEN, 1_799_448_972_009_464);
}

/// Bug 3065.
#[test]
fn a_move_ends_beside_a_lost_group() {
    passes(Quorum::THREE, 1_799_448_879_022_268);
}

/// Bug 2554.
#[test]
fn a_choice_outvotes_no_witness_by_way_of_another_copy() {
    for (script, seed) in [
        ("a_replica_that_has_missed_the_second_of_two_orders_keeps_its_copy_aside", 541),
        ("an_operators_choice_outvotes_no_witness", 5207),
        ("an_operators_choice_outvotes_no_witness", 1_799_446_161_013_833),
    ] {
        let script = std::fs::read_to_string(format!("tests/scripts/divergence/{script}")).unwrap();
        assert_eq!(quorate_sim::script::Shaken::play(&script, seed), None);
    }
}

#[test]
fn a_seed_replays_its_run() {
    for seed in 0..10 {
        let elsewhere = thread::spawn(move || Plan::draw(seed).run(true));
        let outcome = Plan::draw(seed).run(true);
        assert!(outcome.trace.len() > 100);
        assert!(outcome == elsewhere.join().unwrap(), "seed {seed} ran in two ways");
        assert_eq!(outcome.counts, Plan::draw(seed).run(false).counts, "tracing changed seed {seed}");
    }
}

#[test]
fn the_only_right_copy_catches_up_with_four_outvoted_ones() {
    passes(Quorum::FIVE, 73_037_932);
}

#[test]
fn a_shard_recovers_while_a_replica_moves_back_to_a_rebooted_node() {
    passes(Quorum::FIVE, 73_204_937);
}

#[test]
fn a_shard_recovers_although_an_abandoned_target_has_lost_its_disk() {
    passes(Quorum::FIVE, 71_068_984);
}

#[test]
fn three_regions_commit_beside_a_slow_one_and_a_congested_one() {
    passes(Quorum::FIVE, 71_134_874);
}

/// Bug 508.
#[test]
fn a_group_is_served_or_stopped_while_a_congested_replica_disputes_it() {
    passes(Quorum::FIVE, 70_283_705);
}

/// Bug 790.
#[test]
fn reads_end_although_each_fence_is_chosen_under_the_next_leader() {
    passes(Quorum::FIVE, 75_117_294);
}

/// Bug 791. The sound copies lack an entry that no log and no vote has any more. The unrepeatable copy's state has it (bug 684).
/// That needs a rare timing, which every change of the protocol moves, so both plans are run with many timings. Some of those leave
/// no majority for any copy, and need an operator for that reason.
#[test]
fn sound_copies_get_the_entries_of_an_unrepeatable_one_without_an_operator() {
    for seed in [76_240_680, 76_407_263] {
        for timing in (0..1000).chain([Plan::draw(seed).setup.seed]) {
            let [_, mut plan] = Plan::draw(seed).and_its_quiet_twin();
            plan.setup.seed = timing;
            let outcome = plan.run(false);
            assert_eq!(outcome.failure, None, "plan {seed}, timing {timing}");
            let choices = outcome.counts.get("run: an operator chose an unrepeatable copy over a sound one");
            assert_eq!(choices, None, "plan {seed}, timing {timing}");
        }
    }
}

/// Bug 950. The reader cannot hear the leader, and the peers that can have no room for its questions.
#[test]
fn reads_end_although_the_peers_that_hear_the_leader_are_full() {
    passes(Quorum::FIVE, 100_377_986);
}

/// Bug 1082. A damaged copy asks for a repair, and can be read again before the answer comes.
#[test]
fn a_late_answer_to_a_repair_does_not_replace_a_right_copy() {
    passes(Quorum::FIVE, 160_405_115);
}

/// Bug 951. A rebuilt replica crashes between the sync that ends its recovery and the raise of its counter. Two other disks are lost.
#[test]
fn a_crash_at_the_end_of_a_rebuild_does_not_count_as_a_lost_disk() {
    passes(Quorum::FIVE, 100_128_853);
}

/// Bug 1700. A shard is deleted and acquired again while its disk stalls, and a snapshot read would load the old copy.
#[test]
fn a_blank_replica_does_not_load_a_copy_that_is_being_deleted() {
    passes(Quorum::FIVE, 1_009_901);
}

#[test]
fn an_heir_may_continue_a_ballot_that_only_the_log_shows_to_have_won() {
    passes(Quorum::FIVE, 1_010_074);
}
