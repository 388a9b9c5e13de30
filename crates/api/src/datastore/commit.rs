//! Commits: of a transaction that was begun earlier, of one in a single call, and of none.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use quorate_admission::{Class, Priority, Request};
use quorate_call::effect::{Failure, left_in_doubt};
use quorate_call::message::Message;
use quorate_call::parts::commit_parts;
use quorate_call::results::Results;
use quorate_call::writes;
use quorate_call::{MAX_INLINE_WEIGHT, errors};
use quorate_entity::{Commit, Committed, Format, Mutation, Outcome};
use quorate_node::{Error, WRITE_LIFE};
use quorate_protocol::{GroupId, Txn, TxnId};
use quorate_txn::PATIENCE;
use quorate_txn::home::Writes;
use quorate_txn::spanning::Plan;
use quorate_worker::{CommitRequest, in_own_task, uptime};
use tonic::{Code, Status};

use super::fence::Patience;
use super::home::Way;
use super::{Call, PAUSE_AFTER_REFUSAL};
use crate::auth::Pass;
use crate::transaction::{Handle, Open, TxnStatus, unguessable};

const GROUPS_AT_ONCE: usize = 256;
/// A commit is compressed after its token has been checked for the last time, so it must not wait for long.
const MAX_WAIT_TO_COMPRESS: Duration = Duration::from_secs(3);
/// The router has not run out of time if it fails sooner than this. Unless it was refused, the group is stopped, or
/// so many calls wait for a majority that more would keep snapshot reads out.
const WHOLE_ATTEMPT: Duration = Duration::from_secs(4);

/// Where a commit comes from.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Source {
    /// A transaction that has waited for admission already, with its referral or a read for update.
    AdmittedTransaction,
    /// One that has not.
    NewTransaction,
    /// A call that names no transaction, and that has waited so long at this node already.
    SingleCall(Duration),
}

/// For each group of a commit that has several, its mutations and their places in the request.
type Groups = BTreeMap<GroupId, (Vec<usize>, Vec<Mutation>)>;

/// A commit's mutations, sorted by where they must go.
enum Destination {
    /// They apply as a whole.
    Whole(Writes),
    /// Each group commits or fails on its own.
    Several(Groups),
}

