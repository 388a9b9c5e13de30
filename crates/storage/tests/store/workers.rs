//! What a worker can do without blocking.

use quorate_protocol::{Advance, Batch, Disk, Effort, Partition, Seq, Slot, Stamp};
use quorate_storage::{Error, Options, Reach, Store};

use crate::fixture::{Fixture, OPTIONS, delivery, group, has_message, head, vote_for};

#[test]
fn the_usual_write_never_leaves_memory() {
    let disk = Fixture::new();
    let (memory, mut digests) = (disk.store.cached(), Vec::new());
    disk.store.load(group(1)).unwrap();
    for slot in 1..=3 {
        let entry = delivery(1, slot as i64, 100);
        disk.write(slot, vote_for(1, slot, &entry));
        assert_eq!(memory.load(group(1)).unwrap().votes.len(), 1);
        let advance = Advance {
            group: group(1),
            entries: vec![entry],
            head: head(slot),
            confirmed: head(slot - 1).applied,
            forecasts: Vec::new(),
            attested: None,
        };
        digests.push(Some(memory.advance(&advance, Effort::Quick).unwrap().digest));
        disk.store.checkpoint().unwrap();
    }
    digests.push(None);
    assert_eq!(Vec::from_iter((1..=4).map(|slot| memory.digest(group(1), Slot(slot)).unwrap())), digests);
    assert_eq!(has_message(&disk.store.view(group(1), Reach::Memory).unwrap(), 1, 3), Ok(true));
}

#[test]
fn an_apply_that_would_block_changes_nothing() {
    let disk = Fixture::new();
    disk.apply(1, delivery(1, 1, 5000));
    let (before, disk) = (disk.checksum(1), disk.reopen().reopen());
    disk.store.load(group(1)).unwrap();
    // Replacing a message reads the old one, which is not cached.
    let advance = Advance {
        group: group(1),
        entries: vec![delivery(1, 1, 10)],
        head: head(2),
        confirmed: head(1).applied,
        forecasts: Vec::new(),
        attested: None,
    };
    assert_eq!(disk.store.cached().advance(&advance, Effort::Quick), Err(Error::WouldBlock));
    assert_eq!(disk.checksum(1), before);
    assert_eq!(disk.store.advance(&advance, Effort::Quick).unwrap().head, head(2));
}

/// Each partition appends and applies on a thread of its own, while another syncs and a third takes checkpoints.
#[test]
fn partitions_share_one_log_and_a_sync_reports_only_what_a_restart_finds() {
    const WRITES: u64 = 1500;
    let options = Options { partitions: 4, ..OPTIONS };
    let dir = crate::history::folder_with(&Default::default());
    let (store, _) = Store::open(dir.path(), &options).unwrap();
    let user_of = |partition| (1..).find(|&user| group(user).shard(4).partition(4) == partition).unwrap();
    let work = |partition: Partition| {
        let user = user_of(partition);
        for slot in 1..=WRITES {
            let entry = delivery(user, slot as i64 % 50 + 1, 100);
            let stamp = Stamp { life: 1, seq: Seq(slot) };
            store.append(partition, Batch { records: vote_for(user, slot, &entry), stamp });
            store.apply(group(user), std::slice::from_ref(&entry), head(slot)).unwrap();
            assert_eq!(store.entry(group(user), Slot(slot)).unwrap(), Some(entry));
        }
    };
    let mut reported = [Seq(0); 4];
    std::thread::scope(|scope| {
        let workers = Vec::from_iter(Partition::all(4).map(|partition| scope.spawn(move || work(partition))));
        let checkpoints = scope.spawn(|| (0..20).for_each(|_| store.checkpoint().unwrap()));
        while !workers.iter().all(|worker| worker.is_finished()) || !checkpoints.is_finished() {
            store.sync().unwrap().into_iter().for_each(|(id, stamp)| reported[id.index()] = stamp.seq);
        }
    });
    store.sync().unwrap().into_iter().for_each(|(id, stamp)| reported[id.index()] = stamp.seq);
    assert_eq!(reported, [Seq(WRITES); 4]);

    let checksums = |store: &Store| {
        let checksum =
            |partition| store.view(group(user_of(partition)), Reach::Sweep).unwrap().checksum().unwrap();
        Vec::from_iter(Partition::all(4).map(checksum))
    };
    let before = checksums(&store);
    drop(store);
    let (store, saved) = Store::open(dir.path(), &options).unwrap();
    assert!(saved.iter().all(|saved| saved.stamp.seq == Seq(WRITES) && saved.unsettled.is_empty()));
    assert_eq!(checksums(&store), before);
}
