//! A commit's participants, and which of them decides it.

use std::collections::BTreeMap;

use futures_util::future::join_all;
use quorate_entity::{Bustle, Fingerprint, Holder, Invalid, Mutation};
use quorate_protocol::rules::SpanRule;
use quorate_protocol::{GroupId, Tenant, TxnId};

use super::{Committer, check_width};
use crate::Reads;

/// A commit's mutations, by participant.
pub struct Plan {
    /// The group of the first mutation, which a gateway lists. Every copy of a commit has the same.
    pub first: GroupId,
    /// That of all the mutations.
    pub fingerprint: Fingerprint,
    /// The participant that decides the transaction.
    pub(super) primary: GroupId,
    /// Whether the primary takes a Finish, and so no lock.
    pub(super) finishes: bool,
    pub(super) parts: BTreeMap<GroupId, Part>,
}

/// Some mutations, and their places in the request.
type Part = (Vec<usize>, Vec<Mutation>);

impl Plan {
    /// There must be a mutation. The plan locks all that is written, and the first mutation's group decides.
    pub fn new(mutations: Vec<Mutation>) -> Plan {
        let (first, fingerprint) = (mutations[0].group, Fingerprint::of(&mutations));
        let mut parts = BTreeMap::<_, Part>::new();
        for (place, mutation) in mutations.into_iter().enumerate() {
            parts.entry(mutation.group).or_default().extend([(place, mutation)]);
        }
        Plan { first, fingerprint, primary: first, finishes: false, parts }
    }

    /// Has the busiest written group decide without a lock, if all else that the transaction has read can be locked instead.
    /// No lock covers a query without an ancestor, or a group's version.
    pub(crate) async fn spare_the_busiest(&mut self, home: &impl Committer, reads: &Reads) {
        if !home.may_finish() || !reads.watches.is_empty() || !reads.claimed_versions.is_empty() {
            return;
        }
        let look_at = async |groups: &[GroupId]| join_all(groups.iter().map(|&it| home.bustle(it))).await;
        let written = Vec::from_iter(self.parts.keys().copied());
        let ranked = look_at(&written).await.into_iter().zip(written);
        let rank = |&(bustle, group): &(Bustle, GroupId)| {
            (Some(bustle).filter(|&it| it >= Bustle::BUSY), group == self.first)
        };
        let (bustle, busiest) = ranked.max_by_key(rank).expect("there is a mutation");

        // A check holds nobody up. So it gives way to a lock only if that spares a group in demand at the cost of quiet ones.
        let only_read = reads.groups.iter().map(|seen| seen.group).filter(|it| !self.parts.contains_key(it));
        let only_read = Vec::from_iter(only_read);
        if only_read.is_empty()
            || (bustle > Bustle::BUSY && look_at(&only_read).await.into_iter().all(|it| it < Bustle::BUSY))
        {
            (self.primary, self.finishes) = (busiest, true);
            let locked = only_read.into_iter().filter(|_| SpanRule::ReadGroupsAreLocked.holds());
            self.parts.extend(locked.map(|group| (group, Part::default())));
        }
    }

    /// Whether the group that a gateway has listed must refer the transaction to its primary.
    pub(super) fn needs_referral(&self, home: &impl Committer) -> bool {
        self.primary != self.first && home.is_listed()
    }

    /// How the participants know the transaction with this id, this beginning and this project.
    pub(crate) fn holder(&self, home: &impl Committer, (id, begun, tenant): (TxnId, u64, Tenant)) -> Holder {
        let txn = if self.needs_referral(home) { super::settle::id_in(self.primary, id) } else { id };
        Holder { txn, begun, primary: self.primary, tenant }
    }

    /// The participants but for the primary.
    pub fn others(&self) -> Vec<GroupId> {
        self.parts.keys().copied().filter(|&group| group != self.primary).collect()
    }

    /// The participants that send letters.
    pub fn senders(&self) -> Vec<GroupId> {
        let sending = self.parts.iter().filter(|(_, (_, mutations))| mutations.iter().any(Mutation::sends));
        sending.map(|(&group, _)| group).collect()
    }

    /// Fails if it takes a transaction with these reads to too many groups.
    pub fn check_width(&self, reads: &Reads) -> Result<(), Invalid> {
        check_width(
            self.parts.len() + reads.groups.iter().filter(|it| !self.parts.contains_key(&it.group)).count(),
        )
    }
}
