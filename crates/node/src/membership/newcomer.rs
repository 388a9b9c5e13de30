//! A node with an empty disk. It cannot know whether it is new or has been wiped, so it assumes
//! neither: it asks its seeds and founders who it is, and meanwhile answers `quorate cluster create`.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::FutureExt;
use futures_util::future::try_join_all;
use quorate_cluster::{ClusterMap, CreationAnswer, CreationStep, FounderTicket, MapVersion, Member};
use quorate_protocol::{NodeId, RegionId};
use quorate_transport::frame::Connection;
use quorate_transport::handshake::{Accepted, Purpose, Transport, refusal};
use quorate_transport::identity::{Arrival, Refusal};
use quorate_transport::peers::{Addresses, Arrivals};
use tokio::net::TcpListener;
use tokio::sync::mpsc;
use tokio::time::{sleep, timeout};

use super::bootstrap::Plan;
use super::join::JoinAnswer;
use crate::{Config, Refused, Standby, StartError, Waiting};

/// The pause after each node that could not say who this one is.
const ASK_EVERY: Duration = Duration::from_millis(200);
/// In the first pass over its contacts, a node gives each only this long to complete a handshake.
const FIRST_DIAL_TIMEOUT: Duration = Duration::from_secs(1);
/// How long a founder that has handed in its ticket waits for the first map, before it asks for one.
const CREATION_TIMEOUT: Duration = Duration::from_secs(5);
/// Steps of a creation that may wait for their turn. Any more are dropped, and their callers ask again.
const MAX_WAITING_STEPS: usize = 64;

/// Where the members were last seen.
type Whereabouts = (Addresses, Arrivals);

/// Returns a map in which this node is a member.
///
/// If it becomes a founder, the other founders get its `arrival` together with their first map. So no member ever has a
/// map without knowing where the founders were, which it needs to tell their copies from them.
pub async fn await_membership(
    config: &Config,
    listener: &TcpListener,
    ticket: FounderTicket,
    arrival: Arrival,
    waiting: &Waiting,
) -> Result<(ClusterMap, Whereabouts), StartError> {
    if config.own_addresses().is_empty() {
        return Err("set `advertise` to the peer address at which other nodes can dial this one".into());
    }
    let (region, transport) = (
        config.cluster.region_id(&config.region)?,
        Arc::new(Transport::new(config.transport_options(), None)?),
    );
    let newcomer = Newcomer { config, region, ticket, arrival, transport: transport.clone(), waiting };
    let (sender, steps) = mpsc::channel(MAX_WAITING_STEPS);
    let serve = move |Accepted { mut connection, from, purpose }| match purpose {
        Purpose::Create(step, digest) => _ = sender.try_send((connection, from.name, step, digest)),
        Purpose::Join { .. } => {
            let answer = JoinAnswer::Later("it has an empty disk too".into());
            tokio::spawn(async move { connection.send(&answer).await });
        }
        _ => {}
    };
    let (map, known) = tokio::select! {
        admitted = newcomer.run(steps) => admitted?,
        () = transport.listen(listener, serve, crate::start::note_accepting) => unreachable!("listening never ends"),
    };
    waiting.send_replace(None);
    let map = ClusterMap::decode(&map, config.cluster.shards)?;
    if map.named(&config.name).is_none_or(|member| member.id.region != region) {
        return Err(format!("the cluster's map has no {} in {}", config.name, config.region).into());
    }
    Ok((map, known))
}

struct Newcomer<'a> {
    config: &'a Config,
    region: RegionId,
    ticket: FounderTicket,
    arrival: Arrival,
    transport: Arc<Transport>,
    waiting: &'a Waiting,
}

/// A founder that has handed in its ticket, and waits for the first map.
struct Enlisted {
    id: NodeId,
    ticket: FounderTicket,
    arrival: Arrival,
    connection: Connection,
}

/// A step of a creation: its connection, the caller's name, and the digest of the caller's plan.
type Step = (Connection, String, CreationStep, [u8; 32]);

