//! Closes times, and checks that a closed time gains no write.

use quorate_protocol::{Footprint, Freshness, Host, Instant, Lag, Shard};

use super::{Ask, Local, MILLIS, Micros, Request, SECOND, World};
use crate::names::{self, Node};
use crate::oracle::Closed;
use crate::rows::Keys;

/// No run uses more groups than this.
const GROUPS: u8 = 8;

/// A time that a node is closing.
#[derive(Clone, Copy)]
pub(super) struct Close {
    shard: Shard,
    time: u64,
    began: Instant,
    /// Whether single groups can be read at that time already.
    is_readable: bool,
    /// Whether nobody waits for it.
    is_idle: bool,
}

impl World {
    /// The node goes on with it until the time is closed, or five seconds have passed.
    pub fn begin_close(&mut self, node: Node, shard: Shard, time: u64) {
        self.begin_any_close(node, shard, time, false);
    }

    fn begin_any_close(&mut self, node: Node, shard: Shard, time: u64, is_idle: bool) {
        if self.is_awake(node) {
            let began = self.call(node, |_, now| now);
            self.pursue_close(node, Close { shard, time, began, is_readable: false, is_idle });
        }
    }

    /// Takes one step of a close that needs no census, for somebody who has `waited`. Returns whether it is done.
    pub fn close_to_fence(&mut self, node: Node, shard: Shard, time: u64, waited: Micros) -> bool {
        self.is_awake(node)
            && self.call(node, |host, now| {
                host.close_to_fence(now, shard, time, now - std::time::Duration::from_micros(waited))
            }) == Some(true)
    }

    pub(super) fn close_at_random(&mut self) {
        for node in self.awake().iter().filter(|_| self.now() < self.setup.closes_until).collect::<Vec<_>>() {
            if self.random.u8(..if self.setup.closes_often { 8 } else { 24 }) == 0 {
                let shard = Shard(self.random.u16(..self.setup.settings.shards));
                // Its wall clock may show anything.
                let time = self.now() + self.random.u64(1..SECOND);
                let is_idle = !self.setup.closes_often && self.random.bool();
                self.begin_any_close(node, shard, time, is_idle);
            }
        }
    }

    pub(super) fn pursue_close(&mut self, node: Node, mut close: Close) {
        let Close { shard, time, began, is_readable, is_idle } = close;
        if !is_readable
            && self.call(node, |host, now| host.close_to_fence(now, shard, time, began)) == Some(true)
        {
            close.is_readable = true;
            self.read_some_at(node, shard, time);
        }
        let step = if is_idle { Host::close_idly } else { Host::close };
        match self.call(node, |host, now| (step(host, now, shard, time, began), now.since(began))) {
            (Some(true), _) => self.note_closed(node, shard, time),
            (Some(false), waited) if waited.as_secs() < 5 => {
                self.schedule(node, 5 * MILLIS, Local::Close(close))
            }
            _ => {}
        }
    }

    /// A read of the whole shard would now wait for the slots that the host lists, and for no others.
    fn note_closed(&mut self, node: Node, shard: Shard, time: u64) {
        self.note(format_args!("{node} has closed {time}"));
        self.count("run: a time was closed");
        let lagging =
            self.process(node).host.lagging(&[shard], &Footprint::Everything, 2 * usize::from(GROUPS));
        let Some(lagging) = lagging else { return };
        let shards = self.setup.settings.shards;
        for group in (0..GROUPS).map(names::group).filter(|it| it.shard(shards) == shard) {
            let last = match lagging.get(&group) {
                None => self.machines[node.index()].drive.visible.applied(group),
                Some(&Lag::Until(slot)) => slot,
                Some(_) => continue,
            };
            self.oracle.closed(group, Closed { node, time, last });
        }
    }

    fn read_some_at(&mut self, node: Node, shard: Shard, time: u64) {
        let shards = self.setup.settings.shards;
        for group in (0..GROUPS).map(names::group).filter(|it| it.shard(shards) == shard) {
            if self.now() < self.setup.closes_until
                && (self.oracle.leaders.contains_key(&group) || group == names::group(0))
                && self.random.u8(..4) == 0
            {
                let ask = Ask::Read(Keys::ALL, Freshness::Closed(time));
                self.request(Request { node, group, ask });
            }
        }
    }
}
