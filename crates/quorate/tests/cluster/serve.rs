//! `quorate serve`: one node, in a folder or in memory.

use std::fs;
use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::sync::Mutex;

use futures_util::future::join_all;
use rustix::process::{Pid, Resource, Rlimit, prlimit};
use tempfile::TempDir;

use crate::build::send;
use crate::client::pb::read_options::{ConsistencyType, ReadConsistency};
use crate::client::{Client, key, put_noise, upsert};
use crate::machines::copy_folder;
use crate::rig::{BINARY, eventually};

pub struct Server {
    process: Child,
    pub address: String,
}

impl Server {
    pub fn start(folder: &Path, flags: &[&str]) -> Server {
        Server::listening_on("localhost:0", folder, flags)
    }

    pub fn listening_on(address: &str, folder: &Path, flags: &[&str]) -> Server {
        let mut command = Command::new(BINARY);
        command.current_dir(folder).args(["serve", "--listen", address]).args(flags);
        let mut process = command.stdout(Stdio::piped()).spawn().unwrap();
        let line =
            BufReader::new(process.stdout.take().unwrap()).lines().next().expect("it has ended").unwrap();
        let address = line.strip_prefix("Quorate is ready at ").unwrap().split(',').next().unwrap();
        Server { process, address: address.replace("0.0.0.0", "127.0.0.1") }
    }

    fn client(&self) -> Client {
        Client::new(&self.address)
    }

    fn ask(&self, method: &str, path: &str, headers: &[(&str, &str)]) -> (u16, String) {
        let agent: ureq::Agent =
            ureq::Agent::config_builder().proxy(None).http_status_as_error(false).build().into();
        let request =
            ureq::http::Request::builder().method(method).uri(format!("http://{}{path}", self.address));
        let request = headers.iter().fold(request, |request, &(name, value)| request.header(name, value));
        let mut response = agent.run(request.body("").unwrap()).unwrap();
        (response.status().as_u16(), response.body_mut().read_to_string().unwrap())
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        _ = self.process.kill().and_then(|()| self.process.wait());
    }
}

pub fn quorate(folder: &Path, arguments: &str) -> Result<String, String> {
    output_of(Command::new(BINARY).current_dir(folder).args(arguments.split(' ')))
}

/// The output of a command, or its complaint.
pub fn output_of(command: &mut Command) -> Result<String, String> {
    let output = command.output().unwrap();
    let text = |bytes| String::from_utf8(bytes).unwrap();
    if output.status.success() { Ok(text(output.stdout)) } else { Err(text(output.stderr)) }
}

#[tokio::test]
async fn a_folder_keeps_every_write_through_kills_a_move_and_a_copy() {
    let (folder, acknowledged) = (TempDir::new().unwrap(), Mutex::new(Vec::new()));
    let folder = folder.path();
    let change = |command: &str| {
        assert!(Command::new("sh").args(["-c", command]).current_dir(folder).status().unwrap().success())
    };
    let steps = [("one", "true"), ("one", "mv one two"), ("two", "cp -r two three"), ("three", "true")];
    for (round, (dir, afterwards)) in (0..).zip(steps) {
        let server = Server::start(folder, &["--dir", dir]);
        let (client, before) = (server.client(), acknowledged.lock().unwrap().clone());
        for &(tally, mark) in &before {
            assert!(client.count(tally).await.unwrap() >= mark, "mark {mark} of tally {tally} is lost");
        }
        let write = async |tally: i64| {
            while let Ok(count) = client.mark(tally, 1).await {
                acknowledged.lock().unwrap().push((tally, count));
            }
        };
        let kill = async {
            eventually("200 writes are done", async || {
                acknowledged.lock().unwrap().len() > before.len() + 200
            })
            .await;
            drop(server);
        };
        tokio::join!(join_all((1 + round..9 + round).map(write)), kill);
        change(afterwards);
    }
    // The original is older than its copy by now, and both can run at once.
    let [original, copy] = ["two", "three"].map(|dir| Server::start(folder, &["--dir", dir]));
    assert_eq!(original.client().mark(11, 1).await.unwrap(), 1);
    assert!(copy.client().mark(11, 1).await.unwrap() > 1);
    for path in ["/reset", "/shutdown"] {
        assert_eq!(copy.ask("POST", path, &[]).0, 404);
    }
}

