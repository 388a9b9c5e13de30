//! Sends the digests of what this node applies to its peers, and hands what follows to `divergence`.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use rustc_hash::FxHashSet;

use super::Host;
use crate::context::{Env, Random};
use crate::dense_map::DenseMap;
use crate::group::Input;
use crate::job::Work;
use crate::replica::Replica;
use crate::{Digest, GroupId, Instant, Lane, Message, NodeId, Page, RegionSet, Slot, SlotDigest, Stop};

/// Digests leave once a second, or as soon as this many wait, so that sending them is always quick.
const MAX_UNSENT: usize = 256;
/// A node whose disk cannot keep up drops the digests beyond this many messages. Its own still go out.
const MAX_COMPARING: usize = 1024;

/// When a link breaks, the digests of this long before are sent again, since they may have been lost.
const KEEP_SENT: Duration = Duration::from_secs(15);
const MAX_SENT: usize = 65_536;
/// Those digests are collected this long after the break. By then this replica has applied every slot that
/// the peer had.
const SETTLE_AFTER_BREAK: Duration = Duration::from_millis(1500);

/// Digests on their way out, and on their way to being compared.
#[derive(Clone, Debug, Default)]
pub(super) struct Digests {
    /// The digests that wait to be sent, each with whether it comes from catching up in the background.
    unsent: Vec<(SlotDigest, bool)>,
    sent: VecDeque<(Instant, SlotDigest)>,
    /// When the link to each of these peers broke, until what it may have missed has been set aside for it.
    broken: BTreeMap<NodeId, Instant>,
    missed: BTreeMap<NodeId, Vec<SlotDigest>>,
    comparing: usize,
    /// The [`name`]s of the digests that have been executed here in this second and in the two before. A peer's digest is nearly
    /// always one of those, and the disk then need not be asked.
    recent: [FxHashSet<u64>; 3],
}

/// A hash that covers all of a digest's bits.
fn name((group, slot, digest): SlotDigest) -> u64 {
    let group = u128::from_le_bytes(group.0);
    let words = [group as u64, (group >> 64) as u64, slot.0, u64::from_le_bytes(digest.0)];
    words.into_iter().fold(0, |hash, word| Random(hash ^ word).draw())
}

impl Digests {
    /// These are the group's digests after each slot up to `last`, the latest first.
    pub fn remember(&mut self, group: GroupId, last: Slot, digests: impl Iterator<Item = Digest>) {
        let slots = (1..=last.0).rev().map(Slot);
        self.recent[0].extend(slots.zip(digests).map(|(slot, digest)| name((group, slot, digest))));
    }

    /// A copy has been replaced, so what it had executed says nothing any more.
    pub fn forget_recent(&mut self) {
        self.recent.iter_mut().for_each(FxHashSet::clear);
    }

    pub fn age_recent(&mut self) {
        self.recent.rotate_right(1);
        let usual = self.recent[1].len();
        self.recent[0].clear();
        self.recent[0].shrink_to(2 * usual);
    }

    pub fn link_down(&mut self, now: Instant, peer: NodeId) {
        self.broken.entry(peer).or_insert(now);
    }
}

impl Host {
    /// Why this node does not serve the group, if its copy is damaged or its replicas differ.
    pub fn stop(&self, group: GroupId) -> Option<Stop> {
        self.env.disputes.stop(group)
    }

    /// The disk says that it holds a damaged copy of the group. This replica stops serving the group, goes on
    /// voting in it, and replaces the copy with a peer's.
    ///
    /// The caller repeats this for as long as the disk says so, after a restart too, and because a repair can cross with new damage.
    /// No answer depends on how soon that is, since the disk itself gives out nothing of a damaged copy.
    /// Script: damage/three_damaged_copies_of_one_group_are_repaired
    pub fn damaged(&mut self, now: Instant, group: GroupId) {
        self.begin(now);
        self.with_dispute(group, |env, replica| env.note_damage(replica, group));
        self.finish();
    }

    /// The groups whose copies this host takes for damaged.
    pub fn damaged_groups(&self) -> impl Iterator<Item = GroupId> {
        self.env.disputes.damaged()
    }

    /// The disk no longer calls one of those groups damaged. It has read all of the copy after all, and executed the
    /// entries that it had passed over. As with [`Host::damaged`], no answer depends on when this is called.
    pub fn mended(&mut self, now: Instant, group: GroupId) {
        self.begin(now);
        self.with_dispute(group, |env, replica| env.note_mended(replica, group));
        self.env.start(Work::Examine(group));
        self.finish();
    }

