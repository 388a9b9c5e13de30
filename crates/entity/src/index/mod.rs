//! Composite indexes. They are local to a replica and to a group, and only ever change speed.
//!
//! A group's head lists the indexes that it has, with their definitions. So its rows explain
//! themselves, and stay right when they are copied to a replica that has another catalog.

mod automatic;
mod catalog;
mod check;
pub mod excerpt;
mod global;
mod project;
mod row;
mod unread;
mod upkeep;

pub use automatic::{IndexRequest, has_room_for, make_room, wish_for};
pub use catalog::Catalog;
pub use check::{drop_indexes, have_followed, wrong_indexes};
use compact_str::CompactString;
pub use global::{ALL_PROJECTS, GlobalKey, OUTSIZED, global_rows, has_global_row};
pub use project::{IndexMessage, IndexedProperty, ProjectIndex, ProjectIndexes};
pub use row::{Row, follows, revise};
use serde::{Deserialize, Serialize};
pub use unread::UnreadIndexes;
pub use upkeep::{awaits_upkeep, carry_indexes, enlist_kind, has_dropped_index, upkeep, upkeep_within};

/// An order in which the entities of one kind are kept.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Index {
    /// The kind of the entities.
    pub(crate) kind: CompactString,
    /// The index serves queries whose ancestor is this many levels below the root. A depth that no key has marks an index for [expiry](crate::due), or [for queries without an ancestor](global).
    pub(crate) depth: u8,
    /// The properties by which the entities are sorted. The last, and only the last, is `__key__`.
    pub(crate) columns: Vec<Sort>,
}

/// One property to sort by, and the direction.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Sort {
    /// The name of the property, or `__key__`.
    pub property: CompactString,
    /// The highest values come first.
    pub descending: bool,
}

impl Sort {
    /// Sorts by this property, with the lowest values first.
    pub fn ascending(property: &str) -> Sort {
        Sort { property: property.into(), descending: false }
    }
}

/// An index that one copy of a group has, with its state there.
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupIndex {
    /// The keys of the index's rows begin with this number, which no other index of the group has.
    pub number: u32,
    /// The definition of the index.
    pub index: Index,
    /// The group has the index because the catalog lists it, and drops it when the catalog no longer does.
    declared: bool,
    /// Whether the index can be used.
    pub state: State,
}

/// How far an index has been built or deleted.
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum State {
    /// As [`State::Kept`] with a `next`, in an index that store format 11 has begun.
    Building { next: Vec<u8> },
    /// As [`State::Kept`] without one, in such an index.
    Ready,
    /// The index is being dropped, and its rows from `next` on remain. Only store format 11 has set `unfit`.
    Clearing { next: Vec<u8>, unfit: bool },
    /// Store format 11 has given the index up for an outsized entity, and has deleted its rows.
    Unfit,
    /// Writes maintain the index. While it has a `next`, the entities from that row on may be missing, and no query uses it.
    Kept { next: Option<Vec<u8>>, profile: Profile },
}

/// What is known of the entities that have ever been put in an index. It holds of those that are left, too.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Profile {
    /// A bit for each column of which some entity may have no value. Such an entity has no row.
    pub gaps: u128,
    /// A bit for each column of which some entity may have several values.
    pub arrays: u128,
    /// Some entity may be *outsized*: it would have too many rows, or too long ones. Its write cannot be refused, because
    /// other replicas may lack the index. So it has one row apart from the others, which every query looks at.
    pub has_outsized: bool,
    /// The rows of large entities hold [excerpts](excerpt).
    pub has_excerpts: bool,
}

impl Profile {
    /// The profile of an index that has no entities yet.
    const EMPTY: Profile = Profile { gaps: 0, arrays: 0, has_outsized: false, has_excerpts: true };
    /// The profile of every index that store format 11 has begun.
    const UNKNOWN: Profile =
        Profile { gaps: u128::MAX, arrays: u128::MAX, has_outsized: false, has_excerpts: false };

    /// The bit for the column at this place.
    pub fn bit(column: usize) -> u128 {
        1 << column.min(127)
    }

    /// The profile after the entities of `other` have been added.
    fn with(self, other: Profile) -> Profile {
        let (gaps, arrays) = (self.gaps | other.gaps, self.arrays | other.arrays);
        Profile { gaps, arrays, has_outsized: self.has_outsized || other.has_outsized, ..self }
    }
}

impl State {
    /// The state of an index whose building has yet to begin.
    const UNBUILT: State = State::Kept { next: Some(Vec::new()), profile: Profile::EMPTY };
    /// The state of an index whose rows have yet to be deleted.
    const DROPPED: State = State::Clearing { next: Vec::new(), unfit: false };

    /// The fields of [`State::Kept`], if writes maintain the index.
    fn kept(&self) -> Option<(Option<&[u8]>, Profile)> {
        match self {
            State::Kept { next, profile } => Some((next.as_deref(), *profile)),
            State::Building { next } => Some((Some(next), Profile::UNKNOWN)),
            State::Ready => Some((None, Profile::UNKNOWN)),
            State::Clearing { .. } | State::Unfit => None,
        }
    }

    /// The index's profile, if it is complete.
    pub fn ready(&self) -> Option<Profile> {
        self.kept().and_then(|(next, profile)| next.is_none().then_some(profile))
    }

    /// Adds an entity's profile to that of the index.
    fn note(&mut self, entity: Profile) {
        if let Some((next, profile)) = self.kept().filter(|(_, profile)| profile.with(entity) != *profile) {
            *self = State::Kept { next: next.map(Vec::from), profile: profile.with(entity) };
        }
    }
}

/// Whether any of a group's indexes is half built or half deleted.
pub fn needs_upkeep(held: &[GroupIndex]) -> bool {
    held.iter().any(|held| held.state.ready().is_none())
}
