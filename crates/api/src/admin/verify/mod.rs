//! `/admin/verify/SHARD`: compares a shard's replicas, group by group, while they are being written.
//!
//! Checksums can be compared only at equal slots. Most groups are idle, and one survey settles them.
//! The rest are watched for longer and longer, until their replicas have been seen at common slots.

mod evidence;
mod other_copies;
mod patience;
mod replica;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::Json;
use axum::extract::{Path, Query, State};
use futures_util::future::join_all;
use quorate_node::Node;
use quorate_protocol::{GroupId, NodeId, PerRegion, RegionId, RegionSet, Shard};
use quorate_storage::Reach;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::asking::{Question, Refusal, ask, bad_request, name_of, parse_group};
use evidence::{Conclusion, Evidence};
pub use patience::Reader;
use replica::{Sighting, Survey};
pub use replica::{survey, watch};

/// How long a request waits, which ends before the operator's connection would be closed as stalled. A replica gives a
/// question up after as long without progress.
pub const QUESTION_TIMEOUT: Duration = Duration::from_secs(100);
/// So a replica that makes progress can be left to read for much longer.
const WATCHED_TIMEOUT: Duration = Duration::from_secs(3600);
const WATCHES_MS: [u64; 7] = [0, 0, 400, 1000, 1000, 2000, 3000];
/// Longer watches are for the few busy groups. Many open ones mean that a replica is far behind.
const MAX_WATCHED: usize = 64;
const MAX_FINDINGS: usize = 100;

/// What a comparison of replicas has found.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Verdict {
    /// How many groups are the same at all replicas.
    pub same: u64,
    /// How many groups differ.
    pub different: u64,
    /// How many groups could not be compared, because a replica stayed behind the others, damaged or stopped.
    pub behind: u64,
    /// The copies that could not be read. Those that were repaired in time have been compared after all.
    pub damaged: u64,
    /// Some of the groups that are different or behind.
    pub findings: Vec<Finding>,
    /// The nodes that were left out, and why.
    pub absent: BTreeMap<String, String>,
    /// Those of them that used up the time for a question. Later requests should go without them.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub hung: Vec<String>,
    /// The group with which the shard's next part begins, unless this was the last.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub next: Option<String>,
    /// Too few copies could be read for a node to be retired.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub lacks_copies: bool,
}

/// A large shard takes longer than a request may, so it is asked for in parts of one survey each.
#[derive(Deserialize)]
pub struct Part {
    /// The group to begin with, or any before the shard's first. Without it, the whole shard is compared.
    from: Option<String>,
    /// The names of nodes that are not to be asked, with commas between them.
    #[serde(default)]
    without: String,
    /// A random number of the command's. With it, a part may take several requests, and names itself as the next meanwhile.
    run: Option<u64>,
    /// The name of a node that is to be retired. The other copies are then only read, and only if it holds the shard.
    retiring: Option<String>,
}

/// A group that is different, or that could not be compared.
#[derive(Debug, Serialize, Deserialize)]
pub struct Finding {
    /// The group's id, in hexadecimal.
    pub group: String,
    /// The group's root key, if the node that was asked has a copy to read it from.
    pub key: Option<String>,
    /// Whether its replicas differ. Otherwise they could not be compared.
    pub different: bool,
    /// What each replica has, in words.
    pub detail: String,
}

impl Verdict {
    /// Adds what was found in another shard.
    pub fn merge(&mut self, other: Verdict) {
        self.same += other.same;
        self.different += other.different;
        self.behind += other.behind;
        self.damaged += other.damaged;
        self.absent.extend(other.absent);
        other.findings.into_iter().for_each(|finding| self.note(finding));
    }

    fn note(&mut self, finding: Finding) {
        self.findings.push(finding);
        self.findings.sort_by_key(|finding| !finding.different);
        self.findings.truncate(MAX_FINDINGS);
    }
}

pub async fn shard(
    State(node): State<Arc<Node>>,
    Path(shard): Path<u16>,
    Query(part): Query<Part>,
) -> Result<Json<Verdict>, Refusal> {
    compare_part(node, shard, part, QUESTION_TIMEOUT).await.map(Json)
}

