//! `quorate export`.

mod destination;
mod messages;
mod moment;
mod pages;
mod senders;

use std::io::ErrorKind;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use prost::Message;
use quorate_backup::{parse_time, show_time};
use quorate_entity::pb;
use quorate_entity::scan::{ScanGroupsRequest, position};
use quorate_json::Form;

use super::groups::Selection;
use super::notation::show_key;
use super::progress::{Progress, count};
use super::{Common, tree};
use crate::client::Client;
use crate::output::{printable, remark};
use destination::{Destination, Flags};
use messages::Messages;

/// The kind that makes a scan one of queued messages.
const OUTBOX: &str = "__outbox__";

/// Write entities as JSON lines, in Datastore's own form, for `quorate import`.
///
/// Without a key, --database or --namespace, it writes the whole project. The result has every write that
/// was acknowledged before the command began. It shows all groups at one time, and so no part of a transaction,
/// and as if all messages that were queued by then had arrived.
#[derive(clap::Args)]
#[command(
    after_help = "Examples:\n  quorate export User/ada > ada.jsonl\n  quorate export --kind Message --output mail.jsonl"
)]
pub struct Args {
    /// Only these entities and their descendants, such as the group User/ada
    #[arg(value_name = "KEY", conflicts_with_all = ["part", "resume"])]
    keys: Vec<String>,
    /// Write to this file, which is replaced only once the export is complete [default: standard output]
    #[arg(long, short, value_name = "FILE")]
    output: Option<PathBuf>,
    /// Go on with an interrupted export to the same file, if there is one, instead of beginning again
    #[arg(long, requires = "output")]
    resume: bool,
    /// Do not wait for queued messages to arrive. The export then lacks those that have not
    #[arg(long)]
    no_wait: bool,
    /// Show each group at its own moment. That needs no earlier states, but may hold part of a transaction over several groups, or a commit without its messages
    #[arg(long)]
    group_by_group: bool,
    /// Show the groups at this time of the last hour, such as 2027-01-08T14:05:00Z. Give all parts of an export the same one
    #[arg(long, value_name = "T", value_parser = parse_time, conflicts_with = "group_by_group")]
    time: Option<u64>,
    #[command(flatten)]
    selection: Selection,
    #[command(flatten)]
    common: Common,
}

/// Some whole lines of an export.
#[derive(Default)]
pub struct Chunk {
    pub lines: Vec<u8>,
    entities: u64,
    /// If it ends with a group: the position from which a scan gives all that follows.
    next: Option<u128>,
    /// The position of a group that is left out here, since it is stopped.
    stopped: Option<u128>,
    /// Why a large group, of which earlier chunks may have a part, could not be read to its end.
    broken: Option<anyhow::Error>,
}

impl Chunk {
    pub fn of(results: Vec<pb::EntityResult>) -> Result<Chunk> {
        let (form, mut lines) = (Form::of("Entity").expect("Datastore has entities"), Vec::new());
        for entity in results.iter().flat_map(|result| &result.entity) {
            form.write_exact_json(&entity.encode_to_vec(), &mut lines)?;
            lines.push(b'\n');
        }
        Ok(Chunk {
            lines: printable(str::from_utf8(&lines)?).into(),
            entities: results.iter().flat_map(|result| &result.entity).count() as u64,
            ..Chunk::default()
        })
    }
}

pub fn run(
    Args { keys, output, resume, no_wait, group_by_group, time, selection, common }: Args,
) -> Result<()> {
    let keys = common.keys(&keys)?;
    keys.iter().try_for_each(tree::check_complete).context("to export a kind, use --kind")?;
    let (client, mut scan) =
        (common.target.connect()?, ScanGroupsRequest { with_entities: true, ..selection.request(&common) });
    ensure!(scan.kind != OUTBOX, "queued messages cannot be exported, but only what they write");
    ensure!(time != Some(0), "--time must be in the last hour");
    if time.is_none() && !group_by_group && (position(&scan.start)? > 0 || !scan.end.is_empty()) {
        remark!(
            "This part has its own time, so a transaction may be split between parts. Give them all one --time."
        );
    }
    let mut destination =
        Destination::open(output.as_deref(), &scan, Flags { no_wait, group_by_group }, resume)?;
    let arrived = if no_wait { Ok(Vec::new()) } else { await_messages(&client, &common.project) };
    let mut uncovered = arrived.as_ref().cloned().unwrap_or_default();
    // A stopped sender or receiver must not keep all other groups from being written.
    let (proceeding, mut arrived) = match arrived {
        Err(error) if !may_pass(&error) => (Err(error), Ok(())),
        arrived => (Ok(()), arrived.and_then(|senders| check_none_stopped(&senders))),
    };
    let mut export = |destination: &mut Destination| {
        scan.read_time = 0;
        if group_by_group {
            destination.give_up_time();
        } else {
            scan.read_time = destination.time(|| match time {
                Some(time) => Ok(time),
                // A read of one group shows one state by itself, and only messages are matched to it by time.
                None if keys.len() == 1 && no_wait => Ok(0),
                None => moment::covering(&client, moment::scans(&keys, &scan)?, &mut uncovered),
            })?;
            ensure!(
                time.is_none_or(|time| time == scan.read_time),
                "the interrupted export had the time {}. Repeat that, or leave out --resume to begin again",
                show_time(scan.read_time)
            );
        }
        if scan.read_time != 0 && !no_wait && arrived.is_ok() && destination.lacks_messages() {
            match Messages::find(&client, &keys, &scan, &mut uncovered) {
                Ok(messages) => destination.keep_messages(messages),
                Err(error) if may_pass(&error) => arrived = Err(error),
                Err(error) => return Err(error),
            }
        }
        if arrived.is_err() || !uncovered.is_empty() {
            destination.forbid_resuming();
        }
        match keys.is_empty() {
            true => export_groups(&client, &scan, &uncovered, destination),
            false => export_keys(&client, &keys, &scan, destination),
        }
    };
    let has_lost_its_time = |error: &anyhow::Error| format!("{error:#}").contains("read_time");
    let exported = proceeding.and_then(|()| {
        for _ in 1..tree::MAX_READINGS {
            match export(&mut destination) {
                Err(error) if has_lost_its_time(&error) && time.is_none() && destination.begin_again()? => {}
                ended => return ended,
            }
        }
        export(&mut destination)
    });
    let exported = exported.and_then(|()| {
        arrived.context("it may lack queued messages (--no-wait goes without them)")?;
        check_none_stopped(&uncovered)
            .context("it may lack the last writes of groups that were stopped as it began")
    });
    let exported = exported.map_err(|error| match has_lost_its_time(&error) {
        true => error.context("the export's time can no longer be read (--group-by-group goes without one)"),
        false => error,
    });
    let is_unread = |error: &anyhow::Error| {
        error.downcast_ref::<std::io::Error>().is_some_and(|it| it.kind() == ErrorKind::BrokenPipe)
    };
    match exported.and_then(|()| destination.finish()) {
        Ok(()) => remark!("Exported {} from project {}.", count(destination.entities()), common.project),
        Err(error) if is_unread(&error) && output.is_none() => {}
        Err(error) => return Err(error.context(destination.abandon())),
    }
    Ok(())
}

