//! What a read's consistency asks of each of its steps.

use quorate_entity::Read;
use quorate_protocol::{Footprint, Freshness, IfAlone};

use crate::{Consistency, ReadRequest, SnapshotUse};

/// How one read is made. It is worked out once, so that no step has to know the consistencies.
#[derive(Clone, Copy)]
pub struct ReadPlan {
    /// What the replica must know before its state is read. Without any, whatever it has applied will do.
    pub freshness: Option<Freshness>,
    /// The time that a current read also closes.
    pub closing: Option<u64>,
    /// The time whose state it shows, unless that is the present.
    pub past: Option<u64>,
    /// It waits for every write in flight, and not only for those that could change its answer.
    skips_no_write: bool,
    /// A transaction's later reads will use its view, and may look at anything there.
    pub lends_its_view: bool,
}

impl ReadPlan {
    /// The plan of a current read outside a transaction, whose client is in this region.
    pub const CURRENT: ReadPlan = ReadPlan {
        freshness: Some(Freshness::Current),
        closing: None,
        past: None,
        skips_no_write: false,
        lends_its_view: false,
    };

    /// The plan of a request. If its replica `may_lag_too_much` for it, it reads the newest state.
    pub fn of(request: &ReadRequest, may_lag_too_much: bool) -> ReadPlan {
        let consistency = if may_lag_too_much { Consistency::Newest } else { request.consistency };
        let current = if request.visitor.is_some() { Freshness::Visiting } else { Freshness::Current };
        let (freshness, closing) = match consistency {
            Consistency::Current | Consistency::Newest | Consistency::Reached(_) => (Some(current), None),
            Consistency::Closing(time) => (Some(current), Some(time)),
            Consistency::At(time) => (Some(Freshness::Closed(time)), None),
            Consistency::ForUpdate(_) => (Some(Freshness::ForUpdate), None),
            Consistency::Provisional(_) => (Some(Freshness::Provisional), None),
            Consistency::Snapshot => (None, None),
        };
        let (past, lends_its_view) = (consistency.past(), request.snapshot == SnapshotUse::Keep);
        let skips_no_write = lends_its_view || past.is_some() || consistency == Consistency::Newest;
        ReadPlan { freshness, closing, past, skips_no_write, lends_its_view }
    }

    /// What the writes and the intents must touch for which it waits.
    pub fn footprint(&self, read: &Read) -> Footprint {
        if self.skips_no_write { Footprint::Everything } else { read.footprint() }
    }

    /// Whether a reply that the store has kept will do. That is of the present, and comes without a view.
    pub fn takes_a_kept_reply(&self) -> bool {
        !self.lends_its_view && self.past.is_none()
    }

    /// Whether it waits for an intent that it finds in its view. A read of the past has waited before it took that.
    pub fn heeds_intents(&self) -> bool {
        self.freshness.is_some() && self.past.is_none()
    }

    /// What it does while nobody can confirm its state. A snapshot read is then given an earlier one.
    pub fn if_alone(&self) -> IfAlone {
        if self.freshness.is_some() { IfAlone::Wait } else { IfAlone::Tell }
    }
}
