//! What the tests share. A round here stands in for a node's, and sweeps only a few groups.

use std::collections::BTreeMap;
use std::ops::ControlFlow;
use std::path::Path;
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use quorate_backup::{Backup, Chain, Location, Point, Restored, Result, Saving, Tally, TallyFile};
use quorate_entity::pb::key::{PathElement, path_element::IdType};
use quorate_entity::pb::mutation::Operation;
use quorate_entity::pb::property_transform::TransformType;
use quorate_entity::pb::value::ValueType;
use quorate_entity::{
    Catalog, Commit, Committed, Fingerprint, Finish, Holder, MemoryRows, Mutation, ReadSet, Scope, Window,
    is_entity, pb,
};
use quorate_protocol::{Disk, Effort, Entry, GroupId, Origin, Shard, Slot, Txn, TxnId};
use quorate_storage::{NOWHERE, Options, Reach, Store};
use tempfile::TempDir;

const SHARDS: u16 = 2;
const USERS: i64 = 9;
const SWEPT_IN_A_ROUND: usize = 2;

/// The entities of each group that has any.
pub type Groups = BTreeMap<GroupId, Vec<(Vec<u8>, Bytes)>>;

pub struct World {
    pub rng: fastrand::Rng,
    pub location: Location,
    pub backup: Arc<Backup>,
    dir: TempDir,
    pub store: Store,
    chains: BTreeMap<Shard, Chain>,
    /// Each transaction is stamped one later than the one before.
    pub now: u64,
    /// By how much the clock that times the rounds is fast.
    pub ahead: u64,
    /// Whether rounds close the true time, as they do from version 13.
    pub closes: bool,
    /// Whether the cluster is at version 14.
    pub is_zstd: bool,
    log: Vec<(u64, GroupId, Txn)>,
}

fn new_store() -> Store {
    Store::open(Path::new(NOWHERE), &Options { shards: SHARDS, partitions: 1, cache_bytes: 16 << 20 })
        .unwrap()
        .0
}

fn new_backup(key: Option<&[u8]>) -> (TempDir, Location, Arc<Backup>) {
    let dir = TempDir::new().unwrap();
    let location = Location::new(&format!("file://{}", dir.path().display()), key).unwrap();
    let backup = Arc::new(Backup::open_or_begin(&location, 1, "test", SHARDS).unwrap());
    (dir, location, backup)
}

fn key(user: i64, message: Option<i64>) -> pb::Key {
    let element = |kind: &str, id| PathElement { kind: kind.into(), id_type: Some(IdType::Id(id)) };
    let path = [element("User", user)].into_iter().chain(message.map(|id| element("Message", id)));
    pb::Key { partition_id: None, path: path.collect() }
}

fn value(value: ValueType) -> pb::Value {
    pb::Value { value_type: Some(value), exclude_from_indexes: true, meaning: 0 }
}

impl World {
    pub fn new(seed: u64, key: Option<&[u8]>) -> World {
        let (dir, location, backup) = new_backup(key);
        let (rng, chains, log) = (fastrand::Rng::with_seed(seed), BTreeMap::new(), Vec::new());
        World {
            rng,
            location,
            backup,
            dir,
            store: new_store(),
            chains,
            now: 1000,
            ahead: 0,
            closes: false,
            is_zstd: true,
            log,
        }
    }

    /// A new key needs a new folder. The old one is deleted.
    pub fn change_key(&mut self, key: &[u8]) {
        (self.dir, self.location, self.backup) = new_backup(Some(key));
        self.forget_chains();
    }

    /// Goes on in the same folder with a new key.
    pub fn add_key(&mut self, key: &[u8]) {
        self.location = Location::new(&self.location.url, Some(key)).unwrap();
        self.backup.add_key(&self.location).unwrap();
        self.backup = Backup::open(&self.location).unwrap().into();
        self.forget_chains();
    }

    pub fn folder(&self) -> &Path {
        self.dir.path()
    }

    /// Applies so many entries, of up to three transactions. Some of those are refused.
    pub fn write(&mut self, entries: usize) {
        for _ in 0..entries {
            let user = self.rng.i64(1..=USERS);
            let txns = Vec::from_iter((0..self.rng.usize(1..4)).map(|_| self.transaction(user)));
            self.apply(txns[0].0, txns.into_iter().map(|(_, txn)| txn));
        }
    }

    /// Gives the first user a message that fills a block, of which the model knows nothing. Returns that group.
    pub fn write_large(&mut self, message: i64) -> GroupId {
        let body = std::iter::repeat_with(|| self.rng.u8(..)).take(140_000).collect();
        self.deliver(1, message, body)
    }

