//! The calls into `cpp/`, and the calls back from it. `cpp/bridge.h` declares the same types.

#![allow(unsafe_code, reason = "this is the boundary to C++")]

use std::ffi::{OsStr, c_int, c_void};
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::sync::Arc;

use librocksdb_sys::{rocksdb_column_family_handle_t, rocksdb_options_t, rocksdb_t};
use rocksdb::{AsColumnFamilyRef, AsRawPtr, Cache, ColumnFamily, DB, LiveFile, Options};

use crate::{Course, Gap, Job, Table, Watcher};

type Rest = Box<dyn Fn(Job, bool) -> Course + Send + Sync>;

#[repr(C)]
#[derive(Clone, Copy)]
struct Bytes {
    data: *const u8,
    size: usize,
}

impl Bytes {
    fn lend(bytes: &[u8]) -> Bytes {
        Bytes { data: bytes.as_ptr(), size: bytes.len() }
    }

    /// # Safety
    /// The call that lent the bytes must not have returned yet.
    unsafe fn to_vec(self) -> Vec<u8> {
        unsafe { std::slice::from_raw_parts(self.data, self.size) }.to_vec()
    }
}

#[repr(C)]
struct TableFacts {
    family: Bytes,
    name: Bytes,
    first: Bytes,
    last: Bytes,
    size: u64,
    entries: u64,
    deletions: u64,
    oldest: u64,
    newest: u64,
    level: c_int,
    has_blobs: bool,
}

unsafe extern "C" {
    fn quorate_guard_tables(options: *mut rocksdb_options_t, watcher: *mut c_void);
    fn quorate_guard_compactions(options: *mut rocksdb_options_t, watcher: *mut c_void);
    fn quorate_check_cache(holder: *mut rocksdb_options_t);
    fn quorate_use_cache(family: *mut rocksdb_options_t, holder: *const rocksdb_options_t);
    fn quorate_guard_files(options: *mut rocksdb_options_t);
    fn quorate_pace(options: *mut rocksdb_options_t, rest: *mut c_void);
    fn quorate_table_may_hold(path: Bytes, prefix: Bytes) -> bool;
    fn quorate_make_sieve(path: Bytes);
    fn quorate_drop_cached_blocks(db: *mut rocksdb_t);
    fn quorate_list_blob_files(db: *mut rocksdb_t, numbers: *mut c_void);
    fn quorate_list_tables(db: *mut rocksdb_t, tables: *mut c_void);
    fn quorate_compact_range(
        db: *mut rocksdb_t,
        family: *mut rocksdb_column_family_handle_t,
        first: Bytes,
        last: Bytes,
        emptied_share: f64,
        failure: *mut c_void,
    ) -> bool;
    fn quorate_rewrite_table(
        db: *mut rocksdb_t,
        family: *mut rocksdb_column_family_handle_t,
        name: Bytes,
        level: c_int,
        piece_bytes: u64,
        failure: *mut c_void,
    ) -> bool;
    fn quorate_verify_table(path: Bytes, is_direct: bool, failure: *mut c_void) -> bool;
    fn quorate_verify_table_frame(path: Bytes, is_direct: bool, failure: *mut c_void) -> bool;
    safe fn quorate_set_checking_disk(is_checking: bool);
    fn quorate_note_failure(failure: *mut c_void, text: Bytes);
}

/// A cache that checks a block or a blob at each use, and has it read from its file again if it has changed.
pub struct CheckedCache {
    /// Has it as its cache of blobs.
    holder: Options,
}

impl CheckedCache {
    /// Keeps its contents in `cache`, in which nothing else may be kept.
    pub fn new(cache: &Cache) -> CheckedCache {
        let mut holder = Options::default();
        holder.set_blob_cache(cache);
        // SAFETY: the options are borrowed exclusively, and have a cache of blobs.
        unsafe { quorate_check_cache(holder.as_raw_ptr()) };
        CheckedCache { holder }
    }

