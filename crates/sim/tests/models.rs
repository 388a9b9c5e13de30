//! The short model checks. `quorate-sim models --long` runs the others too.

use quorate_protocol::rules::Rule;
use quorate_sim::model::{Check, CreationBug};

#[test]
fn the_models_hold() {
    for check in Check::SHORT {
        assert_eq!(check.run(None, 2).counterexample, None, "{check:?}");
    }
}

#[test]
fn the_model_of_creation_catches_each_planted_bug() {
    use CreationBug::*;
    for (bug, founders) in [
        (FoundOnTheWordOfWitnesses, 5),
        (IgnoreTheTicket, 3),
        (TrustTheDiskAlone, 3),
        (TrustTheProcessAlone, 3),
        (KeepLateMaps, 3),
    ] {
        let verdict = Check::Creation { founders, attempts: 2, mishaps: 3, bug: Some(bug) }.run(None, 2);
        println!("{bug:?}: {verdict:?}");
        assert!(verdict.counterexample.is_some(), "the model passes with {bug:?}");
    }
}

#[test]
fn the_model_of_farewells_fails_without_either_rule() {
    for rule in [Rule::FarewellIsTakenBack, Rule::FarewellCountsOnce] {
        const FIVE: Check = Check::Farewells { starts: 2, stops: 1, draws: 2 };
        for check in [FIVE, Check::ThreeRegions(&FIVE)] {
            assert!(check.run(Some(rule), 2).counterexample.is_some(), "{check:?} passes without {rule:?}");
        }
    }
}

#[test]
fn the_model_of_voiding_fails_without_either_rule() {
    for rule in [Rule::VoidOnlyWhenLevel, Rule::VoidVotesAreDropped] {
        let verdict = Check::ThreeRegions(&Check::Voiding).run(Some(rule), 2);
        assert!(verdict.counterexample.is_some(), "the model passes without {rule:?}");
    }
}

#[test]
fn each_model_fails_without_any_one_of_its_rules() {
    use Rule::*;
    let agreement = [LeadOnlyAfterPrepare];
    let leases = [
        NoGap,
        LeaseRegionsOfEarlierSlots,
        WaitOut,
        GrantsAsOfSending,
        RestartAssumesGrants,
        StillLeaseRegion,
    ];
    let copying = [ThreeGoodOrAllFour, RecordBeforeCopy, CopyPromises, CopyVotes, PeerKeepsItsLife];
    let fencing = [AskThePredecessor, IncarnationNonce, TableFirst, IgnoreSuperseded, ForgetSuperseded];
    let is_agreement: fn(&&Check) -> bool = |check| matches!(check, Check::Agreement { .. });
    let is_leases: fn(&&Check) -> bool = |check| matches!(check, Check::Leases { .. });
    let is_recovery: fn(&&Check) -> bool = |check| matches!(check, Check::Recovery { .. });
    let ceilings =
        [EntriesStayBelowTheCeiling, NoCeilingIsNoBound, LaterCeilingsCount, AllowancesOfAMajority];
    let closing = [PromisesCarryTheFloor, GroupsCloseByMajority, RecoveryCopiesFloors];
    let is_ceilings: fn(&&Check) -> bool = |check| matches!(check, Check::Ceilings { .. });
    let is_closing: fn(&&Check) -> bool = |check| matches!(check, Check::ThreeRegions(Check::Closing { .. }));
    for (rules, is_model) in [
        (&ceilings[..], is_ceilings),
        (&closing, is_closing),
        (&agreement, is_agreement),
        (&leases, is_leases),
        (&copying, is_recovery),
        (&fencing, is_recovery),
    ] {
        for &rule in rules {
            let fails = |check: &Check| check.run(Some(rule), 2).counterexample.is_some();
            assert!(Check::SHORT.iter().filter(is_model).any(fails), "no model fails without {rule:?}");
        }
    }
}
