//! Reading entities by key.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::head::HeadSummary;
use crate::mask::{Mask, masked};
use crate::message::{Key, wire};
use crate::meter::{Meter, cost};
use crate::packed_list::PackedList;
use crate::read::FULL_REPLY;
use crate::read_set::ReadSet;
use crate::stored::{self, Stored};
use crate::{Rows, layout};

// The fields of `LookupResponse`.
const FOUND: u32 = 1;
const MISSING: u32 = 2;
const DEFERRED: u32 = 3;

/// The keys that a lookup asks of one group. Each item holds the key of a row followed by the encoded `Key`,
/// and its number is the length of the first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LookupKeys(PackedList);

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
        self.0.push_with(row.len() as u64, row.len() + key.encoded_size(), |out| {
            out.extend_from_slice(&row);
            key.encode(out);
        });
    }

    /// The keys, in the order of the request.
    pub fn iter(&self) -> impl Iterator<Item = LookupKey<'_>> {
        self.0.iter().map(|(length, bytes)| {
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

    /// Adds the key to the deferred ones of an encoded `LookupResponse`.
    pub fn defer(&self, response: &mut Vec<u8>) {
        wire::put_bytes(response, DEFERRED, &[self.key]);
    }
}

/// Returns an encoded `LookupResponse`, or else about how many bytes it would have, if that is more than `room`.
pub fn lookup<R: Rows>(
    rows: &R,
    keys: &LookupKeys,
    mask: Option<&Mask>,
    room: usize,
    meter: &Meter,
    mut read_set: Option<&mut ReadSet>,
) -> Result<Result<Vec<u8>, usize>, R::Error> {
    let mut response = Vec::new();
    let mut group_version = None;
    for (done, sought) in keys.iter().enumerate() {
        if response.len() > room {
            // The guess is generous, so that a lookup does not have to try many times.
            let guess = 2 * response.len() * keys.iter().count() / done;
            return Ok(Err(guess.min(2 * FULL_REPLY).max(response.len())));
        }
        if meter.spend(cost::GET + sought.size()).is_break() {
            break;
        }
        if response.len() >= FULL_REPLY || meter.spent() >= Meter::BATCH_WORK {
            sought.defer(&mut response);
            continue;
        }
        let row = rows.get(sought.row)?;
        if meter.spend(row.as_ref().map_or(0, Bytes::len)).is_break() {
            break;
        }
        if let Some(row) = &row {
            wire::put_bytes(&mut response, FOUND, &[&masked(mask, row, meter)?]);
        } else {
            let version = match group_version {
                Some(version) => version,
                None => *group_version.insert(HeadSummary::load(rows)?.version),
            };
            put_missing(&mut response, sought.key, version);
        }
        if let Some(read_set) = &mut read_set {
            read_set.add_entity(sought.row, row.as_deref().map(Stored::parse).transpose()?);
        }
    }
    Ok(if response.len() > room { Err(response.len()) } else { Ok(response) })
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