fn may_pass(error: &anyhow::Error) -> bool {
    error.downcast_ref().is_some_and(quorate_port::RpcStatus::may_pass)
}

/// A queued message is an entity only once it has arrived. Any group may have sent one to those that are exported.
/// Returns the stopped groups, which cannot tell.
fn await_messages(client: &Client, project: &str) -> Result<Vec<u128>> {
    let request = senders::all_outboxes(project, 0);
    let stopped = pages::each(client, &request, &[], |_| true);
    stopped.context("cannot make sure that all queued messages have arrived (--no-wait goes without them)")
}

fn export_keys(
    client: &Client,
    keys: &[pb::Key],
    scan: &ScanGroupsRequest,
    destination: &mut Destination,
) -> Result<()> {
    let (mut progress, messages) = (Progress::new(), destination.messages());
    for key in keys {
        let mut is_there = !scan.kind.is_empty() || messages.write_under(key);
        tree::each_batch(client, key, tree::under(key, &scan.kind), scan.read_time, |batch| {
            is_there |= !batch.is_empty();
            destination.write(&messages.spare(batch)?, &mut progress, None)
        })?;
        ensure!(is_there, "there is nothing at or under {} in project {}", show_key(key), scan.project_id);
    }
    destination.write(&messages.written(), &mut progress, None)
}

fn export_groups(
    client: &Client,
    scan: &ScanGroupsRequest,
    awaited: &[u128],
    destination: &mut Destination,
) -> Result<()> {
    let (start, end) =
        (position(&scan.start)?, if scan.end.is_empty() { u128::MAX } else { position(&scan.end)? });
    let (mut progress, mut reached) = (Progress::new(), destination.resumes_at().unwrap_or(start));
    let (mut stopped, messages) = (Vec::new(), Arc::new(destination.messages()));
    let mut broken = Vec::new();
    pages::read(client, scan, reached..end, &messages, |mut chunk| {
        reached = chunk.next.unwrap_or(reached);
        if let Some(why) = chunk.broken.take() {
            broken.push(why);
            destination.forbid_resuming();
        }
        // An export that is resumed must begin at the first group that was left out.
        chunk.next = chunk.stopped.or(chunk.next).filter(|_| stopped.is_empty());
        stopped.extend(chunk.stopped);
        destination.write(&chunk, &mut progress, Some((reached - start) as f64 / (end - start) as f64))
    })?;
    let stopped = pages::retry(scan, stopped, awaited, |only, range| {
        let mut stopped = Vec::new();
        pages::read(client, &only, range, &messages, |mut chunk| {
            stopped.extend(chunk.stopped);
            broken.extend(chunk.broken.take());
            destination.write(&Chunk { next: None, ..chunk }, &mut progress, None)
        })?;
        Ok(stopped)
    })?;
    destination.write(&messages.written(), &mut progress, None)?;
    let why = broken
        .iter()
        .chain(&check_none_stopped(&stopped).err())
        .map(|it| format!("{it:#}"))
        .collect::<Vec<_>>();
    ensure!(why.is_empty(), "some groups are left out, and all others are written: {}", why.join("; "));
    Ok(())
}

fn check_none_stopped(stopped: &[u128]) -> Result<()> {
    let ids = Vec::from_iter(stopped.iter().map(|group| format!("{group:032x}"))).join(", ");
    ensure!(stopped.is_empty(), "these groups are stopped or lost: {ids}. See `quorate diverged --help`");
    Ok(())
}
