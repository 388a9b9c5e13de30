//! Pledges, votes, heads, rows and the log.

use std::ops::ControlFlow;

use quorate_protocol::{
    AcceptorState, Advance, Ballot, Disk, Entry, GroupId, Head, NodeId, Origin, Provenance, Quorum, Record,
    ReplicaRecord, Seq, Shard, Slot, Stored, Vote,
};
use quorate_storage::{Error, Options, Reach, Store};

use crate::fixture::{Fixture, OPTIONS, delivery, eventually, group, has_message, head};

fn vote(slot: u64) -> Vote {
    Vote { slot: Slot(slot), ballot: Ballot::default(), entry: Entry::default() }
}

fn pledge(highest: u64) -> AcceptorState {
    AcceptorState { highest: Slot(highest), ..AcceptorState::default() }
}

fn scan(
    store: &Store,
    (first, last): (GroupId, GroupId),
    limit: usize,
) -> Vec<(GroupId, AcceptorState, Head)> {
    let mut found = Vec::new();
    let mut visit = |group, pledge, head| {
        found.push((group, pledge, head));
        if found.len() == limit { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
    };
    store.scan(first, last, &mut visit).unwrap();
    found
}

#[test]
fn a_restart_finds_the_stamp_the_seats_and_only_unapplied_votes() {
    let (disk, ada) = (Fixture::new(), group(1));
    let seat = ReplicaRecord::founding(Quorum::FIVE.each(|seat| NodeId { region: seat, number: 1 }));
    let mut records =
        vec![Record::AcceptorState(ada, pledge(4)), Record::Replica(Shard(3), seat.clone().into())];
    records.extend((1..=4).map(|slot| Record::Vote(ada, vote(slot))));
    records.extend([Record::Vote(group(2), vote(1)), Record::Unvote(ada, Slot(1))]);
    disk.write(7, records);
    disk.store.apply(ada, &[Entry::default(), Entry::default()], head(2)).unwrap();
    disk.apply(2, Entry::default());
    disk.store.set_local("map", b"here").unwrap();

    let disk = disk.reopen();
    assert_eq!(disk.saved.stamp.seq, Seq(7));
    assert_eq!(disk.saved.replicas, [(Shard(3), seat)]);
    assert_eq!(disk.saved.unsettled, [(ada, Slot(4))]);
    let provenance =
        disk.store.digest(ada, Slot(2)).unwrap().map(|digest| Provenance { digest, installed: Slot(0) });
    let stored = Stored { acceptor: pledge(4), head: head(2), votes: vec![vote(3), vote(4)], provenance };
    assert_eq!(disk.store.load(ada).unwrap(), stored);
    assert_eq!(disk.store.local("map").unwrap().unwrap(), b"here");
}

#[test]
fn a_scan_pairs_pledges_with_heads_and_stops_when_told() {
    let disk = Fixture::new();
    let mut expected = Vec::new();
    for (byte, highest, applied) in [(0, 1, 0), (1, 0, 1), (2, 2, 1), (3, 3, 0), (4, 4, 0), (255, 5, 0)] {
        let group = GroupId([byte; 16]);
        if highest > 0 {
            disk.write(1, vec![Record::AcceptorState(group, pledge(highest))]);
        }
        if applied > 0 {
            disk.store.apply(group, &[Entry::default()], head(1)).unwrap();
        }
        expected.push((group, pledge(highest), head(applied)));
    }
    for limit in 1..=expected.len() {
        assert_eq!(scan(&disk.store, Shard(0).bounds(1), limit), expected[..limit]);
    }
    assert_eq!(scan(&disk.store, (expected[1].0, expected[3].0), usize::MAX), expected[1..=3]);
}

#[test]
fn a_view_keeps_its_moment_and_the_log_keeps_the_entries() {
    let disk = Fixture::new();
    let entries = [delivery(1, 1, 10), delivery(1, 2, 5000)];
    disk.apply(1, entries[0].clone());
    let before = disk.view(1);
    disk.apply(1, entries[1].clone());
    disk.apply(2, delivery(2, 1, 10));

    assert_eq!((before.head(), has_message(&before, 1, 2)), (head(1), Ok(false)));
    assert_eq!(has_message(&disk.view(1), 1, 2), Ok(true));
    assert_eq!(disk.store.entry(group(1), Slot(2)).unwrap().as_ref(), Some(&entries[1]));
    assert_eq!(disk.store.entry(group(1), Slot(3)).unwrap(), None);
    let logged = [2, 1].map(|slot| (Slot(slot), entries[slot as usize - 1].clone()));
    assert_eq!(disk.store.logged(group(1), Slot(9)).unwrap().collect::<Vec<_>>(), logged);
}

#[test]
fn checksums_depend_on_the_entries_and_not_on_how_they_were_batched() {
    let [one_by_one, together, other] = [(); 3].map(|()| Fixture::new());
    let entries = [delivery(1, 1, 10), delivery(1, 2, 10)];
    entries.iter().for_each(|entry| one_by_one.apply(1, entry.clone()));
    together.store.apply(group(1), &entries, head(2)).unwrap();
    other.store.apply(group(1), &[delivery(1, 1, 10), entries[1].clone()], head(2)).unwrap();

    assert_eq!(one_by_one.checksum(1), together.checksum(1));
    assert_ne!(other.checksum(1).log, together.checksum(1).log);
    assert_ne!(other.checksum(1).rows, together.checksum(1).rows);
}

#[test]
fn entries_that_skip_a_slot_are_refused() {
    let disk = Fixture::new();
    assert!(matches!(disk.store.apply(group(1), &[Entry::default()], head(2)), Err(Error::Refused(_))));
    assert_eq!(disk.store.load(group(1)).unwrap(), Stored::default());
}

#[test]
fn a_read_from_memory_is_right_or_says_that_it_would_block() {
    let disk = Fixture::new();
    (1..=300).for_each(|user| disk.apply(user, delivery(user, 1, user as usize * 10)));
    let disk = disk.reopen();
    let read = |user, reach| has_message(&disk.store.view(group(user), reach)?, user, 1);
    let would_block = |user| match read(user, Reach::Memory) {
        Err(Error::WouldBlock) => 1,
        warm => {
            assert_eq!(warm, Ok(true));
            0
        }
    };
    let (mut before, mut after) = (0, 0);
    for user in 1..=300 {
        before += would_block(user);
        assert_eq!(read(user, Reach::Disk), Ok(true));
        after += would_block(user);
    }
    // The cache may decline a block now and then, even when it has room.
    assert!(before > 150 && after < 15, "{before} reads were cold at first, and {after} afterwards");
}

#[test]
fn a_read_from_memory_takes_the_blocks_that_the_kernel_has_and_waits_for_no_others() {
    let disk = Fixture::new();
    (1..=12).for_each(|message| disk.apply(1, delivery(1, message, 500)));
    let (right, disk) = (disk.checksum(1), disk.reopen().reopen());
    let read = || {
        let view = disk.store.view(group(1), Reach::Memory)?;
        Ok((has_message(&view, 1, 3)?, view.checksum()?))
    };
    let reader = std::thread::current().id();
    let never_waits =
        move |_: &_, _: &_| (std::thread::current().id() == reader).then(|| panic!("it waits")).is_some();
    let uncached = crate::failing_disk::Fault::new(disk.path(), never_waits);
    assert_eq!(read(), Err(Error::WouldBlock));
    drop(uncached);
    crate::fixture::eventually("it is read", || read() != Err(Error::WouldBlock));
    assert_eq!(read(), Ok((true, right)));
}

#[test]
fn forgetting_a_shard_frees_its_space_and_spares_what_comes_later() {
    forget_a_shard(false);
}

#[test]
fn forgetting_a_shard_frees_its_space_in_files_that_it_shares_with_other_shards() {
    forget_a_shard(true);
}

fn forget_a_shard(shares_files: bool) {
    let disk = Fixture::new();
    let shard = group(1).shard(OPTIONS.shards);
    let (inside, outside): (Vec<_>, Vec<_>) =
        (1..=200).partition(|&user| group(user).shard(OPTIONS.shards) == shard);
    inside.iter().for_each(|&user| disk.apply(user, delivery(user, 1, 200_000)));
    // A file of large values is freed as a whole. One that the other shards use too waits for garbage collection.
    if !shares_files {
        disk.store.checkpoint().unwrap();
    }
    outside.iter().for_each(|&user| disk.apply(user, delivery(user, 1, 2000)));
    disk.write(1, vec![Record::AcceptorState(group(1), pledge(2)), Record::Vote(group(1), vote(2))]);
    let disk = disk.reopen();
    let before = disk.store.sizes().tables;

    disk.write(2, vec![Record::Forget(shard)]);
    assert_eq!(scan(&disk.store, shard.bounds(OPTIONS.shards), usize::MAX), []);
    disk.apply(1, delivery(1, 2, 10));
    eventually("the space is free", || disk.store.sizes().tables < before / 10);

    let disk = disk.reopen();
    assert_eq!(disk.saved.unsettled, []);
    assert_eq!([1, 2].map(|message| has_message(&disk.view(1), 1, message)), [Ok(false), Ok(true)]);
    assert!(outside.iter().all(|&user| has_message(&disk.view(user), user, 1) == Ok(true)));
}

#[test]
fn another_number_of_shards_is_refused_and_is_not_damage() {
    let dir = Fixture::new().close();
    let opened = Store::open(dir.path(), &Options { shards: 5, ..OPTIONS });
    assert!(matches!(opened, Err(Error::Incompatible(_))));
    Fixture::open(dir);
}

/// Builds that wrote this number laid out their votes and records in another way.
#[test]
fn a_folder_of_format_seven_is_refused() {
    let dir = Fixture::new().close();
    let (state, options) = (dir.path().join("state"), rocksdb::Options::default());
    let families = rocksdb::DB::list_cf(&options, &state).unwrap();
    let old = rocksdb::DB::open_cf(&options, &state, families).unwrap();
    let mut format = old.get("format").unwrap().unwrap();
    format[0] = 7;
    old.put("format", format).unwrap();
    old.flush().unwrap();
    drop(old);

    let opened = Store::open(dir.path(), &OPTIONS);
    assert!(matches!(opened, Err(Error::UnknownFormat(why)) if why.contains("it has format 7")));
}

#[test]
fn a_folder_of_the_first_format_is_refused_and_left_as_it_is() {
    let dir = tempfile::TempDir::new().unwrap();
    let (state, mut options) = (dir.path().join("state"), rocksdb::Options::default());
    options.create_if_missing(true);
    options.create_missing_column_families(true);
    let old = rocksdb::DB::open_cf(&options, &state, ["groups", "votes", "rows"]).unwrap();
    old.put_cf(old.cf_handle("rows").unwrap(), "row", "").unwrap();
    old.put("format", [1, OPTIONS.shards as u8]).unwrap();
    drop(old);

    let opened = Store::open(dir.path(), &OPTIONS);
    assert!(matches!(opened, Err(Error::UnknownFormat(why)) if why.contains("format 1")));
    assert_eq!(rocksdb::DB::list_cf(&options, &state).unwrap().len(), 4);
}

/// There are so many groups that some share a lock.
#[test]
fn applying_in_bulk_does_the_same_as_one_by_one_or_nothing_at_all() {
    let [one_by_one, in_bulk] = [(); 2].map(|()| Fixture::new());
    let users = 1..=300;
    for slot in 1..=2 {
        let advance = |user| {
            let entries = vec![delivery(user, slot, 10 * user as usize)];
            Advance {
                group: group(user),
                entries,
                head: head(slot as u64),
                confirmed: Slot(0),
                forecasts: Vec::new(),
                attested: None,
            }
        };
        let mut advances: Vec<_> = users.clone().map(advance).collect();
        let apply = |it: &Advance| one_by_one.store.apply(it.group, &it.entries, it.head).unwrap();
        let outcomes: Vec<_> = advances.iter().map(apply).collect();

        advances.push(Advance { head: head(9), ..advance(301) });
        assert!(in_bulk.store.advance_in_bulk(&advances, true).is_err());
        advances.pop();
        let advanced = in_bulk.store.advance_in_bulk(&advances, true).unwrap();
        assert!(advanced.into_iter().map(|advanced| advanced.outcomes).eq(outcomes));
        for (user, advance) in users.clone().zip(&advances) {
            assert_eq!(in_bulk.checksum(user), one_by_one.checksum(user));
            let logged = in_bulk.store.entry(advance.group, advance.head.applied).unwrap();
            assert_eq!(logged.as_ref(), advance.entries.first());
        }
    }
}

/// A leader has put two deliveries in a row. A salvage loses the first, whose slot then gets a no-op.
#[test]
fn an_entry_is_not_executed_after_a_gap() {
    let propose = |after: Head, round, message| {
        let origin = Origin { ballot: Ballot { round, ..Ballot::default() }, follows: after.lineage };
        Entry { origin: Some(origin), ..delivery(1, message, 10) }
    };
    let lost = propose(Head::default(), 1, 1);
    let mut entries = vec![Entry::default(), propose(Head::default().after(&lost), 1, 2)];
    entries.push(propose(entries.iter().fold(Head::default(), Head::after), 2, 3));
    let advance = Advance {
        group: group(1),
        head: entries.iter().fold(Head::default(), Head::after),
        entries,
        confirmed: Slot(0),
        forecasts: Vec::new(),
        attested: None,
    };

    let disk = Fixture::new();
    let advanced = disk.store.advance(&advance, quorate_protocol::Effort::Long).unwrap();
    assert_eq!(advanced.head, advance.head);
    assert_eq!(Vec::from_iter(advanced.outcomes.iter().map(Option::is_some)), [false, true]);
    disk.write(1, Vec::new());
    let disk = disk.reopen();
    assert_eq!([2, 3].map(|message| has_message(&disk.view(1), 1, message).unwrap()), [false, true]);
    assert_eq!(disk.view(1).head(), advance.head);
}
