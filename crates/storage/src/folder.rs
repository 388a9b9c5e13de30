//! The data folder, and what becomes of a damaged store in it.

use std::fs::{self, File, TryLockError};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use rocksdb::DB;
use rustix::fs::{Advice, fadvise};
use rustix::io::Errno;

use crate::engine::layout;
use crate::vote_log::segments;
use crate::{Error, Result};

const STATE: &str = "state";
/// Damaged stores are kept as `damaged`, `damaged.2` and so on.
const KEPT: &str = "damaged";
/// Holds stores that are being built or deleted. Nothing in it matters after a crash.
const SCRATCH: &str = "scratch";
/// Damage that one read ran into may go unseen by the next start, so it is written down.
pub(crate) const VERDICT: &str = "DAMAGED";
/// Says whose the store is, to somebody who must not open it.
const LABEL: &str = "LABEL";
/// Marks a kept store that only an operator may delete.
const PRESERVED: &str = "PRESERVED";
/// How long a disk is given to get over a failed read, before the read is tried again.
const SECOND_CHANCE: Duration = Duration::from_millis(200);
/// A sector is bad if this many reads of it fail in a row. A drive that takes seconds for each is asked less often.
const ATTEMPTS: u32 = 128;
const LONGEST_INSISTENCE: Duration = Duration::from_secs(2);
/// After so many of them, the rest of the disk must answer again.
const ATTEMPTS_PER_PROBE: u32 = 16;
const SECTOR: usize = 4 << 10;
/// The search for a bad sector reads this much at a time, until that fails.
const SEARCHED_AT_ONCE: usize = 1 << 20;
/// If this many tables cannot be read at all, the fault is not in the tables.
const TABLES_PROBED: usize = 8;
/// A process that has been killed may hold its lock for a moment longer.
const LONGEST_EXIT: Duration = Duration::from_secs(1);
/// Freeing many files at once would hold up the syncs of votes. See `maintenance/deleter.rs`.
const PAUSE_BETWEEN_FILES: Duration = Duration::from_millis(20);
/// How Linux reports bytes that a disk or a file system cannot give back.
const UNREADABLE: [Errno; 5] = [Errno::IO, Errno::BADMSG, Errno::UCLEAN, Errno::NODATA, Errno::ILSEQ];

/// The data folder of a store that is only in memory. Nothing can be made or found under this path.
pub const NOWHERE: &str = "/dev/null/memory";

#[derive(Clone, Debug)]
pub(crate) struct Folder(pub PathBuf);

impl Folder {
    pub fn state(&self) -> PathBuf {
        self.0.join(STATE)
    }

    pub fn is_nowhere(&self) -> bool {
        self.0 == Path::new(NOWHERE)
    }

    /// Creates the folder if need be, and keeps other processes out until the result is dropped. It refuses a folder
    /// whose `state` is somebody else's, which would otherwise be set aside as damaged, and deleted in the end.
    pub fn lock(&self) -> Result<File> {
        check_user(&self.0)?;
        if self.has_store()? {
            check_store(&self.state())?;
        }
        fs::create_dir_all(&self.0)?;
        let folder = File::open(&self.0)?;
        let began = Instant::now();
        loop {
            match folder.try_lock() {
                Ok(()) => return Ok(folder),
                Err(TryLockError::Error(error)) => return Err(error.into()),
                Err(TryLockError::WouldBlock) if began.elapsed() < LONGEST_EXIT => {
                    std::thread::sleep(LONGEST_EXIT / 100)
                }
                Err(TryLockError::WouldBlock) => {
                    let why = format!("another process is using {}; stop that one first", self.0.display());
                    return Err(Error::Incompatible(why));
                }
            }
        }
    }

    /// Whether there is a store. One is never seen half made, so any file at all means that there is.
    pub fn has_store(&self) -> Result<bool> {
        Ok(!names_in(&self.state())?.is_empty())
    }

    /// A data folder inside this one, in which to build a store.
    pub fn scratch(&self, name: &str) -> Result<Folder> {
        let folder = Folder(self.0.join(SCRATCH).join(name));
        fs::create_dir_all(folder.state())?;
        Ok(folder)
    }

    /// Deletes what [`Folder::scratch`] has made. Anything else there is somebody else's.
    pub fn clear_scratch(&self) -> Result<()> {
        let scratch = self.0.join(SCRATCH);
        for name in names_in(&scratch)? {
            let is_named = ["new", "old-", "deleted"].contains(&name.trim_end_matches(char::is_numeric));
            let folder = scratch.join(name);
            if is_named && [STATE, KEPT].iter().any(|it| folder.join(it).symlink_metadata().is_ok()) {
                fs::remove_dir_all(folder)?;
            }
        }
        // This fails unless it is empty.
        _ = fs::remove_dir(scratch);
        Ok(())
    }

