//! `quorate feed`: a copy that follows it ends equal to an export.

use std::collections::BTreeMap;
use std::process::Output;

use quorate_entity::feed::FeedRequest;
use quorate_entity::scan::ScanGroupsRequest;
use quorate_lab::Fault;
use quorate_lab::Region::{EuEast, EuWest, UsCentral, UsEast, UsWest};
use serde_json::{Value, json};
use tempfile::TempDir;
use tonic::Code;

use crate::client::{key, put_noise, upsert};
use crate::exports::failure;
use crate::open::insist;
use crate::rig::{Rig, eventually};
use crate::serve::{Server, quorate};

/// By each entity's key, its group and itself.
#[derive(Default)]
struct Mirror(BTreeMap<String, (Value, Value)>);

fn parsed(lines: &str) -> impl Iterator<Item = Value> {
    lines.lines().map(|line| serde_json::from_str(line).unwrap())
}

impl Mirror {
    /// Returns how many lines there were.
    fn apply(&mut self, lines: &str) -> usize {
        for line in parsed(lines) {
            let (group, entity) = (&line["group"], &line["entity"]);
            match &line["deleted"] {
                _ if line["reset"] == true => self.0.retain(|_, (own, _)| own != group),
                Value::Null => {
                    drop(self.0.insert(entity["key"].to_string(), (group.clone(), entity.clone())))
                }
                key => drop(self.0.remove(&key.to_string())),
            }
        }
        lines.lines().count()
    }

    fn assert_equals(&self, export: &str) {
        let exported = BTreeMap::from_iter(parsed(export).map(|it| (it["key"].to_string(), it)));
        assert_eq!(Vec::from_iter(self.0.keys()), Vec::from_iter(exported.keys()));
        assert!(self.0.values().map(|it| &it.1).eq(exported.values()));
    }
}

impl Rig {
    /// Runs the feed of the project `test` once, from the position with this name.
    pub fn try_feed(&self, position: &str, flags: &str) -> Output {
        let file = self.demo.dir().join(position);
        self.try_command(format!("feed --once --project test --position {} {flags}", file.display()).trim())
    }

