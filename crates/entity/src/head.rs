//! A group's head: the one row that every write to the group reads and rewrites.

use std::ops::Range;

use bytes::Bytes;
use quorate_protocol::Slot;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::index::{GroupIndex, UnreadIndexes};
use crate::write::{DedupTable, RecentChanges, Unfinished};
use crate::{Corrupt, Rows, codec, layout};

/// The format of the head. It also stands for the layout of all the group's other rows.
const FORMAT: u8 = 3;
/// The format of a head that is followed by its [`Unfinished`].
const UNFINISHED: u8 = 4;
/// This is added to either format if the row ends with [`Head::given_up`].
const RESTORED: u8 = 0x80;
/// And this if it ends with [`Head::shared`], which comes after that.
const SHARED: u8 = 0x40;
/// And this if it ends with [`Head::read_at`], which comes last.
const READ: u8 = 0x20;
const FLAGS: u8 = RESTORED | SHARED | READ;
const WHAT: &str = "a group's head";

/// The version of a group that nobody has written.
pub const UNWRITTEN: u64 = 1;

/// What a group records about itself.
#[derive(Debug, Serialize, Deserialize)]
pub struct Head {
    /// This is the only field in which replicas may differ. It comes first for [`replicated_part`].
    pub indexes: Vec<GroupIndex>,
    /// The version of the last commit: its time in microseconds, or else one more than the version before.
    pub version: u64,
    /// The version of the last deletion, or else of the first commit. Every entity that is missing now has been missing since.
    pub missing_since: u64,
    /// The last slot that changed an entity.
    pub written: Slot,
    /// The outcomes of recent transactions.
    pub dedup: DedupTable,
    /// Which entities have changed lately.
    pub recent: RecentChanges,
    /// What is left of transactions over several groups and of queues, if anything is.
    #[serde(skip)]
    pub unfinished: Option<Box<Unfinished>>,
    /// In a restored cluster, the versions that only the original can have had: those between the restored one and the next.
    #[serde(skip)]
    pub given_up: Range<u64>,
    /// The version of the last transaction that has written other groups too, or 0. It is kept from the group's first transaction of
    /// [`Format::Six`](crate::Format::Six) on, and begins as its version then.
    #[serde(skip)]
    pub shared: Option<u64>,
    /// The version of the last transaction that has locked the group only because it had read it, if that is above the group's own.
    /// Later writes get higher ones. Only a group that has had a transaction of format 6 keeps it.
    #[serde(skip)]
    pub read_at: Option<u64>,
}

/// The first fields of a [`Head`], which are all that a read needs.
pub type HeadSummary = Summary<Vec<GroupIndex>>;
/// The same for a read that uses no index.
pub type HeadVersion = Summary<UnreadIndexes>;

/// One of those two.
#[derive(Debug, Deserialize)]
pub struct Summary<I> {
    /// As in [`Head::indexes`].
    pub indexes: I,
    /// As in [`Head::version`].
    pub version: u64,
    /// Whether there is a [`Head::unfinished`].
    #[serde(skip)]
    pub is_unfinished: bool,
}

/// Whether the group with this value in its head's row has an intent, a record, or letters to send.
pub fn is_unfinished(head: &[u8]) -> bool {
    head.first().is_some_and(|format| format & !FLAGS == UNFINISHED)
}

/// What follows the format in a head's row.
fn content(row: &[u8]) -> Result<&[u8], Corrupt> {
    match row {
        [format, content @ ..] if [FORMAT, UNFINISHED].contains(&(format & !FLAGS)) => Ok(content),
        _ => Err(Corrupt(WHAT)),
    }
}

fn take<T: DeserializeOwned>(bytes: &mut &[u8]) -> Result<T, Corrupt> {
    let taken;
    (taken, *bytes) = postcard::take_from_bytes(bytes).map_err(|_| Corrupt(WHAT))?;
    Ok(taken)
}

/// A value that is encoded as itself, or as nothing at all. The row's first byte says which.
#[derive(Serialize)]
#[serde(untagged)]
enum IfAny<T> {
    Present(T),
    Absent,
}

impl<T> From<Option<T>> for IfAny<T> {
    fn from(value: Option<T>) -> IfAny<T> {
        value.map_or(IfAny::Absent, IfAny::Present)
    }
}

impl Head {
    /// The head of a group that nobody has written.
    pub fn unwritten() -> Head {
        Head {
            indexes: Vec::new(),
            version: UNWRITTEN,
            missing_since: UNWRITTEN,
            written: Slot(0),
            dedup: DedupTable::default(),
            recent: RecentChanges::default(),
            unfinished: None,
            given_up: 0..0,
            shared: None,
            read_at: None,
        }
    }

