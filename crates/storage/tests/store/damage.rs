//! Damage is reported as such, and never turns into a wrong answer.

use std::fs;
use std::ops::ControlFlow;
use std::path::Path;

use quorate_protocol::{Disk, GroupId, Saved, Seq, Slot};
use quorate_storage::{Checksum, Error, Reach, Result, Store, set_aside};
use tempfile::TempDir;

use crate::fixture::{Fixture, OPTIONS, delivery, files, group, tables_of, written_length};

const USERS: i64 = 40;

/// Half of the users are in tables and blob files, and half only in the vote log.
fn filled() -> (TempDir, Vec<Checksum>) {
    filled_with_syncs(true)
}

/// Without a sync `after_each_user`, all of the log is written by its last sync.
fn filled_with_syncs(after_each_user: bool) -> (TempDir, Vec<Checksum>) {
    let mut disk = Fixture::new();
    for user in 1..=USERS {
        disk.apply(user, delivery(user, 1, 10));
        disk.apply(user, delivery(user, 2, 3000));
        if after_each_user {
            disk.write(1, Vec::new());
        }
        if user == USERS / 2 {
            disk = disk.reopen();
        }
    }
    disk.write(9, Vec::new());
    let checksums = (1..=USERS).map(|user| disk.checksum(user)).collect();
    (disk.close(), checksums)
}

fn read_all(dir: &Path) -> Result<(Saved, Vec<Checksum>)> {
    let (store, mut saved) = Store::open(dir, &OPTIONS)?;
    let checksums = (1..=USERS).map(|user| store.view(group(user), Reach::Sweep)?.checksum());
    Ok((saved.remove(0), checksums.collect::<Result<_>>()?))
}

fn flip(file: &Path, fraction: f64) {
    let mut bytes = fs::read(file).unwrap();
    let at = (written_length(file, &bytes) as f64 * fraction) as usize;
    bytes[at] ^= 0x10;
    fs::write(file, bytes).unwrap();
}

#[test]
fn rows_that_have_good_checksums_and_make_no_sense_cost_only_their_group() {
    let (peer, disk) = (Fixture::new(), Fixture::new());
    peer.apply(1, delivery(1, 1, 10));
    let page = peer.store.export(group(1), None).unwrap().unwrap();
    let spoil = |row: &[u8], value: &mut Vec<u8>| value.retain(|_| !quorate_entity::is_entity(row));
    disk.store.install(group(1), &quorate_storage::rewrite_page(&page, spoil).unwrap()).unwrap();

    let entry = delivery(1, 1, 20);
    [&peer, &disk].iter().for_each(|disk| disk.apply(1, entry.clone()));
    disk.apply(2, delivery(2, 1, 10));
    let disk = disk.reopen();
    assert_eq!(disk.saved.damaged, [group(1)]);
    disk.store.install(group(1), &peer.store.export(group(1), None).unwrap().unwrap()).unwrap();
    assert_eq!(disk.checksum(1), peer.checksum(1));
}

/// A torn log is what a crash leaves, too. Then the stamp is old, and the freshness counter notices.
#[test]
fn a_flipped_byte_is_damage_or_an_older_stamp_or_harmless() {
    for extension in ["log", "sst", "blob"] {
        let mut noticed = 0;
        for trial in 0..6 {
            let (dir, checksums) = filled();
            files(dir.path(), extension).iter().for_each(|file| flip(file, f64::from(trial) / 6.0 + 0.01));
            match read_all(dir.path()) {
                Err(Error::Damaged(_) | Error::GroupDamaged(_)) => noticed += 1,
                Err(other) => panic!("{extension}: {other}"),
                Ok((saved, found)) => assert!(found == checksums || saved.stamp.seq < Seq(9), "{extension}"),
            }
        }
        assert!(noticed > 0, "no flip in a .{extension} file was noticed");
    }
}

/// Damage to what the last sync wrote looks like a torn write, so it must at least cost the store its stamp.
#[test]
fn a_flipped_byte_in_the_last_sync_is_damage_or_an_older_stamp() {
    for trial in 0..6 {
        let (dir, _) = filled_with_syncs(false);
        files(dir.path(), "log").iter().for_each(|file| flip(file, f64::from(trial) / 6.0 + 0.01));
        match read_all(dir.path()) {
            Err(error) => assert!(matches!(error, Error::Damaged(_)), "{error}"),
            Ok((saved, _)) => assert!(saved.stamp.seq < Seq(9), "trial {trial}"),
        }
    }
}

#[test]
fn a_missing_file_is_damage() {
    for kind in ["log", "sst", "blob", "CURRENT"] {
        let (dir, _) = filled();
        let file = files(dir.path(), kind).pop().unwrap_or_else(|| dir.path().join("state").join(kind));
        fs::remove_file(file).unwrap();
        let read = read_all(dir.path());
        assert!(matches!(read, Err(Error::Damaged(_))), "{kind}: {:?}", read.map(|(saved, _)| saved));
    }
}

#[test]
fn damage_to_promises_that_a_read_found_is_remembered_until_the_store_is_set_aside() {
    let (dir, _) = filled();
    flip(&tables_of(dir.path(), "groups")[0], 0.01);
    let (store, _) = Store::open(dir.path(), &OPTIONS).unwrap();
    let scanned =
        store.scan(GroupId::default(), GroupId([u8::MAX; 16]), &mut |_, _, _| ControlFlow::Continue(()));
    assert!(matches!(scanned, Err(Error::Damaged(_))));
    drop(store);
    assert!(matches!(Store::open(dir.path(), &OPTIONS), Err(Error::Damaged(_))));

    set_aside(dir.path()).unwrap();
    assert_eq!(Fixture::open(dir).checksum(1).applied, Slot(0));
}

#[test]
fn ruined_old_segments_cost_only_their_entries() {
    let (dir, checksums) = filled();
    assert!(!files(dir.path(), "old").is_empty());
    files(dir.path(), "old").into_iter().for_each(|file| fs::write(file, "garbage").unwrap());
    let disk = Fixture::open(dir);
    assert_eq!(disk.store.entry(group(1), Slot(1)).unwrap(), None);
    assert_eq!(disk.checksum(1), checksums[0]);
}
