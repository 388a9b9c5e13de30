//! Estimating the sizes of a node's shards, in the background, once somebody has asked for them.
//!
//! In each shard it counts every project's groups, and reads a random sample of them whole. So a write costs nothing more, a small
//! project beside a large one is exact, and the work does not grow with the bytes that a node holds.

use std::collections::BTreeMap;
use std::ops::ControlFlow;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use quorate_entity::global::{Size, Sizes};
use quorate_node::Node;
use quorate_protocol::{Disk, GroupId, Shard};
use quorate_storage::{Error, Reach, Store};
use rand::seq::SliceRandom;
use tokio::time::sleep;

use super::super::asking::{Answer, from_store};

/// A project's sample in a shard has the first of these many groups, and is doubled up to the second while it has few bytes.
const SAMPLE: [usize; 2] = [64, 4096];
const FEW_BYTES: f64 = 32e6;
/// One step lists so many groups, or reads about so many bytes.
const STEP_GROUPS: usize = 2048;
const STEP_BYTES: usize = 2 << 20;
/// After each step it rests this many times as long. So it takes a tenth of one core, or of one request to the disk.
const REST_FACTOR: u32 = 9;
/// Between rounds it rests this many times as long as the last has taken, within these bounds.
const ROUND_REST_FACTOR: u32 = 10;
const ROUND_REST: [Duration; 2] = [Duration::from_secs(20), Duration::from_secs(6 * 3600)];
const ENDS_UNASKED_AFTER: Duration = Duration::from_secs(2 * 86_400);
/// A project's kinds beyond this many are added up under one name, since a client may make any number.
const MAX_KINDS: usize = 1000;
const OTHER_KINDS: &str = "__other__";

/// What one round has found in a shard.
#[derive(Clone, Default)]
pub struct Measured {
    pub kinds: Sizes,
    pub groups: u64,
    /// How many of those were read.
    pub read: u64,
    /// When, as a stamp.
    pub time: u64,
}

#[derive(Default)]
pub struct Sampler(Mutex<State>);

#[derive(Default)]
struct State {
    shards: BTreeMap<Shard, Arc<Measured>>,
    /// When it was last asked, if it is running.
    asked: Option<Instant>,
}

fn held(node: &Node) -> Vec<Shard> {
    let (map, me) = (node.map(), node.id());
    map.shards().filter(|&shard| map.place(shard, me.region).holder == me.number).collect()
}

impl Sampler {
    /// What is known of the shards that this node holds. It starts the measuring, if that is not running.
    pub fn shards(self: &Arc<Self>, node: &Arc<Node>) -> Vec<(Shard, Arc<Measured>)> {
        let (held, mut state) = (held(node), self.0.lock());
        if state.asked.replace(Instant::now()).is_none() {
            node.control().spawn(self.clone().keep_measuring(node.clone()));
        }
        held.into_iter().filter_map(|shard| Some((shard, state.shards.get(&shard)?.clone()))).collect()
    }

    /// A shard that has newly arrived is measured at once, and all others in rounds.
    async fn keep_measuring(self: Arc<Self>, node: Arc<Node>) {
        let mut next_round = Instant::now();
        loop {
            let (began, held) = (Instant::now(), held(&node));
            let is_round = began >= next_round;
            {
                let mut state = self.0.lock();
                if state.asked.is_none_or(|it| it.elapsed() > ENDS_UNASKED_AFTER) {
                    return *state = State::default();
                }
                state.shards.retain(|shard, _| held.binary_search(shard).is_ok());
            }
            let mut walk = Walk { node: &node, owed: Duration::ZERO };
            for shard in held {
                if (is_round || !self.0.lock().shards.contains_key(&shard))
                    && let Ok(measured) = walk.measure(shard).await
                {
                    self.0.lock().shards.insert(shard, Arc::new(measured));
                }
            }
            if is_round {
                next_round = Instant::now()
                    + (began.elapsed() * ROUND_REST_FACTOR).clamp(ROUND_REST[0], ROUND_REST[1]);
            }
            sleep(Duration::from_secs(2)).await;
        }
    }
}

struct Walk<'a> {
    node: &'a Arc<Node>,
    /// The rest that it has yet to take. A timer could not make the short ones.
    owed: Duration,
}

