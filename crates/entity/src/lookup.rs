//! Reading entities by key.
//!
//! A deferred key has no room to name a snapshot. So the keys of one group are answered together or not at all,
//! unless the request names a transaction, whose snapshot answers the rest.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::error::require;
use crate::head::HeadVersion;
use crate::mask::{Mask, masked};
use crate::message::{Key, wire};
use crate::meter::{Meter, cost};
use crate::packed_list::PackedList;
use crate::read_set::ReadSet;
use crate::stored;
use crate::{Invalid, Reply, Rows, codec, layout};

// The fields of `LookupResponse`.
const FOUND: u32 = 1;
const MISSING: u32 = 2;
const DEFERRED: u32 = 3;

/// The Python client follows deferred keys through this many replies, and then silently returns what it has.
const MAX_REPLIES: u8 = 128;
/// The order of more keys than this tells how many replies their lookup has had. Fewer could be in such an order by chance.
const FEW_KEYS: u8 = 16;

/// The keys that a lookup asks of one group.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LookupKeys {
    /// Each item holds the key of a row followed by the encoded `Key`, and its number is the length of the first.
    list: PackedList,
    /// As [`count_earlier_replies`] says of the whole request.
    pub earlier_replies: u8,
}

/// One of [`LookupKeys`].
pub struct LookupKey<'a> {
    /// The key of the entity's row.
    pub row: &'a [u8],
    /// The encoded `Key`, by which the response names an entity that is missing or deferred.
    key: &'a [u8],
}

impl LookupKeys {
    /// Adds a key that has been checked.
    pub fn push(&mut self, key: &Key) {
        let row = layout::entity_row(key);
        self.list.push_with(row.len() as u64, row.len() + key.encoded_size(), |out| {
            out.extend_from_slice(&row);
            key.encode(out);
        });
    }

    /// The keys, in the order of the request.
    pub fn iter(&self) -> impl Iterator<Item = LookupKey<'_>> {
        self.list.iter().map(|(length, bytes)| {
            let (row, key) = bytes.split_at(bytes.len().min(length as usize));
            LookupKey { row, key }
        })
    }
}

impl LookupKey<'_> {
    /// About how many bytes it holds.
    pub fn size(&self) -> usize {
        self.row.len() + self.key.len()
    }

    /// How many bytes it takes in a response that defers it.
    pub fn deferred_size(&self) -> usize {
        wire::delimited_size(DEFERRED, self.key.len())
    }
}

/// Where a key with this hash stands among those that the reply with this number defers.
fn rank(hash: [u8; 8], reply: u8) -> u64 {
    xxh3_64_with_seed(&hash, reply.into())
}

/// Adds deferred keys to an encoded `LookupResponse`, in an order that depends on how many replies came before it.
pub fn defer<'a>(keys: impl Iterator<Item = LookupKey<'a>>, earlier_replies: u8, response: &mut Vec<u8>) {
    let mut keys = Vec::from_iter(keys);
    keys.sort_by_cached_key(|sought| rank(codec::strong_hash(sought.key), earlier_replies.saturating_add(1)));
    keys.iter().for_each(|sought| wire::put_bytes(response, DEFERRED, &[sought.key]));
}

/// A few different keys are too few for their order to count replies. So if they are many only by being repeated, each
/// is left once, and they end in time without being counted.
fn without_many_repeats<'a>(
    keys: impl Iterator<Item = LookupKey<'a>>,
) -> impl Iterator<Item = LookupKey<'a>> {
    let mut keys = Vec::from_iter(keys);
    let different = BTreeMap::from_iter(keys.iter().map(|sought| (sought.key, sought.row)));
    if (different.len()..keys.len()).contains(&FEW_KEYS.into()) {
        keys = different.into_iter().map(|(key, row)| LookupKey { row, key }).collect();
    }
    keys.into_iter()
}

