//! Confirmations, where a script's output would be too long or is not the right one.

use std::ops::Range;

use quorate_sim::script::{Script, Shaken};

fn play(commands: &str) -> String {
    let script = format!("{}\n---\n", commands.replace("; ", "\n"));
    Script::play(&script).unwrap_or_else(|failure| panic!("{failure}\n{script}"))
}

/// The only sound copy is behind at first, so the repairs are put off. Clients go on writing, and get no answers until the
/// damaged copies are repaired. So those writes must not keep the repairs from beginning again.
#[test]
fn repairs_from_the_only_sound_copy_do_not_give_way() {
    let writes =
        |values: Range<u32>| String::from_iter(values.map(|value| format!("send e x={value}; run 500; ")));
    let played = play(&format!(
        "cluster readers=none; write a x=1; run 1500; pace e; send_expensive a x=2; run 500; damage abcd 0; \
         run 2500; send e x=3; run 11000; {}disk_delay e 0; {}copies abcd",
        writes(10..14),
        writes(50..90),
    ));
    assert_eq!(played.matches(": right at slot").count(), 4, "{played}");
}

/// Bug 500. A replica executes a write wrongly, and is cut off before that is settled.
#[test]
fn a_snapshot_read_without_a_majority_shows_no_wrong_execution() {
    let played = play(
        "cluster readers=none; write a x=1; run 1500; isolate e; time_out; misapply e; write a x=2; join a e; \
         until e fetches; run 100; isolate e; time_out; copies e; glance e x",
    );
    assert!(played.contains("e: wrong at slot 2\n") && !played.contains("e reads x=2"), "{played}");
}

/// Bug 505. A replica has applied a write that is not confirmed, and then restarts with nobody in reach.
#[test]
fn a_restarted_node_without_a_majority_serves_a_snapshot_read() {
    let played = play(
        "cluster readers=none; write a x=1; run 1500; pace bcde; send_expensive a x=2; run 200; group 1; write a x=3; \
         group 0; crash all; start a; run 2000; copies a; glance a x",
    );
    assert!(played.contains("a: right at slot 2\n"), "{played}");
    assert!(played.contains("a reads x=1"), "the read is refused, or shows what is not confirmed\n{played}");
}

/// Bug 501. Two regions are dark, and two copies are damaged just before a write. Both are repaired, from the only replica that
/// has executed that write.
#[test]
fn three_regions_serve_what_only_one_has_executed() {
    let played = play(
        "cluster readers=none; write a x=1; run 1500; crash de; damage bc 0; write a x=2; run 20000; copies abc; read b x",
    );
    assert_eq!(played.matches(": right at slot 2\n").count(), 3, "{played}");
    assert!(played.contains("b reads x=2"), "three sound replicas refuse a read\n{played}");
}

/// Nothing is damaged. Two regions are behind the trimmed logs, and two of the other three are lost while a write is in flight.
/// The write before it was acknowledged, and must still be read.
#[test]
fn a_write_in_flight_stops_no_group_when_two_regions_are_lost() {
    let played = play(
        "cluster readers=none; write a x=1; run 1500; isolate de; time_out; write a y=2; run 1500; trim all 0; \
         send a x=3; until c decides; crash ab; join all all; run 20000; copies cde; read c y",
    );
    assert_eq!(played.matches(": right at slot 3\n").count(), 3, "{played}");
    assert!(played.contains("c reads y=2"), "three sound replicas refuse a read\n{played}");
}

/// Bug 506. A replica executes a write wrongly. The two others that have voted go dark before they have executed it, and the last two take its state.
#[test]
fn a_wrong_execution_is_not_served_when_no_other_is_in_reach() {
    let played = play(
        "cluster readers=none; write a x=1; run 1500; isolate de; time_out; misapply a; pace bc; send_expensive a x=2; \
         run 168; crash bc; trim a 0; join all all; run 6000; copies d; read d x",
    );
    assert!(played.contains("d: wrong at slot 2, stopped\n"), "{played}");
    assert!(!played.contains("d reads x=2"), "the read has seen the wrong copy\n{played}");
}

