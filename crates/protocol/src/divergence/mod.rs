//! Noticing that the replicas of a group have executed its log differently, and mending that.
//!
//! Paxos makes the replicas agree on the entries. Only the determinism of the code that applies them
//! makes them agree on the rows, and a bug or a bad processor can break that. So each replica keeps a
//! running digest of what its entries did, and tells its peers the newest about once a second.
//!
//! A replica that is told a digest other than its own opens a dispute, and asks all peers for their
//! [`History`], in rounds. It rules on its own copy only:
//!
//! - If a majority of independent executions, or of confirmed copies, disagrees with it, it stops serving the group,
//!   keeps its copy aside, and installs a peer's state (`group/catch_up.rs`). Its votes and promises stay.
//! - If it differs from a copy that is not proved wrong, or from two rechecks, it stops serving, and replaces nothing.
//! - It serves again once it has the majority's copy, the majority has confirmed its own, or all agree.
//!
//! A stopped replica goes on voting and applying, so it holds up neither cursors nor recovery.
//!
//! A copy that the disk has damaged is stopped and replaced in the same way as one that was outvoted. The
//! rounds of questions then only find out which peers have a sound copy.

mod history;
mod orders;

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::time::Duration;

use history::Accounts;
pub use history::{Account, Fork, History, Stop};
use orders::Order;

use crate::context::Env;
use crate::job::Work;
use crate::replica::Replica;
use crate::report::Event;
use crate::writer::AfterSync;
use crate::{
    AcceptorState, Digest, GroupId, Instant, Lane, MAX_REGIONS, Message, NodeId, Notice, Quorum, Record,
    RegionId, RegionSet, Seq, Slot,
};

/// After this long a replica rules on the answers that it has, and begins a new round unless more are on their way.
const ROUND: Duration = Duration::from_millis(900);
/// A peer that can be heard has this long to answer, beside two of its round trips.
const PATIENCE: Duration = Duration::from_secs(3);
/// That time is doubled whenever it has proved too short, up to this many times.
const MAX_DOUBLINGS: u32 = 5;
/// A source of a repair that misses some rounds stays one for this long, so that its transfer goes on.
const KEEP_SILENT_SOURCE: Duration = Duration::from_secs(10);
/// One faulty node can differ in every group, and that must not take all of its peers' time.
const MAX_ROUNDS_PER_SECOND: usize = 256;

/// A group's digest after one slot.
pub type SlotDigest = (GroupId, Slot, Digest);

/// The groups whose replicas may differ.
#[derive(Clone, Debug, Default)]
pub(crate) struct Disputes {
    open: BTreeMap<GroupId, Dispute>,
    /// The latest of an operator's recent orders for each group.
    orders: BTreeMap<GroupId, Order>,
    rounds_this_second: usize,
}

#[derive(Clone, Debug, Default)]
struct Dispute {
    /// What has been ruled about this replica's copy. It is never [`Stop::Damaged`].
    stop: Option<Stop>,
    /// The disk says that the copy is damaged. The disk also remembers that, and forgets it in the very write that
    /// installs another state, so the protocol saves no record of its own that a crash could leave behind.
    is_damaged: bool,
    /// A recheck up to that slot has differed from this copy. That all replicas have the same copy then proves nothing.
    failed_recheck: Option<Slot>,
    /// The batch that makes `stop` durable.
    saved_by: Seq,
    /// The replicas that this replica may take a state from, in place of its own.
    sources: RegionSet,
    /// When each replica was last found sound.
    found_sound: [Instant; MAX_REGIONS],
    round: Option<Round>,
    /// For each replica that answered the last round, how far its readable state goes. It is 0 for a damaged copy.
    readable: [Option<Slot>; MAX_REGIONS],
    /// When the last round began, or was last prolonged.
    asked: Instant,
    /// A difference has been reported since then, which that round's answers may be too old to show.
    has_news: bool,
    /// How often [`PATIENCE`] has been doubled, and whether a history has come too late for its round since then.
    doublings: u32,
    has_had_late_answer: bool,
}

#[derive(Clone, Debug)]
struct Round {
    /// Tells its answers from late ones, which may speak of copies that have since been replaced.
    token: u64,
    began: Instant,
    accounts: Accounts,
    /// The replica was condemned before this round, so its peers have had time to see its history.
    may_repair: bool,
}

