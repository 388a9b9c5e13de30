//! The entries that are chosen for each group, and the rows that they lead to.
//!
//! Both follow from a seed, so the workload and its judge work them out separately. The rows come from
//! the `entity` crate alone, and owe nothing to the store.

use std::ops::ControlFlow;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use fastrand::Rng;
use parking_lot::Mutex;
use quorate_entity::pb::key::{PathElement, path_element::IdType};
use quorate_entity::pb::mutation::Operation;
use quorate_entity::pb::value::ValueType;
use quorate_entity::{Catalog, Commit, MemoryRows, Mutation, ReadSet, Rows, Scope, Window, pb};
use quorate_protocol::{Digest, Effort, Entry, GroupId, Head, Quorum, Shard, Slot, Txn, TxnId};
use quorate_storage::Error;

/// Two shards for each of two partitions.
pub const SHARDS: u16 = 4;
pub const PARTITIONS: u16 = 2;
const USERS_PER_SHARD: usize = 3;

/// A mailbox, by its place in [`Logs::users`].
pub type User = usize;

/// A group after one slot.
pub struct Moment {
    /// The entry of that slot.
    pub entry: Entry,
    pub outcomes: Vec<Option<Bytes>>,
    pub head: Head,
    pub rows: MemoryRows,
    /// The first digest that any store has given for this moment. All others must be the same.
    digest: OnceLock<Digest>,
}

struct Mailbox {
    id: i64,
    group: GroupId,
    /// Its state takes several pages, and it has entries that are small but dirty a lot.
    is_large: bool,
    /// By slot, the moment after the chosen entry and the moment after a wrong one.
    moments: Mutex<Vec<[Arc<Moment>; 2]>>,
}

/// The logs of all mailboxes, which are as long as anybody asks for.
pub struct Logs {
    seed: u64,
    /// The disk may have a bad block, so a group may refuse to be read. No group then ever has a wrong entry, and
    /// the slot of its last install is not compared, because a damaged group need not remember either.
    pub has_bad_block: bool,
    mailboxes: Vec<Mailbox>,
}

impl Logs {
    /// The logs that belong to a seed.
    pub fn new(seed: u64, has_bad_block: bool) -> Logs {
        let empty = Arc::new(Moment {
            entry: Entry::default(),
            outcomes: Vec::new(),
            head: Head::default(),
            rows: MemoryRows::default(),
            digest: OnceLock::new(),
        });
        let mut mailboxes = Vec::new();
        for shard in (0..SHARDS).map(Shard) {
            let ids = (1..).filter(|&id| group_of(id).shard(SHARDS) == shard).take(USERS_PER_SHARD);
            mailboxes.extend(ids.enumerate().map(|(place, id)| Mailbox {
                id,
                group: group_of(id),
                is_large: place == 0 && shard.0 == 0,
                moments: Mutex::new(vec![[empty.clone(), empty.clone()]]),
            }));
        }
        Logs { seed, has_bad_block, mailboxes }
    }

    /// The result of a read, or `None` if the group is damaged and may be.
    pub fn unless_damaged<T>(&self, read: anyhow::Result<T>) -> anyhow::Result<Option<T>> {
        match read {
            Err(error)
                if self.has_bad_block && matches!(error.downcast_ref(), Some(Error::GroupDamaged(_))) =>
            {
                Ok(None)
            }
            read => read.map(Some),
        }
    }

    /// What [`Applied::installed`](crate::state::Applied::installed) says after an install of that slot.
    pub fn installed(&self, slot: Slot) -> Slot {
        if self.has_bad_block { Slot(0) } else { slot }
    }

    /// All mailboxes.
    pub fn users(&self) -> std::ops::Range<User> {
        0..self.mailboxes.len()
    }

    /// The group that holds a mailbox.
    pub fn group(&self, user: User) -> GroupId {
        self.mailboxes[user].group
    }

    /// The shard that holds a mailbox.
    pub fn shard(&self, user: User) -> Shard {
        self.group(user).shard(SHARDS)
    }

    /// The group after `slot`. If `is_wrong`, that slot alone had an entry which was not chosen.
    pub fn moment(&self, user: User, slot: Slot, is_wrong: bool) -> Arc<Moment> {
        let mailbox = &self.mailboxes[user];
        let mut moments = mailbox.moments.lock();
        while moments.len() <= slot.0 as usize {
            let before = moments[moments.len() - 1][0].clone();
            let random = Rng::with_seed(self.seed << 32 | (user as u64) << 24 | moments.len() as u64).fork();
            let [chosen, wrong] = mailbox.entries(&before, random);
            moments.push([Arc::new(before.after(chosen)), Arc::new(before.after(wrong))]);
        }
        moments[slot.0 as usize][usize::from(is_wrong)].clone()
    }
}

