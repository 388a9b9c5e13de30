//! Deciding, from the replicas' digests of recent slots, whose copy of a group is wrong.
//!
//! Counting equal copies is not enough, because a copy may be another's: if two replicas install the
//! state of one that executed a slot wrongly, the mistake has three votes. So only independent
//! executions count. The slots in question are those between the last at which two replicas are known
//! to agree and the first at which they are known to differ. A replica is a witness if it executed
//! all of those itself. With full histories that is a single slot.
//!
//! Installs take the witnesses away. So a majority of equal copies also counts if one of them has been confirmed beyond
//! the fork, since that took two independent executions (`group/copy/confirm.rs`).

use serde::{Deserialize, Serialize};

use crate::group::EXECUTIONS;
use crate::rules::Rule;
use crate::{Digest, Incarnation, PerRegion, RegionId, RegionSet, Slot};

/// What one replica knows about how its copy of a group came to be.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct History {
    /// The last slot that the replica has applied.
    pub applied: Slot,
    /// The slot of the last state that it installed from a peer, or that a restart did not reproduce. It executed all
    /// later slots itself, and has no earlier digests.
    pub installed: Slot,
    /// The digest after `applied`, and then after each slot before it, as far back as they are kept.
    /// A damaged copy has none, so it is evidence neither for nor against any other.
    pub digests: Vec<Digest>,
}

/// Two copies were the same after `agreed`, and were not after `differed`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Fork {
    /// The last slot after which the copies are known to have been the same.
    pub agreed: Slot,
    /// The first slot after which they are known to have differed.
    pub differed: Slot,
}

/// Why a replica does not serve a group. It goes on voting, so no write is lost by that.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Stop {
    /// The replicas differ, and no majority of independent executions is known to agree.
    Undecided(Fork),
    /// Such a majority disagrees from that slot on with the copy that had that digest after it.
    Outvoted(Slot, Digest),
    /// An operator has chosen the copy that this incarnation of that region's replica had.
    Overruled(RegionId, Incarnation),
    /// A restart has executed the log again, with another result from that slot on. One of the two executions was
    /// wrong, and the first is gone. The disk makes this ruling, in place of any that spoke of the first.
    Unrepeatable(Slot),
    /// The disk cannot read some of this copy's rows. Its acceptor state and its head are intact.
    /// This reason is never in a [`Record`](crate::Record), because the disk keeps it by itself.
    Damaged,
}

impl Stop {
    /// Whether the copy is to be replaced.
    pub fn is_condemned(self) -> bool {
        !matches!(self, Stop::Undecided(_))
    }
}

/// A replica's history, and whether it serves the group.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Account {
    /// The replica's recent digests.
    pub history: History,
    /// Why the replica does not serve the group, or `None` if it does.
    pub stop: Option<Stop>,
    /// The copy that the history describes is confirmed up to this slot.
    pub confirmed: Slot,
    /// As in [`AcceptorState::assumed`](crate::AcceptorState::assumed).
    pub assumed: Slot,
    /// The replica has rechecked this copy up to that slot, with another result.
    pub failed_recheck: Option<Slot>,
}

impl Account {
    /// Whether this copy has been outvoted, and the other shares its mistake. No digest need differ from that other's, since
    /// the right copies may be gone. Script: divergence/a_copy_of_an_outvoted_copy_stops_too
    pub(super) fn condemns(&self, other: &History) -> bool {
        matches!(self.stop, Some(Stop::Outvoted(slot, digest))
            if other.after(slot) == Some(digest) || self.history.agrees_from(other, slot))
    }
}

impl History {
    /// How many digests a history holds at most. The hottest group takes over ten seconds for so many slots.
    pub const MAX_DIGESTS: usize = 4096;

    pub(super) fn after(&self, slot: Slot) -> Option<Digest> {
        self.digests.get(usize::try_from(self.applied.0.checked_sub(slot.0)?).ok()?).copied()
    }

    /// Each slot that both know the digest of, newest first, and whether they agree on it.
    fn beside<'a>(&'a self, other: &'a History) -> impl Iterator<Item = (Slot, bool)> + 'a {
        let slots = (0..=self.applied.min(other.applied).0).rev().map(Slot);
        slots.map_while(|slot| Some((slot, self.after(slot)? == other.after(slot)?)))
    }

    /// Where the two copies part, if they are known to differ. Lag alone is no difference.
    pub(super) fn fork(&self, other: &History) -> Option<Fork> {
        let (differed, _) = self.beside(other).take_while(|(_, agree)| !agree).last()?;
        // Digests are running hashes, so all copies agree before the first slot, and never again once they differ.
        let agreed = self.beside(other).find(|(_, agree)| *agree).map_or(Slot(0), |(slot, _)| slot);
        Some(Fork { agreed, differed })
    }

    /// Whether the other copy shares this one's past up to `slot`, or further.
    fn agrees_from(&self, other: &History, slot: Slot) -> bool {
        self.beside(other).take_while(|(common, _)| *common >= slot).any(|(_, agree)| agree)
    }
}

