//! Where an export goes. A file is written as `FILE.partial`, with a bookmark in `FILE.resume`, and renamed at the end.

use std::fs::{self, File};
use std::io::{self, ErrorKind, IsTerminal, Write};
use std::os::fd::AsFd;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use quorate_entity::scan::ScanGroupsRequest;
use serde::{Deserialize, Serialize};

use super::{Chunk, Messages};
use crate::data::progress::{Progress, count};
use crate::data::tree::MAX_HELD_BYTES;
use crate::output::remark;

const PARTIAL: &str = "partial";
const BOOKMARK: &str = "resume";
const SAVE_EVERY: Duration = Duration::from_secs(2);

pub struct Destination {
    file: File,
    /// The name that the file gets at the end. A stream has none.
    path: Option<PathBuf>,
    written: Bookmark,
    /// When the bookmark was last saved or loaded.
    saved: Option<Instant>,
    is_resumed: bool,
    can_resume: bool,
}

/// What an export goes without. One that goes on with another may give up more, but cannot make up for what that has.
#[derive(Clone, Copy, Default)]
pub struct Flags {
    pub no_wait: bool,
    pub group_by_group: bool,
}

/// The first `bytes` of the partial file have all the groups of the scan before `next`.
#[derive(Default, Serialize, Deserialize)]
struct Bookmark {
    scan: ScanGroupsRequest,
    /// The time at which they were read, unless it is 0.
    #[serde(default)]
    time: u64,
    /// Those that were on their way at that time, once they are known. The file lacks the entities that they write, which come last.
    #[serde(default)]
    messages: Option<Messages>,
    /// The flags with which some of it was written.
    #[serde(default)]
    no_wait: bool,
    #[serde(default)]
    group_by_group: bool,
    next: Option<u128>,
    bytes: u64,
    entities: u64,
}

impl Destination {
    pub fn open(
        output: Option<&Path>,
        scan: &ScanGroupsRequest,
        flags: Flags,
        resume: bool,
    ) -> Result<Destination> {
        let Flags { no_wait, group_by_group } = flags;
        let written = Bookmark { scan: scan.clone(), no_wait, group_by_group, ..Bookmark::default() };
        let Some(path) = output.filter(|&path| path != "-" && path != "/dev/stdout") else {
            let file = io::stdout().as_fd().try_clone_to_owned()?.into();
            return Ok(Destination {
                file,
                path: None,
                written,
                saved: None,
                is_resumed: false,
                can_resume: true,
            });
        };
        Destination::open_file(path, written, resume)
            .with_context(|| format!("cannot write {}", path.display()))
    }

    fn open_file(path: &Path, new: Bookmark, resume: bool) -> Result<Destination> {
        let replaced = path.metadata().ok();
        if replaced.as_ref().is_some_and(|it| !it.is_file()) {
            return Ok(Destination {
                file: File::create(path)?,
                path: None,
                written: new,
                saved: None,
                is_resumed: false,
                can_resume: true,
            });
        }
        let path = path.canonicalize().unwrap_or_else(|_| path.into());
        let file = File::options().append(true).create(true).open(path.with_added_extension(PARTIAL))?;
        ensure!(
            !matches!(file.try_lock(), Err(fs::TryLockError::WouldBlock)),
            "another export is writing it"
        );
        replaced.map_or(Ok(()), |it| file.set_permissions(it.permissions()))?;
        let bookmark = path.with_added_extension(BOOKMARK);
        let (written, saved) = if resume && bookmark.exists() {
            let old = serde_json::from_slice::<Bookmark>(&fs::read(&bookmark)?).ok();
            let length = file.metadata()?.len();
            let old = old.filter(|old| old.scan == new.scan && old.bytes <= length).context(
                "the interrupted export had other flags, or its files have changed. Leave out --resume to begin again",
            )?;
            for (flag, was, is) in [
                ("--no-wait", old.no_wait, new.no_wait),
                ("--group-by-group", old.group_by_group, new.group_by_group),
            ] {
                ensure!(
                    is || !was,
                    "the interrupted export had {flag}. Repeat that, or leave out --resume to begin again"
                );
            }
            remark!("Going on after {}, which are as they were then.", count(old.entities));
            let (no_wait, group_by_group) = (new.no_wait, new.group_by_group);
            (Bookmark { no_wait, group_by_group, ..old }, Some(Instant::now()))
        } else {
            remove(&bookmark)?;
            (new, None)
        };
        file.set_len(written.bytes)?;
        Ok(Destination {
            file,
            path: Some(path),
            written,
            saved,
            is_resumed: saved.is_some(),
            can_resume: true,
        })
    }

    /// The time of the export that this one goes on with, or else the one that `find` gives.
    pub fn time(&mut self, find: impl FnOnce() -> Result<u64>) -> Result<u64> {
        if self.saved.is_none() {
            self.written.time = find()?;
        }
        Ok(self.written.time)
    }

    /// The groups that follow are read in later states, to which the messages of that time no longer apply.
    pub fn give_up_time(&mut self) {
        let Bookmark { scan, messages, next, .. } = &mut self.written;
        messages.iter_mut().for_each(|it| it.keep_before(&scan.project_id, next.unwrap_or(0)));
    }

    /// Whether the messages of its time have yet to be found.
    pub fn lacks_messages(&self) -> bool {
        self.written.messages.is_none()
    }

