//! How many batches a command keeps under way.

use std::time::Duration;

/// A commit takes a round trip between regions, so many must be under way.
const MOST: usize = 16;
/// A batch that takes this much longer than the quickest has waited for the others.
const MOST_DELAY: Duration = Duration::from_secs(1);

/// Batches that share a narrow link would all run out of time, after using it. So more are sent only while that delays none.
pub struct Window {
    size: usize,
    quickest: Duration,
}

impl Default for Window {
    fn default() -> Window {
        Window { size: 1, quickest: Duration::MAX }
    }
}

impl Window {
    pub fn size(&self) -> usize {
        self.size
    }

    /// Notes how long a batch has taken.
    pub fn note(&mut self, took: Duration) {
        self.quickest = self.quickest.min(took);
        let size = if took > self.quickest + MOST_DELAY { self.size - 1 } else { self.size + 1 };
        self.size = size.clamp(1, MOST);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn widest(took: impl Fn(usize) -> u64) -> Option<usize> {
        let mut window = Window::default();
        let step = |_| {
            window.note(Duration::from_millis(took(window.size())));
            window.size()
        };
        (0..100).map(step).max()
    }

    /// Bug 4761.
    #[test]
    fn a_narrow_link_gets_few_batches_and_a_long_one_all() {
        assert_eq!(widest(|batches| 800 * batches as u64), Some(3));
        assert_eq!(widest(|_| 2500), Some(MOST));
    }
}
