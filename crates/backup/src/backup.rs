//! One backup as a whole: its label and its tallies.

use object_store::PutMode;
use serde::de::DeserializeOwned;

use crate::bucket::Bucket;
use crate::keys::{self, Keys};
use crate::seal::{self, Seal};
use crate::{Appended, Error, Label, Location, Patience, Result, Tally};

const LABEL: &str = "label";
/// The folder of the tallies of `quorate backup wait`.
const WAITS: &str = "waits";

/// A tally is overwritten without a lock, and a request can reach the store late. So `quorate backup wait` has tallies of its own,
/// and keeps each under a new name too, where nothing can take its promise back.
#[derive(Clone, Copy)]
pub enum TallyFile {
    /// Written every few seconds.
    Latest,
    /// Written for `quorate backup wait`.
    Awaited,
}

impl TallyFile {
    /// All that there are.
    pub const BOTH: [TallyFile; 2] = [TallyFile::Latest, TallyFile::Awaited];

    fn name(self) -> &'static str {
        match self {
            TallyFile::Latest => "latest",
            TallyFile::Awaited => "awaited",
        }
    }
}

/// A backup whose label has been read.
pub struct Backup {
    pub(crate) bucket: Bucket,
    pub(crate) keys: Keys,
    /// It has the check of the key that the backup was opened with.
    label: Label,
}

pub(crate) fn key_check(id: u64, key: Option<&[u8; 32]>) -> Option<[u8; 32]> {
    key.map(|key| blake3::keyed_hash(key, &id.to_le_bytes()).into())
}

impl Label {
    /// Whether a location has the key of this backup, or none if the backup needs none.
    pub fn is_opened_by(&self, location: &Location) -> bool {
        self.key_check == key_check(self.id, location.key.as_ref())
    }
}

pub(crate) fn read<T: DeserializeOwned>(bucket: &Bucket, name: &str, seal: &Seal) -> Result<Option<T>> {
    let decode = |bytes: bytes::Bytes| match seal.first_part(&bytes) {
        Ok(_) if seal::end_of_first_part(&bytes) != Ok(bytes.len()) => Err(seal::BROKEN),
        value => value,
    };
    bucket.get(name)?.map(decode).transpose().map_err(|problem| bucket.unreadable(name, problem))
}

/// For those who can do without a file that is missing or damaged.
pub(crate) fn unless_damaged<T>(read: Result<T>) -> Result<Option<T>> {
    match read {
        Err(Error::Damaged { .. }) => Ok(None),
        read => read.map(Some),
    }
}

fn wait_name(number: u64) -> String {
    format!("{WAITS}/{number}")
}

fn read_label(bucket: &Bucket) -> Result<Option<Label>> {
    read(bucket, LABEL, &Seal::new(0, &[], LABEL))
}

/// Whether there is a file that a backup would overwrite, delete or take for its own.
fn has_names_in_use(bucket: &Bucket) -> Result<bool> {
    let has = |file: TallyFile| bucket.get(file.name()).map(|it| it.is_some());
    let has_any_in = |folder| bucket.list(folder).map(|it| !it.is_empty());
    Ok(has(TallyFile::Latest)? || has(TallyFile::Awaited)? || has_any_in(WAITS)? || has_any_in("shards")?)
}

/// Returns whether the file was absent.
fn create(bucket: &Bucket, name: &str, file: Vec<u8>) -> Result<bool> {
    match bucket.put(name, vec![file.into()], PutMode::Create) {
        Err(Error::Rival(_)) => Ok(false),
        created => created.map(|()| true),
    }
}

/// Fails unless the server and the credentials can do what a backup needs. Some buckets forbid deleting on purpose.
fn try_out(bucket: &Bucket) -> Result<()> {
    let name = format!("probe-{}", rand::random::<u64>());
    let overwrites = create(bucket, &name, vec![0])? && create(bucket, &name, vec![0])?;
    if let Err(error) = bucket.delete("", [name].into_iter()) {
        tracing::warn!(%error, "nothing will expire from this backup");
    }
    if overwrites {
        let why =
            "overwrites a file although it was told not to (If-None-Match), so a backup is not safe there";
        return Err(Error::Refused(format!("the server of {} {why}", bucket.url)));
    }
    bucket.list(WAITS).map(drop)
}

