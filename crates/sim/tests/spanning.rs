//! Transactions over several groups keep their promises, and each of their rules is needed for that.

use quorate_sim::spanning::{
    Reached, SpanRule, run_script, run_seed, run_seed_with_finishes, run_seed_with_numbers,
    run_seed_with_rises,
};

/// A script, and the harm that comes of it without the rule. `sim/src/spanning/mod.rs` has the commands.
fn trap(rule: SpanRule) -> (&'static str, &'static str) {
    const ORDER: &str = "no serial order";
    const PART: &str = "applied in part";
    const DENIED: &str = "was denied, and has applied";
    match rule {
        SpanRule::IntentsKeepWritesOut => {
            ("begin U ra wa; run U but commit; begin T ra wab; run T but decide; run U", ORDER)
        }
        SpanRule::CancellationBarsTheLock => ("begin T wab; rollback T", DENIED),
        SpanRule::LockIsRecalled => ("begin T wab; again T U; run T but clear; run U", PART),
        SpanRule::ResolveAfterTheDecision => ("begin T wab; run T but decide; rollback T", PART),
        SpanRule::ResolveIsNeverTooOld => ("begin T wab; run T but resolve; forget b", PART),
        SpanRule::OnlyThePrimaryIsCancelled => ("begin T wab; run T but decide; cancel T b", PART),
        SpanRule::RecordOutlivesTheOutcome => {
            ("begin T wab; run T but resolve; crash T; forget a; settle b", PART)
        }
        SpanRule::ClearAfterAllAreResolved => {
            ("begin T wab; run T but resolve; lose T; run T; forget a; settle b", PART)
        }
        SpanRule::OnlyThePrimaryRefuses => {
            ("begin T rc wab; run T but decide; begin U wc; run U; again T V; run V but cancel; run T", PART)
        }
        SpanRule::ReadGroupsAreChecked => ("begin T ra wb; begin U rb wa; run T but lock; run U", ORDER),
        SpanRule::CheckAfterLocks => ("begin T ra wb; begin U rb wa; run T but lock; run U but lock", ORDER),
        SpanRule::ReferralsBeforeTheDecision => ("begin T wab direct; run T but refer; rollback T", DENIED),
        SpanRule::ChecksMeetIntents => {
            ("begin T ra wb; begin U rb wa; run U but lock; run T but decide; run U", ORDER)
        }
        SpanRule::ReadsWaitForIntents => ("begin T wab; run T but resolve; begin U rb; run U", ORDER),
        SpanRule::EarlierReadsAreChecked => ("begin U ra rb; run U but read b; begin T wab; run T", ORDER),
        SpanRule::OwnReadsAreChecked => ("begin U rab; run U but read b; begin T wab; run T", ORDER),
        SpanRule::VersionAboveWhatWasRead => {
            ("begin U wa; run U; begin T ra wb", "no newer than what it has read")
        }
        SpanRule::VersionIsShared => ("begin U wa; run U; begin T wab", "several versions"),
        SpanRule::CloseBeforeTheCheck => {
            ("begin V wb; run V; begin T ra wb; run T; begin U wa", "above a write that it has missed")
        }
        SpanRule::CutsWaitForIntents => {
            ("begin T wab; run T but resolve; cut C; run C", "has gained a write")
        }
        SpanRule::FinishIsRecalled => ("idle; begin T wab; run T but finish; rollback T", DENIED),
        SpanRule::FinishIsAboveItsLocks => ("idle; begin U wb; run U; begin T wab", "several versions"),
        SpanRule::WritesFollowAnEmptyIntent => (
            "begin V wb; run V; begin W wb; run W; busy b; begin T ra wb; run T; idle; begin U wa; run U",
            "is above a write that it has missed",
        ),
        SpanRule::ReadGroupsAreLocked => {
            ("busy b; begin T ra wb; run T but finish; idle; begin U rb wa; run U", ORDER)
        }
        SpanRule::SentFinishLeavesDoubt => {
            ("idle; begin T wab direct; run T but finish; delay T; run T but cancel", DENIED)
        }
        SpanRule::BlockedCancellationIsRepeated => (
            "idle; begin U wca; run U but finish; begin T wab; run T but finish; again T V; run V but finish; settle b later; \
             run U but resolve; merge T; run - but cancel; run U; run V",
            PART,
        ),
        SpanRule::ListedGroupRefersFirst => ("busy b; begin T wab; run T but refer; rollback T", DENIED),
        SpanRule::ReferralChangesTheId => {
            ("idle; begin T wabc; run T but lock b; crash T; busy b; again T U; run U; lose U; run U", PART)
        }
        SpanRule::ReferralMeetsThePrimarysLock => {
            ("begin T wab; run T but decide; busy b; again T U; step U; run T; run U", PART)
        }
        SpanRule::OnlyTheirPrimaryResolves => ("idle; begin T wab; busy b; again T U; run U; run T", PART),
        SpanRule::OneOffsetForAllSteps => {
            ("idle; begin T wab; run T but lock; rise; run T", "stored another time")
        }
    }
}

