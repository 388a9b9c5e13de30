//! Simultaneous deliveries to one mailbox, from all five regions, by clients that give up when Go's does.

use std::rc::Rc;
use std::time::Duration;

use anyhow::{Context, Result};
use futures_util::future::join_all;
use quorate_lab::Region;
use tonic::{Code, Status};

use crate::client::request::{self, entity, integer, text};
use crate::client::{Reading, Session, pb};
use crate::load::{Clock, Due, Generator, Measure, Record, Schedule, Worker};

/// How often Go's `RunInTransaction` runs a transaction by default.
const ATTEMPTS: u32 = 3;

/// Sends one burst of so many `deliveries` after another. Each goes to a new mailbox, whose homes take turns.
pub async fn run(
    generator: &Generator,
    seed: u32,
    deliveries: usize,
    schedule: &Schedule,
    clock: Clock,
) -> Result<Record> {
    let job = move |worker: Rc<Worker>| async move {
        tokio::time::sleep_until((clock.start + Duration::from_millis(1)).into()).await;
        for (number, home) in (clock.unix_start.as_micros() as i64..).zip(Region::ALL.into_iter().cycle()) {
            let (mailbox, mut owner) =
                (request::root(&format!("{seed:x}"), "Inbox", number), worker.patient_session(home));
            owner.put(vec![counted(&mailbox, 0)]).await.context("cannot create a mailbox")?;
            let Some(due) = worker.due_now() else { break };
            let burst = (0..deliveries).map(|number| deliver(&worker, &mailbox, number, due));
            let outcomes = join_all(burst).await;
            let least = outcomes.iter().filter(|it| it.is_ok()).count() as i64;
            let most = outcomes.iter().filter(|it| **it != Err(Code::Aborted)).count() as i64;
            let count = count(&mut owner, &mailbox, Reading::Current).await?;
            let mut record = worker.record.borrow_mut();
            record.audited += 1;
            if !(least..=most).contains(&count) {
                record.wrong(format!(
                    "a mailbox counts {count} deliveries, but must have from {least} to {most}"
                ));
            }
        }
        Ok(())
    };
    Generator { threads: 1, ..generator.clone() }.run(schedule, clock, job).await
}

async fn deliver(worker: &Worker, mailbox: &pb::Key, number: usize, due: Due) -> Result<(), Code> {
    let origin = Region::ALL[number % Region::ALL.len()];
    let mut session = worker.session(origin, 0, due);
    let mut attempt = async || {
        let transaction = session.begin().await?;
        let count = count(&mut session, mailbox, Reading::Within(transaction.clone())).await?;
        let message = entity(
            request::child(mailbox.clone(), "Message", number as i64 + 1),
            [("subject", text("Lunch?"))],
        );
        session
            .commit(transaction, vec![counted(mailbox, count + 1), request::insert(message)])
            .await
            .map(drop)
    };
    let mut outcome = Err(Code::Aborted);
    for _ in 0..ATTEMPTS {
        if outcome == Err(Code::Aborted) {
            outcome = attempt().await.map_err(|status: Status| status.code());
        }
    }
    worker.note_setbacks(due, origin, &session);
    worker.record.borrow_mut().time(due, Measure::HotWrite, origin, outcome.ok().map(|()| due.at.elapsed()));
    outcome
}

async fn count(session: &mut Session<'_>, mailbox: &pb::Key, reading: Reading) -> Result<i64, Status> {
    let found = session.lookup(vec![mailbox.clone()], reading).await?;
    Ok(found.rows().next().map_or(-1, |row| row.integer("count")))
}

fn counted(mailbox: &pb::Key, count: i64) -> pb::Mutation {
    request::upsert(entity(mailbox.clone(), [("count", integer(count))]))
}
