//! Taking the steps of transactions over several groups, and keeping other writes out meanwhile.

use std::ops::ControlFlow::{self, Break, Continue};

use bytes::Bytes;
use quorate_protocol::rules::{QueueRule, SpanRule};
use quorate_protocol::{Footprint, GroupId, Txn, TxnId};

use super::{Group, Step, hash_of};
use crate::write::commit::Proposal;
use crate::write::deletions::tidy::{forgettable_from, pages_after_tidy};
use crate::write::draft::Draft;
use crate::write::intent::{Finish, Holder, Intent, Phase, Record, Unfinished, Waiter, encode_revision};
use crate::write::{Committed, Format, Interrupt, Outcome, Refusal};
use crate::{Corrupt, Rows, codec, layout};

/// An encoded outcome, or `None` for a transaction that is postponed.
type Answer = Option<Bytes>;

impl<R: Rows> Group<'_, R> {
    /// Answers a transaction that is such a step, or that comes to an unfinished group, unless the usual rules decide it.
    #[inline(never)]
    pub(super) fn in_phases(
        &mut self,
        (txn, format): (&Txn, Format),
        begun: u64,
        proposal: Option<&Proposal>,
        phase: Option<Box<Phase>>,
    ) -> Step<ControlFlow<Answer>, R> {
        if phase.is_some() && !self.budget.begin_transaction() {
            return Ok(Break(None));
        }
        let outcome = match (phase.map(|phase| *phase), proposal) {
            (Some(Phase::Lock { holder, others }), Some(proposal)) if txn.id == holder.lock_id() => {
                Some(self.lock_once((txn, format), holder, others, proposal)?)
            }
            (Some(Phase::Finish(finish)), Some(proposal)) if txn.id == finish.holder.txn => {
                Some(self.finish_once(finish, proposal, format)?)
            }
            (Some(Phase::Inquire(txn)), None) => {
                Some(self.recall(txn, begun)?.unwrap_or_else(|| Outcome::Done.encode()))
            }
            (Some(Phase::Decide(committed)), None) => self.conclude(txn.id, begun, Some(committed))?,
            (Some(Phase::Resolve { holder, version }), None) => Some(self.resolve(holder, version)?),
            (Some(Phase::Clear { txn, resolved }), None) => Some(self.clear(txn, resolved)?),
            (Some(Phase::Deliver { .. } | Phase::Remove(_)), Some(step))
                if QueueRule::StepsWaitForIntents.holds() && self.must_wait(txn.id, step.now) =>
            {
                self.blocked()
            }
            (Some(Phase::Deliver { sender, positions }), Some(parcel))
                if positions.len() == parcel.changes.len() =>
            {
                Some(self.deliver(sender, &positions, parcel)?)
            }
            (Some(Phase::Remove(letters)), Some(removal)) => Some(self.remove(&letters, removal)?),
            (Some(Phase::Tidy), Some(step)) => Some(self.tidy(begun, step.now)?),
            (Some(_), _) => Some(Refusal::Garbled.encode(Format::Five)),
            (None, None) => {
                self.unfinished().stop_waiting_for(txn.id);
                self.conclude(txn.id, begun, None)?
            }
            (None, Some(proposal)) if proposal.referral.is_some() => {
                // Another node may run the same commit with this group as its primary, and its Decide would not see the referral.
                let may_have_rival = format >= Format::Six && SpanRule::ReferralMeetsThePrimarysLock.holds();
                if may_have_rival { self.conclude(txn.id, begun, None)? } else { None }
            }
            (None, Some(proposal)) => self.keep_out(txn.id, begun, proposal.now)?,
        };
        self.head.unfinished.take_if(|it| it.is_empty());
        Ok(if outcome.is_some() { Break(outcome) } else { Continue(()) })
    }

    /// An intent need not keep this out, because its conditions have been checked already.
    fn tidy(&mut self, begun: u64, now: u64) -> Step<Bytes, R> {
        let pages = pages_after_tidy(&self.rows, &self.head, now, &mut self.budget)?;
        pages.values().for_each(|page| self.digest(page.as_deref()));
        self.rows.changes.extend(pages);
        self.head.dedup.expire(&mut self.rows, begun).map_err(Interrupt::Failed)?;
        if forgettable_from(self.head.version) <= now {
            self.forget_recent_changes()?;
        }
        Ok(Outcome::Done.encode())
    }

    pub(super) fn unfinished(&mut self) -> &mut Unfinished {
        self.head.unfinished.get_or_insert_default()
    }

    /// The answer to a write while the group has an intent. It is not recorded, so another copy may still take effect.
    fn blocked(&self) -> Option<Bytes> {
        let intent = self.head.unfinished.as_ref()?.intent.as_ref()?;
        SpanRule::IntentsKeepWritesOut.holds().then(|| Outcome::Blocked(intent.holder).encode())
    }

    /// Whether an intent keeps out the write with this id and stamp. If so, the oldest such write gets the next turn.
    fn must_wait(&mut self, id: TxnId, now: u64) -> bool {
        let Unfinished { intent, waiting_write, .. } = self.unfinished();
        match intent {
            Some(intent) => Waiter::enter(waiting_write, id, now, intent.holder),
            None => drop(waiting_write.take_if(|it| it.ends_with(id, now))),
        }
        intent.is_some() && SpanRule::IntentsKeepWritesOut.holds()
    }

    /// Answers an ordinary write if the group has an intent.
    fn keep_out(&mut self, id: TxnId, begun: u64, now: u64) -> Step<Option<Bytes>, R> {
        let earlier = if self.unfinished().intent.is_some() { self.recall(id, begun)? } else { None };
        Ok(if earlier.is_none() && self.must_wait(id, now) { self.blocked() } else { earlier })
    }

    fn recall(&mut self, id: TxnId, begun: u64) -> Step<Option<Bytes>, R> {
        let outcome = self.head.dedup.recall(&self.rows, id, begun).map_err(Interrupt::Failed)?;
        outcome.iter().try_for_each(|outcome| self.budget.recall(outcome.len()))?;
        Ok(outcome)
    }

    pub(super) fn put(&mut self, row: Vec<u8>, value: Option<Bytes>) -> Step<(), R> {
        self.digest(Some(&hash_of(&row, value.as_deref()).to_le_bytes()));
        self.budget.copy(value.as_ref().map_or(0, Bytes::len))?;
        self.rows.changes.insert(row, value);
        Ok(())
    }

    fn lock_once(
        &mut self,
        (txn, format): (&Txn, Format),
        holder: Holder,
        others: Option<Vec<GroupId>>,
        proposal: &Proposal,
    ) -> Step<Bytes, R> {
        if others.is_some()
            && SpanRule::CancellationBarsTheLock.holds()
            && let Some(outcome) = self.recall(holder.txn, holder.begun)?
        {
            return Ok(outcome);
        }
        if let Some(outcome) = self.recall(txn.id, holder.begun)?.filter(|_| SpanRule::LockIsRecalled.holds())
        {
            return Ok(outcome);
        }
        if let Unfinished { intent: Some(intent), waiting_lock, .. } = self.unfinished() {
            Waiter::enter(waiting_lock, holder.txn, proposal.now, intent.holder);
        }
        if let Some(outcome) = self.blocked() {
            return Ok(outcome);
        }
        if let Some(behind) = self.unfinished().give_way(holder.txn, proposal.now) {
            return Ok(Outcome::Blocked(behind).encode());
        }
        self.head.dedup.expire(&mut self.rows, holder.begun).map_err(Interrupt::Failed)?;
        let outcome = match self.work_out(proposal, format) {
            Err(Interrupt::Refused(refusal)) => refusal.encode(format),
            worked_out => {
                let (draft, committed) = worked_out?;
                let (version, writes, rows) =
                    (draft.version, txn.writes.clone(), draft.revisions.len() as u32);
                let held = draft.revisions.values().flat_map(|it| &it.after).chain(&draft.letters);
                let (bytes, letters) = (held.map(|it| it.len() as u64).sum(), draft.letters.len() as u32);
                let intent =
                    Intent { holder, is_primary: others.is_some(), version, writes, rows, bytes, letters };
                self.digest(Some(&codec::checksum(&intent).to_le_bytes()));
                self.unfinished().intent = Some(intent);
                for (number, (row, revision)) in (0..).zip(draft.revisions) {
                    self.put(layout::intent_row(number), Some(encode_revision(&row, revision.after)))?;
                }
                for (number, letter) in (0..).zip(draft.letters) {
                    self.put(layout::held_letter_row(number), Some(letter))?;
                }
                if let Some(others) = others.filter(|others| !others.is_empty()) {
                    self.unfinished().records.push(holder.txn);
                    self.put(
                        layout::record_row(holder.txn),
                        Some(Record { holder, others, commit: None }.encode()),
                    )?;
                }
                Outcome::Locked(committed).encode()
            }
        };
        self.head.dedup.record(&mut self.rows, txn.id, holder.begun, &outcome);
        Ok(outcome)
    }

    /// Decides a transaction in a primary that it has not locked. This slot is its place in the serial order.
    fn finish_once(&mut self, finish: Finish, proposal: &Proposal, format: Format) -> Step<Bytes, R> {
        let Holder { txn, begun, .. } = finish.holder;
        if let Some(outcome) = self.conclude(txn, begun, None)? {
            return Ok(outcome);
        }
        if let Some(outcome) = self.recall(txn, begun)?.filter(|_| SpanRule::FinishIsRecalled.holds()) {
            return Ok(outcome);
        }
        if self.must_wait(txn, proposal.now)
            && let Some(outcome) = self.blocked()
        {
            return Ok(outcome);
        }
        self.head.dedup.expire(&mut self.rows, begun).map_err(Interrupt::Failed)?;
        let outcome = match self.finish(finish, proposal, format) {
            Err(Interrupt::Refused(refusal)) => refusal.encode(format),
            finished => finished?.encode(),
        };
        self.head.dedup.record(&mut self.rows, txn, begun, &outcome);
        Ok(outcome)
    }

    fn finish(&mut self, finish: Finish, proposal: &Proposal, format: Format) -> Step<Outcome, R> {
        let Finish { holder, version, fingerprint, places, others } = finish;
        let least = others.iter().map(|(.., results)| results.version).fold(version, u64::max);
        let floor = self.floor;
        if SpanRule::FinishIsAboveItsLocks.holds() {
            self.floor = floor.max(least.saturating_sub(1));
        }
        let worked_out = self.work_out(proposal, format);
        self.floor = floor;
        let (draft, own) = worked_out?;
        let parts = others.iter().map(|(_, places, results)| (&places[..], results));
        let whole = Committed::join(draft.version, fingerprint, parts.chain([(&places[..], &own)]));
        // Each node that runs the commit has its own stamp, and each participant keeps the first Lock that it gets.
        let Some(whole) = whole.filter(Committed::has_one_request_time) else {
            return Ok(Outcome::Cancelled);
        };
        self.adopt(draft, proposal.now)?;
        if !others.is_empty() {
            let (others, commit) =
                (others.iter().map(|it| it.0).collect(), Some((whole.version, fingerprint)));
            self.head.note_shared_commit();
            self.unfinished().records.push(holder.txn);
            self.put(layout::record_row(holder.txn), Some(Record { holder, others, commit }.encode()))?;
        }
        Ok(Outcome::Committed(whole))
    }

    fn record(&mut self, txn: TxnId) -> Step<Option<Record>, R> {
        let is_kept = self.unfinished().records.contains(&txn);
        is_kept.then(|| Record::load(&self.rows, txn)).transpose().map_err(Interrupt::Failed)
    }

    /// Takes the decision to commit, or else a cancellation, if this is the primary of a transaction that is not finished.
    /// That may be so for longer than outcomes are kept, so the intent and the record are looked at first.
    fn conclude(&mut self, txn: TxnId, begun: u64, decision: Option<Committed>) -> Step<Option<Bytes>, R> {
        let record = self.record(txn)?;
        let is_its_own = |it: &mut Intent| {
            it.holder.txn == txn && (it.is_primary || !SpanRule::OnlyThePrimaryIsCancelled.holds())
        };
        let Some(intent) = self.unfinished().intent.take_if(is_its_own) else {
            let commit =
                record.and_then(|it| it.commit).filter(|_| SpanRule::RecordOutlivesTheOutcome.holds());
            let Some((version, fingerprint)) = commit else { return Ok(None) };
            let kept = self.recall(txn, begun)?.filter(|outcome| *outcome != Outcome::Forgotten.encode());
            return Ok(
                kept.or_else(|| Some(Outcome::Committed(Committed::new(version, fingerprint)).encode()))
            );
        };
        let commit = decision.as_ref().map(|it| (it.version, it.fingerprint));
        self.release(&intent, commit.map(|(version, _)| version))?;
        match record {
            Some(record) if commit.is_some() => {
                self.head.note_shared_commit();
                self.put(layout::record_row(txn), Some(Record { commit, ..record }.encode()))?
            }
            Some(_) => self.delete_record(txn)?,
            None => {}
        }
        let outcome = decision.map_or(Outcome::Cancelled, Outcome::Committed).encode();
        self.head.dedup.record(&mut self.rows, txn, begun, &outcome);
        Ok(Some(outcome))
    }

    fn resolve(&mut self, holder: Holder, version: Option<u64>) -> Step<Bytes, R> {
        if !SpanRule::ResolveIsNeverTooOld.holds()
            && let Some(forgotten) = self.recall(holder.txn.step(2), holder.begun)?
        {
            return Ok(forgotten);
        }
        self.unfinished().stop_waiting_for(holder.txn);
        if let Some(intent) = self.unfinished().intent.take_if(|it| it.holder == holder && !it.is_primary) {
            // A group that has only been read keeps its version (bug 5955).
            let is_unwritten = self.head.has_met_format_six() && intent.writes == Footprint::of([]);
            let written = version.filter(|_| !is_unwritten);
            self.release(&intent, written.map(|it| if SpanRule::VersionIsShared.holds() { it } else { 0 }))?;
            if written.is_some() {
                self.head.note_shared_commit();
            } else if let Some(version) = version.filter(|_| SpanRule::WritesFollowAnEmptyIntent.holds()) {
                self.digest(Some(&version.to_le_bytes()));
                self.head.read_at = Some(version.max(intent.version));
            }
        } else if self.recall(holder.lock_id(), holder.begun)?.is_none() {
            // The Lock may still be on its way.
            self.head.dedup.record(
                &mut self.rows,
                holder.lock_id(),
                holder.begun,
                &Outcome::Cancelled.encode(),
            );
        }
        Ok(Outcome::Done.encode())
    }

    /// Deletes the rows of an intent, and with a version, makes them the entities' rows.
    fn release(&mut self, intent: &Intent, version: Option<u64>) -> Step<(), R> {
        if let Some(version) = version.map(|version| version.max(intent.version)) {
            // A quick apply must give up before it has loaded megabytes.
            self.budget.copy(intent.bytes as usize)?;
            let changes = intent.changes(&self.rows, version).map_err(Interrupt::Failed)?;
            let mut draft = Draft::new(&self.head, version, Format::Five);
            for (row, after) in &changes {
                let before = self.rows.get(row).map_err(Interrupt::Failed)?;
                self.budget.load_again(before.as_ref().map_or(0, Bytes::len))?;
                draft.revise(row, before, after.clone());
            }
            for number in 0..intent.letters {
                let letter = self.rows.get(&layout::held_letter_row(number)).map_err(Interrupt::Failed)?;
                draft.letters.push(letter.ok_or(Corrupt("a message of an intent"))?);
            }
            self.adopt(draft, version)?;
        }
        self.digest(Some(&intent.holder.txn.0));
        let letters = (0..intent.letters).map(layout::held_letter_row);
        (0..intent.rows).map(layout::intent_row).chain(letters).try_for_each(|row| self.put(row, None))
    }

    fn clear(&mut self, txn: TxnId, resolved: u64) -> Step<Bytes, R> {
        if self.record(txn)?.is_some_and(|it| it.commit.is_some() && codec::checksum(&it.others) == resolved)
        {
            self.delete_record(txn)?;
        }
        Ok(Outcome::Done.encode())
    }

    fn delete_record(&mut self, txn: TxnId) -> Step<(), R> {
        self.unfinished().records.retain(|&other| other != txn);
        self.put(layout::record_row(txn), None)
    }
}