    /// Makes a column family keep its blocks, indexes, filters and blobs here, and pin none of them. Call it after the
    /// family's table settings have been set, and before [`guard_tables`].
    pub fn serve(&self, family: &mut Options) {
        // SAFETY: the family's options are borrowed exclusively, and the holder is only read.
        unsafe { quorate_use_cache(family.as_raw_ptr(), self.holder.as_raw_ptr()) }
    }
}

/// Makes compactions of a column family report their gaps to `watcher`, and lets a table open although its
/// index or its filter is bad. Call it after the family's table settings have been set.
///
/// If the family has a filter and prefixes of a fixed length, the filter becomes fit for [`table_may_hold`].
/// With `paranoid_file_checks`, each flushed table also gets a filter in memory.
pub fn guard_tables(family: &mut Options, watcher: Arc<dyn Watcher>) {
    // SAFETY: the options are borrowed exclusively, and C++ takes over the watcher.
    unsafe { quorate_guard_tables(family.as_raw_ptr(), hand_over(watcher)) }
}

/// Makes a database ask `watcher` before a failed compaction stops all its writes.
pub fn guard_compactions(database: &mut Options, watcher: Arc<dyn Watcher>) {
    // SAFETY: as in `guard_tables`.
    unsafe { quorate_guard_compactions(database.as_raw_ptr(), hand_over(watcher)) }
}

/// Keeps a database from deleting any file once a sync of its folder has failed, and from holding more tables and
/// blob files open than a quarter of the process's limit. A read of [guarded tables](guard_tables) that is limited to the cache
/// relies on this, to take only what the kernel has in memory. It also keeps [a copy of the manifest](crate::read_manifest_copy).
pub fn guard_files(database: &mut Options) {
    // SAFETY: the options are borrowed exclusively.
    unsafe { quorate_guard_files(database.as_raw_ptr()) }
}

/// Lowers the priority of the threads that compact, so that they take little of a core that others want. Those and the
/// threads that flush call `rest` every few milliseconds, and tell it whether writes are stalled. It may block
/// them if not. In a stall, flushes pass for compactions.
pub fn pace(database: &mut Options, rest: impl Fn(Job, bool) -> Course + Send + Sync + 'static) {
    let rest: Box<Rest> = Box::new(Box::new(rest));
    // SAFETY: the options are borrowed exclusively, and C++ takes over the function.
    unsafe { quorate_pace(database.as_raw_ptr(), Box::into_raw(rest).cast()) }
}

/// Whether a table may have any key with this prefix, even a deletion. It asks only the table's filter, which takes
/// one absent prefix in a hundred million for present. If the filter cannot be read, the answer is yes.
pub fn table_may_hold(db: &DB, table: &LiveFile, prefix: &[u8]) -> bool {
    let path = db.path().join(table.name.trim_start_matches('/'));
    // SAFETY: the database, the path and the prefix are all borrowed for the length of the call.
    unsafe { quorate_table_may_hold(Bytes::lend(path.as_os_str().as_bytes()), Bytes::lend(prefix)) }
}

/// Gives a table the filter in memory that it had when it was flushed (`cpp/sieve.h`). It reads the whole table, and does nothing
/// if that fails.
pub fn make_sieve(db: &DB, table: &LiveFile) {
    let path = db.path().join(table.name.trim_start_matches('/'));
    // SAFETY: the database and the path are borrowed for the length of the call.
    unsafe { quorate_make_sieve(Bytes::lend(path.as_os_str().as_bytes())) }
}

/// Empties the cache of the database's default column family, but for the blocks that are pinned or being read.
pub fn drop_cached_blocks(db: &DB) {
    // SAFETY: the database is open.
    unsafe { quorate_drop_cached_blocks(db.as_raw_ptr()) }
}

/// The numbers of the blob files that the database uses now. All of them are complete.
pub fn blob_files(db: &DB) -> Vec<u64> {
    let mut numbers = String::new();
    // SAFETY: the database is open, and `numbers` is the `String` that `quorate_append` expects.
    unsafe { quorate_list_blob_files(db.as_raw_ptr(), (&raw mut numbers).cast()) };
    numbers.split(' ').flat_map(str::parse).collect()
}

