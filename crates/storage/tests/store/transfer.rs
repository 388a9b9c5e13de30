//! State transfer.

use bytes::Bytes;
use quorate_protocol::{Disk, Page, Record, Slot};
use quorate_storage::{Error, validate_page};

use crate::fixture::{
    CRAMPED, Fixture, OPTIONS, deletion, delivery, eventually, group, has_message, vote_for,
};
use crate::history::folder_with;

/// A store whose user 1 has these messages.
fn holding(messages: impl Iterator<Item = i64>, size: usize) -> Fixture {
    let disk = Fixture::new();
    messages.for_each(|message| disk.apply(1, delivery(1, message, size)));
    disk
}

fn pages(source: &Fixture) -> Vec<Page> {
    let export = |from: Option<&Bytes>| source.store.export(group(1), from).unwrap().unwrap();
    std::iter::successors(Some(export(None)), |page| page.next.as_ref().map(|next| export(Some(next))))
        .collect()
}

fn install(target: &Fixture, pages: &[Page]) {
    pages.iter().for_each(|page| target.store.install(group(1), page).unwrap());
}

#[test]
fn a_small_group_replaces_whatever_was_there() {
    for old_messages in [0, 1, 11_000] {
        let source = holding(1..=2, 10);
        let entries = vec![Default::default(); 11_000];
        source.store.apply(group(1), &entries, crate::fixture::head(11_002)).unwrap();
        let target = holding(100..100 + old_messages, 10);
        let pages = pages(&source);
        assert_eq!(pages.len(), 1);
        install(&target, &pages);
        assert_eq!(target.checksum(1), source.checksum(1));
    }
}

#[test]
fn a_large_group_shows_one_moment_and_appears_all_at_once() {
    let (source, target) = (holding(1..=8, 500_000), holding(100..=101, 10));
    let (wanted, old) = (source.checksum(1), target.checksum(1));
    let reader = target.view(1);
    let mut from = None;
    for written_meanwhile in 50.. {
        assert_eq!(target.checksum(1), old);
        let page = source.store.export(group(1), from.as_ref()).unwrap().unwrap();
        source.apply(1, delivery(1, written_meanwhile, 10));
        target.store.install(group(1), &page).unwrap();
        from = page.next;
        if from.is_none() {
            break;
        }
    }
    assert_eq!(target.checksum(1), wanted);
    assert_eq!(reader.checksum().unwrap(), old);

    drop(reader);
    install(&target, &pages(&source));
    assert_eq!(target.reopen().checksum(1), source.checksum(1));
}

/// Otherwise a busy group's state would be too old by the time that it arrived, and be fetched again and again.
#[test]
fn the_entries_that_follow_a_state_stay_in_the_log_while_it_is_fetched() {
    let [source, idle] = [(); 2].map(|()| Fixture::open_with(folder_with(&Default::default()), &CRAMPED));
    for disk in [&source, &idle] {
        (1..=3).for_each(|message| disk.apply(1, delivery(1, message, 500_000)));
    }
    let first = source.store.export(group(1), None).unwrap().unwrap();
    assert!(first.next.is_some());

    // Both stores take the same writes, until the one that nobody fetches from has lost the entry four times over.
    let has = |disk: &Fixture, slot| disk.store.entry(group(1), Slot(slot)).unwrap().is_some();
    for (round, slot) in (4..8).enumerate() {
        [&source, &idle].iter().for_each(|disk| disk.apply(1, delivery(1, slot as i64, 10)));
        for seq in (1..=2000).take_while(|_| has(&idle, slot)) {
            for disk in [&source, &idle] {
                disk.apply(2, delivery(2, 1, 50_000));
                disk.write(2000 * round as u64 + seq, Vec::new());
            }
            // The peer is still there.
            source.store.export(group(1), first.next.as_ref()).unwrap();
        }
        assert!(!has(&idle, slot), "the log is never trimmed");
    }
    assert!((4..8).all(|slot| has(&source, slot)));
}

