//! What the feed reads of one group.

use std::collections::BTreeMap;

use prost::Message;
use quorate_entity::feed::{FeedPage, Marks, Question, Room, Selection};
use quorate_entity::scan::ScanGroupsRequest;
use quorate_entity::{Read, ReadSet, describe, keys_of, version_of};

use crate::build::{delete, filler, key, scope, upsert};
use crate::replica::{Replica, SECOND, START, txn_at};

/// It applies every change in order, without looking at versions.
#[derive(Default)]
struct Consumer {
    copy: BTreeMap<String, i64>,
    since: u64,
    marks: Marks,
    resets: usize,
}

fn selection(project: &str, kinds: &[&str]) -> Selection {
    let scan = ScanGroupsRequest { project_id: project.into(), ..Default::default() };
    Selection::new(&scan, &Vec::from_iter(kinds.iter().map(|it| it.to_string()))).unwrap()
}

impl Consumer {
    /// Makes a pass in pages of this size. `between` may write the group between them.
    fn pass(
        &mut self,
        replica: &mut Replica,
        selection: &Selection,
        size: usize,
        mut between: impl FnMut(&mut Replica),
    ) {
        let (group, mut bookmark) = (Read::lookups(scope(), vec![key("User/ada")], None).unwrap()[0].0, None);
        let closed = version_of(replica).unwrap().unwrap_or(2);
        loop {
            let question = Question {
                selection,
                group,
                since: self.since,
                bookmark: bookmark.as_ref(),
                marks: self.marks,
            };
            let mut room = Room { page: Vec::new(), bytes: size, work: 16 * size };
            let found = question.answer(replica, replica.applied, &mut room).unwrap();
            for changes in FeedPage::decode(&room.page[..]).unwrap().groups {
                self.resets += usize::from(changes.reset);
                self.copy.retain(|_, _| !changes.reset);
                let name = |it: &quorate_entity::pb::EntityResult| {
                    describe(it.entity.as_ref().unwrap().key.as_ref().unwrap())
                };
                self.copy.extend(changes.entities.iter().map(|it| (name(it), it.version)));
                changes.deleted.iter().for_each(|it| _ = self.copy.remove(&name(it)));
            }
            (self.marks, bookmark) = (found.marks, found.rest);
            if bookmark.is_none() {
                return self.since = closed;
            }
            between(replica);
        }
    }
}

fn versions(replica: &Replica, kinds: &[&str]) -> BTreeMap<String, i64> {
    let keys = keys_of(replica).unwrap().into_iter();
    let keys = keys.filter(|it| kinds.is_empty() || kinds.contains(&&it.path.last().unwrap().kind[..]));
    let version = |path: &str| replica.lookup(&crate::replica::lookup(&[path])).found[0].version;
    keys.map(|it| describe(&it)).map(|path| (path.clone(), version(&path))).collect()
}

#[test]
fn a_copy_that_follows_the_feed_ends_equal_to_the_group() {
    for seed in 0..60 {
        let (mut rng, mut writer) = (fastrand::Rng::with_seed(seed), fastrand::Rng::with_seed(!seed));
        let (mut number, mut now) = (0, START);
        let mut write = |replica: &mut Replica| {
            number += 1;
            now += writer.choice([1, 1, 1, 100, 400, 400, 40 * 86_400]).unwrap() * SECOND;
            let mut paths = Vec::from_iter((0..writer.usize(1..12)).map(|_| {
                format!("User/ada{}", ["", "/A/1", "/A/1/B/1"][writer.usize(..3)])
                    + &format!("/{}/{}", writer.choice(["A", "B", "C"]).unwrap(), writer.u8(1..5))
            }));
            paths.sort();
            paths.dedup();
            let change = |path: &String| match writer.u8(..3) {
                0 => delete(path),
                _ => upsert(path, &[("text", filler(writer.usize(..300)))]),
            };
            let mut mutations = Vec::from_iter(paths.iter().map(change));
            if writer.u8(..25) == 0 {
                mutations = keys_of(replica).unwrap().iter().map(|it| delete(&describe(it))).collect();
                mutations.push(delete(["User/ada/__entity_group__/1", "User/ada/Z/1"][writer.usize(..2)]));
            }
            replica.apply(&[txn_at(number, now, ReadSet::default(), mutations)]);
        };
        let kinds = [&[][..], &["A"], &["C", "B"]][seed as usize % 3];
        let (selection, mut replica, mut consumer) =
            (selection("mail", kinds), Replica::default(), Consumer::default());
        for _ in 0..30 {
            (0..rng.usize(..4)).for_each(|_| write(&mut replica));
            // Another replica may answer, which knows nothing of the group.
            consumer.marks = if rng.u8(..5) == 0 { Marks::default() } else { consumer.marks };
            let (size, mut writes) = (rng.choice([1, 700, 1 << 20]).unwrap(), 0..rng.usize(..4));
            consumer
                .pass(&mut replica, &selection, size, |replica| _ = writes.next().map(|_| write(replica)));
            if rng.bool() {
                consumer.pass(&mut replica, &selection, size, |_| {});
                assert_eq!(consumer.copy, versions(&replica, kinds), "seed {seed}");
            }
        }
    }
}

#[test]
fn a_change_in_a_large_group_is_found_without_a_scan_and_only_by_its_own_project() {
    let (mut replica, mut consumer, own) = (Replica::default(), Consumer::default(), selection("mail", &[]));
    let message = |id| upsert(&format!("User/ada/Message/{id}"), &[]);
    replica.apply(&[txn_at(1, START, ReadSet::default(), (1..400).map(message).collect())]);
    consumer.pass(&mut replica, &own, 1 << 20, |_| {});
    // After each pause, the group forgets its earlier changes.
    for hour in 2..5 {
        let mutations = vec![message(1000 + hour), delete(&format!("User/ada/Message/{hour}"))];
        replica.apply(&[txn_at(hour, START + hour * 3600 * SECOND, ReadSet::default(), mutations)]);
        replica.cost.take();
        consumer.pass(&mut replica, &own, 1 << 20, |_| {});
        let cost = replica.cost.take();
        assert!(cost.scans == 0 && cost.gets < 8, "{cost:?}");
    }
    assert_eq!((consumer.copy, consumer.resets), (versions(&replica, &[]), 1));

    let mut stranger = Consumer::default();
    stranger.pass(&mut replica, &selection("other", &[]), 1 << 20, |_| {});
    assert_eq!((stranger.copy.len(), stranger.resets), (0, 0));
}
