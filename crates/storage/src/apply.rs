//! The unsynced way in: chosen entries become rows.

use bytes::Bytes;
use quorate_entity::{Applied, Catalog};
use quorate_protocol::{Entry, GroupId, Head};

use crate::engine::{Engine, Reach, sized_batch};
use crate::layout::{self, State};
use crate::log::Log;
use crate::rows::GroupRows;
use crate::{Error, Result};

pub fn apply(
    engine: &Engine,
    log: &Log,
    catalog: &Catalog,
    group: GroupId,
    entries: &[Entry],
    head: Head,
) -> Result<Applied> {
    let _exclusive = engine.fronts.lock(group);
    let reader = engine.latest(Reach::Disk);
    let front = engine.front(group, Reach::Disk)?;
    let State { head: old, mut digest, generation, mut trail } = front.state;
    if old.applied.0.checked_add(entries.len() as u64) != Some(head.applied.0) {
        return Err(Error::Refused(format!(
            "{} entries do not lead from slot {} of group {group} to slot {}",
            entries.len(),
            old.applied.0,
            head.applied.0
        )));
    }
    let rows = GroupRows { reader, group, front: &front };
    let applied = quorate_entity::apply(&rows, catalog, old.applied.next(), entries)?;

    let mut slot = old.applied;
    for entry in entries {
        let encoded = layout::encode(entry);
        slot = slot.next();
        digest = layout::chain(digest, &encoded);
        trail = log.append(group, slot, trail, &encoded);
    }

    let rows_bytes = applied.changes.iter().map(|(key, row)| key.len() + row.as_ref().map_or(0, Bytes::len));
    let mut batch = sized_batch(rows_bytes.chain([front.size()]));
    let mut front = rows.revise(&mut batch, &applied.changes);
    front.state = State { head, digest, generation, trail };
    engine.commit_front(batch, group, &front)?;
    Ok(applied)
}
