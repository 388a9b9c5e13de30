//! The messages that works send, the real `quorate_txn::queue` that delivers them, and their oracle.
//!
//! A message is two letters. One makes an entity of its own, and the other writes that entity's number into one that stands for the sender.

use std::rc::Rc;

use quorate_entity::{Mutation, OutboxPage, Read, version_of};
use quorate_protocol::{GroupId, Txn};
use quorate_txn::queue::{Courier, deliver};
use quorate_txn::spanning::Logs;

use super::groups::{Answer, Asked, GROUPS, Groups, Lost, found, id_of};
use super::works::{Node, Work};
use crate::transactions::nodes::{COUNTER, Log, lookup, send};

impl Work {
    /// Each of its messages has a sender, a receiver and a number. The group that it writes last sends them all.
    fn messages(&self) -> impl Iterator<Item = [usize; 3]> {
        let numbered = self.receivers.iter().zip(10 * (self.number + 1)..);
        numbered.filter_map(|(&receiver, number)| Some([*self.writes.last()?, receiver, number]))
    }

    pub fn letters(&self) -> impl Iterator<Item = Mutation> {
        self.messages().flat_map(|[sender, receiver, number]| {
            [number, sender].map(|entity| send(sender, receiver, entity, number as i64))
        })
    }
}

/// A node while it delivers letters.
struct Postman(Node);

impl Node {
    pub async fn deliver(self, sender: usize) -> Result<(), Lost> {
        deliver(&Postman(self), id_of(sender), 0).await
    }
}

impl Logs for Postman {
    type Error = Lost;

    async fn send(&self, group: GroupId, txn: Txn) -> Result<quorate_entity::Outcome, Lost> {
        let is_removal = txn.writes == quorate_protocol::Footprint::of([]);
        self.0.append(if is_removal { "remove" } else { "parcel" }, group, txn).await
    }
}

impl Courier for Postman {
    async fn stamp(&self) -> Result<quorate_entity::Stamp, Lost> {
        Ok(self.0.stamp())
    }

    async fn collect(&self, sender: GroupId, first: GroupId, _: u64) -> Result<OutboxPage, Lost> {
        let Answer::Reply(reply) =
            self.0.ask("collect", sender, Asked::Snapshot(Read::outbox(sender, first))).await?
        else {
            unreachable!()
        };
        Ok(OutboxPage::pack(
            sender,
            &reply,
            self.0.stamp().version(),
            quorate_entity::Format::NEWEST,
            &self.0.groups.borrow().offsets,
        )
        .unwrap())
    }
}

/// Looks at the groups as a backup would restore them for each time, and at their end.
pub fn judge(works: &[Rc<Work>], groups: &Groups) -> Result<(), String> {
    let mut sent = Vec::new();
    for work in works {
        let version = groups.writes.iter().flatten().find(|it| it.by == work.number).map(|it| it.version);
        sent.extend(
            work.messages()
                .map(|[sender, receiver, number]| ((sender, receiver), version.unwrap_or(u64::MAX), number)),
        );
    }
    sent.sort_unstable();
    let version = |state: &Log| version_of(&state.rows).unwrap().unwrap_or(0);
    let (empty, read) =
        (Log::default(), |state: &Log, read| quorate_entity::read(&state.rows, state.slot, &read).unwrap());
    for (group, states) in groups.states.iter().enumerate() {
        for &write in &groups.writes[group] {
            let state = states.iter().find(|it| version(it) == write.version);
            if state.and_then(|it| found(&read(it, lookup(group, COUNTER).1))) != Some(write) {
                return Err(format!("group {group} lacks a write at the time of its version"));
            }
        }
    }
    for queue in sent.chunk_by(|a, b| a.0 == b.0) {
        let (sender, receiver) = queue[0].0;
        let mut times =
            Vec::from_iter(groups.states[sender].iter().chain(&groups.states[receiver]).map(version));
        times.sort_unstable();
        times.dedup();
        let mut before = Vec::new();
        for time in times {
            let [from, to] = [sender, receiver]
                .map(|it| groups.states[it].iter().rfind(|it| version(it) <= time).unwrap_or(&empty));
            let get = |entity| found(&read(to, lookup(receiver, entity).1));
            let arrived = Vec::from_iter(queue.iter().filter_map(|it| get(it.2)));
            let due = Vec::from_iter(queue.iter().filter(|it| it.1 <= time).map(|it| it.2));
            let page = OutboxPage::pack(
                id_of(sender),
                &read(from, Read::outbox(id_of(sender), id_of(receiver))),
                0,
                quorate_entity::Format::NEWEST,
                &Default::default(),
            )
            .unwrap();
            let queued = page
                .parcels
                .iter()
                .find(|it| it.receiver == id_of(receiver))
                .map_or(0, |it| it.positions.len() / 2);
            let require = |holds: bool, harm| {
                holds.then_some(()).ok_or(format!("a message from {sender} to {receiver} {harm}"))
            };
            require(arrived.starts_with(&before), "has arrived twice")?;
            require(arrived.iter().all(|it| due.contains(&it.by)), "has arrived without its commit")?;
            let is_prefix = arrived.iter().zip(&due).all(|(it, &number)| it.by == number);
            require(is_prefix && get(sender) == arrived.last().copied(), "has overtaken another")?;
            require(arrived.len() + queued >= due.len(), "is lost")?;
            before = arrived;
        }
    }
    (0..GROUPS).all(|group| !groups.has_letters(group)).then_some(()).ok_or("an outbox stays full".into())
}
