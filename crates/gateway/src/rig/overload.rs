//! What the nodes' admission control does with more calls than their cores carry, as a gateway's clients see it.

use super::*;

/// The calls that a node does in a second with a quarter of a core.
const SATURATION: f64 = 4000.0;

/// Runs a test at a node that has a quarter of a core. The others are dead, so nobody stands in, and no call is tried again.
fn at_one_node(test: impl AsyncFnOnce(&Rc<Rig>) + Send) {
    Rig::run(0, Shape::SMALL, async |rig| {
        rig.record.are_failures_final.set(true);
        rig.nodes[0].starve(0.25);
        rig.nodes[1..].iter().for_each(|node| node.kill());
        sleep(Duration::from_secs(5)).await;
        test(rig).await
    })
}

impl Rig {
    /// Offers so many times the saturation for some seconds.
    async fn watch_at(self: &Rc<Self>, load: f64, seconds: u64) -> load::Summary {
        let _clients = self.offer(0, load * SATURATION);
        self.watch(0..1, seconds).await
    }
}

/// Bug 6103.
#[test]
fn a_burst_that_leaves_two_seconds_of_work_fails_no_call() {
    at_one_node(async |rig| {
        let spans = [rig.watch_at(0.65, 2).await, rig.watch_at(1.3, 6).await, rig.watch_at(0.65, 10).await];
        assert!(spans.iter().all(|it| it.failed == 0) && spans[1].reads[1] > 1000, "{spans:?}");
    })
}

#[test]
fn twice_and_five_times_the_saturation_keep_the_rate_and_leave_no_backlog() {
    for load in [2.0, 5.0] {
        at_one_node(async |rig| {
            // An overload cannot be told from a burst until the queue has filled, and the gateway's window slows that.
            let onset = rig.watch_at(load, 20).await;
            assert!(onset.done_per_second > 0.9 * SATURATION && onset.in_doubt == 0, "{onset:?}");
            let overloaded = rig.watch_at(load, 4).await;
            assert!(
                overloaded.done_per_second > 0.9 * SATURATION && overloaded.reads[1] < 600,
                "{overloaded:?}"
            );
            rig.watch_at(0.65, 5).await;
            let after = rig.watch_at(0.65, 2).await;
            assert!(after.failed == 0 && after.reads[1] < 50, "{after:?}");
        })
    }
}
