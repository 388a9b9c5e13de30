//! Composite indexes. They are local to a replica and to a group, and only ever change speed.
//!
//! A group's head lists the indexes that it has, with their definitions. So its rows explain
//! themselves, and stay right when they are copied to a replica that has another catalog.

mod automatic;
mod catalog;
mod row;
mod upkeep;

pub use automatic::{Wish, has_room_for, make_room, wish_for};
pub use catalog::Catalog;
use compact_str::CompactString;
pub use row::{Row, follows, revise};
use serde::{Deserialize, Serialize};
pub use upkeep::upkeep;

/// An order in which the entities of one kind are kept.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Index {
    pub(crate) kind: CompactString,
    /// It serves queries whose ancestor is this far below the root.
    pub(crate) depth: u8,
    /// The last, and only the last, is `__key__`.
    pub(crate) columns: Vec<Sort>,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Sort {
    pub property: CompactString,
    pub descending: bool,
}

impl Sort {
    pub fn ascending(property: &str) -> Sort {
        Sort { property: property.into(), descending: false }
    }
}

/// An index as one group has it.
#[derive(Debug, Serialize, Deserialize)]
pub struct GroupIndex {
    /// Names its rows.
    pub number: u32,
    pub index: Index,
    /// It is here because the catalog lists it, and goes when the catalog no longer does.
    declared: bool,
    pub state: State,
}

#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum State {
    /// Writes keep it up already, but entities from this row on may be missing.
    Building { next: Vec<u8> },
    /// The only state in which queries use it.
    Ready,
    /// Its rows, from this one on, are yet to be deleted.
    Clearing { next: Vec<u8>, unfit: bool },
    /// Some entity's arrays multiply into too many rows. The write cannot be refused for that, as
    /// other replicas may lack the index. This mark keeps it from being built again and again.
    Unfit,
}

/// Whether any of a group's indexes is half built or half deleted.
pub fn needs_upkeep(held: &[GroupIndex]) -> bool {
    held.iter().any(|held| matches!(held.state, State::Building { .. } | State::Clearing { .. }))
}
