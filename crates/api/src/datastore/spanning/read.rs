//! The reads of a transaction that spans groups.

use std::cell::{Cell, RefCell};
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures_util::future::join_all;
use quorate_call::message::{HEADER, Message};
use quorate_call::{errors, message::splice};
use quorate_entity::global::GlobalQuery;
use quorate_entity::{Heed, Period, Read, Reply};
use quorate_protocol::{Footprint, GroupId};
use quorate_txn::spanning::{self, Checked, Claim, Doubt, States, Watch};
use quorate_txn::{Reads, Seen};
use quorate_worker::{Consistency, ReadRequest, SnapshotId, SnapshotUse, uptime};
use tokio::time::timeout_at;
use tonic::Status;

use super::Kept;
use crate::datastore::read::join;
use crate::datastore::{Call, global, read_time};
use crate::transaction::{Handle, Open};

const MAX_WAIT_FOR_TIME: Duration = Duration::from_secs(1);

/// A reply, the times at which it is known to be true, what replicas keep for it, and what it shows.
type Shown = ((Message, Period, Kept), Reads);

fn body_of(message: Message) -> Bytes {
    Bytes::from(message.into_framed()).slice(HEADER..)
}

/// The snapshot of a transaction's last read of a group, if its checks have covered all that this read looks at.
fn checked_snapshot(open: &Open, group: GroupId, read: &Read) -> Option<SnapshotId> {
    let seen = open.reads.groups.iter().find(|seen| seen.group == group)?;
    // Two footprints that have been checked may have been joined into one of everything, which has not.
    let (Footprint::Only(wanted), Footprint::Only(checked)) = (read.footprint(), &seen.footprint) else {
        return None;
    };
    let is_covered = wanted.iter().all(|hash| checked.contains(hash));
    let latest = open.held.kept.iter().flat_map(|kept| &kept.snapshots).rfind(|(other, _)| *other == group);
    latest.map(|&(_, snapshot)| snapshot).or(open.held.snapshot).filter(|_| is_covered)
}

/// Checks what a transaction has read, on behalf of its latest read.
struct Checker<'a> {
    call: &'a Call<'a>,
    handle: Handle,
    /// The reason if something could not be checked.
    doubt: Cell<Option<Doubt>>,
    /// A time that the next check is to close first, if the transaction has only the one claim.
    to_close: Cell<Option<u64>>,
    /// The last check has found that the claim holds at that time.
    holds_then: Cell<bool>,
}

impl States for Checker<'_> {
    type Error = Status;

    async fn check(&self, claim: &Claim, heed: Heed) -> Result<Checked, Status> {
        // A check that closes a time and meets no intent has shown all that a plain one would, which saves a round.
        if let Some(time) = self.to_close.take() {
            let held = Box::pin(self.call.hold_at(time, std::slice::from_ref(claim), self.handle)).await;
            self.holds_then.set(held.is_some());
            if let Some(&[checked]) = held.as_deref() {
                return Ok(checked);
            }
        }
        let checked = self.call.check_claim(claim, heed, None, self.call.deadline).await;
        if let Ok(Checked::Unknown(doubt)) = checked {
            self.doubt.set(Some(doubt));
        }
        checked.map_err(errors::failed_harmlessly)
    }

    async fn end_of_patience(&self) {
        tokio::time::sleep_until((self.call.began + super::PATIENCE).into()).await
    }
}

