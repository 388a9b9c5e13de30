//! Each procedure of `docs/recovery.md`, as it is written there, in a cluster with tokens. None may cost an entity, a token,
//! a revocation or a retirement, or give an id twice.

use std::collections::BTreeSet;
use std::fs;

use quorate_api::admin::{Finding, Verdict};
use quorate_lab::Region::{EuEast, EuWest, UsCentral, UsEast, UsWest};
use quorate_lab::{Credentials, DemoOptions, Fault, NodeInfo, Region};
use quorate_node::Role;
use serde_json::{Value, json};
use tempfile::TempDir;
use ureq::tls::{Certificate, RootCerts, TlsConfig};

use crate::bad_blocks::{flip_in_only_row, flip_in_table};
use crate::client::{key, pb};
use crate::membership::share;
use crate::operator::SHARDS;
use crate::recovery::{run, to_nodes};
use crate::rig::{BINARY, Rig, eventually};

const AMERICA: [Region; 3] = [UsEast, UsCentral, UsWest];
const EUROPE: [Region; 2] = [EuWest, EuEast];
const KILL: fn(String) -> Fault = |node| Fault::Kill { node };
const START: fn(String) -> Fault = |node| Fault::Start { node };
const RETIRED: &str = "us-west-2";
const SALVAGE: &str = "cluster salvage --accept-data-loss --via eu-east";

/// A cluster, and what it must keep.
struct Keeping {
    rig: Rig,
    good: String,
    revoked: Vec<String>,
    /// Each has been allocated once, and has an entity.
    ids: BTreeSet<String>,
    /// The ids whose entities have been given up.
    spent: BTreeSet<String>,
}

impl Keeping {
    async fn start(adjust: impl FnOnce(&mut DemoOptions)) -> Keeping {
        let rig = Rig::start_with(|options| {
            (options.secure, options.shards) = (true, Some(SHARDS.into()));
            adjust(options);
        });
        let mut it = Keeping {
            rig: rig.await,
            good: String::new(),
            revoked: Vec::new(),
            ids: BTreeSet::new(),
            spent: BTreeSet::new(),
        };
        it.good = it.token().await;
        it.revoke(it.token().await).await;
        let spare = it.rig.demo.add_node(UsWest).await.unwrap().name;
        it.insist(&format!("cluster admit {spare}")).await;
        it.rig.mend().await;
        it.rig.to_named(&[RETIRED], KILL).await;
        it.insist(&format!("cluster replace {RETIRED}")).await;
        it.check().await;
        it
    }

    async fn insist(&self, line: &str) -> String {
        let mut said = Vec::new();
        eventually(line, async || {
            let output = self.rig.try_command(line);
            print!("{}", String::from_utf8_lossy(&output.stderr));
            said = output.stdout;
            output.status.success()
        })
        .await;
        String::from_utf8(said).unwrap()
    }

    /// Repeats a command, which must never succeed, until its complaint has these words.
    async fn refusal(&self, line: &str, words: &str) -> String {
        let mut said = String::new();
        eventually(&format!("{line} says {words}"), async || {
            let output = self.rig.try_command(line);
            assert!(!output.status.success(), "{line} has succeeded");
            said = String::from_utf8(output.stderr).unwrap();
            said.contains(words)
        })
        .await;
        said
    }

    async fn token(&self) -> String {
        self.insist("token create app --access write --all-projects").await.trim().into()
    }

    async fn revoke(&mut self, token: String) {
        self.insist(&format!("token revoke {token}")).await;
        self.revoked.push(token);
    }

    fn allocate(&self, node: &NodeInfo) -> Option<String> {
        let authority = fs::read(Credentials::of_demo(self.rig.demo.dir()).unwrap().ca).unwrap();
        let roots = RootCerts::new_with_certs(&[Certificate::from_pem(&authority).unwrap()]);
        let config = ureq::Agent::config_builder()
            .proxy(None)
            .tls_config(TlsConfig::builder().root_certs(roots).build());
        let request = ureq::Agent::from(config.build())
            .post(format!("https://{}/v1/projects/test:allocateIds", node.endpoint));
        let request =
            request.header("authorization", format!("Bearer {}", self.good)).content_type("application/json");
        let mut reply =
            request.send(json!({ "keys": [{ "path": [{ "kind": "User" }] }] }).to_string()).ok()?;
        let reply: Value = serde_json::from_reader(reply.body_mut().as_reader()).ok()?;
        Some(reply["keys"][0]["path"][0]["id"].as_str().unwrap().into())
    }

