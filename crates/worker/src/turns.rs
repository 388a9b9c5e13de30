//! Transactions whose entities are contended. They wait for a turn before they read, and send no commit that is doomed.

use std::time::Instant;

use quorate_entity::{Meter, Outcome, ReadSet, read_metered};
use quorate_protocol::version::Feature;
use quorate_protocol::{Answer, Footprint, GroupId, Turn};
use quorate_storage::Reach;

use crate::evaluate::ORDINARY;
use crate::{Consistency, Driver, ReadRequest, SnapshotUse, Worker};

/// A transaction's place in the line, and then its turn. Dropping it lets the next one go, so a read that fails or is
/// cancelled holds up nobody.
pub(crate) struct Place<'a> {
    driver: &'a Driver,
    group: GroupId,
    turn: Turn,
}

impl Place<'_> {
    /// Waits for the turn while the read waits to be `fresh`. A refusal of either ends both.
    pub async fn wait_beside(&self, fresh: impl Future<Output = Answer>) -> Answer {
        let check = |answer| if answer == Answer::Readable { Ok(()) } else { Err(answer) };
        let turn =
            self.driver.ask(None, |host, now, ticket| host.take_turn(now, ticket, self.group, self.turn));
        let both = tokio::try_join!(biased; async { check(fresh.await) }, async {
            let _waiting = quorate_trace::wait(quorate_trace::Wait::Lock);
            check(turn.await)
        });
        both.err().unwrap_or(Answer::Readable)
    }

    /// Keeps the turn until the transaction commits, or its snapshot is dropped.
    pub fn keep(self) -> Turn {
        std::mem::ManuallyDrop::new(self).turn
    }
}

impl Drop for Place<'_> {
    fn drop(&mut self) {
        let Place { driver, group, turn } = *self;
        driver.tell(move |host, now| host.leave_turn(now, group, turn));
    }
}

impl Worker {
    /// The place that a transaction's first read needs, if it does.
    pub(crate) fn place_for(&self, request: &ReadRequest, deadline: Instant) -> Option<Place<'_>> {
        let ReadRequest { group, consistency, snapshot: SnapshotUse::Keep, .. } = *request else {
            return None;
        };
        let (Consistency::ForUpdate(txn) | Consistency::Provisional(txn)) = consistency else { return None };
        let driver = self.driver(self.options().partition_of(group));
        driver.look(|host, now| host.has_contention(now, group)).then_some(())?;
        let wanted = self.entities_of(request)?;
        let entity = driver.look(|host, now| host.contended(now, group, &wanted))?;
        // A query reads only what has been applied.
        let is_provisional = consistency == Consistency::Provisional(txn) && request.read.is_lookup();
        let time_left = deadline.saturating_duration_since(Instant::now());
        // Only format 6 can check a read that has no version. A client from abroad would hold up the chain.
        let allows = |feature| self.shared.directory.map().allows(feature);
        let is_chained = is_provisional && request.visitor.is_none() && allows(Feature::TransactionFormat6);
        let visitor = request.visitor.filter(|_| allows(Feature::DistantTurns));
        let turn = Turn { txn, entity, is_provisional, is_chained, time_left, visitor };
        Some(Place { driver, group, turn })
    }

    /// The entities that a lookup names, or that a query would find now, if that is quick to tell. Its kind would not do,
    /// since two that query one kind seldom conflict.
    fn entities_of(&self, ReadRequest { group, read, .. }: &ReadRequest) -> Option<Footprint> {
        if read.is_lookup() {
            return Some(read.footprint());
        }
        let view = self.shared.store.view(*group, Reach::Memory).ok()?;
        let trial = read_metered(&view, view.head().applied, read, &Meter::allowing(ORDINARY)).ok()?.ok()?;
        Some(trial.observed.first_results())
    }

    /// The abort that the log would give to a transaction which has `observed` this, if memory shows that already.
    pub fn foresee_abort(&self, group: GroupId, observed: &ReadSet) -> Option<Outcome> {
        let view = self.shared.store.view(group, Reach::Memory).ok()?;
        let (abort, changed) = observed.foresee_abort(&view, view.head().applied)?;
        let driver = self.driver(self.options().partition_of(group));
        driver.tell(move |host, now| host.note_conflict(now, group, &changed));
        Some(abort)
    }
}
