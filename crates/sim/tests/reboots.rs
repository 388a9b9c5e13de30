//! What the other regions must do while a node reboots.

use quorate_sim::script::Script;

/// Bug 3066. Near saturation, such slots would take the place of clients' writes.
#[test]
fn the_groups_of_a_leader_that_reboots_are_read_without_a_slot() {
    let in_each_group =
        |commands| String::from_iter((0..8).map(|group| format!("group {group}\n{commands}\n")));
    let (writes, reads) = (in_each_group("write a x=1"), in_each_group("visit b x\nlog"));
    let played =
        Script::play(&format!("cluster\n{writes}run 1000\npower_off a\nrun 2000\n{reads}---\n")).unwrap();
    assert_eq!(played.matches("b reads x=1").count(), 8, "{played}");
    assert!(!played.contains("slot 2: "), "{played}");
}

#[test]
#[should_panic(expected = "known issue 5402:")]
fn known_issue_5402_a_node_that_starts_in_a_dark_region_knows_within_a_second_that_it_is_cut_off() {
    let knows_after = |millis| {
        let script = format!("cluster\ncrash a\nisolate a\nstart a\nrun {millis}\ncut_off a\n---\n");
        Script::play(&script).unwrap().contains("cut off: a")
    };
    assert!(knows_after(6000));
    assert!(knows_after(1000), "known issue 5402: it still waits for its peers");
}
