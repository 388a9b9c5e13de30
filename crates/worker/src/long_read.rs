//! A long read is checked on a second thread, so that the check takes none of its time.
//!
//! The check begins when the read is told to hurry. From then on it is certain where a batch will end.

use std::cell::Cell;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use quorate_entity::{Meter, Pauses, Read, Reply, Signal, Unanswered, compare_evaluations, evaluate_once};
use quorate_storage::{Error, View};

use crate::thread_time;

const LOOK_EVERY: Duration = Duration::from_millis(2);

/// Does the same as [`quorate_entity::read_metered`]. `beside` is given the processor time of the second thread.
pub fn read_at_length(
    view: &View,
    read: &Read,
    owner: &dyn Fn() -> Signal,
    beside: &mut Duration,
) -> Result<Result<Reply, Unanswered>, Error> {
    let is_over = &AtomicBool::new(false);
    let evaluate = |view: &View, meter: &Meter| evaluate_once(view, view.head().applied, read, meter);
    std::thread::scope(|scope| {
        let checker = Cell::new(None);
        let begin_check = |pauses: Pauses| {
            let view = view.clone();
            let check = move || {
                let owner = || if is_over.load(Relaxed) { Signal::Abandon } else { Signal::Proceed };
                (evaluate(&view, &Meter::new(Meter::MAX_WORK, &owner).repeating(pauses)), thread_time())
            };
            checker.set(std::thread::Builder::new().spawn_scoped(scope, check).ok());
        };
        let meter = Meter::new(Meter::MAX_WORK, owner).when_hurried(&begin_check);
        let (first, checker) = (evaluate(view, &meter), checker.take());
        let is_checking = || checker.as_ref().is_some_and(|it| !it.is_finished());
        while matches!(first, Ok(Ok(_))) && is_checking() && owner() != Signal::Abandon {
            std::thread::sleep(LOOK_EVERY);
        }
        is_over.store(true, Relaxed);
        let (second, time) = checker.map(|it| it.join().expect("a panic ends the process")).unzip();
        *beside = time.unwrap_or_default();
        match first? {
            Ok(reply) => {
                Ok(compare_evaluations(reply, second.unwrap_or_else(|| evaluate(view, &meter.again()))?))
            }
            unanswered => Ok(unanswered),
        }
    })
}

#[cfg(test)]
mod tests {
    use quorate_entity::pb::aggregation_query::{Aggregation, QueryType, aggregation::Operator};
    use quorate_entity::pb::key::{PathElement, path_element::IdType};
    use quorate_entity::{Commit, Mutation, Scope, pb};
    use quorate_protocol::{Disk, Entry, Head, TxnId};
    use quorate_storage::{Options, Reach, Store};

    use super::*;

    fn key(ids: &[i64]) -> pb::Key {
        let element = |&id| PathElement { kind: "K".into(), id_type: Some(IdType::Id(id)) };
        pb::Key { partition_id: None, path: ids.iter().map(element).collect() }
    }

    /// Writes a large group, and returns it with the read that counts it.
    fn long_count(store: &Store) -> (View, Read) {
        let scope = Scope::new("test", "").unwrap();
        let ancestor = pb::PropertyFilter {
            property: Some(pb::PropertyReference { name: "__key__".into() }),
            op: pb::property_filter::Operator::HasAncestor.into(),
            value: Some(pb::Value {
                value_type: Some(pb::value::ValueType::KeyValue(key(&[1]))),
                ..Default::default()
            }),
        };
        let filter = Some(pb::Filter { filter_type: Some(pb::filter::FilterType::PropertyFilter(ancestor)) });
        let count = pb::AggregationQuery {
            aggregations: vec![Aggregation {
                operator: Some(Operator::Count(Default::default())),
                ..Default::default()
            }],
            query_type: Some(QueryType::NestedQuery(pb::Query { filter, ..Default::default() })),
        };
        let (group, read) = Read::aggregation(scope, None, count).unwrap();
        let upsert = |id| {
            let entity = pb::Entity { key: Some(key(&[1, id])), ..Default::default() };
            let operation = Some(pb::mutation::Operation::Upsert(entity));
            Mutation::new(scope, pb::Mutation { operation, ..Default::default() }, || 0).unwrap()
        };
        let commit =
            Commit::new(TxnId(rand::random()), 1, 1, Default::default(), (1..=20_000).map(upsert).collect());
        let head = Head { applied: store.load(group).unwrap().head.applied.next(), ..Head::default() };
        store.apply(group, &[Entry { txns: [commit.into_txn()].into(), ..Entry::default() }], head).unwrap();
        (store.view(group, Reach::Disk).unwrap(), read)
    }

    /// Bug 1020. The owner's time is counted in its looks, and the read has no more than one evaluation takes. The first
    /// evaluation is held up in its middle, which stands for a spare core. No pause helps a check that begins afterwards.
    #[test]
    fn a_long_read_beside_a_spare_thread_is_answered_in_the_time_of_one_evaluation() {
        let options = Options { shards: 1, partitions: 1, cache_bytes: 64 << 20 };
        let store = Store::open(quorate_storage::NOWHERE.as_ref(), &options).unwrap().0;
        let ((view, read), looks) = (long_count(&store), Cell::new(0));
        let counting = || {
            looks.update(|it| it + 1);
            Signal::Hurry
        };
        let meter = Meter::new(Meter::MAX_WORK, &counting);
        let expected = evaluate_once(&view, view.head().applied, &read, &meter).unwrap().unwrap().body;
        let one_evaluation = looks.get();
        assert!(one_evaluation >= 8, "{one_evaluation} looks are no long read");

        for hurry_from in [0, one_evaluation / 3] {
            let answer_after = |pause| {
                looks.set(0);
                let owner = || match looks.replace(looks.get() + 1) {
                    look if look >= one_evaluation => Signal::Abandon,
                    look if look < hurry_from => Signal::Proceed,
                    look => {
                        std::thread::sleep(
                            Duration::from_millis(pause) * u32::from(look == one_evaluation / 2),
                        );
                        Signal::Hurry
                    }
                };
                read_at_length(&view, &read, &owner, &mut Duration::default()).unwrap().ok()
            };
            let reply = [200, 2000, 20_000].into_iter().find_map(answer_after);
            assert_eq!(reply.expect("the check has taken the read's time").body, expected);
        }
    }
}
