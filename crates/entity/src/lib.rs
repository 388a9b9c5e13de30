//! Datastore's data model for one entity group: keys, values, indexes, queries and conflicts, with no I/O.
//!
//! A request is checked once, at the node where it arrives, and becomes a [`Read`] or a [`Commit`]. A replica
//! answers a `Read` with [`read()`]. A `Commit` is put in the group's log undecided, and every replica decides
//! it with [`apply`] when its slot comes up. Both functions see the group as ordered [`Rows`], which the
//! caller stores.
//!
//! ```
//! use quorate_entity::{Catalog, Commit, MemoryRows, Mutation, Read, ReadSet, Scope, Window, pb};
//! use quorate_protocol::{Effort, Entry, Slot, TxnId};
//!
//! let scope = Scope::new("mail", "")?;
//! let id_type = Some(pb::key::path_element::IdType::Name("ada".into()));
//! let key = pb::Key { partition_id: None, path: vec![pb::key::PathElement { kind: "User".into(), id_type }] };
//!
//! // The node that takes a commit checks it, and packs it for the log.
//! let entity = pb::Entity { key: Some(key.clone()), ..Default::default() };
//! let upsert = pb::Mutation { operation: Some(pb::mutation::Operation::Upsert(entity)), ..Default::default() };
//! let mutation = Mutation::new(scope, upsert, || unreachable!("the key is complete"))?;
//! let now = 1_800_000_000_000_000;
//! let txn = Commit::new(TxnId([1; 16]), now, now, ReadSet::default(), vec![mutation]).into_txn();
//!
//! // Every replica decides it, and stores the rows that change.
//! let (mut rows, entries) = (MemoryRows::default(), [Entry { txns: [txn].into(), ..Entry::default() }]);
//! let catalog = Catalog::default();
//! let applied = quorate_entity::apply(&rows, &catalog, Slot(1), &entries, Effort::Long, &mut Window::default())?;
//! rows.write(applied.changes);
//!
//! // Any replica can then answer a lookup, with an encoded response.
//! let (_group, lookup) = Read::lookups(scope, vec![key], None)?.remove(0);
//! let reply = quorate_entity::read(&rows, Slot(1), &lookup)?;
//! assert_eq!(<pb::LookupResponse as prost::Message>::decode(reply.body)?.found.len(), 1);
//! # Ok::<(), Box<dyn std::error::Error>>(())
//! ```
//!
//! | To learn | Read |
//! |---|---|
//! | Which rows a group has | `layout.rs`, `head.rs` and `stored.rs` |
//! | How a request is checked without being decoded | `message/mod.rs`, `key.rs` and `value.rs` |
//! | How a transaction is decided | `write/apply.rs`, and then `read_set.rs` for conflicts |
//! | What a transaction over several groups does in each | `write/intent.rs`, `write/apply/phases.rs` and `check.rs` |
//! | How messages get from one group to another | `queue/mod.rs` |
//! | How a query is answered | `query/mod.rs`, and then `index/mod.rs` |
//! | What bounds the work of a write, and of a read | `write/budget.rs` and `meter.rs` |

#![warn(missing_docs)]

mod cached_listing;
mod check;
mod codec;
pub mod due;
mod error;
pub mod feed;
mod given_up;
mod head;
mod index;
mod indexed;
mod key;
mod layout;
mod limits;
mod lookup;
mod mask;
mod message;
mod meter;
mod offsets;
mod ordered;
mod packed_list;
mod query;
mod queue;
mod read;
mod read_set;
mod restored;
mod rows;
pub mod scan;
mod short_bytes;
mod stamp;
mod stored;
mod validate;
mod value;
pub mod watch;
pub mod weight;
mod write;

pub use cached_listing::CachedListing;
pub use check::{Basis, Check, Heed};
pub use codec::{checksum, strong_hash};
pub use error::{Corrupt, Invalid, ParseError};
pub use given_up::GivenUp;
pub use googleapis_tonic_google_datastore_v1::google::datastore::v1 as pb;
pub use head::{is_unfinished, replicated_part, without_indexes};
pub use index::{
    ALL_PROJECTS, Catalog, GlobalKey, Index, IndexMessage, IndexRequest, IndexedProperty, ProjectIndex,
    ProjectIndexes, awaits_upkeep, carry_indexes, drop_indexes, global_rows, has_dropped_index,
    has_global_row, make_room, upkeep, upkeep_within, wrong_indexes,
};
pub use key::{Scope, describe, group_of, is_reserved, tenant_of};
pub use layout::GROUP_KIND;
pub use layout::{
    DELETIONS as DELETIONS_ROW, HEAD as HEAD_ROW, UNDO as UNDO_ROW, is_busy, is_entity, is_never_replaced,
    is_replicated, kind_of_row,
};
pub use limits::MAX_ENCODED_ENTITY_BYTES;
pub use message::wire::put_bytes;
pub use meter::{Meter, Pauses, Signal, Stopped};
pub use offsets::Offsets;
pub use query::{
    Batch, Continuation, CursorNote, Explain, Habits, Outline, Overlap, Rest, global, with_metrics,
};
pub use queue::{Backlog, OutboxPage, Parcel, Position};
pub use read::{
    Bustle, Period, Read, Reply, Unanswered, compare_evaluations, evaluate_once, read, read_metered,
    shared_of,
};
pub use read_set::{ReadSet, without_versions};
pub use restored::{founding_head, is_of_queue, version_of};
pub use rows::{Changes, MemoryRows, RowChange, Rows, Visit, memory_of_change, scan_changed, within};
pub use stamp::{Dating, Horizon, Stamp};
pub use stored::{keys_of, root_of};
pub use validate::validate_row;
pub use value::{MEANING_VECTOR, SECONDS, timestamp};
pub use write::{
    Applied, Commit, Committed, Counter, Dealing, Fingerprint, Finish, Format, Holder, Intent, Mutation,
    NEEDS_UPGRADE, NOT_EMPTY, Observer, Outcome, Overlay, Record, Window, apply, apply_observed, counters_of,
    dealing, erased_at, is_sealed, later_format, proposed_entities, seal, shared_version, shows_erasure,
    unseal,
};
