//! The other replicas' streams. Live votes resume at once after a gap, and a summary fills it.

use super::Replica;
use super::pull::Pull;
use crate::context::Env;
use crate::link::Link;
use crate::report::Event;
use crate::rules::Rule;
use crate::{
    Cursor, GroupId, Holder, Incarnation, Instant, NodeId, PerRegion, ReadStamp, RegionId, Scope, Slot,
    prefetch,
};

/// What this replica has heard from one peer.
#[derive(Clone, Debug, Default)]
pub(super) struct Stream {
    source: Option<Source>,
    /// Every vote up to here is applied, marked, or known to a group in memory.
    pub cursor: Option<Cursor>,
    /// The replica's epoch in which this source began.
    epoch: u64,
    /// When it began, or when the last one ended.
    pub since: Instant,
    /// The summary of what was missed, until all of it is here.
    pub gap: Option<Pull>,
    /// What [`Stream::votes_known_until`] said when the source last changed.
    known_earlier: Option<(Incarnation, Instant)>,
    /// The floors that this source has last told of.
    pub floors: crate::Floors,
    /// The time of the last census that it has told of.
    pub census: u64,
    /// What it has last told of its reserve.
    pub bound: Option<super::reserve::Bound>,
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
    cursors: PerRegion<Option<Cursor>>,
    goals: Vec<(GroupId, Slot)>,
    /// The goals include every slot that was chosen before this time.
    known_until: Option<Instant>,
}

impl Stream {
    pub fn resuming(cursor: Option<Cursor>) -> Stream {
        Stream { cursor, ..Stream::default() }
    }

    pub fn peer(&self) -> Option<NodeId> {
        self.source.map(|source| source.node)
    }

    pub fn is_gapless(&self) -> bool {
        self.gap.is_none() || Rule::NoGap.is_off()
    }

    /// The peer, once it has answered a ping that followed this replica's claim. It then counts no earlier holder of this replica.
    pub fn answering_holder(&self, env: &Env) -> Option<Holder> {
        let Source { node, incarnation, .. } = self.source?;
        (env.links.get(node)?.heard_until()? > self.since).then_some(Holder { incarnation, node })
    }

    /// The incarnation that was last heard without a gap, and the time before which all its votes are known.
    pub fn votes_known_until(&self, env: &Env) -> Option<(Incarnation, Instant)> {
        let source = self.source.filter(|_| self.is_gapless());
        let known = source.and_then(|it| Some((it.incarnation, env.links.get(it.node)?.votes_sent_until()?)));
        known.or(self.known_earlier)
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
        (self.known_earlier, self.since) = (self.votes_known_until(env), env.now);
        (self.source, self.floors, self.census, self.bound) = (source, Default::default(), 0, None);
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
    /// [Prefetches](prefetch) what every message about a group from that region looks at.
    pub fn prefetch_for(&self, region: RegionId) {
        self.streams.get(region.index()).into_iter().for_each(|stream| prefetch(&stream.source));
        prefetch(&self.status);
        prefetch(&self.marks);
        prefetch(&self.marked_promises);
        prefetch(&self.barriers);
    }

    /// Decides, from the claims and the table, whose stream counts for each region.
    pub(super) fn choose_peers(&mut self, env: &Env) {
        self.remember_allowances(env);
        for region in env.quorum().others(env.me.region) {
            let mut claims = self.claims.iter().filter(|(node, _)| node.region == region && self.is_good());
            let source =
                claims.find(|(node, claim)| self.is_good_peer(**node, claim)).map(|(&node, claim)| Source {
                    node,
                    incarnation: claim.table[region.index()]
                        .map(|holder| holder.incarnation)
                        .unwrap_or_default(),
                    life: claim.life,
                });
            if self.streams[region.index()].source != source {
                self.streams[region.index()].switch(env, source);
                self.epoch += 1;
                self.streams[region.index()].epoch = self.epoch;
            }
        }
    }

    /// Pulls a summary from every peer again. One that heard of a salvage first may have dropped this replica for a claim
    /// from before it, and sent it no votes for a while. Script: recovery/a_claim_that_crosses_a_salvage_leaves_a_gap
    pub(super) fn open_gaps(&mut self, env: &Env) {
        for stream in &mut self.streams {
            stream.switch(env, stream.source);
            stream.known_earlier = None;
        }
    }

    pub fn has_come_since(&self, region: RegionId, epoch: u64) -> bool {
        self.streams[region.index()].epoch > epoch
    }

    /// The peers whose streams have no gap: this replica knows of all their votes, up to their newest
    /// message.
    pub fn gapless(&self) -> impl Iterator<Item = NodeId> + '_ {
        self.streams.iter().filter(|stream| stream.is_gapless()).filter_map(Stream::peer)
    }

