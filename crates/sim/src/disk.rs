//! A disk in memory that keeps the protocol's contract and no more: it forgets what is not synced,
//! trims logs, and lets transfers expire.

use std::cell::RefCell;
use std::collections::{BTreeMap, VecDeque};
use std::convert::Infallible;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::ops::ControlFlow;
use std::sync::Arc;

use bytes::{Buf, BufMut, Bytes};
use quorate_protocol::{
    AcceptorState, Advance, Advanced, Batch, Digest, Disk, Effort, Entry, Forecast, GroupId, Head, History,
    Outlook, Page, Provenance, Recheck, Record, ReplicaRecord, Saved, Shard, Slot, Stamp, Stop, Stored,
    Trail, Vote,
};

use crate::rows::{Rows, decided, is_expensive};

#[derive(Clone, Debug, Default)]
pub struct Group {
    pub acceptor: AcceptorState,
    pub head: Head,
    pub rows: Rows,
    pub votes: BTreeMap<Slot, Vote>,
    /// Zero, unless this copy, or one that it was taken from, has executed an entry wrongly. The rows stay
    /// right all the same, so that the oracle can go on checking everything else.
    pub mistake: Mistake,
    /// If a restart would not repeat that mistake: the slot in which it was made, and the mistake before it.
    passing: Option<(Slot, Mistake)>,
    pub installed: Slot,
    /// The head of the copy that the last install has replaced.
    replaced: Slot,
    undo: Undo,
    /// Whether the rows cannot be read. Here too they stay right for the oracle, but no job is given them.
    pub is_damaged: bool,
    /// The last slot that was executed before the rows were found damaged.
    executed: Slot,
    /// A running hash of all the entries up to the head.
    log_digest: u64,
    /// The last entries up to the head, each with the digest and the log's digest before it.
    log: VecDeque<(Entry, Digest, u64)>,
}

/// What stands for the rows with which a real store executes slots again. It goes wherever the state goes.
#[derive(Clone, Debug, Default)]
pub struct Undo {
    /// The slots after this one can be executed again.
    after: Slot,
    /// The last slot that was executed wrongly.
    erred: Slot,
    /// The first, if the state is wrong.
    first_erred: Slot,
    /// The entries of the slots that can be executed again.
    entries: Vec<Entry>,
}

/// No two wrong executions are wrong in the same way.
pub type Mistake = u32;
/// A mistake with this bit is not made again when the log is replayed.
pub const PASSING: Mistake = 1 << 31;
/// Every outcome that a wrong copy gives ends with this.
pub const WRONG: &[u8] = b"wrong";

impl Group {
    pub fn has_logged(&self, slot: Slot) -> bool {
        slot <= self.head.applied && self.head.applied.since(slot) < self.log.len() as u64
    }

    fn digest(&self) -> Digest {
        digest_of(self.log_digest, self.mistake)
    }

    fn history(&self) -> History {
        let earlier = self.log.iter().rev().map(|(_, digest, _)| *digest);
        let digests = std::iter::once(self.digest())
            .chain(earlier.take(self.head.applied.since(self.installed) as usize))
            .take(if self.is_damaged { 0 } else { History::MAX_DIGESTS })
            .collect();
        History { applied: self.head.applied, installed: self.installed, digests }
    }

    /// The slot that a real store takes the group back to, given the slots that its host knows to be confirmed, and whether that
    /// state is known to be wrong.
    pub fn last_confirmed(&self, first: Slot, last: Slot) -> Option<(Slot, bool)> {
        let slot = self.undo.after.max(if first <= last { last } else { Slot(0) });
        (slot >= self.replaced).then_some((slot, self.mistake != 0 && self.undo.erred <= slot))
    }

    pub fn stored(&self) -> Stored {
        Stored {
            acceptor: self.acceptor,
            head: self.head,
            votes: self.undecided().filter(|vote| vote.slot <= self.acceptor.highest).cloned().collect(),
            provenance: (!self.is_damaged)
                .then(|| Provenance { digest: self.digest(), installed: self.installed }),
        }
    }

    pub fn undecided(&self) -> impl DoubleEndedIterator<Item = &Vote> {
        self.votes.range(self.head.applied.next()..).map(|(_, vote)| vote)
    }
}