    /// Reads the group's head. A group that no transaction has reached has none.
    pub fn load<R: Rows>(rows: &R) -> Result<Option<Head>, R::Error> {
        let Some(row) = rows.get(layout::HEAD)? else { return Ok(None) };
        Ok(Some(Head::decode(&row)?))
    }

    /// Decodes and checks the value of the head's row.
    pub fn decode(row: &[u8]) -> Result<Head, Corrupt> {
        let rest = &mut content(row)?;
        let mut head: Head = take(rest)?;
        if is_unfinished(row) {
            head.unfinished = Some(take(rest)?);
        }
        if row[0] & RESTORED != 0 {
            head.given_up = take(rest)?;
        }
        if row[0] & SHARED != 0 {
            head.shared = Some(take(rest)?);
        }
        if row[0] & READ != 0 {
            head.read_at = Some(take(rest)?);
        }
        if head.dedup.is_plausible() && head.recent.is_plausible() { Ok(head) } else { Err(Corrupt(WHAT)) }
    }

    /// The value of the head's row.
    pub fn encode(&self) -> Bytes {
        let given_up = Some(&self.given_up).filter(|it| !it.is_empty());
        let format = if self.unfinished.is_some() { UNFINISHED } else { FORMAT }
            | given_up.map_or(0, |_| RESTORED)
            | self.shared.map_or(0, |_| SHARED)
            | self.read_at.map_or(0, |_| READ);
        let versions = [self.shared, self.read_at].map(IfAny::from);
        codec::encode(format, &(self, IfAny::from(self.unfinished.as_ref()), IfAny::from(given_up), versions))
    }

    /// No transaction that has written other groups too has a higher version. A head that does not keep track must suspect every commit.
    pub fn last_shared_commit(&self) -> u64 {
        self.shared.unwrap_or(if self.version == UNWRITTEN { 0 } else { self.version })
    }

    /// Whether a transaction of [`Format::Six`](crate::Format::Six) has reached the group, so that every replica knows that format's rows.
    pub fn has_met_format_six(&self) -> bool {
        self.shared.is_some()
    }

    /// Notes that its last commit has written other groups too.
    pub fn note_shared_commit(&mut self) {
        self.shared = self.shared.and(Some(self.version));
    }

    /// The version that its next commit must be above.
    pub fn last_in_order(&self) -> u64 {
        self.version.max(self.read_at.unwrap_or(0))
    }

    /// Gives it the version of a commit.
    pub fn raise(&mut self, version: u64) {
        (self.version, self.given_up.end) = (version, self.given_up.end.min(version));
        self.read_at = None;
    }
}

impl HeadVersion {
    /// The version in the value of a head's row, unless that cannot be decoded, or a read may have to wait for an intent.
    pub fn version_in(row: &[u8]) -> Option<u64> {
        HeadVersion::decode(row).ok().filter(|head| !head.is_unfinished).map(|head| head.version)
    }
}

impl<I: Default + DeserializeOwned> Summary<I> {
    /// Decodes the start of the value of a head's row.
    pub fn decode(row: &[u8]) -> Result<Self, Corrupt> {
        Ok(Summary { is_unfinished: is_unfinished(row), ..take(&mut content(row)?)? })
    }

    /// Reads the start of the group's head, and leaves the rest undecoded.
    pub fn load<R: Rows>(rows: &R) -> Result<Self, R::Error> {
        match rows.get(layout::HEAD)? {
            Some(row) => Ok(Summary::decode(&row)?),
            None => Ok(Summary { indexes: I::default(), version: UNWRITTEN, is_unfinished: false }),
        }
    }
}

/// The version in the value of a head's row, and its indexes unless they are encoded just as in the `other` row.
pub fn summary_beside(row: &[u8], other: &[u8]) -> Result<(u64, Option<Vec<GroupIndex>>), Corrupt> {
    let (whole, others) = (content(row)?, content(other)?);
    let rest = &mut &*whole;
    take::<UnreadIndexes>(rest)?;
    let is_same = others.starts_with(&whole[..whole.len() - rest.len()]);
    Ok((take(rest)?, (!is_same).then(|| take(&mut &*whole)).transpose()?))
}

/// The value of a row, as it would be in a group that has no indexes.
pub fn without_indexes(key: &[u8], value: Bytes) -> Result<Bytes, Corrupt> {
    match key {
        layout::HEAD => Ok(Head { indexes: Vec::new(), ..Head::decode(&value)? }.encode()),
        _ => Ok(value),
    }
}

/// The part of a row that is the same on all replicas that have applied the same slots, if any.
pub fn replicated_part<'a>(key: &[u8], value: &'a [u8]) -> Option<&'a [u8]> {
    match key {
        _ if !layout::is_replicated(key) => None,
        layout::HEAD => {
            Some(postcard::take_from_bytes::<(u8, Vec<GroupIndex>)>(value).map_or(value, |(_, rest)| rest))
        }
        _ => Some(value),
    }
}
