//! Commits: of a transaction that was begun earlier, of one in a single call, and of none.

use std::collections::BTreeMap;

use futures_util::StreamExt;
use quorate_entity::pb::commit_request::{Mode, TransactionSelector};
use quorate_entity::{Commit, Committed, Mutation, Outcome, ReadSet, pb};
use quorate_node::{Error, Fare, uptime};
use quorate_protocol::{GroupId, Txn, TxnId};
use tonic::Status;

use super::lifecycle::{MAY_STILL_COMMIT, is_read_only};
use super::{Call, MAX_INLINE_WEIGHT, errors, fence, in_slices};
use crate::transaction::{Handle, Open, TxnStatus, unguessable};

const GROUPS_AT_ONCE: usize = 256;
/// A commit over more groups than this is charged to its project, at what each costs all replicas together.
const FREE_GROUPS: usize = 16;

/// What a commit is to write.
pub struct Writes {
    /// The id of its transaction, or a new one if it names none.
    pub id: TxnId,
    pub transactional: bool,
    pub mutations: Vec<Mutation>,
}

/// Whether the commit is transactional.
pub fn check_mode(request: &pb::CommitRequest, handle: Option<Handle>, writes: bool) -> Result<bool, Status> {
    let read_only = match (Mode::try_from(request.mode), &request.transaction_selector) {
        (Ok(Mode::NonTransactional), None) => return Ok(false),
        (Ok(Mode::Transactional | Mode::Unspecified), Some(selector)) => match selector {
            TransactionSelector::SingleUseTransaction(options) => is_read_only(options.clone())?,
            TransactionSelector::Transaction(_) => handle.is_some_and(|handle| handle.read_only),
        },
        _ => {
            return Err(Status::invalid_argument(
                "a commit is either TRANSACTIONAL and has a transaction, or NON_TRANSACTIONAL and has none.",
            ));
        }
    };
    if read_only && writes {
        return Err(Status::invalid_argument("a read-only transaction cannot write. Nothing was written."));
    }
    Ok(true)
}

/// A transaction that takes no more reads, and no other commit.
struct Sealed {
    open: Open,
    /// The group whose log must decide it, if any.
    group: Option<GroupId>,
    /// Whether it is old enough for another node to have fenced it off.
    is_old: bool,
}

