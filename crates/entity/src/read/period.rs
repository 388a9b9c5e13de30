//! The times at which what has been read was true.

use serde::{Deserialize, Serialize};

use super::Reply;

/// The times at which some states are known to be those of their groups, in microseconds since 1970. There may be none.
///
/// A transaction has one version in all its groups. So states that share a time show all of it or none.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Period {
    /// The highest of their versions.
    pub from: u64,
    /// None of the groups has a later version up to this time, or will ever get one.
    pub until: u64,
}

impl Period {
    /// That of no state at all.
    pub const ALWAYS: Period = Period { from: 0, until: u64::MAX };

    /// The times that the states of these replies share.
    pub fn of<'a>(replies: impl IntoIterator<Item = &'a Reply>) -> Period {
        let each = |it: &Reply| Period { from: it.version, until: it.holds_until.max(it.version) };
        replies.into_iter().map(each).fold(Period::ALWAYS, Period::and)
    }

    /// The times that both have.
    #[must_use]
    pub fn and(self, other: Period) -> Period {
        Period { from: self.from.max(other.from), until: self.until.min(other.until) }
    }

    /// Whether it has no time.
    pub fn is_empty(self) -> bool {
        self.until < self.from
    }

    /// Whether it has this time.
    pub fn includes(self, time: u64) -> bool {
        (self.from..=self.until).contains(&time)
    }

    /// Its time that is nearest to this one, or the highest version if it has none.
    pub fn nearest(self, time: u64) -> u64 {
        time.min(self.until).max(self.from)
    }
}
