//! Creating a cluster: the one time that a seat with an empty disk may vote.
//!
//! A flag is not enough for that, because it stays in a service file, and a node that has lost its
//! disk and its memory cannot know that it ran before. So others remember for it. The first founder
//! of each region is a witness, and says yes once to each founder of the other regions. A founder
//! needs three of its four witnesses, so a second founding fails even if one of them is wiped too.

use std::sync::Arc;
use std::time::{Duration, Instant};

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use parking_lot::Mutex;
use quorate_entity::Catalog;
use quorate_protocol::{MAJORITY, NodeId, SEATS, Seat};
use quorate_storage::{Error, Store};
use serde::{Deserialize, Serialize};

use crate::net::frame::Connection;
use crate::net::handshake::{Purpose, Transport};
use crate::{ClusterMap, Config, Member, Role};

/// Holds the digest of the founders, in a store whose records of them are complete.
const FOUNDED: &str = "founded";
const ASK_EVERY: Duration = Duration::from_millis(100);
/// A witness that takes its time to fail may have all the other founders waiting too. So they
/// stay away for a random time, of up to this many times as long.
const STAY_AWAY: f64 = 3.0;

type Digest = [u8; 32];

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum Testimony {
    New,
    SeenBefore,
    /// The witness did not found its own store, so it may have forgotten.
    CannotSay,
    OtherFounders,
}

pub struct Witness {
    store: Arc<Store>,
    founders: Mutex<Option<Digest>>,
}

/// Version 0 of the map, or `None` if this node is no founder.
pub fn founding_map(config: &Config) -> Result<Option<ClusterMap>, String> {
    let cluster = &config.cluster;
    if cluster.founders.iter().all(|founder| founder.name != config.name) {
        return Ok(None);
    }
    let mut members: [Vec<Member>; SEATS] = Default::default();
    for founder in &cluster.founders {
        let seat = cluster.seat(&founder.region)?;
        let region = &mut members[seat.index()];
        let id =
            NodeId { seat, number: u16::try_from(region.len()).map_err(|_| "there are too many founders")? };
        region.push(Member {
            id,
            name: founder.name.clone(),
            address: founder.address.clone(),
            role: Role::Active,
        });
    }
    let catalog = config.indexes.as_ref().map(|path| {
        let text = std::fs::read_to_string(path).map_err(|error| error.to_string());
        let catalog = text.and_then(|text| Catalog::from_yaml(&text).map_err(|error| error.to_string()));
        catalog.map_err(|error| format!("cannot use the indexes in {}: {error}", path.display()))
    });
    Ok(Some(ClusterMap::new(members, cluster.shards, catalog.transpose()?.unwrap_or_default())))
}

fn digest(map: &ClusterMap) -> Digest {
    let founders: Vec<_> = map.members().map(|member| (member.id, &member.name)).collect();
    blake3::hash(&postcard::to_stdvec(&founders).expect("names serialize")).into()
}

impl Witness {
    pub fn new(store: Arc<Store>) -> Result<Arc<Witness>, Error> {
        let founders = store.local(FOUNDED)?.and_then(|digest| digest.try_into().ok());
        Ok(Arc::new(Witness { store, founders: Mutex::new(founders) }))
    }

    /// Whether the witnesses agree that this founder has never run. It testifies meanwhile.
    pub async fn may_found(&self, transport: &Transport, map: &ClusterMap, me: Seat) -> Result<bool, String> {
        let (attempt, founders) = (rand::random(), digest(map));
        *self.founders.lock() = Some(founders);
        let purpose = Purpose::Witness { attempt, founders };
        let witnesses = me.others().map(|seat| &map.region(seat)[0]);
        let mut testimonies: FuturesUnordered<_> =
            witnesses.map(|witness| ask(transport, witness, &purpose)).collect();
        let mut agreed = 0;
        while let Some((witness, testimony)) = testimonies.next().await {
            match testimony {
                Testimony::OtherFounders => {
                    return Err(format!("{} was given other `founders`", witness.name));
                }
                Testimony::SeenBefore => break,
                Testimony::CannotSay if agreed + testimonies.len() < MAJORITY => break,
                Testimony::CannotSay => {}
                Testimony::New => agreed += 1,
            }
            if agreed == MAJORITY {
                return self
                    .store
                    .set_local(FOUNDED, &founders)
                    .map(|()| true)
                    .map_err(|error| error.to_string());
            }
        }
        *self.founders.lock() = None;
        Ok(false)
    }

    pub async fn testify(
        self: Arc<Self>,
        mut connection: Connection,
        founder: String,
        attempt: u64,
        founders: Digest,
    ) {
        let testimony = tokio::task::spawn_blocking(move || self.recall(&founder, attempt, founders)).await;
        if let Ok(Ok(testimony)) = testimony {
            let _ = connection.send(&testimony).await;
        }
    }

    /// Each process draws its own `attempt`, so only a question that is repeated gets a second yes.
    fn recall(&self, founder: &str, attempt: u64, founders: Digest) -> Result<Testimony, Error> {
        let ours = self.founders.lock();
        let (record, attempt) = (format!("witnessed/{founder}"), attempt.to_be_bytes());
        Ok(match (*ours, self.store.local(&record)?) {
            (None, _) => Testimony::CannotSay,
            (Some(ours), _) if ours != founders => Testimony::OtherFounders,
            (_, Some(earlier)) if earlier != attempt => Testimony::SeenBefore,
            _ => self.store.set_local(&record, &attempt).map(|()| Testimony::New)?,
        })
    }
}

async fn ask<'a>(transport: &Transport, witness: &'a Member, purpose: &Purpose) -> (&'a Member, Testimony) {
    let mut complaint = String::new();
    loop {
        let asked = Instant::now();
        let answer = async { transport.dial(witness, purpose.clone()).await?.answer().await }.await;
        match answer.map_err(|error| error.to_string()) {
            Ok(testimony) => return (witness, testimony),
            Err(error) if error == complaint => {}
            Err(error) => {
                tracing::info!(
                    witness.name,
                    witness.address,
                    error,
                    "creating the cluster waits for three other regions"
                );
                complaint = error;
            }
        }
        tokio::time::sleep(ASK_EVERY + asked.elapsed().mul_f64(STAY_AWAY * rand::random::<f64>())).await;
    }
}
