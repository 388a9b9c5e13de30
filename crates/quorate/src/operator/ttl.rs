//! `quorate ttl`: the policies by which entities expire.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use humantime::format_duration;
use quorate_entity::due::Policy;
use quorate_entity::pb;
use quorate_entity::pb::value::ValueType;
use quorate_entity::scan::{ScanGroupsRequest, ScanGroupsResponse, ScannedGroup};
use quorate_node::{ExpiryChange, ExpiryStatus};
use serde::Serialize;

use crate::client::{Client, Target};
use crate::data::progress::count;
use crate::data::tree;
use crate::output::{print_json, print_table, remark};

const PATH: &str = "/admin/expiry";
/// A sample ends with the page in which it reaches so many entities, or with the last of so many pages.
const SAMPLE_ENTITIES: u64 = 1000;
const SAMPLE_PAGES: usize = 32;
const SAMPLE_OF_A_LARGE_GROUP: i32 = 100;
/// Fewer entities than this are too few to tell a mistake by, unless they are all that the kind has.
const TELLING_SAMPLE: u64 = 20;
/// A time of creation can lie so many microseconds ahead: the kind is written during the sample, and clients' clocks differ.
const NEAR_FUTURE: u64 = 600_000_000;
/// The operator is told if expiry's time is further behind the date.
const USUAL_LAG: Duration = Duration::from_secs(120);

/// Have the entities of a kind deleted once the time in one of their properties has come.
///
/// An expiry is an ordinary delete of that entity alone. It can be read until then, and its descendants stay.
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
    /// The project, with all its databases and namespaces [default: demo, and for `list` all]
    #[arg(long, global = true, env = "DATASTORE_PROJECT_ID")]
    project: Option<String>,
    /// Print the resulting list as JSON
    #[arg(long, global = true)]
    json: bool,
    #[command(flatten)]
    target: Target,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Give a kind its policy, which takes effect in an hour
    Set {
        /// The kind and its property, such as Message.expires. Only a timestamp there counts
        #[arg(value_name = "KIND.PROPERTY")]
        name: String,
        /// The property, if the argument is only the kind. That is for names with dots
        #[arg(long)]
        property: Option<String>,
        /// How soon after its time an entity is deleted. A longer time takes fewer commits
        #[arg(long, default_value = "24h", value_parser = humantime::parse_duration)]
        within: Duration,
        /// Take effect at once
        #[arg(long)]
        now: bool,
        /// Set it even if a sample shows only times that have passed, or cannot tell, or the kind has a policy with another property
        #[arg(long)]
        force: bool,
        #[command(flatten)]
        clocks: Vouching,
    },
    /// List the policies
    List,
    /// Take a kind's policy away
    Remove {
        /// The kind, or a name from `list`
        #[arg(value_name = "KIND[.PROPERTY]")]
        name: String,
    },
    /// Stop deleting the project's entities, and keep its policies
    Pause,
    /// Go on after a pause or a restore. It also brings expiry's time up to the date, if all regions' clocks agree
    Resume(Vouching),
}

#[derive(clap::Args, Clone, Copy)]
struct Vouching {
    /// Take the time from the regions in reach, although another is dark. Check their date first: if it is ahead, entities go early
    #[arg(long)]
    heard_clocks_suffice: bool,
}

#[derive(Serialize)]
struct Listed {
    project: String,
    kind: String,
    property: String,
    within_s: u64,
    /// `active`, `waiting` or `paused`.
    state: &'static str,
    /// For how much longer it waits.
    starts_in_s: u64,
    /// By how much expiry's time is behind the date.
    behind_s: u64,
}

/// What some entities of a kind have in a property.
#[derive(Default)]
struct Sample {
    entities: u64,
    past: u64,
    future: u64,
    /// Some time lies beyond the [`NEAR_FUTURE`].
    looks_ahead: bool,
    roots: u64,
    /// So many have the time only in an embedded entity.
    embedded: u64,
    /// The scan has reached the last group.
    is_complete: bool,
}

