//! Takes a peer's word for slots that votes will not release here: their entries, or the state after them.

use std::time::Duration;

use bytes::Bytes;

use super::Group;
use crate::context::Cx;
use crate::report::Event;
use crate::{Goods, Instant, Message, NodeId, Page, Seats, Slot, Want};

/// Votes should have released a slot well within this.
const STUCK_AFTER: Duration = Duration::from_millis(200);
/// A client's fetch goes to another peer after this long.
const ASK_ANOTHER_AFTER: Duration = Duration::from_millis(500);
/// Once every peer has had nothing, they are asked no more often than this.
const PAUSE: Duration = Duration::from_millis(200);
const PEERS: u32 = 4;

#[derive(Clone, Debug, Default)]
pub(super) struct CatchUp {
    asked: Option<Asked>,
    /// Fetches since the last progress that brought nothing, or nothing in time.
    misses: u32,
    not_before: Instant,
    /// A peer that has said that it is further on.
    hint: Option<NodeId>,
    /// Seats that have left a fetch unanswered since the last progress. Their hints are ignored.
    mute: Seats,
    transfer: Option<Transfer>,
    /// Waits for the disk.
    page: Option<Box<Page>>,
}

#[derive(Clone, Copy, Debug)]
struct Asked {
    peer: NodeId,
    at: Instant,
    background: bool,
}

/// A state of several pages that is on its way.
#[derive(Clone, Debug)]
struct Transfer {
    peer: NodeId,
    next: Bytes,
    upto: Slot,
}

impl CatchUp {
    pub fn is_transferring(&self) -> bool {
        self.transfer.is_some()
    }
}

impl Group {
    pub(super) fn hear_decided(&mut self, peer: NodeId, slot: Slot) {
        if slot > self.learner.released.applied {
            self.learner.hear_say(slot);
            self.catch_up.hint = Some(peer);
        }
    }

    pub(super) fn note_progress(&mut self, cx: &Cx) {
        self.progressed = cx.now();
        self.proposer.note_progress(cx.now());
        self.catch_up.misses = 0;
        self.catch_up.mute = Seats::NONE;
        self.catch_up.not_before = Instant::default();
        let released = self.learner.released.applied;
        self.catch_up.transfer.take_if(|transfer| transfer.upto <= released);
    }

    /// Whether the group is only part of the backlog, with no client waiting for it.
    pub(super) fn is_background(&self, cx: &Cx) -> bool {
        !self.has_clients() && cx.env.backlog.admitted.contains_key(&self.id)
    }

    pub(super) fn fetch_if_behind(&mut self, cx: &mut Cx) {
        if self.learner.heard <= self.learner.released.applied {
            self.catch_up.asked = None;
            return;
        }
        let is_stuck = cx.has_waited(self.progressed, STUCK_AFTER);
        // If only this seat's link to a reader is cut, its peers have released the slot.
        let is_held_up = || self.has_clients() && self.silent_readers(cx).is_some();
        if !is_stuck && !self.learner.has_missed_next() && !is_held_up() {
            return;
        }
        // If no peer has the slot either, then it is undecided, and only a leader can end that.
        let misses = self.catch_up.misses;
        if misses >= PEERS || (self.reads.are_blocked() && (is_stuck || misses > 0)) {
            self.proposer.fill_to = self.learner.heard;
        }
        // Before the summaries are in, most of the votes that a returning seat hears are in stale groups.
        if !self.has_clients() && cx.replica.awaits_summaries(cx.env) {
            cx.env.backlog.admit(self.id, self.learner.heard);
        }
        let background = self.is_background(cx) || self.catch_up.is_transferring();
        if self.is_answer_coming(cx, background)
            || self.catch_up.page.is_some()
            || cx.now() < self.catch_up.not_before
        {
            return;
        }
        let Some(peer) = self.choose_source(cx) else { return };
        let page = self.catch_up.transfer.as_ref().map(|transfer| transfer.next.clone());
        let want = Want { group: self.id, after: self.learner.released.applied, page };
        self.catch_up.asked = Some(Asked { peer, at: cx.now(), background });
        if background {
            cx.env.backlog.want(peer, want);
        } else {
            cx.env.send(peer, Message::Fetch { wants: vec![want], background });
        }
    }

