//! A damaged store is kept, and can be put back.

use std::fs;
use std::path::{Path, PathBuf};

use quorate_bad_blocks::MANIFEST_COPY;
use quorate_protocol::{Disk, Record, ReplicaStatus, Shard, Slot, Stop};
use quorate_storage::{
    Error, IDENTITY, Reach, Restored, Store, delete_kept_stores, kept_stores, restore, set_aside,
};
use tempfile::TempDir;

use crate::fixture::{Fixture, OPTIONS, delivery, files, group, written_length};
use crate::history::{Contents, History, contents, folder_with, load, read_files, seat};

const OLD: ReplicaStatus = ReplicaStatus::Recovering { blank: false };

/// A store in good standing in every shard, with its rows in tables and its last few steps only in the log.
pub fn in_good_standing() -> (TempDir, Contents) {
    let disk = Fixture::open(folder_with(&History::of(1, 12).files()));
    disk.write(13, (0..OPTIONS.shards).map(|shard| seat(Shard(shard), ReplicaStatus::Good)).collect());
    let disk = disk.reopen();
    let held = contents(&disk.store).unwrap();
    (14..20).for_each(|seq| disk.write(seq, Vec::new()));
    (disk.close(), held)
}

fn flip_the_middle(file: &Path) {
    let mut bytes = fs::read(file).unwrap();
    let middle = written_length(file, &bytes) / 2;
    bytes[middle] ^= 1;
    fs::write(file, bytes).unwrap();
}

/// Also checks that the kept store is left as it was, and that every seat must recover.
pub fn put_back(dir: TempDir, kept: &Path) -> (Fixture, Restored) {
    let before = read_files(kept);
    let restored = restore(dir.path(), kept, &OPTIONS).unwrap();
    assert!(read_files(kept) == before);
    let disk = Fixture::open(dir);
    assert_eq!(Vec::from_iter(disk.saved.replicas.iter().map(|(_, seat)| seat.status)), [OLD; 4]);
    (disk, restored)
}

#[test]
fn a_second_damaged_store_does_not_take_the_place_of_the_first() {
    let (dir, _) = in_good_standing();
    let first = set_aside(dir.path()).unwrap();
    let before = read_files(&first);
    let dir = Fixture::open(dir).close();
    let second = set_aside(dir.path()).unwrap();
    assert!(read_files(&first) == before);
    assert_eq!(Vec::from_iter(kept_stores(dir.path()).into_iter().map(|kept| kept.path)), [first, second]);

    delete_kept_stores(dir.path()).unwrap();
    assert!(read_files(dir.path()).is_empty());
}

#[test]
fn finding_a_store_damaged_deletes_none_of_its_tables() {
    let history = History::of(2, 8);
    let manifest =
        history.files().into_keys().find(|path| path.to_string_lossy().contains("MANIFEST")).unwrap();
    for length in (0..history.files()[&manifest].len()).step_by(13) {
        let mut cut = history.files();
        cut.get_mut(&manifest).unwrap().truncate(length);
        let dir = folder_with(&cut);
        assert!(
            Store::open(dir.path(), &OPTIONS).is_ok() || read_files(dir.path()) == cut,
            "cut to {length}"
        );
    }
}

/// Bug 3084.
#[test]
fn a_missing_or_spoiled_manifest_costs_a_restored_store_nothing() {
    let ways: [fn(&Path); 3] =
        [|it| fs::remove_file(it).unwrap(), |it| fs::write(it, "").unwrap(), flip_the_middle];
    for spoil in ways {
        let (dir, held) = in_good_standing();
        let kept = set_aside(dir.path()).unwrap();
        spoil(&manifest_of(&kept));
        let (disk, restored) = put_back(dir, &kept);
        assert!(restored.losses.is_empty() && contents(&disk.store).unwrap() == held, "{restored:?}");
    }
}

