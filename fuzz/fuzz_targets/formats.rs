//! Any bytes, as a group's record, a page of a transfer, or damage to the vote log.
//!
//! These modules are private to `quorate-storage`, and need nothing of RocksDB but a name. So they are
//! compiled in here, beside stand-ins for the little else that they use.

#![no_main]
#![allow(dead_code, reason = "the modules do more than fuzzing needs")]

#[path = "../../crates/storage/src/engine"]
mod engine {
    pub mod layout;

    pub struct Engine;
    pub struct Claim;

    impl Engine {
        pub fn claim(&self, _: u64) -> Claim {
            Claim
        }
    }
}
#[path = "../../crates/storage/src/transfer/page.rs"]
mod page;
#[path = "../../crates/storage/src/group/record.rs"]
mod record;
#[path = "../../crates/storage/src/vote_log/mod.rs"]
mod vote_log;
#[path = "../../crates/storage/src/zstd.rs"]
mod zstd;

mod undo {
    #[derive(Clone, Debug, Default, Hash)]
    pub struct RecentSteps(pub bytes::Bytes);

    impl RecentSteps {
        pub fn is_empty(&self) -> bool {
            self.0.is_empty()
        }
    }
}

mod folder {
    pub fn sync_folder(_: &std::path::Path) -> std::io::Result<()> {
        Ok(())
    }

    pub fn read_through(file: &mut std::fs::File) -> std::io::Result<u64> {
        std::io::copy(file, &mut std::io::sink())
    }
}

extern crate self as rocksdb;
const DEFAULT_COLUMN_FAMILY_NAME: &str = "default";

use std::collections::BTreeMap;
use std::os::unix::fs::FileExt;

use bytes::Bytes;
use engine::layout::{self, State};
use libfuzzer_sys::{fuzz_mutator, fuzz_target};
use page::Content;
use quorate_entity::ReadSet;
use quorate_fuzz::replica;
use quorate_protocol::{Digest, Entry, GroupId, Partition, Slot};
use record::GroupRecord;
use vote_log::VoteLog;
use vote_log::history::GroupHistory;
use vote_log::record::{Applied, Logged};
use vote_log::recover::{self, BadBlocks};
use vote_log::segments::SegmentLog;

type Result<T> = std::result::Result<T, Error>;

