//! Random bad bits in the tables of three to five regions at once, under load, together with power cuts
//! and up to two lost disks.
//!
//! Each round leaves every group a sound copy somewhere. So no answer may be wrong, and every group must be served again.

use std::collections::BTreeSet;
use std::fs;
use std::ops::ControlFlow;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use fastrand::Rng;
use pb::read_options::{ConsistencyType, ReadConsistency};
use quorate_lab::{Fault, Region};
use quorate_protocol::{Disk, GroupId};
use quorate_storage::{Options, Reach, Store};
use tempfile::TempDir;
use tokio::task::{JoinSet, block_in_place};

use crate::client::{Client, key, pb, write};
use crate::operator::SHARDS;
use crate::recovery::{cut_power, restart_into_tables, run};
use crate::rig::{PARTITIONS, PATIENCE, Rig};

const CLIENTS: usize = 12;
/// So many groups are written or read at once when all are.
const LANES: usize = 200;
const PARTS: i64 = 6;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn random_bad_bits_in_most_regions_give_no_wrong_answer_and_lose_no_group_that_had_a_sound_copy() {
    decay(400, 2, 1).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "takes several minutes; DECAY_SEED, DECAY_ROUNDS and DECAY_GROUPS vary it"]
async fn random_bad_bits_among_twenty_thousand_groups() {
    let number = |name| std::env::var(name).ok().map(|number| number.parse().unwrap());
    let (groups, rounds) = (number("DECAY_GROUPS").unwrap_or(20_000), number("DECAY_ROUNDS").unwrap_or(7));
    decay(groups as usize, rounds, number("DECAY_SEED").unwrap_or(fastrand::u64(..))).await;
}

async fn decay(groups: usize, rounds: u64, seed: u64) {
    println!("seed {seed}");
    let rig = Rig::start_with(|options| {
        options.shards = Some(SHARDS.into());
        options.settings.extend(["scrub_every_s=3".into(), "cache_mib=32".into()]);
    })
    .await;
    let users = Arc::new(Users {
        connections: Region::ALL.map(|region| rig.client(region)),
        known: (0..groups).map(|_| Mutex::default()).collect(),
    });
    users.in_every_group(Act::Write).await;
    restart_into_tables(&rig, &Region::ALL).await;
    let (mut clients, mut random) = (JoinSet::new(), Rng::with_seed(seed));
    (0..CLIENTS).for_each(|client| _ = clients.spawn(users.clone().keep_busy(client, random.fork())));

    for round in 0..rounds {
        let (began, mut regions) = (Instant::now(), Region::ALL);
        random.shuffle(&mut regions);
        let (lost, left) = regions.split_at([1, 2, 2, 0, 2, 1, 0][round as usize % 7]);
        println!("round {round}, in which {lost:?} are lost");
        let flips = match round % 2 {
            0 => spoil_running_nodes(&rig, lost, left, &mut random).await,
            _ => spoil_in_a_power_cut(&rig, lost, left, &mut random).await,
        };
        // The next round needs sound disks.
        let is_left = |flip: &Flip| flip.is_in_place();
        let deadline = Instant::now() + PATIENCE * (2 + groups as u32 / 5000);
        while {
            rig.mend().await;
            clients.try_join_next().transpose().expect("a client got a wrong answer");
            flips.iter().any(is_left) || !rig.verifies()
        } {
            let verdict = || String::from_utf8(rig.try_command("verify").stdout).unwrap();
            let left = Vec::from_iter(flips.iter().filter(|flip| is_left(flip)));
            assert!(Instant::now() < deadline, "the damage has stayed: {left:?}\n{}", verdict());
            tokio::time::sleep(Duration::from_millis(200)).await;
        }
        users.in_every_group(Act::Read).await;
        println!("round {round} had {} bad bits, and took {:?}", flips.len(), began.elapsed());
    }
    clients.try_join_next().transpose().expect("a client got a wrong answer");
}

/// One region keeps all its copies, so the others may lose whatever they like while they serve.
async fn spoil_running_nodes(rig: &Rig, lost: &[Region], left: &[Region], random: &mut Rng) -> Vec<Flip> {
    let (mut flips, aim) = (Vec::new(), random.f64());
    for &region in lost.iter().chain(&left[1..]) {
        flips.extend(flip_some(&state(rig, region), 12, aim, random));
    }
    // The power fails before the damage has been found, or while it is being repaired.
    tokio::time::sleep(Duration::from_millis(random.u64(..4000))).await;
    for &region in left {
        if random.bool() {
            cut_power(rig, region).await;
        }
    }
    lose(rig, lost, random).await;
    flips
}

