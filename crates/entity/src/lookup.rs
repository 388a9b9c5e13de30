//! Reading entities by key.

use bytes::Bytes;
use prost::Message;
use serde::{Deserialize, Serialize};

use crate::head::{Head, UNWRITTEN};
use crate::mask::{Mask, masked};
use crate::observed::Observed;
use crate::read::FULL_REPLY;
use crate::stored::{self, Stored};
use crate::{Rows, layout, pb, wire};

// The fields of `LookupResponse`.
const FOUND: u32 = 1;
const MISSING: u32 = 2;
const DEFERRED: u32 = 3;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Sought {
    pub row: Vec<u8>,
    /// An encoded `Key`, to name it if it is missing or deferred.
    key: Bytes,
}

impl Sought {
    pub fn new(key: &pb::Key) -> Sought {
        Sought { row: layout::entity_row(key), key: key.encode_to_vec().into() }
    }

    pub fn defer(&self, response: &mut Vec<u8>) {
        wire::put_bytes(response, DEFERRED, &[&self.key]);
    }
}

/// Returns an encoded `LookupResponse`.
pub fn lookup<R: Rows>(
    rows: &R,
    keys: &[Sought],
    mask: Option<&Mask>,
    mut observed: Option<&mut Observed>,
) -> Result<Vec<u8>, R::Error> {
    let mut response = Vec::new();
    let mut snapshot = None;
    for sought in keys {
        if response.len() >= FULL_REPLY {
            sought.defer(&mut response);
            continue;
        }
        let row = rows.get(&sought.row)?;
        if let Some(row) = &row {
            wire::put_bytes(&mut response, FOUND, &[&masked(mask, row, &crate::Meter::allowing(u64::MAX))?]);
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
    Ok(response)
}
