//! Restarts at every step of a repair.

use quorate_sim::script::Script;

/// Most steps of a repair are a message apart, and it ends within four seconds.
#[test]
fn a_repair_ends_and_keeps_the_wrong_copy_whenever_a_replica_restarts() {
    for (fault, restarted) in [("glitch", "d"), ("glitch", "abcde"), ("misapply", "d"), ("misapply", "a")] {
        for millis in (0..4500).step_by(60) {
            // The second group's write makes the mistake durable, and the last write shows it to all replicas.
            let script = format!(
                "cluster\nwrite a x=1 y=2 z=3 u=4\nrun 500\n{fault} d\nwrite d x=5\ngroup 1\nwrite d x=6\ngroup 0\n\
                 run {millis}\ncrash {restarted}\nstart {restarted}\nrun 6000\nwrite b x=7\nrun 9000\ncopies abcde\n---\n"
            );
            let played = Script::play(&script).unwrap_or_else(|failure| panic!("{failure}\n{script}"));
            let copies = Vec::from_iter(played.lines().filter(|line| line.contains(" at slot ")));
            let serves = |copy: &&str| {
                copy[1..].starts_with(": right")
                    && copy.split(", ").skip(1).all(|it| it.starts_with("has kept"))
            };
            assert!(copies.len() == 5 && copies.iter().all(serves), "{played}");
            assert!(copies[3].contains("has kept a wrong copy aside"), "{played}");
        }
    }
}

#[test]
#[should_panic(expected = "known issue 3116:")]
fn known_issue_3116_one_wrong_replica_stops_no_group_once_all_regions_are_back() {
    let script = "cluster readers=none\nwrite a x=1\nrun 1500\nmisapply a\nisolate de\ntime_out\nhistory_delay bc 60000\n\
                  send a x=2\nrun 200\nisolate bc\ntime_out\ntrim all 0\njoin ade ade\nrun 10000\n\
                  history_delay bc 0\njoin all all\nrun 90000\ncopies abcde\n---\n";
    let played = Script::play(script).unwrap();
    assert!(!played.contains("stopped"), "known issue 3116: {played}");
}

#[test]
#[should_panic(expected = "known issue 4194:")]
fn known_issue_4194_a_rebooted_node_is_not_held_up_by_a_stuck_bulk_lane_beside_a_dark_region() {
    let script = "cluster\nwrite a x=1\nrun 1500\ncrash e\npower_off a\nclog d a\nstart a\nrun 60000\nstatus a\nlacking a\n---\n";
    let played = Script::play(script).unwrap();
    assert!(
        !played.contains("a: waits") || played.contains("lacking peers: a"),
        "known issue 4194: {played}"
    );
}
