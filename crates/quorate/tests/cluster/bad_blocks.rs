//! Bad blocks among the rows, in more regions than could lose their disks. No store is given up for them.

mod afterwards;
mod blobs;
mod checks;

use std::fs;
use std::path::{Path, PathBuf};

use futures_util::future::join_all;
use quorate_api::admin::{GroupLog, NodeStatus, Verdict};
use quorate_entity::pb;
use quorate_entity::pb::read_options::{ConsistencyType, ReadConsistency};
use quorate_lab::Region::{UsCentral, UsEast, UsWest};
use quorate_lab::{DemoOptions, Fault, Region};
use tempfile::TempDir;

use crate::client::{key, put_noise};
use crate::load::Load;
use crate::open::{STRONG, insist};
use crate::operator::SHARDS;
use crate::recovery::{ends_whole, preload, restart_into_tables, run, to_nodes, was_found_damaged};
use crate::rig::{BINARY, Rig, eventually, metric};

const THREE: [Region; 3] = [UsEast, UsCentral, UsWest];
const GROUPS: i64 = 20;

/// A row of this size ends its block, in every level.
pub const WHOLE_BLOCK: usize = 140_000;

/// Puts rows of its own on both sides of a group's parts, so that a bad block among those costs no other group.
async fn wall_in(rig: &Rig, group: i64) {
    for wall in [("A", 1), ("Z", 1), ("Z", 2)] {
        let mut put = put_noise(group, 1, WHOLE_BLOCK);
        let Some(pb::mutation::Operation::Upsert(entity)) = &mut put.operation else { panic!() };
        entity.key = Some(key(&[("Idle", group), wall]));
        insist(async || rig.client(UsEast).commit(None, vec![put.clone()]).await).await;
    }
}

/// Every idle group has this many parts of that size, which a restart has moved into every region's tables. If it has
/// only one, the groups that tests aim at are walled in.
async fn with_idle_groups(parts: i64, size: usize, adjust: impl FnOnce(&mut DemoOptions)) -> Rig {
    let rig = Rig::start_with(|options| {
        options.shards = Some(SHARDS.into());
        adjust(options);
    })
    .await;
    preload(&rig, (1..=GROUPS).flat_map(|group| (1..=parts).map(move |part| (group, part, size)))).await;
    join_all([1, 2, 3, GROUPS].into_iter().filter(|_| parts == 1).map(|group| wall_in(&rig, group))).await;
    restart_into_tables(&rig, &Region::ALL).await;
    rig
}

/// Starts the node of that region with a C file's functions in place of the system's.
fn preload_c(
    options: &mut DemoOptions,
    region: Region,
    scratch: &Path,
    text: &str,
    variables: &[(&str, &Path)],
) {
    let (source, library) = (scratch.join("faults.c"), scratch.join("faults.so"));
    fs::write(&source, text).unwrap();
    run("cc", "-shared -fPIC -o", &[&library, &source]);
    for (name, path) in variables.iter().chain([&("LD_PRELOAD", &*library)]) {
        options.environment.push((format!("{region}-1"), (*name).into(), path.into()));
    }
}

async fn read_part(rig: &Rig, region: Region, group: i64) -> Option<pb::Entity> {
    let how = ConsistencyType::ReadConsistency(ReadConsistency::Strong as i32);
    rig.client(region)
        .lookup(how, vec![key(&[("Idle", group), ("Part", 1)])])
        .await
        .ok()
        .map(|mut it| it.remove(0))
}

/// A stretch of the body of a group's first part, which does not compress. It is read in a region that stays sound.
async fn sample(rig: &Rig, group: i64) -> Vec<u8> {
    let entity = read_part(rig, Region::EuEast, group).await.unwrap();
    let Some(pb::value::ValueType::BlobValue(body)) = &entity.properties["body"].value_type else { panic!() };
    body[200..216].to_vec()
}

