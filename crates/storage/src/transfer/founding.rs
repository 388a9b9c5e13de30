//! The groups that a cluster begins with, when it is created from a backup.
//!
//! Each founder makes them by itself, and all make the same. Nothing of the old cluster's logs is carried over: no ballot,
//! lease region or outcome.

use std::collections::BTreeMap;

use bytes::Bytes;
use quorate_entity::{HEAD_ROW, founding_head};
use quorate_protocol::{
    AcceptorState, Batch, Confirmed, Digest, Disk, GroupId, Head, Page, Record, Slot, Stamp,
};

use super::page::Content;
use crate::engine::layout;
use crate::{Result, Store};

const PAGE_BYTES: usize = 1 << 20;
/// The slot that stands for all that a group had in the old cluster.
const SLOT: Slot = Slot(1);

/// A group, ready for [`Store::found`].
pub struct Founded {
    group: GroupId,
    digest: Digest,
    pages: Vec<Page>,
}

impl Founded {
    /// The group that has these rows of entities, which are in order and of up to this version, and these of queues.
    pub fn new(
        group: GroupId,
        version: u64,
        entities: &[(Vec<u8>, Bytes)],
        queues: &[(Vec<u8>, Bytes)],
        cluster_version: u32,
    ) -> Founded {
        let head_row = (HEAD_ROW.to_vec(), founding_head(version, SLOT, queues, cluster_version >= 13));
        let rows =
            entities.iter().chain([&head_row]).chain(queues).map(|(key, value)| (&key[..], &value[..]));
        let (mut parts, mut bytes, mut hash) = (vec![Vec::new()], 0, 0);
        for (key, value) in rows {
            let size = key.len() + value.len() + 4;
            if bytes > 0 && bytes + size > PAGE_BYTES {
                parts.push(Vec::new());
                bytes = 0;
            }
            (bytes, hash) = (bytes + size, layout::chain(layout::chain(hash, key), value));
            parts.last_mut().expect("there is a first part").push((key, value));
        }
        let (digest, count) = (Digest(hash.to_le_bytes()), parts.len());
        let bookmark = |number: usize| (1..count).contains(&number).then(|| layout::encode(&number).into());
        let page = |(number, rows)| Page {
            head: Head { applied: SLOT, ..Head::default() },
            from: bookmark(number),
            next: bookmark(number + 1),
            rows: Content { log_digest: hash, digest, rows }.pack(),
        };
        Founded { group, digest, pages: parts.into_iter().enumerate().map(page).collect() }
    }
}

impl Store {
    /// Installs groups as confirmed. It is only for a store that has no replica yet.
    pub fn found(&self, groups: &[Founded]) -> Result<()> {
        for number in 0..groups.iter().map(|it| it.pages.len()).max().unwrap_or(0) {
            let pages = groups.iter().filter_map(|it| Some((it.group, it.pages.get(number)?)));
            self.install_in_bulk(&Vec::from_iter(pages))?;
        }
        let mut records = BTreeMap::<_, Vec<_>>::new();
        for &Founded { group, digest, .. } in groups {
            let state =
                AcceptorState { confirmed: Confirmed { slot: SLOT, digest }, ..AcceptorState::default() };
            records
                .entry(self.parts.partition_of(group))
                .or_default()
                .push(Record::AcceptorState(group, state));
        }
        for (partition, records) in records {
            self.append(partition, Batch { records, stamp: Stamp::default() });
        }
        Ok(())
    }
}
