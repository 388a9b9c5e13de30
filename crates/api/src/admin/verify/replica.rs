//! A replica's part in verification: checksums of what is on its disk. A [`Reader`](super::Reader) runs these past all caches.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::ops::ControlFlow;
use std::time::{Duration, Instant};

use quorate_protocol::{Disk, GroupId, Slot};
use quorate_storage::{Checksum, Error, Reach, Result, Store, View};
use serde::{Deserialize, Serialize};

const GROUPS_PER_SURVEY: usize = 10_000;
/// No further checksum is begun after this long, unless it is a group's first.
const EFFORT: Duration = Duration::from_secs(2);
const LOOK_EVERY: Duration = Duration::from_millis(3);
const MAX_WATCH_TIME: Duration = Duration::from_secs(3);
const MOMENTS_PER_GROUP: usize = 16;

/// A replica's copy of a group at one moment.
#[derive(Serialize, Deserialize)]
pub struct Sighting {
    pub group: GroupId,
    pub checksum: Checksum,
    /// The replica does not serve the group.
    pub is_stopped: bool,
}

fn sight(store: &Store, view: &View) -> Result<Sighting> {
    Ok(Sighting {
        group: view.group(),
        checksum: view.checksum()?,
        is_stopped: store.is_stopped(view.group()),
    })
}

#[derive(Serialize, Deserialize)]
pub struct Survey {
    pub groups: Vec<Sighting>,
    /// The groups in which an index did not match the entities.
    pub misindexed: Vec<GroupId>,
    /// The groups of which this replica's copy cannot be read.
    pub damaged: Vec<GroupId>,
    /// It lists every group up to this one that has applied anything.
    pub through: GroupId,
}

/// The first groups of a range, each as it is now. A `missing` one counts as damaged, whatever the disk has of it.
pub fn survey(store: &Store, first: GroupId, last: GroupId, missing: &BTreeSet<GroupId>) -> Result<Survey> {
    let mut found = Vec::new();
    store.scan(first, last, &mut |group, _, head| {
        found.extend((head.applied > Slot(0)).then_some(group));
        if found.len() > GROUPS_PER_SURVEY { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
    })?;
    let began = Instant::now();
    let (mut groups, mut misindexed, mut damaged) = (Vec::new(), Vec::new(), Vec::new());
    for group in BTreeSet::from_iter(
        found.into_iter().chain(missing.iter().copied().filter(|it| (first..=last).contains(it))),
    ) {
        let examine = |view: View| {
            store.note_owner(&view)?;
            Ok((sight(store, &view)?, store.check_indexes(&view)?))
        };
        match unless_damaged(store.view(group, Reach::Sweep).and_then(examine))? {
            Some((sighting, has_right_indexes)) if !missing.contains(&group) => {
                groups.push(sighting);
                misindexed.extend((!has_right_indexes).then_some(group));
            }
            _ => damaged.push(group),
        }
        if groups.len() + damaged.len() == GROUPS_PER_SURVEY || began.elapsed() > EFFORT {
            return Ok(Survey { groups, misindexed, damaged, through: group });
        }
    }
    Ok(Survey { groups, misindexed, damaged, through: last })
}

/// A damaged group must not keep the others from being compared.
fn unless_damaged<T>(read: Result<T>) -> Result<Option<T>> {
    match read {
        Err(Error::GroupDamaged(_)) => Ok(None),
        read => read.map(Some),
    }
}

/// Each group at several of the slots that it passes through in the next `length`.
///
/// The replicas of a busy group are never at the same slot at the same time, but they pass through
/// the same ones. All prefer the roundest numbers, so that the few which they keep coincide.
pub fn watch(store: &Store, groups: &[GroupId], length: Duration) -> Result<Vec<Sighting>> {
    let roundness = |view: &View| Reverse(view.head().applied.0.trailing_zeros());
    let mut moments = vec![Vec::<View>::new(); groups.len()];
    let began = Instant::now();
    loop {
        for (&group, kept) in groups.iter().zip(&mut moments) {
            let Some(view) = unless_damaged(store.view(group, Reach::Sweep))? else { continue };
            if kept.iter().all(|earlier| earlier.head() != view.head()) {
                kept.push(view);
                kept.sort_by_key(roundness);
                kept.truncate(MOMENTS_PER_GROUP);
            }
        }
        if began.elapsed() >= length.min(MAX_WATCH_TIME) {
            break;
        }
        std::thread::sleep(LOOK_EVERY);
    }
    let began = Instant::now();
    let mut sightings = Vec::new();
    for rank in (0..MOMENTS_PER_GROUP).take_while(|&rank| rank == 0 || began.elapsed() < EFFORT) {
        for view in moments.iter().filter_map(|kept| kept.get(rank)) {
            sightings.extend(unless_damaged(sight(store, view))?);
        }
    }
    Ok(sightings)
}
