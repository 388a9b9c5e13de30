//! The scans of shards that wait for the disk. Only a few run at a time, so that other work in the background gets its turn. Those that
//! wait for the same groups share one pass: after a reboot, all peers ask about each shard at much the same time.

use std::collections::{BTreeMap, VecDeque};

use crate::context::Env;
use crate::job::Work;
use crate::listing::{Order, Scan};
use crate::report::Event;
use crate::{GroupId, ListGroups, Scope, Shard};

/// This keeps the threads busy even if the host takes tens of milliseconds to hear that a scan has ended.
const AT_A_TIME: usize = 16;

#[derive(Clone, Debug, Default)]
pub(crate) struct Scans {
    running: usize,
    /// By the group at which they begin.
    waiting: BTreeMap<GroupId, Scan>,
    line: VecDeque<GroupId>,
}

impl Env {
    /// Has the order carried out by a scan that begins later than now. A short summary needs only a few loads, and does not wait.
    pub fn order_scan(&mut self, shard: Shard, from: GroupId, order: Order) {
        let (first, last) = shard.bounds(self.settings.shards);
        let from = from.clamp(first, last);
        if let Order::Page {
            request: ListGroups { scope: Scope::Summary { since: Some(since) }, .. }, ..
        } = order
            && let only @ Some(_) = self.recent.since(since, from..=last)
        {
            self.scans.running += 1;
            return self.start(Work::Scan(Scan { shard, from, last, orders: vec![order], only }));
        }
        let Scans { waiting, line, .. } = &mut self.scans;
        let scan = waiting.entry(from).or_insert_with(|| {
            line.push_back(from);
            Scan { shard, from, last, orders: Vec::new(), only: None }
        });
        // A question that has been asked again needs only one answer.
        if !scan.orders.iter().any(|it| it.is_same_as(&order)) {
            scan.orders.push(order);
        }
    }

    pub fn start_scans(&mut self) {
        while self.scans.running < AT_A_TIME
            && let Some(from) = self.scans.line.pop_front()
            && let Some(scan) = self.scans.waiting.remove(&from)
        {
            self.scans.running += 1;
            self.count(Event::Scanned);
            self.start(Work::Scan(scan));
        }
    }

    pub fn end_scan(&mut self) {
        self.scans.running -= 1;
    }
}
