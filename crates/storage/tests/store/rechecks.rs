//! A store that has only installed a state executes its unconfirmed slots again (bug 506).

use std::cell::Cell;
use std::ops::{ControlFlow, RangeInclusive};
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use quorate_entity::pb::value::ValueType;
use quorate_entity::{Catalog, Commit, Mutation, Read, ReadSet, Rows, UNDO_ROW, pb};
use quorate_protocol::{
    AcceptorState, Advance, Confirmed, Disk, Effort, Entry, Head, Page, Record, Slot, TxnId,
};
use quorate_storage::{rewrite_page, validate_page};

use crate::failing_disk::Fault;
use crate::fixture::{Fixture, deletion, delivery, entry_of, eventually, files, group, key, scope, vote_for};
use crate::listings::{reads, run};

/// Applies the entries as a replica does that knows its copy to be confirmed up to that slot.
pub fn advance(disk: &Fixture, mut entries: &[Entry], confirmed: u64) {
    while !entries.is_empty() {
        let before = disk.store.load(group(1)).unwrap().head;
        let head = entries.iter().fold(before, Head::after);
        let advance = Advance {
            group: group(1),
            entries: entries.to_vec(),
            head,
            confirmed: Slot(confirmed),
            forecasts: Vec::new(),
            attested: None,
        };
        let after = disk.store.advance(&advance, Effort::Long).unwrap().head;
        entries = &entries[after.applied.since(before.applied) as usize..];
    }
}

/// A new store, which has installed the state of `source` with each page as `change` leaves it.
pub fn copy_of(source: &Fixture, change: impl Fn(Page) -> Page) -> Fixture {
    let (copy, mut from) = (Fixture::new(), None);
    loop {
        let page = change(source.store.export(group(1), from.as_ref()).unwrap().unwrap());
        assert_eq!(validate_page(&page), Ok(()));
        copy.store.install(group(1), &page).unwrap();
        from = page.next;
        if from.is_none() {
            return copy;
        }
    }
}

pub fn agrees(disk: &Fixture) -> bool {
    disk.store.recheck(group(1)).unwrap().unwrap().agrees
}

pub fn undo_bytes(disk: &Fixture) -> usize {
    let mut bytes = 0;
    let mut add = |_: &[u8], value: &[u8]| {
        bytes += value.len();
        ControlFlow::Continue(())
    };
    disk.store.with_undo_rows(&disk.view(1)).unwrap().scan(UNDO_ROW..b"v", false, &mut add).unwrap();
    bytes
}

/// Saves that the group's present state is confirmed.
pub fn confirm(disk: &Fixture) {
    let slot = disk.view(1).head().applied;
    let confirmed = Confirmed { slot, digest: disk.store.digest(group(1), slot).unwrap().unwrap() };
    disk.write(1, vec![Record::AcceptorState(group(1), AcceptorState { confirmed, ..Default::default() })]);
}

/// An entry that deletes all these messages.
pub fn purge(messages: RangeInclusive<i64>) -> Entry {
    let delete = |message| {
        let operation = Some(pb::mutation::Operation::Delete(key(1, Some(message))));
        Mutation::new(scope(), pb::Mutation { operation, ..Default::default() }, || unreachable!()).unwrap()
    };
    let id = TxnId(i128::from(*messages.start()).to_be_bytes());
    let commit = Commit::new(id, 1, 1, ReadSet::default(), messages.map(delete).collect());
    Entry { txns: [commit.into_txn()].into(), ..Entry::default() }
}

fn text(name: &str, value: &str) -> pb::Entity {
    let value = pb::Value { value_type: Some(ValueType::StringValue(value.into())), ..Default::default() };
    pb::Entity { key: Some(key(1, Some(1))), properties: [(name.into(), value)].into() }
}

/// Replaces one word by another, in the rows that `selects`.
fn replace(page: Page, selects: impl Fn(&[u8]) -> bool, old: &[u8], new: &[u8]) -> Page {
    let change = |key: &[u8], row: &mut Vec<u8>| {
        if let Some(at) = row.windows(old.len()).position(|it| it == old).filter(|_| selects(key)) {
            row[at..at + old.len()].copy_from_slice(new);
        }
    };
    rewrite_page(&page, change).unwrap()
}