/// The tables that the database uses now.
pub fn list_tables(db: &DB) -> Vec<Table> {
    let mut tables = Vec::<Table>::new();
    // SAFETY: the database is open, and `tables` is the `Vec` that `quorate_note_table` expects.
    unsafe { quorate_list_tables(db.as_raw_ptr(), (&raw mut tables).cast()) };
    tables
}

/// Compacts the keys from `first` to `last` down to the last level, and writes that level's tables among them anew. With
/// an `emptied_share` it takes the values that it meets out of that share of the blob files, oldest first, unless the collection of blobs is turned off.
pub fn compact_range(
    db: &DB,
    family: &ColumnFamily,
    [first, last]: [&[u8]; 2],
    emptied_share: Option<f64>,
) -> Result<(), String> {
    let (first, last) = (Bytes::lend(first), Bytes::lend(last));
    // SAFETY: the database, its family and the keys are all borrowed for the length of the call.
    report(|failure| unsafe {
        quorate_compact_range(
            db.as_raw_ptr(),
            family.inner(),
            first,
            last,
            emptied_share.unwrap_or(-1.0),
            failure,
        )
    })
}

/// Compacts one table by itself into a new file in the same level. It fails if the table is being compacted
/// already, or has a gap that the watcher does not let it skip.
pub fn rewrite_table(db: &DB, table: &LiveFile) -> Result<(), String> {
    cut_table(db, table, u64::MAX)
}

/// [`rewrite_table`], into files of about that size. A table of level 0 stays whole.
pub fn cut_table(db: &DB, table: &LiveFile, piece_bytes: u64) -> Result<(), String> {
    let family = db.cf_handle(&table.column_family_name).ok_or("the table's column family is not open")?;
    let name = Bytes::lend(table.name.as_bytes());
    // SAFETY: the database, its family and the name are all borrowed for the length of the call.
    report(|failure| unsafe {
        quorate_rewrite_table(db.as_raw_ptr(), family.inner(), name, table.level, piece_bytes, failure)
    })
}

pub(crate) fn verify_table(path: &Path, is_direct: bool) -> Result<(), String> {
    let path = Bytes::lend(path.as_os_str().as_bytes());
    // SAFETY: the path is borrowed for the length of the call.
    report(|failure| unsafe { quorate_verify_table(path, is_direct, failure) })
}

pub(crate) fn verify_table_frame(path: &Path, is_direct: bool) -> Result<(), String> {
    let path = Bytes::lend(path.as_os_str().as_bytes());
    // SAFETY: the path is borrowed for the length of the call.
    report(|failure| unsafe { quorate_verify_table_frame(path, is_direct, failure) })
}

pub(crate) fn set_checking_disk(is_checking: bool) {
    quorate_set_checking_disk(is_checking);
}

/// Gives `call` a `String` for `quorate_append` to write its failure in.
fn report(call: impl FnOnce(*mut c_void) -> bool) -> Result<(), String> {
    let mut failure = String::new();
    if call((&raw mut failure).cast()) { Ok(()) } else { Err(failure) }
}

fn hand_over(watcher: Arc<dyn Watcher>) -> *mut c_void {
    Box::into_raw(Box::new(watcher)).cast()
}

#[unsafe(no_mangle)]
unsafe extern "C" fn quorate_release_watcher(watcher: *mut Arc<dyn Watcher>) {
    // SAFETY: it comes from `hand_over`, and C++ releases it once.
    drop(unsafe { Box::from_raw(watcher) });
}

#[unsafe(no_mangle)]
unsafe extern "C" fn quorate_release_rest(rest: *mut Rest) {
    // SAFETY: it comes from `pace`, and C++ releases it once.
    drop(unsafe { Box::from_raw(rest) });
}

