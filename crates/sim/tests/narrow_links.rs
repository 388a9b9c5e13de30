//! A region whose pings are prompt, but whose link does not carry its large entries.

use quorate_sim::script::Script;

/// Bug 892. A write may wait for such a region once, for one lease. The first two writes are allowed more.
#[test]
fn a_region_that_gets_no_large_entries_leaves_its_group_to_the_others() {
    let script = "cluster large_entry=0
write a x=1
run 1500
clog bcde a
clog a bcde
write b y=1
run 1000
ask a y
write b y=2
run 2500
ask a y
[timed] write b y=3
---
";
    let played = Script::play(script).unwrap();
    let last = played.lines().find(|line| line.starts_with("b writes y=3: slot")).unwrap();
    let millis: u32 = last.split_once("(about ").unwrap().1.trim_end_matches(" ms)").parse().unwrap();
    assert!(millis < 1000, "{last}");
}
