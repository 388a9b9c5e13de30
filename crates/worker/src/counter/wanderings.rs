//! Seeded runs that move, copy, roll back and lose a node's folder and each of its counters, over two machines.
//!
//! The counters are real files. The disk and the peers are models: a recovery gives a disk every vote, under a new
//! incarnation, and no majority counts a disk with an earlier incarnation.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

use quorate_protocol::{Partition, Saved, Seq, Stamp};
use xxhash_rust::xxh3::xxh3_64;

use super::{Counter, Verdict};

const PARTITIONS: usize = 2;
const SEEDS: u64 = 1500;
const STARTS: usize = 12;

#[derive(Clone, Copy, PartialEq)]
enum Rules {
    Present,
    /// The counter in memory decides if it has survived, and otherwise the durable one does.
    OfVersion12,
}

/// No rule can tell a durable counter that was restored with its disk, if the peers that know better are dark.
#[derive(Clone, Copy, PartialEq)]
enum Hazard {
    PeersGoDark,
    DurableCounterIsRestored,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Seen {
    VotesAtOnce,
    VotesOnItsDurableCounter,
    /// Bug 3550.
    OldDiskVotesAgainstItsDurableCounter,
    /// Bug 3551.
    OldDiskVotesWithoutItsDurableCounter,
    /// Bug 3086.
    OldDiskVotesWithItsDurableCounter,
}

/// One partition of a disk.
#[derive(Clone, Copy, Default)]
struct Part {
    stamp: Stamp,
    is_good: bool,
    is_presumed: bool,
    knows: History,
}

#[derive(Clone, Copy, Default)]
struct History {
    incarnation: u32,
    votes: u32,
}

struct Run<'a> {
    rules: Rules,
    hazard: Hazard,
    random: u64,
    root: &'a Path,
    machine: usize,
    /// Which of two volumes is at `durable_counter_dir`, if that is set.
    volume: Option<usize>,
    disk: [Part; PARTITIONS],
    truth: [History; PARTITIONS],
    /// Every state that a disk has had. Any of them may be on a snapshot, or in a folder that was left behind.
    snapshots: Vec<[Part; PARTITIONS]>,
    counter_snapshots: Vec<(PathBuf, Vec<u8>, [Part; PARTITIONS])>,
    seen: &'a mut BTreeSet<Seen>,
}

