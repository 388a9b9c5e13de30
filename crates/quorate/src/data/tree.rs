//! An entity together with its descendants: reading them, and `quorate delete --recursive`.

use std::io::{Read, Seek, Write};

use anyhow::{Context, Result, ensure};
use prost::Message;
use quorate_entity::pb;
use quorate_entity::pb::mutation::Operation;
use quorate_entity::pb::query_result_batch::MoreResultsType;
use quorate_entity::pb::read_options::ConsistencyType;
use serde_json::json;
use tempfile::SpooledTempFile;

use super::notation::{filter, show_key};
use super::progress::{Progress, count};
use super::writer::Writer;
use super::{Common, erase};
use crate::client::{Client, is_aborted};
use crate::output::{remark, say};

const MAX_LIST_IN_MEMORY: usize = 32 << 20;
/// So much of a group is held back until it is whole, so that it can be read again.
pub const MAX_HELD_BYTES: usize = 32 << 20;
pub const MAX_READINGS: u32 = 3;

/// Refuses a key that ends with a kind.
pub fn check_complete(key: &pb::Key) -> Result<()> {
    let is_complete = key.path.last().is_some_and(|last| last.id_type.is_some());
    ensure!(is_complete, "the key {} is incomplete: it needs an id or a name", show_key(key));
    Ok(())
}

/// A query for the entities at and under a key. An empty `kind` means all kinds.
pub fn under(key: &pb::Key, kind: &str) -> pb::Query {
    let ancestor =
        pb::Value { value_type: Some(pb::value::ValueType::KeyValue(key.clone())), ..Default::default() };
    pb::Query {
        kind: Vec::from_iter((!kind.is_empty()).then(|| pb::KindExpression { name: kind.into() })),
        filter: Some(filter("__key__", pb::property_filter::Operator::HasAncestor, ancestor)),
        ..Default::default()
    }
}

/// A query for the keys at and under a key.
pub fn keys_under(key: &pb::Key) -> pb::Query {
    let only_keys = pb::Projection { property: Some(pb::PropertyReference { name: "__key__".into() }) };
    pb::Query { projection: vec![only_keys], ..under(key, "") }
}

/// Hands each batch of a query under `key` to `take`. Together they show one state of the group, whose version is returned.
/// That is the state at `time`, unless this is 0.
pub fn each_batch(
    client: &Client,
    key: &pb::Key,
    mut query: pb::Query,
    time: u64,
    mut take: impl FnMut(Vec<pb::EntityResult>) -> Result<()>,
) -> Result<i64> {
    let partition = key.partition_id.clone().unwrap_or_default();
    let (time, mut first_time) = ((time != 0).then(|| quorate_entity::timestamp(time)), None);
    let (mut held, mut bytes, mut readings) = (Vec::new(), 0, 1);
    loop {
        let mut request = pb::RunQueryRequest {
            database_id: partition.database_id.clone(),
            partition_id: Some(partition.clone()),
            query_type: Some(pb::run_query_request::QueryType::Query(query.clone())),
            read_options: Some(pb::ReadOptions { consistency_type: time.map(ConsistencyType::ReadTime) }),
            ..Default::default()
        };
        let run =
            |request: &_| client.insist::<pb::RunQueryResponse>(&partition.project_id, "runQuery", request);
        let response = match run(&request) {
            // The node that kept the query's state has lost it. The other regions have it in their history.
            Err(error) if is_aborted(&error) => {
                request.read_options =
                    Some(pb::ReadOptions { consistency_type: first_time.map(ConsistencyType::ReadTime) });
                let response = run(&request);
                // A single node has lost its history too. Without a `time`, a later state will do.
                if response.is_err() && time.is_none() && bytes <= MAX_HELD_BYTES && readings < MAX_READINGS {
                    (held, bytes, first_time, query.start_cursor) = Default::default();
                    readings += 1;
                    continue;
                }
                response
            }
            response => response,
        };
        let batch =
            response.with_context(|| format!("cannot read {}", show_key(key)))?.batch.unwrap_or_default();
        first_time = first_time.or(batch.read_time);
        let is_last = batch.more_results() != MoreResultsType::NotFinished;
        bytes += batch.encoded_len();
        if !is_last && bytes <= MAX_HELD_BYTES {
            held.push(batch.encode_to_vec());
        } else {
            held.drain(..).try_for_each(|it| take(pb::QueryResultBatch::decode(&it[..])?.entity_results))?;
            take(batch.entity_results)?;
        }
        if is_last {
            return Ok(batch.snapshot_version);
        }
        query.start_cursor = batch.end_cursor;
    }
}

/// Writes the keys at and under `key` to a file without a name, and returns it with the length of each batch. All are listed before the
/// first is deleted, since a query that has lost its state in a restart can go on only if its earlier results are unchanged.
fn list_keys(
    client: &Client,
    key: &pb::Key,
    progress: &mut Progress,
) -> Result<(SpooledTempFile, Vec<usize>)> {
    let mut list = SpooledTempFile::new(MAX_LIST_IN_MEMORY);
    let (mut lengths, mut listed) = (Vec::new(), 0);
    each_batch(client, key, keys_under(key), 0, |entity_results| {
        listed += entity_results.len() as u64;
        progress.show("listed", listed, None);
        let batch = pb::QueryResultBatch { entity_results, ..Default::default() }.encode_to_vec();
        lengths.push(batch.len());
        list.write_all(&batch).context("cannot write a temporary file. Set TMPDIR")
    })?;
    list.rewind()?;
    Ok((list, lengths))
}

/// Deletes what a key has at and under it, and returns how many entities that were.
pub(super) fn delete_tree(client: &Client, project: &str, key: &pb::Key) -> Result<u64> {
    let mut progress = Progress::new();
    let (mut list, lengths) = list_keys(client, key, &mut progress)
        .with_context(|| format!("nothing of {} was deleted", show_key(key)))?;
    let deleting = Writer::run(client, project, |writer| {
        lengths.into_iter().try_for_each(|length| {
            progress.show("deleted", writer.written(), None);
            let mut batch = vec![0; length];
            list.read_exact(&mut batch)?;
            let results = pb::QueryResultBatch::decode(&batch[..])?.entity_results.into_iter();
            results.filter_map(|it| it.entity?.key).try_for_each(|key| writer.add(Operation::Delete(key)))
        })
    });
    Ok(deleting
        .with_context(|| format!("{} may be deleted in part, so run this again", show_key(key)))?
        .entities)
}

/// Deletes what each key had at and under it when its turn came, and erases the group of each that is a root.
pub(super) fn delete(keys: &[pb::Key], common: &Common) -> Result<()> {
    keys.iter().try_for_each(check_complete)?;
    let client = common.target.connect()?;
    for key in keys {
        let (deleted, name) = (delete_tree(&client, &common.project, key)?, show_key(key));
        if key.path.len() == 1
            && let Some(obstacle) = erase::order(&client, &common.project, key)?
        {
            remark!("{name} still remembers the keys of its deleted entities, because {obstacle}.");
        }
        match common.json {
            true => say!("{}", json!({ "key": name, "deleted": deleted }))?,
            false => say!("deleted {} at and under {name}", count(deleted))?,
        }
    }
    Ok(())
}
