//! The `mail` workload: the mailboxes of a five-region mail and calendar service.
//! `docs/performance.md` specifies it.

mod aging;
mod archive;
mod audit;
mod corpus;
mod data;
mod history;
mod ledger;
mod mailer;
mod preload;
mod reads;
mod users;
mod writes;

use std::path::PathBuf;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use anyhow::Result;
use quorate_lab::Region;

pub use aging::{Aging, Round};
pub use archive::Archive;
pub use corpus::Corpus;
pub use mailer::{Mailer, Operation};
pub use users::{Kind, Mailboxes, Users};

use crate::client::{Move, pb};
use crate::load::{Clock, Generator, Phase, Record, Schedule, progress_bar};
use crate::options::rate;
use data::{Data, Item};
use history::History;
use preload::{Contents, Preload};

const USERS_FOR_EACH_WRITE: f64 = 240.0;
/// With full mailboxes the number of users does not follow the rate, or the data would fit on no disk.
pub const MIN_FULL_MAILBOXES: u32 = 50_000;
const READS_FOR_EACH_WRITE: f64 = 8.0;

#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "The mail workload")]
pub struct MailOptions {
    /// Write transactions a second, from all regions together
    #[arg(long, value_name = "RATE", default_value_t = 2000.0, value_parser = rate)]
    pub writes: f64,
    /// Current reads a second [default: 8 for each write]
    #[arg(long, value_name = "RATE", value_parser = rate)]
    reads: Option<f64>,
    /// Users, each with a group [default: 240 for each write a second, or 50000 with full mailboxes]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(100..=2_000_000_000))]
    pub users: Option<u32>,
    /// What the mailboxes hold at first. Full ones take about 0.7 MB of disk each, in all regions together
    #[arg(long, value_name = "SIZE", default_value = "small")]
    pub mailboxes: Mailboxes,
    /// Send each request from any region, wherever its user lives
    #[arg(long)]
    no_locality: bool,
    /// Leave out the one body in a thousand that is 200 KB to 1 MB
    #[arg(long)]
    pub no_large_bodies: bool,
    /// Have every delivery take its message's number in the commit, where half of them read the mailbox for it
    #[arg(long)]
    // This takes most of the tail of the writes away. It is off because it changes the workload, which stays fixed so that figures
    // can be compared. Turn it on to see what an application gains from `__next__`: journal/transactions/the-next-number.md.
    numbered_deliveries: bool,
    /// The most groups that this process preloads at a time
    #[arg(long, value_name = "N", default_value_t = 16_384)]
    preload_window: u32,
    /// Read back the writes of one in N users after the run
    #[arg(long, value_name = "N", default_value_t = 1, value_parser = clap::value_parser!(u16).range(1..))]
    audit_every: u16,
    /// Record every access to a modification number, for `quorate-check --judge FILE`
    #[arg(long, value_name = "FILE")]
    history: Option<PathBuf>,
}

impl MailOptions {
    /// The number of users, given or by default.
    pub fn user_count(&self) -> u32 {
        self.users.unwrap_or(match self.mailboxes {
            Mailboxes::Small => 100.max((self.writes * USERS_FOR_EACH_WRITE) as u32),
            Mailboxes::Full => MIN_FULL_MAILBOXES,
        })
    }

    /// These rates, as a pattern for phases.
    pub fn load(&self) -> Phase {
        Phase {
            writes: self.writes,
            reads: self.reads.unwrap_or(self.writes * READS_FOR_EACH_WRITE),
            ..Phase::default()
        }
    }
}

/// This process's part in the workload.
pub struct Mail {
    options: MailOptions,
    generator: Generator,
    data: Arc<Data>,
    history: Option<Arc<History>>,
    /// No run has changed the preloaded data yet, which allows stricter checks.
    pub fresh: bool,
}

impl Mail {
    pub fn new(options: &MailOptions, seed: u32, generator: Generator) -> Result<Mail> {
        let (count, mailboxes) = (options.user_count(), options.mailboxes);
        let users = Users { seed, count, locality: !options.no_locality, mailboxes };
        let mut data = Data::new(users, !options.no_large_bodies);
        data.numbered_deliveries = options.numbered_deliveries;
        Ok(Mail {
            options: options.clone(),
            generator,
            data: Arc::new(data),
            history: options.history.as_deref().map(History::create).transpose()?.map(Arc::new),
            fresh: true,
        })
    }

    pub fn users(&self) -> Users {
        self.data.users
    }

    pub fn key_of(&self, user: u32) -> pb::Key {
        self.data.key(user, Item::User)
    }

    /// Returns the bytes that were stored.
    pub async fn preload(&self) -> Result<u64> {
        self.load_in_bulk(self.users().count, Contents::Mailboxes).await
    }

    /// Gives each of the first `users` a message that the dark region misses. Returns their bytes.
    pub async fn write_missed(&self, users: u32, dark: Region) -> Result<u64> {
        self.load_in_bulk(users, Contents::Missed { users, dark }).await
    }

    /// It holds for the runs that follow.
    pub fn move_clients(&mut self, away: Move) {
        self.generator.routes.moves = vec![away];
    }

    /// Has the runs that follow send each user to the gateway that the map of this process's first gateway assigns.
    pub async fn follow_map(&mut self) -> Result<()> {
        let (Generator { routes, origins, process, .. }, data) = (&mut self.generator, self.data.clone());
        let gateway = origins.iter().find_map(|region| routes.endpoints[region.index()].first());
        let gateway = gateway
            .ok_or_else(|| anyhow::anyhow!("--endpoints names no gateway in the regions of --from"))?;
        let map = crate::client::UserMap::fetch(gateway, *process, data.users.count, move |user| {
            data.key(user, Item::User)
        });
        routes.map = Some(Arc::new(map.await?));
        Ok(())
    }

    async fn load_in_bulk(&self, users: u32, contents: Contents) -> Result<u64> {
        let ours = u64::from(users) * self.generator.origins.len() as u64
            / 5
            / u64::from(self.generator.process.count);
        let (data, window) = (self.data.clone(), self.options.preload_window);
        let preload = Arc::new(Preload {
            data,
            contents,
            window,
            bar: progress_bar("preloading", ours),
            bytes: 0.into(),
        });
        let job = preload.clone();
        Generator { by_home: false, ..self.generator.clone() }
            .run(&Schedule::default(), Clock::starting(None)?, move |worker| job.clone().run(worker))
            .await?;
        Ok(preload.bytes.load(Ordering::Relaxed))
    }

    /// Lets `offer` send operations from each worker, then audits them.
    pub async fn run<F: Future<Output = Result<()>>>(
        &mut self,
        schedule: &Schedule,
        clock: Clock,
        offer: impl Fn(Rc<Mailer>) -> F + Send + Sync + 'static,
    ) -> Result<Record> {
        let fresh = std::mem::replace(&mut self.fresh, false);
        let (data, history, every) =
            (self.data.clone(), self.history.clone(), self.options.audit_every.into());
        let job = move |worker| {
            let mailer = Mailer::new(worker, data.clone(), fresh, history.clone());
            let offered = offer(mailer.clone());
            async move {
                offered.await?;
                mailer.worker.drain().await?;
                mailer.worker.note_audit(mailer.audit(every).await);
                Ok(())
            }
        };
        let record = self.generator.run(schedule, clock, job).await?;
        self.history.as_deref().map_or(Ok(()), History::flush)?;
        Ok(record)
    }
}
