//! An entry that has been executed ahead of its apply does just what it would have done otherwise.

use fastrand::Rng;
use quorate_entity::Catalog;
use quorate_protocol::{Advance, Advanced, Disk, Effort, Entry, Forecast, Head, Outlook, Slot};

use crate::bad_memory::flip;
use crate::fixture::{Fixture, deletion, delivery, eventually, group};
use crate::rechecks::{agrees, copy_of};

const BY_TIME: &str =
    "indexes: [{kind: Message, ancestor: yes, properties: [{name: time, direction: desc}]}]";

fn forecast(disk: &Fixture, earlier: &[Forecast], entries: &[Entry]) -> Vec<Forecast> {
    let after = disk.view(1).head().applied;
    let outlook = Outlook { group: group(1), after, earlier: earlier.to_vec(), entries: entries.to_vec() };
    disk.store.forecast(&outlook).unwrap()
}

fn advance(disk: &Fixture, entries: &[Entry], forecasts: &[Forecast], confirmed: Slot) -> Advanced {
    let head = entries.iter().fold(disk.view(1).head(), Head::after);
    let (entries, forecasts) = (entries.to_vec(), forecasts.to_vec());
    disk.store
        .advance(
            &Advance { group: group(1), entries, head, confirmed, forecasts, attested: None },
            Effort::Long,
        )
        .unwrap()
}

/// Takes a new group through rounds in which `propose` adds entries, and some are forecast and applied. Everything is compared
/// with a store that executes one entry at a time. Returns how many entries were forecast.
fn compare_with_plain_applies(
    rng: &mut Rng,
    rounds: usize,
    propose: impl Fn(&mut Rng, &mut Vec<Entry>),
) -> usize {
    let (mut disk, plain) = (Fixture::new(), Fixture::new());
    let (mut ahead, mut forecasts, mut foreseen) = (Vec::new(), Vec::new(), 0);
    for round in 0..rounds {
        propose(rng, &mut ahead);
        if rng.u8(..4) > 0 {
            forecasts.extend(forecast(&disk, &forecasts, &ahead[forecasts.len()..]));
        }
        match rng.u8(..40) {
            0 | 1 => disk.store.checkpoint().unwrap(),
            2 => disk = copy_of(&disk, |page| page),
            3..=5 => {
                let catalog =
                    if rng.bool() { Catalog::from_yaml(BY_TIME).unwrap() } else { Catalog::default() };
                disk.store.set_catalog(catalog).unwrap();
                eventually("the indexes follow", || disk.store.index_progress().is_none());
            }
            _ => {}
        }
        let offered = rng.usize(..=ahead.len());
        let (before, confirmed) = (disk.view(1).head().applied, Slot(rng.u64(..3)));
        let confirmed = Slot(before.0.saturating_sub(confirmed.0));
        let advanced =
            advance(&disk, &ahead[..offered], &forecasts[..offered.min(forecasts.len())], confirmed);
        let entries = Vec::from_iter(ahead.drain(..advanced.digests_before.len()));
        let right = entries.chunks(1).map(|entry| advance(&plain, entry, &[], confirmed));
        let (mut outcomes, mut digests) = (Vec::new(), Vec::new());
        for one in right {
            outcomes.extend(one.outcomes);
            digests.push(one.digest);
        }
        assert!(advanced.outcomes == outcomes && digests.last().is_none_or(|it| *it == advanced.digest));
        for (forecast, digest) in forecasts.drain(..entries.len().min(forecasts.len())).zip(digests) {
            assert_eq!(forecast.digest, digest);
            foreseen += 1;
        }
        assert_eq!(disk.checksum(1), plain.checksum(1), "round {round}");
        assert_eq!(quorate_entity::wrong_indexes(&disk.view(1)).unwrap(), [0u32; 0], "round {round}");
        assert!(agrees(&disk), "round {round}");
    }
    foreseen
}

#[test]
fn forecasts_change_no_result_through_checkpoints_copies_and_changes_of_indexes() {
    let foreseen = compare_with_plain_applies(&mut Rng::with_seed(56), 600, |rng, ahead| {
        for _ in 0..rng.u8(..4) {
            ahead.push(match rng.u8(..8) {
                0 => Entry::default(),
                1 | 2 => deletion(1, rng.i64(1..9)),
                // A copy of a transaction gets the outcome of the first.
                3 if !ahead.is_empty() => Entry::clone(&ahead[0]),
                _ => delivery(1, rng.i64(1..9), rng.choice([10, 900, 2000, 40_000]).unwrap()),
            });
        }
    });
    assert!(foreseen > 500, "only {foreseen} entries were forecast");
}

