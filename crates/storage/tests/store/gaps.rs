//! A gap in what was synced is never taken for a shorter history, and a crash is never taken for damage.
//!
//! These tests spoil whatever files they find, so they hold for any format.

use std::fs;
use std::ops::Range;
use std::path::Path;

use quorate_protocol::Seq;
use quorate_storage::{Error, Options, Store};

use crate::fixture::{Fixture, OPTIONS, delivery, written_length};
use crate::history::{Files, History, USERS, contents, folder_with, read_files};

const SECTOR: usize = 512;
/// Files up to this size, which include those that list the others, are cut at every byte.
const SMALL: usize = 4096;

/// Puts `spoiled` in place of a file. Returns how many steps the store has lost, unless it reports damage.
fn steps_lost(history: &History, path: &Path, spoiled: Option<Vec<u8>>, way: &str) -> Option<usize> {
    let (mut files, what) = (history.files(), format!("{}, {way}", path.display()));
    files.remove(path);
    files.extend(spoiled.map(|bytes| (path.to_owned(), bytes)));
    match history.steps_lost(folder_with(&files).path(), &what) {
        Ok(steps) => Some(steps),
        Err(Error::Damaged(_) | Error::GroupDamaged(_)) => None,
        Err(other) => panic!("{what}: {other}"),
    }
}

/// The files that the store cannot do without.
fn needed(history: &History) -> Files {
    let is_needed = |path: &Path| steps_lost(history, path, None, "missing") != Some(0);
    let needed: Files = history.files().into_iter().filter(|(path, _)| is_needed(path)).collect();
    assert!(needed.len() >= 3);
    needed
}

fn spread(length: usize, most: usize) -> impl Iterator<Item = usize> {
    (0..length).step_by(length.div_ceil(most).max(1))
}

#[test]
fn a_file_that_is_cut_anywhere_gives_damage_or_an_earlier_moment() {
    for runs in [1, 3] {
        let history = History::of(runs, 8);
        for (path, bytes) in needed(&history) {
            // A table's index is at its end, so one cut of it is like another.
            let is_table = path.extension().is_some_and(|kind| kind == "sst");
            let (written, is_log) = (written_length(&path, &bytes), path.extension() == Some("log".as_ref()));
            let cuts = if written <= SMALL && !is_table { SMALL } else { 12 };
            for length in spread(written, cuts) {
                let lost =
                    steps_lost(&history, &path, Some(bytes[..length].to_vec()), &format!("cut to {length}"));
                // No crash shortens a segment of the vote log.
                assert!(!is_log || lost.is_none(), "{} cut to {length} passed for whole", path.display());
            }
        }
    }
}

/// A power cut or a full disk may leave a new segment with its name, and without its length.
#[test]
fn a_segment_that_was_never_finished_or_has_lost_only_unused_room_is_no_damage() {
    let history = History::of(2, 8);
    let is_log = |path: &Path| path.extension() == Some("log".as_ref());
    let (last, _) = history.files().into_iter().rfind(|(path, _)| is_log(path)).unwrap();
    let end: u64 = last.file_stem().unwrap().to_str().unwrap().rsplit('-').next().unwrap().parse().unwrap();
    // A running store continues the last segment, and a start leaves a block free.
    for (start, length) in [(end, 0), (end, 100), (end + 4096, 0), (end + 4096, 4096)] {
        let next = last.with_file_name(format!("votes-{start:018}-{:018}.log", start + (64 << 10)));
        assert_eq!(steps_lost(&history, &next, Some(vec![0; length]), "unfinished"), Some(0));
    }
    let (path, bytes) = needed(&history).into_iter().find(|(path, _)| is_log(path)).unwrap();
    let shortened = bytes[..written_length(&path, &bytes) + 4096].to_vec();
    assert_eq!(steps_lost(&history, &path, Some(shortened), "without its unused room"), Some(0));
}

/// Only the last step may go unnoticed, because damage to that looks just like a torn write.
#[test]
fn a_hole_or_a_flipped_bit_is_damage_and_never_a_shorter_history() {
    let history = History::of(2, 12);
    for (path, bytes) in needed(&history) {
        let written = written_length(&path, &bytes);
        for at in spread(written, if written > SMALL { 50 } else { 6 }) {
            let (mut flipped, mut holed) = (bytes.clone(), bytes.clone());
            flipped[at] ^= 1 << (at % 8);
            holed.chunks_mut(SECTOR).nth(at / SECTOR).unwrap().fill(0);
            // A sector can hold the end of one step and the beginning of the next.
            for (spoiled, way, allowed) in [(flipped, "a flip", 1), (holed, "a hole", 2)] {
                let lost = steps_lost(&history, &path, Some(spoiled), &format!("{way} at {at}"));
                assert!(lost <= Some(allowed), "{way} at {at} of {} hid {lost:?} steps", path.display());
            }
        }
    }
}

#[test]
fn an_older_file_in_the_place_of_a_newer_gives_damage_or_an_earlier_moment() {
    let history = History::of(3, 8);
    let kind = |path: &Path| {
        let name = path.file_name().unwrap().to_string_lossy().into_owned();
        path.extension().map_or_else(|| name.replace(char::is_numeric, ""), |it| it.display().to_string())
    };
    for path in needed(&history).keys() {
        for (older, bytes) in history.runs[..2].iter().flatten().filter(|(it, _)| kind(it) == kind(path)) {
            steps_lost(&history, path, Some(bytes.clone()), &format!("replaced by {}", older.display()));
        }
    }
}

