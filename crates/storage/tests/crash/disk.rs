//! A model of a file system, which knows what has been synced and what a power cut may do to the rest.
//!
//! It promises less than any common Linux file system does:
//!
//! - An unsynced write may be kept, lost or torn, sector by sector and in any order. Where it is lost,
//!   its bytes are the old ones, zeros or garbage. Bytes that no unsynced write covers are never harmed.
//! - A write with `O_DSYNC` is unsynced until the call returns, and then only that write is saved.
//! - After a failed sync, the writes that it covered stay readable, but no later sync saves them.
//! - A creation, renaming or deletion is saved when its folder is synced. See [`Disk::surviving_names`].

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::fs;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::Bytes;
use fastrand::Rng;

const SECTOR: usize = 512;

/// The number of a file or a folder.
pub type Inode = usize;
/// The folder that holds all others.
pub const ROOT: Inode = 0;
/// A folder, and a name in it.
pub type Name = (Inode, String);

/// What a system call has done to the file system.
#[derive(Clone, Debug)]
pub enum Effect {
    /// Makes an empty file or folder, which gets the next [`Inode`].
    Create {
        name: Name,
        is_folder: bool,
    },
    /// Gives each name a new meaning or none, atomically.
    Relink(Vec<(Name, Option<Inode>)>),
    /// A write that is direct does not pass through the page cache.
    Write {
        file: Inode,
        offset: usize,
        bytes: Bytes,
        is_direct: bool,
    },
    Resize {
        file: Inode,
        length: usize,
    },
    /// A sync has returned. It covers the changes that were made at these times of [`Disk::clock`].
    Sync {
        inode: Inode,
        covers: Range<u64>,
        has_failed: bool,
    },
}

#[derive(Clone, Copy, PartialEq)]
enum Progress {
    Unsynced,
    Saved,
    /// Its sync has failed, and the kernel has marked its pages as clean.
    Abandoned,
}

/// A write, or without bytes a change of the file's length to `offset`.
#[derive(Clone)]
struct DataChange {
    time: u64,
    offset: usize,
    bytes: Option<Bytes>,
    is_direct: bool,
    progress: Progress,
}

#[derive(Clone)]
struct NameChange {
    time: u64,
    links: Vec<(Name, Option<Inode>)>,
    created: Option<Inode>,
    is_saved: bool,
}

#[derive(Clone, Default)]
struct File {
    is_folder: bool,
    was_synced: bool,
    /// The contents before the first change that is not saved.
    base: Arc<Vec<u8>>,
    changes: Vec<DataChange>,
}

/// The saved and the unsaved state of a tree of folders.
#[derive(Clone)]
pub struct Disk {
    files: Vec<File>,
    names: Vec<NameChange>,
    clock: u64,
}

/// What a power cut does to the unsynced changes of one file.
#[derive(Clone, Copy)]
enum Fate {
    Lost,
    Kept,
    KeptUpTo(usize),
    KeptFrom(usize),
    KeptExcept(usize),
    SomeWrites,
    SomeSectors,
}

impl Disk {
    /// A disk with an empty root folder.
    pub fn new() -> Disk {
        Disk { files: vec![File { is_folder: true, ..File::default() }], names: Vec::new(), clock: 0 }
    }

    /// The time that the next effect will have.
    pub fn clock(&self) -> u64 {
        self.clock
    }

    /// The number that the next new file will get.
    pub fn next_inode(&self) -> Inode {
        self.files.len()
    }

    /// Takes note of a system call.
    pub fn apply(&mut self, effect: &Effect) {
        let time = self.clock;
        self.clock += 1;
        let change = |offset, bytes, is_direct| DataChange {
            time,
            offset,
            bytes,
            is_direct,
            progress: Progress::Unsynced,
        };
        match effect.clone() {
            Effect::Create { name, is_folder } => {
                let created = Some(self.files.len());
                self.names.push(NameChange { time, links: vec![(name, created)], created, is_saved: false });
                self.files.push(File { is_folder, ..File::default() });
            }
            Effect::Relink(links) => {
                self.names.push(NameChange { time, links, created: None, is_saved: false });
            }
            Effect::Write { file, offset, bytes, is_direct } => {
                self.files[file].changes.push(change(offset, Some(bytes), is_direct));
            }
            Effect::Resize { file, length } => self.files[file].changes.push(change(length, None, true)),
            Effect::Sync { inode, covers, has_failed } => {
                self.files[inode].sync(&covers, has_failed);
                for change in self.names.iter_mut().filter(|it| !has_failed && covers.contains(&it.time)) {
                    change.is_saved |= change.links.iter().any(|((folder, _), _)| *folder == inode);
                }
            }
        }
    }