impl Walk<'_> {
    async fn step<T: Send + 'static>(
        &mut self,
        group: GroupId,
        read: impl FnOnce(&Store) -> Result<T, Error> + Send + 'static,
    ) -> Answer<T> {
        let timed = move |store: &Store| {
            let began = Instant::now();
            read(store).map(|it| (it, began.elapsed()))
        };
        let (result, took) = from_store(self.node, group, timed).await?;
        self.owed += took * REST_FACTOR;
        if self.owed > Duration::from_millis(20) {
            sleep(std::mem::take(&mut self.owed)).await;
        }
        Ok(result)
    }

    async fn measure(&mut self, shard: Shard) -> Answer<Measured> {
        let mut measured = Measured { time: self.node.stamp(), ..Measured::default() };
        for mut groups in self.list(shard).await?.into_values() {
            groups.shuffle(&mut rand::rng());
            let (mut sample, mut read) = (Sizes::new(), 0);
            while read < groups.len().min(SAMPLE[1])
                && sample.values().map(Size::bytes).sum::<f64>() < FEW_BYTES
            {
                let end = (2 * read).max(SAMPLE[0]).min(groups.len());
                sample = self.read(groups[read..end].to_vec(), sample).await?;
                read = end;
            }
            add(&mut measured.kinds, sample, groups.len() as f64 / read as f64);
            (measured.groups, measured.read) =
                (measured.groups + groups.len() as u64, measured.read + read as u64);
        }
        Ok(measured)
    }

    /// The shard's groups, by a hash of their project. That is unknown for some that are empty or old.
    async fn list(&mut self, shard: Shard) -> Answer<BTreeMap<Option<u32>, Vec<GroupId>>> {
        let ((mut first, last), mut all) =
            (shard.bounds(self.node.config().cluster.shards), BTreeMap::<_, Vec<_>>::new());
        loop {
            let list = move |store: &Store| {
                let mut groups = Vec::new();
                store.scan(first, last, &mut |group, _, _| {
                    groups.push(group);
                    if groups.len() > STEP_GROUPS {
                        ControlFlow::Break(())
                    } else {
                        ControlFlow::Continue(())
                    }
                })?;
                let next = (groups.len() > STEP_GROUPS).then(|| groups.pop()).flatten();
                let owned =
                    groups.into_iter().map(|it| (store.owner(it).map(|realm| realm.project_hash()), it));
                Ok((Vec::from_iter(owned), next))
            };
            let (groups, next) = self.step(first, list).await?;
            groups.into_iter().for_each(|(project, group)| all.entry(project).or_default().push(group));
            let Some(next) = next else { return Ok(all) };
            first = next;
        }
    }

    /// Adds some groups to a sample. No view is kept during a rest, so a large group is read in several states.
    async fn read(&mut self, mut groups: Vec<GroupId>, mut sample: Sizes) -> Answer<Sizes> {
        let mut from = Vec::new();
        while let Some(&any) = groups.last() {
            let read = move |store: &Store| {
                let (mut work, mut sizes) = (STEP_BYTES, Sizes::new());
                while let Some(&group) = groups.last().filter(|_| work > 0) {
                    let view = store.view(group, Reach::Sweep);
                    from = match view
                        .and_then(|view| Size::measure(&view, group, &from, &mut work, &mut sizes))
                    {
                        Ok(Some(rest)) => rest,
                        Ok(None) | Err(Error::GroupDamaged(_)) => (groups.pop(), Vec::new()).1,
                        Err(error) => return Err(error),
                    };
                }
                Ok((groups, from, sizes))
            };
            let sizes;
            (groups, from, sizes) = self.step(any, read).await?;
            add(&mut sample, sizes, 1.0);
        }
        Ok(sample)
    }
}

/// Adds so many times some sizes to a sum.
pub fn add(sum: &mut Sizes, sizes: Sizes, factor: f64) {
    for (mut name, size) in sizes {
        if sum.len() >= MAX_KINDS && !sum.contains_key(&name) {
            let own = sum.range([name[0].clone(), String::new(), String::new()]..);
            if own.take_while(|(other, _)| other[0] == name[0]).nth(MAX_KINDS - 1).is_some() {
                name = [std::mem::take(&mut name[0]), String::new(), OTHER_KINDS.into()];
            }
        }
        *sum.entry(name).or_default() += size.times(factor);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_project_with_countless_kinds_keeps_its_total_and_takes_no_others_rows() {
        let one = Size { entities: 1.0, ..Size::default() };
        let of = |project: &str, kinds| {
            Sizes::from_iter(
                (0..kinds).map(|kind: usize| ([project.into(), String::new(), kind.to_string()], one)),
            )
        };
        let mut sum = Sizes::new();
        add(&mut sum, of("a", 3 * MAX_KINDS), 2.0);
        add(&mut sum, of("b", 2), 1.0);
        assert_eq!(sum.len(), MAX_KINDS + 1 + 2);
        assert_eq!(sum.values().map(|it| it.entities).sum::<f64>(), (6 * MAX_KINDS + 2) as f64);
    }
}