    /// Asks every node that runs, and has each add an entity.
    async fn check(&mut self) {
        for node in self.rig.demo.nodes().await.unwrap().iter().filter(|it| it.pid.is_some()) {
            let (at, mut id) = (format!("--via {}", node.name), None);
            eventually("it gives an id", async || id.insert(self.allocate(node)).is_some()).await;
            let id = id.flatten().unwrap();
            self.insist(&format!("put User/{id} name=kept {at} --token {}", self.good)).await;
            assert!(!self.spent.contains(&id) && self.ids.insert(id), "{} has given an id again", node.name);
            let keys = Vec::from_iter(self.ids.iter().map(|id| format!("User/{id}"))).join(" ");
            let found = self.insist(&format!("get {keys} {at} --token {}", self.good)).await;
            assert_eq!(found.matches("kept").count(), self.ids.len(), "{found}");
            for token in &self.revoked {
                self.refusal(&format!("get {keys} {at} --token {token}"), "revoked").await;
            }
            let members =
                serde_json::from_str(&self.insist(&format!("cluster list --json {at}")).await).unwrap();
            assert_eq!(share(&members, RETIRED).0, Role::Retired);
        }
    }

    async fn reboot_beside_a_dark_europe(&self) {
        to_nodes(&self.rig, &EUROPE, KILL).await;
        to_nodes(&self.rig, &[UsWest], |node| Fault::PowerOff { node }).await;
        to_nodes(&self.rig, &[UsWest], START).await;
    }

    /// Replaces the folder of a node that is down with a copy of its files.
    fn copy_folder(&self, region: Region) {
        let (data, old) = (&self.rig.node(region).data, &self.rig.demo.dir().join("old"));
        fs::rename(data, old).unwrap();
        run("cp", "-r", &[old, data]);
        fs::remove_dir_all(old).unwrap();
    }

    /// Returns a token whose revocation only the three lost disks had.
    async fn lose_a_revocation(&mut self, access: &str) -> String {
        let leaked = self
            .insist(&format!("token create app --access {access} --all-projects"))
            .await
            .trim()
            .to_owned();
        self.insist("verify").await;
        to_nodes(&self.rig, &EUROPE, KILL).await;
        self.revoke(leaked.clone()).await;
        to_nodes(&self.rig, &AMERICA, |node| Fault::Wipe { node }).await;
        to_nodes(&self.rig, &Region::ALL, START).await;
        self.await_loss().await;
        leaked
    }

    async fn salvage(&self) {
        self.refusal(&format!("{SALVAGE} --keep-tokens"), "--code").await;
        let code = self.rig.node(EuEast).last_code().unwrap();
        self.insist(&format!("{SALVAGE} --keep-tokens --code {code}")).await;
    }

