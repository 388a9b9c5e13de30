//! Finding what has changed in one group above a version, with no index.
//!
//! The group's record of recent changes usually names the entities. Where it does not reach back far enough, they are scanned.

use std::collections::BTreeMap;
use std::ops::ControlFlow;

use bytes::Bytes;
use prost::Message;
use quorate_protocol::{GroupId, Slot};
use serde::{Deserialize, Serialize};

use super::Selection;
use crate::head::{Head, UNWRITTEN};
use crate::message::{Key, wire};
use crate::ordered::{self, Edge};
use crate::rows::try_scan;
use crate::short_bytes::ShortBytes;
use crate::stored::Stored;
use crate::write::{deleted_since, has_begun_after};
use crate::{Corrupt, Meter, Rows, layout, pb, root_of, strong_hash};

// The fields of `FeedPage` and of `GroupChanges`.
const GROUPS: u32 = 1;
const ID: u32 = 1;
const RESET: u32 = 2;
const ENTITIES: u32 = 3;
const DELETED: u32 = 4;
/// What stepping over a row counts as, beside its bytes.
const WORK_PER_ROW: usize = 512;

/// Versions that a group is known to have had at two slots. They tell how old the changes are that its record has forgotten.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Marks {
    /// The earliest known state that the record still reaches, and the last that was seen. A version of 0 stands for none.
    states: [(Slot, u64); 2],
}

impl Marks {
    /// The version in the last state that was seen.
    pub fn version(&self) -> u64 {
        self.states[1].1
    }

    /// No change up to this slot has a version above `since`.
    fn unchanged_through(&self, since: u64) -> Option<Slot> {
        self.states.iter().filter(|(_, version)| (1..=since).contains(version)).map(|it| it.0).max()
    }

    fn after(self, present: (Slot, u64), floor: Slot) -> Marks {
        let earliest = self.states.into_iter().find(|&(slot, version)| version > 0 && slot >= floor);
        Marks { states: [earliest.unwrap_or(present), present] }
    }
}

/// Where a group goes on that has not fitted in a page.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bookmark {
    /// The key of the next row.
    row: Vec<u8>,
    /// The group has been reset, and is older than the consumer's version.
    is_whole: bool,
}

impl Bookmark {
    /// How many bytes it holds.
    pub fn size(&self) -> usize {
        self.row.len()
    }

    /// Whether the consumer has dropped its copy of the group, and has yet to get the rest of the new one.
    pub fn is_within_reset(&self) -> bool {
        self.is_whole
    }
}

/// A page while it is filled. It takes one change in any case, so that the feed advances.
pub struct Room {
    /// An encoded [`FeedPage`](super::FeedPage) with only groups.
    pub page: Vec<u8>,
    /// The most bytes that it should get.
    pub bytes: usize,
    /// How many more bytes of rows may be looked at.
    pub work: usize,
}

/// What a feed asks of a group.
pub struct Question<'a> {
    /// Which entities count.
    pub selection: &'a Selection,
    /// The group.
    pub group: GroupId,
    /// The consumer has every change up to this version. With 0 it is sent the whole group.
    pub since: u64,
    /// Where the last page has ended, if that was in this group.
    pub bookmark: Option<&'a Bookmark>,
    /// What earlier answers in this copy of the group have shown.
    pub marks: Marks,
}

/// What an answer has come to, beside its changes.
pub struct Found {
    /// For the next question, once the state that was read is confirmed.
    pub marks: Marks,
    /// The least version at which the group's intent may commit, if it has one.
    pub intent: Option<u64>,
    /// Where it goes on, if the page is full.
    pub rest: Option<Bookmark>,
}

/// By the key of an entity's row, the field that it goes into and its `EntityResult`.
type Listed = BTreeMap<Vec<u8>, (u32, Bytes)>;

