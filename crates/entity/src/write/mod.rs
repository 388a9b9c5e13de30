//! A write, from the request through the log to the rows.

mod apply;
mod budget;
mod commit;
mod counter;
mod dedup;
mod deletions;
mod draft;
mod editor;
mod intent;
mod mutation;
mod numbers;
mod outcome;
mod overlay;
mod packing;
mod recent;
mod refusal;
mod transform;
mod window;

pub use apply::{Applied, Observer, apply, apply_observed};
pub use budget::{Budget, Interrupt, Work};
pub(crate) use commit::is_referral;
pub use commit::{Commit, Dealing, Format, counters_of, dealing, proposed_entities, shared_version};
pub use counter::Counter;
pub use dedup::DedupTable;
pub(crate) use dedup::OUTCOMES_LAST;
pub use deletions::tidy::{forgettable_from, oldest_deletion};
pub use deletions::{
    DeletionPage, KEPT_DAYS, MAX_DELETIONS, deleted_since, erased_at, has_begun_after, shows_erasure,
};
pub use editor::{Editor, decode_property};
pub use intent::{Finish, Holder, Intent, Record, Unfinished, decode_revision};
pub use mutation::{Change, Fingerprint, Mutation, Verb};
pub use outcome::{Committed, Outcome};
pub use overlay::Overlay;
pub use packing::{is_sealed, later_format, seal, unseal};
pub use recent::{KEPT_CHANGES, RecentChanges, decode_page};
pub use refusal::{NEEDS_UPGRADE, NOT_EMPTY, Refusal, Subject};
pub use window::{Changed, NameId, Window};