/// A record overflows only once, so it takes many groups to meet that moment in every way.
#[test]
fn forecasts_change_no_result_in_groups_whose_records_are_nearly_full() {
    let mut rng = Rng::with_seed(56);
    let fill_and_empty = |rng: &mut Rng, ahead: &mut Vec<Entry>| {
        let ids = rng.i64(1..4)..rng.i64(4..8);
        ahead.extend(ids.clone().map(|id| delivery(1, id, rng.usize(300..800))));
        ahead.extend(ids.filter(|_| rng.u8(..4) > 0).map(|id| deletion(1, id)));
    };
    let foreseen: usize = (0..100).map(|_| compare_with_plain_applies(&mut rng, 5, fill_and_empty)).sum();
    assert!(foreseen > 100, "only {foreseen} entries were forecast");
}

/// A second execution would find that the transaction fails its checksum, and give it no outcome.
#[test]
fn an_entry_that_has_been_forecast_is_not_executed_again() {
    let (disk, entries) = (Fixture::new(), [delivery(1, 1, 10)]);
    let forecasts = forecast(&disk, &[], &entries);
    assert_eq!(disk.view(1).head().applied, Slot(0));
    flip(entries[0].txns[0].body.as_ptr_range().end.addr() - 1, 1);
    assert!(advance(&disk, &entries, &forecasts, Slot(0)).outcomes[0].is_some());
}

#[test]
fn a_forecast_is_not_used_after_another_entry_than_the_one_that_it_followed() {
    let (disk, plain) = (Fixture::new(), Fixture::new());
    let entries = [delivery(1, 1, 10), deletion(1, 1)];
    let first = forecast(&disk, &[], &entries[..1]);
    let second = forecast(&disk, &first, &entries[1..]);
    let chosen = [delivery(1, 2, 10)];
    for (disk, forecasts) in [(&disk, &second[..]), (&plain, &[])] {
        advance(disk, &chosen, &[], Slot(0));
        assert!(forecast(disk, &first, &entries[1..]).is_empty());
        advance(disk, &entries[1..], forecasts, Slot(0));
    }
    assert_eq!(disk.checksum(1), plain.checksum(1));
}

/// Rows overflow in the forecasts, but not in the apply, which takes at once the entries that fill the record and empty it. Bug 2223.
#[test]
fn a_forecast_finds_rows_that_an_earlier_one_has_put_elsewhere_than_the_apply() {
    let (disk, plain) = (Fixture::new(), Fixture::new());
    let entries = (1..=6).map(|id| delivery(1, id, 700)).chain((1..=6).rev().map(|id| deletion(1, id)));
    let (entries, mut forecasts) = (Vec::from_iter(entries), Vec::new());
    let right = Vec::from_iter(entries.chunks(1).map(|entry| advance(&plain, entry, &[], Slot(0)).digest));
    advance(&disk, &entries[..1], &[], Slot(1));
    while forecasts.len() < 10 {
        forecasts.extend(forecast(&disk, &forecasts, &entries[1 + forecasts.len()..11]));
    }
    let applied = advance(&disk, &entries[1..10], &forecasts, Slot(10)).digests_before.len();
    let last = forecast(&disk, &forecasts[applied..], &entries[11..]);
    assert!(last.iter().all(|it| it.digest == right[11]));
    advance(&disk, &entries[1 + applied..11], &[], Slot(10));
    assert_eq!(advance(&disk, &entries[11..], &last, Slot(10)).digest, right[11]);
}

#[test]
fn results_take_bounded_memory_until_they_are_dropped() {
    let (disk, mut held) = (Fixture::new(), Vec::new());
    let entries = [delivery(1, 1, 100_000)];
    (0..100).for_each(|_| held.extend(forecast(&disk, &[], &entries)));
    assert!((30..50).contains(&held.len()), "{}", held.len());
    held.clear();
    assert_eq!(forecast(&disk, &[], &entries).len(), 1);
}
