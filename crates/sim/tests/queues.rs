//! Each message arrives once and in order, also as a backup would restore it, and each rule of queues is needed for that.

use quorate_sim::spanning::{QueueRule, Reached, run_script, run_seed_with_queues};

/// A script, and the harm that comes of it without the rule. `sim/src/spanning/mod.rs` has the commands.
fn trap(rule: QueueRule) -> (&'static str, &'static str) {
    match rule {
        QueueRule::MarkSkipsCopies => {
            ("begin T wa sb; run T; deliver D a; run D but remove; crash D; forget b", "has arrived twice")
        }
        QueueRule::ParcelBeginsWithTheOldest => ("begin T wa sb; run T; begin U wca sb", "is lost"),
        QueueRule::RemoveOnlyTheDelivered => {
            ("begin T wa sbc; run T; deliver D a; run D but parcel b; lose D", "is lost")
        }
        QueueRule::StepsWaitForIntents => {
            ("begin T wa sb; run T; begin U wcb; run U but resolve; deliver D a; run D", "lacks a write")
        }
        QueueRule::DeliveryIsAboveTheCommit => ("begin U wa; run U; begin T wa sb", "without its commit"),
        QueueRule::RemovalIsAboveTheDelivery => {
            ("begin U wb; run U; begin V wb; run V; begin T wa sb", "is lost")
        }
    }
}

#[test]
fn a_script_and_some_seed_fail_without_each_rule() {
    for &rule in QueueRule::ALL {
        let (script, harm) = trap(rule);
        run_script(script).unwrap();
        QueueRule::switch_off(Some(rule));
        let why = run_script(script).expect_err(script);
        assert!(why.contains(harm), "without {rule:?}: {why}");
        assert!((0..5000).any(|seed| run_seed_with_queues(seed).is_err()), "no seed needs {rule:?}");
        QueueRule::switch_off(None);
    }
}

#[test]
fn a_stale_parcel_and_a_transaction_that_fails_deliver_nothing() {
    run_script(
        "begin T wa sb; run T; deliver D a; run D but parcel; begin U wa sb; run U; deliver E a; run E",
    )
    .unwrap();
    run_script("begin T wca sb; run T but decide; deliver D a; run D; rollback T").unwrap();
}

/// Bug 2320. The Lock of V is the first to follow U's release.
#[test]
fn a_delivery_or_a_removal_that_was_kept_out_has_the_next_turn() {
    for locked in ['b', 'a'] {
        let gives_way = |before| {
            let script = format!(
                "begin T wa sb; run T; begin U wc{locked}; run U but decide; deliver D a; run D; run U; {before} begin V wd{locked}; step V"
            );
            run_script(&script).unwrap().contains("lock hears Blocked")
        };
        assert!(gives_way("") && !gives_way("deliver E a; run E;"));
    }
}

#[test]
fn queues_keep_their_promises() {
    let seeds = std::env::var("QUORATE_SEEDS").map_or(300, |count| count.parse().unwrap());
    let reached = Reached::from_iter((0..seeds).flat_map(|seed| run_seed_with_queues(seed).unwrap()));
    assert!(reached.contains("parcel hears Blocked") && reached.contains("remove hears Blocked"));
}
