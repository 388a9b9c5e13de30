//! Each procedure of `docs/backup.md`, as it is written there, and again after an interruption.

use std::io::{Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::process::Stdio;
use std::sync::mpsc::{Receiver, Sender, channel};

use serde_json::json;

use super::store::Fate;
use super::{Desk, Running, Signal, now};
use crate::exports::{key, lines};
use crate::rig::{BINARY, eventually};

const MANUAL: &str = include_str!("../../../../../docs/backup.md");
const RESTORE: &str = "--restore-from s3://acme/mail --key-file backup.key";

/// The commands under a heading of the manual.
fn commands(heading: &str) -> Vec<&'static str> {
    let section = MANUAL.split("\n## ").find(|it| it.starts_with(heading)).unwrap();
    let code = section.lines().filter_map(|line| line.strip_prefix("    ")).filter(|it| !it.starts_with('{'));
    code.map(|line| line.split(" #").next().unwrap().trim()).collect()
}

impl Desk {
    /// Ada's keys are long, so that 5,000 of them take several replies and commits.
    fn fill(&self, messages: usize) -> String {
        let paths = (1..=messages).map(|n| format!("User/ada/Message/{n:x>1400}"));
        let paths = paths.chain(["User/ada/Event/1", "User/bob/Event/1"].map(String::from));
        let entities = paths.map(|path| json!({ "key": key(&json!({}), &path) }));
        std::fs::write(self.path().join("in"), lines(entities)).unwrap();
        self.run("quorate import --project mail in");
        self.mail()
    }

    fn mail(&self) -> String {
        self.run("quorate export --project mail")
    }

    /// Makes the manual's key, and starts a node that has it.
    fn serve_with_key(&self) -> Running {
        self.run(&format!("test -e backup.key || {}", commands("Continuous backup")[0]));
        self.serve("--key-file backup.key")
    }

    fn start_backup(&self) {
        self.run(&commands("Continuous backup")[1..4].join(" && "));
    }

    pub(super) fn spawn(&self, line: &str) -> Running {
        let line = line.replacen("quorate", &format!("exec {BINARY}"), 1);
        Running(self.shell(&line).stdout(Stdio::null()).spawn().unwrap(), Signal::KILL)
    }

    /// Starts a command, and returns once its second call of `method` is on its way. That and all later ones wait until the rest
    /// of the result is dropped.
    fn hold_at_second(&self, method: &str, line: &str) -> (Running, (Sender<()>, Receiver<Sender<()>>)) {
        let (listener, (announce, calls)) = (TcpListener::bind("127.0.0.1:0").unwrap(), channel());
        let command = self.spawn(&format!("{line} --endpoint {}", listener.local_addr().unwrap()));
        let (folder, call) = (self.path().join("quorate-data"), format!(":{method} HTTP"));
        let relay = move |mut client: TcpStream| -> Option<()> {
            let mut node =
                TcpStream::connect(quorate_lab::Served::address(&folder).into_iter().next()?).ok()?;
            let (mut answers, mut back) = (node.try_clone().ok()?, client.try_clone().ok()?);
            std::thread::spawn(move || {
                (std::io::copy(&mut answers, &mut back), back.shutdown(Shutdown::Both))
            });
            let mut bytes = vec![0; 1 << 16];
            loop {
                let length = client.read(&mut bytes).ok().filter(|&length| length > 0)?;
                if String::from_utf8_lossy(&bytes[..length]).contains(&call) {
                    let (hold, released) = channel::<()>();
                    _ = announce.send(hold);
                    _ = released.recv();
                }
                node.write_all(&bytes[..length]).ok()?;
            }
        };
        std::thread::spawn(move || {
            for (client, relay) in listener.incoming().flatten().zip(std::iter::repeat(relay)) {
                std::thread::spawn(move || relay(client));
            }
        });
        let next = || calls.recv_timeout(std::time::Duration::from_secs(120)).unwrap();
        drop(next());
        (command, (next(), calls))
    }

