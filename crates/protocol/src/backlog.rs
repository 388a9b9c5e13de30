//! Paces catch-up in the background, so that a region that returns does not flood the WAN.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use crate::context::Env;
use crate::fetch_window::{self, FetchWindow, Reply, Way};
use crate::job::REPLY_BYTES;
use crate::link::{Link, Links};
use crate::share::Share;
use crate::{Basis, FetchItem, Fetched, GroupId, Instant, Lane, Message, NodeId, Slot};

const ITEMS_PER_FETCH: usize = 256;
/// What a group is expected to have missed, until a reply has shown more.
const USUAL_ITEM_BYTES: usize = 1 << 10;
/// A group that has its turn at comparing renews it whenever it is polled. One that has not for this long has gone.
const TURN_LAPSES_AFTER: Duration = Duration::from_secs(2);
/// Unused catch-up budget is saved up for at most this many microseconds, which limits a burst of fetches.
const BURST_MICROS: u64 = 50_000;
/// A peer that answers no fetch for this long has a stuck bulk lane, however well its stream flows.
const GIVE_UP_AFTER: Duration = Duration::from_secs(10);
/// A source is late in each second in which it has owed a reply for this long.
const LATE_REPLY: Duration = Duration::from_secs(1);
/// A source is left once its late seconds outnumber its prompt ones by this many. That comes just before
/// [`GIVE_UP_AFTER`], so a source that hangs also goes last in line.
const LEAVE_AT_LATENESS: u32 = 8;
/// A host that is coming back is squeezed for so long after such a delay.
const SQUEEZED_FOR: Duration = Duration::from_secs(3);
const SQUEEZED_AT: Duration = Duration::from_millis(60);
/// Which sources have been left is forgotten when nothing has been fetched in the background for this long.
const FORGET_AFTER: Duration = Duration::from_secs(60);

#[derive(Clone, Debug, Default)]
pub(crate) struct Backlog {
    /// The stale groups that are in memory, and the slot that each must reach.
    pub admitted: BTreeMap<GroupId, Slot>,
    /// The admitted groups that a client has asked for. They are fetched at once, outside the budget.
    demanded: BTreeSet<GroupId>,
    /// The groups that lack decided slots which no peer can send. They take no place among the admitted ones.
    pub stranded: BTreeSet<GroupId>,
    /// The admitted groups that have asked every peer for what is damaged or missing. They take no place either, since it is
    /// many seconds until they are stranded.
    pub in_vain: BTreeSet<GroupId>,
    pub fetched_bytes: u64,
    /// How many groups the last stock had.
    pub last_stock: Option<usize>,
    /// Whether this host had nothing to catch up on, when that was last reviewed.
    pub is_level: bool,
    /// Whether a replica in good standing awaits its summaries, or has marks that are being worked off.
    pub is_coming_back: bool,
    /// For how many reviews in a row every peer has been heard, and has said the same.
    pub peers_level_for: u32,
    /// Until this time, more pages are expected of summaries that leases are waiting for. Only groups that are
    /// in use catch up meanwhile.
    pub summaries_first_until: Instant,
    /// Whether a replica has fenced its past, and is of use to nobody until it has recovered.
    pub is_recovering: bool,
    pub share: Share,
    sources: BTreeMap<NodeId, Source>,
    /// The delay that the links to two regions have, which is likely to arise at this one. A network that queues each
    /// connection apart delays only the busiest, whichever peers fill it.
    shared_delay: Duration,
    /// Until then the host is *squeezed*: it is coming back, and a link has lately had a queue. What it fetches for its clients
    /// is then twice a region's usual traffic, so it is spread over the peers, and nothing is asked for twice in a hurry.
    squeezed_until: Instant,
    /// The groups whose turn it is to be compared with a peer's, and when each last said so.
    turns: BTreeMap<GroupId, Instant>,
    /// The bytes that may be asked for now. Each fetch is charged for its expected reply, and the difference is
    /// settled when the reply arrives.
    allowance: i64,
    refilled: Instant,
}

