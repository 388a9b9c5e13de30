//! Composite indexes. They are local to a replica and to a group, and only ever change speed.
//!
//! A group's head lists the indexes that it has, with their definitions. So its rows explain
//! themselves, and stay right when they are copied to a replica that has another catalog.

mod automatic;
mod catalog;
mod check;
mod row;
mod upkeep;

pub use automatic::{IndexRequest, has_room_for, make_room, wish_for};
pub use catalog::Catalog;
pub use check::{drop_indexes, have_followed, wrong_indexes};
use compact_str::CompactString;
pub use row::{Row, follows, revise};
use serde::{Deserialize, Serialize};
pub use upkeep::{carry_indexes, upkeep};

/// An order in which the entities of one kind are kept.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Index {
    /// The kind of the entities.
    pub(crate) kind: CompactString,
    /// The index serves queries whose ancestor is this many levels below the root.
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
    /// Writes maintain the index already, but the entities from the row `next` on may be missing from it.
    Building { next: Vec<u8> },
    /// The index is complete. This is the only state in which queries use it.
    Ready,
    /// The index is being dropped, and its rows from `next` on remain. If it is `unfit`, it becomes
    /// [`State::Unfit`] afterwards.
    Clearing { next: Vec<u8>, unfit: bool },
    /// Some entity's arrays multiply into too many rows, so the index has been given up. That entity's write
    /// could not be refused, because other replicas may lack the index. This state keeps the index from being
    /// built again and again.
    Unfit,
}

/// Whether any of a group's indexes is half built or half deleted.
pub fn needs_upkeep(held: &[GroupIndex]) -> bool {
    held.iter().any(|held| matches!(held.state, State::Building { .. } | State::Clearing { .. }))
}
