//! Two-phase commit, in which the primary takes either a Finish or a Lock and a Decide.
//!
//! A Finish checks and applies the primary's part in one slot, while all else that the transaction has read or written is locked.
//! That slot is its place in the serial order. Its version is above the primary's head and floor, and no lower than any Lock's.
//!
//! Otherwise the primary is locked too. At the instant when the last Lock takes effect, every read is true: a participant has checked
//! its own with its Lock, and the others are unchanged from their reads until their checks. The transaction takes its place in the
//! serial order there.
//!
//! Its version agrees with that place. It is above all that the transaction has read, and every later write to any of that gets a higher
//! one: in a participant because the lock keeps it out until then, and elsewhere because the version is closed before the last check.
//!
//! Only the primary's outcome is ever reported. So several nodes may run the same commit at once, as they do when a gateway fails over.
//! They may choose different primaries. The first record in the listed group's log picks one, and the others' intents are dropped.

use std::cell::{Cell, OnceCell};
use std::pin::pin;

use futures_util::future::{join_all, pending, select, try_join};
use futures_util::stream::{FuturesUnordered, TryStreamExt};
use quorate_entity::{Bustle, Commit, Committed, Finish, Format, Heed, Holder, Mutation, Outcome, Stamp};
use quorate_protocol::rules::SpanRule;
use quorate_protocol::{GroupId, Txn, TxnId};

use super::patience::Patience;
use super::settle::{cancel, settle, settle_listed};
use super::{Checked, Claim, Logs, Plan, States};
use crate::{Fate, Reads};

/// The node that runs a commit.
pub trait Committer: Logs + States<Error = Error<Self>> {
    /// A stamp of the present time that a majority has confirmed.
    async fn stamp(&self) -> Result<Stamp, Error<Self>>;

    /// Whether a version can be closed. Otherwise a later write to a group that has only been read may get a lower one.
    fn may_close(&self, version: u64) -> bool;

    /// Begins to close a version in a group, so that the check finds that done. It is dropped once all participants are locked.
    async fn close_early(&self, group: GroupId, version: u64);

    /// As [`States::check`], at replicas that first close this version. So a write that the check misses has a higher one.
    async fn close_and_check(&self, claim: &Claim, heed: Heed, version: u64) -> Result<Checked, Error<Self>>;

    /// Whether a primary may take a Finish. That needs format 6, and that every cut through the groups closes its time.
    fn may_finish(&self) -> bool;

    /// What a nearby copy of a group shows, however stale it is. A group that does not answer soon counts as idle.
    async fn bustle(&self, group: GroupId) -> Bustle;

    /// Whether a gateway has sent the commit. It is then settled at its first mutation's group, and other nodes may run it too.
    fn is_listed(&self) -> bool;

    /// Encodes a step for this group. It can have megabytes.
    async fn pack(&self, group: GroupId, step: Commit) -> Result<Txn, Error<Self>>;

    /// As [`Logs::send`], for a step that must have no effect long after the client's call has ended.
    async fn send_for_client(&self, group: GroupId, txn: Txn) -> Result<Outcome, Error<Self>>;

    /// Makes sure that whoever settles the transaction is led to this primary. It is false if somebody has come first.
    async fn lead_to(&self, primary: GroupId) -> Result<bool, Error<Self>>;

    /// Waits until the group no longer has that transaction's intent. It is false if that takes long.
    async fn await_release(&self, group: GroupId, holder: Holder) -> Result<bool, Error<Self>>;
}

pub(crate) type Error<C> = <C as Logs>::Error;

/// Why a commit has no outcome.
#[derive(Debug)]
pub struct Failure<E> {
    /// What has gone wrong.
    pub error: E,
    /// Whether this node has sent the decision. Otherwise the transaction commits only if another node runs the commit too.
    pub may_commit: bool,
}