#[test]
fn commands_find_the_node_by_its_folder_while_it_runs() {
    let folder = TempDir::new().unwrap();
    let (server, run) = (Server::start(folder.path(), &[]), |arguments| quorate(folder.path(), arguments));
    assert_eq!(server.ask("GET", "/readyz", &[]).0, 200);
    run("put User/ada/Message/1 subject=hello").unwrap();
    assert!(run("get --dir quorate-data User/ada/Message/1").unwrap().contains("hello"));
    assert!(run("status").unwrap().contains("local-1"));
    run("bench mail --dir quorate-data --writes 40 --users 200 --warm-up 0 --seconds 1 --threads 1").unwrap();
    assert!(
        run("serve --listen 127.0.0.1:0")
            .unwrap_err()
            .contains(&format!("served already, at {}", server.address))
    );
    drop(server);
    assert!(run("status --dir quorate-data").unwrap_err().contains("no `quorate serve`"));
    assert!(run("demo --port 0 --dir quorate-data").unwrap_err().contains("no demo's folder"));
}

#[tokio::test]
async fn memory_is_reset_and_shut_down_as_the_emulator_is_and_has_no_files() {
    let folder = TempDir::new().unwrap();
    let mut server = Server::start(folder.path(), &["--memory"]);
    let client = server.client();
    assert_eq!(server.ask("GET", "/", &[]), (200, "Ok\n".into()));
    assert!(server.ask("GET", "/", &[("accept", "text/html,*/*")]).1.contains("<h2>Regions"));

    // This is enough for checkpoints, for new segments of the log, and for several commits of the reset.
    for part in 1..=60 {
        client.commit(None, vec![put_noise(1, part, 1_000_000)]).await.unwrap();
    }
    for first in [1, 401, 801] {
        let marks = (first..first + 400).map(|mark| upsert(key(&[("Tally", 2), ("Mark", mark)])));
        client.commit(None, marks.collect()).await.unwrap();
    }
    client.mark(1, 1).await.unwrap();
    let (id, transaction) = (client.allocate_id().await.unwrap(), client.begin().await.unwrap());
    client
        .lookup(ConsistencyType::Transaction(transaction.clone()), vec![key(&[("Tally", 1)])])
        .await
        .unwrap();
    let first_part = || {
        client.lookup(
            ConsistencyType::ReadConsistency(ReadConsistency::Strong.into()),
            vec![key(&[("Idle", 1), ("Part", 1)])],
        )
    };

    let own = format!("http://{}", server.address);
    for header in
        [("origin", "https://example.com"), ("origin", "null"), ("origin", &own), ("host", "example.com")]
    {
        assert_eq!(["/reset", "/shutdown"].map(|path| server.ask("POST", path, &[header]).0), [403; 2]);
    }
    assert_eq!(["/reset", "/shutdown"].map(|path| server.ask("GET", path, &[]).0), [405; 2]);
    assert_eq!(first_part().await.unwrap().len(), 1);
    for descriptor in fs::read_dir(format!("/proc/{}/fd", server.process.id())).unwrap().skip(3) {
        let target = fs::read_link(descriptor.unwrap().path()).unwrap_or_default();
        assert!(!target.is_file(), "a kill would leave {} behind", target.display());
    }

    assert_eq!(server.ask("POST", "/reset", &[]), (200, "Resetting...\n".into()));
    assert_eq!(first_part().await.unwrap(), []);
    assert_eq!(client.batch(2, Default::default()).await.unwrap().entity_results, []);
    let late = client.commit(Some(transaction), vec![upsert(key(&[("Tally", 1)]))]).await;
    assert_eq!(late.unwrap_err().code(), tonic::Code::Aborted);
    assert_ne!(client.allocate_id().await.unwrap(), id);
    for _ in 0..2 {
        assert_eq!([0; 2].map(|_| server.ask("POST", "/reset", &[]).0), [200; 2]);
        assert_eq!(client.mark(1, 1).await.unwrap(), 1);
    }

    assert_eq!(server.ask("POST", "/shutdown", &[]), (200, "Shutting down...\n".into()));
    assert!(server.process.wait().unwrap().success());
    assert_eq!(fs::read_dir(folder.path()).unwrap().count(), 0);
}

