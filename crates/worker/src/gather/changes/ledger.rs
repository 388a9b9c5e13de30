//! The version of each group in the shards that feeds read, so that a pass visits only the groups that have changed.
//!
//! The ledger is in memory only. Feeds fill it as they visit groups, and it is dropped when none has asked for long.

use std::collections::BTreeMap;
use std::ops::{ControlFlow, RangeInclusive};
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use quorate_entity::feed::Marks;
use quorate_entity::global::Realm;
use quorate_protocol::{Disk, GroupId, Salvage, Shard};
use quorate_storage::{Error, Keeps, Store, Watch};
use rustc_hash::FxHashMap;

/// Each takes about 100 bytes. In the shards that do not fit, every pass visits every group.
const MAX_GROUPS: usize = 1 << 21;
const KEPT_FOR: Duration = Duration::from_secs(900);

/// While this stays the same, a shard has not been deleted here, and none of its groups has gone back: how often it has been deleted,
/// how often groups have been stopped in its partition, and its last salvage.
pub type Life = (u32, u32, Option<Salvage>);

#[derive(Default)]
pub struct Ledger(Mutex<Option<Content>>);

struct Content {
    watch: Arc<Watch>,
    shards: FxHashMap<Shard, Book>,
    used: Instant,
}

/// One shard's groups. It has all that have been written since it was opened, and the others too once it is listed.
struct Book {
    life: Life,
    /// Tells it from the shard's earlier books.
    number: u64,
    is_listed: bool,
    entries: BTreeMap<GroupId, Entry>,
}

/// What is known of a group.
#[derive(Clone, Copy, Default, PartialEq)]
pub struct Entry {
    pub marks: Marks,
    pub realm: Option<Realm>,
    /// The last of the marks is its present state, which has no intent.
    pub is_settled: bool,
    /// How often it has been found written, so that no visit settles it after a later write.
    writes: u32,
}

/// The first groups of a range that a pass must visit, in order.
pub struct Due {
    pub groups: Vec<(GroupId, Entry)>,
    /// That of the book.
    pub number: u64,
}

/// Which groups are wanted.
pub struct Inquiry<'a> {
    pub store: &'a Store,
    /// How many shards the cluster has.
    pub shards: u16,
    pub life: Life,
    pub range: RangeInclusive<GroupId>,
    pub realm: Realm,
    pub since: u64,
    /// These are visited in any case.
    pub doubted: &'a [GroupId],
    pub most: usize,
}

impl Ledger {
    /// Takes the content out if nobody has used it for long. Dropping that takes time.
    pub fn expire(&self, now: Instant) -> Option<impl Send + use<>> {
        self.0.try_lock()?.take_if(|content| now > content.used + KEPT_FOR)
    }

    /// Names every group whose state on this disk, as of this call, may have an intent or a version above the inquiry's.
    pub fn due(&self, inquiry: &Inquiry) -> Result<Due, Error> {
        let shard = inquiry.range.start().shard(inquiry.shards);
        let (number, room) = match self.open(inquiry, shard) {
            Ok(due) => return Ok(due),
            Err(unlisted) => unlisted,
        };
        let (first, last) = shard.bounds(inquiry.shards);
        let all = list(inquiry.store, first..=last, room)?;
        if all.len() < room
            && let Some(book) = self.0.lock().as_mut().and_then(|it| it.book(shard, number))
        {
            all.into_iter().for_each(|group| _ = book.entries.entry(group).or_default());
            book.is_listed = true;
        }
        self.open(inquiry, shard).or_else(|_| {
            let groups = list(inquiry.store, inquiry.range.clone(), inquiry.most)?;
            Ok(Due { groups: groups.into_iter().map(|it| (it, Entry::default())).collect(), number: 0 })
        })
    }

    /// Keeps what visits have found in confirmed states. Each group comes with its entry as it was due, and as it is now.
    pub fn learn(&self, shard: Shard, number: u64, visits: &[(GroupId, Entry)]) {
        let mut content = self.0.lock();
        let Some(book) = content.as_mut().and_then(|it| it.book(shard, number)) else { return };
        for (group, found) in visits {
            if let Some(entry) = book.entries.get_mut(group) {
                let is_settled = found.is_settled && found.writes == entry.writes;
                *entry = Entry { is_settled, writes: entry.writes, ..*found };
            }
        }
    }