    pub fn keep_messages(&mut self, messages: Messages) {
        self.written.messages = Some(messages);
    }

    pub fn messages(&self) -> Messages {
        self.written.messages.clone().unwrap_or_default()
    }

    /// Takes back all that has been written, so that a later time can be taken. It refuses if that has left this process, is an
    /// earlier run's, or is so much that the user may rather go on without a time.
    pub fn begin_again(&mut self) -> Result<bool> {
        let most = if self.path.is_some() { MAX_HELD_BYTES as u64 } else { 0 };
        if self.is_resumed || self.written.bytes > most {
            return Ok(false);
        }
        if let Some(path) = &self.path {
            remove(&path.with_added_extension(BOOKMARK))?;
            self.file.set_len(0)?;
        }
        let Bookmark { scan, no_wait, group_by_group, .. } = std::mem::take(&mut self.written);
        (self.written, self.saved) =
            (Bookmark { scan, no_wait, group_by_group, ..Bookmark::default() }, None);
        Ok(true)
    }

    /// What follows may lack messages or a group, so no later run may take it for a part of a whole export. An earlier run's bookmark stays.
    pub fn forbid_resuming(&mut self) {
        self.can_resume = false;
    }

    pub fn resumes_at(&self) -> Option<u128> {
        self.written.next
    }

    pub fn entities(&self) -> u64 {
        self.written.entities
    }

    pub fn write(&mut self, chunk: &Chunk, progress: &mut Progress, share: Option<f64>) -> Result<()> {
        self.file.write_all(&chunk.lines)?;
        self.written.bytes += chunk.lines.len() as u64;
        self.written.entities += chunk.entities;
        self.written.next = chunk.next;
        if !self.file.is_terminal() {
            progress.show("exported", self.written.entities, share);
        }
        let is_due = chunk.next.is_some() && self.saved.is_none_or(|saved| saved.elapsed() >= SAVE_EVERY);
        if let Some(path) = self.path.as_ref().filter(|_| is_due && self.can_resume) {
            self.file.sync_data()?;
            let mut bookmark = tempfile::NamedTempFile::new_in(folder_of(path))?;
            bookmark.write_all(&serde_json::to_vec(&self.written)?)?;
            bookmark.persist(path.with_added_extension(BOOKMARK))?;
            self.saved = Some(Instant::now());
        }
        Ok(())
    }

    /// Gives a file its name, durably.
    pub fn finish(&self) -> Result<()> {
        let Some(path) = &self.path else { return Ok(crate::output::sync_if_file(&self.file)?) };
        self.file.sync_all()?;
        remove(&path.with_added_extension(BOOKMARK))?;
        fs::rename(path.with_added_extension(PARTIAL), path)?;
        Ok(File::open(folder_of(path))?.sync_all()?)
    }

    /// Deletes a partial file that is of no use, and says what is left.
    pub fn abandon(self) -> String {
        match self.path {
            None => "the export is incomplete".into(),
            Some(path) if !self.can_resume && self.written.entities > 0 => {
                format!(
                    "the export is incomplete, and {} has what could be read",
                    path.with_added_extension(PARTIAL).display()
                )
            }
            Some(_) if self.saved.is_some() && self.can_resume => {
                "the export is incomplete, and --resume goes on with it".into()
            }
            Some(path) => {
                _ = remove(&path.with_added_extension(PARTIAL));
                format!("{} was not written", path.display())
            }
        }
    }
}

fn folder_of(path: &Path) -> PathBuf {
    path.with_file_name(".")
}

fn remove(path: &Path) -> io::Result<()> {
    fs::remove_file(path)
        .or_else(|error| if error.kind() == ErrorKind::NotFound { Ok(()) } else { Err(error) })
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Bug 5341.
    #[test]
    fn an_export_that_went_without_something_is_not_resumed_as_a_whole_one() {
        let (folder, whole) = (tempfile::tempdir().unwrap(), Flags::default());
        for lesser in [Flags { no_wait: true, ..whole }, Flags { group_by_group: true, ..whole }] {
            let run = |flags, resume| {
                let mut destination =
                    Destination::open(Some(&folder.path().join("all")), &Default::default(), flags, resume)?;
                destination.saved = None;
                destination.write(&Chunk { next: Some(1), ..Chunk::default() }, &mut Progress::new(), None)
            };
            run(whole, false).and_then(|()| run(lesser, true)).and_then(|()| run(lesser, true)).unwrap();
            assert!(format!("{:#}", run(whole, true).unwrap_err()).contains("Repeat that"));
        }
    }

    /// Bug 4971.
    #[test]
    fn a_run_that_may_lack_messages_leaves_the_bookmark_where_it_was() {
        let folder = tempfile::tempdir().unwrap();
        let open = || {
            Destination::open(Some(&folder.path().join("all")), &Default::default(), Flags::default(), true)
                .unwrap()
        };
        let write_until = |mut destination: Destination, next| {
            let chunk = Chunk { lines: b"{}\n".into(), entities: 1, next: Some(next), ..Chunk::default() };
            destination.saved = None;
            destination.write(&chunk, &mut Progress::new(), None).unwrap();
            destination.abandon();
        };
        write_until(open(), 1);
        let mut doubtful = open();
        doubtful.forbid_resuming();
        write_until(doubtful, 2);
        let last = open();
        assert_eq!((last.resumes_at(), last.file.metadata().unwrap().len()), (Some(1), 3));
    }
}
