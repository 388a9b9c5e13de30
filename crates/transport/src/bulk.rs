//! Keeps large entries from piling up before a narrow link (bug 892).
//!
//! Megabytes can wait in the kernel and on the path, where the sender cannot see them. So the receiver acknowledges each
//! message of the bulk lane. All that is ever left out is a request for a vote, which a leader repeats for as long as it
//! needs that vote.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use quorate_protocol::{Ballot, GroupId, GroupMessage, Lane, Message, NodeId, Quorum, Slot};

use crate::session::BULK_CONNECTIONS;

/// A link lags once a large entry has been on its way for this long.
const LAGS_AFTER: Duration = Duration::from_secs(1);

/// Names one large entry, since a leader proposes only one in each slot under each ballot.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Proposal {
    group: GroupId,
    slot: Slot,
    ballot: Ballot,
}

impl Proposal {
    /// The large entry on which the message asks for a vote, if it does.
    fn of(message: &Message) -> Option<Proposal> {
        match *message {
            Message::Group(group, GroupMessage::Accept { slot, ballot, .. }) => {
                Some(Proposal { group, slot, ballot })
            }
            _ => None,
        }
    }
}

/// What one session has sent on its bulk connections and has not arrived, oldest first.
#[derive(Default)]
pub struct OnTheirWay {
    parcels: VecDeque<Parcel>,
    last_serial: u64,
    /// The size of each connection's parcels.
    bytes: [usize; BULK_CONNECTIONS],
    /// When the peer last said that each connection had brought something.
    moved: [Option<Instant>; BULK_CONNECTIONS],
}

struct Parcel {
    serial: u64,
    connection: usize,
    bytes: usize,
    proposal: Option<Proposal>,
    /// The group that waits for it, if one does.
    group: Option<GroupId>,
    sent: Instant,
}

impl Parcel {
    /// A second copy would only take the link from the first. Leaders that take turns would also send every undecided entry
    /// again under each ballot, faster than the link carries them, so a ballot waits for an earlier one's overdue entries.
    ///
    /// That holds only if this parcel is moving, or the connection that the new entry would take is late too. Otherwise this parcel's connection
    /// may be hanging, and ten seconds would pass before the link was made again (bug 893).
    fn holds_back(&self, new: Proposal, is_link_slow: bool) -> bool {
        self.proposal.is_some_and(|old| match self.is_overdue() {
            false => old == new,
            true => is_link_slow && (old == new || (old.group == new.group && old.ballot < new.ballot)),
        })
    }

    fn is_overdue(&self) -> bool {
        self.sent.elapsed() > LAGS_AFTER
    }
}

impl OnTheirWay {
    /// Gives a message of that size a serial number, and the connection on which least is ahead of it. A large entry that
    /// is held back gets neither.
    pub(crate) fn begin(&mut self, message: &Message, bytes: usize) -> Option<(u64, usize)> {
        // Idle connections take turns, so that none of them forgets how fast its path is.
        let connections = (0..BULK_CONNECTIONS).cycle().skip(self.last_serial as usize % BULK_CONNECTIONS);
        let connection = connections.take(BULK_CONNECTIONS).min_by_key(|&index| self.bytes[index])?;
        let is_late =
            self.parcels.iter().any(|parcel| parcel.connection == connection && parcel.is_overdue());
        let proposal = Proposal::of(message);
        if proposal.is_some_and(|new| {
            self.parcels.iter().any(|parcel| parcel.holds_back(new, is_late || self.has_moved(parcel)))
        }) {
            return None;
        }
        self.last_serial += 1;
        self.bytes[connection] += bytes;
        self.parcels.push_back(Parcel {
            serial: self.last_serial,
            connection,
            bytes,
            proposal,
            group: match message {
                Message::Group(group, _) => Some(*group),
                Message::FetchReply { fetched, background: false } => fetched.first().map(|it| it.0),
                _ => None,
            },
            sent: Instant::now(),
        });
        Some((self.last_serial, connection))
    }

    /// The peer has acknowledged the message with that serial number.
    pub fn end(&mut self, serial: u64) {
        let index = self.parcels.binary_search_by_key(&serial, |parcel| parcel.serial);
        if let Some(parcel) = index.ok().and_then(|index| self.parcels.remove(index)) {
            self.bytes[parcel.connection] -= parcel.bytes;
        }
    }

