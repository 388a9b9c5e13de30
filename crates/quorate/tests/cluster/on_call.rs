//! What an operator's scripts and monitors rely on.

use std::io::{BufRead, BufReader};
use std::process::Command;
use std::time::Duration;

use nix::sys::signal::Signal;
use quorate_api::admin::Verdict;
use quorate_lab::Fault;
use quorate_lab::Region::{EuEast, EuWest, UsEast, UsWest};

use crate::client::{key, upsert};
use crate::machines::{self, new_host};
use crate::rig::{BINARY, Rig, eventually, metric};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn status_gives_a_verdict_and_an_exit_code() {
    let rig = Rig::with_few_shards().await;
    let says = |line: &str, code, words: &str| {
        let output = rig.try_command(line);
        let text = String::from_utf8(output.stdout).unwrap();
        output.status.code() == Some(code) && text.lines().next().is_some_and(|it| it.contains(words))
    };
    assert!(says("status --wait", 0, "Healthy"));
    let bytes = async |name| metric(rig.node(EuEast), name).await;
    assert!((1..bytes("quorate_disk_size_bytes").await).contains(&bytes("quorate_disk_free_bytes").await));
    rig.inject(Fault::Kill { node: rig.name(EuEast) }).await;
    assert!(says("status", 0, "can lose 1 more") && says("status --wait 1", 4, "eu-east-1 is silent"));
    for region in [EuWest, UsWest] {
        rig.inject(Fault::Kill { node: rig.name(region) }).await;
    }
    assert!(says("status", 3, "Unavailable: 8 of 8 shards"));
    eventually("no region is called good", async || {
        !String::from_utf8(rig.try_command("status").stdout).unwrap().contains(" good ")
    })
    .await;
    rig.mend().await;
    assert!(says("status --wait", 0, "Healthy"));
}

/// Bug 3350.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn status_counts_no_replica_whose_disk_is_full_or_hangs() {
    let rig = Rig::with_few_shards().await;
    let says = async |words: &str| {
        _ = tokio::time::timeout(Duration::from_secs(1), rig.client(UsEast).mark(1, 1)).await;
        String::from_utf8(rig.try_command("status").stdout).unwrap().contains(words)
    };
    fill_disk(rig.node(EuEast).pid.unwrap());
    eventually("a full disk is missed", async || says("can lose 1 more").await).await;
    for region in [EuWest, UsWest] {
        rig.inject(Fault::Stall { node: rig.name(region) }).await;
    }
    eventually("two hung disks are missed", async || says("Unavailable: 8 of 8 shards").await).await;
}

/// Bug 4193.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn status_needs_only_one_replica_that_hears_a_majority() {
    let rig = Rig::with_few_shards().await;
    for region in [EuWest, EuEast] {
        rig.inject(Fault::Kill { node: rig.name(region) }).await;
    }
    rig.inject(Fault::Cut { a: quorate_lab::Region::UsCentral, b: UsWest, one_way: false }).await;
    eventually("the cut has been noticed", async || {
        quorate_lab::get(&rig.node(UsWest).endpoint, "/readyz")
            .await
            .is_err_and(|why| format!("{why:#}").contains("has no majority in reach"))
    })
    .await;
    eventually("status passes it", async || rig.try_command("status --via us-east").status.success()).await;
}

/// Bug 5280. A restart of the third region would leave no majority.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_cluster_with_a_cut_link_is_not_healthy() {
    let rig = crate::open::three_regions(|_| {}).await;
    rig.command("status --wait 60");
    for one_way in [false, true] {
        rig.inject(Fault::Cut { a: UsEast, b: UsWest, one_way }).await;
        eventually("status names the link", async || {
            let said = String::from_utf8(rig.try_command("status --via us-central").stdout).unwrap();
            println!("{}", said.lines().next().unwrap_or_default());
            said.starts_with("Degraded") && said.contains("us-east-1 does not hear us-west-1")
        })
        .await;
        assert_eq!(rig.try_command("status --wait 1 --via us-central").status.code(), Some(4));
        rig.inject(Fault::Heal).await;
        rig.command("status --wait 60");
    }
}

