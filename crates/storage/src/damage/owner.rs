//! Whose a group is, kept apart from its rows, so that other projects' queries can pass over it when those are lost or deleted.
//!
//! A checkpoint appends the group's [`Realm`] to its state in the family `groups`, where earlier versions do not look.

use std::time::Duration;

use quorate_entity::global::Realm;
use quorate_entity::is_entity;
use quorate_protocol::{Entry, GroupId};

use super::remains;
use crate::engine::layout::{self, Family, State};
use crate::group::lock::GroupLock;
use crate::group::record::GroupRecord;
use crate::group::write::{ChangedKeys, GroupWrite};
use crate::memory::Memory;
use crate::memory::change_set::GroupChanges;
use crate::memory::changed_rows::RowEdits;
use crate::memory::usage::Class;
use crate::parts::Parts;
use crate::{Error, Result, Store, View};

/// How the ids of the groups begin in which the cluster counts and reserves ids. That of its map is all zeros.
const OWN_GROUPS: &[u8] = b"quorate ";

/// The realm that a checkpoint stores with a group's changes.
pub fn after(parts: &Parts, group: GroupId, changes: &GroupChanges) -> Option<Realm> {
    let by_record = || {
        let mut rows = changes.record.as_ref().filter(|record| record.is_sound())?.rows();
        Realm::of_entity(group, rows.find(|(key, _)| is_entity(key))?.1)
    };
    let by_rows = || {
        let rows = changes.rows.iter().filter_map(|rows| rows.runs().ok()).flatten().flatten();
        Realm::of_entity(group, &rows.filter(|row| is_entity(row.key())).find_map(|row| row.open().ok()?)?)
    };
    by_record().or_else(by_rows).or(changes.realm).or_else(|| stored(parts, group)).or(changes.project)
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

impl GroupChanges {
    /// Keeps the project that these entries of the group show.
    pub(crate) fn note_project(&mut self, entries: &[Entry]) {
        let mut txns = entries.iter().flat_map(|entry| entry.txns.iter());
        self.project = self.project.or_else(|| txns.find_map(Realm::of_txn));
    }
}

impl Memory {
    /// Keeps the realm that a write of entities shows, since they may all be deleted before the next checkpoint.
    pub(crate) fn note_owner(
        &mut self,
        group: GroupId,
        record: &GroupRecord,
        changes: Option<(&ChangedKeys, &RowEdits)>,
    ) {
        let shard = self.shard_of(group);
        if changes.is_none_or(|(keys, _)| keys.iter().any(|(key, _)| is_entity(key)))
            && self.active.touch(shard, group).realm.is_none()
        {
            self.active.touch(shard, group).realm = self.realm_of(group, record, changes);
        }
    }
}

impl Store {
    /// Whose a group is, if this store has seen an entity or an entry that tells. It reads none of the group's rows.
    pub fn owner(&self, group: GroupId) -> Option<Realm> {
        let memory = self.parts.memory_of(group);
        let changes = || memory.change_sets().filter_map(|set| set.find(memory.shard_of(group), group).0);
        let (noted, project) = (changes().find_map(|it| it.realm), changes().find_map(|it| it.project));
        drop(memory);
        noted.or_else(|| stored(&self.parts, group)).or(project)
    }

    /// Whether a group is known to lie outside the realm, even if its rows cannot show that.
    pub fn is_foreign(&self, group: GroupId, realm: Realm) -> bool {
        let is_own = group == GroupId([0; _]) || group.0.starts_with(OWN_GROUPS);
        is_own || self.owner(group).is_some_and(|own| !own.overlaps(realm))
    }

    /// Has the next checkpoint store the realm of a group that has none, since version 12 has last written it.
    pub fn note_owner(&self, view: &View) -> Result<()> {
        let (parts, group) = (&*self.parts, view.group());
        if stored(parts, group).is_some() {
            return Ok(());
        }
        let Some(realm) = Realm::of_group(group, view)? else { return Ok(()) };
        parts.usage.wait_for_room(Class::Heavy, &parts.engine)?;
        let (lock, GroupRecord { state, .. }) = GroupLock::acquire_record(parts, group)?;
        // The group's shard may have been deleted since the view was taken.
        if state.head.applied < view.head().applied {
            return Ok(());
        }
        lock.commit(GroupWrite::default(), (Class::Heavy, Duration::ZERO), false, |memory, _| {
            let changes = memory.active.touch(group.shard(parts.format.shards), group);
            (changes.state, changes.realm) = (Some(state), Some(realm));
        })
    }

    /// Turns the failure to read a damaged group into `None`, if that group is known to lie outside the realm.
    pub fn unless_foreign<T>(&self, group: GroupId, realm: Realm, read: Result<T>) -> Result<Option<T>> {
        // Version 12 has stored no realms.
        let by_rows = || Realm::of_group(group, &remains::beneath_mark(&self.parts, group).ok()?.0).ok()?;
        let is_foreign = || {
            self.is_foreign(group, realm)
                || self.owner(group).or_else(by_rows).is_some_and(|own| !own.overlaps(realm))
        };
        match read {
            Err(Error::GroupDamaged(_)) if is_foreign() => Ok(None),
            read => read.map(Some),
        }
    }
}

#[cfg(test)]
mod tests {
    use quorate_entity::pb::key::{PathElement, path_element::IdType};
    use quorate_entity::{Commit, Mutation, Scope, pb, tenant_of};
    use quorate_protocol::{Head, Slot, TxnId};

    use super::*;
    use crate::{Options, Reach};

    #[test]
    fn a_group_of_version_12_gets_an_owner_and_keeps_it_when_it_is_emptied() {
        let options = Options { shards: 1, partitions: 1, cache_bytes: 16 << 20 };
        let store = Store::open(crate::NOWHERE.as_ref(), &options).unwrap().0;
        let write = |slot, operation| {
            let given = pb::Mutation { operation: Some(operation), ..Default::default() };
            let mutation = Mutation::new(Scope::new("mail", "").unwrap(), given, || 0).unwrap();
            let (group, head) = (mutation.group, Head { applied: Slot(slot), ..Head::default() });
            let txn =
                Commit::new(TxnId([slot as u8; 16]), 1, 1, Default::default(), vec![mutation]).into_txn();
            store.apply(group, &[Entry { txns: [txn].into(), ..Entry::default() }], head).unwrap();
            store.checkpoint().unwrap();
            store.view(group, Reach::Disk).unwrap()
        };
        let key = pb::Key {
            partition_id: None,
            path: vec![PathElement { kind: "K".into(), id_type: Some(IdType::Id(1)) }],
        };
        let view = write(
            1,
            pb::mutation::Operation::Upsert(pb::Entity { key: Some(key.clone()), ..Default::default() }),
        );
        let (engine, mut as_version_12) = (&store.parts.engine, rocksdb::WriteBatch::default());
        let state = layout::encode(&view.record().state);
        as_version_12.put_cf(engine.family(Family::Groups), layout::head_key(view.group()), state);
        engine.db.write_without_wal(as_version_12).unwrap();
        let is_of = |project: &str| {
            stored(&store.parts, view.group())
                .map(|it| it.overlaps(Realm::of_project(tenant_of(project.as_bytes()))))
        };
        assert_eq!(is_of("mail"), None);

        store.note_owner(&view).and_then(|()| store.checkpoint()).unwrap();
        write(2, pb::mutation::Operation::Delete(key));
        assert_eq!(["mail", "shop"].map(is_of), [Some(true), Some(false)]);
    }
}
