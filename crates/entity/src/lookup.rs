//! Reading entities by key.

use bytes::Bytes;
use prost::Message;
use serde::{Deserialize, Serialize};

use crate::head::{Head, UNWRITTEN};
use crate::mask::{Mask, masked};
use crate::meter::{Meter, cost};
use crate::observed::ReadSet;
use crate::read::FULL_REPLY;
use crate::stored::{self, Stored};
use crate::{Rows, layout, pb, wire};

// The fields of `LookupResponse`.
const FOUND: u32 = 1;
const MISSING: u32 = 2;
const DEFERRED: u32 = 3;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Sought {
    pub row: Bytes,
    /// An encoded `Key`, to name it if it is missing or deferred.
    key: Bytes,
}

impl Sought {
    pub fn new(key: &pb::Key) -> Sought {
        Sought { row: layout::entity_row(key).into(), key: key.encode_to_vec().into() }
    }

    /// About how many bytes it holds.
    pub fn size(&self) -> usize {
        self.row.len() + self.key.len()
    }

    pub fn defer(&self, response: &mut Vec<u8>) {
        wire::put_bytes(response, DEFERRED, &[&self.key]);
    }
}

/// Returns an encoded `LookupResponse`, or else about how many bytes it would have, if that is more than `room`.
pub fn lookup<R: Rows>(
    rows: &R,
    keys: &[Sought],
    mask: Option<&Mask>,
    room: usize,
    meter: &Meter,
    mut observed: Option<&mut ReadSet>,
) -> Result<Result<Vec<u8>, usize>, R::Error> {
    let mut response = Vec::new();
    let mut snapshot = None;
    for (done, sought) in keys.iter().enumerate() {
        if response.len() > room {
            // The guess is generous, so that a lookup does not have to try many times.
            return Ok(Err((2 * response.len() * keys.len() / done).min(2 * FULL_REPLY).max(response.len())));
        }
        if meter.spend(cost::GET + sought.size()).is_break() {
            break;
        }
        if response.len() >= FULL_REPLY || meter.spent() >= Meter::BATCH_WORK {
            sought.defer(&mut response);
            continue;
        }
        let row = rows.get(&sought.row)?;
        if meter.spend(row.as_ref().map_or(0, Bytes::len)).is_break() {
            break;
        }
        if let Some(row) = &row {
            wire::put_bytes(&mut response, FOUND, &[&masked(mask, row, meter)?]);
        } else {
            let version = match snapshot {
                Some(version) => version,
                None => *snapshot.insert(Head::load(rows)?.map_or(UNWRITTEN, |head| head.version)),
            };
            let mut result = Vec::new();
            wire::put_bytes(&mut result, stored::ENTITY, &[&stored::key_only(&sought.key)]);
            wire::put_number(&mut result, stored::VERSION, version);
            wire::put_bytes(&mut response, MISSING, &[&result]);
        }
        if let Some(observed) = &mut observed {
            observed.saw_entity(&sought.row, row.as_deref().map(Stored::parse).transpose()?);
        }
    }
    Ok(if response.len() > room { Err(response.len()) } else { Ok(response) })
}
