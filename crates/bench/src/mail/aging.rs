//! Mailboxes that age: all of them receive and lose messages side by side, a few at a time, as over years.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use quorate_lab::Region;

use super::archive::Archive;
use super::corpus::Corpus;
use super::data::{Data, Flags};
use crate::client::request::{blob, delete, text, upsert};
use crate::client::{Reading, pb};

/// What happens to every mailbox in one commit, by the ids of messages.
#[derive(Clone, Default)]
pub struct Round {
    pub delivered: Vec<i64>,
    /// These are read and archived.
    pub flagged: Vec<i64>,
    pub deleted: Vec<i64>,
}

pub struct Aging {
    pub archive: Archive,
    /// Without one, messages have the `mail` workload's text.
    pub corpus: Option<Arc<Corpus>>,
    /// How many messages are delivered or deleted in a second, unless that is as many as the node takes.
    pub rate: Option<f64>,
}

fn entities(data: &Data, corpus: Option<&Corpus>, user: u32, id: i64, flags: Flags) -> [pb::Entity; 2] {
    let (mut message, mut body) = (data.message(user, id, flags), data.body(user, id));
    if let Some(letter) = corpus.map(|corpus| corpus.letter(user, id)) {
        message.properties.insert("headers".into(), text(&letter.headers));
        body.properties.insert("text".into(), blob(letter.body.clone()));
    }
    [message, body]
}

impl Aging {
    /// Commits a round in every mailbox. Returns the bytes that were sent.
    pub async fn play(&self, round: Round) -> Result<u64> {
        let messages = round.delivered.len().max(round.deleted.len()) as f64;
        let interval = self.rate.map_or(Duration::ZERO, |rate| Duration::from_secs_f64(messages / rate));
        let (began, commits, corpus) = (Instant::now(), AtomicU64::default(), self.corpus.clone());
        let work = move |worker: std::rc::Rc<crate::load::Worker>, data: Arc<Data>, user| {
            let due = began + interval.mul_f64(commits.fetch_add(1, Relaxed) as f64);
            let made = |id, flags| entities(&data, corpus.as_deref(), user, id, flags);
            let archived = Flags { revision: 2, in_inbox: false, unread: false };
            let delivered = round.delivered.iter().flat_map(|&id| made(id, Flags::NEW));
            let flagged = round.flagged.iter().flat_map(|&id| made(id, archived).into_iter().take(1));
            let deleted = round
                .deleted
                .iter()
                .flat_map(|&id| ["Message", "Body"].map(|kind| data.child(user, kind, id)));
            let mutations = delivered.chain(flagged).map(upsert).chain(deleted.map(delete)).collect();
            async move {
                tokio::time::sleep_until(due.into()).await;
                let mut session = worker.patient_session(Region::UsEast);
                session.put(mutations).await?;
                Ok(session.commit_bytes)
            }
        };
        self.archive.sum_over_users(work).await
    }

    /// Fails unless every mailbox has the right body for each id in `kept`, and none for those in `gone`.
    pub async fn check(&self, kept: Vec<i64>, gone: Vec<i64>) -> Result<()> {
        let corpus = self.corpus.clone();
        let work = move |worker: std::rc::Rc<crate::load::Worker>, data: Arc<Data>, user| {
            let (kept, gone, corpus) = (kept.clone(), gone.clone(), corpus.clone());
            async move {
                let mut session = worker.patient_session(Region::UsEast);
                for &id in kept.iter().chain(&gone) {
                    let found = session.lookup([data.child_path(user, "Body", id)], Reading::Current).await?;
                    let sent = corpus
                        .as_ref()
                        .map_or_else(|| data.body_text(user, id), |it| &it.letter(user, id).body);
                    let text = found.of_kind("Body").map(|body| body.blob("text"));
                    ensure!(text == kept.contains(&id).then_some(sent), "body {id} of user {user} is wrong");
                }
                Ok(0)
            }
        };
        self.archive.sum_over_users(work).await.map(drop)
    }
}
