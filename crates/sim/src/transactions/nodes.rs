//! Nodes and logs. A node takes a gateway's steps as `api/src/datastore/gateway.rs` does.

use prost::Message;
use quorate_entity::pb::key::{PathElement, path_element::IdType};
use quorate_entity::pb::value::ValueType;
use quorate_entity::{Catalog, Commit, MemoryRows, Mutation, Outcome, Read, ReadSet, Scope, Window, pb};
use quorate_protocol::{Effort, Entry, Footprint, GroupId, Instant, Partition, Slot, Tenant, Txn, TxnId};
use quorate_txn::{Fate, Primary, Seen, Step, Table, Ticket, TxnStatus, id_of_check};

use super::gateways::Call;
use super::{GROUPS, World};

pub const DATABASE: [&str; 2] = ["mail", ""];
/// The number of a group's counter. Every other entity is the mark of the work with its number.
pub const COUNTER: usize = usize::MAX;

/// The nodes' wall clocks stand still, so that a group's versions only count its writes.
const STAMP: u64 = 1 << 40;

/// Whether the work with this number reads provisionally.
pub fn is_provisional(work: usize) -> bool {
    work.is_multiple_of(3)
}

/// One node's homes, each with its snapshot.
pub type Homes = Table<Option<Log>>;
type Reply = Box<dyn FnOnce(&mut World, Answer)>;

/// What a group's log has made of it so far.
#[derive(Clone, Default)]
pub struct Log {
    pub rows: MemoryRows,
    pub slot: Slot,
    /// The latest time that has been closed.
    pub floor: u64,
}

#[derive(Clone, Copy, Default)]
pub struct Answer {
    pub fate: Fate,
    pub ticket: Option<Ticket>,
    /// The counter, if it was read.
    pub value: Option<i64>,
}

impl Answer {
    pub fn of(fate: Fate) -> Answer {
        Answer { fate, ..Answer::default() }
    }
}

fn scope() -> Scope<'static> {
    Scope::new(DATABASE[0], DATABASE[1]).unwrap()
}

fn key(group: usize, entity: usize) -> pb::Key {
    let element =
        |number: usize| PathElement { kind: "K".into(), id_type: Some(IdType::Name(number.to_string())) };
    pb::Key { partition_id: None, path: [group, entity].map(element).into() }
}

fn integer(value: i64) -> pb::Value {
    pb::Value { value_type: Some(ValueType::IntegerValue(value)), ..Default::default() }
}

fn upsert(entity: pb::Entity, rest: pb::Mutation) -> Mutation {
    Mutation::new(
        scope(),
        pb::Mutation { operation: Some(pb::mutation::Operation::Upsert(entity)), ..rest },
        || 0,
    )
    .unwrap()
}

fn holding(group: usize, entity: usize, value: i64) -> pb::Entity {
    pb::Entity { key: Some(key(group, entity)), properties: [("n".into(), integer(value))].into() }
}

pub fn set(group: usize, entity: usize, value: i64) -> Mutation {
    upsert(holding(group, entity, value), pb::Mutation::default())
}

/// It also sets the property `t` to the time of the request.
/// If it `takes_a_number`, the property `u` gets the next one from the root's `n`.
pub fn set_with_time(group: usize, entity: usize, value: i64, takes_a_number: bool) -> Mutation {
    let of = |content| pb::Value { value_type: Some(content), ..Default::default() };
    let next = pb::Entity {
        key: None,
        properties: [("__next__".into(), of(ValueType::StringValue("n".into())))].into(),
    };
    let mut written = holding(group, entity, value);
    written.properties.extend(takes_a_number.then(|| ("u".into(), of(ValueType::EntityValue(next)))));
    let now = pb::property_transform::ServerValue::RequestTime.into();
    let transform_type = Some(pb::property_transform::TransformType::SetToServerValue(now));
    let property_transforms = vec![pb::PropertyTransform { property: "t".into(), transform_type }];
    upsert(written, pb::Mutation { property_transforms, ..Default::default() })
}

/// Has the `sender` set it by a message.
pub fn send(sender: usize, group: usize, entity: usize, value: i64) -> Mutation {
    let mut outbox = key(sender, 0);
    outbox.path[1].kind = "__outbox__".into();
    let value_type = Some(ValueType::EntityValue(holding(group, entity, value)));
    let properties = [("upsert".into(), pb::Value { value_type, ..Default::default() })].into();
    upsert(pb::Entity { key: Some(outbox), properties }, pb::Mutation::default())
}

pub fn increment(group: usize, entity: usize) -> Mutation {
    let transform_type = Some(pb::property_transform::TransformType::Increment(integer(1)));
    let property_transforms = vec![pb::PropertyTransform { property: "n".into(), transform_type }];
    let rest = pb::Mutation {
        property_mask: Some(pb::PropertyMask::default()),
        property_transforms,
        ..Default::default()
    };
    upsert(pb::Entity { key: Some(key(group, entity)), ..Default::default() }, rest)
}

pub fn lookup(group: usize, entity: usize) -> (GroupId, Read) {
    Read::lookups(scope(), vec![key(group, entity)], None).unwrap().remove(0)
}

