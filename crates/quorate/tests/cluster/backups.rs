//! `quorate backup`, `quorate restore` and `--restore-from`, to a folder and to SeaweedFS's S3 server.

mod dates;
mod erasures;
mod expiry;
mod faults;
mod garbage;
mod managed;
mod moves;
mod outages;
mod procedures;
mod resuming;
mod secrets;
mod store;

use std::collections::BTreeSet;
use std::fs;
use std::io::{BufRead, BufReader};
use std::net::TcpListener;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::time::{SystemTime, UNIX_EPOCH};

use quorate_lab::Region::{EuWest, UsCentral, UsEast, UsWest};
use quorate_lab::{Fault, Region};
use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;

use crate::client::{Client, key, upsert};
use crate::load::Load;
use crate::queues::{await_arrival, invitation};
use crate::rig::{BINARY, Rig, eventually};

/// `scripts/setup test` installs it.
const WEED: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../target/tools/seaweedfs/bin/weed");

/// A process that ends with the test.
struct Running(Child, Signal);

impl Drop for Running {
    fn drop(&mut self) {
        _ = kill_process(Pid::from_child(&self.0), self.1);
        _ = self.0.wait();
    }
}

/// An operator's folder and environment.
struct Desk {
    dir: TempDir,
    variables: Vec<(&'static str, String)>,
}

impl Desk {
    fn new() -> Desk {
        let dir = TempDir::new().unwrap();
        fs::write(dir.path().join("key"), "an operator's key of enough length\n").unwrap();
        Desk { dir, variables: Vec::new() }
    }

    /// Gives a demo's nodes this desk's key and credentials, and returns the flag that names the demo.
    fn equip(&self, rig: &Rig) -> String {
        let (dir, credentials) =
            (rig.demo.dir(), self.variables.iter().filter(|it| it.0.starts_with("AWS_")));
        fs::copy(self.path().join("key"), dir.join("backup.key")).unwrap();
        let lines = String::from_iter(credentials.map(|(name, value)| format!("{name}={value}\n")));
        fs::write(dir.join("backup.env"), lines).unwrap();
        format!("--dir {}", dir.display())
    }

    fn path(&self) -> &Path {
        self.dir.path()
    }

    fn url(&self) -> String {
        format!("file://{}/backup", self.path().display())
    }

    fn shell(&self, line: &str) -> Command {
        let mut command = Command::new("sh");
        command.args(["-c", &format!("quorate() {{ {BINARY} \"$@\" $FLAGS; }}; {line}")]);
        command.current_dir(self.path()).envs(self.variables.clone());
        command
    }

    fn try_run(&self, line: &str) -> Result<String, String> {
        crate::serve::output_of(&mut self.shell(line))
    }

    #[track_caller]
    fn run(&self, line: &str) -> String {
        self.try_run(line).unwrap()
    }

    #[track_caller]
    fn refuses(&self, line: &str, words: &str) {
        let said = self.try_run(line).unwrap_err();
        assert!(said.contains(words), "{said}");
    }

    /// Starts `serve` or `demo`, and returns once it is ready.
    fn start(&self, arguments: &str) -> Running {
        self.try_start(arguments).unwrap()
    }

    fn try_start(&self, arguments: &str) -> Option<Running> {
        let mut child =
            self.shell(&format!("exec {BINARY} {arguments}")).stdout(Stdio::piped()).spawn().unwrap();
        let mut lines = BufReader::new(child.stdout.take().unwrap()).lines();
        let running = Running(child, if arguments.starts_with("demo") { Signal::TERM } else { Signal::KILL });
        lines.any(|line| line.unwrap().starts_with("Quorate is ready")).then_some(running)
    }

    fn serve(&self, flags: &str) -> Running {
        self.start(&format!("serve --listen 127.0.0.1:0 {flags}"))
    }

    fn address(&self, dir: &str) -> String {
        quorate_lab::Served::address(&self.path().join(dir)).unwrap()
    }