pub fn run(args: &Args) -> Result<()> {
    let project = args.project.clone().unwrap_or("demo".into());
    quorate_entity::Scope::new(&project, "")?;
    let client = args.target.connect()?;
    let status: ExpiryStatus = client.get(PATH)?;
    let own = status.policies.0.get(&project).cloned().unwrap_or_default();
    let none =
        || format!("the project {project} has no such policy. Nothing was changed. See `quorate ttl list`");
    let change = match args.action {
        Action::List => return show(args, status),
        Action::Set {
            ref name,
            ref property,
            within,
            now,
            force,
            clocks: Vouching { heard_clocks_suffice },
        } => {
            let is_ambiguous = property.is_none() && name.matches('.').count() > 1;
            let (kind, property) = match property {
                Some(property) => (&name[..], &property[..]),
                None => {
                    name.rsplit_once('.').context("name a kind and its property, such as Message.expires")?
                }
            };
            Policy { property: property.into(), within, from: None, earliest: 0 }.check(kind)?;
            match own.get(kind).map(|it| &it.property) {
                Some(same) if same == property => {}
                Some(other) if !force => anyhow::bail!(
                    "{kind} expires by its property {other}, and a kind has one policy. Nothing was changed. Add --force to replace it"
                ),
                _ => {
                    let sample = Sample::take(&client, &project, kind, property, status.date)?;
                    ensure!(
                        !is_ambiguous || sample.entities > 0,
                        "{name} has several dots, and a sample has no entity of the kind {kind}. Nothing was changed. Give the kind \
                         alone, and the property with --property"
                    );
                    sample.judge(kind, property, force)?;
                }
            }
            ExpiryChange::Set {
                project,
                kind: kind.into(),
                property: property.into(),
                within,
                now,
                heard_clocks_suffice,
            }
        }
        Action::Remove { ref name } => {
            let by_name = own.iter().find(|(kind, it)| *name == format!("{kind}.{}", it.property));
            let kind = own.get_key_value(name).or(by_name).with_context(none)?.0.clone();
            ExpiryChange::Remove { project, kind }
        }
        Action::Pause | Action::Resume(_) if own.is_empty() => anyhow::bail!(none()),
        Action::Pause => ExpiryChange::Pause { project },
        Action::Resume(Vouching { heard_clocks_suffice }) => {
            ExpiryChange::Resume { project, heard_clocks_suffice }
        }
    };
    show(args, client.post(PATH, &change)?)
}

/// Whether an entity's property has a time that has passed, unless it has no time.
fn has_passed(entity: &pb::Entity, property: &str, date: u64) -> Option<bool> {
    let ValueType::TimestampValue(time) = entity.properties.get(property)?.value_type.as_ref()? else {
        return None;
    };
    Some(time.seconds <= (date / 1_000_000) as i64)
}

/// Whether the dots in this name lead through embedded entities to a property.
fn is_embedded(entity: &pb::Entity, name: &str) -> bool {
    name.match_indices('.').any(|(at, _)| {
        let (outer, rest) = (entity.properties.get(&name[..at]), &name[at + 1..]);
        matches!(outer.and_then(|it| it.value_type.as_ref()),
            Some(ValueType::EntityValue(inner)) if inner.properties.contains_key(rest) || is_embedded(inner, rest))
    })
}

/// Fails if a policy would delete some of these entities as soon as they had been written.
pub fn check_none_expired<'a>(
    client: &Client,
    project: &str,
    entities: impl Iterator<Item = &'a pb::Entity>,
) -> Result<()> {
    let ExpiryStatus { policies, date, .. } = match client.get(PATH) {
        Ok(status) => status,
        // A node of the last release has no policies, and does not know the path.
        Err(error) if format!("{error:#}").contains("404") => return Ok(()),
        Err(error) => return Err(error),
    };
    let is_expired = |entity: &&pb::Entity| {
        let policy = || policies.0.get(project)?.get(&entity.key.as_ref()?.path.last()?.kind);
        policy().is_some_and(|it| it.from.is_some() && has_passed(entity, &it.property, date) == Some(true))
    };
    let expired = entities.filter(is_expired).count() as u64;
    ensure!(
        expired == 0,
        "{} would expire again at once. Give `quorate ttl pause --project {project}` first, and give them later times before you resume",
        count(expired)
    );
    Ok(())
}

impl Sample {
    /// Groups come in the order of their hashes, so the first are as good as any.
    fn take(client: &Client, project: &str, kind: &str, property: &str, date: u64) -> Result<Sample> {
        let mut sample = Sample::default();
        let mut request = ScanGroupsRequest {
            project_id: project.into(),
            kind: kind.into(),
            with_entities: true,
            all_databases: true,
            all_namespaces: true,
            ..Default::default()
        };
        for _ in 0..SAMPLE_PAGES {
            let page: ScanGroupsResponse = client.insist(project, "scanGroups", &request)?;
            for ScannedGroup { root, entities, .. } in page.groups {
                let mut take = |results: Vec<pb::EntityResult>| {
                    results.iter().flat_map(|it| &it.entity).for_each(|it| sample.add(it, property, date));
                    Ok(())
                };
                match root.filter(|_| entities.is_empty()) {
                    // The group is too large for a page.
                    Some(root) => {
                        let first =
                            pb::Query { limit: Some(SAMPLE_OF_A_LARGE_GROUP), ..tree::under(&root, kind) };
                        tree::each_batch(client, &root, first, 0, take).map(drop)?
                    }
                    None => take(entities)?,
                }
            }
            request.start = page.next;
            sample.is_complete = request.start.is_empty();
            if sample.is_complete || sample.entities >= SAMPLE_ENTITIES {
                break;
            }
        }
        Ok(sample)
    }