    /// What is left after a power cut. Without `random`, all that was unsynced is lost.
    pub fn after_power_cut(&self, mut random: Option<&mut Rng>) -> Disk {
        let names = directory(self.surviving_names(random.as_deref_mut()).into_iter());
        let mut files = vec![File::default(); self.files.len()];
        for inode in names.values().copied().chain([ROOT]).collect::<BTreeSet<_>>() {
            let file = &self.files[inode];
            let base = file.after_power_cut(random.as_deref_mut());
            files[inode] = File { is_folder: file.is_folder, was_synced: true, base, changes: Vec::new() };
        }
        let saved = |(name, inode)| NameChange {
            time: 0,
            links: vec![(name, Some(inode))],
            created: None,
            is_saved: true,
        };
        Disk { files, names: names.into_iter().map(saved).collect(), clock: self.clock }
    }

    /// There are two kinds of file system. One keeps the changes of each folder in order, and syncing
    /// a file does nothing for its name. The other keeps any selection, but never loses the creation
    /// of a file that has been synced. In both, a change is never kept without earlier ones of its names.
    fn surviving_names(&self, random: Option<&mut Rng>) -> Vec<&NameChange> {
        let mut kept = Vec::from_iter(self.names.iter().map(|change| change.is_saved));
        if let Some(random) = random {
            let (is_ordered, mut ended) = (random.bool(), BTreeSet::new());
            for (change, kept) in self.names.iter().zip(&mut kept).filter(|(change, _)| !change.is_saved) {
                *kept = if is_ordered {
                    let ((folder, _), _) = change.links[change.links.len() - 1];
                    ended.extend((random.u8(..4) == 0).then_some(folder));
                    !ended.contains(&folder)
                } else {
                    random.bool() || change.created.is_some_and(|inode| self.files[inode].was_synced)
                };
            }
        }
        let mut needed = BTreeSet::new();
        for (change, kept) in self.names.iter().zip(&mut kept).rev() {
            *kept |= change.links.iter().any(|(name, _)| needed.contains(name));
            needed.extend(change.links.iter().map(|(name, _)| name).filter(|_| *kept));
        }
        self.names.iter().zip(kept).filter_map(|(change, kept)| kept.then_some(change)).collect()
    }

    /// Every file and folder that a running program sees, with parents before their children.
    pub fn paths(&self) -> Vec<(PathBuf, Inode)> {
        let names = directory(self.names.iter());
        let mut found = vec![(PathBuf::new(), ROOT)];
        for next in 0.. {
            let Some((path, folder)) = found.get(next).cloned() else { break };
            let within = names.range((folder, String::new())..(folder + 1, String::new()));
            found.extend(within.map(|((_, name), &inode)| (path.join(name), inode)));
        }
        found
    }

    /// What a running program reads from a file. A folder has no contents.
    pub fn contents(&self, inode: Inode) -> Option<Arc<Vec<u8>>> {
        let file = &self.files[inode];
        let mut contents = file.base.clone();
        file.changes.iter().for_each(|change| change.make(Arc::make_mut(&mut contents)));
        (!file.is_folder).then_some(contents)
    }

    /// Writes what a running program sees into a real folder, which must be empty.
    pub fn write_to(&self, root: &Path) {
        let mut written = HashMap::new();
        for (path, inode) in self.paths() {
            let path = root.join(path);
            match (written.insert(inode, path.clone()), self.contents(inode)) {
                (_, None) => fs::create_dir_all(path).unwrap(),
                (None, Some(contents)) => fs::write(path, &*contents).unwrap(),
                (Some(same), Some(_)) => fs::hard_link(same, path).unwrap(),
            }
        }
    }
}

fn directory<'a>(changes: impl Iterator<Item = &'a NameChange>) -> BTreeMap<Name, Inode> {
    let mut names = BTreeMap::new();
    for (name, inode) in changes.flat_map(|change| &change.links) {
        match inode {
            Some(inode) => names.insert(name.clone(), *inode),
            None => names.remove(name),
        };
    }
    names
}

impl File {
    fn sync(&mut self, covers: &Range<u64>, has_failed: bool) {
        self.was_synced |= !has_failed;
        for change in &mut self.changes {
            if change.progress == Progress::Unsynced && covers.contains(&change.time) {
                change.progress = match (has_failed, change.is_direct) {
                    (false, _) => Progress::Saved,
                    (true, true) => Progress::Unsynced,
                    (true, false) => Progress::Abandoned,
                };
            }
        }
        let saved = self.changes.iter().take_while(|change| change.progress == Progress::Saved).count();
        self.changes.drain(..saved).for_each(|change| change.make(Arc::make_mut(&mut self.base)));
    }

