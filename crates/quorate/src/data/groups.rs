//! `quorate groups`, and the choice of groups that it shares with `quorate export`.

use anyhow::{Context, Result};
use quorate_entity::scan::{ScanGroupsRequest, ScanGroupsResponse};
use serde_json::json;

use super::Common;
use super::notation::show_key;
use crate::output::print;

/// List the root keys of a project's entity groups, in no useful order.
///
/// The list has every group that had an entity when the command began, and still has one. Without
/// --database or --namespace, it covers all of them.
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    selection: Selection,
    #[command(flatten)]
    common: Common,
}

#[derive(clap::Args)]
pub struct Selection {
    /// Consider only the entities of this kind
    #[arg(long, value_parser = clap::builder::NonEmptyStringValueParser::new())]
    kind: Option<String>,
    /// Only one of N equal parts of the groups, such as 1/4. The N parts have every group once
    #[arg(long, value_name = "I/N", value_parser = parse_part)]
    part: Option<(u32, u32)>,
}

pub(super) fn parse_part(text: &str) -> Result<(u32, u32)> {
    let numbers = text.split_once('/').and_then(|(part, parts)| part.parse().ok().zip(parts.parse().ok()));
    numbers.filter(|&(part, parts)| (1..=parts).contains(&part)).context("it must be I/N, with I from 1 to N")
}

impl Selection {
    pub(super) const ALL: Selection = Selection { kind: None, part: None };

    pub(super) fn request(&self, common: &Common) -> ScanGroupsRequest {
        let ((part, parts), partition) = (self.part.unwrap_or((1, 1)), common.partition());
        let edge = |part: u32| (u128::MAX / u128::from(parts) * u128::from(part)).to_be_bytes().to_vec();
        ScanGroupsRequest {
            start: edge(part - 1),
            end: if part < parts { edge(part) } else { Vec::new() },
            kind: self.kind.clone().unwrap_or_default(),
            all_databases: common.database.is_none() && common.namespace.is_none(),
            all_namespaces: common.namespace.is_none(),
            project_id: partition.project_id,
            database_id: partition.database_id,
            namespace_id: partition.namespace_id,
            ..Default::default()
        }
    }
}

pub fn run(Args { selection, common }: Args) -> Result<()> {
    let (client, mut request) = (common.target.connect()?, selection.request(&common));
    while !request.start.is_empty() {
        let page: ScanGroupsResponse = client.insist(&common.project, "scanGroups", &request)?;
        let mut lines = String::new();
        for root in page.groups.into_iter().filter_map(|group| group.root) {
            let (key, partition) = (show_key(&root), root.partition_id.unwrap_or_default());
            let (database, namespace) = (partition.database_id, partition.namespace_id);
            let flag = |name, value: &str| {
                if value.is_empty() { String::new() } else { format!(" --{name} {value}") }
            };
            lines += &match common.json {
                true => format!("{}\n", json!({ "key": key, "database": database, "namespace": namespace })),
                false => format!("{key}{}{}\n", flag("database", &database), flag("namespace", &namespace)),
            };
        }
        print(lines)?;
        request.start = page.next;
    }
    Ok(())
}