/// What to do with a history once it has been read from the disk.
#[derive(Clone, Debug)]
pub(crate) enum Purpose {
    Ask { token: u64 },
    Answer { peer: NodeId, token: u64, theirs: Box<Account> },
}

impl Dispute {
    fn reason(&self) -> Option<Stop> {
        if self.is_damaged { Some(Stop::Damaged) } else { self.stop }
    }

    fn patience(&self) -> Duration {
        PATIENCE * (1 << self.doublings)
    }

    /// Long histories on busy disks can take longer than a round. Each new round would add to that work, and none would
    /// be answered in time. Script: damage/a_repair_begins_although_histories_take_long_to_read
    fn give_up_round(&mut self, now: Instant) {
        let has_run_out = self.round.take().is_some_and(|round| now.since(round.began) >= self.patience());
        if has_run_out && std::mem::take(&mut self.has_had_late_answer) {
            self.doublings = MAX_DOUBLINGS.min(self.doublings + 1);
        }
        self.has_news = false;
    }

    fn may_take_from(&self, region: RegionId) -> bool {
        !matches!(self.stop, Some(Stop::Overruled(chosen, _)) if chosen != region)
    }

    /// Takes for sources the replicas that the round has found sound, and those that were until they fell silent.
    /// Script: divergence/a_repair_outlasts_moments_of_silence
    fn choose_sources(&mut self, now: Instant, sound: RegionSet, answered: RegionSet) {
        sound.iter().for_each(|region| self.found_sound[region.index()] = now);
        let is_silent = |region: &RegionId| {
            !answered.contains(*region) && now.since(self.found_sound[region.index()]) < KEEP_SILENT_SOURCE
        };
        let sources = sound.iter().chain(self.sources.iter().filter(is_silent));
        self.sources = sources.filter(|&region| self.may_take_from(region)).collect();
    }
}

impl Disputes {
    pub fn resuming(stopped: Vec<(GroupId, Stop)>) -> Disputes {
        let dispute = |(group, stop)| (group, Dispute { stop: Some(stop), ..Dispute::default() });
        Disputes { open: stopped.into_iter().map(dispute).collect(), ..Disputes::default() }
    }

    /// Why this replica does not serve the group, if it does not.
    pub fn stop(&self, group: GroupId) -> Option<Stop> {
        self.open.get(&group)?.reason()
    }

    /// What has been ruled about this replica's copy, whether or not it is damaged too.
    pub fn ruling(&self, group: GroupId) -> Option<Stop> {
        self.open.get(&group)?.stop
    }

    /// The last slot of a recheck that has differed from this replica's copy.
    pub fn failed_recheck(&self, group: GroupId) -> Option<Slot> {
        self.open.get(&group)?.failed_recheck
    }

    /// The copy has been replaced or confirmed.
    pub fn forget_failed_recheck(&mut self, group: GroupId) {
        self.open.entry(group).and_modify(|dispute| dispute.failed_recheck = None);
    }

    /// The groups that are stopped because their replicas differ.
    pub fn differing(&self) -> impl Iterator<Item = (GroupId, Stop)> {
        self.open.iter().filter_map(|(&group, dispute)| Some((group, dispute.stop?)))
    }

    /// How many groups are stopped because their copies here are damaged.
    /// Whether this replica's copy of the group is to be replaced.
    pub fn is_condemned(&self, group: GroupId) -> bool {
        self.stop(group).is_some_and(Stop::is_condemned)
    }

    pub fn count_damaged(&self) -> usize {
        self.damaged().count()
    }

    /// Those groups.
    pub fn damaged(&self) -> impl Iterator<Item = GroupId> {
        self.open.iter().filter(|(_, dispute)| dispute.is_damaged).map(|(&group, _)| group)
    }

    /// Whether this replica's copy of any of these groups is damaged.
    pub fn has_damage(&self, groups: std::ops::RangeInclusive<GroupId>) -> bool {
        self.open.range(groups).any(|(_, dispute)| dispute.is_damaged)
    }

    /// If this replica's copy is damaged: the regions that are known to have no readable state beyond that slot.
    pub fn unreadable_beyond(&self, group: GroupId, slot: Slot) -> Option<RegionSet> {
        let readable = self.open.get(&group).filter(|dispute| dispute.is_damaged)?.readable;
        Some(
            Quorum::SEVEN
                .regions()
                .filter(|it| readable[it.index()].is_some_and(|last| last <= slot))
                .collect(),
        )
    }

