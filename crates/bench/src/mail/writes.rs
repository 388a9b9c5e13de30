//! The four writes.

use std::time::{Duration, Instant};

use tonic::{Code, Status};

use super::data::{Flags, Item, PAGE, Tally};
use super::history::Access;
use super::mailer::{Mailer, Operation};
use super::users::Kind;
use crate::client::request::{delete, insert, next_number, upsert};
use crate::client::{Found, Reading, Session, pb};

/// Longer than another process keeps sending a delivery.
const SENT_FOR: Duration = Duration::from_secs(20);

/// What a read-modify-write does. It is chosen once, and kept through every retry.
#[derive(Clone, Copy)]
enum Edit {
    Deliver(i64),
    Change(i64, Change),
    Card(Item),
}

#[derive(Clone, Copy, PartialEq)]
enum Change {
    Flag,
    Move,
    Delete,
}

impl Edit {
    fn item(self) -> Item {
        if let Edit::Card(item) = self { item } else { Item::User }
    }
}

impl Mailer {
    pub(super) async fn write(&self, session: &mut Session<'_>, write: Operation) -> Result<(), Status> {
        let edit = match write.kind {
            Kind::DeliverAtOnce => return self.deliver_at_once(session, write).await,
            Kind::Deliver => Edit::Deliver(self.new_message_id(write)),
            Kind::Change => self.choose_change(write.user),
            _ if fastrand::bool() => Edit::Card(Item::Contact(fastrand::u8(1..=4))),
            _ => Edit::Card(Item::Event(fastrand::u8(1..=4))),
        };
        self.amend(write.user, |ledger| ledger.counter_mut(edit.item()).begin(write.origin));
        let answer = session.transact(async |session| self.attempt(session, write, edit).await).await;
        if let Edit::Deliver(id) = edit {
            self.amend(write.user, |ledger| ledger.note_mut(id).is_delivery_over = true);
        }
        answer
    }

    fn now(&self) -> Duration {
        self.worker.clock.unix_start + self.worker.clock.start.elapsed()
    }

    /// The time, with the region in its lowest bits so that no two processes choose the same.
    fn new_message_id(&self, write: Operation) -> i64 {
        let now = self.now().as_micros() as i64;
        self.last_delivery.update(|last| (last + 1).max(now / 8));
        self.last_delivery.get() * 8 + write.origin.index() as i64
    }

    /// A mailbox's last message is never deleted, so that there is always one to change. Nor is one whose
    /// delivery its client is still sending, since a call after the deletion rightly stores it again. But one whose
    /// delivery has failed is: the store must not bring it back.
    fn choose_change(&self, user: u32) -> Edit {
        let (id, has_others) = self.pick_message(&self.ledger(user), user, PAGE);
        let is_delivered =
            self.ledger(user).note(id).is_delivery_over || id < (self.now() - SENT_FOR).as_micros() as i64;
        let change = match fastrand::u8(..5) {
            0 if has_others && is_delivered => Change::Delete,
            1 => Change::Move,
            _ => Change::Flag,
        };
        self.amend(user, |ledger| ledger.note_mut(id).begin_change(change == Change::Delete));
        Edit::Change(id, change)
    }

    async fn deliver_at_once(&self, session: &mut Session<'_>, write: Operation) -> Result<(), Status> {
        let Operation { user, origin, .. } = write;
        let (id, sent) = (self.new_message_id(write), Instant::now());
        self.amend(user, |ledger| ledger.counter_mut(Item::User).begin(origin));
        let mutations =
            [self.data.count_delivery(user, origin)].into_iter().chain(self.new_message(user, id));
        let answer = session.commit_at_once(mutations.collect()).await;
        self.amend(user, |ledger| ledger.note_mut(id).is_delivery_over = true);
        let results: Vec<_> = answer.iter().flat_map(|committed| committed.increments()).collect();
        // The inserts make a resend safe: if they exist, an earlier copy was applied.
        let resent = session.errors.len() > 1;
        let refusal = answer.err().filter(|status| !(resent && status.code() == Code::AlreadyExists));
        if let Some(history) = &self.history {
            history.add(
                write,
                Item::User,
                sent,
                Access::Increment(results.get(1).copied()),
                refusal.as_ref(),
            );
        }
        refusal.map_or(Ok(()), Err)?;
        self.amend(user, |ledger| ledger.note_mut(id).acknowledge(false, Some(Flags::NEW)));
        match results.first() {
            Some(&reached) => {
                let mut result = Tally::default();
                result.0[origin.index()] = reached as u32;
                self.amend(user, |ledger| ledger.counter_mut(Item::User).acknowledge(origin, result));
            }
            None if resent => {}
            None => self.judge(user, origin, Err("an increment came back without its result".into())),
        }
        Ok(())
    }

