//! What a group can do after a flipped bit has made one replica vote far beyond the end of its log.

use quorate_sim::script::Script;

#[test]
fn a_group_is_written_after_a_vote_in_a_very_distant_slot() {
    let script = "cluster readers=none pipeline=1
write a x=1
run 200
misvote b 1099511627776
crash a
send b x=2
run 20000
write b x=3
---
";
    let played = Script::play(script).unwrap();
    let last = played.lines().find(|line| line.starts_with("b writes x=3")).unwrap();
    assert!(last.contains("slot"), "{last}");
}

/// A bit that flips at the leader makes a majority vote in one distant slot. The others forget those votes, and use the slot
/// again, while one replica is cut off. It returns when the log is about to get there.
#[test]
fn a_majority_that_the_others_have_forgotten_releases_nothing() {
    for rounds in 24..40 {
        let script = format!(
            "cluster readers=none pipeline=1 reach=8
write a x=1
run 200
misvote c 40
misvote d 40
misvote e 40
run 100
isolate e
write a x=2
run 5000
{}reset e all
join all all
load writers=a rounds=30 every=10
run 3000
write a x=3
read e x
---
",
            String::from_iter((0..rounds).map(|round| format!("write a y={round}\n")))
        );
        let played = Script::play(&script).unwrap_or_else(|why| panic!("after {rounds} writes: {why}"));
        assert!(played.contains("e reads x=3"), "{played}");
    }
}

/// The same majority, but its votes are held up on their way to one replica, which has the entry and follows the log by
/// fetching. They arrive when their slot is within its reach.
#[test]
fn forgotten_votes_that_arrive_late_release_nothing() {
    let script = format!(
        "cluster readers=none pipeline=1 reach=8
write a x=1
run 1500
isolate e
time_out
misvote e 40
run 100
crash e
join all all
start e
run 500
mute bcd e
misvote b 40
misvote c 40
misvote d 40
run 100
write a x=2
run 5000
{}run 200
join all all
load writers=a rounds=30 every=30
run 5000
---
",
        String::from_iter((0..24).map(|round| format!("write a y={round}\n")))
    );
    Script::play(&script).unwrap();
}