/// `QUORATE_SEEDS` asks for a longer run.
fn seeds() -> std::ops::Range<u64> {
    0..std::env::var("QUORATE_SEEDS").map_or(400, |count| count.parse().unwrap())
}

#[test]
fn each_trap_does_harm_only_without_its_rule() {
    for &rule in SpanRule::ALL {
        let (script, harm) = trap(rule);
        SpanRule::switch_off(None);
        run_script(script).unwrap();
        SpanRule::switch_off(Some(rule));
        let result = run_script(script);
        assert!(result.as_ref().is_err_and(|why| why.contains(harm)), "without {rule:?}: {result:?}");
    }
}

/// The younger runs out of patience just after the older has cancelled it. Bug 2220.
#[test]
fn of_two_rivals_the_older_commits_however_slow_it_is() {
    for script in [
        "begin T rb wa; begin U ra wb; run T but lock; run U but lock; run U but check; run T but decide; lose U; run U",
        "begin T rb wa; begin U ra wb; run U but lock; run T but lock; run T but check; run U; lose U; run U",
        "begin T wab; begin U wba; run T but lock b; run U; run T but decide; lose U; run U",
    ] {
        assert!(run_script(script).unwrap().contains("T commits"), "{script}");
    }
}

#[test]
fn a_transaction_gives_up_only_if_a_rival_has_kept_it_out() {
    let commits =
        |script| run_script(script).map(|it| ["T commits", "U commits"].map(|told| it.contains(told)));
    assert_eq!(commits("begin T wab; run T but decide; begin U wcb; run U; tire U"), Ok([true, false]));
    assert_eq!(commits("begin T wab; run T but decide; begin U wcd; tire U"), Ok([true, true]));
}

/// Bug 2320. U is far away, so the Lock of V is the first to follow T's release.
#[test]
fn a_lock_that_was_kept_out_has_the_next_turn_unless_it_has_given_up() {
    let commits = |rest| {
        run_script(&format!("begin T wab; run T but decide; begin U wca; run U; run T; {rest}"))
            .map(|it| ["U commits", "V commits"].map(|told| it.contains(told)))
    };
    assert_eq!(commits("begin V wda; step V; step U; step U; tire U"), Ok([true, true]));
    assert_eq!(commits("tire U; run U; begin V wda; step V; tire V"), Ok([false, true]));
    assert_eq!(commits("crash U; begin V wda"), Ok([false, true]));
}

/// Bug 2283. T commits between the two parts of U's read.
#[test]
fn a_read_that_rivals_spoil_is_made_again_only_while_there_is_time() {
    let commits = |rest| {
        run_script(&format!("begin U rab wc; run U but read b; {rest}")).unwrap().contains("U commits")
    };
    assert!(commits("begin T wab; run T") && commits("tire U"));
    assert!(!commits("tire U; begin T wab; run T"));
    assert!(!commits("begin T wab; run T; run U but read a; tire U"));
}

/// Bug 4736. Each of two nodes locks one group.
#[test]
fn a_commit_that_two_nodes_run_has_one_request_time() {
    let commits = |ms| {
        run_script(&format!("begin T wab; run T but lock b; wait {ms}; again T U; run U"))
            .map(|it| it.contains("T commits"))
    };
    assert_eq!([0, 5].map(commits), [Ok(true), Ok(false)]);
}

/// The home dies before each sort of step, and all outcomes may be forgotten before anybody settles.
#[test]
fn a_transaction_whose_home_dies_is_whole_and_frees_its_groups() {
    for step in ["refer", "lock a", "lock b", "check", "decide", "resolve", "resolve c", "clear"] {
        for wait in ["", "forget a; forget b; forget c;"] {
            let script = format!(
                "begin T rd wabc direct; run T but {step}; crash T; {wait} rollback T; begin U wabcd; run U; lose U; run U"
            );
            assert!(run_script(&script).unwrap().contains("U commits"), "{script}");
        }
    }
}

