//! A vote says what its slot will do, so the votes that choose a slot also confirm it.
//!
//! While its vote syncs, a replica executes the entry after the ones that it has voted for in the slots before, and stores
//! nothing. Its *forecast* is the testimony that it will give if those entries are chosen. A digest covers every entry of the
//! log, so a forecast can match only a copy that has applied just those, and it then counts as any testimony does. The apply
//! takes over the forecast's rows, so that each replica executes an entry once.
//!
//! A vote never waits for its forecast. A late one follows in a message of its own, and a slot that has had none is
//! confirmed by testimony.
//! Script: confirm/the_votes_that_choose_a_slot_confirm_it

use std::collections::VecDeque;
use std::sync::Arc;

use super::OwnCopy;
use crate::context::Cx;
use crate::group::learner::Learner;
use crate::report::Event;
use crate::rules::Rule;
use crate::{
    AcceptorState, Ballot, Confirmed, Digest, Entry, Forecast, GroupMessage, Lane, Message, Outlook, Quorum,
    RegionId, RegionSet, Slot, Testimony,
};

/// Peers' forecasts of slots that have yet to be applied here are dropped beyond this.
const MAX_HEARD: usize = 512;

/// This replica's forecasts, and those of its peers that it cannot compare yet.
#[derive(Clone, Debug, Default)]
pub(in crate::group) struct Forecasts {
    /// The ballot of this replica's last vote. All its forecasts are of the entries that were proposed under that.
    ballot: Ballot,
    /// The last slot in which it has voted under that ballot, and the last whose vote has left.
    cast: Slot,
    sent: Slot,
    /// One for each of the slots that follow the applied one, as far as they go.
    made: VecDeque<Made>,
    /// The ballot of the entries that the disk was last given.
    asked: Ballot,
    is_running: bool,
    /// A slot that the disk has declined to forecast.
    declined: Slot,
    heard: Vec<(RegionId, Ballot, Testimony)>,
}

#[derive(Clone, Debug)]
struct Made {
    forecast: Forecast,
    /// It speaks of the copy as that was when the entry was executed, and so stays true whatever happens to the copy.
    testimony: Testimony,
}

impl Testimony {
    /// Whether it counts towards confirming beforehand the state that a replica with this acceptor foretells as its `own`.
    pub(super) fn attests(&self, own: &Testimony, acceptor: &AcceptorState) -> bool {
        (self.slot, self.digest) == (own.slot, own.digest)
            && self.installed <= acceptor.confirmed.slot
            && self.assumed <= acceptor.confirmed.slot
            && self.choice.is_same_as(acceptor.choice)
    }
}

impl Forecasts {
    /// Begins again for another group, and keeps a little of its memory.
    pub fn reset(&mut self) {
        let (mut made, mut heard) = (std::mem::take(&mut self.made), std::mem::take(&mut self.heard));
        made.clear();
        made.shrink_to(4);
        heard.clear();
        heard.shrink_to(4);
        *self = Forecasts { made, heard, ..Forecasts::default() };
    }

    pub fn prefetch(&self) {
        self.made.front().into_iter().for_each(crate::prefetch);
        crate::prefetch(&self.heard[..]);
    }

    pub fn note_vote(&mut self, slot: Slot, ballot: Ballot) {
        if ballot != self.ballot {
            (self.ballot, self.cast, self.sent) = (ballot, slot, Slot(0));
            self.made.clear();
        }
        self.cast = self.cast.max(slot);
    }

    /// The forecasts of the first of these entries, which are about to be applied. Other entries may have been chosen than
    /// those that were voted for. Script: confirm/a_forecast_of_an_entry_that_lost_is_not_applied
    pub fn forecasts_of(&self, learner: &Learner, entries: &[Entry]) -> Vec<Forecast> {
        let is_of = |(made, entry): &(&Made, &Entry)| {
            let voted = learner.entry(made.forecast.slot, self.ballot);
            voted.is_some_and(|voted| is_same(voted, entry)) || Rule::ForecastIsOfTheChosenEntry.is_off()
        };
        self.made.iter().zip(entries).take_while(is_of).map(|(it, _)| it.forecast.clone()).collect()
    }

