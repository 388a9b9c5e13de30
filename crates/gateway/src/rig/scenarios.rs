//! What gateways must do when nodes and networks fail. `QUORATE_SEEDS` sets the number of random runs.

use rand::random_range;

use super::load::{Clients, Summary};
use super::*;

/// A few nodes in each region, and one gateway.
const MEDIUM: Shape = Shape { nodes_per_region: 3, workers: 2, ..Shape::SMALL };

impl Rig {
    fn offer_everywhere(self: &Rc<Self>, rate: f64) -> Vec<Clients> {
        (0..self.gateways.len()).map(|gateway| self.offer(gateway, rate)).collect()
    }

    /// The bytes that the first gateway sends and receives in a second, at its present load.
    async fn need(&self) -> [f64; 2] {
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
        let _clients = rig.offer_everywhere(200.0);
        for _ in 0..40 {
            spawn_local(rig.clone().strike());
            sleep(Duration::from_millis(500)).await;
        }
        sleep(Duration::from_secs(20)).await;
        let after = rig.watch(0..REGIONS, 2).await;
        assert!(after.failed == 0 && after.reads[1] < 200, "it has not recovered: {after:?}");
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

/// The first gateway's access to the network carries only this part of its load for 20 s. Returns the share of what that allows
/// that was done, the calls during that time, and those from ten seconds after it.
fn narrow(shape: Shape, rate: f64, part: f64) -> (f64, Summary, Summary) {
    Rig::run(0, shape, async |rig| {
        let _clients = rig.offer(0, rate);
        rig.watch(0..1, 2).await;
        let (access, need) = (&rig.gateways[0].access, rig.need().await);
        access.narrow(Some(need.map(|it| it * part)));
        let narrow = rig.watch(0..1, 20).await;
        access.narrow(Some(need.map(|it| it / 0.65)));
        rig.watch(0..1, 10).await;
        (narrow.done_per_second / (rate * part), narrow, rig.watch(0..1, 3).await)
    })
}

#[test]
#[should_panic(expected = "known issue 6104:")]
fn known_issue_6104_a_narrow_link_is_used_well_and_its_calls_stay_quick() {
    for (shape, rate, part) in [(Shape::SMALL, 2000.0, 0.77), (MEDIUM, 3000.0, 0.3)] {
        let (used, narrow, after) = narrow(shape, rate, part);
        assert!(
            used > 0.85 && narrow.reads[0] <= 200,
            "known issue 6104: {used:.2} of it was used: {narrow:?}"
        );
        assert!(after.failed == 0 && after.reads[1] <= 200, "{after:?}");
    }
}
