//! Machines whose clocks stand still while they are paused, and how much less the checks demand of them.
//!
//! Until such a node has heard a peer, it may put the writes that it is given in any order.
//! If it has been told to trust its own clock, which is not the default, its unstamped reads may be as old as the pause.
//! All else must hold, with [`UNNOTICED`] added to the deadlines.

use std::collections::BTreeMap;
use std::time::Duration;

use quorate_protocol::{ClockName, GroupId, ReadStamp, Slot};

use super::time::Clock;
use super::{MILLIS, Micros, SECOND, World};
use crate::names::{Node, Nodes};

/// What a node may fail to notice: the protocol's tolerance, the round trip of a healthy link, the time between two
/// pings, and the drift in a write's life.
const UNNOTICED: Micros = (250 + 350 + 150 + 250) * MILLIS;
/// By this long after a pause, every lease and deadline from before it has run out on the node's own clock.
const HARMLESS_AFTER: Micros = 6 * SECOND;

/// The last pause of one process in which its clock stood still.
pub struct Standstill {
    began: Micros,
    ended: Option<Micros>,
    is_noticed: bool,
    clock_before: Clock,
    /// Where each log ended when it began.
    ends: BTreeMap<GroupId, Slot>,
    /// The clocks that the node had just read.
    known: Vec<(Node, ClockName)>,
}

impl World {
    fn standstill(&self, node: Node) -> Option<&Standstill> {
        self.machines[node.index()].process.as_ref()?.standstill.as_ref()
    }

    fn unnoticed_standstill(&self, node: Node) -> Option<&Standstill> {
        let matters = |ended: Micros| self.now() < ended + HARMLESS_AFTER;
        self.standstill(node).filter(|it| !it.is_noticed && it.ended.is_none_or(matters))
    }

    pub(super) fn has_lost_time_unawares(&self, node: Node) -> bool {
        self.standstill(node).is_some_and(|it| !it.is_noticed)
    }

    /// A clock that stands still cannot show that another does.
    pub(super) fn may_freeze(&self, node: Node) -> bool {
        self.is_awake(node) && Nodes::ALL.iter().all(|node| self.unnoticed_standstill(node).is_none())
    }

    pub(super) fn freeze(&mut self, node: Node) {
        let links = self.report(node).into_iter().flat_map(|report| report.links);
        let peers = links.filter(|link| link.healthy).map(|link| Node::from(link.peer));
        // A link may still seem healthy although the peer has been rebooted since.
        let clocks = self.process(node).peer_clocks.clone();
        let standstill = Standstill {
            began: self.now(),
            ended: None,
            is_noticed: false,
            known: peers.filter_map(|peer| Some((peer, *clocks.get(&peer)?))).collect(),
            clock_before: self.machine(node).clock,
            ends: self.oracle.logs.iter().map(|(&group, log)| (group, log.end())).collect(),
        };
        self.oracle.slack = self.oracle.slack.max(UNNOTICED);
        let process = self.process(node);
        (process.paused, process.standstill) = (true, Some(standstill));
    }

    /// Takes the pause out of the clock of a node that is being resumed, if that was frozen.
    pub(super) fn thaw(&mut self, node: Node) {
        let now = self.now();
        if let Some(standstill) = self.process(node).standstill.as_mut().filter(|it| it.ended.is_none()) {
            standstill.ended = Some(now);
            let reading = standstill.clock_before.read(standstill.began);
            self.machine(node).clock.set(now, reading);
        }
    }

    pub(super) fn notice_standstill(&mut self, node: Node) {
        self.process(node).standstill.iter_mut().for_each(|it| it.is_noticed = true);
    }

    /// A peer whose clock the node has not read before cannot show the pause, so deadlines may be late by all of it.
    pub(super) fn hear_after_standstill(&mut self, node: Node, peer: Node) {
        let clock = (peer, self.machines[peer.index()].clock.name);
        if let Some(standstill) = self.unnoticed_standstill(node).filter(|it| !it.known.contains(&clock)) {
            self.oracle.slack = self.oracle.slack.max(self.now() - standstill.began + UNNOTICED);
        }
    }

    /// The stamp of a read that begins now.
    pub(super) fn stamp(&self, node: Node) -> ReadStamp {
        if self.setup.stamp_age == 0 {
            return ReadStamp::NONE;
        }
        let asked = self.now().saturating_sub(self.setup.stamp_age);
        let reading = match self.standstill(node).filter(|it| it.ended > Some(asked)) {
            Some(standstill) => standstill.clock_before.read(asked.min(standstill.began)),
            None => self.machines[node.index()].clock.read(asked),
        };
        ReadStamp { reading, elapsed: Duration::from_micros(self.setup.stamp_age) }
    }

    /// When such a request that the node is given now counts as sent, and where the group's log ended then.
    pub(super) fn as_of(&self, node: Node, group: GroupId) -> (Micros, Slot) {
        match self.unnoticed_standstill(node) {
            Some(standstill) => (standstill.began, standstill.ends.get(&group).copied().unwrap_or_default()),
            None => (self.now(), self.oracle.end(group)),
        }
    }
}