impl Call<'_> {
    /// `size` is about how many bytes the mutations hold.
    pub(super) async fn commit(&self, writes: writes::Writes, size: usize) -> Result<Message, Status> {
        let writes::Writes { id, transactional, mut mutations, mut results } = writes;
        // The commit of a transaction that is not open here sends no mutations, so it needs no room. And it
        // must never be told that it did nothing: this very call may have reached the home, and lost the answer.
        if self
            .errand_sends_mutations()
            .unwrap_or_else(|| self.handle.is_none_or(|handle| self.is_open(handle)))
        {
            self.node.membership().check_room(&mutations).map_err(errors::no_room)?;
        }
        let is_atomic = transactional || self.handle.is_some();
        self.check_erasures(&mutations, is_atomic)?;
        if self.router.format_of_writes() < Format::Six && mutations.iter().any(Mutation::takes_numbers) {
            return Err(Status::failed_precondition(
                "a commit can take a number only after `quorate cluster upgrade`. Nothing was written.",
            ));
        }
        let has_read_beyond = mutations.first().is_some_and(|first| self.has_read_beyond(first.group));
        let sorting = move || {
            results.take_keys(&mut mutations);
            (sort(mutations, is_atomic, has_read_beyond), results)
        };
        let (destination, mut results) = self.in_proportion(size, sorting).await;
        let sending = async {
            match (destination, self.handle) {
                (Destination::Several(groups), _) => self.commit_groups(groups, &mut results).await?,
                (Destination::Whole(Writes::One(None, _)), None) => {}
                (Destination::Whole(Writes::One(None, _)), Some(handle)) if handle.read_only => {
                    self.end_read_only(handle)?
                }
                (Destination::Whole(writes), Some(handle)) => {
                    results.add_all(self.commit_named(handle, writes, size).await?)
                }
                (Destination::Whole(writes), None) => {
                    let committed = self.try_blind(id, writes, size).await;
                    results.add_all(committed.map_err(|it| it.into_status(self.caller.library))?)
                }
            }
            Ok(())
        };
        sending.await.map_err(|why| results.explain(why, self.caller.library))?;
        self.report_version(results.version());
        let (now, offsets, outdated) = (self.node.stamp(), self.router.offsets(), self.outdated.take());
        let reply = self
            .in_proportion(size, move || results.into_message(transactional, now, &offsets, &outdated))
            .await;
        reply.ok_or_else(|| errors::results_changed(self.caller.library, self.handle.is_some()))
    }

    /// Whether the call's transaction is open here, and has read more than the one group that it has `written` can check.
    pub(super) fn has_read_beyond(&self, written: GroupId) -> bool {
        let mut table = self.transactions.borrow_mut();
        self.handle
            .and_then(|it| table.touch(self.key(it), uptime()))
            .is_some_and(|open| !open.can_be_checked_in(written))
    }

    /// Encodes and compresses a commit that holds about `bytes`, and sends it to its group.
    pub(super) async fn send(
        &self,
        group: GroupId,
        commit: Commit,
        bytes: usize,
        source: Source,
    ) -> Result<Outcome, Error> {
        let (router, tenant, deadline) = (self.router.clone(), self.tenant, self.deadline);
        let (caller, pass) =
            (self.caller.clone(), self.pass.filter(|_| matches!(source, Source::SingleCall(_))).cloned());
        let commit = commit.in_format(router.format_of_writes()).dated_by(&router.offsets());
        let origin = self.origin();
        let sending = async move {
            let txn = if bytes > MAX_INLINE_WEIGHT {
                let request = Request::new(Class::Background, tenant).holding(bytes).with(Priority::Prepaid);
                let request = request.by(deadline.min(Instant::now() + MAX_WAIT_TO_COMPRESS));
                let compressed =
                    router.worker().run_in_background(request, move |_| commit.into_checked_txn(group)).await;
                compressed.map_err(|why| router.refusal(why))?
            } else {
                commit.into_checked_txn(group)
            };
            let txn =
                txn.ok_or_else(|| Error::Unavailable { why: errors::BAD_MEMORY.into(), sent: false })?;
            let (txn, is_prepaid) = (Txn { tenant, ..txn }, source == Source::AdmittedTransaction);
            let request = CommitRequest { group, txn, is_prepaid, max_result_bytes: bytes, origin };
            let (router, caller) = (&router, &caller);
            let send = |request, deadline| {
                router.commit_for_client(request, true, deadline, caller.begin_write(deadline))
            };
            match source {
                Source::SingleCall(waited) => {
                    // The first copy has its whole life, however long the call has waited.
                    let patience = PATIENCE.saturating_sub(waited).max(WRITE_LIFE);
                    let deadline = deadline.min(Instant::now() + patience);
                    commit_patiently(|deadline| send(request.clone(), deadline), pass.as_ref(), deadline)
                        .await
                }
                _ => send(request, deadline).await,
            }
        };
        let is_large = bytes > self.router.worker().options().protocol.large_entry;
        if is_large { Box::pin(in_own_task(sending)).await } else { sending.await }
    }

    /// A read-only transaction has no effect, and all that it was shown was one state. So its commit succeeds also
    /// where nothing is known of it, as an earlier copy may have.
    fn end_read_only(&self, handle: Handle) -> Result<(), Status> {
        self.close(handle, TxnStatus::Committed);
        match self.status(handle) {
            Some(TxnStatus::RolledBack) => Err(errors::ended("rolled back")),
            Some(TxnStatus::Abandoned) => Err(errors::not_open()),
            _ => Ok(()),
        }
    }

    /// Only the first commit of a transaction sends its mutations. Any later one asks what became of them.
    async fn commit_named(&self, handle: Handle, writes: Writes, size: usize) -> Result<Committed, Status> {
        let (fingerprint, writes) = self.in_proportion(size, move || (writes.fingerprint(), writes)).await;
        if let Some(errand) = self.caller.errand() {
            return errors::verdict_on(
                fingerprint,
                self.commit_on_errand(errand, handle, writes, size).await?,
            );
        }
        // A transaction stays open if the node has no confirmed time for it.
        if self.is_open(handle) {
            self.stamp().await?;
        }
        let outcome = match self.seal(handle) {
            Some(open) => self.commit_transaction(Way::Direct(handle), Some(open), writes, size).await?,
            None => Box::pin(self.commit_again(handle, writes.first_group(), size)).await?,
        };
        errors::verdict_on(fingerprint, outcome)
    }

    /// The error of one step over several groups says nothing of the whole.
    pub(super) async fn commit_transaction(
        &self,
        way: Way,
        open: Option<Open>,
        writes: Writes,
        size: usize,
    ) -> Result<Outcome, Status> {
        let has_steps = matches!(writes, Writes::Across(_));
        let ended = self.commit_at_home(way, open, writes, size).await;
        ended.map_err(|it| if it.may_commit && has_steps { left_in_doubt(Some(it.error)) } else { it.error })
    }

    /// Closes the transaction if it is open here. It then takes no more reads, and no other commit.
    pub(super) fn seal(&self, handle: Handle) -> Option<Open> {
        self.transactions.borrow_mut().seal(self.key(handle))
    }

    async fn commit_again(
        &self,
        handle: Handle,
        written: Option<GroupId>,
        size: usize,
    ) -> Result<Outcome, Status> {
        match self.status(handle) {
            Some(TxnStatus::RolledBack | TxnStatus::Unconfirmed) => return Err(errors::ended("rolled back")),
            Some(TxnStatus::Abandoned) => return Err(errors::not_open()),
            Some(TxnStatus::Sent | TxnStatus::Committed | TxnStatus::Refused) | None => {}
        }
        self.settle(handle, written, size, Patience::Brief).await
    }

    /// A commit that read nothing. The client has no id for it, so sending it again is a second commit.
    pub(super) async fn commit_blind(
        &self,
        id: TxnId,
        group: GroupId,
        mutations: Vec<Mutation>,
    ) -> Result<Committed, Status> {
        self.try_part(id, group, mutations).await.map_err(|failure| failure.into_status(self.caller.library))
    }

    async fn try_part(
        &self,
        id: TxnId,
        group: GroupId,
        mutations: Vec<Mutation>,
    ) -> Result<Committed, Failure> {
        let size = mutations.iter().map(Mutation::size).sum();
        self.try_blind(id, Writes::One(Some(group), mutations), size).await
    }

    async fn try_blind(&self, id: TxnId, writes: Writes, size: usize) -> Result<Committed, Failure> {
        match self.commit_at_home(Way::Single(id), None, writes, size).await {
            Ok(Outcome::Forgotten) => Err(Failure::in_doubt(errors::forgotten())),
            Ok(outcome) => errors::verdict(outcome).map_err(Failure::certain),
            Err(failure) if failure.may_commit => Err(Failure::in_doubt(failure.error)),
            Err(failure) => Err(Failure::certain(failure.error)),
        }
    }

    async fn commit_groups(&self, groups: Groups, results: &mut Results) -> Result<(), Status> {
        let (wanted, results) = (groups.len().min(GROUPS_AT_ONCE), RefCell::new(results));
        let commit = async |(group, (places, mutations))| {
            let committed = self.try_part(TxnId(unguessable()), group, mutations).await?;
            results.borrow_mut().add(places, committed);
            Ok(())
        };
        let ended = commit_parts(groups, || self.widen(wanted), commit).await;
        ended.map_err(|failure| failure.into_status(self.caller.library))
    }
}

