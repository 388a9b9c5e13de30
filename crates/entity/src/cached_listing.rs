//! The answer to a query, kept so that the same query can be answered again without reading rows.
//!
//! A query's results depend only on the entities of its kind. Indexes change how they are found, and never what
//! they are. The only other thing in a response is the group's version, which is brought up to date when it is sent.
//!
//! After a few of those entities have changed, the query is run over just them, and merged with its old results.

use bytes::Bytes;
use prost::encoding::encode_varint;
use quorate_protocol::Slot;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::head::HeadVersion;
use crate::short_bytes::ShortBytes;
use crate::{Meter, Read, Reply, Rows, codec, layout};

/// Larger answers are not kept. They are rarely asked for twice, and each would push out many small ones.
const MAX_BYTES: usize = 64 << 10;
/// An answer is dropped once more entities than this have changed, or if patching it would take more work than that.
const MAX_CHANGED: usize = 8;
const MAX_PATCH_WORK: u64 = 96 << 10;

/// A query or an aggregation, with its answer. It must [hear](CachedListing::note_changes) of every change to its group's
/// rows, and be dropped if those are replaced.
#[derive(Clone, Debug)]
pub struct CachedListing {
    /// The read is kept encoded, because only then is it certain how much memory it takes.
    read: Box<[u8]>,
    /// What the keys of the rows that it depends on begin with.
    depends_on: ShortBytes,
    body: Bytes,
    /// The group's version, if the body ends with one.
    version: Option<u64>,
    is_patchable: bool,
    /// Of all that, as it was made. An answer may wait in memory for hours.
    checksum: u64,
    /// The keys of the rows that have changed since, and their checksum.
    changed: Vec<Box<[u8]>>,
    checksum_of_changed: u64,
}

impl CachedListing {
    /// Keeps the `reply` that `read` got from `rows`, unless it is of a sort that cannot be kept, or is not worth it.
    pub fn new<R: Rows>(rows: &R, read: &Read, reply: &Reply) -> Option<CachedListing> {
        let (query, has_version) = read.cacheable_query()?;
        // A query that wants an index must go on asking for it.
        // An unfinished batch must come with a snapshot for the next one.
        if reply.wish.is_some() || reply.unfinished.is_some() || reply.body.len() + read.size() > MAX_BYTES {
            return None;
        }
        let version =
            has_version.then(|| HeadVersion::load(rows).map(|head| head.version)).transpose().ok()?;
        let every_entity = || ShortBytes::join(&[&[layout::ENTITY]]);
        version.is_none_or(|version| reply.body.ends_with(&varint(version))).then_some(())?;
        let listing = CachedListing {
            read: codec::with_encoded(read, |encoded| encoded.into()),
            depends_on: query.kind.as_ref().map_or_else(every_entity, layout::kind_prefix)[..].into(),
            body: Bytes::copy_from_slice(&reply.body),
            version,
            is_patchable: read.patchable().is_some(),
            checksum: 0,
            changed: Vec::new(),
            checksum_of_changed: 0,
        };
        let listing = CachedListing { checksum: listing.checksum(), ..listing };
        (reply.answers(read) && listing.body == reply.body).then_some(listing)
    }

    fn checksum(&self) -> u64 {
        let terms = codec::checksum(&(&self.depends_on[..], self.version, self.is_patchable));
        xxh3_64_with_seed(&self.body, xxh3_64_with_seed(&self.read, terms))
    }

    fn is_sound(&self) -> bool {
        let of_changed = self.changed.iter().fold(0, |sum, key| xxh3_64_with_seed(key, sum));
        self.checksum == self.checksum() && self.checksum_of_changed == of_changed
    }

    /// Whether it is for exactly this request, given that the request is for the same group.
    pub fn is_for(&self, read: &Read) -> bool {
        read.size() <= MAX_BYTES && codec::with_encoded(read, |encoded| *encoded == *self.read)
    }

    /// Takes note of changes to the group's rows, and returns whether the answer is still of any use.
    pub fn note_changes<'a>(&mut self, keys: impl Iterator<Item = &'a [u8]>) -> bool {
        for key in keys.filter(|key| key.starts_with(&self.depends_on)) {
            if self.changed.iter().all(|known| **known != *key) {
                if !self.is_patchable || self.changed.len() == MAX_CHANGED {
                    return false;
                }
                self.checksum_of_changed = xxh3_64_with_seed(key, self.checksum_of_changed);
                self.changed.push(key[..].into());
            }
        }
        true
    }

    /// Whether it has no [reply](CachedListing::reply) until it is [patched](CachedListing::patched).
    pub fn needs_a_patch(&self) -> bool {
        !self.changed.is_empty()
    }

    /// The answer that its `read` would get from the group's present `rows`, of which it reads only those that have changed.
    /// It is `None` if an entity that the old answer left out may have become a result.
    pub fn patched<R: Rows>(&self, rows: &R, slot: Slot, read: &Read) -> Option<Reply> {
        // As any read, it is evaluated twice.
        let [first, second] = [(); 2].map(|()| self.patch_once(rows, slot, read));
        first.filter(|first| second.is_some_and(|it| it.is_same_as(first)) && self.is_sound())
    }

    fn patch_once<R: Rows>(&self, rows: &R, slot: Slot, read: &Read) -> Option<Reply> {
        let version = HeadVersion::version_in(&rows.get(layout::HEAD).ok()??)?;
        let changes = self.changed.iter().map(|key| Some((key.to_vec(), rows.get(key).ok()?)));
        let meter = Meter::allowing(MAX_PATCH_WORK);
        let reply = read.patchable()?.patch(&self.body, &changes.collect::<Option<_>>()?, version, &meter)?;
        Some(Reply { slot, version, work: meter.spent() + reply.body.len() as u64, ..reply }.sealed(read))
    }

    /// The answer to its `read`, given the group's present head row and last slot. It is `None` if the query has to be run after all.
    pub fn reply(&mut self, read: &Read, head: Option<&[u8]>, slot: Slot) -> Option<Reply> {
        (self.is_sound() && !self.needs_a_patch()).then_some(())?;
        let new = HeadVersion::version_in(head?)?;
        if let Some(old) = self.version.filter(|&old| old != new) {
            // The version is the last field. One of another length would change the lengths around it.
            let (old_bytes, new_bytes) = (varint(old), varint(new));
            let kept = self
                .body
                .len()
                .checked_sub(new_bytes.len())
                .filter(|_| old_bytes.len() == new_bytes.len())?;
            (self.body, self.version) = ([&self.body[..kept], &new_bytes].concat().into(), Some(new));
            self.checksum = self.checksum();
        }
        Some(
            Reply {
                body: self.body.clone(),
                slot,
                version: new,
                work: self.body.len() as u64,
                ..Reply::default()
            }
            .sealed(read),
        )
    }

    /// About how many bytes it holds.
    pub fn size(&self) -> usize {
        let changed: usize = self.changed.iter().map(|key| 48 + key.len()).sum();
        size_of::<CachedListing>() + self.body.len() + self.read.len() + self.depends_on.len() + changed
    }
}

fn varint(number: u64) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(10);
    encode_varint(number, &mut bytes);
    bytes
}