    async fn attempt(&self, session: &mut Session<'_>, write: Operation, edit: Edit) -> Result<(), Status> {
        let (Operation { user, origin, .. }, item) = (write, edit.item());
        let (before, sent) = (self.ledger(user), Instant::now());
        let mut keys = vec![self.data.path(user, item)];
        if let Edit::Change(id, _) = edit {
            keys.push(self.data.child_path(user, "Message", id));
        }
        let transaction = session.begin().await?;
        let found = session.lookup(keys, Reading::Within(transaction.clone())).await?;
        let mut verdict = self.check_item(&before, user, item, found.of_kind(item.kind()));
        if let Edit::Change(id, _) = edit {
            verdict = verdict.and(self.check_message(&before, user, id, found.of_kind("Message")));
        }
        drop(before);

        let read = Tally::read(found.of_kind(item.kind()));
        let (mutations, left) = self.plan(user, edit, &found, read.plus_one(origin));
        let answer = session.commit(transaction, mutations).await;
        if let Some(history) = &self.history {
            history.add(write, item, sent, Access::Modify(read.total()), answer.as_ref().err());
        }
        answer?;
        self.judge(user, origin, verdict);
        self.amend(user, |ledger| {
            ledger.counter_mut(item).acknowledge(origin, read.plus_one(origin));
            if let Edit::Deliver(id) | Edit::Change(id, _) = edit {
                ledger.note_mut(id).acknowledge(matches!(edit, Edit::Change(..)), left);
            }
        });
        Ok(())
    }

    /// The mutations, and what they leave of the message.
    fn plan(&self, user: u32, edit: Edit, found: &Found, tally: Tally) -> (Vec<pb::Mutation>, Option<Flags>) {
        let was = found.of_kind("Message").map(Flags::read);
        let (mut mutations, left) = match edit {
            Edit::Card(item) => return (vec![upsert(self.data.card(user, item, tally))], None),
            Edit::Deliver(id) => (self.new_message(user, id).into(), Some(Flags::NEW)),
            // Another device may have deleted it. Then only the User is written.
            Edit::Change(id, change) => was.map(|was| self.change(user, id, change, was)).unwrap_or_default(),
        };
        let count = |name| found.of_kind("User").map_or(0, |row| row.integer(name));
        let unread = |flags: Option<Flags>| i64::from(flags.is_some_and(|flags| flags.unread));
        let next = count("next") + i64::from(matches!(edit, Edit::Deliver(_)));
        mutations.push(upsert(self.data.user(
            user,
            count("unread") + unread(left) - unread(was),
            next,
            tally,
        )));
        (mutations, left)
    }

    fn change(&self, user: u32, id: i64, change: Change, was: Flags) -> (Vec<pb::Mutation>, Option<Flags>) {
        if change == Change::Delete {
            return (["Message", "Body"].map(|kind| delete(self.data.child(user, kind, id))).into(), None);
        }
        let flags = Flags {
            revision: was.revision.wrapping_add(1),
            in_inbox: was.in_inbox != (change == Change::Move),
            unread: was.unread != (change == Change::Flag),
        };
        (vec![upsert(self.data.message(user, id, flags))], Some(flags))
    }

    fn new_message(&self, user: u32, id: i64) -> [pb::Mutation; 2] {
        let mut message = self.data.message(user, id, Flags::NEW);
        message.properties.extend(self.data.numbered_deliveries.then(|| ("uid".into(), next_number("next"))));
        [insert(message), insert(self.data.body(user, id))]
    }
}
