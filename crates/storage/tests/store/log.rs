//! The log of applied entries gives the right entry or none.

use std::fs;
use std::time::Duration;

use quorate_protocol::{Disk, Entry, Slot};

use crate::fixture::{CRAMPED, Fixture, deletion, delivery, eventually, files, group, head};

/// Applies entries to two users in turn, and returns the first user's.
fn fill(disk: &Fixture, count: usize) -> Vec<Entry> {
    let entries: Vec<_> = (0..count).map(|_| delivery(1, 1, 10)).collect();
    for entry in &entries {
        disk.apply(1, entry.clone());
        disk.apply(2, delivery(2, 1, 10));
    }
    entries
}

/// How many of the entries are found. None may be wrong.
fn found(disk: &Fixture, entries: &[Entry]) -> usize {
    let logged = |slot| disk.store.entry(group(1), Slot(slot)).unwrap();
    let pairs = entries.iter().zip(1..).filter_map(|(entry, slot)| Some((logged(slot)?, entry)));
    pairs.inspect(|(logged, entry)| assert_eq!(logged, *entry)).count()
}

#[test]
fn every_entry_of_a_long_log_is_found_before_and_after_a_restart() {
    let disk = Fixture::new();
    let mut entries = fill(&disk, 4200);
    assert_eq!(found(&disk, &entries), 4200);
    let disk = disk.reopen();
    entries.extend(fill(&disk, 100));
    assert_eq!(found(&disk, &entries), 4300);
    assert_eq!(disk.store.entry(group(1), Slot(0)).unwrap(), None);

    for (first, last) in [(1, 4300), (15, 17), (16, 16), (33, 300), (4290, 5000), (4301, 4302)] {
        let mut visited = Vec::new();
        let mut visit = |entry| {
            visited.push(entry);
            std::ops::ControlFlow::Continue(())
        };
        disk.store.entries(group(1), Slot(first)..=Slot(last), &mut visit).unwrap();
        assert!(
            visited == entries[first as usize - 1..entries.len().min(last as usize)],
            "{first} to {last}"
        );
    }
}

#[test]
fn a_torn_or_flipped_log_loses_entries_and_invents_none() {
    let spoilers: [fn(&mut Vec<u8>); 3] = [
        |bytes| bytes.truncate(bytes.len() / 2),
        |bytes| bytes.iter_mut().step_by(997).for_each(|byte| *byte ^= 0x21),
        |bytes| bytes.clear(),
    ];
    for spoil in spoilers {
        let disk = Fixture::new();
        let mut entries = fill(&disk, 100);
        // A restart takes a checkpoint, after which no replay needs these segments.
        let dir = disk.reopen().close();
        for file in files(dir.path(), "old") {
            let mut bytes = fs::read(&file).unwrap();
            spoil(&mut bytes);
            fs::write(file, bytes).unwrap();
        }
        let disk = Fixture::open(dir);
        entries.extend(fill(&disk, 100));
        assert!((100..200).contains(&found(&disk, &entries)));
    }
}

#[test]
fn the_log_begins_again_after_an_install() {
    let (source, target) = (Fixture::new(), Fixture::new());
    let mut entries = fill(&source, 40);
    target.store.apply(group(1), &entries[..20], head(20)).unwrap();
    target.store.install(group(1), &source.store.export(group(1), None).unwrap().unwrap()).unwrap();
    entries.extend(fill(&target, 30));
    assert_eq!(found(&target, &entries), 30);
}

#[test]
fn the_log_is_kept_while_a_peer_needs_it_and_through_a_restart() {
    let open = |dir| Fixture::open_with(dir, &CRAMPED);
    let [needed, other] = [(); 2].map(|()| open(tempfile::tempdir().unwrap()));
    needed.store.set_log_needed(Default::default(), true);
    let (entries, mut seqs) = ([&needed, &other].map(|disk| fill(disk, 10)), 1..);
    let mut write = |disk: &Fixture| {
        disk.apply(2, delivery(2, 1, 50_000));
        disk.write(seqs.next().unwrap(), Vec::new());
    };
    eventually("the log that nobody needs has been trimmed long ago", || {
        (0..10).for_each(|_| [&needed, &other].into_iter().for_each(&mut write));
        found(&other, &entries[1]) == 0 && other.store.load(group(2)).unwrap().head.applied > Slot(100)
    });
    assert_eq!(found(&needed, &entries[0]), 10);

    // The protocol says what it needs only a moment after a start.
    let needed = open(needed.close());
    std::thread::sleep(std::time::Duration::from_millis(300));
    assert_eq!(found(&needed, &entries[0]), 10);
    needed.store.set_log_needed(Default::default(), false);
    eventually("the log is trimmed again", || {
        write(&needed);
        found(&needed, &entries[0]) == 0
    });
}

