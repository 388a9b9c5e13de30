//! `quorate bench hostile`: `mail`, while one node's client port is attacked in four ways.

use std::time::Duration;

use anyhow::{Context, Result};
use quorate_lab::Region;
use tokio::io::{AsyncWriteExt, Interest};
use tokio::net::TcpStream;
use tokio::task::JoinSet;
use tokio::time::{sleep, sleep_until};

use super::offer_mail;
use crate::Report;
use crate::load::{Clock, Measure, Schedule};
use crate::mail::{Mail, MailOptions};
use crate::options::{SiteOptions, seconds};
use crate::site::Site;

const TARGET: Region = Region::UsEast;
const REST: u32 = 3;
/// Between two connections, and before one that was closed is opened again.
const PACE: Duration = Duration::from_micros(500);
const AGAIN_AFTER: Duration = Duration::from_secs(2);
const HTTP2_PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";

/// Run `mail` while slow, oversized and garbage connections attack the first node of us-east
#[derive(Debug, clap::Args)]
pub struct Options {
    /// How long each attack lasts
    #[arg(long, default_value_t = 10, value_parser = seconds())]
    seconds: u32,
    #[command(flatten)]
    mail: MailOptions,
    #[command(flatten)]
    site: SiteOptions,
}

/// So many connections each send this, and then neither read nor hang up.
struct Attack {
    name: &'static str,
    connections: u32,
    bytes: Vec<u8>,
}

fn attacks() -> [Attack; 4] {
    let attack = |name, connections, bytes| Attack { name, connections, bytes };
    let post = "POST /v1/projects/bench:commit HTTP/1.1\r\nContent-Type: application/x-protobuf\r\n\
                Content-Length: 10000000\r\n\r\n";
    [
        attack("garbage", 4000, std::iter::repeat_with(|| fastrand::u8(..)).take(4096).collect()),
        attack("half-open connections", 12_000, HTTP2_PREFACE[..9].into()),
        attack("bodies that never end", 400, [post.as_bytes(), &vec![0; 9 << 20]].concat()),
        attack("calls whose answers are never read", 40, lookups(200_000)),
    ]
}

/// An HTTP/2 connection's worth of well-formed lookups, of no project.
fn lookups(count: u32) -> Vec<u8> {
    const DATA_THAT_ENDS: [u8; 2] = [0, 1];
    const WHOLE_HEADERS: [u8; 2] = [1, 4];
    const SETTINGS: [u8; 2] = [4, 0];
    let frame = |kind: [u8; 2], stream: u32, payload: &[u8]| {
        [&(payload.len() as u32).to_be_bytes()[1..], &kind, &stream.to_be_bytes(), payload].concat()
    };
    // POST and http, then :path and content-type by their numbers in HPACK's static table.
    let headers = b"\x83\x86\x04\x25/google.datastore.v1.Datastore/Lookup\x0f\x10\x10application/grpc";
    let call = |stream| [frame(WHOLE_HEADERS, stream, headers), frame(DATA_THAT_ENDS, stream, &[0; 5])];
    let calls = (0..count).flat_map(|number| call(2 * number + 1));
    [HTTP2_PREFACE.into(), frame(SETTINGS, 0, &[])].into_iter().chain(calls).flatten().collect()
}

impl Attack {
    /// Goes on until the set is dropped.
    fn launch(self, endpoint: &str) -> JoinSet<()> {
        let bytes = bytes::Bytes::from(self.bytes);
        let attacker = |number: u32| {
            let (endpoint, bytes) = (endpoint.to_owned(), bytes.clone());
            async move {
                sleep(PACE * number).await;
                loop {
                    if let Ok(mut socket) = TcpStream::connect(&endpoint).await
                        && socket.write_all(&bytes).await.is_ok()
                    {
                        // Ends when the node hangs up. Meanwhile it takes none of the node's answers.
                        while socket
                            .ready(Interest::READABLE)
                            .await
                            .is_ok_and(|ready| !ready.is_read_closed())
                        {
                            sleep(AGAIN_AFTER).await;
                        }
                    }
                    sleep(AGAIN_AFTER).await;
                }
            }
        };
        (0..self.connections).map(attacker).collect()
    }
}

impl Options {
    pub async fn run(&self) -> Result<Report> {
        let site = Site::open(&self.site).await?;
        let target = site.demo()?.nodes().await?.into_iter().find(|node| node.region == TARGET);
        let endpoint = target.context("the demo has no node in us-east")?.endpoint;
        let mut mail = Mail::new(&self.mail, site.seed, site.crew.clone())?;
        mail.preload().await?;

        let (load, attacks) = (self.mail.load(), attacks());
        let mut phases = vec![load.interlude("warm-up", REST), load.then("no attack", self.seconds)];
        phases.extend(
            attacks
                .iter()
                .flat_map(|attack| [load.then(attack.name, self.seconds), load.interlude("rest", REST)]),
        );
        let (schedule, clock) = (Schedule { phases }, Clock::starting(None)?);
        let attackers = async {
            for (turn, attack) in (1..).zip(attacks) {
                let start = turn * (self.seconds + REST);
                sleep_until(clock.at(start).into()).await;
                let _attackers = attack.launch(&endpoint);
                sleep_until(clock.at(start + self.seconds).into()).await;
            }
        };
        let (outcome, ()) = tokio::join!(offer_mail(&site, &mut mail, &schedule, clock), attackers);
        let (outcome, mut report) = (outcome?, Report::new(site.seed));
        report.add(&outcome);
        report.brief = &[Measure::Write, Measure::ReadHomeAlone];
        for (number, first, phase) in schedule.spans().filter(|(.., phase)| !phase.interlude) {
            let reads = outcome.record.latencies(number, Measure::ReadHomeAlone, &[TARGET]);
            report.figures.add(format!("{}:_home_read_p99_ms", phase.name), reads.quantile_ms(0.99));
            let samples = &outcome.samples[first as usize..=(first + phase.seconds) as usize];
            let peak = samples.iter().map(|sample| sample.resident_bytes[TARGET.index()]).max();
            report.figures.add(format!("{}:_memory_mib", phase.name), (peak.unwrap_or(0) >> 20) as f64);
        }
        Ok(report)
    }
}
