//! The node's boot clock, and the time that it has lost while its machine was paused.
//!
//! A hypervisor may stop every clock of a machine. Once a peer's clock shows that, [`uptime`] is set forward by the
//! time that was lost. To the rest of the node, the machine then seems to have been suspended: deadlines and the
//! confirmation of tokens run out, and clients' connections are closed.

use std::collections::{BTreeMap, VecDeque};
use std::fs;
use std::sync::LazyLock;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::time::{Duration, UNIX_EPOCH};

use nix::time::{ClockId, clock_gettime};
use parking_lot::Mutex;
use quorate_protocol::{ClockName, Instant, LostTime, NodeId, ReadStamp, Yardstick};
use serde::{Deserialize, Serialize};

/// Two accounts of one pause may differ by this much, since each is short by a round trip.
const LEAST_CORRECTION: Duration = Duration::from_millis(100);
/// A reading with a flipped bit must not make the clock overflow.
const MOST_CORRECTION: Duration = Duration::from_secs(24 * 60 * 60);
const CORRECTIONS_KEPT: usize = 4096;

/// How far [`uptime`] is ahead of [`boot_clock`], in microseconds.
static AHEAD: AtomicU64 = AtomicU64::new(0);
/// What [`uptime`] was last set forward to.
static SET_TO: AtomicU64 = AtomicU64::new(0);
static CORRECTIONS: Mutex<Corrections> = Mutex::new(Corrections(VecDeque::new()));
/// For the peers that are called. Each partition's host has its own for its links.
static YARDSTICKS: Mutex<BTreeMap<NodeId, Yardstick>> = Mutex::new(BTreeMap::new());
/// Whether a peer with another clock than this node's has been heard.
static HAS_HEARD_ANOTHER: AtomicBool = AtomicBool::new(false);
/// A bit for each region in which a peer with this node's clock has been heard.
static SHARED_WITH: AtomicU64 = AtomicU64::new(0);

/// The clock that leases depend on. Unlike [`std::time::Instant`], it goes on while the machine is suspended. It is
/// never set forward, which would cut short the wait for another node's lease.
pub fn boot_clock() -> Instant {
    // This goes through the C library, as the other clocks do, so a test can preload one that stops them all.
    let time = clock_gettime(ClockId::CLOCK_BOOTTIME).expect("Linux has a boot clock");
    Instant(Duration::from(time).as_micros() as u64)
}

/// The clock that the deadlines of writes depend on: the [`boot_clock`], plus the time that it is known to have lost.
pub fn uptime() -> Instant {
    Instant(boot_clock().0 + AHEAD.load(SeqCst))
}

/// The machine's time of day, which may be wrong and may jump.
pub fn micros_since_1970() -> u64 {
    UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64
}

/// A deadline by [`uptime`], as one by the [`boot_clock`].
pub fn deadline_by_boot_clock(deadline: Instant) -> Instant {
    Instant(deadline.0.saturating_sub(AHEAD.load(SeqCst)))
}

/// The same for a stamp with a reading of [`uptime`]. One from before that was last set forward is of no use.
pub fn stamp_by_boot_clock(stamp: ReadStamp) -> ReadStamp {
    let reading = deadline_by_boot_clock(stamp.reading);
    if stamp.reading.0 < SET_TO.load(SeqCst) { ReadStamp::BARRIER } else { ReadStamp { reading, ..stamp } }
}

/// The name of the [`boot_clock`]. It outlasts a restart of the node, so its peers can go on comparing readings.
pub fn clock_name() -> ClockName {
    static NAME: LazyLock<u32> = LazyLock::new(|| match fs::read("/proc/sys/kernel/random/boot_id") {
        Ok(boot) => {
            let offsets = fs::read("/proc/self/timens_offsets").unwrap_or_default();
            xxhash_rust::xxh3::xxh3_64(&[boot, offsets].concat()) as u32
        }
        Err(_) => rand::random(),
    });
    ClockName(*NAME)
}

/// Whether a stamp by the clock of this name can show that the clock of this node, `me`, has stood still while its peers went on.
/// One by the node's own machine cannot. It does all the same if the whole cluster is on that machine, and so is paused with it.
pub fn is_witness(name: ClockName, me: NodeId) -> bool {
    let spans_regions = SHARED_WITH.load(SeqCst) & !(1 << me.region.index()) != 0;
    name != clock_name() || (spans_regions && !HAS_HEARD_ANOTHER.load(SeqCst))
}

/// Sets [`uptime`] forward, as far as that has not been done. Every partition and connection reports the same pause.
pub fn make_up_for(lost: LostTime) {
    let mut corrections = CORRECTIONS.lock();
    if let Some(span) = corrections.add(lost, boot_clock()) {
        SET_TO.store((uptime() + span).0, SeqCst);
        AHEAD.fetch_add(span.as_micros() as u64, SeqCst);
        tracing::warn!(
            ?span,
            "this machine's clock has stood still, so leases and waiting writes are dropped"
        );
    }
}

/// When [`uptime`] has been set forward, by the [`boot_clock`], and how far.
struct Corrections(VecDeque<(Instant, Duration)>);

impl Corrections {
    /// Returns the correction that is still due, if any is, and takes it for made.
    fn add(&mut self, lost: LostTime, now: Instant) -> Option<Duration> {
        let made = self.0.iter().filter(|&&(at, _)| at >= lost.since).map(|&(_, span)| span).sum();
        let due = lost.span.min(MOST_CORRECTION).checked_sub(made).filter(|&due| due >= LEAST_CORRECTION)?;
        self.0.push_front((now, due));
        self.0.truncate(CORRECTIONS_KEPT);
        Some(due)
    }
}

/// A reading of both of a node's clocks.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Clocks {
    pub name: ClockName,
    boot: Instant,
    ahead: u64,
}

impl Clocks {
    pub fn read() -> Clocks {
        Clocks { name: clock_name(), boot: boot_clock(), ahead: AHEAD.load(SeqCst) }
    }

    pub fn uptime(self) -> Instant {
        Instant(self.boot.0.saturating_add(self.ahead))
    }

    /// Makes up for any time that this reading of a peer's shows to be lost here. `asked` is a reading of this node's
    /// clocks from before it was taken, if one is known.
    pub fn compare(self, peer: NodeId, asked: Option<Clocks>) {
        match self.name == clock_name() {
            true => _ = SHARED_WITH.fetch_or(1 << peer.region.index(), SeqCst),
            false => HAS_HEARD_ANOTHER.store(true, SeqCst),
        }
        let mut yardsticks = YARDSTICKS.lock();
        let (yardstick, now) = (yardsticks.entry(peer).or_default(), boot_clock());
        yardstick.follow(self.name);
        if let Some((lost, news)) = yardstick.check(self.boot, now, now) {
            yardstick.allow_for(news);
            make_up_for(lost);
        }
        asked.into_iter().for_each(|asked| yardstick.mark(self.boot, asked.boot));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_pause_is_made_up_for_once_however_many_report_it() {
        let mut corrections = Corrections(VecDeque::new());
        let mut report = |since, millis, now| {
            let lost = LostTime { since: Instant(since), span: Duration::from_millis(millis) };
            corrections.add(lost, Instant(now)).map(|due| due.as_millis())
        };
        assert_eq!(
            [report(1, 300, 5), report(2, 12_000, 6), report(3, 12_050, 7)],
            [Some(300), Some(11_700), None]
        );
        assert_eq!([report(8, 4000, 9), report(1, 16_000, 10)], [Some(4000), None]);
    }
}
