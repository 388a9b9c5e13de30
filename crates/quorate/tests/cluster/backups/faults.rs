//! Backups beside stores that fail and clocks that are wrong.

use std::sync::Arc;
use std::time::Duration;

use quorate_backup::{Backup, Chain, Location, Tally, TallyFile, parse_time, show_time};
use quorate_lab::Fault;
use quorate_lab::Region::{EuWest, UsEast};
use serde_json::Value;

use super::store::{Fate, Store};
use super::{Desk, Running, Signal, now};
use crate::client::{key, upsert};
use crate::leases::FakeClock;
use crate::rig::{BINARY, Rig, eventually};

pub const URL: &str = "s3://mail/backup";

impl Desk {
    pub(super) fn with_store() -> (Desk, Arc<Store>) {
        let store = Store::start();
        let secrets = ["AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"].map(|name| (name, "made-up".into()));
        let variables = secrets.into_iter().chain([("AWS_ENDPOINT_URL", store.endpoint.clone())]).collect();
        (Desk { variables, ..Desk::new() }, store)
    }

    pub(super) fn status(&self, flags: &str) -> Value {
        serde_json::from_str(&self.run(&format!("quorate backup status --json {flags} 2> /dev/null || true")))
            .unwrap()
    }

    pub(super) fn latest(&self, flags: &str) -> u64 {
        self.status(flags)["latest"].as_str().map_or(0, |time| parse_time(time).unwrap())
    }

    /// The export of a node that is restored with these flags.
    pub(super) fn restored(&self, flags: &str) -> String {
        self.try_restore(flags).unwrap()
    }

    fn try_restore(&self, flags: &str) -> Option<String> {
        self.run("rm -rf restored");
        let _server =
            self.try_start(&format!("serve --listen 127.0.0.1:0 --dir restored --restore-from {flags}"))?;
        Some(self.run("quorate export --dir restored"))
    }
}

pub fn micros_now() -> u64 {
    parse_time(&now()).unwrap()
}

/// Bug 3600.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn wait_covers_the_versions_that_a_fast_clock_has_given() {
    let (desk, clock) = (Desk::new(), FakeClock::new());
    clock.set("+0.45");
    let rig = Rig::start_with(|options| {
        options.shards = Some(1);
        clock.give_to("us-central-1", options);
    })
    .await;
    let at = format!("--endpoint {}", rig.node(UsEast).endpoint);
    desk.run(&format!("quorate backup start --to {} {at}", desk.url()));
    let client = rig.client(quorate_lab::Region::UsCentral);
    for _ in 0..5 {
        let pair = [1, 2].map(|id| upsert(key(&[("Account", id)])));
        let version = client.commit(None, pair.into()).await.unwrap().mutation_results[0].version;
        desk.run(&format!("quorate backup wait {at}"));
        assert!(desk.latest(&at) >= version as u64);
    }
}

/// Bug 3607. The slow node is down while the backup passes a time, and comes back beside only one right clock, which cannot correct it.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_slow_clock_commits_nothing_below_the_backups_end() {
    let (desk, clock) =
        (Desk { variables: vec![("FLAGS", "--project test".into())], ..Desk::new() }, FakeClock::new());
    let rig = Rig::start_with(|options| {
        (options.regions, options.shards) = (Some(3), Some(4));
        clock.give_to("us-east-1", options);
    })
    .await;
    let [slow, right, other] = &rig.nodes[..] else { unreachable!() };
    let at = format!("--endpoint {}", right.endpoint);
    rig.inject(Fault::Kill { node: slow.name.clone() }).await;
    desk.run(&format!("quorate backup start --to {} {at} && quorate backup wait {at}", desk.url()));
    let end = desk.latest(&at);
    clock.set("-100");
    rig.inject(Fault::Kill { node: other.name.clone() }).await;
    rig.inject(Fault::Start { node: slow.name.clone() }).await;
    let (client, all) =
        (rig.client(UsEast), Vec::from_iter((1..=7).map(|id| upsert(key(&[("Account", id)])))));
    eventually("the slow node commits", async || client.commit(None, all.clone()).await.is_ok()).await;
    let version = client.commit(None, all).await.unwrap().mutation_results[0].version as u64;
    assert!(version > end, "{} is below the end {}", show_time(version), show_time(end));
    rig.mend().await;
    desk.run(&format!("quorate backup wait {at}"));
    assert_eq!(desk.restored(&format!("{} --time {}", desk.url(), show_time(end))), "");
    assert_eq!(desk.restored(&desk.url()).lines().count(), 7);
}