pub fn lookup_root(group: usize) -> Read {
    let root = pb::Key { path: key(group, 0).path[..1].into(), partition_id: None };
    Read::lookups(scope(), vec![root], None).unwrap().remove(0).1
}

pub fn primary(group: usize) -> Primary {
    let any = set(group, COUNTER, 0);
    Primary { group: any.group, root: any.root().encode_to_vec().into() }
}

impl Log {
    fn read(&self, group: usize, entity: usize, how: fn(Read) -> Read) -> (i64, ReadSet) {
        let (_, read) = lookup(group, entity);
        let reply = quorate_entity::read(&self.rows, self.slot, &how(read)).unwrap();
        let found = pb::LookupResponse::decode(reply.body).unwrap().found.pop();
        match found.and_then(|found| found.entity?.properties.remove("n")?.value_type) {
            Some(ValueType::IntegerValue(value)) => (value, reply.observed),
            _ => (0, reply.observed),
        }
    }

    pub fn append(&mut self, txn: Txn) -> Outcome {
        let (entries, catalog) =
            ([Entry { txns: [txn].into(), floor: self.floor, ..Entry::default() }], Catalog::default());
        self.slot = self.slot.next();
        let applied = quorate_entity::apply(
            &self.rows,
            &catalog,
            self.slot,
            &entries,
            Effort::Long,
            &mut Window::default(),
        )
        .unwrap();
        self.rows.write(applied.changes);
        Outcome::decode(applied.outcomes[0].as_ref().unwrap()).unwrap()
    }
}

impl World {
    pub(super) fn value(&self, group: usize, entity: usize) -> i64 {
        self.logs[group].read(group, entity, Read::observing).0
    }

    pub(super) fn serve(&mut self, node: usize, call: Call, step: Step, expires: Instant, reply: Reply) {
        if self.has_trouble() {
            let is_deferred = matches!(step, Step::Commit { .. } | Step::Part) && self.random.bool();
            return reply(self, Answer::of(if is_deferred { Fate::Deferred } else { Fate::Nothing }));
        }
        let Call { work, group, handle, mutations, .. } = call;
        let (now, id, homes) = (self.now, primary(group).group, &mut self.homes[node]);
        let cancellation = Commit::cancel(handle.id, handle.begun);
        let (group, commit) = match &step {
            Step::Read(shown) => {
                let ticket = shown.unwrap_or(Ticket {
                    partition: Partition(0),
                    secret: self.random.u128(..).to_le_bytes(),
                    is_provisional: is_provisional(work),
                });
                let key = ticket.key(handle.id);
                if shown.is_none() {
                    homes.begin(key, Tenant::default(), now);
                }
                let Some(open) = homes.aim(key, id, now) else {
                    return reply(self, Answer::of(Fate::NoHome));
                };
                let (value, observed) = if ticket.is_provisional {
                    let mut ahead = self.logs[group].clone();
                    // A write that is never chosen. The next that is may well get the same version.
                    if self.random.u8(..4) == 0 {
                        let (slot, lost) = (ahead.slot, vec![set(group, COUNTER, -7)]);
                        ahead.append(
                            Commit::new(TxnId([0; 16]), now.0, STAMP, ReadSet::default(), lost).into_txn(),
                        );
                        ahead.slot = slot;
                    }
                    ahead.read(group, COUNTER, Read::provisional)
                } else {
                    open.held.get_or_insert_with(|| self.logs[group].clone()).read(
                        group,
                        COUNTER,
                        Read::observing,
                    )
                };
                let seen = Seen { group: id, slot: None, footprint: Footprint::Everything, observed };
                homes.observe(key, seen.into()).unwrap().unwrap();
                return reply(self, Answer { fate: Fate::Nothing, ticket: Some(ticket), value: Some(value) });
            }
            Step::Release(ticket) => return drop(homes.close(ticket.key(handle.id), TxnStatus::RolledBack)),
            Step::Commit { ticket: Some(ticket), .. } | Step::Check(ticket) => {
                match homes.seal(ticket.key(handle.id)) {
                    Some(mut open) => {
                        let id = if let Step::Check(_) = step { id_of_check(handle.id) } else { handle.id };
                        (group, Commit::new(id, handle.begun, STAMP, open.take_observed(), mutations))
                    }
                    None => return reply(self, Answer::of(Fate::NoHome)),
                }
            }
            Step::Commit { ticket: None, .. } | Step::Part => {
                (group, Commit::new(handle.id, handle.begun, STAMP, ReadSet::default(), mutations))
            }
            Step::Settle(root) => {
                ((0..GROUPS).find(|&group| primary(group).root == root).unwrap(), cancellation)
            }
            Step::Plain if mutations.is_empty() => return reply(self, Answer::of(Fate::Unknown)),
            Step::Plain => (group, cancellation),
        };
        self.transmit(move |world| {
            if world.now >= expires {
                return reply(world, Answer::of(Fate::Unknown));
            }
            let before = world.value(group, work);
            let fate = Fate::of(&world.logs[group].append(commit.into_txn()));
            if world.value(group, work) > before {
                world.note_applied(work);
            }
            let is_known = !world.has_trouble() && (step != Step::Plain || fate == Fate::Committed);
            reply(world, Answer::of(if is_known { fate } else { Fate::Unknown }))
        });
    }
}
