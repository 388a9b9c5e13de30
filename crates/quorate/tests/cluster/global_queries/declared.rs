//! Queries without an ancestor whose indexes are declared, and so lie on the disks.

use std::collections::BTreeMap;

use fastrand::Rng;
use quorate_entity::pb;
use quorate_lab::Fault;
use quorate_lab::Region::{UsCentral, UsEast, UsWest};

use super::{Mail, all, check, name, three_nodes};
use crate::build::{self, Op, array, delete, filter, int, text, upsert};
use crate::rig::{Rig, eventually, metric};

const INDEXES: &str = "indexes:
- {kind: M, properties: [{name: folder}, {name: time}]}
- {kind: M, properties: [{name: tags, direction: desc}, {name: folder}, {name: time, direction: desc}, {name: __key__, direction: desc}]}
- {kind: M, ancestor: no, properties: [{name: tags}]}";

/// A query that one of those serves.
fn query(rng: &mut Rng) -> pb::Query {
    let folder = filter("folder", Op::Equal, text(["inbox", "trash"][rng.usize(..2)]));
    let bound = |rng: &mut Rng, name, most| {
        filter(
            name,
            rng.choice([Op::LessThan, Op::GreaterThanOrEqual, Op::NotEqual]).unwrap(),
            int(rng.i64(0..most)),
        )
    };
    let query = match rng.u8(..5) {
        0 => all("M", vec![folder], &["time"]),
        1 => all("M", vec![folder, bound(rng, "time", 30)], &["time"]),
        2 => all("M", vec![folder, filter("tags", Op::Equal, int(rng.i64(0..4)))], &["-time", "-__key__"]),
        3 => all("M", vec![filter("tags", Op::In, array([int(0), int(rng.i64(1..4))]))], &[]),
        _ => all("M", vec![bound(rng, "tags", 4)], &["tags"]),
    };
    pb::Query { limit: rng.bool().then(|| rng.i32(1..20)), ..query }
}

async fn change(mail: &Mail, entities: &mut BTreeMap<String, pb::Entity>, rng: &mut Rng) {
    let mut mutations = BTreeMap::new();
    for _ in 0..60 {
        let path = format!("U/{}/M/{}", rng.u8(1..20), rng.u8(1..8));
        let (mut tags, mut time) =
            (array((0..rng.usize(..3)).map(|_| int(rng.i64(0..4)))), int(rng.i64(0..30)));
        // A few have so many rows in the second index that they are kept apart.
        if rng.u8(..20) == 0 {
            (tags, time) = (array((0..40).map(int)), array((10..50).map(int)));
        }
        let properties =
            [("folder", text(["inbox", "trash"][rng.usize(..2)])), ("time", time), ("tags", tags)];
        let entity = build::entity(&path, &properties);
        entities.remove(&name(&entity));
        if rng.u8(..4) == 0 {
            mutations.insert(path.clone(), delete(&path));
        } else {
            mutations.insert(path.clone(), upsert(&path, &properties));
            entities.insert(name(&entity), entity);
        }
    }
    mail.write(mutations.into_values()).await;
}

async fn searches(rig: &Rig, by: &str) -> u64 {
    let series = format!("quorate_global_searches_total{{by=\"{by}\"}}");
    quorate_lab::metric(&rig.node(UsEast).endpoint, &series).await.unwrap().unwrap_or(0)
}

/// Bug 6050.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_declared_index_gives_every_answer_after_a_build_a_restart_and_a_refill() {
    let (rig, mut rng, mut entities) = (three_nodes().await, Rng::with_seed(6050), BTreeMap::new());
    let at = |region| Mail::at(&rig.node(region).endpoint);
    change(&at(UsEast), &mut entities, &mut rng).await;
    let file = rig.save("index.yaml", INDEXES);
    for round in 0..4 {
        let node = rig.name(UsEast);
        match round {
            0 => drop(rig.command(&format!("index apply --wait {file}"))),
            1 => drop(
                rig.command(&format!("index drop {file}"))
                    + &rig.command(&format!("index apply --wait {file} --project mail")),
            ),
            2 => rig.inject(Fault::Kill { node }).await,
            _ => rig.inject(Fault::Wipe { node }).await,
        }
        change(&at([UsCentral, UsWest][round % 2]), &mut entities, &mut rng).await;
        rig.mend().await;
        let mail = at(UsEast);
        eventually("the index is used", async || {
            mail.results(&all("M", Vec::new(), &["tags"])).await.is_ok()
                && searches(&rig, "declared").await > 0
        })
        .await;
        let (otherwise, mut answered) = (searches(&rig, "memory").await, 0);
        for _ in 0..2 {
            // Until then, a group is searched whatever its keys say.
            eventually("no group is pending", async || {
                metric(rig.node(UsEast), "quorate_pending_groups").await == 0
            })
            .await;
            for is_changed in [false, true] {
                if is_changed {
                    change(&mail, &mut entities, &mut rng).await;
                }
                for _ in 0..4 {
                    let query = query(&mut rng);
                    answered += usize::from(check(&mail, &entities, query, rng.fork()).await);
                }
            }
        }
        assert_eq!(searches(&rig, "memory").await, otherwise);
        assert!(answered >= 8, "{answered}");
    }
    assert!(rig.command("index list --yaml --project mail").contains("ancestor: false"));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_query_at_a_time_finds_what_a_declared_index_no_longer_has() {
    let rig = three_nodes().await;
    let (mail, file) = (Mail::at(&rig.node(UsEast).endpoint), rig.save("index.yaml", INDEXES));
    rig.command(&format!("index apply --wait {file}"));
    let then = mail.write((1..=5).map(|user| upsert(&format!("U/{user}/M/1"), &[("tags", int(user))]))).await;
    mail.write([delete("U/2/M/1"), upsert("U/3/M/1", &[("tags", int(9))])]).await;
    eventually("no group is pending", async || metric(rig.node(UsEast), "quorate_pending_groups").await == 0)
        .await;
    let early = all("M", vec![filter("tags", Op::LessThan, int(5))], &["tags"]);
    assert_eq!([mail.as_of(then).keys(&early).await.len(), mail.keys(&early).await.len()], [4, 2]);
    assert_eq!(searches(&rig, "memory").await, 0);
}