/// Bug 3606.
#[test]
fn an_older_folder_leaves_the_times_before_it_as_they_were_and_its_gap_is_shown() {
    let desk = Desk::new();
    let (url, server) = (desk.url(), desk.serve(""));
    desk.run(&format!("quorate put User/ada && quorate backup start --to {url}"));
    drop(server);
    desk.run("cp -r quorate-data older");
    let server = desk.serve("");
    desk.run("quorate put User/ada/Message/1 && quorate backup wait");
    let (promised, all) = (show_time(desk.latest("")), desk.run("quorate export"));
    drop(server);
    let _older = desk.serve("--dir older");
    let said =
        desk.run(&format!("quorate backup start --to {url} --dir older && quorate backup wait --dir older"));
    assert_eq!(desk.restored(&format!("{url} --time {promised}")), all);
    assert_eq!(desk.restored(&url).lines().count(), 1);
    assert!(
        said.contains("has a gap between")
            && desk.run("quorate backup verify --dir older").contains("has a gap")
    );
}

/// Bug 3602. As on a cloned volume, the folder itself stays the same.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_snapshot_of_the_volume_writes_nothing_once_its_original_has_gone_on() {
    a_snapshot_writes_nothing(false).await;
}

/// Bug 4210.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_snapshot_of_the_volume_writes_nothing_once_its_original_has_other_settings() {
    a_snapshot_writes_nothing(true).await;
}

async fn a_snapshot_writes_nothing(starts_again: bool) {
    let desk = Desk::new();
    let (url, server) = (desk.url(), desk.serve(""));
    desk.run(&format!("quorate put User/ada && quorate backup start --to {url}"));
    drop(server);
    desk.run("cp -r quorate-data snapshot");
    let original = desk.serve("");
    if starts_again {
        desk.run(&format!("quorate backup start --to {url} --retention 30d"));
    }
    let since = micros_now();
    eventually("the original goes on", async || desk.latest("") > since).await;
    drop(original);
    desk.run("rm -r quorate-data/* && cp -r snapshot/* quorate-data");
    let _clone = desk.serve("");
    desk.refuses("quorate delete User/ada && quorate backup wait", "has been copied or moved");
    desk.refuses("quorate backup status", "has been copied or moved");
    assert!(desk.restored(&url).contains("ada"));
}

/// The clone is all that the original was, and so passes for it after a restart.
#[test]
#[should_panic(expected = "known issue 3602:")]
fn known_issue_3602_the_original_keeps_its_backup_although_a_clone_has_run_first() {
    let desk = Desk::new();
    let (url, server) = (desk.url(), desk.serve(""));
    desk.run(&format!("quorate put User/ada && quorate backup start --to {url} && quorate backup wait"));
    drop(server);
    desk.run("cp -r quorate-data original");
    let clone = desk.serve("");
    _ = desk.try_run("quorate delete User/ada && quorate backup wait");
    drop(clone);
    desk.run("rm -r quorate-data/* && cp -r original/* quorate-data");
    let _original = desk.serve("");
    assert!(
        desk.try_run("quorate backup wait").is_ok(),
        "known issue 3602: the original has lost its backup"
    );
}

