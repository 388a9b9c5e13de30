//! Keys, values, indexes, queries and conflicts, with no I/O.
//!
//! A request is checked once, where it arrives, and becomes a [`Read`] or a [`Commit`]. A replica
//! answers the first with [`read`], and decides the second with [`apply`] when it comes up in the
//! log. Both see one group as ordered [`Rows`], whose layout is in `layout.rs`.

mod codec;
mod error;
mod head;
mod index;
mod indexed;
mod key;
mod layout;
mod lookup;
mod mask;
mod message;
mod meter;
mod ordered;
mod packed_list;
mod query;
mod read;
mod read_set;
mod rows;
mod short_bytes;
mod stored;
mod validate;
mod value;
mod write;

pub use error::{Corrupt, Invalid, ParseError};
pub use googleapis_tonic_google_datastore_v1::google::datastore::v1 as pb;
pub use head::replicated_part;
pub use index::{Catalog, Index, Wish, make_room, upkeep};
pub use key::{Scope, describe, group_of, tenant_of};
pub use layout::{is_busy, is_entity};
pub use meter::{Meter, Signal, Stopped};
pub use read::{Read, Reply, Unanswered, read, read_metered};
pub use read_set::ReadSet;
pub use rows::{Changes, MemoryRows, RowChange, Rows, Visit, scan_changed};
pub use stored::root_of;
pub use validate::{validate_row, validate_row as vet_row};
pub use value::timestamp;
pub use write::{Applied, Commit, Committed, Mutation, Outcome, Window, apply, rows_to_read};