#[test]
fn the_log_keeps_an_entry_that_was_voted_on_before_a_transfer_and_is_applied_during_it() {
    let disk = Fixture::open_with(folder_with(&Default::default()), &CRAMPED);
    let (entry, mut seqs) = (delivery(1, 4, 10), 1..);
    let mut write = |records| disk.write(seqs.next().unwrap(), records);
    for message in 1..=3 {
        disk.apply(1, delivery(1, message, 500_000));
        write(Vec::new());
    }
    write(vote_for(1, 4, &entry));
    // The segment with the vote ends before the transfer begins.
    write(vote_for(2, 1, &delivery(2, 1, 70_000)));
    let first = disk.store.export(group(1), None).unwrap().unwrap();
    disk.apply(1, entry.clone());
    eventually("the log has been trimmed up to the transfer", || {
        disk.apply(3, delivery(3, 1, 50_000));
        write(Vec::new());
        disk.store.export(group(1), first.next.as_ref()).unwrap();
        disk.store.entry(group(1), Slot(1)).unwrap().is_none() && disk.store.sizes().log > 2 << 20
    });
    assert_eq!(disk.store.entry(group(1), Slot(4)).unwrap(), Some(entry));
}

#[test]
fn a_small_state_replaces_a_large_one_without_reading_all_of_it() {
    let (source, target) = (Fixture::new(), holding(1..=60, 500_000));
    source.store.apply(group(1), &vec![Default::default(); 60], crate::fixture::head(60)).unwrap();
    let target = target.reopen();
    let bytes_read = || -> u64 {
        let counts = std::fs::read_to_string("/proc/thread-self/io").unwrap();
        counts.split_whitespace().nth(1).unwrap().parse().unwrap()
    };
    let (pages, before) = (pages(&source), bytes_read());
    install(&target, &pages);
    assert!(bytes_read() - before < 15 << 20, "{} bytes were read", bytes_read() - before);
    assert_eq!(target.reopen().checksum(1), source.checksum(1));
}

#[test]
fn an_abandoned_transfer_leaves_nothing_behind() {
    let (abandoned, source) = (holding(1..=6, 500_000), holding(11..=16, 500_000));
    for restart in [false, true] {
        let target = Fixture::new();
        install(&target, &pages(&abandoned)[..2]);
        let target = if restart { target.reopen() } else { target };
        install(&target, &pages(&source));
        assert_eq!(has_message(&target.view(1), 1, 1), Ok(false));
        assert_eq!(target.checksum(1), source.checksum(1));
    }
}

#[test]
fn a_page_that_would_leave_a_hole_or_go_back_in_time_is_refused() {
    let pages = pages(&holding(1..=6, 500_000));
    let refused =
        |target: &Fixture, page| matches!(target.store.install(group(1), page), Err(Error::Refused(_)));
    let target = Fixture::new();
    install(&target, &pages[..1]);
    assert!(refused(&target, &pages[2]));
    target.write(1, vec![Record::Forget(group(1).shard(OPTIONS.shards))]);
    assert!(refused(&target, &pages[1]));

    let ahead = holding(1..=7, 10);
    let (last, others) = pages.split_last().unwrap();
    install(&ahead, others);
    assert!(refused(&ahead, last));
}

#[test]
fn a_bookmark_that_is_garbage_or_expired_gets_no_page() {
    let source = holding(1..=4, 500_000);
    let next = source.store.export(group(1), None).unwrap().unwrap().next;
    assert_eq!(source.store.export(group(2), next.as_ref()).unwrap(), None);
    assert_eq!(source.store.export(group(1), Some(&Bytes::from_static(b"\xff\x01?"))).unwrap(), None);
    assert_eq!(source.reopen().store.export(group(1), next.as_ref()).unwrap(), None);
}

#[test]
fn only_a_whole_page_passes_vetting() {
    for page in pages(&holding(1..=4, 500_000)) {
        assert_eq!(validate_page(&page), Ok(()));
        assert!(validate_page(&Page { rows: page.rows.slice(..page.rows.len() - 1), ..page }).is_err());
    }
}

