//! Recognises the system calls of x86-64 Linux that change files, and works out what each has done.
//!
//! It keeps no table of descriptors: `/proc` says what each one is. The tracer lets only one such call
//! run at a time, so the bytes of a write can be read back from its file afterwards.

use std::collections::HashMap;
use std::fs;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};

use bytes::Bytes;
use nix::libc;
use nix::unistd::Pid;

use crate::child::NOTES;
use crate::disk::{Disk, Effect, Inode, Name};

/// A call that a thread is about to make.
pub struct Call {
    /// The call, with its variants taken together.
    pub verb: &'static str,
    /// The file that it is about, from the traced folder on.
    pub path: PathBuf,
    /// Whether it fails on a disk that has no room.
    pub needs_room: bool,
    pub action: Action,
}

/// What a [`Call`] asks for. Its paths are absolute, and may lead through `/proc`.
pub enum Action {
    Create {
        path: PathBuf,
        is_folder: bool,
    },
    Relink(Vec<(Name, Option<Inode>)>),
    /// Writes at `offset`, or else at the descriptor's position. `is_synced` stands for `O_DSYNC`.
    Write {
        file: Descriptor,
        offset: Option<usize>,
        is_direct: bool,
        is_synced: bool,
    },
    /// May change the file's length, and set a range of it to zeros.
    Resize {
        path: PathBuf,
        before: usize,
        zeroed: Option<(usize, usize)>,
    },
    Sync(Inode),
}

/// An open file of the traced process.
pub struct Descriptor(Pid, u64);

impl Descriptor {
    fn path(&self) -> PathBuf {
        format!("/proc/{}/fd/{}", self.0, self.1).into()
    }

    /// Its position and its flags.
    fn status(&self) -> (usize, i32) {
        let text = fs::read_to_string(format!("/proc/{}/fdinfo/{}", self.0, self.1)).unwrap();
        let field = |name| text.lines().find_map(|line| line.strip_prefix(name)).unwrap().trim();
        (field("pos:").parse().unwrap(), i32::from_str_radix(field("flags:"), 8).unwrap())
    }

    /// Where the write that has just ended began, and its bytes.
    pub fn written(&self, offset: Option<usize>, length: usize) -> (usize, Bytes) {
        let offset = offset.unwrap_or_else(|| self.status().0 - length);
        let mut bytes = vec![0; length];
        fs::File::open(self.path()).unwrap().read_exact_at(&mut bytes, offset as u64).unwrap();
        (offset, bytes.into())
    }
}

/// The real folder that stands for a [`Disk`].
pub struct TracedFolder {
    root: PathBuf,
    inodes: HashMap<u64, Inode>,
}

impl TracedFolder {
    /// Fills `root` with what the disk holds.
    pub fn new(root: &Path, disk: &Disk) -> TracedFolder {
        disk.write_to(root);
        let number = |(path, inode)| (root.join(path).metadata().unwrap().ino(), inode);
        TracedFolder { root: root.to_owned(), inodes: disk.paths().into_iter().map(number).collect() }
    }

    fn inode(&self, path: &Path) -> Option<Inode> {
        self.inodes.get(&path.metadata().ok()?.ino()).copied()
    }

    fn name(&self, path: &Path) -> Option<Name> {
        Some((self.inode(path.parent()?)?, path.file_name()?.to_str()?.to_owned()))
    }

    /// The call with this number and these arguments, if it may change something in the folder.
    pub fn decode(&self, thread: Pid, number: i64, arguments: [u64; 6]) -> Option<Call> {
        let [a, b, c, d, e, f] = arguments;
        let at = |folder: u64, text: u64| resolve(thread, folder, text);
        let named = |text: u64| resolve(thread, libc::AT_FDCWD as u64, text);
        let open = |number| Descriptor(thread, number);
        let position = |offset: u64| usize::try_from(offset as i64).ok();
        match number {
            libc::SYS_open => self.open(|| named(a), b as i32),
            libc::SYS_openat => self.open(|| at(a, b), c as i32),
            libc::SYS_mkdir => self.create(named(a)?, true),
            libc::SYS_mkdirat => self.create(at(a, b)?, true),
            libc::SYS_unlink | libc::SYS_rmdir => self.relink("delete", None, named(a)?),
            libc::SYS_unlinkat => self.relink("delete", None, at(a, b)?),
            libc::SYS_rename => self.relink("rename", named(a), named(b)?),
            libc::SYS_renameat | libc::SYS_renameat2 => self.relink("rename", at(a, b), at(c, d)?),
            libc::SYS_link => self.relink("link", named(a), named(b)?),
            libc::SYS_linkat => self.relink("link", at(a, b), at(c, d)?),
            libc::SYS_write | libc::SYS_writev => self.write(open(a), None, 0),
            libc::SYS_pwrite64 | libc::SYS_pwritev => self.write(open(a), position(d), 0),
            libc::SYS_pwritev2 => self.write(open(a), position(d), f as i32),
            libc::SYS_copy_file_range if d == 0 => self.write(open(c), None, 0),
            libc::SYS_truncate => self.resize("truncate", named(a)?, None),
            libc::SYS_ftruncate => self.resize("truncate", open(a).path(), None),
            libc::SYS_fallocate => {
                let zeroes = b as i32 & (libc::FALLOC_FL_PUNCH_HOLE | libc::FALLOC_FL_ZERO_RANGE) != 0;
                self.resize("allocate", open(a).path(), zeroes.then_some((c as usize, (c + d) as usize)))
            }
            libc::SYS_fsync | libc::SYS_fdatasync => {
                let path = open(a).path();
                self.call("sync", &path, false, Action::Sync(self.inode(&path)?))
            }
            libc::SYS_mmap if c as i32 & libc::PROT_WRITE != 0 && d as i32 & libc::MAP_SHARED != 0 => {
                assert!(self.within(&open(e).path()).is_none(), "writes through mmap cannot be recorded");
                None
            }
            _ => None,
        }
    }