/// Bug 4105.
#[test]
fn a_copy_of_a_cluster_of_one_node_writes_nothing() {
    let (desk, host) = (Desk::new(), crate::machines::new_host());
    let start = || {
        Running(
            desk.shell(&format!("exec {BINARY} node --config live/a-1.toml")).spawn().unwrap(),
            Signal::KILL,
        )
    };
    let ready = format!("export QUORATE_ENDPOINT={host}:8081; quorate status --wait");
    desk.run(&format!(r#"quorate cluster init --shards 1 a={host} --out live && sed -i '1i counter_dir = "."' live/a-1.toml"#));
    let original = start();
    desk.run("quorate cluster create --config live/a-1.toml");
    desk.run(&format!("{ready} && quorate put User/ada && quorate backup start --to {}", desk.url()));
    drop(original);
    desk.run("mv live original && cp -r original live");
    let _copy = start();
    desk.refuses(
        &format!("{ready} && quorate delete User/ada && quorate backup wait"),
        "has been copied or moved",
    );
    assert!(desk.restored(&desk.url()).contains("ada"));
}

/// Bug 4109.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn growing_in_all_regions_at_once_leaves_no_gap() {
    let (desk, rig) =
        (Desk::new(), Rig::start_with(|it| (it.regions, it.shards) = (Some(3), Some(16))).await);
    let at = format!("--dir {}", rig.demo.dir().display());
    desk.run(&format!("quorate backup start --to {} {at} && quorate backup wait {at}", desk.url()));
    let client = crate::client::Client::new(&rig.nodes[0].endpoint);
    let writing = tokio::spawn(async move {
        for first in (1..).step_by(5) {
            let commits =
                (first..first + 5).map(|id| client.commit(None, vec![upsert(key(&[("Account", id)]))]));
            futures_util::future::join_all(commits).await;
        }
    });
    desk.run(&format!("quorate cluster add --new 1 --at-once 16 {at}"));
    writing.abort();
    desk.run(&format!("quorate backup wait {at}"));
    let gap_ends = tokio::task::block_in_place(|| {
        let backup = Arc::new(Backup::open(&Location::new(&desk.url(), None).unwrap()).unwrap());
        let gap_end =
            |shard| Chain::load(backup.clone(), quorate_protocol::Shard(shard), 0).unwrap().gap_end();
        Vec::from_iter((0..16).map(gap_end))
    });
    assert_eq!(gap_ends, [0; 16]);
}

/// Bugs 4110 and 6403.
#[test]
fn credentials_that_cannot_write_do_not_replace_working_ones() {
    let (desk, store) = Desk::with_store();
    store.decide_by(|it| match it.method == "PUT" && it.headers["authorization"].contains("=reader/") {
        true => Fate::Status(403),
        false => Fate::Served,
    });
    let (_server, start) = (desk.serve(""), format!("quorate backup start --to {URL}"));
    desk.run(&start);
    desk.run(&format!("export AWS_ACCESS_KEY_ID=reader; {start}"));
    desk.run("quorate put User/ada && quorate backup wait");
    assert!(desk.restored(URL).contains("ada"));
}

/// Bug 3608.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn status_fails_if_the_store_fills_during_the_first_copy() {
    let ((desk, store), mut room) = (Desk::with_store(), 10);
    store.decide_by(move |request| {
        room -= i32::from(request.method == "PUT");
        if request.method == "PUT" && room < 0 { Fate::Status(403) } else { Fate::Served }
    });
    let _server = desk.serve("");
    _ = desk.try_run(&format!("quorate backup start --to {URL}"));
    let fails = async || desk.try_run("quorate backup status").is_err_and(|said| said.contains("403"));
    eventually("status fails, and says why", fails).await;
    store.decide_by(|_| Fate::Served);
    desk.run("quorate backup wait && quorate backup status && quorate backup verify");
}

