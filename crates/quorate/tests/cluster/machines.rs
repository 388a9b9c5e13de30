//! Nodes that a test configures and starts by hand, as an operator would, for what a demo does not allow.

use std::fs::{self, File};
use std::net::Ipv4Addr;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net as unix;
use std::path::{Path, PathBuf};
use std::process::{Output, Stdio};

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use quorate_lab::Region;
use quorate_storage::{Options, Store};
use tempfile::TempDir;
use tokio::process::{Child, Command};

use crate::client::Client;
use crate::rig::{BINARY, eventually};

pub const CLUSTER: &str = "by-hand";
pub const SHARDS: usize = 4;

/// One machine: a loopback address, a disk, a freshness counter, and the settings for its node.
pub struct Machine {
    pub name: String,
    pub host: Ipv4Addr,
    /// Names and peer addresses.
    pub founders: Vec<(String, String)>,
    pub seeds: Vec<String>,
    /// The `regions` of its configuration.
    pub regions: [Region; 5],
    /// The `shards` and the `partitions` of its configuration.
    pub shape: (usize, usize),
    /// Further lines for the top of its configuration.
    pub settings: String,
    process: Option<Child>,
    dir: TempDir,
}

/// An address that no other test uses. Demos have 127.0.0.1 and short prefixes of their own, on other ports.
pub fn new_host() -> Ipv4Addr {
    loop {
        let host = Ipv4Addr::new(127, fastrand::u8(1..251), fastrand::u8(..), fastrand::u8(2..252));
        // A name in the kernel keeps other tests' processes from the address, until this one ends.
        let name = unix::SocketAddr::from_abstract_name(format!("quorate-test-{host}")).unwrap();
        if let Ok(claim) = unix::UnixDatagram::bind_addr(&name) {
            std::mem::forget(claim);
            return host;
        }
    }
}

impl Machine {
    /// The name is a region's and a number, such as `us-east-1`.
    pub fn new(name: &str) -> Machine {
        let dir = TempDir::new().unwrap();
        let (founders, seeds, settings) = Default::default();
        Machine {
            regions: Region::ALL,
            shape: (SHARDS, 3),
            name: name.into(),
            host: new_host(),
            founders,
            seeds,
            settings,
            process: None,
            dir,
        }
    }

    pub fn peer(&self) -> String {
        format!("{}:9981", self.host)
    }

    pub fn endpoint(&self) -> String {
        format!("{}:8981", self.host)
    }

    pub fn client(&self) -> Client {
        Client::new(&self.endpoint())
    }

    pub fn data(&self) -> PathBuf {
        self.dir.path().join("data")
    }

    /// The folder of its freshness counter.
    pub fn memory(&self) -> PathBuf {
        self.dir.path().join("memory")
    }

    /// Writes its settings to its file, as every start does.
    pub fn write_config(&self) -> PathBuf {
        let region = |name: &str| name.rsplit_once('-').unwrap().0.to_lowercase();
        let founder = |(name, address): &(String, String)| {
            format!("{{ name = {name:?}, region = {:?}, address = {address:?} }}", region(name))
        };
        let (shards, partitions) = self.shape;
        let text = format!(
            "name = {:?}\nregion = {:?}\ndata = 'data'\ncounter_dir = 'memory'\nworkers = 2\ncache_mib = 16\n\
             client_listen = {:?}\npeer_listen = {:?}\n{}\n\
             [cluster]\nid = {CLUSTER:?}\nshards = {shards}\npartitions = {partitions}\nregions = {:?}\nseeds = {:?}\nfounders = [{}]\n",
            self.name,
            region(&self.name),
            self.endpoint(),
            self.peer(),
            self.settings,
            self.regions.map(Region::name),
            self.seeds,
            self.founders.iter().map(founder).collect::<Vec<_>>().join(", "),
        );
        let (draft, path) = (self.dir.path().join("draft"), self.dir.path().join("node.toml"));
        fs::write(&draft, text).and_then(|()| fs::rename(draft, &path)).unwrap();
        path
    }

    /// Starts the node with the flag that old service files have, which must make no difference.
    pub fn start(&mut self) {
        self.start_with(&[]);
    }

    /// The same, with these variables in its environment.
    pub fn start_with(&mut self, variables: &[(&str, &Path)]) {
        fs::create_dir_all(self.dir.path().join("memory")).unwrap();
        let log = File::options().create(true).append(true).open(self.dir.path().join("log")).unwrap();
        let mut command = Command::new(BINARY);
        command
            .args(["node", "--create", "--config"])
            .arg(self.write_config())
            .env("QUORATE_SYSFS", self.dir.path())
            .envs(variables.iter().copied());
        self.process = Some(command.stdin(Stdio::null()).stderr(log).kill_on_drop(true).spawn().unwrap());
    }

