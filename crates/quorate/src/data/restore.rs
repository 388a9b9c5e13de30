//! `quorate restore`: one group, as a backup has it, into a running cluster.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{BufWriter, Write};
use std::path::PathBuf;
use std::sync::Mutex;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use prost::Message;
use quorate_backup::{Backup, Point, Restored, counts_since, parse_time, partners_since, show_time};
use quorate_entity::pb;
use quorate_entity::pb::mutation::{ConflictDetectionStrategy, Operation};
use quorate_protocol::GroupId;
use serde_json::json;

use super::export::Chunk;
use super::notation::{parse_key, show_key};
use super::progress::{Progress, count};
use super::writer::{Writer, Written};
use super::{Common, tree};
use crate::client::Client;
use crate::operator::backup::{self, Key};
use crate::operator::erasures::root_of;
use crate::output::{arguments, quoted, remark, say};

/// Put one group back as it was at an earlier time, from a backup
///
/// Without --apply it only shows the difference. With it, the group's present state is first saved to a
/// file. The restore takes many commits, and overwrites nothing that is written meanwhile. If it is
/// interrupted, or fails because a client has deleted something meanwhile, run it again with the same --time.
#[derive(clap::Args)]
pub struct Args {
    /// The backup: file:///FOLDER or s3://BUCKET/PREFIX
    #[arg(long, value_name = "URL")]
    from: String,
    /// In RFC 3339, such as 2027-01-08T14:05:00Z [default: the latest that the backup has]
    #[arg(long, value_name = "T", value_parser = parse_time)]
    time: Option<u64>,
    /// The group's root key, such as User/ada
    #[arg(long, value_name = "KEY")]
    group: String,
    /// Make the changes
    #[arg(long)]
    apply: bool,
    /// Leave the entities that were written after T as they are, and bring back only those that were deleted
    #[arg(long, conflicts_with = "discard_newer")]
    keep_newer: bool,
    /// Undo the writes after T too, so that the group is exactly as it was
    #[arg(long)]
    discard_newer: bool,
    /// The folder in which the present state is saved
    #[arg(long, value_name = "DIR", default_value = ".")]
    save_in: PathBuf,
    #[command(flatten)]
    key: Key,
    #[command(flatten)]
    common: Common,
}

/// So many of the groups that it has dealt with are shown by their keys, and the others by their ids.
const MAX_NAMED: usize = 10;

/// A group's entities by their encoded keys.
type Entities = BTreeMap<Vec<u8>, pb::EntityResult>;

/// An entity that is not as it was.
struct Difference {
    key: pb::Key,
    past: Option<pb::Entity>,
    /// Its present version, or zero if it is missing.
    version: i64,
}

impl Difference {
    fn is_newer(&self) -> bool {
        self.version != 0
    }

    fn name(&self) -> &'static str {
        match (&self.past, self.is_newer()) {
            (Some(_), false) => "deleted",
            (Some(_), true) => "changed",
            (None, _) => "created",
        }
    }

    /// The mutation that undoes it, unless the entity has been written since the group was read at that version.
    fn undo(self, read_at: i64) -> pb::Mutation {
        let base = if self.is_newer() { self.version } else { read_at };
        pb::Mutation {
            operation: Some(self.past.map_or(Operation::Delete(self.key), Operation::Upsert)),
            conflict_detection_strategy: Some(ConflictDetectionStrategy::BaseVersion(base)),
            ..Default::default()
        }
    }
}

fn by_key(result: pb::EntityResult) -> (Vec<u8>, pb::EntityResult) {
    (
        result.entity.as_ref().and_then(|it| it.key.as_ref()).map(Message::encode_to_vec).unwrap_or_default(),
        result,
    )
}

