//! `quorate demo` and `quorate fault`, as a script would use them.

use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use quorate_lab::NodeInfo;

use crate::client::Client;
use crate::rig::{BINARY, eventually};

struct Script {
    dir: PathBuf,
    demo: Child,
}

impl Script {
    async fn start(dir: &Path, flags: &[&str]) -> Script {
        let mut command = Command::new(BINARY);
        command.args(["demo", "--port", "0", "--dir"]).arg(dir).args(flags).stdout(Stdio::null());
        let _ = std::fs::remove_file(dir.join("cluster.json"));
        let mut script = Script { dir: dir.into(), demo: command.spawn().unwrap() };
        eventually("cluster.json is there", async || {
            assert_eq!(script.demo.try_wait().unwrap(), None);
            dir.join("cluster.json").exists()
        })
        .await;
        script
    }

    fn nodes(&self) -> Vec<NodeInfo> {
        let mut file: serde_json::Value =
            serde_json::from_slice(&std::fs::read(self.dir.join("cluster.json")).unwrap()).unwrap();
        serde_json::from_value(file["nodes"].take()).unwrap()
    }

    /// The error is what the command said.
    fn run(&self, command: &str, words: &str) -> Result<(), String> {
        let mut quorate = Command::new(BINARY);
        quorate.args(command.split(' ')).arg("--dir").arg(&self.dir).args(words.split_whitespace());
        let output = quorate.output().unwrap();
        output.status.success().then_some(()).ok_or(String::from_utf8(output.stderr).unwrap())
    }
}

impl Drop for Script {
    fn drop(&mut self) {
        let _ = self.demo.kill().and_then(|()| self.demo.wait());
    }
}

fn signal(pid: u32, signal: Signal) {
    kill(Pid::from_raw(pid as i32), signal).unwrap();
}

/// As `ps` shows it. A process that is gone, or only waits to be reaped, has none.
fn state(pid: u32) -> Option<char> {
    let stat = std::fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    let threads = std::fs::read_dir(format!("/proc/{pid}/task")).ok()?.count();
    stat.rsplit_once(") ")?.1.chars().next().filter(|&state| state != 'Z' || threads > 1)
}

#[tokio::test]
async fn however_it_ends_no_process_is_left_and_the_data_is_kept() {
    let dir = tempfile::tempdir().unwrap();
    for (round, ending) in (1..).zip([Signal::SIGINT, Signal::SIGKILL, Signal::SIGTERM]) {
        let mut script = Script::start(dir.path(), &[]).await;
        let nodes = script.nodes();
        assert_eq!(Client::new(&nodes[0].endpoint).mark(1, round).await.unwrap(), round);
        script.run("fault", "pause eu-west-1").unwrap();
        script.run("fault", "stall eu-east-1").unwrap();
        signal(script.demo.id(), ending);
        assert_eq!(script.demo.wait().unwrap().success(), ending != Signal::SIGKILL);
        let all_gone = async || nodes.iter().all(|node| state(node.pid.unwrap()).is_none());
        match ending {
            Signal::SIGKILL => eventually("the nodes are gone", all_gone).await,
            _ => assert!(all_gone().await && !dir.path().join("cluster.json").exists()),
        }
        assert!(script.run("fault", "heal").unwrap_err().contains("no demo is running"));
    }
}

#[tokio::test]
async fn cluster_json_follows_the_nodes() {
    let dir = tempfile::tempdir().unwrap();
    let script = Script::start(dir.path(), &["--nodes-per-region", "2"]).await;
    let nodes = script.nodes();
    let port = |node: &NodeInfo| node.endpoint.strip_prefix("127.0.0.1:").unwrap().parse::<u16>().unwrap();
    assert!(nodes.iter().map(port).eq((port(&nodes[0])..).take(10)));
    assert!(nodes.iter().all(|node| node.data.is_absolute() && node.data.is_dir()));

    let (name, pid) = (&nodes[7].name, nodes[7].pid.unwrap());
    script.run("fault", &format!("pause {name}")).unwrap();
    assert_eq!(state(pid), Some('T'));
    script.run("fault", &format!("resume {name}")).unwrap();
    assert_ne!(state(pid), Some('T'));
    script.run("fault", &format!("kill {name}")).unwrap();
    assert_eq!((state(pid), script.nodes()[7].pid), (None, None));
    script.run("fault", &format!("start {name}")).unwrap();
    signal(script.nodes()[7].pid.unwrap(), Signal::SIGKILL);
    eventually("a death by itself is noticed", async || script.nodes()[7].pid.is_none()).await;

    script.run("demo add-node", "eu-west").unwrap();
    assert_eq!(script.nodes()[10].name, "eu-west-3");
    quorate_lab::get(&script.nodes()[10].endpoint, "/readyz").await.unwrap();
    assert_eq!(Client::new(&script.nodes()[10].endpoint).mark(1, 1).await.unwrap(), 1);
}