    fn add(&mut self, entity: &pb::Entity, property: &str, date: u64) {
        self.entities += 1;
        self.roots += u64::from(entity.key.as_ref().is_some_and(|key| key.path.len() == 1));
        self.embedded +=
            u64::from(!entity.properties.contains_key(property) && is_embedded(entity, property));
        self.looks_ahead |= has_passed(entity, property, date + NEAR_FUTURE) == Some(false);
        if let Some(has_passed) = has_passed(entity, property, date) {
            *if has_passed { &mut self.past } else { &mut self.future } += 1;
        }
    }

    fn judge(&self, kind: &str, property: &str, force: bool) -> Result<()> {
        let Sample { entities, past, future, looks_ahead, roots, embedded, is_complete } = *self;
        let found = format!(
            "Of {entities} entities of {kind} in a sample, {past} have expired by {property}, and {future} will later."
        );
        ensure!(
            force || embedded == 0,
            "{found} But {embedded} have {property} in an embedded entity, where a policy does not look, so they would never expire. \
             Nothing was changed. Store the time in a property of its own, or add --force"
        );
        ensure!(
            force || looks_ahead || is_complete || entities >= TELLING_SAMPLE,
            "{found} The sample covers only a part of the groups, and is too small to tell whether the policy would empty the kind. \
             Nothing was changed. If {property} is the time of expiry, add --force"
        );
        // One stray entity among others is no pattern.
        let is_mostly_past = 2 * past >= entities && past >= entities.clamp(1, 2);
        ensure!(
            force || looks_ahead || !is_mostly_past,
            "{found} That looks like the time of a creation or a change, and the policy would empty the kind. Nothing was changed. If you \
             mean it, add --force"
        );
        remark!("{found}");
        if roots > 0 {
            remark!(
                "{roots} of them are roots. An emptied group keeps about 300 bytes for good, so prefer a parent that lasts."
            );
        }
        Ok(())
    }
}

fn show(args: &Args, ExpiryStatus { policies, date, time }: ExpiryStatus) -> Result<()> {
    let (time, mut listed) = (time.unwrap_or(date), Vec::new());
    let behind_s = date.saturating_sub(time) / 1_000_000;
    for (project, own) in
        policies.0.into_iter().filter(|it| args.project.as_ref().is_none_or(|own| *own == it.0))
    {
        for (kind, Policy { property, within, from, .. }) in own {
            let starts_in_s = from.map_or(0, |from| from.saturating_sub(time) / 1_000_000);
            let state = from.map_or("paused", |_| if starts_in_s > 0 { "waiting" } else { "active" });
            let (project, within_s) = (project.clone(), within.as_secs());
            listed.push(Listed { project, kind, property, within_s, state, starts_in_s, behind_s });
        }
    }
    if behind_s > USUAL_LAG.as_secs() {
        remark!(
            "Expiry is {} behind the date, because of an outage, a dark region or wrong clocks. If all regions show the right date, `quorate ttl resume` ends that.",
            format_duration(Duration::from_secs(behind_s))
        );
    }
    if args.json {
        return print_json(&listed);
    }
    let line = |Listed { project, kind, property, within_s, state, starts_in_s, .. }: &Listed| {
        let [within, wait] = [within_s, starts_in_s].map(|&it| format_duration(Duration::from_secs(it)));
        let state = if *starts_in_s > 0 { format!("takes effect in {wait}") } else { (*state).into() };
        let separator = if property.contains('.') { ' ' } else { '.' };
        format!("{project}\t{kind}{separator}{property}\twithin {within}\t{state}")
    };
    print_table(listed.iter().map(line).chain(listed.is_empty().then(|| "no policy is set".into())))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_sample_that_cannot_judge_asks_for_force() {
        let verdict = |entities, past, is_complete, force| {
            let sample = Sample { entities, past, is_complete, ..Sample::default() };
            sample.judge("Invoice", "created", force).map_err(|why| why.to_string())
        };
        for (entities, past) in [(0, 0), (19, 0)] {
            assert!(verdict(entities, past, false, false).unwrap_err().contains("too small to tell"));
            assert_eq!(
                [verdict(entities, past, true, false), verdict(entities, past, false, true)],
                [Ok(()), Ok(())]
            );
        }
        for (entities, past) in [(1, 1), (4, 2), (19, 19), (30, 15)] {
            assert!(verdict(entities, past, true, false).unwrap_err().contains("would empty the kind"));
        }
        assert_eq!(verdict(30, 14, false, false), Ok(()));
    }
}