    /// Moves a finished store, which must be closed, into this folder, which must have none.
    pub fn adopt(&self, built: &Folder) -> Result<()> {
        fs::rename(built.state(), self.state())?;
        self.sync_with_ancestors()?;
        self.clear_scratch()
    }

    /// Makes the names in this folder durable, and the names that lead to it. Any of those may be new, and the
    /// start that created them may have ended before it synced them.
    pub fn sync_with_ancestors(&self) -> io::Result<()> {
        let folder = self.0.canonicalize()?;
        sync_folder(&folder)?;
        let device = |path: &Path| path.metadata().map(|about| about.dev()).ok();
        for ancestor in folder.ancestors().skip(1).take_while(|path| device(path) == device(&folder)) {
            match sync_folder(ancestor) {
                // A node has not created a folder that it may not read or write.
                Err(error)
                    if matches!(
                        error.kind(),
                        ErrorKind::PermissionDenied | ErrorKind::ReadOnlyFilesystem
                    ) =>
                {
                    break;
                }
                synced => synced?,
            }
        }
        Ok(())
    }

    /// Refuses a store that is known to be damaged.
    pub fn check_verdict(&self) -> Result<()> {
        let verdict = self.state().join(VERDICT);
        if verdict.exists() {
            return Err(Error::Damaged(fs::read_to_string(verdict).unwrap_or_default()));
        }
        Ok(())
    }

    pub fn condemn(&self, why: &str) {
        if let Err(error) = fs::write(self.state().join(VERDICT), why) {
            tracing::warn!(%error, "could not mark the store as damaged");
        }
    }

    /// Turns a failure of the disk into damage, if it names one of the store's files and that file has
    /// a bad sector. Restarting would not help then.
    pub fn diagnose(&self, error: Error) -> Error {
        let Error::Io(why) = &error else { return error };
        let files = fs::read_dir(self.state()).into_iter().flatten().flatten();
        // RocksDB puts a colon after a path, unless it cannot even tell whether the file exists.
        let named = files.filter(|file| {
            [':', '\''].iter().any(|end| why.contains(&format!("/{}{end}", file.file_name().display())))
        });
        for file in named.filter(|_| !error.is_full_disk()) {
            std::thread::sleep(SECOND_CHANCE);
            if self.lasting_read_error(&file.path()).is_some_and(|again| is_unreadable(&again)) {
                return Error::Damaged(format!("a file could not be read, twice: {why}"));
            }
        }
        error
    }

    /// The error of a block of this file, or of its inode, that fails at every attempt, while the disk answers before and after them.
    ///
    /// An outage may begin or end at any time. And a disk that fails only a share of its reads answers, but nearly always
    /// fails some read of a whole file. So only one place that keeps failing is a bad sector.
    pub fn lasting_read_error(&self, path: &Path) -> Option<io::Error> {
        let file = match self.insist(|| File::open(path))? {
            Ok(file) => file,
            Err(error) => return is_unreadable(&error).then_some(error),
        };
        let _ = fadvise(&file, 0, None, Advice::DontNeed);
        let (mut at, mut suspect_until, mut buffer) = (0, 0, vec![0; SEARCHED_AT_ONCE]);
        loop {
            let read = match at < suspect_until {
                true => self.insist(|| file.read_at(&mut buffer[..SECTOR], at))?,
                false => file.read_at(&mut buffer, at),
            };
            match read {
                Ok(0) => return None,
                Ok(read) => at += read as u64,
                Err(error) if at < suspect_until => return Some(error),
                Err(_) => suspect_until = at + SEARCHED_AT_ONCE as u64,
            }
        }
    }

    /// Repeats a read until it succeeds, or has failed too often for chance. Returns `None` if the disk stops answering.
    fn insist<T>(&self, mut read: impl FnMut() -> io::Result<T>) -> Option<io::Result<T>> {
        let (began, mut result) = (Instant::now(), read());
        for attempt in 0..ATTEMPTS {
            if result.is_ok() {
                break;
            }
            // A few slow failures may be chance, unless the disk makes no others.
            if attempt > 1 && began.elapsed() > LONGEST_INSISTENCE {
                return self.answers_in_a_row(ATTEMPTS).then_some(result);
            }
            if attempt % ATTEMPTS_PER_PROBE == 0 && !self.is_disk_answering() {
                return None;
            }
            result = read();
        }
        (result.is_ok() || self.is_disk_answering()).then_some(result)
    }