    /// Starts `quorate cluster create` with this machine's configuration.
    pub fn begin_create(&self, wait_s: u32) -> Child {
        let mut command = Command::new(BINARY);
        command
            .args(["cluster", "create", "--wait", &wait_s.to_string(), "--config"])
            .arg(self.write_config());
        command.stdout(Stdio::piped()).stderr(Stdio::piped()).kill_on_drop(true).spawn().unwrap()
    }

    /// Runs `quorate cluster create`. Returns what it said, as an error if it failed.
    pub async fn create(&self, wait_s: u32) -> Result<String, String> {
        said(self.begin_create(wait_s).wait_with_output().await.unwrap())
    }

    /// Runs `quorate restore-store` with this machine's configuration.
    pub async fn restore_store(&self, from: &Path) -> Result<String, String> {
        let mut command = Command::new(BINARY);
        command.args(["restore-store", "--config"]).arg(self.write_config()).arg("--from").arg(from);
        said(command.output().await.unwrap())
    }

    /// Runs `quorate prepare-move` with this machine's configuration.
    pub async fn prepare_move(&self) -> Result<String, String> {
        let mut command = Command::new(BINARY);
        said(command.args(["prepare-move", "--config"]).arg(self.write_config()).output().await.unwrap())
    }

    /// Runs `quorate prepare-move --cancel` with this machine's configuration.
    pub async fn cancel_move(&self) {
        let mut command = Command::new(BINARY);
        command.args(["prepare-move", "--cancel", "--config"]).arg(self.write_config());
        said(command.output().await.unwrap()).unwrap();
    }

    /// Runs an operator's command against this node.
    pub async fn order(&self, words: &str) -> Result<String, String> {
        let mut command = Command::new(BINARY);
        said(command.args(words.split(' ')).args(["--endpoint", &self.endpoint()]).output().await.unwrap())
    }

    /// What `quorate status` shows of the nodes, whatever its verdict, unless this node does not answer.
    pub async fn status_table(&self) -> Option<String> {
        let (Ok(said) | Err(said)) = self.order("status").await;
        Some(said.split_once("REGION, NODE")?.1.to_owned())
    }

    pub fn pid(&self) -> u32 {
        self.process.as_ref().unwrap().id().unwrap()
    }

    pub fn signal(&self, signal: Signal) {
        kill(Pid::from_raw(self.pid() as i32), signal).unwrap();
    }

    /// Whether `SIGSTOP` has reached every thread.
    pub fn is_stopped(&self) -> bool {
        let threads = fs::read_dir(format!("/proc/{}/task", self.process.as_ref().unwrap().id().unwrap()));
        let mut states = threads.unwrap().flatten().flat_map(|it| fs::read_to_string(it.path().join("stat")));
        states.all(|state| state.contains(") T "))
    }

    /// Ends the process. The machine keeps its memory.
    pub async fn kill(&mut self) {
        if let Some(mut process) = self.process.take() {
            process.kill().await.unwrap();
        }
    }

    pub async fn power_off(&mut self) {
        self.kill().await;
        fs::remove_dir_all(self.dir.path().join("memory")).unwrap();
    }

    /// Stops the node in an orderly way.
    pub async fn stop(&mut self) {
        self.signal(Signal::SIGTERM);
        self.process.take().unwrap().wait().await.unwrap();
    }

    /// The same, and switches the machine off.
    pub async fn shut_down(&mut self) {
        self.stop().await;
        self.power_off().await;
    }

    /// The same, but the node is told that its machine is going down, as the systemd unit does.
    pub async fn shut_down_with_notice(&mut self) {
        self.signal(Signal::SIGPWR);
        self.shut_down().await;
    }

    pub async fn wipe(&mut self) {
        self.power_off().await;
        fs::remove_dir_all(self.data()).unwrap();
    }

    /// Another machine with this one's name and settings, and a copy of its disk. The node must be stopped.
    pub fn duplicate(&self) -> Machine {
        let mut copy = Machine::new(&self.name);
        (copy.founders, copy.seeds) = (self.founders.clone(), self.seeds.clone());
        copy.settings = self.settings.clone();
        copy_folder(&self.data(), &copy.data());
        copy
    }