#[derive(Clone, Debug, thiserror::Error)]
enum Error {
    #[error("{0}")]
    Unreadable(String),
    #[error("{0}")]
    GroupDamaged(String),
    #[error("{0}")]
    Damaged(String),
    #[error(transparent)]
    Decoding(#[from] postcard::Error),
    #[error("{0}")]
    Io(String),
}

impl Error {
    fn cause(&self) -> String {
        self.to_string()
    }
}

impl From<std::io::Error> for Error {
    fn from(error: std::io::Error) -> Error {
        Error::Io(error.to_string())
    }
}

struct Options {
    shards: u16,
    partitions: u16,
}

/// Enough for the two shortest strides of the skip pointers.
const SLOTS: u64 = 40;
const SLOTS_PER_FRAME: u64 = 10;

fuzz_target!(|data: &[u8]| {
    match data {
        [0, value @ ..] => read_record(value),
        [1, packed @ ..] => install(packed),
        [2, damage @ ..] => read_damaged_log(damage),
        _ => {}
    }
});

fn encoded(record: &GroupRecord) -> Vec<u8> {
    let mut value = Vec::new();
    record.encode(&mut value);
    value
}

fn read_record(value: &[u8]) {
    let Ok(record) = GroupRecord::decode(Bytes::copy_from_slice(value)) else { return };
    assert!(record.rows().all(|(key, _)| record.get(key).is_some()));
    let (revised, _) = record.revise([(&b"a"[..], None), (b"h", Some(&b"new"[..]))].into_iter());
    GroupRecord::decode(encoded(&revised).into()).unwrap();
}

/// Each row must end up in the record, or where the record says to look.
fn install(packed: &[u8]) {
    let mut buffer = Vec::new();
    let Some(content) = Content::unpack(packed, &mut buffer) else { return };
    let empty = GroupRecord::default();
    let (record, overflow) = empty.revise(content.changes());
    let record = GroupRecord::decode(encoded(&record).into()).unwrap();
    let keys = Vec::from_iter(content.rows.iter().map(|&(key, _)| key));
    // Only a peer that lies sends other keys.
    if keys.is_sorted_by(|a, b| a < b) && keys.iter().all(|key| record::ALL_KEYS.contains(key)) {
        assert!(overflow.iter().all(|(key, _)| record.overflow().contains(key)));
        let mut found = Vec::from_iter(record.rows().map(|(key, row)| (key, Some(row))).chain(overflow));
        found.sort();
        assert_eq!(found, Vec::from_iter(content.changes()));
    }
}

/// An entry may be missing afterwards, but never wrong. A replay gives whole frames, up to the first that is damaged.
fn read_damaged_log(damage: &[u8]) {
    let (folder, partition) = (tempfile::tempdir().unwrap(), Partition(0));
    let entry = |group: GroupId, slot: Slot| {
        let mut txn = replica::txn(group.0[0].into(), ReadSet::default(), Vec::new());
        txn.body = layout::encode(&slot).into();
        Entry { txns: [txn].into(), ..Entry::default() }
    };
    let mut states = BTreeMap::from([1, 2].map(|byte| (GroupId([byte; 16]), State::default())));
    let log = VoteLog::new(SegmentLog::open(folder.path()).unwrap(), 1, 1, 64 << 10);
    log.begin_after(0).unwrap();
    let (cut, mut positions) = (log.sync_at_cut(&engine::Engine, |cut| cut()).unwrap(), Vec::new());
    for slot in (1..=SLOTS).map(Slot) {
        for (&group, state) in &mut states {
            let (digest_before, earlier) = (Digest::default(), state.pointers);
            let applied = Applied {
                confirmed: Default::default(),
                group,
                slot,
                entry: state.last_entry,
                digest_before,
                digest: None,
                log_digest_before: 0,
                earlier,
            };
            let mut records = [Logged::Entry(group, slot, entry(group, slot)), Logged::Applied(applied)];
            log.append(partition, &mut records, |record, at| {
                positions.push(at);
                match record {
                    Logged::Applied(it) => {
                        (it.entry, state.pointers) = (state.last_entry, earlier.after(slot, at))
                    }
                    _ => state.last_entry = at,
                }
            });
            state.head.applied = slot;
        }
        if slot.0.is_multiple_of(SLOTS_PER_FRAME) {
            log.sync(&engine::Engine).unwrap();
        }
    }

    let path = folder.path().read_dir().unwrap().next().unwrap().unwrap().path();
    let file = std::fs::File::options().write(true).open(path).unwrap();
    let length = file.metadata().unwrap().len();
    for &[low, high, a, b] in damage.as_chunks().0.iter().take(64) {
        file.write_all_at(&[a, b], u64::from(u16::from_le_bytes([low, high])) % length).unwrap();
    }

    for (&group, &state) in &states {
        for last in [1, 15, 17, 32, SLOTS] {
            let found =
                Vec::from_iter(GroupHistory { log: &log, partition, group, state }.entries(Slot(last)));
            assert!(found.iter().all(|(slot, found)| *found == entry(group, *slot)));
            assert!(found.len() as u64 == last || !damage.is_empty());
        }
    }
    let mut replayed = Vec::new();
    recover::read_from(&log.segments, cut, BadBlocks::Fail, |_, at| {
        replayed.push(at);
        Ok(())
    })
    .unwrap();
    assert!(positions.starts_with(&replayed) && (replayed.len() as u64).is_multiple_of(4 * SLOTS_PER_FRAME));
    assert!(replayed == positions || !damage.is_empty());
}

fuzz_mutator!(|data: &mut [u8], size: usize, most: usize, seed: u32| {
    quorate_fuzz::mutate(data, size, most, seed, |rng| {
        let [replica, _] = quorate_fuzz::replicas();
        let share = rng.u8(..);
        let rows = replica.rows.0.iter().filter(|_| rng.u8(..) < share);
        let content = Content {
            log_digest: 0,
            digest: Digest::default(),
            rows: rows.map(|(key, row)| (&key[..], &row[..])).collect(),
        };
        match rng.bool() {
            true => [&[0], &encoded(&GroupRecord::default().revise(content.changes()).0)[..]].concat(),
            false if rng.bool() => [&[1], &content.pack()[..]].concat(),
            false => {
                let plain = layout::encode(&content);
                [&[1], &page::close(&plain, page::checksum(&plain), page::Format::Zstd)[..]].concat()
            }
        }
    })
});
