//! Commits: of a transaction that was begun earlier, of one in a single call, and of none.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use futures_util::StreamExt;
use quorate_admission::{Class, Priority, Request};
use quorate_entity::pb::commit_request::{Mode, TransactionSelector};
use quorate_entity::{Commit, Committed, Mutation, Outcome, ReadSet, pb};
use quorate_node::Error;
use quorate_protocol::{GroupId, Txn, TxnId};
use quorate_worker::{CommitRequest, in_own_task, uptime};
use tonic::Status;

use super::lifecycle::{MAY_STILL_COMMIT, is_read_only};
use super::{Call, MAX_INLINE_WEIGHT, errors, fence, in_slices};
use crate::message::Message;
use crate::transaction::{Handle, Open, TxnStatus, unguessable};

const GROUPS_AT_ONCE: usize = 256;
/// A commit over more groups than this is charged to its project, at what each costs all replicas together.
const FREE_GROUPS: usize = 16;
/// A commit is compressed after its token has been checked for the last time, so it must not wait for long.
const MAX_WAIT_TO_COMPRESS: Duration = Duration::from_secs(3);

/// Whether a commit has waited for admission at its replica.
#[derive(Clone, Copy, PartialEq)]
pub enum Admitted {
    NotYet,
    /// Its transaction has, with a read for update.
    Already,
}

/// For each group of a commit that has several, its mutations and their places in the request.
type Groups = BTreeMap<GroupId, (Vec<usize>, Vec<Mutation>)>;

/// A commit's mutations, sorted by where they must go.
enum Destination {
    /// All are in this group, or there are none.
    One(Option<GroupId>, Vec<Mutation>),
    Several(Groups),
}

/// What the reply to a commit needs to know of its mutations.
struct Shape {
    /// For each, the key that it was given if its own was incomplete, and how many transforms it has.
    allocated: Vec<Option<pb::Key>>,
    transforms: Vec<usize>,
}

/// What a commit is to write.
pub struct Writes {
    /// The id of its transaction, or a new one if it names none.
    pub id: TxnId,
    pub transactional: bool,
    pub mutations: Vec<Mutation>,
}