impl Backup {
    /// Opens the backup at a location, which must have the right key.
    pub fn open(location: &Location) -> Result<Backup> {
        Backup::open_in(Bucket::open(location)?, location)
    }

    /// The same for a reader that outlasts the store's errors, from the first request on.
    pub fn open_patiently(location: &Location, patience: Patience) -> Result<Backup> {
        let mut bucket = Bucket::open(location)?;
        bucket.patience = Some(patience);
        Backup::open_in(bucket, location)
    }

    /// Has a backup that is open outlast the store's errors.
    #[must_use]
    pub fn with_patience(mut self, patience: Patience) -> Backup {
        self.bucket.patience = Some(patience);
        self
    }

    /// Fails if this process has no credentials for the location. It sends nothing.
    pub fn check_credentials(location: &Location) -> Result<()> {
        Bucket::open(location).map(drop)
    }

    /// Fails unless the server and the credentials can do what a running backup needs.
    pub fn check_writable(&self) -> Result<()> {
        try_out(&self.bucket)
    }

    fn open_in(bucket: Bucket, location: &Location) -> Result<Backup> {
        let missing = || bucket.damaged(LABEL, "is missing, so there is no backup at that URL");
        let label = read_label(&bucket)?.ok_or_else(missing)?;
        let why = match (label.key_check, location.key) {
            _ if label.is_opened_by(location) => {
                return Ok(Backup { bucket, keys: Vec::from_iter(location.key), label });
            }
            (_, None) => "says that it is encrypted. Give its key with --key-file",
            (None, _) => "says that it is not encrypted. Leave out --key-file",
            (Some(_), Some(key)) => match keys::ending_with(&bucket, label.id, &key)? {
                Some(keys) => {
                    let label = Label { key_check: key_check(label.id, Some(&key)), ..label };
                    return Ok(Backup { bucket, keys, label });
                }
                None => "says that it is encrypted with another key than that in --key-file",
            },
        };
        Err(Error::Refused(format!("the backup's file {}/{LABEL} {why}", bucket.url)))
    }

    /// Begins a cluster's backup at a location, or opens the one that this cluster has begun there before.
    pub fn open_or_begin(location: &Location, cluster: u128, name: &str, shards: u16) -> Result<Backup> {
        let bucket = Bucket::open(location)?;
        let is_new = read_label(&bucket)?.is_none();
        if is_new {
            // A rival start writes the label first.
            if has_names_in_use(&bucket)? && read_label(&bucket)?.is_none() {
                return Err(
                    bucket.damaged(LABEL, "is missing, but other files are there. Choose another URL")
                );
            }
            try_out(&bucket)?;
            let id = rand::random();
            let label = Label {
                id,
                cluster,
                name: name.into(),
                shards,
                key_check: key_check(id, location.key.as_ref()),
            };
            create(&bucket, LABEL, Seal::new(0, &[], LABEL).begin(&label))?;
        }
        let backup = Backup::open(location)?;
        if backup.label.cluster != cluster {
            return Err(backup.foreign("Choose another URL"));
        }
        if !is_new {
            try_out(&bucket)?;
        }
        for file in TallyFile::BOTH {
            // A tally is only a summary, which the next rounds make again.
            if matches!(backup.tally_in(file), Err(Error::Damaged { .. })) {
                backup.put_tally(file, &backup.empty_tally())?;
            }
        }
        Ok(backup)
    }

    /// The refusal of a backup that is not this cluster's.
    pub fn foreign(&self, advice: &str) -> Error {
        let (url, name) = (&self.bucket.url, &self.label.name);
        Error::Refused(format!(
            "the backup's file {url}/{LABEL} says that it belongs to another cluster, named {name}. {advice}"
        ))
    }

    /// Fails unless the location still has the backup with this id. A folder that is not shared, or has been emptied, has not.
    pub fn check_id(&self, id: u64) -> Result<()> {
        match read_label(&self.bucket)? {
            Some(label) if label.id == id && self.label.id == id => Ok(()),
            Some(_) => Err(self.bucket.damaged(LABEL, "belongs to another backup")),
            None => Err(self.bucket.damaged(LABEL, "is missing")),
        }
    }