    /// The state after the next `count` slots, if the forecasts of a majority will confirm that as soon as it is applied. The disk
    /// then keeps nothing to undo them. Only replicas that have themselves executed every unconfirmed slot count, and none that
    /// has news of an operator's choice, which has to be saved first.
    /// Script: confirm/a_lone_forecast_keeps_what_undoes_its_slot
    pub fn attested(&self, cx: &Cx, count: usize, acceptor: &AcceptorState) -> Option<Confirmed> {
        let own = &self.made.get(count.checked_sub(1)?)?.testimony;
        let attests = |it: &Testimony| it.attests(own, acceptor);
        let peers: RegionSet = self.heard.iter().filter(|it| attests(&it.2)).map(|it| it.0).collect();
        let is_majority =
            peers.with(cx.region()).count() >= cx.quorum().majority() || Rule::OnlyAMajorityAttests.is_off();
        (attests(own) && is_majority).then_some(Confirmed { slot: own.slot, digest: own.digest })
    }

    pub fn forget_own(&mut self) {
        self.made.clear();
    }

    pub fn forget_peer(&mut self, region: RegionId) {
        self.heard.retain(|(from, ..)| *from != region);
    }

    /// Forgets the slots up to this one, which has been applied with that digest. Returns whether the peers have been told
    /// so, or are about to be by a vote that is still syncing.
    pub fn note_applied(&mut self, slot: Slot, digest: Digest) -> bool {
        while self.made.pop_front_if(|it| it.forecast.slot < slot).is_some() {}
        let made = self.made.pop_front_if(|it| it.forecast.slot == slot && it.forecast.digest == digest);
        if made.is_none() {
            self.made.clear();
        }
        made.is_some() || (self.sent < slot && slot <= self.cast)
    }
}