#[test]
fn a_recheck_finds_a_wrong_execution_in_a_copy_of_a_copy() {
    let right = Fixture::new();
    right.apply(1, entry_of(pb::mutation::Operation::Upsert(text("subject", "right"))));
    // This write keeps the subject, so its result depends on what its execution reads.
    let mutation = pb::Mutation {
        operation: Some(pb::mutation::Operation::Update(text("folder", "inbox"))),
        property_mask: Some(pb::PropertyMask { paths: vec!["folder".into()] }),
        ..Default::default()
    };
    let mutations = vec![Mutation::new(scope(), mutation, || unreachable!()).unwrap()];
    let txn = Commit::new(TxnId([7; 16]), 1, 1, ReadSet::default(), mutations).into_txn();
    let entries = [Entry { txns: [txn].into(), ..Entry::default() }, delivery(1, 2, 10)];

    // One execution misreads the subject, although the state before it is the right one.
    let wrong = copy_of(&right, |page| replace(page, quorate_entity::is_entity, b"right", b"wrong"));
    for disk in [&right, &wrong] {
        advance(disk, &entries[..1], 1);
        advance(disk, &entries[1..], 1);
    }
    let wrong = copy_of(&wrong, |page| replace(page, |key| key.starts_with(UNDO_ROW), b"wrong", b"right"));
    assert!(agrees(&copy_of(&copy_of(&right, |page| page), |page| page).reopen()));
    assert!(!agrees(&copy_of(&wrong, |page| page).reopen()));
}

