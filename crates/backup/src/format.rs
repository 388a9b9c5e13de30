//! The stored types, all in postcard. Like every stored type they are never edited: see `docs/formats.md`.

use bytes::Bytes;
use quorate_entity::{Catalog, Offsets, ProjectIndexes};
use quorate_protocol::{Digest, Entry, GroupId, Slot};
use quorate_storage::Milestone;
use serde::{Deserialize, Serialize};

use crate::seal::FORMAT;
use crate::{Error, KeyFingerprint, Location, Point, Result};

/// The format of the map's [`Settings`] if they have a fingerprint in place of the key.
const SETTINGS_WITH_FINGERPRINT: u8 = 2;

/// As in a cluster's map.
type Sections = std::collections::BTreeMap<String, Vec<u8>>;

/// A value that may follow another one. A release that does not know it passes over it, and what that release has
/// written reads as the default.
#[derive(Clone, Copy, Default, Serialize)]
pub struct Appended<T>(pub T);

impl<'de, T: Deserialize<'de> + Default> Deserialize<'de> for Appended<T> {
    fn deserialize<D: serde::Deserializer<'de>>(rest: D) -> std::result::Result<Self, D::Error> {
        Ok(Appended(T::deserialize(rest).unwrap_or_default()))
    }
}

/// Says which backup this is. It is the only file that is never encrypted.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Label {
    /// A random number, on which the checksums of all other files depend.
    pub id: u64,
    /// The cluster's random identity.
    pub cluster: u128,
    /// The cluster's name.
    pub name: String,
    /// The cluster's number of shards.
    pub shards: u16,
    /// A hash of the key, if the backup is encrypted.
    pub key_check: Option<[u8; 32]>,
}

/// How far the whole backup had got at some moment. It may have got further since.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tally {
    /// The furthest [end](Tally::end) that the backup has had.
    pub time: u64,
    /// The earliest time that can be restored, if every shard has a base.
    pub earliest: Option<u64>,
    /// For each shard, the number of its last increment, or zero.
    pub ends: Vec<u64>,
    /// The declared indexes.
    pub catalog: Catalog,
    /// Those of single projects.
    pub project_indexes: ProjectIndexes,
    /// When it was written.
    pub written: u64,
    /// The name of the node that wrote it.
    pub author: String,
    /// Why some shard is not getting on.
    pub trouble: Option<String>,
    /// They are [`Appended`] to the stored tally.
    #[serde(skip)]
    pub exceptions: Exceptions,
    /// The [`Settings::started`] of a single node's backup, and a number that rises with each tally of its folder. It is appended too.
    #[serde(skip)]
    pub serial: (u64, u64),
    /// It is appended too.
    #[serde(skip)]
    pub dating: Dating,
    /// Its gaps include those that only the increments show, since version 12 lists none. It is appended too.
    #[serde(skip)]
    pub has_all_gaps: bool,
    /// Those of the cluster. All other times in a backup are versions. They are appended too.
    #[serde(skip)]
    pub offsets: Offsets,
    /// Those by which the cluster's entities expire. They are appended too.
    #[serde(skip)]
    pub policies: quorate_entity::due::Policies,
    /// The oldest of all shards. It is appended last.
    #[serde(skip)]
    pub garbage: Option<crate::Garbage>,
}

/// How a backup's times, which are versions, stand to what clocks show.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Dating {
    /// The end is never [set back](Tally::set_back) below this time, which every shard has closed.
    pub firm: u64,
    /// When the last complete rounds were asked for. That gives the lag while the end is ahead of the clock.
    pub asked: u64,
    /// The last long steps of the end. Any of them may turn out to be that of a wrong date.
    pub leaps: Vec<(u64, u64)>,
    /// While a right clock showed the times between those of a pair, writes may have got later versions.
    pub undated: Vec<(u64, u64)>,
}

/// What is [`Appended`] to an index, after [`Chain::newest`](crate::Chain::newest).
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Footnote {
    /// No later increment has a commit with a version up to this.
    pub closed: u64,
    /// For each base, its [`Base::first`] and the cluster's running time at its end.
    pub ages: Vec<(u64, u64)>,
}

/// The times within a tally's span that cannot be restored.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Exceptions {
    /// Between the two times of each pair, some group's history may be missing. They are in order, and do not overlap.
    pub gaps: Vec<(u64, u64)>,
    /// The end, if it has been [set back](Tally::set_back), and has not passed [`Tally::time`] since.
    pub reached: Option<u64>,
}

/// The first part of an increment. It has a seal of its own, and so has each block after it.
/// [`Chain::newest`](crate::Chain::newest) is [`Appended`] to it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Index {
    pub chapter: Chapter,
    /// The [`Chapter::id`] of the increment before, or zero if this one does not continue that.
    pub previous: u64,
    /// The length of each block. A block is some pairs of a group and a [`Piece`], compressed.
    pub blocks: Vec<u32>,
    /// The groups of each block, in the order of the blocks.
    pub listings: Vec<Listing>,
}

