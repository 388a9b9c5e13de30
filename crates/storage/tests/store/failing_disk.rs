//! A disk that fails chosen reads and syncs with `EIO`. The functions at the end take the place of the C library's
//! in this test program, for RocksDB too.

#![allow(unsafe_code, reason = "it stands in for system calls")]

use std::ffi::{CStr, c_char, c_int, c_void};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::{Arc, RwLock};

use nix::errno::Errno;
use nix::libc::{
    AT_FDCWD, SYS_faccessat, SYS_fsync, SYS_openat, SYS_pread64, SYS_read, iovec, preadv, syscall,
};

pub enum Call {
    /// Of these bytes.
    Read(Range<u64>),
    /// Of whatever follows the last read.
    ReadOn,
    Sync,
}

type Rule = Arc<dyn Fn(&Path, &Call) -> bool + Send + Sync>;

static RULES: RwLock<Vec<(PathBuf, Rule)>> = RwLock::new(Vec::new());

/// Lasts until it is dropped.
pub struct Fault(Rule);

impl Fault {
    /// Fails the calls that `fails` selects among those on files in a folder.
    pub fn new(dir: &Path, fails: impl Fn(&Path, &Call) -> bool + Send + Sync + 'static) -> Fault {
        let rule: Rule = Arc::new(fails);
        RULES.write().unwrap().push((dir.canonicalize().unwrap(), rule.clone()));
        Fault(rule)
    }

    /// Fails the reads of one byte of a file.
    pub fn bad_sector(file: &Path, at: u64) -> Fault {
        Fault::new(file, move |_, call| matches!(call, Call::Read(bytes) if bytes.contains(&at)))
    }
}

impl Drop for Fault {
    fn drop(&mut self) {
        RULES.write().unwrap().retain(|(_, rule)| !Arc::ptr_eq(rule, &self.0));
    }
}

/// The files that cannot be opened, as if their inodes were damaged.
pub static UNOPENABLE: RwLock<Vec<PathBuf>> = RwLock::new(Vec::new());

/// The files of which it cannot even be asked whether they exist.
pub static UNREACHABLE: RwLock<Vec<PathBuf>> = RwLock::new(Vec::new());

fn fails(file: c_int, call: Call) -> bool {
    let rules = RULES.read().unwrap().clone();
    let path =
        (!rules.is_empty()).then(|| std::fs::read_link(format!("/proc/self/fd/{file}")).ok()).flatten();
    let fails =
        path.is_some_and(|path| rules.iter().any(|(dir, rule)| path.starts_with(dir) && rule(&path, &call)));
    if fails {
        Errno::EIO.set();
    }
    fails
}

#[unsafe(no_mangle)]
unsafe extern "C" fn pread64(file: c_int, into: *mut c_void, size: usize, at: i64) -> isize {
    if fails(file, Call::Read(at as u64..at as u64 + size as u64)) {
        return -1;
    }
    // SAFETY: the arguments are the caller's own, for this very call.
    unsafe { syscall(SYS_pread64, file, into, size, at) as isize }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn pread(file: c_int, into: *mut c_void, size: usize, at: i64) -> isize {
    // SAFETY: as above.
    unsafe { pread64(file, into, size, at) }
}

/// A read that must not wait. The kernel has nothing in memory of a file that is subject to a fault.
#[unsafe(no_mangle)]
unsafe extern "C" fn preadv2(file: c_int, into: *const iovec, count: c_int, at: i64, _: c_int) -> isize {
    let path = std::fs::read_link(format!("/proc/self/fd/{file}")).unwrap_or_default();
    if RULES.read().unwrap().iter().any(|(dir, _)| path.starts_with(dir)) {
        Errno::EAGAIN.set();
        return -1;
    }
    // SAFETY: as above. Not every file system knows the flag.
    unsafe { preadv(file, into, count, at) }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn read(file: c_int, into: *mut c_void, size: usize) -> isize {
    // SAFETY: as above.
    if fails(file, Call::ReadOn) { -1 } else { unsafe { syscall(SYS_read, file, into, size) as isize } }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn open64(path: *const c_char, flags: c_int, mode: c_int) -> c_int {
    // SAFETY: the caller passes a C string.
    let name = unsafe { CStr::from_ptr(path) }.to_bytes();
    if UNOPENABLE.read().unwrap().iter().any(|file| file.as_os_str().as_encoded_bytes() == name) {
        Errno::EIO.set();
        return -1;
    }
    // SAFETY: the arguments are the caller's own. The kernel ignores a mode that the flags do not ask for.
    unsafe { syscall(SYS_openat, AT_FDCWD, path, flags, mode) as c_int }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn open(path: *const c_char, flags: c_int, mode: c_int) -> c_int {
    // SAFETY: as above.
    unsafe { open64(path, flags, mode) }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn access(path: *const c_char, mode: c_int) -> c_int {
    // SAFETY: the caller passes a C string.
    let name = unsafe { CStr::from_ptr(path) }.to_bytes();
    if UNREACHABLE.read().unwrap().iter().any(|file| file.as_os_str().as_encoded_bytes() == name) {
        Errno::EIO.set();
        return -1;
    }
    // SAFETY: the arguments are the caller's own.
    unsafe { syscall(SYS_faccessat, AT_FDCWD, path, mode) as c_int }
}

#[unsafe(no_mangle)]
extern "C" fn fsync(file: c_int) -> c_int {
    // SAFETY: the call touches no memory.
    if fails(file, Call::Sync) { -1 } else { unsafe { syscall(SYS_fsync, file) as c_int } }
}