    /// Kills a command once its first commit has taken effect, and before its second.
    async fn interrupt(&self, line: &str) {
        let (before, (command, _held)) = (self.mail(), self.hold_at_second("commit", line));
        eventually("the first commit takes effect", async || self.mail() != before).await;
        drop(command);
        // The held commit is never sent.
        std::mem::forget(_held);
    }
}

#[test]
fn a_backup_is_made_and_restored_as_the_manual_says() {
    let (desk, _store) = Desk::with_store();
    let (_server, all) = (desk.serve_with_key(), desk.fill(3));
    let said = desk.run(&commands("Continuous backup")[1..].join(" && "));
    assert!(
        ["(encrypted, retention 30days)", "is sound", "Stopped"].iter().all(|it| said.contains(it)),
        "{said}"
    );
    for (command, dir) in
        [("serve --listen 127.0.0.1:0", "one"), ("demo --port 0 --regions 3 --shards 4", "three")]
    {
        let _restored = desk.start(&format!("{command} --dir {dir} {RESTORE}"));
        assert_eq!(desk.run(&format!("quorate export --project mail --dir {dir}")), all);
    }
}

/// The node dies at each of the first writes to the store, which takes effect.
#[test]
fn a_backups_start_is_interrupted_and_run_again() {
    let (desk, store) = Desk::with_store();
    let (mut server, all, manual) = (desk.serve_with_key(), desk.fill(3), commands("Continuous backup"));
    for file in ["probe", "label", "latest", "shards", "waits"] {
        let ((tell, told), mut has_struck) = (channel(), false);
        store.decide_by(move |it| match has_struck {
            true => Fate::Status(500),
            false if it.method == "PUT" && it.target.contains(file) => {
                has_struck = tell.send(()).is_ok();
                Fate::Unanswered
            }
            false => Fate::Served,
        });
        let command = desk.spawn(manual[1]);
        told.recv().unwrap();
        drop((command, server));
        store.decide_by(|it| if it.target.contains("shards") { Fate::Status(500) } else { Fate::Served });
        server = desk.serve_with_key();
    }
    store.decide_by(|_| Fate::Served);
    desk.run(&manual[1..].join(" && "));
    let _restored = desk.serve(&format!("--dir new {RESTORE}"));
    assert_eq!(desk.run("quorate export --project mail --dir new"), all);
}

/// The restore dies when its node first asks for a file, and so has made its folder.
#[test]
fn a_single_nodes_restore_is_interrupted_and_run_again() {
    let ((desk, store), (tell, told)) = (Desk::with_store(), channel());
    let (server, all) = (desk.serve_with_key(), desk.fill(3));
    desk.start_backup();
    drop(server);
    let folder = desk.path().join("new/state");
    store.decide_by(move |it| match folder.exists() && it.target.contains("shards/00009") {
        true => (tell.send(()), Fate::Status(500)).1,
        false => Fate::Served,
    });
    let restoring = desk.spawn(&format!("quorate serve --listen 127.0.0.1:0 --dir new {RESTORE}"));
    told.recv().unwrap();
    drop(restoring);
    store.decide_by(|_| Fate::Served);
    desk.refuses(&format!("timeout 60 {BINARY} serve --listen 127.0.0.1:0 --dir new"), "has not ended");
    let _restored = desk.serve(&format!("--dir new {RESTORE}"));
    assert_eq!(desk.run("quorate export --project mail --dir new"), all);
}