    fn client(&self, dir: &str) -> Client {
        Client::new(&self.address(dir))
    }

    async fn start_s3(&mut self) -> Running {
        let sockets = [(); 8].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
        let ports = sockets.map(|socket| socket.local_addr().unwrap().port());
        let names =
            ["master", "volume", "filer", "s3"].map(|it| [format!("-{it}.port"), format!("-{it}.port.grpc")]);
        let flags = names.as_flattened().iter().zip(ports).map(|(name, port)| format!("{name}={port}"));
        let (master, endpoint) =
            (format!("127.0.0.1:{}.{}", ports[0], ports[1]), format!("http://127.0.0.1:{}", ports[6]));
        self.variables = [("AWS_ACCESS_KEY_ID", "quorate"), ("AWS_SECRET_ACCESS_KEY", "only for this test")]
            .map(|(name, value)| (name, value.into()))
            .into();
        self.variables.push(("AWS_ENDPOINT_URL", endpoint));
        fs::create_dir(self.path().join("s3")).unwrap();
        let mut weed = Command::new(WEED);
        weed.args(
            "server -s3 -dir=s3 -ip=127.0.0.1 -ip.bind=127.0.0.1 -s3.port.iceberg=0 -master.telemetry=false"
                .split(' '),
        );
        weed.args(["-master.volumeSizeLimitMB=64", "-volume.max=64", "-volume.minFreeSpace=0"]).args(flags);
        weed.current_dir(self.path())
            .envs(self.variables.clone())
            .stdout(Stdio::null())
            .stderr(Stdio::null());
        let server = Running(weed.spawn().expect("`scripts/setup test` installs SeaweedFS"), Signal::KILL);
        let create = format!("echo s3.bucket.create -name mail | timeout 5 {WEED} shell -master={master}");
        eventually("the bucket exists", async || {
            self.try_run(&create).is_ok_and(|it| it.contains("created bucket"))
        })
        .await;
        server
    }
}

fn now() -> String {
    quorate_backup::show_time(SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_micros() as u64)
}

async fn allocate_ids(client: &Client) -> BTreeSet<Vec<u8>> {
    let keys = futures_util::future::join_all((0..20).map(|_| client.allocate_id())).await;
    keys.into_iter().map(|key| prost::Message::encode_to_vec(&key.unwrap())).collect()
}

/// The keeper's region goes dark, a disk is lost and a node is killed, all under load. Then the whole cluster is destroyed.
async fn a_destroyed_cluster_comes_back(desk: &Desk, url: &str, shape: &str) {
    let rig = Rig::start_with(|options| options.shards = Some(12)).await;
    let old = format!("{} --via us-west", desk.equip(&rig));
    let mut load = Load::start(&rig).await;
    let (ids, indexes) =
        (allocate_ids(&rig.client(UsWest)).await, desk.run(&format!("quorate index list --yaml {old}")));
    assert!(
        desk.run(&format!("quorate backup start --to {url} --key-file key {old}"))
            .contains("Restorable from")
    );
    let covered = || {
        let status = desk.run(&format!("quorate backup status --json {old}"));
        let status: serde_json::Value = serde_json::from_str(&status).unwrap();
        quorate_backup::parse_time(status["latest"].as_str().unwrap()).unwrap()
    };
    let goes_on_by_itself = async || {
        let since = quorate_backup::parse_time(&now()).unwrap();
        eventually("the backup goes on by itself", async || covered() > since).await
    };
    goes_on_by_itself().await;
    rig.inject(Fault::Dark { region: UsEast }).await;
    rig.inject(Fault::Kill { node: rig.name(UsCentral) }).await;
    goes_on_by_itself().await;
    rig.mend().await;
    rig.inject(Fault::Wipe { node: rig.name(EuWest) }).await;
    rig.mend().await;
    load.progress_in(&Region::ALL).await;
    let (time, early) = (load.acknowledged(), now());
    load.progress_in(&Region::ALL).await;
    let due = load.acknowledged();
    desk.run(&format!("quorate backup wait {old}"));
    for region in Region::ALL {
        rig.inject(Fault::Kill { node: rig.name(region) }).await;
    }
    drop((load, rig));

    assert!(desk.run(&format!("quorate backup verify --from {url} --key-file key")).contains("is sound"));
    let _demo = desk.start(&format!("demo --dir new --port 0 {shape} --restore-from {url} --key-file key"));
    let _serve = desk.serve(&format!("--dir one --restore-from {url} --key-file key --time {early}"));
    let nodes = quorate_lab::Cluster::attach(desk.path().join("new")).await.unwrap().nodes().await.unwrap();
    let (client, single) = (
        Client::new(&nodes[0].endpoint),
        Client::new(&quorate_lab::Served::address(&desk.path().join("one")).unwrap()),
    );
    for ((tally, due), then) in (1..).zip(due).zip(time) {
        let last = due.last().unwrap() + 900;
        let (count, marks) = client.marks(tally, last).await.unwrap();
        assert!(due.is_subset(&marks) && count == marks.len() as i64, "tally {tally}");
        let (early_count, marks) = single.marks(tally, last).await.unwrap();
        assert!(
            then.is_subset(&marks) && early_count == marks.len() as i64 && early_count < count,
            "tally {tally}"
        );
        assert_eq!(Client::new(&nodes[nodes.len() - 1].endpoint).mark(tally, last).await.unwrap(), count + 1);
    }
    assert!(ids.is_disjoint(&allocate_ids(&client).await) && ids.is_disjoint(&allocate_ids(&single).await));
    assert_eq!(desk.run("quorate index list --yaml --dir new"), indexes);
    eventually("the replicas agree", async || desk.try_run("quorate verify --dir new").is_ok()).await;
    desk.refuses(
        &format!("quorate backup start --to {url} --key-file key --dir new"),
        "belongs to another cluster",
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_cluster_is_restored_from_a_folder() {
    let desk = Desk::new();
    a_destroyed_cluster_comes_back(&desk, &desk.url(), "--regions 3 --nodes-per-region 2 --shards 20").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_cluster_is_restored_from_s3() {
    let mut desk = Desk::new();
    let _server = desk.start_s3().await;
    a_destroyed_cluster_comes_back(&desk, "s3://mail/quorate", "--shards 5").await;
}

/// At the time of its commit an invitation is only in the outbox, and at that of its delivery it is in both places.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_invitation_arrives_once_whichever_moment_is_restored() {
    let desk = Desk::new();
    let (url, _server, old) = (desk.url(), desk.serve(""), desk.client("quorate-data"));
    desk.run(&format!("quorate backup start --to {url}"));
    let sent = old.commit(None, invitation("Event")).await.unwrap().mutation_results[0].version;
    let delivered = await_arrival(&old, "Event", 500).await;
    desk.run("quorate backup wait");
    for (time, count) in [(Some(sent - 1), 0), (Some(sent), 500), (Some(delivered), 500), (None, 500)] {
        let dir = format!("at{}", time.unwrap_or(0));
        let flag =
            time.map_or(String::new(), |time| format!("--time {}", quorate_backup::show_time(time as u64)));
        let (_server, new) =
            (desk.serve(&format!("--dir {dir} --restore-from {url} {flag}")), desk.client(&dir));
        await_arrival(&new, "Event", count).await;
        // These come behind whatever else the outbox has.
        new.commit(None, invitation("Later")).await.unwrap();
        await_arrival(&new, "Later", 500).await;
        await_arrival(&new, "Event", count).await;
    }
}

/// Bug 4005.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_restored_cluster_does_not_deny_what_an_emptied_group_once_had() {
    use quorate_entity::pb;
    let desk = Desk::new();
    let (url, _server, old) = (desk.url(), desk.serve(""), desk.client("quorate-data"));
    let ada = key(&[("User", 1)]);
    let delete =
        pb::Mutation { operation: Some(pb::mutation::Operation::Delete(ada.clone())), ..Default::default() };
    let written = old.commit(None, vec![upsert(ada.clone())]).await.unwrap().mutation_results[0].version;
    let deleted = old.commit(None, vec![delete]).await.unwrap().mutation_results[0].version;
    desk.run(&format!("quorate backup start --to {url} && quorate backup wait"));
    let (_restored, new) = (desk.serve(&format!("--dir new --restore-from {url}")), desk.client("new"));
    let at = |time: i64| pb::read_options::ConsistencyType::ReadTime(quorate_entity::timestamp(time as u64));
    let refusal = new.lookup(at(written), vec![ada.clone()]).await.unwrap_err();
    assert_eq!(refusal.code(), tonic::Code::FailedPrecondition);
    assert_eq!(new.lookup(at(deleted), vec![ada]).await.unwrap(), []);
    assert_eq!(desk.run("quorate groups --dir new --project test"), "");
}

/// Bug 4112.
#[test]
fn a_restored_cluster_builds_its_indexes_before_it_calls_them_ready() {
    let desk = Desk::new();
    let (url, _server) = (desk.url(), desk.serve(""));
    desk.run(
        "echo 'indexes: [{kind: M, ancestor: yes, properties: [{name: t, direction: desc}]}]' > index.yaml",
    );
    desk.run("quorate index apply index.yaml && for n in $(seq 20); do quorate put User/ada/M/$n t=$n; done");
    desk.run(&format!("quorate backup start --to {url} && quorate backup wait"));
    let _restored = desk.serve(&format!("--dir new --restore-from {url}"));
    desk.run("quorate index apply index.yaml --wait --dir new");
    let gql = "SELECT * FROM M WHERE __key__ HAS ANCESTOR KEY(User, 'ada') ORDER BY t DESC LIMIT 1";
    let query = serde_json::json!({ "explainOptions": { "analyze": true }, "gqlQuery": { "queryString": gql, "allowLiterals": true } });
    let request = ureq::post(format!("http://{}/v1/projects/demo:runQuery", desk.address("new")));
    let mut reply = request.content_type("application/json").send(query.to_string()).unwrap();
    let reply: serde_json::Value = serde_json::from_reader(reply.body_mut().as_reader()).unwrap();
    let scanned = reply["explainMetrics"]["executionStats"]["debugStats"]["documents_scanned"].as_str();
    assert!(scanned.unwrap().parse::<u32>().unwrap() < 5, "{reply}");
}

#[test]
fn one_mailbox_is_put_back() {
    let desk = Desk::new();
    let (url, _server) = (desk.url(), desk.serve(""));
    let export = || desk.run("quorate export User/ada User/bob");
    desk.refuses("quorate backup wait", "no backup is running");
    desk.run("quorate put User/bob && quorate put User/ada n=1 && quorate put User/ada/Message/1 a=1");
    desk.run(&format!("quorate backup start --to {url} && quorate put User/ada/Message/2 a=2"));
    let (before, restore) =
        (export(), format!("quorate restore --from {url} --time {} --group User/ada", now()));
    desk.run("quorate delete User/ada/Message/1 User/ada/Message/2");
    assert!(desk.run(&restore).starts_with("deleted  User/ada/Message/1\ndeleted  User/ada/Message/2\n"));
    assert_ne!(export(), before);
    desk.run(&format!("{restore} --apply"));
    assert_eq!(export(), before);

    desk.run(
        "quorate delete User/ada/Message/2 && quorate put User/ada n=2 && quorate put User/ada/Message/3",
    );
    let spoiled = export();
    desk.refuses(&format!("{restore} --apply"), "2 entities of User/ada had writes after");
    assert_eq!(export(), spoiled);
    let said = desk.run(&format!("{restore} --apply --keep-newer"));
    assert!(
        desk.run("quorate get User/ada User/ada/Message/2 User/ada/Message/3 --json").contains(r#"{"n":2}"#)
    );
    desk.run(said.lines().nth(1).unwrap());
    assert_eq!(export(), spoiled);
    desk.run(&format!("{restore} --apply --discard-newer"));
    assert_eq!(export(), before);

    desk.refuses(&format!("{restore}/Message/1"), "Use --group User/ada");
    desk.refuses(&format!("{restore}m"), "there was nothing at or under User/adam");
    desk.refuses(
        &format!("quorate restore --from {url} --group User/ada --time 2001-01-01T00:00:00Z"),
        "begins at",
    );
    desk.refuses(
        &format!("quorate restore --from {url} --group User/ada --time 2301-01-01T00:00:00Z"),
        "ends at",
    );
    let _other = desk.serve("--dir other");
    desk.refuses(&format!("{restore} --dir other"), "label says that it belongs to another cluster");
    desk.refuses(&format!("quorate backup start --to {url}2"), "Run `quorate backup stop` first");
}

/// Bug 6003. A full pipe holds the command up between its read and its first commit.
#[test]
fn a_restore_fails_if_a_client_meanwhile_deletes_what_it_has_found_in_place() {
    let desk = Desk::new();
    let (url, _server) = (desk.url(), desk.serve(""));
    desk.run(
        "quorate put User/ada/Body/1 && quorate put User/ada/Message/1 && quorate put User/ada/Message/2",
    );
    desk.run(&format!("quorate backup start --to {url} && quorate backup wait"));
    let before = desk.run("quorate export");
    let restore =
        format!("quorate restore --from {url} --time {} --group User/ada --apply --keep-newer", now());
    let restore_beside_deletion = |key: &str| {
        desk.run(
            "quorate delete User/ada/Message/1 && quorate put User/ada/Newer/1 && rm -f before-restore-*",
        );
        let fill = "dd if=/dev/zero of=/dev/stdout oflag=nonblock bs=4096 2>/dev/null || true";
        let wait = "until ls before-restore-* >/dev/null 2>&1; do sleep 0.05; done";
        desk.run(&format!(
            "{{ {fill}; {restore} 2>&1 || echo failed; }} | {{ timeout 60 sh -c '{wait}'; quorate delete {key}; tr -d '\\0'; }}"
        ))
    };
    let said = restore_beside_deletion("User/ada/Newer/1");
    assert!(said.contains("Restored User/ada") && !said.contains("failed"), "{said}");
    let said = restore_beside_deletion("User/ada/Body/1 User/ada/Newer/1");
    assert!(said.contains("such as User/ada/Body/1") && said.contains("failed"), "{said}");
    desk.run(&restore);
    assert_eq!(desk.run("quorate export"), before);
}

#[test]
fn a_backup_goes_on_after_a_crash_and_a_stop_and_is_never_restored_in_part() {
    let desk = Desk::new();
    let (url, server) = (desk.url(), desk.serve(""));
    desk.run(&format!("quorate put User/1 && quorate backup start --to {url} && quorate put User/2"));
    drop(server);
    desk.run("cp -r quorate-data copy");
    let (server, _copy) = (desk.serve(""), desk.serve("--dir copy"));
    desk.refuses(
        "quorate put User/9 --dir copy && quorate backup wait --dir copy",
        "has been copied or moved",
    );
    desk.run("quorate put User/3 && quorate backup stop && quorate put User/4");
    desk.refuses("quorate backup status", "no backup is running");
    desk.run("echo 'indexes: [{kind: Event, properties: [{name: a}, {name: b}]}]' > index.yaml");
    desk.run("quorate index apply index.yaml --project one");
    desk.run(&format!("quorate backup start --to {url} && quorate put User/5 && quorate backup wait && quorate backup verify"));
    desk.refuses("mv backup away && quorate backup status", "label is missing");
    desk.run("rm -rf backup && mv -T away backup && quorate backup wait");
    let all = desk.run("quorate export");
    drop((server, desk.serve(&format!("--dir new --restore-from {url}"))));
    desk.refuses(
        &format!("quorate serve --listen 127.0.0.1:0 --dir new --restore-from {url}"),
        "has data already",
    );
    let _new = desk.serve("--dir new");
    assert!(desk.run("quorate index list --project one --dir new").contains("Event(a, b)"));
    assert_eq!((desk.run("quorate export --dir new"), all.lines().count()), (all.clone(), 5));

    // The file is damaged only after `cluster init` has checked it.
    let [peer, client] =
        [(); 2].map(|()| TcpListener::bind("127.0.0.1:0").unwrap()).map(|it| it.local_addr().unwrap().port());
    desk.run(&format!("quorate cluster init only=127.0.0.1:{peer}:{client} --no-tls --restore-from {url}"));
    let file = "backup/shards/00007/0000000001";
    desk.run(&format!("mv {file} aside"));
    desk.refuses(&format!("quorate serve --dir none --restore-from {url}"), &format!("{file} is missing"));
    let node = "quorate node --config quorate-cluster/only-1.toml";
    let create = "quorate cluster create --config quorate-cluster/only-1.toml";
    let mut creating = desk.shell(&format!("exec {BINARY} {}", &create[8..]));
    let _creating =
        Running(creating.stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap(), Signal::KILL);
    desk.refuses(node, &format!("{file} is missing"));
    desk.run(&format!("mv aside {file}"));
    let _node = Running(
        desk.shell(&format!("exec {BINARY} {}", &node[8..])).stderr(Stdio::null()).spawn().unwrap(),
        Signal::KILL,
    );
    let export = format!(
        "for i in $(seq 600); do quorate export --endpoint 127.0.0.1:{client} && exit; sleep 0.1; done"
    );
    assert_eq!(desk.run(&export), all);
}

/// Bug 2660. The restores are interrupted by the loss of the backup, and of the demo's note that it was ready.
#[test]
fn an_interrupted_restore_never_passes_for_one_to_another_time() {
    let (desk, host) = (Desk::new(), crate::machines::new_host());
    let (url, original) = (desk.url(), desk.serve(""));
    desk.run(&format!(
        "quorate put User/ada state=early && quorate backup start --to {url} && quorate backup wait"
    ));
    let early = format!("--time {}", now());
    desk.run("quorate put User/ada state=late && quorate backup wait");
    drop(original);

    let demo = format!("demo --port 0 --regions 3 --shards 4 --restore-from {url}");
    drop(desk.start(&format!("{demo} {early}")));
    desk.run("sed -i '/has_been_ready/s/true/false/' demo-data/demo.json");
    desk.refuses(&format!("timeout 60 {BINARY} {demo}"), "another restore has not ended");

    let init = format!("quorate cluster init --shards 4 a={host} --restore-from {url}");
    desk.run(&format!("{init} --out early {early} && {init} --out late"));
    desk.run(r#"sed -i '1i counter_dir = "."' early/a-1.toml && cp early/restore.json . && mv backup away"#);
    let node = format!("{BINARY} node --config early/a-1.toml");
    let create = format!("exec {BINARY} cluster create --config early/a-1.toml");
    let creating = Running(desk.shell(&create).spawn().unwrap(), Signal::KILL);
    desk.refuses(&node, "the restore has failed");
    drop(creating);
    desk.run("mv away backup && cp late/restore.json early");
    desk.refuses(&format!("timeout 60 {node}"), "has not ended");

    desk.run("cp restore.json early");
    let _node = Running(desk.shell(&format!("exec {node}")).spawn().unwrap(), Signal::KILL);
    let read = format!("export QUORATE_ENDPOINT={host}:8081; quorate status --wait && quorate get User/ada");
    assert!(desk.run(&read).contains("early"));
}

/// Bug 10600.
#[test]
fn a_root_that_comes_back_beside_newer_entities_gives_no_number_twice() {
    let desk = Desk::new();
    let (_server, url) = (desk.serve(""), desk.url());
    let deliver =
        |name| desk.run(&format!(r#"quorate put User/ada/Message/{name} 'uid={{"__next__":"last"}}'"#));
    deliver("first");
    desk.run(&format!("quorate backup start --to {url} && quorate backup wait"));
    let time = now();
    deliver("second");
    desk.run("quorate put User/ada/Archive/1/Message/second uid=2 && quorate delete User/ada/Message/second");
    desk.run("quorate delete User/ada User/ada/Message/first");
    desk.run(&format!("quorate restore --from {url} --time {time} --group User/ada --apply --keep-newer"));
    deliver("third");
    let all = desk.run("quorate export --kind Message");
    assert_eq!(
        [1, 2, 3].map(|uid| all.matches(&format!(r#""integerValue":"{uid}""#)).count()),
        [1; 3],
        "{all}"
    );
}

/// Bug 10850. The root is made anew by a delivery after an erasure, and is then deleted again.
#[test]
fn a_root_comes_back_as_it_was_but_for_the_counters_that_newer_entities_have_passed() {
    let desk = Desk::new();
    let (_server, url) = (desk.serve(""), desk.url());
    let deliver = |name, counter| {
        desk.run(&format!(r#"quorate put User/ada/Message/{name} 'uid=[{{"__next__":"{counter}"}}]'"#))
    };
    desk.run("quorate put User/ada name=Ada unread=1 last=5");
    desk.run(&format!("quorate backup start --to {url} && quorate backup wait"));
    let time = now();
    desk.run("quorate put User/ada name=spoiled unread=9 && quorate delete --recursive User/ada");
    drop([deliver("a", "last"), deliver("b", "uids.sent"), deliver("c", "uids.sent")]);
    desk.run("quorate delete User/ada");
    desk.run(&format!("quorate restore --from {url} --time {time} --group User/ada --apply --keep-newer"));
    let root = desk.run("quorate get User/ada --json");
    for property in [r#""name":"Ada""#, r#""unread":1"#, r#""last":5"#, r#""uids":{"sent":2}"#] {
        assert!(root.contains(property), "{root}");
    }
}

/// Bug 2668.
#[test]
fn a_backup_takes_the_writes_that_have_replaced_lost_ones() {
    let desk = Desk::new();
    let (url, server) = (desk.url(), desk.serve(""));
    desk.run(&format!("quorate put User/old && quorate backup start --to {url}"));
    drop(server);
    desk.run("cp -r quorate-data copy");
    let write = |state| format!("quorate put User/old state={state} && quorate put User/new state={state}");
    let server = desk.serve("");
    desk.run(&format!("{} && quorate put User/gone && quorate backup wait", write("lost")));
    drop(server);

    // The copy writes nothing to the backup until it is in the original's place.
    let server = desk.serve("--dir copy");
    desk.run(&write("kept --dir copy"));
    let all = desk.run("quorate export --dir copy");
    drop(server);
    desk.run("rm -r quorate-data && mv copy quorate-data");
    let _server = desk.serve("");
    // Bug 3602. It cannot tell that from a container beside a running original, so the operator must say which it is.
    desk.refuses("quorate backup wait", "has been copied or moved");
    desk.refuses("quorate backup status", "has been copied or moved");
    desk.run(&format!("quorate backup start --to {url} && quorate backup wait && quorate backup verify"));
    let _restored = desk.serve(&format!("--dir restored --restore-from {url}"));
    assert_eq!((desk.run("quorate export --dir restored"), all.matches("kept").count()), (all.clone(), 2));
}