#[tokio::test]
async fn a_damaged_store_is_refused_until_it_has_been_restored() {
    let folder = TempDir::new().unwrap();
    let folder = folder.path();
    Server::start(folder, &[]).client().mark(1, 1).await.unwrap();
    fs::write(folder.join("quorate-data/state/DAMAGED"), "a bad sector").unwrap();
    for _ in 0..2 {
        let complaint = quorate(folder, "serve --listen 127.0.0.1:0").unwrap_err();
        assert!(complaint.contains("`quorate restore-store --dir quorate-data`"), "{complaint}");
    }
    quorate(folder, "restore-store --dir quorate-data").unwrap();
    assert_eq!(Server::start(folder, &[]).client().mark(1, 2).await.unwrap(), 2);
}

/// Zeroes the blocks of the vote log from one of these words to the other.
fn spoil_log(folder: &Path, [one, other]: [&[u8]; 2]) {
    for file in fs::read_dir(folder.join("quorate-data/state")).unwrap().map(|it| it.unwrap().path()) {
        let mut log = fs::read(&file).unwrap();
        let block = |word: &[u8]| Some(log.windows(word.len()).position(|it| it == word)? / 4096);
        if let Some((first, last)) = block(one).zip(block(other))
            && file.extension().is_some_and(|it| it == "log")
        {
            log[first.min(last) * 4096..(first.max(last) + 1) * 4096].fill(0);
            fs::write(file, log).unwrap();
        }
    }
}

fn put_orders(folder: &Path, dir: &str, orders: impl IntoIterator<Item = u32>, text: &str) {
    let _server = Server::start(folder, &["--dir", dir]);
    for order in orders {
        quorate(folder, &format!("put --dir {dir} Order/{order} for={text}-{order}-")).unwrap();
    }
}

/// Bug 3084.
#[test]
fn a_store_is_restored_without_its_manifest() {
    let folder = TempDir::new().unwrap();
    let folder = folder.path();
    put_orders(folder, "quorate-data", [1], "tables");
    put_orders(folder, "quorate-data", [2], "log");
    crate::lost_groups::files(folder, "MANIFEST").iter().for_each(|it| std::fs::remove_file(it).unwrap());
    let said = quorate(folder, "restore-store --dir quorate-data").unwrap();
    assert!(!said.contains("may be missing"), "{said}");
    let _server = Server::start(folder, &[]);
    let found = quorate(folder, "get Order/1 Order/2").unwrap();
    assert!(found.contains("tables-1-") && found.contains("log-2-"), "{found}");
}

/// Bug 4190.
#[tokio::test]
async fn no_id_comes_twice_after_an_older_copy_has_stood_in_for_an_unreadable_store() {
    let folder = TempDir::new().unwrap();
    let folder = folder.path();
    let allocate = async || Server::start(folder, &[]).client().allocate_id().await.unwrap();
    allocate().await;
    copy_folder(&folder.join("quorate-data"), &folder.join("copy"));
    let lost = allocate().await;
    output_of(
        Command::new("sh").args(["-c", "cd quorate-data/state && rm MANIFEST* FILES"]).current_dir(folder),
    )
    .unwrap();
    quorate(folder, "restore-store --dir quorate-data --from copy/state").unwrap();
    assert_ne!(allocate().await, lost);
}

/// Bugs 4191 and 4192.
#[test]
fn a_gap_is_filled_from_a_copy_of_the_same_history_until_the_node_has_gone_on() {
    let folder = TempDir::new().unwrap();
    let folder = folder.path();
    let restore = |from: &str| quorate(folder, &format!("restore-store --dir quorate-data{from}"));
    put_orders(folder, "quorate-data", 1..=12, "first");
    copy_folder(&folder.join("quorate-data"), &folder.join("fork"));
    put_orders(folder, "fork", [1; 3], "abandoned");
    copy_folder(&folder.join("quorate-data"), &folder.join("wider"));
    put_orders(folder, "wider", [13], "abandoned");
    put_orders(folder, "quorate-data", 1..=12, "newest");
    copy_folder(&folder.join("quorate-data"), &folder.join("sound"));
    spoil_log(folder, [b"newest-8-", b"newest-9-"]);

    assert!(restore(" --from fork/state").is_err_and(|why| why.contains("gone on apart")));
    assert!(restore(" --from wider/state").is_err_and(|why| why.contains("gone on apart")));
    assert!(restore("").unwrap().contains("may be missing"));
    restore(" --from sound/state").unwrap();
    let server = Server::start(folder, &[]);
    for order in 1..=12 {
        assert!(quorate(folder, &format!("get Order/{order}")).unwrap().contains("newest"), "order {order}");
    }
    drop(server);
    assert!(restore(" --from sound/state").is_err_and(|why| why.contains("gone on apart")));
}

