//! What protects each part of a file: a checksum, or AES-256-GCM.
//!
//! A file is [`MAGIC`], the format, the length of its first part in four bytes, and its parts. Each part's seal depends on
//! the backup's id, the file's name and a number for the part. So a file that has been renamed, or comes from another
//! backup, fails just as a damaged one does.

use ring::aead::{AES_256_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use xxhash_rust::xxh3::{xxh3_64_with_seed, xxh3_128_with_seed};

const MAGIC: &[u8] = b"quorate backup\n";
/// The format of the files, and of the map's sections.
pub const FORMAT: u8 = 1;
/// That of an increment whose blocks are compressed with zstd, and not with LZ4. It needs version 14.
pub const ZSTD_FORMAT: u8 = 2;
/// The bytes before a file's first part.
pub const PREAMBLE_BYTES: usize = MAGIC.len() + 5;
/// What is said of a file whose seal is broken.
pub const BROKEN: &str = "is damaged, or belongs to another backup";
/// What is said of a file in a format that this release does not know.
pub const NEWER: &str = "is from a newer release, or damaged";
/// What is said of a file that was sealed after the backup's key had been changed.
pub const LATER_KEY: &str =
    "is encrypted with a later key. The backup's key has been changed, so give the newest";
/// A reader recognizes the marks of so many keys after its own.
const LATER_KEYS: usize = 256;

/// The seal of one file.
pub enum Seal {
    Checksum(u64),
    /// The backup's id, and what each of its [keys](crate::keys) comes to for this file, oldest first.
    Cipher(u64, Vec<[u8; 32]>),
}

/// What ends a part that the key with this number has sealed. The first key leaves no mark.
fn mark(backup: u64, key: usize) -> [u8; 8] {
    xxh3_64_with_seed(&(key as u64).to_le_bytes(), backup).to_le_bytes()
}

fn cipher(key: &[u8; 32]) -> LessSafeKey {
    LessSafeKey::new(UnboundKey::new(&AES_256_GCM, key).expect("the key has 32 bytes"))
}

impl Seal {
    pub fn new(backup: u64, keys: &[[u8; 32]], name: &str) -> Seal {
        if keys.is_empty() {
            return Seal::Checksum(xxh3_64_with_seed(name.as_bytes(), backup));
        }
        let file = [&backup.to_le_bytes(), name.as_bytes()].concat();
        Seal::Cipher(backup, keys.iter().map(|key| blake3::keyed_hash(key, &file).into()).collect())
    }

    pub fn close(&self, part: u64, mut bytes: Vec<u8>) -> Vec<u8> {
        match self {
            Seal::Checksum(seed) => bytes.extend(xxh3_128_with_seed(&bytes, seed ^ part).to_le_bytes()),
            Seal::Cipher(backup, keys) => {
                let newest = keys.len() - 1;
                let (nonce, part) = (rand::random::<[u8; NONCE_LEN]>(), Aad::from(part.to_le_bytes()));
                cipher(&keys[newest])
                    .seal_in_place_append_tag(Nonce::assume_unique_for_key(nonce), part, &mut bytes)
                    .expect("a part is far below the cipher's limit");
                bytes.extend(nonce);
                bytes.extend(mark(*backup, newest).into_iter().filter(|_| newest > 0));
            }
        }
        bytes
    }

    pub fn open(&self, part: u64, sealed: &[u8]) -> Result<Vec<u8>, &'static str> {
        match self {
            Seal::Checksum(seed) => {
                let (bytes, checksum) = sealed.split_last_chunk().ok_or(BROKEN)?;
                let is_sound = xxh3_128_with_seed(bytes, seed ^ part).to_le_bytes() == *checksum;
                is_sound.then(|| bytes.to_vec()).ok_or(BROKEN)
            }
            Seal::Cipher(backup, keys) => {
                let marked = (1..keys.len() + LATER_KEYS)
                    .find_map(|key| Some((key, sealed.strip_suffix(&mark(*backup, key))?)));
                let (key, sealed) = marked.unwrap_or((0, sealed));
                let (key, (bytes, &nonce)) =
                    (keys.get(key).ok_or(LATER_KEY)?, sealed.split_last_chunk().ok_or(BROKEN)?);
                let (mut bytes, part) = (bytes.to_vec(), Aad::from(part.to_le_bytes()));
                let opened = cipher(key).open_in_place(Nonce::assume_unique_for_key(nonce), part, &mut bytes);
                let length = opened.map_err(|_| BROKEN)?.len();
                bytes.truncate(length);
                Ok(bytes)
            }
        }
    }

    /// The beginning of a file whose first part is this value.
    pub fn begin(&self, value: &impl serde::Serialize) -> Vec<u8> {
        self.begin_as(FORMAT, value)
    }

    /// The same in any format.
    pub fn begin_as(&self, format: u8, value: &impl serde::Serialize) -> Vec<u8> {
        let part = self.close(0, postcard::to_stdvec(value).expect("it is plain data"));
        let length = u32::try_from(part.len()).expect("an index is far below 4 GB");
        [MAGIC, &[format], &length.to_le_bytes(), &part].concat()
    }

    /// The value in the first part of a file, which `bytes` must hold whole.
    pub fn first_part<T: serde::de::DeserializeOwned>(&self, bytes: &[u8]) -> Result<T, &'static str> {
        let part = bytes.get(PREAMBLE_BYTES..end_of_first_part(bytes)?).ok_or("is cut short, or damaged")?;
        postcard::from_bytes(&self.open(0, part)?).map_err(|_| NEWER)
    }
}

/// Where the first part ends, in a file that begins with these bytes.
pub fn end_of_first_part(bytes: &[u8]) -> Result<usize, &'static str> {
    match bytes.strip_prefix(MAGIC) {
        Some(&[FORMAT | ZSTD_FORMAT, a, b, c, d, ..]) => {
            Ok(PREAMBLE_BYTES + u32::from_le_bytes([a, b, c, d]) as usize)
        }
        Some([format, ..]) if *format > ZSTD_FORMAT => Err(NEWER),
        _ => Err("is damaged, or was not written by Quorate"),
    }
}
