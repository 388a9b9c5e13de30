//! `quorate cluster new-node`

use std::collections::BTreeSet;
use std::fs;
use std::path::PathBuf;

use anyhow::{Context, Result, anyhow, ensure};
use quorate_node::{Config, issue_certificate};

use super::init::{Machine, parse_machine};
use crate::cert::DEFAULT_DAYS;
use crate::output::{say, write_file};

/// Write the configuration file and the certificate of a node that is to join a cluster
///
/// It gets the settings of the first node of its region, and all nodes in the folder as its seeds.
#[derive(clap::Args)]
pub struct Args {
    /// The ports are 9081 and 8081 unless given
    #[arg(value_name = "REGION=HOST[:PEER_PORT[:CLIENT_PORT]]", value_parser = parse_machine)]
    machine: Machine,
    /// The folder that `quorate cluster init` has made
    #[arg(long, value_name = "DIR", default_value = "quorate-cluster")]
    out: PathBuf,
    /// No node of the cluster may ever have had it [default: the region, and the number after its highest in the folder]
    #[arg(long)]
    name: Option<String>,
}

pub fn run(Args { machine, out, name }: &Args) -> Result<()> {
    let folder = fs::read_dir(out)
        .with_context(|| format!("cannot read {}. Name the cluster's folder with --out", out.display()))?;
    let paths = folder.map(|file| Ok(file?.path())).collect::<Result<BTreeSet<_>>>()?;
    let paths = paths.iter().filter(|path| path.extension().is_some_and(|it| it == "toml"));
    let nodes = paths.map(|path| Ok((path, Config::load(path)?))).collect::<Result<Vec<_>>>()?;
    let (model, Config { cluster, tls, .. }) = (nodes.iter().find(|(_, node)| node.region == machine.region))
        .with_context(|| format!("{} has no node of the region {}", out.display(), machine.region))?;

    let founders = || nodes.iter().flat_map(|(_, node)| &node.cluster.founders);
    let taken =
        BTreeSet::from_iter(nodes.iter().map(|(_, it)| &it.name).chain(founders().map(|it| &it.name)));
    let numbers = taken
        .iter()
        .filter_map(|it| it.strip_prefix(&machine.region)?.strip_prefix('-')?.parse::<u32>().ok());
    let name =
        name.clone().unwrap_or_else(|| format!("{}-{}", machine.region, numbers.max().unwrap_or(0) + 1));
    let path = out.join(format!("{name}.toml"));
    ensure!(!taken.contains(&name) && !path.exists(), "there is a node {name} already. Nothing was written");
    let seeds = founders()
        .map(|it| it.address.clone())
        .chain(nodes.iter().filter_map(|(_, it)| it.advertise.clone()));
    let (seeds, address) = (BTreeSet::from_iter(seeds), machine.peer_address());
    // A node's file has no host for its clients' port but that of its peers'.
    let of_clients = nodes.iter().filter_map(|(_, node)| {
        let own =
            node.advertise.as_ref().or_else(|| Some(&founders().find(|it| it.name == node.name)?.address))?;
        Some(format!("{}:{}", own.rsplit_once(':')?.0, node.client_listen.port()))
    });
    machine.check_apart_from(seeds.iter().cloned().chain(of_clients))?;

    let mut config: toml::Table = quorate_node::read_text(model)?.parse()?;
    config.remove("client_advertise");
    config.remove("restore_from");
    machine.place(&name, &mut config);
    config.insert("advertise".into(), address.into());
    let table = config["cluster"].as_table_mut().expect("the file has been checked");
    table.remove("founders");
    table.insert("seeds".into(), Vec::from_iter(seeds).into());
    let text = config.to_string();
    let new = Config::parse(&text, out).map_err(|problem| anyhow!(problem))?;
    for port in [new.peer_listen, new.client_listen] {
        ensure!(port.port() != 0, "others cannot dial port 0. Nothing was written");
        let has_it = |node: &Config| [node.peer_listen, node.client_listen].contains(&port);
        let is_taken = !port.ip().is_unspecified() && nodes.iter().any(|(_, node)| has_it(node));
        ensure!(!is_taken, "another node has the address {port}. Nothing was written");
    }

    if tls.is_some() {
        issue_certificate(
            &out.join("certs"),
            &cluster.id,
            &name,
            &[machine.bare_host().into()],
            DEFAULT_DAYS,
        )?;
    }
    write_file(&path, text)?;
    say!("Start this on its machine, and then give it its share with `quorate cluster add {name}`:")?;
    say!("  quorate node --config {}", path.display())
}
