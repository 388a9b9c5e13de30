//! Keys, values, indexes, queries and conflicts, with no I/O.
//!
//! A request is checked once, where it arrives, and becomes a [`Read`] or a [`Commit`]. A replica
//! answers the first with [`read`], and decides the second with [`apply`] when it comes up in the
//! log. Both see one group as ordered [`Rows`], whose layout is in `layout.rs`.

mod error;
mod head;
mod index;
mod indexed;
mod key;
mod layout;
mod lookup;
mod mask;
mod meter;
mod observed;
mod ordered;
mod query;
mod read;
mod rows;
mod stored;
mod value;
mod vet;
mod wire;
mod write;

pub use error::{Corrupt, Invalid};
pub use googleapis_tonic_google_datastore_v1::google::datastore::v1 as pb;
pub use head::replicated_part;
pub use index::{Catalog, Index, Wish, make_room, upkeep};
pub use key::{Scope, describe, group_of, tenant_of};
pub use layout::{is_busy, is_entity};
pub use meter::{Meter, Signal, Stopped};
pub use observed::ReadSet;
pub use read::{Read, Reply, Unanswered, read, read_metered};
pub use rows::{Changes, MemoryRows, RowChange, Rows, Visit, scan_changed};
pub use stored::root_of;
pub use value::timestamp;
pub use vet::vet_row;
pub use write::{Applied, Commit, Committed, Mutation, Outcome, Window, apply};