/// Sends a commit again while its outcome is in doubt. All copies have one id, so they apply once. Each is a write of
/// its own for promises 14 and 15: it needs a good token, and must get its slot by the deadline that `send` is given.
async fn commit_patiently<F: Future<Output = Result<Outcome, Error>>>(
    send: impl Fn(Instant) -> F,
    pass: Option<&Pass>,
    deadline: Instant,
) -> Result<Outcome, Error> {
    let mut doubt = None;
    loop {
        let began = Instant::now();
        let error = match send(deadline).await {
            Ok(outcome) => return Ok(outcome),
            Err(error) => error,
        };
        let was_refused = matches!(error, Error::Overloaded { .. } | Error::Unavailable { sent: false, .. });
        // The first error is the one that counts: a later copy that did nothing does not take the first one back.
        let first = doubt.take().unwrap_or(error);
        if !first.may_take_effect() || !(was_refused || began.elapsed() >= WHOLE_ATTEMPT) {
            return Err(first);
        }
        if was_refused {
            tokio::time::sleep(PAUSE_AFTER_REFUSAL).await;
        }
        if !Box::pin(may_send_again(pass, deadline)).await {
            return Err(first);
        }
        doubt = Some(first);
    }
}

/// Whether the caller's token is still good, and time is left. A node that cannot tell waits until it can.
async fn may_send_again(pass: Option<&Pass>, deadline: Instant) -> bool {
    while Instant::now() < deadline {
        let Some(pass) = pass else { return true };
        match pass.confirm(deadline).await {
            Err(doubt) if doubt.code() == Code::Unavailable => tokio::time::sleep(PAUSE_AFTER_REFUSAL).await,
            confirmed => return confirmed.is_ok(),
        }
    }
    false
}

fn sort(mutations: Vec<Mutation>, is_atomic: bool, has_read_beyond: bool) -> Destination {
    let first = mutations.first().map(|mutation| mutation.group);
    if !has_read_beyond && mutations.iter().all(|mutation| Some(mutation.group) == first) {
        return Destination::Whole(Writes::One(first, mutations));
    }
    if is_atomic {
        return Destination::Whole(Writes::Across(Plan::new(mutations)));
    }
    let mut groups = Groups::new();
    for (place, mutation) in mutations.into_iter().enumerate() {
        groups.entry(mutation.group).or_default().extend([(place, mutation)]);
    }
    Destination::Several(groups)
}

#[cfg(test)]
mod tests {
    use std::future::ready;

    use quorate_admission::{Limit, Rejected};

    use super::*;

    /// What comes of a commit without an id that is refused so many times, each with or without an effect.
    async fn after_refusals(sent: &[bool]) -> Result<Outcome, Error> {
        let rejected = Rejected::new(Class::Commit, Limit::Queue);
        let refusals = sent.iter().map(|&sent| Error::Overloaded { node: "a".into(), rejected, sent });
        let refusals = RefCell::new(refusals);
        let send = |_| ready(refusals.borrow_mut().next().map_or(Ok(Outcome::Cancelled), Err));
        commit_patiently(send, None, Instant::now() + PATIENCE).await
    }

    #[tokio::test]
    async fn a_refusal_ends_a_commit_without_an_id_only_if_no_copy_may_apply() {
        assert!(after_refusals(&[false]).await.is_err_and(|error| !error.may_take_effect()));
        assert_eq!(after_refusals(&[true, false]).await.unwrap(), Outcome::Cancelled);
    }
}
