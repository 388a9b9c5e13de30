//! Provisional reads, which mean nothing until their transaction has committed. See docs/guarantees.md.
//!
//! A lookup is answered from the applied rows, with the entries that this replica has voted for executed on top of them. Nobody
//! confirms that, because the commit checks each entity byte for byte. A query is checked by the changes since its state, so it
//! needs one that is applied and confirmed, and skips only the barrier.

use std::sync::Arc;
use std::time::Instant;

use quorate_entity::{Meter, Overlay, Reply, Window, apply, read_metered};
use quorate_protocol::{Answer, Effort, Footprint, Freshness, ReadStamp};
use quorate_storage::{Reach, View};

use crate::evaluate::LARGE_REPLY;
use crate::snapshots::Reader;
use crate::turns::Place;
use crate::{AttemptError, Driver, ReadRequest, ReadResult, SnapshotUse, Worker};

/// The most transactions that one lookup executes, and the most work that it does itself, in about nanoseconds.
const MAX_AHEAD: usize = 64;
const MAX_WORK: u64 = 96 << 10;

impl Worker {
    pub(super) async fn read_provisionally(
        &self,
        request: &Arc<ReadRequest>,
        deadline: Instant,
    ) -> Result<ReadResult, AttemptError> {
        let (group, tenant) = (request.group, request.read.tenant());
        let partition = self.options().partition_of(group);
        self.check_in_service()?;
        self.check_majority(group)?;
        let snapshot = if let SnapshotUse::Reuse(id) = request.snapshot {
            self.snapshots.borrow_mut().view(id.number, group).ok_or(AttemptError::SnapshotLost)?;
            SnapshotUse::None
        } else {
            self.prepay_commits(tenant, 1, deadline).await?;
            request.snapshot
        };
        if request.read.is_lookup() {
            let driver = self.driver(partition);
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
            if let Some((reply, view)) = self.look_ahead(driver, request) {
                self.meters.borrow_mut().reads += 1;
                let keep = || self.keep_snapshot(request, (view, 0), Reader::Transaction, turn);
                return Ok((reply, (snapshot == SnapshotUse::Keep).then(keep)));
            }
        }
        self.read_own_group(&Arc::new(request.with(|it| it.snapshot = snapshot)), deadline).await
    }

    /// Answers a lookup as if all that has been proposed were chosen, if that is quick and needs no disk.
    fn look_ahead(&self, driver: &Driver, request: &ReadRequest) -> Option<(Reply, View)> {
        let (ReadRequest { group, read, .. }, store) = (request, &self.shared.store);
        let view = store.view(*group, Reach::Memory).ok()?;
        let (applied, mut rows) = (view.head().applied, Overlay::new(&view));
        let entries = driver.look(|host, _| host.proposed(*group, applied, &read.footprint()))?;
        if entries.iter().map(|entry| entry.txns.len()).sum::<usize>() > MAX_AHEAD {
            return None;
        }
        let ahead =
            apply(&view, &store.catalog(), applied.next(), &entries, Effort::Quick, &mut Window::default());
        rows.changes = ahead.ok().filter(|ahead| ahead.effects.len() == entries.len())?.changes;
        let reply = read_metered(&rows, applied, read, &Meter::allowing(MAX_WORK)).ok()?.ok()?;
        // What is read past an intent would only abort its transaction. No commit checks the version of a missing entity.
        (reply.body.len() <= LARGE_REPLY
            && !reply.is_unfinished
            && (entries.is_empty() || !reply.has_missing()))
        .then_some((reply, view))
    }
}