    /// The same for any user and any body.
    pub fn deliver(&mut self, user: i64, message: i64, body: Bytes) -> GroupId {
        let entity = pb::Entity {
            key: Some(key(user, Some(message))),
            properties: [("body".into(), value(ValueType::BlobValue(body)))].into(),
        };
        let upsert = pb::Mutation { operation: Some(Operation::Upsert(entity)), ..Default::default() };
        let mutation = Mutation::new(Scope::new("p", "").unwrap(), upsert, || 0).unwrap();
        self.now += 1;
        let (group, id) = (mutation.group, TxnId(self.rng.u128(..).to_be_bytes()));
        self.apply(
            group,
            [Commit::new(id, self.now, self.now, ReadSet::default(), vec![mutation]).into_txn()],
        );
        group
    }

    pub fn apply(&self, group: GroupId, txns: impl IntoIterator<Item = Txn>) {
        self.apply_above(0, group, txns);
    }

    fn apply_above(&self, floor: u64, group: GroupId, txns: impl IntoIterator<Item = Txn>) {
        let before = self.store.load(group).unwrap().head;
        // Only an entry that has an origin is stored with its floor.
        let origin = (floor > 0).then(|| Origin { ballot: Default::default(), follows: before.lineage });
        let entry = Entry { txns: txns.into_iter().collect(), origin, floor, ..Entry::default() };
        let head = before.after(&entry);
        self.store.apply(group, &[entry], head).unwrap();
    }

    /// Gives two random users the message with this number in one transaction, and calls `between` before each of its steps.
    pub fn write_across(&mut self, message: i64, mut between: impl FnMut(&mut World)) {
        let (holder, mutations) = self.pair(message);
        let ([primary, other], fingerprint) =
            (mutations.each_ref().map(|it| it.group), Fingerprint::of(&mutations));
        let mut step = |group, commit: &dyn Fn(u64) -> Commit| {
            between(self);
            self.now += 1;
            self.apply(group, [commit(self.now).into_txn()]);
            self.now
        };
        for (mutation, others) in mutations.into_iter().zip([Some(vec![other]), None]) {
            step(mutation.group, &|now| {
                Commit::lock(holder, others.clone(), now, ReadSet::default(), vec![mutation.clone()])
            });
        }
        let version = step(primary, &|now| Commit::decide(holder, Committed::new(now, fingerprint)));
        step(other, &|_| Commit::resolve(holder, Some(version)));
        step(primary, &|_| Commit::clear(holder, &[other]));
    }

    /// The same, but the primary takes a Finish, which the time that rounds have closed lifts above the version that it names.
    /// Returns the primary, the other group and the commit's version.
    pub fn finish_across(
        &mut self,
        message: i64,
        mut between: impl FnMut(&mut World),
    ) -> (GroupId, GroupId, u64) {
        let (holder, mutations) = self.pair(message);
        let (fingerprint, [own, locked]) = (Fingerprint::of(&mutations), mutations);
        let (primary, other, stamp) = (own.group, locked.group, self.now + 1);
        let lock = Commit::lock(holder, None, stamp, ReadSet::default(), vec![locked]);
        let others = vec![(other, vec![1], results_of(lock.clone()))];
        let finish = Finish { holder, version: stamp, fingerprint, places: vec![0], others };
        let mut step = |world: &mut World, group, commit: Commit| {
            world.apply_above(world.now, group, [commit.into_txn()]);
            world.now += 1;
            let version = world.now;
            between(world);
            version
        };
        step(self, other, lock);
        let version = step(self, primary, Commit::finish(finish, stamp, ReadSet::default(), vec![own]));
        step(self, other, Commit::resolve(holder, Some(version)));
        step(self, primary, Commit::clear(holder, &[other]));
        (primary, other, version)
    }

    /// A transaction that gives two random users the message with this number.
    fn pair(&mut self, message: i64) -> (Holder, [Mutation; 2]) {
        let first = self.rng.i64(1..USERS);
        let mutations = [first, self.rng.i64(first + 1..=USERS)].map(|user| {
            let entity = pb::Entity { key: Some(key(user, Some(message))), ..Default::default() };
            let upsert = pb::Mutation { operation: Some(Operation::Upsert(entity)), ..Default::default() };
            Mutation::new(Scope::new("p", "").unwrap(), upsert, || 0).unwrap()
        });
        let primary = mutations[0].group;
        let holder = Holder {
            txn: TxnId(self.rng.u128(..).to_be_bytes()),
            begun: self.now,
            primary,
            tenant: Default::default(),
        };
        (holder, mutations)
    }

