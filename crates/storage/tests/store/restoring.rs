//! A restored store has all that could be read, and says what it lacks.

use std::fs;
use std::path::Path;

use quorate_protocol::{
    AcceptorState, Choice, Digest, Disk, Entry, Landmark, Record, ReplicaStatus, Shard, Slot,
};
use quorate_storage::{Error, Reach, Store, restore, set_aside};
use tempfile::TempDir;

use crate::bad_blocks::{LARGE, flip};
use crate::fixture::{Fixture, OPTIONS, delivery, eventually, files, group, head, tables_of, vote_for};
use crate::history::seat;

fn in_good_standing(dir: TempDir) -> Fixture {
    let disk = Fixture::open(dir);
    disk.write(1, (0..OPTIONS.shards).map(|shard| seat(Shard(shard), ReplicaStatus::Good)).collect());
    disk
}

fn set_aside_and_restore(dir: TempDir) -> Fixture {
    restore(dir.path(), &set_aside(dir.path()).unwrap(), &OPTIONS).unwrap();
    Fixture::open(dir)
}

fn has_lost_writes(disk: &Fixture) -> bool {
    disk.saved.replicas.iter().all(|(_, replica)| replica.has_lost_writes)
}

/// Where in which segment the log has an entry.
fn find_in_the_log(dir: &Path, entry: &Entry) -> (u64, std::path::PathBuf) {
    let body = &entry.txns[0].body[300..332];
    let find = |file| Some((fs::read(&file).ok()?.windows(32).position(|part| part == body)?, file));
    let (at, segment): (_, std::path::PathBuf) = files(dir, "log").into_iter().find_map(find).unwrap();
    (at as u64, segment)
}

fn flip_in_the_log(dir: &Path, entry: &Entry) {
    let (at, segment) = find_in_the_log(dir, entry);
    flip(&segment, at);
}

#[test]
fn a_store_that_has_lost_current_and_a_file_of_values_gives_no_group_without_its_rows() {
    let disk = in_good_standing(TempDir::new().unwrap());
    for message in 1..=2 {
        (1..=5).for_each(|user| disk.apply(user, delivery(user, message, LARGE)));
        disk.store.checkpoint().unwrap();
    }
    eventually("a compaction is the last change", || tables_of(disk.path(), "rows").len() == 1);
    let held = Vec::from_iter((1..=5).map(|user| disk.checksum(user)));
    let dir = disk.close();
    fs::remove_file(dir.path().join("state/CURRENT")).unwrap();
    fs::remove_file(files(dir.path(), "blob").remove(0)).unwrap();
    let disk = set_aside_and_restore(dir);
    for (user, held) in (1..).zip(held) {
        assert_eq!(disk.store.load(group(user)).unwrap().head.applied, Slot(2));
        let found = disk.store.view(group(user), Reach::Sweep).and_then(|view| view.checksum());
        assert!(matches!(found, Err(Error::GroupDamaged(_))) || found == Ok(held), "{found:?}");
        // A peer that has nothing can still be given every entry.
        assert!(disk.store.entry(group(user), Slot(1)).unwrap().is_some());
    }
}

#[test]
fn a_restore_reads_on_past_a_gap_in_the_log_and_counts_as_a_disk_that_has_lost_writes() {
    for is_header in [false, true] {
        let disk = in_good_standing(TempDir::new().unwrap());
        let entries = Vec::from_iter((1..=20).map(|user| delivery(user, 1, 600)));
        for (user, entry) in (1..).zip(&entries) {
            disk.write(1 + user as u64, vote_for(user, 1, entry));
            if user % 2 == 0 {
                disk.apply(user, entry.clone());
            }
        }
        let dir = disk.close();
        // The third frame has the second vote.
        if is_header {
            flip(&files(dir.path(), "log")[0], 2 * 4096)
        } else {
            flip_in_the_log(dir.path(), &entries[1])
        }
        let disk = set_aside_and_restore(dir);
        assert!(has_lost_writes(&disk));
        for (user, entry) in (1..).zip(&entries).filter(|(user, _)| is_header || *user != 2) {
            let stored = disk.store.load(group(user)).unwrap();
            assert!(if user % 2 == 0 {
                stored.head.applied == Slot(1)
            } else {
                stored.votes[0].entry == *entry
            });
        }
    }
}

