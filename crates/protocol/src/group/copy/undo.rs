//! What undoes a slot takes room on the disk until the slot is confirmed, and a short entry can delete hundreds of megabytes.
//!
//! Peers testify only to their heads. So a replica that works through fetched entries asks for testimony on the slots in between, and
//! does not run far ahead of the answers. It asks with a *probe*, which is a fetch of the slot's own entry, since an answer with
//! entries testifies to the last of them. Unlike a question for testimony, that is answered to a replica that recovers too.
//! Script: confirm/a_replica_that_catches_up_confirms_on_its_way
//!
//! A disk may have no room at all for what would undo an entry. It then only says what the entry would do. The replica gives that as
//! its testimony, as it would a forecast, and applies the entry once the slot is sure to be confirmed. Room thus decides only when an
//! entry is applied. Script: confirm/disks_without_room_confirm_a_slot_before_they_apply_it

use std::time::Duration;

use super::OwnCopy;
use crate::context::Cx;
use crate::{
    Basis, Confirmed, FetchItem, Fetched, Instant, Message, Need, NodeId, RegionSet, Slot, Testimony, Undo,
};

/// A probe is sent once the disk has kept this much since the last.
const PROBE_BYTES: u64 = 256 << 10;
/// Applies wait for the probe's answer while the disk keeps this much.
const MAX_KEPT_BYTES: u64 = 16 << 20;
/// After this long, they go on without it.
const PROBE_LASTS: Duration = Duration::from_secs(1);
/// Testimony on an entry that waits is given and asked for this often.
const TELL_EVERY: Duration = Duration::from_millis(200);
/// Such an entry is offered to the disk this often, which may have room by then.
const OFFER_EVERY: Duration = Duration::from_secs(5);

#[derive(Clone, Debug, Default)]
pub(in crate::group) struct Undoing {
    /// What the disk has kept since the last probe.
    kept_bytes: u64,
    probe: Option<Probe>,
    /// How many probes have confirmed nothing. Each next one goes to another peer.
    misses: usize,
    waiting: Option<Waiting>,
}

#[derive(Clone, Copy, Debug)]
struct Probe {
    peer: NodeId,
    slot: Slot,
    /// What the disk has kept between the probe before and this one.
    kept_bytes: u64,
    until: Instant,
}

/// The next entry, for which the disk has no room.
#[derive(Clone, Copy, Debug)]
struct Waiting {
    /// The state that it would lead to.
    after: Confirmed,
    tell_at: Instant,
    offer_at: Instant,
}