    /// Has the replicas of a group compare their histories, as they do when their digests differ.
    pub fn compare(&mut self, now: Instant, group: GroupId) {
        self.begin(now);
        self.with_dispute(group, |env, replica| env.dispute(replica, group));
        self.finish();
    }

    /// An operator chooses this node's copy of the group. Each peer keeps its own aside, and takes this one.
    /// Returns the order's number, or `None` if this replica is not in good standing.
    ///
    /// `time` is read from a clock that the nodes roughly share. It only decides which of two orders that cross is the later.
    pub fn overrule(&mut self, now: Instant, group: GroupId, time: u64) -> Option<u64> {
        self.begin(now);
        let mut number = None;
        self.with_dispute(group, |env, replica| {
            number = replica.is_good().then(|| env.give_order(replica, group, time));
        });
        if number.is_some() {
            self.enter(group, Input::Chosen);
        }
        self.finish();
        number
    }

    /// Whether this node's copy of the group is damaged, or lacks slots that no peer can send.
    pub fn lacks_copy(&self, group: GroupId) -> bool {
        self.stop(group) == Some(Stop::Damaged) || self.missing_groups().contains(&group)
    }

    /// Whether this node's copy is damaged, and every region has lately said that it has no readable one.
    pub fn is_lost(&self, group: GroupId) -> bool {
        let regions = self.env.disputes.unreadable_beyond(group, Slot(0));
        regions.is_some_and(|regions| regions.count() == self.env.settings.quorum.count())
    }

    /// Whether this node's head of the group, readable or not, has every slot that its replica knows of.
    pub fn has_applied_all(&self, group: GroupId) -> bool {
        let replica = self.replicas.get(group.shard(self.env.settings.shards));
        replica.is_some_and(|it| {
            it.marks.starting_at(group).next() != Some(group) && !it.left_behind.contains(&group)
        }) && self.groups.has_applied(group, self.groups.busy(group).map_or(Slot(0), |it| it.heard()))
    }

    /// An operator gives up a group of which this node [lacks a copy](Host::lacks_copy). The caller repeats this until the node no longer does,
    /// and then [chooses](Host::overrule) its copy, which is the state in that page.
    pub fn give_up(&mut self, now: Instant, group: GroupId, page: Page) {
        self.begin(now);
        self.enter(group, Input::GivenUp(Box::new(page)));
        self.finish();
    }

    /// The regions that have durably stopped the group for the order with that number. It is `None` once a later order
    /// has taken its place.
    pub fn overruled(&self, group: GroupId, number: u64) -> Option<RegionSet> {
        self.env.confirmations(group, number)
    }

    pub(super) fn note_digest(&mut self, digest: SlotDigest, is_background: bool) {
        self.digests.unsent.push((digest, is_background));
        if self.digests.unsent.len() >= MAX_UNSENT {
            self.send_digests();
        }
    }

    /// Of any two replicas, the later to apply a slot tells the earlier, so every pair is compared. A replica
    /// that catches up on millions of groups tells only one peer, which has to read each from its disk.
    pub(super) fn send_digests(&mut self) {
        let mut unsent = std::mem::take(&mut self.digests.unsent);
        unsent.sort_unstable_by_key(|&((group, slot, _), _)| (group, std::cmp::Reverse(slot)));
        unsent.dedup_by_key(|((group, ..), _)| *group);
        let mut messages: DenseMap<NodeId, Vec<SlotDigest>> = DenseMap::default();
        let count = unsent.len();
        for (digest @ (group, ..), is_background) in unsent {
            let Some(replica) = self.replicas.get(group.shard(self.env.settings.shards)) else { continue };
            if !is_background {
                self.digests.sent.push_back((self.env.now, digest));
            }
            let peers = replica.peers().count().max(1);
            // Each peer gets whole ranges of ids. If neighbours went to different peers, all four would read
            // every block.
            let range = usize::from(u16::from_be_bytes([group.0[0], group.0[1]]) >> 2);
            let (skipped, told) = if is_background { (range % peers, 1) } else { (0, peers) };
            for peer in replica.peers().skip(skipped).take(told) {
                messages.get_or_insert_with(peer, || Vec::with_capacity(count)).push(digest);
            }
        }
        for (peer, digests) in messages.iter_mut() {
            self.env.send(peer, Message::Digests(std::mem::take(digests)));
        }
    }