/// The accounts that one round of questions has gathered, by region. Silence counts for nothing.
#[derive(Clone, Debug)]
pub(super) struct Accounts(pub PerRegion<Option<Account>>);

impl Accounts {
    /// A copy that an operator has overruled is no evidence any more.
    fn all(&self) -> impl Iterator<Item = (RegionId, &Account)> {
        let all = self
            .0
            .quorum()
            .regions()
            .zip(&self.0)
            .filter_map(|(region, account)| Some((region, account.as_ref()?)));
        all.filter(|(_, account)| !matches!(account.stop, Some(Stop::Overruled(..))))
    }

    /// Whether `side` is proved right up to the end of the fork.
    /// Script: divergence/copies_do_not_outvote_the_truth
    pub fn confirm(&self, side: &History, fork: Fork) -> bool {
        self.witnesses(side, fork) >= self.0.quorum().majority() || self.hold_confirmed(side, fork.differed)
    }

    /// Whether a majority has what `side` has after that slot, and that has been confirmed. If a copy that differs has been
    /// confirmed too, an operator has chosen one of them, or two replicas have made the same mistake.
    /// Script: divergence/a_confirmed_majority_outvotes_a_copy_of_a_mistake
    fn hold_confirmed(&self, side: &History, slot: Slot) -> bool {
        let standing = || self.all().map(|(_, it)| it).filter(|it| !it.stop.is_some_and(Stop::is_condemned));
        let equal = || standing().filter(|it| it.history.agrees_from(side, slot));
        let is_rival =
            |it: &Account| side.fork(&it.history).is_some_and(|fork| fork.differed <= it.confirmed);
        equal().count() >= self.0.quorum().majority()
            && equal().any(|it| it.confirmed >= slot)
            && !standing().any(is_rival)
    }

    /// How many replicas executed the slots of the fork themselves, and got what `side` has.
    fn witnesses(&self, side: &History, fork: Fork) -> usize {
        let is_witness = |history: &History| {
            (history.installed <= fork.agreed || Rule::OnlyExecutionsCount.is_off())
                && history
                    .after(fork.differed)
                    .is_some_and(|digest| Some(digest) == side.after(fork.differed))
        };
        self.all().filter(|(_, account)| is_witness(&account.history)).count()
    }

    /// Whether two executions of the slots of the fork have given what `side` has. The replicas that made them may be gone.
    /// Script: divergence/a_confirmation_by_rechecks_outvotes_a_witness
    fn is_executed_twice(&self, side: &History, fork: Fork) -> bool {
        let shows_it = |it: &Account| {
            it.assumed <= fork.agreed
                && fork.differed <= it.confirmed
                && it.history.agrees_from(side, fork.differed)
        };
        self.witnesses(side, fork) >= EXECUTIONS || self.all().any(|(_, it)| shows_it(it))
    }

    /// The slot from which a copy is proved wrong, by witnesses or by being a copy of one that is.
    pub fn refute(&self, copy: &History) -> Option<Slot> {
        self.outvote(copy).or_else(|| {
            // The verdict on an equal copy may rest on an operator's choice, which must not outvote a witness (bug 2554).
            let is_chosen_rival = |it: &Account| {
                let fork = it.history.fork(copy).filter(|_| !it.stop.is_some_and(Stop::is_condemned));
                fork.is_some_and(|fork| it.assumed > fork.agreed && self.is_witness(copy, fork))
            };
            if self.all().any(|(_, it)| is_chosen_rival(it)) {
                return None;
            }
            self.all().find_map(|(_, Account { history, stop, .. })| {
                let wrong_from = match *stop {
                    Some(Stop::Outvoted(slot, digest)) if copy.after(slot) == Some(digest) => {
                        return Some(slot);
                    }
                    // A verdict speaks only of the copy that it was passed on, which the replica may no longer hold.
                    // Script: divergence/a_verdict_does_not_outlive_its_copy
                    Some(Stop::Outvoted(slot, digest))
                        if history.installed < slot && history.after(slot).is_none_or(|it| it == digest) =>
                    {
                        slot
                    }
                    _ => self.outvote(history)?,
                };
                history.agrees_from(copy, wrong_from).then_some(wrong_from)
            })
        })
    }

    /// A confirmation may rest on an operator's choice alone, which an order that is on its way may be about to change. So a
    /// witness is outvoted only by two executions, unless it has failed to repeat its own execution.
    /// Scripts: divergence/an_operators_choice_outvotes_no_witness, divergence/a_witness_that_fails_its_recheck_is_outvoted
    pub fn outvote(&self, copy: &History) -> Option<Slot> {
        self.all().find_map(|(_, account @ Account { history, .. })| {
            let fork = history.fork(copy)?;
            if self.has_given_up(account, fork) {
                return Some(fork.differed);
            }
            let is_outweighed = !self.is_witness(copy, fork) || self.is_executed_twice(history, fork);
            (is_outweighed && self.confirm(history, fork)).then_some(fork.differed)
        })
    }

