//! The other seats' streams. Live votes resume at once after a gap, and a summary fills it.

use super::Replica;
use super::pull::Pull;
use crate::context::Env;
use crate::link::Link;
use crate::report::Event;
use crate::rules::Rule;
use crate::{Cursor, GroupId, Incarnation, MAJORITY, NodeId, REGIONS, RegionId, Scope, Slot};

/// What this seat has heard from one other.
#[derive(Clone, Debug, Default)]
pub(super) struct Stream {
    source: Option<Source>,
    /// Every vote up to here is applied, marked, or known to a group in memory.
    cursor: Option<Cursor>,
    /// The shard's epoch in which the source came.
    epoch: u64,
    /// The summary of what was missed, until all of it is here.
    pub gap: Option<Pull>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Source {
    node: NodeId,
    incarnation: Incarnation,
    life: u64,
}

/// Cursors that may be saved once these groups have applied these slots.
#[derive(Clone, Debug)]
pub(super) struct Checkpoint {
    cursors: [Option<Cursor>; REGIONS],
    goals: Vec<(GroupId, Slot)>,
}

impl Stream {
    pub fn resuming(cursor: Option<Cursor>) -> Stream {
        Stream { cursor, ..Stream::default() }
    }

    pub fn peer(&self) -> Option<NodeId> {
        self.source.map(|source| source.node)
    }

    fn advance_cursor(&mut self, env: &Env) {
        if let (Some(source), None) = (self.source, &self.gap)
            && let Some(seq) = env.links.get(source.node).and_then(Link::position)
        {
            self.cursor = Some(Cursor { incarnation: source.incarnation, seq });
        }
    }

    fn switch(&mut self, env: &Env, source: Option<Source>) {
        self.advance_cursor(env);
        self.source = source;
        self.gap = source.map(|source| {
            let usable = |cursor: &Cursor| {
                cursor.incarnation == source.incarnation || Rule::NewStreamFromTheStart.is_off()
            };
            let since = self.cursor.filter(usable).map(|cursor| cursor.seq);
            Pull::new(source.node, source.life, Scope::Summary { since })
        });
    }
}

impl Replica {
    /// Decides, from the claims and the table, whose stream counts for each seat.
    pub(super) fn choose_peers(&mut self, env: &Env) {
        for seat in env.me.region.others() {
            let mut claims = self.claims.iter().filter(|(node, _)| node.region == seat && self.is_good());
            let source =
                claims.find(|(node, claim)| self.is_good_peer(**node, claim)).map(|(&node, claim)| Source {
                    node,
                    incarnation: claim.table[seat.index()]
                        .map(|holder| holder.incarnation)
                        .unwrap_or_default(),
                    life: claim.life,
                });
            if self.streams[seat.index()].source != source {
                self.streams[seat.index()].switch(env, source);
                self.epoch += 1;
                self.streams[seat.index()].epoch = self.epoch;
            }
        }
    }

    pub fn has_come_since(&self, seat: RegionId, epoch: u64) -> bool {
        self.streams[seat.index()].epoch > epoch
    }

    /// The peers of whom this seat knows every vote, up to their newest message.
    pub fn gapless(&self) -> impl Iterator<Item = NodeId> + '_ {
        self.streams
            .iter()
            .filter(|stream| stream.gap.is_none() || Rule::NoGap.is_off())
            .filter_map(Stream::peer)
    }

    /// Every chosen slot has a vote from one of any three seats: this one and two such peers.
    fn has_gapless_majority(&self, env: &Env, counts: impl Fn(&Link) -> bool) -> bool {
        self.gapless().filter_map(|peer| env.links.get(peer)).filter(|link| counts(link)).count() + 1
            >= MAJORITY
    }

    /// Whether a barrier could pass now.
    pub fn can_read(&self, env: &Env) -> bool {
        self.has_gapless_majority(env, |_| true)
    }

    /// Whether it has a majority again, and does not know yet what it has missed.
    pub fn awaits_summaries(&self, env: &Env) -> bool {
        !self.can_read(env) && self.peers().count() + 1 >= MAJORITY
    }

    /// Whether this seat knows of every slot that was chosen before that round of pings was sent.
    pub fn has_passed(&self, env: &Env, round: u64) -> bool {
        self.has_gapless_majority(env, |link| link.has_answered(round))
    }

    /// Whether it knows of every released slot in the groups that it is a reader of.
    pub fn is_leased(&self, env: &Env) -> bool {
        self.has_gapless_majority(env, |link| link.lease.is_held(env.now))
    }

    /// Marks are not on the disk, so a cursor is saved only when all that it has passed is applied.
    /// `unsettled` is what the groups in memory have heard of and not applied.
    pub fn save_cursors(
        &mut self,
        env: &mut Env,
        unsettled: Vec<(GroupId, Slot)>,
        has_applied: impl Fn(GroupId, Slot) -> bool,
    ) {
        let careless = Rule::CursorPassesOnlyApplied.is_off();
        let reached = |checkpoint: &mut Checkpoint| {
            careless || checkpoint.goals.iter().all(|&(group, slot)| has_applied(group, slot))
        };
        if let Some(checkpoint) = self.checkpoint.take_if(reached) {
            self.saved_cursors = checkpoint.cursors;
            env.writer.write_lazily(self.record());
            env.count(Event::CursorSaved);
        }
        if self.checkpoint.is_none() && self.is_good() && (self.marks.is_empty() || careless) {
            self.streams.iter_mut().for_each(|stream| stream.advance_cursor(env));
            let cursors = std::array::from_fn(|seat| self.streams[seat].cursor);
            // Saving cursors moves this node's own position, so peers would keep each other busy for ever.
            if cursors != self.saved_cursors && std::mem::take(&mut self.heard_news) {
                self.checkpoint = Some(Checkpoint { cursors, goals: unsettled });
            }
        }
    }
}
