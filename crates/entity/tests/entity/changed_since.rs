//! Queries of `__version__`, and the record of deletions, by which a device keeps its copy of a group.

use std::collections::BTreeMap;

use quorate_entity::pb::property_filter::Operator as Op;
use quorate_entity::{Invalid, Outcome, Read, ReadSet, describe, pb};
use quorate_protocol::{Footprint, Txn};

use crate::build::{aggregation, delete, filler, filter, int, key, projection, query, scope, text, upsert};
use crate::replica::{Replica, listing, txn};

const BY_VERSION: &str = "indexes: [{kind: Message, properties: [{name: __version__}]}]";

fn since(kind: &str, version: u64) -> pb::Query {
    query("User/ada", kind, vec![filter("__version__", Op::GreaterThan, int(version as i64))], &[])
}

fn name_of(result: &pb::EntityResult) -> String {
    describe(result.entity.as_ref().unwrap().key.as_ref().unwrap())
}

fn version(replica: &Replica) -> u64 {
    let [only] = &replica.results(&query("User/ada", "__entity_group__", vec![], &[]))[..] else { panic!() };
    assert_eq!(only.entity.as_ref().unwrap().properties["__version__"], int(only.version));
    only.version as u64
}

fn is_too_far_behind(replica: &Replica, version: u64) -> bool {
    matches!(replica.read(&listing(&since("__deleted__", version))).check_end(), Err(Invalid::OutOfRange(_)))
}

/// The same transaction as `c64d4c4` would have made it.
fn in_format_4(txn: Txn) -> Txn {
    let mut plain = match quorate_entity::unseal(&txn).unwrap() {
        plain @ [5, ..] => plain.to_vec(),
        packed => {
            let (length, block) = postcard::from_bytes(&packed[1..]).unwrap();
            lz4_flex::block::decompress(block, length).unwrap()
        }
    };
    plain[0] = 4;
    Txn { body: quorate_entity::seal(txn.id, plain), ..txn }
}

#[test]
fn a_device_that_asks_only_for_what_has_changed_has_the_whole_group() {
    for seed in 0..20 {
        let (mut random, mut replica) =
            (fastrand::Rng::with_seed(seed), Replica::with(["", BY_VERSION][seed as usize % 2]));
        let mut devices = ["Message", ""].map(|kind| (kind, 0, BTreeMap::new()));
        for _ in 0..300 {
            let paths = (0..random.usize(1..6)).map(|_| match (random.u8(..6), random.i64(1..9)) {
                (0, _) => "User/ada".to_owned(),
                (1, id) => format!("User/ada/Message/{id}/Body/1"),
                (2, id) => format!("User/ada/Message/a\0\u{1}é{id}"),
                (3, id) => format!("User/ada/Message/{}", -(1i64 << (7 * id))),
                (_, id) => format!("User/ada/Message/{}", 1i64 << (7 * id)),
            });
            let paths = std::collections::BTreeSet::from_iter(paths);
            replica.write(paths.iter().map(|path| match random.usize(..3) {
                0 => delete(path),
                size => upsert(path, &[("text", filler(3000 * (size - 1)))]),
            }));
            for (kind, known, copy) in devices.iter_mut().filter(|_| random.u8(..10) == 0) {
                replica
                    .results(&since("__deleted__", *known))
                    .iter()
                    .for_each(|it| _ = copy.remove(&name_of(it)));
                let changed = replica.results(&since(kind, *known));
                assert!(
                    changed.is_sorted_by_key(|it| it.version)
                        && changed.iter().all(|it| it.version as u64 > *known)
                );
                copy.extend(changed.iter().map(|it| (name_of(it), it.version)));
                *known = version(&replica);
                let all = replica.results(&query("User/ada", kind, vec![], &[]));
                assert_eq!(*copy, all.iter().map(|it| (name_of(it), it.version)).collect(), "seed {seed}");
            }
        }
    }
}

#[test]
fn a_large_group_gets_an_index_of_versions_and_a_projection_shows_them() {
    let mut replica = Replica::default();
    let known = replica.write((1..=400).map(|n| upsert(&format!("User/ada/Message/{n}"), &[]))).version;
    let newest = replica.write([upsert("User/ada/Message/7", &[])]).version;
    let changed = pb::Query { projection: projection(&["__version__"]), ..since("Message", known) };
    let scanning = replica.read(&listing(&changed));
    while replica.upkeep(scanning.wanted().as_ref()) {}
    assert!(replica.read(&listing(&changed)).work * 10 < scanning.work);
    let shown =
        |replica: &Replica| Vec::from_iter(replica.results(&changed).into_iter().flat_map(|it| it.entity));
    let expected =
        [crate::build::entity("User/ada/Message/7", &[("__version__", int(newest as i64))]).properties];
    assert!(shown(&replica).into_iter().map(|it| it.properties).eq(expected.clone()));

    // Format 11 would have left that index without rows, in the state `Ready`. Today's state has six bytes.
    replica.rows.0.retain(|key, _| quorate_entity::is_replicated(key));
    let head = replica.rows.0.get_mut(quorate_entity::HEAD_ROW).unwrap();
    let rest = quorate_entity::replicated_part(quorate_entity::HEAD_ROW, head).unwrap();
    *head = [&head[..head.len() - rest.len() - 6], &[1], rest].concat().into();
    assert!(shown(&replica).into_iter().map(|it| it.properties).eq(expected));
}

