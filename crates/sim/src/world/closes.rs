//! Closes times, and checks that a closed time gains no write.

use quorate_protocol::{Footprint, Freshness, Host, Instant, Lag, Shard};

use super::{Ask, Local, MILLIS, Micros, Request, SECOND, World};
use crate::names::{self, Node};
use crate::oracle::Closed;
use crate::rows::Keys;

/// No run uses more groups than this.
const GROUPS: u8 = 8;
/// No node's date gets this far in any run.
const FAR_AHEAD: u64 = 1_000_000_000_000;

/// A node's search for a bound on a shard's floors.
#[derive(Clone, Copy)]
pub struct Survey {
    shard: Shard,
    began: Instant,
    /// The highest floor that any replica had then, of those that no date explains.
    highest: u64,
}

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
                // Its wall clock may show anything. Floors that follow the date close the recent past unasked.
                let time = match self.random.u64(1..SECOND) {
                    lead if self.setup.closes_early => self.now() + lead + FAR_AHEAD,
                    lag if self.setup.closes_the_past => self.now().saturating_sub(lag / 5) + 1,
                    lead => self.now() + lead,
                };
                let is_idle = !self.setup.closes_often && self.random.bool();
                if self.setup.closes_early
                    && let Some(survey) = self.survey(node, shard)
                {
                    self.pursue_survey(node, survey);
                }
                self.begin_any_close(node, shard, time, is_idle);
            }
        }
    }

    /// Begins a search for a bound, if the node is awake.
    pub fn survey(&mut self, node: Node, shard: Shard) -> Option<Survey> {
        let floors = self.nodes.iter().filter_map(|it| Some(self.host(it)?.floor(shard)));
        let highest = floors.filter(|&floor| floor >= FAR_AHEAD).max().unwrap_or(0);
        self.is_awake(node).then(|| Survey { shard, began: self.call(node, |_, now| now), highest })
    }

    /// Takes one step of it, with the result of [`Host::bound_on_floors`], and checks the bound.
    pub fn look_for_bound(
        &mut self,
        node: Node,
        Survey { shard, began, highest }: Survey,
    ) -> Option<Option<u64>> {
        let found = self.call(node, |host, now| host.bound_on_floors(now, shard, began))?;
        let was_salvaged = self.host(node)?.replica(shard)?.salvage.is_some();
        if let Some(bound) = found.filter(|&bound| bound < highest && !was_salvaged) {
            panic!("reserve: {node} finds no floor above {bound}, although one was at {highest}");
        }
        Some(found)
    }

    pub(super) fn pursue_survey(&mut self, node: Node, survey: Survey) {
        match self.look_for_bound(node, survey) {
            Some(Some(_)) => self.count("run: floors were bounded"),
            Some(None) if self.call(node, |_, now| now.since(survey.began).as_secs() < 5) => {
                self.schedule(node, 5 * MILLIS, Local::Survey(survey))
            }
            _ => {}
        }
    }

    pub(super) fn pursue_close(&mut self, node: Node, mut close: Close) {
        let Close { shard, time, began, is_readable, is_idle } = close;
        let step = match is_idle {
            _ if self.setup.closes_single_groups => Host::close_to_fence,
            true => Host::close_idly,
            false => Host::close,
        };
        let outcome = self.call(node, |host, now| (step(host, now, shard, time, began), now.since(began)));
        if !is_readable
            && self.call(node, |host, now| host.close_to_fence(now, shard, time, began)) == Some(true)
        {
            close.is_readable = true;
            self.read_some_at(node, shard, time);
        }
        match outcome {
            (Some(true), _) if self.setup.closes_single_groups => {}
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
                && (self.random.u8(..4) == 0 || self.setup.closes_single_groups)
            {
                let ask = Ask::Read(Keys::ALL, Freshness::Closed(time));
                self.request(Request { node, group, ask });
            }
        }
    }
}
