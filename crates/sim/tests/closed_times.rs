//! When a whole shard cannot be closed.

use quorate_sim::script::Script;

#[test]
#[should_panic(expected = "known issue 5132:")]
fn known_issue_5132_the_only_region_that_reaches_a_majority_closes_a_time() {
    let play = |close| {
        Script::play(&format!("cluster\nisolate e\ncut b cd\ncut c d\nrun 3000\nwrite a x=1\n{close}---\n"))
    };
    play("").unwrap();
    play("close a 100\n").expect("known issue 5132: no time is closed");
}
