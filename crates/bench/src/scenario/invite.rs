//! `quorate bench invite`: queues.

use std::collections::BTreeSet;
use std::rc::Rc;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use futures_util::future::try_join_all;
use parking_lot::Mutex;
use quorate_lab::{Cluster, Fault, Region};
use tokio::time::sleep;

use crate::Report;
use crate::client::request::{child, entity, root, text, upsert};
use crate::client::{Reading, pb};
use crate::load::{Clock, Phase, Schedule, Worker};
use crate::options::SiteOptions;
use crate::site::Site;

const LOOK_EVERY: Duration = Duration::from_millis(50);
const GIVE_UP_AFTER: Duration = Duration::from_secs(60);
/// By then every region has had its turn at whatever was left in an outbox.
const ALL_TURNS: Duration = Duration::from_secs(8);

/// Send one invitation to many calendars through a queue, and time until every region has all of it
///
/// Each region sends one. Then us-east sends another, and goes dark as soon as that has committed.
#[derive(Debug, clap::Args)]
pub struct Options {
    /// Calendars, each of which is a group. Their homes are spread over the regions
    #[arg(long, default_value_t = 500, value_parser = clap::value_parser!(i64).range(5..=1000))]
    groups: i64,
    #[command(flatten)]
    site: SiteOptions,
}

struct Calendars {
    worker: Rc<Worker>,
    namespace: String,
    count: i64,
}

impl Options {
    pub async fn run(&self) -> Result<Report> {
        let site = Site::open(&self.site).await?;
        let (schedule, clock) = (Schedule { phases: vec![Phase::default()] }, Clock::starting(None)?);
        let (dir, count, times) =
            (site.demo()?.dir().to_owned(), self.groups, Arc::new(Mutex::new(Vec::new())));
        let (mut generator, measured) = (site.generator.clone(), times.clone());
        generator.threads = 1;
        let job = move |worker| {
            let calendars =
                Calendars { worker, namespace: format!("invite-{}", clock.unix_start.as_micros()), count };
            let (dir, measured) = (dir.clone(), measured.clone());
            async move { calendars.run(Cluster::attach(dir).await?).await.map(|times| *measured.lock() = times) }
        };
        generator.run(&schedule, clock, job).await?;
        let mut report = site.report();
        for (name, took) in times.lock().drain(..) {
            report.audited += count as u64;
            report.figures.add(format!("everywhere_{name}_ms"), took.as_secs_f64() * 1e3);
        }
        Ok(report)
    }
}

impl Calendars {
    async fn run(&self, cluster: Cluster) -> Result<Vec<(String, Duration)>> {
        for home in Region::ALL {
            let own = (1..=self.count).skip(home.index()).step_by(Region::ALL.len());
            self.worker
                .patient_session(home)
                .put(own.map(|it| upsert(entity(self.root(it), []))).collect())
                .await?;
        }
        let (mut times, last) = (Vec::new(), Region::ALL.len() as i64 + 1);
        for (event, origin) in (1..).zip(Region::ALL) {
            let sent = self.invite(event, origin).await?;
            try_join_all(Region::ALL.map(|region| self.await_arrival(event, region, sent))).await?;
            times.push((format!("from_{}", origin.name().replace('-', "_")), sent.elapsed()));
        }
        let (region, sent) = (Region::UsEast, self.invite(last, Region::UsEast).await?);
        cluster.inject(Fault::Dark { region }).await?;
        let others = Region::ALL.into_iter().filter(|&other| other != region);
        let arrived = try_join_all(others.map(|other| self.await_arrival(last, other, sent))).await;
        times.push(("else_from_a_region_that_goes_dark".into(), sent.elapsed()));
        cluster.inject(Fault::Heal).await?;
        arrived?;
        sleep(ALL_TURNS).await;
        for event in 1..=last {
            let keys = Vec::from_iter((1..=self.count).map(|it| self.event(it, event)));
            let once =
                self.worker.patient_session(region).lookup(keys, Reading::Current).await?.written_once();
            ensure!(
                once as i64 == self.count,
                "only {once} calendars have got invitation {event} exactly once"
            );
        }
        Ok(times)
    }

    fn root(&self, calendar: i64) -> pb::Key {
        root(&self.namespace, "Calendar", calendar)
    }

    fn event(&self, calendar: i64, event: i64) -> pb::Key {
        child(self.root(calendar), "Event", event)
    }

    /// The calendar with the event's number sends it to all. Returns when the commit began.
    async fn invite(&self, event: i64, origin: Region) -> Result<Instant> {
        let letter = |calendar| {
            let invitation =
                entity(self.event(calendar, event), [("title", text("All hands, in the large room"))]);
            let value = pb::Value {
                value_type: Some(pb::value::ValueType::EntityValue(invitation)),
                ..Default::default()
            };
            upsert(entity(child(self.root(event), "__outbox__", calendar), [("upsert", value)]))
        };
        let (letters, began) = ((1..=self.count).map(letter).collect(), Instant::now());
        self.worker.patient_session(origin).commit_at_once(letters).await?;
        Ok(began)
    }

    /// Snapshot reads show what the region's own replicas have, and do nothing to hasten it.
    async fn await_arrival(&self, event: i64, region: Region, sent: Instant) -> Result<()> {
        let mut missing = BTreeSet::from_iter(1..=self.count);
        while !missing.is_empty() {
            ensure!(
                sent.elapsed() < GIVE_UP_AFTER,
                "{} calendars in {region} lack invitation {event}",
                missing.len()
            );
            sleep(LOOK_EVERY).await;
            let keys = Vec::from_iter(missing.iter().map(|&it| self.event(it, event)));
            let found = self.worker.patient_session(region).lookup(keys, Reading::Snapshot).await?;
            found.rows().for_each(|row| _ = missing.remove(&row.root));
        }
        Ok(())
    }
}