    fn within(&self, path: &Path) -> Option<PathBuf> {
        let real = if path.starts_with("/proc") { fs::read_link(path).ok()? } else { path.to_owned() };
        Some(real.strip_prefix(&self.root).ok()?.to_owned())
    }

    fn call(&self, verb: &'static str, path: &Path, needs_room: bool, action: Action) -> Option<Call> {
        Some(Call { verb, path: self.within(path)?, needs_room, action })
    }

    fn open(&self, path: impl FnOnce() -> Option<PathBuf>, flags: i32) -> Option<Call> {
        let path = (flags & (libc::O_CREAT | libc::O_TRUNC) != 0).then(path)??;
        match path.exists() {
            false => self.create(path, false),
            true if flags & libc::O_TRUNC != 0 => self.resize("truncate", path, None),
            true => None,
        }
    }

    fn create(&self, path: PathBuf, is_folder: bool) -> Option<Call> {
        let call = self.call("create", &path, true, Action::Create { path: path.clone(), is_folder });
        call.filter(|_| !path.exists() && self.name(&path).is_some())
    }

    fn relink(&self, verb: &'static str, source: Option<PathBuf>, target: PathBuf) -> Option<Call> {
        let mut links = Vec::new();
        if verb == "rename" {
            links.push((self.name(source.as_ref()?)?, None));
        }
        self.inode(source.as_ref().unwrap_or(&target))?;
        links.push((self.name(&target)?, source.as_ref().and_then(|source| self.inode(source))));
        self.call(verb, &source.unwrap_or(target), false, Action::Relink(links))
    }

    fn write(&self, file: Descriptor, offset: Option<usize>, call_flags: i32) -> Option<Call> {
        let path = file.path();
        self.within(&path)?;
        let ((position, flags), length) = (file.status(), path.metadata().ok()?.len() as usize);
        let is_direct = flags & libc::O_DIRECT != 0;
        let is_synced = flags & libc::O_DSYNC != 0 || call_flags & (libc::RWF_DSYNC | libc::RWF_SYNC) != 0;
        let offset = if flags & libc::O_APPEND != 0 { Some(length) } else { offset };
        let needs_room = offset.unwrap_or(position) >= length;
        self.call("write", &path, needs_room, Action::Write { file, offset, is_direct, is_synced })
    }

    fn resize(&self, verb: &'static str, path: PathBuf, zeroed: Option<(usize, usize)>) -> Option<Call> {
        let before = path.metadata().ok()?.len() as usize;
        self.call(verb, &path, verb == "allocate", Action::Resize { path: path.clone(), before, zeroed })
    }

    /// What a call has done that returned `result`, but for syncing. Also returns the file that it syncs.
    pub fn effects(&mut self, action: Action, result: usize, disk: &Disk) -> (Vec<Effect>, Option<Inode>) {
        match action {
            Action::Create { path, is_folder } => {
                self.inodes.insert(path.metadata().unwrap().ino(), disk.next_inode());
                (vec![Effect::Create { name: self.name(&path).unwrap(), is_folder }], None)
            }
            Action::Relink(links) => (vec![Effect::Relink(links)], None),
            Action::Write { .. } if result == 0 => (Vec::new(), None),
            Action::Write { file, offset, is_direct, is_synced } => {
                let ((offset, bytes), file) =
                    (file.written(offset, result), self.inode(&file.path()).unwrap());
                (vec![Effect::Write { file, offset, bytes, is_direct }], is_synced.then_some(file))
            }
            Action::Resize { path, before, zeroed } => {
                let (file, length) = (self.inode(&path).unwrap(), path.metadata().unwrap().len() as usize);
                let mut effects =
                    Vec::from_iter((length != before).then_some(Effect::Resize { file, length }));
                if let Some((offset, end)) = zeroed.filter(|&(offset, _)| offset < before) {
                    let bytes = vec![0; end.min(before) - offset].into();
                    effects.push(Effect::Write { file, offset, bytes, is_direct: true });
                }
                (effects, None)
            }
            Action::Sync(inode) => (Vec::new(), Some(inode)),
        }
    }

    /// Fails if the store has changed its files in a way that was not recorded, such as through `io_uring`.
    pub fn assert_matches(&self, disk: &Disk) {
        let paths = disk.paths();
        fs::remove_file(self.root.join(NOTES)).unwrap();
        for (path, inode) in &paths {
            let real = self.root.join(path);
            match disk.contents(*inode) {
                Some(bytes) => {
                    assert!(fs::read(&real).unwrap() == *bytes, "{path:?} was not recorded rightly")
                }
                None => {
                    let recorded = paths.iter().filter(|(child, _)| child.parent() == Some(path)).count();
                    assert_eq!(real.read_dir().unwrap().count(), recorded, "{path:?} has other files");
                }
            }
        }
    }
}

/// The absolute path that a call means by a folder's descriptor and the address of a string.
fn resolve(thread: Pid, folder: u64, address: u64) -> Option<PathBuf> {
    let mut text = [0; 512];
    fs::File::open(format!("/proc/{thread}/mem")).ok()?.read_at(&mut text, address).ok()?;
    let path = Path::new(std::ffi::CStr::from_bytes_until_nul(&text).ok()?.to_str().ok()?);
    if path.is_absolute() {
        return Some(path.to_owned());
    }
    Some(fs::read_link(Descriptor(thread, folder).path()).ok()?.join(path))
}