/// Bug 6004.
#[test]
fn the_log_is_kept_from_where_the_backup_needs_it() {
    let open = |dir| Fixture::open_with(dir, &CRAMPED);
    let dirs = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let folder = dirs[0].path().join("state");
    let [needed, other] = dirs.map(open);
    let mut seqs = 1..;
    let mut write = |disk: &Fixture| {
        disk.apply(2, delivery(2, 1, 50_000));
        disk.write(seqs.next().unwrap(), Vec::new());
    };
    needed.store.keep_log_for_backup(Some(0));
    let entries = [&needed, &other].map(|disk| fill(disk, 10));
    eventually("the log that nobody needs has been trimmed long ago", || {
        (0..10).for_each(|_| [&needed, &other].into_iter().for_each(&mut write));
        found(&other, &entries[1]) == 0 && other.store.load(group(2)).unwrap().head.applied > Slot(100)
    });
    assert!(found(&needed, &entries[0]) == 10 && needed.store.keeps_log_for_backup());

    needed.store.keep_log_for_backup(Some(needed.store.log_position()));
    eventually("what the backup has is trimmed", || {
        write(&needed);
        found(&needed, &entries[0]) == 0
    });
    assert!(needed.store.keeps_log_for_backup());

    // The log holds what clients have deleted, so it does not wait for ever.
    eventually("the log gives the backup up after a week", || {
        write(&needed);
        let long_ago = std::time::SystemTime::now() - std::time::Duration::from_secs(8 * 24 * 3600);
        for file in fs::read_dir(&folder).unwrap().flatten() {
            _ = fs::File::open(file.path()).and_then(|it| it.set_modified(long_ago));
        }
        !needed.store.keeps_log_for_backup()
    });
}

/// Bug 3068. The entities are overwritten, so the log has many times the data.
#[test]
fn the_log_has_all_of_the_history_while_the_disk_has_room() {
    let [with_history, without] = [(); 2].map(|()| Fixture::new());
    with_history.store.keep_history(Duration::from_secs(3600));
    let entries = [&with_history, &without].map(|disk| {
        disk.store.set_log_needed(Default::default(), false);
        fill(disk, 10)
    });
    let mut seqs = 1..;
    eventually("the log that no read needs has been trimmed long ago", || {
        for disk in [&with_history, &without].repeat(4) {
            disk.apply(2, delivery(2, 1, 500_000));
            disk.write(seqs.next().unwrap(), Vec::new());
        }
        found(&without, &entries[1]) == 0 && without.store.load(group(2)).unwrap().head.applied > Slot(200)
    });
    assert_eq!(found(&with_history, &entries[0]), 10);
}

/// Whether any file of the log has the bytes of this entry, which do not compress.
fn is_in_the_log(disk: &Fixture, entry: &Entry) -> bool {
    let marker = &entry.txns[0].body[500..540];
    let has_marker = |bytes: Vec<u8>| bytes.windows(marker.len()).any(|it| it == marker);
    // A segment may be renamed meanwhile, and a file that has gone proves nothing.
    let segments = || ["log", "old"].map(|it| files(disk.path(), it)).concat();
    let listed = segments();
    listed.iter().any(|file| fs::read(file).map_or(true, has_marker)) || listed != segments()
}

/// Bug 5232. The first markers go into segments that are used again, and the last into one that nothing fills.
#[test]
fn what_is_deleted_leaves_the_log_of_an_idle_store_unless_a_peer_or_the_backup_needs_it() {
    let [free, for_peer, for_backup] = [(); 3].map(|()| Fixture::new());
    for_backup.store.keep_log_for_backup(Some(0));
    let markers = [(&for_peer, true), (&for_backup, false), (&free, false)].map(|(disk, is_needed)| {
        disk.store.set_log_needed(Default::default(), is_needed);
        let markers = Vec::from_iter((1..=20).map(|message| delivery(1, message, 100_000)));
        for (marker, message) in markers.iter().zip(1..) {
            disk.apply(1, marker.clone());
            disk.apply(1, deletion(1, message));
            disk.write(message as u64, Vec::new());
        }
        assert!(is_in_the_log(disk, &markers[19]));
        disk.store.erase_within(Duration::from_secs(4));
        markers
    });
    let is_erased = |disk, markers: &[_]| markers.iter().all(|it| !is_in_the_log(disk, it));
    eventually("the log is erased", || is_erased(&free, &markers[2]));
    for (disk, markers, why) in [(&for_peer, &markers[0], "a peer"), (&for_backup, &markers[1], "the backup")]
    {
        eventually("it says what it waits for", || {
            disk.store.erasure_held_up().is_some_and(|it| it.contains(why))
        });
        assert!(markers.iter().all(|it| is_in_the_log(disk, it)));
    }

    for_peer.store.set_log_needed(Default::default(), false);
    for_backup.store.keep_log_for_backup(None);
    for (disk, markers) in [&for_peer, &for_backup].into_iter().zip(&markers) {
        eventually("its log is erased too", || {
            is_erased(disk, markers) && disk.store.erasure_held_up().is_none()
        });
    }
    assert_eq!(free.reopen().store.load(group(1)).unwrap().head.applied, Slot(40));
}
