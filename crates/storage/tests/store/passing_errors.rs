//! Errors of the disk that harm no byte which is needed cost nothing for good.

use std::fs;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::SeqCst};
use std::sync::{Arc, Mutex, OnceLock};
use std::time::{Duration, Instant};

use quorate_protocol::{Disk, Seq, Slot};
use quorate_storage::{Error, Store};

use crate::bad_blocks::{LARGE, OFTEN, Pair, SMALL, length};
use crate::failing_disk::{Call, Fault, UNOPENABLE, UNREACHABLE};
use crate::fixture::{
    CRAMPED, Fixture, OPTIONS, deletion, delivery, eventually, files, group, tables_of, written_length,
};

fn await_mending(pair: &Pair) {
    eventually("no group is damaged", || pair.refused().is_empty() && pair.damaged().is_empty());
}

#[test]
fn a_group_that_can_be_read_again_makes_up_for_the_entries_that_it_passed_over() {
    for (is_record, restarts) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut fault = None;
        let mut pair = Pair::with_messages(2, LARGE).restart_after(|dir| {
            let file = if is_record { tables_of(dir, "records") } else { files(dir, "blob") }.pop().unwrap();
            // Only reads that end within the data fail, so the store opens.
            let data = 100..length(&file) * 2 / 3;
            let fails = move |_: &_, call: &_| matches!(call, Call::Read(bytes) if data.contains(&bytes.end));
            fault = Some(Fault::new(&file, fails));
        });
        let user = pair.refused()[0];
        for entry in [delivery(user, 1, 10), deletion(user, 2), delivery(user, 3, LARGE)] {
            pair.apply(user, entry);
        }
        assert!(pair.damaged().contains(&group(user)));
        if restarts {
            pair = pair.restart();
        }
        drop(fault);
        await_mending(&pair);

        pair.apply(user, delivery(user, 4, 10));
        for slot in (1..=6).map(Slot) {
            let [own, peer] =
                [&pair.own, &pair.peer].map(|disk| disk.store.digest(group(user), slot).unwrap());
            assert!(own == peer || (own.is_none() && slot < Slot(5)), "{slot:?}");
        }
        // The replay finds the mark again, and passes over the last entry too.
        await_mending(&pair.restart());
    }
}

/// Mending is not logged, so until the next checkpoint a crash needs the same entries again.
#[test]
fn a_group_that_has_been_mended_is_mended_again_after_a_crash_however_full_the_log_is() {
    let (disk, peer) = (Fixture::open_with(Fixture::new().close(), &CRAMPED), Fixture::new());
    let apply = |disk: &Fixture, message, size| {
        let entry = delivery(1, message, size);
        peer.apply(1, entry.clone());
        disk.apply(1, entry);
    };
    apply(&disk, 100, LARGE);
    disk.store.checkpoint().unwrap();
    let dir = disk.close();
    let blobs = files(dir.path(), "blob").remove(0);
    let fault = Fault::bad_sector(&blobs, LARGE as u64 / 2);
    let disk = Fixture::open_with(dir, &CRAMPED);
    let is_damaged = |disk: &Fixture| disk.store.damaged_groups(Default::default()).contains(&group(1));
    assert!(disk.view(1).checksum().is_err());
    eventually("the group is marked", || is_damaged(&disk));
    for message in 1..=20 {
        apply(&disk, message, 10);
        (1..=10).for_each(|_| disk.apply(2, delivery(2, 1, 20_000)));
    }
    disk.store.checkpoint().unwrap();
    drop(fault);
    eventually("the group is mended", || !is_damaged(&disk));
    // The log is trimmed about once a second while the store is in use.
    for seq in 1..=8 {
        disk.write(seq, Vec::new());
        std::thread::sleep(Duration::from_millis(500));
    }

    let disk = Fixture::open_with(disk.close(), &CRAMPED);
    assert!(!is_damaged(&disk) || disk.store.entry(group(1), Slot(2)).unwrap().is_some());
    eventually("the group is mended again", || !is_damaged(&disk));
    assert_eq!(disk.checksum(1), peer.checksum(1));
    disk.store.checkpoint().unwrap();
    eventually("its entries are no longer spared", || {
        disk.apply(2, delivery(2, 1, 20_000));
        disk.store.entry(group(1), Slot(2)).unwrap().is_none()
    });
}