    /// Whether a crash could not take back the group's stop.
    pub fn is_saved(&self, group: GroupId, synced: Seq) -> bool {
        self.open.get(&group).is_none_or(|dispute| dispute.saved_by <= synced)
    }

    /// The replicas whose state may replace this replica's. It is empty unless a repair is under way.
    pub fn sources(&self, group: GroupId) -> RegionSet {
        self.open.get(&group).map_or(RegionSet::NONE, |dispute| dispute.sources)
    }

    pub fn forget(&mut self, is_gone: impl Fn(GroupId) -> bool) {
        self.open.retain(|&group, _| !is_gone(group));
    }

    /// Begins a new second. Returns the groups whose next round is due, the longest waiting first.
    pub fn due(&mut self, now: Instant) -> Vec<GroupId> {
        self.rounds_this_second = 0;
        self.orders.retain(|_, order| order.is_recent(now));
        let due = self.open.iter().filter(|(_, dispute)| now.since(dispute.asked) >= ROUND);
        let mut due: Vec<_> = due.map(|(&group, dispute)| (dispute.asked, group)).collect();
        due.sort_unstable();
        due.into_iter().take(MAX_ROUNDS_PER_SECOND).map(|(_, group)| group).collect()
    }
}

impl Env {
    /// Has the group's replicas compared, or compared again if that is under way.
    /// Script: divergence/a_difference_is_not_lost_in_an_older_round
    pub fn dispute(&mut self, replica: &Replica, group: GroupId) {
        match self.disputes.open.entry(group) {
            Entry::Occupied(open) => open.into_mut().has_news = true,
            Entry::Vacant(vacant) => {
                vacant.insert(Dispute::default());
                if self.disputes.rounds_this_second < MAX_ROUNDS_PER_SECOND {
                    self.next_round(replica, group);
                }
            }
        }
    }

    /// A group has been read from the disk. A copy that has yet to reach the slot of its verdict is an older one that was put
    /// back, and nothing could tell that once it had caught up and its log had been trimmed.
    pub fn note_loaded(&mut self, group: GroupId, applied: Slot) {
        if let Some(Stop::Outvoted(slot, _)) = self.disputes.ruling(group)
            && applied < slot
        {
            self.set_stop(group, Some(Stop::Unrepeatable(slot)));
        }
    }

    /// This replica has executed the slots of a state that it had installed, with another result.
    /// Script: confirm/a_recheck_that_differs_stops_the_group
    pub fn note_failed_recheck(&mut self, group: GroupId, fork: Fork) {
        if self.disputes.ruling(group).is_none() {
            self.set_stop(group, Some(Stop::Undecided(fork)));
        }
        self.disputes.open.entry(group).or_default().failed_recheck = Some(fork.differed);
    }

    /// Stops a group whose rows the disk cannot read, and begins its repair.
    pub fn note_damage(&mut self, replica: &Replica, group: GroupId) {
        if !std::mem::replace(&mut self.disputes.open.entry(group).or_default().is_damaged, true) {
            self.count(Event::GroupDamaged);
            self.out.notices.push(Notice::Stop { group, stop: Some(Stop::Damaged) });
            if self.disputes.rounds_this_second < MAX_ROUNDS_PER_SECOND {
                self.next_round(replica, group);
            }
        }
    }

    /// The copy is no longer damaged, and is still this replica's own. So whatever has been ruled about it stands.
    pub fn note_mended(&mut self, replica: &Replica, group: GroupId) {
        let Some(dispute) = self.disputes.open.get_mut(&group).filter(|it| it.is_damaged) else { return };
        (dispute.is_damaged, dispute.sources, dispute.round) = (false, RegionSet::NONE, None);
        self.out.notices.push(Notice::Stop { group, stop: dispute.stop });
        self.count(Event::DamageRepaired);
        self.dispute(replica, group);
    }

