//! `quorate bench`, at rates so low that only its answers are tested, not its speed.

use std::path::Path;
use std::process::Stdio;

use serde_json::Value;

use crate::rig::{BINARY, Rig};

const SMALL_MAIL: &str = "mail --writes 40 --users 200 --warm-up 1 --seconds 1 --threads 2";

/// Runs in the demo's folder. Returns whether the command succeeded, and its report.
async fn bench(rig: &Rig, arguments: &str) -> (bool, Value) {
    bench_in(rig.demo.dir(), arguments).await
}

async fn bench_in(folder: &Path, arguments: &str) -> (bool, Value) {
    let mut command = tokio::process::Command::new(BINARY);
    command.current_dir(folder).args(["bench", "--json"]).args(arguments.split(' '));
    let output = command.stderr(Stdio::inherit()).output().await.unwrap();
    (output.status.success(), serde_json::from_slice(&output.stdout).unwrap())
}

async fn passing(rig: &Rig, arguments: &str) -> Value {
    let (passed, report) = bench(rig, arguments).await;
    assert!(passed, "{arguments}: {}", report["wrong_examples"]);
    report
}

#[tokio::test]
async fn processes_share_a_load_and_notice_writes_that_they_never_sent() {
    let rig = Rig::start().await;
    let mail = format!("{SMALL_MAIL} --dir . --seed 7");
    passing(&rig, &format!("{mail} --stage preload")).await;

    let half = async |regions: &str, part: &str| {
        let report = passing(&rig, &format!("{mail} --stage first-run --from {regions} --part {part}")).await;
        report["audited"].as_u64().unwrap()
    };
    let (us, eu) = tokio::join!(half("us-east,us-central,us-west", "us"), half("eu-west,eu-east", "eu"));
    let merged = passing(&rig, "merge us eu --html report.html").await;
    assert_eq!(merged["figures"]["load_that_these_parts_cover_percent"], 100.0);
    assert!(us > 0 && eu > 0 && merged["audited"] == us + eu);
    assert!(std::fs::read_to_string(rig.demo.dir().join("report.html")).unwrap().contains("<svg"));

    passing(&rig, &format!("{mail} --stage later-run")).await;
    // Told that the data is untouched, it must take the earlier runs' writes for duplicates.
    let (passed, report) = bench(&rig, &format!("{mail} --stage first-run")).await;
    assert!(!passed && report["wrong_answers"].as_u64() > Some(0));
}

#[tokio::test]
async fn a_hot_group_gives_right_answers() {
    let rig = Rig::start().await;
    let report = passing(&rig, "hot --dir . --scenario events,counter --rate 20 --seconds 1").await;
    assert!(report["audited"].as_u64() > Some(1));
}

#[tokio::test]
async fn faults_are_held_to_their_targets() {
    let folder = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let run = async |arguments: &str| {
        let (passed, report) = bench_in(folder.path(), &format!("{arguments} --writes 20 --users 200")).await;
        assert!(passed, "{arguments}: {}", report["wrong_examples"]);
        report
    };
    let (strain, slow) =
        tokio::join!(run("strain --fault dead-node"), run("slow --regions eu-east --seconds 3 --rest 1"));
    let failed = strain["figures"]["dead node, during:_failed_calls"].as_f64().unwrap();
    assert_eq!(strain["missed_targets"].to_string().contains("during: failed calls"), failed > 0.0);
    assert!(
        slow["figures"]["worst_delivery_as_a_multiple_of_that_beside_a_dark_region"].as_f64() > Some(0.0)
    );
}

#[tokio::test]
async fn large_mailboxes_are_patched_without_the_logs_and_copied_to_an_empty_disk() {
    let (rig, data) = (Rig::start().await, "--dir . --mailboxes 5 --messages 400");
    let report = passing(&rig, &format!("outage --without-logs {data}")).await;
    assert!(report["figures"]["fetched_of_stored_percent"].as_f64() < Some(5.0), "{}", report["figures"]);
    let report = passing(&rig, &format!("refill {data}")).await;
    assert_eq!(report["figures"]["bodies_read_back"], 100.0);
}