    /// A fetch in the background has no time limit of its own, since the budget may hold it back for long.
    fn is_answer_coming(&mut self, cx: &Cx, background: bool) -> bool {
        let Some(asked) = self.catch_up.asked else { return false };
        let is_lost = asked.background && cx.env.backlog.has_given_up(asked.peer, asked.at);
        if is_lost || !cx.env.links.is_up_since(asked.peer, asked.at) || !cx.env.is_reachable(asked.peer) {
            self.catch_up.transfer = None;
        } else if asked.background {
            return background;
        } else if cx.now().since(asked.at) < ASK_ANOTHER_AFTER * (1 << self.catch_up.misses.min(3)) {
            return true;
        }
        self.catch_up.asked = None;
        self.catch_up.mute = self.catch_up.mute.with(asked.peer.seat);
        self.catch_up.misses += 1;
        false
    }

    fn choose_source(&mut self, cx: &Cx) -> Option<NodeId> {
        let catch_up = &mut self.catch_up;
        catch_up.transfer.take_if(|transfer| !cx.env.is_reachable(transfer.peer));
        let hint = catch_up
            .hint
            .take()
            .filter(|&peer| cx.env.is_reachable(peer) && !catch_up.mute.contains(peer.seat));
        catch_up.transfer.as_ref().map(|transfer| transfer.peer).or(hint).or_else(|| {
            let sources = cx.replica.sources(cx.env);
            sources.get(catch_up.misses as usize % sources.len().max(1)).copied()
        })
    }

    pub(super) fn on_goods(&mut self, cx: &mut Cx, peer: NodeId, goods: Goods) {
        let was_asked = self.catch_up.asked.take_if(|asked| asked.peer == peer).is_some();
        match goods {
            Goods::Entries { promise, after, entries } => {
                self.adopt_promise(cx, promise);
                let released = self.learner.released.applied;
                for entry in
                    entries.into_iter().skip(released.since(after) as usize).filter(|_| after <= released)
                {
                    cx.env.count(Event::EntriesFetched);
                    self.shun_silent_readers(cx);
                    self.learner.push_released(entry);
                    self.learner.hear_say(self.learner.released.applied);
                    self.note_progress(cx);
                }
            }
            Goods::Page { promise, page } => {
                self.adopt_promise(cx, promise);
                self.on_page(cx, peer, page);
            }
            Goods::Nothing if was_asked => {
                let catch_up = &mut self.catch_up;
                catch_up.transfer = None;
                catch_up.misses += 1;
                catch_up.not_before = if catch_up.misses >= PEERS { cx.now() + PAUSE } else { cx.now() };
            }
            Goods::Nothing | Goods::Later => {}
        }
    }

    fn on_page(&mut self, cx: &mut Cx, peer: NodeId, page: Box<Page>) {
        let expected = self.catch_up.transfer.as_ref().map(|transfer| (transfer.peer, &transfer.next));
        let is_expected = expected == page.from.as_ref().map(|from| (peer, from));
        if is_expected && self.catch_up.page.is_none() && page.head.applied > self.learner.released.applied {
            cx.env.count(Event::PageFetched);
            self.learner.hear_say(page.head.applied);
            self.catch_up.transfer =
                page.next.clone().map(|next| Transfer { peer, next, upto: page.head.applied });
            // A peer that sends the first pages and never the last must not be the next one asked again.
            let (failures, is_last) = ((self.catch_up.misses, self.catch_up.mute), page.next.is_none());
            self.catch_up.page = Some(page);
            self.note_progress(cx);
            if !is_last {
                (self.catch_up.misses, self.catch_up.mute) = failures;
            }
        }
    }

    /// The page to install next, unless entries have overtaken it.
    pub(super) fn take_page(&mut self, cx: &mut Cx) -> Option<Box<Page>> {
        let page =
            self.catch_up.page.take().filter(|page| page.head.applied > self.learner.released.applied)?;
        if page.next.is_none() {
            cx.env.count(Event::StateInstalled);
            self.learner.leap(page.head);
        }
        Some(page)
    }
}