impl<E> Failure<E> {
    /// That of a commit whose decision has not been sent.
    pub fn unsent(error: E) -> Failure<E> {
        Failure { error, may_commit: false }
    }
}

/// Why no decision is sent.
enum Stop<E> {
    Refused(Outcome),
    Failed(E),
}

impl<E> From<E> for Stop<E> {
    fn from(error: E) -> Stop<E> {
        Stop::Failed(error)
    }
}

/// Has the primary decide the transaction with this `id`, and returns its outcome. Afterwards, and also if this fails or is dropped,
/// somebody must [`finish`](super::finish) the `holder`. What its own primary has answered is left in `known` for that.
pub async fn commit<C: Committer>(
    home: &C,
    (id, holder): (TxnId, Holder),
    plan: Plan,
    reads: Reads,
    known: &Cell<Option<Option<u64>>>,
) -> Result<Outcome, Failure<Error<C>>> {
    let listed = (if plan.needs_referral(home) { plan.first } else { holder.primary }, id);
    let (probe, is_sent, patience) = Default::default();
    let (run, claims) = (Run { home, holder, listed, known, probe, is_sent, patience }, reads.claims());
    let starved = || Outcome::Aborted { why: "other transactions have kept one of its groups locked".into() };
    let decided = match plan.finishes {
        true => run.patience.bound(home, pin!(run.finish(plan, reads, &claims))).await,
        false => match run.patience.bound(home, pin!(run.prepare(plan, reads, &claims))).await {
            Some(Ok(decision)) => Some(run.decide(decision).await),
            stopped => stopped.and_then(Result::err).map(Err),
        },
    };
    let ended = match decided.unwrap_or_else(|| Err(Stop::Refused(starved()))) {
        Ok(outcome) => Ok(run.hear(outcome)),
        Err(Stop::Refused(refusal)) => run.refuse(refusal, &claims).await,
        Err(Stop::Failed(error)) => Err(error),
    };
    ended.map_err(|error| Failure { error, may_commit: run.is_sent.get() })
}

fn conflict() -> Outcome {
    Outcome::Aborted { why: "another transaction changed something after this one read it".into() }
}

/// Runs all at once, and ends with the first that fails, whichever that is.
async fn all<T, E>(steps: impl Iterator<Item = impl Future<Output = Result<T, E>>>) -> Result<Vec<T>, E> {
    FuturesUnordered::from_iter(steps).try_collect().await
}

struct Run<'a, C> {
    home: &'a C,
    holder: Holder,
    /// The group at which a settlement begins, and the transaction's id there.
    listed: (GroupId, TxnId),
    known: &'a Cell<Option<Option<u64>>>,
    /// A step that the primary answers with the transaction's outcome if it has one, and that decides nothing.
    probe: OnceCell<Txn>,
    /// Whether a step has been sent that can commit the transaction.
    is_sent: Cell<bool>,
    patience: Patience,
}

