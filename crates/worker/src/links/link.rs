//! One link that is up, and the inspection that keeps it alive or ends it.

use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use futures_util::future::AbortHandle;
use quorate_transport::redundancy::Losses;
use quorate_transport::session::{BULK_CONNECTIONS, Frame, Session};
use quorate_transport::{Copies, read_path};

use super::carriers::Sharing;

/// How often the links are inspected. Silence is counted in inspections and not in time, so that this node's own
/// pause is not held against a peer.
pub(super) const INSPECT_EVERY: Duration = Duration::from_millis(200);
/// After so many silent inspections, a link shares no connection. A quiet one speaks at every other.
pub(super) const DOUBTFUL_AFTER: u32 = 3;
/// After so many, a new connection may replace a link. TCP backs off while a path is dark, so a
/// new connection would be back sooner.
pub(super) const REPLACEABLE_AFTER: u32 = 5;
/// After so many, the link is closed.
pub(super) const DEAD_AFTER: u32 = 15;
/// A router can drop one flow and carry the others, so bulk connections are kept alive too, and that of a stream which rides on
/// another, once in so many inspections.
const BULK_KEEP_ALIVE_EVERY: u32 = 20;
/// When one of them has been silent for so many, the link shares no connection.
const BULK_DOUBTFUL_AFTER: u32 = 35;
/// The link is closed when one of them has been silent for so many. Any byte counts, so a thin link is not taken for dark.
const BULK_DEAD_AFTER: u32 = 50;

pub struct Link {
    pub(super) session: Arc<Session>,
    /// Ending them closes the connections.
    pub(super) tasks: Vec<AbortHandle>,
    pub(super) bulk_attached: usize,
    pub(super) silent_for: u32,
    bulk_silent_for: [u32; BULK_CONNECTIONS],
    inspections: u32,
    inspected: Instant,
    /// What the last keep-alive has said: whether the link is wanted, and which worker has it.
    told: Option<(bool, usize)>,
    unwanted_for: u32,
    /// The message that the stream is waiting for, and for how long it has.
    gap: Option<(u64, u32)>,
    pub(super) sharing: Sharing,
    /// The stream's socket, whose losses decide whether copies are sent.
    pub(super) socket: Option<OwnedFd>,
    losses: Losses,
}

impl Drop for Link {
    fn drop(&mut self) {
        self.tasks.iter().for_each(AbortHandle::abort);
    }
}

impl Link {
    pub(super) fn new(session: Arc<Session>, socket: Option<OwnedFd>) -> Link {
        Link {
            session,
            tasks: Vec::new(),
            bulk_attached: 0,
            silent_for: 0,
            bulk_silent_for: [0; BULK_CONNECTIONS],
            inspections: 0,
            inspected: Instant::now(),
            told: None,
            unwanted_for: 0,
            gap: None,
            sharing: Sharing::default(),
            socket,
            losses: Losses::default(),
        }
    }

    pub(super) fn is_replaceable(&self) -> bool {
        self.silent_for >= REPLACEABLE_AFTER && !self.session.heard.load(Relaxed)
    }

    /// The workers at its two ends, if it is fit to share a connection. A link whose worker is stuck at either end will be
    /// closed, and must have lost its passengers by then.
    pub(super) fn ends(&self) -> Option<[usize; 2]> {
        let (is_wanted, ours) = self.told?;
        let is_tended = self.inspected.elapsed() < INSPECT_EVERY * BULK_DOUBTFUL_AFTER
            && self.bulk_silent_for.iter().all(|&silent_for| silent_for < BULK_DOUBTFUL_AFTER);
        let is_fit = is_wanted
            && self.session.wanted_by_peer.load(Relaxed)
            && self.silent_for < DOUBTFUL_AFTER
            && is_tended;
        self.session.peers_worker.lock().filter(|_| is_fit).map(|theirs| [ours, theirs])
    }

    pub(super) fn decide_on_copies(&mut self, copies: Copies, are_links_full: bool) {
        let wanted = match copies {
            Copies::OnLoss => self
                .socket
                .as_ref()
                .and_then(read_path)
                .is_some_and(|path| self.losses.call_for_copies(path, are_links_full)),
            Copies::Always => !are_links_full,
            Copies::Never => false,
        };
        let wanted = wanted || self.session.carrier().is_some_and(|carrier| *carrier.copying.borrow());
        self.session.copying.send_if_modified(|copying| std::mem::replace(copying, wanted) != wanted);
    }