/// Bug 3851. Each round loses the blocks of the log in which the node took its stock of ids.
#[tokio::test]
async fn no_id_comes_twice_after_a_restore_that_has_lost_the_counter_of_ids() {
    let (folder, mut ids) = (TempDir::new().unwrap(), Vec::new());
    let folder = folder.path();
    for round in 1..=3 {
        let server = Server::start(folder, &[]);
        for mark in 1..=20 {
            let id = server.client().allocate_id().await.unwrap();
            assert!(!ids.contains(&id), "{id:?} has come twice");
            ids.push(id);
            server.client().mark(round, mark).await.unwrap();
        }
        drop(server);
        spoil_log(folder, [b"salted", b"claims"]);
        assert!(quorate(folder, "restore-store --dir quorate-data").unwrap().contains("may be missing"));
    }
}

/// Bug 4300. An older copy has been put in the folder's place, and has been written to.
#[test]
fn restore_store_does_not_mix_two_histories_of_one_folder() {
    let folder = TempDir::new().unwrap();
    let (folder, run) = (folder.path(), |arguments: &str| quorate(folder.path(), arguments));
    let put = |dir: &str, names: &[&str]| {
        let _server = Server::start(folder, &["--dir", dir]);
        names.iter().for_each(|name| drop(run(&format!("put --dir {dir} User/ada name={name}")).unwrap()));
        run(&format!("get --dir {dir} User/ada")).unwrap()
    };
    put("original", &["first"]);
    ["copy", "older"].iter().for_each(|it| copy_folder(&folder.join("original"), &folder.join(it)));
    put("original", &["second", "third", "fourth"]);
    put("copy", &["newest"]);
    let said = run("restore-store --dir copy --from original/state");
    assert!(put("copy", &[]).contains("newest"), "an acknowledged write was replaced");
    assert!(said.unwrap_err().contains("into an empty folder"));

    run("restore-store --dir empty --from original/state").unwrap();
    assert!(put("empty", &[]).contains("fourth"));
    run("restore-store --dir copy --from older/state").unwrap();
    assert!(put("copy", &[]).contains("newest") && folder.join("copy/damaged/PRESERVED").exists());
}

/// Bug 3351.
#[test]
fn restore_store_changes_nothing_in_a_wrong_folder() {
    let folder = TempDir::new().unwrap();
    let folder = folder.path();
    drop(Server::start(folder, &[]));
    for own in ["scratch", "damaged", "state"] {
        fs::create_dir(folder.join(own)).unwrap();
        fs::write(folder.join(own).join("notes.txt"), "the only copy").unwrap();
        let listing = || Command::new("ls").arg("-lR").arg(folder).output().unwrap().stdout;
        let before = listing();
        for flags in [
            "--dir .",
            "--dir . --from quorate-data/state",
            "--dir nowhere",
            "--dir quorate-data --from scratch",
        ] {
            quorate(folder, &format!("restore-store {flags}")).unwrap_err();
            assert!(listing() == before, "{flags} has changed a folder that has `{own}`");
        }
    }
}

/// Bug 4103. Every other commit spans two groups, so its messages are at first only in an intent.
#[tokio::test]
async fn an_export_has_the_messages_that_were_queued_before_it_began() {
    let folder = TempDir::new().unwrap();
    let mut server = Server::start(folder.path(), &[]);
    for (round, what, count) in [(1, "--kind Note", 500), (2, "User/7", 2)] {
        let letter = |user| send(key(&[("Sender", 1)]), upsert(key(&[("User", user), ("Note", round)])));
        let writes = [upsert(key(&[("Sender", round)]))].into_iter().chain((1..=500).map(letter));
        server.client().commit(Some(server.client().begin().await.unwrap()), writes.collect()).await.unwrap();
        // The next process leaves the messages to this one for some seconds.
        drop(server);
        server = Server::start(folder.path(), &[]);
        let export = quorate(folder.path(), &format!("export --project test {what}")).unwrap();
        assert_eq!(export.lines().count(), count, "{what}");
    }
}

