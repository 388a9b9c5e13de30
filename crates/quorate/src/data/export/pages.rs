//! Reads a range of groups in order, although many requests are under way, and with a bounded amount of memory.
//!
//! Every page waits for a round trip between regions, and names the next only when it arrives. So the range is cut into
//! *slices* of about one page. Several threads read a slice each, and their chunks are taken one slice after another.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::sync::mpsc::{SyncSender, sync_channel};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow};
use quorate_entity::Offsets;
use quorate_entity::scan::{ScanGroupsRequest, ScanGroupsResponse, position};

use super::{Chunk, Messages};
use crate::client::Client;
use crate::data::tree;

const SLICES_AT_ONCE: usize = 6;
/// A thread waits once so many of its chunks have not been taken.
const CHUNKS_AHEAD: usize = 2;
/// A slice should give about this many bytes of JSON.
const SLICE_BYTES: u128 = 2 << 20;
/// A stopped group is often served again within seconds.
const AWAIT_STOPPED_FOR: Duration = Duration::from_secs(10);
const LOOK_EVERY: Duration = Duration::from_secs(1);

/// Hands all entities of the groups in `range` to `take`, but for those that the `messages` write. The end of the range is that of the `scan`.
pub fn read(
    client: &Client,
    scan: &ScanGroupsRequest,
    range: Range<u128>,
    messages: &Arc<Messages>,
    mut take: impl FnMut(Chunk) -> Result<()>,
) -> Result<()> {
    let slice = |start: u128, end: u128| ScanGroupsRequest {
        start: start.to_be_bytes().into(),
        end: if end < range.end { end.to_be_bytes().into() } else { scan.end.clone() },
        ..scan.clone()
    };
    // Positions are hashes, so the first page shows how wide a slice should be.
    let mut bytes = 0;
    let next = read_page(client, &slice(range.start, range.end), messages, &mut |chunk| {
        bytes += chunk.lines.len() as u128;
        take(chunk)
    })?;
    let Some(mut start) = next else { return Ok(()) };
    let (mut reached, mut slices) = (start, VecDeque::new());
    loop {
        while slices.len() < SLICES_AT_ONCE && start < range.end {
            let width = (reached - range.start).div_ceil(bytes / SLICE_BYTES + 1);
            let end = start.saturating_add(width).min(range.end);
            let ((sender, chunks), client, request) =
                (sync_channel(CHUNKS_AHEAD), client.clone(), slice(start, end));
            let messages = messages.clone();
            slices.push_back((
                end,
                chunks,
                std::thread::spawn(move || read_slice(&client, request, &messages, &sender)),
            ));
            start = end;
        }
        let Some((end, chunks, thread)) = slices.pop_front() else { return Ok(()) };
        for chunk in chunks {
            bytes += chunk.lines.len() as u128;
            take(chunk)?;
        }
        thread.join().expect("reading does not panic")?;
        take(Chunk { next: Some(end), ..Chunk::default() })?;
        reached = end;
    }
}

fn read_slice(
    client: &Client,
    mut request: ScanGroupsRequest,
    messages: &Messages,
    chunks: &SyncSender<Chunk>,
) -> Result<()> {
    let mut send = |chunk| chunks.send(chunk).map_err(|_| anyhow!("the export has ended"));
    while let Some(next) = read_page(client, &request, messages, &mut send)? {
        request.start = next.to_be_bytes().into();
    }
    Ok(())
}

/// The position of the group for which a page has failed. A page fails only for its first group. Any reason counts as a
/// stop, because no node can always tell that a group is lost.
fn stopped_group(error: &anyhow::Error) -> Option<u128> {
    let message = error.downcast_ref::<quorate_port::RpcStatus>()?.to_string();
    let (before, _) = message.split_once(" cannot be read: ")?;
    u128::from_str_radix(before.rsplit(' ').next()?, 16).ok()
}