#[unsafe(no_mangle)]
unsafe extern "C" fn quorate_copy_manifest(folder: Bytes) {
    // SAFETY: the bytes are lent for this call.
    let folder = unsafe { folder.to_vec() };
    _ = crate::manifest_copy::write(Path::new(OsStr::from_bytes(&folder)));
}

#[unsafe(no_mangle)]
unsafe extern "C" fn quorate_read_disk(
    path: Bytes,
    offset: u64,
    length: &mut usize,
    into: *mut u8,
    failure: *mut c_void,
) -> bool {
    // SAFETY: the bytes are lent for this call.
    let path = unsafe { path.to_vec() };
    let read = crate::check::read(Path::new(OsStr::from_bytes(&path)), offset, *length);
    match &read {
        Ok(bytes) => {
            *length = bytes.len().min(*length);
            // SAFETY: the caller's buffer has room for as many bytes as it has asked for.
            unsafe { into.copy_from_nonoverlapping(bytes.as_ptr(), *length) }
        }
        // SAFETY: `failure` is the caller's string, and the text is borrowed for the length of the call.
        Err(why) => unsafe { quorate_note_failure(failure, Bytes::lend(why.as_bytes())) },
    }
    read.is_ok()
}

#[unsafe(no_mangle)]
unsafe extern "C" fn quorate_rest(rest: *const Rest, is_flush: bool, is_stalled: bool) -> Course {
    // SAFETY: the caller holds the function.
    unsafe { (*rest)(if is_flush { Job::Flush } else { Job::Compaction }, is_stalled) }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn quorate_may_skip(
    watcher: *const Arc<dyn Watcher>,
    table: u64,
    after: Bytes,
    before: Bytes,
    is_read_error: bool,
) -> bool {
    // SAFETY: the caller holds the watcher, and lends the bytes for this call.
    let (watcher, after, before) = unsafe { (&*watcher, after.to_vec(), before.to_vec()) };
    let bound = |key: Vec<u8>| Some(key).filter(|key| !key.is_empty());
    watcher.may_skip(table, Gap { after: bound(after), before: bound(before), is_read_error })
}

#[unsafe(no_mangle)]
unsafe extern "C" fn quorate_survives(watcher: *const Arc<dyn Watcher>, failure: Bytes) -> bool {
    // SAFETY: as in `quorate_may_skip`.
    let (watcher, failure) = unsafe { (&*watcher, failure.to_vec()) };
    watcher.survives(&String::from_utf8_lossy(&failure))
}

#[unsafe(no_mangle)]
unsafe extern "C" fn quorate_note_table(tables: &mut Vec<Table>, facts: &TableFacts) {
    // SAFETY: the bytes are lent for this call.
    let [family, name, first, last] =
        [facts.family, facts.name, facts.first, facts.last].map(|it| unsafe { it.to_vec() });
    let [column_family_name, name] = [family, name].map(|it| String::from_utf8_lossy(&it).into_owned());
    let file = LiveFile {
        column_family_name,
        name,
        size: facts.size as usize,
        level: facts.level,
        start_key: Some(first),
        end_key: Some(last),
        num_entries: facts.entries,
        num_deletions: facts.deletions,
    };
    tables.push(Table { file, oldest: facts.oldest, newest: facts.newest, has_blobs: facts.has_blobs });
}

/// The library uses the widest instructions that this processor has, which RocksDB's own hashes do not.
#[unsafe(no_mangle)]
unsafe extern "C" fn quorate_checksum(bytes: Bytes) -> u32 {
    // SAFETY: the caller lends the bytes, and an empty slice of RocksDB's is not null either.
    crc_fast::crc32_iscsi(unsafe { std::slice::from_raw_parts(bytes.data, bytes.size) })
}

#[unsafe(no_mangle)]
unsafe extern "C" fn quorate_append(text: *mut String, more: Bytes) {
    // SAFETY: `text` is a `String` that its owner does not use until the call into C++ has returned.
    unsafe { (*text).push_str(&String::from_utf8_lossy(&more.to_vec())) }
}
