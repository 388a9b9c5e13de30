//! Checks what replicas say of their own lag, on which snapshot reads without a floor rely.

use std::time::Duration;

use quorate_protocol::rules::Rule;

use super::World;

/// So many rounds of housekeeping are remembered.
const ROUNDS: usize = 8;

impl World {
    /// A replica that lags by at most the time since some round must have every write that any replica had applied by then.
    pub(super) fn check_lags(&mut self) {
        // A rule that is switched off must be caught by the harm that it does to clients.
        if Rule::ALL.iter().any(|rule| rule.is_off()) {
            return;
        }
        for (then, ends) in &self.earlier_ends {
            // Clocks differ in their speed.
            let lag = Duration::from_micros(self.now() - then) * 9 / 10;
            for &(group, end) in ends.iter().filter(|(it, _)| !self.oracle.logs[it].was_cut) {
                let knows_the_time = self.awake().iter().filter(|&node| !self.has_lost_time_unawares(node));
                for node in knows_the_time.filter(|&node| self.disk(node).applied(group) < end) {
                    assert!(
                        !self.lags_at_most(node, group, lag),
                        "lag: {node} lacks {end:?}, which is older than {lag:?}"
                    );
                }
            }
        }
        let ends =
            self.oracle.logs.iter().filter_map(|(&group, log)| Some((group, log.rows.0.last()?.0))).collect();
        self.earlier_ends.push_front((self.now(), ends));
        self.earlier_ends.truncate(ROUNDS);
    }
}