    pub fn feed(&self, position: &str, flags: &str) -> String {
        let output = self.try_feed(position, flags);
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        String::from_utf8(output.stdout).unwrap()
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_feed_goes_on_at_any_region_through_faults_and_can_be_split() {
    let (rig, mut copy) = (Rig::with_few_shards().await, Mirror::default());
    let client = rig.client(EuWest);
    let write = async |mutations: Vec<_>| insist(async || client.commit(None, mutations.clone()).await).await;
    let messages = |id| Vec::from_iter((1..=40).map(|user| upsert(key(&[("User", user), ("Message", id)]))));
    write(messages(1)).await;
    write(messages(2)).await;
    // This group takes several pages.
    for part in 1..=8 {
        write(vec![put_noise(1, part, 900_000)]).await;
    }
    rig.command("put --project other User/1/Message/1");
    copy.apply(&rig.feed("whole", "--via us-east"));
    copy.assert_equals(&rig.command("export --project test"));
    assert_eq!(rig.feed("whole", "--via us-east"), "");

    rig.command("put --project test User/1/Message/3 subject=new");
    rig.command("delete --project test User/2/Message/1");
    let lines = rig.feed("whole", "--via us-east");
    copy.apply(&lines);
    let told = parsed(&lines).map(|it| ["entity", "deleted"].map(|name| it.get(name).is_some()));
    assert_eq!(std::collections::BTreeSet::from_iter(told), [[true, false], [false, true]].into());

    // The node that has answered so far misses these, and then loses its disk.
    rig.inject(Fault::Dark { region: UsEast }).await;
    write(messages(4)).await;
    rig.command("erase --via eu-west --project test User/3");
    rig.command("delete --via eu-west --project test User/4/Message/1 User/4/Message/2 User/4/Message/4");
    copy.apply(&rig.feed("whole", "--via eu-east"));
    copy.assert_equals(&rig.command("export --via eu-west --project test"));
    rig.command("erase --via eu-west --project test User/5");
    rig.command("put --via eu-west --project test User/5/Message/9");
    rig.command("erase --via eu-west --project test User/6");
    rig.inject(Fault::Wipe { node: rig.name(UsEast) }).await;
    rig.mend().await;

    write(messages(5)[10..].to_vec()).await;
    for part in 1..=3 {
        std::fs::copy(rig.demo.dir().join("whole"), rig.demo.dir().join(part.to_string())).unwrap();
        let lines = copy.apply(&rig.feed(&part.to_string(), &format!("--part {part}/3 --via us-east")));
        assert!((1..40).contains(&lines), "{lines}");
    }
    copy.assert_equals(&rig.command("export --project test"));
    assert!(failure(rig.try_feed("1", "--part 2/3")).contains("does not cover this part"));
    assert!(failure(rig.try_feed("whole", "--kind Message")).contains("choice of kinds"));

    let mut messages = Mirror::default();
    messages.apply(&rig.feed("messages", "--kind Message --kind Absent --via us-west"));
    messages.assert_equals(&rig.command("export --project test --kind Message"));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_choice_of_a_copy_resets_its_group() {
    let rig = Rig::with_few_shards().await;
    rig.command("put --project test Box/1");
    rig.feed("position", "");
    let keep = || rig.try_command("diverged keep Box/1 --project test --region us-east");
    eventually("a copy is chosen", async || keep().status.success()).await;
    let lines = Vec::from_iter(parsed(&rig.feed("position", "--via us-east")));
    assert_eq!(
        (&lines[0]["reset"], &lines[1]["entity"]["key"]["path"][0]["id"]),
        (&json!(true), &json!("1"))
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_page_vouches_for_a_copy_that_a_reset_has_emptied() {
    let rig = Rig::with_few_shards().await;
    let client = rig.client(UsEast);
    for part in 1..=8 {
        insist(async || client.commit(None, vec![put_noise(1, part, 900_000)]).await).await;
    }
    rig.feed("position", "");
    // A group does not remember the deletion of so long a key.
    let long = format!("Idle/1/Link/{}", "x".repeat(1200));
    rig.command(&format!("put --project test {long}"));
    rig.command(&format!("delete --project test {long}"));

    let mut feed = FeedRequest {
        position: std::fs::read(rig.demo.dir().join("position")).unwrap().into(),
        kinds: Vec::new(),
    };
    let mut next_page = async || {
        let request = ScanGroupsRequest {
            project_id: "test".into(),
            all_databases: true,
            all_namespaces: true,
            feed: Some(feed.clone()),
            ..Default::default()
        };
        let page = insist(async || crate::scans::page(&rig, UsEast, &request).await).await.feed.unwrap();
        feed.position = page.position.clone().into();
        page
    };
    let (mut count, mut pages_within_reset, mut was_reset) = (8, 0, false);
    while !was_reset || count < 8 {
        let page = next_page().await;
        for group in &page.groups {
            was_reset |= group.reset;
            count = group.entities.len() + if group.reset { 0 } else { count };
        }
        pages_within_reset += usize::from(count < 8);
        assert_eq!(page.complete_until == 0, count < 8);
    }
    assert!(pages_within_reset > 1);

    // A new group is reset too, but the copy loses nothing by that.
    for part in 1..=8 {
        insist(async || client.commit(None, vec![put_noise(2, part, 900_000)]).await).await;
    }
    while count < 16 {
        let page = next_page().await;
        assert_ne!(page.complete_until, 0);
        count += page.groups.iter().map(|it| it.entities.len()).sum::<usize>();
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_bad_request_for_a_feed_is_refused() {
    let rig = Rig::with_few_shards().await;
    let of = |position: &[u8], kinds: &[&str]| ScanGroupsRequest {
        project_id: "test".into(),
        feed: Some(FeedRequest {
            position: position.to_vec().into(),
            kinds: kinds.iter().map(|it| it.to_string()).collect(),
        }),
        ..Default::default()
    };
    let first = insist(async || crate::scans::page(&rig, UsWest, &of(&[], &[])).await).await.feed.unwrap();
    let mut flipped = first.position.clone();
    flipped[20] ^= 1;
    for request in [
        of(&flipped, &[]),
        of(&first.position[..9], &[]),
        of(&[], &[""]),
        of(&[], &["__deleted__"]),
        of(&[], &["K"; 65]),
        ScanGroupsRequest { project_id: "other".into(), ..of(&first.position, &[]) },
        ScanGroupsRequest { read_time: 1, ..of(&[], &[]) },
        ScanGroupsRequest { start: vec![2], end: vec![1], ..of(&[], &[]) },
    ] {
        let refusal = crate::scans::page(&rig, EuEast, &request).await.unwrap_err();
        assert_eq!(refusal.code(), Code::InvalidArgument, "{refusal}");
    }
}

#[test]
fn a_restored_cluster_refuses_its_originals_position_and_has_a_feed_of_its_own() {
    let folder = TempDir::new().unwrap();
    let run = |line: &str| quorate(folder.path(), line);
    let (_original, url) =
        (Server::start(folder.path(), &[]), format!("file://{}/backup", folder.path().display()));
    for line in
        ["put User/1/Message/1", "put User/1/Message/2", &format!("backup start --to {url}"), "backup wait"]
    {
        run(line).unwrap();
    }
    run("feed --once --position old").unwrap();

    let _restored = Server::start(folder.path(), &["--dir", "new", "--restore-from", &url]);
    assert!(run("feed --once --position old --dir new").unwrap_err().contains("Drop your copy"));
    let mut copy = Mirror::default();
    copy.apply(&run("feed --once --position own --dir new").unwrap());
    run("delete User/1/Message/1 --dir new").unwrap();
    let lines = run("feed --once --position own --dir new").unwrap();
    assert!(copy.apply(&lines) > 0 && !lines.contains("reset"), "{lines}");
    copy.assert_equals(&run("export --dir new").unwrap());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_salvage_ends_the_positions_from_before_it() {
    let rig = Rig::with_few_shards().await;
    rig.mark_tallies(1).await;
    rig.feed("before", "");
    let america = [UsEast, UsCentral, UsWest];
    crate::recovery::to_nodes(&rig, &america, |node| Fault::Kill { node }).await;
    rig.lose_disks(&america, crate::operator::SHARDS).await;
    rig.salvage().await;
    assert!(failure(rig.try_feed("before", "")).contains("has been salvaged"));

    // The time of the salvage is noted a moment after it, and ends a position from that moment too.
    let mut copy = Mirror::default();
    let mut attempts = 0..;
    eventually("a new consumer gets everything", async || {
        let output = rig.try_feed(&format!("after-{}", attempts.next().unwrap()), "");
        output.status.success() && copy.apply(str::from_utf8(&output.stdout).unwrap()) > 0
    })
    .await;
    copy.assert_equals(&rig.command("export --project test"));
}
