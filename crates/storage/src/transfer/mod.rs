//! State transfer: a whole group, in pages, for a replica that is behind the trimmed log.

pub mod export;
mod founding;
pub mod install;
mod page;
pub mod patch;

use std::collections::BTreeMap;

use bytes::Bytes;
pub use founding::Founded;
use page::Content;
use quorate_entity::{Corrupt, validate_row};
use quorate_protocol::version::Feature;
use quorate_protocol::{Digest, Head, Page};

use crate::engine::layout::chain;

/// The state of a group that is given up, in one page. No execution has led to it, so its digest is that of its rows.
pub fn whole_state(head: Head, log_digest: u64, rows: &BTreeMap<Vec<u8>, Bytes>, version: u32) -> Page {
    let rows = Vec::from_iter(rows.iter().map(|(key, value)| (&key[..], &value[..])));
    let hash = rows.iter().fold(log_digest, |hash, (key, value)| chain(chain(hash, key), value));
    let is_marked = Feature::MarkedGiveUps.is_allowed_at(version);
    let digest = if is_marked { Digest::of_given_up(hash) } else { Digest(hash.to_le_bytes()) };
    let rows = Content { log_digest, digest, rows }.pack();
    Page { head, from: None, next: None, rows }
}

/// Whether a page from a peer can be unpacked, and each of its rows read. Installing it does not look at them.
pub fn validate_page(page: &Page) -> Result<(), Corrupt> {
    let mut buffer = Vec::new();
    let content = Content::unpack(&page.rows, &mut buffer).ok_or(Corrupt("a page"))?;
    content.rows.iter().try_for_each(|(key, value)| validate_row(key, value))
}

/// The page with each row's value as `change` leaves it, and with a good checksum. Tests plant wrong copies with it.
pub fn rewrite_page(page: &Page, mut change: impl FnMut(&[u8], &mut Vec<u8>)) -> Result<Page, Corrupt> {
    let mut buffer = Vec::new();
    let content = Content::unpack(&page.rows, &mut buffer).ok_or(Corrupt("a page"))?;
    let mut rows = Vec::from_iter(content.rows.iter().map(|&(key, value)| (key, value.to_vec())));
    rows.iter_mut().for_each(|(key, value)| change(key, value));
    let rows = rows.iter().map(|(key, value)| (*key, &value[..])).collect();
    Ok(Page { rows: Content { rows, ..content }.pack(), ..page.clone() })
}