    /// Whether the fork is where an operator gave the group up, and a majority has gone on from the empty state. No replica had a
    /// sound copy then, so the other side is a disk that has missed the order, however well its past was confirmed (bug 5286).
    fn has_given_up(&self, side: &Account, Fork { differed: slot, .. }: Fork) -> bool {
        let standing = self.all().filter(|(_, it)| !it.stop.is_some_and(Stop::is_condemned));
        side.history.installed == slot
            && side.history.after(slot).is_some_and(Digest::is_of_given_up)
            && side.confirmed > slot
            && standing.filter(|(_, it)| it.history.agrees_from(&side.history, slot)).count()
                >= self.0.quorum().majority()
    }

    /// Whether the copy's replica has executed the slots of the fork itself, and has not failed to repeat that.
    fn is_witness(&self, copy: &History, fork: Fork) -> bool {
        let has_failed = |it: &Account| it.failed_recheck >= Some(fork.differed) && it.history == *copy;
        copy.installed <= fork.agreed && !self.all().any(|(_, it)| has_failed(it))
    }

    /// The earliest fork between `own` and a copy that is not known to be wrong.
    pub fn open_fork(&self, own: &History) -> Option<Fork> {
        let forks = self.all().filter_map(|(_, account)| Some((own.fork(&account.history)?, account)));
        let open = forks.filter(|(_, Account { history, stop, .. })| {
            !stop.is_some_and(Stop::is_condemned) && self.refute(history).is_none()
        });
        open.map(|(fork, _)| fork).min_by_key(|fork| fork.differed)
    }

    /// The slots of `own` that two replicas have failed to repeat in their rechecks, unless they are proved right. The
    /// replica that executed them first has no other way to learn of that, since all digests in reach are its own. One
    /// failure is not enough, because that recheck may be the wrong execution.
    /// Script: confirm/a_recheck_that_differs_stops_the_group
    pub fn doubt(&self, own: &Account) -> Option<Fork> {
        let failures = || {
            self.all().filter_map(|(_, it)| {
                let fork = Fork { agreed: own.confirmed, differed: it.failed_recheck? };
                let is_shared = it.history.agrees_from(&own.history, fork.differed);
                (is_shared && fork.agreed < fork.differed && !self.confirm(&own.history, fork))
                    .then_some(fork)
            })
        };
        failures().min_by_key(|fork| fork.differed).filter(|_| failures().count() >= 2)
    }

    /// Whether every replica has answered, and has been in the very state that `own` is in.
    pub fn are_unanimous(&self, own: &History) -> bool {
        let agrees = |Account { history, stop, .. }: &Account| {
            !stop.is_some_and(Stop::is_condemned) && own.agrees_from(history, own.applied)
        };
        self.all().filter(|(_, account)| agrees(account)).count() == self.0.quorum().count()
    }

    /// The regions that have answered.
    pub fn answered(&self) -> RegionSet {
        self.0.quorum().regions().filter(|region| self.0[region.index()].is_some()).collect()
    }

    /// The replicas that serve the group from a copy which nothing speaks against.
    pub fn sound(&self) -> RegionSet {
        let is_sound = |account: &Account| account.stop.is_none() && self.refute(&account.history).is_none();
        self.all().filter(|(_, account)| is_sound(account)).map(|(region, _)| region).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Quorum;

    /// The verdicts on an old disk and on the others, of which so many have installed the `empty` state in slot 2.
    fn verdicts(empty: Digest, holders: usize, confirmed: u64) -> [Option<Slot>; 2] {
        let account = |installed, confirmed, digests: &[Digest]| Account {
            history: History { applied: Slot(3), installed: Slot(installed), digests: digests.into() },
            stop: None,
            confirmed: Slot(confirmed),
            assumed: Slot(installed),
            failed_recheck: None,
        };
        let old = account(0, 2, &[3, 2, 1, 0].map(|it| Digest([it; 8])));
        let new = account(2, confirmed, &[Digest([9; 8]), empty]);
        let accounts = Accounts(Quorum::FIVE.each(|region| match region.index() {
            0 => Some(old.clone()),
            index => (index <= holders).then(|| new.clone()),
        }));
        [&old, &new].map(|it| accounts.refute(&it.history))
    }

    /// Bugs 5286 and 5287.
    #[test]
    fn a_majority_that_has_gone_on_from_a_give_up_outvotes_a_disk_from_before_it() {
        let empty = Digest::of_given_up(7);
        assert_eq!(verdicts(empty, 3, 3), [Some(Slot(2)), None]);
        assert_eq!(
            [verdicts(empty, 2, 3), verdicts(empty, 4, 2), verdicts(Digest([7; 8]), 4, 3)],
            [[None; 2]; 3]
        );
    }
}