#[test]
fn a_block_that_the_disk_fails_to_read_is_kept_until_its_groups_have_been_repaired() {
    for passes in [true, false] {
        let (mut table, mut fault) = Default::default();
        let pair = Pair::with_messages(8, SMALL).restart_after(|dir| {
            table = tables_of(dir, "rows").pop().unwrap();
            fault = Some(Fault::bad_sector(&table, length(&table) / 4));
        });
        pair.own.store.scrub_every(OFTEN);
        eventually("the block's groups are marked", || !pair.damaged().is_empty());
        std::thread::sleep(Duration::from_secs(2));
        assert!(table.exists());
        if passes {
            drop(fault);
            await_mending(&pair);
        } else {
            pair.repair_until(|| !table.exists());
        }
    }
}

#[test]
fn a_disk_that_fails_all_reads_for_a_while_keeps_its_store() {
    let pair = Pair::with_messages(8, SMALL).restart();
    let failures = Arc::new(AtomicU32::new(0));
    let counted = failures.clone();
    let fault = Fault::new(pair.own.path(), move |path, call| {
        let fails = matches!(call, Call::Read(_)) && path.extension().is_some_and(|it| it == "sst");
        let has_promises =
            || fs::read(path).is_ok_and(|bytes| bytes.windows(10).any(|it| it == b"namegroups"));
        counted.fetch_add((fails && has_promises()).into(), SeqCst);
        fails
    });
    pair.own.store.scrub_every(OFTEN);
    eventually("the promises have failed again and again", || {
        assert!(!matches!(pair.own.store.check_writable(), Err(Error::Damaged(_))));
        failures.load(SeqCst) > 40 || pair.own.store.check_writable().is_err()
    });
    drop(fault);
    await_mending(&pair.restart());
}

#[test]
fn a_bad_sector_beyond_the_end_of_the_log_costs_nothing_and_one_within_it_is_never_taken_for_its_end() {
    let disk = Fixture::new();
    disk.write(1, Vec::new());
    disk.write(2, Vec::new());
    let dir = disk.close();
    let segment = files(dir.path(), "log").remove(0);
    let end = written_length(&segment, &fs::read(&segment).unwrap()) as u64;
    let fault = Fault::bad_sector(&segment, end - 1);
    assert!(Store::open(dir.path(), &OPTIONS).is_err());
    drop(fault);
    let _fault = Fault::bad_sector(&segment, end + (32 << 10));
    assert_eq!(Fixture::open(dir).saved.stamp.seq, Seq(2));
}

/// Bug 843. With the rest that follows it, each reading of this log takes a second, and a step is due four times as often.
#[test]
fn a_log_that_is_slow_to_read_leaves_half_of_the_scrubbers_time_to_the_files() {
    const READING: Duration = Duration::from_millis(250);
    let pair = Pair::with_messages(1, SMALL);
    pair.own.write(1, Vec::new());
    let (first_read, readings) = (OnceLock::new(), Arc::new(Mutex::new(Vec::new())));
    let noted = readings.clone();
    let _fault = Fault::new(pair.own.path(), move |path, call| {
        if let Call::Read(bytes) = call
            && path.extension() == Some("log".as_ref())
            && first_read.get_or_init(|| bytes.clone()) == bytes
        {
            noted.lock().unwrap().push(Instant::now());
            std::thread::sleep(READING);
        }
        false
    });
    pair.own.store.scrub_every(OFTEN);
    eventually("the log has been read three times", || readings.lock().unwrap().len() >= 3);
    let readings = readings.lock().unwrap().clone();
    let pauses = Vec::from_iter(readings.windows(2).map(|two| two[1] - two[0]));
    assert!(pauses.iter().all(|&pause| pause >= 8 * READING), "{pauses:?}");
}

