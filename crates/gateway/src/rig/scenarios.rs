//! What gateways must do when nodes and networks fail. `QUORATE_SEEDS` sets the number of random runs.

use rand::random_range;

use super::load::Clients;
use super::*;

/// A few nodes in each region, and one gateway.
const MEDIUM: Shape = Shape { nodes_per_region: 3, workers: 2, ..Shape::SMALL };

impl Rig {
    pub fn offer_everywhere(self: &Rc<Self>, rate: f64) -> Vec<Clients> {
        (0..self.gateways.len()).map(|gateway| self.offer(gateway, rate)).collect()
    }

    /// The bytes that the first gateway sends and receives in a second, at its present load.
    pub async fn need(&self) -> [f64; 2] {
        let before = self.gateways[0].access.carried();
        assert_eq!(self.watch(0..1, 2).await.failed, 0);
        let after = self.gateways[0].access.carried();
        [0, 1].map(|way| (after[way] - before[way]) as f64 / 2.0)
    }

    /// Strikes a random machine, and repairs it after a while.
    async fn strike(self: Rc<Self>) {
        let node = &self.nodes[random_range(..self.nodes.len())];
        let gateway = &self.gateways[random_range(..self.gateways.len())];
        let access = if rand::random() { &node.access } else { &gateway.access };
        let (fault, lasts) = (random_range(0..6), Duration::from_millis(random_range(20..7000)));
        for is_on in [true, false] {
            match fault {
                0 if is_on => node.kill(),
                0 => node.restart(),
                1 => node.pause(is_on),
                2 => node.starve(if is_on { random_range(0.001..0.01) } else { 1.0 }),
                3 => access.cut(is_on),
                4 => access.lengthen(if is_on { random_range(20..1500) } else { 0 }),
                _ => access.narrow(is_on.then(|| [random_range(5e3..1e5), random_range(1e4..2e5)])),
            }
            sleep(lasts * u32::from(is_on)).await;
        }
    }
}

/// Twenty seconds of random faults, after which all must be well again. Returns the trace.
fn storm(seed: u64) -> u64 {
    Rig::run(seed, MEDIUM, async |rig| {
        println!("seed {seed}");
        let clients = rig.offer_everywhere(200.0);
        for _ in 0..40 {
            spawn_local(rig.clone().strike());
            sleep(Duration::from_millis(500)).await;
        }
        sleep(Duration::from_secs(20)).await;
        let after = rig.watch(0..REGIONS, 2).await;
        assert!(after.failed == 0 && after.reads[1] < 200, "it has not recovered: {after:?}");
        drop(clients);
        sleep(Duration::from_secs(20)).await;
        let _clients = rig.offer_everywhere(200.0);
        assert_eq!(rig.watch(0..REGIONS, 1).await.done_abroad, 0, "the calls have not come home");
        rig.record.trace()
    })
}

#[test]
fn no_call_is_told_a_lie_whatever_fails_and_all_recover() {
    let seeds = std::env::var("QUORATE_SEEDS").map_or(6, |it| it.parse().unwrap());
    (0..seeds).for_each(|seed| _ = storm(seed));
}

#[test]
fn a_seed_replays_exactly() {
    let [first, again, other] = [100, 100, 101].map(storm);
    assert!(first == again && first != other);
}

#[test]
fn seventy_five_gateways_lose_no_call_when_one_region_of_a_hundred_and_eighty_nodes_goes_dark() {
    Rig::run(0, Shape::PEAK, async |rig| {
        let _clients = rig.offer_everywhere(300.0);
        let calm = rig.watch(0..75, 1).await;
        assert_eq!((calm.failed, calm.done_abroad), (0, 0));
        rig.nodes[..36].iter().for_each(|node| node.access.cut(true));
        let dark = rig.watch(0..15, 5).await;
        assert!(dark.failed == 0 && dark.done_per_second > 0.95 * 15.0 * 300.0, "{dark:?}");
    });
}

/// The first gateway's access to the network carries only this part of its load for a while. All that it allows must be done,
/// and quickly. No commit may end in doubt, and soon afterwards all must be as before.
fn check_narrow_link(shape: Shape, rate: f64, part: f64, seconds: u64) {
    Rig::run(0, shape, async |rig| {
        let _clients = rig.offer(0, rate);
        rig.watch(0..1, 2).await;
        let (access, need) = (&rig.gateways[0].access, rig.need().await);
        access.narrow(Some(need.map(|it| it * part)));
        let narrow = rig.watch(0..1, seconds).await;
        access.narrow(Some(need.map(|it| it / 0.65)));
        rig.watch(0..1, 10).await;
        let after = rig.watch(0..1, 2).await;
        assert!(narrow.done_per_second > 0.85 * rate * part && narrow.reads[0] <= 200, "{narrow:?}");
        assert_eq!(narrow.in_doubt, 0);
        assert!(after.failed == 0 && after.reads[1] <= 200, "{after:?}");
    })
}

