//! The vote log and the checkpoints: what is written where, and what stays bounded.

use std::fs;
use std::os::unix::fs::MetadataExt;

use quorate_protocol::{Disk, Record, Slot, Stop};
use quorate_storage::Options;
use tempfile::TempDir;

use crate::fixture::{CRAMPED, Fixture, OPTIONS, delivery, eventually, files, group, has_message, vote_for};
use crate::history::{folder_with, read_files};

fn cramped() -> Fixture {
    Fixture::open_with(folder_with(&Default::default()), &CRAMPED)
}

/// Logs some megabytes in other groups, which is many times what a cramped store keeps.
fn churn(disk: &Fixture) {
    for message in 1..=300 {
        disk.apply(100 + message % 7, delivery(100 + message % 7, message % 5 + 1, 10_000));
        disk.write(message as u64, Vec::new());
    }
}

#[test]
fn an_entry_is_logged_once_whether_its_vote_comes_before_or_after_it_is_applied() {
    let (disk, entries) = (Fixture::new(), [1, 2].map(|message| delivery(1, message, 5000)));
    disk.write(1, vote_for(1, 1, &entries[0]));
    entries.iter().for_each(|entry| disk.apply(1, entry.clone()));
    disk.write(2, vote_for(1, 2, &entries[1]));

    let log: Vec<u8> =
        files(disk.path(), "log").into_iter().flat_map(|file| fs::read(file).unwrap()).collect();
    let disk = disk.reopen();
    for (entry, slot) in entries.iter().zip(1..) {
        let body = &entry.txns[0].body[..];
        assert_eq!(log.windows(body.len()).filter(|window| *window == body).count(), 1);
        assert_eq!(disk.store.entry(group(1), Slot(slot)).unwrap().as_ref(), Some(entry));
    }
    assert_eq!(disk.saved.unsettled, []);
}

#[test]
fn the_chosen_entry_is_replayed_and_served_although_the_vote_was_for_another() {
    for takes_checkpoint in [false, true] {
        let (disk, loser, chosen) = (Fixture::new(), delivery(1, 1, 10), delivery(1, 2, 10));
        disk.write(1, vote_for(1, 1, &loser));
        if takes_checkpoint {
            disk.store.checkpoint().unwrap();
        }
        disk.apply(1, chosen.clone());
        let disk = disk.reopen();
        assert_eq!([1, 2].map(|message| has_message(&disk.view(1), 1, message)), [Ok(false), Ok(true)]);
        assert_eq!(disk.store.entry(group(1), Slot(1)).unwrap(), Some(chosen));
    }
}

#[test]
fn an_undecided_vote_outlives_its_segment_and_can_still_be_applied_and_replayed() {
    let (disk, entries) = (cramped(), [1, 2].map(|user| delivery(user, 1, 3000)));
    disk.write(1, [vote_for(1, 1, &entries[0]), vote_for(2, 1, &entries[1])].concat());
    let first = files(disk.path(), "log").remove(0);
    churn(&disk);
    eventually("the vote's segment is gone", || !first.exists() && !first.with_extension("old").exists());
    disk.apply(1, entries[0].clone());

    let disk = disk.reopen();
    assert_eq!(has_message(&disk.view(1), 1, 1), Ok(true));
    assert_eq!(disk.saved.unsettled, [(group(2), Slot(1))]);
    assert_eq!(disk.store.load(group(2)).unwrap().votes[0].entry, entries[1]);
}

#[test]
fn the_log_stays_within_its_limit_and_reuses_its_files() {
    let disk = cramped();
    churn(&disk);
    // The files are held open, so that no new one can get the number of a deleted one.
    let mut held = std::collections::BTreeMap::new();
    let mut is_reused = false;
    eventually("an old segment is in use again", || {
        let old = files(disk.path(), "old").into_iter().filter_map(|path| fs::File::open(path).ok());
        held.extend(old.map(|file| (file.metadata().unwrap().ino(), file)));
        disk.apply(1, delivery(1, 1, 4000));
        disk.write(1, Vec::new());
        let inodes =
            files(disk.path(), "log").into_iter().filter_map(|path| Some(path.metadata().ok()?.ino()));
        let inodes = Vec::from_iter(inodes);
        is_reused |= inodes.iter().any(|inode| held.contains_key(inode));
        is_reused
    });
    eventually("the log is short", || disk.store.sizes().log < 1 << 20);
}