#[test]
fn deletions_are_filtered_sorted_and_counted_like_entities() {
    let (mut replica, paths) =
        (Replica::default(), ["Message/1", "Message/2", "Message/2/Body/1", "Event/1"]);
    let paths = paths.map(|path| format!("User/ada/{path}"));
    replica.write(paths.iter().map(|path| upsert(path, &[])));
    let versions = paths.each_ref().map(|path| replica.write([delete(path)]).version as i64);
    let found = |query| Vec::from_iter(replica.results(&query).iter().map(|it| (name_of(it), it.version)));
    let expected = |places: [usize; 2]| places.map(|it| (describe(&key(&paths[it])), versions[it]));
    let of_messages = vec![filter("kind", Op::Equal, text("Message"))];
    assert_eq!(found(query("User/ada", "__deleted__", of_messages, &["-__version__"])), expected([1, 0]));
    assert_eq!(found(query(&paths[1], "__deleted__", vec![], &[])), expected([1, 2]));
    assert_eq!(
        replica
            .aggregate(aggregation(since("__deleted__", versions[0] as u64), "size"))
            .iter()
            .filter(|it| **it == int(3))
            .count(),
        1
    );
    assert!(Read::query(scope(), None, query(&paths[0], "__entity_group__", vec![], &[]), None).is_err());
}

#[test]
fn a_device_is_told_when_the_record_may_lack_a_deletion_and_only_then() {
    let (mut replica, mut known) = (Replica::default(), Vec::new());
    assert!(!is_too_far_behind(&replica, 1) && is_too_far_behind(&replica, 2));
    for round in 0..30 {
        let paths = Vec::from_iter((1..=89).map(|n| format!("User/ada/Message/{}", 100 * round + n)));
        known.push(replica.write(paths.iter().map(|path| upsert(path, &[]))).version);
        replica.write(paths.iter().map(|path| delete(path)));
        assert!(is_too_far_behind(&replica, known[0] - 1), "the group never had that version");
    }
    for (rounds, &version) in (1..).zip(known.iter().rev()) {
        // 23 rounds have 2,047 deletions.
        assert_eq!(is_too_far_behind(&replica, version), rounds > 23);
        assert!(rounds > 23 || replica.results(&since("__deleted__", version)).len() == 89 * rounds);
    }
    let (ahead, long) = (version(&replica) + 1, format!("User/ada/Message/{}", "x".repeat(1024)));
    assert!(
        !is_too_far_behind(&replica, 0)
            && is_too_far_behind(&replica, 1)
            && is_too_far_behind(&replica, ahead)
    );
    assert!(replica.read(&listing(&since("__deleted__", ahead)).lagging()).check_end().is_ok());

    for (path, is_old) in [(&*long, false), ("User/ada/Message/1", true)] {
        let before = replica.write([upsert(path, &[]), upsert("User/ada", &[])]).version;
        let deletion = txn(replica.applied.0, ReadSet::default(), vec![delete(path)]);
        replica.apply(&[if is_old { in_format_4(deletion) } else { deletion }]);
        let after = version(&replica);
        replica.write([delete("User/ada")]);
        assert!(is_too_far_behind(&replica, before));
        assert_eq!(replica.keys(&since("__deleted__", after)), ["User/ada"]);
    }
}

#[test]
fn a_transaction_that_has_asked_what_changed_conflicts_with_the_next_change() {
    let mut replica = Replica::default();
    let known = replica.write([upsert("User/ada/Message/1", &[])]).version;
    for (kind, change) in [
        ("Message", upsert("User/ada/Message/1", &[])),
        ("__deleted__", delete("User/ada/Message/1")),
        ("__entity_group__", upsert("User/ada/Event/1", &[])),
    ] {
        let (mut replica, read) = (replica.clone(), listing(&since(kind, known)));
        assert_eq!(read.footprint() == Footprint::Everything && !read.is_cacheable(), kind != "Message");
        let commit = txn(99, replica.observe(read), vec![upsert("User/ada", &[])]);
        let commits =
            |replica: &Replica, txn| matches!(replica.clone().apply(&[txn])[..], [Outcome::Committed(_)]);
        assert!(commits(&replica, commit.clone()));
        replica.write([change]);
        assert!(!commits(&replica, commit.clone()), "{kind}");
        assert!(kind != "Message" || commits(&replica, in_format_4(commit)), "format 4 knows no versions");
    }
}
