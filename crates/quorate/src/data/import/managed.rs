//! The files of Datastore's managed export, as its metadata list them.

use std::collections::BTreeSet;
use std::ffi::OsStr;
use std::fs::{self, File};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use prost::Message;

use super::records::Records;
use crate::data::progress::count;

/// The extension of the file that lists an export's parts. Each part has some namespaces and kinds.
const OF_EXPORT: &str = "overall_export_metadata";
/// That of the file that lists a part's files of entities.
const OF_PART: &str = "export_metadata";

/// Some files of entities.
#[derive(Default)]
pub struct Export {
    pub files: Vec<PathBuf>,
    /// How many entities they have together, as far as the metadata say.
    entities: u64,
    /// Their size, if the metadata say it.
    bytes: u64,
}

#[derive(Message)]
struct Parts {
    #[prost(message, repeated, tag = "1")]
    parts: Vec<Part>,
}

#[derive(Message)]
struct Part {
    /// That of its metadata, from the export's folder.
    #[prost(string, tag = "2")]
    path: String,
    #[prost(uint64, tag = "3")]
    entities: u64,
    #[prost(uint64, tag = "4")]
    bytes: u64,
}

#[derive(Message)]
struct Kinds {
    #[prost(message, repeated, tag = "2")]
    kinds: Vec<Kind>,
}

#[derive(Message)]
struct Kind {
    #[prost(string, repeated, tag = "2")]
    files: Vec<String>,
}

impl Export {
    /// The export that a path names, if it is a folder or a file of metadata.
    pub fn at(path: &Path) -> Result<Option<Export>> {
        let mut export = Export::default();
        match path.extension().and_then(OsStr::to_str) {
            _ if path.is_dir() => return Export::at(&metadata_in(path)?),
            Some(OF_EXPORT) => export.add_parts(path),
            Some(OF_PART) => export.add_files(path),
            _ => return Ok(None),
        }
        .with_context(|| format!("cannot read {}", path.display()))?;
        // A part's metadata have no checksum, and a file that is read twice would make up the count for one that is left out.
        let mut seen = BTreeSet::new();
        if let Some(file) = export.files.iter().find(|file| !seen.insert(*file)) {
            bail!("the export's metadata are damaged: they name {} twice. Copy it again", file.display());
        }
        Ok(Some(export))
    }

    pub fn has_counts(&self) -> bool {
        self.entities > 0
    }

    /// Fails unless the metadata agree with so many records of so many bytes. Only this shows that a whole block is missing.
    pub fn check_counts(&self, records: u64, bytes: u64) -> Result<()> {
        ensure!(
            [0, records].contains(&self.entities),
            "the export should have {}, and its files have {records}. Copy it again",
            count(self.entities)
        );
        // Some of Google's writers count the records' bytes, and others those of the files.
        let stored = self.files.iter().map(|file| Ok(file.metadata()?.len())).sum::<Result<u64>>()?;
        ensure!(
            [0, bytes, stored].contains(&self.bytes),
            "the export should have {} bytes, and has {bytes} in files of {stored}. Copy it again",
            self.bytes
        );
        Ok(())
    }

    fn add_parts(&mut self, metadata: &Path) -> Result<()> {
        let records = Records::new(File::open(metadata)?).take(usize::MAX)?;
        // The first record has the version of the format.
        ensure!(records.len() > 1, "it lists nothing");
        for (_, record) in &records[1..] {
            for Part { path, entities, bytes } in Parts::decode(&record[..])?.parts {
                let path = metadata.with_file_name(path);
                self.add_files(&path).with_context(|| format!("cannot read its part {}", path.display()))?;
                self.entities = self.entities.saturating_add(entities);
                self.bytes = self.bytes.saturating_add(bytes);
            }
        }
        Ok(())
    }

    fn add_files(&mut self, metadata: &Path) -> Result<()> {
        let Kinds { kinds } = Kinds::decode(&fs::read(metadata)?[..])?;
        ensure!(!kinds.is_empty(), "it lists nothing");
        for name in kinds.into_iter().flat_map(|kind| kind.files) {
            let file = metadata.with_file_name(Path::new(&name).file_name().unwrap_or_default());
            ensure!(file.is_file(), "{} is missing. Copy the whole export", file.display());
            self.files.push(file);
        }
        Ok(())
    }
}

fn metadata_in(folder: &Path) -> Result<PathBuf> {
    let listing = fs::read_dir(folder).and_then(|all| all.map(|it| Ok(it?.path())).collect());
    let mut found: Vec<PathBuf> = listing.with_context(|| format!("cannot read {}", folder.display()))?;
    found.retain(|it| it.is_file() && it.extension().is_some_and(|it| it == OF_EXPORT || it == OF_PART));
    match found.len() {
        1 => Ok(found.remove(0)),
        0 => bail!(
            "cannot read {}: it is a folder, and has no file *.{OF_EXPORT} of a Datastore export",
            folder.display()
        ),
        _ => bail!("{} has the metadata of several exports. Name one of those files", folder.display()),
    }
}
