//! All that a store holds, read through its public interface and checked against the groups' logs.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use quorate_entity::{Catalog, MemoryRows, Rows};
use quorate_protocol::{
    AcceptorState, Ballot, Census, Disk, Floors, GroupId, Head, ReplicaRecord, Saved, Shard, Slot, Stamp,
    Stop, Stored, Void,
};
use quorate_storage::{Reach, Store, View};
use serde::{Deserialize, Serialize};

use crate::logs::{self, Logs, PARTITIONS, User, read_rows};

/// The name of the one local value, which is a counter.
pub const COUNTER: &str = "counter";

/// Which moment of its log a group's rows show. Applies and installs change this.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Applied {
    pub slot: Slot,
    /// That slot had an entry which was not chosen, so the group waits for a repair.
    pub is_wrong: bool,
    /// The slot of the last state that was installed.
    pub installed: Slot,
}

/// What batches have said about one group.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Acceptor {
    pub state: AcceptorState,
    /// Each vote's ballot, and whether its entry is the one that loses.
    pub votes: BTreeMap<Slot, (Ballot, bool)>,
    pub stop: Option<Stop>,
}

/// A record, and apart from it the fields that its encoding leaves out.
pub fn split(record: &ReplicaRecord) -> (ReplicaRecord, Void, Floors, Census, u64) {
    let (void, floors, census, reserve) = Default::default();
    (
        ReplicaRecord { void, floors, census, reserve, ..record.clone() },
        record.void,
        record.floors,
        record.census.clone(),
        record.reserve,
    )
}

/// What the batches of one partition have written.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Records {
    pub stamp: Stamp,
    /// As [`split`] gives them.
    pub replicas: BTreeMap<Shard, (ReplicaRecord, Void, Floors, Census, u64)>,
    /// It has an item for each of the partition's groups.
    pub acceptors: BTreeMap<User, Acceptor>,
    /// The copies that have been kept aside.
    pub kept: BTreeSet<(User, Slot)>,
}

/// All that a store holds.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct State {
    /// By partition.
    pub records: Vec<Records>,
    /// By user.
    pub applied: Vec<Applied>,
    pub counter: u64,
    /// Whether some group could not be read.
    pub has_damage: bool,
}

impl State {
    /// The state of a new store.
    pub fn empty(logs: &Logs) -> State {
        let mut records = vec![Records::default(); PARTITIONS.into()];
        for user in logs.users() {
            records[logs.shard(user).partition(PARTITIONS).index()]
                .acceptors
                .insert(user, Acceptor::default());
        }
        State {
            records,
            applied: vec![Applied::default(); logs.users().len()],
            counter: 0,
            has_damage: false,
        }
    }

    /// The records that must be durable once the store is open. A crash may have interrupted a call that
    /// was keeping a copy aside, and the file of such a call may still be lost.
    pub fn promised_records(&self) -> impl Iterator<Item = Records> {
        self.records.iter().map(|records| Records { kept: BTreeSet::new(), ..records.clone() })
    }

