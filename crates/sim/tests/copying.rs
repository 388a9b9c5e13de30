//! What a group can do while one of the three replicas that are left is still copying it.

use quorate_sim::script::Script;

/// Promise 12 allows 20 s. The copy takes a round trip for each of its 1,000 pages.
#[test]
#[should_panic(expected = "known issue 483:")]
fn known_issue_483_a_group_is_written_while_a_needed_replica_copies_it() {
    let script = "cluster readers=none held_bytes=0
write a x=1
isolate e
load writers=a rounds=2000 every=10
trim all 0
reset e all
join all all
run 1000
crash bc
run 20000
load writers=a rounds=10 every=500
---
";
    let played = Script::play(script).unwrap();
    assert!(!played.contains("unavailable"), "known issue 483: {played}");
}

/// Small entries are bounded by their bytes, as large ones are, and not by the 1,024 slots of a replica that can be spared.
#[test]
fn a_group_takes_thousands_of_small_writes_while_a_needed_replica_copies_it() {
    let script = "cluster readers=none
write a x=1
isolate e
load writers=a rounds=4000 every=10
trim all 0
reset e all
join all all
run 1000
crash bc
load writers=a rounds=3000 every=10
count state_installed
---
";
    let played = Script::play(script).unwrap();
    assert!(!played.contains("unavailable") && played.ends_with("state_installed: 0\n"), "{played}");
}

/// Bug 930. Each source is left once, and the copy then stays where it is, although it takes longer than any was given.
#[test]
fn a_copy_ends_although_all_its_sources_are_slow() {
    let slow_pages = "clog abcd e\nrun 4000\njoin abcd e\nrun 5\n".repeat(60);
    let script = format!(
        "cluster readers=none
write a x=1
load writers=a rounds=60 every=100
trim all 0
wipe e
start e
{slow_pages}count state_installed
---
"
    );
    let played = Script::play(&script).unwrap();
    assert!(played.ends_with("state_installed: 1\n"), "{played}");
}

/// Bug 931. A transfer outlasts a new session, so the memory of having left its source must too.
#[test]
fn a_copy_ends_although_its_slow_links_are_made_again_and_again() {
    let session = "clog abcd e\nrun 4000\njoin abcd e\nrun 5\n".repeat(12) + "reset e abcd\n";
    let script = format!(
        "cluster readers=none
write a x=1
load writers=a rounds=60 every=100
trim all 0
wipe e
start e
{}count state_installed
---
",
        session.repeat(5)
    );
    let played = Script::play(&script).unwrap();
    assert!(played.ends_with("state_installed: 1\n"), "{played}");
}
