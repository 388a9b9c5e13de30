//! `quorate bench span`: transactions over several groups.

use std::ops::Range;
use std::rc::Rc;
use std::time::{Duration, Instant};

use anyhow::Result;
use futures_util::future::join_all;
use quorate_lab::Region;
use tonic::Status;

use crate::Report;
use crate::client::request::{entity, increment, integer, root, upsert};
use crate::client::{Reading, Session, pb};
use crate::load::{Clock, Due, Measure, Phase, Schedule, Worker, conduct, dice};
use crate::options::{SiteOptions, seconds};
use crate::site::Site;

/// Each region has this many accounts, and uses them in turn.
const OWN_ACCOUNTS: i64 = 1000;
/// The accounts that all regions use under contention, the first ones most.
const SHARED_ACCOUNTS: Range<i64> = 1..21;
/// A region rests for so long for each group of a transaction, so that the load is about the same whatever their number.
const REST_PER_GROUP: Duration = Duration::from_millis(8);

/// Move money between accounts that are groups of their own, and check that it all adds up
///
/// Each region runs one transaction at a time, which looks all its accounts up and then writes them.
/// The floor of such a commit is two round trips to a majority.
#[derive(Debug, clap::Args)]
pub struct Options {
    /// Groups in each transaction. Every number gets a phase
    #[arg(long, value_delimiter = ',', default_value = "2,25,500")]
    #[arg(value_parser = clap::value_parser!(u16).range(2..=500))]
    groups: Vec<u16>,
    /// How long each phase lasts. In the last, all regions share 20 accounts, and also write the busiest by itself
    #[arg(long, default_value_t = 15, value_parser = seconds())]
    seconds: u32,
    #[command(flatten)]
    site: SiteOptions,
}

struct Bank {
    worker: Rc<Worker>,
    namespace: String,
    /// The number of groups in each phase but the last.
    widths: Vec<u16>,
}

impl Options {
    pub async fn run(&self) -> Result<Report> {
        let site = Site::open(&self.site).await?;
        let mut phases = vec![Phase::default().interlude("opening accounts", 8)];
        phases.extend(
            self.groups.iter().map(|groups| Phase::default().then(format!("{groups} groups"), self.seconds)),
        );
        phases.push(Phase::default().then("2 of 20 shared groups", self.seconds));
        let (schedule, clock, widths) = (Schedule { phases }, Clock::starting(None)?, self.groups.clone());
        let (mut generator, namespace) =
            (site.generator.clone(), format!("span-{}", clock.unix_start.as_micros()));
        generator.threads = 1;
        let job = move |worker| Bank { worker, namespace: namespace.clone(), widths: widths.clone() }.run();
        let mut report = site.report();
        report.add(
            &conduct(site.cluster.as_ref(), &schedule, clock, generator.run(&schedule, clock, job)).await?,
        );
        report.brief = &[Measure::Write, Measure::Commit, Measure::CommitHomeAloneExcess, Measure::HotWrite];
        for (groups, phase) in self.groups.iter().zip(&report.phases[1..]) {
            let regions = phase
                .latencies
                .get(&Measure::CommitHomeAloneExcess)
                .into_iter()
                .flat_map(|it| it.regions.values());
            let worst = regions.map(|latency| latency.p50_ms).fold(f64::NAN, f64::max);
            report.figures.add(format!("worst_regions_commit_p50_over_floor_with_{groups}_groups_ms"), worst);
        }
        Ok(report)
    }
}

fn own_accounts(region: Region) -> Range<i64> {
    let first = (region.index() as i64 + 1) * OWN_ACCOUNTS;
    first..first + OWN_ACCOUNTS
}