/// Every region gets bad bits. They are drawn again until no group is unreadable in all the regions that are left.
async fn spoil_in_a_power_cut(rig: &Rig, lost: &[Region], left: &[Region], random: &mut Rng) -> Vec<Flip> {
    for region in Region::ALL {
        cut_power(rig, region).await;
    }
    let (mut flips, mut nowhere, aim) = (Vec::new(), None::<BTreeSet<GroupId>>, random.f64());
    for (place, &region) in left.iter().enumerate() {
        for most in [12, 6, 3, 1, 1, 0] {
            let drawn = flip_some(&state(rig, region), most, aim, random);
            let mut unreadable = block_in_place(|| unreadable_groups(&state(rig, region)));
            println!("{region} cannot read {} groups", unreadable.len());
            unreadable.retain(|group| nowhere.as_ref().is_none_or(|nowhere| nowhere.contains(group)));
            if unreadable.is_empty() || place + 1 < left.len() {
                flips.extend(drawn);
                nowhere = Some(unreadable);
                break;
            }
            drawn.iter().rev().for_each(Flip::undo);
        }
    }
    assert_eq!(nowhere, Some(BTreeSet::new()));
    lose(rig, lost, random).await;
    flips
}

/// A disk is emptied, or gets bad bits among its promises and heads too, which may cost all of it.
async fn lose(rig: &Rig, regions: &[Region], random: &mut Rng) {
    for &region in regions {
        if random.bool() {
            rig.inject(Fault::Wipe { node: rig.name(region) }).await;
        } else {
            cut_power(rig, region).await;
            for file in files(&state(rig, region)) {
                let length = file.metadata().map_or(0, |about| about.len());
                _ = (length > 0).then(|| Flip::make(file, random.u64(..length), random));
            }
        }
    }
}

fn state(rig: &Rig, region: Region) -> PathBuf {
    rig.node(region).data.join("state")
}

/// The store's tables.
fn files(state: &Path) -> Vec<PathBuf> {
    let all = fs::read_dir(state).unwrap().map(|file| file.unwrap().path());
    all.filter(|file| file.extension().is_some_and(|it| it == "sst")).collect()
}

/// The groups that cannot be read whole from a copy of a stopped node's store.
fn unreadable_groups(state: &Path) -> BTreeSet<GroupId> {
    let copy = TempDir::new().unwrap();
    run("cp", "-r", &[state, copy.path()]);
    let options = Options { shards: SHARDS, partitions: PARTITIONS, cache_bytes: 32 << 20 };
    let (store, _) = Store::open(copy.path(), &options).unwrap();
    let mut groups = BTreeSet::new();
    let mut note = |group, _, _| {
        groups.insert(group);
        ControlFlow::Continue(())
    };
    store.scan(GroupId::default(), GroupId([u8::MAX; 16]), &mut note).unwrap();
    groups.retain(|&group| store.view(group, Reach::Sweep).and_then(|view| view.checksum()).is_err());
    groups
}

/// Flips up to so many bits, in the data of the tables of records and rows. Files are in the order of
/// their groups, so half of the bits are at the same fraction of theirs, where they often strike one group in several regions.
fn flip_some(state: &Path, most: usize, aim: f64, random: &mut Rng) -> Vec<Flip> {
    let mut candidates =
        Vec::from_iter(files(state).into_iter().filter_map(|file| Some((data_bytes(&file)?, file))));
    random.shuffle(&mut candidates);
    let chosen = candidates.into_iter().cycle().take(random.usize(most.div_ceil(2)..=most));
    let flip = |(bytes, file): (u64, PathBuf)| {
        let fraction = if random.bool() { aim } else { random.f64() };
        Flip::make(file, (bytes as f64 * fraction) as u64, random)
    };
    chosen.filter_map(flip).collect()
}

/// How much of the beginning of a file holds records or rows. A table says that among its properties, as a varint.
pub fn data_bytes(file: &Path) -> Option<u64> {
    let table = fs::read(file).ok()?;
    let after = |name: &str| {
        Some(&table[table.windows(name.len()).rposition(|it| it == name.as_bytes())? + name.len()..])
    };
    after("namerecords").or_else(|| after("namerows"))?;
    prost::encoding::decode_varint(&mut after("tail.start.offset")?).ok().filter(|&bytes| bytes > 0)
}

/// One flipped bit.
#[derive(Debug)]
struct Flip {
    file: PathBuf,
    /// A later store may use the file's name again.
    modified: std::time::SystemTime,
    at: u64,
    sound: u8,
}

impl Flip {
    /// It does nothing if a compaction has replaced the file.
    fn make(path: PathBuf, at: u64, random: &mut Rng) -> Option<Flip> {
        let (file, mut byte) = (fs::File::options().read(true).write(true).open(&path).ok()?, [0]);
        file.read_exact_at(&mut byte, at).ok()?;
        file.write_all_at(&[byte[0] ^ (1 << random.u8(..8))], at).unwrap();
        println!("flipped a bit of byte {at} of {}", path.display());
        Some(Flip { file: path, modified: file.metadata().unwrap().modified().unwrap(), at, sound: byte[0] })
    }