/// This is the usual reason for which a store is set aside, and one block of a small table spans all shards.
#[test]
fn a_bad_block_among_the_promises_and_heads_costs_a_restore_no_rows_and_no_votes() {
    let disk = in_good_standing(TempDir::new().unwrap());
    let voted = delivery(1, 2, 10);
    (1..=20).for_each(|user| disk.apply(user, delivery(user, 1, LARGE)));
    disk.write(2, vote_for(1, 2, &voted));
    disk.store.checkpoint().unwrap();
    // Only the log has these writes.
    (15..=25).for_each(|user| disk.apply(user, delivery(user, 2, 10)));
    let held = Vec::from_iter((1..=25).map(|user| disk.checksum(user)));
    let dir = disk.close();
    tables_of(dir.path(), "groups").iter().for_each(|table| flip(table, 100));

    let disk = set_aside_and_restore(dir);
    assert!(has_lost_writes(&disk));
    assert_eq!(Vec::from_iter((1..=25).map(|user| disk.checksum(user))), held);
    assert_eq!(disk.store.load(group(1)).unwrap().votes[0].entry, voted);
}

#[test]
fn the_newest_of_several_kept_stores_counts_whichever_is_named_and_however_often() {
    let entries = [1, 2].map(|message| delivery(1, message, 10));
    let (mut dir, mut kept) = (TempDir::new().unwrap(), Vec::new());
    for count in 1..=2 {
        let disk = in_good_standing(dir);
        entries[..count].iter().for_each(|entry| disk.apply(1, entry.clone()));
        dir = disk.close();
        kept.push(set_aside(dir.path()).unwrap());
    }
    for named in kept {
        restore(dir.path(), &named, &OPTIONS).unwrap();
        let disk = Fixture::open(dir);
        assert!(disk.checksum(1).applied == Slot(2) && !has_lost_writes(&disk));
        dir = disk.close();
    }
}

#[test]
fn a_newer_kept_store_that_cannot_be_opened_makes_the_older_one_count_as_a_lost_disk() {
    let dir = in_good_standing(TempDir::new().unwrap()).close();
    let older = set_aside(dir.path()).unwrap();
    let dir = in_good_standing(dir).close();
    files(dir.path(), "sst").into_iter().for_each(|table| fs::remove_file(table).unwrap());
    set_aside(dir.path()).unwrap();
    restore(dir.path(), &older, &OPTIONS).unwrap();
    assert!(has_lost_writes(&Fixture::open(dir)));
}

#[test]
fn rows_that_only_an_older_store_has_are_brought_forward_with_the_entries_of_a_newer_one() {
    let (entries, peer) = ([delivery(1, 1, LARGE), delivery(1, 2, 10)], Fixture::new());
    entries.iter().for_each(|entry| peer.apply(1, entry.clone()));
    let older = in_good_standing(TempDir::new().unwrap());
    older.apply(1, entries[0].clone());
    let dir = older.close();
    set_aside(dir.path()).unwrap();
    let newer = in_good_standing(dir);
    entries.iter().for_each(|entry| newer.apply(1, entry.clone()));
    let dir = newer.reopen().close();
    fs::remove_file(files(dir.path(), "blob").remove(0)).unwrap();

    let disk = set_aside_and_restore(dir);
    assert_eq!(disk.store.load(group(1)).unwrap().head.applied, Slot(2));
    eventually("the group is whole", || disk.store.damaged_groups(Default::default()).is_empty());
    assert_eq!(disk.checksum(1), peer.checksum(1));
}

#[test]
fn a_log_that_has_lost_its_newest_segments_is_damage() {
    // The log may then end in the middle of a frame, or exactly between two.
    for size in [600, 20_000] {
        let disk = in_good_standing(TempDir::new().unwrap());
        let mut user = 0;
        let last = loop {
            user += 1;
            let entry = delivery(user, 1, size);
            disk.write(1 + user as u64, vote_for(user, 1, &entry));
            if user as usize * size.next_multiple_of(4096) > 600 << 10 {
                break entry;
            }
        };
        let dir = disk.close();
        let body = &last.txns[0].body[300..332];
        let has_last =
            |file: &std::path::PathBuf| fs::read(file).unwrap().windows(32).any(|part| part == body);
        let segments = files(dir.path(), "log");
        let newest = segments.iter().position(has_last).unwrap_or(segments.len() - 1);
        assert!(newest > 0);
        segments[newest..].iter().for_each(|file| fs::remove_file(file).unwrap());
        assert!(matches!(Store::open(dir.path(), &OPTIONS), Err(Error::Damaged(_))), "{size}");
        assert!(has_lost_writes(&set_aside_and_restore(dir)));
    }
}