    /// The peer has said that a part of the message with that serial number has arrived.
    pub fn note_movement(&mut self, serial: u64) {
        if let Ok(index) = self.parcels.binary_search_by_key(&serial, |parcel| parcel.serial) {
            self.moved[self.parcels[index].connection] = Some(Instant::now());
        }
    }

    fn has_moved(&self, parcel: &Parcel) -> bool {
        self.moved[parcel.connection].is_some_and(|at| at.elapsed() < LAGS_AFTER)
    }

    /// The groups that wait for a message, each with the age of its oldest. Connections that hang are left out.
    pub fn moving(&self) -> BTreeMap<GroupId, Duration> {
        let is_moving = |parcel: &&Parcel| !parcel.is_overdue() || self.has_moved(parcel);
        let newest_first = self.parcels.iter().rev().filter(is_moving);
        newest_first.filter_map(|parcel| Some((parcel.group?, parcel.sent.elapsed()))).collect()
    }

    /// Whether a large entry has been on its way for long.
    pub fn lags(&self) -> bool {
        let oldest = self.parcels.iter().find(|parcel| parcel.proposal.is_some());
        oldest.is_some_and(Parcel::is_overdue)
    }
}

/// Takes out the large entries for peers that lag, if the others that get them make a majority with the sender. Such a peer
/// fetches what it has missed at its own pace, and little waits before its link if its vote is ever needed.
///
/// A peer whose pings are late too is not spared. Its link may be long and not narrow, and it would then take far longer to
/// fetch the entries than to be sent them (bug 895).
pub fn spare_laggards(
    quorum: Quorum,
    messages: &mut Vec<(NodeId, Lane, Message)>,
    lags: impl Fn(NodeId) -> bool,
    round_trip: impl Fn(NodeId) -> Option<Duration>,
) {
    let is_narrow = |peer| lags(peer) && round_trip(peer).is_some_and(|time| time < LAGS_AFTER / 2);
    // A node whose disk hangs acknowledges entries, but neither votes nor answers pings.
    let is_prompt = |peer| !lags(peer) && round_trip(peer).is_some();
    let prompt: Vec<(NodeId, Proposal)> = messages
        .iter()
        .filter_map(|(peer, _, message)| Some((*peer, Proposal::of(message).filter(|_| is_prompt(*peer))?)))
        .collect();
    if prompt.is_empty() {
        return;
    }
    messages.retain(|(peer, _, message)| {
        let Some(proposal) = Proposal::of(message).filter(|_| is_narrow(*peer)) else { return true };
        prompt.iter().filter(|&&(other, it)| other != *peer && it == proposal).count() + 1 < quorum.majority()
    });
}

#[cfg(test)]
mod tests {
    use quorate_protocol::{Entry, RegionId};

    use super::*;
    use crate::session::{Frame, Session};

    fn node(region: usize) -> NodeId {
        NodeId { region: RegionId::new(region), number: 0 }
    }

    fn accept(slot: u64) -> Message {
        let (slot, ballot, decided, entry) = (Slot(slot), Ballot::default(), Slot(0), Entry::default());
        Message::Group(GroupId([0; 16]), GroupMessage::Accept { slot, ballot, decided, entry })
    }

    #[test]
    fn a_large_entry_is_sent_again_only_after_its_first_copy_has_arrived() {
        let session = Session::new(1, node(1));
        let is_sent = |slot| {
            let backlog = || session.bulk.iter().map(|outbox| outbox.backlog()).sum::<usize>();
            let before = backlog();
            session.send_bulk(accept(slot));
            backlog() > before
        };
        assert_eq!([1, 1, 2].map(is_sent), [true, false, true]);
        session.on_their_way.lock().end(1);
        assert_eq!([1, 2].map(is_sent), [true, false]);
    }

    #[test]
    fn no_entry_is_put_behind_a_large_message_that_has_not_arrived() {
        let mut on_their_way = OnTheirWay::default();
        let (_, taken) = on_their_way.begin(&Message::Digests(Vec::new()), 8 << 20).unwrap();
        for slot in 1..20 {
            assert_ne!(on_their_way.begin(&accept(slot), 250_000).unwrap().1, taken);
        }
    }

