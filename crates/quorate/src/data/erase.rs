//! `quorate erase`: deleting a whole group, and having it forget the keys of its entities.

use std::time::SystemTime;

use anyhow::{Context, Result, bail, ensure};
use quorate_backup::show_time;
use quorate_entity::pb::key::{PathElement, path_element::IdType};
use quorate_entity::pb::mutation::Operation;
use quorate_entity::{GROUP_KIND, NEEDS_UPGRADE, NOT_EMPTY, pb};
use serde_json::json;

use super::notation::show_key;
use super::progress::count;
use super::{Common, tree};
use crate::client::{Client, outlast_aborts};
use crate::output::{remark, say};

/// A group that is written during this many deletions of it is given up on.
const MAX_ROUNDS: usize = 5;
/// What reads of the past add to `erase_within_s` at most. It is the log's margin in docs/erasure.md, which is the longer one.
const MARGIN_S: u64 = 122 * 60;

/// Erase whole groups: delete every entity, and have each group forget their keys
///
/// This takes many commits. If it is interrupted, run it again. It leaves a group's id, which is a hash, and its version.
#[derive(clap::Args)]
pub struct Args {
    /// The root key of a group, such as User/ada
    #[arg(required = true, value_name = "KEY")]
    keys: Vec<String>,
    #[command(flatten)]
    common: Common,
}

/// Why a group has not been erased.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Obstacle {
    NotEmpty,
    NotUpgraded,
}

impl std::fmt::Display for Obstacle {
    fn fmt(&self, out: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        out.write_str(match self {
            Obstacle::NotEmpty => "it has been written meanwhile",
            Obstacle::NotUpgraded => "the cluster needs `quorate cluster upgrade` first",
        })
    }
}

/// Orders the erasure of a group that should be empty.
pub(super) fn order(client: &Client, project: &str, root: &pb::Key) -> Result<Option<Obstacle>> {
    let mut key = root.clone();
    key.path.push(PathElement { kind: GROUP_KIND.into(), id_type: Some(IdType::Id(1)) });
    let database = root.partition_id.as_ref().map_or("", |it| &it.database_id);
    let delete = pb::Mutation { operation: Some(Operation::Delete(key)), ..Default::default() };
    let Err(refusal) = outlast_aborts(|| client.commit_once(project, database, vec![delete.clone()])) else {
        return Ok(None);
    };
    match format!("{refusal:#}") {
        words if words.contains(NOT_EMPTY) => Ok(Some(Obstacle::NotEmpty)),
        // A node of version 13 knows no such order.
        words
            if words.contains(NEEDS_UPGRADE)
                || (words.contains("is reserved") && words.contains(GROUP_KIND)) =>
        {
            Ok(Some(Obstacle::NotUpgraded))
        }
        _ => Err(refusal)
            .with_context(|| format!("{} may not be erased yet, so run this again", show_key(root))),
    }
}

/// Returns how many entities it has deleted. The order comes first, so that nothing is deleted where it would be refused.
fn erase(client: &Client, project: &str, root: &pb::Key) -> Result<u64> {
    let mut deleted = 0;
    for round in 0.. {
        match order(client, project, root)? {
            None => break,
            Some(Obstacle::NotEmpty) if round < MAX_ROUNDS => {
                deleted += tree::delete_tree(client, project, root)?
            }
            Some(obstacle) => bail!("{} is not erased, because {obstacle}", show_key(root)),
        }
    }
    Ok(deleted)
}

/// Where the command looks for its keys, in words.
fn place(Common { project, database, namespace, .. }: &Common) -> String {
    let names =
        [("project", Some(project)), ("database", database.as_ref()), ("namespace", namespace.as_ref())];
    Vec::from_iter(names.into_iter().filter_map(|(what, name)| Some(format!("the {what} {}", name?))))
        .join(", ")
}

pub fn run(Args { keys, common }: &Args) -> Result<()> {
    let roots = common.keys(keys)?;
    for root in &roots {
        tree::check_complete(root)?;
        let name = show_key(root);
        ensure!(
            root.path.len() == 1,
            "{name} is not the root of its group. Nothing was erased. To delete it, use `quorate delete --recursive`"
        );
    }
    let client = common.target.connect()?;
    for root in &roots {
        let (deleted, key) = (erase(&client, &common.project, root)?, show_key(root));
        match common.json {
            true => say!("{}", json!({ "key": key, "deleted": deleted, "erased": true }))?,
            false => say!("erased {key}, and deleted {}", count(deleted))?,
        }
        if deleted == 0 {
            remark!(
                "{key} had no entity in {}. If you expected some, check the key and those names.",
                place(common)
            );
        }
    }
    remark!(
        "A read with an earlier read_time can show the entities for up to an hour. A running backup has them for up to twice its \
         retention, and the time that its copies take. A stopped one keeps them. Their bytes leave the files of running nodes {}, unless `quorate status` says that erasure is held up.",
        when_erased(&client)
    );
    Ok(())
}

/// By when the bytes of what has been deleted so far will have gone. A gateway does not know the nodes' setting.
fn when_erased(client: &Client) -> String {
    let Some(within_s) = client.metric("quorate_erase_within_seconds") else {
        return format!("within their erase_within_s, by default a week, and {} minutes", MARGIN_S / 60);
    };
    let now_s = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
    format!("by {}", show_time((now_s + MARGIN_S).saturating_add(within_s as u64).saturating_mul(1_000_000)))
}