impl Call<'_> {
    pub(super) async fn commit(&self, writes: Writes) -> Result<pb::CommitResponse, Status> {
        let Writes { id, transactional, mutations } = writes;
        let paid =
            self.node.pay_for_commit(self.tenant, mutations.iter().map(Mutation::size).sum(), self.deadline);
        paid.await.map_err(errors::failed_harmlessly)?;
        let allocated: Vec<_> = mutations.iter().map(|mutation| mutation.allocated.clone()).collect();
        let transforms: Vec<_> = mutations.iter().map(Mutation::transforms).collect();
        let results_of = |committed| results_of(committed, &transforms);
        let group = mutations.first().map(|mutation| mutation.group);
        let in_one_group = mutations.iter().all(|mutation| Some(mutation.group) == group);
        let (mut results, version) = match (self.handle, group) {
            _ if !in_one_group && transactional => return Err(errors::several_groups()),
            _ if !in_one_group => (self.commit_groups(mutations).await?, None),
            (Some(handle), _) => results_of(self.commit_transaction(handle, group, mutations).await?),
            (None, Some(group)) => results_of(Some(self.commit_blind(id, group, mutations).await?)),
            (None, None) => results_of(None),
        };
        results.iter_mut().zip(allocated).for_each(|(result, key)| result.key = key);
        let commit_time =
            transactional.then(|| quorate_entity::timestamp(version.unwrap_or(self.node.stamp())));
        Ok(pb::CommitResponse { mutation_results: results, index_updates: 0, commit_time })
    }

    /// Encodes and compresses a commit that holds about `bytes`, and sends it to its group.
    pub(super) async fn send(
        &self,
        group: GroupId,
        commit: Commit,
        bytes: usize,
        fare: Fare,
    ) -> Result<Outcome, Error> {
        let txn = match bytes > MAX_INLINE_WEIGHT {
            true => self.node.pack(self.tenant, bytes, self.deadline, commit).await?,
            false => commit.into_txn(),
        };
        self.node.commit(group, Txn { tenant: self.tenant, ..txn }, fare, bytes, self.deadline).await
    }

    /// Only the first commit of a transaction sends its mutations. Any later one asks what became of them.
    async fn commit_transaction(
        &self,
        handle: Handle,
        written: Option<GroupId>,
        mutations: Vec<Mutation>,
    ) -> Result<Option<Committed>, Status> {
        // Only an open transaction that writes needs a confirmed time, and it stays open if there is none.
        let is_open = self.transactions.lock().touch(handle.id, uptime()).is_some();
        let now = if is_open && !handle.read_only { self.stamp().await? } else { self.node.stamp() };
        let Some(Sealed { open, group, is_old }) = self.seal(handle, written)? else {
            return self.commit_again(handle, written, mutations.iter().map(Mutation::size).sum()).await;
        };
        self.release(&open);
        if is_old {
            self.check_not_fenced(handle, now, group.is_none()).await?;
        }
        let Some(group) = group else { return Ok(None) };
        let fare = if open.pin.is_some() { Fare::Paid } else { Fare::Due };
        let bytes = open.observed.size() + mutations.iter().map(Mutation::size).sum::<usize>();
        let commit = Commit::new(handle.id, handle.begun, now, open.observed, mutations);
        match self.send(group, commit, bytes, fare).await {
            Ok(outcome) => {
                self.learn(handle, group, &outcome);
                errors::verdict(outcome).map(Some)
            }
            Err(error) if error.may_take_effect() => Err(errors::failed(error, MAY_STILL_COMMIT)),
            Err(error) => {
                self.transactions.lock().record(handle.id, TxnStatus::Abandoned);
                Err(errors::failed(error, "Nothing was written. Run the transaction again."))
            }
        }
    }

    /// Fails if another node has answered `ABORTED` for the transaction, or may have. If it `is_empty`,
    /// passing the fence is its whole commit.
    async fn check_not_fenced(&self, handle: Handle, now: u64, is_empty: bool) -> Result<(), Status> {
        let refusal = match self.pass_fence(handle, now).await {
            Ok(Outcome::Committed(_)) => return Ok(()),
            Ok(_) => errors::aborted("the transaction was cancelled while its node was out of reach"),
            Err(error) if is_empty => return Err(errors::failed(error, MAY_STILL_COMMIT)),
            Err(error) => errors::failed(error, "Nothing was written. Run the transaction again."),
        };
        self.transactions.lock().record(handle.id, TxnStatus::Abandoned);
        Err(refusal)
    }

    /// Closes the transaction if it is open here.
    fn seal(&self, handle: Handle, written: Option<GroupId>) -> Result<Option<Sealed>, Status> {
        let mut transactions = self.transactions.lock();
        let Some(open) = transactions.touch(handle.id, uptime()) else { return Ok(None) };
        if written.zip(open.group).is_some_and(|(written, read)| written != read) {
            return Err(errors::several_groups());
        }
        // Reads of one current state need no check. Optimistic ones may have been stale.
        let group = written.or(open.group.filter(|_| open.pin.is_some_and(|pin| pin.is_optimistic())));
        let is_old = !handle.read_only && !open.is_younger_than(fence::UNCHECKED_AGE, uptime());
        let fate =
            group.or(is_old.then(|| self.fence_group(handle))).map_or(TxnStatus::Finished, TxnStatus::Sent);
        Ok(transactions.close(handle.id, fate).map(|open| Sealed { open, group, is_old }))
    }

    async fn commit_again(
        &self,
        handle: Handle,
        written: Option<GroupId>,
        bytes: usize,
    ) -> Result<Option<Committed>, Status> {
        match (self.fate(handle), written) {
            (Some(TxnStatus::Sent(group)), Some(written)) if group != written => {
                Err(errors::ended("asked to commit"))
            }
            (Some(TxnStatus::Sent(group) | TxnStatus::Refused(group)), None)
            | (Some(TxnStatus::Sent(_) | TxnStatus::Refused(_)) | None, Some(group)) => {
                errors::verdict(self.settle(handle, group, bytes).await?).map(Some)
            }
            (Some(TxnStatus::Finished), None) => Ok(None),
            (Some(TxnStatus::Finished), Some(_)) => Err(errors::ended("committed")),
            (Some(TxnStatus::RolledBack), _) => Err(errors::ended("rolled back")),
            (Some(TxnStatus::Abandoned), _) => Err(errors::not_open()),
            (None, None) => {
                self.raise_fence(handle).await?;
                Err(errors::not_open())
            }
        }
    }

    /// A commit that read nothing. The client has no id for it, so sending it again is a second commit.
    pub(super) async fn commit_blind(
        &self,
        id: TxnId,
        group: GroupId,
        mutations: Vec<Mutation>,
    ) -> Result<Committed, Status> {
        let now = self.stamp().await?;
        let bytes = mutations.iter().map(Mutation::size).sum();
        let commit = Commit::new(id, now, now, ReadSet::default(), mutations);
        match self.send(group, commit, bytes, Fare::Due).await {
            Ok(outcome) => errors::verdict(outcome),
            Err(error) if error.may_take_effect() => Err(errors::failed(
                error,
                "The write may still commit, and if you send it again it may apply twice.",
            )),
            Err(error) => Err(errors::failed_harmlessly(error)),
        }
    }

    /// Each group commits or fails on its own. After a failure, no more are begun.
    async fn commit_groups(&self, mutations: Vec<Mutation>) -> Result<Vec<pb::MutationResult>, Status> {
        let mut results = vec![pb::MutationResult::default(); mutations.len()];
        let mut groups: BTreeMap<GroupId, (Vec<usize>, Vec<Mutation>)> = BTreeMap::new();
        for (place, mutation) in mutations.into_iter().enumerate() {
            groups.entry(mutation.group).or_default().extend([(place, mutation)]);
        }
        let (at_once, is_wide) =
            (self.permit.lock().widen(groups.len().min(GROUPS_AT_ONCE)), groups.len() > FREE_GROUPS);
        // Only the next group waits for the project's share. Thousands that did would keep waking each other.
        let paid = StreamExt::boxed(in_slices(groups).then(|group| async move {
            let paid =
                if is_wide { self.node.pay_for_group(self.tenant, self.deadline).await } else { Ok(()) };
            (paid, group)
        }));
        let commits = paid.map(|(paid, (group, (places, mutations)))| async move {
            paid.map_err(errors::failed_harmlessly)?;
            self.commit_blind(TxnId(unguessable()), group, mutations)
                .await
                .map(|committed| (places, committed))
        });
        let mut commits = commits.buffer_unordered(at_once);
        while let Some((places, committed)) = commits.next().await.transpose().map_err(partly_done)? {
            places.into_iter().zip(committed.results()).for_each(|(place, result)| results[place] = result);
        }
        Ok(results)
    }
}

/// The results for a request whose mutations have so many `transforms` each, and the commit's version. A
/// transaction's second commit need not repeat its first, and a tiny one must not get megabytes of results.
fn results_of(committed: Option<Committed>, transforms: &[usize]) -> (Vec<pb::MutationResult>, Option<u64>) {
    let Some(committed) = committed else { return Default::default() };
    let results = transforms.iter().zip(committed.each_result());
    let results = results.take_while(|(asked, result)| result.transform_results.len() <= **asked);
    (results.map(|(_, result)| result).collect(), Some(committed.version))
}

fn partly_done(failure: Status) -> Status {
    let message = format!(
        "this commit spans entity groups, and the others may have been written, or still may be. In one of them: {}",
        failure.message()
    );
    Status::new(failure.code(), message)
}
