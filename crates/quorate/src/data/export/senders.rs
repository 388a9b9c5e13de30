//! Which groups may have had a message on its way to an export's groups at its time.
//!
//! Any group of the project may, so an export without keys reads all outboxes. One with keys must not look at every group. It waits
//! until all messages up to its time have arrived. The senders are then those whose marks in its groups have moved since that time.

use std::collections::BTreeSet;

use anyhow::{Context, Result};
use prost::Message;
use quorate_entity::pb;
use quorate_entity::scan::{Marks, ScanGroupsRequest, ScanGroupsResponse};
use quorate_protocol::GroupId;

use super::{moment, pages};
use crate::client::Client;

/// A scan of all the project's outboxes.
pub fn all_outboxes(project: &str, read_time: u64) -> ScanGroupsRequest {
    let (project_id, kind) = (project.into(), super::OUTBOX.into());
    ScanGroupsRequest { project_id, kind, read_time, start: vec![0], ..Default::default() }
}

/// The scans that list those senders' messages at this time. The groups that cannot be read are added to `uncovered`.
pub fn scans(
    client: &Client,
    project: &str,
    keys: &[pb::Key],
    time: u64,
    uncovered: &mut Vec<u128>,
) -> Result<Vec<ScanGroupsRequest>> {
    let all = all_outboxes(project, time);
    let Some(earlier) = marks(client, project, keys, time)?.filter(|_| !keys.is_empty()) else {
        return Ok(vec![all]);
    };
    let waiting = ScanGroupsRequest { awaits_messages: true, ..all.clone() };
    let stopped = pages::each(client, &waiting, uncovered, |_| true)?;
    uncovered.extend(stopped);
    let Some(present) = marks(client, project, keys, 0)? else { return Ok(vec![all]) };
    let sender =
        |(_, mark): &(_, Vec<u8>)| mark.first_chunk().copied().context("the node has listed a damaged mark");
    let senders = present.difference(&earlier).map(sender).collect::<Result<BTreeSet<_>>>()?;
    Ok(senders.into_iter().map(|sender| moment::only(GroupId(sender), all.clone())).collect())
}

/// A receiver, and one of its marks.
type Mark = (GroupId, Vec<u8>);

/// The marks of the keys' groups at this time, or at present if it is 0. A cluster before version 14 lists none, nor does an erased group.
fn marks(client: &Client, project: &str, keys: &[pb::Key], read_time: u64) -> Result<Option<BTreeSet<Mark>>> {
    let mut found = BTreeSet::new();
    for key in keys {
        let receiver = moment::group_of(project, key)?;
        let mut request = ScanGroupsRequest {
            project_id: project.into(),
            database_id: key.partition_id.clone().unwrap_or_default().database_id,
            marks_of: Some(key.encode_to_vec().into()),
            read_time,
            // An older node ignores `marks_of`, and scans this empty range.
            end: vec![0],
            ..Default::default()
        };
        loop {
            let response: ScanGroupsResponse = client.insist(project, "scanGroups", &request)?;
            let Some(page) = response.marks.filter(|page| *page != Marks::withheld()) else {
                return Ok(None);
            };
            found.extend(page.marks.into_iter().map(|mark| (receiver, mark)));
            if page.next.is_empty() {
                break;
            }
            request.start_message = page.next;
        }
    }
    Ok(Some(found))
}
