//! Ids for incomplete keys. All are below 2^53, so a JavaScript number holds them exactly.
//!
//! A commit's ids are random, so that any node can derive them again for a resend; the mutation then acts
//! as an insert, so a collision is an error and never a loss. AllocateIds has no such check to lean on,
//! so it counts, in a range of its own, and passes over the ids that have been [reserved](super::reservations).

use std::collections::BTreeMap;
use std::fmt::Display;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use quorate_call::ids::scatter;
use quorate_call::invalid;
use quorate_call::message::Message;
use quorate_entity::pb::key::path_element::IdType;
use quorate_entity::pb::property_transform::TransformType;
use quorate_entity::pb::value::ValueType;
use quorate_entity::{Mutation, Scope, pb};
use quorate_protocol::{GroupId, Salvage, TxnId};
use quorate_worker::in_own_task;
use tokio::sync::Mutex;
use tonic::Status;

use super::Call;
use super::reservations::{MAX_CHECKED, TRACT};
use crate::transaction::unguessable;

/// Counted ids are from here to twice this, where Datastore puts none.
pub(super) const COUNTED: i64 = 1 << 51;
/// How many ids a worker takes from the counter at once. It loses the rest of them when it stops.
pub(super) const BLOCK: i64 = 1 << 20;
const BLOCKS: i64 = COUNTED / BLOCK;
/// How many blocks a salvage passes over. No id comes twice unless a cluster takes half as many, or has 20 salvages.
const SALVAGE_STEP: i64 = 1 << 26;
const COUNTER: GroupId = quorate_node::ID_COUNTER_GROUP;
/// How long to wait behind a call that is fetching a block.
const MAX_WAIT_FOR_BLOCK: Duration = Duration::from_secs(1);
/// How long fetching a block may take.
const MAX_FETCH_TIME: Duration = Duration::from_secs(5);

/// What is left of one worker's block.
pub type Stock = Arc<Mutex<Range<i64>>>;

/// Each cluster starts somewhere else, so that data can be moved from one to another.
fn origin_of(cluster: u128) -> i64 {
    scatter(&[&cluster.to_le_bytes()])
}

