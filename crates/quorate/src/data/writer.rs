//! Upserts or deletes any number of entities, in many transactions at a time. The result is that of making them in order, each once.

use std::collections::{BTreeMap, HashMap, HashSet, VecDeque};
use std::hash::{DefaultHasher, Hasher};
use std::sync::Mutex;
use std::thread::{Scope, ScopedJoinHandle};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use quorate_entity::pb;
use quorate_entity::pb::key::path_element::IdType;
use quorate_entity::pb::mutation::Operation;

use super::heavy;
use super::notation::show_key;
use super::window::Window;
use crate::client::{Client, is_aborted, outlast_aborts};

const BATCH_ENTITIES: usize = 1000;
/// All the batches together stay within what a node takes of one project at a time.
const BATCH_BYTES: usize = 512 << 10;
/// A transaction locks all its groups, if it has several.
const BATCH_GROUPS: usize = 256;
/// One that is aborted is split into so many.
const SHARES: usize = 8;

pub struct Writer<'scope, 'env> {
    client: &'env Client,
    project: &'env str,
    threads: &'scope Scope<'scope, 'env>,
    open: Batch,
    /// The hashes of the open batch's keys.
    open_keys: HashSet<u64>,
    /// The batches that are under way, oldest first.
    sent: VecDeque<Sent<'scope>>,
    /// The hashes of all their keys.
    sent_keys: HashSet<u64>,
    written: Written,
    window: Window,
}

/// A batch that is under way, with the hashes of what it writes.
struct Sent<'scope> {
    keys: HashSet<u64>,
    groups: HashSet<u64>,
    thread: ScopedJoinHandle<'scope, (Result<Written>, Duration)>,
}

/// What has become of the operations that have been acknowledged.
#[derive(Default)]
pub struct Written {
    /// How many have applied.
    pub entities: u64,
    /// The keys of the others, whose base versions did not hold.
    pub conflicts: Vec<pb::Key>,
    /// The keys of the entities that no commit can carry.
    too_heavy: Vec<String>,
}

#[derive(Default)]
struct Batch {
    /// A commit has only one database.
    by_database: BTreeMap<String, Vec<pb::Mutation>>,
    groups: HashSet<u64>,
    bytes: usize,
}

fn operation_of(mutation: &pb::Mutation) -> Result<&Operation> {
    mutation.operation.as_ref().context("a mutation has no operation")
}

fn key_of(operation: &Operation) -> Result<&pb::Key> {
    match operation {
        Operation::Delete(key) => Ok(key),
        Operation::Insert(entity) | Operation::Update(entity) | Operation::Upsert(entity) => {
            entity.key.as_ref().context("an entity has no key")
        }
    }
}

fn hash(key: &pb::Key, depth: usize) -> u64 {
    let mut hasher = DefaultHasher::new();
    std::hash::Hash::hash(&(&key.partition_id, &key.path[..depth]), &mut hasher);
    hasher.finish()
}

/// Puts each group's operations together. But a key's second comes after all first ones, and so on, since it ends a batch.
fn arrange(operations: Vec<Operation>) -> Vec<Operation> {
    let mut counts = HashMap::<u64, usize>::new();
    let mut place = |key: &pb::Key| {
        let count = counts.entry(hash(key, key.path.len())).or_default();
        *count += 1;
        (*count, hash(key, 1))
    };
    let mut placed = Vec::from_iter(operations.into_iter().map(|it| (key_of(&it).ok().map(&mut place), it)));
    placed.sort_by_key(|(place, _)| *place);
    placed.into_iter().map(|(_, operation)| operation).collect()
}

impl Writer<'_, '_> {
    /// Writes all that `fill` adds.
    pub fn run(
        client: &Client,
        project: &str,
        fill: impl FnOnce(&mut Writer) -> Result<()>,
    ) -> Result<Written> {
        std::thread::scope(|threads| {
            let (open, open_keys, sent, sent_keys, written, window) = Default::default();
            let mut writer =
                Writer { client, project, threads, open, open_keys, sent, sent_keys, written, window };
            fill(&mut writer)?;
            writer.flush()?;
            let too_heavy = writer.written.too_heavy.join(", ");
            ensure!(
                too_heavy.is_empty(),
                "all other entities are written, but these have a property with more values than a mutation may have: {too_heavy}"
            );
            Ok(writer.written)
        })
    }

    /// How many of the first operations have applied.
    pub fn written(&self) -> u64 {
        self.written.entities
    }

    /// Adds an operation, whose key must be valid. It waits while too many are under way.
    pub fn add(&mut self, operation: Operation) -> Result<()> {
        self.add_mutation(pb::Mutation { operation: Some(operation), ..Default::default() })
    }