impl OwnCopy<'_> {
    /// What a vote that is leaving says of its slot. If that has been applied meanwhile, it is the truth.
    pub fn forecast_for_vote(&mut self, cx: &Cx, slot: Slot, ballot: Ballot) -> Option<Testimony> {
        let it = &mut self.forecasts;
        if ballot == it.ballot {
            it.sent = it.sent.max(slot);
        }
        let Some(index) = slot.0.checked_sub(self.state.head.applied.next().0) else {
            return self.state.testimony_for_peers(cx, self.id);
        };
        let made = it.made.get(index as usize).filter(|_| ballot == it.ballot)?;
        Some(made.testimony).filter(|_| !cx.env.disputes.is_condemned(self.id))
    }

    /// The regions that are sent a vote at once. The others need it only for their own copies, unless the slot will have no
    /// forecast and needs their testimony. Script: basics/votes_that_nobody_waits_for_go_with_the_next_ping
    pub fn awaiting(&self, cx: &Cx, has_forecast: bool) -> RegionSet {
        if has_forecast || self.forecasts.is_running { self.awaited } else { cx.quorum().all() }
    }

    /// The entries that this replica has voted for since its last forecast, if the disk is to execute them now. Whatever is
    /// released goes first.
    pub fn next_outlook(&mut self, cx: &Cx) -> Option<Outlook> {
        let (after, it) = (self.applied(), &self.forecasts);
        let first = Slot(after.next().0 + it.made.len() as u64);
        let is_free = !self.learner.is_writing && self.learner.released.applied == after;
        if first > it.cast || first == it.declined || !is_free || cx.quorum() == Quorum::ONE {
            return None;
        }
        self.state.testimony_for_peers(cx, self.id)?;
        let slots = (first.0..=it.cast.0.min(after.0.saturating_add(2 * cx.env.settings.pipeline))).map(Slot);
        let entries = Vec::from_iter(slots.map_while(|slot| self.learner.entry(slot, it.ballot).cloned()));
        if entries.is_empty() {
            return None;
        }
        let earlier = it.made.iter().map(|it| it.forecast.clone()).collect();
        (self.forecasts.is_running, self.forecasts.asked) = (true, it.ballot);
        Some(Outlook { group: self.id, after, earlier, entries })
    }

    pub fn on_forecasts_made(&mut self, cx: &mut Cx, forecasts: Vec<Forecast>) {
        let (copy, it) = (self.state.testimony_for_peers(cx, self.id), &mut *self.forecasts);
        it.is_running = false;
        if it.asked != it.ballot {
            return;
        }
        let next = |it: &Forecasts| Slot(self.state.head.applied.next().0 + it.made.len() as u64);
        let (first, installed) = (next(it), self.state.provenance.unwrap_or_default().installed);
        for forecast in forecasts {
            // The disk may have mended the copy, and then vouches for less of it than this replica believes.
            let is_of_this_copy = forecast.slot == next(it) && forecast.installed <= installed;
            let Some(copy) = copy.filter(|_| is_of_this_copy) else { break };
            // Script: confirm/a_mere_copy_confirms_nothing_by_its_forecast
            let installed = if Rule::ForecastNamesItsCopy.is_off() { Slot(0) } else { copy.installed };
            let testimony = Testimony { slot: forecast.slot, digest: forecast.digest, installed, ..copy };
            cx.env.count(Event::Forecast);
            if forecast.slot <= it.sent {
                cx.env.count(Event::ForecastLate);
                for peer in cx.replica.peers() {
                    let message = GroupMessage::Forecast { ballot: it.ballot, testimony };
                    cx.env.send_on(Lane::of_vote(self.awaited, peer), peer, Message::Group(self.id, message));
                }
            }
            it.made.push_back(Made { forecast, testimony });
        }
        if next(it) == first {
            it.declined = first;
        }
    }

    pub fn on_forecast(&mut self, cx: &mut Cx, region: RegionId, ballot: Ballot, forecast: Testimony) {
        self.confirmations.note_reached(region, forecast.confirmed);
        if forecast.slot > self.applied() {
            if self.forecasts.heard.len() < MAX_HEARD {
                self.forecasts.heard.push((region, ballot, forecast));
            }
        } else if forecast.slot > self.confirmed() {
            self.compare_forecast(cx, region, ballot, forecast);
            self.weigh(cx);
        }
    }

    /// Compares the forecasts that have waited for the state that this replica now has.
    pub(super) fn compare_forecasts(&mut self, cx: &mut Cx) {
        let (applied, mut heard) = (self.applied(), std::mem::take(&mut self.forecasts.heard));
        for (region, ballot, forecast) in heard.extract_if(.., |(.., it)| it.slot <= applied) {
            self.compare_forecast(cx, region, ballot, forecast);
        }
        self.forecasts.heard = heard;
    }

    /// A forecast that differs is no contradiction if a later leader may have had other entries chosen.
    fn compare_forecast(&mut self, cx: &mut Cx, region: RegionId, ballot: Ballot, mut forecast: Testimony) {
        let own = self.digest_after(forecast.slot);
        // Script: confirm/a_wrong_forecast_confirms_nothing
        if Rule::ForecastMustMatch.is_off() {
            forecast.digest = own.unwrap_or_default();
        }
        if own == Some(forecast.digest) || ballot == self.state.leader {
            self.compare(cx, region, forecast);
        }
    }
}

/// A vote and the chosen entry nearly always share their transactions, which saves comparing them.
fn is_same(one: &Entry, other: &Entry) -> bool {
    (one.lease_regions, one.origin, one.floor) == (other.lease_regions, other.origin, other.floor)
        && (Arc::ptr_eq(&one.txns, &other.txns) || one.txns == other.txns)
}
