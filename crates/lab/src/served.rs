//! The folder of `quorate serve`, in which other commands find its address.

use std::fs::{self, File, TryLockError};
use std::io::{self, ErrorKind, Write};
use std::net::SocketAddr;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow, bail, ensure};

/// The folder of a `quorate serve` for which none is named.
pub const DEFAULT_SERVE_DIR: &str = "quorate-data";
/// It counts only while it is locked, since a kill leaves it behind, and a copy of the folder has it too.
const ADDRESS: &str = "serve.address";
/// A process that has been killed may hold its lock for a moment longer.
const LONGEST_EXIT: Duration = Duration::from_secs(1);

/// Keeps a folder for this process until it is dropped.
pub struct Served {
    _address: File,
}

impl Served {
    /// Makes the folder if need be, and leaves the address in it. Unless it is known to have a store of `quorate serve`,
    /// it must be empty, since a store would take some of what is there for its own remains.
    pub fn claim(dir: &Path, has_store: bool, address: SocketAddr) -> Result<Served> {
        let unusable = |error: io::Error| {
            let advice = if error.kind() == ErrorKind::PermissionDenied {
                "Run this as its owner, or choose"
            } else {
                "Choose"
            };
            anyhow!("cannot use {}: {error}. {advice} another --dir", dir.display())
        };
        fs::create_dir_all(dir).map_err(unusable)?;
        ensure!(
            has_store || !Served::is_foreign(dir),
            "{} has other files in it, and no data of `quorate serve`. Nothing was changed. Choose a new or empty --dir",
            dir.display()
        );
        let mut file = File::options().append(true).create(true).open(dir.join(ADDRESS)).map_err(unusable)?;
        let began = Instant::now();
        while let Err(error) = file.try_lock() {
            match error {
                TryLockError::Error(error) => return Err(unusable(error)),
                TryLockError::WouldBlock if began.elapsed() < LONGEST_EXIT => {
                    std::thread::sleep(LONGEST_EXIT / 100)
                }
                TryLockError::WouldBlock => bail!(
                    "{} is being served already, at {}. Use that, stop it, or choose another --dir",
                    dir.display(),
                    Served::address(dir).unwrap_or_default()
                ),
            }
        }
        file.set_len(0).and_then(|()| file.write_all(format!("{address}\n").as_bytes())).map_err(unusable)?;
        Ok(Served { _address: file })
    }

    /// Whether the folder has files in it, and has never been served.
    pub fn is_foreign(dir: &Path) -> bool {
        let mut names = fs::read_dir(dir).into_iter().flatten().flatten().map(|file| file.file_name());
        !dir.join(ADDRESS).exists()
            && names.any(|name| name != "lost+found" && !name.as_encoded_bytes().starts_with(b"."))
    }

    /// The address of the `quorate serve` that runs in this folder, if one does.
    pub fn address(dir: &Path) -> Option<String> {
        let file = File::open(dir.join(ADDRESS)).ok()?;
        let is_held = matches!(file.try_lock_shared(), Err(TryLockError::WouldBlock));
        io::read_to_string(file).ok().filter(|_| is_held).map(|address| address.trim().into())
    }

    /// Whether `quorate serve` has ever run in this folder.
    pub fn has_used(dir: &Path) -> bool {
        dir.join(ADDRESS).exists()
    }
}