    /// Sends a peer that has come back the digests that it may have missed. Otherwise a difference that arose
    /// just before a cut or a crash would show only at the group's next write.
    /// Script: divergence/copies_do_not_outvote_the_truth
    pub(super) fn resend_missed_digests(&mut self) {
        let (now, Digests { sent, broken, missed, .. }) = (self.env.now, &mut self.digests);
        for (peer, _) in broken.extract_if(.., |_, at| now.since(*at) >= SETTLE_AFTER_BREAK) {
            let missed = missed.entry(peer).or_default();
            missed.extend(sent.iter().map(|(_, digest)| *digest).take(MAX_SENT - missed.len()));
        }
        sent.drain(
            ..sent
                .partition_point(|(at, _)| now.since(*at) > KEEP_SENT)
                .max(sent.len().saturating_sub(MAX_SENT)),
        );
        let (env, replicas) = (&mut self.env, &self.replicas);
        missed.retain(|&peer, digests| {
            let is_back = env.is_healthy(peer);
            for digests in digests.chunks(MAX_UNSENT).filter(|_| is_back) {
                env.send_on(Lane::Bulk, peer, Message::Digests(digests.to_vec()));
            }
            !is_back && replicas.values().any(|replica| replica.holder(peer.region) == Some(peer))
        });
    }

    pub(super) fn on_digests(&mut self, mut digests: Vec<SlotDigest>) {
        digests.retain(|&digest| {
            let name = name(digest);
            !self.digests.recent.iter().any(|second| second.contains(&name))
        });
        if !digests.is_empty() && self.digests.comparing < MAX_COMPARING {
            self.digests.comparing += 1;
            self.env.start(Work::Compare(digests));
        }
    }

    pub(super) fn on_compared(&mut self, different: Vec<GroupId>) {
        self.digests.comparing -= 1;
        for group in different {
            self.with_dispute(group, |env, replica| env.dispute(replica, group));
        }
    }

    pub(super) fn pursue_disputes(&mut self) {
        for group in self.env.disputes.due(self.env.now) {
            self.with_dispute(group, |env, replica| env.next_round(replica, group));
            // This may answer reads, so it comes after the ruling.
            // Script: divergence/a_ruling_comes_before_a_stale_group_catches_up
            self.fetch_if_stale(group);
            // No client can make a stopped group ask for testimony, and a confirmation may decide the matter.
            if matches!(self.env.disputes.stop(group), Some(Stop::Undecided(_))) {
                self.enter(group, Input::Undecided);
            }
        }
    }

    /// A group that is in dispute, here or at a peer, catches up whatever the window. No client can make a stopped copy
    /// do so, and a copy that is behind can be neither a witness nor the source of a repair.
    /// Script: divergence/a_stale_copy_catches_up_when_its_group_is_stopped
    pub(super) fn fetch_if_stale(&mut self, group: GroupId) {
        let replica = self.replicas.get_mut(group.shard(self.env.settings.shards));
        if replica.is_some_and(|replica| replica.is_good() && replica.marks.contains(group)) {
            self.enter(group, Input::Poll);
        }
    }

    /// Like [`Host::with_dispute`], for a message, which counts only from a peer in good standing.
    pub(super) fn hear_dispute(
        &mut self,
        peer: NodeId,
        group: GroupId,
        act: impl FnOnce(&mut Env, &Replica),
    ) {
        self.with_dispute(group, |env, replica| {
            if replica.peer(peer.region) == Some(peer) {
                act(env, replica);
            }
        });
    }

    /// Acts on a group's dispute, and lets the group follow if that stops it, or begins or ends its repair.
    pub(super) fn with_dispute(&mut self, group: GroupId, act: impl FnOnce(&mut Env, &Replica)) {
        let Some(replica) = self.replicas.get_mut(group.shard(self.env.settings.shards)) else { return };
        let state = |env: &Env| (env.disputes.stop(group), env.disputes.sources(group));
        let before = state(&self.env);
        act(&mut self.env, replica);
        // A replica that is superseded drops its groups from memory, and may then be given the shard again (bug 2282).
        let is_repair_dropped =
            before.1 != RegionSet::NONE && replica.is_good() && !self.groups.is_busy(group);
        if state(&self.env) != before || is_repair_dropped {
            replica.review_damage(&mut self.env);
            self.enter(group, Input::Poll);
        }
    }
}