/// How many replies a lookup has had before a request for these encoded keys. It refuses one that might need more
/// replies than every client follows.
///
/// The next request of a lookup may reach any node, and holds nothing of ours but the deferred keys. The clients leave
/// those in their order, so that order is what carries the count.
pub fn count_earlier_replies(keys: &[&[u8]]) -> Result<u8, Invalid> {
    // Every reply answers at least one key, so the last few keys need no counting.
    const MAX_COUNTED: u8 = MAX_REPLIES - FEW_KEYS;
    if keys.len() <= FEW_KEYS.into() {
        return Ok(0);
    }
    let hashes = Vec::from_iter(keys.iter().map(|key| codec::strong_hash(key)));
    // A key that is repeated is in every order, so it must not be taken for a sign of any.
    if hashes.windows(2).filter(|pair| pair[0] != pair[1]).count() < FEW_KEYS.into() {
        return Ok(0);
    }
    let count = (1..=MAX_COUNTED).find(|&reply| hashes.is_sorted_by_key(|&hash| rank(hash, reply)));
    require!(
        count != Some(MAX_COUNTED),
        "the lookup has taken {MAX_COUNTED} replies, and some clients would soon drop its remaining keys without \
         saying so. Ask for fewer large entities at a time"
    );
    Ok(count.unwrap_or(0))
}

/// Returns an encoded `LookupResponse`, or else about how many bytes it would have, if that is more than `room`.
/// With `in_parts`, it defers the keys that do not fit, provided that the first one does.
pub fn lookup<R: Rows>(
    rows: &R,
    keys: &LookupKeys,
    mask: Option<&Mask>,
    (room, in_parts): (usize, bool),
    meter: &Meter,
    mut read_set: Option<&mut ReadSet>,
) -> Result<Result<Vec<u8>, usize>, R::Error> {
    let mut response = Vec::new();
    let mut group_version = None;
    // What the keys after the current one would take if they were deferred.
    let mut later: usize = keys.iter().map(|sought| sought.deferred_size()).sum();
    for (done, sought) in keys.iter().enumerate() {
        later -= sought.deferred_size();
        if meter.spend(cost::GET + sought.size()).is_break() {
            break;
        }
        let (row, before) = (rows.get(sought.row)?, response.len());
        if meter.spend(row.as_ref().map_or(0, Bytes::len)).is_break() {
            break;
        }
        if let Some(row) = &row {
            wire::put_bytes(&mut response, FOUND, &[&masked(mask, row, meter)?]);
        } else {
            let version = match group_version {
                Some(version) => version,
                None => *group_version.insert(HeadVersion::load(rows)?.version),
            };
            put_missing(&mut response, sought.key, version);
        }
        let least = response.len() + later;
        if in_parts && done > 0 && (least > room || meter.spent() >= Meter::BATCH_WORK) {
            response.truncate(before);
            defer(without_many_repeats(keys.iter().skip(done)), keys.earlier_replies, &mut response);
            break;
        }
        if least > room {
            // The guess is generous, so that a lookup does not have to try many times.
            let count = keys.iter().count();
            let guess = if done + 1 == count { 0 } else { 2 * response.len() * count / (done + 1) };
            return Ok(Err(guess.min(Reply::MAX_BYTES).max(least)));
        }
        if let Some(read_set) = &mut read_set {
            read_set.add_entity(sought.row, row.as_deref())?;
        }
    }
    Ok(Ok(response))
}

impl Reply {
    /// Whether this reply to a lookup calls an entity missing, and so shows the group's version.
    pub fn has_missing(&self) -> bool {
        wire::delimited(&self.body, MISSING).next().is_some()
    }
}

/// Adds an `EntityResult` that has only a key and the group's version to the missing ones of a response.
fn put_missing(response: &mut Vec<u8>, key: &[u8], version: u64) {
    let entity = stored::key_only(key);
    let length =
        wire::delimited_size(stored::ENTITY, entity.len()) + wire::number_size(stored::VERSION, version);
    response.reserve(wire::delimited_size(MISSING, length));
    wire::put_header(response, MISSING, length);
    wire::put_bytes(response, stored::ENTITY, &[&entity]);
    wire::put_number(response, stored::VERSION, version);
}