    /// Whether this replica makes a majority with peers that have no gap and whose links satisfy `counts`.
    /// Every chosen slot has a vote from some member of any majority.
    fn has_gapless_majority(&self, env: &Env, counts: impl Fn(&Link) -> bool) -> bool {
        let links = self.gapless().filter_map(|peer| env.links.get(peer));
        links.filter(|link| counts(link)).take(env.quorum().spare()).count() + 1 >= env.quorum().majority()
    }

    /// Whether a barrier could pass now.
    pub fn can_read(&self, env: &Env) -> bool {
        self.has_gapless_majority(env, |_| true)
    }

    /// Whether the replica has a majority again, and does not know yet what it has missed.
    pub fn awaits_summaries(&self, env: &Env) -> bool {
        !self.can_read(env) && self.has_peers_for_a_majority()
    }

    pub fn has_peers_for_a_majority(&self) -> bool {
        self.peers().count() + 1 >= self.table.quorum().majority()
    }

    /// Whether this replica knows of every slot that was chosen before that round of pings was sent.
    pub fn has_passed(&self, env: &Env, round: u64) -> bool {
        let has_answered = |peer: &NodeId| env.links.get(*peer).is_some_and(|link| link.has_answered(round));
        match env.quorum().spare().saturating_sub(self.gapless().filter(has_answered).count()) {
            0 => true,
            1 => self.vacant_peers().any(|peer| has_answered(&peer)),
            _ => false,
        }
    }

    /// Whether the replica holds a lease. It then knows of every released slot in the groups that have its
    /// region among their lease regions.
    pub fn is_leased(&self, env: &Env) -> bool {
        self.is_leased_for(env, ReadStamp::NONE)
    }

    /// Whether it holds a lease that a read with that stamp can rely on.
    pub fn is_leased_for(&self, env: &Env, stamp: ReadStamp) -> bool {
        self.has_gapless_majority(env, |link| link.lease.is_held(env.now, stamp))
    }

    /// Saves the cursors if they are ready, and makes the next ones ready. Marks are not on the disk, so a
    /// cursor is saved only when everything that it has passed is applied. `unsettled` is what the groups in
    /// memory have heard of and not applied.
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
            if self.marks.is_empty() && self.left_behind.is_empty() {
                self.level_until = self.level_until.max(checkpoint.known_until);
            }
            env.writer.write_lazily(self.record());
            env.count(Event::CursorSaved);
        }
        if self.checkpoint.is_none() && self.is_good() && (self.marks.is_empty() || careless) {
            self.streams.iter_mut().for_each(|stream| stream.advance_cursor(env));
            let cursors = env.quorum().each(|region| self.streams[region.index()].cursor);
            // Saving cursors moves this node's own position. Without the test for news, idle peers would keep
            // each other saving for ever.
            if cursors != self.saved_cursors && std::mem::take(&mut self.heard_news) {
                let known_until = self.chosen_slots_known_until(env);
                self.checkpoint = Some(Checkpoint { cursors, goals: unsettled, known_until });
            }
        }
    }
}