#[test]
fn transactions_over_several_groups_keep_their_promises() {
    let reached = Reached::from_iter(seeds().flat_map(|seed| run_seed(seed).unwrap()));
    println!("{reached:#?}");
    for rare in [
        "cancel hears Committed",
        "cancel hears Forgotten",
        "check meets an intent",
        "commit hears Blocked",
        "cut meets an intent",
        "decide hears Cancelled",
        "lock hears Aborted",
        "lock hears Blocked",
        "lock hears Cancelled",
        "lock hears Committed",
        "read meets an intent",
    ] {
        assert!(reached.contains(rare), "no seed has reached this: {rare}");
    }
}

#[test]
fn transactions_that_their_busiest_group_decides_keep_their_promises() {
    let reached = Reached::from_iter(seeds().flat_map(|seed| run_seed_with_finishes(seed).unwrap()));
    println!("{reached:#?}");
    for rare in [
        "cancel hears Referred",
        "finish hears Aborted",
        "finish hears Blocked",
        "finish hears Cancelled",
        "finish hears Committed",
        "finish hears Referred",
        "inquire hears Cancelled",
        "inquire hears Done",
        "refer hears Cancelled",
        "refer hears Committed",
    ] {
        assert!(reached.contains(rare), "no seed has reached this: {rare}");
    }
}

#[test]
fn numbers_have_no_gap_and_no_double_however_their_transactions_end() {
    let reached = Reached::from_iter(seeds().flat_map(|seed| run_seed_with_numbers(seed).unwrap()));
    for rare in [
        "commit hears Blocked",
        "commit hears Committed",
        "decide hears Cancelled",
        "decide hears Committed",
        "finish hears Aborted",
        "finish hears Committed",
    ] {
        assert!(reached.contains(rare), "no seed has reached this: {rare}");
    }
}

/// Bug 6051. Neither waits for the other, whichever mutation comes first, and whoever has sent the commit.
#[test]
fn a_busy_group_is_never_locked() {
    for [first, second] in [["wab", "wac"], ["wba", "wca"], ["wba direct", "wca direct"], ["rb wa", "rc wa"]]
    {
        let script = format!("busy a; begin T {first}; run T but finish; begin U {second}; run U; tire U");
        let reached = run_script(&script).unwrap();
        assert!(reached.contains("T commits") && reached.contains("U commits"), "{script}");
        assert!(
            !reached.iter().any(|it| it.contains("Blocked") || it.contains("meets an intent")),
            "{script}"
        );
    }
}

/// Bug 2220, for transactions that each lock the other's primary.
#[test]
fn of_two_rivals_that_take_a_finish_the_older_commits() {
    let script = "idle; begin T wab; begin U wba; run T but finish; run U; run T but resolve; lose U; run U";
    assert!(run_script(script).unwrap().contains("T commits"));
    let script = "idle; begin T wabc; begin U wdbc; run T but lock c; run U; run T but finish; lose U; run U";
    assert!(run_script(script).unwrap().contains("T commits"));
}

#[test]
fn a_transaction_whose_home_dies_around_its_finish_is_whole_and_frees_its_groups() {
    for step in ["refer", "lock a", "lock d", "finish", "resolve", "resolve a", "clear"] {
        for (way, wait) in [("", ""), ("direct", ""), ("", "forget a; forget b; forget c;")] {
            let script = format!(
                "busy b; begin T rd wabc {way}; run T but {step}; crash T; {wait} rollback T; \
                 begin U wabcd; run U; lose U; run U; lose U; run U; lose U; run U"
            );
            run_script(&script).unwrap();
        }
    }
}

#[test]
fn the_seeds_notice_when_a_rule_is_broken() {
    for &rule in SpanRule::ALL {
        SpanRule::switch_off(Some(rule));
        let failure =
            (0..5000).find_map(|seed| run_seed(seed).and_then(|_| run_seed_with_finishes(seed)).err());
        println!("without {rule:?}: {failure:?}");
        assert!(failure.is_some(), "no seed fails without {rule:?}");
    }
}

#[test]
fn a_commit_reports_the_time_that_it_has_stored_although_the_offset_rises() {
    // A floor lifts the version of a commit that was stamped before the rise.
    for program in ["wa; run T but commit", "wab; run T but finish"] {
        let reached = run_script(&format!("idle; begin T {program}; rise; cut C; run C; run T")).unwrap();
        assert!(reached.contains("T commits"), "{program}");
    }
    // The second node finds a Lock of the first.
    let reached = run_script("idle; begin T wab; run T but finish; crash T; rise; again T U; run U").unwrap();
    assert!(!reached.contains("T commits"));
    seeds().for_each(|seed| _ = run_seed_with_rises(seed).unwrap());
    SpanRule::switch_off(Some(SpanRule::OneOffsetForAllSteps));
    assert!(
        seeds().any(|seed| run_seed_with_rises(seed).is_err_and(|why| why.contains("stored another time")))
    );
}
