//! Any bytes, as a group's front, a page of a transfer, or damage to the log's tape.
//!
//! These modules are private to `quorate-storage`, and need nothing of RocksDB but a name. So they are
//! compiled in here, beside stand-ins for the little else that they use.

#![no_main]
#![allow(dead_code, reason = "the modules do more than fuzzing needs")]

#[path = "../../crates/storage/src/front.rs"]
mod front;
#[path = "../../crates/storage/src/layout.rs"]
mod layout;
#[path = "../../crates/storage/src/log/mod.rs"]
mod log;
#[path = "../../crates/storage/src/page.rs"]
mod page;

extern crate self as rocksdb;
const DEFAULT_COLUMN_FAMILY_NAME: &str = "default";

use std::collections::BTreeMap;
use std::os::unix::fs::FileExt;

use bytes::Bytes;
use front::Front;
use layout::State;
use libfuzzer_sys::{fuzz_mutator, fuzz_target};
use log::Log;
use page::Content;
use quorate_entity::ReadSet;
use quorate_fuzz::replica;
use quorate_protocol::{Digest, Entry, GroupId, Slot};

type Result<T> = std::result::Result<T, Error>;

#[derive(Debug, thiserror::Error)]
enum Error {
    #[error("{0}")]
    Unreadable(String),
    #[error(transparent)]
    Decoding(#[from] postcard::Error),
    #[error(transparent)]
    Io(#[from] std::io::Error),
}

/// Enough for a trail's two shortest strides.
const SLOTS: u64 = 40;

fuzz_target!(|data: &[u8]| {
    match data {
        [0, value @ ..] => read_front(value),
        [1, packed @ ..] => install(packed),
        [2, damage @ ..] => read_damaged_log(damage),
        _ => {}
    }
});

fn read_front(value: &[u8]) {
    let Ok(front) = Front::decode(Bytes::copy_from_slice(value)) else { return };
    assert!(front.rows().all(|(key, _)| front.get(key).is_some()));
    let (revised, _) = front.revise([(&b"a"[..], None), (b"h", Some(&b"new"[..]))].into_iter());
    Front::decode(revised.encode().into()).unwrap();
}

/// Each row must end up in the front, or where the front says to look.
fn install(packed: &[u8]) {
    let mut buffer = Vec::new();
    let Some(content) = Content::unpack(packed, &mut buffer) else { return };
    let empty = Front::default();
    let (front, behind) = empty.revise(content.changes());
    let front = Front::decode(front.encode().into()).unwrap();
    let keys = Vec::from_iter(content.rows.iter().map(|&(key, _)| key));
    // Only a peer that lies sends other keys.
    if keys.is_sorted_by(|a, b| a < b) && keys.iter().all(|key| front::ALL_KEYS.contains(key)) {
        assert!(behind.iter().all(|(key, _)| front.behind().contains(key)));
        let mut found = Vec::from_iter(front.rows().map(|(key, row)| (key, Some(row))).chain(behind));
        found.sort();
        assert_eq!(found, Vec::from_iter(content.changes()));
    }
}

/// An entry may be missing afterwards, but never wrong.
fn read_damaged_log(damage: &[u8]) {
    let folder = tempfile::tempdir().unwrap();
    let entry = |group: GroupId, slot: Slot| {
        let mut txn = replica::txn(group.0[0].into(), ReadSet::default(), Vec::new());
        txn.body = layout::encode(&slot).into();
        Entry { txns: [txn].into(), lease_regions: None }
    };
    let mut states = BTreeMap::from([1, 2].map(|byte| (GroupId([byte; 16]), State::default())));
    let log = Log::open(folder.path()).unwrap();
    for slot in (1..=SLOTS).map(Slot) {
        for (&group, state) in &mut states {
            state.head.applied = slot;
            state.trail =
                log.append(group, slot, state.trail, Digest::default(), &layout::encode(&entry(group, slot)));
        }
    }
    drop(log);

    let path = folder.path().read_dir().unwrap().next().unwrap().unwrap().path();
    let file = std::fs::File::options().write(true).open(path).unwrap();
    let length = file.metadata().unwrap().len();
    for &[low, high, a, b] in damage.as_chunks().0.iter().take(64) {
        file.write_all_at(&[a, b], u64::from(u16::from_le_bytes([low, high])) % length).unwrap();
    }

    let log = Log::open(folder.path()).unwrap();
    for (&group, &state) in &states {
        for last in [1, 15, 17, 32, SLOTS] {
            let found = Vec::from_iter(log.newest(group, state, Slot(last)));
            assert!(found.iter().all(|(slot, found)| *found == entry(group, *slot)));
            assert!(found.len() as u64 == last || !damage.is_empty());
        }
    }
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
            true => [&[0], &Front::default().revise(content.changes()).0.encode()[..]].concat(),
            false => [&[1], &content.pack()[..]].concat(),
        }
    })
});