#[derive(Clone, Debug, Default)]
struct Source {
    items: VecDeque<FetchItem>,
    /// The bytes and the items of the last replies, in which each counts half as much as the next.
    answered: (usize, usize),
    window: FetchWindow,
    /// When the peer last replied, or when it was sent a fetch while none was in flight.
    replied: Instant,
    /// Whether fetches were taken out of the window while the peer was silent, and it has sent no reply since. Their groups
    /// may have missed the silence, and still wait (bug 2534).
    owes_forgotten: bool,
    given_up: Option<Instant>,
    lateness: u32,
    /// When it was left for being slow. That happens only once, so a copy ends even if all sources are slow.
    left: Option<Instant>,
}

/// Whether the item's answer is likely to take a whole reply.
fn is_heavy(item: &FetchItem) -> bool {
    item.page.is_some() || matches!(item.basis, Basis::Outline(_))
}

fn way(link: &Link, shared_delay: Duration) -> Way {
    Way::of(&link.pressure, link.round_trip().unwrap_or_default(), shared_delay)
}

fn size_of_all(fetched: &[(GroupId, Fetched)]) -> usize {
    fetched.iter().map(|(_, fetched)| fetched.size()).sum()
}

impl Source {
    fn bytes_per_item(&self) -> usize {
        self.answered.0.checked_div(self.answered.1).unwrap_or(USUAL_ITEM_BYTES).clamp(1, REPLY_BYTES)
    }

    fn items_per_fetch(&self) -> usize {
        (self.window.piece() / self.bytes_per_item()).clamp(1, ITEMS_PER_FETCH)
    }

    /// The items of the next fetch, and how many bytes they are expected to bring.
    fn take_items(&mut self) -> (Vec<FetchItem>, usize) {
        let light = self.items.iter().take(self.items_per_fetch()).take_while(|it| !is_heavy(it)).count();
        let expected = if light == 0 { REPLY_BYTES } else { light * self.bytes_per_item() };
        (self.items.drain(..light.max(1)).collect(), expected)
    }

    fn learn_from(&mut self, fetched: &[(GroupId, Fetched)], bytes: usize) {
        let items = fetched.iter().filter(|(_, it)| !matches!(it, Fetched::Later)).count().max(1);
        let is_alone = matches!(fetched, [(_, Fetched::Page { page, is_patch, .. })] if *is_patch || page.from.is_some());
        if !is_alone {
            self.answered = (self.answered.0 / 2 + 2 * bytes, self.answered.1.div_ceil(2) + 2 * items);
        }
    }

    /// Returns the budget that was reserved for their replies.
    fn drop_fetches(&mut self) -> i64 {
        (self.items, self.lateness, self.owes_forgotten) = (VecDeque::new(), 0, false);
        self.window.forget() as i64
    }
}

impl Backlog {
    pub fn admit(&mut self, group: GroupId, slot: Slot) {
        let goal = self.admitted.entry(group).or_default();
        *goal = slot.max(*goal);
    }

    /// Returns whether the group has just caught up, without any client's having asked for it.
    pub fn note_applied(&mut self, group: GroupId, applied: Slot) -> bool {
        let has_arrived = self.admitted.get(&group).is_some_and(|&goal| goal <= applied);
        if has_arrived {
            self.in_vain.remove(&group);
        }
        has_arrived && self.admitted.remove(&group).is_some() && !self.demanded.remove(&group)
    }

    /// Whether a stale group may be fetched at once for a client. If so, the caller must admit it.
    pub fn demand(&mut self, group: GroupId, window: usize) -> bool {
        self.demanded.contains(&group) || (self.demanded.len() < window && self.demanded.insert(group))
    }

    pub fn forget(&mut self, is_gone: impl Fn(GroupId) -> bool) {
        self.admitted.retain(|&group, _| !is_gone(group));
        self.demanded.retain(|&group| !is_gone(group));
        self.in_vain.retain(|&group| !is_gone(group));
        self.stranded.retain(|&group| !is_gone(group));
    }

    /// Queues a fetch. A transfer that has begun goes first, so that groups reach the disk whole and in the order of their keys.
    pub fn item(&mut self, peer: NodeId, item: FetchItem) {
        let items = &mut self.sources.entry(peer).or_default().items;
        let place = if is_heavy(&item) { items.partition_point(is_heavy) } else { items.len() };
        items.insert(place, item);
    }

    /// About how many pairs of replies the peer has yet to send. Neighbouring groups share blocks, so it rises in steps.
    pub fn queue_at(&self, peer: NodeId) -> usize {
        let replies = |it: &Source| it.items.len() / it.items_per_fetch() + it.window.in_flight();
        self.sources.get(&peer).map_or(0, replies) / 2
    }

