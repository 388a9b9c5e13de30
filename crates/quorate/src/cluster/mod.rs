//! `quorate cluster`

mod create;
mod init;
mod new_node;
mod salvage;

use std::num::NonZeroU16;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use indicatif::{ProgressBar, ProgressStyle};
use quorate_api::admin::NodeList;
use quorate_lab::{Cluster, Region};
use quorate_node::{Command, Progress, Role, Share, Upgrade};

use crate::client::{Client, Target};
use crate::output::{print_json, print_table, remark, say};

const PATH: &str = "/admin/cluster";
const POLL_EVERY: Duration = Duration::from_millis(250);
const JOIN_TIMEOUT: Duration = Duration::from_secs(120);
/// Without progress for this long, say what is being waited for.
const STUCK_AFTER: Duration = Duration::from_secs(20);

/// Create a cluster, or change its nodes while it runs
///
/// The nodes carry out an order by themselves. Interrupting a command only stops the watching, and
/// running it again is safe.
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
    /// Return once the order is taken, without waiting for shards to move
    #[arg(long, global = true)]
    no_wait: bool,
    /// Move N of each region's shards at a time. More is faster, and more requests notice
    /// [default: one in 64]
    // The default is low because read p99 doubled while a tenth of the shards were moving. Raise it in a quiet hour, or
    // to leave a failing machine. See journal/membership/moving-shards.md.
    #[arg(long, value_name = "N", global = true)]
    at_once: Option<NonZeroU16>,
    /// Print the result as JSON
    #[arg(long, global = true)]
    json: bool,
    #[command(flatten)]
    target: Target,
}

#[derive(clap::Subcommand)]
enum Action {
    Init(init::Args),
    Create(create::Args),
    NewNode(new_node::Args),
    /// List the nodes, and how many shards each holds
    List,
    /// Give nodes their share of the shards. Naming several at once moves the least data
    Add {
        /// Nodes that have joined, by being started with `seeds` in their configuration
        #[arg(required_unless_present = "new")]
        nodes: Vec<String>,
        /// In a demo: start N new nodes in each region first, and add those
        #[arg(long, value_name = "N", conflicts_with = "endpoint")]
        new: Option<usize>,
        /// With --new: only in this region
        #[arg(long, requires = "new")]
        region: Option<Region>,
    },
    /// Let new nodes join as spares, which hold no shards. `add` and `replace --with` do this too
    Admit {
        /// Nodes that `quorate cluster list` shows as waiting
        #[arg(required = true)]
        nodes: Vec<String>,
    },
    /// Move all shards off nodes, which can then be switched off
    Drain {
        /// Names from `quorate cluster list`
        #[arg(required = true)]
        nodes: Vec<String>,
    },
    /// Retire a lost or drained node for good, and rebuild its shards from the other regions
    ///
    /// The node's disk is written off, and its name and certificate are refused from then on. The order is
    /// refused while the node could hold the last copy of a write, so the other copies of its shards are read first.
    Replace {
        /// A name from `quorate cluster list`
        node: String,
        /// A node of the same region that has joined [default: spread them over the region]
        #[arg(long, value_name = "NODE")]
        with: Option<String>,
    },
    /// Give nodes a weight. The active nodes of a region hold shards in proportion to theirs
    Weight {
        /// From 1 to 10000. Every node has 100 at first, so 200 stands for twice the shards
        weight: u16,
        /// Names from `quorate cluster list`. A spare can be given its weight before it is added
        #[arg(required = true)]
        nodes: Vec<String>,
    },
    /// Move one shard to a node, in that node's region, and pin it there
    ///
    /// A pinned shard counts towards its node's share, and later orders move only others. The pin ends when the node is drained.
    Move {
        /// A number from `quorate sizes --shards` or `quorate top`
        shard: u16,
        /// An active node
        #[arg(long, value_name = "NODE", required_unless_present = "unpin")]
        to: Option<String>,
        /// Move nothing, and let later orders move the shard again
        #[arg(long, conflicts_with = "to")]
        unpin: bool,
    },
    /// Even out the nodes' shares, and wait for all moves that are under way
    Rebalance,
    Salvage(salvage::Args),
    /// Let the cluster use what a new release has added, once every node runs it
    ///
    /// Until then, any node can go back to the old release, and afterwards none can. The order is refused,
    /// with nothing changed, while a node is missing or runs the old release.
    Upgrade {
        /// Only say what the upgrade would do, or why it would be refused
        #[arg(long)]
        dry_run: bool,
    },
}

