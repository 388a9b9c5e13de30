//! Provisional reads, which mean nothing until their transaction has committed. See docs/guarantees.md.
//!
//! A lookup is answered from the applied rows, with the entries that this replica has voted for executed on top of them. Nobody
//! confirms that, because the commit checks each entity byte for byte. A query is checked by the changes since its state, so it
//! needs one that is applied and confirmed, and skips only the barrier.
//!
//! The link of a chain also sees the commits that this replica has forwarded before it. Its queries wait for no write, unless one
//! that is in flight changes their results.

use std::sync::Arc;
use std::time::Instant;

use quorate_entity::{
    Basis, Check, Heed, Meter, Overlay, Read, Reply, Window, apply, read_metered, without_versions,
};
use quorate_protocol::{Answer, Effort, Entry, Footprint, Freshness, ReadStamp, TxnId};
use quorate_storage::{Reach, View};

use crate::evaluate::LARGE_REPLY;
use crate::snapshots::Reader;
use crate::turns::Place;
use crate::{AttemptError, Consistency, Driver, ReadRequest, ReadResult, SnapshotUse, Worker};

/// The most transactions that one lookup executes, and the most work that it does itself, in about nanoseconds.
const LIMITS: [usize; 2] = [64, 96 << 10];
/// Only one transaction at a time is an entity's link, and several regions' chains may be in flight before it.
const LIMITS_OF_A_LINK: [usize; 2] = [384, 512 << 10];

impl Worker {
    pub(super) async fn read_provisionally(
        &self,
        request: &Arc<ReadRequest>,
        txn: TxnId,
        deadline: Instant,
    ) -> Result<ReadResult, AttemptError> {
        let (group, tenant) = (request.group, request.read.tenant());
        let driver = self.driver(self.options().partition_of(group));
        self.check_in_service()?;
        self.check_majority(group)?;
        let snapshot = if let SnapshotUse::Reuse(id) = request.snapshot {
            self.snapshots.borrow_mut().view(id.number, group).ok_or(AttemptError::SnapshotLost)?;
            SnapshotUse::None
        } else {
            self.prepay_commits(tenant, 1, deadline).await?;
            request.snapshot
        };
        let link = || driver.look(|host, _| host.link_of(group, txn));
        if request.read.is_lookup() {
            let place = self.place_for(request, deadline);
            let known = driver.ask(None, |host, now, ticket| {
                host.read(now, ticket, group, Freshness::Provisional, Footprint::of([]), ReadStamp::NONE)
            });
            let answer = match &place {
                Some(place) => place.wait_beside(known).await,
                None => known.await,
            };
            if answer != Answer::Readable {
                return Err(self.explain(group, answer));
            }
            // A read that has to go on below finds its turn again.
            let turn = place.map(Place::keep);
            if let Some((reply, view)) = self.look_ahead(driver, request, txn, &request.read) {
                self.meters.borrow_mut().reads += 1;
                let keep = || self.keep_snapshot(request, (view, 0), Reader::Transaction, turn);
                return Ok((reply, (snapshot == SnapshotUse::Keep).then(keep)));
            }
        } else if snapshot == SnapshotUse::None && link().is_some() {
            // To wait for the earlier links would cost each a round of consensus, although few of them change the results (bug 6057).
            let at_once =
                request.with(|it| (it.consistency, it.snapshot) = (Consistency::Snapshot, snapshot));
            let (reply, _) = self.read_own_group(&Arc::new(at_once), deadline).await?;
            let basis = Basis::provisional(&reply.observed);
            let check = Read::check(
                tenant,
                group,
                Check { reads: request.read.footprint(), basis, heed: Heed::Wait },
            );
            if self.look_ahead(driver, request, txn, &check).is_some_and(|(it, _)| !it.is_other_state) {
                return Ok((reply, None));
            }
        }
        // The read below waits for the writes that have slots, and knows nothing of those that have only been forwarded.
        if let Some((turn, _)) = link().filter(|(_, forwarded)| !forwarded.is_empty()) {
            driver.ask(None, |host, now, ticket| host.take_turn(now, ticket, group, turn)).await;
        }
        self.read_own_group(&Arc::new(request.with(|it| it.snapshot = snapshot)), deadline).await
    }

    /// Answers a `read` for a request of this transaction as if all that has been proposed were chosen, and then all that its
    /// chain has forwarded. It does so only if that is quick, and needs no disk.
    fn look_ahead(
        &self,
        driver: &Driver,
        request: &ReadRequest,
        txn: TxnId,
        read: &Read,
    ) -> Option<(Reply, View)> {
        let (group, store) = (request.group, &self.shared.store);
        let view = store.view(group, Reach::Memory).ok()?;
        let (applied, mut rows) = (view.head().applied, Overlay::new(&view));
        let forwarded = driver.look(|host, _| host.link_of(group, txn)).map(|(_, forwarded)| forwarded);
        // The earlier links have read the contended entity, whatever this read is about.
        let reads = if forwarded.is_some() { Footprint::Everything } else { request.read.footprint() };
        let entries = driver.look(|host, _| host.proposed(group, applied, &reads))?;
        let [most_ahead, most_work] = if forwarded.is_some() { LIMITS_OF_A_LINK } else { LIMITS };
        let forwarded = forwarded.unwrap_or_default();
        if entries.iter().map(|entry| entry.txns.len()).sum::<usize>() + forwarded.len() > most_ahead {
            return None;
        }
        let (catalog, mut window) = (store.catalog(), Window::default());
        let mut next = applied.next();
        let mut execute = |rows: &Overlay<View>, entries: &[Entry]| {
            let ahead = apply(rows, &catalog, next, entries, Effort::Quick, &mut window).ok()?;
            next.0 += ahead.effects.len() as u64;
            (!ahead.effects.is_empty()).then_some(ahead)
        };
        let mut rest = &entries[..];
        for _ in 0..most_ahead / LIMITS[0] {
            if !rest.is_empty() {
                let ahead = execute(&rows, rest)?;
                rest = &rest[ahead.effects.len()..];
                rows.changes.extend(ahead.changes);
            }
        }
        rest.is_empty().then_some(())?;
        let is_ahead = !entries.is_empty() || !forwarded.is_empty();
        if !forwarded.is_empty() {
            let ahead = execute(&rows, &[Entry { txns: forwarded.into(), ..Entry::default() }])?;
            rows.changes.extend(without_versions(ahead.changes).ok()?);
        }
        let reply = read_metered(&rows, applied, read, &Meter::allowing(most_work as u64)).ok()?.ok()?;
        // What is read past an intent would only abort its transaction. No commit checks the version of a missing entity.
        (reply.body.len() <= LARGE_REPLY
            && !reply.is_unfinished
            && !(is_ahead && read.is_lookup() && reply.has_missing()))
        .then_some((reply, view))
    }
}