#[tokio::test]
async fn a_cold_run_on_full_mailboxes_reports_its_conditions() {
    let folder = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    std::os::unix::fs::symlink(BINARY, folder.path().join("other")).unwrap();
    let mail =
        "mail --mailboxes full --users 100 --writes 20 --warm-up 0 --seconds 1 --evict --server ./other";
    let (passed, report) = bench_in(folder.path(), mail).await;
    assert!(passed, "{}", report["wrong_examples"]);
    let condition = |subject: &str| report["conditions"][subject].as_str().unwrap();
    assert!(condition("history").starts_with("cold") && condition("memory").contains("evicted"));
    assert!(
        condition("calls").contains("gateway")
            && report["phases"][0]["figures"]["gateway_cpu_per_call_us"].is_number()
    );
    assert!(condition("mailboxes").contains("only a trial"));
    assert_eq!(report["phases"][0]["figures"]["rows_per_query"], 20.0);
    assert!(report["figures"]["data_over_memory"].as_f64() > Some(0.0));
}

#[tokio::test]
async fn missing_messages_and_bodies_are_wrong_answers() {
    let rig = Rig::start().await;
    let mail = format!("{SMALL_MAIL} --dir . --seed 8");
    passing(&rig, &format!("{mail} --stage preload")).await;
    let reads = mail.replace("--writes 40", "--writes 0 --reads 200");
    let (passed, report) = bench(&rig, &format!("{reads} --stage first-run --mailboxes full")).await;
    assert!(!passed && report["wrong_answers"].as_u64() > Some(0));
}

#[tokio::test]
async fn the_reads_of_one_node_are_counted_and_checked() {
    let folder = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let cores = status.lines().find_map(|line| line.strip_prefix("Cpus_allowed_list:")).unwrap().trim();
    let reads = format!(
        "reads --node-cores {cores} --other-cores {cores} --generator-cores {cores} --threads 2 --in-flight 2 \
         --users 500 --warm-up 1 --seconds 1"
    );
    let (passed, report) = bench_in(folder.path(), &reads).await;
    assert!(passed, "{}", report["wrong_examples"]);
    assert!(report["phases"][1]["latencies"]["read"]["total"]["count"].as_u64() > Some(0));
    assert!(report["figures"]["idle_node_cpu_percent"].is_number());
}

#[tokio::test]
async fn the_generators_own_http2_carries_megabytes_over_tls_with_a_token() {
    let folder = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let large = "large --secure --direct --writes 20 --users 200 --rate 10 --turns 1 --seconds 2 --threads 1";
    let (passed, report) = bench_in(folder.path(), large).await;
    assert!(passed, "{}", report["wrong_examples"]);
    let phases = report["phases"].as_array().unwrap();
    let large = phases.iter().map(|phase| &phase["latencies"]["large_write"]["total"]);
    assert!(large.into_iter().any(|total| total["count"].as_u64() > total["failed"].as_u64()), "{report}");
}

#[tokio::test]
async fn a_watcher_of_many_groups_hears_of_every_write() {
    let rig = Rig::start().await;
    let report = passing(&rig, "watch --dir . --groups 250 --per-stream 100 --writes 10 --seconds 1").await;
    assert_eq!(report["figures"]["writes_heard"], 10.0);
}

#[tokio::test]
async fn processes_that_follow_the_map_share_the_users_by_their_shards() {
    let rig = Rig::start_with(|options| options.gateways = true).await;
    let mail = format!("{SMALL_MAIL} --dir . --seed 7");
    passing(&rig, &format!("{mail} --stage preload")).await;
    // Two that played the same user would each take the other's writes for duplicates.
    let half = async |slice: u32| {
        let report =
            passing(&rig, &format!("{mail} --stage first-run --follow-map --slice {slice}/2 --part {slice}"))
                .await;
        assert!(report["audited"].as_u64() > Some(0));
    };
    tokio::join!(half(0), half(1));
    assert_eq!(passing(&rig, "merge 0 1").await["figures"]["load_that_these_parts_cover_percent"], 100.0);
}