    /// The same for many. Those of each group are put together, so that few transactions need its lock.
    pub fn add_all(&mut self, operations: Vec<Operation>) -> Result<()> {
        arrange(operations).into_iter().try_for_each(|operation| self.add(operation))
    }

    /// The same for a mutation that may have a base version.
    pub fn add_mutation(&mut self, mutation: pb::Mutation) -> Result<()> {
        let key = key_of(operation_of(&mutation)?)?;
        let (whole, group) = (hash(key, key.path.len()), hash(key, 1));
        // Transactions that share a group wait for each other, so a batch rather ends early, between two groups.
        let is_half_full = 2 * self.open_keys.len() >= BATCH_ENTITIES || 2 * self.open.bytes >= BATCH_BYTES;
        if self.open_keys.contains(&whole) || (is_half_full && !self.open.groups.contains(&group)) {
            self.send()?;
        }
        while self.sent_keys.contains(&whole) {
            self.await_oldest()?;
        }
        self.open_keys.insert(whole);
        self.open.groups.insert(group);
        self.open.bytes += prost::Message::encoded_len(&mutation);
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
        // Transactions that share several groups would each get some of the locks, and abort each other.
        let is_rival = |sent: &Sent, open: &Batch| sent.groups.intersection(&open.groups).nth(1).is_some();
        while self.sent.len() >= self.window.size() || self.sent.iter().any(|sent| is_rival(sent, &self.open))
        {
            self.await_oldest()?;
        }
        let (batch, client, project) = (std::mem::take(&mut self.open), self.client, self.project);
        self.sent_keys.extend(&self.open_keys);
        let (keys, groups) = (std::mem::take(&mut self.open_keys), batch.groups.clone());
        let began = Instant::now();
        self.sent.push_back(Sent {
            keys,
            groups,
            thread: self.threads.spawn(move || (batch.commit(client, project), began.elapsed())),
        });
        Ok(())
    }

    fn await_oldest(&mut self) -> Result<()> {
        let Some(Sent { keys, thread, .. }) = self.sent.pop_front() else { return Ok(()) };
        keys.iter().for_each(|key| _ = self.sent_keys.remove(key));
        let (written, took) = thread.join().expect("a commit does not panic");
        let Written { entities, conflicts, too_heavy } = written?;
        self.window.note(took);
        self.written.entities += entities;
        self.written.conflicts.extend(conflicts);
        self.written.too_heavy.extend(too_heavy);
        Ok(())
    }
}

impl Batch {
    fn commit(self, client: &Client, project: &str) -> Result<Written> {
        let mut written = Written::default();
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
            let (commit, too_heavy) =
                (|part| client.commit_once(project, &database_id, part), Mutex::new(Vec::new()));
            let conflicts = commit_groups(&mutations, true, &|part| match (commit(part.into()), part) {
                (Err(error), [only]) if heavy::is_refusal(&error) => {
                    if let Err(error) = commit(heavy::in_pieces(only)) {
                        if !heavy::is_refusal(&error) {
                            return Err(error);
                        }
                        too_heavy
                            .lock()
                            .expect("nothing panics")
                            .push(show_key(key_of(operation_of(only)?)?));
                    }
                    Ok(vec![pb::MutationResult::default()])
                }
                (results, _) => results,
            })?;
            let too_heavy = too_heavy.into_inner().expect("nothing panics");
            written.entities += (mutations.len() - conflicts.len() - too_heavy.len()) as u64;
            written.too_heavy.extend(too_heavy);
            written.conflicts.extend(conflicts);
        }
        Ok(written)
    }
}

type Commit<'a> = dyn Fn(&[pb::Mutation]) -> Result<Vec<pb::MutationResult>> + Sync + 'a;

