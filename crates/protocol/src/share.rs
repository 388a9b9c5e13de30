//! What repair gets however full the links and the cores are.
//!
//! Repair takes what is spare (`fetch_window.rs`). But a replica that is behind makes every call dearer, so in an overload nothing
//! would ever be spare again. The share is measured against the live votes, which grow with whatever the links and the cores carry.
//! Script: catch_up/a_backlog_has_a_share_of_full_links

/// Repair earns one byte for so many that the host votes on.
const VOTED_PER_BYTE: usize = 2;
/// A host that recovers has few votes to measure by. It earns a megabyte a second while its peers' cores are short, which
/// takes more traffic than that.
const BYTES_PER_MICRO: u64 = 1;
/// No more is saved up, so the share comes in no burst.
const MOST: i64 = 64 << 10;

/// The bytes that may be asked for even though nothing is spare. A large reply leaves a debt.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Share(i64);

impl Share {
    pub fn earn_by_vote(&mut self, bytes: usize) {
        self.earn((bytes / VOTED_PER_BYTE) as u64);
    }

    pub fn earn_without_votes(&mut self, micros: u64) {
        self.earn(micros * BYTES_PER_MICRO);
    }

    fn earn(&mut self, bytes: u64) {
        self.0 = self.0.saturating_add_unsigned(bytes).min(MOST);
    }

    pub fn left(self) -> usize {
        self.0.max(0) as usize
    }

    /// What was spare counts too, since the share is a minimum. But only what the share itself has allowed can leave a debt.
    pub fn spend(&mut self, bytes: usize, is_by_share: bool) {
        self.0 -= if is_by_share { bytes } else { bytes.min(self.left()) } as i64;
    }
}
