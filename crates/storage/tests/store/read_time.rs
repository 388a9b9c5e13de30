//! Views of a group at an earlier time.

use std::time::Duration;

use quorate_entity::{Rows, version_of};
use quorate_storage::View;
use tempfile::TempDir;

use crate::fixture::*;

fn entities(view: &View) -> Vec<(Vec<u8>, Vec<u8>)> {
    let mut all = Vec::new();
    let mut note = |key: &[u8], row: &[u8]| {
        all.push((key.to_vec(), row.to_vec()));
        std::ops::ControlFlow::Continue(())
    };
    view.scan(&b"e"[..]..&b"f"[..], false, &mut note).unwrap();
    all
}

#[test]
fn every_state_since_a_kept_checkpoint_is_shown_again_and_none_before_an_install() {
    let (mut rng, peer, fixture) = (fastrand::Rng::with_seed(0), Fixture::new(), Fixture::new());
    (1..=20).for_each(|message| peer.apply(1, delivery(1, message, 2000)));
    let page = quorate_protocol::Disk::export(&peer.store, group(1), None).unwrap().unwrap();
    quorate_protocol::Disk::install(&fixture.store, group(1), &page).unwrap();
    fixture.store.checkpoint().unwrap();
    fixture.store.keep_history(Duration::from_secs(3600));
    let mut states = Vec::new();
    for step in 0..150 {
        states.push((version_of(&fixture.view(1)).unwrap().unwrap(), entities(&fixture.view(1))));
        let message = rng.i64(1..30);
        fixture.apply(
            1,
            if rng.bool() { deletion(1, message) } else { delivery(1, message, rng.usize(..3000)) },
        );
        if step % 40 == 39 {
            fixture.store.checkpoint().unwrap();
        }
    }
    let at = |time| fixture.store.view_at(&fixture.view(1), time, &|| false).unwrap();
    for (time, expected) in &states {
        assert!(entities(&at(*time).unwrap()) == *expected, "at {time}");
    }
    assert!(at(states[0].0 - 1).is_none());
}

#[test]
fn a_state_whose_entries_have_been_trimmed_is_never_guessed() {
    let fixture = Fixture::open_with(TempDir::new().unwrap(), &CRAMPED);
    fixture.store.keep_history(Duration::from_secs(3600));
    (1..=3).for_each(|message| fixture.apply(1, delivery(1, message, 100)));
    let time = version_of(&fixture.view(1)).unwrap().unwrap() - 1;
    let at = || fixture.store.view_at(&fixture.view(1), time, &|| false).unwrap();
    eventually("the log is trimmed", || {
        (0..20).for_each(|_| fixture.apply(2, delivery(2, 1, 50_000)));
        fixture.store.checkpoint().unwrap();
        at().inspect(|view| assert_eq!(entities(view).len(), 2)).is_none()
    });
}

/// Bug 4605.
#[test]
fn a_read_of_the_recent_past_starts_from_the_state_that_an_earlier_one_has_left() {
    let fixture = Fixture::new();
    fixture.store.keep_history(Duration::from_secs(3600));
    let steps_back = |message| {
        let (time, expected) = (version_of(&fixture.view(1)).unwrap().unwrap(), entities(&fixture.view(1)));
        fixture.apply(1, delivery(1, message, 100));
        let steps = std::cell::Cell::new(0);
        let count = || {
            steps.update(|it| it + 1);
            false
        };
        assert!(
            entities(&fixture.store.view_at(&fixture.view(1), time, &count).unwrap().unwrap()) == expected
        );
        steps.get()
    };
    (1..=40).for_each(|message| fixture.apply(1, delivery(1, message, 50_000)));
    assert!(steps_back(41) > 0);
    assert_eq!(steps_back(42), 0);
}

#[test]
#[should_panic(expected = "known issue 10005:")]
fn known_issue_10005_a_group_that_was_just_installed_has_its_states_since_then() {
    let (peer, fixture) = (Fixture::new(), Fixture::new());
    fixture.store.keep_history(Duration::from_secs(3600));
    (1..=20).for_each(|message| peer.apply(1, delivery(1, message, 2000)));
    let page = quorate_protocol::Disk::export(&peer.store, group(1), None).unwrap().unwrap();
    quorate_protocol::Disk::install(&fixture.store, group(1), &page).unwrap();
    fixture.apply(1, delivery(1, 21, 100));
    let (time, expected) = (version_of(&fixture.view(1)).unwrap().unwrap(), entities(&fixture.view(1)));
    fixture.apply(1, delivery(1, 22, 100));
    let past = fixture.store.view_at(&fixture.view(1), time, &|| false).unwrap();
    assert!(
        entities(&past.expect("known issue 10005: it has no past until the next checkpoint")) == expected
    );
}