    fn after_power_cut(&self, random: Option<&mut Rng>) -> Arc<Vec<u8>> {
        if self.changes.is_empty() {
            return self.base.clone();
        }
        let mut contents = Vec::clone(&self.base);
        let Some(random) = random else {
            let saved = self.changes.iter().filter(|change| change.progress == Progress::Saved);
            saved.for_each(|change| change.make(&mut contents));
            return contents.into();
        };
        let unsaved = self.changes.iter().filter(|change| change.progress != Progress::Saved);
        let sectors = unsaved.map(|change| change.sectors().len()).sum::<usize>();
        // A frame's header and its end are where a tear is most likely to be misjudged.
        let place = [0, sectors.saturating_sub(1), random.usize(..=sectors), random.usize(..=sectors)];
        let place = place[random.usize(..place.len())];
        let fates = [
            Fate::Lost,
            Fate::Kept,
            Fate::KeptUpTo(place),
            Fate::KeptFrom(place + 1),
            Fate::KeptExcept(place),
            Fate::SomeWrites,
            Fate::SomeSectors,
        ];
        let fate = fates[random.usize(..fates.len())];
        let (leaves_garbage, keeps_length, mut number) = (random.u8(..4) == 0, random.bool(), 0);
        for change in &self.changes {
            if change.progress == Progress::Saved {
                change.make(&mut contents);
                continue;
            }
            let is_write_kept = random.bool();
            for sector in change.sectors() {
                let is_kept = match fate {
                    Fate::Lost => false,
                    Fate::Kept => true,
                    Fate::KeptUpTo(end) => number < end,
                    Fate::KeptFrom(start) => number >= start,
                    Fate::KeptExcept(lost) => number != lost,
                    Fate::SomeWrites => is_write_kept,
                    Fate::SomeSectors => random.bool(),
                };
                number += 1;
                match &change.bytes {
                    None if is_kept => change.make(&mut contents),
                    None => {}
                    Some(bytes) if is_kept => {
                        let written = &bytes[sector.start - change.offset..sector.end - change.offset];
                        extended(&mut contents, sector).copy_from_slice(written);
                    }
                    Some(_) if leaves_garbage => random.fill(extended(&mut contents, sector)),
                    Some(_) if keeps_length => drop(extended(&mut contents, sector)),
                    Some(_) => {}
                }
            }
        }
        contents.into()
    }
}

impl DataChange {
    fn make(&self, contents: &mut Vec<u8>) {
        match &self.bytes {
            Some(bytes) => extended(contents, self.offset..self.offset + bytes.len()).copy_from_slice(bytes),
            None => contents.resize(self.offset, 0),
        }
    }

    /// The parts that are kept or lost as a whole. A change of length has one.
    fn sectors(&self) -> Vec<Range<usize>> {
        let (start, end) = (self.offset, self.offset + self.bytes.as_ref().map_or(1, Bytes::len));
        let sectors = start / SECTOR..end.div_ceil(SECTOR);
        sectors.map(|sector| start.max(sector * SECTOR)..end.min((sector + 1) * SECTOR)).collect()
    }
}

fn extended(contents: &mut Vec<u8>, range: Range<usize>) -> &mut [u8] {
    contents.resize(contents.len().max(range.end), 0);
    &mut contents[range]
}

#[test]
fn the_model_keeps_what_was_synced_and_tears_the_rest() {
    let (mut disk, file) = (Disk::new(), ROOT + 1);
    let write =
        |offset, byte| Effect::Write { file, offset, bytes: vec![byte; 1024].into(), is_direct: false };
    let sync = |inode, has_failed| Effect::Sync { inode, covers: 0..u64::MAX, has_failed };
    disk.apply(&Effect::Create { name: (ROOT, "log".into()), is_folder: false });
    disk.apply(&write(0, 1));
    disk.apply(&sync(file, false));
    assert_eq!(disk.after_power_cut(None).paths().len(), 1, "its folder has not been synced");

    for effect in [sync(ROOT, false), write(1024, 2), sync(file, true), sync(file, false)] {
        disk.apply(&effect);
    }
    let (mut random, mut tails) = (Rng::with_seed(1), BTreeSet::new());
    for _ in 0..200 {
        let contents = disk.after_power_cut(Some(&mut random)).contents(file).unwrap();
        assert_eq!(contents[..1024], [1; 1024]);
        tails.insert([1024, 1536].map(|sector| contents.get(sector).copied()));
    }
    let expected = [[None, None], [Some(2), None], [Some(0), Some(2)], [Some(2), Some(0)], [Some(2); 2]];
    assert!(expected.iter().all(|tail| tails.contains(tail)), "{tails:?}");
}
