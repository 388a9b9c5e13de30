//! How the limits on what ordinary calls may hold follow the node's memory. `journal/storage/limits-follow-the-memory.md` has the reasons.

/// The usual limits and the caches fit in this much.
const AMPLE_MIB: usize = 8192;
/// With less, even the limits shrink that only unusual loads fill.
const SMALL_MIB: usize = 2048;
/// With less, one project could no longer hold the largest request and its reply.
const LEAST_MIB: usize = 512;

/// A node's memory.
#[derive(Clone, Copy, Debug)]
pub struct Memory {
    /// All that the node may use.
    pub mib: usize,
}

impl Memory {
    /// Enough for the usual limits.
    pub const AMPLE: Memory = Memory { mib: AMPLE_MIB };

    /// This node's part of a limit that holds with ample memory.
    pub fn part_of(self, usual: usize) -> usize {
        usual * self.mib.clamp(LEAST_MIB, AMPLE_MIB) / AMPLE_MIB
    }

    /// Whether [`Memory::cut_if_small`] cuts anything.
    pub fn is_small(self) -> bool {
        self.mib < SMALL_MIB
    }

    /// This node's part of a limit that ordinary overload does not fill. Large calls need it whole, so only a small node cuts it.
    pub fn cut_if_small(self, usual: usize) -> usize {
        usual * self.mib.clamp(LEAST_MIB, SMALL_MIB) / SMALL_MIB
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn limits_follow_the_memory_down_to_a_floor_and_never_up() {
        let parts = [64, 680, 4096, 8192, 1 << 20].map(|mib| Memory { mib }.part_of(1024));
        assert_eq!(parts, [64, 85, 512, 1024, 1024]);
    }
}
