//! What gateways do when the nodes' machines carry fewer packets than their threads could serve (bug 6930).

use super::*;

/// Many gateways share each node, so each link has next to nothing of the queue before that node.
const CROWD: Shape = Shape { gateways_per_region: 15, nodes_per_region: 1, workers: 4 };
const GATEWAYS: usize = REGIONS * CROWD.gateways_per_region;
/// The calls that each gateway makes in a second, and that each node therefore gets.
const RATE: f64 = 200.0;
const OF_A_NODE: f64 = RATE * CROWD.gateways_per_region as f64;

/// Leaves each node's machine its part of what it needs, and returns how the calls fare at first, later, and once that is over.
fn with_parts(parts: [f64; REGIONS], are_saturated: bool) -> [load::Summary; 3] {
    Rig::run(0, CROWD, async |rig| {
        rig.record.are_failures_final.set(true);
        rig.nodes.iter().for_each(|node| node.is_saturated.set(are_saturated));
        let _clients = Vec::from_iter((0..GATEWAYS).map(|gateway| rig.offer(gateway, RATE)));
        let before = rig.nodes[0].access.carried();
        sleep(Duration::from_secs(2)).await;
        let need = [0, 1].map(|way| (rig.nodes[0].access.carried()[way] - before[way]) as f64 / 2.0);
        let narrow = |parts: [f64; REGIONS]| {
            for (node, part) in rig.nodes.iter().zip(parts) {
                node.access.narrow(Some(need.map(|it| it * part)));
            }
        };
        narrow(parts);
        let (onset, during) = (rig.watch(0..GATEWAYS, 6).await, rig.watch(0..GATEWAYS, 6).await);
        narrow([1.3; REGIONS]);
        rig.watch(0..GATEWAYS, 6).await;
        [onset, during, rig.watch(0..GATEWAYS, 2).await]
    })
}

fn check_full_machines(are_saturated: bool) {
    let [_, during, after] = with_parts([0.7; REGIONS], are_saturated);
    assert!(during.done_per_second > 0.9 * 0.7 * OF_A_NODE * REGIONS as f64, "{during:?}");
    assert!(during.done_abroad == 0 && during.in_doubt == 0 && during.reads[0] < 400, "{during:?}");
    assert!(after.failed == 0 && after.reads[1] < 200, "{after:?}");
}

#[test]
fn when_every_machine_is_full_gateways_send_less_and_nothing_abroad() {
    check_full_machines(false);
}

#[test]
fn so_they_do_when_the_nodes_report_that_queue_as_their_lag() {
    check_full_machines(true);
}

#[test]
fn one_full_machine_does_not_tip_over_those_that_have_little_room() {
    let [_, during, after] = with_parts([0.4, 1.1, 1.1, 1.1, 1.1], false);
    assert!(during.done_per_second > 0.9 * 4.8 * OF_A_NODE && during.reads[0] < 200, "{during:?}");
    assert!(after.failed == 0 && after.reads[1] < 200, "{after:?}");
}

#[test]
fn a_full_machine_fails_no_call_while_the_others_have_much_room() {
    let spans = with_parts([0.4, 3.0, 3.0, 3.0, 3.0], false);
    assert!(spans.iter().all(|it| it.failed == 0), "{spans:?}");
}

/// Bug 6600.
#[test]
fn a_starved_machine_fails_no_call_while_the_others_have_just_enough_room() {
    let spans = with_parts([0.4, 1.2, 1.2, 1.2, 1.2], false);
    assert!(spans[1].done_per_second > 0.9 * OF_A_NODE * REGIONS as f64, "{spans:?}");
    assert!(spans.iter().all(|it| it.failed == 0), "{spans:?}");
}

#[test]
#[should_panic(expected = "known issue 6600:")]
fn known_issue_6600_a_starved_machine_holds_up_no_call_while_the_others_have_just_enough_room() {
    let [_, during, _] = with_parts([0.4, 1.2, 1.2, 1.2, 1.2], false);
    assert!(during.reads[1] < 300, "known issue 6600: {during:?}");
}