/// RocksDB protects the new tables of only the first of several manifests in a row that it fails to install.
#[test]
fn failed_syncs_of_the_folder_delete_no_table_that_is_needed() {
    for _ in 0..6 {
        let disk = Fixture::new();
        let (current, has_begun) = (Mutex::new(Vec::new()), AtomicBool::new(false));
        let fault = Fault::new(disk.path(), move |path, call| {
            let Some(named) =
                matches!(call, Call::Sync).then(|| fs::read(path.join("CURRENT")).ok()).flatten()
            else {
                return false;
            };
            let follows_rename = std::mem::replace(&mut *current.lock().unwrap(), named.clone()) != named;
            let is_compacting = fs::read("/proc/thread-self/comm").unwrap().starts_with(b"rocksdb:low");
            let fails = follows_rename && (has_begun.fetch_or(is_compacting, SeqCst) || is_compacting);
            // Meanwhile a checkpoint lines up behind the compaction.
            std::thread::sleep(Duration::from_millis(if fails { 300 } else { 0 }));
            fails
        });
        let mut messages = 0;
        eventually("a checkpoint has failed", || {
            messages += 1;
            let (entry, head) = (delivery(1, messages, LARGE), crate::fixture::head(messages as u64));
            disk.store.apply(group(1), &[entry], head).and_then(|_| disk.store.checkpoint()).is_err()
        });
        let dir = disk.close();
        drop(fault);
        assert!(Fixture::open(dir).checksum(1).applied.0 + 1 >= messages as u64);
    }
}

/// The disk comes back just as it is asked whether it answers at all, and the promises follow at once or a moment later.
#[test]
fn an_outage_that_ends_while_it_is_looked_into_keeps_its_store() {
    for lag in [0, 300].map(Duration::from_millis) {
        let pair = Pair::with_messages(1, SMALL);
        let promises = Vec::from_iter(
            tables_of(pair.own.path(), "groups").iter().map(|table| table.canonicalize().unwrap()),
        );
        let (first_probe, ended) = (OnceLock::new(), Arc::new(OnceLock::<Instant>::new()));
        let (end, tables) = (ended.clone(), promises.clone());
        // Other reads are spared, so that every probe is on behalf of the promises.
        let fault = Fault::new(pair.own.path(), move |path, call| match call {
            Call::Read(bytes) if *bytes == (0..1) => {
                if first_probe.get_or_init(Instant::now).elapsed() > Duration::from_millis(900) {
                    end.get_or_init(Instant::now);
                }
                end.get().is_none()
            }
            Call::Read(_) => {
                tables.iter().any(|table| table == path) && end.get().is_none_or(|end| end.elapsed() < lag)
            }
            Call::ReadOn | Call::Sync => false,
        });
        pair.own.store.scrub_every(OFTEN);
        eventually("the promises have been written anew", || {
            pair.own.store.check_writable().unwrap();
            ended.get().is_some() && promises.iter().any(|table| !table.exists())
        });
        drop(fault);
        await_mending(&pair.restart());
    }
}

#[test]
fn a_sector_among_the_promises_that_stays_unreadable_counts_as_a_lost_disk() {
    let pair = Pair::with_messages(1, SMALL);
    let _fault = Fault::bad_sector(&tables_of(pair.own.path(), "groups")[0], 100);
    pair.own.store.scrub_every(OFTEN);
    eventually("the store has stopped", || matches!(pair.own.store.sync(), Err(Error::Damaged(_))));
}

/// Bug 751. A bad cable fails most reads, but no place fails for good.
#[test]
fn a_disk_that_fails_some_of_its_reads_for_a_while_keeps_its_store() {
    let pair = Pair::with_messages(1, SMALL);
    let attempts = AtomicU32::new(1);
    let fault = Fault::new(&tables_of(pair.own.path(), "groups")[0], move |_, call| {
        matches!(call, Call::Read(bytes) if bytes.contains(&100))
            && !attempts.fetch_add(1, SeqCst).is_multiple_of(40)
    });
    pair.own.store.scrub_every(OFTEN);
    std::thread::sleep(Duration::from_secs(5));
    let state = pair.own.store.check_writable();
    assert!(!matches!(state, Err(Error::Damaged(_))), "{state:?}");
    drop(fault);
    await_mending(&pair.restart());
}

