//! What a closed time cannot promise to a read of a whole shard.

use quorate_sim::script::Script;

#[test]
#[should_panic(expected = "known issue 4590: closed time")]
fn known_issue_4590_a_closed_time_gains_no_write_when_the_majority_changes() {
    let script = "cluster\nwrite a x=1\nrun 200\nisolate a\nsend a x=2\nrun 10\nclose b 100\nrun 5000\n\
        isolate de\njoin abc abc\nrun 3000\n---\n";
    if let Err(failure) = Script::play(script) {
        panic!("known issue 4590: {failure}");
    }
}
