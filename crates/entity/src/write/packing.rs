//! Compressing a transaction once, at the node that takes it. It then crosses the WAN four times, and five
//! replicas write it to their logs. Its checksum is made there too, and is checked wherever it is executed.

use std::borrow::Cow;

use bytes::Bytes;
use quorate_protocol::{Entry, Txn, TxnId};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::message::wire::{put_varint, varint_size};

/// The first byte of a compressed body. No format of transaction begins with it.
const LZ4: u8 = 0x80;
/// A compressed body is padded to this fraction of its real size, because queues and batches are bounded by
/// the packed size.
const MAX_RATIO: usize = 4;
const CHECKSUM_BYTES: usize = 8;

/// Compresses the body of a transaction, unless that would not make it shorter.
pub fn pack(plain: Vec<u8>) -> Vec<u8> {
    let block = lz4_flex::block::compress(&plain);
    let size = |length: usize| varint_size(length as u64);
    let length =
        (1 + size(plain.len()) + size(block.len()) + block.len()).max(plain.len().div_ceil(MAX_RATIO));
    if length >= plain.len() {
        return plain;
    }
    let mut packed = Vec::with_capacity(length + CHECKSUM_BYTES);
    packed.push(LZ4);
    put_varint(&mut packed, plain.len() as u64);
    put_varint(&mut packed, block.len() as u64);
    packed.extend_from_slice(&block);
    packed.resize(length, 0);
    packed
}

fn checksum(id: TxnId, packed: &[u8]) -> [u8; CHECKSUM_BYTES] {
    xxh3_64_with_seed(packed, xxh3_64_with_seed(&id.0, 0)).to_le_bytes()
}

/// Makes the body of the transaction with that id from its packed bytes.
pub fn seal(id: TxnId, mut packed: Vec<u8>) -> Bytes {
    packed.extend(checksum(id, &packed));
    packed.into_boxed_slice().into()
}

/// The packed bytes of a transaction, unless they or its id have changed since it was made.
pub fn unseal(txn: &Txn) -> Option<&[u8]> {
    let (packed, found) = txn.body.split_last_chunk()?;
    (*found == checksum(txn.id, packed)).then_some(packed)
}

/// Whether no transaction of the entry has changed since it was made.
pub fn is_sealed(entry: &Entry) -> bool {
    entry.txns.iter().all(|txn| unseal(txn).is_some())
}

/// The most bytes that [`unpack`] can return, found without unpacking.
pub fn unpacked_size(packed: &[u8]) -> usize {
    let [LZ4, rest @ ..] = packed else { return packed.len() };
    postcard::from_bytes::<usize>(rest).map_or(0, |length| length.min(packed.len() * MAX_RATIO))
}

/// Undoes [`pack`]. Returns `None` for garbage.
pub fn unpack(packed: &[u8]) -> Option<Cow<'_, [u8]>> {
    let [LZ4, rest @ ..] = packed else { return Some(Cow::Borrowed(packed)) };
    let ((length, block), _padding) = postcard::take_from_bytes::<(usize, &[u8])>(rest).ok()?;
    if length > packed.len() * MAX_RATIO {
        return None;
    }
    lz4_flex::block::decompress(block, length).ok().map(Cow::Owned)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn packing_never_grows_and_never_shrinks_beyond_the_ratio() {
        let mut rng = fastrand::Rng::with_seed(0);
        for (noise, size) in [(4000, 4000..=4000), (2000, 2000..=2100), (0, 1000..=1000)] {
            let mut plain = vec![1; 4000];
            rng.fill(&mut plain[4000 - noise..]);
            plain[0] = 1;
            let packed = pack(plain.clone());
            assert!(size.contains(&packed.len()), "{}", packed.len());
            assert_eq!(unpack(&packed).as_deref(), Some(&plain[..]));
        }
    }
}