/// Bug 506. No node is dark or behind the trimmed logs. The wrong leader cannot reach two regions, and the other two are damaged. They
/// take its state, and pass that on for want of the entry.
#[test]
fn a_wrong_execution_is_not_served_by_replicas_that_cannot_reach_it() {
    let played = play(
        "cluster readers=none; write a x=1; run 1500; misapply a; cut a bc; run 1500; damage de 0; send a x=2; run 8000; \
         copies a; read b x",
    );
    assert!(played.contains("a: wrong at slot 2"), "{played}");
    assert!(!played.contains("b reads x=2"), "the read has seen the wrong copy\n{played}");
}

/// The wrong replica cannot hear the two right ones. But those that have taken its state can, and have stopped the group.
/// The nodes in `paced` run no rechecks.
fn disputed_copies(paced: &str) -> String {
    format!(
        "cluster readers=none; write a x=1; run 1500; misapply a; isolate de; time_out; pace {paced}; send_expensive a x=2; \
         run 168; cut a bc; disk_delay bc 0; run 5000; trim all 0; join ade ade; run 100; join bcde bcde"
    )
}

/// Bug 509. Only their rechecks can make the wrong replica stop the group.
#[test]
fn copies_that_are_in_dispute_confirm_nothing() {
    for (paced, stop) in [("bcde", ""), ("bc", ", stopped")] {
        let played = play(&format!("{}; run 8000; copies ade; read a x", disputed_copies(paced)));
        let copies =
            format!("a: wrong at slot 2{stop}\nd: wrong at slot 2, stopped\ne: wrong at slot 2, stopped\n");
        assert!(played.contains(&copies), "{played}");
        assert!(!played.contains("a reads x=2") && !played.contains("a writes x=2: slot"), "{played}");
    }
}

/// Bug 508. Three replicas have a state that only one of them has executed. A fourth answers pings, but no entry gets through to it.
#[test]
fn three_regions_serve_beside_a_replica_that_cannot_fetch() {
    let played = play(
        "cluster readers=none large_entry=0; write a x=1; run 1500; crash e; clog abc d; damage bc 0; send a x=2; \
         run 30000; copies abc; read b x",
    );
    assert_eq!(played.matches(": right at slot 2\n").count(), 3, "{played}");
    assert!(played.contains("b reads x=2"), "three sound replicas refuse a read\n{played}");
}

/// Bug 600. As in bug 509, but clients go on writing, and the wrong replica's disk is slow, so that its peers are ahead of it.
#[test]
fn a_replica_that_lags_behind_disputed_copies_confirms_nothing() {
    for (paced, delay) in ["bcde", "bc"].into_iter().flat_map(|paced| [300, 700, 2500].map(|it| (paced, it)))
    {
        let played = play(&format!(
            "{}; run 1500; copies de; disk_delay a {delay}; load writers=a rounds=400 every=20; read a x",
            disputed_copies(paced)
        ));
        assert_eq!(played.matches(": wrong at slot 2, stopped\n").count(), 2, "{played}");
        assert!(!played.contains("a reads x=2") && !played.contains("a writes x=2: slot"), "{played}");
    }
}

/// Only the wrong replica hears the right one, and stops the group. The other three take its state if they can.
const ONE_HAS_STOPPED: &str = "cluster readers=none; write a x=1; run 1500; misapply a; isolate de; time_out; pace bc; \
    send_expensive a x=2; run 168; isolate b; isolate c; disk_delay b 0; run 3000; trim all 0; join ade ade; run 500; \
    join a b; run 3000; damage c 0; disk_delay c 0; run 100; join cde cde; run 8000";

/// Goes on from there, and checks that a copy of the wrong state at one of those slots is not read.
fn assert_copies_are_not_served(then: &str, slots: &[u64]) {
    assert_copies_are_not_served_after(ONE_HAS_STOPPED, then, slots);
}

