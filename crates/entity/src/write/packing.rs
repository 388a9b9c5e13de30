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
const NEWEST_FORMAT: u8 = super::Format::NEWEST as u8;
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

/// The transaction's format, if only a later release knows that. Nobody may propose or execute such a transaction, since any
/// outcome would differ from that release's.
pub fn later_format(txn: &Txn) -> Option<u8> {
    let format = first_byte(&txn.body).filter(|format| (NEWEST_FORMAT + 1..LZ4).contains(format))?;
    // The checksum is looked at last, because this is asked of every transaction.
    unseal(txn).and_then(first_byte).and(Some(format))
}

/// The first byte that [`unpack`] would give. An LZ4 block begins with bytes that stand for themselves, after their number.
fn first_byte(packed: &[u8]) -> Option<u8> {
    let [LZ4, rest @ ..] = packed else { return packed.first().copied() };
    let (_, [token, block @ ..]) = postcard::from_bytes::<(usize, &[u8])>(rest).ok()? else { return None };
    let rest_of_number =
        if token >> 4 == 15 { block.iter().position(|&byte| byte != u8::MAX)? + 1 } else { 0 };
    block.get(rest_of_number).copied()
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
    fn a_later_format_is_seen_without_unpacking_and_a_flipped_bit_is_none() {
        let (mut rng, mut txn) =
            (fastrand::Rng::with_seed(0), crate::Commit::cancel(TxnId([1; 16]), 1).into_txn());
        assert_eq!(later_format(&txn), None);
        for noise in 0..1000 {
            let mut plain = vec![NEWEST_FORMAT + 1; 1000];
            rng.fill(&mut plain[1..=noise]);
            txn.body = seal(txn.id, pack(plain));
            assert_eq!(later_format(&txn), Some(NEWEST_FORMAT + 1));
            assert_eq!(later_format(&Txn { id: TxnId([0; 16]), ..txn.clone() }), None);
        }
    }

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