/// Hides the flags for a running cluster from the help of the commands that work on files.
pub fn tidy_help(cluster: clap::Command) -> clap::Command {
    let hidden = Vec::from_iter(cluster.get_arguments().map(|flag| flag.clone().hide(true)));
    let tidy = |cluster: clap::Command, name| cluster.mut_subcommand(name, |it| it.args(&hidden));
    ["init", "create", "new-node"].into_iter().fold(cluster, tidy)
}

pub fn run(args: Args) -> Result<()> {
    let command = match args.action {
        Action::Init(init) => return init::run(&init),
        Action::Create(create) => return create::run(&create),
        Action::NewNode(new) => return new_node::run(&new),
        Action::Salvage(salvage) => {
            return salvage::run(&salvage, &args.target.connect()?, args.no_wait, args.json);
        }
        Action::Upgrade { dry_run } => return upgrade(&args.target.connect()?, dry_run, args.json),
        Action::List => return show(&args.target.connect()?.get(PATH)?, args.json),
        Action::Add { mut nodes, new, region } => {
            if let Some(each) = new {
                let all =
                    crate::block_on(async { Cluster::attach(args.target.dir()).await?.regions().await })?;
                let regions = region.map_or(all.to_vec(), |only| vec![only]);
                nodes.extend(start_demo_nodes(&args.target, &regions.repeat(each))?);
            }
            Command::Add { nodes }
        }
        Action::Admit { nodes } => {
            return show(&args.target.connect()?.post(PATH, &Command::Admit { nodes })?, args.json);
        }
        Action::Drain { nodes } => Command::Drain { nodes },
        Action::Replace { node, with } => Command::Replace { node, with },
        Action::Weight { weight, nodes } => Command::Weigh { nodes, weight },
        Action::Move { shard, to, .. } => Command::Move { shard, to },
        Action::Rebalance => Command::Rebalance,
    };
    let client = args.target.connect()?;
    if let Command::Replace { node, .. } = &command {
        read_other_copies(&client, node)?;
    }
    client.post::<Progress>(PATH, &command)?;
    let mut list: NodeList = client.post(PATH, &Command::Pace { at_once: args.at_once })?;
    if !args.no_wait {
        list.progress = watch(&client, list.progress)
            .context("the moves go on; `quorate cluster rebalance` waits for them")?;
    }
    show(&list, args.json)
}

/// The order itself is refused only for damage that is known.
fn read_other_copies(client: &Client, name: &str) -> Result<()> {
    let nodes = client.get::<Progress>(PATH)?.nodes;
    let has_copies = |it: &&Share| it.role != Role::Retired && it.held + it.incoming > 0;
    let Some(retiree) = nodes.iter().filter(has_copies).find(|it| it.name == name) else { return Ok(()) };
    let shards: usize = nodes.iter().filter(|it| it.region == retiree.region).map(|it| it.held).sum();
    remark!("Reading the other regions' copies of the shards of {name}.");
    crate::operator::verify::read_other_copies(client, shards.try_into()?, name)
}

/// Returns their names, once they have joined.
fn start_demo_nodes(target: &Target, regions: &[Region]) -> Result<Vec<String>> {
    let client = target.connect()?;
    let mut names = Vec::new();
    for &region in regions {
        names.push(
            crate::block_on(async { Cluster::attach(target.dir()).await?.add_node(region).await })?.name,
        );
    }
    remark!("started {}", names.join(", "));
    let began = Instant::now();
    loop {
        let members = client.get::<Progress>(PATH)?.nodes;
        match names.iter().find(|&name| members.iter().all(|member| member.name != *name)) {
            Some(late) => ensure!(began.elapsed() < JOIN_TIMEOUT, "{late} has not joined; its log says why"),
            None => return Ok(names),
        }
        std::thread::sleep(POLL_EVERY);
    }
}

/// Lets a node in that has just been started, as soon as it has asked.
pub fn admit_new_node(target: &Target, name: &str, max_wait: Duration) -> Result<()> {
    let (client, began) = (target.connect()?, Instant::now());
    loop {
        match client.post::<Progress>(PATH, &Command::Admit { nodes: vec![name.into()] }) {
            Err(_) if began.elapsed() < max_wait => std::thread::sleep(POLL_EVERY),
            answer => return answer.map(drop),
        }
    }
}