/// Bug 3612.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn after_a_wrong_date_the_backup_claims_only_what_it_has() {
    let (mut desk, store) = Desk::with_store();
    let server = desk.serve("");
    desk.run(&format!("quorate put User/ada n=1 && quorate backup start --to {URL} && quorate backup wait"));
    drop(server);
    let server = desk.serve_ahead("+2d");
    desk.run("quorate backup wait");
    drop(server);

    let _server = desk.serve("");
    let began = micros_now();
    eventually("the backup is at the present", async || (began..micros_now()).contains(&desk.latest("")))
        .await;
    store.decide_by(|it| {
        if it.method == "PUT" && it.target.contains("shards") { Fate::Status(403) } else { Fate::Served }
    });
    desk.run("quorate put User/ada n=2");
    let (written, tally) = (micros_now(), || store.files.lock().unwrap()["backup/latest"].clone());
    for _ in 0..2 {
        let last = tally();
        eventually("there is another tally", async || tally() != last).await;
    }
    assert!(desk.latest("") < written);
    let restore = format!("timeout 60 {BINARY} serve --memory --listen 127.0.0.1:0 --restore-from {URL}");
    desk.refuses(&format!("{restore} --time {}", show_time(written)), "ends at");
    store.decide_by(|_| Fate::Served);
    desk.run("quorate backup wait");
    assert!(desk.latest("") > written);
    assert_eq!(desk.restored(URL), desk.run("quorate export"));
}

/// Bug 3613. A FIFO stands for a file on a server that is gone.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_folder_that_hangs_holds_up_neither_the_node_nor_a_new_backup() {
    let desk = Desk::new();
    let (url, _server) = (desk.url(), desk.serve(""));
    desk.run(&format!(
        "quorate put User/ada && quorate backup start --to {url} && mkfifo fifo && mv fifo backup/label"
    ));
    let said =
        desk.run(&format!("for i in $(seq 40); do timeout 60 {BINARY} backup status 2>&1 & done; wait"));
    assert_eq!(said.matches("has not answered").count(), 40, "{said}");
    quorate_lab::get(&desk.address("quorate-data"), "/metrics").await.unwrap();
    desk.run(&format!("quorate backup stop && quorate backup start --to {url}2 && quorate backup wait"));
}

/// Bug 3853.
#[test]
fn a_machine_without_certificate_authorities_is_told_so_and_our_packages_bring_them() {
    let (mut desk, _store) = Desk::with_store();
    desk.run("mkdir none && touch none.pem");
    desk.variables.extend([("SSL_CERT_DIR", "none".into()), ("SSL_CERT_FILE", "none.pem".into())]);
    let _server = desk.serve("");
    desk.refuses(&format!("quorate backup start --to {URL}"), "certificates");
    let read =
        |name| std::fs::read_to_string(format!("{}/../../{name}", env!("CARGO_MANIFEST_DIR"))).unwrap();
    assert!(read("Dockerfile").rsplit("\nFROM ").next().unwrap().contains("ca-certificates"));
    assert!(read("deploy/debian/control").contains("ca-certificates"));
}

/// Bug 3605.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_others_carry_on_if_the_store_does_not_answer_one_node() {
    let (desk, store) = Desk::with_store();
    let rig = Rig::start_with(|options| {
        options.shards = Some(160);
        options.environment.push((format!("{EuWest}-1"), "AWS_USER_AGENT".into(), "odd".into()));
    })
    .await;
    desk.equip(&rig);
    let at = format!("--endpoint {}", rig.node(UsEast).endpoint);
    desk.run(&format!("quorate backup start --to {URL} {at} && quorate backup wait {at}"));
    let (ignored, silence) = (Arc::new(std::sync::OnceLock::new()), Fate::Delayed(Duration::from_secs(600)));
    let note = ignored.clone();
    store.decide_by(move |request| match &*request.headers["user-agent"] {
        "odd" => (silence, note.get_or_init(micros_now)).0,
        _ => Fate::Served,
    });
    let has_gone_on = async || ignored.get().is_some_and(|since| desk.latest(&at) > since + 10_000_000);
    eventually("the backup goes on", has_gone_on).await;
    desk.run(&format!("quorate backup status {at}"));
}

