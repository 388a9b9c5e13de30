//! Any bytes, as a consumer's position in the feed. Its checksum has no key, so a client can forge all of it.

#![no_main]
#![allow(dead_code, reason = "the module does more than fuzzing needs")]

#[path = "../../crates/node/src/router/changes/position.rs"]
mod position;

use std::sync::{LazyLock, Mutex};

use libfuzzer_sys::{fuzz_mutator, fuzz_target};
use position::Position;
use prost::Message;
use quorate_entity::feed::{Bookmark, FeedPage, Question, Room, Selection};
use quorate_entity::scan::ScanGroupsRequest;
use quorate_entity::{group_of, strong_hash};
use quorate_fuzz::build::{delete, key, upsert};
use quorate_fuzz::replica::{Replica, START};
use quorate_protocol::GroupId;

#[derive(Debug)]
pub enum FeedError {
    BadPosition(&'static str),
    OtherCluster,
}

const SHARDS: u16 = 4;

static REPLICA: LazyLock<Mutex<Replica>> = LazyLock::new(|| {
    let [_, mut replica] = quorate_fuzz::replicas();
    let paths = ["A/1", "K/71", "K/72", "Z/1", "Z/2"].map(|it| format!("K/root/{it}"));
    replica.write(paths.iter().map(|path| upsert(path, &[])));
    replica.write([delete(&paths[1]), delete(&paths[3])]);
    replica.into()
});

fn selection() -> Selection {
    let entity = REPLICA.lock().unwrap().entity("K/root/A/1").unwrap();
    let project_id = entity.key.unwrap().partition_id.unwrap().project_id;
    Selection::new(&ScanGroupsRequest { project_id, ..Default::default() }, &["K".into()]).unwrap()
}

fuzz_target!(|data: &[u8]| {
    let [first, last, content @ ..] = data else { return };
    let (range, selection) = (GroupId([*first.min(last); 16])..=GroupId([*last.max(first); 16]), selection());
    let sealed = [content, &strong_hash::<8>(content)].concat();
    let Ok(position) = Position::decode(&sealed, &selection, range.clone(), SHARDS) else { return };
    assert!(position.turn < position.lanes.len());
    for (place, lane) in position.lanes.iter().enumerate() {
        let (shard, groups) = position.groups_of(place, SHARDS);
        assert!(shard.0 < SHARDS && !groups.is_empty() && range.contains(groups.start()));
        assert!(lane.pass.iter().all(|pass| groups.contains(&pass.next)));
        page(&selection, lane.since, lane.pass.as_ref().and_then(|pass| pass.bookmark.as_ref()));
    }
    let again = Position::decode(&position.encode(), &selection, range, SHARDS).unwrap();
    assert_eq!(again.encode(), position.encode());
});

/// Reads a short page, which must have only the selected kind. Returns where the next would begin.
fn page(selection: &Selection, since: u64, bookmark: Option<&Bookmark>) -> Option<Bookmark> {
    let (replica, group) = (REPLICA.lock().unwrap(), group_of(&key("K/root")).unwrap());
    let mut room = Room { page: Vec::new(), bytes: 200, work: 4000 };
    let question = Question { selection, group, since, bookmark, marks: Default::default() };
    let found = question.answer(&*replica, replica.applied, &mut room).unwrap();
    for changes in FeedPage::decode(&room.page[..]).unwrap().groups {
        for result in changes.entities.into_iter().chain(changes.deleted) {
            assert_eq!(result.entity.unwrap().key.unwrap().path.pop().unwrap().kind, "K");
        }
    }
    found.rest
}

fuzz_mutator!(|data: &mut [u8], size: usize, most: usize, seed: u32| {
    quorate_fuzz::mutate(data, size, most, seed, |rng| {
        let (selection, all) = (selection(), GroupId([0; 16])..=GroupId([u8::MAX; 16]));
        let mut position = Position::new(&selection, all, SHARDS, START);
        for place in 0..position.lanes.len() {
            let since = if rng.bool() { 0 } else { START + rng.u64(..15_000) };
            let next = *position.groups_of(place, SHARDS).1.start();
            position.lanes[place].since = since;
            position.lanes[place].advance(START, rng.bool().then(|| (next, page(&selection, since, None))));
        }
        let encoded = position.encode();
        [&[0, u8::MAX], &encoded[..encoded.len() - 8]].concat()
    })
});
