//! Keeps time beside the workers: injects the schedule's faults, and reads the meters each second.

use anyhow::Result;
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use quorate_lab::Cluster;
use serde::{Deserialize, Serialize};

use super::{Clock, Record, Schedule};
use crate::meter::Sample;

/// What came of a schedule.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Outcome {
    pub schedule: Schedule,
    pub record: Record,
    /// Taken at each whole second, from the start to the end, if the cluster is a demo.
    pub samples: Vec<Sample>,
}

/// Drawn only on a terminal.
pub fn progress_bar(message: &'static str, length: u64) -> ProgressBar {
    let style = ProgressStyle::with_template("{msg:32} {wide_bar} {percent:>3}%  {eta} left");
    let bar = ProgressBar::new(length).with_style(style.expect("the template is valid"));
    bar.with_message(message).with_finish(ProgressFinish::AndClear)
}

pub async fn conduct(
    cluster: Option<&Cluster>,
    schedule: &Schedule,
    clock: Clock,
    workers: impl Future<Output = Result<Record>>,
) -> Result<Outcome> {
    let bar = progress_bar("waiting for the start", schedule.seconds().into());
    let (record, samples) = tokio::try_join!(workers, keep_time(cluster, schedule, clock, &bar))?;
    Ok(Outcome { schedule: schedule.clone(), record, samples })
}

async fn keep_time(
    cluster: Option<&Cluster>,
    schedule: &Schedule,
    clock: Clock,
    bar: &ProgressBar,
) -> Result<Vec<Sample>> {
    let mut samples = Vec::new();
    for (_, first, phase) in schedule.spans() {
        for second in 0..phase.seconds {
            tokio::time::sleep_until(clock.at(first + second).into()).await;
            if let Some(cluster) = cluster {
                for (_, fault) in phase.faults.iter().filter(|(at, _)| *at == second) {
                    cluster.inject(fault.clone()).await?;
                }
                samples.push(Sample::take(cluster).await?);
            }
            bar.set_message(phase.name.clone());
            bar.set_position((first + second).into());
        }
    }
    tokio::time::sleep_until(clock.at(schedule.seconds()).into()).await;
    if let Some(cluster) = cluster {
        samples.push(Sample::take(cluster).await?);
    }
    bar.set_message("auditing");
    Ok(samples)
}
