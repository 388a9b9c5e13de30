//! A listing that the store has kept is byte for byte what running the query would give.

use quorate_entity::pb::mutation::Operation;
use quorate_entity::pb::value::ValueType;
use quorate_entity::{Catalog, Read, Reply, pb};
use quorate_protocol::{Disk, Entry, Record};
use quorate_storage::View;

use crate::fixture::{Fixture, OPTIONS, deletion, delivery, entry_of, group, head, key, scope};
use crate::history::folder_with;

const BY_TIME: &str =
    "indexes: [{kind: Message, ancestor: yes, properties: [{name: time, direction: desc}]}]";

pub fn query(user: i64, kind: Option<&str>, limit: i32) -> pb::Query {
    let property = |name: &str| Some(pb::PropertyReference { name: name.into() });
    let ancestor = pb::PropertyFilter {
        property: property("__key__"),
        op: pb::property_filter::Operator::HasAncestor.into(),
        value: Some(pb::Value {
            value_type: Some(ValueType::KeyValue(key(user, None))),
            ..Default::default()
        }),
    };
    let newest = pb::PropertyOrder {
        property: property("time"),
        direction: pb::property_order::Direction::Descending.into(),
    };
    pb::Query {
        kind: Vec::from_iter(kind.map(|name| pb::KindExpression { name: name.into() })),
        filter: Some(pb::Filter { filter_type: Some(pb::filter::FilterType::PropertyFilter(ancestor)) }),
        order: Vec::from_iter((kind == Some("Message")).then_some(newest)),
        limit: Some(limit),
        ..Default::default()
    }
}

/// Queries of messages that differ only in their limits, one of the root, one of all kinds, and a count.
pub fn reads(user: i64) -> Vec<Read> {
    let listings = [(Some("Message"), 3), (Some("Message"), 4), (Some("User"), 3), (None, 20)];
    let listings = listings.map(|(kind, limit)| Read::query(scope(), None, query(user, kind, limit), None));
    let count = pb::aggregation_query::aggregation::Operator::Count(Default::default());
    let aggregation = pb::AggregationQuery {
        query_type: Some(pb::aggregation_query::QueryType::NestedQuery(query(user, Some("Message"), 99))),
        aggregations: vec![pb::aggregation_query::Aggregation {
            operator: Some(count),
            ..Default::default()
        }],
    };
    listings
        .into_iter()
        .chain([Read::aggregation(scope(), None, aggregation)])
        .map(|read| read.unwrap().1)
        .collect()
}

pub fn run(view: &View, read: &Read) -> Reply {
    quorate_entity::read(view, view.head().applied, read).unwrap()
}

fn root_write(user: i64) -> Entry {
    entry_of(Operation::Upsert(pb::Entity { key: Some(key(user, None)), ..Default::default() }))
}

#[test]
fn a_kept_listing_outlives_writes_of_other_kinds_and_is_not_given_to_a_transaction() {
    let (disk, read) = (Fixture::new(), reads(1).remove(0));
    disk.apply(1, delivery(1, 1, 2000));
    let view = disk.view(1);
    disk.store.offer_listing(&view, &read, &run(&view, &read));
    disk.apply(1, root_write(1));
    assert_eq!(disk.store.cached_listing(group(1), &read).unwrap().0.body, run(&disk.view(1), &read).body);
    assert!(disk.store.cached_listing(group(1), &read.clone().observing()).is_none());
}

#[test]
fn a_kept_listing_is_patched_unless_an_entity_that_it_left_out_may_move_up() {
    let (disk, read) = (Fixture::new(), reads(1).remove(0));
    (1..=5).for_each(|message| disk.apply(1, delivery(1, message, 2000)));
    disk.store.offer_listing(&disk.view(1), &read, &run(&disk.view(1), &read));
    for change in [delivery(1, 6, 10), delivery(1, 5, 20), deletion(1, 1), delivery(1, 2, 30)] {
        disk.apply(1, change);
        assert_eq!(
            disk.store.cached_listing(group(1), &read).unwrap().0.body,
            run(&disk.view(1), &read).body
        );
    }
    disk.apply(1, deletion(1, 5));
    disk.apply(1, delivery(1, 1, 10));
    assert!(disk.store.cached_listing(group(1), &read).is_none());
}

#[test]
fn a_kept_listing_is_never_stale_whatever_changes_the_group() {
    let (mut rng, disk) = (fastrand::Rng::with_seed(0), Fixture::open(folder_with(&Default::default())));
    // Reads that have been answered, and that finish later, as cold ones do.
    let (mut late, mut hits) = (Vec::<(View, Read)>::new(), 0);
    for step in 0..6000 {
        let (user, message) = (rng.i64(1..=3), rng.i64(1..=8));
        match rng.u16(..1000) {
            0..60 => disk.apply(user, delivery(user, message, rng.choice([10, 1500]).unwrap())),
            60..90 => disk.apply(user, deletion(user, message)),
            90..130 => disk.apply(user, root_write(user)),
            130..140 => disk.apply(user, Entry::default()),
            140..150 => {
                // A repair: other rows, at the same slot if there is one.
                let mut log = vec![delivery(user, message, 1500)];
                log.resize(disk.view(user).head().applied.0.max(1) as usize, Entry::default());
                let source = Fixture::open(folder_with(&Default::default()));
                source.store.apply(group(user), &log, head(log.len() as u64)).unwrap();
                disk.store
                    .install(group(user), &source.store.export(group(user), None).unwrap().unwrap())
                    .unwrap();
            }
            150..156 => disk.write(step, vec![Record::Forget(group(user).shard(OPTIONS.shards))]),
            156..166 => disk.store.checkpoint().unwrap(),
            166..170 => {
                let catalog =
                    if rng.bool() { Catalog::from_yaml(BY_TIME).unwrap() } else { Catalog::default() };
                disk.store.set_catalog(catalog).unwrap();
            }
            170..600 => late.push((disk.view(user), rng.choice(reads(user)).unwrap())),
            _ if late.is_empty() => {}
            _ => {
                let (view, read) = late.remove(late.len() - 1 - rng.usize(..late.len().min(4)));
                disk.store.offer_listing(&view, &read, &run(&view, &read));
            }
        }
        for (user, read) in (1..=3).flat_map(|user| reads(user).into_iter().map(move |read| (user, read))) {
            if let Some((kept, _)) = disk.store.cached_listing(group(user), &read) {
                assert!(kept.body == run(&disk.view(user), &read).body, "step {step}");
                hits += 1;
            }
        }
    }
    assert!(hits > 5000, "only {hits} listings were found in the cache");
}