/// The store fails, delays, hides files and fills up, and the node is killed. In the end the store loses a file.
#[test]
fn every_time_that_was_called_restorable_has_exactly_the_acknowledged_writes() {
    let (desk, store) = Desk::with_store();
    let (mut server, mut states) = (desk.serve(""), Vec::new());
    desk.run(&format!("quorate backup start --to {URL} && quorate backup wait"));
    for step in 0..8_u64 {
        let mut rng = fastrand::Rng::with_seed(step);
        let [kept, deleted] = [(); 2].map(|()| rng.u8(1..5));
        store.decide_by(move |request| match rng.u8(..40) {
            _ if step == 3 && request.method == "PUT" => Fate::Status(507),
            0 => Fate::Status(500),
            1 => Fate::Status(403),
            2 => Fate::Unanswered,
            3 => Fate::Delayed(Duration::from_millis(rng.u64(..1500))),
            4..12 => Fate::Stale,
            _ => Fate::Served,
        });
        desk.run(&format!(
            "quorate put User/{kept} step={step} && quorate put Step/s{step} && quorate delete User/{deleted}"
        ));
        states.push((micros_now(), desk.run("quorate export")));
        let has_waited = step != 3 && desk.try_run("quorate backup wait").is_ok();
        let claimed = desk.latest("").max(if has_waited { states[states.len() - 1].0 } else { 0 });
        drop(server);
        store.decide_by(|_| Fate::Served);
        if let Some((time, state)) = states.iter().rfind(|(time, _)| *time <= claimed) {
            assert_eq!(&desk.restored(&format!("{URL} --time {}", show_time(*time))), state, "step {step}");
        }
        server = desk.serve("");
    }
    desk.run("quorate backup wait && quorate backup verify");
    for (time, state) in &states {
        assert_eq!(&desk.restored(&format!("{URL} --time {}", show_time(*time))), state);
    }
    let lost = store.files.lock().unwrap().keys().find(|name| name.ends_with("/0000000002")).unwrap().clone();
    store.files.lock().unwrap().remove(&lost);
    desk.refuses("quorate backup verify", &format!("{lost} is missing"));
}