    /// Whether any table can be read from the disk itself. If none can, the disk is away and may come back, which
    /// says nothing about any one block.
    pub fn is_disk_answering(&self) -> bool {
        self.answers_in_a_row(1)
    }

    fn answers_in_a_row(&self, reads: u32) -> bool {
        let files = fs::read_dir(self.state()).into_iter().flatten().flatten().map(|file| file.path());
        let tables = files.filter(|path| path.extension().is_some_and(|it| it == "sst"));
        // An old table is the least likely to have pages that the kernel must keep.
        let mut tables = Vec::from_iter(tables);
        tables.sort_unstable();
        tables.into_iter().take(TABLES_PROBED).flat_map(File::open).any(|table| {
            (0..reads).all(|_| {
                let _ = fadvise(&table, 0, None, Advice::DontNeed);
                table.read_exact_at(&mut [0], 0).is_ok()
            })
        })
    }

    /// Files come and go meanwhile, so one that cannot be measured is left out.
    pub fn bytes(&self) -> u64 {
        bytes_in(&self.state())
    }

    /// [`set_aside`], for a caller that holds the lock.
    pub fn set_aside(&self) -> Result<PathBuf> {
        let target = match kept_by_number(&self.0).last() {
            None => self.0.join(KEPT),
            Some((last, _)) => self.0.join(format!("{KEPT}.{}", last + 1)),
        };
        fs::rename(self.state(), &target)?;
        sync_folder(&self.0)?;
        Ok(target)
    }
}

fn is_unreadable(error: &io::Error) -> bool {
    Errno::from_io_error(error).is_some_and(|it| UNREADABLE.contains(&it))
}

/// Makes the creation, renaming and deletion of a folder's files durable.
pub(crate) fn sync_folder(folder: &Path) -> io::Result<()> {
    File::open(folder)?.sync_all()
}

fn bytes_in(folder: &Path) -> u64 {
    let files = fs::read_dir(folder).into_iter().flatten().flatten();
    // A segment of the vote log may be sparse.
    files.flat_map(|file| file.metadata()).map(|file| file.len().min(file.blocks() * 512)).sum()
}

/// A folder that is missing has none.
fn names_in(folder: &Path) -> io::Result<Vec<String>> {
    match fs::read_dir(folder) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(Vec::new()),
        files => files?.map(|file| Ok(file?.file_name().to_string_lossy().into_owned())).collect(),
    }
}

/// Fails unless the folder has a file that only a store has, however damaged that is. It changes nothing.
pub fn check_store(store: &Path) -> Result<()> {
    let is_ours = |name: &String| [LABEL, VERDICT].contains(&name.as_str()) || segments::is_segment(name);
    let has_our_tables = || {
        let tables = DB::open_for_read_only(&Default::default(), store, false);
        tables.and_then(|it| it.get(layout::FORMAT)).is_ok_and(|format| format.is_some())
    };
    let names = names_in(store)?;
    // The library would create a folder that is missing.
    if names.iter().any(is_ours) || (names.iter().any(|it| it == "CURRENT") && has_our_tables()) {
        return Ok(());
    }
    Err(Error::Incompatible(format!(
        "{} is no store of Quorate, so check the name of the folder",
        store.display()
    )))
}

/// Moves a damaged store, which must be closed, out of the way, so that the folder opens as an empty
/// one. It never takes the place of one that was set aside before. Returns where it went.
pub fn set_aside(dir: &Path) -> Result<PathBuf> {
    let folder = Folder(dir.to_owned());
    let _lock = folder.lock()?;
    folder.set_aside()
}

/// The folder in a data folder that holds the store which is in use.
pub fn store_folder(dir: &Path) -> PathBuf {
    dir.join(STATE)
}

/// The user and the group that own the folder's data, if this process is root and they are not. The node's own user could
/// not use the files that root would make there.
pub fn unprivileged_owner(dir: &Path) -> Option<(u32, u32)> {
    let about = [dir.join(STATE), dir.join(KEPT), dir.into()].iter().find_map(|it| it.metadata().ok())?;
    (rustix::process::geteuid().is_root() && about.uid() != 0).then(|| (about.uid(), about.gid()))
}

/// Refuses a folder that has an [`unprivileged_owner`].
pub fn check_user(dir: &Path) -> Result<()> {
    let Some((user, _)) = unprivileged_owner(dir) else { return Ok(()) };
    Err(Error::Incompatible(format!(
        "{} belongs to user {user}, who could not use the files that root would make there. Nothing was changed. \
         Run this as that user (sudo -u '#{user}'), or give the folder to root with chown -R",
        dir.display()
    )))
}

