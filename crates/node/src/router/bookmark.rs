//! What the cursor of an unfinished batch says to the next batch of a query without an ancestor.

use quorate_entity::Period;
use quorate_entity::global::GlobalQuery;
use quorate_protocol::NodeId;

/// The sessions that nodes keep for a query's next batch.
pub(super) type Sessions = Vec<(NodeId, u64)>;

/// The [note](GlobalQuery::note) of such a cursor. A client can forge it.
#[derive(Default)]
pub struct Bookmark {
    pub(super) sessions: Sessions,
    /// A closed time at which the batch has shown all groups. Version 13 neither writes nor reads what follows the sessions.
    pub(super) time: Option<u64>,
    /// No program has got any cursor of this query, so none can have begun a new query from it.
    is_hidden: bool,
}

impl Bookmark {
    /// That of the batch before this one, if there was any.
    pub fn before(query: &GlobalQuery) -> Option<Bookmark> {
        let Ok((sessions, rest)) = postcard::take_from_bytes(query.note()?) else {
            return Some(Bookmark::default());
        };
        let (time, is_hidden) = postcard::from_bytes(rest).unwrap_or_default();
        Some(Bookmark { sessions, time, is_hidden })
    }

    /// The note for a batch that is true in this period, and has left these sessions.
    pub(super) fn note(query: &GlobalQuery, period: Period, sessions: &Sessions) -> Vec<u8> {
        let is_hidden = query.hides_cursors() && Bookmark::before(query).is_none_or(|it| it.is_hidden);
        let time = (!period.is_empty()).then_some(period.until);
        postcard::to_stdvec(&(sessions, time, is_hidden)).expect("a vector grows")
    }

    /// The time at which a batch may be read if the present does not fit the earlier ones. A current query has none if it may be
    /// a new one, which would then be stale.
    pub fn time_to_go_on_at(query: &GlobalQuery, may_lag: bool) -> Option<u64> {
        let last = Bookmark::before(query).filter(|_| query.time().is_none())?;
        last.time.filter(|_| may_lag || (last.is_hidden && query.hides_cursors()))
    }
}
