//! What the other regions must do while a node reboots.

use quorate_sim::script::Script;

/// The same commands for each of so many groups.
fn in_each(groups: u8, commands: &str) -> String {
    String::from_iter((0..groups).map(|group| format!("group {group}\n{commands}\n")))
}

/// Bug 3066. Near saturation, such slots would take the place of clients' writes.
#[test]
fn the_groups_of_a_leader_that_reboots_are_read_without_a_slot() {
    let (writes, reads) = (in_each(8, "write a x=1"), in_each(8, "visit b x\nlog"));
    let played =
        Script::play(&format!("cluster\n{writes}run 1000\npower_off a\nrun 2000\n{reads}---\n")).unwrap();
    assert_eq!(played.matches("b reads x=1").count(), 8, "{played}");
    assert!(!played.contains("slot 2: "), "{played}");
}

/// A script in which a is cut off while b writes 60 of its groups, and that goes on with `then`.
fn after_an_outage(options: &str, then: &str) -> String {
    let [before, during] = ["write a x=1", "write b x=2"].map(|write| in_each(60, write));
    let script = format!("cluster {options}\n{before}run 200\nisolate a\ntime_out\n{during}{then}\n---\n");
    Script::play(&script).unwrap()
}

#[test]
fn a_region_takes_its_groups_back_gradually_unless_the_others_have_room() {
    let taken_back = |others: &str, seconds: usize| {
        let [reads, roles] = ["ask a x", "roles"].map(|command| in_each(60, command));
        let seconds = format!("{reads}answers\nrun 300\n{roles}run 1000\n").repeat(seconds);
        let then = format!("join all all\nrun 20000\n{others}\nrun 1500\n{seconds}");
        let played = after_an_outage("ousted_groups=0", &then);
        // It reads the others under its lease all the same.
        let at_once = played.matches("a reads x=2 at once").count();
        assert_eq!(played.matches("a reads x=2").count(), then.matches("ask a x").count(), "{played}");
        assert!(at_once + 1 >= then.matches("ask a x").count(), "{played}");
        let leaders = played.lines().rev().filter(|line| line.starts_with("leader: "));
        leaders.take(60).filter(|line| line.starts_with("leader: a,")).count()
    };
    assert_eq!(taken_back("", 1), 60);
    assert_eq!([1, 2, 4].map(|seconds| taken_back("overload bc true", seconds)), [16, 32, 60]);
}

/// Bug 3069.
#[test]
fn a_region_that_returns_says_that_it_is_behind_until_it_has_caught_up() {
    let then = "join all all\nclog all a\nrun 2000\nbehind all\njoin all all\nrun 5000\nbehind all";
    let played = after_an_outage("", then);
    assert!(played.ends_with("behind: a\nbehind: none\n"), "{played}");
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
