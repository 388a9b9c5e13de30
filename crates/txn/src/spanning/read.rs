//! A read of a transaction that spans groups.
//!
//! Groups have no common snapshot. So each read is a current one, and afterwards all that the transaction has read is checked. If
//! nothing has changed between its read and its check, it was all true at the instant when the last read ended.

use futures_util::future::try_join_all;
use quorate_entity::{Basis, Heed};
use quorate_protocol::rules::SpanRule;
use quorate_protocol::{GroupId, Slot};

use super::patience::Patience;
use super::{Checked, Claim, States};
use crate::Reads;

/// So often a read is made while only its own groups keep changing.
const MAX_TRIES: usize = 4;

/// Returns what `make` has read, unless the transaction must be aborted. `earlier` has the claims of all its other reads, of which none
/// may be in progress. `renew` is told of the groups among those that are found unchanged, as [`Reads::renew`] is.
pub async fn read<S: States, T>(
    states: &S,
    mut earlier: Vec<Claim>,
    mut renew: impl FnMut(GroupId, Slot),
    make: impl AsyncFn() -> Result<(T, Reads), S::Error>,
) -> Result<Option<(T, Reads)>, S::Error> {
    earlier.retain(|_| SpanRule::EarlierReadsAreChecked.holds());
    // Provisional reads hold only from their first check on, which must therefore come before the new read.
    let is_provisional = earlier.iter().any(|it| matches!(it, Claim::Group(.., Basis::Provisional(_))));
    if is_provisional && !all_hold(states, &mut earlier, &mut renew).await? {
        return Ok(None);
    }
    let patience = Patience::default();
    let tries = async {
        for _ in 0..MAX_TRIES {
            let (answer, mut reads) = make().await?;
            let is_of_one_instant = reads.groups.len() <= 1 && reads.watches.is_empty();
            let mut own = reads.claims();
            own.retain(|_| !is_of_one_instant && SpanRule::OwnReadsAreChecked.holds());
            let checks = futures_util::future::try_join(
                all_hold(states, &mut earlier, &mut renew),
                all_hold(states, &mut own, |group, slot| reads.renew(group, slot)),
            );
            match checks.await? {
                (true, true) => return Ok(Some((answer, reads))),
                (true, false) => patience.note_rival(),
                (false, _) => break,
            }
        }
        Ok(None)
    };
    patience.bound(states, tries).await.unwrap_or(Ok(None))
}

async fn all_hold<S: States>(
    states: &S,
    claims: &mut [Claim],
    mut renew: impl FnMut(GroupId, Slot),
) -> Result<bool, S::Error> {
    let answers = try_join_all(claims.iter().map(|claim| states.check(claim, Heed::Wait))).await?;
    for (claim, answer) in claims.iter_mut().zip(answers) {
        let Checked::Holds { slot, .. } = answer else { return Ok(false) };
        if let Some(group) = claim.renew(slot) {
            renew(group, slot);
        }
    }
    Ok(true)
}