    /// A peer's state has been installed. If that peer served the group, a stopped replica may serve it again, unless an
    /// operator has chosen another's copy.
    pub fn note_installed(&mut self, replica: &Replica, group: GroupId, served_by: Option<RegionId>) {
        let Some(dispute) = self.disputes.open.get_mut(&group).filter(|it| it.reason().is_some()) else {
            return;
        };
        let was_ruled = dispute.stop.is_some();
        let may_serve = served_by.is_some_and(|region| dispute.may_take_from(region));
        if std::mem::take(&mut dispute.is_damaged) {
            (dispute.sources, dispute.round) = (RegionSet::NONE, None);
            self.count(Event::DamageRepaired);
        }
        if !may_serve {
            return;
        }
        if was_ruled {
            self.count(Event::GroupRepaired);
        } else {
            self.out.notices.push(Notice::Stop { group, stop: None });
        }
        self.set_stop(group, None);
        self.dispute(replica, group);
    }

    /// Rules on the round that is under way with the answers that it has, and begins another if need be.
    pub fn next_round(&mut self, replica: &Replica, group: GroupId) {
        let is_awaited = self.awaits_answers(replica, group);
        self.rule(replica, group, true);
        let Some(dispute) = self.disputes.open.get_mut(&group) else { return };
        dispute.asked = self.now;
        let may_repair = dispute.reason().is_some_and(Stop::is_condemned);
        if is_awaited && dispute.round.as_ref().is_some_and(|round| round.may_repair == may_repair) {
            return;
        }
        dispute.give_up_round(self.now);
        if !replica.is_good() {
            // A recovery waits until the group has caught up, which it does not during a repair.
            dispute.sources = RegionSet::NONE;
            return;
        }
        let token = self.random.draw();
        dispute.round = Some(Round {
            token,
            began: self.now,
            accounts: Accounts(self.settings.quorum.each(|_| None)),
            may_repair,
        });
        self.disputes.rounds_this_second += 1;
        self.start(Work::ReadHistory { group, purpose: Purpose::Ask { token } });
    }

    /// Whether answers to the round that is under way are likely to come yet. A replica whose links are slow would
    /// otherwise never hear any. Script: divergence/a_slow_region_stops_serving_its_wrong_copy
    fn awaits_answers(&self, replica: &Replica, group: GroupId) -> bool {
        let Some(dispute) = self.disputes.open.get(&group).filter(|_| replica.is_good()) else {
            return false;
        };
        let Some(Round { began, accounts, .. }) = &dispute.round else { return false };
        let is_coming = |peer: NodeId| {
            let round_trip = self.links.get(peer).and_then(|link| link.round_trip()).unwrap_or_default();
            self.is_reachable(peer)
                && self.links.is_up_since(peer, *began)
                && self.now.since(*began) < dispute.patience() + 2 * round_trip
        };
        replica.peers().filter(|peer| accounts.0[peer.region.index()].is_none()).any(is_coming)
    }

    pub fn on_history_read(
        &mut self,
        replica: &Replica,
        group: GroupId,
        purpose: Purpose,
        history: History,
        AcceptorState { confirmed, assumed, .. }: AcceptorState,
    ) {
        // Damage does not hide a verdict, which may be all that is left to speak against a copy of this one.
        // Script: divergence/a_verdict_outlasts_damage_to_the_outvoted_copy
        let verdict = self.disputes.ruling(group).filter(|stop| matches!(stop, Stop::Outvoted(..)));
        // What the disk has saved may be an earlier copy's.
        let is_this_copy = history.after(confirmed.slot) == Some(confirmed.digest);
        let confirmed = if is_this_copy { confirmed.slot } else { Slot(0) };
        let stop = verdict.or(self.disputes.stop(group));
        let account = Account {
            history,
            stop,
            confirmed,
            assumed,
            failed_recheck: self.disputes.failed_recheck(group),
        };
        match purpose {
            Purpose::Ask { token } => {
                for peer in replica.peers() {
                    let question = Message::AskHistory { group, token, account: account.clone() };
                    // An order leaves only once it is durable, and answers from before it would stop the chosen replica.
                    // Script: divergence/a_question_does_not_overtake_an_order
                    match self.has_given_order(group) {
                        true => self.writer.after_sync(AfterSync::Send(Lane::Stream, peer, question)),
                        false => self.send_on(Lane::Stream, peer, question),
                    }
                }
                self.on_account(replica, group, self.me, token, account);
            }
            Purpose::Answer { peer, token, theirs } => {
                let is_doubted = theirs.failed_recheck.is_some_and(|slot| slot > confirmed);
                if is_doubted
                    || account.history.fork(&theirs.history).is_some()
                    || theirs.condemns(&account.history)
                {
                    self.dispute(replica, group);
                }
                self.send(peer, Message::History { group, token, account });
            }
        }
    }