/// What a shard's increments amount to, up to one of them.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Chapter {
    /// A random number that names this increment.
    pub id: u64,
    /// They have every write that was acknowledged before this time, but for groups that a first sweep has yet to reach. No intent
    /// that they leave open can commit at a version up to it, so up to that version they have their part of every transaction.
    pub time: u64,
    /// The bases that are kept, oldest first.
    pub bases: Vec<Base>,
    pub sweep: Option<Sweep>,
    /// The bytes of the increments since the last base.
    pub later_bytes: u64,
    /// The time at which the last gap has ended. The backup's end passes it in one step, or not at all.
    pub gap_end: u64,
}

/// A finished sweep.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Base {
    /// The number of its first increment.
    pub first: u64,
    /// The earliest time that can be read from it: no image is of a later version.
    pub time: u64,
    /// The bytes of its increments.
    pub bytes: u64,
}

/// A sweep that is under way.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Sweep {
    pub base: Base,
    /// The groups from this one on have no image yet.
    pub next: GroupId,
    /// Earlier increments say nothing of those groups.
    pub is_first: bool,
}

/// Says that a block has pieces of a group.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Listing {
    pub group: GroupId,
    pub block: u32,
    /// The slot and the digest that they lead to, unless they are only the beginning of an image.
    pub tip: Option<(Slot, Digest)>,
}

/// Something about one group. All of it has been confirmed by a majority.
#[derive(Debug, Serialize, Deserialize)]
pub enum Piece {
    /// The entries of the slots from `first` on, and the group's digest after them.
    Run { first: Slot, entries: Vec<Entry>, digest: Digest },
    /// Begins an image. An image that has no end counts for nothing.
    ImageStart,
    /// Some of an image's replicated rows, in order.
    ImageRows(Vec<(Bytes, Bytes)>),
    /// Ends an image. Unless `gap_after` is zero, it stands in for entries that no replica had, and the pieces
    /// before it are known to be complete only up to that time.
    ImageEnd { milestone: Milestone, gap_after: u64 },
}

/// The section of the cluster's map that says where the running backup goes.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Settings {
    /// Where it is. Before version 14, this has the secrets that the backup needs.
    pub location: Location,
    /// The [`Label::id`] that must be found there.
    pub id: u64,
    /// The cluster that has started it, and the data folder of `quorate serve`. A copy of either has these settings too,
    /// and must not write there.
    pub owner: (u128, String),
    /// When it was last started.
    pub started: u64,
    /// For how many seconds every moment stays restorable.
    pub retention_s: u64,
    /// How many bytes of images a node may read in a second.
    pub pace: u64,
    /// That of the key which each node must have in a file. It is stored after the other fields.
    #[serde(skip)]
    pub fingerprint: Option<KeyFingerprint>,
}

/// The section of the cluster's map that says which backup the cluster was created from.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Origin {
    /// That backup's label.
    pub label: Label,
    /// What was taken from it.
    pub point: Point,
}

fn from_newer_release(section: &str) -> Error {
    Error::Refused(format!("the map's {section:?} is from a newer release"))
}

impl Settings {
    /// Its name among the map's sections.
    pub const SECTION: &str = "backup";

    /// The same backup for nodes that have its secrets themselves.
    #[must_use]
    pub fn without_secrets(self) -> Settings {
        let fingerprint = self.location.fingerprint().or(self.fingerprint);
        Settings { location: self.location.without_secrets(), fingerprint, ..self }
    }

    /// The section's bytes. Only settings with a fingerprint need version 14.
    pub fn encode(&self) -> Vec<u8> {
        match self.fingerprint {
            Some(fingerprint) => postcard::to_stdvec(&(SETTINGS_WITH_FINGERPRINT, self, fingerprint)),
            None => postcard::to_stdvec(&(FORMAT, self)),
        }
        .expect("it is plain data")
    }

    /// Finds it among the sections of a map.
    pub fn find(sections: &Sections) -> Result<Option<Settings>> {
        let decode = |bytes: &Vec<u8>| match postcard::take_from_bytes(bytes).ok()? {
            ((FORMAT, settings), _) => Some(settings),
            ((SETTINGS_WITH_FINGERPRINT, settings), rest) => {
                Some(Settings { fingerprint: Some(postcard::from_bytes(rest).ok()?), ..settings })
            }
            _ => None,
        };
        let section = sections.get(Settings::SECTION);
        section.map(|bytes| decode(bytes).ok_or_else(|| from_newer_release(Settings::SECTION))).transpose()
    }
}

impl Origin {
    /// Its name among the map's sections.
    pub const SECTION: &str = "origin";

    /// The section's bytes.
    pub fn encode(&self) -> Vec<u8> {
        postcard::to_stdvec(&(FORMAT, self)).expect("it is plain data")
    }

    /// Finds it among the sections of a map.
    pub fn find(sections: &Sections) -> Result<Option<Origin>> {
        let decode = |bytes: &Vec<u8>| match postcard::from_bytes(bytes) {
            Ok((FORMAT, origin)) => Ok(origin),
            _ => Err(from_newer_release(Origin::SECTION)),
        };
        sections.get(Origin::SECTION).map(decode).transpose()
    }
}