/// The tables that have these bytes, and where they have them. While a compaction is under way
/// there may be two.
fn find_all(rig: &Rig, region: Region, bytes: &[u8]) -> Vec<(PathBuf, usize)> {
    let files = fs::read_dir(rig.node(region).data.join("state")).unwrap().map(|file| file.unwrap().path());
    let place = |file: &Path| fs::read(file).ok()?.windows(bytes.len()).position(|part| part == bytes);
    let files = files.filter(|file| file.extension() == Some("sst".as_ref()));
    let found = Vec::from_iter(files.filter_map(|file| place(&file).map(|at| (file, at))));
    assert!(!found.is_empty(), "no table in {region} has the bytes");
    found
}

fn find(rig: &Rig, region: Region, bytes: &[u8]) -> (PathBuf, usize) {
    find_all(rig, region, bytes).remove(0)
}

/// Writes one byte at each of these places whose file is still there.
fn overwrite(places: &[(PathBuf, usize)], byte: u8) {
    use std::os::unix::fs::FileExt;
    for (file, at) in places {
        if let Ok(file) = fs::File::options().write(true).open(file) {
            file.write_all_at(&[byte], *at as u64).unwrap();
        }
    }
}

/// For a store whose only overflow row is text, which cannot be found once zstd has compressed it.
pub fn flip_in_only_row(rig: &Rig, region: Region) {
    for (table, _) in find_all(rig, region, b"namerows") {
        let byte = fs::read(&table).unwrap()[300];
        overwrite(&[(table, 300)], byte ^ 1);
    }
}

pub fn flip_in_table(rig: &Rig, region: Region, bytes: &[u8]) {
    overwrite(&find_all(rig, region, bytes), bytes[0] ^ 1);
}

