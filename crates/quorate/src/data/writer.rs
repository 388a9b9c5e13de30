//! Upserts or deletes any number of entities, in many commits at a time. The result is that of making them in order.

use std::collections::{BTreeMap, HashSet, VecDeque};
use std::hash::{DefaultHasher, Hasher};
use std::thread::{Scope, ScopedJoinHandle};

use anyhow::{Context, Result};
use quorate_entity::pb;
use quorate_entity::pb::key::path_element::IdType;
use quorate_entity::pb::mutation::Operation;

use crate::client::Client;

/// A commit takes a round trip between regions, so many must be under way.
const BATCHES_AT_ONCE: usize = 16;
const BATCH_ENTITIES: usize = 1000;
/// All the batches together stay within what a node takes of one project at a time.
const BATCH_BYTES: usize = 512 << 10;
/// Each group is a transaction of its own.
const BATCH_GROUPS: usize = 256;

pub struct Writer<'scope, 'env> {
    client: &'env Client,
    project: &'env str,
    threads: &'scope Scope<'scope, 'env>,
    open: Batch,
    /// The hashes of the open batch's keys.
    open_keys: HashSet<u64>,
    /// The batches that are under way, oldest first, each with those hashes.
    sent: VecDeque<(HashSet<u64>, ScopedJoinHandle<'scope, Result<usize>>)>,
    /// All their hashes.
    sent_keys: HashSet<u64>,
    written: u64,
}

#[derive(Default)]
struct Batch {
    /// A commit has only one database.
    by_database: BTreeMap<String, Vec<pb::Mutation>>,
    groups: HashSet<u64>,
    bytes: usize,
}

fn hash(key: &pb::Key, depth: usize) -> u64 {
    let mut hasher = DefaultHasher::new();
    std::hash::Hash::hash(&(&key.partition_id, &key.path[..depth]), &mut hasher);
    hasher.finish()
}

impl Writer<'_, '_> {
    /// Writes all that `fill` adds, and returns how many entities that was.
    pub fn run(client: &Client, project: &str, fill: impl FnOnce(&mut Writer) -> Result<()>) -> Result<u64> {
        std::thread::scope(|threads| {
            let (open, open_keys, sent, sent_keys) = Default::default();
            let mut writer =
                Writer { client, project, threads, open, open_keys, sent, sent_keys, written: 0 };
            fill(&mut writer)?;
            writer.flush()?;
            Ok(writer.written)
        })
    }

    /// How many of the first operations have been acknowledged.
    pub fn written(&self) -> u64 {
        self.written
    }

    /// Adds an operation, whose key must be valid. It waits while too many are under way.
    pub fn add(&mut self, operation: Operation) -> Result<()> {
        self.add_mutation(pb::Mutation { operation: Some(operation), ..Default::default() })
    }

    /// The same for a mutation that may have a base version. If that does not hold, it counts as written all the same.
    pub fn add_mutation(&mut self, mutation: pb::Mutation) -> Result<()> {
        let operation = mutation.operation.as_ref().context("a mutation has no operation")?;
        let key = match operation {
            Operation::Delete(key) => key,
            Operation::Insert(entity) | Operation::Update(entity) | Operation::Upsert(entity) => {
                entity.key.as_ref().context("an entity has no key")?
            }
        };
        let whole = hash(key, key.path.len());
        if self.open_keys.contains(&whole) {
            self.send()?;
        }
        while self.sent_keys.contains(&whole) {
            self.await_oldest()?;
        }
        self.open_keys.insert(whole);
        self.open.groups.insert(hash(key, 1));
        self.open.bytes += operation.encoded_len();
        let database = key.partition_id.as_ref().map(|it| it.database_id.clone()).unwrap_or_default();
        self.open.by_database.entry(database).or_default().push(mutation);
        let Batch { groups, bytes, .. } = &self.open;
        if self.open_keys.len() >= BATCH_ENTITIES || *bytes >= BATCH_BYTES || groups.len() >= BATCH_GROUPS {
            self.send()?;
        }
        Ok(())
    }

    /// Returns once all that has been added is acknowledged.
    pub fn flush(&mut self) -> Result<()> {
        self.send()?;
        while !self.sent.is_empty() {
            self.await_oldest()?;
        }
        Ok(())
    }

    fn send(&mut self) -> Result<()> {
        if self.sent.len() >= BATCHES_AT_ONCE {
            self.await_oldest()?;
        }
        let (batch, client, project) = (std::mem::take(&mut self.open), self.client, self.project);
        self.sent_keys.extend(&self.open_keys);
        self.sent.push_back((
            std::mem::take(&mut self.open_keys),
            self.threads.spawn(move || batch.commit(client, project)),
        ));
        Ok(())
    }

    fn await_oldest(&mut self) -> Result<()> {
        let Some((keys, thread)) = self.sent.pop_front() else { return Ok(()) };
        keys.iter().for_each(|key| _ = self.sent_keys.remove(key));
        self.written += thread.join().expect("a commit does not panic")? as u64;
        Ok(())
    }
}

impl Batch {
    fn commit(self, client: &Client, project: &str) -> Result<usize> {
        let mut entities = 0;
        for (database_id, mutations) in self.by_database {
            // An id that were handed out between a write and its reservation would overwrite that entity.
            for keys in keys_to_reserve(&mutations).chunks(BATCH_ENTITIES) {
                let request = pb::ReserveIdsRequest {
                    database_id: database_id.clone(),
                    keys: keys.into(),
                    ..Default::default()
                };
                client.insist::<pb::ReserveIdsResponse>(project, "reserveIds", &request)?;
            }
            entities += mutations.len();
            let mode = pb::commit_request::Mode::NonTransactional.into();
            let request = pb::CommitRequest { database_id, mode, mutations, ..Default::default() };
            client.insist::<pb::CommitResponse>(project, "commit", &request)?;
        }
        Ok(entities)
    }
}

/// A key for each numeric id of the upserts. Those of ancestors count too, since an ancestor need not have an entity.
fn keys_to_reserve(mutations: &[pb::Mutation]) -> Vec<pb::Key> {
    let (mut seen, mut keys) = (HashSet::new(), Vec::new());
    for mutation in mutations {
        let Some(Operation::Upsert(pb::Entity { key: Some(key), .. })) = &mutation.operation else {
            continue;
        };
        for (depth, element) in (1..).zip(&key.path) {
            if matches!(element.id_type, Some(IdType::Id(_)))
                && seen.insert((&key.partition_id, &key.path[..depth]))
            {
                keys.push(pb::Key { partition_id: key.partition_id.clone(), path: key.path[..depth].into() });
            }
        }
    }
    keys
}