impl Newcomer<'_> {
    /// Takes one step at a time. Whenever it hands in its ticket it abandons the question that it was
    /// asking, so that a late map from an earlier creation cannot split the founders between two clusters.
    async fn run(&self, mut steps: mpsc::Receiver<Step>) -> Result<(Bytes, Whereabouts), StartError> {
        let mut asking = self.join().boxed();
        loop {
            let (mut connection, caller, step, digest) = tokio::select! {
                biased;
                admitted = &mut asking => return admitted,
                Some(step) = steps.recv() => step,
            };
            let answer = match (self.check(&caller, step, digest), step) {
                (Err(why), _) => CreationAnswer::Refused(why),
                (Ok(_), CreationStep::Survey) => CreationAnswer::Empty(self.ticket),
                (Ok(_), CreationStep::Enlist) => {
                    _ = connection.send(&CreationAnswer::Empty(self.ticket)).await;
                    _ = connection.send(&self.arrival).await;
                    asking = self.await_first_map(connection).boxed();
                    continue;
                }
                (Ok(plan), CreationStep::Create) => match self.create(&plan).await {
                    Ok((map, arrivals)) => {
                        _ = connection.send(&CreationAnswer::Created).await;
                        return Ok((map, (Addresses::new(), arrivals)));
                    }
                    Err(answer) => answer,
                },
            };
            _ = connection.send(&answer).await;
        }
    }

    /// Returns this node's own plan, if it is the caller's too and both have the right part in it.
    fn check(&self, caller: &str, step: CreationStep, digest: [u8; 32]) -> Result<Plan, String> {
        let (plan, me) = (Plan::of(self.config)?, &self.config.name);
        if plan.digest != digest {
            return Err(format!(
                "{me} and {caller} were given different `founders`, `indexes` or `restore_from`, or run different releases. \
                 Give every founder the same ones, in the same order, and restart those whose files you change"
            ));
        }
        if !quorate_storage::kept_stores(&self.config.data).is_empty() {
            return Err(format!(
                "{me} keeps a damaged store of an earlier cluster in {}. Put it back with `quorate \
                 restore-store`, or delete it if that cluster is not wanted",
                self.config.data.display()
            ));
        }
        let first = &plan.first_founder().name;
        match step {
            CreationStep::Create if first != me => Err(format!("{me} answers at the address of {first}")),
            CreationStep::Enlist if first != caller => Err(format!("{caller} is not the first founder")),
            _ => Ok(plan),
        }
    }

    /// The first founder's part: it collects every other founder's ticket and arrival, and sends each the first map
    /// and the arrivals of all. A founder needs its own if it crashes before it has saved its `Home`.
    async fn create(&self, plan: &Plan) -> Result<(Bytes, Arrivals), CreationAnswer> {
        let others = try_join_all(plan.map.members().skip(1).map(|it| self.enlist(it, plan))).await?;
        let map = plan.seal([self.ticket].into_iter().chain(others.iter().map(|it| it.ticket)));
        let mut arrivals: Arrivals = others.iter().map(|it| (it.id, it.arrival)).collect();
        arrivals.insert(plan.first_founder().id, self.arrival);
        tracing::info!(founders = others.len() + 1, "created the cluster");
        for Enlisted { mut connection, .. } in others {
            // A founder that this does not reach gets the map by asking, as any empty node does.
            let news = (map.clone(), arrivals.clone());
            tokio::spawn(timeout(CREATION_TIMEOUT, async move { connection.send(&news).await }));
        }
        Ok((map, arrivals))
    }

    async fn enlist(&self, founder: &Member, plan: &Plan) -> Result<Enlisted, CreationAnswer> {
        let exchange = async {
            let purpose = Purpose::Create(CreationStep::Enlist, plan.digest);
            let mut connection = self.transport.dial(founder, purpose).await?.connection;
            let ticket = match timeout(CREATION_TIMEOUT, connection.inbox.next()).await?? {
                CreationAnswer::Empty(ticket) => ticket,
                answer => return Ok(Err(answer)),
            };
            let arrival = timeout(CREATION_TIMEOUT, connection.inbox.next()).await??;
            std::io::Result::Ok(Ok(Enlisted { id: founder.id, ticket, arrival, connection }))
        };
        exchange.await.map_err(|error| {
            CreationAnswer::Later(format!("cannot ask {} at {}: {error}", founder.name, founder.address))
        })?
    }

    async fn await_first_map(&self, mut connection: Connection) -> Result<(Bytes, Whereabouts), StartError> {
        match timeout(CREATION_TIMEOUT, connection.inbox.next()).await {
            Ok(Ok((map, arrivals))) => Ok((map, (Addresses::new(), arrivals))),
            _ => self.join().await,
        }
    }

    /// Asks the contacts in turn, until one admits or refuses this node. One that calls it retired may run on a disk from
    /// before a salvage, so all others are asked once more, and one with a newer map overrules it.
    async fn join(&self) -> Result<(Bytes, Whereabouts), StartError> {
        let contacts = self.config.contacts();
        let mut complaints = vec![String::new(); contacts.len()];
        let mut retirement: Option<(usize, MapVersion, Refused)> = None;
        for (index, (address, region)) in contacts.iter().enumerate().cycle() {
            if let Some((.., refused)) = retirement.take_if(|(told_by, ..)| *told_by == index) {
                return Err(refused.into());
            }
            let limit = if complaints[index].is_empty() { FIRST_DIAL_TIMEOUT } else { Duration::MAX };
            let dial = self.transport.dial_address(address, *region, Purpose::Join { region: self.region });
            let answer = async { timeout(limit, dial).await??.answer().await }.await;
            let retired_in = retirement.as_ref().map(|(_, version, _)| version.clone());
            let version = |map: &[u8]| {
                ClusterMap::decode(map, self.config.cluster.shards).ok().map(|it| it.full_version())
            };
            let why = match answer {
                Ok(JoinAnswer::Map(map, ..)) if retired_in.is_some() && version(&map) <= retired_in => {
                    "it has not heard of this node's retirement".into()
                }
                Ok(JoinAnswer::Map(map, addresses, arrivals)) => return Ok((map, (addresses, arrivals))),
                Ok(JoinAnswer::Taken(why)) => {
                    return Err(Refused { why, standby: Some(Standby::Newcomer) }.into());
                }
                Ok(JoinAnswer::Refused(why)) => return Err(Refused::for_good(why).into()),
                Ok(JoinAnswer::Later(why)) => why,
                Err(error) => match refusal(&error) {
                    Some(Refusal::Retired { map_version, .. }) => {
                        if retired_in < Some(map_version.clone()) {
                            retirement = Some((index, map_version.clone(), Refused::for_good(&error)));
                        }
                        error.to_string()
                    }
                    Some(_) => return Err(Refused::for_good(error).into()),
                    None => error.to_string(),
                },
            };
            let status = format!(
                "this node has an empty disk, and waits for a cluster to say who it is. If the cluster is \
                 new, run `quorate cluster create` once every founder is running. It last asked {address}: {why}"
            );
            if complaints[index] != why {
                tracing::info!("{status}");
                complaints[index] = why;
            }
            self.waiting.send_replace(Some(status));
            sleep(ASK_EVERY).await;
        }
        std::future::pending().await
    }
}