impl Call<'_> {
    /// Reads one group or several, for a transaction that is not confined to one. A lookup `may_defer` keys unless it begins the
    /// transaction, since its client would ask for the rest in a new one.
    pub(in crate::datastore) async fn read_across(
        &self,
        handle: Handle,
        reads: Vec<(GroupId, Read)>,
        may_defer: bool,
    ) -> Result<Bytes, Status> {
        spanning::check_width(reads.len()).map_err(errors::invalid)?;
        let how = self.consistency_of(handle).await?;
        let make = async |is_provisional, snapshots: &[(GroupId, SnapshotId)]| {
            // Neither the past nor what has been checked already needs a check.
            let is_new = how == Consistency::Current && snapshots.is_empty();
            let (seen, kept) = (RefCell::new(Reads::default()), RefCell::new(Kept::new(self.router)));
            let read_one = async |group, read: Read| {
                let footprint = read.footprint();
                let read = match (handle.read_only, is_provisional) {
                    (true, _) => read,
                    // The read is a current one all the same. But a group's read set is of one sort throughout.
                    (_, true) => read.provisional(),
                    _ => read.observing(),
                };
                let snapshot = match snapshots.iter().find(|(other, _)| *other == group) {
                    Some(&(_, snapshot)) => SnapshotUse::Reuse(snapshot),
                    None if is_new => SnapshotUse::Keep,
                    None => SnapshotUse::None,
                };
                let how = self.version_shown(handle, group).map_or(how, Consistency::At);
                let request = self.stamped(ReadRequest::new(group, how, snapshot, read.clone()));
                let (mut reply, taken) =
                    self.router.read(request, self.deadline).await.map_err(errors::failed_harmlessly)?;
                if is_new && reply.needs_room.is_some() {
                    taken.into_iter().for_each(|snapshot| self.router.drop_snapshot(snapshot));
                } else if is_new {
                    kept.borrow_mut().snapshots.extend(taken.map(|snapshot| (group, snapshot)));
                    let (slot, observed) = (Some(reply.slot), std::mem::take(&mut reply.observed));
                    let one = Reads::of_the_present(
                        Seen { group, slot, footprint, observed },
                        read.shows_version().then_some(reply.version),
                    );
                    seen.borrow_mut().merge(one).map_err(errors::invalid)?;
                } else if handle.read_time.is_some() && reply.needs_room.is_none() {
                    seen.borrow_mut().versions.insert(group, reply.version);
                }
                Ok(reply)
            };
            let (message, period) = match &reads[..] {
                [(group, read)] => self.only_reply(read_one(*group, read.clone()).await?, how)?,
                _ => {
                    let (message, replies) =
                        self.read_groups_by(reads.clone(), (&[], 0), how, may_defer, read_one).await?;
                    (message, Period::of(replies.iter().map(|(_, reply)| reply)))
                }
            };
            Ok(((message, period, kept.into_inner()), seen.into_inner()))
        };
        // A transaction that writes nothing may stay at the instant of its last check, if it only reads again what that has covered.
        let stay = async |_: &[Claim]| {
            let snapshots =
                self.transactions.borrow_mut().touch(self.key(handle), uptime()).and_then(|open| {
                    let each = reads
                        .iter()
                        .map(|(group, read)| Some((*group, checked_snapshot(open, *group, read)?)));
                    handle.read_only.then(|| each.collect::<Option<Vec<_>>>())?
                });
            make(false, &snapshots?).await.ok()
        };
        self.read_and_check(handle, stay, async |is_provisional| make(is_provisional, &[]).await).await
    }

    /// The version at which a transaction with a `read_time` has read a group before.
    fn version_shown(&self, handle: Handle, group: GroupId) -> Option<u64> {
        self.transactions.borrow_mut().touch(self.key(handle), uptime())?.reads.versions.get(&group).copied()
    }

    /// Runs a query without an ancestor in a transaction.
    pub(in crate::datastore) async fn query_across(
        &self,
        handle: Handle,
        query: GlobalQuery,
    ) -> Result<Bytes, Status> {
        if handle.read_time.is_some() || query.plan().is_some() {
            if !self.is_open(handle) {
                return Err(self.refuse_read(handle).await);
            }
            let how = self.consistency_of(handle).await?;
            return self.query_globally(query, how).await.map(body_of);
        }
        let gather = async |earlier: Option<Watch>| {
            let stays = earlier.is_some();
            let ((reply, period), watch) =
                self.router.gather_watched(query.clone(), earlier, self.deadline).await?;
            let mut kept = Kept::new(self.router);
            kept.guards.clone_from(&watch.parts);
            reply.check_end()?;
            // The period begins with the present indexes' version, which an older snapshot may lack.
            let message = if stays {
                splice(&reply.body, None)
            } else {
                self.global_message(&reply, period, Consistency::Current)
            };
            Ok(((message, period, kept), Reads { watches: vec![watch], ..Reads::default() }))
        };
        // A transaction that writes nothing may stay at the instant of its last check, if a snapshot shows the kind as it was then.
        let stay = async |claims: &[Claim]| {
            let mut watches =
                claims.iter().filter_map(|it| if let Claim::Query(watch) = it { Some(watch) } else { None });
            let earlier = watches.rfind(|watch| handle.read_only && watch.scope == query.scope());
            gather(Some(earlier?.clone())).await.ok()
        };
        self.read_and_check(handle, stay, async |_| gather(None).await.map_err(global::failed)).await
    }

    fn only_reply(&self, reply: Reply, how: Consistency) -> Result<(Message, Period), Status> {
        if reply.needs_room.is_some() {
            return Err(errors::lookup_too_large());
        }
        reply.check_end().map_err(errors::invalid)?;
        let (size, replies) = (reply.body.len() + read_time::MAX_BYTES, [reply]);
        let time = self.time_of(&replies, how, 0);
        Ok((
            join(&replies, size, |out| read_time::put(self.method, time, out, HEADER))?,
            Period::of(&replies),
        ))
    }

    /// The answers of these claims' checks, if they are true at this time, which is no earlier than any of their versions. It
    /// closes that to find out.
    async fn hold_at(&self, time: u64, claims: &[Claim], handle: Handle) -> Option<Vec<Checked>> {
        let end = self.caller.end_of_call(self.deadline);
        // The reply can do without its time, and so must not wait for it to the end.
        let give_up =
            Instant::now() + MAX_WAIT_FOR_TIME.min(end.saturating_duration_since(Instant::now()) / 2);
        let checks =
            claims.iter().map(|it| self.check_claim(it, Heed::Report(handle.id), Some(time), give_up));
        (!claims.is_empty() && self.router.may_close(time)).then_some(())?;
        let all = timeout_at(give_up.into(), join_all(checks)).await.ok()?;
        all.into_iter().map(|it| it.ok().filter(|it| matches!(it, Checked::Holds { .. }))).collect()
    }

    /// Returns the encoded reply that `make` has read, once it is known to fit all other reads of the transaction. `make` is told whether
    /// those are provisional. But first `stay` may give a reply that needs no check.
    async fn read_and_check(
        &self,
        handle: Handle,
        stay: impl AsyncFnOnce(&[Claim]) -> Option<Shown>,
        make: impl AsyncFn(bool) -> Result<Shown, Status>,
    ) -> Result<Bytes, Status> {
        let (key, table) = (self.key(handle), self.transactions);
        let lock = table.borrow_mut().touch(key, uptime()).map(|open| open.held.first_read.clone());
        let lock = lock.unwrap_or_default();
        let _alone = lock.lock().await;
        let earlier = table.borrow_mut().touch(key, uptime()).map(|open| {
            open.spans = true;
            (open.reads.claims(), open.is_provisional)
        });
        let Some((earlier, is_provisional)) = earlier else { return Err(self.refuse_read(handle).await) };
        let renew = |group, slot| {
            table.borrow_mut().touch(key, uptime()).into_iter().for_each(|open| open.reads.renew(group, slot))
        };
        let (doubt, to_close, holds_then) = Default::default();
        let checker = Checker { call: self, handle, doubt, to_close, holds_then };
        let lacks_time = |period| self.time_within(period, Consistency::Current, 0).is_none();
        // A close may take longer than a check. That harms only a transaction that would not be aborted by a later change anyway.
        let may_close_at_once = earlier.is_empty() && !handle.read_only;
        let make = async || {
            let ((message, period, kept), seen) = make(is_provisional).await?;
            let is_one_query = seen.watches.len() == 1 && seen.groups.is_empty();
            checker
                .to_close
                .set((may_close_at_once && is_one_query && lacks_time(period)).then_some(period.from));
            checker.holds_then.set(false);
            Ok(((message, period, kept), seen))
        };
        let stayed = stay(&earlier).await;
        let is_present = stayed.is_none() && handle.read_time.is_none();
        let shown = match stayed {
            None => spanning::read(&checker, earlier, renew, make).await?,
            shown => shown,
        };
        if let Some(((message, period, kept), seen)) = shown {
            let mut body = body_of(message);
            // A lookup in a transaction that writes goes without a time, since the wait would give its rivals longer to abort it.
            let wants_time = is_present && (handle.read_only || !seen.watches.is_empty());
            let is_dated = checker.holds_then.get()
                || (wants_time
                    && lacks_time(period)
                    && Box::pin(self.hold_at(period.from, &seen.claims(), handle)).await.is_some());
            if is_dated {
                let mut dated = body.to_vec();
                read_time::put(self.method, self.read_time_of(period.from), &mut dated, 0);
                body = dated.into();
            }
            let mut table = table.borrow_mut();
            if let Some(open) = table.touch(key, uptime()) {
                open.held.kept.get_or_insert_with(|| Kept::new(self.router).into()).merge(kept);
                table.observe(key, seen).map_err(|_| errors::table_full())?.map_err(errors::invalid)?;
                return Ok(body);
            }
        } else {
            return Err(checker.doubt.get().map_or_else(
                || errors::outdated(handle.read_only),
                |doubt| errors::aborted(format_args!("contention: {doubt}")),
            ));
        }
        // It ended meanwhile. Its commit did not check this read, so the client must not see it.
        Err(self.refuse_read(handle).await)
    }
}