impl OwnCopy<'_> {
    /// Takes note of what an apply has done about undoing its slots.
    pub fn note_undo(&mut self, cx: &mut Cx, undo: Undo) {
        let (applied, now) = (self.applied(), cx.now());
        match undo {
            Undo::NoRoom(digest) => {
                let after = Confirmed { slot: applied.next(), digest };
                self.undoing.get_or_insert_default().waiting =
                    Some(Waiting { after, tell_at: now, offer_at: now + OFFER_EVERY });
            }
            Undo::Kept(_) if applied >= self.learner.unseen_until => *self.undoing = None,
            Undo::Kept(0) => {}
            Undo::Kept(bytes) => self.undoing.get_or_insert_default().kept_bytes += bytes,
        }
    }

    /// Whether the next entries must not be applied yet. It asks for the testimony that would end that.
    pub fn holds_applies(&mut self, cx: &mut Cx) -> bool {
        let (applied, confirmed, now) = (self.applied(), self.confirmed(), cx.now());
        let Some(it) = self.undoing else { return false };
        it.misses += usize::from(it.probe.take_if(|probe| probe.until <= now).is_some());
        it.waiting.take_if(|waiting| waiting.after.slot != applied.next() || waiting.offer_at <= now);
        if let Some(waiting) = &mut it.waiting {
            let (after, is_due) = (waiting.after, waiting.tell_at <= now);
            if is_due {
                waiting.tell_at = now + TELL_EVERY;
            }
            if self.attested_while_waiting(cx).is_some() {
                return false;
            }
            if is_due {
                self.seek_attestation(cx, after);
            }
            return true;
        }
        if confirmed >= applied {
            it.kept_bytes = 0;
            return false;
        }
        let holds = it.kept_bytes + it.probe.map_or(0, |probe| probe.kept_bytes) >= MAX_KEPT_BYTES;
        if it.kept_bytes >= PROBE_BYTES {
            self.probe(cx, applied);
        }
        holds && self.undoing.as_ref().is_some_and(|it| it.probe.is_some())
    }

    /// What this replica will testify once it has applied the entry that waits.
    fn foretold(&self, cx: &Cx, Confirmed { slot, digest }: Confirmed) -> Option<Testimony> {
        Some(Testimony { slot, digest, ..self.state.testimony_for_peers(cx, self.id)? })
    }

    fn seek_attestation(&mut self, cx: &mut Cx, after: Confirmed) {
        if let Some(testimony) = self.foretold(cx, after).filter(|_| cx.replica.is_good()) {
            self.tell_all(cx, testimony);
            self.ask_for_testimony(cx);
        }
        if after.slot <= self.learner.unseen_until || self.confirmations.knows_of_more_than(after.slot) {
            self.probe(cx, after.slot);
        }
    }

    /// The state after the entry that waits, if that will be confirmed as soon as the entry is applied.
    pub fn attested_while_waiting(&self, cx: &Cx) -> Option<Confirmed> {
        let after = self.undoing.as_ref()?.waiting?.after;
        if !self.state.is_choice_saved(cx) {
            return None;
        }
        let (own, acceptor) = (self.foretold(cx, after)?, &self.state.acceptor);
        let ahead = self.confirmations.ahead().filter(|(_, it)| it.attests(&own, acceptor));
        let regions: RegionSet =
            ahead.map(|it| it.0).chain(own.attests(&own, acceptor).then(|| cx.region())).collect();
        let is_known = self.confirmations.attested(after.slot, acceptor.choice) == Some(after);
        (is_known || regions.count() >= cx.quorum().majority()).then_some(after)
    }

    fn probe(&mut self, cx: &mut Cx, slot: Slot) {
        let Some(it) = self.undoing.as_mut().filter(|it| it.probe.is_none()) else { return };
        let sources = cx.replica.sources(cx.env);
        let Some(&peer) = sources.get(it.misses % sources.len().max(1)) else { return };
        let kept_bytes = std::mem::take(&mut it.kept_bytes);
        it.probe = Some(Probe { peer, slot, kept_bytes, until: cx.now() + PROBE_LASTS });
        let (after, need) = (Slot(slot.0 - 1), Need::CatchUp);
        let item = FetchItem { group: self.id, after, page: None, need, basis: Basis::OnRequest };
        cx.env.send(peer, Message::Fetch { items: vec![item], background: false, max_bytes: 1 });
    }

    /// Takes the answer to a fetch if it is the probe's, and returns whether it is.
    pub fn take_probed(&mut self, cx: &mut Cx, from: NodeId, fetched: &Fetched) -> bool {
        let (Some(it), Fetched::Entries { after, entries, testimony, .. }) = (&mut self.undoing, fetched)
        else {
            return false;
        };
        let is_its = |probe: &mut Probe| (probe.peer, probe.slot, 1) == (from, after.next(), entries.len());
        let Some(Probe { slot, .. }) = it.probe.take_if(is_its) else { return false };
        let testimony = testimony.filter(|testimony| testimony.slot == slot);
        it.misses += usize::from(testimony.is_none_or(|testimony| testimony.confirmed < slot));
        match testimony {
            Some(testimony) if slot <= self.applied() => {
                self.compare(cx, from.region, testimony);
                self.weigh(cx);
            }
            _ => self.keep_for_later(from, testimony),
        }
        true
    }
}