/// Bug 751. The same at a start, which still tells a bad sector from it.
#[test]
fn a_start_takes_only_a_place_that_always_fails_for_damage() {
    let dir = Pair::with_messages(8, SMALL).restart().own.close();
    let table = tables_of(dir.path(), "groups").remove(0);
    let reads = AtomicU32::new(1);
    let fault = Fault::new(&table, move |_, _| !reads.fetch_add(1, SeqCst).is_multiple_of(5));
    for _ in 0..6 {
        let failure = Store::open(dir.path(), &OPTIONS).err();
        assert!(!matches!(failure, Some(Error::Damaged(_))), "{failure:?}");
    }
    drop(fault);
    let _fault = Fault::bad_sector(&table, length(&table) - 1);
    assert!(matches!(Store::open(dir.path(), &OPTIONS), Err(Error::Damaged(_))));
}

/// Bug 713.
#[test]
fn a_table_that_can_never_be_opened_counts_as_damage() {
    let dir = Pair::with_messages(8, SMALL).restart().own.close();
    let table = tables_of(dir.path(), "groups").remove(0);
    UNOPENABLE.write().unwrap().push(table);
    let failure = Store::open(dir.path(), &OPTIONS).err();
    assert!(matches!(failure, Some(Error::Damaged(_))), "{failure:?}");
}

/// Bug 852. RocksDB names the file in another way when it cannot tell whether that exists.
#[test]
fn a_file_that_can_never_be_looked_up_counts_as_damage() {
    let dir = Pair::with_messages(8, SMALL).restart().own.close();
    let file = dir.path().join("state/IDENTITY");
    UNOPENABLE.write().unwrap().push(file.clone());
    UNREACHABLE.write().unwrap().push(file);
    let failure = Store::open(dir.path(), &OPTIONS).err();
    assert!(matches!(failure, Some(Error::Damaged(_))), "{failure:?}");
}

/// Bug 714. Each failure in the table takes a timeout. The other tables share the cable, so they fail now and then too.
#[test]
fn a_disk_whose_passing_failures_are_slow_keeps_its_store() {
    let dir = Pair::with_messages(8, SMALL).restart().own.close();
    let table = tables_of(dir.path(), "groups").remove(0).canonicalize().unwrap();
    let (failures, other_reads) = (Arc::new(AtomicU32::new(0)), AtomicU32::new(1));
    let counted = failures.clone();
    let _slow = Fault::new(&table, move |_, call| {
        let fails = matches!(call, Call::Read(bytes) if bytes.end > 1);
        counted.fetch_add(fails.into(), SeqCst);
        std::thread::sleep(Duration::from_millis(if fails { 700 } else { 0 }));
        fails
    });
    let cable = Fault::new(dir.path(), move |path, _| {
        let is_probed = path.extension().is_some_and(|it| it == "sst") && failures.load(SeqCst) > 1;
        is_probed && other_reads.fetch_add(1, SeqCst).is_multiple_of(10)
    });
    let failure = Store::open(dir.path(), &OPTIONS).err();
    assert!(matches!(failure, Some(Error::Io(_))), "{failure:?}");

    // On a disk that is otherwise sound, the same failures are a bad sector.
    drop(cable);
    assert!(matches!(Store::open(dir.path(), &OPTIONS), Err(Error::Damaged(_))));
}

#[test]
fn a_checkpoint_whose_table_does_not_read_back_stops_the_store_and_loses_nothing() {
    let pair = Pair::new();
    for (user, message) in (1..=3).flat_map(|user| (1..=20).map(move |message| (user, message))) {
        pair.apply(user, delivery(user, message, SMALL));
    }
    pair.own.store.sync().unwrap();
    let (dir, is_spoiled) = (pair.own.path().canonicalize().unwrap(), AtomicBool::new(false));
    let fault = Fault::new(&dir, move |path, call| {
        let is_read_back = matches!(call, Call::Read(_)) && path.extension().is_some_and(|it| it == "sst");
        if is_read_back && length(path) > 8192 && !is_spoiled.swap(true, SeqCst) {
            crate::bad_blocks::flip(path, 10);
        }
        false
    });
    let failure = pair.own.store.checkpoint().unwrap_err();
    assert!(matches!(&failure, Error::Io(why) if why.contains("checksum mismatch")), "{failure}");
    assert!(pair.own.store.check_writable().is_err());
    drop(fault);
    let pair = pair.restart();
    assert!(pair.refused().is_empty() && pair.damaged().is_empty());
}
