//! Bad blocks: finding them, making each cost only the groups that it held, and getting rid of it.
//!
//! A group whose record or rows cannot be read is [marked](mark) as damaged. The store then gives out nothing of
//! it, and moves only its head when it is given entries, until the protocol installs a peer's state or the group
//! [can be read again](mend).
//!
//! Reads, compactions and the [scrubber](scrubber) report what they run into as [`Findings`]. The scrubber's
//! thread acts on those, in one way for [tables] and in another for [blob files](blobs). It looks at a group
//! past all caches, and [writes anew](rescue) what only a cache still has.
//!
//! The `groups` and `meta` families hold promises, votes and heads, which no single peer can give back. A bad
//! block there still counts as a lost disk, and so does a file that is missing or that RocksDB cannot open.

mod blobs;
pub mod mark;
mod mend;
pub mod owner;
mod remains;
mod rescue;
mod schedule;
pub mod scrubber;
mod tables;

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use parking_lot::Mutex;
use quorate_bad_blocks::{GAP_REFUSED, GAVE_UP, Gap, Watcher};
use quorate_protocol::GroupId;
use serde::{Deserialize, Serialize};

use crate::engine::layout::{self, LAST_GROUP};
use crate::maintenance::Alarm;
pub use remains::Remains;
pub use rescue::check_disk;

/// A store with more damaged groups than this counts as a lost disk, since each mark takes memory. No table has
/// the records of so many.
const MAX_DAMAGED_GROUPS: usize = 1 << 20;
/// Failed reads beyond this many are not reported. Whoever needs those groups will read them again.
const MAX_REPORTED_GROUPS: usize = 16_384;

/// What a store knows about its bad blocks, for metrics. The totals count from when it was opened.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct DamageReport {
    /// The groups that wait for a peer's state.
    pub damaged_groups: u64,
    /// The files, or stretches of the vote log, in which something could not be read.
    pub bad_files: u64,
    /// The bytes that the scrubber has read.
    pub scrubbed_bytes: u64,
    /// How far the scrubber is behind its schedule.
    pub scrub_lag_seconds: u64,
}

/// A part of a table that a compaction could not read.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct TableGap {
    table: u64,
    gap: Gap,
}

/// What has been reported, and the scrubber's thread has not looked into yet.
#[derive(Default)]
struct Reports {
    /// Groups in which a read has failed.
    groups: BTreeSet<GroupId>,
    /// The numbers of tables that such reads have named.
    tables: BTreeSet<u64>,
    gaps: BTreeSet<TableGap>,
    /// A compaction could not read a blob that it was to move. RocksDB does not say which.
    has_bad_blob: bool,
    /// The scrubber has taken reports of tables that it has not replaced yet.
    is_table_left: bool,
}

/// A gap whose groups have all been marked as damaged, durably.
struct WriteOff {
    gap: TableGap,
    groups: RangeInclusive<GroupId>,
    /// RocksDB's sequence number after the checkpoint that holds the marks.
    sequence: u64,
}

/// Where every thread of one open store reports bad blocks. Its locks are never held across other work.
#[derive(Default)]
pub struct Findings {
    reports: Mutex<Reports>,
    write_offs: Mutex<Vec<WriteOff>>,
    /// The sequence number of the last write-off, so that ordinary reads need not take that lock.
    last_write_off: AtomicU64,
    /// Wakes the scrubber's thread.
    pub alarm: Alarm,
}

impl Findings {
    /// A read of a group has failed. `why` is RocksDB's message, which names the file if it is a table.
    pub fn report_read(&self, group: GroupId, why: &str) {
        self.report_table(why);
        self.report(|reports| {
            reports.groups.extend((reports.groups.len() < MAX_REPORTED_GROUPS).then_some(group))
        });
    }

    /// Has the table that RocksDB's message names written again, if it names one.
    pub fn report_table(&self, why: &str) {
        let name = why.split_once(".sst").and_then(|(before, _)| before.rsplit('/').next());
        self.report(|reports| reports.tables.extend(name.and_then(|number| number.parse::<u64>().ok())));
    }

    /// Whether a table is known to be bad, and is still in use. Any of its groups may yet be marked for that.
    fn has_bad_table(&self) -> bool {
        let reports = self.reports.lock();
        reports.is_table_left || !reports.tables.is_empty() || !reports.gaps.is_empty()
    }

    fn report(&self, add: impl FnOnce(&mut Reports)) {
        add(&mut self.reports.lock());
        self.alarm.ring();
    }

    /// Whether a compaction may have taken rows of the group out of a snapshot with that sequence number. Such
    /// a snapshot is older than the group's mark, so this is the only way in which its readers can know.
    /// They must ask *after* reading.
    pub fn has_spoiled(&self, sequence: u64, group: GroupId) -> bool {
        let spoils = |it: &WriteOff| sequence < it.sequence && it.groups.contains(&group);
        sequence < self.last_write_off.load(SeqCst) && self.write_offs.lock().iter().any(spoils)
    }

    /// From now on compactions skip the gap.
    fn write_off(&self, write_off: WriteOff) {
        let mut write_offs = self.write_offs.lock();
        self.last_write_off.fetch_max(write_off.sequence, SeqCst);
        write_offs.push(write_off);
    }

    fn is_written_off(&self, gap: &TableGap) -> bool {
        self.write_offs.lock().iter().any(|write_off| write_off.gap == *gap)
    }
}

impl Watcher for Findings {
    fn may_skip(&self, table: u64, gap: Gap) -> bool {
        let gap = TableGap { table, gap };
        let is_written_off = self.is_written_off(&gap);
        if !is_written_off {
            self.report(|reports| _ = reports.gaps.insert(gap));
        }
        is_written_off
    }

    fn survives(&self, failure: &str) -> bool {
        let is_bad_blob = blobs::is_unreadable_blob(failure);
        if is_bad_blob {
            self.report(|reports| reports.has_bad_blob = true);
        }
        is_bad_blob
            || [GAP_REFUSED, GAVE_UP].iter().any(|it| failure.starts_with(it))
            || is_wrong_new_table(failure)
    }
}

/// Whether a flush or a compaction has failed because a table that it had written did not read back as it should.
/// A bad block in a table that it reads is reported as a gap instead.
pub fn is_wrong_new_table(failure: &str) -> bool {
    let signs = [
        "Paranoid checksums do not match",
        "Key-value checksum of compaction output",
        "block checksum mismatch",
    ];
    !failure.starts_with(GAP_REFUSED) && signs.iter().any(|sign| failure.contains(sign))
}

/// The groups that may have keys from `first` to `last`. A bound that is unknown, or is no group's, is left open.
fn groups_between(first: Option<&[u8]>, last: Option<&[u8]>) -> RangeInclusive<GroupId> {
    let group = |key: Option<&[u8]>| layout::field(key?, 0).ok().map(GroupId);
    group(first).unwrap_or_default()..=group(last).unwrap_or(LAST_GROUP)
}
