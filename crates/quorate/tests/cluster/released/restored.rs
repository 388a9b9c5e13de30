//! A restored cluster that has used what version 14 adds. `tests/fixtures/14/make_restored` says what it holds.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::Path;
use std::time::{SystemTime, UNIX_EPOCH};

use serde_json::Value;

use super::{pass_for_originals, take_turn, unpack_archive};
use crate::exports::failure;
use crate::rig::{Rig, eventually};
use crate::serve::{Server, quorate};

const ARCHIVE: &str = "14/restored.tar.gz";
const PAUSED_POLICY: &str = "mail  Session.expires  within 10s  paused";
const YEAR: i64 = 365 * 86_400 * 1_000_000;

/// By each entity's key, the feed's line that has brought it.
type Copy = BTreeMap<String, Value>;

fn parsed(lines: &str) -> impl Iterator<Item = Value> {
    lines.lines().map(|line| serde_json::from_str(line).unwrap())
}

fn copy_of(feed: &str) -> Copy {
    let mut copy = Copy::new();
    for line in parsed(feed) {
        match &line["deleted"] {
            _ if line["reset"] == true => copy.retain(|_, it| it["group"] != line["group"]),
            Value::Null => drop(copy.insert(line["entity"]["key"].to_string(), line)),
            key => drop(copy.remove(&key.to_string())),
        }
    }
    copy
}

/// The same without the ids of the groups, which differ between clusters.
fn versions_and_entities(feed: &str) -> Vec<[Value; 2]> {
    copy_of(feed).into_values().map(|mut line| [line["version"].take(), line["entity"].take()]).collect()
}

fn entities(export: &str) -> Copy {
    parsed(export).map(|entity| (entity["key"].to_string(), entity)).collect()
}

/// Datastore's JSON writes these as strings.
fn number(value: &Value) -> i64 {
    value.as_str().unwrap().parse().unwrap()
}

fn read(dir: &Path, name: &str) -> String {
    fs::read_to_string(dir.join(name)).unwrap()
}

