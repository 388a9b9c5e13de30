//! `quorate bench travel`.

use std::rc::Rc;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use futures_util::future::join_all;
use parking_lot::Mutex;
use quorate_lab::Region;

use crate::Report;
use crate::load::{Clock, Due, Measure, Phase, Schedule, conduct, dice};
use crate::mail::{Kind, Mail, MailOptions, Mailer, Operation, Users};
use crate::options::SiteOptions;
use crate::report::LOCAL;
use crate::site::Site;

const REQUESTS_AT_HOME: u32 = 45;
const REQUESTS_AWAY: u32 = 90;
/// A commit is "at the floor" within this much.
const MARGIN: Duration = Duration::from_millis(5);

/// Users move to another region: how many requests until it serves them as their home did?
///
/// Each user sends one request at a time: eight reads, then a read-modify-write.
#[derive(Debug, clap::Args)]
#[command(mut_arg("users", |users| users.default_value("200").help("Users who travel")))]
pub struct Options {
    /// Milliseconds from one of a user's requests to the next
    #[arg(long, value_name = "MS", default_value_t = 200)]
    #[arg(value_parser = clap::value_parser!(u32).range(1..=600_000))]
    every: u32,
    #[command(flatten)]
    mail: MailOptions,
    #[command(flatten)]
    site: SiteOptions,
}

/// How many requests a user had sent after moving, before the first of each kind.
#[derive(Clone, Copy, Default)]
struct Journey {
    local_read: Option<u32>,
    commit_at_the_floor: Option<u32>,
}

impl Options {
    pub async fn run(&self) -> Result<Report> {
        let site = Site::open(&self.site).await?;
        let mut mail = Mail::new(&self.mail, site.seed, site.generator.clone())?;
        mail.preload().await?;
        let every = Duration::from_millis(self.every.into());
        let phase =
            |name, requests: u32| Phase::default().then(name, (every * (requests + 1)).as_secs() as u32 + 1);
        let schedule =
            Schedule { phases: vec![phase("at home", REQUESTS_AT_HOME), phase("moved", REQUESTS_AWAY)] };
        let (journeys, clock) = (Arc::new(Mutex::new(Vec::new())), Clock::starting(None)?);
        let collected = journeys.clone();
        let workers = mail.run(&schedule, clock, move |mailer| offer(mailer, every, collected.clone()));
        let mut report = site.report();
        report.add(&conduct(site.cluster.as_ref(), &schedule, clock, workers).await?);
        report.brief = &[Measure::Write, Measure::Read];
        let journeys = journeys.lock();
        add_figures(&mut report, "a_local_read", journeys.iter().map(|journey| journey.local_read));
        add_figures(
            &mut report,
            "a_commit_at_the_floor",
            journeys.iter().map(|journey| journey.commit_at_the_floor),
        );
        Ok(report)
    }
}

fn add_figures(report: &mut Report, goal: &str, requests: impl ExactSizeIterator<Item = Option<u32>>) {
    let users = requests.len();
    let mut reached: Vec<_> = requests.flatten().collect();
    reached.sort_unstable();
    let rank = |rank: usize| reached.get(rank).map_or(f64::NAN, |&requests| requests.into());
    report.figures.add(format!("requests_before_{goal}_median"), rank(users / 2));
    report.figures.add(format!("requests_before_{goal}_most"), rank(reached.len().saturating_sub(1)));
    report.figures.add(format!("users_who_never_had_{goal}"), (users - reached.len()) as f64);
}

async fn offer(mailer: Rc<Mailer>, every: Duration, journeys: Arc<Mutex<Vec<Journey>>>) -> Result<()> {
    let users = mailer.worker.share.slice().users(mailer.data.users.count);
    let made = join_all(users.map(|user| travel(&mailer, user, every))).await;
    journeys.lock().extend(made);
    Ok(())
}

async fn travel(mailer: &Mailer, user: u32, every: Duration) -> Journey {
    let home = Users::home(user);
    stay(mailer, user, home, 0, REQUESTS_AT_HOME, every).await;
    let destination = Region::ALL[(home.index() + 1 + user as usize / 5 % 4) % 5];
    stay(mailer, user, destination, 1, REQUESTS_AWAY, every).await
}

async fn stay(
    mailer: &Mailer,
    user: u32,
    origin: Region,
    phase: usize,
    requests: u32,
    every: Duration,
) -> Journey {
    let (worker, mut random) = (&mailer.worker, dice((mailer.data.users.seed, user, phase)));
    let first = worker.schedule.spans().nth(phase).map_or(0, |(_, first, _)| first);
    let arrival = worker.clock.at(first) + every.mul_f64(random.f64());
    let mut journey = Journey::default();
    for request in 0..requests {
        tokio::time::sleep_until((arrival + every * request).into()).await;
        let kind = if request % 9 == 8 { Kind::Change } else { Kind::some_read(&mut random) };
        let due = Due { at: Instant::now(), phase, since_start: worker.clock.start.elapsed() };
        let timing = mailer.perform(due, Operation { user, origin, kind }).await;
        if !kind.is_write() && timing.whole.is_some_and(|took| took < LOCAL) {
            journey.local_read.get_or_insert(request);
        }
        if kind.is_write()
            && timing.commit.is_some_and(|took| {
                took < mailer.worker.client.geography.floor(origin, origin, None) + MARGIN
            })
        {
            journey.commit_at_the_floor.get_or_insert(request);
        }
    }
    journey
}