/// The outcome that a copy with that mistake gives.
fn spoil(outcome: Bytes, mistake: Option<Mistake>) -> Bytes {
    match mistake {
        Some(_) => [&outcome[..], WRONG].concat().into(),
        None => outcome,
    }
}

/// Like a real one, it covers the entries.
fn digest_of(log_digest: u64, mistake: Mistake) -> Digest {
    Digest((log_digest << 32 | u64::from(mistake)).to_be_bytes())
}

/// What a forecast has executed: its entry, and the copy before and after that.
struct Foreseen {
    entry: Entry,
    before: Digest,
    log_digest: u64,
    mistake: Mistake,
}

fn foreseen(forecast: &Forecast) -> &Foreseen {
    forecast.result.downcast_ref().expect("disk: a forecast is another disk's")
}

fn chain(log_digest: u64, entry: &Entry) -> u64 {
    BuildHasherDefault::<DefaultHasher>::default().hash_one((log_digest, entry))
}

/// One atomic change.
#[derive(Clone, Debug)]
pub enum Change {
    Batch(Batch),
    /// With the mistake that it makes in its first entry, if any.
    Apply(Advance, Option<Mistake>),
    /// With the digest of the state's log.
    Install(GroupId, Rows, Head, Mistake, u64, Undo),
    /// The disk finds that it cannot read some of the group's rows.
    Damage(GroupId),
    /// It can read them again, and has executed the entries that the group had passed over.
    Mend(GroupId),
}

/// All that is on a disk at one moment.
#[derive(Clone, Debug, Default)]
pub struct Image {
    pub stamp: Stamp,
    pub floor_limit: u64,
    pub replicas: BTreeMap<Shard, ReplicaRecord>,
    pub groups: BTreeMap<GroupId, Group>,
    pub stopped: BTreeMap<GroupId, Stop>,
}

impl Image {
    /// Returns the outcomes of the transactions that it applied.
    fn change(&mut self, change: &Change, shards: u16) -> Vec<Option<Bytes>> {
        let mut outcomes = Vec::new();
        match change {
            Change::Batch(batch) => {
                batch.records.iter().for_each(|record| self.record(record, shards));
                self.stamp = batch.stamp;
            }
            Change::Apply(Advance { group, entries, head, confirmed, .. }, mistake) => {
                let group = self.groups.entry(*group).or_default();
                if !group.is_damaged {
                    group.undo.after = group.undo.after.max(*confirmed);
                }
                if mistake.is_some() {
                    group.undo.erred = group.head.applied.next();
                    if group.mistake == 0 {
                        group.undo.first_erred = group.undo.erred;
                    }
                }
                for entry in entries {
                    let slot = group.head.applied.next();
                    let decided = decided(group.head, entry);
                    let wrong = Some(mistake.unwrap_or(group.mistake)).filter(|&it| it != 0);
                    let outcome = |txn| spoil(group.rows.apply(slot, txn), wrong);
                    outcomes.extend(decided.iter().map(outcome).map(Some));
                    outcomes.extend(entry.txns[decided.len()..].iter().map(|_| None));
                    group.log.push_back((entry.clone(), group.digest(), group.log_digest));
                    group.log_digest = chain(group.log_digest, entry);
                    if mistake.is_some_and(|mistake| mistake & PASSING != 0) {
                        group.passing.get_or_insert((slot, group.mistake));
                    }
                    group.mistake = mistake.unwrap_or(group.mistake);
                    group.head = group.head.after(entry);
                }
                group.head = *head;
                let Undo { after, entries: kept, .. } = &mut group.undo;
                kept.extend_from_slice(entries);
                kept.drain(..kept.len().saturating_sub(head.applied.since(*after) as usize));
            }
            Change::Install(group, rows, head, mistake, log_digest, undo) => {
                let group = self.groups.entry(*group).or_default();
                assert!(
                    head.applied >= group.head.applied,
                    "disk: an installed state is older than the last"
                );
                (group.replaced, group.rows, group.head) = (group.head.applied, rows.clone(), *head);
                (group.mistake, group.installed) = (*mistake, head.applied);
                (group.is_damaged, group.log_digest) = (false, *log_digest);
                (group.passing, group.undo) = (None, undo.clone());
                group.log.clear();
            }
            Change::Damage(group) => {
                let group = self.groups.entry(*group).or_default();
                if !std::mem::replace(&mut group.is_damaged, true) {
                    group.executed = group.head.applied;
                }
            }
            Change::Mend(group) => {
                let group = self.groups.entry(*group).or_default();
                group.is_damaged = false;
                // The log has no digests of the entries that were passed over, as if the state had been installed.
                if group.executed < group.head.applied {
                    group.installed = group.head.applied;
                }
            }
        }
        outcomes
    }

