//! Coming back from an orderly reboot while regions are dark.
//!
//! A rebooted replica needs a majority of its peers in good standing, because its disk may be an older copy. Beside dark
//! regions it may have one fewer. So a replica that is stopped casts its last vote, saves a token, and gives the token to
//! the peers in reach. They are its *witnesses*. So many of them as make a majority with it are a *jury*: two with five
//! regions, and one with three.
//!
//! A disk with that token has every vote, unless the region has voted since. There are three ways to vote again, and each
//! passes a member of every jury:
//!
//! - An ordinary recovery records a new incarnation at a majority of the regions, its own not counted.
//! - A disk that has the token records one at a jury, for which that is the first since the farewell. A dark region is no
//!   witness, so any two juries meet.
//! - A disk that is known to be fresh goes on under its old incarnation, once too few witnesses for a jury have the token.
//!
//! The last is the price. A node that has only been restarted must now wait for those witnesses, which matters if they go
//! dark while it is down (bug 460). So there is a farewell only in two cases. Either the machine is going down, and the node
//! will have to wait for peers anyway. Or it is the second of five to be stopped beside one dark region, and both may reboot.
//! `sim/src/model/farewell.rs` checks these rules exhaustively.

use super::Replica;
use super::quorum::Counted;
use super::recovery::Recovery;
use crate::context::Env;
use crate::rules::Rule;
use crate::writer::AfterSync;
use crate::{
    Farewell, Holder, Lane, Message, NodeId, Quorum, RegionSet, ReplicaStatus, ShardMessage, Witnessed,
};

impl Replica {
    /// Scripts: recovery/two_orderly_reboots_beside_a_dark_region, recovery/an_announced_reboot_needs_only_a_bare_majority
    pub fn bid_farewell(&mut self, env: &mut Env, is_reboot: bool) {
        let has_resigned = |node: NodeId| env.links.get(node).is_some_and(|link| link.has_resigned);
        let peers = Vec::from_iter(self.peers().filter(|&peer| !has_resigned(peer)));
        let witnesses: RegionSet = peers.iter().map(|peer| peer.region).collect();
        let is_dark = |region| !self.holder(region).is_some_and(|it| has_resigned(it) || self.knows(it));
        let dark = env.quorum().others(env.me.region).filter(|&region| is_dark(region)).count();
        // Script: recovery/a_restart_needs_no_witness_of_a_single_stop
        let is_second_of_five = env.quorum() == Quorum::FIVE && peers.len() == 2 && dark == 1;
        let has_jury = peers.len() >= env.quorum().spare() && dark > 0;
        let is_of_use = self.is_good() && has_jury && (is_reboot || is_second_of_five);
        let Some(holder) = self.table[env.me.region.index()].filter(|_| is_of_use) else { return };

        let token = env.random.draw();
        self.farewell = Some(Farewell { token, holder, witnesses, is_fresh: true });
        self.life = env.random.draw();
        self.recovery = Some(Recovery::stopped(env));
        self.stand(env, ReplicaStatus::Recovering { blank: false }, None);
        for peer in peers {
            let farewell = Message::Shard(self.shard, ShardMessage::Farewell { token, holder });
            env.writer.after_sync(AfterSync::Send(Lane::Stream, peer, farewell));
        }
    }

    /// Whether each witness that is still linked holds the token.
    pub fn is_farewell_heard(&self, me: NodeId) -> bool {
        self.farewell.is_none_or(|farewell| {
            self.witnesses(farewell)
                .all(|peer| self.held_by(peer, me).is_some_and(|it| it.token == farewell.token))
        })
    }

    pub(super) fn witness(&mut self, env: &mut Env, peer: NodeId, token: u64, holder: Holder) {
        if self.is_good() && holder.node == peer && self.table[peer.region.index()] == Some(holder) {
            self.witnessed[peer.region.index()] = Some(Witnessed { token, successor: None });
            self.tell_claim(env, peer);
        }
    }

    pub(super) fn forget_farewell(&mut self, env: &mut Env, peer: NodeId) {
        if self.witnessed[peer.region.index()].take().is_some() {
            self.announce(env);
        }
    }

    /// The replica's farewell, unless its region has had another incarnation since.
    fn open_farewell(&self, me: NodeId) -> Option<Farewell> {
        self.farewell.filter(|it| Some(it.holder) == self.table[me.region.index()] && !self.has_lost_writes)
    }

    fn witnesses(&self, farewell: Farewell) -> impl Iterator<Item = NodeId> + '_ {
        self.good_claimants().filter(move |peer| farewell.witnesses.contains(peer.region))
    }

    fn held_by(&self, peer: NodeId, me: NodeId) -> Option<Witnessed> {
        self.claims.get(&peer)?.witnessed[me.region.index()]
    }

    /// Whether a peer holds this replica's token, and knows of no incarnation since that came before `drawn`.
    /// Script: recovery/a_farewell_proves_a_disk_only_once
    pub(super) fn bears_out(&self, peer: NodeId, me: NodeId, drawn: Option<Holder>) -> bool {
        self.held_by(peer, me).zip(self.farewell).is_some_and(|(held, farewell)| {
            held.token == farewell.token
                && (held.successor.is_none() || held.successor == drawn || Rule::FarewellCountsOnce.is_off())
        })
    }

    /// The witnesses that a disk which is not known to be fresh can recover from, if there are enough.
    pub(super) fn choose_witnesses(&self, env: &Env) -> Option<Vec<Counted>> {
        let is_usable = |peer: NodeId| self.bears_out(peer, env.me, None);
        let farewell =
            self.open_farewell(env.me).or(self.farewell.filter(|_| Rule::FarewellCountsOnce.is_off()));
        self.count_witnesses(env, farewell?, env.quorum().spare(), is_usable)
    }

    /// The witnesses that a fresh disk must take its farewell back from, if there are enough.
    /// Script: recovery/a_restart_takes_its_farewell_back
    pub(super) fn choose_to_take_back_from(&self, env: &Env) -> Option<Vec<Counted>> {
        let farewell = self.open_farewell(env.me).filter(|farewell| farewell.is_fresh)?;
        let needed = if Rule::FarewellIsTakenBack.is_off() {
            0
        } else {
            farewell.witnesses.count() + 1 - env.quorum().spare()
        };
        self.count_witnesses(env, farewell, needed, |_| true)
    }

    fn count_witnesses(
        &self,
        env: &Env,
        farewell: Farewell,
        needed: usize,
        is_usable: impl Fn(NodeId) -> bool,
    ) -> Option<Vec<Counted>> {
        let usable = self.witnesses(farewell).filter(|&peer| env.is_reachable(peer) && is_usable(peer));
        let counted = Vec::from_iter(usable.take(needed).map(|peer| Counted::new(peer, &self.claims[&peer])));
        (counted.len() == needed).then_some(counted)
    }
}