impl Question<'_> {
    /// Adds the changes in the state after the slot `applied` to a page, in the order of their rows.
    ///
    /// The pages of one group may show different states. What changes between them is above the time that the first has closed,
    /// so the consumer's next pass has it.
    pub fn answer<R: Rows>(&self, rows: &R, applied: Slot, room: &mut Room) -> Result<Found, R::Error> {
        let mut head = Head::load(rows)?.unwrap_or_else(Head::unwritten);
        // The feed's version is a time, and no version that the group has shown.
        head.given_up = 0..0;
        let marks = self.marks.after((applied, head.version), head.recent.floor());
        let intent = head.unfinished.as_ref().and_then(|it| Some(it.intent.as_ref()?.version));
        let is_changed = head.version > self.since.max(UNWRITTEN);
        let rest = if is_changed { self.add_changes(rows, &head, room)? } else { None };
        Ok(Found { marks, intent, rest })
    }

    fn add_changes<R: Rows>(
        &self,
        rows: &R,
        head: &Head,
        room: &mut Room,
    ) -> Result<Option<Bookmark>, R::Error> {
        let was_whole = self.bookmark.is_some_and(|it| it.is_whole);
        let deleted = match was_whole || self.since <= UNWRITTEN {
            true => None,
            false => deleted_since(rows, head, self.since, &Meter::allowing(u64::MAX))?,
        };
        let is_whole = deleted.is_none();
        // The reset of a new group takes nothing that the consumer's version stands for.
        let is_new = is_whole && has_begun_after(rows, head, self.since)?;
        let resets = is_whole && if is_new { self.bookmark.is_none() } else { !was_whole };
        let from = self.bookmark.filter(|_| !resets).map_or(&[][..], |it| &it.row);
        let written = if is_whole { None } else { self.recently_written(rows, head, room)? };
        let deleted = deleted.unwrap_or_default();
        if deleted.is_empty() && written.as_ref().is_some_and(Listed::is_empty) {
            return Ok(None);
        }

        let mut sheet = Sheet { content: Vec::new(), rest: None, room };
        let root = match written.as_ref().and_then(|it| it.values().next()) {
            Some((_, entity)) => Some(root_in(entity)?),
            None => root_of(rows)?,
        };
        let Some(root) = root else {
            // Nothing is left of which the deleted keys could be made.
            self.put(sheet, true);
            return Ok(None);
        };
        // The entities of the cluster's own groups have keys that do not lead to them.
        let root_key = Key::from(&root);
        if !self.selection.scan.covers(&root_key) || root_key.group() != Ok(self.group) {
            return Ok(None);
        }

        let must_scan = written.is_none();
        let mut listed = written.unwrap_or_default();
        for (version, path) in deleted {
            let mut key = root.clone();
            key.path.extend(ordered::as_path(&path).ok_or(Corrupt("the key of a deleted entity"))?);
            let row = layout::entity_row(&(&key).into()).to_vec();
            if self.selection.has(&row) && &row[..] >= from {
                listed.entry(row).or_insert_with(|| (DELETED, deletion(key, version)));
            }
        }
        let mut listed = listed.range(from.to_vec()..).peekable();
        for prefix in self.selection.prefixes.iter().filter(|_| must_scan) {
            let range = ShortBytes::join(&[from.max(prefix)])..Edge::LAST.under(prefix);
            try_scan(rows, &range, false, |row, entity| {
                let is_due = is_whole || Stored::parse(entity)?.version > self.since;
                let mut deletions = std::iter::from_fn(|| listed.next_if(|it| &it.0[..] <= row));
                let flow = deletions.try_for_each(|(earlier, (field, result))| match earlier == row {
                    true => ControlFlow::Continue(()),
                    false => sheet.add(earlier, Some(*field), result),
                });
                Ok(if flow.is_break() { flow } else { sheet.add(row, is_due.then_some(ENTITIES), entity) })
            })?;
        }
        _ = listed.try_for_each(|(row, (field, result))| sheet.add(row, Some(*field), result));
        Ok(self.put(sheet, resets).map(|row| Bookmark { row, is_whole: is_whole && !is_new }))
    }

    /// The selected entities above the version, unless the record of recent changes may lack one, or they are too large to hold.
    fn recently_written<R: Rows>(
        &self,
        rows: &R,
        head: &Head,
        room: &mut Room,
    ) -> Result<Option<Listed>, R::Error> {
        // Each of a group's pages reads them all again.
        let most = (8 * room.bytes).max(4 << 20);
        let (unchanged, mut written, mut bytes) =
            (self.marks.unchanged_through(self.since), Listed::new(), 0);
        // Versions rise along the record. So it reaches far enough once it shows any change that is not above ours.
        let flow = head.recent.visit_newest_first(rows, |slot, row| {
            if unchanged.is_some_and(|it| slot <= it) || bytes > most {
                return Ok(ControlFlow::Break(()));
            }
            if self.selection.has(row)
                && !written.contains_key(row)
                && let Some(entity) = rows.get(row)?
            {
                if Stored::parse(&entity)?.version <= self.since {
                    return Ok(ControlFlow::Break(()));
                }
                bytes += entity.len();
                written.insert(row.to_vec(), (ENTITIES, entity));
            }
            Ok(ControlFlow::Continue(()))
        })?;
        room.work = room.work.saturating_sub(bytes);
        let is_complete = flow.is_break() || unchanged.is_some_and(|it| it >= head.recent.floor());
        Ok((is_complete && bytes <= most).then_some(written))
    }

    /// Adds a group's changes to the page, and returns the row at which they go on.
    fn put(&self, Sheet { content, rest, room }: Sheet, resets: bool) -> Option<Vec<u8>> {
        if resets || !content.is_empty() {
            let Selection { cluster, scan, .. } = self.selection;
            let id: [u8; 16] =
                strong_hash(&[&cluster.to_le_bytes(), &self.group.0, scan.project_id.as_bytes()].concat());
            let mut header = Vec::new();
            wire::put_bytes(&mut header, ID, &[&id]);
            wire::put_number(&mut header, RESET, u64::from(resets));
            wire::put_bytes(&mut room.page, GROUPS, &[&header, &content]);
        }
        rest
    }
}

/// One group's part of a page.
struct Sheet<'a> {
    content: Vec<u8>,
    /// The first row that has found no room.
    rest: Option<Vec<u8>>,
    room: &'a mut Room,
}

impl Sheet<'_> {
    /// Without a `field`, the row is only stepped over.
    fn add(&mut self, row: &[u8], field: Option<u32>, result: &[u8]) -> ControlFlow<()> {
        let taken = self.room.page.len() + self.content.len();
        let is_full = field.is_some() && taken > 0 && taken + result.len() > self.room.bytes;
        if self.rest.is_some() {
            return ControlFlow::Break(());
        }
        if is_full {
            self.rest = Some(row.to_vec());
            return ControlFlow::Break(());
        }
        if let Some(field) = field {
            wire::put_bytes(&mut self.content, field, &[result]);
        }
        self.room.work = self.room.work.saturating_sub(WORK_PER_ROW + result.len());
        if self.room.work == 0 {
            self.rest = Some([row, &[0]].concat());
            return ControlFlow::Break(());
        }
        ControlFlow::Continue(())
    }
}

fn root_in(entity: &[u8]) -> Result<pb::Key, Corrupt> {
    let mut key = Stored::parse(entity)?.key()?;
    key.path.truncate(1);
    Ok(pb::Key::from(&key))
}

fn deletion(key: pb::Key, version: u64) -> Bytes {
    let entity = Some(pb::Entity { key: Some(key), ..Default::default() });
    pb::EntityResult { entity, version: version as i64, ..Default::default() }.encode_to_vec().into()
}
