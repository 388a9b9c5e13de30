//! The three current reads, and the checks that every entity in any answer must pass.

use std::rc::Rc;
use std::time::Instant;

use quorate_lab::Region;
use tonic::Status;

use super::data::{Flags, Item, Message, PAGE, Tally, is_preloaded};
use super::history::Access;
use super::ledger::{Ledger, Verdict};
use super::mailer::{Mailer, Operation};
use super::users::Kind;
use crate::client::{Reading, Row, Session};
use crate::load::{Count, Due, Measure};

impl Mailer {
    pub(super) async fn read(
        &self,
        session: &mut Session<'_>,
        read: Operation,
        due: Due,
    ) -> Result<(), Status> {
        match read.kind {
            Kind::Open => self.open(session, read).await,
            Kind::List => self.list(session, read, due).await,
            _ => self.read_state(session, read, Reading::Current).await,
        }
    }

    pub(super) async fn read_state(
        &self,
        session: &mut Session<'_>,
        read: Operation,
        reading: Reading,
    ) -> Result<(), Status> {
        let (user, current, sent) = (read.user, matches!(reading, Reading::Current), Instant::now());
        let before = self.ledger(user);
        let found = session.lookup([self.data.path(user, Item::User)], reading).await?;
        let row = found.of_kind("User");
        // A snapshot read may be as old as it likes, but not torn.
        let known = if current { &before } else { &Ledger::default() };
        let tally = Tally::read(row);
        self.judge(user, read.origin, self.check_item(known, user, Item::User, row));
        if current && before.counter(Item::User).is_news(tally) {
            drop(before);
            self.amend(user, |ledger| ledger.counter_mut(Item::User).see(tally));
        }
        if let Some(history) = self.history.as_ref().filter(|_| current) {
            history.add(read, Item::User, sent, Access::Read(tally.total()), None);
        }
        Ok(())
    }

    /// Reads, in a region that has been dark, the message that it has missed.
    pub fn launch_read_of_missed(self: &Rc<Self>, due: Due, user: u32, origin: Region) {
        let mailer = self.clone();
        self.worker.launch(due, Measure::ReadStale, origin, async move {
            let key = mailer.data.child_path(user, "Message", mailer.data.missed);
            let found = mailer.worker.session(origin, user, due).lookup([key], Reading::Current).await.ok();
            if let Some(found) = &found {
                let message = found.of_kind("Message").map(Message::read);
                let message = message.ok_or_else(|| "the message of the outage is missing".to_owned());
                mailer.judge(user, origin, message.and_then(|it| mailer.check_content(user, 0, it)));
            }
            let latency = found.map(|_| due.at.elapsed());
            mailer.worker.record.borrow_mut().time(due, Measure::ReadStale, origin, latency);
        });
    }

    async fn open(
        &self,
        session: &mut Session<'_>,
        Operation { user, origin, .. }: Operation,
    ) -> Result<(), Status> {
        let before = self.ledger(user);
        let id = self.pick_message(&before, user, 2).0;
        let keys = ["Message", "Body"].map(|kind| self.data.child_path(user, kind, id));
        let found = session.lookup(keys, Reading::Current).await?;
        let (message, body) = (found.of_kind("Message"), found.of_kind("Body"));
        self.judge(user, origin, self.check_message(&before, user, id, message));
        let expected =
            (message.is_some() && self.data.has_body(user, id)).then(|| self.data.body_text(user, id));
        if body.map(|body| body.blob("text")) != expected {
            self.judge(user, origin, Err(format!("message {id} and its body do not match")));
        }
        let seen = message.map(Flags::read);
        if before.note(id).is_news(seen) {
            self.amend(user, |ledger| ledger.note_mut(id).see(seen));
        }
        Ok(())
    }

    async fn list(&self, session: &mut Session<'_>, read: Operation, due: Due) -> Result<(), Status> {
        let Operation { user, origin, .. } = read;
        let (before, mut rows) = (self.ledger(user), Vec::with_capacity(PAGE));
        let preloaded = self.data.users.preloaded_messages(user);
        let page = session.list(self.data.newest_in_inbox(user)).await?;
        for message in page.rows().map(Message::read) {
            self.judge(user, origin, self.check_content(user, preloaded, message));
            rows.push((message.id, message.flags));
        }
        self.judge(
            user,
            origin,
            before.check_listing(&self.ledger(user), &rows, preloaded, self.sight(user)),
        );
        for &(id, flags) in rows.iter().filter(|&&(id, flags)| before.note(id).is_news(Some(flags))) {
            self.amend(user, |ledger| ledger.note_mut(id).see(Some(flags)));
        }
        let mut record = self.worker.record.borrow_mut();
        record.count(due, Count::Queries, origin, 1);
        record.count(due, Count::QueryRows, origin, rows.len() as u64);
        Ok(())
    }

    /// One of the `newest` messages, and whether the mailbox has others.
    pub(super) fn pick_message(&self, ledger: &Ledger, user: u32, newest: usize) -> (i64, bool) {
        let preloaded = self.data.users.preloaded_messages(user);
        let choices = ledger.messages(preloaded).take(newest).count();
        let chosen = ledger.messages(preloaded).nth(fastrand::usize(..choices.max(1)));
        (chosen.map_or(preloaded.into(), |note| note.id), choices > 1)
    }

    pub(super) fn check_item(&self, before: &Ledger, user: u32, item: Item, row: Option<Row>) -> Verdict {
        let (tally, modseq) = Tally::read_with_modseq(row);
        let whole = |row: Row| row.root == Item::User.id(user) && modseq == tally.total();
        let verdict = match row {
            None if item == Item::User => Err("it is missing".into()),
            Some(row) if !whole(row) => Err("it is another user's, or shows part of a write".into()),
            _ => before.counter(item).check(&self.ledger(user).counter(item), tally, self.sight(user)),
        };
        verdict.map_err(|fault| format!("{item:?}: {fault}"))
    }

    pub(super) fn check_message(&self, before: &Ledger, user: u32, id: i64, row: Option<Row>) -> Verdict {
        if row.is_some_and(|row| row.id != id) {
            return Err(format!("another message came in place of {id}"));
        }
        let (message, preloaded) = (row.map(Message::read), self.data.users.preloaded_messages(user));
        message.map_or(Ok(()), |message| self.check_content(user, preloaded, message))?;
        let flags = message.map(|message| message.flags);
        before.note(id).check(&self.ledger(user).note(id), flags, self.sight(user))
    }

    fn check_content(
        &self,
        user: u32,
        preloaded: u32,
        Message { root, id, headers, .. }: Message,
    ) -> Verdict {
        let invented = is_preloaded(id) && id > preloaded.into();
        if invented || root != Item::User.id(user) || headers != self.data.headers(user, id) {
            return Err(format!("message {id} is not what was written"));
        }
        Ok(())
    }
}