#[tokio::test]
async fn faults_are_taken_as_documented_and_mistakes_are_explained() {
    let dir = tempfile::tempdir().unwrap();
    let script = Script::start(dir.path(), &[]).await;
    for fault in [
        "dark us-west",
        "slow eu-east 500",
        "cut us-east eu-west",
        "cut us-east us-central --one-way",
        "loss 0.5",
        "bandwidth us-east 100",
        "heal",
        "wipe eu-east-1",
    ] {
        script.run("fault", fault).unwrap();
    }
    for (command, words, complaint) in [
        ("fault", "dark mars", "us-east"),
        ("fault", "kill nobody", "no node is named nobody"),
        ("fault", "pause eu-east-1", "is down"),
        ("fault", "loss 101", "from 0 to 100"),
        ("fault", "bandwidth us-east 0", "at least"),
        ("fault", "cut us-east us-east", "different regions"),
        ("demo", "", "already running"),
    ] {
        let said = script.run(command, words).unwrap_err();
        assert!(said.contains(complaint), "{command} {words}: {said}");
    }
    assert_eq!(Client::new(&script.nodes()[0].endpoint).mark(1, 1).await.unwrap(), 1);
}

#[tokio::test]
async fn a_failed_start_is_explained_and_does_not_spoil_the_folder() {
    let dir = tempfile::tempdir().unwrap();
    let indexes = dir.path().join("mine.yaml");
    std::fs::write(&indexes, "nonsense: []").unwrap();
    let refusal = |flags: &[&str]| {
        let mut demo = Command::new(BINARY);
        let output =
            demo.args(["demo", "--port", "0", "--dir"]).arg(dir.path()).args(flags).output().unwrap();
        assert!(!output.status.success());
        String::from_utf8(output.stderr).unwrap()
    };
    assert!(refusal(&["--indexes", indexes.to_str().unwrap()]).contains("nonsense"));
    drop(Script::start(dir.path(), &[]).await);
    assert!(refusal(&["--indexes", indexes.to_str().unwrap()]).contains("quorate index"));
    assert!(refusal(&["--nodes-per-region", "2"]).contains("created with"));
}

async fn refusal(options: &quorate_lab::DemoOptions) -> String {
    quorate_lab::ChildDemo::start(BINARY.as_ref(), options).await.err().expect("it has started").to_string()
}

/// Bugs 5381 and 6002.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_demo_overwrites_no_file_of_a_folder_that_is_not_its_own() {
    for name in ["index.yaml", "cluster.json", "control.sock", "root.hash", "us-east-1/node.toml"] {
        let dir = tempfile::tempdir().unwrap();
        let (file, mut options) = (dir.path().join(name), quorate_lab::DemoOptions::new(dir.path()));
        std::fs::create_dir_all(file.parent().unwrap()).unwrap();
        std::fs::write(&file, "indexes: [] # mine").unwrap();
        (options.shards, options.secure) = (Some(4), true);
        assert!(refusal(&options).await.contains(&format!("would take its {name}")));
        assert_eq!(std::fs::read_to_string(&file).unwrap(), "indexes: [] # mine");
    }
}

/// Bug 6002.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_index_file_of_a_failed_start_stays_the_users() {
    let dir = tempfile::tempdir().unwrap();
    let (file, mut options) = (dir.path().join("index.yaml"), quorate_lab::DemoOptions::new(dir.path()));
    std::fs::write(&file, "indexes: [{knid: Order}]").unwrap();
    (options.shards, options.indexes) = (Some(4), Some(file.clone()));
    assert!(!refusal(&options).await.contains("would take"));
    options.indexes = None;
    assert!(refusal(&options).await.contains("would take its index.yaml"));
    assert_eq!(std::fs::read_to_string(&file).unwrap(), "indexes: [{knid: Order}]");
}
