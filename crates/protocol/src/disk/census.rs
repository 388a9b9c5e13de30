//! What a replica can tell a campaign about the entries below a closed time. See `replica/census.rs`.

use serde::{Deserialize, Serialize};

use crate::{GroupId, Slot};

/// Says, of the slots that its replica does not know to be decided, that no entry with a floor below a time is ever
/// chosen there under the ballot that first proposed it. That is a fact, and no promise, so it never has to be taken back.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Census {
    pub(crate) time: u64,
    /// For the slots of a group up to this one, it says that only of this earlier time. They are in order.
    pub(crate) open: Vec<(GroupId, Slot, u64)>,
}

impl Census {
    /// Whether none has been taken, as in every cluster below version 13. Such a census is neither stored nor sent.
    pub fn is_unused(&self) -> bool {
        self.time == 0
    }

    fn open_from(&self, group: GroupId, slot: Slot) -> impl Iterator<Item = &(GroupId, Slot, u64)> {
        let first = self.open.partition_point(|it| (it.0, it.1) < (group, slot));
        self.open[first..].iter().take_while(move |it| it.0 == group)
    }

    pub(crate) fn time_of(&self, group: GroupId, slot: Slot) -> u64 {
        self.open_from(group, slot).map(|it| it.2).fold(self.time, u64::min)
    }

    /// The part that is true of one group. It must not be asked about any other.
    pub(crate) fn of_group(&self, group: GroupId) -> Census {
        Census { time: self.time, open: self.open_from(group, Slot(0)).copied().collect() }
    }

    /// All that either says, for a replica that knows what both knew to be decided.
    pub(crate) fn union(&self, other: &Census) -> Census {
        let time = self.time.max(other.time);
        let best =
            |&(group, slot, _): &_| (group, slot, self.time_of(group, slot).max(other.time_of(group, slot)));
        let mut open = Vec::from_iter(self.open.iter().chain(&other.open).map(best).filter(|it| it.2 < time));
        open.sort_unstable();
        open.dedup();
        Census { time, open }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::context::Random;

    #[test]
    fn a_union_says_just_what_either_census_says() {
        let mut random = Random(1);
        let mut draw = || {
            let mut below = |end| random.draw() % end;
            let mut open = Vec::from_iter(
                (0..below(4)).map(|_| (GroupId([below(2) as u8; 16]), Slot(below(4)), below(6))),
            );
            open.sort_unstable();
            Census { time: below(6), open }
        };
        for _ in 0..10_000 {
            let (one, other) = (draw(), draw());
            for (group, slot) in (0..15).map(|it| (GroupId([it / 5; 16]), Slot(u64::from(it % 5)))) {
                let said = one.union(&other).of_group(group).time_of(group, slot);
                assert_eq!(said, one.time_of(group, slot).max(other.time_of(group, slot)));
            }
        }
    }
}