pub fn fill_disk(pid: u32) {
    use rustix::process::{Pid, Resource, Rlimit, prlimit};
    let node = Pid::from_raw(pid as i32).unwrap();
    prlimit(Some(node), Resource::Fsize, Rlimit { current: Some(0), maximum: None }).unwrap();
}

/// Bug 3858.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_running_node_whose_disk_is_full_is_not_retired() {
    let nodes = machines::cluster().await;
    let mut heir = machines::newcomer("eu-east-2", &nodes);
    heir.start();
    heir.becomes_ready().await;
    fill_disk(nodes[4].pid());
    eventually("its disk has failed", async || {
        _ = nodes[0].client().mark(1, 2).await;
        nodes[4].readiness().await.is_err()
    })
    .await;
    let said = nodes[0].order("cluster replace eu-east-1 --with eu-east-2 --no-wait").await;
    assert!(said.as_ref().is_err_and(|why| why.contains("still running")), "{said:?}");
}

/// Bug 3352.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_with_a_few_stale_groups_has_not_caught_up() {
    let mut nodes = machines::cluster().await;
    nodes[4].kill().await;
    for tally in 2..12 {
        eventually("a write succeeds", async || nodes[0].client().mark(tally, 1).await.is_ok()).await;
    }
    nodes[4].settings = "catch_up_window = 0".into();
    nodes[4].start();
    let says_so =
        async || nodes[0].order("status").await.is_ok_and(|it| it.contains("eu-east-1 is catching up"));
    eventually("status says that it is behind", says_so).await;
    eventually("it has fetched them", async || nodes[0].order("verify").await.is_ok()).await;
    nodes[0].order("status --wait 60").await.unwrap();
}

/// Bug 3852.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn verify_leaves_out_a_node_whose_disk_hangs() {
    let rig = Rig::with_few_shards().await;
    rig.inject(Fault::Stall { node: rig.name(EuEast) }).await;
    eventually("a write succeeds", async || rig.client(UsEast).mark(1, 1).await.is_ok()).await;
    eventually("verify names the node", async || {
        let said = String::from_utf8(rig.try_command("verify").stdout).unwrap();
        said.contains("eu-east-1 was left out: the disk has not answered")
            && said.contains("0 differ, 0 have")
    })
    .await;
}

/// Bug 3857. A survey ends after 10,000 groups, as it does after two seconds on a slow disk.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn verify_compares_a_large_shard_in_parts_and_each_group_once() {
    let rig = Rig::start_with(|options| (options.shards, options.partitions) = (Some(1), Some(1))).await;
    for first in (1..10_500).step_by(500) {
        let users = || (first..first + 500).map(|user| upsert(key(&[("User", user)]))).collect();
        eventually("they are written", async || rig.client(UsEast).commit(None, users()).await.is_ok()).await;
    }
    let ask = |query: &str| -> Verdict {
        let agent: ureq::Agent = ureq::Agent::config_builder().proxy(None).build().into();
        let url = format!("http://{}/admin/verify/0{query}", rig.node(UsEast).endpoint);
        serde_json::from_reader(agent.post(url).send_empty().unwrap().into_body().into_reader()).unwrap()
    };
    eventually("the parts add up to the whole", async || {
        let parts: Verdict = serde_json::from_slice(&rig.try_command("verify --json").stdout).unwrap();
        parts.same >= 10_500 && parts.same == ask("").same
    })
    .await;
    let part = ask("?from=0");
    assert!(part.next.is_some() && part.same <= 10_000, "{part:?}");
}

