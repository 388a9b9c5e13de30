//! What a gateway counts, beside the times and failures of calls, which it measures as a node does.

use std::sync::LazyLock;

use prometheus::{IntCounter, IntCounterVec, register_int_counter_vec};

static COPIES: LazyLock<IntCounterVec> = LazyLock::new(|| {
    let help = "Copies of calls that were sent to each node.";
    register_int_counter_vec!("quorate_gateway_sent_total", help, &["node"]).expect("the name is used once")
});

static FURTHER_COPIES: LazyLock<IntCounterVec> = LazyLock::new(|| {
    let help = "Copies of calls after the first, by their cause: failover, hedge or refusal.";
    register_int_counter_vec!("quorate_gateway_resent_total", help, &["cause"])
        .expect("the name is used once")
});

/// The count of the copies that are sent to a node.
pub fn sent_to(node: &str) -> IntCounter {
    COPIES.with_label_values(&[node])
}

pub fn count_further_copy(cause: &str) {
    FURTHER_COPIES.with_label_values(&[cause]).inc();
}

/// All metrics in Prometheus's format, with whether each of these nodes is healthy.
pub fn scrape(nodes: impl Iterator<Item = (String, bool)>) -> prometheus::Result<String> {
    let help = "Whether a node that the gateway watches is fit for calls.";
    let healthy =
        prometheus::IntGaugeVec::new(prometheus::opts!("quorate_gateway_node_healthy", help), &["node"])?;
    nodes.for_each(|(node, is_healthy)| healthy.with_label_values(&[node]).set(is_healthy.into()));
    let registry = prometheus::Registry::new();
    registry.register(Box::new(healthy))?;
    let help = "Background tasks that have been failing for 10 s. The log names them.";
    let failing = prometheus::IntGauge::new("quorate_failing_background_tasks", help)?;
    failing.set(quorate_turn::chores::lasting_failures().len() as i64);
    registry.register(Box::new(failing))?;
    quorate_port::metrics::flush();
    prometheus::TextEncoder::new().encode_to_string(&[prometheus::gather(), registry.gather()].concat())
}