pub fn run(args: Args) -> Result<()> {
    let (Common { json, project, .. }, client) = (&args.common, args.common.target.connect()?);
    let root = parse_key(&args.group, &args.common.partition())?;
    tree::check_complete(&root)?;
    let (name, top) = (show_key(&root), show_key(&pb::Key { path: root.path[..1].into(), ..root.clone() }));
    ensure!(name == top, "{name} is not the root of its group. Use --group {}", quoted(&top));
    let (past, time, partners) = read_past(&args, &root).context("nothing was restored")?;
    let mut present = Entities::new();
    let read_at = tree::each_batch(&client, &root, tree::under(&root, ""), 0, |batch| {
        present.extend(batch.into_iter().map(by_key));
        Ok(())
    })?;
    ensure!(
        !past.is_empty() || !present.is_empty(),
        "there was nothing at or under {name} in project {project} at {time}, and there is nothing now"
    );
    let mut in_place = BTreeSet::from_iter(past.keys().filter(|key| present.contains_key(*key)).cloned());
    let mut differences = compare(past, &present);
    let newer = differences.iter().filter(|it| it.is_newer()).count() as u64;
    let deleted = differences.len() as u64 - newer;
    let choice =
        format!("{} of {name} had writes after {time}. Add --keep-newer or --discard-newer", count(newer));
    if !partners.is_empty() && !differences.is_empty() {
        remark!(
            "Since {time}, {name} has shared transactions or messages with {partners}. A restore leaves their parts of \
             those as they are."
        );
    }
    if !args.apply {
        for difference in &differences {
            let (key, change) = (show_key(&difference.key), difference.name());
            if *json { say!("{}", json!({ "key": key, "since": change })) } else { say!("{change}  {key}") }?;
        }
        if !json {
            say!("Since {time}, {name} has had {} deleted, and {newer} changed or created.", count(deleted))?;
            let flags = if newer > 0 && !args.keep_newer && !args.discard_newer {
                ", and --keep-newer or --discard-newer"
            } else {
                ""
            };
            say!(
                "Nothing was changed.{}",
                if differences.is_empty() {
                    String::new()
                } else {
                    format!(" To restore it, add --apply{flags}.")
                }
            )?;
        }
        return Ok(());
    }
    ensure!(newer == 0 || args.keep_newer || args.discard_newer, "nothing was restored: {choice}");
    differences.retain(|it| args.discard_newer || !it.is_newer());
    if let Some(deleted) =
        differences.iter_mut().find(|it| it.key.path.len() == 1).and_then(|it| it.past.as_mut())
        && args.keep_newer
        && newer > 0
        && let Err(why) = raise_counters(&args, deleted, parse_time(&time)?)
    {
        remark!("Any counters of {name} may be behind the numbers of the newer entities: {why:#}");
    }
    crate::operator::ttl::check_none_expired(&client, project, differences.iter().flat_map(|it| &it.past))
        .context("nothing was restored")?;
    differences.iter().for_each(|it| _ = in_place.remove(&it.key.encode_to_vec()));
    let mut way_back = None;
    if !differences.is_empty() {
        let commands = way_back.insert(save(&args, &name, present).context("nothing was restored")?);
        if *json {
            say!("{}", json!({ "to_return": commands }))
        } else {
            say!("The present state is saved. To return to it:\n  {commands}")
        }?;
    }
    let Written { entities: restored, conflicts, .. } = undo(&client, project, differences, read_at)
        .with_context(|| format!("{name} may be restored in part, so run this again"))?;
    for key in &conflicts {
        remark!("{} was written during the restore, and is left as it is.", show_key(key));
    }
    if restored > 0 {
        check_still_there(&client, &root, in_place)
            .with_context(|| format!("{name} may be restored in part, so run this again"))?;
    }
    let kept = conflicts.len() as u64 + if args.discard_newer { 0 } else { newer };
    match json {
        true => say!("{}", json!({ "group": name, "time": time, "restored": restored, "kept_newer": kept })),
        false => {
            say!("Restored {name} to {time}: {} put back or removed, and {kept} newer kept.", count(restored))
        }
    }
}

/// The group as the backup has it, and in words the time of that and its partners since.
fn read_past(args: &Args, root: &pb::Key) -> Result<(Entities, String, String)> {
    let (backup, group) = (args.key.open(&args.from)?, quorate_entity::group_of(root)?);
    let (label, target) = (backup.label(), &args.common.target);
    let status = backup::status(target)?;
    if !status.clusters.contains(&label.cluster.to_string()) {
        bail!(backup.foreign("To get at its data, run `quorate serve --restore-from`, and export from that"));
    }
    let tally = backup.tally()?;
    let (covered, version) = (tally.end(), args.time.map(|time| tally.version_at(time)));
    let is_running = status.running.is_some_and(|running| running.id == label.id);
    if is_running && args.time.is_some_and(|time| Some(covered) < version && time <= status.now) {
        backup::wait(target, Duration::MAX)?;
    }
    let restored = read_group(&backup, group, args.time)?;
    // A bad file of a later time must not keep the group from being restored.
    let latest = args.time.and_then(|_| read_group(&backup, group, None).ok()?);
    if let Some(erased) = latest.map(|it| it.erased).filter(|&erased| Some(erased) > version) {
        remark!("{} was erased at {}. A restore brings it back.", show_key(root), tally.show(erased));
    }
    let partners = args.time.map(|time| name_partners(&backup, group, time)).unwrap_or_default();
    let time =
        args.time.unwrap_or(tally.offsets.time_of(covered.max(restored.as_ref().map_or(0, |it| it.version))));
    let entities = restored
        .into_iter()
        .flat_map(|it| it.entities)
        .map(|(_, row)| pb::EntityResult::decode(row).map(by_key));
    Ok((entities.collect::<Result<_, _>>()?, show_time(time), partners))
}

/// Raises the counters of a root that comes back, so that they give no number again that they have given since.
fn raise_counters(args: &Args, root: &mut pb::Entity, time: u64) -> Result<()> {
    let (backup, target) = (args.key.open(&args.from)?, &args.common.target);
    let is_running = backup::status(target)?.running.is_some_and(|running| running.id == backup.label().id);
    let waited = is_running.then(|| backup::wait(target, Duration::MAX));
    let group = quorate_entity::group_of(root.key.as_ref().context("the root has no key")?)?;
    for (counter, count) in counts_since(&backup, group, time)? {
        count.into_iter().for_each(|count| counter.raise(root, count));
    }
    waited.context("this backup does not run, and so may lack the latest of them")?.map(drop)
}