/// Bug 1405.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_serves_through_its_notice_and_a_second_signal_ends_that() {
    let mut nodes = machines::founders();
    nodes[0].settings = "stop_notice_s = 600".into();
    machines::create(&mut nodes).await;
    nodes[0].signal(Signal::SIGTERM);
    nodes[0].complains("stopping").await;
    tokio::time::sleep(Duration::from_secs(3)).await;
    nodes[0].order("put User/ada a=1").await.unwrap();
    nodes[0].shut_down().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_new_nodes_files_let_it_join() {
    let (dir, hosts) = (tempfile::tempdir().unwrap(), [(); 4].map(|()| new_host()));
    let command = |line: String| {
        let mut command = Command::new(BINARY);
        command.args(line.split(' ')).current_dir(&dir).stderr(std::process::Stdio::null());
        command
    };
    let works =
        |line: String| tokio::task::block_in_place(|| command(line).output().unwrap().status.success());
    let start = |name: &str| {
        let file = dir.path().join(format!("quorate-cluster/{name}.toml"));
        let text = std::fs::read_to_string(&file).unwrap();
        std::fs::write(&file, format!("counter_dir = '.'\nworkers = 2\n{text}")).unwrap();
        tokio::process::Command::from(command(format!("node --config {}", file.display())))
            .kill_on_drop(true)
            .spawn()
            .unwrap()
    };
    let [a, b, c, new] = hosts;
    assert!(works(format!("cluster init --secure --shards 4 a={a} b={b} c={c}")));
    for mistake in [
        format!("d={new}"),
        format!("a={b}"),
        format!("a={b}:9082"),
        format!("a={new}:0"),
        format!("a={new} --name b-1"),
        format!("a={new} --name ../x"),
    ] {
        assert!(!works(format!("cluster new-node {mistake}")), "{mistake}");
    }
    assert!(works(format!("cluster new-node a={new}")));
    let _nodes = ["a-1", "b-1", "c-1", "a-2"].map(start);
    assert!(works("cluster create --config quorate-cluster/a-1.toml".into()));
    let token = std::fs::read_to_string(dir.path().join("quorate-cluster/root.token")).unwrap();
    let [at_member, at_new] = [&b, &new].map(|host| {
        format!("--endpoint {host}:8081 --ca quorate-cluster/certs/ca.pem --token {}", token.trim())
    });
    eventually("it takes its share", async || works(format!("cluster add a-2 {at_member}"))).await;
    assert!(works(format!("status --wait 60 {at_new}")));
}

/// Bug 2664.
#[test]
fn a_status_that_waits_says_why() {
    let mut command = Command::new(BINARY);
    command.args("status --wait --endpoint 127.0.0.1:1 --ca missing.pem".split(' '));
    let mut waiting = command.stderr(std::process::Stdio::piped()).spawn().unwrap();
    let said = BufReader::new(waiting.stderr.take().unwrap()).lines().next().unwrap().unwrap();
    waiting.kill().and_then(|()| waiting.wait()).unwrap();
    assert!(said.starts_with("still waiting: cannot read missing.pem"), "{said}");
}

/// Bug 6404.
#[test]
fn the_version_rises_with_the_format_and_with_every_commit() {
    let said = |command: &mut Command| Some(String::from_utf8(command.output().ok()?.stdout).unwrap());
    let printed = said(Command::new(BINARY).arg("--version")).unwrap();
    let format = format!("quorate 0.{}.", quorate_protocol::version::supported().end());
    let (count, commit) = printed.strip_prefix(&format).expect(&printed).split_once(" (").unwrap();
    let git = |words: &[&str]| said(Command::new("git").args(words)).unwrap_or_default();
    let counted = git(&["rev-list", "--count", commit.trim_end().trim_end_matches(')')]);
    let is_whole = git(&["rev-parse", "--is-shallow-repository"]).trim() == "false" && !counted.is_empty();
    assert!(count.parse::<u32>().is_ok() && (!is_whole || count == counted.trim()), "{printed}");
}
