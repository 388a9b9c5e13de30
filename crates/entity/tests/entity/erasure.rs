//! Deletions are remembered by time, and an erasure forgets them.

use std::collections::BTreeMap;

use quorate_entity::due::{Finding, Look};
use quorate_entity::pb::property_filter::Operator as Op;
use quorate_entity::{
    Commit, Format, GivenUp, Mutation, NOT_EMPTY, Outcome, ReadSet, erased_at, pb, version_of,
};
use quorate_protocol::GroupId;

use crate::build::{array, delete, embedded, filter, int, mask, query, scope, upsert};
use crate::replica::{Replica, SECOND, START, id, listing};

const DAY: u64 = 86_400 * SECOND;
const ORDER: &str = "User/ada/__entity_group__/1";

fn commit(
    replica: &mut Replica,
    format: Format,
    now: u64,
    mutations: impl IntoIterator<Item = pb::Mutation>,
) -> Outcome {
    let mutations = mutations.into_iter().map(|it| Mutation::new(scope(), it, || 77).unwrap()).collect();
    let commit = Commit::new(id(replica.applied.0), now, now, ReadSet::default(), mutations);
    replica.apply(&[commit.in_format(format).into_txn()]).remove(0)
}

fn version(outcome: Outcome) -> u64 {
    match outcome {
        Outcome::Committed(committed) => committed.version,
        refusal => panic!("{refusal:?}"),
    }
}

/// Makes these entities and deletes them, and returns the version of the deletion.
fn churn(replica: &mut Replica, format: Format, now: u64, paths: &[String]) -> u64 {
    version(commit(replica, format, now, paths.iter().map(|it| upsert(it, &[]))));
    version(commit(replica, format, now, paths.iter().map(|it| delete(it))))
}

fn notes(numbers: std::ops::Range<usize>) -> Vec<String> {
    numbers.map(|n| format!("User/ada/Note/secret{n}")).collect()
}

fn deleted_since(replica: &Replica, since: u64) -> Option<Vec<String>> {
    let query = query(
        "User/ada",
        "__deleted__",
        vec![filter("__version__", Op::GreaterThan, int(since as i64))],
        &[],
    );
    replica.read(&listing(&query)).check_end().ok()?;
    let mut keys = replica.keys(&query);
    keys.sort();
    Some(keys)
}

fn has_a_secret(replica: &Replica) -> bool {
    replica.rows.0.iter().any(|(key, value)| [key, &value[..]].concat().windows(6).any(|it| it == b"secret"))
}

fn pages(replica: &Replica) -> usize {
    replica.rows.0.keys().filter(|key| key.len() > 1 && key[0] == b'd').count()
}

/// Bug 6053. The group begins in the ring, and transactions of format 5 go on arriving after it has left that.
#[test]
fn a_group_tells_all_deletions_of_thirty_days_and_never_only_some() {
    for seed in 0..12 {
        let (mut random, mut replica) = (fastrand::Rng::with_seed(seed), Replica::default());
        let (mut now, mut made, mut history) = (START, 0, BTreeMap::<u64, Vec<String>>::new());
        let (rounds_in_the_ring, mut erased, mut refused) = (random.usize(..12), 0, 0);
        let mut listed_from = u64::MAX;
        for round in 0..40 {
            now += random.choice([SECOND, SECOND, DAY, DAY, 9 * DAY, 31 * DAY]).unwrap();
            let format = match round.cmp(&rounds_in_the_ring) {
                std::cmp::Ordering::Less => Format::Five,
                std::cmp::Ordering::Equal => Format::Six,
                std::cmp::Ordering::Greater => random.choice([Format::Five, Format::Six]).unwrap(),
            };
            let paths = notes(made..made + random.choice([1, 3, 16, 40, 900]).unwrap());
            made += paths.len();
            let deleted = churn(&mut replica, format, now, &paths);
            history.insert(deleted, paths);
            if format == Format::Six {
                listed_from = listed_from.min(deleted);
                if random.u8(..12) == 0 {
                    version(commit(&mut replica, format, now, [delete(ORDER)]));
                    erased = deleted;
                }
            }
            let since = random.choice(history.keys().rev().take(10).copied().collect::<Vec<_>>()).unwrap();
            let mut expected = Vec::from_iter(history.range(since + 1..).flat_map(|(_, it)| it.clone()));
            expected.sort();
            let Some(told) = deleted_since(&replica, since) else {
                let (&first_lacking, _) = history.range(since + 1..).next().unwrap();
                assert!(
                    first_lacking < now - 30 * DAY || since < erased || since < listed_from,
                    "seed {seed}, round {round}"
                );
                refused += 1;
                continue;
            };
            assert!(told == expected && since >= erased, "seed {seed}, round {round}");
        }
        assert!((1..36).contains(&refused), "seed {seed}: {refused}");
        churn(&mut replica, Format::Six, now + 31 * DAY, &notes(0..1));
        assert_eq!(pages(&replica), 0, "seed {seed}");
    }
}