    /// Reads a store that has just been opened in `folder`. Fails if it contradicts itself or the logs.
    pub fn read(store: &Store, saved: &[Saved], folder: &Path, logs: &Logs) -> Result<State> {
        let mut state = State::empty(logs);
        let kept = std::fs::read_dir(folder.join("diverged")).into_iter().flatten().flatten();
        let kept = Vec::from_iter(kept.map(|file| file.path()));
        let mut listed = BTreeMap::new();
        for (records, saved) in state.records.iter_mut().zip(saved) {
            records.stamp = saved.stamp;
            records.replicas = saved.replicas.iter().map(|(shard, record)| (*shard, split(record))).collect();
            let (mut unsettled, mut stops) = (BTreeMap::new(), BTreeMap::from_iter(saved.stopped.clone()));
            for (&user, acceptor) in &mut records.acceptors {
                let group = logs.group(user);
                let (applied, head) =
                    read_group(store, logs, user).with_context(|| format!("user {user}"))?;
                let stored = store.load(group)?;
                ensure!(stored.head == head, "user {user} has one head in its view and another when loaded");
                *acceptor = Acceptor { stop: stops.remove(&group), ..Acceptor::of(&stored, logs, user)? };
                state.applied[user] = applied;
                let read = || Ok(store.view(group, Reach::Disk)?.checksum()?);
                state.has_damage |= logs.has_bad_block && logs.unless_damaged(read())?.is_none();
                unsettled.extend(acceptor.votes.keys().last().map(|&slot| (group, slot)));
                listed.extend((stored != Stored::default()).then_some((group, (stored.acceptor, head))));
                records
                    .kept
                    .extend(kept.iter().filter_map(|file| Some((user, kept_slot(file, logs, user)?))));
            }
            ensure!(stops.is_empty(), "groups of another partition are stopped: {stops:?}");
            let said = BTreeMap::from_iter(saved.unsettled.clone());
            ensure!(said == unsettled, "the unsettled groups are {said:?}, but the votes give {unsettled:?}");
        }
        let mut scanned = Vec::new();
        store.scan(GroupId::default(), GroupId([0xff; 16]), &mut |group, acceptor, head| {
            scanned.push((group, (acceptor, head)));
            ControlFlow::Continue(())
        })?;
        // An apply that got through no entry may have stored the default head.
        scanned.retain(|(_, stored)| *stored != Default::default());
        ensure!(
            scanned == Vec::from_iter(listed.clone()),
            "a scan gives {scanned:?}, but loads give {listed:?}"
        );
        state.counter =
            store.local(COUNTER)?.map_or(0, |bytes| u64::from_le_bytes(bytes.try_into().unwrap()));
        Ok(state)
    }
}

impl Acceptor {
    /// What a load has found. It does not say whether the group is stopped.
    pub fn of(stored: &Stored, logs: &Logs, user: User) -> Result<Acceptor> {
        let mut votes = BTreeMap::new();
        ensure!(stored.votes.is_sorted_by(|a, b| a.slot < b.slot), "user {user} has its votes out of order");
        for vote in &stored.votes {
            let is_entry = |&loses: &bool| logs.moment(user, vote.slot, loses).entry == vote.entry;
            let loses = [false, true].into_iter().find(is_entry);
            let loses =
                loses.with_context(|| format!("user {user} has a vote that nobody made: {:?}", vote.slot))?;
            votes.insert(vote.slot, (vote.ballot, loses));
        }
        Ok(Acceptor { state: stored.acceptor, votes, stop: None })
    }

    /// The same, without the votes that a load leaves out because their slots have been applied.
    pub fn after(&self, applied: Slot) -> Acceptor {
        Acceptor { votes: self.votes.clone().split_off(&applied.next()), ..self.clone() }
    }
}

/// The slot of the copy that a file of `diverged/` holds, if that is a whole copy of this user's entities.
fn kept_slot(file: &Path, logs: &Logs, user: User) -> Option<Slot> {
    let name = file.file_name()?.to_str()?.strip_suffix(".entities")?;
    let (slot, _) = name.strip_prefix(&format!("{}-slot-", logs.group(user)))?.split_once('-')?;
    let (slot, found) = (Slot(slot.parse().ok()?), std::fs::read(file).unwrap());
    let is_copy = |is_wrong| {
        let moment = logs.moment(user, slot, is_wrong);
        let entities = moment.rows.0.iter().filter(|(key, _)| quorate_entity::is_entity(key));
        let framed = entities.map(|(_, entity)| [&(entity.len() as u32).to_be_bytes(), &entity[..]].concat());
        framed.collect::<Vec<_>>().concat() == found
    };
    [false, true].into_iter().any(is_copy).then_some(slot)
}