    fn transaction(&mut self, user: i64) -> (GroupId, Txn) {
        let message = key(user, Some(self.rng.i64(1..8)));
        // One mailbox takes several blocks.
        let body = vec![self.rng.u8(..); if user == 1 { 60_000 } else { self.rng.usize(..100) }];
        let properties = [("body".into(), value(ValueType::BlobValue(body.into())))].into();
        let entity = pb::Entity { key: Some(message.clone()), properties };
        let operation = match self.rng.u8(..4) {
            0 => Operation::Delete(message),
            1 => Operation::Insert(entity),
            _ => Operation::Upsert(entity),
        };
        let increment = Some(TransformType::Increment(value(ValueType::IntegerValue(1))));
        let count = pb::Mutation {
            operation: Some(Operation::Upsert(pb::Entity {
                key: Some(key(user, None)),
                ..Default::default()
            })),
            property_mask: Some(pb::PropertyMask::default()),
            property_transforms: vec![pb::PropertyTransform {
                property: "n".into(),
                transform_type: increment,
            }],
            ..Default::default()
        };
        let mutations = [count, pb::Mutation { operation: Some(operation), ..Default::default() }];
        let mutations = mutations.map(|it| Mutation::new(Scope::new("p", "").unwrap(), it, || 0).unwrap());
        self.now += 1;
        let (group, id) = (mutations[0].group, TxnId(self.rng.u128(..).to_be_bytes()));
        let txn = Commit::new(id, self.now, self.now, ReadSet::default(), mutations.into()).into_txn();
        self.log.push((self.now, group, txn.clone()));
        (group, txn)
    }

    /// Executes the transactions up to that time one by one, with no store.
    pub fn model_at(&self, time: u64) -> Groups {
        let mut groups = BTreeMap::<GroupId, MemoryRows>::new();
        for (stamp, group, txn) in self.log.iter().filter(|(stamp, ..)| *stamp <= time) {
            let (rows, entry) = (
                groups.entry(*group).or_default(),
                [Entry { txns: [txn.clone()].into(), ..Entry::default() }],
            );
            let applied = quorate_entity::apply(
                rows,
                &Catalog::default(),
                Slot(*stamp),
                &entry,
                Effort::Long,
                &mut Window::default(),
            );
            rows.write(applied.unwrap().changes);
        }
        let entities = |rows: MemoryRows| rows.0.into_iter().filter(|(key, _)| is_entity(key)).collect();
        groups
            .into_iter()
            .map(|(group, rows)| (group, entities(rows)))
            .filter(|it: &(_, Vec<_>)| !it.1.is_empty())
            .collect()
    }

    pub fn groups(&self, shard: Shard) -> Vec<GroupId> {
        let ((first, last), mut groups) = (shard.bounds(SHARDS), Vec::new());
        let mut note = |group, _, _| {
            groups.push(group);
            ControlFlow::Continue(())
        };
        self.store.scan(first, last, &mut note).unwrap();
        groups
    }

    pub fn move_to_a_replica_without_the_log(&mut self) {
        let other = new_store();
        for group in (0..SHARDS).flat_map(|shard| self.groups(Shard(shard))) {
            let mut next = Some(None);
            while let Some(from) = next {
                let page = self.store.export(group, from.as_ref()).unwrap().unwrap();
                other.install(group, &page).unwrap();
                next = page.next.map(Some);
            }
        }
        self.store = other;
    }

    /// Gives up the writes after that time, as a salvage does. The model forgets them too.
    pub fn go_back_to(&mut self, time: u64) {
        self.store = new_store();
        self.log.retain(|(stamp, ..)| *stamp <= time);
        self.log.iter().for_each(|(_, group, txn)| self.apply(*group, [txn.clone()]));
        self.forget_chains();
    }

    /// Gives each user's log a slot that writes nothing.
    pub fn cancel_in_every_group(&mut self) {
        for user in 1..=USERS {
            let (group, txn) = self.transaction(user);
            self.log.pop();
            self.apply(group, [Commit::cancel(txn.id, self.now).into_txn()]);
        }
    }

    pub fn pass_time(&mut self) {
        self.now += 10;
    }

    pub fn forget_chains(&mut self) {
        self.chains.clear();
    }

