//! `quorate backup erasures`: the groups that a restore to an earlier time would bring back although they have been erased.

use std::ops::RangeInclusive;
use std::sync::Mutex;

use anyhow::Result;
use prost::Message;
use quorate_backup::{Backup, Point, Restored, show_time};
use quorate_entity::pb;
use quorate_protocol::GroupId;
use serde_json::json;

use crate::data::notation::show_key;
use crate::output::{arguments, remark, say};

/// The key of a group's root, unless it has no entity.
pub fn root_of(group: &Restored) -> Option<pb::Key> {
    let key = pb::EntityResult::decode(group.entities.first()?.1.clone()).ok()?.entity?.key?;
    Some(pb::Key { path: key.path.get(..1)?.into(), ..key })
}

/// What `pick` makes of the groups in these ranges, as they were at that time, or else at the backup's end.
fn gather<T: Send>(
    backup: &Backup,
    time: Option<u64>,
    ranges: &[RangeInclusive<GroupId>],
    pick: impl Fn(&Restored) -> Option<T> + Sync,
) -> Result<Vec<T>> {
    let found = Mutex::new(Vec::new());
    let take = |groups: Vec<Restored>| {
        found.lock().expect("no thread panics").extend(groups.iter().filter_map(&pick));
        Ok(())
    };
    Point::choose(backup, time, None)?.read(backup, ranges, super::backup::threads(), &take, &drop)?;
    Ok(found.into_inner().expect("no thread panics"))
}

/// Lists the groups that had entities at the time `since`, and have been erased after it.
pub fn list(backup: &Backup, since: u64, as_json: bool) -> Result<()> {
    let all = [GroupId::default()..=GroupId([u8::MAX; 16])];
    let tally = backup.tally()?;
    let version = tally.version_at(since);
    let erased = gather(backup, None, &all, |it| (it.erased > version).then_some((it.group, it.erased)))?;
    let erased = std::collections::BTreeMap::from_iter(erased);
    let ranges = Vec::from_iter(erased.keys().map(|&group| group..=group));
    let mut named = gather(backup, Some(since), &ranges, |it| Some((*erased.get(&it.group)?, root_of(it)?)))?;
    named.sort_by_key(|(time, _)| *time);
    for (time, root) in &named {
        let pb::PartitionId { project_id, database_id, namespace_id } =
            root.partition_id.clone().unwrap_or_default();
        let (time, key) = (tally.show(*time), show_key(root));
        match as_json {
            true => say!(
                "{}",
                json!({ "erased": time, "project": project_id, "database": database_id, "namespace": namespace_id, "key": key })
            )?,
            false => {
                let places =
                    [("--project", project_id), ("--database", database_id), ("--namespace", namespace_id)];
                say!("{time} {}", arguments(places.into_iter().filter(|(_, name)| !name.is_empty()), &key))?
            }
        }
    }
    remark!(
        "A restore to {} brings back {} erased groups. The backup ends at {}, and may lack later erasures.",
        show_time(since),
        named.len(),
        tally.show(tally.end())
    );
    Ok(())
}
