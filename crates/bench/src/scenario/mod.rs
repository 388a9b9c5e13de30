//! The benchmarks. Each writes a schedule, runs a workload to it, and draws its conclusions.

mod aged;
mod attacks;
mod beyond_memory;
mod comeback;
mod copy;
mod deliveries;
mod faults;
mod fill;
mod fleet;
mod hostile;
mod hot;
mod invite;
mod large;
mod links;
mod mail;
mod neighbour;
mod parts;
mod reads;
mod refusals;
mod rejoin;
mod sick;
mod span;
mod strain;
mod travel;
mod watch;

use anyhow::Result;

use crate::Report;
use crate::load::{Clock, Outcome, Schedule, conduct};
use crate::mail::{Mail, Mailer};
use crate::site::Site;

/// One of the benchmarks, with its options.
#[allow(missing_docs, reason = "clap takes each one's description from the comment on its options")]
#[derive(Debug, clap::Subcommand)]
pub enum Benchmark {
    Mail(mail::Options),
    Reads(reads::Options),
    Dark(faults::Dark),
    Slow(faults::Slow),
    Sick(sick::Options),
    Comeback(comeback::Options),
    Strain(strain::Options),
    Hot(hot::Options),
    Span(span::Options),
    Invite(invite::Options),
    Large(large::Options),
    Links(links::Options),
    Rejoin(rejoin::Options),
    Outage(copy::Outage),
    Refill(copy::Refill),
    Fill(fill::Options),
    Aged(aged::Options),
    Travel(travel::Options),
    Watch(watch::Options),
    Grow(fleet::Grow),
    Kill(fleet::Kill),
    Idle(fleet::Idle),
    Hostile(hostile::Options),
    Neighbour(neighbour::Options),
    Merge(parts::Options),
}

impl Benchmark {
    /// Runs the benchmark to its end.
    pub async fn run(&self) -> Result<Report> {
        match self {
            Benchmark::Mail(options) => options.run().await,
            Benchmark::Reads(options) => options.run().await,
            Benchmark::Dark(options) => options.run().await,
            Benchmark::Slow(options) => options.run().await,
            Benchmark::Sick(options) => options.run().await,
            Benchmark::Comeback(options) => options.run().await,
            Benchmark::Strain(options) => options.run().await,
            Benchmark::Hot(options) => options.run().await,
            Benchmark::Span(options) => options.run().await,
            Benchmark::Invite(options) => options.run().await,
            Benchmark::Large(options) => options.run().await,
            Benchmark::Links(options) => options.run().await,
            Benchmark::Rejoin(options) => options.run().await,
            Benchmark::Outage(options) => options.run().await,
            Benchmark::Refill(options) => options.run().await,
            Benchmark::Fill(options) => options.run().await,
            Benchmark::Aged(options) => options.run().await,
            Benchmark::Travel(options) => options.run().await,
            Benchmark::Watch(options) => options.run().await,
            Benchmark::Grow(options) => options.run().await,
            Benchmark::Kill(options) => options.run().await,
            Benchmark::Idle(options) => options.run().await,
            Benchmark::Hostile(options) => options.run().await,
            Benchmark::Neighbour(options) => options.run().await,
            Benchmark::Merge(options) => options.run(),
        }
    }
}

async fn offer_mail(site: &Site, mail: &mut Mail, schedule: &Schedule, clock: Clock) -> Result<Outcome> {
    conduct(site.cluster.as_ref(), schedule, clock, mail.run(schedule, clock, Mailer::offer)).await
}
