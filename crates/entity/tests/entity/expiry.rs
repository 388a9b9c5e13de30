//! Which entities a policy deletes.

use std::time::Duration;

use quorate_entity::due::{Finding, Look, Policies, Policy};
use quorate_entity::pb::value::ValueType;
use quorate_entity::{Catalog, Commit, Mutation, ReadSet, pb, timestamp, wrong_indexes};
use quorate_protocol::GroupId;

use crate::build::{array, delete, embedded, int, query, upsert, value};
use crate::replica::{Replica, SECOND, START, id};

const HOUR: u64 = 3600 * SECOND;

fn time(micros: u64) -> pb::Value {
    value(ValueType::TimestampValue(timestamp(micros)))
}

fn policies(from: Option<u64>) -> Policies {
    let mut replica = Replica::default();
    replica.write([upsert("K/1", &[])]);
    let project = replica.entity("K/1").unwrap().key.unwrap().partition_id.unwrap().project_id;
    let policy = Policy { property: "expires".into(), within: Duration::from_secs(3600), from, earliest: 0 };
    Policies([(project, [("Message".into(), policy)].into())].into())
}

fn look(now: u64) -> Look {
    Look { group: GroupId([7; 16]), now, rank: 0 }
}

fn commit(replica: &mut Replica, commits: Vec<Vec<Mutation>>) {
    for deletes in commits {
        replica.apply(&[
            Commit::new(id(replica.applied.0), START, START, ReadSet::default(), deletes).into_txn()
        ]);
    }
}

fn left(replica: &Replica) -> Vec<String> {
    replica.keys(&query("User/ada", "Message", Vec::new(), &[]))
}

#[test]
fn only_a_timestamp_that_has_passed_deletes_its_entity_and_only_if_that_is_unchanged() {
    let (active, past, now) = (policies(Some(0)), || time(START + SECOND), START + 2 * HOUR);
    for is_declared_first in [true, false] {
        let mut replica = Replica::default();
        if is_declared_first {
            active.add_indexes(&mut replica.catalog);
        }
        let kept = [time(now + 1), int(5), array([past()]), embedded(&[("expires", past())]), past()];
        let gone = [past(), pb::Value { exclude_from_indexes: true, ..past() }, time(0), time(now)];
        let message = |(n, value)| upsert(&format!("User/ada/Message/{}", n + 1), &[("expires", value)]);
        replica.write(kept.into_iter().chain(gone).enumerate().map(message));
        replica.write([upsert("User/ada/Message/6/Body/1", &[("expires", past())])]);
        active.add_indexes(&mut replica.catalog);
        while replica.upkeep(None) {}

        for idle in [policies(None), policies(Some(now + 1)), Policies::default()] {
            assert!(
                matches!(look(now).for_expiry(&replica, &idle), Ok(Finding::Later(it)) if it > now / SECOND)
            );
            assert!(look(now).expired(&replica, &idle).unwrap().commits.is_empty());
        }
        assert_eq!(look(now).for_expiry(&replica, &active), Ok(Finding::Work));
        let commits = look(now).expired(&replica, &active).unwrap().commits;
        replica.write([upsert("User/ada/Message/5", &[("expires", time(now + HOUR))])]);
        commit(&mut replica, commits);
        assert_eq!(left(&replica), Vec::from_iter((1..=5).map(|n| format!("User/ada/Message/{n}"))));
        assert!(replica.entity("User/ada/Message/6/Body/1").is_some());
        let Ok(Finding::Later(next)) = look(now).for_expiry(&replica, &active) else { panic!() };
        assert!((now + 1..now + HOUR).contains(&(next * SECOND)));
        assert_eq!(wrong_indexes(&replica), Ok(Vec::new()));
        assert_eq!(replica.keys(&query("User/ada", "Message", Vec::new(), &["expires"])).len(), 4);
    }
}

#[test]
fn a_look_costs_what_has_expired_and_a_later_region_leaves_the_work_to_the_first() {
    let (active, mut replica) = (policies(Some(0)), Replica::default());
    active.add_indexes(&mut replica.catalog);
    let message = |n: u64| upsert(&format!("User/ada/Message/{n}"), &[("expires", time(START + n * HOUR))]);
    replica.write((1..=2000).map(message));
    let Ok(Finding::Later(first)) = look(START).for_expiry(&replica, &active) else { panic!() };
    let finding = |rank| Look { rank, ..look(first * SECOND) }.for_expiry(&replica, &active).unwrap();
    assert_eq!(
        [0, 1, 2].map(finding),
        [Finding::Work, Finding::Later(first + 64), Finding::Later(first + 128)]
    );
    replica.cost.take();
    let commits = look(START + 600 * HOUR).expired(&replica, &active).unwrap().commits;
    assert_eq!(Vec::from_iter(commits.iter().map(Vec::len)), [500, 100]);
    assert_eq!((replica.cost.get().gets, replica.cost.get().scanned), (601, 601));
}

/// Bug 6871.
#[test]
fn a_group_that_was_empty_when_the_policy_was_set_gets_its_index() {
    let (active, mut replica) = (policies(Some(0)), Replica::default());
    replica.catalog = Catalog::from_yaml("indexes: [{kind: Message, properties: [{name: date}]}]").unwrap();
    let message = || upsert("User/ada/Message/1", &[("expires", time(START))]);
    replica.write([message()]);
    replica.write([delete("User/ada/Message/1")]);
    active.add_indexes(&mut replica.catalog);
    while replica.upkeep(None) {}
    replica.write([message()]);
    assert_eq!(look(START + 2 * HOUR).for_expiry(&replica, &active), Ok(Finding::Work));
    assert_eq!(wrong_indexes(&replica), Ok(Vec::new()));
}