    /// The same with an image of its volume, whose folders the file system takes for the very same. That would need a loop
    /// device, so the copy's record of its origin is forged instead.
    pub fn image(&self) -> Machine {
        let image = self.duplicate();
        let [folder, store] = [image.data(), image.data().join("state")]
            .map(|it| quorate_worker::file_identity(&it.metadata().unwrap()));
        let opened = image.open_store();
        let (.., volume): (u64, u64, bool, Option<String>) = opened.local_value("origin").unwrap().unwrap();
        opened.set_local("origin", &postcard::to_stdvec(&(folder, store, true, volume)).unwrap()).unwrap();
        image
    }

    /// Gives the volume of its data folder a world-wide name. Otherwise it has none.
    pub fn name_volume(&self, name: &str) {
        let device = std::os::unix::fs::MetadataExt::dev(&self.dir.path().metadata().unwrap());
        let (major, minor) = (nix::sys::stat::major(device), nix::sys::stat::minor(device));
        let folder = self.dir.path().join(format!("dev/block/{major}:{minor}"));
        fs::create_dir_all(&folder).and_then(|()| fs::write(folder.join("wwid"), name)).unwrap();
    }

    /// The store of a node that is stopped.
    pub fn open_store(&self) -> Store {
        let (shards, partitions) = (self.shape.0 as _, self.shape.1 as _);
        Store::open(&self.data(), &Options { shards, partitions, cache_bytes: 8 << 20 }).unwrap().0
    }

    /// Ends the process, and replaces its data folder with the copy's.
    pub async fn put_back(&mut self, copy: &Machine) {
        self.kill().await;
        fs::remove_dir_all(self.data()).unwrap();
        copy_folder(&copy.data(), &self.data());
    }

    pub fn log(&self) -> String {
        fs::read_to_string(self.dir.path().join("log")).unwrap_or_default()
    }

    /// What `/readyz` says, or why it could not be asked.
    pub async fn readiness(&self) -> Result<String, String> {
        quorate_lab::get(&self.endpoint(), "/readyz").await.map_err(|error| format!("{error:#}"))
    }

    pub async fn becomes_ready(&self) {
        eventually(&format!("{} is ready", self.name), async || self.readiness().await.is_ok()).await;
    }

    /// Waits until the node says that it is not ready, for a reason that has these words.
    pub async fn complains(&self, words: &str) {
        let does = async || self.readiness().await.is_err_and(|why| why.contains(words));
        eventually(&format!("{} says {words:?}", self.name), does).await;
    }

    /// A current read of a tally, repeated until it is answered.
    pub async fn count(&self, tally: i64) -> i64 {
        let mut count = None;
        let is_answered = async || {
            count = self.client().count(tally).await.ok();
            count.is_some()
        };
        eventually(&format!("{} answers a read", self.name), is_answered).await;
        count.unwrap()
    }
}

impl Drop for Machine {
    fn drop(&mut self) {
        if std::thread::panicking() {
            self.dir.disable_cleanup(true);
            eprintln!("The log and the data of {} are kept in {}", self.name, self.dir.path().display());
        }
    }
}

pub fn said(output: Output) -> Result<String, String> {
    let text = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
    if output.status.success() { Ok(text) } else { Err(text) }
}

pub fn copy_folder(from: &Path, to: &Path) {
    assert!(std::process::Command::new("cp").arg("-r").args([from, to]).status().unwrap().success());
}

/// One founder in each region, none of them started.
pub fn founders() -> Vec<Machine> {
    let mut machines: Vec<_> =
        Region::ALL.iter().map(|region| Machine::new(&format!("{region}-1"))).collect();
    list_as_founders(&mut machines);
    machines
}

/// Makes these machines the `founders` in each other's files, at their present addresses.
pub fn list_as_founders(machines: &mut [Machine]) {
    let list: Vec<_> = machines.iter().map(|machine| (machine.name.clone(), machine.peer())).collect();
    machines.iter_mut().for_each(|machine| machine.founders = list.clone());
}

/// Starts the founders, creates their cluster, and gives tally 1 a count of 1.
pub async fn create(machines: &mut [Machine]) {
    machines.iter_mut().for_each(Machine::start);
    assert!(machines[0].create(60).await.unwrap().contains("Created"));
    all_become_ready(machines).await;
    assert_eq!(machines[0].client().mark(1, 1).await.unwrap(), 1);
}

/// A running cluster of five nodes, as [`create`] leaves it.
pub async fn cluster() -> Vec<Machine> {
    let mut machines = founders();
    create(&mut machines).await;
    machines
}

pub async fn all_become_ready(machines: &[Machine]) {
    for machine in machines {
        machine.becomes_ready().await;
    }
}

/// A machine that will join through these members.
pub fn newcomer(name: &str, members: &[Machine]) -> Machine {
    let mut machine = Machine::new(name);
    machine.seeds = members.iter().map(Machine::peer).collect();
    machine
}