    fn record(&mut self, record: &Record, shards: u16) {
        match record {
            Record::AcceptorState(group, acceptor) => {
                let group = self.groups.entry(*group).or_default();
                group.acceptor = *acceptor;
                group.votes.retain(|&slot, _| slot <= acceptor.highest);
            }
            Record::Vote(group, vote) => {
                self.groups.entry(*group).or_default().votes.insert(vote.slot, vote.clone());
            }
            Record::Unvote(group, slot) => {
                if let Some(group) = self.groups.get_mut(group) {
                    assert!(
                        *slot <= group.head.applied,
                        "disk: a vote was deleted before its slot was applied"
                    );
                    group.votes.remove(slot);
                }
            }
            Record::Replica(shard, record) => drop(self.replicas.insert(*shard, (**record).clone())),
            Record::Stop(group, Some(stop)) => drop(self.stopped.insert(*group, *stop)),
            Record::Stop(group, None) => drop(self.stopped.remove(group)),
            Record::FloorLimit(limit) => self.floor_limit = *limit,
            Record::Forget(shard) => {
                self.stopped.retain(|group, _| group.shard(shards) != *shard);
                self.replicas.remove(shard);
                self.groups.retain(|group, _| group.shard(shards) != *shard);
            }
        }
    }

    /// Whether the disk knows that it cannot read the group's rows.
    pub fn is_damaged(&self, group: GroupId) -> bool {
        self.groups.get(&group).is_some_and(|group| group.is_damaged)
    }

    pub fn applied(&self, group: GroupId) -> Slot {
        self.groups.get(&group).map_or(Slot(0), |group| group.head.applied)
    }

    /// The last slot that a Prepare would be told is decided.
    pub fn decided(&self, group: GroupId) -> Slot {
        self.groups.get(&group).map_or(Slot(0), |group| group.acceptor.decided_beyond(group.head).applied)
    }

    /// Whether a Prepare would find `entry` in `slot` here, or be told that the slot is decided.
    pub fn holds(&self, group: GroupId, slot: Slot, entry: &Entry) -> bool {
        let vote = self.groups.get(&group).and_then(|group| group.votes.get(&slot));
        slot <= self.decided(group) || vote.is_some_and(|vote| vote.entry == *entry)
    }

    pub fn saved(&self, counter: &Trail) -> Saved {
        let unsettled = |(id, group): (&GroupId, &Group)| Some((*id, group.undecided().next_back()?.slot));
        let those =
            |is: fn(&Group) -> bool| self.groups.iter().filter(|it| is(it.1)).map(|it| *it.0).collect();
        Saved {
            floor_limit: self.floor_limit,
            damaged: those(|group| group.is_damaged),
            left_behind: those(|group| group.acceptor.decided.is_some()),
            stamp: self.stamp,
            counter: counter.last(),
            is_old: counter.proves_old(self.stamp),
            replicas: self.replicas.clone().into_iter().collect(),
            stopped: self.stopped.clone().into_iter().collect(),
            unsettled: self.groups.iter().filter_map(unsettled).collect(),
        }
    }
}

/// A machine's storage.
#[derive(Debug, Default)]
pub struct Drive {
    shards: u16,
    rows_per_page: usize,
    pub visible: Image,
    pub durable: Image,
    /// What leads from `durable` to `visible`.
    pub unsynced: VecDeque<Change>,
    pub pages_installed: u64,
    /// The next entry with a transaction is executed wrongly, in this way.
    pub next_mistake: Option<Mistake>,
    /// If the disk is short of room, for how many expensive entries it can keep what undoes them.
    pub room: Option<usize>,
    /// The group whose recheck has just made that mistake.
    pub misrechecked: Option<GroupId>,
    /// The copies that were kept aside, by group.
    pub kept: Vec<(GroupId, Mistake)>,
    exports: BTreeMap<u64, (GroupId, Head, Rows, Mistake, u64, Undo)>,
    next_export: u64,
    /// The rows so far, and the `from` that the next page must have.
    staged: BTreeMap<GroupId, (Rows, Option<Bytes>)>,
}