/// Bug 6104.
#[test]
fn a_narrow_link_is_used_well_and_its_calls_stay_quick() {
    check_narrow_link(Shape::SMALL, 2000.0, 0.77, 20);
}

/// Bug 2700. All nodes are late by turns, and copies of their calls would only add to the queue.
#[test]
fn so_is_one_that_the_links_to_many_nodes_share() {
    check_narrow_link(Shape { gateways_per_region: 1, ..Shape::PEAK }, 10_000.0, 0.77, 10);
}

/// Bug 2700. Links are opened while the queue stands, and must not take it for their path.
#[test]
fn so_is_one_that_carries_only_a_fifth_of_the_load() {
    check_narrow_link(MEDIUM, 3000.0, 0.2, 6);
}

/// Makes all of the first gateway's paths so much longer, which must fail no call. Returns by how many milliseconds the slower
/// reads exceed that, once they have had some seconds to settle.
fn excess_on_a_longer_path(shape: Shape, rate: f64, millis: u64, is_home_dead: bool, seconds: u64) -> u128 {
    Rig::run(0, shape, async |rig| {
        let _clients = rig.offer(0, rate);
        rig.nodes.iter().filter(|it| is_home_dead && it.id.region.index() == 0).for_each(|it| it.kill());
        let before = rig.watch(0..1, 3).await;
        rig.gateways[0].access.lengthen(millis);
        let (first, later) = (rig.watch(0..1, seconds).await, rig.watch(0..1, 2).await);
        assert_eq!([before.failed, first.failed, later.failed], [0; 3]);
        later.reads[1].saturating_sub(millis.into())
    })
}

#[test]
fn a_path_that_suddenly_becomes_longer_is_not_taken_for_a_narrow_one() {
    let excesses = [
        excess_on_a_longer_path(Shape::SMALL, 7000.0, 500, false, 4),
        excess_on_a_longer_path(Shape::SMALL, 7000.0, 110, true, 4),
        excess_on_a_longer_path(MEDIUM, 7000.0, 500, true, 6),
        excess_on_a_longer_path(MEDIUM, 300.0, 1000, false, 4),
    ];
    assert!(excesses.iter().all(|&it| it <= 150), "{excesses:?}");
}

#[test]
#[should_panic(expected = "known issue 2700:")]
fn known_issue_2700_longer_paths_to_many_stand_ins_settle_in_four_seconds() {
    let excess = excess_on_a_longer_path(MEDIUM, 7000.0, 500, true, 4);
    assert!(excess <= 150, "known issue 2700: reads still wait for {excess} ms");
}

/// Its region never falls silent, and no other region can stand in.
#[test]
fn nor_is_the_path_to_one_node_of_several() {
    for millis in [90, 200, 500, 1000] {
        Rig::run(0, MEDIUM, async |rig| {
            let _clients = rig.offer(0, 7000.0);
            rig.nodes[3..].iter().for_each(|node| node.kill());
            rig.watch(0..1, 1).await;
            rig.nodes[0].access.lengthen(millis);
            let (first, later) = (rig.watch(0..1, 4).await, rig.watch(0..1, 2).await);
            assert_eq!([first.failed, later.failed], [0; 2]);
            assert!(later.reads[1] <= u128::from(millis) + 150, "{later:?}");
        });
    }
}

/// No silence shows that, so the window must close before it can tell.
#[test]
fn nor_is_one_that_becomes_longer_by_degrees() {
    Rig::run(0, MEDIUM, async |rig| {
        let _clients = rig.offer(0, 7000.0);
        let lengthening = async {
            for millis in (0..=300).step_by(2) {
                rig.gateways[0].access.lengthen(millis);
                sleep(Duration::from_millis(20)).await;
            }
        };
        let (first, later) =
            (tokio::join!(biased; rig.watch(0..1, 8), lengthening).0, rig.watch(0..1, 2).await);
        assert_eq!([first.failed, later.failed], [0; 2]);
        assert!(later.reads[1] <= 450, "{later:?}");
    });
}

/// Every ping to another region then spans a pause of the gateway.
#[test]
fn windows_open_although_the_gateway_is_held_up_all_the_time() {
    Rig::run(0, Shape::SMALL, async |rig| {
        rig.nodes[..2].iter().for_each(|node| node.kill());
        spawn_local(async {
            loop {
                quorate_virtual_time::hold_up(Duration::from_millis(75));
                sleep(Duration::from_millis(25)).await;
            }
        });
        let _clients = rig.offer(0, 2000.0);
        let (first, later) = (rig.watch(0..1, 4).await, rig.watch(0..1, 2).await);
        assert!(first.failed + later.failed == 0 && later.reads[1] <= 500, "{first:?} {later:?}");
    });
}