    pub fn round_of(&self, chain: &mut Chain, shard: Shard, horizon: u64) -> Result<()> {
        chain.set_zstd(self.is_zstd);
        // The running time is the true one, and the horizon goes by the clock.
        chain.tidy(horizon, horizon.saturating_sub(self.ahead)..self.now)?;
        let (mut draft, groups) = (chain.draft(0, self.now + self.ahead)?, self.groups(shard));
        let swept =
            draft.chain().sweep().map(|next| &groups[groups.partition_point(|&group| group < next)..]);
        let turns = groups
            .iter()
            .map(|it| (it, false))
            .chain(swept.into_iter().flatten().take(SWEPT_IN_A_ROUND).map(|it| (it, true)));
        for (&group, is_swept) in turns {
            let view = self.store.view(group, Reach::Disk)?;
            assert!(draft.save(&self.store, &view, Saving { may_leave_gap: true, is_swept })?);
        }
        if let Some(swept) = swept {
            draft.swept_to(swept.get(SWEPT_IN_A_ROUND).copied());
        }
        draft.finish(true, if self.closes { self.now } else { 0 })
    }

    /// One round in each shard, and then the tallies.
    pub fn round(&mut self, horizon: u64) {
        self.round_in(0..SHARDS, horizon)
    }

    pub fn round_in(&mut self, shards: std::ops::Range<u16>, horizon: u64) {
        let Tally { ends, time: before, .. } = self.backup.tally().unwrap();
        for (shard, end) in (0..SHARDS).map(Shard).zip(ends).filter(|(shard, _)| shards.contains(&shard.0)) {
            let mut chain = self
                .chains
                .remove(&shard)
                .unwrap_or_else(|| Chain::load(self.backup.clone(), shard, end).unwrap());
            self.round_of(&mut chain, shard, horizon).unwrap();
            self.chains.insert(shard, chain);
        }
        let earliest = self.chains.values().try_fold(0, |latest, chain| Some(chain.earliest()?.max(latest)));
        let is_past_gaps = |time: &u64| self.chains.values().all(|chain| chain.gap_end() <= *time);
        let tally = Tally {
            time: self.chains.values().map(Chain::time).min().filter(is_past_gaps).unwrap_or(before),
            earliest,
            ends: self.chains.values().map(Chain::end).collect(),
            ..Tally::default()
        };
        self.backup.put_tally(TallyFile::Latest, &self.backup.tally().unwrap().merged(tally)).unwrap();
    }

    /// Makes rounds until no sweep is under way, and returns the time.
    pub fn complete(&mut self) -> u64 {
        self.round(0);
        while self.chains.values().any(|chain| chain.sweep().is_some()) {
            self.round(0);
        }
        self.now
    }

    pub fn read(&self, time: Option<u64>) -> Result<Groups> {
        read_all(&Backup::open(&self.location)?, time)
    }

    /// Reads each group at a point of its own, as `quorate restore --group` does.
    pub fn read_one_by_one(&self, time: u64) -> Groups {
        let groups = (0..SHARDS).flat_map(|shard| self.groups(Shard(shard)));
        groups.flat_map(|group| read_some(&self.backup, Some(time), Some(group)).unwrap()).collect()
    }

    pub fn verify(&self) -> Result<()> {
        let backup = Backup::open(&self.location)?;
        Point::choose(&backup, None, None)?.verify(&backup, 2, &drop).map(drop)
    }
}

pub fn read_all(backup: &Backup, time: Option<u64>) -> Result<Groups> {
    read_some(backup, time, None)
}

fn read_some(backup: &Backup, time: Option<u64>, only: Option<GroupId>) -> Result<Groups> {
    let (groups, all) =
        (Mutex::new(Groups::new()), [only.unwrap_or_default()..=only.unwrap_or(GroupId([u8::MAX; 16]))]);
    let take = |some: Vec<Restored>| {
        some.into_iter()
            .filter(|it| !it.entities.is_empty())
            .for_each(|it| assert!(groups.lock().unwrap().insert(it.group, it.entities).is_none()));
        Ok(())
    };
    Point::choose(backup, time, only)?.read(backup, &all, 2, &take, &drop)?;
    Ok(groups.into_inner().unwrap())
}

/// What a Lock is told in an empty group.
fn results_of(lock: Commit) -> Committed {
    use quorate_entity::{MemoryRows, Outcome, apply};
    use quorate_protocol::{Effort, Entry, Slot};
    let (rows, entries) =
        (MemoryRows::default(), [Entry { txns: [lock.into_txn()].into(), ..Entry::default() }]);
    let applied = apply(&rows, &Default::default(), Slot(1), &entries, Effort::Long, &mut Default::default());
    match Outcome::decode(&applied.unwrap().outcomes.remove(0).unwrap()) {
        Ok(Outcome::Locked(results)) => results,
        other => panic!("{other:?}"),
    }
}