impl Mailbox {
    /// The entry that is chosen for the next slot, and one that loses.
    fn entries(&self, before: &Moment, mut random: Rng) -> [Entry; 2] {
        let slot = before.head.applied.0 + 1;
        let txn = |random: &mut Rng| {
            let mut messages = Vec::from_iter(1..=if self.is_large { 5 } else { 8 });
            random.shuffle(&mut messages);
            messages.truncate(random.usize(1..=2));
            let change = |message| match (random.u8(..12), self.is_large) {
                (0, _) => Operation::Delete(key(self.id, Some(message))),
                (1, _) => upsert(self.id, message, noise(random.usize(20_000..120_000), random), random),
                (2..5, _) => upsert(self.id, message, noise(random.usize(1000..9000), random), random),
                (5..11, true) => upsert(self.id, message, noise(100, random).repeat(4500), random),
                _ => upsert(self.id, message, noise(random.usize(..300), random), random),
            };
            let changes = messages.into_iter().map(change).collect();
            transaction(slot, changes, random)
        };
        let txns = match random.u8(..12) {
            _ if self.is_large && slot == 1 => {
                let large =
                    |message| upsert(self.id, message, noise(100, &mut random).repeat(4500), &mut random);
                vec![transaction(slot, (1..=3).map(large).collect(), &mut random)]
            }
            0 => Vec::new(),
            // A transaction that is sent again must find its outcome, or it is applied twice.
            1 => before.entry.txns.iter().cloned().chain([txn(&mut random)]).collect(),
            2 => vec![txn(&mut random), txn(&mut random)],
            _ => vec![txn(&mut random)],
        };
        let readers =
            (random.u8(..8) == 0).then(|| Quorum::FIVE.regions().filter(|_| random.bool()).collect());
        let chosen = Entry { txns: txns.into(), lease_regions: readers, ..Entry::default() };
        let other = upsert(self.id, 9, noise(random.usize(..2000), &mut random), &mut random);
        [
            chosen,
            Entry {
                txns: [transaction(slot, vec![other], &mut random)].into(),
                lease_regions: readers,
                ..Entry::default()
            },
        ]
    }
}

impl Moment {
    fn after(&self, entry: Entry) -> Moment {
        let (head, entries) = (self.head.after(&entry), std::slice::from_ref(&entry));
        let (catalog, mut window) = (Catalog::default(), Window::default());
        let applied =
            quorate_entity::apply(&self.rows, &catalog, head.applied, entries, Effort::Long, &mut window)
                .unwrap();
        let mut rows = self.rows.clone();
        rows.write(applied.changes);
        Moment { entry, outcomes: applied.outcomes, head, rows, digest: OnceLock::new() }
    }

    /// Whether these are its rows, apart from indexes.
    pub fn has_rows(&self, rows: &MemoryRows) -> bool {
        fn replicated(rows: &MemoryRows) -> impl Iterator<Item = (&[u8], &[u8])> {
            rows.0
                .iter()
                .filter_map(|(key, value)| Some((&key[..], quorate_entity::replicated_part(key, value)?)))
        }
        replicated(&self.rows).eq(replicated(rows))
    }

    /// Whether no other digest has been seen for this moment.
    pub fn has_digest(&self, digest: Digest) -> bool {
        *self.digest.get_or_init(|| digest) == digest
    }
}

/// Copies all rows of a group into memory.
pub fn read_rows<R: Rows>(rows: &R, reverse: bool) -> Result<MemoryRows, R::Error> {
    let mut copy = MemoryRows::default();
    rows.scan(&[0][..]..&[0xff][..], reverse, &mut |key, value| {
        let earlier = copy.0.insert(key.to_vec(), Bytes::copy_from_slice(value));
        assert!(earlier.is_none(), "a scan has shown a row twice");
        ControlFlow::Continue(())
    })?;
    Ok(copy)
}

/// A catalog with one index of messages.
pub fn catalog() -> Catalog {
    let yaml = "indexes: [{kind: Message, ancestor: yes, properties: [{name: folder}, {name: time}]}]";
    Catalog::from_yaml(yaml).unwrap()
}

/// A transaction that makes these changes, all in one group.
pub fn transaction(now: u64, changes: Vec<Operation>, random: &mut Rng) -> Txn {
    masked_transaction(now, changes, None, random)
}

/// The same, but with a property's name, only that property of each entity is written.
pub fn masked_transaction(now: u64, changes: Vec<Operation>, only: Option<&str>, random: &mut Rng) -> Txn {
    let mutation = |operation| {
        let property_mask = only.map(|name| pb::PropertyMask { paths: vec![name.into()] });
        let mutation = pb::Mutation { operation: Some(operation), property_mask, ..Default::default() };
        Mutation::new(Scope::new("p", "").unwrap(), mutation, || unreachable!()).unwrap()
    };
    let id = TxnId(random.u128(..).to_be_bytes());
    Commit::new(id, now, now, ReadSet::default(), changes.into_iter().map(mutation).collect()).into_txn()
}

/// Stores a message with this body.
pub fn upsert(id: i64, message: i64, body: Vec<u8>, random: &mut Rng) -> Operation {
    let value =
        |value, exclude_from_indexes| pb::Value { value_type: Some(value), exclude_from_indexes, meaning: 0 };
    let properties = [
        ("body".into(), value(ValueType::BlobValue(body.into()), true)),
        ("folder".into(), value(ValueType::IntegerValue(random.i64(0..3)), false)),
        ("time".into(), value(ValueType::IntegerValue(random.i64(..)), false)),
    ];
    Operation::Upsert(pb::Entity { key: Some(key(id, Some(message))), properties: properties.into() })
}

/// Bytes that do not compress.
pub fn noise(length: usize, random: &mut Rng) -> Vec<u8> {
    let mut bytes = vec![0; length];
    random.fill(&mut bytes);
    bytes
}

/// The group of the mailbox whose key has this id.
pub fn group_of(id: i64) -> GroupId {
    quorate_entity::group_of(&key(id, None)).unwrap()
}

fn key(id: i64, message: Option<i64>) -> pb::Key {
    let element = |kind: &str, id| PathElement { kind: kind.into(), id_type: Some(IdType::Id(id)) };
    let path = [Some(element("User", id)), message.map(|id| element("Message", id))];
    let partition_id = Some(pb::PartitionId { project_id: "p".into(), ..Default::default() });
    pb::Key { partition_id, path: path.into_iter().flatten().collect() }
}