/// Checks that a view shows one moment of the group's log. Returns whether that is a wrong one.
pub fn read_view(view: &View, logs: &Logs, user: User, reverse: bool) -> Result<(bool, MemoryRows)> {
    let (rows, head) = (read_rows(view, reverse)?, view.head());
    ensure!(head == logs.moment(user, head.applied, false).head, "{head:?} is not a head of this log");
    let is_moment = |&is_wrong: &bool| logs.moment(user, head.applied, is_wrong).has_rows(&rows);
    let Some(is_wrong) = [false, true].into_iter().find(is_moment) else {
        let slots = (0..head.applied.0 + 20).map(Slot);
        let like = slots.into_iter().find(|&slot| logs.moment(user, slot, false).has_rows(&rows));
        bail!("user {user} has its head at {:?}, but its rows are those of {like:?}", head.applied);
    };
    for (key, value) in rows.0.iter().filter(|(_, value)| value.len() < 10_000) {
        ensure!(view.get(key)?.as_ref() == Some(value), "user {user} has a row that a get does not find");
    }
    Ok((is_wrong, rows))
}

/// Checks a group's rows, indexes, digests and logged entries. Nothing may apply or install meanwhile.
/// A group that is damaged must still know its head.
pub fn read_group(store: &Store, logs: &Logs, user: User) -> Result<(Applied, Head)> {
    if let Some(read) = logs.unless_damaged(read_sound_group(store, logs, user))? {
        return Ok(read);
    }
    let head = store.load(logs.group(user))?.head;
    Ok((Applied { slot: head.applied, ..Applied::default() }, head))
}

fn read_sound_group(store: &Store, logs: &Logs, user: User) -> Result<(Applied, Head)> {
    let group = logs.group(user);
    let view = store.view(group, Reach::Disk)?;
    let ((is_wrong, rows), head) = (read_view(&view, logs, user, false)?, view.head());
    let rebuilt = with_indexes(with_indexes(rows.clone(), &Catalog::default()), &logs::catalog());
    let kept = with_indexes(rows, &logs::catalog());
    ensure!(quorate_entity::wrong_indexes(&kept)?.is_empty(), "its head does not match its index");
    // A head still lists the index of a kind whose entities have all been deleted.
    let [kept, rebuilt] =
        [kept, rebuilt].map(|rows| rows.0.into_iter().filter(|(key, _)| key != quorate_entity::HEAD_ROW));
    ensure!(kept.eq(rebuilt), "its index does not match its entities");

    let moment = |slot| logs.moment(user, slot, is_wrong && slot == head.applied);
    let history = store.history(group)?;
    // A group may be marked as damaged at any moment, and has no digests from then on.
    let has_digest = !history.digests.is_empty() || logs.has_bad_block;
    ensure!(history.applied == head.applied && has_digest, "{history:?} is not at {head:?}");
    for (slot, &digest) in (1..=head.applied.0).rev().map(Slot).zip(&history.digests) {
        ensure!(moment(slot).has_digest(digest), "its digest after {slot:?} has changed");
    }
    for slot in (1..=head.applied.0).rev().take(16).map(Slot) {
        let (entry, digest) = (store.entry(group, slot)?, store.digest(group, slot)?);
        ensure!(entry.is_none_or(|it| it == moment(slot).entry), "it serves the wrong entry for {slot:?}");
        ensure!(
            digest.is_none_or(|it| moment(slot).has_digest(it)),
            "it gives the wrong digest for {slot:?}"
        );
    }
    let (first, mut served) = (head.applied.0.saturating_sub(5).max(1), Vec::new());
    store.entries(group, Slot(first)..=head.applied.next(), &mut |entry| {
        served.push(entry);
        ControlFlow::Continue(())
    })?;
    let applied = Vec::from_iter((first..=head.applied.0).map(|slot| moment(Slot(slot)).entry.clone()));
    ensure!(applied.starts_with(&served), "it serves the wrong entries from slot {first} on");
    ensure!(store.entry(group, head.applied.next())?.is_none(), "it serves an entry that it has not applied");
    Ok((Applied { slot: head.applied, is_wrong, installed: logs.installed(history.installed) }, head))
}

/// The rows once the catalog's indexes are built, and all others dropped.
fn with_indexes(mut rows: MemoryRows, catalog: &Catalog) -> MemoryRows {
    while let Some(changes) = quorate_entity::upkeep(&rows, catalog, None).unwrap() {
        rows.write(changes);
    }
    rows
}