fn read_group(backup: &Backup, group: GroupId, time: Option<u64>) -> Result<Option<Restored>> {
    let (point, found) = (Point::choose(backup, time, Some(group))?, Mutex::new(Vec::new()));
    let take = |groups| {
        found.lock().expect("no thread panics").extend(groups);
        Ok(())
    };
    point.read(backup, &[group..=group], 1, &take, &drop)?;
    Ok(found.into_inner()?.pop())
}

/// Only a group's entities have its key, so each name takes reading a whole group.
fn name_partners(backup: &Backup, group: GroupId, time: u64) -> String {
    let name = |&partner: &GroupId| {
        let root = || Some(show_key(&root_of(&read_group(backup, partner, None).ok()??)?));
        root().unwrap_or_else(|| format!("group {partner}"))
    };
    match partners_since(backup, group, time) {
        Ok(partners) => {
            let unnamed = partners.iter().skip(MAX_NAMED).map(|partner| format!("group {partner}"));
            Vec::from_iter(partners.iter().take(MAX_NAMED).map(name).chain(unnamed)).join(", ")
        }
        // A bad file of a later time must not keep the group from being restored.
        Err(why) => format!("any number of groups ({why})"),
    }
}

/// An entity that has been written again with the same contents is no difference, so a restore can be repeated.
fn compare(mut past: Entities, present: &Entities) -> Vec<Difference> {
    let encoded = |result: &pb::EntityResult| result.entity.as_ref().map(Message::encode_to_vec);
    let key_of =
        |result: &pb::EntityResult| result.entity.as_ref().and_then(|it| it.key.clone()).unwrap_or_default();
    let mut differences = Vec::new();
    for (key, now) in present {
        let then = past.remove(key);
        if then.as_ref().and_then(encoded) != encoded(now) {
            differences.push(Difference {
                key: key_of(now),
                past: then.and_then(|it| it.entity),
                version: now.version,
            });
        }
    }
    differences.extend(past.into_values().map(|then| Difference {
        key: key_of(&then),
        past: then.entity,
        version: 0,
    }));
    differences
}

/// Writes the present state to a new file, durably, and returns the commands that bring it back.
fn save(args: &Args, name: &str, present: Entities) -> Result<String> {
    let folder = &args.save_in;
    let write = || {
        let mut new = tempfile::Builder::new();
        let (file, path) =
            new.prefix("before-restore-").suffix(".jsonl").tempfile_in(folder.canonicalize()?)?.keep()?;
        let mut out = BufWriter::new(&file);
        present
            .into_values()
            .try_for_each(|result| anyhow::Ok(out.write_all(&Chunk::of(vec![result])?.lines)?))?;
        out.flush().and_then(|()| file.sync_all()).and_then(|()| std::fs::File::open(folder)?.sync_all())?;
        anyhow::Ok(path)
    };
    let path = write()
        .with_context(|| format!("cannot save the present state in {}. Use --save-in", folder.display()))?;
    let Common { project, database, namespace, target, .. } = &args.common;
    let place = [
        ("--project", Some(project)),
        ("--database", database.as_ref()),
        ("--namespace", namespace.as_ref()),
    ];
    let flags = Vec::from_iter(
        place.into_iter().filter_map(|(flag, value)| Some((flag, value?.clone()))).chain(target.flags()),
    );
    let [group, file] = [name, &path.to_string_lossy()].map(|it| arguments(flags.clone(), it));
    Ok(format!("quorate delete --recursive{group} && quorate import{file}"))
}

/// Fails if a client has deleted an entity that the restore had found in place, and so has not written. What has been put back
/// may need that entity, as a message needs its bytes, and the client could not know of that yet.
fn check_still_there(client: &Client, root: &pb::Key, mut in_place: BTreeSet<Vec<u8>>) -> Result<()> {
    tree::each_batch(client, root, tree::keys_under(root), 0, |batch| {
        batch.into_iter().for_each(|result| _ = in_place.remove(&by_key(result).0));
        Ok(())
    })?;
    let Some(first) = in_place.first() else { return Ok(()) };
    bail!(
        "a client has meanwhile deleted {} that the backup has, such as {}",
        count(in_place.len() as u64),
        show_key(&pb::Key::decode(&first[..])?)
    )
}

fn undo(client: &Client, project: &str, differences: Vec<Difference>, read_at: i64) -> Result<Written> {
    let (mut progress, all) = (Progress::new(), differences.len() as f64);
    // A group remembers only its last deletions, so the restore's own come after all that is checked against those.
    let (newer, missing): (Vec<_>, Vec<_>) = differences.into_iter().partition(Difference::is_newer);
    Writer::run(client, project, |writer| {
        [missing, newer].into_iter().try_for_each(|differences| {
            for difference in differences {
                progress.show("restored", writer.written(), Some(writer.written() as f64 / all));
                writer.add_mutation(difference.undo(read_at))?;
            }
            writer.flush()
        })
    })
}
