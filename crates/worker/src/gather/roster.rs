//! Which of a node's groups belong to which namespace, so that a query reads no others.
//!
//! The roster is in memory only. The first query that needs it has it made, at the node's expense, and it is dropped when nobody uses it.

use std::sync::Arc;
use std::time::Instant;

use parking_lot::Mutex;
use quorate_entity::global::{GlobalQuery, Realm};
use quorate_entity::version_of;
use quorate_protocol::{GroupId, Shard};
use quorate_storage::{Error, Keeps, Reach, Store, Watch};
use rustc_hash::FxHashMap;

use super::indexes::{KEPT_FOR, MAX_CHANGED_GROUPS, lock_unless};
use super::search::{Ending, groups_of};

/// Each takes about 40 bytes. The shards that do not fit are read whole by whoever needs them.
const MAX_GROUPS: usize = 1 << 21;

#[derive(Default)]
pub struct Roster {
    content: Mutex<Option<Content>>,
    /// Held by the one query that has the node bring the roster up to date. The others wait here, and not on threads.
    pub turn: tokio::sync::Mutex<()>,
}

struct Content {
    /// Of all entities, so that it names each group that gets its first.
    watch: Arc<Watch>,
    shards: FxHashMap<Shard, FxHashMap<GroupId, Owner>>,
    /// How many groups those have.
    groups: usize,
    unread: Vec<GroupId>,
    /// The highest version of a group that has been found to be nobody's.
    emptied_by: u64,
    used: Instant,
}

#[derive(Clone, Copy)]
enum Owner {
    Known(Realm),
    /// The group has no client's entities, in a state that is confirmed.
    Nobody,
    /// It is damaged, or it seems to have none in a state that was not confirmed.
    Anybody,
}

/// The use of the roster by one search.
#[derive(Clone, Copy)]
pub struct Inquiry<'a> {
    pub roster: &'a Roster,
    pub store: &'a Store,
    /// How many shards the cluster has.
    pub shards: u16,
    /// It ends as [`Ending::Unlisted`] if the roster would have to read a new shard, or more groups than this.
    pub most_unread: Option<usize>,
    pub is_over: &'a dyn Fn() -> bool,
}

impl Roster {
    /// Takes the content out if nobody has used it for long. Dropping that takes time.
    pub fn expire(&self, now: Instant) -> Option<impl Send + use<>> {
        self.content.try_lock()?.take_if(|content| now > content.used + KEPT_FOR)
    }
}

impl Inquiry<'_> {
    /// The groups of a shard that may have entities of this realm, in order. `with_past` adds those that may have had some.
    /// It also returns a version by which all others had lost theirs.
    pub fn groups(&self, shard: Shard, realm: Realm, with_past: bool) -> Result<(Vec<GroupId>, u64), Ending> {
        let mut guard = lock_unless(&self.roster.content, self.is_over)?;
        let changed = guard.as_ref().and_then(|content| content.watch.take_changed());
        guard.take_if(|content| changed.is_none() || content.unread.len() > MAX_GROUPS);
        let content = guard.get_or_insert_with(|| Content::new(self.store));
        content.used = Instant::now();
        for group in changed.unwrap_or_default() {
            let listed = content.shards.get(&group.shard(self.shards));
            let is_unknown =
                listed.is_some_and(|owners| !matches!(owners.get(&group), Some(Owner::Known(_))));
            content.unread.extend(is_unknown.then_some(group));
        }
        let is_new = !content.shards.contains_key(&shard) && content.groups < MAX_GROUPS / 4 * 3;
        if self.most_unread.is_some_and(|most| is_new || content.unread.len() > most) {
            return Err(Ending::Unlisted);
        }
        if is_new {
            content.unread.extend(groups_of(self.store, shard, self.shards)?.into_iter().rev());
            content.shards.entry(shard).or_default();
        }
        self.read_the_unread(content)?;
        let Some(owners) = content.shards.get(&shard) else {
            drop(guard);
            return Ok((groups_of(self.store, shard, self.shards)?, 0));
        };
        let is_wanted = |owner: &Owner| match *owner {
            Owner::Known(own) => own.overlaps(realm),
            Owner::Nobody => with_past,
            Owner::Anybody => true,
        };
        let mut groups =
            Vec::from_iter(owners.iter().filter(|(_, owner)| is_wanted(owner)).map(|(&group, _)| group));
        let emptied_by = content.emptied_by;
        drop(guard);
        groups.sort_unstable();
        Ok((groups, emptied_by))
    }

    fn read_the_unread(&self, content: &mut Content) -> Result<(), Ending> {
        while let Some(&group) = content.unread.last() {
            if (self.is_over)() {
                return Err(Ending::Abandoned);
            }
            let shard = group.shard(self.shards);
            if let Some(owners) = content.shards.get_mut(&shard) {
                let owner = self.owner_of(group, &mut content.emptied_by)?;
                content.groups += usize::from(owners.insert(group, owner).is_none());
            }
            if content.groups > MAX_GROUPS {
                content.groups -= content.shards.remove(&shard).map_or(0, |owners| owners.len());
            }
            content.unread.pop();
        }
        content.unread.shrink_to_fit();
        Ok(())
    }

    fn owner_of(&self, group: GroupId, emptied_by: &mut u64) -> Result<Owner, Ending> {
        let owner = self.store.view(group, Reach::Sweep).and_then(|view| {
            Ok(match Realm::of_group(group, &view)? {
                Some(realm) => Owner::Known(realm),
                None if self.store.is_confirmed(&view)? => {
                    *emptied_by = version_of(&view)?.unwrap_or(0).max(*emptied_by);
                    Owner::Nobody
                }
                None => Owner::Anybody,
            })
        });
        match owner {
            Err(Error::GroupDamaged(_)) => Ok(Owner::Anybody),
            owner => owner.map_err(Ending::Failed),
        }
    }
}

