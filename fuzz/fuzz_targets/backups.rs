//! Any bytes, as damage to a backup's increment, as the sealed index and block of one, or as a section of the map.
//!
//! `quorate-backup` links RocksDB, so the modules that parse are compiled in here, beside stand-ins for the little else that they use.

#![no_main]
#![allow(dead_code, reason = "the modules do more than fuzzing needs")]

#[path = "../../crates/backup/src/format.rs"]
mod format;
#[path = "../../crates/backup/src/garbage.rs"]
mod garbage;
#[path = "../../crates/backup/src/increment.rs"]
mod increment;
#[path = "../../crates/backup/src/seal.rs"]
mod seal;
#[path = "../../crates/storage/src/zstd.rs"]
pub mod zstd;

mod link {
    pub fn block_on<T>(ready: impl Future<Output = T>) -> T {
        futures_util::FutureExt::now_or_never(ready).unwrap()
    }
}

extern crate self as quorate_storage;

use std::ops::Range;

use bytes::Bytes;
use format::{Footnote, Index, Origin, Piece, Settings};
use garbage::{Changes, Garbage};
use increment::{Filling, Increment};
use libfuzzer_sys::{fuzz_mutator, fuzz_target};
use quorate_protocol::{Digest, GroupId, Head, Shard};
use seal::Seal;
use serde::{Deserialize, Serialize};

#[derive(Debug, Serialize, Deserialize)]
pub struct Milestone(Head, u64, Digest);

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Location(String);

impl Location {
    fn fingerprint(&self) -> Option<KeyFingerprint> {
        None
    }

    fn without_secrets(&self) -> Location {
        self.clone()
    }
}

type KeyFingerprint = [u8; 32];
type Point = Vec<u64>;
type Result<T, E = Error> = std::result::Result<T, E>;

#[derive(Debug)]
pub enum Error {
    Refused(String),
    Damaged,
}

/// It holds one file.
struct Bucket(Bytes);

impl Bucket {
    fn unreadable(&self, _: &str, _: &str) -> Error {
        Error::Damaged
    }

    fn damaged(&self, _: &str, _: impl ToString) -> Error {
        Error::Damaged
    }

    async fn start_of(&self, _: &str, bytes: u64) -> Result<Option<Bytes>> {
        Ok(Some(self.0.slice(..self.0.len().min(bytes as usize))))
    }

    async fn get_ranges(&self, _: &str, ranges: &[Range<u64>]) -> Result<Vec<Bytes>> {
        Ok(ranges.iter().map(|it| self.0.slice(it.start as usize..it.end as usize)).collect())
    }
}

pub struct Backup {
    bucket: Bucket,
    keys: usize,
}

impl Backup {
    fn seal(&self, name: &str) -> Seal {
        Seal::new(1, &[[1; 32], [2; 32]][..self.keys], name)
    }

    fn with(keys: usize, make: impl FnOnce(Seal) -> Vec<u8>) -> Backup {
        let backup = Backup { bucket: Bucket(Bytes::new()), keys };
        Backup { bucket: Bucket(make(backup.seal(&increment::name(Shard(0), 1))).into()), keys }
    }

    /// All pieces, as text.
    fn read(&self) -> Result<String> {
        let sizes = [(1, self.bucket.0.len() as u64)].into();
        let increment = link::block_on(Increment::read(self, Shard(0), 1, &sizes))?;
        let blocks = (0..increment.index.blocks.len() as u32).map(|block| {
            let Range { start, end } = increment.range_of(block);
            increment.decode(self, block, &self.bucket.0[start as usize..end as usize])
        });
        Ok(format!("{:?}", blocks.collect::<Result<Vec<_>>>()?))
    }
}

fuzz_target!(|data: &[u8]| {
    match data {
        [0, sort, damage @ ..] => read_damaged(*sort, damage),
        [1, cut, both @ ..] => both.split_at_checked((*cut).into()).into_iter().for_each(read_sealed),
        [2, plain @ ..] => read_sealed((&[], &zstd::compress(plain))),
        [3, section @ ..] => {
            let sections =
                [Settings::SECTION, Origin::SECTION].map(|name| (name.into(), section.into())).into();
            let _ = (Settings::find(&sections), Origin::find(&sections));
        }
        _ => {}
    }
});

fn pieces() -> [Piece; 2] {
    [Piece::ImageStart, Piece::ImageRows(vec![("a key".into(), "a value ".repeat(20).into())])]
}

/// Whatever is read is what was written, with no key, the first and a later one.
fn read_damaged(sort: u8, damage: &[u8]) {
    let mut backup = Backup::with(usize::from(sort % 3), |seal| {
        let mut file = Filling::new(seal, sort & 4 == 0);
        pieces().iter().for_each(|piece| file.add(GroupId([7; 16]), piece, None));
        file.finish(&mut Index::default(), 1, &Footnote::default(), &Changes::default()).concat()
    });
    let (written, mut file) = (backup.read().unwrap(), backup.bucket.0.to_vec());
    for &[low, high, byte] in damage.as_chunks().0 {
        let place = usize::from(u16::from_le_bytes([low, high]) & 0x1ff);
        match file.get_mut(place) {
            Some(old) if high < 0x80 => *old ^= byte,
            _ => file.resize(place, byte),
        }
    }
    backup.bucket.0 = file.into();
    assert!(backup.read().ok().is_none_or(|read| read == written));
}

/// The seals are right, and what they hold is anything. Without an `index`, it gets one that fits the block.
fn read_sealed((index, block): (&[u8], &[u8])) {
    let backup = Backup::with(0, |seal| {
        let block = seal.close(0, block.into());
        let fitting = postcard::to_stdvec(&Index { blocks: vec![block.len() as u32], ..Index::default() });
        let first = seal.close(0, if index.is_empty() { fitting.unwrap() } else { index.into() });
        let preamble = &seal.begin(&())[..seal::PREAMBLE_BYTES - 4];
        [preamble, &(first.len() as u32).to_le_bytes(), &first, &block].concat()
    });
    let _ = backup.read();
}

fuzz_mutator!(|data: &mut [u8], size: usize, most: usize, seed: u32| {
    quorate_fuzz::mutate(data, size, most, seed, |rng| {
        let plain = postcard::to_stdvec(&pieces().map(|piece| (GroupId([7; 16]), piece))).unwrap();
        let index = postcard::to_stdvec(&(Index::default(), Some(1), Footnote::default())).unwrap();
        match rng.u8(..4) {
            0 => [&[1, 0], &zstd::compress(&plain)[..]].concat(),
            1 => [&[1, 0], &lz4_flex::block::compress_prepend_size(&plain)[..]].concat(),
            2 => [&[1, index.len() as u8], &index[..]].concat(),
            _ => [&[2], &plain[..]].concat(),
        }
    })
});