/// As when a backup is unpacked over the folder without emptying it.
#[test]
fn an_older_store_on_top_of_a_newer_is_damage() {
    let history = History::of(2, 8);
    let mut files = history.files();
    files.extend(history.runs[0].clone());
    let opened = history.steps_lost(folder_with(&files).path(), "mixed");
    assert!(matches!(opened, Err(Error::Damaged(_))), "{opened:?}");
}

/// RocksDB loops for ever on some types of record, before it has verified their checksums.
#[test]
fn a_record_of_any_type_in_the_manifest_is_damage_and_never_a_hang() {
    let history = History::of(2, 4);
    let is_manifest = |path: &Path| path.to_string_lossy().contains("MANIFEST");
    let (path, bytes) = needed(&history).into_iter().find(|(path, _)| is_manifest(path)).unwrap();
    let second_type = 7 + usize::from(u16::from_le_bytes([bytes[4], bytes[5]])) + 6;
    for kind in (0..16).chain([129, 130, 131, 255]).filter(|&kind| kind != bytes[second_type]) {
        let mut files = history.files();
        files.get_mut(&path).unwrap()[second_type] = kind;
        let dir = folder_with(&files);
        assert!(matches!(Store::open(dir.path(), &OPTIONS), Err(Error::Damaged(_))), "type {kind}");
        let kept = quorate_storage::set_aside(dir.path()).unwrap();
        let _may_fail = quorate_storage::restore(dir.path(), &kept, &OPTIONS);
    }
}

#[test]
fn a_missing_column_family_is_damage() {
    let dir = folder_with(&History::of(2, 4).files());
    let (state, options) = (dir.path().join("state"), rocksdb::Options::default());
    let families = rocksdb::DB::list_cf(&options, &state).unwrap();
    rocksdb::DB::open_cf(&options, &state, families).unwrap().drop_cf("records").unwrap();
    assert!(matches!(Store::open(dir.path(), &OPTIONS), Err(Error::Damaged(_))));
}

/// Reading the first page of a process's own memory fails with `EIO`, as a bad sector does.
#[test]
fn a_file_that_cannot_be_read_is_damage() {
    let history = History::of(2, 4);
    for path in needed(&history).keys() {
        let dir = folder_with(&history.files());
        fs::remove_file(dir.path().join(path)).unwrap();
        std::os::unix::fs::symlink("/proc/self/mem", dir.path().join(path)).unwrap();
        let opened = history.steps_lost(dir.path(), "unreadable");
        assert!(
            matches!(opened, Err(Error::Damaged(_) | Error::GroupDamaged(_))),
            "{}: {opened:?}",
            path.display()
        );
    }
}

/// What a sync writes may reach the disk in part, and in any order, if the power fails before it has returned.
#[test]
fn a_power_cut_that_tears_unsynced_writes_is_only_a_crash() {
    // With this much memory the store takes no checkpoint of its own accord.
    let roomy = Options { cache_bytes: 512 << 20, ..OPTIONS };
    let disk = Fixture::open_with(folder_with(&History::of(1, 8).files()), &roomy);
    disk.write(9, Vec::new());
    let (synced, before) = (read_files(disk.path()), contents(&disk.store).unwrap());
    // Nor does it sync this little before it is closed.
    for message in 1..=30 {
        disk.apply(
            USERS + message,
            delivery(USERS + message, 1, if message % 3 == 0 { 150_000 } else { 99 }),
        );
    }
    let written = read_files(disk.close().path());

    let mut random = fastrand::Rng::with_seed(1);
    for trial in 0..30 {
        let mut files = written.clone();
        for (path, bytes) in &mut files {
            let unsynced =
                synced.get(path).map_or(0, |old| written_length(path, old))..written_length(path, bytes);
            // Small changes are those of background work, which syncs what it writes.
            if unsynced.len() > 200_000 {
                tear(bytes, unsynced, trial, &mut random);
            }
        }
        assert!(files != written);
        let dir = folder_with(&files);
        for _ in 0..2 {
            let (store, saved) = Store::open(dir.path(), &OPTIONS).unwrap();
            assert!(saved[0].stamp.seq == Seq(9) && contents(&store).unwrap() == before, "trial {trial}");
        }
    }
}

fn tear(bytes: &mut [u8], unsynced: Range<usize>, trial: u32, random: &mut fastrand::Rng) {
    for _ in 0..=trial % 3 {
        let start = if trial.is_multiple_of(5) { unsynced.start } else { random.usize(unsynced.clone()) };
        let lost = &mut bytes[start..unsynced.end.min(start + 4096)];
        if trial.is_multiple_of(2) { lost.fill(0) } else { random.fill(lost) }
    }
    if trial.is_multiple_of(7) {
        // A segment's length is synced before it is written, so a write that is cut short leaves zeros.
        bytes[random.usize(unsynced)..].fill(0);
    }
}

/// RocksDB takes a torn append to its manifest for damage, so it must never make one.
#[test]
fn a_manifest_that_is_in_use_never_changes() {
    let disk = Fixture::new();
    let mut seen = Files::new();
    for message in 1.. {
        disk.apply(1, delivery(1, message, 200_000));
        let state = disk.path().join("state");
        let name = fs::read_to_string(state.join("CURRENT")).unwrap();
        let Ok(bytes) = fs::read(state.join(name.trim())) else { continue };
        assert!(*seen.entry(name.into()).or_insert(bytes.clone()) == bytes);
        if seen.len() > 5 {
            return;
        }
    }
}