    /// Answers from the shard's book. If that is not listed, it returns its number, and how many more groups the ledger has room for.
    fn open(&self, inquiry: &Inquiry, shard: Shard) -> Result<Due, (u64, usize)> {
        let mut guard = self.0.lock();
        let written = guard.as_ref().and_then(|content| content.watch.take_changed());
        guard.take_if(|content| written.is_none() || content.groups() > 2 * MAX_GROUPS);
        let content = guard.get_or_insert_with(|| Content {
            watch: inquiry.store.watch(&[], None, Keeps::Ids(MAX_GROUPS)),
            shards: FxHashMap::default(),
            used: Instant::now(),
        });
        content.used = Instant::now();
        for group in written.unwrap_or_default() {
            if let Some(book) = content.shards.get_mut(&group.shard(inquiry.shards)) {
                let entry = book.entries.entry(group).or_default();
                (entry.is_settled, entry.writes) = (false, entry.writes.wrapping_add(1));
            }
        }
        if content.shards.get(&shard).is_none_or(|book| book.life != inquiry.life) {
            let (life, number) = (inquiry.life, rand::random::<u64>() | 1);
            content.shards.insert(shard, Book { life, number, is_listed: false, entries: BTreeMap::new() });
        }
        let book = &content.shards[&shard];
        if !book.is_listed {
            return Err((book.number, MAX_GROUPS.saturating_sub(content.groups())));
        }
        let is_due = |(group, entry): &(GroupId, Entry)| {
            entry.realm.is_none_or(|own| own.overlaps(inquiry.realm))
                && (!entry.is_settled
                    || entry.marks.version() > inquiry.since
                    || inquiry.doubted.contains(group))
        };
        let entries = book.entries.range(inquiry.range.clone()).map(|(&group, &entry)| (group, entry));
        Ok(Due { groups: entries.filter(is_due).take(inquiry.most).collect(), number: book.number })
    }
}

impl Content {
    fn book(&mut self, shard: Shard, number: u64) -> Option<&mut Book> {
        self.shards.get_mut(&shard).filter(|book| book.number == number)
    }

    fn groups(&self) -> usize {
        self.shards.values().map(|book| book.entries.len()).sum()
    }
}

/// The first groups of a range that this disk has anything of.
fn list(store: &Store, range: RangeInclusive<GroupId>, most: usize) -> Result<Vec<GroupId>, Error> {
    let mut groups = Vec::new();
    store.scan(*range.start(), *range.end(), &mut |group, _, _| {
        groups.push(group);
        if groups.len() < most { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
    })?;
    Ok(groups)
}

#[cfg(test)]
mod tests {
    use super::super::super::roster::tests::{new_store, upsert, write};
    use super::*;

    #[test]
    fn a_group_is_due_until_a_visit_has_seen_its_last_write() {
        let (store, ledger) = (&new_store(), Ledger::default());
        let due = |life| {
            let (range, realm) =
                (GroupId([0; 16])..=GroupId([0xff; 16]), Realm::of_project(Default::default()));
            let life = (life, 0, None);
            ledger
                .due(&Inquiry { store, shards: 1, life, range, realm, since: 5, doubted: &[], most: 9 })
                .unwrap()
        };
        let visit = |due: Due| {
            let settled =
                due.groups.iter().map(|&(group, entry)| (group, Entry { is_settled: true, ..entry }));
            ledger.learn(Shard(0), due.number, &Vec::from_iter(settled));
        };
        let [_, busy] = [1, 2].map(|id| write(store, "p", id, upsert));
        let first = due(0);
        assert_eq!(first.groups.len(), 2);
        // Another consumer notices this write before the first has ended its visit.
        write(store, "p", 2, upsert);
        due(0);
        visit(first);
        assert!(due(0).groups.iter().map(|it| it.0).eq([busy]));
        visit(due(0));
        assert_eq!([0, 1].map(|life| due(life).groups.len()), [0, 2]);
    }
}
