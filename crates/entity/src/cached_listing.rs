//! The answer to a query, kept so that the same query can be answered again without reading rows.
//!
//! A query's results depend only on the entities of its kind. Indexes change how they are found, and never what
//! they are. The only other thing in a response is the group's version, which is brought up to date when it is sent.

use std::hash::{Hash, Hasher};
use std::ops::Bound::{Included, Unbounded};

use bytes::Bytes;
use prost::encoding::encode_varint;
use quorate_protocol::Slot;
use xxhash_rust::xxh3::Xxh3Default;

use crate::head::HeadSummary;
use crate::short_bytes::ShortBytes;
use crate::{Changes, Read, Reply, Rows, codec, layout};

/// Larger answers are not kept. They are rarely asked for twice, and each would push out many small ones.
const MAX_BYTES: usize = 64 << 10;

/// A query or an aggregation, with its answer. It stays right until [`CachedListing::is_changed_by`] says otherwise,
/// or the group's rows are replaced.
#[derive(Debug)]
pub struct CachedListing {
    /// The read is kept encoded, because only then is it certain how much memory it takes.
    read: Box<[u8]>,
    /// What the keys of the rows that it depends on begin with.
    depends_on: ShortBytes,
    body: Bytes,
    /// The group's version, if the body ends with one.
    version: Option<u64>,
    /// Of all that, as it was made. An answer may wait in memory for hours.
    checksum: u64,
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
            has_version.then(|| HeadSummary::load(rows).map(|head| head.version)).transpose().ok()?;
        let every_entity = || ShortBytes::join(&[&[layout::ENTITY]]);
        version.is_none_or(|version| reply.body.ends_with(&varint(version))).then_some(())?;
        let listing = CachedListing {
            read: codec::with_encoded(read, |encoded| encoded.into()),
            depends_on: query.kind.as_ref().map_or_else(every_entity, layout::kind_prefix)[..].into(),
            body: Bytes::copy_from_slice(&reply.body),
            version,
            checksum: 0,
        };
        let listing = CachedListing { checksum: listing.checksum(), ..listing };
        (reply.answers(read) && listing.body == reply.body).then_some(listing)
    }

    fn checksum(&self) -> u64 {
        let mut hasher = Xxh3Default::new();
        (&self.read, &self.depends_on[..], &self.body, self.version).hash(&mut hasher);
        hasher.finish()
    }

    /// Whether it is for exactly this request, given that the request is for the same group.
    pub fn is_for(&self, read: &Read) -> bool {
        read.size() <= MAX_BYTES && codec::with_encoded(read, |encoded| *encoded == *self.read)
    }

    /// Whether these changes to the group's rows may change the answer.
    pub fn is_changed_by(&self, changes: &Changes) -> bool {
        let first = changes.range::<[u8], _>((Included(&self.depends_on[..]), Unbounded)).next();
        first.is_some_and(|(row, _)| row.starts_with(&self.depends_on))
    }

    /// The answer to its `read`, given the group's present head row and last slot. It is `None` if the query has to be run after all.
    pub fn reply(&mut self, read: &Read, head: Option<&[u8]>, slot: Slot) -> Option<Reply> {
        (self.checksum == self.checksum()).then_some(())?;
        let new = HeadSummary::version_in(head?)?;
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
        size_of::<CachedListing>() + self.body.len() + self.read.len() + self.depends_on.len()
    }
}

fn varint(number: u64) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(10);
    encode_varint(number, &mut bytes);
    bytes
}
