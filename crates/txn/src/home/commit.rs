//! The commit at a node. It is the same for a gateway's step, for a direct caller's transaction, and for a commit without an id.

#![allow(async_fn_in_trait, reason = "no future leaves its thread")]

use std::cell::Cell;

use quorate_entity::{Commit, Committed, Fingerprint, Holder, Mutation, Outcome, ReadSet};
use quorate_protocol::{GroupId, Tenant, TxnId};

use crate::spanning::{self, Committer, Error, Failure, Plan};
use crate::{Fate, Open, Reads};

/// The node that commits one transaction.
pub trait Home: Committer {
    /// What its table holds for an open transaction.
    type Held;

    /// The transaction's id, the stamp with which it began, and its project.
    fn name(&self) -> (TxnId, u64, Tenant);

    /// The hidden group that decides a direct caller's transaction if that has used no group. Other callers have none.
    fn fence(&self) -> Option<GroupId>;

    /// Is told what is known of the transaction whenever that changes, since the commit may be dropped at any of its waits.
    fn note(&self, fate: Fate);

    /// Lets go of the snapshot of a transaction that takes no locks. If a log is to check what it has `observed`, this fails
    /// unless those reads came from a sound copy, and may still hold.
    async fn end_reads(
        &self,
        open: &Open<Self::Held>,
        written: Option<GroupId>,
        observed: Option<&ReadSet>,
    ) -> Result<(), Error<Self>>;

    /// Does the same for a transaction over several groups, and all else that may fail or wait before any group is locked.
    async fn get_ready(
        &self,
        open: Option<&mut Open<Self::Held>>,
        plan: &Plan,
        reads: &Reads,
    ) -> Result<(), Error<Self>>;

    /// Has one group's log decide a whole transaction, whose reads take about so many bytes. It waits for that group's locks.
    async fn send_whole(
        &self,
        group: GroupId,
        commit: Commit,
        read_bytes: usize,
    ) -> Result<Outcome, Failure<Error<Self>>>;

    /// Has [`spanning::finish`] run in the background.
    fn finish_later(&self, holder: Holder, others: Vec<GroupId>, known: Option<Option<u64>>);

    /// Has the letters delivered that a group has sent up to this version.
    fn deliver_later(&self, sender: GroupId, version: u64);
}

/// The mutations of a commit that applies as a whole.
pub enum Writes {
    /// All are in this group, which can check all that the transaction has read. Or there are none.
    One(Option<GroupId>, Vec<Mutation>),
    /// The transaction spans groups.
    Across(Plan),
}

impl Writes {
    /// The group of the first mutation.
    pub fn first_group(&self) -> Option<GroupId> {
        match self {
            Writes::One(group, _) => *group,
            Writes::Across(plan) => Some(plan.first),
        }
    }

    /// That of all the mutations.
    pub fn fingerprint(&self) -> Fingerprint {
        match self {
            Writes::One(_, mutations) => Fingerprint::of(mutations),
            Writes::Across(plan) => plan.fingerprint,
        }
    }
}

/// Has the logs decide a transaction. If it has been `open` at this home, it must have been [sealed](crate::Table::seal).
/// Without mutations it must have read a group, or have a fence.
pub async fn commit<H: Home>(
    home: &H,
    mut open: Option<Open<H::Held>>,
    writes: Writes,
) -> Result<Outcome, Failure<Error<H>>> {
    let ended = match writes {
        Writes::One(written, mutations) => in_one_group(home, open.as_mut(), written, mutations).await,
        Writes::Across(plan) => Box::pin(across(home, open.as_mut(), plan)).await,
    };
    home.note(match &ended {
        Ok(outcome) => Fate::of(outcome),
        Err(failure) if failure.may_commit => Fate::Unknown,
        Err(_) => Fate::Nothing,
    });
    ended
}

async fn in_one_group<H: Home>(
    home: &H,
    open: Option<&mut Open<H::Held>>,
    written: Option<GroupId>,
    mutations: Vec<Mutation>,
) -> Result<Outcome, Failure<Error<H>>> {
    let (mut group, mut observed) = (written, ReadSet::default());
    if let Some(open) = open {
        // Reads of one current state need no check, unless something is written because of them.
        let to_check = Some(open.take_observed()).filter(|it| written.is_some() || it.is_provisional());
        home.end_reads(open, written, to_check.as_ref()).await.map_err(Failure::unsent)?;
        // A gateway itself decides how a transaction without mutations ends. For a direct caller, a log must.
        if written.is_none() && open.is_checked() && home.fence().is_none() {
            let now = home.stamp().await.map_err(Failure::unsent)?.version();
            return Ok(Outcome::Committed(Committed::new(now, Fingerprint::of(&[]))));
        }
        (group, observed) = (written.or(open.group), to_check.unwrap_or_default());
    }
    if let Some(group) = group
        && !home.lead_to(group).await.map_err(Failure::unsent)?
    {
        return Ok(Outcome::Cancelled);
    }
    let Some(group) = group.or_else(|| home.fence()) else { return Ok(Outcome::Cancelled) };
    let now = home.stamp().await.map_err(Failure::unsent)?.version();
    let ((id, begun, _), read_bytes) = (home.name(), observed.size());
    let commit = Commit::new(id, begun, now, observed, mutations);
    let sends = commit.sends();
    home.note(Fate::Unknown);
    let outcome = home.send_whole(group, commit, read_bytes).await?;
    outcome.version().filter(|_| sends).inspect(|&version| home.deliver_later(group, version));
    Ok(outcome)
}

async fn across<H: Home>(
    home: &H,
    mut open: Option<&mut Open<H::Held>>,
    mut plan: Plan,
) -> Result<Outcome, Failure<Error<H>>> {
    let reads = open.as_mut().map(|open| std::mem::take(&mut open.reads)).unwrap_or_default();
    home.get_ready(open, &plan, &reads).await.map_err(Failure::unsent)?;
    plan.spare_the_busiest(home, &reads).await;
    let (name, senders) = (home.name(), plan.senders());
    let holder = plan.holder(home, name);
    let finisher = Finisher { home, holder, others: plan.others(), known: Cell::new(None) };
    home.note(Fate::Unknown);
    let outcome = spanning::commit(home, (name.0, holder), plan, reads, &finisher.known).await?;
    if let Some(version) = outcome.version() {
        senders.into_iter().for_each(|sender| home.deliver_later(sender, version));
    }
    Ok(outcome)
}

/// Has a transaction finished when its commit ends, in whatever way.
struct Finisher<'a, H: Home> {
    home: &'a H,
    holder: Holder,
    others: Vec<GroupId>,
    known: Cell<Option<Option<u64>>>,
}

impl<H: Home> Drop for Finisher<'_, H> {
    fn drop(&mut self) {
        self.home.finish_later(self.holder, std::mem::take(&mut self.others), self.known.get());
    }
}
