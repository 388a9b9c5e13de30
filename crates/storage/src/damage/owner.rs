//! Whose a group is, kept apart from its rows, so that other projects' queries can pass over it when those are lost.
//!
//! A checkpoint appends the group's [`Realm`] to its state in the family `groups`, where earlier versions do not look.

use quorate_entity::global::Realm;
use quorate_entity::is_entity;
use quorate_protocol::GroupId;

use super::remains;
use crate::engine::layout::{self, Family, State};
use crate::memory::change_set::GroupChanges;
use crate::parts::Parts;
use crate::{Error, Result, Store};

/// The realm that a checkpoint stores with a group's changes. A group has none until it has had a client's entity.
pub fn after(parts: &Parts, group: GroupId, changes: &GroupChanges) -> Option<Realm> {
    let by_record = || {
        let mut rows = changes.record.as_ref().filter(|record| record.is_sound())?.rows();
        Realm::of_entity(group, rows.find(|(key, _)| is_entity(key))?.1)
    };
    let by_rows = || {
        let rows = changes.rows.iter().filter_map(|rows| rows.runs().ok()).flatten().flatten();
        Realm::of_entity(group, &rows.filter(|row| is_entity(row.key())).find_map(|row| row.open().ok()?)?)
    };
    changes.realm.or_else(by_record).or_else(by_rows).or_else(|| stored(parts, group))
}

/// A failure is left for other reads to report, since no bad block may stop a checkpoint.
pub fn stored(parts: &Parts, group: GroupId) -> Option<Realm> {
    let value = parts
        .engine
        .db
        .get_pinned_cf(parts.engine.family(Family::Groups), layout::head_key(group))
        .ok()??;
    postcard::from_bytes::<(State, Option<Realm>)>(&value).ok()?.1
}

impl Store {
    /// Turns the failure to read a damaged group into `None`, if that group is known to lie outside the realm.
    pub fn unless_foreign<T>(&self, group: GroupId, realm: Realm, read: Result<T>) -> Result<Option<T>> {
        // Version 12 has stored no realms.
        let by_rows = || Realm::of_group(group, &remains::beneath_mark(&self.parts, group).ok()?.0).ok()?;
        let is_foreign =
            || stored(&self.parts, group).or_else(by_rows).is_some_and(|own| !own.overlaps(realm));
        match read {
            Err(Error::GroupDamaged(_)) if is_foreign() => Ok(None),
            read => read.map(Some),
        }
    }
}
