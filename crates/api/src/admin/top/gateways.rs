//! The figures that gateways have sent to this node. Any client can pose as a gateway, so they are bounded and cleaned.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use quorate_call::Order;
use quorate_call::wire::Traced;
use quorate_port::observed::Observed;
use quorate_trace::ledger::{PERIOD, Vitals};
use quorate_trace::{Tag, Wait, shown};

const MAX_GATEWAYS: usize = 256;
const KEPT_FOR: Duration = Duration::from_secs(10);

static REPORTS: Mutex<BTreeMap<String, (Instant, Vitals)>> = Mutex::new(BTreeMap::new());

/// A gateway's name, the age of its figures, and those.
pub type Report = (String, Duration, Vitals);

/// Begins to follow a gateway's step, under its call's own tag, and keeps the report that has come with it.
pub fn observe_step(order: &Order, traced: Option<Traced>) -> Observed {
    let mut traced = traced.unwrap_or_else(|| Traced { tag: Tag::new(None), report: None });
    take_report(&mut traced);
    let observed = Observed::begin(Some(order.method), traced.tag, Wait::Other, Duration::ZERO);
    observed.trace().note_request(&order.request);
    observed
}

/// Keeps the report that has come with a call, whose token must be good. Most come with warm reads, which nothing else follows.
pub fn take_report(traced: &mut Traced) {
    traced.report.take().into_iter().for_each(|report| note_report(&report.0, report.1));
}

fn note_report(name: &str, vitals: Vitals) {
    let (name, vitals, mut reports) = (shown(name), cleaned(vitals), REPORTS.lock());
    reports.insert(name, (Instant::now(), vitals));
    if reports.len() > MAX_GATEWAYS {
        let oldest = reports.iter().min_by_key(|(_, (at, _))| *at).map(|(name, _)| name.clone());
        oldest.map(|name| reports.remove(&name));
    }
}

fn cleaned(mut vitals: Vitals) -> Vitals {
    for share in [&mut vitals.busy, &mut vitals.late] {
        *share = if share.is_nan() { 0.0 } else { share.clamp(0.0, 1.0) };
    }
    for call in vitals.slowest.iter_mut().flatten() {
        let texts = [&mut call.what, &mut call.project, &mut call.root, &mut call.outcome];
        texts.into_iter().chain(&mut call.node).for_each(|text| *text = shown(text));
    }
    let span = vitals.span.clamp(Duration::from_millis(1), 2 * PERIOD);
    Vitals { span, syncs: Default::default(), cold_reads: Default::default(), ..vitals }
}

/// The recent reports of the `most` gateways that are worst off.
pub fn worst(most: usize) -> Vec<Report> {
    let all = REPORTS.lock();
    let recent = all.iter().filter(|(_, (at, _))| at.elapsed() < KEPT_FOR);
    let mut recent =
        Vec::from_iter(recent.map(|(name, (at, vitals))| (name.clone(), at.elapsed(), vitals.clone())));
    recent.sort_by(|a, b| super::trouble(&b.2).total_cmp(&super::trouble(&a.2)));
    recent.truncate(most);
    recent
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn made_up_reports_take_bounded_memory_and_show_no_nonsense() {
        for number in 0..10 * MAX_GATEWAYS {
            note_report(
                &format!("{number}\n{}", "x".repeat(999)),
                Vitals { late: f64::NAN, busy: 9e99, ..Vitals::default() },
            );
        }
        assert_eq!(REPORTS.lock().len(), MAX_GATEWAYS);
        for (name, (_, vitals)) in REPORTS.lock().iter() {
            assert!(name.len() < 300 && !name.contains('\n') && !vitals.span.is_zero());
            assert_eq!([vitals.late, vitals.busy], [0.0, 1.0]);
        }
    }
}
