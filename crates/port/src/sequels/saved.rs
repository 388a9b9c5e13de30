//! The notes that a port remembers are also written to its commit list, if it has one, so that they outlast its process.
//!
//! They form one stream of bytes, in numbered records. A further record has the number of the next.

use bytes::Bytes;
use quorate_protocol::Instant;
use quorate_txn::CommitList;

use super::notes::{KEPT_FOR, Note};

const PIECE_BYTES: usize = 16 << 10;
/// No more is written within [`KEPT_FOR`], since a full list refuses commits.
const MAX_BYTES: usize = 8 << 20;
/// The number of the record that counts the others.
const COUNT: u64 = u64::MAX;

fn key(number: u64) -> [u8; 16] {
    (u128::from(number) << 64 | u128::from(u64::from_le_bytes(*b"a lookup"))).to_le_bytes()
}

fn read<T: serde::de::DeserializeOwned>(list: &dyn CommitList, number: u64) -> Option<T> {
    postcard::from_bytes(&list.get(key(number)).ok()??).ok()
}

/// The end of the stream.
#[derive(Default)]
pub struct Saved {
    count: u64,
    /// So many bytes have been written since then.
    written: (usize, Instant),
}

impl Saved {
    /// Also returns the notes that earlier processes have saved lately, each with its list of keys.
    pub fn open(list: &dyn CommitList, now: Instant) -> (Saved, Vec<(u64, Note)>) {
        let count = read(list, COUNT).unwrap_or(0);
        let recent =
            |number| read::<(Instant, Vec<u8>)>(list, number).filter(|it| now.since(it.0) < KEPT_FOR);
        let pieces = Vec::from_iter((0..count).rev().map_while(recent));
        let (stream, mut notes) = (Vec::from_iter(pieces.into_iter().rev().flat_map(|it| it.1)), Vec::new());
        let mut rest = &stream[..];
        while let Ok(((keys, states, content), more)) = postcard::take_from_bytes(rest) {
            notes.push((keys, Note { content: Bytes::copy_from_slice(content), states }));
            rest = more;
        }
        (Saved { count, ..Saved::default() }, notes)
    }

    /// If the list fails, the note merely ends with this process.
    pub fn add(&mut self, list: &mut dyn CommitList, keys: u64, note: &Note, now: Instant) {
        let bytes = postcard::to_stdvec(&(keys, note.states, &note.content[..])).expect("a vector grows");
        if now.since(self.written.1) >= KEPT_FOR {
            self.written = (0, now);
        }
        self.written.0 += bytes.len();
        let count = self.count + bytes.len().div_ceil(PIECE_BYTES) as u64;
        let mut put = |number, record: postcard::Result<Vec<u8>>| {
            list.put(key(number), 0, &record.expect("a vector grows")).is_ok()
        };
        if self.written.0 <= MAX_BYTES
            && (self.count..)
                .zip(bytes.chunks(PIECE_BYTES))
                .all(|(number, piece)| put(number, postcard::to_stdvec(&(now, piece))))
            && put(COUNT, postcard::to_stdvec(&count))
        {
            self.count = count;
        }
    }
}