#[test]
fn old_deletions_are_dropped_while_newer_ones_go_on() {
    let mut replica = Replica::default();
    let each_day = |day: usize| {
        churn(&mut replica, Format::Six, START + day as u64 * DAY, &notes(16 * day..16 * day + 16))
    };
    let versions = Vec::from_iter((0..100).map(each_day));
    assert_eq!(pages(&replica), 31);
    assert_eq!(
        [67, 68].map(|day| deleted_since(&replica, versions[day]).map(|it| it.len())),
        [None, Some(31 * 16)]
    );
}

#[test]
fn a_group_keeps_only_so_many_deletions_however_recent() {
    let mut replica = Replica::default();
    let each = |part: usize| churn(&mut replica, Format::Six, START, &notes(1024 * part..1024 * part + 1024));
    let versions = Vec::from_iter((0..66).map(each));
    assert_eq!(pages(&replica), 4096);
    assert_eq!(
        [0, 1].map(|part| deleted_since(&replica, versions[part]).map(|it| it.len())),
        [None, Some(65_536)]
    );
}

/// Bug 6052.
#[test]
fn an_erasure_leaves_no_key_in_any_row() {
    for (format, count) in [(Format::Five, 3), (Format::Five, 2500), (Format::Six, 2500)] {
        let mut replica = Replica::default();
        let before = version(commit(&mut replica, format, START, [upsert("User/ada/Note/secret", &[])]));
        churn(&mut replica, format, START, &notes(0..count));
        for too_soon in [vec![], vec![delete("User/ada/Note/secret"), upsert("User/ada", &[])]] {
            let refusal =
                commit(&mut replica, Format::Six, START, [delete(ORDER)].into_iter().chain(too_soon));
            assert!(format!("{refusal:?}").contains(NOT_EMPTY), "{refusal:?}");
        }
        assert!(has_a_secret(&replica) && erased_at(&replica) == Ok(0));
        let erased = version(commit(
            &mut replica,
            Format::Six,
            START,
            [delete(ORDER), delete("User/ada/Note/secret")],
        ));
        assert!(!has_a_secret(&replica) && erased_at(&replica) == Ok(erased));
        assert_eq!(
            [0, before, erased].map(|since| deleted_since(&replica, since)),
            [Some(vec![]), None, Some(vec![])]
        );

        let based_on = |version: u64| pb::Mutation {
            conflict_detection_strategy: Some(pb::mutation::ConflictDetectionStrategy::BaseVersion(
                version as i64,
            )),
            ..upsert("User/ada/Note/secret", &[])
        };
        churn(&mut replica, Format::Six, START, &notes(0..20));
        assert_eq!(deleted_since(&replica, erased).unwrap().len(), 20);
        assert!(matches!(commit(&mut replica, Format::Six, START, [based_on(before)]), Outcome::Invalid(_)));
        version(commit(&mut replica, Format::Six, START, [based_on(erased)]));
        assert!(replica.entity("User/ada/Note/secret").is_some());
    }
}

#[test]
fn only_a_plain_delete_of_that_one_key_orders_an_erasure() {
    let is_taken = |mutation| Mutation::new(scope(), mutation, || 77).is_ok();
    let conflict_detection_strategy = Some(pb::mutation::ConflictDetectionStrategy::BaseVersion(5));
    assert!(is_taken(delete(ORDER)));
    assert!(
        !is_taken(upsert(ORDER, &[]))
            && !is_taken(pb::Mutation { conflict_detection_strategy, ..delete(ORDER) })
    );
    for path in [
        "User/ada/__entity_group__/2",
        "User/ada/Note/1/__entity_group__/1",
        "__entity_group__/1",
        "__a__/1/__entity_group__/1",
    ] {
        assert!(!is_taken(delete(path)), "{path}");
    }
}

/// Bug 5730.
#[test]
fn a_query_from_before_its_group_was_given_up_no_longer_holds() {
    let mut replica = Replica::default();
    replica.write([upsert("User/ada/Note/1", &[])]);
    let observed = replica.observe(listing(&query("User/ada", "Note", vec![], &[])));
    replica.applied = replica.applied.next();
    let rows = GivenUp::new(START + SECOND, 0).into_rows(replica.applied);
    let mut emptied =
        Replica { rows: quorate_entity::MemoryRows(rows), applied: replica.applied, ..Replica::default() };
    assert!(matches!(emptied.commit(observed, vec![upsert("User/ada", &[])]), Outcome::Aborted { .. }));
}