#[test]
fn the_log_keeps_what_a_peer_needs_after_a_large_state() {
    let disk = cramped();
    (1..=4).for_each(|message| disk.apply(1, delivery(1, message, 500_000)));
    assert!(disk.store.export(group(1), None).unwrap().unwrap().next.is_some());
    let later = delivery(1, 5, 10);
    disk.apply(1, later.clone());
    churn(&disk);
    std::thread::sleep(std::time::Duration::from_millis(1500));
    assert_eq!(disk.store.entry(group(1), Slot(5)).unwrap(), Some(later));
}

#[test]
fn a_small_store_stays_small_however_often_it_is_opened() {
    let mut disk = Fixture::open_with(TempDir::new().unwrap(), &Options { cache_bytes: 1 << 30, ..OPTIONS });
    for message in 1..=10 {
        disk.apply(1, delivery(1, message, 100));
        disk = disk.reopen();
    }
    assert!(disk.store.folder_bytes() < 512 << 10, "{}", disk.store.folder_bytes());
}

/// Writers are far quicker than checkpoints, which have to sync several files each.
#[test]
fn changes_in_memory_stay_bounded_when_checkpoints_fall_behind() {
    let disk = Fixture::open_with(TempDir::new().unwrap(), &CRAMPED);
    let mut most = 0;
    for message in 1..=500 {
        disk.apply(1, delivery(1, message, 20_000));
        most = most.max(disk.store.sizes().changes);
    }
    assert!(most < 1 << 20, "{most} of 10 MB were in memory at once");
}

#[test]
fn views_that_keep_much_memory_alive_are_told_to_go_and_small_ones_are_not() {
    let disk = Fixture::open_with(folder_with(&Default::default()), &OPTIONS);
    disk.apply(2, delivery(2, 1, 2000));
    let small = disk.view(2);
    let pin = |message: i64| {
        disk.apply(1, delivery(1, message % 3 + 1, 900_000));
        disk.view(1)
    };
    let mut large = Vec::from_iter((0..200).map(pin));
    disk.store.checkpoint().unwrap();
    assert!(disk.store.sizes().changes > 150 << 20 && !small.is_burden());

    large.retain(|view| !view.is_burden());
    eventually("the memory is free", || disk.store.sizes().changes <= 128 << 20);
    assert!(!large.is_empty() && has_message(&large[0], 1, 1) == Ok(true));
}

#[test]
fn a_stopped_group_is_kept_aside_before_its_shard_is_gone_even_across_a_crash() {
    let disk = Fixture::new();
    disk.apply(1, delivery(1, 1, 5000));
    disk.write(1, vec![Record::Stop(group(1), Some(Stop::Outvoted(Slot(1), Default::default())))]);
    let before = read_files(disk.path());
    disk.write(2, vec![Record::Forget(group(1).shard(OPTIONS.shards))]);
    let kept = |disk: &Fixture| fs::read_dir(disk.path().join("diverged")).map_or(0, Iterator::count);
    eventually("the group is kept aside", || kept(&disk) == 1);

    // This is the folder as it would be if the node had died before the checkpoint.
    let (after, mut crashed) = (read_files(disk.close().path()), before);
    for (path, bytes) in crashed.iter_mut().filter(|(path, _)| path.to_string_lossy().contains("votes-")) {
        *bytes = after.get(path).unwrap_or(bytes).clone();
    }
    let disk = Fixture::open(folder_with(&crashed));
    assert_eq!((kept(&disk), disk.saved.stopped.len(), disk.checksum(1).applied), (1, 0, Slot(0)));
}

#[test]
fn the_garbage_in_blob_files_is_left_out_of_the_live_data_only_once() {
    // A store that has few values collects their garbage at once, and this one has too many for that.
    let disk = Fixture::new();
    for message in (1..=300).chain((1..=300).step_by(4)) {
        disk.apply(1, delivery(1, message, 20_000));
    }
    eventually("the garbage has been found", || {
        disk.apply(1, delivery(1, 1, 20_000));
        disk.store.checkpoint().unwrap();
        let sizes = disk.store.sizes();
        assert!(sizes.live >= 299 * 20_000, "{sizes:?}");
        sizes.live < 320 * 20_000
    });
}

#[test]
fn the_limit_of_pushed_floors_outlasts_a_crash_and_a_checkpoint() {
    let disk = Fixture::new();
    assert_eq!(disk.saved.floor_limit, 0);
    disk.write(1, vec![Record::FloorLimit(7)]);
    let crashed = Fixture::open(folder_with(&read_files(disk.path())));
    assert_eq!(crashed.saved.floor_limit, 7);
    let disk = crashed.reopen();
    disk.write(2, Vec::new());
    assert_eq!(disk.reopen().saved.floor_limit, 7);
}