fn watch(client: &Client, mut progress: Progress) -> Result<Progress> {
    let total = progress.moves_left;
    let style = ProgressStyle::with_template("{bar:40} {pos}/{len} replicas moved, {eta} left")?;
    let bar = ProgressBar::new(total as u64).with_style(style);
    let (mut changed, mut version) = (Instant::now(), progress.version);
    while progress.moves_left > 0 {
        std::thread::sleep(POLL_EVERY);
        let answer: Progress = client.get(PATH)?;
        // Behind a balancer, the answer may come from a node that has not heard of the order yet.
        if answer.version >= progress.version {
            progress = answer;
        }
        bar.set_position(total.saturating_sub(progress.moves_left) as u64);
        if progress.version != version {
            (changed, version) = (Instant::now(), progress.version);
            if bar.is_hidden() {
                remark!("{} of {total} replicas moved", bar.position());
            }
        } else if changed.elapsed() > STUCK_AFTER {
            changed = Instant::now();
            let short = progress.nodes.iter().filter(|node| node.incoming > 0 || node.held < node.wanted);
            let names = short.map(|node| node.name.as_str()).collect::<Vec<_>>().join(", ");
            bar.suspend(|| remark!("still waiting for {names}; `quorate status` says what they wait for"));
        }
    }
    bar.finish_and_clear();
    Ok(progress)
}

fn upgrade(client: &Client, is_dry_run: bool, json: bool) -> Result<()> {
    const PATH: &str = "/admin/upgrade";
    let plan: Upgrade =
        client.get(PATH).map_err(|error| match error.to_string().contains("405 Method Not Allowed") {
            true => anyhow::anyhow!(
                "the node that was asked runs an older release. Restart every node with this one first"
            ),
            false => error,
        })?;
    plan.warnings.iter().for_each(|warning| remark!("{warning}"));
    match if is_dry_run { plan } else { client.post(PATH, &())? } {
        upgrade if json => print_json(&upgrade),
        Upgrade { from, to, .. } if from == to => say!("The cluster is already at version {to}."),
        Upgrade { from, to, .. } if is_dry_run => say!("The cluster can go from version {from} to {to}."),
        Upgrade { from, to, .. } => say!("The cluster has gone from version {from} to {to}."),
    }
}

fn show(list: &NodeList, json: bool) -> Result<()> {
    let NodeList { progress, waiting, weights, pinned } = list;
    for Share { name, region, .. } in
        progress.nodes.iter().filter(|it| it.role == Role::Active && it.wanted == 0)
    {
        let shards: usize = progress.nodes.iter().filter(|it| it.region == *region).map(|it| it.wanted).sum();
        remark!(
            "warning: {name} is active, but gets none of the {shards} shards, so it adds no capacity. Raise its weight, or move a \
             shard to it. More shards need a new cluster, restored from a backup."
        );
    }
    if json {
        return print_json(list);
    }
    let lines = progress.nodes.iter().map(|node| {
        let weight = weights.get(&node.name).map(|weight| format!(", weight {weight}"));
        let pinned = pinned.get(&node.name).map(|shards| format!(", pinned {shards:?}"));
        node_line(node, waiting.contains(&node.name)) + &String::from_iter(weight.into_iter().chain(pinned))
    });
    let heading = "NODE\tREGION\tPEER ADDRESS\tROLE\tSHARDS".to_owned();
    let moves =
        (progress.moves_left > 0).then(|| format!("{} replicas are still to move.", progress.moves_left));
    print_table([heading].into_iter().chain(lines).chain(moves))
}

fn node_line(Share { name, region, address, role, held, wanted, .. }: &Share, is_waiting: bool) -> String {
    let role = match role {
        Role::Spare if is_waiting => "waiting",
        Role::Active => "active",
        Role::Spare if *held > 0 => "draining",
        Role::Spare => "spare",
        Role::Absent => "absent",
        Role::Retired => "retired",
    };
    let change = if held == wanted { String::new() } else { format!(" -> {wanted}") };
    format!("{name}\t{region}\t{address}\t{role}\t{held}{change}")
}
