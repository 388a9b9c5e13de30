//! A closed store with a known history, to be copied, spoiled and judged. Nothing here knows a file's format.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use quorate_protocol::{
    Ballot, Disk, GroupId, NodeId, Quorum, Record, ReplicaRecord, ReplicaStatus, Shard, Slot, Stored, Vote,
};
use quorate_storage::{Checksum, Error, Reach, Result, Store};
use tempfile::TempDir;

use crate::fixture::{Fixture, OPTIONS, delivery, group};

pub const USERS: i64 = 6;

/// The files of a data folder, by their paths within it.
pub type Files = BTreeMap<PathBuf, Vec<u8>>;
/// All that a store holds of each user.
pub type Contents = Vec<(Checksum, Stored)>;

pub struct History {
    /// What the store held when each stamp was written, beginning with none.
    pub moments: Vec<Contents>,
    /// The files as they were at the end of each run of the store.
    pub runs: Vec<Files>,
}

impl History {
    /// Each run opens the store, takes some steps, and closes it. Each step ends with a sync.
    pub fn of(runs: usize, steps: usize) -> History {
        let mut dir = TempDir::new().unwrap();
        let mut history = History { moments: Vec::new(), runs: Vec::new() };
        for _ in 0..runs {
            let disk = Fixture::open(dir);
            if history.moments.is_empty() {
                history.moments.push(contents(&disk.store).unwrap());
            }
            for _ in 0..steps {
                let step = history.moments.len() as i64;
                let user = step % USERS + 1;
                disk.apply(user, delivery(user, step, if step % 4 == 0 { 10 } else { 3000 }));
                let entry = delivery(user, step, 600);
                let vote = Vote { slot: Slot(1000 + step as u64), ballot: Ballot::default(), entry };
                let seat = seat(group(user).shard(OPTIONS.shards), ReplicaStatus::Good);
                disk.write(step as u64, vec![Record::Vote(group(user), vote), seat]);
                history.moments.push(contents(&disk.store).unwrap());
            }
            dir = disk.close();
            history.runs.push(read_files(dir.path()));
        }
        history
    }

    pub fn files(&self) -> Files {
        self.runs.last().unwrap().clone()
    }

    /// Opens a store, and checks that it holds exactly what it held when its stamp was written.
    /// Returns how many steps it has lost. If it refuses some groups' rows, all the rest must be there.
    pub fn steps_lost(&self, dir: &Path, what: &str) -> Result<usize> {
        let (store, saved) = Store::open(dir, &OPTIONS)?;
        let step = saved[0].stamp.seq.0 as usize;
        let (lost, mut damage) = (self.moments.len() - 1 - step, None);
        for (group, (checksum, stored)) in (1..=USERS).map(group).zip(&self.moments[step]) {
            assert!(
                load(&store, group)? == *stored,
                "{what}: the store lacks a vote or a head of step {step}"
            );
            match store.view(group, Reach::Sweep).and_then(|view| view.checksum()) {
                Err(error @ Error::GroupDamaged(_)) => damage = Some(error),
                found => assert!(found? == *checksum, "{what}: the store lacks some of step {step}"),
            }
        }
        assert!(damage.is_none() || lost == 0, "{what}: damage to some rows has also cost {lost} steps");
        damage.map_or(Ok(lost), Err)
    }
}

pub fn seat(shard: Shard, standing: ReplicaStatus) -> Record {
    let founding = ReplicaRecord::founding(Quorum::FIVE.each(|seat| NodeId { region: seat, number: 0 }));
    Record::Replica(shard, ReplicaRecord { status: standing, ..founding }.into())
}

/// What the store holds of a group, but for what depends on whether its rows are damaged.
pub fn load(store: &Store, group: GroupId) -> Result<Stored> {
    Ok(Stored { provenance: None, ..store.load(group)? })
}

pub fn contents(store: &Store) -> Result<Contents> {
    let of = |group| Ok((store.view(group, Reach::Sweep)?.checksum()?, load(store, group)?));
    (1..=USERS).map(group).map(of).collect()
}

/// The files as they were at one moment. An open store may be replacing some, so they are read until two passes agree.
pub fn read_files(dir: &Path) -> Files {
    let mut files = read_files_once(dir);
    loop {
        let again = read_files_once(dir);
        if again == files {
            return files;
        }
        files = again;
    }
}

fn read_files_once(dir: &Path) -> Files {
    let (mut files, mut folders) = (Files::new(), vec![dir.to_owned()]);
    while let Some(folder) = folders.pop() {
        for path in fs::read_dir(folder).unwrap().map(|file| file.unwrap().path()) {
            if path.is_dir() {
                folders.push(path);
            } else if let Ok(bytes) = fs::read(&path) {
                files.insert(path.strip_prefix(dir).unwrap().to_owned(), bytes);
            }
        }
    }
    files
}

/// A new data folder with these files, in memory if that can be had, since no test here needs a real sync.
pub fn folder_with(files: &Files) -> TempDir {
    let dir = TempDir::new_in("/dev/shm").or_else(|_| TempDir::new()).unwrap();
    for (path, bytes) in files {
        let path = dir.path().join(path);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, bytes).unwrap();
    }
    dir
}
