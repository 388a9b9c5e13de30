//! What the freshness counter remembers of one partition, and what that proves about a disk.

use serde::{Deserialize, Serialize};

use crate::rules::Rule;
use crate::{Seq, Stamp};

/// How many earlier lives are remembered one by one.
const MAX_LIVES: usize = 16;

/// The stamps that have been durable since this place of the counter began.
///
/// A node that starts on an old or an empty disk begins a new life there. The trail keeps the end of the
/// earlier ones, so that no such start erases the proof that a disk is old.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Trail {
    last: Option<Stamp>,
    /// How far each earlier life is known to have gone, oldest first.
    earlier: Vec<Stamp>,
    /// A life that is not listed had ended before a disk with this many batches was seen.
    floor: Seq,
    /// The disk that this process has started on, until its first batch is durable.
    #[serde(skip)]
    found: Option<Stamp>,
}

impl Trail {
    /// The most bytes that a trail takes in a compact encoding.
    pub const MAX_BYTES: usize = 20 * (MAX_LIVES + 2);

    /// The last stamp that became durable.
    pub fn last(&self) -> Option<Stamp> {
        self.last
    }

    /// Notes the stamp of the disk that a process starts on. Its next life continues that one.
    pub fn start_on(&mut self, disk: Stamp) {
        self.found = Some(disk).filter(|disk| disk.life != 0);
    }

    /// Records a stamp that has become durable.
    pub fn raise(&mut self, stamp: Stamp) {
        if let Some(last) = self.last.replace(stamp).filter(|last| last.life != stamp.life) {
            self.remember(last);
        }
        if let Some(found) = self.found.take().filter(|found| found.life != stamp.life) {
            // The first batch of the new life has followed that disk's last.
            self.remember(Stamp { seq: Seq(found.seq.0 + 1), ..found });
            self.floor = self.floor.max(found.seq);
        }
    }

    /// The node may have gone on without this trail. It still proves disks old, but none fresh until it is raised again.
    pub fn break_off(&mut self) {
        self.last.take().into_iter().for_each(|last| self.remember(last));
    }

    /// Whether a disk with this stamp has all that the trail has seen.
    pub fn proves_fresh(&self, disk: Stamp) -> bool {
        self.last.is_some_and(|last| disk.has_reached(last))
    }

    fn remember(&mut self, stamp: Stamp) {
        match self.earlier.iter_mut().find(|known| known.life == stamp.life) {
            Some(known) => known.seq = known.seq.max(stamp.seq),
            None => self.earlier.push(stamp),
        }
        if self.earlier.len() > MAX_LIVES {
            self.floor = self.floor.max(self.earlier.remove(0).seq);
        }
    }

