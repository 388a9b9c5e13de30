//! Telling a disk that has been rolled back from one that has only lost power.
//!
//! A pong names a batch only once that is synced, so no power cut leaves a disk with fewer batches than a peer's cursor
//! covers. A replica that starts out of good standing keeps where its own stream ends, as the cursor of its own region.
//! Claims carry all cursors, and a disk whose stream ends before anybody's cursor counts as lost.
//! A quiet shard's cursors are seldom saved, so the node passes a proof on to all its replicas.

use super::Replica;
use crate::context::Env;
use crate::rules::Rule;
use crate::{Claim, Cursor, NodeId, RegionId, ReplicaRecord, ReplicaStatus, Seq};

impl ReplicaRecord {
    /// Notes the last batch that a start has found. Only the first start counts, because a replica that waits to recover
    /// writes batches too. Script: recovery/peers_have_seen_past_a_snapshot
    pub(crate) fn end_stream(&mut self, me: NodeId, seq: Seq) {
        if self.status == (ReplicaStatus::Recovering { blank: false })
            && let Some(holder) = self.served[me.region.index()].filter(|holder| holder.node == me)
        {
            self.cursors[me.region.index()].get_or_insert(Cursor { incarnation: holder.incarnation, seq });
        }
    }
}

impl Replica {
    /// Whether this replica or a peer has followed that region's stream beyond the `end` that its disk shows.
    fn has_seen_past(&self, region: RegionId, end: Option<Cursor>) -> bool {
        let Some(end) = end.filter(|_| !Rule::PeersProveARollback.is_off()) else { return false };
        let theirs = self.claims.values().map(|claim| claim.cursors[region.index()]);
        let mut cursors = theirs.chain([self.streams[region.index()].cursor]).flatten();
        cursors.any(|seen| seen.incarnation == end.incarnation && seen.seq > end.seq)
    }

    pub(super) fn is_rolled_back(&self, peer: NodeId, claim: &Claim) -> bool {
        self.has_seen_past(peer.region, claim.cursors[peer.region.index()])
    }

    /// Where this disk's own stream ends, until the replica has recovered.
    pub fn stream_end(&self, me: RegionId) -> Option<Cursor> {
        self.streams[me.index()].cursor
    }

    /// Whether the claims show that this disk has been rolled back.
    pub fn shows_rollback(&self, me: RegionId) -> bool {
        self.has_seen_past(me, self.stream_end(me))
    }

    pub(super) fn look_for_rollback(&mut self, env: &mut Env) {
        if self.shows_rollback(env.me.region) {
            self.count_as_rolled_back(env);
        }
    }

    /// Saves that this disk is lost, unless the replica has recovered since. The proof then outlasts the peers that gave it.
    pub fn count_as_rolled_back(&mut self, env: &mut Env) {
        let has_recovered = self.stream_end(env.me.region).is_none();
        if !self.has_lost_writes && !has_recovered {
            (self.has_lost_writes, self.has_been_doubled) = (true, true);
            self.recount_disks();
            self.save(env);
            self.announce(env);
        }
    }

    /// Forgets where the stream had ended, now that the disk has every vote again.
    pub(super) fn resume_stream(&mut self, me: RegionId) {
        (self.streams[me.index()].cursor, self.saved_cursors[me.index()]) = (None, None);
    }
}