    fn accept_under_next_ballot(slot: u64) -> Message {
        let mut message = accept(slot);
        if let Message::Group(_, GroupMessage::Accept { ballot, .. }) = &mut message {
            ballot.round += 1;
        }
        message
    }

    fn make_overdue(on_their_way: &mut OnTheirWay) {
        on_their_way.parcels.iter_mut().for_each(|parcel| parcel.sent -= 2 * LAGS_AFTER);
    }

    #[test]
    fn overdue_entries_are_not_sent_again_under_any_ballot_while_every_connection_is_late() {
        let mut on_their_way = OnTheirWay::default();
        let slots = 1..=BULK_CONNECTIONS as u64;
        let serials: Vec<u64> = slots.map(|slot| on_their_way.begin(&accept(slot), 1).unwrap().0).collect();
        make_overdue(&mut on_their_way);
        let again = accept_under_next_ballot(1);
        assert!(on_their_way.lags() && on_their_way.begin(&again, 1).is_none());
        assert!(on_their_way.begin(&accept(1), 1).is_none());
        serials.into_iter().for_each(|serial| on_their_way.end(serial));
        assert!(!on_their_way.lags() && on_their_way.begin(&again, 1).is_some());
    }

    /// Bug 892.
    #[test]
    fn an_entry_that_is_moving_is_not_sent_again_however_late_it_is() {
        let mut on_their_way = OnTheirWay::default();
        let (serial, _) = on_their_way.begin(&accept(1), 1).unwrap();
        make_overdue(&mut on_their_way);
        assert!(on_their_way.moving().is_empty());
        let frame = postcard::to_stdvec(&Frame::Bulk(serial, accept(1))).unwrap();
        on_their_way.note_movement(Frame::serial_in(&frame[..4]).unwrap());
        assert_eq!(on_their_way.moving().len(), 1);
        for again in [accept(1), accept_under_next_ballot(1)] {
            assert!(on_their_way.begin(&again, 1).is_none());
        }
    }

    /// Bug 893.
    #[test]
    fn an_entry_that_is_stuck_on_one_connection_is_tried_on_another() {
        for again in [accept(1), accept_under_next_ballot(1)] {
            let mut on_their_way = OnTheirWay::default();
            let (_, stuck) = on_their_way.begin(&accept(1), 1).unwrap();
            make_overdue(&mut on_their_way);
            assert!(on_their_way.begin(&again, 1).is_some_and(|(_, connection)| connection != stuck));
        }
    }

    #[test]
    fn a_laggard_is_spared_only_while_the_others_make_a_majority() {
        let sent_to = |asked: &[usize], laggards: &[usize]| {
            let mut messages = asked.iter().map(|&region| (node(region), Lane::Bulk, accept(1))).collect();
            spare_laggards(
                Quorum::FIVE,
                &mut messages,
                |peer| laggards.contains(&peer.region.index()),
                |_| Some(Duration::ZERO),
            );
            messages.iter().map(|(peer, ..)| peer.region.index()).collect::<Vec<_>>()
        };
        assert_eq!(sent_to(&[1, 2, 3, 4], &[3, 4]), [1, 2]);
        assert_eq!(sent_to(&[1, 2, 3, 4], &[2, 3, 4]), [1, 2, 3, 4]);
        assert_eq!(sent_to(&[1, 4], &[4]), [1, 4]);
    }

    /// Bug 895.
    #[test]
    fn a_peer_whose_pings_are_late_too_is_not_spared() {
        for late in [Some(LAGS_AFTER), None] {
            let mut messages = (1..5).map(|region| (node(region), Lane::Bulk, accept(1))).collect();
            let round_trip = |peer| if peer == node(4) { late } else { Some(Duration::ZERO) };
            spare_laggards(Quorum::FIVE, &mut messages, |peer| peer == node(4), round_trip);
            assert_eq!(messages.len(), 4);
        }
    }

    /// Bug 895.
    #[test]
    fn no_laggard_is_spared_in_favour_of_peers_that_do_not_answer_pings() {
        let mut messages = (1..5).map(|region| (node(region), Lane::Bulk, accept(1))).collect();
        let round_trip = |peer| (peer == node(3) || peer == node(4)).then_some(Duration::ZERO);
        spare_laggards(Quorum::FIVE, &mut messages, |peer| peer == node(4), round_trip);
        assert_eq!(messages.len(), 4);
    }
}
