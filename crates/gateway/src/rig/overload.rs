//! What the nodes' admission control does with more calls than their cores carry, as a gateway's clients see it.

use super::*;

/// The calls that a node does in a second with a quarter of a core.
pub const SATURATION: f64 = 4000.0;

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

/// Bug 6602.
#[test]
fn the_calls_that_are_served_are_quick_from_the_sixth_second_of_an_overload() {
    for load in [2.0, 5.0] {
        at_one_node(async |rig| {
            rig.watch_at(load, 6).await;
            let overloaded = rig.watch_at(load, 4).await;
            assert!(overloaded.done_per_second > 0.9 * SATURATION, "{overloaded:?}");
            assert!(overloaded.reads[1] < 600, "{overloaded:?}");
        })
    }
}

/// Nothing tells the retry of a read from a new one.
#[test]
#[should_panic(expected = "known issue 6602:")]
fn known_issue_6602_calls_are_quick_five_seconds_after_an_overload_although_clients_try_again() {
    at_one_node(async |rig| {
        rig.record.are_failures_final.set(false);
        rig.watch_at(5.0, 6).await;
        rig.watch_at(0.65, 5).await;
        let after = rig.watch_at(0.65, 2).await;
        assert!(after.reads[0] < 50, "known issue 6602: {after:?}");
    })
}

/// A refusal would take the node's time, and bring its client back at once.
#[test]
fn an_overloaded_node_is_sent_only_the_calls_that_it_serves() {
    at_one_node(async |rig| {
        rig.watch_at(5.0, 6).await;
        let (before, overloaded) = (rig.nodes[0].calls.get(), rig.watch_at(5.0, 4).await);
        let sent = (rig.nodes[0].calls.get() - before) as f64 / 4.0;
        assert!(
            sent < 1.05 * overloaded.done_per_second && overloaded.in_doubt == 0,
            "{sent}: {overloaded:?}"
        );
    })
}

#[test]
fn a_project_that_has_used_up_its_credit_takes_none_of_anothers() {
    at_one_node(async |rig| {
        let _flood = rig.offer_for(load::FLOODING, 0, 5.0 * SATURATION);
        let [onset, later] = [rig.watch_at(0.05, 2).await, rig.watch_at(0.05, 8).await];
        assert!(onset.failed + later.failed == 0 && later.reads[1] < 200, "{onset:?} {later:?}");
    })
}

#[test]
#[should_panic(expected = "known issue 11700:")]
fn known_issue_11700_a_link_that_nearly_stalls_for_under_a_second_fails_no_call() {
    at_one_node(async |rig| {
        let (_clients, access) = (rig.offer(0, 2000.0), &rig.gateways[0].access);
        let usual = rig.need().await.map(|it| it * 1.1);
        access.narrow(Some(usual));
        rig.watch(0..1, 2).await;
        access.narrow(Some([1e4; 2]));
        sleep(Duration::from_millis(800)).await;
        access.narrow(Some(usual));
        let after = rig.watch(0..1, 10).await;
        assert_eq!(after.failed, 0, "known issue 11700: {after:?}");
    })
}

/// Bug 11701. While a region is out, no home gives a share of its groups away.
#[test]
fn a_starved_node_fails_no_call_while_another_region_is_dark() {
    Rig::run(0, Shape::SMALL, async |rig| {
        rig.record.are_failures_final.set(true);
        rig.nodes[4].kill();
        let _clients = rig.offer(0, 0.5 * SATURATION);
        rig.watch(0..1, 2).await;
        rig.nodes[0].starve(0.25 * 0.25);
        let starved = rig.watch(0..1, 12).await;
        assert_eq!(starved.failed, 0, "{starved:?}");
    })
}

/// Bugs 3124 and 5860. On each of 32 connections, another project has as many groups of a wide commit under way as a gateway allows.
#[test]
fn a_flood_of_wide_commits_uses_a_nodes_cores_and_hardly_delays_a_quiet_project() {
    for cores in [1.0, 4.0] {
        Rig::run(0, Shape::SMALL, async |rig| {
            rig.nodes[0].starve(cores);
            let _clients = rig.offer(0, 80.0);
            let alone = rig.watch(0..1, 2).await;
            (0..32 * crate::calls::PARTS_AT_ONCE).for_each(|_| rig.flood(0));
            let (before, beside) = (rig.nodes[0].calls.get(), rig.watch(0..1, 8).await);
            let share = (rig.nodes[0].calls.get() - before) as f64 / 8.0 / (cores * 3300.0);
            println!("the flood has used {share:.2} of the cores");
            assert!(beside.failed == 0 && beside.reads[0] <= alone.reads[0] + 15, "{alone:?} {beside:?}");
            assert!(share > 0.8, "the flood has used only {share} of the cores");
        })
    }
}
