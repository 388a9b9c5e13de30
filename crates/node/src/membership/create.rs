//! The operator's side of `quorate cluster create`. It keeps no state, so it may be interrupted,
//! repeated, and run on several machines at once.

use std::sync::Arc;
use std::time::{Duration, Instant};

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use quorate_cluster::{CreationAnswer, CreationStep};
use quorate_protocol::RegionId;
use quorate_transport::handshake::{Purpose, Transport, refusal};

use super::bootstrap::Plan;
use crate::Config;

const ASK_EVERY: Duration = Duration::from_millis(100);
/// How long the command stays after the creation, to see every founder take its place.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(10);

/// How [`create_cluster`] ended, when a cluster exists afterwards.
#[derive(Debug, PartialEq, Eq)]
pub enum Created {
    /// This call created it.
    Now,
    /// The node at this address belonged to a cluster already, and nothing was changed.
    Already(String),
}

/// Creates the cluster that `config` describes, once every founder is running with an empty disk.
/// It waits for that for up to `max_wait`, and calls `report` whenever what it waits for changes.
pub async fn create_cluster(
    config: &Config,
    max_wait: Duration,
    mut report: impl FnMut(&str),
) -> Result<Created, String> {
    let transport =
        Arc::new(Transport::new(config.transport_options(), None).map_err(|error| error.to_string())?);
    let creator = Creator { plan: Plan::of(config)?, seeds: &config.cluster.seeds, transport };
    let (began, mut reported) = (Instant::now(), String::new());
    loop {
        let obstacle = match creator.attempt().await {
            Ok(Created::Now) => {
                _ = tokio::time::timeout(CONFIRMATION_TIMEOUT, creator.confirm()).await;
                return Ok(Created::Now);
            }
            Ok(already) => return Ok(already),
            Err(Obstacle::Lasting(why)) => return Err(format!("{why}. Nothing was created")),
            Err(Obstacle::Passing(why)) => why,
        };
        if began.elapsed() >= max_wait {
            return Err(format!(
                "every founder must be running, and {obstacle}. Start it, or correct its address, and run \
                 this command again"
            ));
        }
        if obstacle != reported {
            report(&obstacle);
            reported = obstacle;
        }
        tokio::time::sleep(ASK_EVERY).await;
    }
}

struct Creator<'a> {
    plan: Plan,
    seeds: &'a [String],
    transport: Arc<Transport>,
}

/// Why an attempt created nothing. A lasting obstacle is reported before a passing one.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Obstacle {
    Lasting(String),
    Passing(String),
}

impl Creator<'_> {
    /// Asks every founder and seed whether it is empty, and if so has the first founder create the cluster.
    async fn attempt(&self) -> Result<Created, Obstacle> {
        let founders = self.plan.map.members().map(|it| (Some(&it.name), &it.address, Some(it.id.region)));
        let nodes = founders.chain(self.seeds.iter().map(|seed| (None, seed, None)));
        let mut answers: FuturesUnordered<_> = nodes
            .map(async |(name, address, region)| {
                (name, address, self.ask(address, region, CreationStep::Survey).await)
            })
            .collect();
        let mut obstacles = Vec::new();
        while let Some((name, address, answer)) = answers.next().await {
            match (name, answer) {
                (_, CreationAnswer::Member) => return Ok(Created::Already(address.clone())),
                (Some(name), answer) => obstacles.extend(obstacle(name, address, answer)),
                (None, _) => {}
            }
        }
        if let Some(obstacle) = obstacles.into_iter().min() {
            return Err(obstacle);
        }
        let first = self.plan.first_founder();
        match self.ask(&first.address, Some(first.id.region), CreationStep::Create).await {
            CreationAnswer::Member => Ok(Created::Already(first.address.clone())),
            answer => obstacle(&first.name, &first.address, answer).map_or(Ok(Created::Now), Err),
        }
    }

    /// Returns when every founder says that it is a member.
    async fn confirm(&self) {
        let confirmations = self.plan.map.members().map(async |founder| {
            let ask = || self.ask(&founder.address, Some(founder.id.region), CreationStep::Survey);
            while !matches!(ask().await, CreationAnswer::Member) {
                tokio::time::sleep(ASK_EVERY).await;
            }
        });
        futures_util::future::join_all(confirmations).await;
    }

    async fn ask(&self, address: &str, region: Option<RegionId>, step: CreationStep) -> CreationAnswer {
        let purpose = Purpose::Create(step, self.plan.digest);
        let answer = async { self.transport.dial_address(address, region, purpose).await?.answer().await };
        answer.await.unwrap_or_else(|error| match refusal(&error) {
            // Only a member has a reason to refuse this purpose: the caller's name is retired.
            Some(_) => CreationAnswer::Member,
            None => CreationAnswer::Later(error.to_string()),
        })
    }
}

fn obstacle(name: &str, address: &str, answer: CreationAnswer) -> Option<Obstacle> {
    match answer {
        CreationAnswer::Refused(why) => Some(Obstacle::Lasting(why)),
        CreationAnswer::Later(why) => Some(Obstacle::Passing(format!("{name} at {address} failed: {why}"))),
        CreationAnswer::Empty(_) | CreationAnswer::Member | CreationAnswer::Created => None,
    }
}
