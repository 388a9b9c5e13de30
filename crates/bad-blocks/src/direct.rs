//! Reading a file from the disk itself, past the kernel's cache.

use std::fs::{File, OpenOptions};
use std::io;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;

use rustix::fs::{Advice, OFlags, fadvise};

/// Direct reads must be aligned to this, and a disk loses no less.
pub const SECTOR: usize = 4096;

/// Whether the file's file system has direct reads.
pub fn is_supported(path: &Path) -> bool {
    open_directly(path).is_ok()
}

/// Opens a file for aligned reads. Where those cannot be direct, the kernel is asked to drop what it has of the file.
pub fn open(path: &Path) -> io::Result<File> {
    open_directly(path)
        .or_else(|_| File::open(path).inspect(|file| _ = fadvise(file, 0, None, Advice::DontNeed)))
}

fn open_directly(path: &Path) -> io::Result<File> {
    OpenOptions::new().read(true).custom_flags(OFlags::DIRECT.bits() as i32).open(path)
}

/// Calls `work` with a buffer of zeros that has whole, aligned sectors for `length` bytes.
pub fn with_sectors<T>(length: usize, work: impl FnOnce(&mut [u8]) -> T) -> T {
    let mut buffer = vec![0; length.next_multiple_of(SECTOR) + SECTOR];
    let start = buffer.as_ptr().align_offset(SECTOR);
    work(&mut buffer[start..start + length.next_multiple_of(SECTOR)])
}

/// The bytes at any offset, or fewer if the file ends. It reads only the sectors that hold them.
pub fn read(file: &File, offset: u64, length: usize) -> io::Result<Vec<u8>> {
    let skipped = (offset % SECTOR as u64) as usize;
    with_sectors(skipped + length, |sectors| {
        let mut filled = 0;
        // A read that ends within a sector has reached the end of the file.
        while filled < sectors.len() && filled % SECTOR == 0 {
            match file.read_at(&mut sectors[filled..], offset - skipped as u64 + filled as u64) {
                Ok(0) => break,
                Ok(read) => filled += read,
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                Err(error) => return Err(error),
            }
        }
        Ok(sectors[filled.min(skipped)..filled.min(skipped + length)].to_vec())
    })
}
