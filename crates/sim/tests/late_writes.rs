//! What is left of known issue 774, and a mended case that needs chance. The scripts in `scripts/late` show the others.

use quorate_sim::script::{Script, Shaken};

/// Replica e misses the Prepare of b, which is then cut off and votes alone. The leader that e knows of is healthy.
const UNHEARD_LEADER: &str = "
cluster
write a x=1
run 200
cut b e
isolate a
run 1000
read_for_update b y
run 200
cut a b
join a cde
run 3000
roles
isolate b
send b x=2
run 9000
read e x
join all all
run 3000
read e x
log
---
";

#[test]
#[should_panic(expected = "known issue 774:")]
fn known_issue_774_a_read_cannot_fence_a_leader_that_it_has_not_heard_of() {
    let played = Script::play(UNHEARD_LEADER).unwrap();
    assert!(played.contains("b writes x=2: unavailable") && played.contains("e reads x=1"), "{played}");
    assert!(!played.contains("e reads x=2"), "known issue 774: the write applied after a read had missed it");
}

/// Replica e last saw a lead. It recovers once a leads again, and only its peers can tell it that b has led in between.
/// In some runs it applies a's old entry of slot 2 after they have, which must not count as a fence against b.
const LEADER_IN_BETWEEN: &str = "
cluster
write a x=1
run 500
isolate e
write a y=2
run 4000
isolate a
run 3000
read_for_update b z
run 200
join a bcd
run 4000
roles
isolate b
send b x=3
run 9000
read_for_update a z
run 2000
roles
power_off e
start e
join acde acde
run 9000
read e x
crash a
join all all
run 3000
write b z=4
read e x
log
---
";

/// Bug 792.
#[test]
fn an_old_entry_does_not_fence_a_leader_that_a_recovery_has_told_of() {
    for seed in 0..200 {
        assert_eq!(Shaken::play(LEADER_IN_BETWEEN, seed), None, "seed {seed}");
    }
}