#[cfg(test)]
mod tests {
    use std::path::Path;

    use futures_util::future::join_all;

    use super::*;
    use crate::membership::{Home, create_cluster};

    const REGIONS: [&str; 5] = ["a", "b", "c", "d", "e"];

    fn config(index: usize, listeners: &[TcpListener]) -> Config {
        let address = |index: usize| listeners[index].local_addr().unwrap();
        let founder = |(index, region): (usize, &&str)| {
            format!("{{ name = '{region}-1', region = '{region}', address = '{}' }}", address(index))
        };
        let (region, founders) = (REGIONS[index], Vec::from_iter(REGIONS.iter().enumerate().map(founder)));
        let text = format!(
            "name = '{region}-1'\nregion = '{region}'\ndata = 'data'\nclient_listen = '127.0.0.1:1'\npeer_listen = '{}'\n\
             [cluster]\nid = 'test'\nshards = 4\nregions = {REGIONS:?}\nfounders = [{}]",
            address(index),
            founders.join(", "),
        );
        Config::parse(&text, Path::new("/nonexistent")).unwrap()
    }

    /// Bugs 1000 and 1001. What a founder gets here is saved before its map is.
    #[tokio::test]
    async fn founders_know_where_all_are_before_they_have_met_as_members() {
        let listeners = try_join_all(REGIONS.map(|_| TcpListener::bind("127.0.0.1:0"))).await.unwrap();
        let configs = Vec::from_iter((0..REGIONS.len()).map(|index| config(index, &listeners)));
        let arrivals = Vec::from_iter(configs.iter().map(Home::new_arrival));
        let (ticket, waiting) = (FounderTicket { disk: 1, process: 1 }, Waiting::default());
        let founders =
            join_all(configs.iter().zip(&listeners).zip(&arrivals).map(|((config, listener), &arrival)| {
                await_membership(config, listener, ticket, arrival, &waiting)
            }));
        let creation = async {
            create_cluster(&configs[0], Duration::from_secs(60), |_| {}).await.unwrap();
            std::future::pending().await
        };
        let founded = tokio::select! { founded = founders => founded, never = creation => never };

        for founded in founded {
            let (map, (_, known)) = founded.unwrap();
            let all = configs.iter().zip(&arrivals);
            assert_eq!(known, all.map(|(it, &at)| (map.named(&it.name).unwrap().id, at)).collect());
        }
    }
}