impl Call<'_> {
    pub(super) async fn allocate_ids(&self, mut keys: Vec<pb::Key>, size: usize) -> Result<Message, Status> {
        let (mut ids, mut tried) = (Vec::with_capacity(keys.len()), 0);
        while ids.len() < keys.len() {
            // Each round tries at least as many as have been found reserved, so a long run of those is soon passed.
            let missing = keys.len() - ids.len();
            let count = (missing as i64).max(tried - ids.len() as i64).min(MAX_CHECKED);
            // A call whose connection gets no time must not be handed the stock, and keep it meanwhile.
            let (datastore, tenant) = (self.datastore.clone(), self.tenant);
            let taking = async move {
                datastore.own_call([""; 2], tenant, Instant::now() + MAX_WAIT_FOR_BLOCK).take_ids(count).await
            };
            ids.extend(self.unreserved(in_own_task(taking).await?).await?.take(missing));
            tried += count;
        }
        let reply = move || {
            for (last, id) in keys.iter_mut().filter_map(|key| key.path.last_mut()).zip(ids) {
                last.id_type = Some(IdType::Id(id));
            }
            Message::of(&pb::AllocateIdsResponse { keys })
        };
        Ok(self.in_proportion(size, reply).await)
    }

    /// A block is fetched by a task of its own, which fills the stock whether or not this call has been cancelled.
    /// Otherwise each cancelled call would waste a block.
    async fn take_ids(&self, count: i64) -> Result<Range<i64>, Status> {
        let stock = tokio::time::timeout(MAX_WAIT_FOR_BLOCK, self.datastore.ids.clone().lock_owned()).await;
        let mut stock =
            stock.map_err(|_| Status::unavailable("this node is waiting for more ids. Try again."))?;
        let take = move |stock: &mut Range<i64>| {
            stock.start += count;
            stock.start - count..stock.start
        };
        if stock.end - stock.start >= count {
            return Ok(take(&mut stock));
        }
        let (datastore, tenant) = (self.datastore.clone(), self.tenant);
        let fetching = tokio::task::spawn_local(async move {
            *stock =
                datastore.own_call([""; 2], tenant, Instant::now() + MAX_FETCH_TIME).take_block().await?;
            Ok(take(&mut stock))
        });
        fetching.await.expect("nobody ends that task")
    }

    /// Claimed blocks lie in long runs, so the strides grow.
    async fn take_block(&self) -> Result<Range<i64>, Status> {
        let mut stride = 1;
        loop {
            let block = self.next_block(stride).await?;
            let name = self.node.map().creation.cluster as i64;
            stride = match tokio::try_join!(self.mark_tracts(&block, name), self.claim(&block))? {
                (true, true) => return Ok(block),
                (true, false) => (4 * stride).min(TRACT),
                (false, _) => TRACT,
            };
        }
    }

    /// Commits a mutation from [`incrementing`], and returns the sums.
    pub(super) async fn count<const N: usize>(
        &self,
        scope: Scope<'_>,
        group: GroupId,
        increment: pb::Mutation,
    ) -> Result<[i64; N], Status> {
        let increment = Mutation::new(scope, increment, || 0).map_err(invalid)?.for_group(group);
        let committed = self.commit_blind(TxnId(unguessable()), group, vec![increment]).await;
        let none =
            |status: Status| Status::unavailable(format!("no ids were allocated: {}", status.message()));
        let sums = committed.map_err(none)?.results().into_iter().flat_map(|result| result.transform_results);
        let sums = Vec::from_iter(sums.filter_map(|sum| match sum.value_type {
            Some(ValueType::IntegerValue(sum)) => Some(sum),
            _ => None,
        }));
        sums.try_into().map_err(|_| Status::internal("the counter of ids is damaged."))
    }

    async fn next_block(&self, stride: i64) -> Result<Range<i64>, Status> {
        let salvage = self.last_salvage().await?;
        // Format 11 knew only `taken`, and so `salted` lags for ever in a counter that it has begun.
        let increment = incrementing(key("Blocks", [1]), ["taken", "salted"], stride);
        let [count, salted] =
            self.count(Scope::new("quorate", "").map_err(invalid)?, COUNTER, increment).await?;
        if self.last_salvage().await? != salvage {
            return Err(Status::unavailable(
                "no ids were allocated: their counter has just been salvaged. Try again.",
            ));
        }
        let mut origin = origin_of(self.node.map().creation.cluster);
        if salted != count {
            // Format 11 began at the id in the nodes' files, as did any cluster that its data may have come from, and it recorded
            // no reservations. So its counter goes on far from there, at a place from which it cannot come round to there again.
            origin = scatter(&[self.node.config().cluster.id.as_bytes()]) % BLOCKS
                + BLOCKS / 8
                + origin % (BLOCKS / 4);
        }
        block(origin, salvage, count).ok_or_else(|| {
            Status::failed_precondition(
                "this cluster has allocated all of its ids. Use incomplete keys in commits.",
            )
        })
    }

    async fn last_salvage(&self) -> Result<Option<Salvage>, Status> {
        let (membership, shard) = (self.node.membership().clone(), self.node.shard_of(COUNTER));
        let deadline = self.deadline;
        let asking = self.node.control().spawn(async move { membership.last_salvage(shard, deadline).await });
        let refusal = |why: &dyn Display| Status::unavailable(format!("no ids were allocated: {why}"));
        asking.await.map_err(|error| refusal(&error))?.map_err(|error| refusal(&error))
    }
}

/// The ids of the block that a cluster takes as its `count`th. There is none once it has taken them all.
///
/// A salvage may set the counter back, while the blocks that it had counted are still in use. So each salvage moves
/// all later blocks far on. Its name moves them a little too, since two salvages can have one number.
fn block(origin: i64, salvage: Option<Salvage>, count: i64) -> Option<Range<i64>> {
    let moved = salvage
        .map_or(0, |it| i64::from(it.number) * SALVAGE_STEP + (it.name >> 1) as i64 % (SALVAGE_STEP / 2));
    let first = COUNTED + (origin % BLOCKS + moved + count % BLOCKS) % BLOCKS * BLOCK;
    (1..=BLOCKS).contains(&count).then_some(first..first + BLOCK)
}

/// The first write to a counter that an operator has given up. The ledgers may be lost with it, so it must not count from one
/// again. It goes on far from there, and at random, since it may have been given up before.
pub fn restart_of_counter() -> Mutation {
    let increment =
        incrementing(key("Blocks", [1]), ["taken", "salted"], rand::random_range(BLOCKS / 4..BLOCKS / 2));
    let mutation = Scope::new("quorate", "").and_then(|scope| Mutation::new(scope, increment, || 0));
    mutation.expect("it is valid").for_group(COUNTER)
}