/// What [`write_label`] has put on the folder's store, unless that is missing or damaged. It changes no file.
pub fn read_label(dir: &Path) -> Option<Vec<u8>> {
    let both = fs::read(dir.join(STATE).join(LABEL)).ok()?;
    let (label, copy) = both.split_at(both.len() / 2);
    (label == copy && label.ends_with(b"\n")).then(|| label[..label.len() - 1].to_vec())
}

/// Labels the folder's store, which the caller must have open. The text is written twice, so that damage shows. It is
/// not synced, so it must only repeat what the store itself holds.
pub fn write_label(dir: &Path, label: &[u8]) -> Result<()> {
    if read_label(dir).as_deref() != Some(label) {
        fs::write(dir.join(STATE).join(LABEL), [label, b"\n"].concat().repeat(2))?;
    }
    Ok(())
}

/// A store that was set aside, and has not been deleted yet.
#[derive(Clone, Debug)]
pub struct KeptStore {
    /// The folder that holds its files.
    pub path: PathBuf,
    /// What those files take.
    pub bytes: u64,
}

/// The stores that have been set aside in a data folder, oldest first. It looks at each file, so it may block.
pub fn kept_stores(dir: &Path) -> Vec<KeptStore> {
    let stores = kept_by_number(dir)
        .into_iter()
        .filter(|(_, path)| !matches!(check_store(path), Err(Error::Incompatible(_))) && !path.is_file());
    stores.map(|(_, path)| KeptStore { bytes: bytes_in(&path), path }).collect()
}

fn kept_by_number(dir: &Path) -> Vec<(u64, PathBuf)> {
    let number = |name: &str| match name.strip_prefix(KEPT)? {
        "" => Some(1),
        suffix => suffix.strip_prefix('.')?.parse::<u32>().ok().map(u64::from),
    };
    let files = fs::read_dir(dir).into_iter().flatten().flatten();
    let mut kept: Vec<_> =
        files.filter_map(|file| Some((number(file.file_name().to_str()?)?, file.path()))).collect();
    kept.sort();
    kept
}

/// Frees about so many bytes for a store that cannot run for want of room, by deleting its old log, which no restart needs. It goes on
/// with [`trim_kept_logs`] if that is too little.
pub fn trim_old_logs(dir: &Path, bytes: u64) -> Result<()> {
    let own =
        if Folder(dir.into()).has_store()? { segments::delete_old(&dir.join(STATE), bytes)? } else { 0 };
    trim_kept_logs(dir, bytes.saturating_sub(own))
}

/// Frees about so many bytes by deleting the old logs of the stores that are set aside, and not preserved. Their tables stay, and so
/// does all that they have logged since their last checkpoints.
pub fn trim_kept_logs(dir: &Path, mut bytes: u64) -> Result<()> {
    for KeptStore { path, .. } in kept_stores(dir) {
        if !path.join(PRESERVED).exists() && !path.is_symlink() {
            bytes = bytes.saturating_sub(segments::delete_old(&path, bytes)?);
        }
    }
    Ok(())
}

/// Exempts the stores that are set aside now from [`delete_kept_stores`], and leaves the reason in each.
pub fn preserve_kept_stores(dir: &Path, why: &str) -> Result<()> {
    for KeptStore { path: kept, .. } in kept_stores(dir) {
        fs::write(kept.join(PRESERVED), why)?;
        sync_folder(&kept)?;
    }
    Ok(())
}

/// Deletes every store that has been set aside and is not preserved, slowly. The caller must have the
/// folder's store open, and must know that none of them can hold the last copy of anything.
pub fn delete_kept_stores(dir: &Path) -> Result<()> {
    let folder = Folder(dir.to_owned());
    for kept in kept_stores(dir).into_iter().map(|it| it.path).filter(|kept| !kept.join(PRESERVED).exists()) {
        // Renamed first, so that a crash leaves no half of a store that looks as if it could be restored.
        let doomed = folder.scratch("deleted")?.0.join(KEPT);
        fs::rename(kept, &doomed)?;
        // If it was a link to a store elsewhere, only the link is ours to delete.
        for file in fs::read_dir(&doomed).into_iter().flatten().flatten().filter(|_| !doomed.is_symlink()) {
            let _ = fs::remove_file(file.path());
            std::thread::sleep(PAUSE_BETWEEN_FILES);
        }
        folder.clear_scratch()?;
    }
    Ok(())
}