fn mail(rig: &Rig, line: &str) -> String {
    rig.command(&format!("{line} --project mail"))
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_cluster_that_has_used_all_of_version_14_opens_with_all_that_it_had() {
    let _turn = take_turn(1400).await;
    let rig = Rig::start_with(|options| {
        unpack_archive(ARCHIVE, &options.dir);
        pass_for_originals(&options.dir);
        options.partitions = None;
        options.settings.push(format!("counter_dir={}", options.dir.join("counters").display()));
    })
    .await;
    let dir = rig.demo.dir();
    let end = copy_of(&read(dir, "end.jsonl"));
    for node in &rig.nodes {
        assert!(copy_of(&mail(&rig, &format!("feed --once --via {}", node.name))) == end, "{}", node.name);
    }
    // An export of one time would need this machine's date to be after the fixture's.
    assert!(entities(&mail(&rig, "export --group-by-group")) == entities(&read(dir, "export.jsonl")));

    let since_the_position =
        mail(&rig, &format!("feed --once --position {}", dir.join("position").display()));
    assert!(copy_of(&(read(dir, "middle.jsonl") + &since_the_position)) == end);
    assert!(!since_the_position.contains("kept2"), "the feed has begun again");

    assert_remembers_deletions(&rig);
    assert_index_serves(&rig, &end);
    assert_offset_and_numbers_go_on(&rig, &end);

    let members = rig.command("cluster list");
    assert!(members.contains("12, weight 300") && members.contains("pinned [3, 12]"), "{members}");
    let held = |members: &str| {
        let members: quorate_node::Progress = serde_json::from_str(members).unwrap();
        Vec::from_iter(members.nodes.into_iter().map(|node| (node.name, node.held)))
    };
    assert_eq!(held(&rig.command("cluster list --json")), held(&read(dir, "members.json")));

    // Nothing has written these groups since, so only their entries in the due lists lead to them.
    assert_eq!(mail(&rig, "ttl list").trim(), PAUSED_POLICY);
    mail(&rig, "ttl resume");
    eventually("the sessions expire", async || !mail(&rig, "query Session").contains("expired")).await;
    assert_eq!(mail(&rig, "query Session").matches("Session/kept").count(), 4);
    eventually("verify passes", async || rig.try_command("verify").status.success()).await;
}

fn assert_remembers_deletions(rig: &Rig) {
    let deleted = |user| {
        let listed = mail(rig, &format!("query User/{user} __deleted__ --where __version__>0 --json"));
        let id = |it: Value| it["key"].as_str().unwrap().rsplit('/').next().unwrap().parse().unwrap();
        BTreeSet::from_iter(parsed(&listed).map(id))
    };
    let in_every_round = (1..=4).flat_map(|round| round * 100 + 1..=round * 100 + 6);
    // A restore keeps no deletions, so those of the first round are gone.
    let expected = BTreeSet::<u32>::from_iter(in_every_round.skip(6).chain([210]));
    assert_eq!([deleted("ada"), deleted("guest2")], [expected, BTreeSet::new()]);
    let refusal = rig.try_command("query User/guest2 __deleted__ --where __version__>5 --project mail");
    assert!(failure(refusal).contains("OutOfRange"));
}

fn assert_index_serves(rig: &Rig, end: &Copy) {
    assert!(rig.command("index list").contains("Message(folder, time) "));
    let properties = end.values().map(|it| &it["entity"]["properties"]);
    let in_folder = properties.filter(|it| it["folder"]["stringValue"] == "f1");
    let mut expected = Vec::from_iter(in_folder.map(|it| number(&it["time"]["integerValue"])));
    expected.sort();
    for node in &rig.nodes {
        let found =
            mail(rig, &format!("query Message --where folder=f1 --order time --json --via {}", node.name));
        let times = parsed(&found).map(|it| it["properties"]["time"].as_i64().unwrap());
        assert!(expected.len() > 50 && times.eq(expected.iter().copied()), "{}: {found}", node.name);
    }
}

fn assert_offset_and_numbers_go_on(rig: &Rig, end: &Copy) {
    mail(rig, r#"put User/ada/Message/501 uid={"__next__":"uid"}"#);
    let written = parsed(&mail(rig, "get User/ada/Message/501 --json")).next().unwrap();
    assert_eq!(written["properties"]["uid"], 81);
    // A version is over a year ahead of its time, so only the stored offset puts that of a new group above the others.
    mail(rig, "put New/1");
    let version = parsed(&mail(rig, "get New/1 --json")).next().unwrap()["version"].as_i64().unwrap();
    let now = SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_micros() as i64;
    assert!(version > now + YEAR && end.values().all(|it| number(&it["version"]) < version), "{version}");
}

#[test]
fn its_backup_is_restored_to_times_before_and_after_the_change_of_key() {
    let dir = tempfile::tempdir().unwrap();
    let dir = dir.path();
    unpack_archive(ARCHIVE, dir);
    let (from, middle) = (format!("file://{}/backup", dir.display()), read(dir, "middle.txt"));
    for (name, time) in [("middle", &["--time", middle.trim()][..]), ("end", &[])] {
        let flags = [&["--dir", name, "--restore-from", &from, "--key-file", "backup.key"], time].concat();
        let _server = Server::start(dir, &flags);
        let run = |line: &str| quorate(dir, &format!("{line} --project mail --dir {name}")).unwrap();
        let expected = versions_and_entities(&read(dir, &format!("{name}.jsonl")));
        assert!(expected.len() > 80 && versions_and_entities(&run("feed --once")) == expected, "{name}");
        assert_eq!(run("ttl list").trim(), PAUSED_POLICY);
        assert!(
            quorate(dir, &format!("index list --dir {name}")).unwrap().contains("Message(folder, time) ")
        );
        let erased =
            run(&format!("backup erasures --from {from} --key-file backup.key --since {}", middle.trim()));
        assert!(erased.trim().ends_with("User/guest2") && erased.lines().count() == 1, "{erased}");
    }
    let verify = |key| quorate(dir, &format!("backup verify --from {from} --key-file {key}"));
    verify("backup.key").unwrap();
    assert!(verify("first.key").unwrap_err().contains("key has been changed"));
}

#[test]
fn its_stores_have_packed_tables() {
    let dir = tempfile::tempdir().unwrap();
    unpack_archive(ARCHIVE, dir.path());
    let files = fs::read_dir(dir.path().join("us-east-1/data/state")).unwrap().map(|it| it.unwrap().path());
    let tables = files.filter(|it| it.extension() == Some("sst".as_ref())).map(|it| fs::read(it).unwrap());
    let zstd_frames = |table: Vec<u8>| table.windows(4).filter(|it| it == b"\x28\xb5\x2f\xfd").count();
    assert!(tables.map(zstd_frames).sum::<usize>() > 0);
}
