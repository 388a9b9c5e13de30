//! After the run, reads back all that was written: nothing acknowledged may be lost or applied twice.

use std::cell::RefCell;
use std::iter;

use anyhow::Result;
use futures_util::future::try_join_all;
use quorate_lab::Region;

use super::data::{Flags, Item};
use super::mailer::Mailer;
use super::users::Users;
use crate::client::{Reading, Session};

const KEYS_A_CALL: usize = 100;
const CALLS_AT_ONCE: usize = 4;
/// Each worker also counts the unread messages of this many mailboxes from each region.
const RECOUNTS: usize = 40;

#[derive(Clone, Copy)]
enum Written {
    Item(Item),
    Message(i64),
}

impl Mailer {
    /// Audits one in `every` users.
    pub(super) async fn audit(&self, every: usize) -> Result<()> {
        let regions = Region::ALL.map(|home| self.audit_users_of(home, every));
        try_join_all(regions).await.map(drop)
    }

    async fn audit_users_of(&self, home: Region, every: usize) -> Result<()> {
        let origins = &self.worker.origins;
        let region = if origins.contains(&home) { home } else { origins[0] };
        let users = || {
            let all = self.worker.share.slice().users(self.data.users.count);
            all.filter(|&user| Users::home(user) == home)
                .step_by(every)
                .filter(|&user| self.ledger(user).writes_begun > 0)
        };
        let written = RefCell::new(users().flat_map(|user| iter::repeat(user).zip(self.written(user))));
        let caller = async || {
            loop {
                let batch: Vec<_> = written.borrow_mut().by_ref().take(KEYS_A_CALL).collect();
                if batch.is_empty() {
                    return anyhow::Ok(());
                }
                self.read_back(region, &batch).await?;
            }
        };
        // From another region each call takes a round trip, so more must be in flight.
        let callers = if region == home { CALLS_AT_ONCE } else { 4 * CALLS_AT_ONCE };
        try_join_all((0..callers).map(|_| caller())).await?;
        let recounts = RECOUNTS * self.worker.sharers() as usize;
        try_join_all(users().take(recounts).map(|user| self.recount(region, user))).await.map(drop)
    }

    fn written(&self, user: u32) -> Vec<Written> {
        let ledger = self.ledger(user);
        let messages = ledger.notes().iter().filter(|note| note.ours).map(|note| Written::Message(note.id));
        ledger.written_items().map(Written::Item).chain(messages).collect()
    }

    async fn read_back(&self, region: Region, batch: &[(u32, Written)]) -> Result<()> {
        let key = |&(user, written): &(u32, Written)| match written {
            Written::Item(item) => self.data.key(user, item),
            Written::Message(id) => self.data.child(user, "Message", id),
        };
        let found = self
            .worker
            .patient_session(region)
            .lookup(batch.iter().map(key).collect::<Vec<_>>(), Reading::Current)
            .await?;
        let rows: Vec<_> = found.rows().collect();
        for &(user, written) in batch {
            let find = |kind, id| {
                rows.iter()
                    .copied()
                    .find(|row| (row.root, row.id) == (Item::User.id(user), id) && row.is(kind))
            };
            let verdict = match written {
                Written::Item(item) => {
                    self.check_item(&self.ledger(user), user, item, find(item.kind(), item.id(user)))
                }
                Written::Message(id) => self.check_message(&self.ledger(user), user, id, find("Message", id)),
            };
            self.judge(user, region, verdict.map_err(|fault| format!("in the audit, {fault}")));
        }
        self.worker.record.borrow_mut().audited += batch.len() as u64;
        Ok(())
    }

    /// A User's unread count must agree with its messages, or part of some transaction is missing.
    async fn recount(&self, region: Region, user: u32) -> Result<()> {
        let count = async |session: &mut Session<'_>, within: Reading| {
            let found = session.lookup(vec![self.data.key(user, Item::User)], within.clone()).await?;
            let (stated, mut counted) = (found.of_kind("User").map_or(0, |row| row.integer("unread")), 0);
            session
                .scan(self.data.messages(user), within, |row| counted += i64::from(Flags::read(row).unread))
                .await?;
            Ok((stated, counted))
        };
        let (stated, counted) = self.worker.patient_session(region).read_only(count).await?;
        if stated != counted {
            self.judge(
                user,
                region,
                Err(format!("it says that {stated} messages are unread, but {counted} are")),
            );
        }
        Ok(())
    }
}
