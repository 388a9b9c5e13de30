//! The cluster under test: a new demo, a running one, or somebody's endpoints.

use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use quorate_lab::{ChildDemo, Cluster, Demo, Region, Served};
use tempfile::TempDir;

use crate::Report;
use crate::client::{Credentials, Endpoint, Routes, parse_region};
use crate::geography::Geography;
use crate::load::{Generator, Slice};
use crate::options::{SiteOptions, TEMPORARY};

pub struct Site {
    pub seed: u32,
    /// Plays every region's clients, for all users.
    pub generator: Generator,
    /// Whether the generator calls a demo's gateways.
    pub has_gateways: bool,
    /// The nodes themselves, for load that comes from other machines than the gateways'.
    pub nodes: Routes,
    /// Absent for mere endpoints, which cannot be metered or broken from here.
    pub cluster: Option<Cluster>,
    /// The demo that `--server` started.
    pub server_demo: Option<ChildDemo>,
    _demo: Option<Demo>,
    // Dropped last, so that the nodes stop before their folder goes.
    _folder: Option<TempDir>,
}

impl Site {
    pub async fn open(options: &SiteOptions) -> Result<Site> {
        let seed = options.seed.unwrap_or_else(|| fastrand::u32(..));
        _ = writeln!(std::io::stderr(), "seed {seed}");
        let cores = std::thread::available_parallelism().map_or(1, |cores| cores.get() as u32);
        let (mut cluster, mut demo, mut server_demo, mut folder) = (None, None, None, None);
        let (mut addresses, mut geography, mut threads) = match only_node(options) {
            Some(address) => (vec![(Region::UsEast, address)], Geography::ONE_NODE, cores.div_ceil(6)),
            None => (listed(&options.endpoints)?, Geography::default(), cores),
        };
        let mut gateways = Vec::new();
        if addresses.is_empty() {
            let found = find_or_start(options, &mut demo, &mut server_demo, &mut folder).await?;
            addresses = found.nodes().await?.into_iter().map(|node| (node.region, node.endpoint)).collect();
            // A demo of a version without gateways does not understand the question.
            gateways = found.gateways().await.ok().filter(|_| !options.direct).unwrap_or_default();
            ensure!(
                !options.demo.gateways || !gateways.is_empty(),
                "that demo was started without --gateways"
            );
            geography = Geography(found.regions().await?);
            for users in geography.guests() {
                _ = writeln!(
                    std::io::stderr(),
                    "the users of {users} are in {} here",
                    geography.serving(users)
                );
            }
            (cluster, threads) = (Some(found), cores.div_ceil(6));
        }
        let own = cluster.as_ref().and_then(|demo| quorate_lab::Credentials::of_demo(demo.dir()));
        let (ca, token) = own.map(|own| (own.ca, own.token)).unzip();
        let credentials = Credentials::load(
            options.ca.clone().or(ca).as_deref(),
            options.token.clone().or(token).as_deref(),
        )?;
        let mut nodes = Routes { geography, ..Routes::default() };
        for (region, address) in addresses {
            let endpoint = Arc::new(Endpoint::new(&address, credentials.clone())?);
            geography
                .served_in(region)
                .for_each(|users| nodes.endpoints[users.index()].push(endpoint.clone()));
        }
        let (mut routes, has_gateways) = (nodes.clone(), !gateways.is_empty());
        for gateway in gateways {
            let endpoint = Arc::new(Endpoint::new(&gateway.endpoint, Credentials::load(None, None)?)?);
            for users in geography.served_in(gateway.region) {
                routes.endpoints[users.index()] = vec![endpoint.clone()];
            }
        }
        let threads = options.threads.unwrap_or(threads);
        let gather = Duration::from_micros(options.gather_us.into());
        let generator = Generator {
            routes,
            origins: Region::ALL.into(),
            process: Slice::WHOLE,
            threads,
            gather,
            goes_first: false,
            by_home: false,
        };
        Ok(Site { seed, generator, has_gateways, nodes, cluster, server_demo, _demo: demo, _folder: folder })
    }

    /// An empty report, which says how the cluster is called.
    pub fn report(&self) -> Report {
        let mut report = Report::new(self.seed);
        report.condition(
            "calls",
            match self.cluster {
                Some(_) if self.has_gateways => "through a gateway in each region",
                Some(_) => "directly to the nodes",
                None => "to the given endpoints",
            },
        );
        report
    }

    pub fn demo(&self) -> Result<&Cluster> {
        let demo = self
            .cluster
            .as_ref()
            .context("this benchmark injects faults, so it needs a demo and not --endpoints")?;
        ensure!(
            self.generator.routes.geography.guests().count() == 0,
            "this benchmark needs a demo of five or seven regions"
        );
        Ok(demo)
    }
}

/// The address of a node that is a whole cluster: the only endpoint, if it has no region, or that of `quorate serve`.
fn only_node(options: &SiteOptions) -> Option<String> {
    match &options.endpoints[..] {
        [] => Served::address(&options.demo.dir),
        [address] if !address.contains('=') => Some(address.clone()),
        _ => None,
    }
}

async fn find_or_start(
    site: &SiteOptions,
    demo: &mut Option<Demo>,
    server_demo: &mut Option<ChildDemo>,
    folder: &mut Option<TempDir>,
) -> Result<Cluster> {
    let mut options = site.demo.clone();
    if options.dir == Path::new(TEMPORARY) {
        // Here and not in /tmp, which may be memory, where an fsync costs nothing.
        let made = tempfile::Builder::new().prefix("bench-data-").tempdir_in(".");
        options.dir =
            folder.insert(made.context("cannot make a folder here; choose one with --dir")?).path().into();
        options.port.get_or_insert(0);
    } else if let Ok(running) = Cluster::attach(&options.dir).await {
        let set_up = options.readers.is_some() || options.nodes_per_region.is_some();
        ensure!(
            !set_up && options.settings.is_empty() && site.server.is_none(),
            "that demo is running already, so its server and its settings cannot change"
        );
        let count = running.regions().await?.len();
        ensure!(
            options.regions.is_none_or(|asked| asked == count),
            "that demo is running already, with {count} regions"
        );
        return Ok(running);
    }
    let has_gateways = |server: &PathBuf| {
        Command::new(server).args(["gateway", "--help"]).output().is_ok_and(|it| it.status.success())
    };
    options.gateways |= !site.direct && site.server.as_ref().is_none_or(has_gateways);
    Ok(match &site.server {
        Some(server) => Cluster::clone(server_demo.insert(ChildDemo::start(server, &options).await?)),
        None => Cluster::clone(demo.insert(Demo::start(options).await?)),
    })
}

fn listed(endpoints: &[String]) -> Result<Vec<(Region, String)>> {
    let mut region = None;
    let parse = |endpoint: &String| {
        let (name, address) =
            endpoint.split_once('=').map_or((None, &**endpoint), |(name, rest)| (Some(name), rest));
        region = name.map(parse_region).transpose()?.or(region);
        Ok((
            region.context("--endpoints must begin with a region, as in us-east=HOST:PORT")?,
            address.to_owned(),
        ))
    };
    endpoints.iter().map(parse).collect()
}