/// Bug 3850.
#[tokio::test]
async fn a_reset_leaves_nothing_of_a_transaction_over_several_groups_or_of_its_messages() {
    let folder = TempDir::new().unwrap();
    let server = Server::start(folder.path(), &["--memory"]);
    let client = server.client();
    for round in 1..=30 {
        let keys = Vec::from_iter((1..=100).map(|user| key(&[("User", user), ("Note", round)])));
        let queue = |write| if round % 2 == 0 { send(key(&[("Sender", 1)]), write) } else { write };
        let writes = keys.iter().cloned().map(upsert).map(queue).collect();
        client.commit(Some(client.begin().await.unwrap()), writes).await.unwrap();
        assert_eq!(server.ask("POST", "/reset", &[]).0, 200);
        let strong = ConsistencyType::ReadConsistency(ReadConsistency::Strong.into());
        assert_eq!(client.lookup(strong, keys).await.unwrap().len(), 0, "round {round}");
    }
}

#[test]
fn bad_input_says_what_to_do_and_changes_nothing() {
    let (folder, taken) = (TempDir::new().unwrap(), std::net::TcpListener::bind("127.0.0.1:0").unwrap());
    let folder = folder.path();
    ["mine/scratch", "member/state"].iter().for_each(|dir| fs::create_dir_all(folder.join(dir)).unwrap());
    quorate_storage::write_label(&folder.join("member"), b"node a-1 of another cluster").unwrap();
    let listing = || Command::new("ls").arg("-lR").arg(folder).output().unwrap().stdout;
    let before = listing();
    for (flags, advice) in [
        (&*format!("--listen {}", taken.local_addr().unwrap()), "Choose another with --listen"),
        ("--listen 0.0.0.0:0", "pass --insecure"),
        ("--listen 0.0.0.0:0 --memory", "pass --insecure"),
        ("--listen 8081", "as in 127.0.0.1:8081"),
        ("--memory --dir data", "cannot be used with"),
        ("--listen 127.0.0.1:0 --dir mine", "a new or empty --dir"),
        ("--listen 127.0.0.1:0 --dir member", "Start that with `quorate node`"),
        ("--listen 127.0.0.1:0 --dir member/state/LABEL", "Choose another --dir"),
    ] {
        let complaint = quorate(folder, &format!("serve {flags}")).unwrap_err();
        assert!(complaint.contains(advice), "{flags}: {complaint}");
        assert_eq!(listing(), before, "{flags}");
    }
}

/// Bug 2663.
#[test]
fn a_command_for_a_folder_never_goes_to_the_endpoint_in_a_variable() {
    let folder = TempDir::new().unwrap();
    let other = Server::start(folder.path(), &["--memory"]);
    let run = |arguments: &str| {
        let mut command = Command::new(BINARY);
        output_of(
            command.current_dir(&folder).env("QUORATE_ENDPOINT", &other.address).args(arguments.split(' ')),
        )
    };
    run("put User/ada name=Lovelace").unwrap();
    for flag in ["--dir quorate-data", "--via us-east"] {
        let complaint = run(&format!("delete --recursive User/ada {flag}")).unwrap_err();
        assert!(complaint.contains("QUORATE_ENDPOINT"), "{complaint}");
    }
    assert!(run("get User/ada").unwrap().contains("Lovelace"));
    assert!(run("export --project a#b").unwrap_err().contains("is not a project id"));
}

/// Bug 2661.
#[tokio::test]
async fn a_restored_node_returns_at_its_port_after_a_full_disk() {
    let folder = TempDir::new().unwrap();
    let (folder, url) = (folder.path(), format!("file://{}/backup", folder.path().display()));
    let original = Server::start(folder, &[]);
    original.client().mark(1, 1).await.unwrap();
    quorate(folder, &format!("backup start --to {url}")).unwrap();
    quorate(folder, "backup wait").unwrap();

    let server = Server::start(folder, &["--dir", "restored", "--restore-from", &url]);
    assert_eq!(server.client().mark(1, 2).await.unwrap(), 2);
    let limit_files = |current| {
        prlimit(Some(Pid::from_child(&server.process)), Resource::Fsize, Rlimit { current, maximum: None })
    };
    limit_files(Some(0)).unwrap();
    assert!(server.client().mark(2, 1).await.is_err());
    limit_files(None).unwrap();
    eventually("it takes writes again", async || server.client().mark(3, 1).await.is_ok()).await;
    assert_eq!(server.client().count(1).await.unwrap(), 2);
}
