//! Reading through the log for entries to which no group's history leads.
//!
//! A copied state ends its group's history here, and so do damage and the deletion of a shard. A vote that was never applied is in no
//! history at all. Their records stay until the log is trimmed.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Duration;

use quorate_protocol::{Ballot, Entry, GroupId, Slot};
use serde::{Deserialize, Serialize};

use super::VoteLog;
use super::frame::{BLOCK, HEADER_BYTES, Header};
use super::record::{Logged, Position};

/// One step reads about this much of the log.
const STEP_BYTES: u64 = 32 << 20;

/// One step of a search.
#[derive(Clone, Serialize, Deserialize)]
pub struct LogSearch {
    /// The slots whose entries are looked for.
    pub wanted: BTreeMap<GroupId, RangeInclusive<Slot>>,
    /// Files that have not been written for this long are passed over.
    pub age: Duration,
    /// Zero, or [`Finds::next`] of the step before.
    pub from: u64,
}

/// What a step has found.
#[derive(Default, Serialize, Deserialize)]
pub struct Finds {
    /// A slot can have several.
    pub entries: Vec<(GroupId, Slot, Standing, Entry)>,
    /// Where the search goes on, unless the log has ended.
    pub next: Option<u64>,
}

/// Of a slot's entries, the one that stands highest is the chosen one, if any vote of the majority that chose it is among them.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Standing {
    /// The node has voted for it.
    Voted(Ballot),
    /// The node has heard that it was chosen.
    Chosen,
}

impl VoteLog {
    /// Makes one step. What is damaged is only a miss.
    pub fn search(&self, search: &LogSearch) -> Finds {
        let mut finds = Finds::default();
        let (mut position, end, mut read) = (search.from, self.synced(), 0);
        for segment in self.segments.reaching(position).iter().skip_while(|it| it.age() > search.age) {
            position = position.max(segment.start);
            while position < segment.end.min(end) {
                if read >= STEP_BYTES {
                    return Finds { next: Some(position), ..finds };
                }
                let records = self.records_of_frame(position).unwrap_or_default();
                finds.take_from(&records, self.salt, position + HEADER_BYTES, search);
                let length = (HEADER_BYTES + records.len() as u64).next_multiple_of(BLOCK);
                (position, read) = (position + length, read + length);
            }
        }
        finds
    }

    fn records_of_frame(&self, position: u64) -> Option<Vec<u8>> {
        let header = self.segments.read_exactly(position, HEADER_BYTES)?;
        let header = Header::decode(&header, self.salt, Position(position))?;
        self.segments.read_exactly(position + HEADER_BYTES, header.length)
    }
}

impl Finds {
    fn take_from(&mut self, mut records: &[u8], salt: u64, mut at: u64, search: &LogSearch) {
        while let Some(record) = Logged::claimed_size(records).and_then(|size| records.split_off(..size)) {
            let found = match Logged::decode(record, salt, Position(at)) {
                Some(Logged::Vote(group, it)) => Some((group, it.slot, Standing::Voted(it.ballot), it.entry)),
                Some(Logged::Entry(group, slot, entry)) => Some((group, slot, Standing::Chosen, entry)),
                _ => None,
            };
            self.entries.extend(found.filter(|(group, slot, _, entry)| {
                search.wanted.get(group).is_some_and(|it| it.contains(slot))
                    && quorate_entity::is_sealed(entry)
            }));
            at += record.len() as u64;
        }
    }
}