/// Asks for a page. If its first group is stopped, it returns that, and an empty page that ends after it.
fn ask(client: &Client, request: &ScanGroupsRequest) -> Result<(ScanGroupsResponse, Option<u128>)> {
    let is_stopped = |error: &anyhow::Error| stopped_group(error).is_some();
    let error = match client.insist_unless(&request.project_id, "scanGroups", request, is_stopped) {
        Ok(page) => return Ok((page, None)),
        Err(error) => error,
    };
    let (group, range) = (stopped_group(&error).ok_or(error)?, request.range()?);
    let next = group
        .checked_add(1)
        .map(u128::to_be_bytes)
        .filter(|next| range.is_some_and(|it| *next <= it.end().0));
    Ok((
        ScanGroupsResponse { next: next.map(Vec::from).unwrap_or_default(), ..Default::default() },
        Some(group),
    ))
}

/// Hands the pages of a scan to `take`, for as long as that returns true. Returns the groups that have stayed stopped.
pub fn each(
    client: &Client,
    scan: &ScanGroupsRequest,
    awaited: &[u128],
    mut take: impl FnMut(&ScanGroupsResponse) -> bool,
) -> Result<Vec<u128>> {
    let mut pass = |mut request: ScanGroupsRequest| {
        let mut all_stopped = Vec::new();
        loop {
            let (page, stopped) = ask(client, &request)?;
            all_stopped.extend(stopped);
            if (stopped.is_none() && !take(&page)) || page.next.is_empty() {
                return Ok(all_stopped);
            }
            (request.start, request.start_message) = (page.next, page.next_message);
        }
    };
    retry(scan, pass(scan.clone())?, awaited, |only, _| pass(only))
}

/// Has `read` try the scan of each `stopped` group again for some time, unless all have been `awaited` in vain before.
/// Both return the groups that are still stopped.
pub fn retry(
    scan: &ScanGroupsRequest,
    mut stopped: Vec<u128>,
    awaited: &[u128],
    mut read: impl FnMut(ScanGroupsRequest, Range<u128>) -> Result<Vec<u128>>,
) -> Result<Vec<u128>> {
    let began = Instant::now();
    while stopped.iter().any(|group| !awaited.contains(group)) && began.elapsed() < AWAIT_STOPPED_FOR {
        std::thread::sleep(LOOK_EVERY);
        for group in std::mem::take(&mut stopped) {
            let [start, end] = [group, group + 1].map(|it| it.to_be_bytes().into());
            stopped.extend(read(ScanGroupsRequest { start, end, ..scan.clone() }, group..group + 1)?);
        }
    }
    Ok(stopped)
}

/// Returns where the next page begins, if there is one.
fn read_page(
    client: &Client,
    request: &ScanGroupsRequest,
    messages: &Messages,
    take: &mut dyn FnMut(Chunk) -> Result<()>,
) -> Result<Option<u128>> {
    let (page, stopped) = ask(client, request)?;
    let mut waiting = Vec::new();
    for group in page.groups {
        if group.entities.is_empty() {
            let root = group.root.context("the node has listed a group without its key")?;
            let time = match request.read_time {
                0 => 0,
                exact if exact > Offsets::EXACT => group.version + Offsets::EXACT,
                _ => group.version + page.version_to_time,
            };
            let read = tree::each_batch(client, &root, tree::under(&root, &request.kind), time, |batch| {
                waiting.extend(batch);
                take(messages.spare(std::mem::take(&mut waiting))?)
            });
            match read {
                Err(error) if super::may_pass(&error) => {
                    take(Chunk { broken: Some(error), ..Chunk::default() })?
                }
                read => _ = read?,
            }
        }
        waiting.extend(group.entities);
    }
    let next = (!page.next.is_empty()).then(|| position(&page.next)).transpose()?;
    take(Chunk { next: next.filter(|_| stopped.is_none()), stopped, ..messages.spare(waiting)? })?;
    Ok(next)
}