    /// Whether it is the group's turn to be compared. So many have theirs at a time.
    pub fn take_turn(&mut self, now: Instant, group: GroupId, most: usize) -> bool {
        self.turns.retain(|_, renewed| now.since(*renewed) < TURN_LAPSES_AFTER);
        let has_turn = self.turns.len() < most || self.turns.contains_key(&group);
        self.turns.extend(has_turn.then_some((group, now)));
        has_turn
    }

    pub fn renew_turn(&mut self, now: Instant, group: GroupId) {
        self.turns.entry(group).and_modify(|renewed| *renewed = now);
    }

    pub fn end_turn(&mut self, group: GroupId) {
        self.turns.remove(&group);
    }

    pub fn has_queued(&self) -> bool {
        self.sources.values().any(|source| !source.items.is_empty())
    }

    /// Adds to the budget the size of an entry that has come live, and that must be fetched again because there
    /// was no room for it. Otherwise a group that is written faster than the budget would never catch up.
    /// Script: catch_up/a_group_that_is_written_faster_than_the_budget_catches_up
    pub fn credit(&mut self, bytes: usize) {
        self.allowance = self.allowance.saturating_add(bytes as i64);
    }

    /// Drops the fetches of each peer that has answered none for too long, or keeps answering late, so that their groups
    /// ask another peer. It must be called once a second.
    /// Scripts: catch_up/a_stuck_transfer_goes_to_another_peer, recovery/a_source_that_sends_its_pages_slowly_is_left
    pub fn review_sources(&mut self, now: Instant, links: &Links) {
        let is_idle = |it: &Source| it.items.is_empty() && now.since(it.replied) > FORGET_AFTER;
        let are_idle = self.sources.values().all(is_idle);
        for (&peer, source) in &mut self.sources {
            source.left.take_if(|_| are_idle);
            let owes = source.window.in_flight() > 0 || source.owes_forgotten;
            let owed = if owes { now.since(source.replied) } else { Duration::ZERO };
            source.lateness = source.lateness.saturating_add_signed(if owed > LATE_REPLY { 1 } else { -1 });
            let is_coming =
                links.get(peer).is_some_and(|it| it.pressure.may_be_bringing(now, source.replied));
            if owed > GIVE_UP_AFTER && !is_coming {
                source.given_up = Some(now);
            } else if source.lateness >= LEAVE_AT_LATENESS && source.left.is_none() {
                source.left = Some(now);
            } else {
                continue;
            }
            self.allowance += source.drop_fetches();
        }
    }

    /// When the peer was left for being slow, if it has been. Its queued items were dropped then.
    pub fn left(&self, peer: NodeId) -> Option<Instant> {
        self.sources.get(&peer)?.left
    }

    /// Whether an item that was queued for `peer` at the time `wanted` has since been dropped.
    pub fn has_given_up(&self, peer: NodeId, wanted: Instant) -> bool {
        self.sources.get(&peer).is_some_and(|source| source.given_up >= Some(wanted))
    }

    /// It is not forgotten that the peer has been left, or each new session would begin a slow copy again (bug 931).
    pub fn link_down(&mut self, peer: NodeId) {
        if let Some(source) = self.sources.get_mut(&peer) {
            self.allowance += source.drop_fetches();
            // The link may come back narrower.
            source.window = FetchWindow::default();
        }
    }
}

impl Env {
    pub fn is_squeezed(&self) -> bool {
        self.now < self.backlog.squeezed_until
    }

    fn do_clients_need_the_links(&self) -> bool {
        self.links.state.is_full() || self.link_load(self.now).is_bulk_late
    }

    /// How many bytes of summaries may be under way from the peer. They take what is spare, as fetches do.
    /// Script: catch_up/summaries_give_way_on_full_links
    pub fn room_for_summaries(&mut self, peer: NodeId, is_idle: bool) -> usize {
        let shared_delay = self.backlog.shared_delay;
        let window = &mut self.backlog.sources.entry(peer).or_default().window;
        self.links.get(peer).map_or(0, |link| window.room(self.now, way(link, shared_delay), is_idle))
    }