impl<C: Committer> Run<'_, C> {
    /// Returns the decision to commit.
    async fn prepare(&self, plan: Plan, mut reads: Reads, claims: &[Claim]) -> Result<Txn, Stop<Error<C>>> {
        let (&Run { home, holder, .. }, others) = (self, plan.others());
        let is_locked =
            |claim: &Claim| matches!(claim, Claim::Group(group, ..) if plan.parts.contains_key(group));
        let mut unlocked = Vec::from_iter(claims.iter().filter(|claim| !is_locked(claim)).cloned());
        unlocked.retain(|_| SpanRule::ReadGroupsAreChecked.holds());
        if !SpanRule::CheckAfterLocks.holds() {
            self.check_all(&mut std::mem::take(&mut unlocked), None).await?;
        }
        let stamp = home.stamp().await?;
        let now = stamp.version();
        let locks = plan.parts.into_iter().map(|(group, (places, mutations))| {
            let others = (group == holder.primary).then(|| others.clone());
            let mut observed = reads.take_observed(group);
            // Such a query may have found the root, whose counter the transaction then writes back.
            if !reads.watches.is_empty() && mutations.iter().any(Mutation::takes_numbers) {
                observed.note_search();
            }
            let lock = Commit::lock(holder, others, now, observed, mutations);
            async move { Ok((places, self.lock(group, lock).await?)) }
        });
        let closes = unlocked.iter().filter(|_| home.may_close(now)).filter_map(|claim| match *claim {
            Claim::Group(group, ..) => Some(home.close_early(group, now)),
            _ => None,
        });
        let meanwhile = async {
            join_all(closes).await;
            pending().await
        };
        let ((), locked) = select(pin!(try_join(self.lead_to_primary(), all(locks))), pin!(meanwhile))
            .await
            .factor_first()
            .0?;

        let least = locked.iter().map(|(_, results)| results.version).fold(now, u64::max);
        let (version, is_closed) = self.find_version(least, unlocked).await?;
        let later = self.stamp_again(stamp, locked.iter().map(|(_, results)| results)).await?;
        // Where no time is closed, only a late stamp lets a read at a time that has passed find each participant's intent or result.
        let version = if is_closed { version } else { version.max(later) };
        let parts = locked.iter().map(|(places, results)| (&places[..], results));
        let results =
            Committed::join(version, plan.fingerprint, parts).ok_or(Stop::Refused(Outcome::Cancelled))?;
        // Each node that runs the commit has its own stamp, and each participant keeps the first Lock that it gets.
        if !results.has_one_request_time() {
            let why = "two nodes have run its commit, and given it different request times".into();
            return Err(Stop::Refused(Outcome::Aborted { why }));
        }
        if !SpanRule::ResolveAfterTheDecision.holds() {
            super::finish(home, holder, &others, Some(Some(version))).await?;
        }
        Ok(home.pack(holder.primary, Commit::decide(holder, results)).await?)
    }

    async fn decide(&self, decision: Txn) -> Result<Outcome, Stop<Error<C>>> {
        self.is_sent.set(true);
        Ok(self.home.send_for_client(self.holder.primary, decision).await?)
    }

    /// Locks all participants but the primary, and then has that check and apply its own part in one slot.
    async fn finish(
        &self,
        mut plan: Plan,
        mut reads: Reads,
        claims: &[Claim],
    ) -> Result<Outcome, Stop<Error<C>>> {
        let &Run { home, holder, .. } = self;
        self.probe.get_or_init(|| Commit::inquire(holder).into_txn());
        let (places, mutations) = plan.parts.remove(&holder.primary).expect("the primary is written");
        let (stamp, observed) = (home.stamp().await?, reads.take_observed(holder.primary));
        let now = stamp.version();
        let locks = plan.parts.into_iter().map(|(group, (places, mutations))| {
            let lock = Commit::lock(holder, None, now, reads.take_observed(group), mutations);
            async move { Ok((group, places, self.lock(group, lock).await?)) }
        });
        let ((), mut others) = try_join(self.lead_to_primary(), all(locks)).await?;
        if !SpanRule::ReadGroupsAreLocked.holds() {
            self.check_all(&mut claims.to_vec(), None).await?;
        }
        others.sort_unstable_by_key(|&(group, ..)| group);
        let later = self.stamp_again(stamp, others.iter().map(|(.., results)| results)).await?;
        let version = others.iter().map(|(.., results)| results.version).fold(later, u64::max);
        let finish = Finish { holder, version, fingerprint: plan.fingerprint, places, others };
        let txn = home.pack(holder.primary, Commit::finish(finish, now, observed, mutations)).await?;
        // One copy that is kept out says nothing of another.
        self.is_sent.set(SpanRule::SentFinishLeavesDoubt.holds());
        match self.send_past_rivals(holder.primary, txn).await? {
            referred @ Outcome::Referred(_) => Err(Stop::Refused(referred)),
            outcome => Ok(outcome),
        }
    }

    /// Returns the version of a second stamp. An intent dates its rows by the offset of its Lock, so a version from after a rise would put
    /// their times hours ahead. A participant may have kept the Lock of another node, whose stamp was earlier than this run's `first`.
    async fn stamp_again(
        &self,
        first: Stamp,
        mut locked: impl Iterator<Item = &Committed>,
    ) -> Result<u64, Stop<Error<C>>> {
        let later = self.home.stamp().await?;
        let has_risen = later.offset() != first.offset() || locked.any(|it| it.version < later.risen_at());
        if has_risen && SpanRule::OneOffsetForAllSteps.holds() {
            let why = "the clocks have been put right during its commit".into();
            return Err(Stop::Refused(Outcome::Aborted { why }));
        }
        Ok(later.version())
    }

    /// Makes sure that whoever settles the transaction is led to this run's primary.
    async fn lead_to_primary(&self) -> Result<(), Stop<Error<C>>> {
        let &Run { home, holder: Holder { begun, primary, .. }, listed: (listed, id), .. } = self;
        let is_led = if listed == primary {
            !SpanRule::ReferralsBeforeTheDecision.holds() || home.lead_to(primary).await?
        } else {
            let referral = Commit::refer(id, begun, primary).in_format(Format::Six).into_txn();
            !SpanRule::ListedGroupRefersFirst.holds()
                || home.send(listed, referral).await? == Outcome::Referred(primary)
        };
        if is_led { Ok(()) } else { Err(Stop::Refused(Outcome::Cancelled)) }
    }

    async fn lock(&self, group: GroupId, lock: Commit) -> Result<Committed, Stop<Error<C>>> {
        let txn = self.home.pack(group, lock).await?;
        if group == self.holder.primary {
            self.probe.get_or_init(|| txn.clone());
        }
        match self.send_past_rivals(group, txn).await? {
            Outcome::Locked(results) => Ok(results),
            refusal => Err(Stop::Refused(refusal)),
        }
    }

    /// Sends a step until no other transaction's intent keeps it out.
    async fn send_past_rivals(&self, group: GroupId, txn: Txn) -> Result<Outcome, Stop<Error<C>>> {
        let mut met = None;
        loop {
            match self.home.send_for_client(group, txn.clone()).await? {
                Outcome::Blocked(rival) if self.yields_to(rival) => self.wait_for(group, rival).await?,
                Outcome::Blocked(rival) => self.displace(group, rival, &mut met).await?,
                outcome => return Ok(outcome),
            }
        }
    }

    /// Takes note of the final answer of this run's own primary.
    fn hear(&self, outcome: Outcome) -> Outcome {
        self.known.set(Some(outcome.version()));
        outcome
    }

    /// Checks what has only been read, and returns the commit's least version, and whether that has been closed there.
    async fn find_version(&self, least: u64, mut claims: Vec<Claim>) -> Result<(u64, bool), Stop<Error<C>>> {
        let closing = |version| {
            (self.home.may_close(version) && SpanRule::CloseBeforeTheCheck.holds()).then_some(version)
        };
        let mut closed = closing(least);
        let version = least.max(self.check_all(&mut claims, closed).await?);
        // A busy group's version is above each time that is closed. But what is still unchanged is below this one, so twice is enough.
        if closed != Some(version) && closing(version).is_some() {
            closed = Some(version);
            self.check_all(&mut claims, closed).await?;
        }
        Ok((version, closed == Some(version) && !claims.is_empty()))
    }

    /// Returns the least version that comes after all that was read.
    async fn check_all(&self, claims: &mut [Claim], closing: Option<u64>) -> Result<u64, Stop<Error<C>>> {
        let versions = all(claims.iter_mut().map(|claim| self.check(claim, closing))).await?;
        let highest = versions.into_iter().max().filter(|_| SpanRule::VersionAboveWhatWasRead.holds());
        Ok(highest.map_or(0, |version| version.saturating_add(1)))
    }

    /// Returns a version that is no lower than anything that was read. The claim then says that nothing has changed since this check.
    async fn check(&self, claim: &mut Claim, closing: Option<u64>) -> Result<u64, Stop<Error<C>>> {
        let (heed, mut met) = (Heed::Report(self.holder.txn), None);
        loop {
            let checked = match closing {
                Some(version) => self.home.close_and_check(claim, heed, version).await?,
                None => self.home.check(claim, heed).await?,
            };
            match checked {
                Checked::Holds { slot, version } => {
                    claim.renew(slot);
                    return Ok(version);
                }
                // A wait would help only if the rival failed, and meanwhile the rival may need this one's locks.
                Checked::Blocked(_, rival) if self.yields_to(rival) => return Err(Stop::Refused(conflict())),
                Checked::Blocked(group, rival) => self.displace(group, rival, &mut met).await?,
                Checked::Unknown(doubt) => {
                    return Err(Stop::Refused(Outcome::Aborted { why: doubt.to_string() }));
                }
                Checked::Changed => return Err(Stop::Refused(conflict())),
            }
        }
    }

    /// A transaction gives way only to older ones, so none waits for ever, and the oldest of some rivals wins.
    fn yields_to(&self, rival: Holder) -> bool {
        (rival.begun, rival.txn) < (self.holder.begun, self.holder.txn)
    }

    /// Waits for an older rival, and takes its node for dead if that lasts. But a rival that has cancelled this transaction is only slow.
    async fn wait_for(&self, group: GroupId, rival: Holder) -> Result<(), Stop<Error<C>>> {
        self.patience.note_rival();
        if self.home.await_release(group, rival).await? {
            return Ok(());
        }
        if let Some(probe) = self.probe.get() {
            match self.home.send_for_client(self.holder.primary, probe.clone()).await? {
                Outcome::Locked(_) | Outcome::Blocked(_) | Outcome::Done => {}
                refusal => return Err(Stop::Refused(refusal)),
            }
        }
        Ok(settle(self.home, rival, group).await?)
    }

    /// Settles a younger rival, but only when it has `met` that twice. Unless the two need each other's groups, the younger has sent
    /// its decision by then.
    async fn displace(
        &self,
        group: GroupId,
        rival: Holder,
        met: &mut Option<Holder>,
    ) -> Result<(), Error<C>> {
        self.patience.note_rival();
        if met.replace(rival) == Some(rival) {
            settle(self.home, rival, group).await?;
        }
        Ok(())
    }

    /// Makes a refusal final, unless another node has committed the transaction.
    async fn refuse(&self, mut refusal: Outcome, claims: &[Claim]) -> Result<Outcome, Error<C>> {
        // A mutation may have failed only because it follows from an outdated read of another group. Its client must then try again.
        if Fate::of(&refusal) == Fate::Refused && !matches!(refusal, Outcome::Aborted { .. }) {
            let checks = claims.iter().map(|claim| self.home.check(claim, Heed::Report(self.holder.txn)));
            if !join_all(checks).await.iter().all(|it| matches!(it, Ok(Checked::Holds { .. }))) {
                refusal = conflict();
            }
        }
        if !SpanRule::OnlyThePrimaryRefuses.holds() {
            return Ok(self.hear(refusal));
        }
        let ask = async |primary, txn| {
            let holder = Holder { primary, txn, ..self.holder };
            let (outcome, is_own) = (cancel(self.home, holder).await?, holder == self.holder);
            Ok(if is_own || !SpanRule::OnlyTheirPrimaryResolves.holds() {
                self.hear(outcome)
            } else {
                outcome
            })
        };
        Ok(match settle_listed(self.listed.0, self.listed.1, ask).await? {
            Outcome::Cancelled if Fate::of(&refusal) == Fate::Refused => refusal,
            outcome => outcome,
        })
    }
}