impl Content {
    fn new(store: &Store) -> Content {
        let watch = store.watch(GlobalQuery::ANY_ROW_PREFIX, None, Keeps::Ids(MAX_CHANGED_GROUPS));
        Content {
            watch,
            shards: FxHashMap::default(),
            groups: 0,
            unread: Vec::new(),
            emptied_by: 0,
            used: Instant::now(),
        }
    }
}

#[cfg(test)]
pub(super) mod tests {
    use quorate_entity::pb::key::{PathElement, path_element::IdType};
    use quorate_entity::pb::mutation::Operation;
    use quorate_entity::{Commit, Mutation, Scope, pb};
    use quorate_protocol::{Disk, Entry, Head, TxnId};

    use super::*;

    pub fn write(store: &Store, project: &str, id: i64, operation: fn(pb::Key) -> Operation) -> GroupId {
        let path = vec![PathElement { kind: "K".into(), id_type: Some(IdType::Id(id)) }];
        let given = pb::Mutation {
            operation: Some(operation(pb::Key { partition_id: None, path })),
            ..Default::default()
        };
        let mutation = Mutation::new(Scope::new(project, "").unwrap(), given, || 0).unwrap();
        let group = mutation.group;
        let txns =
            [Commit::new(TxnId(rand::random()), 1, 1, Default::default(), vec![mutation]).into_txn()].into();
        let head = Head { applied: store.load(group).unwrap().head.applied.next(), ..Head::default() };
        store.apply(group, &[Entry { txns, ..Entry::default() }], head).unwrap();
        group
    }

    pub fn new_store() -> Store {
        let options = quorate_storage::Options { shards: 1, partitions: 1, cache_bytes: 16 << 20 };
        Store::open(quorate_storage::NOWHERE.as_ref(), &options).unwrap().0
    }

    pub fn upsert(key: pb::Key) -> Operation {
        Operation::Upsert(pb::Entity { key: Some(key), ..Default::default() })
    }

    #[test]
    #[should_panic(expected = "known issue 3058:")]
    fn known_issue_3058_a_flipped_bit_in_the_roster_hides_no_group() {
        let (store, roster) = (&new_store(), &Roster::default());
        let group = write(store, "tiny", 1, upsert);
        let inquiry = Inquiry { roster, store, shards: 1, most_unread: None, is_over: &|| false };
        let realm = Realm::of_project(quorate_entity::tenant_of(b"tiny"));
        let is_listed =
            || inquiry.groups(Shard(0), realm, false).ok().map(|(groups, _)| groups.contains(&group));
        assert_eq!(is_listed(), Some(true));
        for owners in roster.content.lock().as_mut().unwrap().shards.values_mut() {
            let (mut flipped, owner) = owners.remove_entry(&group).unwrap();
            flipped.0[15] ^= 1;
            owners.insert(flipped, owner);
        }
        assert_ne!(is_listed(), Some(false), "known issue 3058: the group is left out without an error");
    }

    /// Bug 3064.
    #[test]
    fn a_project_is_given_none_of_its_neighbours_groups_and_does_not_read_them() {
        let (store, roster) = (&new_store(), &Roster::default());
        let create = |project, id| write(store, project, id, upsert);
        let query =
            GlobalQuery::parse_query(Scope::new("tiny", "").unwrap(), None, &[], None, Default::default())
                .unwrap();
        let listed = |most_unread| {
            let inquiry = Inquiry { roster, store, shards: 1, most_unread, is_over: &|| false };
            inquiry.groups(Shard(0), query.realm(), false).ok().map(|(groups, _)| groups)
        };
        // No state is confirmed here, so an empty group may be anybody's.
        let mut expected = vec![write(store, "large", 1000, Operation::Delete)];
        for round in 1..=2 {
            (1..=100).for_each(|id| _ = create("large", 100 * round + id));
            expected.push(create("tiny", round));
            expected.sort_unstable();
            assert_eq!(
                [Some(64), None, Some(0)].map(listed),
                [None, Some(expected.clone()), Some(expected.clone())]
            );
        }
    }
}
