//! Machines that carry only so many messages a second, of which pings are most.

use quorate_sim::script::Script;

/// Four links take 320 messages a second. Reads that have lost their lease ask for more, so the queue drains only if late pongs
/// make the pings fewer.
#[test]
fn leases_return_under_load_after_the_machines_have_been_short_of_packets() {
    let script = "cluster readers=all
write a x=1
ration abcde 400
load readers=abcde rounds=100 every=20
ration abcde 200
load readers=abcde rounds=200 every=20
ration abcde 400
load readers=abcde rounds=500 every=20
---

read a x
read b x
read c x
read d x
read e x
well abcde
---
";
    let played = Script::play(script).unwrap();
    let (_, after) = played.rsplit_once("---\n").unwrap();
    assert!(after.matches("x=1 at once").count() == 5 && after.contains("well: abcde"), "{after}");
}
