//! Finding the cluster from the addresses in `--nodes`.

use std::rc::Rc;
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow, bail};
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use quorate_call::wire::{Chart, Head, Reply, Request, Welcome};
use quorate_protocol::Partition;
use quorate_transport::uptime;
use rand::seq::IteratorRandom;
use tokio::time::{sleep, timeout};
use tonic::Status;

use super::Cluster;
use super::dial::{Dialed, is_mistake};
use super::identity::{Choice, ClusterId, Poll};
use super::upkeep::{LAST_REDIAL, QUESTION_TIMEOUT};

const SEEDS_AT_ONCE: usize = 16;
/// A gateway that knows no cluster waits this long for half of its seeds. Then it makes do with fewer, and asks again this often.
const PATIENCE: Duration = Duration::from_secs(10);

impl Cluster {
    /// Asks the seeds whenever no node can serve, and until half of them have named the gateway's cluster. It ends only if the
    /// gateway's settings are wrong.
    pub(super) async fn keep_asking_seeds(self: &Rc<Self>) -> anyhow::Error {
        let (began, mut asked) = (Instant::now(), Instant::now());
        loop {
            if self.readiness().is_err() || (!self.is_confirmed.get() && asked.elapsed() >= PATIENCE) {
                asked = Instant::now();
                if let Err(mistake) = self.ask_seeds(began.elapsed() >= PATIENCE).await {
                    return mistake;
                }
            }
            sleep(LAST_REDIAL).await;
        }
    }

    /// Asks the configured addresses who they are, and for the chart. Fails if the gateway's settings are wrong.
    async fn ask_seeds(self: &Rc<Self>, is_overdue: bool) -> Result<()> {
        let seeds = self.seeds.iter().choose_multiple(&mut rand::rng(), SEEDS_AT_ONCE);
        let mut poll = Poll { heard: Vec::new(), asked: seeds.len(), is_final: false, is_overdue };
        let mut asked = FuturesUnordered::from_iter(
            seeds.into_iter().map(async |seed| (seed, self.ask_seed(seed).await)),
        );
        let (mut answers, mut failures, mut answered) = (Vec::new(), Vec::new(), Vec::new());
        while let Some((seed, answer)) = asked.next().await {
            match answer {
                Ok((welcome, chart)) => {
                    poll.heard.push(ClusterId::of(&welcome));
                    answered.push(seed.as_str());
                    answers.push((seed, welcome, chart));
                }
                Err(why) => failures.push((seed, why)),
            }
            poll.is_final = asked.is_empty();
            let disagreement = || {
                let seeds = answered.join(", ");
                anyhow!(
                    "the nodes at {seeds} do not all belong to one cluster. Give --nodes only those of the one to serve"
                )
            };
            let cluster = match self.served.choose(&poll) {
                Choice::Serve(cluster) => cluster,
                Choice::Wait => continue,
                Choice::Refuse => return Err(disagreement()),
            };
            self.is_confirmed.set(self.is_confirmed.get() || poll.confirms(cluster));
            if !self.is_confirmed.get() && poll.majority().is_some() {
                return Err(disagreement());
            }
            self.served.admit(cluster).map_err(|why| anyhow!("{}", why.message()))?;
            for (seed, welcome, chart) in answers.drain(..) {
                match self.served.admit(ClusterId::of(&welcome)) {
                    Ok(()) => self.learn_from_seed(seed, &welcome, chart)?,
                    Err(why) => failures.push((seed, why)),
                }
            }
        }
        let is_a_minority = "it answers, but it is of a salvaged copy, or too few others in --nodes show that its cluster is the one \
                             to serve. To change clusters, name only running nodes of the new one, and delete the commit list";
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
