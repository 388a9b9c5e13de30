//! `quorate demo`.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use quorate_lab::{Cluster, Credentials, Demo, DemoOptions, GatewayInfo, NodeInfo, Region};

use crate::client::Target;
use crate::cluster::admit_new_node;
use crate::output::{print, remark, say};

/// How long `add-node` waits for its node to be ready.
const JOIN_TIMEOUT: Duration = Duration::from_secs(30);

/// Run a cluster of several regions on this machine, behind an emulated WAN
///
/// Each node is a process with its own sockets and folder. Data is kept across restarts. When the
/// nodes are ready they are listed in DIR/cluster.json. Stop with Ctrl-C.
#[derive(clap::Args)]
#[command(args_conflicts_with_subcommands = true)]
pub struct Args {
    #[command(flatten)]
    options: DemoOptions,
    #[command(flatten)]
    restore: crate::operator::backup::RestoreFrom,
    #[command(subcommand)]
    change: Option<Change>,
}

#[derive(clap::Subcommand)]
enum Change {
    /// Start one more node in a running demo, for `quorate cluster` to give shards to
    AddNode {
        /// The demo's folder
        #[arg(long, default_value = quorate_lab::DEFAULT_DIR)]
        dir: PathBuf,
        /// The new node's region
        region: Region,
        /// For a secure demo, an admin's token [default: the demo's own]
        #[arg(long, env = "QUORATE_TOKEN", hide_env_values = true)]
        token: Option<String>,
    },
}

pub fn run(mut args: Args) -> Result<()> {
    args.options.seed = args.restore.seed()?.as_ref().map(serde_json::to_string).transpose()?;
    args.options.backup_key_file =
        args.restore.backup_key.key_file.as_ref().map(std::path::absolute).transpose()?;
    crate::block_on(start(args))
}

async fn start(args: Args) -> Result<()> {
    if let Some(Change::AddNode { dir, region, token }) = args.change {
        let cluster = Cluster::attach(&dir).await?;
        let node = cluster.add_node(region).await?;
        // A node listens before it serves. One that a fault keeps from joining has been added all the same.
        let joining = async {
            if Credentials::of_demo(&dir).is_some() {
                admit_new_node(&Target::demo(dir, token), &node.name, JOIN_TIMEOUT)?;
            }
            cluster.wait_for(vec![node.clone()], JOIN_TIMEOUT).await
        };
        return match joining.await {
            Ok(()) => say!("{} is up at {}", node.name, node.endpoint),
            Err(why) => say!("{} has been added at {}, but {why:#}", node.name, node.endpoint),
        };
    }
    let stop = crate::stop_signal()?;
    tokio::select! {
        failure = serve(args.options) => failure,
        () = stop => Ok(()),
    }
}

/// Runs until it is dropped, which stops the nodes.
async fn serve(options: DemoOptions) -> Result<()> {
    let dir = options.dir.display().to_string();
    remark!("Starting the demo in {dir} ...");
    let demo = Demo::start(options).await?;
    // The demo is of use even if its output cannot be written.
    _ = print(welcome(&demo.nodes().await?, &demo.gateways().await?, &dir));
    std::future::pending().await
}

fn welcome(nodes: &[NodeInfo], gateways: &[GatewayInfo], dir: &str) -> String {
    let line = |region: Region| {
        let endpoints: Vec<_> = nodes.iter().filter(|n| n.region == region).map(|n| &*n.endpoint).collect();
        let gateway = gateways.iter().find(|gateway| gateway.region == region);
        let start = format!(
            "  {region:12}{}",
            gateway.map_or(String::new(), |it| format!("gateway {}   nodes ", it.endpoint))
        );
        match endpoints.split_at_checked(4) {
            Some((some, more @ [_, ..])) => format!("{start}{} and {} more\n", some.join("  "), more.len()),
            _ => format!("{start}{}\n", endpoints.join("  ")),
        }
    };
    let regions = Region::of_demo(nodes.iter().map(|node| node.region));
    let victim = if regions.contains(&Region::EuWest) { Region::EuWest } else { Region::UsWest };
    let (count, regions, first) =
        (nodes.len(), String::from_iter(regions.iter().copied().map(line)), &nodes[0].endpoint);
    let credentials = Credentials::of_demo(dir.as_ref());
    let connect = match (gateways.first(), &credentials) {
        (Some(gateway), _) => format!("export DATASTORE_EMULATOR_HOST={}", gateway.endpoint),
        (None, Some(secure)) => {
            format!("to {first} with TLS. Trust {}; the token is in {dir}/root.token", secure.ca.display())
        }
        (None, None) => format!("export DATASTORE_EMULATOR_HOST={first}"),
    };
    let watch = match credentials {
        Some(_) => format!("https://{first}/ (the password is the token)"),
        None => format!("http://{first}/"),
    };
    format!(
        "\nQuorate is ready: {count} nodes, listed in {dir}/cluster.json\n\n{regions}\n\
         Connect   {connect}\n\
         Watch     {watch}\n\
         Break     quorate fault --dir {dir} dark {victim}\n\
         Mend      quorate fault --dir {dir} heal\n\
         Stop      Ctrl-C. The data is kept.\n"
    )
}