/// Adds twenty days to one property by masks, and returns how many were taken.
fn grow(replica: &mut Replica, format: Format) -> usize {
    let point = |n| pb::Value { exclude_from_indexes: true, ..embedded(&[("v", int(n))]) };
    let add = |day: &i64| {
        let days = embedded(&[(&format!("day{day}"), array((0..2000).map(point)))]);
        let mutation = pb::Mutation {
            property_mask: mask(&[&format!("days.day{day}")]),
            ..upsert("User/ada", &[("days", days)])
        };
        matches!(commit(replica, format, START, [mutation]), Outcome::Committed(_))
    };
    (0..20).take_while(add).count()
}

/// Bug 5285.
#[test]
fn masks_cannot_make_a_property_that_no_mutation_could_carry() {
    assert_eq!([Format::Five, Format::Six].map(|format| grow(&mut Replica::default(), format)), [20, 15]);
}

/// Bug 9107.
#[test]
fn tens_of_thousands_of_deletions_are_listed_although_their_keys_are_long() {
    let (mut replica, root) = (Replica::default(), format!("Site/{}", "s".repeat(1400)));
    let known = version(commit(&mut replica, Format::Six, START, [upsert(&root, &[])])) as i64;
    for first in (0..60_000).step_by(2000) {
        let paths = Vec::from_iter((first..first + 2000).map(|n| format!("{root}/Page/{n:p>900}")));
        churn(&mut replica, Format::Six, START, &paths);
    }
    let all = query(&root, "__deleted__", vec![filter("__version__", Op::GreaterThan, int(known))], &[]);
    let first = pb::Query { limit: Some(10), ..all };
    assert!(replica.read(&listing(&first)).work < quorate_entity::Meter::MAX_WORK / 2);
    assert_eq!(replica.results(&first).len(), 10);
}

/// Known issue 46. Some groups are still in the ring.
#[test]
fn an_idle_group_forgets_exactly_the_deletions_that_have_had_their_time() {
    for seed in 0..24 {
        let (mut random, mut replica) = (fastrand::Rng::with_seed(seed), Replica::default());
        let (mut now, mut made, mut history) = (START, 0, BTreeMap::<u64, Vec<String>>::new());
        let format = if seed % 3 == 0 { Format::Five } else { Format::Six };
        for _ in 0..random.usize(1..8) {
            now += random.choice([SECOND, DAY, 3 * DAY]).unwrap();
            let paths = notes(made..made + random.choice([1, 3, 16, 21, 250]).unwrap());
            made += paths.len();
            history.insert(churn(&mut replica, format, now, &paths), paths);
        }
        let (group, version) = (GroupId(random.u128(..).to_be_bytes()), version_of(&replica).unwrap());
        let finding = |replica: &Replica, now| Look { group, now, rank: 0 }.for_deletions(replica).unwrap();
        assert!(matches!(finding(&replica, START + 30 * DAY), Finding::Later(_)));
        for (&deleted, paths) in &history {
            assert_eq!(finding(&replica, deleted + 37 * DAY), Finding::Work);
            let now = deleted + 30 * DAY + 1;
            for _ in 0..2 {
                assert_eq!(
                    replica.apply(&[Commit::tidy(id(replica.applied.0), now, now).into_txn()]),
                    [Outcome::Done]
                );
            }
            assert_ne!(finding(&replica, now), Finding::Work);
            let mut later = Vec::from_iter(history.range(deleted + 1..).flat_map(|(_, it)| it.clone()));
            later.sort();
            assert_eq!(
                [deleted - 1, deleted].map(|it| deleted_since(&replica, it)),
                [None, Some(later.clone())]
            );
            assert_eq!(deleted_since(&replica, 0), Some(later), "{paths:?}");
        }
        assert_eq!((has_a_secret(&replica), pages(&replica)), (false, 0));
        assert_eq!(
            (finding(&replica, u64::MAX / 2), version_of(&replica).unwrap()),
            (Finding::Nothing, version)
        );
    }
}

#[test]
fn an_erased_group_is_tidied_until_no_outcome_names_a_key() {
    let mut replica = Replica::default();
    let contact = "User/ada/Contact/secret";
    for number in 0..200 {
        version(commit(&mut replica, Format::Six, START + number, [upsert(contact, &[])]));
    }
    commit(&mut replica, Format::Six, START + 200, [crate::build::insert(contact, &[])]);
    let look = |now| Look { group: GroupId::default(), now, rank: 0 };
    assert_eq!(look(START + DAY).for_outcomes(&replica.rows, START + DAY), Ok(Finding::Nothing));
    version(commit(&mut replica, Format::Six, START + 201, [delete(contact), delete(ORDER)]));
    assert!(has_a_secret(&replica));

    let mut now = START + SECOND;
    loop {
        match look(now).for_outcomes(&replica.rows, now).unwrap() {
            Finding::Nothing => break,
            Finding::Later(second) => now = second * SECOND,
            Finding::Work => drop(replica.apply(&[Commit::tidy(id(replica.applied.0), now, now).into_txn()])),
        }
        assert!(now < START + 35 * 60 * SECOND && replica.applied.0 < 300);
    }
    assert!(!has_a_secret(&replica));
}
