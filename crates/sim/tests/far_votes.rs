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
