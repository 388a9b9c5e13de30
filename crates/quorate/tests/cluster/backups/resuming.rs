//! Readers of a backup beside a store that throttles them.

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex};

use super::Desk;
use super::faults::URL;
use super::store::{Fate, Store};
use crate::rig::eventually;

/// The library repeats a request ten times by itself.
const MORE_THAN_THE_LIBRARY_TRIES: usize = 12;

/// A stopped backup of 16 shards, and the export of what it has.
fn stopped_backup() -> (Desk, Arc<Store>, String) {
    let (desk, store) = Desk::with_store();
    let _server = desk.serve("");
    desk.run("for n in $(seq 60); do quorate put User/$n; done");
    desk.run(&format!("quorate backup start --to {URL} && quorate backup wait && quorate backup stop"));
    let all = desk.run("quorate export");
    (desk, store, all)
}

/// Bug 6402.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_founder_waits_for_a_throttled_store_and_after_a_crash_reads_only_what_it_lacks() {
    let ((desk, store, all), host) = (stopped_backup(), crate::machines::new_host());
    desk.run(&format!("quorate cluster init --shards 4 a={host} --out new --restore-from {URL}"));
    desk.run(r#"sed -i '1i counter_dir = "."' new/a-1.toml"#);
    store.decide_by(|it| if it.target.contains("shards/00009") { Fate::Status(503) } else { Fate::Served });
    let (node, address) = ("quorate node --config new/a-1.toml", format!("{host}:8081"));
    let running = [node, "quorate cluster create --config new/a-1.toml"].map(|line| desk.spawn(line));
    let says_why_and_how_far = async || {
        let said = format!("{:#}", quorate_lab::get(&address, "/readyz").await.err()?);
        let percent = said.split_once("% so far")?.0.rsplit(' ').next()?.parse::<u32>().ok()?;
        Some(percent >= 100 * 9 / 16 && said.contains("keeps trying") && said.contains("503 Service"))
    };
    eventually("it has nine shards, and says what it waits for", async || {
        says_why_and_how_far().await == Some(true)
    })
    .await;
    drop(running);

    let asked = Arc::new(Mutex::new(BTreeSet::new()));
    let note = asked.clone();
    store.decide_by(move |request| {
        let shard = request.target.split_once("shards/").map(|(_, rest)| rest[..5].parse::<u16>().unwrap());
        (note.lock().unwrap().extend(shard), Fate::Served).1
    });
    let _node = desk.spawn(node);
    let read = format!("export QUORATE_ENDPOINT={address}; quorate status --wait >&2 && quorate export");
    assert_eq!(desk.run(&read), all);
    let asked = asked.lock().unwrap();
    assert!(asked.contains(&9) && asked.len() <= 16 - 9, "{asked:?}");
}

#[test]
fn verify_outlasts_a_throttled_store_but_not_a_denial() {
    let ((desk, store, _), mut refusals) = (stopped_backup(), 0..MORE_THAN_THE_LIBRARY_TRIES);
    store.decide_by(move |it| match it.target.contains("shards/00009/0") && refusals.next().is_some() {
        true => Fate::Status(503),
        false => Fate::Served,
    });
    let said = desk.run(&format!("quorate backup verify --from {URL} 2>&1"));
    assert!(said.contains("Waiting for the backup's store") && said.contains("is sound"), "{said}");
    store.decide_by(|it| if it.target.contains("shards/00009/0") { Fate::Status(403) } else { Fate::Served });
    desk.refuses(&format!("quorate backup verify --from {URL}"), "403");
}

/// Bug 9256.
#[test]
fn a_restore_of_the_latest_state_goes_on_although_the_backup_has_grown() {
    let ((desk, store, all), host) = (stopped_backup(), crate::machines::new_host());
    let init =
        |out| desk.run(&format!("quorate cluster init --shards 4 a={host} --out {out} --restore-from {URL}"));
    init("new");
    let _original = desk.serve("");
    desk.run(&format!("quorate put User/later && quorate backup start --to {URL} && quorate backup wait && quorate backup stop"));
    init("later");
    desk.run(r#"sed -i '1i counter_dir = "."' new/a-1.toml"#);
    store.decide_by(|it| if it.target.contains("shards/00009/0") { Fate::Status(403) } else { Fate::Served });
    let creating = desk.spawn("quorate cluster create --config new/a-1.toml");
    desk.refuses("quorate node --config new/a-1.toml", "the restore has failed");
    drop(creating);

    store.decide_by(|_| Fate::Served);
    desk.run("cp later/restore.json new");
    let _node = desk.spawn("quorate node --config new/a-1.toml 2> said");
    let read = format!("export QUORATE_ENDPOINT={host}:8081; quorate status --wait >&2 && quorate export");
    assert_eq!(desk.run(&read), all);
    desk.run("grep 'going on with an interrupted restore as of' said");
}

/// Bug 9258.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_second_restore_with_the_same_files_outlasts_a_restart_of_its_founders() {
    let (desk, store, all) = stopped_backup();
    let [a, b, c] = [(); 3].map(|()| crate::machines::new_host());
    desk.run(&format!(
        "quorate cluster init --shards 4 a={a} b={b} c={c} --no-tls --out new --restore-from {URL}"
    ));
    desk.run(r#"sed -i '1i counter_dir = "."' new/?-1.toml"#);
    let start = || ["a", "b", "c"].map(|it| desk.spawn(&format!("quorate node --config new/{it}-1.toml")));
    let create = || desk.spawn("quorate cluster create --config new/a-1.toml");
    let healthy = format!("export QUORATE_ENDPOINT={a}:8081; quorate status --wait >&2");
    let first = (start(), create());
    desk.run(&format!("{healthy} && for n in $(seq 20); do quorate put User/$n state=later; done"));
    drop(first);

    desk.run("rm -r new/data");
    store.decide_by(|it| if it.target.contains("shards/00009") { Fate::Status(503) } else { Fate::Served });
    let second = (start(), create());
    for address in [a, b, c].map(|host| format!("{host}:8081")) {
        let said = async || quorate_lab::get(&address, "/readyz").await.err().map(|it| format!("{it:#}"));
        eventually("it is restoring", async || said().await.is_some_and(|it| it.contains("% so far"))).await;
    }
    drop(second);
    store.decide_by(|_| Fate::Served);
    let _nodes = start();
    assert_eq!(desk.run(&format!("{healthy} && quorate export")), all);
}
