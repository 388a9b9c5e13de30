//! Salvages that really lose writes, after which the lost disks turn up again.
//!
//! Each seed writes a script. The checks demand that every entry which the disks that are left hold without a gap is
//! kept, that no write is kept without the acknowledged ones before it, and that no later write is lost.

use fastrand::Rng;
use quorate_protocol::rules::{self, Rule};
use quorate_sim::script::Script;

const SEEDS: u64 = 300;

struct Writer {
    random: Rng,
    script: String,
    last_value: u32,
}

impl Writer {
    fn line(&mut self, line: String) {
        self.script += &(line + "\n");
    }

    fn writes(&mut self, node: char) {
        for _ in 0..self.random.u8(1..5) {
            let group = self.random.u8(..2);
            self.last_value += 1;
            self.line(format!("group {group}\nwrite {node} x={}", self.last_value));
        }
    }

    /// Three or four nodes acknowledge writes, of which the others miss some or all, and then lose their disks.
    fn lose_and_salvage(&mut self) {
        let mut nodes = ['a', 'b', 'c', 'd', 'e'];
        self.random.shuffle(&mut nodes);
        let (lost, kept) = nodes.split_at(self.random.usize(3..5));
        let (all_lost, all_kept) = (String::from_iter(lost), String::from_iter(kept));
        self.writes(lost[0]);
        self.line(format!("run 1000\ncut {all_lost} {all_kept}\nreset {all_lost} {all_kept}"));
        for _ in 0..self.random.u8(..9) * u8::from(kept.len() == 1) {
            let node = lost[self.random.usize(..lost.len())];
            self.line(format!("power_off {node}\nstart {node}\nrun 3000"));
        }
        self.writes(lost[0]);
        if self.random.bool() {
            // They vote again at once, and cannot fetch what they have missed.
            self.line(format!("reset {all_lost} {all_kept}\njoin all all\nclog all all\nrun 500"));
            self.writes(lost[0]);
        }
        let pause = self.random.u16(..200);
        self.line(format!("run {pause}\nbackup {all_lost}\ndestroy {all_lost}\nreset all all\njoin all all"));
        self.line(format!("start {all_lost}\nrun 3000\ngive_up\nrun 8000"));
        self.writes(kept[0]);
        for &node in &lost[..self.random.usize(1..=lost.len())] {
            self.line(format!("power_off {node}\nrestore {node}\nstart {node}\nrun 5000"));
            self.writes(kept[0]);
            self.line(format!("wipe {node}\nstart {node}\nrun 5000"));
        }
        for node in nodes {
            self.line(format!("group 0\nread {node} x\ngroup 1\nread {node} x"));
        }
    }
}

/// The promise that this seed sees broken, if it does.
fn failure(seed: u64) -> Option<String> {
    let mut writer = Writer { random: Rng::with_seed(seed), script: String::new(), last_value: 0 };
    writer.line("cluster readers=none catch_up_window=0".into());
    (0..1 + seed % 2).for_each(|_| writer.lose_and_salvage());
    let is_refused = |played: &String| played.contains("unavailable") || played.contains("elsewhere");
    let failure = match Script::play(&(writer.script + "---\n")) {
        Ok(played) => Some(played).filter(is_refused).map(|played| format!("progress: {played}")),
        Err(failure) => Some(failure),
    };
    failure.map(|failure| format!("{failure} (seed {seed})"))
}

#[test]
fn a_salvage_keeps_a_prefix_and_lost_disks_stay_out() {
    (0..SEEDS).for_each(|seed| assert_eq!(failure(seed), None));
}

#[test]
fn the_checks_notice_a_write_that_follows_a_gap() {
    rules::switch_off(Some(Rule::SameLogBefore));
    assert!((0..SEEDS).filter_map(failure).any(|failure| failure.starts_with("gap")));
}

#[test]
fn the_checks_notice_a_lost_disk_that_is_let_in() {
    rules::switch_off(Some(Rule::ObsoleteDiskStaysOut));
    let is_unsafe =
        |failure: String| ["snapshot", "agreement", "durability"].iter().any(|it| failure.starts_with(it));
    assert!((0..SEEDS).filter_map(failure).any(is_unsafe));
}

/// A rebooted node draws an incarnation that nobody hears of, and its replica is rebuilt on another node under a lower one. It returns and
/// displaces that node, just as two other disks have been lost. Every write is still on a node that runs.
#[test]
#[should_panic(expected = "known issue 815:")]
fn known_issue_815_two_lost_disks_need_no_salvage_when_a_late_incarnation_displaces_a_rebuilt_replica() {
    let script = "cluster readers=none; write a x=1; power_off a; start a; stall a; run 600; disk_delay a 0; until a fences; \
         isolate a; reset a b; run 100; start a2; rebuild a a2; run 4000; write a2 x=2; destroy bc; time_out; join all all; \
         run 300; start bc; run 30000; status bc; read d x; ---\n";
    let played = Script::play(&script.replace("; ", "\n")).unwrap();
    assert!(played.contains("a2 writes x=2: slot 2"), "{played}");
    assert!(
        !played.contains("quorate cluster salvage"),
        "known issue 815: the shard waits for a salvage\n{played}"
    );
    assert!(played.contains("d reads x=2"), "{played}");
}
