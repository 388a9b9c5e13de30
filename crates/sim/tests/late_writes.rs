//! What is left of known issue 774. The scripts in `scripts/late` show the cases that are mended.

use quorate_sim::script::Script;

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