impl Drive {
    /// `first_export` keeps the names of this drive's transfers apart from all others.
    pub fn new(image: Image, shards: u16, rows_per_page: usize, first_export: u64) -> Drive {
        let (visible, durable) = (image.clone(), image);
        Drive { shards, rows_per_page, visible, durable, next_export: first_export, ..Drive::default() }
    }

    pub fn change(&mut self, change: Change) -> Vec<Option<Bytes>> {
        let outcomes = self.visible.change(&change, self.shards);
        self.unsynced.push_back(change);
        outcomes
    }

    /// Makes the oldest unsynced change durable.
    pub fn sync_one(&mut self) -> Option<Change> {
        let change = self.unsynced.pop_front()?;
        self.durable.change(&change, self.shards);
        Some(change)
    }

    pub fn forget_unsynced(&mut self) {
        self.restore(self.durable.clone());
    }

    pub fn restore(&mut self, image: Image) {
        let restored = Drive::new(image, self.shards, self.rows_per_page, self.next_export);
        *self =
            Drive { pages_installed: self.pages_installed, kept: std::mem::take(&mut self.kept), ..restored };
    }

    /// Executes the log again, as a store does when it is opened. Where that gives another result, it keeps what the first
    /// execution may have acknowledged, and stops the group.
    pub fn replay(&mut self) {
        let mut has_changed = false;
        for (&id, group) in &mut self.durable.groups {
            let Some((slot, mistake)) = group.passing.take().filter(|_| !group.is_damaged) else { continue };
            self.kept.push((id, std::mem::replace(&mut group.mistake, mistake)));
            group.installed = group.head.applied;
            if mistake == 0 {
                group.undo.erred = Slot(0);
            }
            if !matches!(self.durable.stopped.get(&id), Some(Stop::Overruled(..))) {
                self.durable.stopped.insert(id, Stop::Unrepeatable(slot));
            }
            has_changed = true;
        }
        if has_changed {
            self.forget_unsynced();
        }
    }

    /// Keeps only the last `keep` entries of each log, except in the groups that are known to be damaged. That takes a
    /// checkpoint, after which no restart undoes a mistake.
    pub fn trim(&mut self, keep: usize) {
        let groups = self.visible.groups.values_mut().chain(self.durable.groups.values_mut());
        for group in groups.filter(|group| !group.is_damaged) {
            group.log.drain(..group.log.len().saturating_sub(keep));
            group.passing = None;
        }
    }

    pub fn expire_exports(&mut self) {
        self.exports.clear();
    }

    fn export(&mut self, group: GroupId, from: Option<&Bytes>) -> Option<Page> {
        if self.visible.is_damaged(group) {
            return None;
        }
        let (export, start) = match from {
            Some(from) => {
                let mut from = &from[..];
                (from.try_get_u64().ok()?, from.try_get_u64().ok()? as usize)
            }
            None => {
                let state = self.visible.groups.get(&group).cloned().unwrap_or_default();
                self.next_export += 1;
                self.exports.insert(
                    self.next_export,
                    (group, state.head, state.rows, state.mistake, state.log_digest, state.undo),
                );
                (self.next_export, 0)
            }
        };
        let (_, head, rows, mistake, log_digest, undo) =
            self.exports.get(&export).filter(|(exported, ..)| *exported == group)?;
        let end = rows.0.len().min(start + self.rows_per_page);
        let next = (end < rows.0.len()).then(|| {
            let mut next = Vec::new();
            next.put_u64(export);
            next.put_u64(end as u64);
            next.into()
        });
        let rows = [
            &mistake.to_be_bytes()[..],
            &log_digest.to_be_bytes(),
            &undo.after.0.to_be_bytes(),
            &(undo.erred.0 as u32).to_be_bytes(),
            &(undo.first_erred.0 as u32).to_be_bytes(),
            &postcard::to_allocvec(if next.is_none() { &undo.entries[..] } else { &[] })
                .expect("entries encode"),
            &Rows::encode(&rows.0[start..end]),
        ]
        .concat()
        .into();
        Some(Page { head: *head, from: from.cloned(), next, rows })
    }