/// Bugs 3106 and 5343.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn founders_restore_a_cluster_with_secrets_of_their_own() {
    let ((desk, _store), hosts) = (Desk::with_store(), [(); 3].map(|()| crate::machines::new_host()));
    let (_server, all) = (desk.serve_with_key(), desk.fill(3));
    desk.start_backup();
    desk.run(&format!(
        "quorate cluster init --shards 4 a={} b={} c={} --out new {RESTORE}",
        hosts[0], hosts[1], hosts[2]
    ));
    desk.run(r#"sed -i '1i counter_dir = "."' new/*.toml && cp backup.key new"#);
    let seed = desk.run("cat new/restore.json");
    assert!(seed.contains(r#""key":null"#) && !seed.contains("made-up"), "{seed}");
    let _nodes = ["a", "b", "c"].map(|n| desk.spawn(&format!("quorate node --config new/{n}-1.toml")));
    let create = "quorate cluster create --config new/a-1.toml";
    desk.run(create);
    let read = format!(
        "export QUORATE_ENDPOINT={}:8081; quorate status --wait >&2 && quorate export --project mail",
        hosts[0]
    );
    assert_eq!(desk.run(&read), all);
    desk.run(create);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_group_is_restored_as_the_manual_says_also_after_an_interruption() {
    let (desk, _store) = Desk::with_store();
    let (_server, all) = (desk.serve_with_key(), desk.fill(5000));
    desk.start_backup();
    let [show, apply] = commands("Restoring one group").try_into().unwrap();
    let show = show.replace("2027-01-08T14:05:00Z", &now());
    let apply = apply.replace("quorate restore ...", &show);
    for is_interrupted in [false, true] {
        desk.run("quorate delete --project mail --recursive User/ada");
        assert!(desk.run(&show).contains("Nothing was changed") && desk.mail().lines().count() == 1);
        if is_interrupted {
            desk.interrupt(&apply).await;
            assert!(desk.mail() != all);
        }
        assert!(desk.run(&apply).contains("To return to it") && desk.mail() == all);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_export_puts_a_group_back_as_the_manual_says_also_after_interruptions() {
    let desk = Desk::new();
    let (_server, all) = (desk.serve_with_key(), desk.fill(5000));
    let [whole, events, ada, delete, import] = commands("Export").try_into().unwrap();
    drop(desk.hold_at_second("runQuery", whole));
    assert!(!desk.path().join("mail.jsonl").exists());
    desk.run(&[whole, events, ada].join(" && "));
    assert!(desk.run("cat mail.jsonl") == all && desk.run("cat events.jsonl").lines().count() == 2);
    for is_interrupted in [false, true] {
        desk.run(
            "quorate put --project mail User/ada/Event/1 n=2 && quorate put --project mail User/ada/Event/2",
        );
        for line in [delete, import] {
            if is_interrupted {
                desk.interrupt(line).await;
            }
            desk.run(line);
        }
        assert!(desk.mail() == all);
    }
}

/// Runs a command, and `meanwhile` before its second query. Then the node restarts. Returns whether the command has succeeded.
fn rides_out_a_restart(desk: &Desk, line: &str, meanwhile: &str) -> (bool, Running) {
    rides_out_a_restart_after(desk, "true", line, meanwhile)
}

/// The same, where `preparation` adds to the data.
fn rides_out_a_restart_after(desk: &Desk, preparation: &str, line: &str, meanwhile: &str) -> (bool, Running) {
    let (original, url) = (desk.serve(""), desk.url());
    desk.fill(5000);
    desk.run(preparation);
    desk.run(&format!("quorate backup start --to {url} && quorate backup wait"));
    drop(original);
    // Like an old group, a restored one has no log from which its earlier states could be made again.
    desk.run("rm -r quorate-data");
    let server = desk.serve(&format!("--restore-from {url}"));
    let (mut command, held) = desk.hold_at_second("runQuery", line);
    desk.run(meanwhile);
    drop((server, held));
    let server = desk.serve("");
    let has_succeeded = command.0.wait().unwrap().success();
    // Its process id is free again.
    std::mem::forget(command);
    (has_succeeded, server)
}

/// Bug 4111. The pause lets any deletes of the first batch take effect.
#[test]
fn a_recursive_delete_rides_out_the_restart_of_a_single_node() {
    let desk = Desk::new();
    let (has_succeeded, _server) =
        rides_out_a_restart(&desk, "quorate delete --project mail --recursive User/ada", "sleep 1");
    assert!(has_succeeded && desk.mail().lines().count() == 1);
}

/// Changes both what the first batch has, and the rest.
const WRITE_AT_BOTH_ENDS: &str =
    "quorate put --project mail User/ada/A/1 && quorate put --project mail User/ada/Z/1";

/// Bug 3611.
#[test]
fn the_export_of_a_key_reads_it_again_if_a_single_node_has_lost_its_state() {
    let desk = Desk::new();
    let (has_succeeded, _server) =
        rides_out_a_restart(&desk, "quorate export --project mail User/ada --output out", WRITE_AT_BOTH_ENDS);
    assert!(has_succeeded && desk.run("cat out") == desk.run("quorate export --project mail User/ada"));
}

/// Bug 3611.
#[test]
fn the_export_of_a_project_to_a_file_begins_again_if_a_single_node_has_lost_its_time() {
    let desk = Desk::new();
    let (has_succeeded, _server) =
        rides_out_a_restart(&desk, "quorate export --project mail --output out", WRITE_AT_BOTH_ENDS);
    assert!(has_succeeded && desk.run("cat out") == desk.mail());
}

/// Bug 3611.
#[test]
fn the_export_of_a_project_to_a_pipe_begins_again_if_that_has_got_nothing() {
    let desk = Desk::new();
    let (has_succeeded, _server) =
        rides_out_a_restart(&desk, "quorate export --project mail > out", WRITE_AT_BOTH_ENDS);
    assert!(has_succeeded && desk.run("cat out") == desk.mail());
}

/// Bob's group comes first. It is too large for a page, so the first query reads it, and its lines are written before Ada's are read.
#[test]
#[should_panic(expected = "known issue 3611:")]
fn known_issue_3611_the_export_of_a_project_that_is_written_rides_out_the_restart_of_a_single_node() {
    let (desk, export) = (Desk::new(), "quorate export --project mail");
    let text = json!({ "text": { "stringValue": "x".repeat(600_000), "excludeFromIndexes": true } });
    let notes =
        [1, 2].map(|n| json!({ "key": key(&json!({}), &format!("User/bob/Note/{n}")), "properties": text }));
    std::fs::write(desk.path().join("notes"), lines(notes)).unwrap();
    assert!(
        rides_out_a_restart_after(&desk, "quorate import --project mail notes", export, WRITE_AT_BOTH_ENDS).0,
        "known issue 3611: the export fails"
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "known issue 3120:")]
async fn known_issue_3120_reading_a_backup_takes_less_memory_than_its_largest_group() {
    let desk = Desk::new();
    let (_server, client, url) = (desk.serve(""), desk.client("quorate-data"), desk.url());
    let measure = "import os, sys; _, code, usage = os.wait4(os.spawnv(os.P_NOWAIT, sys.argv[1], sys.argv[1:]), 0); \
                   print(usage.ru_maxrss // 1000); sys.exit(code != 0)";
    let peak_mb = || {
        let said = desk.run(&format!(
            "quorate backup wait && python3 -c '{measure}' {BINARY} backup verify --from {url}"
        ));
        said.lines().last().unwrap().parse::<u64>().unwrap()
    };
    desk.run(&format!("quorate backup start --to {url}"));
    let empty = peak_mb();
    for part in 1..=64 {
        let write = vec![crate::client::put_noise(1, part, 1_000_000)];
        crate::open::insist(async || client.commit(None, write.clone()).await).await;
    }
    let more = peak_mb().saturating_sub(empty);
    assert!(more < 32, "known issue 3120: a group of 64 MB takes {more} MB");
}

/// Bug 5284.
#[test]
fn a_start_whose_answer_is_lost_is_not_called_undone() {
    let (desk, door) = (Desk::new(), TcpListener::bind("127.0.0.1:0").unwrap());
    let start = format!("quorate backup start --to {} --endpoint {}", desk.url(), door.local_addr().unwrap());
    // The command asks for the status before it gives its order.
    let status = r#"{"clusters":[],"now":0,"running":null}"#;
    let status =
        format!("HTTP/1.1 200 OK\r\nConnection: close\r\nContent-Length: {}\r\n\r\n{status}", status.len());
    std::thread::spawn(move || {
        for (mut socket, mut request) in door.incoming().flatten().map(|it| (it, [0; 4096])) {
            if socket.read(&mut request).is_ok() && request.starts_with(b"GET") {
                _ = socket.write_all(status.as_bytes());
            }
        }
    });
    desk.refuses(&start, "may have been started");
}

/// Saves a group of 51 entities, one of which gets 40,000 embedded ones by such mutations. Returns whether an import and a restore
/// have each brought it back.
async fn comes_back(
    grow: impl Fn(i64, Vec<crate::client::pb::Value>) -> crate::client::pb::Mutation,
) -> [bool; 2] {
    use crate::build::{embedded, int};
    use crate::client::{key, pb, upsert};
    let desk = Desk::new();
    let (_server, client, url) = (desk.serve(""), desk.client("quorate-data"), desk.url());
    let point = |n| pb::Value { exclude_from_indexes: true, ..embedded(&[("v", int(n))]) };
    let days = (0..20).map(|day| vec![grow(day, (0..2000).map(|n| point(day * 2000 + n)).collect())]);
    for writes in days.chain([(1..=50).map(|id| upsert(key(&[("User", 1), ("Mail", id)]))).collect()]) {
        crate::open::insist(async || client.commit(None, writes.clone()).await).await;
    }
    desk.run(&format!("quorate backup start --to {url} && quorate backup wait && quorate backup stop"));
    let export = "quorate export --project test";
    let all = desk.run(&format!("{export} --output all && cat all"));
    ["import all".into(), format!("restore --group User/1 --from {url} --apply --discard-newer")].map(
        |back| {
            desk.run("quorate delete --project test --recursive User/1");
            let (said, now) = (desk.try_run(&format!("quorate {back} --project test")), desk.run(export));
            assert!(now.matches("Mail").count() == 50 && said.is_ok() == (now == all), "{said:?}");
            said.inspect_err(|said| assert!(said.contains("User/1/Chart/1"), "{said}")).is_ok()
        },
    )
}

fn write_chart(name: &str, value: crate::client::pb::Value, path: String) -> crate::client::pb::Mutation {
    use crate::client::{key, pb, write};
    let chart = pb::Entity {
        key: Some(key(&[("User", 1), ("Chart", 1)])),
        properties: [(name.into(), value)].into(),
    };
    pb::Mutation { property_mask: Some(pb::PropertyMask { paths: vec![path] }), ..write(chart) }
}

/// Bug 5285.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_entity_that_has_outgrown_a_mutation_comes_back() {
    let grow = |day, points| {
        write_chart(&format!(r"day.\{day}"), crate::build::array(points), format!(r"day\.\\{day}"))
    };
    assert_eq!(comes_back(grow).await, [true; 2]);
}

/// An export of one entity, with a property that no mutation can carry. Before version 14, masks could make one.
fn overgrown_export() -> tempfile::NamedTempFile {
    use serde_json::json;
    let point = |n: i64| json!({ "entityValue": { "properties": { "v": { "integerValue": n.to_string() } } }, "excludeFromIndexes": true });
    let points = json!({ "arrayValue": { "values": Vec::from_iter((0..40_000).map(point)) } });
    let chart =
        json!({ "key": { "path": [{ "kind": "User", "id": "1" }] }, "properties": { "points": points } });
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, format!("{chart}\n")).unwrap();
    file
}

/// Bug 5285.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_entity_with_such_a_property_is_imported_through_a_gateway() {
    let rig = crate::rig::Rig::start_with(|options| options.gateways = true).await;
    let (desk, file) = (Desk::new(), overgrown_export());
    let flags = format!("--project test --endpoint {}", rig.demo.gateways().await.unwrap()[0].endpoint);
    desk.run(&format!("quorate import {} {flags}", file.path().display()));
    assert_eq!(desk.run(&format!("quorate export {flags}")).matches("integerValue").count(), 40_000);
}

/// Bug 5285.
#[test]
fn an_entity_with_a_property_that_has_outgrown_a_mutation_comes_back() {
    let desk = Desk::new();
    let (_server, url) = (desk.serve(""), desk.url());
    let file = overgrown_export();
    desk.run(&format!("quorate import {} --project test", file.path().display()));
    let all = desk.run("quorate export --project test");
    assert_eq!(all.matches("integerValue").count(), 40_000);
    desk.run(&format!("quorate backup start --to {url} && quorate backup wait && quorate backup stop"));
    desk.run("quorate delete --project test --recursive User/1");
    desk.run(&format!("quorate restore --group User/1 --from {url} --apply --discard-newer --project test"));
    assert!(desk.run("quorate export --project test") == all);
}