#[test]
fn an_outdated_or_spoiled_copy_does_not_stand_in_for_the_manifest() {
    let (dir, _) = in_good_standing();
    let outdated = fs::read(dir.path().join("state").join(MANIFEST_COPY)).unwrap();
    let dir = Fixture::open(dir).close();
    let kept = set_aside(dir.path()).unwrap();
    fs::remove_file(manifest_of(&kept)).unwrap();
    let is_refused =
        || restore(dir.path(), &kept, &OPTIONS).is_err_and(|it| it.to_string().contains("list of files"));
    flip_the_middle(&kept.join(MANIFEST_COPY));
    assert!(is_refused());
    fs::write(kept.join(MANIFEST_COPY), outdated).unwrap();
    assert!(is_refused());
}

fn manifest_of(store: &Path) -> PathBuf {
    store.join(fs::read_to_string(store.join("CURRENT")).unwrap().trim_end())
}

#[test]
fn a_bad_block_costs_a_restored_store_only_the_rows_of_the_group_that_it_is_in() {
    let (dir, held) = in_good_standing();
    flip_the_middle(&files(dir.path(), "blob")[0]);
    let kept = set_aside(dir.path()).unwrap();
    let (disk, restored) = put_back(dir, &kept);
    let damaged = disk.store.damaged_groups(Default::default());
    assert_eq!((damaged.len(), restored.losses.len()), (1, 1), "{restored:?}");
    for (user, (checksum, stored)) in (1..).zip(held) {
        assert!(load(&disk.store, group(user)).unwrap() == stored);
        assert!(damaged == [group(user)] || disk.checksum(user) == checksum);
    }
}

#[test]
fn a_hole_in_the_log_costs_a_restored_store_only_what_came_after_it() {
    let (dir, held) = in_good_standing();
    flip_the_middle(&files(dir.path(), "log")[0]);
    assert!(matches!(Store::open(dir.path(), &OPTIONS), Err(Error::Damaged(_))));
    let kept = set_aside(dir.path()).unwrap();
    let (disk, restored) = put_back(dir, &kept);
    assert!(contents(&disk.store).unwrap() == held);
    assert_eq!(restored.losses.len(), 1, "{restored:?}");
}

#[test]
fn a_restore_keeps_the_shards_that_the_replacement_has_recovered() {
    let (dir, held) = in_good_standing();
    let kept = set_aside(dir.path()).unwrap();
    let shard_of = |user| group(user).shard(OPTIONS.shards);
    let other = (2..).find(|&user| shard_of(user) != shard_of(1)).unwrap();
    let replacement = Fixture::open(dir);
    let blank = ReplicaStatus::Recovering { blank: true };
    replacement.write(1, vec![seat(shard_of(1), ReplicaStatus::Good), seat(shard_of(other), blank)]);
    (1..=9).for_each(|message| replacement.apply(1, delivery(1, message, 10)));

    let (disk, restored) = put_back(replacement.close(), &kept);
    assert_eq!(disk.store.load(group(1)).unwrap().head.applied, Slot(9));
    assert_eq!(disk.checksum(other), held[other as usize - 1].0);
    assert!(restored.displaced.unwrap().exists());
}

#[test]
fn a_restore_that_fails_changes_nothing() {
    let (dir, _) = in_good_standing();
    let kept = set_aside(dir.path()).unwrap();
    let disk = Fixture::open(dir);
    assert!(matches!(restore(disk.path(), &kept, &OPTIONS), Err(Error::Incompatible(_))), "it is in use");
    let dir = disk.close();
    for table in fs::read_dir(&kept).unwrap().map(|file| file.unwrap().path()) {
        fs::write(table, "garbage").unwrap();
    }
    let before = read_files(dir.path());
    assert!(restore(dir.path(), &kept, &OPTIONS).is_err());
    assert!(restore(dir.path(), &dir.path().join("nowhere"), &OPTIONS).is_err());
    assert!(read_files(dir.path()) == before);
}