impl Run<'_> {
    fn below(&mut self, limit: usize) -> usize {
        self.random = xxh3_64(&self.random.to_le_bytes());
        self.random as usize % limit
    }

    fn folder(&self, kind: &str, number: usize) -> PathBuf {
        let folder = self.root.join(format!("{kind}-{number}"));
        fs::create_dir_all(&folder).unwrap();
        folder
    }

    fn durable_file(&self, volume: usize) -> PathBuf {
        self.folder("volume", volume).join("quorate-c-n.durable-counter")
    }

    fn meddle(&mut self) {
        let which = self.below(2);
        match self.below(10) {
            0 | 1 => self.machine ^= 1,
            2 => fs::remove_dir_all(self.folder("memory", which)).unwrap(),
            3 => self.volume = [None, Some(0), Some(1)][self.below(3)],
            4 => {
                _ = fs::remove_file(self.durable_file(which));
                if self.below(2) == 0 {
                    _ = fs::copy(self.durable_file(which ^ 1), self.durable_file(which));
                }
            }
            5..=7 => {
                let age = self.below([8, usize::MAX][which].min(self.snapshots.len()));
                self.disk = self.snapshots[self.snapshots.len() - 1 - age];
            }
            8 if which == 0 => self.disk = Default::default(),
            9 if self.hazard == Hazard::DurableCounterIsRestored && !self.counter_snapshots.is_empty() => {
                let index = self.below(self.counter_snapshots.len());
                let (path, bytes, disk) = &self.counter_snapshots[index];
                fs::write(path, bytes).unwrap();
                self.disk = [self.disk, *disk][which];
            }
            _ => {}
        }
    }

    /// The node starts, writes a few batches, and is killed. That may be between a sync and its raise.
    fn live(&mut self) {
        let mut counter =
            Counter::lock(&self.folder("memory", self.machine), "c", "n", PARTITIONS as u16).unwrap();
        let has_memory = counter.in_memory.read(PARTITIONS).is_ok();
        if let Some(volume) = self.volume {
            counter = counter.keep_durably(&self.folder("volume", volume), "address", "place").unwrap();
        }
        let durable = counter.durable.as_ref().and_then(|it| it.read(PARTITIONS).ok()).map(|it| it.0);
        let deciding = if has_memory { Some(counter.in_memory.trails.clone()) } else { durable.clone() };
        let mut saved = self.disk.map(|part| Saved { stamp: part.stamp, ..Saved::default() });
        let verdicts = counter.judge(&mut saved).unwrap();

        let mut running = self.disk;
        for (index, part) in running.iter_mut().enumerate() {
            let is_fresh = match self.rules {
                Rules::Present => saved[index].is_fresh(),
                Rules::OfVersion12 => deciding.iter().any(|it| it[index].proves_fresh(part.stamp)),
            };
            part.is_presumed = verdicts[index] != Verdict::Doubtful
                && self.rules == Rules::Present
                && (part.is_presumed || (part.is_good && !is_fresh));
            self.disk[index].is_presumed = part.is_presumed;
            if !is_fresh {
                (part.is_good, part.stamp.life) = (false, (self.below(usize::MAX) as u64) << 1);
            }
        }
        for _ in 0..self.below(8) {
            let index = self.below(PARTITIONS);
            let (part, mut how) = (&mut running[index], Seen::VotesAtOnce);
            let is_dark = self.hazard == Hazard::PeersGoDark && self.below(3) > 0;
            if !part.is_good && !is_dark {
                self.truth[index].incarnation += 1;
                (part.is_good, part.knows) = (true, self.truth[index]);
            } else if !part.is_good && part.is_presumed {
                (part.is_good, how) = (true, Seen::VotesOnItsDurableCounter);
            }
            let (lacks_a_vote, counts) = (
                part.knows.votes < self.truth[index].votes,
                part.is_good && part.knows.incarnation == self.truth[index].incarnation,
            );
            part.is_presumed &= !part.is_good;
            part.knows.votes += u32::from(counts && !lacks_a_vote);
            part.stamp =
                Stamp { life: part.stamp.life | u64::from(part.is_good), seq: Seq(part.stamp.seq.0 + 1) };
            self.disk[index] = *part;
            if self.below(8) == 0 {
                break;
            }
            counter.raise(&[(Partition(index as u16), part.stamp)]).unwrap();
            self.snapshots.push(self.disk);
            if let Some(path) = self.volume.map(|volume| self.durable_file(volume)) {
                self.counter_snapshots.push((path.clone(), fs::read(path).unwrap(), self.disk));
            }
            if counts && lacks_a_vote {
                self.seen.insert(
                    match durable.as_ref().map(|it| it[index].proves_fresh(saved[index].stamp)) {
                        Some(true) => Seen::OldDiskVotesWithItsDurableCounter,
                        Some(false) => Seen::OldDiskVotesAgainstItsDurableCounter,
                        None => Seen::OldDiskVotesWithoutItsDurableCounter,
                    },
                );
            } else if counts {
                self.truth[index] = part.knows;
                self.seen.insert(how);
            }
        }
    }
}

fn explore(rules: Rules, hazard: Hazard) -> Vec<Seen> {
    let mut seen = BTreeSet::new();
    for seed in 0..SEEDS {
        let root = tempfile::tempdir_in("/dev/shm").unwrap();
        let mut run = Run {
            rules,
            hazard,
            random: seed,
            root: root.path(),
            machine: 0,
            volume: (seed % 4 > 0).then_some(0),
            disk: Default::default(),
            truth: Default::default(),
            snapshots: vec![Default::default()],
            counter_snapshots: Vec::new(),
            seen: &mut seen,
        };
        for _ in 0..STARTS {
            run.live();
            (0..run.below(5)).for_each(|_| run.meddle());
        }
        let worst = seen.last().filter(|&&it| it >= Seen::OldDiskVotesAgainstItsDurableCounter);
        assert!(rules != Rules::Present || worst.is_none(), "seed {seed}: {worst:?}");
    }
    Vec::from_iter(seen)
}

#[test]
fn no_disk_that_lacks_a_vote_votes_beside_dark_regions() {
    assert_eq!(
        explore(Rules::Present, Hazard::PeersGoDark),
        [Seen::VotesAtOnce, Seen::VotesOnItsDurableCounter]
    );
}

#[test]
fn no_disk_that_lacks_a_vote_votes_on_a_restored_counter_while_its_peers_answer() {
    assert_eq!(explore(Rules::Present, Hazard::DurableCounterIsRestored), [Seen::VotesAtOnce]);
}

#[test]
fn the_runs_find_the_faults_of_version_12() {
    let seen = explore(Rules::OfVersion12, Hazard::PeersGoDark);
    assert!(seen.contains(&Seen::OldDiskVotesAgainstItsDurableCounter));
    assert!(seen.contains(&Seen::OldDiskVotesWithoutItsDurableCounter));
    let seen = explore(Rules::OfVersion12, Hazard::DurableCounterIsRestored);
    assert!(seen.contains(&Seen::OldDiskVotesWithItsDurableCounter));
}