    /// Whether a disk with this stamp lacks writes that this node has synced. A disk that was only unmounted for a time
    /// does not, unless the node has served from another meanwhile. Nor is a store accused that has no life yet, because
    /// it is new or has been restored.
    /// Script: recovery/a_second_start_does_not_erase_the_proof
    pub fn proves_old(&self, disk: Stamp) -> bool {
        // A crash between a sync and its raise can hide the batch that has changed the life's name.
        if self.last.is_some_and(|last| disk.is_ahead_of(last)) {
            return false;
        }
        let earlier = self.earlier.iter().filter(|_| !Rule::ProofOutlastsAStart.is_off());
        let mut since = earlier.chain(&self.last).skip_while(|it| it.life != disk.life).peekable();
        let is_old = match since.peek() {
            None => disk.seq < self.floor && !Rule::ProofOutlastsAStart.is_off(),
            Some(_) => since.any(|it| match it.life == disk.life {
                true => disk.seq < it.seq,
                false => it.life & Stamp::HAS_SERVED != 0,
            }),
        };
        is_old && disk.life != 0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The stamp of a life in which the node has not served.
    fn stamp(life: u64, seq: u64) -> Stamp {
        Stamp { life: life << 1, seq: Seq(seq) }
    }

    /// A process starts on the disk, and takes it to the second stamp.
    fn run(trail: &mut Trail, disk: Stamp, end: Stamp) {
        trail.start_on(disk);
        trail.raise(Stamp { seq: Seq(disk.seq.0 + 1), ..end });
        trail.raise(end);
    }

    #[test]
    fn starts_on_old_and_empty_disks_erase_no_proof_and_do_not_accuse_the_real_disk() {
        let mut trail = Trail::default();
        run(&mut trail, stamp(0, 0), stamp(1, 100));
        run(&mut trail, stamp(1, 98), stamp(2, 120));
        run(&mut trail, stamp(0, 0), stamp(3, 200));
        assert!(trail.proves_old(stamp(1, 98)) && trail.proves_old(stamp(2, 119)));
        assert!(!trail.proves_old(stamp(1, 100)) && !trail.proves_old(stamp(0, 50)));
    }

    #[test]
    fn a_disk_from_before_the_last_reboot_is_old_once_a_later_one_has_been_seen() {
        let mut trail = Trail::default();
        run(&mut trail, stamp(0, 0), stamp(9, 500));
        assert!(!trail.proves_old(stamp(2, 100)), "the disk was not mounted in time");
        run(&mut trail, stamp(2, 100), stamp(3, 110));
        assert!(trail.proves_old(stamp(2, 100)) && trail.proves_old(stamp(1, 40)));
        assert!(!trail.proves_old(stamp(4, 130)), "the folder has served on another machine, and is back");
    }

    #[test]
    fn the_latest_disk_is_old_once_the_node_has_served_from_another() {
        let mut trail = Trail::default();
        run(&mut trail, stamp(0, 0), stamp(1, 100));
        run(&mut trail, stamp(0, 0), stamp(2, 10));
        let served = Stamp { life: stamp(2, 11).life | Stamp::HAS_SERVED, seq: Seq(11) };
        trail.raise(served);
        assert!(trail.proves_old(stamp(1, 100)) && !trail.proves_old(served));
    }

    /// The stamp of a life in which the node has served.
    fn served(life: u64, seq: u64) -> Stamp {
        Stamp { life: life << 1 | Stamp::HAS_SERVED, seq: Seq(seq) }
    }

    /// A node has started on a disk with 500 batches, and has since written ten to an empty one, in life 2.
    fn rebuilding() -> Trail {
        let mut trail = Trail::default();
        run(&mut trail, served(9, 500), stamp(1, 510));
        run(&mut trail, stamp(0, 0), stamp(2, 10));
        trail
    }

    fn is_fresh(trail: &Trail, stamp: Stamp) -> bool {
        crate::Saved { stamp, counter: trail.last(), ..Default::default() }.is_fresh()
    }

    /// Bug 951.
    #[test]
    fn a_crash_before_the_raise_that_ends_a_rebuild_leaves_the_disk_fresh() {
        let trail = rebuilding();
        assert!(!trail.proves_old(served(2, 11)) && is_fresh(&trail, served(2, 11)));
    }

    #[test]
    fn only_a_disk_that_has_gone_on_from_the_last_stamp_is_spared() {
        let is_old = |trail: &Trail, disk| trail.proves_old(disk) && !is_fresh(trail, disk);
        let mut trail = rebuilding();
        assert!([stamp(2, 9), served(2, 10), served(3, 11)].iter().all(|&disk| is_old(&trail, disk)));
        // The node has started on that disk, and has gone on.
        trail.start_on(served(2, 11));
        [11, 12].into_iter().for_each(|seq| trail.raise(served(2, seq)));
        assert!([stamp(2, 10), stamp(2, 13), served(2, 11)].iter().all(|&disk| is_old(&trail, disk)));
        // It has served from another disk instead.
        let mut trail = rebuilding();
        run(&mut trail, stamp(0, 0), served(3, 5));
        assert!(is_old(&trail, served(2, 11)));
        // The counter has not seen life 2 begin, and knows it only from an old copy that has been started on.
        let mut trail = Trail::default();
        run(&mut trail, served(9, 500), stamp(1, 510));
        run(&mut trail, stamp(2, 10), stamp(3, 15));
        assert!(is_old(&trail, served(2, 20)));
    }

    /// The rebuilt disk is not mounted for one start. At the next, the node crashes between its first sync and the raise.
    #[test]
    #[should_panic(expected = "known issue 951:")]
    fn known_issue_951_a_crash_in_the_first_batch_on_a_disk_that_has_returned_does_not_make_it_old() {
        let mut trail = rebuilding();
        trail.raise(served(2, 11));
        run(&mut trail, stamp(0, 0), stamp(3, 5));
        assert!(!trail.proves_old(served(2, 11)));
        assert!(!trail.proves_old(stamp(4, 12)), "known issue 951: the disk counts as lost");
    }

    #[test]
    fn the_proof_outlasts_any_number_of_starts() {
        let mut trail = Trail::default();
        run(&mut trail, stamp(0, 0), stamp(1, 100));
        (2..100).for_each(|life| run(&mut trail, stamp(0, 0), stamp(life, 5)));
        assert!(trail.proves_old(stamp(1, 99)) && !trail.proves_old(stamp(1, 100)));
    }
}
