//! Slots that are decided, and that no peer can send: whoever applied them has a damaged copy and a trimmed log, or is away.
//!
//! Other replicas may still have the entries among their votes. A vote alone proves nothing, since another entry may have
//! been chosen at a higher ballot by replicas that are gone. But a damaged copy still knows the digest of its log, and
//! votes that lead to that digest are the chosen entries.
//!
//! If that fails too, the group is *stranded* at this replica. It is not served here, and goes on asking its peers, but it
//! holds up neither a recovery nor the catching up of other groups.

use std::collections::BTreeMap;

use super::Group;
use crate::context::Cx;
use crate::job::Work;
use crate::report::Event;
use crate::rules::Rule;
use crate::{Ballot, Entry, Landmark, LogDigest, NodeId, PromisedVote, RegionSet, Slot, Vote};

/// What is known about the decided slots that this replica lacks.
#[derive(Clone, Debug)]
pub(super) struct Missing {
    /// The first digest beyond the released slots that a peer has told of.
    nearest: LogDigest,
    /// The last of those slots.
    furthest: Landmark,
    /// For each of those slots, the vote of the highest ballot that a peer's promise has reported.
    votes: BTreeMap<Slot, (Ballot, Entry)>,
    /// The peers in good standing that have had nothing to send since the last progress.
    asked_in_vain: RegionSet,
    /// The regions that peers have found to have nothing to send. No link leads to another node of this region, so
    /// this is how a replica that moves in hears about its predecessor's copy.
    futile: RegionSet,
    /// The replicas that could be heard at the last fetch in vain.
    reachable: RegionSet,
}

impl Missing {
    /// Forgets what no longer holds once the log has been released up to that slot. Returns whether any slot is
    /// still missing.
    pub fn outlasts(&mut self, released: Slot) -> bool {
        if self.nearest.slot <= released {
            self.nearest = self.furthest.digest();
        }
        self.votes = self.votes.split_off(&released.next());
        (self.asked_in_vain, self.futile) = Default::default();
        self.furthest.head.applied > released
    }

    /// Keeps the votes of a peer's promise that may be on missing slots.
    pub fn collect(&mut self, votes: &[PromisedVote]) {
        for PromisedVote { slot, ballot, entry } in
            votes.iter().filter(|vote| vote.slot <= self.furthest.head.applied)
        {
            let is_higher = self.votes.get(slot).is_none_or(|(known, _)| known < ballot);
            if let Some(entry) = entry.as_ref().filter(|_| is_higher) {
                self.votes.insert(*slot, (*ballot, entry.clone()));
            }
        }
    }
}

impl Group {
    /// Takes note of slots that are decided, and of the regions that cannot send them.
    pub(super) fn hear_missing(&mut self, nearest: LogDigest, furthest: Landmark, futile: RegionSet) {
        let released = self.learner.released.applied;
        if furthest.head.applied <= released {
            return;
        }
        self.learner.learn_of(furthest.head.applied);
        let is_within = released < nearest.slot && nearest.slot <= furthest.head.applied;
        let nearest = if is_within { nearest } else { furthest.digest() };
        let missing = self.catch_up.missing.get_or_insert_with(|| {
            let (votes, asked_in_vain, futile, reachable) = Default::default();
            Box::new(Missing { nearest, furthest, votes, asked_in_vain, futile, reachable })
        });
        missing.nearest = missing.nearest.min(nearest);
        if furthest.head.applied > missing.furthest.head.applied {
            missing.furthest = furthest;
        }
        missing.futile = futile.iter().fold(missing.futile, RegionSet::with);
    }