    /// Which backup this is.
    pub fn label(&self) -> &Label {
        &self.label
    }

    pub(crate) fn seal(&self, name: &str) -> Seal {
        Seal::new(self.label.id, &self.keys, name)
    }

    fn empty_tally(&self) -> Tally {
        Tally { ends: vec![0; self.label.shards.into()], ..Tally::default() }
    }

    fn read_tally(&self, name: &str) -> Result<Tally> {
        let missing = || self.bucket.damaged(name, "is missing");
        let (
            tally,
            Appended((exceptions, serial)),
            Appended((dating, has_all_gaps)),
            Appended(offsets),
            Appended(policies),
            Appended(garbage),
        ) = read(&self.bucket, name, &self.seal(name))?.ok_or_else(missing)?;
        Ok(Tally { exceptions, serial, dating, has_all_gaps, offsets, policies, garbage, ..tally })
    }

    /// The numbers of the tallies in [`WAITS`], in order. Each has all that the one before it says.
    fn waits(&self) -> Result<Vec<u64>> {
        Ok(self.bucket.list(WAITS)?.into_keys().collect())
    }

    /// One of the tallies.
    pub fn tally_in(&self, file: TallyFile) -> Result<Tally> {
        let tally = self.read_tally(file.name())?;
        let TallyFile::Awaited = file else { return Ok(tally) };
        loop {
            let waits = self.waits()?;
            let Some(&last) = waits.last() else { return Ok(tally) };
            match self.read_tally(&wait_name(last)).map(|last| tally.clone().merged(last)) {
                // A later one has taken its place.
                Err(Error::Damaged { .. }) if self.waits()? != waits => {}
                all => return all,
            }
        }
    }

    /// The time of a version, for a message.
    pub fn show_version(&self, version: u64) -> String {
        self.tally().unwrap_or_default().show(version)
    }

    /// What both tallies say.
    pub fn tally(&self) -> Result<Tally> {
        Ok(self.tally_in(TallyFile::Latest)?.merged(self.tally_in(TallyFile::Awaited)?))
    }

    /// What these tallies say. One that is damaged counts as empty, since the next is made from the shards.
    pub fn sound_tallies(&self, files: &[TallyFile]) -> Result<Tally> {
        files.iter().try_fold(self.empty_tally(), |all, &file| match unless_damaged(self.tally_in(file))? {
            Some(tally) => Ok(all.merged(tally)),
            None => self.check_id(self.label.id).map(|()| all),
        })
    }

    /// Writes a tally.
    pub fn put_tally(&self, file: TallyFile, tally: &Tally) -> Result<()> {
        let encode = |name: &str, tally: &Tally| {
            self.seal(name).begin(&(
                tally,
                &tally.exceptions,
                tally.serial,
                &tally.dating,
                tally.has_all_gaps,
                &tally.offsets,
                &tally.policies,
                &tally.garbage,
            ))
        };
        let put = |tally: &Tally| {
            self.bucket.put(file.name(), vec![encode(file.name(), tally).into()], PutMode::Overwrite)
        };
        let TallyFile::Awaited = file else { return put(tally) };
        let (mut all, mut taken) = (tally.clone(), 0);
        let earlier = loop {
            let earlier = self.waits()?;
            let last = earlier.last().copied().unwrap_or(0).max(taken);
            if let Some(other) = unless_damaged(self.read_tally(&wait_name(last)))? {
                all = all.after(other);
            }
            taken = last + 1;
            let name = wait_name(taken);
            // A request that arrives late may find its number free again, below a later one.
            if all.time == 0
                || (create(&self.bucket, &name, encode(&name, &all))? && self.waits()?.last() <= Some(&taken))
            {
                break earlier;
            }
        };
        put(&all)?;
        // The store may forbid deleting, and the promise is kept all the same.
        if let Err(error) = self.bucket.delete(WAITS, earlier.into_iter().map(wait_name)) {
            tracing::warn!(%error, "the backup's old tallies stay");
        }
        Ok(())
    }
}