fn assert_copies_are_not_served_after(start: &str, then: &str, slots: &[u64]) {
    // Two rechecks stop the group before the third replica has taken the state.
    let played = play(&format!("{start}; {then}; read d x; copies acde"));
    assert!(!played.contains("d reads x=2"), "the read has seen the wrong copy\n{played}");
    assert!(played.contains("a: wrong at slot 2, stopped\n"), "{played}");
    assert!(played.contains("d: wrong at slot 2, stopped\ne: wrong at slot 2, stopped\n"), "{played}");

    // While the rechecks get no thread, a majority has the wrong state and has not stopped the group.
    let paced = start.replace("pace bc", "pace bcde").replace("join cde", "pace c; join cde");
    let played = play(&format!(
        "{paced}; {then}; copies acde; read d x; disk_delay cde 0; read d x; run 3000; copies cde"
    ));
    assert!(!played.contains("d reads x=2"), "the read has seen the wrong copy\n{played}");
    let slot = slots.iter().find(|slot| played.contains(&format!("c: wrong at slot {slot}\n")));
    let slot = slot.unwrap_or_else(|| panic!("{played}"));
    let three =
        |stop| String::from_iter(["c", "d", "e"].map(|it| format!("{it}: wrong at slot {slot}{stop}\n")));
    assert!(played.contains(&format!("a: wrong at slot 2, stopped\n{}", three(""))), "{played}");
    assert!(played.ends_with(&three(", stopped")), "{played}");
}

/// Bug 601.
#[test]
fn copies_do_not_outvote_a_peer_that_has_stopped_the_group() {
    assert_copies_are_not_served("run 1", &[2]);
}

/// Bug 602. A replica executes a write wrongly and dies. The group stays busy, and a hundred slots later only one replica executes.
#[test]
fn a_difference_that_has_long_been_settled_stops_no_group() {
    let writes =
        |values: Range<u32>| String::from_iter(values.map(|value| format!("send a y={value}; run 10; ")));
    let played = play(&format!(
        "cluster readers=none; write a x=1; run 1500; history_delay b 600000; misapply b; {}crash b; {}crash c; damage de 0; \
         {}load writers=a rounds=40 every=400; run 20000; copies b; read a x; count group_stopped",
        writes(100..126),
        writes(200..301),
        writes(301..321),
    ));
    assert!(played.contains("b: wrong at slot"), "{played}");
    assert!(played.contains("a reads x=1") && played.contains("group_stopped: 0"), "{played}");
}

/// Bug 603. This is the script `confirm/a_recheck_that_differs_stops_the_group`, with leases and with reads of another key
/// in every millisecond. The simulator checks that no node answers one in the step in which it stops the group.
#[test]
fn no_group_is_stopped_in_the_step_that_answers_a_read() {
    let played = play(&format!(
        "cluster; write a x=1; run 1500; misapply a; isolate de; time_out; run 2000; history_delay bc 60000; send a x=2; \
         run 200; crash bc; trim all 0; join all all; {}copies ad",
        "ask a y; ask d y; run 1; ".repeat(4500),
    ));
    assert!(played.contains("a: wrong at slot 4, stopped\nd: wrong at slot 4, stopped\n"), "{played}");
}

/// Bug 621. The replica that has stopped the group then misses a write, and cannot fetch it, since all entries take the bulk lane.
#[test]
fn copies_are_not_served_while_the_peer_that_has_stopped_abstains() {
    assert_copies_are_not_served_after(
        &ONE_HAS_STOPPED.replace("readers=none", "readers=none large_entry=0"),
        "cut a cde; time_out; send d y=3; run 700; trim all 0; join acde acde; clog cde a; run 8000",
        &[3],
    );
}