/// The same rule in three regions, with transactions over several groups. The store also denies files that it has, goes on failing
/// during the restores, and in the end loses a file.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn beside_a_failing_store_a_restore_is_exact_or_refused() {
    let (mut desk, store) = Desk::with_store();
    desk.variables.push(("FLAGS", "--project test".into()));
    let rig = Rig::start_with(|it| (it.regions, it.shards) = (Some(3), Some(2))).await;
    desk.equip(&rig);
    let (at, client) = (format!("--endpoint {}", rig.node(UsEast).endpoint), rig.client(UsEast));
    desk.run(&format!("quorate backup start --to {URL} {at} && quorate backup wait {at}"));
    let restore = |time| desk.try_restore(&format!("{URL} --time {}", show_time(time)));
    let (mut states, lost) = (Vec::new(), "backup/shards/00001/0000000003");
    for step in 1..=5 {
        let mut rng = fastrand::Rng::with_seed(step as u64);
        rig.inject(Fault::Kill { node: rig.nodes[rng.usize(1..3)].name.clone() }).await;
        let all = Vec::from_iter((1..=8).map(|id| upsert(key(&[("Account", id), ("Step", step)]))));
        eventually("it commits", async || client.commit(None, all.clone()).await.is_ok()).await;
        let state = desk.run(&format!("quorate export {at}"));
        states.push((micros_now(), state));
        store.decide_by(move |request| match rng.u8(..60) {
            _ if step == 2 && request.method == "PUT" => Fate::Status(507),
            0 => Fate::Status(500),
            1 => Fate::Unanswered,
            2 => Fate::Delayed(Duration::from_millis(rng.u64(..1000))),
            3 if request.method != "PUT" => Fate::Status(404),
            4..12 => Fate::Stale,
            _ => Fate::Served,
        });
        _ = desk.try_run(&format!("timeout 5 {BINARY} backup wait {at}"));
        let (time, state) = states.last().unwrap();
        assert!(restore(*time).is_none_or(|it| it == *state), "step {step}");
        assert!(
            desk.try_restore(URL)
                .is_none_or(|it| it.is_empty() || states.iter().any(|(_, state)| it == *state))
        );
        rig.mend().await;
    }
    store.decide_by(|_| Fate::Served);
    for step in [6, 7] {
        client
            .commit(None, (1..=8).map(|id| upsert(key(&[("Account", id), ("Step", step)]))).collect())
            .await
            .unwrap();
        desk.run(&format!("quorate backup wait {at}"));
    }
    assert!(!desk.run(&format!("quorate backup verify {at}")).contains("gap"));
    states.iter().for_each(|(time, state)| assert_eq!(restore(*time).as_ref(), Some(state)));
    drop(rig);
    store.files.lock().unwrap().remove(lost).unwrap();
    desk.refuses(&format!("quorate backup verify --from {URL}"), &format!("{lost} is missing"));
    assert!(states.iter().all(|(time, state)| restore(*time).is_none_or(|it| it == *state)));
    assert_eq!(desk.try_restore(URL), None);
}

/// Bugs 4213 and 5342.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn gaps_that_no_tally_lists_are_found_in_the_increments() {
    let desk = Desk::new();
    let (url, server) = (desk.url(), desk.serve(""));
    let start = format!("quorate backup start --to {url}");
    desk.run(&format!("quorate put User/ada && {start}"));
    drop(server);
    desk.run("cp -r quorate-data older");
    drop((desk.serve(""), desk.run("quorate put User/ada/Message/1 && quorate backup wait")));
    let older = desk.serve("--dir older");
    desk.run(&format!("{start} --dir older && quorate backup wait --dir older"));
    drop(older);
    tokio::task::block_in_place(|| {
        let backup = Backup::open(&Location::new(&url, None).unwrap()).unwrap();
        let as_in_12 =
            Tally { exceptions: Default::default(), has_all_gaps: false, ..backup.tally().unwrap() };
        desk.run("rm backup/waits/*");
        TallyFile::BOTH.into_iter().for_each(|file| backup.put_tally(file, &as_in_12).unwrap());
    });
    assert!(desk.run(&format!("quorate backup verify --from {url}")).contains("has a gap"));
    let _older = desk.serve("--dir older");
    assert!(desk.run("quorate backup wait --dir older").contains("has a gap"));
    let backup = tokio::task::block_in_place(|| Backup::open(&Location::new(&url, None).unwrap()).unwrap());
    eventually("the tally lists the gap", async || {
        let tally = tokio::task::block_in_place(|| backup.tally().unwrap());
        tally.has_all_gaps && !tally.gaps_with([]).is_empty()
    })
    .await;
    assert!(desk.status("--dir older")["gaps"][0].is_array());
}

/// Bug 4973.
#[test]
fn a_new_backup_refuses_a_folder_where_its_names_are_in_use() {
    let desk = Desk::new();
    let (_server, start) = (desk.serve(""), format!("quorate backup start --to {}", desk.url()));
    desk.run("mkdir -p backup/waits backup/shards/00001 && echo mine > backup/notes");
    for name in ["awaited", "waits/2026", "shards/00001/7"] {
        desk.refuses(&format!("echo mine > backup/{name} && {start}"), "other files are there");
        assert_eq!(desk.run(&format!("cat backup/{name} && rm backup/{name}")), "mine\n");
    }
    desk.run(&start);
}
