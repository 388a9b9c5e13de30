//! `quorate index apply`, `list` and `drop`.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use indicatif::ProgressBar;
use quorate_api::admin::{ClusterStatus, IndexChange, Indexes, NodeStatus};
use quorate_entity::{Catalog, Index};
use serde::Serialize;

use crate::client::{Client, Target};
use crate::output::{print_json, print_table};

/// Declare, list and drop composite indexes.
///
/// Indexes only make queries faster. Each node builds its own while traffic flows, and a query uses
/// one only where it is complete.
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
    /// The indexes of this project alone. Without it, those that all projects have
    #[arg(long, global = true)]
    project: Option<String>,
    /// Print the resulting list as JSON
    #[arg(long, global = true)]
    json: bool,
    #[command(flatten)]
    target: Target,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Declare the indexes of an index.yaml, beside those that are there
    Apply {
        /// In Datastore's index.yaml format
        file: PathBuf,
        /// Return only when every node that answers has built them
        #[arg(long)]
        wait: bool,
    },
    /// List the declared indexes, and how far they are built
    List {
        /// Print them as an index.yaml
        #[arg(long, conflicts_with = "json")]
        yaml: bool,
    },
    /// Drop indexes
    Drop {
        /// A name from `list`, such as 'Message(folder, time desc)', or an index.yaml
        #[arg(required = true, value_name = "NAME|FILE")]
        indexes: Vec<String>,
    },
}

#[derive(Serialize)]
struct Listed {
    name: String,
    /// From 0 to 1, on the node that has done least.
    built: f64,
}

impl Args {
    fn path(&self) -> String {
        format!(
            "/admin/indexes{}",
            self.project.as_ref().map(|it| format!("?project={it}")).unwrap_or_default()
        )
    }
}

pub fn run(args: Args) -> Result<()> {
    args.project.iter().try_for_each(|project| quorate_entity::Scope::new(project, "").map(drop))?;
    let client = args.target.connect()?;
    let indexes: Indexes = match &args.action {
        Action::Apply { file, wait } => {
            let indexes = client.post(&args.path(), &IndexChange::Apply(read(file)?))?;
            if *wait {
                wait_until_built(&client, &args)?;
            }
            indexes
        }
        Action::List { yaml: true } => {
            return print_table([client.get::<Indexes>(&args.path())?.yaml.trim_end().into()]);
        }
        Action::List { yaml: false } => client.get(&args.path())?,
        Action::Drop { indexes } => {
            client.post(&args.path(), &IndexChange::Drop(declared(&client, &args, indexes)?))?
        }
    };
    let listed = list(&client, &args, indexes)?;
    if args.json {
        return print_json(&listed);
    }
    let line = |Listed { name, built }: &Listed| match built {
        1.0 => format!("{name}\tready"),
        _ => format!("{name}\tbuilding, {:.0}% done", (built * 100.0).floor()),
    };
    print_table(listed.iter().map(line).chain(listed.is_empty().then(|| "no index is declared".into())))
}

fn read(file: &std::path::Path) -> Result<String> {
    quorate_node::read_text(file).with_context(|| format!("cannot read {}", file.display()))
}

/// The exact names of indexes that were given by name, with any spacing, or by file.
fn declared(client: &Client, args: &Args, given: &[String]) -> Result<Vec<String>> {
    let known = client.get::<Indexes>(&args.path())?.names;
    let mut names = Vec::new();
    for given in given {
        if std::path::Path::new(given).is_file() {
            names.extend(Catalog::from_yaml(&read(given.as_ref())?)?.indexes.iter().map(ToString::to_string));
            continue;
        }
        let before = names.len();
        names.extend(known.iter().filter(|name| name.replace(' ', "") == given.replace(' ', "")).cloned());
        ensure!(
            names.len() > before,
            "there is no index {given}. Nothing was dropped. See `quorate index list`"
        );
    }
    Ok(names)
}

fn list(client: &Client, args: &Args, indexes: Indexes) -> Result<Vec<Listed>> {
    let cluster: ClusterStatus = client.get("/admin/status")?;
    let nodes =
        cluster.regions.iter().flat_map(|region| &region.nodes).filter_map(|node| node.status.as_ref());
    let listed = indexes.names.into_iter().map(|name| {
        let known_as = args.project.as_ref().map_or(name.clone(), |project| format!("{project}/{name}"));
        let built = |node: &NodeStatus| {
            let global = node.indexes.get(&format!("{known_as}{}", Index::OVER_ALL_GROUPS));
            node.indexes.get(&known_as).copied().unwrap_or_default().min(*global.unwrap_or(&1.0))
        };
        Listed { built: nodes.clone().map(built).fold(1.0, f64::min), name }
    });
    Ok(listed.collect())
}

fn wait_until_built(client: &Client, args: &Args) -> Result<()> {
    let progress = ProgressBar::new(100);
    loop {
        let built = list(client, args, client.get(&args.path())?)?
            .iter()
            .map(|index| index.built)
            .fold(1.0, f64::min);
        if built == 1.0 {
            progress.finish_and_clear();
            return Ok(());
        }
        progress.set_position((built * 100.0) as u64);
        std::thread::sleep(Duration::from_millis(500));
    }
}
