//! A bit that flips in a row in memory never gives a wrong answer, and costs only that copy of its group.

use std::fs::File;
use std::ops::ControlFlow;
use std::os::unix::fs::FileExt;

use quorate_entity::{Catalog, Rows};
use quorate_protocol::{Disk, Entry, Page, Partition, Record, Slot, Stop};
use quorate_storage::{Error, Reach, Result, View, rewrite_page, validate_page};

use crate::fixture::{Fixture, deletion, delivery, eventually, group, vote_for};
use crate::listings::{reads, run};

const BY_TIME: &str =
    "indexes: [{kind: Message, ancestor: yes, properties: [{name: time, direction: desc}]}]";

type Row = (Vec<u8>, Vec<u8>);

/// Changes this process's own memory, as a faulty machine would.
pub fn flip(address: usize, bits: u8) {
    let (memory, mut byte) = (File::options().read(true).write(true).open("/proc/self/mem").unwrap(), [0]);
    memory.read_exact_at(&mut byte, address as u64).unwrap();
    memory.write_all_at(&[byte[0] ^ bits], address as u64).unwrap();
}

/// Shows `act` one of the rows where the store holds it, unless the group is refused before that row.
fn with_row(view: &View, mut number: usize, mut act: impl FnMut(&[u8], &[u8])) {
    let _ = view.scan(&[0][..]..&[0xff], false, &mut |key, value| {
        if number == 0 {
            act(key, value);
            return ControlFlow::Break(());
        }
        number -= 1;
        ControlFlow::Continue(())
    });
}