    /// A right copy that can be read is kept aside before a state replaces it that is wrong in a slot which it has applied.
    fn check_kept(&self, id: GroupId, arriving: &Undo, mistake: Mistake) {
        let Some(own) = self.visible.groups.get(&id).filter(|it| it.mistake == 0 && !it.is_damaged) else {
            return;
        };
        let is_lost =
            mistake != 0 && arriving.first_erred <= own.head.applied && self.kept.last() != Some(&(id, 0));
        assert!(!is_lost, "repair: a wrong state has replaced a right copy that was not kept aside");
    }

    fn install(&mut self, group: GroupId, page: &Page) {
        let staged = self.staged.remove(&group).filter(|_| page.from.is_some());
        let (mut rows, expected) = staged.unwrap_or_default();
        assert_eq!(page.from, expected, "disk: a page does not follow the one before it");
        let mut content = &page.rows[..];
        let (mistake, log_digest) = (content.get_u32(), content.get_u64());
        let after = Slot(content.get_u64());
        let (erred, first_erred) = (Slot(content.get_u32().into()), Slot(content.get_u32().into()));
        let (entries, content) = postcard::take_from_bytes(content).expect("disk: a page has entries");
        let undo = Undo { after, erred, first_erred, entries };
        rows.extend_from(content);
        self.pages_installed += 1;
        if page.next.is_some() {
            self.staged.insert(group, (rows, page.next.clone()));
        } else {
            self.check_kept(group, &undo, mistake);
            self.change(Change::Install(group, rows, page.head, mistake, log_digest, undo));
        }
    }
}

/// A drive, lent to one job, and whether it makes forecasts.
pub struct Lent<'a>(pub RefCell<&'a mut Drive>, pub bool);