/// Bug 684. The steps have one or several entries, one or several chunks, and values in chunks of their own.
#[test]
fn a_state_gives_the_entries_of_its_unconfirmed_slots_without_a_log() {
    let source = Fixture::new();
    let mut entries = Vec::from_iter((1..=30).map(|message| delivery(1, message, 10_000)));
    entries.extend([
        purge(1..=9),
        delivery(1, 31, 900_000),
        purge(10..=12),
        purge(13..=31),
        delivery(1, 32, 10),
    ]);
    for (step, confirmed) in [(0..5, 0), (5..20, 0), (20..31, 0), (31..32, 7), (32..34, 7), (34..35, 7)] {
        advance(&source, &entries[step], confirmed);
    }
    let copy = copy_of(&source, |page| page).reopen();
    assert_eq!(copy.store.entry(group(1), Slot(35)).unwrap(), None);
    let given = |after: usize, most: usize| {
        let mut given = Vec::new();
        let mut add = |entry| {
            given.push(entry);
            if given.len() < most { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
        };
        assert!(copy.store.unconfirmed_entries(group(1), Slot(after as u64), &mut add).unwrap());
        given
    };
    (0..7).for_each(|after| assert!(given(after, 99).is_empty(), "slot {after}"));
    (7..=35).for_each(|after| assert!(given(after, 99) == entries[after..], "slot {after}"));
    assert!(given(19, 2) == entries[19..21]);
}

/// Other replicas may have executed the transaction as it was before the bit flipped.
#[test]
fn a_recheck_does_not_vouch_for_a_transaction_that_had_changed_in_memory() {
    let (disk, mut txn) = (Fixture::new(), delivery(1, 1, 10).txns[0].clone());
    let mut body = txn.body.to_vec();
    body[0] ^= 1;
    txn.body = body.into();
    advance(&disk, &[Entry { txns: [txn].into(), ..Entry::default() }], 0);
    assert_eq!(copy_of(&disk, |page| page).store.recheck(group(1)).unwrap(), None);
}

#[test]
fn rechecks_agree_with_right_executions_through_copies_checkpoints_and_restarts() {
    let mut rng = fastrand::Rng::with_seed(506);
    let (mut disk, plain, mut confirmed) = (Fixture::new(), Fixture::new(), 0);
    for _ in 0..120 {
        let applied = disk.view(1).head().applied.0;
        let count = rng.usize(1..4);
        let entry = |_| match rng.u8(..8) {
            0 => Entry::default(),
            1 | 2 => deletion(1, rng.i64(1..6)),
            _ => delivery(1, rng.i64(1..6), rng.choice([10, 10, 2000, 400_000]).unwrap()),
        };
        let entries = Vec::from_iter((0..count).map(entry));
        if rng.u8(..3) == 0 {
            confirmed = rng.u64(confirmed..=applied);
        }
        advance(&disk, &entries, confirmed);
        entries.into_iter().for_each(|entry| plain.apply(1, entry));
        match rng.u8(..12) {
            0 => disk = disk.reopen(),
            1 => disk.store.checkpoint().unwrap(),
            2 => disk = copy_of(&disk, |page| page),
            _ => {}
        }
        assert!(undo_bytes(&disk) > 0 && agrees(&disk));
        assert_eq!(disk.checksum(1), plain.checksum(1));
    }
}

/// Bug 505. The other store applies only what is to be seen, and has no index.
#[test]
fn the_last_confirmed_state_is_read_exactly_through_copies_checkpoints_and_restarts() {
    const BY_TIME: &str =
        "indexes: [{kind: Message, ancestor: yes, properties: [{name: time, direction: desc}]}]";
    let mut rng = fastrand::Rng::with_seed(505);
    let (mut disk, plain, mut log, mut ends, mut confirmed) =
        (Fixture::new(), Fixture::new(), Vec::new(), vec![0], 0);
    let lookup =
        Read::lookups(scope(), Vec::from_iter((1..9).map(|id| key(1, Some(id)))), None).unwrap().remove(0).1;
    for round in 0..200 {
        if rng.u8(..3) == 0 {
            confirmed = rng.u64(confirmed..=log.len() as u64);
        }
        let size =
            |rng: &mut fastrand::Rng| rng.choice(&[10, 10, 900, 2000, 50_000][..2 + round / 10 % 4]).copied();
        let entry = match rng.u8(..8) {
            0 => Entry::default(),
            1 | 2 => deletion(1, rng.i64(1..9)),
            _ => delivery(1, rng.i64(1..9), size(&mut rng).unwrap()),
        };
        let entries =
            Vec::from_iter([entry].into_iter().chain(rng.bool().then(|| deletion(1, rng.i64(1..9)))));
        advance(&disk, &entries, confirmed);
        log.extend(entries);
        ends.push(log.len() as u64);
        match rng.u8(..12) {
            0 => disk = disk.reopen(),
            1 => disk.store.checkpoint().unwrap(),
            2 => disk = copy_of(&disk, |page| page),
            3 | 4 => disk.store.set_catalog(Catalog::from_yaml(BY_TIME).unwrap()).unwrap(),
            5 => disk.store.set_catalog(Catalog::default()).unwrap(),
            _ => {}
        }
        let view = disk.store.last_confirmed(&disk.view(1), Slot(0)).unwrap().unwrap();
        let slot = view.head().applied.0;
        assert!(
            slot <= confirmed && ends.iter().all(|&end| end <= slot || end > confirmed),
            "{slot} of {confirmed}"
        );
        // A restart cuts the steps anew, so the state that can be had may be a slot later than before, but never earlier.
        log[plain.view(1).head().applied.0 as usize..slot as usize]
            .iter()
            .for_each(|it| advance(&plain, std::slice::from_ref(it), 0));
        assert_eq!(view.checksum().unwrap(), plain.checksum(1));
        assert_eq!(quorate_entity::wrong_indexes(&view).unwrap(), [0u32; 0]);
        for read in reads(1).iter().chain([&lookup]) {
            assert!(run(&view, read).body == run(&plain.view(1), read).body, "round {round}");
        }
    }
}

/// Bug 505. Without its index, a query of a large group would take more work than any may.
#[test]
fn the_last_confirmed_state_has_its_indexes() {
    let (disk, read) = (Fixture::new(), reads(1).remove(0));
    let by_time = "indexes: [{kind: Message, ancestor: yes, properties: [{name: time, direction: desc}]}]";
    disk.store.set_catalog(Catalog::from_yaml(by_time).unwrap()).unwrap();
    advance(&disk, &Vec::from_iter((1..=200).map(|message| delivery(1, message, 100))), 0);
    let right = run(&disk.view(1), &read);
    advance(&disk, &[deletion(1, 200), delivery(1, 201, 100)], 0);
    let earlier = run(&disk.store.last_confirmed(&disk.view(1), Slot(200)).unwrap().unwrap(), &read);
    assert!(earlier.body == right.body && earlier.work < 2 * right.work);
}

/// A store that has deleted 40 MB of small entities, in the 20 slots after the last confirmed one.
fn after_many_deletions() -> Fixture {
    let disk = Fixture::new();
    advance(&disk, &Vec::from_iter((1..=10_000).map(|message| delivery(1, message, 3900))), 10_000);
    (0..20).for_each(|part| advance(&disk, &[purge(500 * part + 1..=500 * part + 500)], 10_000));
    disk
}

#[test]
#[should_panic(expected = "known issue 505:")]
fn known_issue_505_a_last_confirmed_state_can_be_too_large_to_read() {
    let disk = after_many_deletions();
    let view = disk.store.last_confirmed(&disk.view(1), Slot(0)).unwrap();
    assert!(view.is_some(), "known issue 505: a snapshot read would be refused");
}

/// Bug 824.
#[test]
fn a_last_confirmed_state_that_would_take_too_much_memory_is_refused() {
    let disk = after_many_deletions();
    let bytes = |slot| {
        disk.store.last_confirmed(&disk.view(1), Slot(slot)).unwrap().map(|view| view.taken_back_bytes())
    };
    assert!(bytes(10_010).is_some_and(|bytes| bytes < 32 << 20));
    assert_eq!(bytes(10_000), None);
}

/// Bug 824. The index is built once the entities are gone, and each of them would have 900 rows in it.
#[test]
fn the_last_confirmed_state_has_no_index_that_would_take_too_much_memory() {
    let disk = Fixture::new();
    let value = |value| pb::Value { value_type: Some(value), ..Default::default() };
    let values = Vec::from_iter((0..30).map(|number| value(ValueType::IntegerValue(number))));
    let array = value(ValueType::ArrayValue(pb::ArrayValue { values }));
    let padding = pb::Value { exclude_from_indexes: true, ..value(ValueType::StringValue(".".repeat(2000))) };
    let properties = [("a".into(), array.clone()), ("b".into(), array), ("padding".into(), padding)];
    let upsert = |id| {
        let entity = pb::Entity { key: Some(key(1, Some(id))), properties: properties.clone().into() };
        entry_of(pb::mutation::Operation::Upsert(entity))
    };
    advance(&disk, &Vec::from_iter((1..=500).map(upsert)), 500);
    let right = disk.checksum(1);
    advance(&disk, &[purge(1..=500)], 500);
    let index = "indexes: [{kind: Message, ancestor: yes, properties: [{name: a}, {name: b}]}]";
    disk.store.set_catalog(Catalog::from_yaml(index).unwrap()).unwrap();
    eventually("the index is built", || disk.store.index_progress().is_none());
    let view = disk.store.last_confirmed(&disk.view(1), Slot(0)).unwrap().unwrap();
    assert!(view.taken_back_bytes() < 32 << 20, "{} bytes", view.taken_back_bytes());
    assert_eq!((view.checksum().unwrap(), quorate_entity::wrong_indexes(&view).unwrap()), (right, vec![]));
}

/// Only the protocol knew slot 3 to be confirmed, so a client may have read it. It forgets that when the copy is mended.
fn after_a_mend() -> Fixture {
    let disk = Fixture::new();
    (1..=3).for_each(|message| advance(&disk, &[delivery(1, message, 1_000_000)], message as u64 - 1));
    disk.store.checkpoint().unwrap();
    let dir = disk.close();
    let faults =
        Vec::from_iter(files(dir.path(), "blob").iter().map(|file| Fault::bad_sector(file, 500_000)));
    let disk = Fixture::open(dir);
    let is_damaged = || disk.store.damaged_groups(Default::default()).contains(&group(1));
    advance(&disk, &[purge(1..=3)], 3);
    assert!(is_damaged());
    drop(faults);
    eventually("the group is mended", || !is_damaged());
    disk
}

#[test]
#[should_panic(expected = "known issue 505:")]
fn known_issue_505_a_mend_can_leave_no_confirmed_state_to_read() {
    let disk = after_a_mend();
    let view = disk.store.last_confirmed(&disk.view(1), Slot(0)).unwrap();
    assert!(view.is_some(), "known issue 505: a snapshot read would be refused");
}

/// Bug 822.
#[test]
fn mending_a_group_does_not_make_snapshot_reads_go_backwards() {
    let disk = after_a_mend();
    let shown =
        |known| disk.store.last_confirmed(&disk.view(1), Slot(known)).unwrap().map(|it| it.head().applied);
    assert!(matches!(shown(0), None | Some(Slot(3))), "{:?}", shown(0));
    assert_eq!(shown(3), Some(Slot(3)));
}

/// A store knows slot 2 to be confirmed, and installs the state of a peer that knows that only of slot 1.
fn last_confirmed_after_an_install() -> Option<Slot> {
    let (own, peer) = (Fixture::new(), Fixture::new());
    let entries = [1, 2, 3].map(|message| delivery(1, message, 10));
    advance(&own, &entries[..2], 0);
    confirm(&own);
    entries.chunks(1).zip([0, 1, 1]).for_each(|(entry, confirmed)| advance(&peer, entry, confirmed));
    own.store.install(group(1), &peer.store.export(group(1), None).unwrap().unwrap()).unwrap();
    own.store.last_confirmed(&own.view(1), Slot(0)).unwrap().map(|view| view.head().applied)
}

#[test]
fn an_install_does_not_make_snapshot_reads_go_backwards() {
    assert!(matches!(last_confirmed_after_an_install(), None | Some(Slot(2))));
}

#[test]
#[should_panic(expected = "known issue 505:")]
fn known_issue_505_an_install_can_leave_no_confirmed_state_to_read() {
    assert!(last_confirmed_after_an_install().is_some(), "known issue 505: a snapshot read would be refused");
}

#[test]
fn what_has_been_confirmed_is_not_kept() {
    let disk = Fixture::new();
    advance(&disk, &[delivery(1, 1, 100_000)], 0);
    advance(&disk, &[delivery(1, 2, 10)], 0);
    assert!(undo_bytes(&disk) > 100_000);
    advance(&disk, &[delivery(1, 3, 10)], 1);
    assert!(undo_bytes(&disk) < 4000);
    let disk = disk.reopen();
    assert!(undo_bytes(&disk) < 4000, "a replay has brought a confirmed step back");

    // A large step does not wait for the next write.
    advance(&disk, &[deletion(1, 1)], 3);
    assert!(undo_bytes(&disk) > 100_000);
    confirm(&disk);
    eventually("the confirmed step is deleted", || undo_bytes(&disk) == 0);
    assert!(agrees(&disk));
}

/// Bug 671.
#[test]
fn a_quiet_group_does_not_keep_what_it_has_deleted() {
    for size in [10, 2000] {
        let disk = Fixture::new();
        advance(&disk, &[delivery(1, 1, size), deletion(1, 1)], 0);
        confirm(&disk);
        assert_eq!(undo_bytes(&disk), 0);
        assert_eq!(undo_bytes(&disk.reopen()), 0, "a replay has brought a confirmed step back");
    }
}

/// Bug 671. A state of several pages has none of its rows in its record, and a restart leaves nothing in memory.
#[test]
fn confirmed_steps_are_deleted_wherever_they_are() {
    let source = Fixture::new();
    advance(&source, &Vec::from_iter((1..=3).map(|message| delivery(1, message, 900_000))), 0);
    let copy = copy_of(&source, |page| page);
    source.store.checkpoint().unwrap();
    let slot = source.view(1).head().applied;
    let confirmed = Confirmed { slot, digest: source.store.digest(group(1), slot).unwrap().unwrap() };
    for disk in [copy, source.reopen()] {
        let state = AcceptorState { confirmed, ..Default::default() };
        disk.write(1, vec![Record::AcceptorState(group(1), state)]);
        let began = Instant::now();
        while undo_bytes(&disk) > 0 {
            assert!(began.elapsed() < Duration::from_secs(30), "the confirmed steps stay");
            thread::sleep(Duration::from_millis(50));
        }
    }
}

#[test]
fn the_confirmation_of_another_copy_deletes_nothing() {
    let disk = Fixture::new();
    advance(&disk, &[delivery(1, 1, 10)], 0);
    let confirmed = Confirmed { slot: Slot(1), ..Default::default() };
    disk.write(1, vec![Record::AcceptorState(group(1), AcceptorState { confirmed, ..Default::default() })]);
    assert!(undo_bytes(&disk) > 0 && undo_bytes(&disk.reopen()) > 0);
}

/// Bug 672. Nothing is confirmed while a replica catches up.
#[test]
fn one_apply_does_not_go_through_all_the_steps_of_a_long_run() {
    let disk = Fixture::new();
    (1..=100).for_each(|message| advance(&disk, &[delivery(1, message, 200_000)], 0));
    let mut before = undo_bytes(&disk);
    for (message, confirmed) in [(101, 90), (102, 99)] {
        advance(&disk, &[delivery(1, message, 10)], confirmed);
        let after = undo_bytes(&disk);
        assert!((1..4 << 20).contains(&(before - after)), "it went from {before} to {after} bytes");
        assert!(agrees(&disk));
        before = after;
    }
    confirm(&disk);
    eventually("the rest is deleted", || undo_bytes(&disk) == 0);
}

/// Bug 670.
#[test]
fn a_commit_that_deletes_very_much_can_be_rechecked() {
    let (mut disk, plain) = (Fixture::new(), Fixture::new());
    for entry in (1..=60).map(|message| delivery(1, message, 1_000_000)) {
        disk.apply(1, entry.clone());
        plain.apply(1, entry);
    }
    let entries = [delivery(1, 61, 10), purge(1..=55), delivery(1, 60, 10)];
    advance(&disk, &entries, 60);
    entries.into_iter().for_each(|entry| plain.apply(1, entry));
    for _ in 0..2 {
        assert_eq!(disk.checksum(1), plain.checksum(1));
        assert!((55_000_000..57_000_000).contains(&undo_bytes(&disk)));
        assert!(agrees(&disk));
        disk = disk.reopen();
    }
    assert!(agrees(&copy_of(&disk, |page| page)));
    confirm(&disk);
    eventually("the confirmed steps are deleted", || undo_bytes(&disk) == 0);
}

/// Bug 670. The earlier values are written beneath the mark.
#[test]
fn a_group_that_is_mended_makes_up_for_a_commit_that_deletes_very_much() {
    let (disk, plain) = (Fixture::new(), Fixture::new());
    for entry in (1..=40).map(|message| delivery(1, message, 1_000_000)) {
        disk.apply(1, entry.clone());
        plain.apply(1, entry);
    }
    disk.store.checkpoint().unwrap();
    let dir = disk.close();
    let faults =
        Vec::from_iter(files(dir.path(), "blob").iter().map(|file| Fault::bad_sector(file, 500_000)));
    let disk = Fixture::open(dir);
    let is_damaged = || disk.store.damaged_groups(Default::default()).contains(&group(1));
    advance(&disk, &[purge(1..=40)], 40);
    plain.apply(1, purge(1..=40));
    assert!(is_damaged());
    drop(faults);
    eventually("the group is mended", || !is_damaged());
    assert_eq!(disk.checksum(1), plain.checksum(1));
    assert!(undo_bytes(&disk) > 40_000_000 && agrees(&disk));
}

/// The entry with a flipped bit in that byte of its transaction.
fn spoiled(entry: &Entry, byte: usize) -> Entry {
    let mut txn = entry.txns[0].clone();
    let mut body = txn.body.to_vec();
    body[byte] ^= 1;
    txn.body = body.into();
    Entry { txns: [txn].into(), ..Entry::default() }
}

/// A store that has cast these votes, and has then installed the state after these entries.
fn voter_with_state(votes: &[(u64, &Entry)], entries: &[Entry]) -> Fixture {
    let (source, copy) = (Fixture::new(), Fixture::new());
    votes.iter().for_each(|(slot, entry)| copy.write(1, vote_for(1, *slot, entry)));
    advance(&source, entries, 0);
    copy.store.install(group(1), &source.store.export(group(1), None).unwrap().unwrap()).unwrap();
    copy
}

/// How many entries after that slot a state gives, and whether it has held none back.
fn entries_given(disk: &Fixture, after: u64) -> (usize, bool) {
    let mut given = 0;
    let mut count = |_| {
        given += 1;
        ControlFlow::Continue(())
    };
    let is_whole = disk.store.unconfirmed_entries(group(1), Slot(after), &mut count).unwrap();
    (given, is_whole)
}

/// Bug 810.
#[test]
fn a_state_gives_no_entry_with_a_flipped_bit() {
    let sound = delivery(1, 2, 10);
    let entries = [delivery(1, 1, 10), spoiled(&sound, 0), delivery(1, 3, 10)];
    let copy = voter_with_state(&[(2, &sound)], &entries);
    assert_eq!([0, 1, 2].map(|after| entries_given(&copy, after)), [(1, false), (0, false), (1, true)]);
}

/// Bug 810.
#[test]
fn a_log_gives_no_entry_with_a_flipped_bit() {
    let entries = [delivery(1, 1, 10), spoiled(&delivery(1, 2, 10), 0), delivery(1, 3, 10)];
    let (disk, mut given) = (Fixture::new(), Vec::new());
    disk.write(1, vote_for(1, 2, &entries[0]));
    advance(&disk, &entries, 0);
    let mut add = |entry| {
        given.push(entry);
        ControlFlow::Continue(())
    };
    disk.store.entries(group(1), Slot(1)..=Slot(3), &mut add).unwrap();
    assert!(given == entries[..1]);
}

/// Bug 1015. The other voters may have the sound entry, and a vote is counted only once it has been synced.
#[test]
fn a_vote_for_an_entry_with_a_flipped_bit_is_never_saved() {
    let (disk, sound) = (Fixture::new(), delivery(1, 1, 10));
    disk.write(1, vote_for(1, 1, &sound));
    let records = vote_for(1, 2, &spoiled(&delivery(1, 2, 10), 0));
    disk.store.append(Default::default(), quorate_protocol::Batch { records, stamp: Default::default() });
    assert!(matches!(disk.store.sync(), Err(quorate_storage::Error::Io(_))));
    assert!(disk.store.checkpoint().is_err());
    let votes = disk.reopen().store.load(group(1)).unwrap().votes;
    assert!(votes.iter().map(|vote| &vote.entry).eq([&sound]));
}

/// Bug 1015.
#[test]
fn a_bit_that_flips_in_a_saved_vote_does_not_get_into_a_checkpoint() {
    use std::os::unix::fs::FileExt;
    let (disk, entry) = (Fixture::new(), delivery(1, 1, 10));
    disk.write(1, vote_for(1, 1, &entry));
    // The store's vote shares these bytes.
    let body = &entry.txns[0].body;
    let memory = std::fs::File::options().write(true).open("/proc/self/mem").unwrap();
    memory.write_all_at(&[body[0] ^ 1], body.as_ptr().addr() as u64).unwrap();
    assert!(matches!(disk.store.checkpoint(), Err(quorate_storage::Error::Io(_))));
    let votes = disk.reopen().store.load(group(1)).unwrap().votes;
    assert!(votes.len() == 1 && quorate_entity::is_sealed(&votes[0].entry));
}

/// Bug 811.
#[test]
fn a_state_says_that_it_cannot_read_the_entries_of_its_unconfirmed_slots() {
    let source = Fixture::new();
    advance(&source, &[delivery(1, 1, 10), delivery(1, 2, 10)], 0);
    let garble = |key: &[u8], row: &mut Vec<u8>| {
        if key.len() > UNDO_ROW.len() && key.starts_with(UNDO_ROW) {
            row[9..].fill(0xff);
        }
    };
    let copy = copy_of(&source, |page| rewrite_page(&page, garble).unwrap());
    assert_eq!(entries_given(&copy, 1), (0, false));
}

/// Bug 670.
#[test]
fn a_replica_can_recheck_a_flipped_bit_only_if_it_has_executed_that_itself() {
    let sound = delivery(1, 1, 10);
    let (disk, entries) = (Fixture::new(), [spoiled(&sound, 0)]);
    advance(&disk, &entries, 0);
    assert!(agrees(&disk));
    assert_eq!(voter_with_state(&[(1, &sound)], &entries).store.recheck(group(1)).unwrap(), None);

    // It has copied one slot, and executes the next itself.
    let copy = voter_with_state(&[], &[sound]);
    advance(&copy, &[spoiled(&delivery(1, 2, 10), 0)], 0);
    assert!(agrees(&copy));
    assert_eq!(copy_of(&copy, |page| page).store.recheck(group(1)).unwrap(), None);
}

/// The bit has flipped at the only replica in reach that has executed the entry.
#[test]
#[should_panic(expected = "known issue 670:")]
fn known_issue_670_a_flipped_bit_can_be_rechecked_by_a_replica_that_has_not_voted_for_it() {
    let copy = voter_with_state(&[], &[spoiled(&delivery(1, 1, 10), 0)]);
    assert!(copy.store.recheck(group(1)).unwrap().is_some(), "known issue 670: the recheck has no opinion");
}

/// The state is copied when only the first piece of the earlier values has been written ahead. A checkpoint can fall there too.
#[test]
fn a_state_from_between_the_pieces_of_a_very_large_delete_loses_no_step() {
    let (source, plain) = (Arc::new(Fixture::new()), Fixture::new());
    for entry in (1..=70).map(|message| delivery(1, message, 1_000_000)) {
        advance(&source, std::slice::from_ref(&entry), source.view(1).head().applied.0);
        plain.apply(1, entry);
    }
    source.store.checkpoint().unwrap();
    thread_local!(static APPLIES: Cell<bool> = const { Cell::new(false) });
    let (sender, copies) = mpsc::channel();
    let (weak, is_copied) = (Arc::downgrade(&source), AtomicBool::new(false));
    APPLIES.set(true);
    let queue = |disk: &Fixture| disk.view(1).get(UNDO_ROW).unwrap();
    let before = queue(&source);
    // It fails nothing, but holds up the apply at each of its reads.
    let pause = Fault::new(source.path(), move |_, _| {
        let copy_once = || {
            let source = weak.upgrade().unwrap();
            if queue(&source) != before && !is_copied.swap(true, SeqCst) {
                (0..2).for_each(|_| sender.send(copy_of(&source, |page| page).close()).unwrap());
            }
        };
        if APPLIES.get() {
            thread::scope(|scope| scope.spawn(copy_once).join().unwrap());
        }
        false
    });
    let entries = [purge(1..=68), delivery(1, 70, 10)];
    advance(&source, &entries[..1], 69);
    drop(pause);

    let [alone, together] = [0, 1].map(|_| Fixture::open(copies.try_recv().unwrap()));
    assert_eq!(alone.checksum(1), plain.checksum(1));
    assert!((16_000_000..20_000_000).contains(&undo_bytes(&alone)) && agrees(&alone));
    entries.iter().for_each(|entry| advance(&alone, std::slice::from_ref(entry), 69));
    // This one hears that its state is confirmed, and is offered the delete together with the next entry.
    confirm(&together);
    advance(&together, &entries, 70);
    entries.into_iter().for_each(|entry| plain.apply(1, entry));
    for disk in [alone, together] {
        assert!(agrees(&disk));
        let disk = disk.reopen();
        assert_eq!(disk.checksum(1), plain.checksum(1));
        assert!((69_000_000..71_000_000).contains(&undo_bytes(&disk)) && agrees(&disk));
        confirm(&disk);
        eventually("the confirmed steps are deleted", || undo_bytes(&disk) == 0);
    }
}

#[test]
fn a_transfer_is_whole_although_its_steps_are_deleted_meanwhile() {
    let (source, copy) = (Fixture::new(), Fixture::new());
    (1..=6).for_each(|message| advance(&source, &[delivery(1, message % 3 + 1, 700_000)], 0));
    let (bytes, mut page) = (undo_bytes(&source), source.store.export(group(1), None).unwrap().unwrap());
    confirm(&source);
    eventually("the confirmed steps are deleted", || undo_bytes(&source) == 0);
    let checksum = source.checksum(1);
    // This step takes the numbers of the deleted ones.
    advance(&source, &[deletion(1, 1)], 6);
    source.store.checkpoint().unwrap();
    copy.store.install(group(1), &page).unwrap();
    while let Some(next) = page.next {
        page = source.store.export(group(1), Some(&next)).unwrap().unwrap();
        copy.store.install(group(1), &page).unwrap();
    }
    assert_eq!((copy.checksum(1), undo_bytes(&copy)), (checksum, bytes));
    assert!(agrees(&copy));
}

/// Bug 673. A step is in memory several times over, and enters it in one write.
#[test]
fn a_step_does_not_hold_all_of_very_many_small_entities() {
    let (mut disk, plain) = (Fixture::new(), Fixture::new());
    let together = |entries: Vec<Entry>| Entry {
        txns: entries.iter().map(|entry| entry.txns[0].clone()).collect(),
        ..Entry::default()
    };
    let parts = || (0..30).map(|part| 500 * part + 1..=500 * part + 500);
    for entry in parts().map(|part| together(part.map(|message| delivery(1, message, 3500)).collect())) {
        advance(&disk, std::slice::from_ref(&entry), disk.view(1).head().applied.0);
        plain.apply(1, entry);
    }
    let entry = together(parts().map(purge).collect());
    advance(&disk, std::slice::from_ref(&entry), 30);
    plain.apply(1, entry);
    for _ in 0..2 {
        // The ninth byte of a chunk says whether it is one earlier value, and not a part of a step.
        let mut in_step = 0;
        let mut add = |_: &[u8], chunk: &[u8]| {
            in_step += if chunk.get(8) == Some(&0) { chunk.len() } else { 0 };
            ControlFlow::Continue(())
        };
        disk.view(1).scan(UNDO_ROW..b"v", false, &mut add).unwrap();
        assert!(undo_bytes(&disk) > 15_000 * 3500 && agrees(&disk));
        assert!(in_step < 8 << 20, "the step has {in_step} bytes");
        assert_eq!(disk.checksum(1), plain.checksum(1));
        disk = disk.reopen();
    }
    assert!(agrees(&copy_of(&disk, |page| page)));
    confirm(&disk);
    eventually("the confirmed steps are deleted", || undo_bytes(&disk) == 0);
}

#[test]
fn an_apply_keeps_no_step_if_it_gives_the_digest_that_its_source_has_confirmed() {
    let (source, entries) = (Fixture::new(), vec![delivery(1, 1, 10), delivery(1, 2, 5000)]);
    advance(&source, &entries, 0);
    let (head, right) = (source.view(1).head(), source.store.digest(group(1), Slot(2)).unwrap().unwrap());
    for (digest, skipped) in [(right, 2), (Default::default(), 0)] {
        let (disk, attested) = (Fixture::new(), Some(quorate_protocol::Confirmed { slot: Slot(2), digest }));
        let (entries, forecasts) = (entries.clone(), Vec::new());
        let advance = Advance { group: group(1), entries, head, confirmed: Slot(0), forecasts, attested };
        disk.store.advance(&advance, Effort::Quick).unwrap();
        let skips = |disk: &Fixture| disk.store.recheck(group(1)).unwrap().unwrap().skipped;
        assert_eq!([skips(&disk), skips(&disk.reopen())], [Slot(skipped); 2]);
    }
}