/// Commits mutations of distinct keys, and returns the keys whose base versions did not hold.
///
/// Any older transaction that needs one of its locks aborts a wide one, and would do so again. So that is split, down to
/// single groups, which take no lock. Only the shares of a whole batch get threads of their own.
fn commit_groups(mutations: &[pb::Mutation], is_whole: bool, commit: &Commit) -> Result<Vec<pb::Key>> {
    in_parts(mutations, &|part| {
        let keys: Vec<&pb::Key> = part.iter().map(|it| key_of(operation_of(it)?)).collect::<Result<_>>()?;
        let mut groups = BTreeMap::<u64, Vec<&pb::Mutation>>::new();
        keys.iter().zip(part).for_each(|(key, it)| groups.entry(hash(key, 1)).or_default().push(it));
        let groups = Vec::from_iter(groups.into_values());
        match if groups.len() > 1 { commit(part) } else { outlast_aborts(|| commit(part)) } {
            Err(error) if groups.len() > 1 && is_aborted(&error) => {}
            results => {
                let conflicts = keys.into_iter().zip(results?).filter(|(_, it)| it.conflict_detected);
                return Ok(conflicts.map(|(key, _)| key.clone()).collect());
            }
        }
        let shares = groups.chunks(groups.len().div_ceil(SHARES));
        let commit_share = |share: &[Vec<&pb::Mutation>]| {
            commit_groups(&Vec::from_iter(share.concat().into_iter().cloned()), false, commit)
        };
        let conflicts: Result<Vec<_>> = match is_whole {
            false => shares.map(commit_share).collect(),
            true => std::thread::scope(|threads| {
                let running = Vec::from_iter(shares.map(|share| threads.spawn(move || commit_share(share))));
                running.into_iter().map(|it| it.join().expect("a commit does not panic")).collect()
            }),
        };
        // Some shares may have applied, so no error from here may invite another split.
        conflicts.map(|it| it.concat()).context("a part of a batch has failed")
    })
}

/// Commits the mutations, in several parts if they would replace too much or one is heavy. Only a node knows how large the stored entities are.
fn in_parts<M, R>(mutations: &[M], commit: &impl Fn(&[M]) -> Result<Vec<R>>) -> Result<Vec<R>> {
    let is_too_much = |refusal: &anyhow::Error| {
        refusal.to_string().contains("Split the commit") || heavy::is_refusal(refusal)
    };
    match commit(mutations) {
        Err(refusal) if mutations.len() > 1 && is_too_much(&refusal) => {
            let (first, second) = mutations.split_at(mutations.len() / 2);
            Ok(in_parts(first, commit)?.into_iter().chain(in_parts(second, commit)?).collect())
        }
        results => results,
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

#[cfg(test)]
mod tests {
    use anyhow::ensure;

    /// Bug 4250.
    #[test]
    fn two_files_of_the_same_keys_stay_apart_and_in_order() {
        use super::{IdType, Operation, pb};
        let key = |id| pb::Key {
            partition_id: None,
            path: vec![pb::key::PathElement { kind: "K".into(), id_type: Some(IdType::Id(id)) }],
        };
        let upsert = |id| Operation::Upsert(pb::Entity { key: Some(key(id)), ..Default::default() });
        let both = (1..=50).map(upsert).chain((1..=50).map(|id| Operation::Delete(key(id))));
        let arranged = super::arrange(both.collect());
        assert!(arranged.len() == 100 && arranged.is_sorted_by_key(|it| matches!(it, Operation::Delete(_))));
    }

    /// Bug 4760.
    #[test]
    fn a_batch_whose_locks_are_always_taken_is_written_group_by_group_and_once() {
        use super::{IdType, Operation, pb};
        let element = |id| pb::key::PathElement { kind: "K".into(), id_type: Some(IdType::Id(id)) };
        let key = |id: i64| pb::Key { partition_id: None, path: vec![element(id % 100), element(id)] };
        let delete = |id| pb::Mutation { operation: Some(Operation::Delete(key(id))), ..Default::default() };
        let (mutations, applied) = (Vec::from_iter((0..300).map(delete)), std::sync::Mutex::new(Vec::new()));
        let commit = |part: &[pb::Mutation]| {
            let aborted: quorate_port::RpcStatus = prost::Message::decode(&[8, 10][..])?;
            ensure!(part.len() <= 3, aborted);
            applied.lock().unwrap().extend_from_slice(part);
            let result = |it: &pb::Mutation| pb::MutationResult {
                conflict_detected: *it == delete(207),
                ..Default::default()
            };
            Ok(part.iter().map(result).collect())
        };
        assert_eq!(super::commit_groups(&mutations, true, &commit).unwrap(), [key(207)]);
        let applied = applied.into_inner().unwrap();
        assert!(applied.len() == 300 && mutations.iter().all(|it| applied.contains(it)));
    }

    /// Bug 4100.
    #[test]
    fn a_commit_is_split_for_as_long_as_the_node_asks_for_that() {
        let commit = |sizes: &[u32]| {
            ensure!(sizes.iter().sum::<u32>() <= 10, "Nothing was written. Split the commit.");
            Ok(sizes.to_vec())
        };
        assert_eq!(super::in_parts(&[9, 8, 1, 2, 10], &commit).unwrap(), [9, 8, 1, 2, 10]);
        assert!(super::in_parts(&[1, 11], &commit).is_err());
    }
}