impl Disk for Lent<'_> {
    type Error = Infallible;

    fn load(&self, group: GroupId) -> Result<Stored, Infallible> {
        Ok(self.0.borrow().visible.groups.get(&group).unwrap_or(&Group::default()).stored())
    }

    fn scan(
        &self,
        first: GroupId,
        last: GroupId,
        visit: &mut dyn FnMut(GroupId, AcceptorState, Head) -> ControlFlow<()>,
    ) -> Result<(), Infallible> {
        let drive = self.0.borrow();
        let mut groups = drive.visible.groups.range(first..).take_while(|(id, _)| **id <= last);
        let _ = groups.try_for_each(|(id, group)| visit(*id, group.acceptor, group.head));
        Ok(())
    }

    fn advance(&self, advance: &Advance, effort: Effort) -> Result<Advanced, Infallible> {
        let mut drive = self.0.borrow_mut();
        let Advance { group, entries, head, forecasts, .. } = advance;
        for (forecast, entry) in forecasts.iter().zip(entries) {
            assert!(
                foreseen(forecast).entry == *entry,
                "agreement: the rows of an entry that was not chosen are applied"
            );
        }
        let quick = entries.iter().take_while(|entry| !entry.txns.iter().any(is_expensive)).count();
        let is_damaged = drive.visible.is_damaged(*group);
        let taken = match effort {
            _ if is_damaged => &entries[..],
            Effort::Long => &entries[..quick.max(1)],
            Effort::Quick => &entries[..quick],
        };
        let stored = |drive: &Drive| drive.visible.groups.get(group).map(|it| (it.head, it.digest()));
        let (before, _) = stored(&drive).unwrap_or_default();
        assert_eq!(
            entries.iter().fold(before, Head::after),
            *head,
            "disk: the entries do not lead to the head"
        );
        let (mut outcomes, mut undo) = (Vec::new(), quorate_protocol::Undo::Kept(0));
        if let Some(first) = taken.first() {
            let mistake = drive.next_mistake.take_if(|_| !first.txns.is_empty() && !is_damaged);
            let head = taken.iter().fold(before, Head::after);
            let (log_digest, old) =
                drive.visible.groups.get(group).map_or((0, 0), |it| (it.log_digest, it.mistake));
            let digest = digest_of(taken.iter().fold(log_digest, chain), mistake.unwrap_or(old));
            let confirmed = advance.confirmed_with(head.applied, digest);
            if let Some(room) = drive.room.filter(|_| quick == 0 && !is_damaged && confirmed < head.applied) {
                if room == 0 {
                    let (head, before) = stored(&drive).unwrap_or_default();
                    let (digests_before, undo) = (Vec::new(), quorate_protocol::Undo::NoRoom(digest));
                    return Ok(Advanced { head, digest: before, digests_before, outcomes, is_damaged, undo });
                }
                assert!(head.applied.since(confirmed) <= room as u64, "disk: it has no room to undo so much");
                undo = quorate_protocol::Undo::Kept(8 << 20);
            }
            let taken = Advance {
                group: *group,
                entries: taken.to_vec(),
                head,
                confirmed,
                forecasts: Vec::new(),
                attested: None,
            };
            outcomes = drive.change(Change::Apply(taken, mistake));
        }
        let (head, digest) = stored(&drive).unwrap_or_default();
        let log = drive.visible.groups.get(group).map(|it| it.log.range(it.log.len() - taken.len()..));
        let digests_before = log.into_iter().flatten().map(|(_, digest, _)| *digest).collect();
        if is_damaged {
            // The checks fail if either of these is believed.
            let outcomes = vec![Some(Bytes::new()); outcomes.len()];
            return Ok(Advanced {
                head,
                digest: Digest([u8::MAX; 8]),
                digests_before,
                outcomes,
                is_damaged,
                undo,
            });
        }
        Ok(Advanced { head, digest, digests_before, outcomes, is_damaged, undo })
    }

    fn forecast(&self, outlook: &Outlook) -> Result<Vec<Forecast>, Infallible> {
        let (drive, nothing) = (self.0.borrow(), Group::default());
        let Outlook { group, after, earlier, entries } = outlook;
        let group = drive.visible.groups.get(group).unwrap_or(&nothing);
        assert_eq!(group.head.applied, *after, "disk: a forecast does not follow the head");
        let (mut slot, mut log_digest, mut mistake) = (*after, group.log_digest, group.mistake);
        for it in earlier.iter().map(foreseen) {
            if it.before != digest_of(log_digest, mistake) {
                return Ok(Vec::new());
            }
            (slot, log_digest, mistake) = (slot.next(), it.log_digest, it.mistake);
        }
        let execute = |entry: &Entry| {
            let before = digest_of(log_digest, mistake);
            // Half of the mistakes are made here, and the apply takes them over. The others are made by an apply that
            // has had to execute its entry again.
            mistake =
                drive.next_mistake.filter(|it| it % 2 == 1 && !entry.txns.is_empty()).unwrap_or(mistake);
            (slot, log_digest) = (slot.next(), chain(log_digest, entry));
            let result = Arc::new(Foreseen { entry: entry.clone(), before, log_digest, mistake });
            Forecast { slot, digest: digest_of(log_digest, mistake), installed: group.installed, result }
        };
        let is_quick = |entry: &&Entry| self.1 && !group.is_damaged && !entry.txns.iter().any(is_expensive);
        Ok(entries.iter().take_while(is_quick).map(execute).collect())
    }

    fn digest(&self, group: GroupId, slot: Slot) -> Result<Option<Digest>, Infallible> {
        let History { applied, digests, .. } = self.history(group)?;
        Ok(applied.0.checked_sub(slot.0).and_then(|back| digests.get(back as usize).copied()))
    }

    fn history(&self, group: GroupId) -> Result<History, Infallible> {
        Ok(self.0.borrow().visible.groups.get(&group).unwrap_or(&Group::default()).history())
    }

    fn recheck(&self, id: GroupId) -> Result<Option<Recheck>, Infallible> {
        let drive = &mut **self.0.borrow_mut();
        let Some(group) = drive.visible.groups.get(&id).filter(|it| !it.is_damaged) else { return Ok(None) };
        let Group { head, installed, ref undo, .. } = *group;
        // A recheck is an execution, and can go wrong like any other.
        drive.misrechecked = drive.next_mistake.take_if(|_| undo.after < head.applied).map(|_| id);
        let agrees = undo.erred <= undo.after && drive.misrechecked.is_none();
        Ok(Some(Recheck {
            slot: head.applied,
            digest: group.digest(),
            installed,
            skipped: undo.after,
            agrees,
        }))
    }

    fn keep_aside(&self, group: GroupId) -> Result<(), Infallible> {
        let mut drive = self.0.borrow_mut();
        let mistake = drive.visible.groups.get(&group).map_or(0, |group| group.mistake);
        if !drive.visible.is_damaged(group) {
            drive.kept.push((group, mistake));
        }
        drive.exports.retain(|_, (exported, ..)| *exported != group);
        Ok(())
    }

    fn entry(&self, group: GroupId, slot: Slot) -> Result<Option<Entry>, Infallible> {
        let entry = |group: &Group| {
            let back = group.head.applied.0.checked_sub(slot.0)?;
            group.log.iter().nth_back(back as usize).map(|(entry, ..)| entry.clone())
        };
        Ok(self.0.borrow().visible.groups.get(&group).and_then(entry))
    }

    fn unconfirmed_entries(
        &self,
        group: GroupId,
        after: Slot,
        visit: &mut dyn FnMut(Entry) -> ControlFlow<()>,
    ) -> Result<bool, Infallible> {
        let drive = self.0.borrow();
        if drive.visible.is_damaged(group) {
            return Ok(false);
        }
        if let Some(group) = drive.visible.groups.get(&group)
            && let Some(known) =
                group.undo.entries.len().checked_sub(group.head.applied.since(after) as usize)
        {
            let _ = group.undo.entries[known..].iter().cloned().try_for_each(visit);
        }
        Ok(true)
    }

    fn log_digest(&self, group: GroupId, slot: Slot, later: &[Entry]) -> Result<Option<u64>, Infallible> {
        let (drive, nothing) = (self.0.borrow(), Group::default());
        let group = drive.visible.groups.get(&group).unwrap_or(&nothing);
        let mut digests = std::iter::once(group.log_digest).chain(group.log.iter().rev().map(|it| it.2));
        let digest = group.head.applied.0.checked_sub(slot.0).and_then(|back| digests.nth(back as usize));
        Ok(digest.map(|digest| later.iter().fold(digest, chain)))
    }

    fn export(&self, group: GroupId, from: Option<&Bytes>) -> Result<Option<Page>, Infallible> {
        Ok(self.0.borrow_mut().export(group, from))
    }

    fn is_large(&self, group: GroupId) -> Result<bool, Infallible> {
        let drive = self.0.borrow();
        let copy = drive.visible.groups.get(&group).filter(|it| !it.is_damaged);
        Ok(copy.is_some_and(|it| it.rows.0.len() > drive.rows_per_page))
    }

    /// It names the copy, so a patch fits only for as long as that stays the same.
    fn outline(&self, group: GroupId, _: Option<&Bytes>) -> Result<Bytes, Infallible> {
        let Stored { provenance, .. } = self.load(group)?;
        Ok(provenance.map(|it| it.digest.0.to_vec()).unwrap_or_default().into())
    }

    /// The rows are reversed, so that the checks fail if a patch is installed as it is.
    fn export_patch(
        &self,
        group: GroupId,
        from: Option<&Bytes>,
        _: &[u8],
    ) -> Result<Option<Page>, Infallible> {
        Ok(self.export(group, from)?.as_ref().map(reversed))
    }

    fn complete(&self, group: GroupId, outline: &[u8], patch: &Page) -> Result<Option<Page>, Infallible> {
        // A real disk's rows also change as it builds indexes.
        let has_built_index = self.0.borrow().pages_installed % 8 == 7;
        Ok((self.outline(group, None)? == outline && !has_built_index).then(|| reversed(patch)))
    }

    fn install(&self, group: GroupId, page: &Page) -> Result<(), Infallible> {
        self.0.borrow_mut().install(group, page);
        Ok(())
    }
}

fn reversed(page: &Page) -> Page {
    Page { rows: page.rows.iter().rev().copied().collect(), ..page.clone() }
}