/// Brings user 1 up to date with patches. Returns the bytes of the outlines and the patches, and the number of pages.
fn patch_up(source: &Fixture, target: &Fixture) -> (usize, usize) {
    let (mut from, mut bytes, mut count) = (None, 0, 0);
    loop {
        let outline = target.store.outline(group(1), from.as_ref()).unwrap();
        let patch = source.store.export_patch(group(1), from.as_ref(), &outline).unwrap().unwrap();
        let page = target.store.complete(group(1), &outline, &patch).unwrap().unwrap();
        assert_eq!(validate_page(&page), Ok(()));
        target.store.install(group(1), &page).unwrap();
        (from, bytes, count) = (page.next, bytes + outline.len() + patch.rows.len(), count + 1);
        if from.is_none() {
            return (bytes, count);
        }
    }
}

/// Two stores with the same mailbox, of so many messages of that size.
fn twins(messages: i64, size: usize) -> (Fixture, Fixture) {
    let (source, target) = (holding(1..=messages, size), Fixture::new());
    install(&target, &pages(&source));
    (source, target)
}

#[test]
fn a_mailbox_that_lacks_one_message_fetches_under_two_percent_of_itself() {
    for (messages, expected_pages) in [(2000, 1), (5000, 2)] {
        let (source, target) = twins(messages, 3500);
        assert!(source.store.is_large(group(1)).unwrap());
        source.apply(1, delivery(1, messages + 1, 3500));
        let (bytes, pages) = patch_up(&source, &target);
        assert!(bytes < messages as usize * 3500 / 50 && pages == expected_pages, "{bytes} in {pages}");
        assert_eq!(target.reopen().checksum(1), source.checksum(1));
    }
    assert!(!holding(1..=5, 3500).store.is_large(group(1)).unwrap());
}

#[test]
fn patches_give_the_senders_state_whatever_the_copies_have_in_common() {
    let mut random = fastrand::Rng::with_seed(57);
    for (messages, size, changes) in
        [(0, 10, 5), (300, 10, 40), (300, 3000, 600), (40, 400_000, 30), (9, 10, 50)]
    {
        let (source, target) = twins(messages, size);
        // The receiver's copy need not be an earlier state of the sender's.
        for (disk, count) in [(&source, changes), (&target, changes / 3)] {
            for _ in 0..count {
                let (message, size) = (random.i64(1..=2 * messages + 2), random.usize(..=2 * size));
                disk.apply(1, if random.bool() { deletion(1, message) } else { delivery(1, message, size) });
            }
        }
        patch_up(&source, &target);
        assert_eq!(target.checksum(1), source.checksum(1));
        assert_eq!(target.reopen().checksum(1), source.checksum(1));
    }
}

#[test]
fn a_patch_is_refused_if_it_is_garbage_or_the_outlined_rows_have_changed() {
    let (source, target) = twins(50, 3500);
    let outline = target.store.outline(group(1), None).unwrap();
    let patch = source.store.export_patch(group(1), None, &outline).unwrap().unwrap();
    let fits = |outline: &[u8], patch| target.store.complete(group(1), outline, patch).unwrap().is_some();
    assert!(fits(&outline, &patch));
    let (short, whole) = (Page { rows: patch.rows.slice(1..), ..patch.clone() }, pages(&source).remove(0));
    assert!(!fits(&outline, &short) && !fits(&outline, &whole) && !fits(&outline[1..], &patch));
    target.apply(1, delivery(1, 25, 3500));
    assert!(!fits(&outline, &patch));
    assert!(source.store.export_patch(group(1), None, b"\xff\xff").unwrap().is_some());
}

#[test]
fn pages_have_zstd_only_once_the_cluster_allows_it_and_are_replayed_either_way() {
    let source = Fixture::new();
    (1..=20).for_each(|message| source.apply(1, delivery(1, message, 2000)));
    for (is_allowed, format) in [(false, 11), (true, 14)] {
        source.store.set_sends_zstd(is_allowed);
        let (page, target) = (source.store.export(group(1), None).unwrap().unwrap(), Fixture::new());
        assert_eq!(page.rows[0], format);
        target.store.install(group(1), &page).unwrap();
        assert_eq!(target.reopen().checksum(1), source.checksum(1));
    }
}
