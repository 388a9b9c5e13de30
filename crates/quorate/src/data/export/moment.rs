//! Finding the one time at which an export reads all its groups.
//!
//! No clock can tell it, since an acknowledged write may have a version that is ahead of any. So the groups are scanned once for their versions.

use std::time::{Duration, Instant};

use anyhow::Result;
use quorate_entity::scan::{ScanGroupsRequest, ScanGroupsResponse};
use quorate_entity::{Read, Scope, pb};
use quorate_protocol::GroupId;

use crate::client::Client;
use crate::output::remark;

/// A node names no time that is over two minutes ahead of its clock.
const LONGEST_WAIT: Duration = Duration::from_secs(130);

/// A time that covers every write to the groups of these scans that has been acknowledged. It is 0 if the cluster can name none.
/// The groups that cannot be read are added to `uncovered`.
pub fn covering(client: &Client, scans: Vec<ScanGroupsRequest>, uncovered: &mut Vec<u128>) -> Result<u64> {
    let (mut time, mut stopped) = (Some(0), Vec::new());
    let first = scans.first().cloned();
    for scan in scans {
        stopped.extend(super::pages::each(
            client,
            &ScanGroupsRequest { with_entities: false, ..scan },
            uncovered,
            |page| {
                let covering = page.exactly_covered_by.max(page.covered_by);
                time = time.filter(|_| covering != 0).map(|time| covering.max(time));
                time.is_some()
            },
        )?);
        if time.is_none() {
            remark!(
                "This export shows each group at its own moment, because wrong clocks have left a group with a version in the future."
            );
            return Ok(0);
        }
    }
    uncovered.extend(stopped);
    if let Some((scan, read_time)) = first.zip(time) {
        await_time(client, &only(GroupId::default(), ScanGroupsRequest { read_time, ..scan }));
    }
    Ok(time.unwrap_or(0))
}

/// Waits until the node's clock has reached the time of this scan. Any other failure is left to the export's own calls.
fn await_time(client: &Client, scan: &ScanGroupsRequest) {
    let is_early = || {
        let answer = client.datastore::<ScanGroupsResponse>(&scan.project_id, "scanGroups", scan);
        answer.is_err_and(|why| format!("{why:#}").contains("by this node's clock"))
    };
    if is_early() {
        remark!(
            "Some write has a time that the clocks have yet to reach, so the export waits for up to two minutes."
        );
        let began = Instant::now();
        while began.elapsed() < LONGEST_WAIT && is_early() {
            std::thread::sleep(Duration::from_millis(500));
        }
    }
}

/// The scans of the groups of these keys. Without any, that is the export's own.
pub fn scans(keys: &[pb::Key], scan: &ScanGroupsRequest) -> Result<Vec<ScanGroupsRequest>> {
    match keys {
        [] => Ok(vec![scan.clone()]),
        _ => keys.iter().map(|key| scan_of(&scan.project_id, key)).collect(),
    }
}

pub fn group_of(project: &str, key: &pb::Key) -> Result<GroupId> {
    let database = key.partition_id.as_ref().map_or("", |it| &it.database_id);
    Ok(Read::lookups(Scope::new(project, database)?, vec![key.clone()], None)?.remove(0).0)
}

fn scan_of(project: &str, key: &pb::Key) -> Result<ScanGroupsRequest> {
    let all = ScanGroupsRequest {
        project_id: project.into(),
        all_databases: true,
        all_namespaces: true,
        ..Default::default()
    };
    Ok(only(group_of(project, key)?, all))
}

/// The same scan of only this group.
pub fn only(group: GroupId, scan: ScanGroupsRequest) -> ScanGroupsRequest {
    let end = u128::from_be_bytes(group.0).checked_add(1);
    ScanGroupsRequest {
        start: group.0.into(),
        end: end.map(|end| end.to_be_bytes().into()).unwrap_or_default(),
        ..scan
    }
}