#[test]
fn a_log_whose_last_segment_is_cut_short_is_damage() {
    // The first segment of a run is begun without preparation, and the later ones are not.
    for frames in [20, 200] {
        // The file may end in the middle of a frame, or exactly between two.
        for is_between in [false, true] {
            let disk = in_good_standing(TempDir::new().unwrap());
            let entries = Vec::from_iter((1..=frames).map(|user| delivery(user, 1, 600)));
            for (user, entry) in (1..).zip(&entries) {
                disk.write(1 + user as u64, vote_for(user, 1, entry));
            }
            let dir = disk.close();
            let (at, segment) = find_in_the_log(dir.path(), &entries[entries.len() - 3]);
            let length = if is_between { at - at % 4096 } else { at };
            fs::File::options().write(true).open(segment).unwrap().set_len(length).unwrap();
            assert!(matches!(Store::open(dir.path(), &OPTIONS), Err(Error::Damaged(_))), "{frames}");
            assert!(has_lost_writes(&set_aside_and_restore(dir)));
        }
    }
}

#[test]
fn a_store_says_at_once_which_groups_it_lacks_and_so_does_one_that_is_restored() {
    let disk = in_good_standing(TempDir::new().unwrap());
    let decided = Some(Landmark { head: head(3), hash: 7 });
    let state =
        |user, decided| Record::AcceptorState(group(user), AcceptorState { decided, ..Default::default() });
    disk.write(2, vec![state(1, decided), state(2, decided)]);
    let disk = disk.reopen();
    assert_eq!(disk.saved.left_behind.len(), 2);
    disk.write(3, vec![state(2, None)]);
    let disk = disk.reopen().reopen();
    assert_eq!(disk.saved.left_behind, [group(1)]);
    assert_eq!(set_aside_and_restore(disk.close()).saved.left_behind, [group(1)]);
}

/// Bug 1030. A replica that has missed the operator's order keeps its copy aside only if it is told of the choice.
#[test]
fn restored_rows_still_go_back_to_an_operators_choice() {
    let disk = in_good_standing(TempDir::new().unwrap());
    disk.apply(1, delivery(1, 1, 10));
    let choice = Choice::of(Slot(1), Digest([7; 8]));
    disk.write(2, vec![Record::AcceptorState(group(1), AcceptorState { choice, ..Default::default() })]);
    let restored = set_aside_and_restore(disk.close());
    assert_eq!(restored.store.load(group(1)).unwrap().acceptor.choice, choice);
}

/// Each trial flips one bit anywhere in one of the store's tables.
#[test]
fn whichever_table_has_a_bad_bit_a_restore_gives_no_wrong_rows_and_keeps_quiet_about_no_loss() {
    let disk = in_good_standing(TempDir::new().unwrap());
    for message in 1..=3 {
        for user in 1..=60 {
            disk.apply(user, delivery(user, message, [10, 900, LARGE][user as usize % 3]));
        }
        if message < 3 {
            disk.store.checkpoint().unwrap();
        }
    }
    let held = Vec::from_iter((1..=60).map(|user| disk.checksum(user)));
    let (original, mut random) = (disk.close(), fastrand::Rng::with_seed(431));
    for family in ["groups", "records", "rows"].into_iter().cycle().take(12) {
        let dir = TempDir::new().unwrap();
        fs::create_dir(dir.path().join("state")).unwrap();
        for file in fs::read_dir(original.path().join("state")).unwrap().map(Result::unwrap) {
            fs::copy(file.path(), dir.path().join("state").join(file.file_name())).unwrap();
        }
        let table = random.choice(tables_of(dir.path(), family)).unwrap();
        let at = random.u64(..table.metadata().unwrap().len());
        flip(&table, at);
        let kept = set_aside(dir.path()).unwrap();
        let restored = restore(dir.path(), &kept, &OPTIONS).unwrap();
        let disk = Fixture::open(dir);
        for (user, held) in (1..).zip(&held) {
            match disk.store.view(group(user), Reach::Sweep).and_then(|view| view.checksum()) {
                Ok(found) if found == *held => {}
                Err(Error::GroupDamaged(_)) if family != "groups" => {}
                found => panic!("{family}, byte {at}, user {user}: {found:?} after {restored:?}"),
            }
        }
    }
}