async fn compare_part(node: Arc<Node>, shard: u16, part: Part, wait: Duration) -> Result<Verdict, Refusal> {
    let shards = node.config().cluster.shards;
    if shard >= shards {
        return Err(bad_request(format!("this cluster has only {shards} shards")));
    }
    let holders = node.map().holders(Shard(shard));
    let is_left_out =
        |region: &RegionId| part.without.split(',').any(|it| it == name_of(&node, holders[region.index()]));
    let replicas = holders.quorum().regions().filter(|region| !is_left_out(region)).collect();
    let time_limit = if part.run.is_some() { WATCHED_TIMEOUT } else { wait };
    let inquiry = Inquiry { node, holders, replicas, time_limit, verdict: Verdict::default() };
    let from = part.from.as_deref().map(parse_group).transpose()?;
    let (first, last) = Shard(shard).bounds(shards);
    let first = from.map_or(first, |from| from.clamp(first, last));
    let comparison = async move {
        match part.retiring {
            Some(name) => other_copies::read(&inquiry.node, &name, first, last, time_limit).await,
            None => inquiry.compare(first, last, from.is_some()).await,
        }
    };
    let Some(run) = part.run else { return Ok(comparison.await) };
    let verdict = patience::across_requests((run, first), wait, comparison).await;
    Ok(verdict.unwrap_or_else(|| Verdict { next: Some(first.to_string()), ..Verdict::default() }))
}

fn after(group: GroupId) -> GroupId {
    GroupId((u128::from_be_bytes(group.0) + 1).to_be_bytes())
}

struct Inquiry {
    node: Arc<Node>,
    holders: PerRegion<NodeId>,
    /// Those that have answered every question so far.
    replicas: RegionSet,
    /// For each question.
    time_limit: Duration,
    verdict: Verdict,
}

impl Inquiry {
    async fn compare(mut self, mut first: GroupId, last: GroupId, is_one_part: bool) -> Verdict {
        loop {
            let through = self.compare_some(first, last).await;
            if through >= last {
                return self.verdict;
            }
            first = after(through);
            if is_one_part {
                return Verdict { next: Some(first.to_string()), ..self.verdict };
            }
        }
    }

    /// Compares the groups from `first` on. Returns how far it got.
    async fn compare_some(&mut self, first: GroupId, last: GroupId) -> GroupId {
        let surveys = self.ask_all::<Survey>(&Question::Survey { first, last }).await;
        let through = surveys.iter().map(|(_, survey)| survey.through).min().unwrap_or(last);
        let mut open = BTreeMap::<GroupId, Evidence>::new();
        for (region, survey) in surveys {
            for sighting in survey.groups.into_iter().filter(|sighting| sighting.group <= through) {
                open.entry(sighting.group).or_default().note(region, sighting);
            }
            // The replica has begun to mend these, so a later survey would not find them again.
            for group in survey.misindexed {
                let evidence = open.entry(group).or_default();
                evidence.misindexed = evidence.misindexed.with(region);
            }
            for group in survey.damaged.into_iter().filter(|group| *group <= through) {
                let evidence = open.entry(group).or_default();
                evidence.damaged = evidence.damaged.with(region);
                self.verdict.damaged += 1;
            }
        }
        for length in WATCHES_MS.map(Duration::from_millis) {
            self.settle(&mut open).await;
            if open.is_empty() {
                return through;
            }
            let most = if length.is_zero() { usize::MAX } else { MAX_WATCHED };
            let question = Question::Watch { groups: open.keys().copied().take(most).collect(), length };
            for (region, seen) in self.ask_all::<Vec<Sighting>>(&question).await {
                for sighting in seen {
                    open.entry(sighting.group).and_modify(|evidence| evidence.note(region, sighting));
                }
            }
        }
        self.settle(&mut open).await;
        self.verdict.behind += open.len() as u64;
        for (group, evidence) in open.into_iter().take(MAX_FINDINGS) {
            let at = |region| match evidence.damaged.contains(region) {
                true => format!("{} DAMAGED", self.name(region)),
                false if evidence.stopped.contains(region) => format!("{} STOPPED", self.name(region)),
                false => format!("{} at slot {}", self.name(region), evidence.applied(region).0),
            };
            let detail = self.replicas.iter().map(at).collect::<Vec<_>>().join(", ");
            self.note(group, false, detail).await;
        }
        through
    }

    async fn ask_all<T: DeserializeOwned>(&mut self, question: &Question) -> Vec<(RegionId, T)> {
        let (asked, time_limit) = (self.replicas, self.time_limit);
        let asking = asked.iter().map(|region| {
            let (node, holder, began) = (&self.node, self.holders[region.index()], Instant::now());
            async move { (ask(node, holder, question, time_limit).await, began.elapsed()) }
        });
        let mut answers = Vec::new();
        for (region, (answer, took)) in asked.iter().zip(join_all(asking).await) {
            match answer {
                Ok(answer) => answers.push((region, answer)),
                Err(why) => {
                    self.replicas = self.replicas.without(region);
                    self.verdict.absent.insert(self.name(region), why);
                    self.verdict.hung.extend((took > QUESTION_TIMEOUT / 4).then_some(self.name(region)));
                }
            }
        }
        answers
    }