/// Checks that a commit's mode fits its transaction, and returns whether it is transactional.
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
    /// `size` is about how many bytes the mutations hold.
    pub(super) async fn commit(&self, writes: Writes, size: usize) -> Result<Message, Status> {
        let Writes { id, transactional, mutations } = writes;
        let paid = self.router.worker().pay_for_commit(self.tenant, size, self.deadline).await;
        paid.map_err(|why| self.refusal(why))?;
        let (destination, Shape { allocated, transforms }) =
            self.in_proportion(size, || sort(mutations)).await;
        let (mut results, committed) = match (destination, self.handle) {
            (Destination::Several(_), _) if transactional => return Err(errors::several_groups()),
            (Destination::Several(groups), _) => (self.commit_groups(groups, allocated.len()).await?, None),
            (Destination::One(group, mutations), Some(handle)) => {
                (Vec::new(), self.commit_transaction(handle, group, mutations).await?)
            }
            (Destination::One(Some(group), mutations), None) => {
                (Vec::new(), Some(self.commit_blind(id, group, mutations).await?))
            }
            (Destination::One(None, _), None) => (Vec::new(), None),
        };
        let version = committed.as_ref().map_or_else(|| self.node.stamp(), |committed| committed.version);
        let reply = move || {
            results.extend(committed.iter().flat_map(|committed| results_of(committed, &transforms)));
            results.iter_mut().zip(allocated).for_each(|(result, key)| result.key = key);
            let commit_time = transactional.then(|| quorate_entity::timestamp(version));
            Message::of(&pb::CommitResponse { mutation_results: results, index_updates: 0, commit_time })
        };
        Ok(self.in_proportion(size, reply).await)
    }

    /// Encodes and compresses a commit that holds about `bytes`, and sends it to its group.
    pub(super) async fn send(
        &self,
        group: GroupId,
        commit: Commit,
        bytes: usize,
        admitted: Admitted,
    ) -> Result<Outcome, Error> {
        let (router, tenant, deadline) = (self.router.clone(), self.tenant, self.deadline);
        let sending = async move {
            let txn = if bytes > MAX_INLINE_WEIGHT {
                let request = Request::new(Class::Prepare, tenant).holding(bytes).with(Priority::Prepaid);
                let request = request.by(deadline.min(Instant::now() + MAX_WAIT_TO_COMPRESS));
                let compressed = router.worker().run_in_background(request, |_| commit.into_txn()).await;
                compressed.map_err(|why| router.refusal(why))?
            } else {
                commit.into_txn()
            };
            let (txn, is_prepaid) = (Txn { tenant, ..txn }, admitted == Admitted::Already);
            router.commit(CommitRequest { group, txn, is_prepaid, max_result_bytes: bytes }, deadline).await
        };
        let is_large = bytes > self.router.worker().options().protocol.large_entry;
        if is_large { Box::pin(in_own_task(sending)).await } else { sending.await }
    }

    /// Only the first commit of a transaction sends its mutations. Any later one asks what became of them.
    async fn commit_transaction(
        &self,
        handle: Handle,
        written: Option<GroupId>,
        mutations: Vec<Mutation>,
    ) -> Result<Option<Committed>, Status> {
        // Only an open transaction that writes needs a confirmed time, and it stays open if there is none.
        let is_open = self.transactions.borrow_mut().touch(handle.id, uptime()).is_some();
        let now = if is_open && !handle.read_only { self.stamp().await? } else { self.node.stamp() };
        let Some(Sealed { open, group, is_old }) = self.seal(handle, written)? else {
            return self.commit_again(handle, written, mutations.iter().map(Mutation::size).sum()).await;
        };
        self.drop_snapshot(&open);
        if is_old {
            self.check_not_fenced(handle, now, group.is_none()).await?;
        }
        let Some(group) = group else { return Ok(None) };
        let admitted = if open.snapshot.is_some() { Admitted::Already } else { Admitted::NotYet };
        let bytes = open.observed.size() + mutations.iter().map(Mutation::size).sum::<usize>();
        let commit = Commit::new(handle.id, handle.begun, now, open.observed, mutations);
        match self.send(group, commit, bytes, admitted).await {
            Ok(outcome) => {
                self.learn(handle, group, &outcome);
                errors::verdict(outcome).map(Some)
            }
            Err(error) if error.may_take_effect() => Err(errors::failed(error, MAY_STILL_COMMIT)),
            Err(error) => {
                self.transactions.borrow_mut().record(handle.id, TxnStatus::Abandoned);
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
        self.transactions.borrow_mut().record(handle.id, TxnStatus::Abandoned);
        Err(refusal)
    }

    /// Closes the transaction if it is open here.
    fn seal(&self, handle: Handle, written: Option<GroupId>) -> Result<Option<Sealed>, Status> {
        let mut transactions = self.transactions.borrow_mut();
        let Some(open) = transactions.touch(handle.id, uptime()) else { return Ok(None) };
        if written.zip(open.group).is_some_and(|(written, read)| written != read) {
            return Err(errors::several_groups());
        }
        // Reads of one current state need no check. Optimistic ones may have been stale.
        let group =
            written.or(open.group.filter(|_| open.snapshot.is_some_and(|snapshot| snapshot.is_optimistic)));
        let is_old = !handle.read_only && !open.is_younger_than(fence::UNCHECKED_AGE, uptime());
        let status =
            group.or(is_old.then(|| self.fence_group(handle))).map_or(TxnStatus::Finished, TxnStatus::Sent);
        Ok(transactions.close(handle.id, status).map(|open| Sealed { open, group, is_old }))
    }

    async fn commit_again(
        &self,
        handle: Handle,
        written: Option<GroupId>,
        bytes: usize,
    ) -> Result<Option<Committed>, Status> {
        match (self.status(handle), written) {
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
        match self.send(group, commit, bytes, Admitted::NotYet).await {
            Ok(outcome) => errors::verdict(outcome),
            Err(error) if error.may_take_effect() => Err(errors::failed(
                error,
                "The write may still commit, and if you send it again it may apply twice.",
            )),
            Err(error) => Err(errors::failed_harmlessly(error)),
        }
    }

    /// Each group commits or fails on its own. After a failure, no more are begun.
    async fn commit_groups(
        &self,
        groups: Groups,
        mutations: usize,
    ) -> Result<Vec<pb::MutationResult>, Status> {
        let mut results = vec![pb::MutationResult::default(); mutations];
        let (at_once, is_wide) = (self.widen(groups.len().min(GROUPS_AT_ONCE)), groups.len() > FREE_GROUPS);
        // Only the next group waits for the project's share. Thousands that did would keep waking each other.
        let paid = StreamExt::boxed_local(in_slices(groups).then(|group| async move {
            let paid = if is_wide {
                self.router.worker().pay_for_group(self.tenant, self.deadline).await
            } else {
                Ok(())
            };
            (paid, group)
        }));
        let commits = paid.map(|(paid, (group, (places, mutations)))| async move {
            paid.map_err(|why| self.refusal(why))?;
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

fn sort(mutations: Vec<Mutation>) -> (Destination, Shape) {
    let allocated = mutations.iter().map(|mutation| mutation.allocated.clone()).collect();
    let shape = Shape { allocated, transforms: mutations.iter().map(Mutation::transforms).collect() };
    let first = mutations.first().map(|mutation| mutation.group);
    if mutations.iter().all(|mutation| Some(mutation.group) == first) {
        return (Destination::One(first, mutations), shape);
    }
    let mut groups = Groups::new();
    for (place, mutation) in mutations.into_iter().enumerate() {
        groups.entry(mutation.group).or_default().extend([(place, mutation)]);
    }
    (Destination::Several(groups), shape)
}

/// The results for a request whose mutations have so many `transforms` each. A transaction's second commit
/// need not repeat its first, and a tiny one must not get megabytes of results.
fn results_of(committed: &Committed, transforms: &[usize]) -> impl Iterator<Item = pb::MutationResult> {
    let results = transforms.iter().zip(committed.each_result());
    results.take_while(|(asked, result)| result.transform_results.len() <= **asked).map(|(_, result)| result)
}

fn partly_done(failure: Status) -> Status {
    let message = format!(
        "this commit spans entity groups, and the others may have been written, or still may be. In one of them: {}",
        failure.message()
    );
    Status::new(failure.code(), message)
}