    async fn await_loss(&self) {
        let is_lost =
            async || self.insist("cluster salvage --via eu-east").await.contains("Lost: shards 0-7");
        eventually("all shards are lost", is_lost).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_reboot_a_new_disk_a_move_and_a_new_machine_keep_everything() {
    let mut it = Keeping::start(|_| {}).await;
    to_nodes(&it.rig, &[UsEast], |node| Fault::PowerOff { node }).await;
    to_nodes(&it.rig, &[UsCentral], |node| Fault::Wipe { node }).await;
    to_nodes(&it.rig, &[UsEast, UsCentral], START).await;
    it.insist("verify").await;

    to_nodes(&it.rig, &[UsWest], |node| Fault::PowerOff { node }).await;
    run(BINARY, "prepare-move --config", &[&it.rig.node(UsWest).config]);
    it.copy_folder(UsWest);
    // The new machine has the old one's id and address.
    run(BINARY, "prepare-move --cancel --config", &[&it.rig.node(UsWest).config]);
    to_nodes(&it.rig, &[UsWest], START).await;
    it.check().await;

    to_nodes(&it.rig, &[EuEast], KILL).await;
    let heir = it.rig.demo.add_node(EuEast).await.unwrap().name;
    it.insist(&format!("cluster replace eu-east-1 --with {heir}")).await;
    it.check().await;
    it.insist("verify").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_full_disk_a_damaged_store_and_an_unmarked_copy_keep_everything() {
    let mut it = Keeping::start(|_| {}).await;
    crate::on_call::fill_disk(it.rig.node(EuEast).pid.unwrap());
    it.insist("put User/full name=full --via us-east").await;
    to_nodes(&it.rig, &[EuEast], KILL).await;
    to_nodes(&it.rig, &[EuEast], START).await;
    to_nodes(&it.rig, &[UsCentral], KILL).await;
    fs::write(it.rig.node(UsCentral).data.join("state/DAMAGED"), "a bad bit").unwrap();
    to_nodes(&it.rig, &[UsCentral], START).await;
    it.insist("verify").await;

    to_nodes(&it.rig, &[UsWest], |node| Fault::PowerOff { node }).await;
    it.copy_folder(UsWest);
    // Bug 5090. It is too late for a mark, which the command learns only by opening the store.
    let node = it.rig.node(UsWest);
    let current = || fs::read(node.data.join("state/CURRENT")).unwrap();
    let before = current();
    let refusal =
        std::process::Command::new(BINARY).args(["prepare-move", "--config"]).arg(&node.config).output();
    let said = String::from_utf8(refusal.unwrap().stderr).unwrap();
    assert!(said.contains("is a copy") && (current() == before || !said.contains("changed")), "{said}");
    to_nodes(&it.rig, &[UsWest], START).await;
    it.insist("verify").await;
    it.check().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_machine_that_is_rebuilt_and_returns_keeps_everything() {
    let mut it = Keeping::start(|options| options.settings.push("rebuild_after_s=8".into())).await;
    let second = it.rig.demo.add_node(EuEast).await.unwrap().name;
    it.insist(&format!("cluster add {second}")).await;
    to_nodes(&it.rig, &[EuEast], KILL).await;
    eventually("it is absent", async || {
        let members = serde_json::from_str(&it.insist("cluster list --json").await).unwrap();
        share(&members, "eu-east-1").0 == Role::Absent
    })
    .await;
    it.insist("verify").await;
    to_nodes(&it.rig, &[EuEast], START).await;
    it.insist("cluster add eu-east-1").await;
    it.check().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn vouching_keeps_everything() {
    let mut it = Keeping::start(|_| {}).await;
    it.reboot_beside_a_dark_europe().await;
    it.refusal("vouch us-west-1", "--code").await;
    let code = it.rig.node(UsWest).last_code().unwrap();
    it.insist(&format!("vouch us-west-1 --code {code}")).await;
    it.check().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_durable_counter_keeps_everything_without_an_operator() {
    let counters = TempDir::new_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let setting = format!("durable_counter_dir={:?}", counters.path());
    let mut it = Keeping::start(|options| options.settings.push(setting)).await;
    it.reboot_beside_a_dark_europe().await;
    it.check().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn restoring_three_damaged_stores_keeps_everything() {
    let mut it = Keeping::start(|_| {}).await;
    to_nodes(&it.rig, &AMERICA, KILL).await;
    for region in AMERICA {
        fs::write(it.rig.node(region).data.join("state/DAMAGED"), "a bad bit").unwrap();
    }
    to_nodes(&it.rig, &AMERICA, START).await;
    it.await_loss().await;
    to_nodes(&it.rig, &AMERICA, KILL).await;
    for region in AMERICA {
        run(BINARY, "restore-store --config", &[&it.rig.node(region).config]);
    }
    to_nodes(&it.rig, &AMERICA, START).await;
    it.check().await;
}

/// Bug 4970.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_token_whose_revocation_is_lost_cannot_order_a_salvage() {
    let mut it = Keeping::start(|_| {}).await;
    let leaked = it.lose_a_revocation("admin").await;
    for guess in ["", " --code=", " --code 0123456789abcdef0123456789abcdef"] {
        it.refusal(&format!("{SALVAGE} --keep-tokens --no-wait --token {leaked}{guess}"), "--code").await;
    }
    it.await_loss().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "known issue 4970:")]
async fn known_issue_4970_a_token_whose_revocation_is_lost_cannot_list_the_tokens() {
    let mut it = Keeping::start(|_| {}).await;
    let list = format!("token list --via eu-east --token {}", it.lose_a_revocation("admin").await);
    let is_listed = crate::open::ever(async |_| it.rig.try_command(&list).status.success()).await;
    assert!(!is_listed, "known issue 4970: a revoked token has seen the others");
}

/// Bugs 3104 and 4970.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_salvage_of_three_lost_disks_brings_no_revoked_token_back() {
    let mut it = Keeping::start(|_| {}).await;
    let leaked = it.lose_a_revocation("write").await;
    let read = format!("get User/{} --snapshot --via eu-east --token {leaked}", it.ids.first().unwrap());
    it.refusal(&read, "list of tokens").await;
    let id = quorate_call::Hash::of(leaked.as_bytes()).id();
    assert!(it.refusal(SALVAGE, "--keep-tokens").await.contains(&id));
    it.refusal("token create heir --access read --all-projects --via eu-east", "No token can be made").await;
    it.insist(&format!("token revoke {id} --via eu-east")).await;
    it.salvage().await;
    it.check().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_salvage_of_copies_of_a_whole_cluster_keeps_everything() {
    let mut it = Keeping::start(|_| {}).await;
    to_nodes(&it.rig, &Region::ALL, |node| Fault::PowerOff { node }).await;
    Region::ALL.into_iter().for_each(|region| it.copy_folder(region));
    to_nodes(&it.rig, &Region::ALL, START).await;
    it.await_loss().await;
    it.salvage().await;
    it.check().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn choosing_a_copy_and_giving_a_group_up_keep_everything_else() {
    let mut it = Keeping::start(|_| {}).await;
    let text = String::from_iter((0..40).map(|_| format!("{:032x}", rand::random::<u128>())));
    it.insist(&format!("put User/lost text=x{text}")).await;
    it.insist(&format!("diverged keep User/{} --region us-east", it.ids.first().unwrap())).await;
    it.insist("verify").await;
    it.refusal("diverged give-up User/lost --accept-data-loss", "not lost").await;
    it.check().await;

    // A start moves what the log has into tables.
    to_nodes(&it.rig, &Region::ALL, |node| Fault::Restart { node }).await;
    it.insist("verify").await;
    to_nodes(&it.rig, &Region::ALL, KILL).await;
    for region in Region::ALL {
        it.rig.delete_old_log(region);
        flip_in_only_row(&it.rig, region);
    }
    to_nodes(&it.rig, &Region::ALL, START).await;
    it.insist("diverged give-up User/lost --accept-data-loss").await;
    it.insist("verify").await;
    it.check().await;
}

/// Bug 5281. The counter of ids and its ledgers are neighbours, so one bad block takes them all.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn giving_the_counter_of_ids_up_keeps_everything_and_repeats_no_id() {
    let mut it = Keeping::start(|_| {}).await;
    it.insist("verify").await;
    // A start moves what the log has into tables.
    to_nodes(&it.rig, &Region::ALL, |node| Fault::Restart { node }).await;
    it.insist("verify").await;
    to_nodes(&it.rig, &Region::ALL, KILL).await;
    for region in Region::ALL {
        it.rig.delete_old_log(region);
        for word in ["salted", "claims"] {
            flip_in_table(&it.rig, region, word.as_bytes());
        }
    }
    to_nodes(&it.rig, &Region::ALL, START).await;
    let mut given_up = BTreeSet::new();
    eventually("no group is lost", async || {
        let output = it.rig.try_command("verify --json");
        for Finding { group, .. } in
            serde_json::from_slice::<Verdict>(&output.stdout).unwrap_or_default().findings
        {
            let order = it.rig.try_command(&format!("diverged give-up {group} --accept-data-loss"));
            given_up.extend(order.status.success().then_some(group));
        }
        output.status.success()
    })
    .await;
    assert!(given_up.contains(&quorate_node::ID_COUNTER_GROUP.to_string()), "{given_up:?}");
    // The block may have held entities too.
    let partition_id = Some(pb::PartitionId { project_id: "demo".into(), ..Default::default() });
    (it.spent, it.ids) = std::mem::take(&mut it.ids).into_iter().partition(|id| {
        let root = pb::Key { partition_id: partition_id.clone(), ..key(&[("User", id.parse().unwrap())]) };
        given_up.contains(&quorate_entity::group_of(&root).unwrap().to_string())
    });
    it.check().await;
    it.insist("verify").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_dark_region_a_bad_block_and_a_drained_nodes_retirement_keep_everything() {
    let mut it = Keeping::start(|_| {}).await;
    let text = String::from_iter((0..40).map(|_| format!("{:032x}", rand::random::<u128>())));
    it.rig.inject(Fault::Dark { region: EuWest }).await;
    it.insist(&format!("put User/spoilt text=x{text}")).await;
    it.revoke(it.token().await).await;
    it.rig.inject(Fault::Heal).await;
    it.insist("verify").await;

    to_nodes(&it.rig, &[UsCentral], |node| Fault::Restart { node }).await;
    it.insist("verify").await;
    to_nodes(&it.rig, &[UsCentral], KILL).await;
    flip_in_only_row(&it.rig, UsCentral);
    to_nodes(&it.rig, &[UsCentral], START).await;
    it.insist("verify").await;
    assert!(it.insist("get User/spoilt --snapshot --via us-central").await.contains(&text[..32]));

    let heir = it.rig.demo.add_node(EuEast).await.unwrap().name;
    it.insist(&format!("cluster add {heir}")).await;
    it.insist("cluster drain eu-east-1").await;
    it.insist("cluster replace eu-east-1").await;
    to_nodes(&it.rig, &[EuEast], KILL).await;
    it.check().await;
}