/// Recovery relies on this: it copies what is newer from its peers, and trusts what it already has.
#[test]
fn whichever_file_is_spoiled_a_restored_group_is_as_it_once_was() {
    let history = History::of(2, 9);
    let (mut tried, mut restored) = (0, 0);
    for (path, bytes) in history.files().into_iter().filter(|(_, bytes)| !bytes.is_empty()) {
        let mut flipped = bytes.clone();
        flipped[bytes.len() / 3] ^= 1;
        for spoiled in [None, Some(bytes[..bytes.len() * 9 / 10].to_vec()), Some(flipped)] {
            let mut files = history.files();
            files.remove(&path);
            files.extend(spoiled.map(|bytes| (path.clone(), bytes)));
            let dir = folder_with(&files);
            if history.steps_lost(dir.path(), "spoiled").is_ok() {
                continue;
            }
            tried += 1;
            if let Err(error) = restore(dir.path(), &set_aside(dir.path()).unwrap(), &OPTIONS) {
                println!("{} cannot be restored: {error}", path.display());
                continue;
            }
            restored += 1;
            let disk = Fixture::open(dir);
            let is_whole = disk.saved.replicas.iter().all(|(_, replica)| !replica.has_lost_writes);
            for (user, (_, last)) in history.moments.last().unwrap().iter().enumerate() {
                let (id, what) = (group(user as i64 + 1), path.display());
                assert!(
                    !is_whole || load(&disk.store, id).unwrap() == *last,
                    "{what}: a loss goes unreported"
                );
                match disk.store.view(id, Reach::Sweep).and_then(|view| view.checksum()) {
                    Ok(found) => assert!(history.moments.iter().any(|it| it[user].0 == found), "{what}"),
                    Err(error) => assert!(matches!(error, Error::GroupDamaged(_)), "{what}: {error}"),
                }
            }
        }
    }
    println!("{restored} of {tried} damaged stores could be restored");
    assert!(2 * restored > tried);
}

#[test]
fn a_group_that_was_stopped_is_still_stopped_in_a_restored_store() {
    let disk = Fixture::open(in_good_standing().0);
    disk.write(20, vec![Record::Stop(group(1), Some(Stop::Outvoted(Slot(1), Default::default())))]);
    let dir = disk.close();
    let kept = set_aside(dir.path()).unwrap();
    assert_eq!(put_back(dir, &kept).0.saved.stopped.len(), 1);
}

#[test]
fn a_store_of_another_node_or_cluster_is_not_put_back() {
    let [theirs, ours] = ["theirs", "ours"].map(|identity| {
        let disk = Fixture::new();
        disk.store.set_local(IDENTITY, identity.as_bytes()).unwrap();
        disk.close()
    });
    let (kept, before) = (set_aside(theirs.path()).unwrap(), read_files(ours.path()));
    assert!(matches!(restore(ours.path(), &kept, &OPTIONS), Err(Error::Incompatible(_))));
    assert!(read_files(ours.path()) == before);
}

/// Bug 3351.
#[test]
fn folders_that_only_have_the_names_of_ours_are_left_alone() {
    let dir = tempfile::tempdir().unwrap();
    let notes =
        ["state", "damaged", "scratch", "scratch/new"].map(|it| dir.path().join(it).join("notes.txt"));
    for file in &notes {
        std::fs::create_dir(file.parent().unwrap()).unwrap();
        std::fs::write(file, "the only copy").unwrap();
    }
    let open = || quorate_storage::Store::open(dir.path(), &OPTIONS).map(drop);
    assert!(matches!(open(), Err(Error::Incompatible(_))) && set_aside(dir.path()).is_err());
    std::fs::remove_file(&notes[0]).unwrap();
    open().unwrap();
    quorate_storage::delete_kept_stores(dir.path()).unwrap();
    assert!(notes[1..].iter().all(|file| file.exists()));
}