async fn repaired(rig: &Rig, region: Region) -> u64 {
    metric(rig.node(region), "quorate_damaged_groups_repaired_total ").await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn scrubbers_find_bad_bits_in_three_regions_in_different_groups_and_in_the_same_one() {
    let rig = with_idle_groups(1, 5000, |options| options.settings.push("scrub_every_s=2".into())).await;
    let shared = sample(&rig, GROUPS).await;
    for (group, region) in (1..).zip(THREE) {
        flip_in_table(&rig, region, &sample(&rig, group).await);
        flip_in_table(&rig, region, &shared);
    }
    let load = Load::start(&rig).await;
    for region in THREE {
        eventually("both groups are repaired", async || repaired(&rig, region).await >= 2).await;
        assert_eq!(metric(rig.node(region), "quorate_groups_damaged_total ").await, 2);
        assert_eq!(metric(rig.node(region), "quorate_groups_diverged_total ").await, 0);
    }
    let status = String::from_utf8(rig.try_command("status").stdout).unwrap();
    assert!(status.contains(&format!("{}: bad blocks were found in 1 files", rig.name(UsWest))), "{status}");
    ends_whole(&rig, load).await;
    assert!(!Region::ALL.iter().any(|&region| was_found_damaged(&rig, region)));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn reads_get_past_a_sector_of_a_table_that_three_regions_cannot_read() {
    let scratch = TempDir::new().unwrap();
    let link = |region: Region| scratch.path().join(region.to_string());
    let rig = with_idle_groups(20, 600, |options| {
        for region in THREE {
            preload_c(
                options,
                region,
                scratch.path(),
                include_str!("bad_sector.c"),
                &[("BAD_FILE", &link(region))],
            );
        }
    })
    .await;
    let bytes = sample(&rig, 1).await;
    let tables = THREE.map(|region| find(&rig, region, &bytes).0);
    THREE.iter().zip(&tables).for_each(|(&region, table)| fs::hard_link(table, link(region)).unwrap());

    let keys = |group| Vec::from_iter((1..=20).map(|part| key(&[("Idle", group), ("Part", part)])));
    let how = || ConsistencyType::ReadConsistency(ReadConsistency::Strong as i32);
    for group in 1..=GROUPS {
        let expected = rig.client(Region::EuEast).lookup(how(), keys(group)).await.unwrap();
        assert_eq!(expected.len(), 20);
        for region in THREE {
            assert!(
                rig.client(region).lookup(how(), keys(group)).await.unwrap() == expected,
                "{region}, {group}"
            );
        }
    }
    // The sector may have held only index rows, which no lookup reads.
    eventually("the tables are replaced", async || rig.verifies() && !tables.iter().any(|it| it.exists()))
        .await;
    eventually("verify passes", async || rig.verifies()).await;
    for region in THREE {
        assert!(repaired(&rig, region).await > 0);
        assert!(!fs::read_to_string(&rig.node(region).log).unwrap().contains("out of service"));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_group_that_is_damaged_in_every_region_is_refused_and_listed_and_no_other_is() {
    let rig = with_idle_groups(1, 5000, |_| {}).await;
    let bytes = sample(&rig, 1).await;
    to_nodes(&rig, &Region::ALL, |node| Fault::Kill { node }).await;
    Region::ALL.iter().for_each(|&region| flip_in_table(&rig, region, &bytes));
    rig.mend().await;
    assert_eq!(read_part(&rig, UsEast, 1).await, None);

    let output = rig.try_command("verify --json");
    let verdict: Verdict = serde_json::from_slice(&output.stdout).unwrap();
    assert!(!output.status.success() && verdict.damaged == 5 && verdict.different == 0, "{verdict:#?}");
    let [finding] = &verdict.findings[..] else { panic!("{verdict:#?}") };
    assert_eq!(finding.detail.matches("DAMAGED").count(), 5, "{verdict:#?}");
    let refusal = rig.try_command(&format!("diverged keep {} --region {UsEast}", finding.group)).stderr;
    assert!(
        String::from_utf8_lossy(&refusal).contains("is damaged"),
        "{}",
        String::from_utf8_lossy(&refusal)
    );
    // Bug 4053.
    let (endpoint, roots) = (&rig.node(UsEast).endpoint, [("Idle", 2), ("Idle", 1), ("Idle", 3)]);
    eventually("a watch names the group", async || crate::watches::is_refused_for(endpoint, &roots, 1).await)
        .await;
    for (group, region) in (2..=GROUPS).zip(Region::ALL.into_iter().cycle()) {
        assert!(read_part(&rig, region, group).await.is_some());
    }
    to_nodes(&rig, &[UsWest], |node| Fault::Kill { node }).await;
    assert!(String::from_utf8_lossy(&rig.try_command(GIVE_UP).stderr).contains("may have a sound copy"));
    rig.mend().await;
    can_be_given_up(&rig).await;
}

const GIVE_UP: &str = "diverged give-up Idle/1 --project test --accept-data-loss";

/// Bug 3084.
async fn can_be_given_up(rig: &Rig) {
    eventually("it is given up", async || {
        let output = rig.try_command(GIVE_UP);
        print!("{}", String::from_utf8_lossy(&output.stderr));
        output.status.success()
    })
    .await;
    preload(rig, [(1, 2, 10)].into_iter()).await;
    eventually("all regions have the same", async || rig.verifies()).await;
    for region in Region::ALL {
        let keys = [1, 2].map(|part| key(&[("Idle", 1), ("Part", part)]));
        let found = insist(async || rig.client(region).lookup(STRONG, keys.to_vec()).await).await;
        assert_eq!(Vec::from_iter(found.into_iter().map(|it| it.key.unwrap().path)), [keys[1].path.clone()]);
    }
    eventually("status passes", async || rig.try_command("status").status.success()).await;
}

/// Leaves a group whose rows only us-east can read, and whose entries are in no log. All nodes are down afterwards.
async fn keep_one_copy(rig: &Rig, bytes: &[u8]) {
    to_nodes(rig, &Region::ALL, |node| Fault::Kill { node }).await;
    for region in Region::ALL {
        rig.delete_old_log(region);
        if region != UsEast {
            flip_in_table(rig, region, bytes);
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_lost_group_does_not_look_empty_at_a_node_that_has_recovered_without_it() {
    let rig = with_idle_groups(1, 5000, |_| {}).await;
    let bytes = sample(&rig, 1).await;
    keep_one_copy(&rig, &bytes).await;
    rig.inject(Fault::Wipe { node: rig.name(UsEast) }).await;
    rig.mend().await;

    let how = || ConsistencyType::ReadConsistency(ReadConsistency::Eventual as i32);
    let read =
        async |group| rig.client(UsEast).lookup(how(), vec![key(&[("Idle", group), ("Part", 1)])]).await;
    assert_eq!(read(2).await.unwrap().len(), 1);
    assert_eq!(read(1).await.map_err(|status| status.code()), Err(tonic::Code::Unavailable));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_last_copy_of_a_group_is_served_again_once_it_can_be_read_again() {
    let scratch = TempDir::new().unwrap();
    let [link, place] = ["bad", "place"].map(|name| scratch.path().join(name));
    let (text, variables) = (include_str!("bad_sector.c"), [("BAD_FILE", &*link), ("BAD_PLACE", &*place)]);
    let rig = with_idle_groups(1, 5000, |it| preload_c(it, UsEast, scratch.path(), text, &variables)).await;
    let (bytes, entity) = (sample(&rig, 1).await, read_part(&rig, UsEast, 1).await);
    keep_one_copy(&rig, &bytes).await;
    let (table, at) = find(&rig, UsEast, &bytes);
    fs::File::create(place).unwrap().set_len(at as u64).unwrap();
    fs::hard_link(table, &link).unwrap();
    rig.mend().await;
    eventually("the last copy is marked", async || {
        assert_eq!(read_part(&rig, UsEast, 1).await, None);
        metric(rig.node(UsEast), "quorate_groups_damaged ").await == 1
    })
    .await;

    fs::remove_file(link).unwrap();
    eventually("it is served", async || read_part(&rig, UsEast, 1).await == entity).await;
    eventually("the others are repaired from it", async || rig.verifies()).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_kept_store_that_has_the_last_copy_of_a_group_stays_and_can_be_put_back_later() {
    let rig = with_idle_groups(1, 5000, |_| {}).await;
    let (bytes, entity) = (sample(&rig, 1).await, read_part(&rig, UsEast, 1).await);
    keep_one_copy(&rig, &bytes).await;
    let node = rig.node(UsEast);
    fs::write(node.data.join("state/DAMAGED"), "a bad bit").unwrap();
    rig.mend().await;
    eventually("the node has recovered all other groups", async || {
        assert!(node.data.join("damaged").exists(), "the last copy has been deleted");
        fs::read_to_string(&node.log).unwrap().contains("so the damaged store is kept")
    })
    .await;
    // Bug 5283.
    eventually("the kept store is named", async || {
        let output = rig.try_command(GIVE_UP);
        assert!(!output.status.success(), "the group has been given up");
        String::from_utf8_lossy(&output.stderr).contains("restore-store")
    })
    .await;

    to_nodes(&rig, &[UsEast], |node| Fault::Kill { node }).await;
    run(BINARY, "restore-store --config", &[&node.config]);
    rig.mend().await;
    eventually("the group is served", async || read_part(&rig, UsWest, 1).await == entity).await;
}

/// Bugs 5286 and 5287. The old copy is replaced, and needs no operator.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_old_disk_shows_no_current_read_what_has_been_given_up() {
    let rig = with_idle_groups(1, 5000, |_| {}).await;
    let bytes = sample(&rig, 1).await;
    let (data, snapshot) = (&rig.node(UsEast).data, &rig.demo.dir().join("snapshot"));
    keep_one_copy(&rig, &bytes).await;
    run("cp", "-a", &[data, snapshot]);
    flip_in_table(&rig, UsEast, &bytes);
    rig.mend().await;
    let applied = || {
        let log: GroupLog = serde_json::from_str(&rig.command("log Idle/1 --project test --json")).unwrap();
        log.replicas.iter().flat_map(|it| &it.log).map(|it| it.applied).max()
    };
    let before = applied();
    eventually("it is given up", async || rig.try_command(GIVE_UP).status.success()).await;
    // The reads below meet a copy at the same slot only now and then.
    assert!(applied() > before, "an old copy is not behind");
    eventually("all regions have the same", async || rig.verifies()).await;
    to_nodes(&rig, &[UsEast], |node| Fault::Kill { node }).await;
    run("rm", "-r", &[data]);
    run("mv", "-T", &[snapshot, data]);
    to_nodes(&rig, &[UsEast], |node| Fault::Start { node }).await;
    let (client, part) = (rig.client(UsEast), key(&[("Idle", 1), ("Part", 1)]));
    let is_served = async || {
        let found = client.lookup(STRONG, vec![part.clone()]).await;
        found.inspect(|found| assert!(found.is_empty(), "the entity that was given up is back")).is_ok()
    };
    let is_ready = async || quorate_lab::get(&rig.node(UsEast).endpoint, "/readyz").await.is_ok();
    eventually("it has recovered", async || tokio::join!(is_served(), is_ready()).1).await;
    is_served().await;
    eventually("all regions serve the same", async || is_served().await && rig.verifies()).await;
}

/// Bug 5380. Nobody has read the group since its blocks went bad.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_last_readable_copy_is_not_retired_although_no_damage_is_known() {
    let rig = with_idle_groups(1, 5000, |_| {}).await;
    let (bytes, entity) = (sample(&rig, 1).await, read_part(&rig, UsEast, 1).await);
    // A start compacts the tables of the start before, and would find the damage in doing so.
    restart_into_tables(&rig, &Region::ALL).await;
    let heir = rig.demo.add_node(UsEast).await.unwrap().name;
    rig.mend().await;
    keep_one_copy(&rig, &bytes).await;
    to_nodes(&rig, &Region::ALL[1..], |node| Fault::Start { node }).await;
    let others = || Region::ALL[1..].iter().map(|&region| rig.status(region));
    let is_well = |it: NodeStatus| it.not_ready.is_none() && it.damage.damaged_groups == 0;
    eventually("the others seem well", async || others().all(|it| it.is_some_and(is_well))).await;
    let order = format!("replace us-east-1 --with {heir} --no-wait --via us-west");
    let refusal = rig.refusal(&order);
    assert!(refusal.contains("last copy") && refusal.contains("damaged"), "{refusal}");

    rig.mend().await;
    eventually("the others are repaired", async || rig.verifies()).await;
    // A silent region holds nothing up.
    rig.inject(Fault::Dark { region: Region::EuEast }).await;
    to_nodes(&rig, &[UsEast], |node| Fault::Kill { node }).await;
    eventually("it is retired", async || rig.try_command(&format!("cluster {order}")).status.success()).await;
    eventually("the group is served", async || read_part(&rig, UsWest, 1).await == entity).await;
}

/// Bug 3860.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn verify_and_status_report_a_group_of_which_no_disk_has_anything_left() {
    let rig = with_idle_groups(1, 5000, |_| {}).await;
    keep_one_copy(&rig, &sample(&rig, 1).await).await;
    for region in Region::ALL {
        rig.inject(Fault::Wipe { node: rig.name(region) }).await;
        rig.mend().await;
    }
    let output = rig.try_command("verify --json");
    let verdict: Verdict = serde_json::from_slice(&output.stdout).unwrap();
    assert!(!output.status.success() && verdict.findings.len() == 1, "{verdict:#?}");
    assert!(String::from_utf8(rig.try_command("status").stdout).unwrap().contains("has damaged groups"));
    can_be_given_up(&rig).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_sound_copy_that_cannot_catch_up_is_saved_when_its_group_is_given_up() {
    let rig = with_idle_groups(1, 5000, |_| {}).await;
    let (bytes, stale, others) = (sample(&rig, 1).await, Region::EuEast, &Region::ALL[..4]);
    to_nodes(&rig, &[stale], |node| Fault::Kill { node }).await;
    preload(&rig, [(1, 3, 10)].into_iter()).await;
    for &region in others {
        let part = vec![key(&[("Idle", 1), ("Part", 3)])];
        insist(async || rig.client(region).lookup(STRONG, part.clone()).await).await;
        // An apply becomes durable with its node's next vote.
        insist(async || rig.client(region).mark(region.index() as i64 + 1, 1).await).await;
    }
    for &region in others {
        to_nodes(&rig, &[region], |node| Fault::Restart { node }).await;
        rig.await_start(region).await;
        to_nodes(&rig, &[region], |node| Fault::Kill { node }).await;
        rig.delete_old_log(region);
        flip_in_table(&rig, region, &bytes);
    }
    rig.mend().await;
    can_be_given_up(&rig).await;
    assert!(fs::read_dir(rig.node(stale).data.join("diverged")).unwrap().count() > 0);
}

/// Bug 3071. The export meets that group first. Its last write is only in the two damaged copies, and in no log.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_export_does_not_take_the_older_copy_of_a_lost_group() {
    let (rig, damaged) = (crate::open::three_regions(|_| {}).await, [UsEast, UsCentral]);
    let partition_id = Some(pb::PartitionId { project_id: "test".into(), ..Default::default() });
    let root = |id| pb::Key { partition_id: partition_id.clone(), ..key(&[("Idle", id)]) };
    let first = (1..=GROUPS).min_by_key(|&id| quorate_entity::group_of(&root(id)).unwrap()).unwrap();
    preload(&rig, (1..=GROUPS).map(|group| (group, 2, 10))).await;
    eventually("every region has them", async || rig.verifies()).await;
    // Applied entries become durable with the next vote. Otherwise the last region would have no copy at all.
    insist(async || rig.client(UsWest).mark(1, 1).await).await;
    eventually("it has voted", async || rig.verifies()).await;
    to_nodes(&rig, &[UsWest], |node| Fault::Kill { node }).await;
    let (client, last) = (rig.client(UsEast), put_noise(first, 1, 20_000));
    insist(async || client.commit(None, vec![last.clone()]).await).await;
    let read =
        async |region| rig.client(region).lookup(STRONG, vec![key(&[("Idle", first), ("Part", 1)])]).await;
    let entity = insist(async || read(UsEast).await).await.remove(0);
    let Some(pb::value::ValueType::BlobValue(body)) = &entity.properties["body"].value_type else { panic!() };
    for _ in 0..4 {
        to_nodes(&rig, &damaged, |node| Fault::Kill { node }).await;
        damaged.into_iter().for_each(|region| rig.delete_old_log(region));
        to_nodes(&rig, &damaged, |node| Fault::Start { node }).await;
        for region in damaged {
            insist(async || read(region).await).await;
        }
        // Applied entries become durable with the next vote.
        insist(async || rig.client(UsEast).mark(1, 1).await).await;
    }
    damaged.into_iter().for_each(|region| flip_in_table(&rig, region, &body[9000..9016]));
    to_nodes(&rig, &damaged, |node| Fault::Kill { node }).await;
    rig.mend().await;
    eventually("the group is lost", async || read(UsEast).await.is_err()).await;
    let export = rig.try_command("export --project test --kind Part --no-wait --group-by-group");
    drop(rig);
    let (lines, said) = (String::from_utf8_lossy(&export.stdout), String::from_utf8_lossy(&export.stderr));
    let lost = quorate_entity::group_of(&root(first)).unwrap().to_string();
    assert!(!export.status.success() && said.contains(&lost), "{said}");
    assert_eq!(lines.lines().count() as i64, GROUPS - 1, "{said}");
}
