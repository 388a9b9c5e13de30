//! The record of the counted ids that `ReserveIds` has been told of.
//!
//! The record lies in a few hidden groups, the *ledgers*. `AllocateIds` makes a current read of it for the ids that it
//! is about to hand out, so a reservation holds at once, also within a block that some worker has already taken.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use futures_util::future::try_join_all;
use prost::Message as _;
use quorate_call::invalid;
use quorate_call::message::Message;
use quorate_entity::pb::key::path_element::IdType;
use quorate_entity::pb::property_transform::TransformType;
use quorate_entity::pb::value::ValueType;
use quorate_entity::{Mutation, Read, Scope, pb};
use quorate_protocol::{GroupId, Tenant, TxnId};
use quorate_worker::Consistency;
use tonic::Status;

use super::Call;
use super::ids::{self, BLOCK, COUNTED};
use crate::transaction::unguessable;

// These constants are part of the stored format.

/// How many ledgers share the blocks of ids, and so the reads of all workers.
const LEDGERS: i64 = 16;
/// One entity, a *page*, lists the reserved ones among so many consecutive ids.
const PAGE: i64 = 64;
/// The property in which a page lists the places of those ids.
const PLACES: &str = "at";
/// The property that counts a block's claims. It is in the page of the block's number, which has no counted ids.
const CLAIMS: &str = "claims";
/// So many consecutive blocks are a *tract*. A cluster marks the one that it takes blocks from, and the next.
pub const TRACT: i64 = 1 << 16;

/// The most ids that [`Call::unreserved`] takes. Their pages must fit in one lookup.
pub const MAX_CHECKED: i64 = 512 * PAGE;

/// The ledger for the block of an id. No key hashes to it.
fn ledger_of(id: i64) -> GroupId {
    let mut name = *b"quorate ledger _";
    name[15] = b'a' + (id / BLOCK % LEDGERS) as u8;
    GroupId(name)
}

fn page_key(page: i64) -> pb::Key {
    ids::key("Reserved", [1, page])
}

/// The ledgers are read and written at the expense of the project that asks.
fn scope(payer: Tenant) -> Result<Scope<'static>, Status> {
    Ok(Scope::new("quorate", "").map_err(invalid)?.charged_to(payer))
}

/// The mutation that adds `ids` to a page.
fn addition(payer: Tenant, page: i64, ids: &[i64]) -> Result<Mutation, Status> {
    let values = ids.iter().map(|id| ids::integer(id % PAGE)).collect();
    let append = TransformType::AppendMissingElements(pb::ArrayValue { values });
    let mutation = Mutation::new(scope(payer)?, ids::transforming(page_key(page), [(PLACES, append)]), || 0);
    Ok(mutation.map_err(invalid)?.for_group(ledger_of(page * PAGE)))
}

/// For each ledger, the mutations that record the counted ids among those of these keys.
fn additions(payer: Tenant, keys: &[pb::Key]) -> Result<BTreeMap<GroupId, Vec<Mutation>>, Status> {
    let mut counted =
        Vec::from_iter(keys.iter().filter_map(id_of).filter(|id| (COUNTED..2 * COUNTED).contains(id)));
    counted.sort_unstable();
    let mut ledgers = BTreeMap::<_, Vec<_>>::new();
    for ids in counted.chunk_by(|a, b| a / PAGE == b / PAGE) {
        let mutation = addition(payer, ids[0] / PAGE, ids)?;
        ledgers.entry(mutation.group).or_default().push(mutation);
    }
    Ok(ledgers)
}

fn id_of(key: &pb::Key) -> Option<i64> {
    match key.path.last()?.id_type {
        Some(IdType::Id(id)) => Some(id),
        _ => None,
    }
}

/// The ids that the pages in an encoded `LookupResponse` list, unless it is damaged.
fn listed_in(response: &[u8]) -> Option<BTreeSet<i64>> {
    let mut listed = BTreeSet::new();
    for found in pb::LookupResponse::decode(response).ok()?.found {
        let pb::Entity { key, mut properties } = found.entity?;
        let first = id_of(&key?)? * PAGE;
        let ValueType::ArrayValue(places) = properties.remove(PLACES)?.value_type? else { return None };
        for place in places.values {
            let ValueType::IntegerValue(place) = place.value_type? else { return None };
            listed.insert(first + place);
        }
    }
    Some(listed)
}

impl Call<'_> {
    pub(super) async fn reserve_ids(&self, keys: Vec<pb::Key>, size: usize) -> Result<Message, Status> {
        let payer = self.tenant;
        let ledgers = self.in_proportion(size, move || additions(payer, &keys)).await?;
        let commit = |(ledger, mutations)| self.commit_blind(TxnId(unguessable()), ledger, mutations);
        try_join_all(ledgers.into_iter().map(commit)).await.map_err(|status| {
            let why = status.message().split(". ").next().unwrap_or_default();
            Status::unavailable(format!(
                "some of the ids may not be reserved: {why}. It is safe to try again."
            ))
        })?;
        Ok(Message::of(&pb::ReserveIdsResponse {}))
    }

    /// Marks a block in its ledger, and returns whether it is the first to. A restore keeps the ledgers, so a cluster
    /// hands out no block of the one that it came from.
    pub(super) async fn claim(&self, block: &Range<i64>) -> Result<bool, Status> {
        let count = ids::incrementing(page_key(block.start / BLOCK), [CLAIMS], 1);
        Ok(self.count(scope(self.tenant)?, ledger_of(block.start), count).await? == [1])
    }

    /// Marks a block's tract and the next with a cluster's `name`, and returns whether the first has no other mark. The original
    /// of a restored cluster may have claimed more blocks in its tracts than its backup tells.
    pub(super) async fn mark_tracts(&self, block: &Range<i64>, name: i64) -> Result<bool, Status> {
        let mark = async |tract: i64| {
            let number = tract * TRACT + tract % LEDGERS;
            let marks = [
                ("least", TransformType::Minimum(ids::integer(name))),
                ("most", TransformType::Maximum(ids::integer(name))),
            ];
            self.count(
                scope(self.tenant)?,
                ledger_of(number * BLOCK),
                ids::transforming(page_key(number), marks),
            )
            .await
        };
        let tract = block.start / BLOCK / TRACT;
        Ok(try_join_all([tract, tract + 1].map(mark)).await?[0] == [name; 2])
    }

    /// Those of some ids of one block that nobody had reserved when this was called.
    pub(super) async fn unreserved(&self, ids: Range<i64>) -> Result<impl Iterator<Item = i64>, Status> {
        let (ledger, pages) = (ledger_of(ids.start), ids.start / PAGE..=(ids.end - 1) / PAGE);
        let lookups = Read::lookups(scope(self.tenant)?, pages.map(page_key).collect(), None);
        let (_, read) = lookups.map_err(invalid)?.pop().expect("the pages have one root");
        let reply = self.read_group(ledger, Consistency::Current, read.for_group(ledger)).await?;
        let listed = listed_in(&reply.body)
            .ok_or_else(|| Status::internal("the record of reserved ids is damaged."))?;
        Ok(ids.filter(move |id| !listed.contains(id)))
    }
}
