//! Transactions and reads with the shapes and sizes of the `mail` workload.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use quorate_entity::pb::key::{PathElement, path_element::IdType};
use quorate_entity::pb::mutation::Operation;
use quorate_entity::pb::value::ValueType;
use quorate_entity::{Commit, Mutation, Read, ReadSet, Scope, pb};
use quorate_protocol::{Entry, GroupId, Slot, TxnId};

pub const INDEX: &str =
    "indexes: [{kind: Message, ancestor: yes, properties: [{name: folder}, {name: time, direction: desc}]}]";
const USER_BYTES: usize = 80;
const MESSAGE_BYTES: usize = 400;

/// Whether text is all random, instead of half.
pub static INCOMPRESSIBLE: AtomicBool = AtomicBool::new(false);

#[derive(Clone, Default)]
pub struct Mailbox {
    pub slot: Slot,
    /// The bytes of all the entities that have been written to it.
    pub written: usize,
    /// The number of each message and the size of its body, oldest first.
    messages: VecDeque<(i64, usize)>,
}

impl Mailbox {
    pub fn live_bytes(&self) -> usize {
        self.messages.iter().map(|(_, body)| MESSAGE_BYTES + body).sum()
    }

    /// A delivery, or a change to one of the newest 20 messages. A delivery to a mailbox of `keep` messages deletes the oldest.
    pub fn write(&mut self, user: usize, deliver: bool, body: usize, keep: usize, now: u64) -> Entry {
        self.slot = self.slot.next();
        let number = self.slot.0 as i64;
        let counters = ["unread", "next", "modseq"].map(|name| (name, ValueType::IntegerValue(number)));
        self.written += USER_BYTES + MESSAGE_BYTES;
        let mut operations = vec![upsert(key(user, &[]), counters, 0)];
        if deliver || self.messages.is_empty() {
            self.messages.push_back((number, body));
            self.written += body;
            operations
                .extend((body > 0).then(|| upsert(key(user, &[("Message", number), ("Body", 1)]), [], body)));
        }
        let age = if deliver { 0 } else { fastrand::usize(..self.messages.len().min(20)) };
        let (message, _) = self.messages[self.messages.len() - 1 - age];
        let indexed =
            [("folder", ValueType::StringValue("inbox".into())), ("time", ValueType::IntegerValue(message))];
        operations.push(upsert(key(user, &[("Message", message)]), indexed, MESSAGE_BYTES - 80));
        if self.messages.len() > keep
            && let Some((oldest, _)) = self.messages.pop_front()
        {
            let path = [("Message", oldest), ("Body", 1)];
            operations.extend([&path[..1], &path].map(|path| Operation::Delete(key(user, path))));
        }
        let mutations = operations.into_iter().map(|operation| {
            let mutation = pb::Mutation { operation: Some(operation), ..Default::default() };
            Mutation::new(scope(), mutation, || 0).expect("a valid mutation")
        });
        let id = TxnId(fastrand::u128(..).to_be_bytes());
        let commit = Commit::new(id, now, now, ReadSet::default(), mutations.collect());
        Entry { txns: [commit.into_txn()].into(), ..Entry::default() }
    }
}

/// Log-normal with a median of 2 KB, and one in a thousand large.
pub fn body_size() -> usize {
    let normal = (0..12).map(|_| fastrand::f64()).sum::<f64>() - 6.0;
    if fastrand::u32(..1000) == 0 {
        fastrand::usize(200_000..1_000_000)
    } else {
        (2048.0 * (0.8 * normal).exp()) as usize
    }
}

/// About Zipf's law with an exponent of 0.9, flattened at the top as the workload's cap does.
pub fn skewed(users: usize) -> usize {
    let flat = (users as f64 / 4000.0).max(1.0);
    let (low, high) = (flat.powf(0.1), (users as f64 + flat).powf(0.1));
    (((low + fastrand::f64() * (high - low)).powi(10) - flat) as usize).min(users - 1)
}

pub fn group(user: usize) -> GroupId {
    quorate_entity::group_of(&key(user, &[])).expect("a valid key")
}

/// A mailbox's state, a message with its body, or the newest twenty messages.
pub fn read(user: usize) -> Read {
    let lookup = |keys| Read::lookups(scope(), keys, None).expect("valid keys").remove(0).1;
    match fastrand::u8(..4) {
        0 | 1 => lookup(vec![key(user, &[])]),
        2 => lookup(vec![key(user, &[("Message", 1)]), key(user, &[("Message", 1), ("Body", 1)])]),
        _ => Read::query(scope(), None, newest(user), None).expect("a valid query").1,
    }
}

fn newest(user: usize) -> pb::Query {
    use pb::filter::FilterType::{CompositeFilter, PropertyFilter};
    use pb::property_filter::Operator::{Equal, HasAncestor};
    let property = |name: &str| Some(pb::PropertyReference { name: name.into() });
    let filter = |name, op: pb::property_filter::Operator, to| {
        let filter =
            pb::PropertyFilter { property: property(name), op: op.into(), value: Some(value(to, false)) };
        pb::Filter { filter_type: Some(PropertyFilter(filter)) }
    };
    let filters = vec![
        filter("__key__", HasAncestor, ValueType::KeyValue(key(user, &[]))),
        filter("folder", Equal, ValueType::StringValue("inbox".into())),
    ];
    let all = pb::CompositeFilter { op: pb::composite_filter::Operator::And.into(), filters };
    let direction = pb::property_order::Direction::Descending.into();
    pb::Query {
        kind: vec![pb::KindExpression { name: "Message".into() }],
        filter: Some(pb::Filter { filter_type: Some(CompositeFilter(all)) }),
        order: vec![pb::PropertyOrder { property: property("time"), direction }],
        limit: Some(20),
        ..Default::default()
    }
}

fn scope() -> Scope<'static> {
    Scope::new("mail", "").expect("a valid project")
}

fn key(user: usize, below: &[(&str, i64)]) -> pb::Key {
    let root = [("User", user as i64 + 1)];
    let path = root
        .iter()
        .chain(below)
        .map(|&(kind, id)| PathElement { kind: kind.into(), id_type: Some(IdType::Id(id)) });
    let partition = pb::PartitionId { project_id: "mail".into(), ..Default::default() };
    pb::Key { partition_id: Some(partition), path: path.collect() }
}

fn value(value: ValueType, exclude_from_indexes: bool) -> pb::Value {
    pb::Value { value_type: Some(value), exclude_from_indexes, meaning: 0 }
}

/// An entity with these indexed properties, and `padding` bytes of text.
fn upsert<const N: usize>(key: pb::Key, indexed: [(&str, ValueType); N], padding: usize) -> Operation {
    let mut text = vec![0; padding];
    fastrand::fill(&mut text[..if INCOMPRESSIBLE.load(Relaxed) { padding } else { padding / 2 }]);
    let text = ("text".to_owned(), value(ValueType::BlobValue(text.into()), true));
    let properties = indexed.into_iter().map(|(name, it)| (name.to_owned(), value(it, false))).chain([text]);
    Operation::Upsert(pb::Entity { key: Some(key), properties: properties.collect() })
}
