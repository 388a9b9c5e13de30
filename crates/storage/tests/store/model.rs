//! The store against a plain map of rows, through random changes, checkpoints and restarts.

use std::collections::BTreeMap;
use std::ops::ControlFlow;

use quorate_entity::{Catalog, MemoryRows, Rows, Window};
use quorate_protocol::{AcceptorState, Disk, Effort, Entry, Record, Shard, Slot};
use quorate_storage::{Options, Reach, View};

use crate::fixture::{CRAMPED, Fixture, OPTIONS, deletion, delivery, group, head, vote_for};
use crate::history::folder_with;

const USERS: i64 = 6;

#[derive(Clone, Default)]
struct Mailbox {
    rows: MemoryRows,
    log: Vec<Entry>,
    voted: u64,
}

impl Mailbox {
    fn apply(&mut self, entry: Entry) {
        let (slot, entries) = (Slot(self.log.len() as u64 + 1), [entry]);
        let (catalog, mut window) = (Catalog::default(), Window::default());
        let applied = quorate_entity::apply(&self.rows, &catalog, slot, &entries, Effort::Long, &mut window);
        self.rows.write(applied.unwrap().changes);
        self.log.extend(entries);
    }
}

fn scan<R: Rows>(rows: &R, from: &[u8], reverse: bool, most: usize) -> Vec<(Vec<u8>, Vec<u8>)> {
    let mut found = Vec::new();
    let scanned = rows.scan(from..&[0xff], reverse, &mut |key, value| {
        // This row only says that the group has no undo rows.
        found.extend(
            ((key, value) != (quorate_entity::UNDO_ROW, &[])).then(|| (key.to_vec(), value.to_vec())),
        );
        if found.len() < most { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
    });
    assert!(scanned.is_ok());
    found
}

fn compare(view: &View, mailbox: &Mailbox, rng: &mut fastrand::Rng) {
    assert_eq!(view.head(), head(mailbox.log.len() as u64));
    let from = rng.choice(mailbox.rows.0.keys()).filter(|_| rng.bool()).map_or(&[0][..], |key| key);
    let (reverse, most) = (rng.bool(), rng.choice([1, 3, usize::MAX]).unwrap());
    assert!(scan(view, from, reverse, most) == scan(&mailbox.rows, from, reverse, most));
    assert_eq!(view.get(from).unwrap(), mailbox.rows.get(from).unwrap());
}

/// Installs the mailbox as another store has it, or only the first page of it.
fn install(disk: &Fixture, user: i64, mailbox: &Mailbox, is_abandoned: bool) -> bool {
    let source = Fixture::open(folder_with(&Default::default()));
    source.store.apply(group(user), &mailbox.log, head(mailbox.log.len() as u64)).unwrap();
    let mut from = None;
    loop {
        let page = source.store.export(group(user), from.as_ref()).unwrap().unwrap();
        disk.store.install(group(user), &page).unwrap();
        from = page.next;
        if from.is_none() || is_abandoned {
            return from.is_none();
        }
    }
}

fn run(seed: u64, options: &Options) {
    let mut rng = fastrand::Rng::with_seed(seed);
    let mut disk = Fixture::open_with(folder_with(&Default::default()), options);
    let (mut model, mut pinned) = (BTreeMap::<i64, Mailbox>::new(), Vec::<(View, Mailbox)>::new());
    for step in 1..=600 {
        let (user, message) = (rng.i64(1..=USERS), rng.i64(1..=12));
        match rng.u8(..100) {
            0..60 => {
                let size = rng.choice([10, 10, 500, 2000]).unwrap();
                let entry =
                    if rng.u8(..3) == 0 { deletion(user, message) } else { delivery(user, message, size) };
                let mailbox = model.entry(user).or_default();
                if rng.bool() {
                    mailbox.voted = mailbox.log.len() as u64 + 1;
                    disk.write(step, vote_for(user, mailbox.voted, &entry));
                }
                disk.apply(user, entry.clone());
                mailbox.apply(entry);
            }
            60..66 => {
                // Another history of the same length or more, which is sometimes several pages long.
                let old = model.get(&user).cloned().unwrap_or_default();
                let (mut new, size) =
                    (Mailbox { voted: old.voted, ..Mailbox::default() }, rng.choice([10, 2000, 450_000]));
                (0..4).for_each(|more| new.apply(delivery(user, message + more, size.unwrap())));
                new.log.resize(old.log.len().max(4), Entry::default());
                if install(&disk, user, &new, rng.u8(..3) == 0) {
                    model.insert(user, new);
                }
            }
            66..69 => {
                let shard = group(user).shard(OPTIONS.shards);
                disk.write(step, vec![Record::Forget(shard)]);
                model.retain(|&user, _| group(user).shard(OPTIONS.shards) != shard);
            }
            69..77 => disk.store.checkpoint().unwrap(),
            77..80 => {
                pinned.clear();
                disk = Fixture::open_with(disk.close(), options);
            }
            _ => pinned.push((disk.view(user), model.get(&user).cloned().unwrap_or_default())),
        }

        let view = disk.store.view(group(user), rng.choice([Reach::Disk, Reach::Sweep]).unwrap()).unwrap();
        compare(&view, model.get(&user).unwrap_or(&Mailbox::default()), &mut rng);
        if let Some((view, mailbox)) = rng.choice(&pinned) {
            compare(view, mailbox, &mut rng);
        }
        let expected = model.iter().map(|(&user, mailbox)| {
            let state = AcceptorState { highest: Slot(mailbox.voted), ..AcceptorState::default() };
            (group(user), (state, head(mailbox.log.len() as u64)))
        });
        let (expected, mut listed, (first, last)) =
            (BTreeMap::from_iter(expected), Vec::new(), Shard(0).bounds(1));
        let mut list = |group, state, head| {
            listed.push((group, (state, head)));
            ControlFlow::Continue(())
        };
        disk.store.scan(first, last, &mut list).unwrap();
        assert_eq!(listed, Vec::from_iter(expected.clone()), "seed {seed}, step {step}");
        let stored = disk.store.load(group(user)).unwrap();
        assert_eq!((stored.acceptor, stored.head), expected.get(&group(user)).copied().unwrap_or_default());
        assert_eq!(stored.votes, []);
    }
}

#[test]
fn views_scans_and_loads_show_what_a_plain_map_would() {
    std::thread::scope(|scope| {
        for seed in 0..4 {
            scope.spawn(move || run(seed, if seed % 2 == 0 { &OPTIONS } else { &CRAMPED }));
        }
    });
}
