//! The messages that are on their way at an export's time. The export shows their receivers as they will be once those have arrived.

use std::collections::BTreeMap;

use anyhow::{Context, Result};
use prost::Message;
use quorate_entity::pb;
use quorate_entity::pb::mutation::Operation;
use quorate_entity::scan::ScanGroupsRequest;
use serde::{Deserialize, Serialize};

use super::{Chunk, moment, pages, senders};
use crate::client::Client;

/// What those messages leave of the entities that they write: for each [name], a line, or nothing after a deletion.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Messages(BTreeMap<String, String>);

/// Equal keys have one name, since both entities and messages are stored in normal form.
fn name(key: &pb::Key) -> String {
    key.encode_to_vec().iter().copied().map(char::from).collect()
}

fn key_of(name: &str) -> Option<pb::Key> {
    pb::Key::decode(&Vec::from_iter(name.chars().map(|it| it as u8))[..]).ok()
}

impl Messages {
    /// Those that any group had queued for the export's entities. The groups that cannot be read are added to `uncovered`.
    pub fn find(
        client: &Client,
        keys: &[pb::Key],
        scan: &ScanGroupsRequest,
        uncovered: &mut Vec<u128>,
    ) -> Result<Messages> {
        let (mut found, mut stopped) = (Messages::default(), Vec::new());
        for request in senders::scans(client, &scan.project_id, keys, scan.read_time, uncovered)? {
            let mut all = Vec::new();
            stopped.extend(pages::each(client, &request, uncovered, |page| {
                all.extend(page.messages.iter().filter_map(|it| it.operation.clone()));
                true
            })?);
            for operation in all {
                let (key, entity) = match operation {
                    Operation::Delete(key) => (Some(key), None),
                    Operation::Upsert(it) | Operation::Insert(it) | Operation::Update(it) => {
                        (it.key.clone(), Some(it))
                    }
                };
                let key = key.context("the node has listed a message without its key")?;
                let group = moment::group_of(&scan.project_id, &key)?;
                if scan.range()?.is_some_and(|range| range.contains(&group)) && is_selected(&key, keys, scan)
                {
                    let result = pb::EntityResult { entity, ..Default::default() };
                    found.0.insert(name(&key), String::from_utf8(Chunk::of(vec![result])?.lines)?);
                }
            }
        }
        uncovered.extend(stopped);
        uncovered.sort_unstable();
        uncovered.dedup();
        Ok(found)
    }

    /// The lines of those results that no message replaces or deletes.
    pub fn spare(&self, mut results: Vec<pb::EntityResult>) -> Result<Chunk> {
        if !self.0.is_empty() {
            let is_written = |key: &pb::Key| self.0.contains_key(&name(key));
            results.retain(|it| !it.entity.as_ref().and_then(|it| it.key.as_ref()).is_some_and(is_written));
        }
        Chunk::of(results)
    }

    /// The lines of the entities that the messages write.
    pub fn written(&self) -> Chunk {
        Chunk {
            lines: self.0.values().flat_map(|line| line.bytes()).collect(),
            entities: self.0.values().filter(|line| !line.is_empty()).count() as u64,
            ..Chunk::default()
        }
    }

    /// Forgets those for the groups from this position on.
    pub fn keep_before(&mut self, project: &str, position: u128) {
        let group = |name: &str| moment::group_of(project, &key_of(name)?).ok();
        self.0.retain(|name, _| group(name).is_none_or(|it| u128::from_be_bytes(it.0) < position));
    }

    /// Whether they leave an entity at or under this key.
    pub fn write_under(&self, ancestor: &pb::Key) -> bool {
        let mut written = self.0.iter().filter(|(_, line)| !line.is_empty());
        written.any(|(name, _)| key_of(name).is_some_and(|key| is_under(&key, ancestor)))
    }
}

fn partition(key: &pb::Key) -> (&str, &str) {
    key.partition_id.as_ref().map_or(("", ""), |it| (&it.database_id, &it.namespace_id))
}

fn is_under(key: &pb::Key, ancestor: &pb::Key) -> bool {
    partition(key) == partition(ancestor) && key.path.starts_with(&ancestor.path)
}

fn is_selected(key: &pb::Key, keys: &[pb::Key], scan: &ScanGroupsRequest) -> bool {
    let (database, namespace) = partition(key);
    (keys.is_empty() || keys.iter().any(|ancestor| is_under(key, ancestor)))
        && (scan.kind.is_empty() || key.path.last().is_some_and(|last| last.kind == scan.kind))
        && (scan.all_databases || database == scan.database_id)
        && (scan.all_namespaces || namespace == scan.namespace_id)
}