impl Bank {
    async fn run(self) -> Result<()> {
        let origins = || self.worker.origins.iter().copied();
        join_all(origins().map(|origin| self.keep_moving(origin))).await;
        let audit = async {
            for accounts in origins().map(own_accounts).chain([SHARED_ACCOUNTS]) {
                let keys = Vec::from_iter(accounts.clone().map(|account| self.key(account)));
                let found =
                    self.worker.patient_session(Region::UsEast).lookup(keys, Reading::Current).await?;
                let (total, record) = (
                    found.rows().map(|row| row.integer("balance")).sum::<i64>(),
                    &mut self.worker.record.borrow_mut(),
                );
                record.audited += found.rows().count() as u64;
                if total != 0 {
                    record.wrong(format!("the accounts {accounts:?} add up to {total}"));
                }
            }
            Ok(())
        };
        self.worker.note_audit(audit.await);
        Ok(())
    }

    fn key(&self, account: i64) -> pb::Key {
        root(&self.namespace, "Account", account)
    }

    fn account(&self, account: i64, balance: i64) -> pb::Mutation {
        upsert(entity(self.key(account), [("balance", integer(balance))]))
    }

    async fn keep_moving(&self, origin: Region) {
        let (worker, mut own, mut random) =
            (&self.worker, own_accounts(origin).cycle(), dice((&self.namespace, origin)));
        for some in Vec::from_iter(own_accounts(origin)).chunks(100) {
            // An account that is missing counts as empty.
            _ = worker
                .patient_session(origin)
                .put(some.iter().map(|&account| self.account(account, 0)).collect())
                .await;
        }
        let start = worker.clock.at(worker.schedule.phases[0].seconds);
        tokio::time::sleep_until(start.into()).await;
        while let Some(due) = worker.due_now() {
            let width = self.widths.get(due.phase - 1).copied();
            let accounts = match width {
                Some(width) => own.by_ref().take(width.into()).collect(),
                None => {
                    let last = random.i64(SHARED_ACCOUNTS.start + 1..SHARED_ACCOUNTS.end);
                    vec![last, random.i64(SHARED_ACCOUNTS.start..last)]
                }
            };
            let mut session = worker.session(origin, 0, due);
            let is_done =
                session.transact(async |session| self.transfer(session, &accounts).await).await.is_ok();
            let time = |measure, took| {
                worker.record.borrow_mut().time(due, measure, origin, is_done.then_some(took))
            };
            worker.note_setbacks(due, origin, &session);
            time(Measure::Write, due.at.elapsed());
            time(Measure::Commit, session.commit_took);
            if let Some(width) = width {
                let floor = 2 * worker.client.geography.floor(origin, origin, None);
                time(Measure::CommitHomeAloneExcess, session.commit_took.saturating_sub(floor));
                tokio::time::sleep((REST_PER_GROUP * width.into()).mul_f64(0.5 + random.f64())).await;
            } else {
                self.write_the_busiest(Due { at: Instant::now(), ..due }, origin).await;
            }
        }
    }

    /// The first account pays one to each of the others.
    async fn transfer(&self, session: &mut Session<'_>, accounts: &[i64]) -> Result<(), Status> {
        let (transaction, keys) =
            (session.begin().await?, Vec::from_iter(accounts.iter().map(|&it| self.key(it))));
        let found = session.lookup(keys, Reading::Within(transaction.clone())).await?;
        let balances =
            rustc_hash::FxHashMap::from_iter(found.rows().map(|row| (row.root, row.integer("balance"))));
        let after = |&account: &i64| {
            let paid = if account == accounts[0] { accounts.len() as i64 } else { 0 };
            self.account(account, balances.get(&account).unwrap_or(&0) + 1 - paid)
        };
        session.commit(transaction, accounts.iter().map(after).collect()).await.map(drop)
    }

    /// An ordinary write, which has to get in between the locks.
    async fn write_the_busiest(&self, due: Due, origin: Region) {
        let visits = crate::client::request::child(self.key(SHARED_ACCOUNTS.start), "Visits", 1);
        let done = self.worker.session(origin, 0, due).put(vec![increment(visits, &["count"])]).await;
        self.worker.record.borrow_mut().time(
            due,
            Measure::HotWrite,
            origin,
            done.ok().map(|_| due.at.elapsed()),
        );
    }
}