/// Bug 630. It is restarted, and its load of the group then hangs.
#[test]
fn copies_are_not_served_while_the_load_of_the_peer_that_has_stopped_hangs() {
    assert_copies_are_not_served(
        "crash a; send d y=3; run 300; join acde acde; start a; hang_loads a; run 400; ask d x; run 3000",
        &[3],
    );
}

/// Bug 630. It loses its power, and has too few peers to recover.
#[test]
fn copies_are_not_served_while_the_peer_that_has_stopped_recovers() {
    // A read that takes the group over may add an empty slot.
    assert_copies_are_not_served(
        "power_off a; run 2000; isolate a; join a de; start a; ask d x; run 3000",
        &[2, 3],
    );
}

/// Bug 630. One of the three cannot hear it.
#[test]
fn copies_are_not_served_by_one_that_is_cut_off_from_the_peer_that_has_stopped() {
    assert_copies_are_not_served("join acde acde; cut a d; run 3000; ask d x; run 3000", &[2]);
}

/// Bug 506. All five have the wrong state, and restart. Being alike does not make them right, so they wait for an operator.
#[test]
fn five_copies_of_one_wrong_execution_are_not_served() {
    let played = play(
        "cluster readers=none; write a x=1; run 1500; misapply a; clog a bcde; damage bcde 0; send a x=2; run 1000; \
         join all all; run 5000; trim all 0; crash all; start abcde; run 5000; read a x; read b x; run 5000; copies abcde",
    );
    assert!(!played.contains("reads x=2") && !played.contains("a writes x=2: slot"), "{played}");
    assert_eq!(played.matches(": wrong at slot 2").count(), 5, "{played}");
}

/// The only execution is right, and it is a recheck that goes wrong. The other recheck confirms the state.
#[test]
fn a_wrong_recheck_stops_only_its_own_replica() {
    let played = play(
        "cluster readers=none; write a x=1; run 1500; crash de; damage bc 0; misapply b; write a x=2; run 20000; read c x; \
         read b x; count group_stopped",
    );
    assert!(played.contains("b reads x=2"), "the confirmed copy is still stopped\n{played}");
    assert!(played.contains("c reads x=2") && played.contains("group_stopped: 1"), "{played}");
}

/// Bug 775. Replica `e` takes a wrong state and is cut off. The replica that made the mistake is repaired, and so is a damaged one.
#[test]
fn four_equal_copies_serve_beside_a_copy_of_a_mistake_that_has_been_repaired() {
    let played = play(
        "cluster readers=none large_entry=0; write a x=1; run 1500; isolate e; time_out; misapply a; send a x=2; run 68; \
         cut a bcd; trim a 0; join a e; run 2000; isolate e; join a bcd; time_out; run 8000; damage c 0; run 5000; \
         copies abcde; join all all; run 30000; read b x; copies abcde",
    );
    let before = "a: right at slot 2, has kept a wrong copy aside\nb: right at slot 2\nc: right at slot 2\nd: right at slot 2\n";
    assert!(played.contains(before) && played.contains("e: wrong at slot 2"), "{played}");
    assert!(played.contains("b reads x=2"), "the group is stopped\n{played}");
    assert!(played.contains("e: right at slot 2, has kept a wrong copy aside\n"), "{played}");
}

/// Bug 685. Two regions return one after the other, and the second is nearest to the first, which has only just caught up.
#[test]
fn regions_that_merely_lag_keep_no_copy_aside() {
    let each = |command: &str| String::from_iter((0..8).map(|group| format!("group {group}; {command}; ")));
    for gap in [0, 100, 200, 300, 400, 600, 800, 1200] {
        for (leave, come_back) in [
            ("crash de", format!("start d; run {gap}; start e")),
            ("crash de", format!("start e; run {gap}; start d")),
            ("isolate d; isolate e; time_out", format!("join abce abce; run {gap}; join all all")),
        ] {
            let played = play(&format!(
                "cluster readers=none; {}run 1500; {leave}; {}run 1500; trim all 0; {come_back}; run 8000; {}run 1",
                each("write a x=1"),
                each("write a x=2"),
                each("copies de"),
            ));
            assert_eq!(played.matches(": right at slot 2\n").count(), 16, "{played}");
        }
    }
}

