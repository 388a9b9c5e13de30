//! Noticing which groups' entities of some kind change. A kind that nobody watches costs its writes nothing.

use std::cell::LazyCell;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use quorate_entity::global::Realm;
use quorate_entity::is_entity;
use quorate_protocol::GroupId;
use rustc_hash::FxHashMap;

use crate::group::record::GroupRecord;
use crate::group::view::Captured;
use crate::group::write::ChangedKeys;
use crate::memory::Memory;
use crate::memory::changed_rows::RowEdits;
use crate::parts::Parts;
use crate::{Reach, Result, View};

/// The groups in which rows with some prefix have changed, but for those that are known to lie outside its realm. It does not notice that a shard is deleted.
pub struct Watch {
    keeps: Keeps,
    /// `None` once more groups have changed than it may hold.
    changed: Mutex<Option<FxHashMap<GroupId, Option<Box<Captured>>>>>,
}

/// What a [`Watch`] keeps of the groups that change.
#[derive(Clone, Copy, PartialEq)]
pub enum Keeps {
    /// The ids of up to this many.
    Ids(usize),
    /// For up to this many, the states that they had before. With those, it is a snapshot of the watched rows of all groups.
    States(usize),
}

/// One partition's watches, by their prefixes.
#[derive(Default)]
pub(crate) struct Watches(Vec<(Vec<u8>, Vec<Listed>)>);

/// A watch, and its realm unless it is for all groups.
type Listed = (Weak<Watch>, Option<Realm>);

impl Watch {
    pub(crate) fn begin(parts: &Parts, prefix: &[u8], realm: Option<Realm>, keeps: Keeps) -> Arc<Watch> {
        let watch = Arc::new(Watch { keeps, changed: Mutex::new(Some(FxHashMap::default())) });
        for mut memory in parts.memories() {
            let all = &mut memory.watches.0;
            all.retain_mut(|(_, watches)| {
                watches.retain(|(watch, _)| watch.strong_count() > 0);
                !watches.is_empty()
            });
            match all.iter_mut().find(|(known, _)| known == prefix) {
                Some((_, watches)) => watches.push((Arc::downgrade(&watch), realm)),
                None => all.push((prefix.to_vec(), vec![(Arc::downgrade(&watch), realm)])),
            }
        }
        watch
    }

    /// The groups that have changed, unless they were too many.
    pub fn changed(&self) -> Option<Vec<GroupId>> {
        self.changed.lock().as_ref().map(|changed| changed.keys().copied().collect())
    }

    /// The same, but it then forgets them.
    pub fn take_changed(&self) -> Option<Vec<GroupId>> {
        let changed = self.changed.lock().as_mut().map(std::mem::take);
        changed.map(|changed| changed.into_keys().collect())
    }

    /// How many groups it holds, unless they were too many, or one of their states is a [burden](View::is_burden).
    pub fn weight(&self) -> Option<usize> {
        let changed = self.changed.lock();
        let mut states =
            changed.as_ref().filter(|_| matches!(self.keeps, Keeps::States(_))).into_iter().flatten();
        let is_burden = states
            .any(|(_, state)| matches!(state.as_deref(), Some(Captured::Warm(view)) if view.is_burden()));
        changed.as_ref().filter(|_| !is_burden).map(FxHashMap::len)
    }

    /// The state that a group had before it first changed, if it has changed.
    pub fn earlier_state(&self, group: GroupId, reach: Reach) -> Result<Option<View>> {
        let captured = self.changed.lock().as_ref().and_then(|changed| changed.get(&group)?.clone());
        captured.map(|captured| captured.into_view(reach)?.unless_damaged()).transpose()
    }
}

impl Memory {
    /// Tells the watches of changes to a group that are about to be made. With `None`, its rows are replaced.
    pub(crate) fn note_watched(
        &mut self,
        group: GroupId,
        record: &GroupRecord,
        changes: Option<(&ChangedKeys, &RowEdits)>,
    ) {
        let own = LazyCell::new(|| self.realm_of(group, record, changes));
        for (prefix, watches) in &self.watches.0 {
            if !changes.is_none_or(|(keys, _)| keys.iter().any(|(key, _)| key.starts_with(prefix))) {
                continue;
            }
            let concerned = watches
                .iter()
                .filter(|(_, realm)| realm.is_none_or(|it| own.is_none_or(|own| own.overlaps(it))));
            for watch in concerned.filter_map(|(watch, _)| watch.upgrade()) {
                let (mut changed, Keeps::Ids(most) | Keeps::States(most)) =
                    (watch.changed.lock(), watch.keeps);
                changed.take_if(|changed| changed.len() >= most);
                if let Some(changed) = changed.as_mut() {
                    let keeps_state = matches!(watch.keeps, Keeps::States(_));
                    changed.entry(group).or_insert_with(|| {
                        keeps_state.then(|| Box::new(self.capture(group, true).only_for_reading()))
                    });
                }
            }
        }
    }

    /// Whose a group is, if memory shows that: by an entity in its new record, one that is being written, or one in its old record.
    pub(crate) fn realm_of(
        &self,
        group: GroupId,
        record: &GroupRecord,
        changes: Option<(&ChangedKeys, &RowEdits)>,
    ) -> Option<Realm> {
        let by_record = |record: &GroupRecord| {
            let mut rows = record.is_sound().then(|| record.rows())?;
            Realm::of_entity(group, rows.find(|(key, _)| is_entity(key))?.1)
        };
        let by_write = || {
            let (keys, edits) = changes?;
            let (key, _) = keys.iter().find(|&(key, is_put)| is_put && is_entity(key))?;
            Realm::of_entity(group, &edits.get(key).ok()??.open().ok()??)
        };
        let by_old_record = || match self.capture(group, true) {
            Captured::Warm(view) => by_record(view.record()),
            Captured::Cold(..) => None,
        };
        by_record(record).or_else(by_write).or_else(by_old_record)
    }
}
