//! Finding the cluster from the addresses in `--nodes`.

use std::rc::Rc;

use anyhow::{Result, anyhow, bail};
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use quorate_api::wire::{Chart, Head, Reply, Request, Welcome};
use quorate_protocol::Partition;
use quorate_transport::uptime;
use rand::seq::IteratorRandom;
use tokio::time::timeout;
use tonic::Status;

use super::Cluster;
use super::dial::{Dialed, is_mistake};
use super::identity::{Choice, ClusterId};
use super::upkeep::QUESTION_TIMEOUT;

const SEEDS_AT_ONCE: usize = 16;

impl Cluster {
    /// Asks the configured addresses who they are, and for the chart. Fails if the gateway's settings are wrong.
    pub(super) async fn ask_seeds(self: &Rc<Self>) -> Result<()> {
        let seeds = self.seeds.iter().choose_multiple(&mut rand::rng(), SEEDS_AT_ONCE);
        let count = seeds.len();
        let mut asked = FuturesUnordered::from_iter(
            seeds.into_iter().map(async |seed| (seed, self.ask_seed(seed).await)),
        );
        let (mut answers, mut failures) = (Vec::new(), Vec::new());
        while let Some((seed, answer)) = asked.next().await {
            match answer {
                Ok((welcome, chart)) => answers.push((seed, welcome, chart)),
                Err(why) => failures.push((seed, why)),
            }
            let heard = Vec::from_iter(answers.iter().map(|(_, welcome, _)| ClusterId::of(welcome)));
            match self.served.choose(&heard, count, asked.is_empty()) {
                Choice::Serve(cluster) => {
                    self.served.admit(cluster).map_err(|why| anyhow!("{}", why.message()))?
                }
                Choice::Wait => continue,
                Choice::Refuse => {
                    let seeds = Vec::from_iter(answers.iter().map(|(seed, ..)| seed.as_str())).join(", ");
                    bail!(
                        "the nodes at {seeds} do not all belong to one cluster. Give --nodes only those of the one to serve"
                    );
                }
            }
            for (seed, welcome, chart) in answers.drain(..) {
                match self.served.admit(ClusterId::of(&welcome)) {
                    Ok(()) => self.learn_from_seed(seed, &welcome, chart)?,
                    Err(why) => failures.push((seed, why)),
                }
            }
        }
        let is_a_minority = "it belongs to another cluster than the gateway served before its restart, and most of --nodes do \
                             not say the same. To change clusters, name only running nodes of the new one";
        let stranger = answers.first().map(|&(seed, ..)| (seed, Status::unavailable(is_a_minority)));
        let worst = stranger.or(failures.into_iter().max_by_key(|(_, why)| is_mistake(why)));
        let Some((seed, why)) = worst else { return Ok(()) };
        let trouble = format!("{seed}: {}", why.message());
        if self.chart().is_none() && is_mistake(&why) {
            bail!("cannot use the node at {trouble}");
        }
        if self.known.seed_trouble.replace(Some(trouble.clone())).is_none() {
            tracing::warn!(
                "cannot use the node at {trouble}. If that lasts, check --nodes, and that the cluster runs"
            );
        }
        Ok(())
    }

    async fn ask_seed(&self, seed: &str) -> Result<(Welcome, Chart), Status> {
        let Dialed { mut connection, welcome, .. } = self.dialer.dial(seed, Partition(0), None).await?;
        connection.inbox.trust();
        let asking = async {
            connection.send(&(Head::of(1), Request::Chart)).await?;
            connection.inbox.next::<(u64, Reply)>().await
        };
        let Ok(Ok((_, Reply::Chart(chart)))) = timeout(QUESTION_TIMEOUT, asking).await else {
            return Err(Status::unavailable("it does not send the cluster's map"));
        };
        Ok((welcome, chart))
    }

    fn learn_from_seed(&self, seed: &str, welcome: &Welcome, chart: Chart) -> Result<()> {
        self.find_own_region(&chart)?;
        self.known.chart.borrow_mut().get_or_insert(Rc::new(chart));
        if let Some(peer) = self.peer(welcome.node) {
            let state = &mut *peer.state.borrow_mut();
            (state.address, state.wanted) = (Some(seed.into()), uptime());
        }
        self.choose_whom_to_watch(uptime());
        self.known.changed.notify_waiters();
        Ok(())
    }

    fn find_own_region(&self, chart: &Chart) -> Result<()> {
        let Some(name) = &self.region_name else { return Ok(()) };
        let names = Vec::from_iter(chart.regions.iter().map(|region| region.name.as_str())).join(", ");
        let own = chart.regions.iter().find(|region| region.name == *name);
        let own =
            own.ok_or_else(|| anyhow!("the cluster has no region {name}. Give --region one of {names}"))?;
        self.known.home.set(own.nodes.first().map(|(node, _)| node.region));
        Ok(())
    }
}
