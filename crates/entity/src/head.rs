//! The one row that every write to a group reads and rewrites.

use bytes::Bytes;
use quorate_protocol::Slot;
use serde::{Deserialize, Serialize};

use crate::index::Held;
use crate::write::{Ledger, RecentChanges};
use crate::{Corrupt, Rows, layout};

/// Covers the head, and with it the layout of all the group's rows.
const FORMAT: u8 = 2;

/// The version of a group that nobody has written.
pub const UNWRITTEN: u64 = 1;

#[derive(Debug, Serialize, Deserialize)]
pub struct Head {
    /// The only field in which replicas may differ. It comes first for [`replicated_part`].
    pub indexes: Vec<Held>,
    /// That of the last commit: its time in microseconds, or else one more than the version before.
    pub version: u64,
    /// Whatever is missing now has been missing since this version. Deleting leaves no other trace.
    pub missing_since: u64,
    /// The last slot that changed an entity.
    pub written: Slot,
    pub ledger: Ledger,
    pub recent: RecentChanges,
}

impl Head {
    pub fn new(indexes: Vec<Held>) -> Head {
        Head {
            indexes,
            version: UNWRITTEN,
            missing_since: UNWRITTEN,
            written: Slot(0),
            ledger: Ledger::default(),
            recent: RecentChanges::default(),
        }
    }

    pub fn load<R: Rows>(rows: &R) -> Result<Option<Head>, R::Error> {
        let Some(row) = rows.get(layout::HEAD)? else { return Ok(None) };
        Ok(Some(Head::decode(&row)?))
    }

    pub fn decode(row: &[u8]) -> Result<Head, Corrupt> {
        const WHAT: &str = "a group's head";
        Some(decode::<Head>(FORMAT, row, WHAT)?)
            .filter(|head| head.recent.is_plausible())
            .ok_or(Corrupt(WHAT))
    }

    pub fn encode(&self) -> Bytes {
        encode(FORMAT, self, 512)
    }
}

/// The part of a row that is the same on all replicas that have applied the same slots, if any.
pub fn replicated_part<'a>(key: &[u8], value: &'a [u8]) -> Option<&'a [u8]> {
    match key {
        [layout::INDEX, ..] => None,
        layout::HEAD => {
            Some(postcard::take_from_bytes::<(u8, Vec<Held>)>(value).map_or(value, |(_, rest)| rest))
        }
        _ => Some(value),
    }
}

/// A byte that names the format, then the content, which is expected to take about `size` bytes.
pub fn encode(format: u8, content: &impl Serialize, size: usize) -> Bytes {
    postcard::to_io(&(format, content), Vec::with_capacity(size)).expect("a vector takes any value").into()
}

pub fn decode<'a, T: Deserialize<'a>>(format: u8, bytes: &'a [u8], what: &'static str) -> Result<T, Corrupt> {
    let content = bytes.strip_prefix(&[format]).ok_or(Corrupt(what))?;
    postcard::from_bytes(content).map_err(|_| Corrupt(what))
}