pub(super) fn incrementing<const N: usize>(key: pb::Key, names: [&str; N], by: i64) -> pb::Mutation {
    transforming(key, names.map(|name| (name, TransformType::Increment(integer(by)))))
}

/// The key whose path has these ids, all of one kind.
pub(super) fn key(kind: &str, path: impl IntoIterator<Item = i64>) -> pb::Key {
    let element = |id| pb::key::PathElement { kind: kind.into(), id_type: Some(IdType::Id(id)) };
    pb::Key { partition_id: None, path: path.into_iter().map(element).collect() }
}

pub(super) fn integer(number: i64) -> pb::Value {
    pb::Value { value_type: Some(ValueType::IntegerValue(number)), ..Default::default() }
}

/// The mutation that changes these properties of an entity, and creates it if it is missing.
pub(super) fn transforming<const N: usize>(
    key: pb::Key,
    changes: [(&str, TransformType); N],
) -> pb::Mutation {
    let transform =
        |(name, how): (&str, _)| pb::PropertyTransform { property: name.into(), transform_type: Some(how) };
    pb::Mutation {
        operation: Some(pb::mutation::Operation::Upsert(pb::Entity {
            key: Some(key),
            properties: BTreeMap::new(),
        })),
        property_mask: Some(pb::PropertyMask::default()),
        property_transforms: changes.map(transform).into(),
        ..Default::default()
    }
}

#[cfg(test)]
mod tests {
    use quorate_node::{Config, Node, Waiting};

    use super::super::Datastore;
    use super::*;

    /// A restored cluster has the old ledgers, and a new counter that may begin anywhere.
    #[tokio::test(flavor = "multi_thread")]
    async fn a_counter_that_comes_to_claimed_blocks_passes_over_them() {
        let node = Node::start(Config::standalone(None, None), &Waiting::default()).await.unwrap();
        node.await_welcome().await.unwrap();
        let taking = Datastore::start_all(&node, None).call(0, async |datastore: std::rc::Rc<Datastore>| {
            let call =
                datastore.own_call([""; 2], Default::default(), Instant::now() + Duration::from_secs(60));
            let mut starts = std::collections::BTreeSet::new();
            for taken in 0..40 {
                if taken == 30 {
                    let back = incrementing(key("Blocks", [1]), ["taken", "salted"], -taken);
                    let counts = call.count(Scope::new("quorate", "").unwrap(), COUNTER, back).await;
                    assert_eq!(counts.unwrap(), [0, 0]);
                }
                starts.insert(call.take_block().await.unwrap().start);
            }
            // Bug 3101. The counter is just behind the last block that a backup knows of.
            let originals = call.next_block(4 * TRACT).await.unwrap();
            assert!(call.claim(&originals).await.unwrap() && call.mark_tracts(&originals, 7).await.unwrap());
            let (first, second) = (call.take_block().await.unwrap(), call.take_block().await.unwrap());
            let steps = [first.start - originals.start, second.start - first.start];
            let as_format_11 = incrementing(key("Blocks", [1]), ["taken"], 1);
            call.count::<1>(Scope::new("quorate", "").unwrap(), COUNTER, as_format_11).await.unwrap();
            (starts.len(), steps.map(|it| it.rem_euclid(COUNTED) / BLOCK), call.take_block().await.unwrap())
        });
        let (count, [passed_over, next_step], after_format_11) = taking.await;
        assert_eq!((count, passed_over > TRACT, next_step), (40, true, 1));
        // Bug 3088. Format 11 has claimed nothing, and every cluster with this id has had its blocks.
        let origin = scatter(&[node.config().cluster.id.as_bytes()]);
        assert!((1..1 << 20).all(|count| block(origin, None, count).unwrap() != after_format_11));
        node.stop(|| false).await;
    }

    #[test]
    fn the_counter_of_ids_ends_instead_of_beginning_again() {
        assert_ne!(block(7, None, BLOCKS).unwrap(), block(7, None, 1).unwrap());
        assert_eq!(block(7, None, BLOCKS + 1), None);
    }

    /// Two clusters that have no trace of each other rely on chance alone, so among very many a pair is unlucky.
    #[test]
    #[should_panic(expected = "known issue 3101:")]
    fn known_issue_3101_no_two_new_clusters_begin_with_the_same_ids() {
        let mut taken = BTreeMap::new();
        for cluster in 0..1_000_000 {
            let other = taken.insert(block(origin_of(cluster), None, 1).unwrap().start, cluster);
            assert_eq!(other, None, "known issue 3101: cluster {cluster} has another's first block");
        }
    }
}