    /// Returns why the session must end, if it must.
    pub(super) fn inspect(&mut self, wanted: bool, worker: usize) -> Option<&'static str> {
        let session = &self.session;
        self.silent_for = if session.heard.swap(false, Relaxed) { 0 } else { self.silent_for + 1 };
        self.unwanted_for =
            if wanted || session.wanted_by_peer.load(Relaxed) { 0 } else { self.unwanted_for + 1 };
        let lasted = |gap| self.gap.filter(|&(old, _)| old == gap).map_or(0, |(_, lasted)| lasted + 1);
        self.gap = session.merge.lock().gap().map(|gap| (gap, lasted(gap)));
        (self.inspections, self.inspected) = (self.inspections.wrapping_add(1), Instant::now());
        let is_time_for_all = self.inspections.is_multiple_of(BULK_KEEP_ALIVE_EVERY);
        let has_news = self.told.replace((wanted, worker)) != Some((wanted, worker));
        if !session.spoke.swap(false, Relaxed) || has_news || is_time_for_all {
            session.stream.send(&Frame::KeepAlive { wanted, worker });
        }
        for (index, silent_for) in self.bulk_silent_for.iter_mut().enumerate() {
            let is_alive = session.heard_in_bulk[index].swap(false, Relaxed)
                || session.is_digesting[index].load(Relaxed);
            *silent_for = if is_alive { 0 } else { *silent_for + 1 };
            if is_time_for_all && session.bulk[index].backlog() == 0 {
                session.bulk[index].send(&Frame::KeepAlive { wanted, worker });
            }
        }
        if self.silent_for >= DEAD_AFTER {
            Some("the peer went silent")
        } else if self.bulk_silent_for.iter().any(|&silent_for| silent_for >= BULK_DEAD_AFTER) {
            Some("a bulk connection went silent")
        } else if self.gap.is_some_and(|(_, lasted)| lasted >= DEAD_AFTER) {
            Some("messages were lost with a connection that the stream has left")
        } else if session.overflowed() {
            Some("the peer does not keep up")
        } else if self.unwanted_for >= REPLACEABLE_AFTER {
            // By now its passengers' last messages have arrived.
            Some("no shard is shared any more")
        } else {
            None
        }
    }
}

#[cfg(test)]
mod tests {
    use quorate_protocol::{Message, NodeId, RegionId};

    use super::*;

    fn link() -> Link {
        Link::new(Arc::new(Session::new(1, NodeId { region: RegionId::new(0), number: 0 })), None)
    }

    /// Why a link that hears its peer all the time ends within the time that a silent one gets.
    fn end_of(link: &mut Link) -> Option<&'static str> {
        (0..=DEAD_AFTER).find_map(|_| {
            link.session.heard.store(true, Relaxed);
            link.inspect(true, 0)
        })
    }

    #[test]
    fn a_link_ends_when_its_stream_keeps_lacking_a_message() {
        let mut link = link();
        assert_eq!(end_of(&mut link), None);
        let message = Message::FetchReply { fetched: Vec::new(), background: false };
        link.session.merge.lock().add_original(1, message);
        assert!(end_of(&mut link).is_some_and(|why| why.contains("lost")));
    }

    #[test]
    fn a_link_ends_when_one_of_its_bulk_connections_is_dark() {
        let mut link = link();
        let session = link.session.clone();
        let mut ends_while_hearing = |connections: usize| {
            (0..BULK_DEAD_AFTER).any(|_| {
                let heard = session.heard_in_bulk[..connections].iter().chain([&session.heard]);
                heard.for_each(|heard| heard.store(true, Relaxed));
                link.inspect(true, 0).is_some()
            })
        };
        assert!(!ends_while_hearing(BULK_CONNECTIONS));
        assert!(session.bulk.iter().all(|outbox| outbox.backlog() > 0), "the peer must hear from us too");
        session.is_digesting[BULK_CONNECTIONS - 1].store(true, Relaxed);
        assert!(!ends_while_hearing(BULK_CONNECTIONS - 1));
        session.is_digesting[BULK_CONNECTIONS - 1].store(false, Relaxed);
        assert!(ends_while_hearing(BULK_CONNECTIONS - 1));
    }
}