    fn undo(&self) {
        fs::File::options()
            .write(true)
            .open(&self.file)
            .unwrap()
            .write_all_at(&[self.sound], self.at)
            .unwrap();
    }

    /// Whether the file is still there, as the last flip in it has left it.
    fn is_in_place(&self) -> bool {
        self.file.metadata().and_then(|about| about.modified()).is_ok_and(|time| time == self.modified)
    }
}

/// Clients in all regions, and what they know of each group.
struct Users {
    connections: [Client; 5],
    known: Vec<Mutex<Known>>,
}

/// Each write replaces all of a group with its next version.
#[derive(Clone, Default)]
struct Known {
    attempted: i64,
    acknowledged: i64,
    /// The versions whose writes failed, and so may take effect even after a later one.
    doubtful: Vec<i64>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Act {
    Write,
    Read,
    ReadSnapshot,
}

impl Users {
    /// Does it once in each group, with as many attempts as that takes.
    async fn in_every_group(self: &Arc<Self>, act: Act) {
        let lane = |lane| {
            let users = self.clone();
            async move {
                for group in (lane..users.known.len()).step_by(LANES) {
                    let began = Instant::now();
                    while let Err(status) = users.act(act, group, fastrand::usize(..5)).await {
                        assert!(began.elapsed() < PATIENCE, "group {group} is not served: {status}");
                        tokio::time::sleep(Duration::from_millis(100)).await;
                    }
                }
            }
        };
        (0..LANES).map(lane).collect::<JoinSet<_>>().join_all().await;
    }

    /// No two clients have the same group. Each gives a third of its time to two of its groups.
    async fn keep_busy(self: Arc<Self>, client: usize, mut random: Rng) {
        loop {
            let among = if random.u8(..3) == 0 { 2 } else { self.known.len() / CLIENTS };
            let group = client + CLIENTS * random.usize(..among);
            for act in [Act::Write, Act::Read, Act::ReadSnapshot] {
                _ = self.act(act, group, random.usize(..5)).await;
            }
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    }

    async fn act(&self, act: Act, group: usize, region: usize) -> tonic::Result<()> {
        let (client, known) = (&self.connections[region], || self.known[group].lock().unwrap());
        let before = known().clone();
        if act == Act::Write {
            let version = before.attempted + 1;
            known().attempted = version;
            let deletion = |part| pb::Mutation {
                operation: Some(pb::mutation::Operation::Delete(part_key(group, part))),
                ..Default::default()
            };
            let mutations =
                (1..=PARTS).map(|part| entity(group, version, part).map_or_else(|| deletion(part), write));
            let written = client.commit(None, mutations.collect()).await;
            match written {
                Ok(_) => known().acknowledged = version,
                Err(_) => known().doubtful.push(version),
            }
            return written.map(drop);
        }
        let how = if act == Act::Read { ReadConsistency::Strong } else { ReadConsistency::Eventual };
        let keys = (1..=PARTS).map(|part| part_key(group, part)).collect();
        let found = client.lookup(ConsistencyType::ReadConsistency(how.into()), keys).await?;
        let after = known().clone();
        let is_allowed = |version: &i64| {
            act == Act::ReadSnapshot || *version >= before.acknowledged || after.doubtful.contains(version)
        };
        let is_found = |version| {
            let wanted = Vec::from_iter((1..=PARTS).filter_map(|part| entity(group, version, part)));
            wanted.len() == found.len()
                && wanted.iter().all(|wanted| found.iter().any(|it| it.properties == wanted.properties))
        };
        assert!(
            (1..=after.attempted).rev().filter(is_allowed).any(is_found),
            "{act:?} of group {group} in {} found {} entities, which are not those of version {} or a later one",
            Region::ALL[region],
            found.len(),
            before.acknowledged
        );
        Ok(())
    }
}

fn part_key(group: usize, part: i64) -> pb::Key {
    key(&[("Decaying", group as i64 + 1), ("Part", part)])
}

/// One part of a version, unless that version deletes it. Of any eight groups, one has many rows, one has blobs, and
/// the others fit in their records.
fn entity(group: usize, version: i64, part: i64) -> Option<pb::Entity> {
    let (parts, size) = [(PARTS, 800), (3, 2000)].get(group % 8).copied().unwrap_or((2, 40));
    let mut body = vec![0; size];
    Rng::with_seed((group as u64) << 32 | (version * PARTS + part) as u64).fill(&mut body);
    let body = Some(pb::value::ValueType::BlobValue(body.into()));
    let body = pb::Value { value_type: body, exclude_from_indexes: true, meaning: 0 };
    let entity = pb::Entity { key: Some(part_key(group, part)), properties: [("body".into(), body)].into() };
    (part <= parts && (version + part) % parts != 0).then_some(entity)
}