    /// A reply that a client waits for goes in the stream, unless the votes there are being delayed already.
    pub fn lane_for_reply(&self, peer: NodeId, fetched: &[(GroupId, Fetched)], background: bool) -> Lane {
        let is_delayed = self.links.get(peer).is_some_and(|it| it.pressure.delay() > fetch_window::MAX_DELAY);
        if background || is_delayed { Lane::Bulk } else { self.lane_for(size_of_all(fetched)) }
    }

    pub fn on_summary_page(&mut self, peer: NodeId, reply: Reply) {
        let is_room_needed = self.do_clients_need_the_links();
        if let Some((source, link)) = self.backlog.sources.get_mut(&peer).zip(self.links.get(peer)) {
            source.window.adjust(self.now, way(link, self.backlog.shared_delay), reply, is_room_needed);
        }
    }

    pub fn on_fetch_reply(&mut self, peer: NodeId, fetched: &[(GroupId, Fetched)], background: bool) {
        let bytes = size_of_all(fetched);
        let is_room_needed = background && self.do_clients_need_the_links();
        let backlog = &mut self.backlog;
        backlog.fetched_bytes += bytes as u64;
        backlog.sources.entry(peer).and_modify(|source| source.owes_forgotten &= !background);
        if let Some(source) =
            backlog.sources.get_mut(&peer).filter(|it| background && it.window.in_flight() > 0)
            && let Some(link) = self.links.get(peer)
        {
            let expected =
                source.window.end(self.now, way(link, backlog.shared_delay), bytes, is_room_needed);
            source.learn_from(fetched, bytes);
            source.replied = self.now;
            backlog.allowance += expected as i64;
        }
        // A fetch for a client cannot wait for the budget. Its bytes are charged too, but only so far that
        // clients cannot stop the background for long.
        let lowest =
            if background { i64::MIN } else { backlog.allowance.min(-(fetch_window::MAX_BYTES as i64)) };
        backlog.allowance = (backlog.allowance - bytes as i64).max(lowest);
    }

    pub fn send_background_fetches(&mut self) {
        let mut delays = self.link_load(self.now).delays;
        // A region that says that it is unwell is likely to be late for everybody (bug 2483).
        for (peer, _) in self.links.all.iter().filter(|(_, link)| link.health().is_some_and(|it| !it.well)) {
            delays[peer.region.index()] = None;
        }
        delays.sort_unstable();
        let are_cores_short = self.are_cores_short();
        let backlog = &mut self.backlog;
        backlog.shared_delay = delays[delays.len() - 2].unwrap_or_default();
        if backlog.is_coming_back && delays[delays.len() - 1] > Some(SQUEEZED_AT) {
            backlog.squeezed_until = self.now + SQUEEZED_FOR;
        }
        let earned = |micros: u64| (self.settings.catch_up_budget.saturating_mul(micros) / 1_000_000) as i64;
        let elapsed = self.now.since(std::mem::replace(&mut backlog.refilled, self.now)).as_micros() as u64;
        let ceiling = earned(BURST_MICROS).max(REPLY_BYTES as i64);
        backlog.allowance = (backlog.allowance + earned(elapsed)).min(ceiling);
        if backlog.is_recovering && are_cores_short {
            backlog.share.earn_without_votes(elapsed);
        }
        // The share goes first to the peer that owes least, so that a stuck one does not use it up.
        let mut sources = Vec::from_iter(&mut backlog.sources);
        sources.sort_by_key(|(_, source)| (source.window.in_flight(), source.replied));
        for (&peer, source) in sources {
            let Some(link) = self.links.get(peer).filter(|link| link.is_reachable(self.now)) else {
                // The budget that is reserved for a silent peer's replies is given back, so that the others
                // can use it.
                source.owes_forgotten |= source.window.in_flight() > 0;
                backlog.allowance += source.window.forget() as i64;
                continue;
            };
            while backlog.allowance > 0 && !source.items.is_empty() {
                let is_spare = source.window.has_room(self.now, way(link, backlog.shared_delay));
                if !is_spare && backlog.share.left() == 0 {
                    break;
                }
                let (items, expected) = source.take_items();
                let max_bytes = source.window.begin(self.now, expected);
                backlog.share.spend(expected, !is_spare);
                if source.window.in_flight() == 1 {
                    source.replied = self.now;
                }
                backlog.allowance -= expected as i64;
                self.out.messages.push((
                    peer,
                    Lane::Bulk,
                    Message::Fetch { items, background: true, max_bytes },
                ));
            }
        }
    }
}
