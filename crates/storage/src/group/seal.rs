//! The checksum that an overflow row carries from the moment that it is made.
//!
//! RocksDB's checksums begin when a table is written and end when a block is read, but a row spends most of its
//! time in memory before and after that. So each value is *sealed*: it ends with a checksum of itself and of its key.
//! It keeps that seal in memory, in the tables and in the cache, and every read checks it.
//!
//! A checksum says nothing of a bit that has flipped before it was taken. So whatever is made from other rows is [made twice](twice).

use std::hash::{BuildHasher, BuildHasherDefault, Hash};

use xxhash_rust::xxh3::{Xxh3Default, xxh3_64, xxh3_64_with_seed};

use crate::{Error, Result};

/// How much longer a seal makes a value.
pub const BYTES: usize = 8;

/// What follows the value of this row.
pub fn of(key: &[u8], value: &[u8]) -> [u8; BYTES] {
    xxh3_64_with_seed(value, xxh3_64(key)).to_le_bytes()
}

/// The value without its seal, unless either has changed, or the key has.
pub fn open<'a>(key: &[u8], sealed: &'a [u8]) -> Option<&'a [u8]> {
    let (value, seal) = sealed.split_last_chunk()?;
    (*seal == of(key, value)).then_some(value)
}

/// What `make` returns twice in a row. It must work from what has a checksum, and return what has one. A bit that flips in
/// between spoils only one attempt, and with it two comparisons.
pub fn twice<T: Hash>(mut make: impl FnMut() -> Result<T>) -> Result<T> {
    let mut last = None;
    for _ in 0..4 {
        let made = make();
        let Ok(value) = &made else { return made };
        let hash = BuildHasherDefault::<Xxh3Default>::default().hash_one(value);
        if last.replace(hash) == Some(hash) {
            return made;
        }
    }
    Err(broken())
}

/// The error for rows that have failed a check.
pub fn broken() -> Error {
    Error::GroupDamaged("a row no longer matches its checksum, so this machine's memory may be faulty".into())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Bug 6910. A hash that only adds and multiplies lets changes in the high bits of two numbers cancel out.
    #[test]
    fn no_two_flipped_bits_make_an_attempt_pass_for_a_sound_one() {
        let sound = (7_u64, 0x9e37_79b9_7f4a_7c15_u64, 0_u64);
        for (first, second) in (0..192).flat_map(|first| (0..first).map(move |second| (first, second))) {
            let mut flips = [0_u64; 3];
            [first, second].into_iter().for_each(|bit| flips[bit / 64] ^= 1 << (bit % 64));
            let spoiled = (sound.0 ^ flips[0], sound.1 ^ flips[1], sound.2 ^ flips[2]);
            let mut attempts = [sound, spoiled, sound, sound].into_iter();
            let made = twice(|| Ok(attempts.next().unwrap()));
            assert_eq!(made.unwrap(), sound, "bits {first} and {second}");
        }
    }
}