    /// Takes out of `open` the groups of which enough is known.
    async fn settle(&mut self, open: &mut BTreeMap<GroupId, Evidence>) {
        for (group, evidence) in std::mem::take(open) {
            match evidence.conclusion(self.replicas) {
                Conclusion::Same => self.verdict.same += 1,
                Conclusion::Open => drop(open.insert(group, evidence)),
                Conclusion::Misindexed(regions) => {
                    let names = Vec::from_iter(regions.iter().map(|region| self.name(region))).join(", ");
                    self.verdict.different += 1;
                    self.note(
                        group,
                        true,
                        format!("an index was wrong at {names}, and is being built again"),
                    )
                    .await;
                }
                Conclusion::Differs { slot, in_log, camps } => {
                    let names = |camp: &RegionSet| {
                        camp.iter().map(|region| self.name(region)).collect::<Vec<_>>().join(", ")
                    };
                    let camps = camps.iter().map(names).collect::<Vec<_>>().join(" against ");
                    let what = if in_log { "logs" } else { "rows" };
                    self.verdict.different += 1;
                    // If the digests differ too, and word of that was lost with a link, this begins the repair.
                    self.ask_all::<()>(&Question::Compare { group }).await;
                    self.note(group, true, format!("the {what} differ at slot {}: {camps}", slot.0)).await;
                }
            }
        }
    }

    async fn note(&mut self, group: GroupId, different: bool, detail: String) {
        let read =
            move |store: &quorate_storage::Store| quorate_entity::root_of(&store.view(group, Reach::Sweep)?);
        let root = super::asking::from_store(&self.node, group, read).await.ok().flatten();
        let key = root.as_ref().map(quorate_entity::describe);
        self.verdict.note(Finding { group: group.to_string(), key, different, detail });
    }

    fn name(&self, region: RegionId) -> String {
        name_of(&self.node, self.holders[region.index()])
    }
}

#[cfg(test)]
mod tests {
    use quorate_entity::pb::key::{PathElement, path_element::IdType};
    use quorate_entity::{Commit, Mutation, Scope, pb};
    use quorate_node::{Config, Waiting};
    use quorate_protocol::{Entry, Head, Slot, TxnId};

    use super::*;

    /// Bug 3857. Both the group and the time limit are scaled down, so that reading the one takes longer than the other.
    #[tokio::test(flavor = "multi_thread")]
    async fn a_replica_that_is_still_reading_a_large_group_is_not_left_out() {
        let node = Node::start(Config::standalone(None, None), &Waiting::default()).await.unwrap();
        node.await_welcome().await.unwrap();
        _ = crate::admin::routes(&node);
        let upsert = |id| {
            let path =
                [1, id].map(|id| PathElement { kind: "K".into(), id_type: Some(IdType::Id(id)) }).into();
            let entity = pb::Entity { key: Some(pb::Key { partition_id: None, path }), ..Default::default() };
            let given = pb::Mutation {
                operation: Some(pb::mutation::Operation::Upsert(entity)),
                ..Default::default()
            };
            Mutation::new(Scope::new("mail", "").unwrap(), given, || 0).unwrap()
        };
        let commit =
            Commit::new(TxnId([1; 16]), 1, 1, Default::default(), (1..=50_000).map(upsert).collect());
        let (group, entry) =
            (upsert(1).group, Entry { txns: [commit.into_txn()].into(), ..Entry::default() });
        node.store().apply(group, &[entry], Head { applied: Slot(1), ..Head::default() }).unwrap();
        let is_compared = async |wait| {
            let (mut total, mut from) = (Verdict::default(), Some(group.to_string()));
            while from.is_some() {
                let part = Part { from, without: String::new(), run: Some(7), retiring: None };
                let mut verdict =
                    compare_part(node.clone(), node.shard_of(group).0, part, wait).await.unwrap();
                from = verdict.next.take();
                total.merge(verdict);
            }
            total.same == 1 && total.absent.is_empty()
        };
        assert!(is_compared(QUESTION_TIMEOUT).await);
        // A timer that fires late lets an answer through.
        let mut is_always_compared = true;
        for _ in 0..100 {
            is_always_compared = is_always_compared && is_compared(Duration::from_millis(1)).await;
        }
        node.stop(|| false).await;
        assert!(is_always_compared, "a replica that was making progress is left out");
    }
}