/// Bug 6600. The gateway has its core only for moments, and loses it for up to so many milliseconds between them.
#[test]
fn a_gateway_that_loses_its_core_in_fits_holds_no_call_back() {
    for (shape, longest) in
        [(MEDIUM, 30), (MEDIUM, 60), (Shape { gateways_per_region: 1, ..Shape::PEAK }, 60)]
    {
        Rig::run(0, shape, async |rig| {
            let _clients = rig.offer(0, 8000.0);
            rig.watch(0..1, 1).await;
            spawn_local(async move {
                loop {
                    quorate_virtual_time::hold_up(Duration::from_millis(random_range(1..=longest)));
                    sleep(Duration::from_millis(random_range(0..2))).await;
                }
            });
            let starved = rig.watch(0..1, 10).await;
            // The rig's nodes and pipes stand still too, so a call meets several fits.
            assert!(starved.failed == 0 && starved.reads[1] <= 5 * u128::from(longest), "{starved:?}");
        });
    }
}

#[test]
fn a_burst_on_a_wide_link_waits_for_credit_only_for_a_moment() {
    Rig::run(0, Shape::SMALL, async |rig| {
        (0..1500).for_each(|_| rig.begin(load::WATCHED, 0));
        let burst = rig.watch(0..1, 1).await;
        // The node's core takes 95 ms over them.
        assert!(burst.done_per_second == 1500.0 && burst.failed == 0 && burst.reads[1] < 120, "{burst:?}");
    });
}

#[test]
fn the_calls_that_a_starved_node_has_no_time_for_go_abroad_and_none_fails() {
    Rig::run(0, Shape::SMALL, async |rig| {
        let _clients = rig.offer(0, 5000.0);
        rig.watch(0..1, 1).await;
        rig.nodes[0].starve(0.1);
        let (first, later) = (rig.watch(0..1, 4).await, rig.watch(0..1, 4).await);
        assert_eq!([first.failed, later.failed], [0; 2]);
        assert!(later.reads[1] <= 200, "{later:?}");
    });
}

/// The packets that the first gateway sends and receives for each call, and its reads' 99th percentile.
fn packets_and_wait(shape: Shape, rate: f64) -> (f64, u128) {
    Rig::run(0, shape, async |rig| {
        let _clients = rig.offer(0, rate);
        let packets = || rig.gateways[0].access.0.iter().map(|way| way.pieces.get()).sum::<u64>();
        rig.watch(0..1, 2).await;
        let (before, calls) = (packets(), rig.watch(0..1, 1).await);
        assert_eq!((calls.failed, calls.done_abroad), (0, 0));
        ((packets() - before) as f64 / calls.done_per_second, calls.reads[1])
    })
}

/// Bug 6150.
#[test]
fn calls_share_packets_at_the_peak_and_wait_for_no_beat_where_that_gains_little() {
    let large = Shape { gateways_per_region: 1, ..Shape::PEAK };
    let [peak, light, on_one_link] = [(large, 33_000.0), (large, 3000.0), (Shape::SMALL, 8000.0)]
        .map(|(shape, rate)| packets_and_wait(shape, rate));
    println!("{peak:?} {light:?} {on_one_link:?}");
    assert!(peak.0 < 0.8 && peak.1 <= 7, "{peak:?}");
    assert!(light.1 <= 1 && on_one_link.1 <= 2, "{light:?} {on_one_link:?}");
}

/// Its calls then take the link of one worker to each node.
#[test]
fn a_busy_gateway_still_notices_any_worker_that_stops() {
    for worker in 0..2 {
        Rig::run(0, MEDIUM, async |rig| {
            let _clients = rig.offer(0, 7000.0);
            rig.watch(0..1, 2).await;
            rig.nodes[0].pause_worker(worker, true);
            let (first, later) = (rig.watch(0..1, 1).await, rig.watch(0..1, 1).await);
            assert!(first.failed == 0 && first.reads[1] < 500 && later.reads[1] < 50, "{first:?} {later:?}");
        });
    }
}

#[test]
fn a_transaction_with_a_read_time_does_not_seem_to_have_begun_before_a_pause() {
    use crate::calls::Nodes;
    Rig::run(1, Shape::SMALL, async |rig| {
        for pause in [0, 200, 700, 2000, 4000] {
            quorate_virtual_time::hold_up(Duration::from_millis(pause));
            let (called, deadline) =
                (quorate_transport::uptime().0, std::time::Instant::now() + Duration::from_secs(5));
            let begun = rig.gateways[0].cluster.present_running_time(deadline).await.unwrap();
            assert!((called..quorate_transport::uptime().0 + 1_000_000).contains(&begun), "after {pause} ms");
        }
    })
}