    pub fn on_account(
        &mut self,
        replica: &Replica,
        group: GroupId,
        from: NodeId,
        token: u64,
        account: Account,
    ) {
        let Some(dispute) = self.disputes.open.get_mut(&group) else { return };
        let Some(round) = dispute.round.as_mut().filter(|round| round.token == token) else {
            return dispute.has_had_late_answer = true;
        };
        round.accounts.0[from.region.index()] = Some(account);
        self.rule(replica, group, false);
    }

    /// Decides what the answers so far mean for this replica's copy. A difference stops a replica that may
    /// be right only once no more answers are expected.
    fn rule(&mut self, replica: &Replica, group: GroupId, is_time_up: bool) {
        let is_awaited = self.awaits_answers(replica, group);
        let Some(dispute) = self.disputes.open.get_mut(&group) else { return };
        let Some(Round { accounts, may_repair, .. }) = &dispute.round else { return };
        let Some(account @ Account { history: own, .. }) = &accounts.0[self.me.region.index()] else {
            return;
        };
        let is_over = is_time_up || replica.peers().all(|peer| accounts.0[peer.region.index()].is_some());
        if is_over && let Some(stop) = orders::revise(replica, self.me.region, dispute.stop, accounts) {
            return self.set_stop(group, Some(stop));
        }
        // A copy that is stopped anyway shares another's verdict only when all have had their say on what that rests on.
        let shared = accounts.refute(own).filter(|_| is_over || dispute.stop.is_none());
        // A chosen copy outvotes others only once a majority has it, so a witness that has heard a majority knows of it.
        // Script: divergence/a_witness_that_hears_only_an_outvoted_copy_keeps_its_own
        let has_heard_enough = accounts.answered().count() >= self.settings.quorum.majority();
        let refuted =
            accounts.outvote(own).or(shared.filter(|&slot| own.installed >= slot || has_heard_enough));
        let outvoted = refuted.map(|slot| Stop::Outvoted(slot, own.after(slot).unwrap_or_default()));
        let open_fork = || accounts.open_fork(own).or_else(|| accounts.doubt(account));
        let stop = match (dispute.reason(), outvoted) {
            (Some(stop), _) if stop.is_condemned() => {
                if is_over && *may_repair {
                    let last = |it: &Account| {
                        if it.history.digests.is_empty() { Slot(0) } else { it.history.applied }
                    };
                    dispute.readable = std::array::from_fn(|index| accounts.0.get(index)?.as_ref().map(last));
                    dispute.choose_sources(self.now, accounts.sound(), accounts.answered());
                }
                return;
            }
            (_, Some(outvoted)) => Some(outvoted),
            _ if !is_over => return,
            (Some(Stop::Undecided(fork)), None) => {
                let is_right = accounts.confirm(own, fork)
                    || accounts.are_unanimous(own) && dispute.failed_recheck.is_none();
                if !is_right || open_fork().is_some() {
                    return;
                }
                None
            }
            (_, None) => match open_fork() {
                Some(fork) => Some(Stop::Undecided(fork)),
                // A difference was reported, and silence does not take that back.
                None if is_awaited || accounts.answered().count() < self.settings.quorum.majority() => return,
                None => None,
            },
        };
        let goes_on = stop.is_none() && dispute.has_news;
        self.set_stop(group, stop);
        if goes_on {
            self.disputes.open.insert(group, Dispute::default());
        }
    }

    /// Stops the group at this replica, or with `None` serves it again and closes its dispute.
    pub fn set_stop(&mut self, group: GroupId, stop: Option<Stop>) {
        let before = self.disputes.ruling(group);
        if stop.is_none() {
            self.disputes.open.remove(&group);
        }
        if stop == before {
            return;
        }
        if stop.is_some() {
            let dispute = self.disputes.open.entry(group).or_default();
            (dispute.stop, dispute.saved_by, dispute.sources) = (stop, self.writer.open(), RegionSet::NONE);
            if before.is_none() {
                self.count(Event::GroupStopped);
            }
        }
        self.writer.write(self.now, Record::Stop(group, stop));
        self.out.notices.push(Notice::Stop { group, stop });
    }
}
