//! A second copy of RocksDB's manifest, without which none of its tables can be read.
//!
//! The copy is not synced, and a failure to write it stops nothing. It has a checksum and its manifest's name instead, so a
//! torn or outdated one never counts. Each start of the database writes a new one.

use std::path::Path;
use std::{fs, io};

/// The name of that file in the database's folder.
pub const MANIFEST_COPY: &str = "FILES";

/// Copies the manifest that `CURRENT` names.
pub(crate) fn write(folder: &Path) -> io::Result<()> {
    let path = folder.join(MANIFEST_COPY);
    // The file is replaced and not written over, since another folder may have a hard link to it.
    _ = fs::remove_file(&path);
    let current = fs::read_to_string(folder.join("CURRENT"))?;
    let mut copy = [current.as_bytes(), &fs::read(folder.join(current.trim_end()))?].concat();
    copy.extend(crc_fast::crc32_iscsi(&copy).to_le_bytes());
    io::Write::write_all(&mut fs::File::create_new(path)?, &copy)
}

/// The manifest of that name, as it was when it came into use, if the folder has a sound copy of it.
pub fn read_manifest_copy(folder: &Path, name: &str) -> Option<Vec<u8>> {
    let file = fs::read(folder.join(MANIFEST_COPY)).ok()?;
    let (copy, checksum) = file.split_last_chunk()?;
    let manifest = copy.strip_prefix(format!("{name}\n").as_bytes())?;
    (crc_fast::crc32_iscsi(copy).to_le_bytes() == *checksum).then(|| manifest.to_vec())
}
