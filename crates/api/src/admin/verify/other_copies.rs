//! Before a node is retired, the other copies of its shards are read. A bad block is known only once somebody has met it.

use std::time::{Duration, Instant};

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use quorate_node::Node;
use quorate_protocol::{GroupId, NodeId, RegionSet};

use super::replica::Survey;
use super::{Verdict, after};
use crate::admin::asking::{Answer, Question, ask, name_of};

/// A link may be about to open, and a damaged group about to be repaired.
const INSIST_FOR: Duration = Duration::from_secs(3);
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(200);

/// Has a majority of the regions read the first groups of a range without the node of that `name`, if it holds their shard.
/// If too few can, the verdict has the others as absent.
pub async fn read(node: &Node, name: &str, first: GroupId, last: GroupId, time_limit: Duration) -> Verdict {
    let (map, shard) = (node.map(), node.shard_of(first));
    let occupants = map.quorum().regions().flat_map(|region| map.occupants(shard, region));
    let occupants = occupants.filter(|&it| !map.is_retired(it));
    let (retiree, others): (Vec<_>, Vec<_>) = occupants.partition(|&it| name_of(node, it) == name);
    if retiree.is_empty() {
        return Verdict::default();
    }
    let read_at = async |other| (other, insist(node, other, first, last, time_limit).await);
    let mut reading = FuturesUnordered::from_iter(others.into_iter().map(read_at));
    let (mut sound, mut through, mut shortfall) = (RegionSet::NONE, last, Verdict::default());
    while let Some((other, answer)) = reading.next().await {
        match answer {
            Ok(end) => (sound, through) = (sound.with(other.region), through.min(end)),
            Err(why) => drop(shortfall.absent.insert(name_of(node, other), why)),
        }
        if sound.count() >= map.quorum().majority() {
            return Verdict {
                next: (through < last).then(|| after(through).to_string()),
                ..Verdict::default()
            };
        }
    }
    Verdict { lacks_copies: true, ..shortfall }
}

/// Returns how far a node has read, if it has found no damage.
async fn insist(node: &Node, at: NodeId, first: GroupId, last: GroupId, limit: Duration) -> Answer<GroupId> {
    let began = Instant::now();
    loop {
        let survey = ask::<Survey>(node, at, &Question::Survey { first, last }, limit).await;
        let read = survey.and_then(|survey| match survey.damaged.first() {
            Some(group) => Err(format!("its copy of group {group} is damaged")),
            None => Ok(survey.through),
        });
        if read.is_ok() || began.elapsed() > INSIST_FOR {
            return read;
        }
        tokio::time::sleep(ASK_AGAIN_AFTER).await;
    }
}