/// Bug 684. Four replicas have executed and served a slot. The fifth got it wrong, is the only one to apply the next, and trims its log.
#[test]
fn a_wrong_state_replaces_no_confirmed_copy() {
    let played = play(
        "cluster readers=none; write d x=1; run 1500; misapply d; mute abce d; send d x=2; run 100; send b y=5; run 140; \
         read b x; cut abce abce; send d x=3; run 70; join d all; until d decides; run 3; mute d all; copies abd; trim d 0; \
         run 100; reset d all; join d all; run 4000; join all all; run 20000; copies abcde; read b x",
    );
    assert!(played.contains("b reads x=2"), "{played}");
    assert!(played.contains("a: right at slot 2\nb: right at slot 2\nd: wrong at slot 3\n"), "{played}");
    assert!(played.contains("b reads x=3"), "the right copies are gone\n{played}");
}

/// Bug 775. One right execution has been confirmed by the rechecks of two copies. The wrong replica then returns. Its own recheck gets no
/// thread, which leaves its peers with the same evidence as one that repeats the mistake.
#[test]
fn three_confirmed_copies_outvote_a_replica_that_stands_by_its_mistake() {
    let played = play(
        "cluster readers=none; write a x=1; run 1500; crash ab; pace e; misapply d; send_expensive c x=2; run 1000; pace d; \
         run 7000; copies cd; crash de; trim all 0; start ab; run 8000; read a x; start d; pace d; run 20000; read b x",
    );
    assert!(played.contains("c: right at slot 2, stopped\nd: wrong at slot 2, stopped\n"), "{played}");
    assert!(played.contains("a reads x=2"), "{played}");
    assert!(played.contains("b reads x=2"), "the group is stopped\n{played}");
}

/// Bug 813. An operator chooses a wrong copy while two replicas are away. One of them installs that state, and the other, which has the only
/// right copy, takes it from there before it is known there to rest on a choice.
#[test]
fn a_copy_is_kept_aside_for_a_chosen_state_that_its_source_has_only_just_installed() {
    let played = play(
        "cluster readers=none; write a x=1; run 1500; crash b; misapply cde; send a x=2; run 90; isolate a; time_out; run 8000; \
         copies a; overrule e 0; run 5000; write e x=3 x=4; run 1500; crash cde; start cde; trim all 0; start b; until b installs; \
         reset a all; join all all; run 8000; copies a",
    );
    assert!(played.contains("a: right at slot 2\n") && played.contains("a: wrong at slot 4"), "{played}");
    assert!(played.contains("has kept a right copy aside"), "the right copy is gone\n{played}");
}

/// Bug 1033. With this seed, a recovery takes a chosen state as a last resort, from a replica that is to be repaired and so gives no
/// testimony. Rechecks confirm that state, and it then reaches the only right copy. The simulator checks that this is kept aside.
#[test]
fn a_copy_is_kept_aside_for_a_chosen_state_that_was_taken_as_a_last_resort() {
    let script = "cluster readers=none; write a x=1; run 1500; misapply e; crash bc; send a x=2; run 130; isolate a; time_out; \
         damage d 0; run 3000; start bc; isolate a; overrule e 0; run 10; overrule b 0; run 30; damage c 0; run 30; \
         trim all 0; run 30; send b x=14; run 100; damage e 0; run 30; power_off c; start c; run 5; isolate e; time_out; \
         run 1000; crash e; start e; run 3000; join bcde bcde; run 3000; send e x=3; run 1000; send d x=4; run 1500; \
         crash bcde; start bcde; trim all 0; reset a all; join all all; run 8000";
    assert_eq!(Shaken::play(&format!("{}\n---\n", script.replace("; ", "\n")), 130_013_523), None);
}