    /// A peer has had nothing to send. If slots are missing, the votes that are known are checked against the log's
    /// digest. Scripts: damage/votes_that_lead_to_the_digest_of_the_log_are_applied, damage/votes_that_lost_are_not_applied
    pub(super) fn try_votes(&mut self, cx: &mut Cx, peer: NodeId) {
        if let Some(decided) = self.state.acceptor.decided {
            self.hear_missing(decided.digest(), decided, RegionSet::NONE);
        }
        let (after, is_applied) = (self.applied(), self.applied() == self.learner.released.applied);
        let Some(missing) = self.catch_up.missing.as_mut() else { return };
        if cx.replica.peer(peer.region) == Some(peer) {
            missing.asked_in_vain = missing.asked_in_vain.with(peer.region);
        }
        // It is a campaign that brings the peers' votes, so one that has returned is worth another soon.
        if std::mem::replace(&mut missing.reachable, cx.reachable()) != cx.reachable() {
            self.proposer.attempts = 0;
        }
        let own = self.learner.own_votes().into_iter();
        let own: BTreeMap<_, _> = own.map(|Vote { slot, ballot, entry }| (slot, (ballot, entry))).collect();
        let likeliest = |slot| {
            let votes = own.get(&slot).into_iter().chain(missing.votes.get(&slot));
            votes.max_by_key(|(ballot, _)| ballot).map(|(_, entry)| entry.clone())
        };
        let entries: Option<Vec<Entry>> =
            (after.0 + 1..=missing.nearest.slot.0).map(Slot).map(likeliest).collect();
        if let Some(entries) = entries.filter(|_| is_applied) {
            cx.env.start(Work::Prove { group: self.id, after, entries, hash: missing.nearest.hash });
        }
    }

    /// The peers in good standing that have had nothing beyond this replica's state, while it lacks decided slots.
    pub fn asked_in_vain(&self) -> RegionSet {
        self.catch_up.missing.as_ref().map_or(RegionSet::NONE, |missing| missing.asked_in_vain)
    }

    /// Whether this replica has nothing of a group of which a peer has been unable to send decided slots.
    pub fn lacks_everything(&self) -> bool {
        self.applied() == Slot(0)
            && (self.catch_up.missing.is_some() || self.state.acceptor.decided.is_some())
    }

    /// Takes a stranded group out of the backlog. A replica that is recovering may have voted in the missing slots, so
    /// it first records that they are decided. No leader can then fill them with anything else on its word.
    /// Scripts: damage/a_lost_group_holds_up_no_recovery, damage/a_move_keeps_the_last_readable_copy
    pub(super) fn review_stranding(&mut self, cx: &mut Cx) {
        if self.state.acceptor.decided.take_if(|it| it.head.applied <= self.state.head.applied).is_some() {
            // The head stands in for the votes again, and reaches the disk before this does.
            cx.replica.left_behind.remove(&self.id);
            self.save_acceptor_state(cx);
        }
        // Script: damage/a_lost_group_keeps_no_other_from_catching_up
        if self.catch_up.has_asked_in_vain(cx) && cx.env.backlog.admitted.contains_key(&self.id) {
            cx.env.backlog.in_vain.insert(self.id);
        } else {
            cx.env.backlog.in_vain.remove(&self.id);
        }
        let Some(missing) = self.catch_up.missing.as_ref().filter(|_| self.catch_up.is_stranded(cx)) else {
            cx.env.backlog.stranded.remove(&self.id);
            // A repair that finds no state far enough on holds its entries back, so it would keep its place for ever too.
            if self.catch_up.is_repair_in_vain(cx) && cx.replica.is_good() {
                cx.env.backlog.note_applied(self.id, self.learner.heard);
            }
            return;
        };
        let (furthest, futile) = (missing.furthest, missing.futile);
        cx.env.backlog.stranded.insert(self.id);
        let Some(&goal) = cx.env.backlog.admitted.get(&self.id) else { return };
        if cx.replica.has_fenced() {
            if furthest.head.applied > self.decided().applied && !Rule::MissingSlotsStayDecided.is_off() {
                cx.env.count(Event::LeftMissing);
                self.state.acceptor.decided = Some(furthest);
                cx.replica.left_behind.insert(self.id);
                self.state.acceptor.highest = self.state.acceptor.highest.max(furthest.head.applied);
                self.save_acceptor_state(cx);
            }
            cx.env.backlog.note_applied(self.id, furthest.head.applied);
        } else if futile.contains(cx.region())
            || !cx.replica.is_about_to_displace(cx.env.me)
            || Rule::MoveKeepsTheLastCopy.is_off()
        {
            // A recovery relies on nothing that it has done before it has fenced, and lists the group again.
            cx.env.backlog.note_applied(self.id, goal);
        }
    }
}
