//! The checks can fail: without any one safety rule, a named script does. See `docs/testing.md`.

use std::fs;

use quorate_protocol::rules::{self, Rule};
use quorate_sim::script::Script;
use quorate_sim::sweep::Sweep;

const STALE: Option<&str> = Some("stale read");
const LATE: Option<&str> = Some("late write");
const WRONG: Option<&str> = Some("wrong answer");
const REOPENED: Option<&str> = Some("closed time");
const MISSED: Option<&str> = Some("missed write");
const LOST: Option<&str> = Some("durability");

/// The script that needs a rule, and the promise that is broken without it. A new rule needs a line here.
fn witness(rule: Rule) -> (&'static str, Option<&'static str>) {
    use Rule::*;
    match rule {
        LeadOnlyAfterPrepare => ("traps/10_promise_is_not_leadership", Some("agreement")),
        RecoveryEndsLeadership => ("recovery/a_recovered_leader_prepares_again", Some("one entry a ballot")),
        SendAfterSync => ("recovery/nothing_is_sent_before_it_is_durable", LOST),
        PromiseCoversUnreleased => ("basics/a_promise_to_a_forgotten_campaign_is_ignored", Some("agreement")),
        PromiseWaitsForEntries => {
            ("basics/a_promise_names_large_entries_without_carrying_them", Some("agreement"))
        }
        NamedCopyIsTheForwardedOne => ("basics/a_forwarded_transaction_is_not_sent_back", Some("agreement")),
        // The script shows only that a vote is forgotten. Random runs find the disagreement that can follow.
        KeepVotesWithinReach => ("basics/a_vote_far_beyond_the_log_is_reached_in_steps", None),
        // Without it the votes are cast, but nobody counts them.
        RequestsWithinReach => ("basics/a_request_out_of_reach_gets_no_vote", None),
        // Without it the read is answered, but no commit can succeed that rests on it.
        ProvisionalNeedsMajority => ("turns/a_provisional_read_needs_a_majority", None),
        VacancyNeedsWitnesses => ("recovery/a_vacant_replica_does_not_speak_for_its_predecessor", STALE),
        VacancyEndsBeforeVotes => ("recovery/a_vacancy_ends_before_the_first_vote", STALE),
        SlotBeforeDeadline => ("late/a_forward_that_waited_in_a_link_is_dropped", LATE),
        StandstillEndsWrites => ("clocks/a_write_that_waited_through_a_standstill_is_dropped", LATE),
        StandstillEndsForwards => ("clocks/a_forward_from_before_a_standstill_is_dropped", LATE),
        StandstillEndsLeases => ("clocks/a_peer_ends_the_lease_of_a_node_whose_clock_stood", STALE),
        LeaseNeedsStamp => ("clocks/a_direct_read_relies_on_no_lease", STALE),
        GrantFollowsStamp => ("clocks/a_stamp_from_after_a_standstill", STALE),
        GrantOutlastsStamp => ("clocks/a_stamp_from_before_a_standstill", STALE),
        SameLogBefore => ("late/an_old_vote_does_not_undo_a_later_write", LATE),
        FenceAbsentLeaders => ("late/a_write_that_a_read_has_missed_never_applies", Some("missed write")),
        FenceReplacedDisks => ("late/a_disk_that_is_not_void_yet_is_fenced", Some("missed write")),
        VoidOnlyWhenLevel => ("late/a_chosen_write_is_not_made_void", Some("agreement")),
        VoidVotesAreDropped => {
            ("late/a_disk_that_returns_brings_back_no_write_that_a_read_has_missed", Some("missed write"))
        }
        StalledProposalsAreNamed => {
            ("late/a_leader_whose_disk_stalls_names_its_proposals", Some("missed write"))
        }
        PromisesAreAnnounced => {
            ("late/a_read_fences_a_leader_whose_prepare_it_has_missed", Some("missed write"))
        }
        SummaryCoversApplied | NewStreamFromTheStart => {
            ("recovery/a_recovered_replica_speaks_for_its_lost_votes", STALE)
        }
        SketchesCoverPromises => ("recovery/a_sketch_hides_no_promise", LOST),
        SketchesHideNoVotes => ("recovery/a_sketch_hides_no_vote", LOST),
        RecentVotesAreComplete => ("catch_up/a_long_gap_takes_a_scan", STALE),
        NoGap => ("catch_up/a_gap_makes_pongs_useless", STALE),
        FreshPing => ("leases/a_barrier_needs_new_pongs", STALE),
        InquiryNeedsMajority => ("catch_up/an_inquiry_needs_a_majority", STALE),
        FreshInquiry => ("catch_up/an_inquiry_needs_answers_of_its_own", STALE),
        LeaseRegionsOfEarlierSlots => ("leases/a_lease_region_is_waited_for_until_it_is_dropped", STALE),
        WaitOut => ("leases/a_dark_lease_region_is_waited_out_once", STALE),
        GrantsAsOfSending => ("traps/11_pong_overtakes_vote", STALE),
        RestartAssumesGrants => ("leases/a_restart_assumes_grants", STALE),
        StillLeaseRegion => ("traps/01_dropped_lease_region", STALE),
        SkipNeedsEveryEntry | NeverSkipHearsay => ("traps/02_skip_of_a_losing_entry", STALE),
        CursorPassesOnlyApplied => ("catch_up/a_cursor_waits_for_what_it_has_passed", STALE),
        FreshnessCounter => ("traps/18_reboot_start_crash_start", LOST),
        ThreeGoodOrAllFour => ("recovery/three_peers_must_be_good", LOST),
        RefuseThreeBlank => ("traps/12_five_moves_at_once", LOST),
        ProvedOldCountsAsLost => ("recovery/three_disks_that_are_proved_old_wait_for_a_salvage", LOST),
        // It only keeps a margin: without it the move goes ahead, and no promise is broken yet.
        MoveNeedsFourGood => ("recovery/a_move_waits_for_the_other_four", None),
        AskThePredecessor => ("recovery/a_move_is_no_lost_disk", LOST),
        FollowEveryPredecessor => ("recovery/an_interrupted_rebuild_still_leads_to_the_votes", LOST),
        // Without it the recovery ends at the older copy, which `OnlyTheLastToServeCounts` refuses, and so it waits.
        RememberEveryPredecessor => ("recovery/an_older_copy_does_not_stand_in_for_a_newer_one", None),
        OnlyTheLastToServeCounts => {
            ("recovery/a_disk_that_returns_with_a_later_incarnation_is_still_old", LOST)
        }
        PeersKnowWhoServes => ("recovery/a_holder_serves_only_once_three_peers_know_it", LOST),
        NameAnUnseenPredecessor => ("recovery/a_late_target_waits_for_no_deleted_copy", None),
        RebuildWritesNothingOff => ("recovery/a_rebuild_does_not_write_off_the_last_copy", LOST),
        SalvageCoversOneLoss => ("recovery/salvage_covers_only_the_loss_that_was_accepted", LOST),
        ObsoleteDiskStaysOut => ("recovery/a_lost_disk_does_not_bring_back_what_was_given_up", LOST),
        LostDiskEndsEnlistment => {
            ("recovery/a_survivor_that_meets_a_lost_disk_first_stays_out", Some("agreement"))
        }
        FarewellIsTakenBack => ("recovery/a_restart_takes_its_farewell_back", LOST),
        FarewellCountsOnce => ("recovery/a_farewell_proves_a_disk_only_once", LOST),
        SalvageUsesEveryCopy => ("recovery/a_salvage_uses_the_copy_of_a_superseded_node", LOST),
        ProofOutlastsAStart => ("recovery/a_second_start_does_not_erase_the_proof", LOST),
        // Without it the shard stops, which breaks no promise that a script checks.
        NamedNodeAnswers => ("recovery/a_lost_target_of_a_move_answers_for_its_shard", None),
        PeersProveADiskOld => ("recovery/peers_prove_a_disk_old", LOST),
        PeersProveARollback => ("recovery/peers_have_seen_past_a_snapshot", LOST),
        IncarnationNonce => ("traps/08_two_nodes_one_incarnation", STALE),
        RecordBeforeCopy => ("recovery/the_copy_waits_for_the_record", LOST),
        CopyPromises => ("recovery/a_recovered_replica_speaks_for_its_lost_votes", LOST),
        CopyVotes => ("recovery/an_undecided_vote_is_copied", LOST),
        PeerKeepsItsLife => ("traps/07_all_four_is_no_snapshot", LOST),
        RecoveryWaitsOutGrants => ("recovery/a_successor_waits_for_the_old_lease", STALE),
        RecoveryWaitsOutAllRegions => {
            ("recovery/a_successor_waits_for_leases_that_the_old_node_helps", STALE)
        }
        TableFirst | IgnoreSuperseded => ("traps/09_pong_of_a_zombie", STALE),
        ForgetSuperseded => ("traps/04_record_in_a_gap", LOST),
        OnlyExecutionsCount => ("divergence/copies_do_not_outvote_the_truth", Some("repair")),
        AnswersAreConfirmed => ("confirm/a_wrong_execution_gives_no_answer", WRONG),
        CopiesDoNotConfirm => ("confirm/copies_confirm_nothing", WRONG),
        ForecastMustMatch => ("confirm/a_wrong_forecast_confirms_nothing", WRONG),
        ForecastNamesItsCopy => ("confirm/a_mere_copy_confirms_nothing_by_its_forecast", WRONG),
        ForecastIsOfTheChosenEntry => {
            ("confirm/a_forecast_of_an_entry_that_lost_is_not_applied", Some("agreement"))
        }
        ConfirmationEndsWithItsCopy => ("confirm/a_confirmation_does_not_outlive_its_copy", WRONG),
        AttestedDigestMatches => ("confirm/catching_up_keeps_what_undoes_a_wrong_execution", WRONG),
        OnlyAMajorityAttests => ("confirm/a_lone_forecast_keeps_what_undoes_its_slot", WRONG),
        HeadNeverFalls => ("divergence/a_repair_never_lowers_the_head", Some("disk")),
        DamagedCopyDecidesNothing => ("damage/damage_that_an_apply_finds_gives_no_outcome", Some("outcome")),
        VotesMustMatchTheLog => ("damage/votes_that_lost_are_not_applied", Some("agreement")),
        MissingSlotsStayDecided => ("damage/a_lost_group_holds_up_no_recovery", LOST),
        // The checks allow damage to take a group, so the script can only show that the move goes ahead.
        MoveKeepsTheLastCopy => ("damage/a_move_keeps_the_last_readable_copy", None),
        EntriesCarryTheFloor => ("times/a_closed_time_gains_no_write", REOPENED),
        FloorIsSyncedFirst => ("times/a_floor_outlasts_a_crash", REOPENED),
        RecoveryCopiesFloors => ("times/a_leader_that_has_lost_its_disk_keeps_its_floor", REOPENED),
        AbsentRegionsAreBarred => ("times/a_barred_leader_gets_no_vote", REOPENED),
        ShardsCloseByCensus => ("times/a_closed_time_gains_no_write_when_the_majority_changes", REOPENED),
        CensusLeavesSlotsOpen => ("times/a_census_leaves_open_what_it_has_not_applied", Some("agreement")),
        RecoveryCopiesCensus => ("times/a_census_outlasts_a_lost_disk", REOPENED),
        EarlyTimesAreReserved => {
            ("times/a_query_bars_a_floor_that_only_absent_regions_have", Some("reserve"))
        }
        RecoveryCopiesReserves => ("times/a_reserve_outlasts_a_lost_disk", Some("reserve")),
        CampaignHeedsCensus => ("times/a_campaign_leaves_out_a_write_below_a_closed_time", REOPENED),
        SlotIsNotedFirst => ("times/a_campaign_beside_a_close_makes_its_slot_known", REOPENED),
        ClosedReadsFence => ("times/a_read_at_a_closed_time_fences_an_absent_leader", REOPENED),
        PromisesCarryTheFloor => ("times/a_candidate_takes_the_floor_of_its_promisers", REOPENED),
        GroupsCloseByMajority => ("times/a_minority_closes_no_group", REOPENED),
        EntriesStayBelowTheCeiling => ("late/a_leader_proposes_nothing_above_its_ceiling", MISSED),
        NoCeilingIsNoBound => ("late/a_leader_without_a_ceiling_is_fenced_group_by_group", MISSED),
        LaterCeilingsCount => ("late/a_ceiling_counts_although_its_session_was_brief", MISSED),
        AllowancesOfAMajority => ("late/a_minority_does_not_know_a_leaders_ceiling", MISSED),
        ShardFencesCloseATime => ("late/one_close_fences_all_groups_of_an_absent_leader", MISSED),
        ShardFencesSpareHeirs => ("late/a_fence_for_a_shard_does_not_cover_an_heir", MISSED),
        EarlyEvidenceNeedsLease => ("late/a_read_without_a_lease_may_not_know_the_leader", MISSED),
        PushedFloorFollowsVotes => ("times/a_pushed_floor_follows_the_votes", REOPENED),
        RestartTakesTheFloorLimit => ("times/a_pushed_floor_outlasts_a_crash", REOPENED),
        StopWhenSuperseded => ("recovery/a_zombie_stops", STALE),
    }
}

#[test]
fn every_rule_has_a_script_that_fails_without_it() {
    for &rule in Rule::ALL {
        let (name, promise) = witness(rule);
        let script = fs::read_to_string(format!("tests/scripts/{name}")).unwrap();
        rules::switch_off(Some(rule));
        let played = Script::play(&script);
        let broken = played.as_ref().err().and_then(|failure| failure.split(':').next());
        assert_eq!(broken, promise, "without {rule:?}, in {name}");
        assert_ne!(played.as_ref(), Ok(&script), "without {rule:?}, in {name}");
    }
}

/// These are found within a few hundred seeds, so the test does not rest on a lucky one.
#[test]
fn random_runs_find_broken_rules_too() {
    use Rule::*;
    for rule in [
        SendAfterSync,
        SlotBeforeDeadline,
        NoGap,
        WaitOut,
        SkipNeedsEveryEntry,
        FreshnessCounter,
        CopyPromises,
        CopyVotes,
        TableFirst,
        AnswersAreConfirmed,
    ] {
        let findings =
            Sweep { seeds: 0..3000, threads: 2, without: Some(rule), most_failures: 1 }.random_runs();
        assert!(!findings.failures.is_empty(), "no seed fails without {rule:?}");
    }
}