fn scan(view: &View, from: &[u8], to: &[u8], reverse: bool, most: usize) -> Result<Vec<Row>> {
    let mut found = Vec::new();
    view.scan(from..to, reverse, &mut |key, value| {
        found.push((key.to_vec(), value.to_vec()));
        if found.len() < most { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
    })?;
    Ok(found)
}

fn all(view: &View) -> Result<Vec<Row>> {
    scan(view, &[0], &[0xff], false, usize::MAX)
}

/// Returns whether the answer was refused.
fn is_refused<T: PartialEq>(answer: Result<T>, right: T, what: &str) -> bool {
    match answer {
        Ok(answer) => assert!(answer == right, "{what} gave a wrong answer"),
        Err(Error::GroupDamaged(_)) => return true,
        Err(other) => panic!("{what} failed, and would have stopped the node: {other}"),
    }
    false
}

/// A store with faulty memory, and a peer that executes the same entries.
struct Pair {
    own: Fixture,
    peer: Fixture,
}

impl Pair {
    fn new() -> Pair {
        let pair = Pair { own: Fixture::new(), peer: Fixture::new() };
        for disk in [&pair.own, &pair.peer] {
            disk.store.set_catalog(Catalog::from_yaml(BY_TIME).unwrap()).unwrap();
            eventually("the catalog is taken up", || disk.store.index_progress().is_none());
        }
        pair
    }

    fn apply(&self, user: i64, entry: Entry) {
        self.own.apply(user, entry.clone());
        self.peer.apply(user, entry);
    }

    fn view(&self, user: i64) -> Result<View> {
        self.own.store.view(group(user), Reach::Disk)
    }

    fn page(&self, user: i64) -> Page {
        self.peer.store.export(group(user), None).unwrap().unwrap()
    }

    /// Looks up each row that there is or has been, and scans from each in both directions.
    fn check_reads(&self, user: i64, keys: &[Row]) {
        let right = self.peer.view(user);
        for (key, _) in keys {
            is_refused(self.view(user).and_then(|view| view.get(key)), right.get(key).unwrap(), "a lookup");
            for (from, to, reverse) in [(&key[..], &[0xff][..], false), (&[0], key, true)] {
                let found = self.view(user).and_then(|view| scan(&view, from, to, reverse, 2));
                is_refused(found, scan(&right, from, to, reverse, 2).unwrap(), "a scan");
            }
        }
    }

    /// Plays the protocol's part until all of the group can be read.
    fn repair(&self, user: i64) {
        eventually("the group is repaired", || {
            if self.own.store.damaged_groups(Partition(0)).contains(&group(user)) {
                self.own.store.install(group(user), &self.page(user)).unwrap();
            }
            let rows = self.view(user).and_then(|view| all(&view));
            !is_refused(rows, all(&self.peer.view(user)).unwrap(), "a scan of everything")
        });
    }
}

/// The bit is in a record, a changed row or a cached block, and in an entity, an index row or the head.
#[test]
fn bits_that_flip_at_random_give_no_wrong_answer_and_are_repaired() {
    let (mut rng, pair) = (fastrand::Rng::with_seed(0), Pair::new());
    for user in 1..=150 {
        let (messages, size) = (rng.choice([2, 12]).unwrap(), rng.choice([10, 400, 1500]).unwrap());
        let write = |rng: &mut fastrand::Rng| {
            let message = rng.i64(1..=messages);
            let is_deletion = rng.u8(..4) == 0;
            pair.apply(
                user,
                if is_deletion { deletion(user, message) } else { delivery(user, message, size) },
            );
        };
        (1..=messages).for_each(|message| pair.apply(user, delivery(user, message, size)));
        let mut keys = all(&pair.peer.view(user)).unwrap();
        if rng.u8(..3) == 0 {
            pair.own.store.checkpoint().unwrap();
        }
        (0..rng.u8(..6)).for_each(|_| write(&mut rng));
        let rows = all(&pair.peer.view(user)).unwrap();
        with_row(&pair.view(user).unwrap(), rng.usize(..rows.len()), |key, value| {
            // The key is shown where it is held only if its value comes right after it.
            let is_in_place = value.as_ptr().addr().wrapping_sub(key.as_ptr_range().end.addr()) <= 2;
            let part = if is_in_place && rng.bool() { key } else { value };
            flip(part.as_ptr().addr() + rng.usize(..part.len()), 1 << rng.u8(..8));
        });
        keys.extend(rows);
        for _ in 0..3 {
            match rng.u8(..6) {
                0 => pair.own.store.checkpoint().unwrap(),
                1 | 2 => write(&mut rng),
                _ => pair.check_reads(user, &keys),
            }
        }
        pair.check_reads(user, &keys);
        pair.repair(user);
    }
    let pair = Pair { own: pair.own.reopen(), ..pair };
    (1..=150).for_each(|user| pair.repair(user));
}

#[test]
fn a_checkpoint_does_not_store_a_row_under_a_changed_key_unnoticed() {
    let pair = Pair::new();
    (1..=9).for_each(|message| pair.apply(1, delivery(1, message, 1500)));
    let rows = all(&pair.peer.view(1)).unwrap();
    with_row(&pair.view(1).unwrap(), 4, |key, _| flip(key.as_ptr().addr() + 1, 2));
    pair.own.store.checkpoint().unwrap();
    pair.check_reads(1, &rows);
    let pair = Pair { own: pair.own.reopen(), ..pair };
    pair.check_reads(1, &rows);
    pair.repair(1);
}

#[test]
fn a_kept_listing_that_has_changed_is_not_served() {
    let (disk, read) = (Fixture::new(), reads(1).remove(0));
    disk.apply(1, delivery(1, 1, 2000));
    let (view, right) = (disk.view(1), run(&disk.view(1), &read));
    disk.store.offer_listing(&view, &read, &right);
    flip(disk.store.cached_listing(group(1), &read).unwrap().0.body.as_ptr().addr() + 500, 8);
    assert!(disk.store.cached_listing(group(1), &read).is_none_or(|(kept, _)| kept.body == right.body));
}

#[test]
fn a_page_that_has_changed_is_refused_or_costs_only_its_group() {
    let pair = Pair::new();
    pair.peer.apply(1, delivery(1, 1, 2000));
    let page = pair.page(1);
    flip(page.rows.as_ptr().addr() + 1000, 1);
    assert!(validate_page(&page).is_err());
    pair.own.store.install(group(1), &page).unwrap();
    assert_eq!(pair.own.store.damaged_groups(Partition(0)), [group(1)]);
    pair.repair(1);
}

/// Flips bits in the last byte of an id in one of RocksDB's cached blocks. That byte comes ten before the value.
fn with_changed_cached_key(bits: impl Fn(u8) -> u8) -> (Pair, Vec<Row>) {
    let pair = Pair::new();
    (1..=12).for_each(|message| pair.apply(1, delivery(1, message, 500)));
    pair.own.store.checkpoint().unwrap();
    let rows = all(&pair.view(1).unwrap()).unwrap();
    with_row(&pair.view(1).unwrap(), 4, |key, value| {
        flip(value.as_ptr().addr() - 10, bits(key[key.len() - 2]))
    });
    (pair, rows)
}

#[test]
fn a_changed_key_in_a_cached_block_does_not_end_a_scan_early() {
    let (pair, rows) = with_changed_cached_key(|_| 0x80);
    let end = [&rows[4].0[..], &[0]].concat();
    assert!(scan(&pair.view(1).unwrap(), &[0], &end, false, usize::MAX).unwrap() == rows[..5]);
}

#[test]
fn a_changed_key_in_a_cached_block_does_not_hide_its_row_from_a_lookup() {
    let (pair, rows) = with_changed_cached_key(|byte| 1 << byte.trailing_zeros());
    assert!(pair.view(1).unwrap().get(&rows[4].0).unwrap().is_some_and(|value| value == rows[4].1));
}

/// Executes three deliveries. A bit of the second flips after its vote has been logged, so a replay executes it rightly.
/// Returns some bytes of that message.
fn misapply(pair: &Pair) -> Vec<u8> {
    pair.apply(1, delivery(1, 1, 100));
    let entry = delivery(1, 2, 1000);
    let sample = entry.txns[0].body[400..420].to_vec();
    pair.peer.apply(1, entry.clone());
    pair.own.write(1, vote_for(1, 2, &entry));
    flip(entry.txns[0].body.as_ptr().addr() + 500, 1);
    pair.own.apply(1, entry);
    pair.apply(1, delivery(1, 3, 100));
    pair.own.write(2, Vec::new());
    assert_ne!(pair.own.store.history(group(1)).unwrap(), pair.peer.store.history(group(1)).unwrap());
    sample
}

#[test]
fn a_restart_that_undoes_a_wrong_execution_saves_its_writes_and_stops_the_group() {
    let pair = Pair::new();
    let sample = misapply(&pair);
    let pair = Pair { own: pair.own.reopen(), ..pair };
    assert_eq!(pair.own.saved.stopped, [(group(1), Stop::Unrepeatable(Slot(2)))]);
    let mut saved = std::fs::read_dir(pair.own.path().join("diverged")).unwrap();
    let saved = std::fs::read(saved.next().unwrap().unwrap().path()).unwrap();
    assert!(saved.windows(sample.len()).any(|bytes| bytes == sample));

    // The digests of the first execution are still in the log, and must not pass for this copy's.
    let pair = Pair { own: pair.own.reopen(), ..pair };
    let [own, right] = [&pair.own, &pair.peer].map(|disk| disk.store.history(group(1)).unwrap());
    assert_eq!((own.installed, &own.digests[..]), (Slot(3), &right.digests[..1]));
    assert_eq!(pair.own.store.digest(group(1), Slot(2)).unwrap(), None);
    assert_eq!(pair.own.saved.stopped.len(), 1);
}

#[test]
fn a_verdict_stays_only_with_the_copy_that_it_was_passed_on() {
    let pair = Pair::new();
    misapply(&pair);
    let verdict = Stop::Outvoted(Slot(2), pair.own.store.digest(group(1), Slot(2)).unwrap().unwrap());
    let wrong = pair.own.checksum(1);
    pair.own.write(3, vec![Record::Stop(group(1), Some(verdict))]);
    // The stop asks for a checkpoint, which may or may not come first.
    let own = pair.own.reopen();
    let is_same_copy = own.checksum(1) == wrong;
    assert_eq!(
        own.saved.stopped,
        [(group(1), if is_same_copy { verdict } else { Stop::Unrepeatable(Slot(2)) })]
    );
}

#[test]
fn a_wrong_execution_that_has_been_repaired_stops_nothing_at_a_restart() {
    let pair = Pair::new();
    misapply(&pair);
    pair.own.store.install(group(1), &pair.page(1)).unwrap();
    pair.own.write(3, Vec::new());
    assert_eq!(pair.own.reopen().saved.stopped, []);
}

/// The index row has a good checksum, as after a bug in its upkeep.
#[test]
fn an_index_that_does_not_match_its_entities_is_found_and_built_again() {
    let (pair, read) = (Pair::new(), reads(1).remove(0));
    (1..=9).for_each(|message| pair.apply(1, delivery(1, message, 300)));
    let has_right_indexes = || pair.own.store.check_indexes(&pair.view(1).unwrap()).unwrap();
    assert!(has_right_indexes());
    let page = rewrite_page(&pair.page(1), |key, value| {
        if key[0] == b'i' {
            value[200] ^= 1;
        }
    });
    pair.own.store.install(group(1), &page.unwrap()).unwrap();
    let (view, right) = (pair.view(1).unwrap(), run(&pair.peer.view(1), &read).body);
    assert!(run(&view, &read).body != right && view.checksum().unwrap() == pair.peer.checksum(1));
    pair.own.store.offer_listing(&view, &read, &run(&view, &read));

    assert!(!has_right_indexes());
    assert!(pair.own.store.cached_listing(group(1), &read).is_none());
    assert!(run(&pair.view(1).unwrap(), &read).body == right);
    eventually("it is built again", || all(&pair.view(1).unwrap()) == all(&pair.peer.view(1)));
    assert!(has_right_indexes());
}
