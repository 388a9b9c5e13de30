//! What gateways do with the calls for shards that are being repaired.

use futures_util::future::join_all;
use tokio::time::timeout;

use super::overload::SATURATION;
use super::*;

/// An idle node with a quarter of a core repairs so many pages in four seconds.
const PAGES: u32 = 200;

/// Runs a test on nodes that have a quarter of a core each.
fn on_small_nodes(test: impl AsyncFnOnce(&Rc<Rig>) + Send) {
    Rig::run(0, Shape::SMALL, async |rig| {
        rig.nodes.iter().for_each(|node| node.starve(0.25));
        test(rig).await
    })
}

#[test]
fn after_a_power_cut_under_load_the_repair_takes_at_most_twice_as_long_as_without() {
    on_small_nodes(async |rig| {
        let _clients = rig.offer_everywhere(0.7 * SATURATION);
        assert_eq!(rig.watch(0..REGIONS, 2).await.failed, 0);
        rig.nodes.iter().for_each(|node| node.kill());
        sleep(Duration::from_secs(1)).await;
        rig.nodes.iter().for_each(|node| node.restart());
        let repairs = join_all(rig.nodes.iter().map(|node| node.clone().repair(PAGES)));
        assert!(timeout(Duration::from_secs(8), repairs).await.is_ok(), "the calls have starved the repair");
        let soon = rig.watch(0..REGIONS, 2).await;
        assert!(soon.done_per_second > 0.7 * SATURATION * REGIONS as f64, "{soon:?}");
    })
}

#[test]
fn shards_that_stay_behind_everywhere_get_all_the_calls_that_their_nodes_have_room_for() {
    on_small_nodes(async |rig| {
        rig.record.are_failures_final.set(true);
        rig.nodes.iter().for_each(|node| node.is_behind.set(true));
        let _clients = rig.offer(0, 0.1 * SATURATION);
        let [first, later] = [rig.watch(0..1, 6).await, rig.watch(0..1, 4).await];
        assert!(first.failed + later.failed == 0 && later.reads[1] < 200, "{first:?} {later:?}");
    })
}

#[test]
fn a_call_that_gets_no_place_is_refused_in_time_and_has_done_nothing() {
    on_small_nodes(async |rig| {
        rig.record.are_failures_final.set(true);
        rig.nodes.iter().for_each(|node| node.is_behind.set(true));
        sleep(Duration::from_secs(1)).await;
        let _clients = rig.offer(0, 0.7 * SATURATION);
        let seen = rig.watch(0..1, 10).await;
        assert!(seen.failed > 0 && seen.in_doubt == 0 && seen.done_per_second > 0.1 * SATURATION, "{seen:?}");
        let sent: u64 = rig.nodes.iter().map(|node| node.calls.get()).sum();
        assert!((sent as f64) < 11.0 * seen.done_per_second, "{sent} were sent: {seen:?}");
    })
}

#[test]
fn neither_snapshot_reads_wait_nor_calls_that_another_region_can_serve() {
    for is_one_whole in [false, true] {
        Rig::run(0, Shape::SMALL, async |rig| {
            rig.record.are_reads_of_snapshots.set(!is_one_whole);
            rig.nodes.iter().for_each(|node| node.is_behind.set(true));
            rig.nodes[2].is_behind.set(!is_one_whole);
            if is_one_whole {
                rig.nodes[0].kill();
            }
            sleep(Duration::from_secs(2)).await;
            let _clients = rig.offer(0, 400.0);
            let seen = rig.watch(0..1, 1).await;
            assert!(seen.reads[1] < if is_one_whole { 100 } else { 10 }, "{seen:?}");
        })
    }
}

/// Bug 3069.
#[test]
fn a_home_that_is_behind_gets_only_the_calls_that_no_other_node_has_room_for() {
    on_small_nodes(async |rig| {
        rig.record.are_failures_final.set(true);
        rig.nodes[0].is_behind.set(true);
        sleep(Duration::from_secs(1)).await;
        let _clients = rig.offer(0, 400.0);
        rig.watch(0..1, 1).await;
        let at_home =
            |it: &load::Summary, seconds: f64| 1.0 - it.done_abroad as f64 / seconds / it.done_per_second;
        let with_room = rig.watch(0..1, 2).await;
        assert!(with_room.failed == 0 && at_home(&with_room, 2.0) < 0.01, "{with_room:?}");
        rig.nodes[1..].iter().for_each(|node| node.starve(0.004));
        let without = rig.watch(0..1, 12).await;
        assert!(without.failed == 0 && at_home(&without, 12.0) > 0.2, "{without:?}");
    })
}
