//! Searches for a write that applies after a read has missed it (bugs 774 and 801). The scripts in `scripts/late` show the known ways.

use std::fmt::Write;

use fastrand::Rng;
use quorate_protocol::rules::{self, Rule};
use quorate_sim::script::Shaken;

/// A script in which leaders change without writing, and leave votes with a minority for a long time. Random runs seldom
/// do that, because their clients keep writing.
fn lone_votes(seed: u64) -> String {
    let mut random = Rng::with_seed(seed);
    let readers = ["", "readers=all", "readers=none"][random.usize(..3)];
    let mut script = format!("cluster {readers}\n");
    for round in 0..random.u32(1..4) {
        let mut nodes = ['a', 'b', 'c', 'd', 'e'];
        random.shuffle(&mut nodes);
        let [first, writer, p, q, r] = nodes;
        let stir = |script: &mut String, random: &mut Rng| {
            for _ in 0..random.u32(..4) {
                let [one, other] = [(); 2].map(|()| nodes[random.usize(..5)]);
                let commands = match random.u8(..10) {
                    0 => format!("crash {one}\nstart {one}"),
                    1 => format!("power_off {one}\nstart {one}"),
                    2 => format!("wipe {one}\nstart {one}"),
                    3 | 4 => format!("cut {one} {other}"),
                    5 => format!("join {one} {other}"),
                    6 => format!("isolate {one}"),
                    7 => format!("ask_for_update {one} z"),
                    8 => format!("trim all 0\nask {one} y"),
                    _ => "time_out".to_owned(),
                };
                writeln!(script, "{commands}\nrun {}", [10, 300, 3000][random.usize(..3)]).unwrap();
            }
        };
        let value = 10 * round;
        writeln!(script, "write {first} y={value}\nrun 500").unwrap();
        stir(&mut script, &mut random);
        let away = if random.bool() { format!("{first}{r}") } else { first.to_string() };
        writeln!(script, "isolate {away}\nrun 1000\ntime_out\nread_for_update {writer} z\nrun 300").unwrap();
        writeln!(script, "join {first}{p}{q} all\nrun {}", random.u32(..3000)).unwrap();
        let fault = match random.u8(..5) {
            0 => format!("cut {writer}{p} {first}{q}{r}"),
            1 => format!("stall {writer}"),
            2 => format!("clog {writer} all\ncut {writer} {r}"),
            _ => format!("isolate {writer}"),
        };
        writeln!(script, "{fault}").unwrap();
        for (key, value) in [('y', value + 1), ('x', value + 2)] {
            writeln!(script, "send {writer} {key}={value}\nrun {}", random.u32(..100)).unwrap();
        }
        writeln!(script, "run 5000\ntime_out\njoin {first}{q}{r} {first}{q}{r}").unwrap();
        if random.u8(..4) == 0 {
            writeln!(script, "isolate {p}\nwipe {writer}\nstart {writer}\njoin {writer} {first}{q}{r}")
                .unwrap();
        }
        stir(&mut script, &mut random);
        writeln!(script, "run 9000").unwrap();
        for _ in 0..random.u32(1..3) {
            stir(&mut script, &mut random);
            writeln!(script, "read {} x", nodes[random.usize(..5)]).unwrap();
        }
        writeln!(script, "disk_delay all 0\njoin all all\nrun 3000\nread {writer} x\nread {p} x").unwrap();
    }
    script + "---\n"
}

fn failures(script: fn(u64) -> String, seeds: u64) -> impl Iterator<Item = (u64, String)> {
    (0..seeds).filter_map(move |seed| Some((seed, Shaken::play(&script(seed), seed)?)))
}

#[test]
fn no_lone_vote_applies_after_a_read_has_missed_it() {
    assert_eq!(Vec::from_iter(failures(lone_votes, 1000).take(5)), []);
}

#[test]
fn that_search_finds_the_rules_that_it_is_about() {
    for rule in [Rule::FenceAbsentLeaders, Rule::PromisesAreAnnounced] {
        rules::switch_off(Some(rule));
        assert!(
            failures(lone_votes, 1000).any(|(_, failure)| failure.starts_with("missed write")),
            "without {rule:?}"
        );
    }
}

/// A script in which a reader hears only the old leader, while another takes over and votes alone. Reads that take the group
/// over arrive at any moment of the reader's return, and the old leader may be rebooted meanwhile.
fn early_reads(seed: u64) -> String {
    let mut random = Rng::with_seed(seed);
    let mut nodes = ['a', 'b', 'c', 'd', 'e'];
    random.shuffle(&mut nodes);
    let [old, reader, writer, p, q] = nodes;
    let mut script = format!(
        "cluster first_reads=0 ousted_groups=0\nwrite {old} x=1\nrun 200\ncut {old}{reader} {writer}{p}{q}\nrun 1000\n\
         read_for_update {writer} y\nrun 200\nisolate {writer}\nsend {writer} x=2\nrun {}\njoin {old}{reader} {p}{q}\n",
        random.u32(2000..4800)
    );
    for _ in 0..4 {
        let commands = match random.u8(..6) {
            0 => format!("power_off {old}\nstart {old}"),
            1 | 2 => format!("ask_for_update {reader} x"),
            _ => format!("ask {reader} x"),
        };
        writeln!(script, "{commands}\nrun {}", [10, 100, 1500][random.usize(..3)]).unwrap();
    }
    script + &format!("answers\njoin all all\nrun 3000\nwrite {writer} z=3\nread {reader} x\n---\n")
}

#[test]
fn a_read_that_settles_its_doubt_on_arrival_misses_no_write() {
    assert_eq!(Vec::from_iter(failures(early_reads, 500).take(5)), []);
    rules::switch_off(Some(Rule::EarlyEvidenceNeedsLease));
    assert!(failures(early_reads, 500).any(|(_, failure)| failure.starts_with("missed write")));
}

/// Replica e last saw a lead. It recovers once a leads again, and only its peers can tell it that b has led in between.
/// In some runs it applies a's old entry of slot 2 after they have, which must not count as a fence against b.
const LEADER_IN_BETWEEN: &str = "
cluster
write a x=1
run 500
isolate e
write a y=2
run 4000
isolate a
run 3000
read_for_update b z
run 200
join a bcd
run 4000
roles
isolate b
send b x=3
run 9000
read_for_update a z
run 2000
roles
power_off e
start e
join acde acde
run 9000
read e x
crash a
join all all
run 3000
write b z=4
read e x
log
---
";

/// Bug 792.
#[test]
fn an_old_entry_does_not_fence_a_leader_that_a_recovery_has_told_of() {
    for seed in 0..200 {
        assert_eq!(Shaken::play(LEADER_IN_BETWEEN, seed), None, "seed {seed}");
    }
}

/// A script in which a disk with a lone vote is replaced, the group is read, and that disk returns. Other leaders may come
/// before and after the one that has cast the vote.
fn returning_disk(seed: u64) -> String {
    let mut random = Rng::with_seed(seed);
    let readers = ["", "readers=all", "readers=none"][random.usize(..3)];
    let mut nodes = ['a', 'b', 'c', 'd', 'e'];
    random.shuffle(&mut nodes);
    let [writer, p, q, r, _] = nodes;
    let stir = |random: &mut Rng| {
        let node = nodes[random.usize(1..5)];
        match random.u8(..8) {
            0 => format!("power_off {node}\nstart {node}\nrun 3000"),
            1 => format!("crash {node}\nstart {node}\nrun 300"),
            2 | 3 => format!("read_for_update {node} z\nrun 300"),
            _ => "run 10".to_owned(),
        }
    };
    let before = match random.u8(..4) {
        0 => format!("read_for_update {writer} z"),
        1 => format!("write {writer} y=1"),
        _ => format!("write {p} y=1\nrun 200\nisolate {p}\nrun 1000\ntime_out\nread_for_update {writer} z"),
    };
    let (replace, restore) = if random.bool() {
        let spare = format!("{writer}2");
        (
            format!("crash {writer}\nstart {spare}\nrebuild {writer} {spare}"),
            format!("crash {spare}\nstart {writer}\nrebuild {spare} {writer}"),
        )
    } else {
        (
            format!("backup {writer}\nwipe {writer}\nstart {writer}"),
            format!("restore {writer}\nstart {writer}"),
        )
    };
    let [first, second, third] = [(); 3].map(|()| stir(&mut random));
    let [reader, away] = [(); 2].map(|()| nodes[random.usize(1..5)]);
    format!(
        "cluster {readers}\n{first}\n{before}\nrun 300\nisolate {writer}\nsend {writer} x=2\nrun 200\n\
         {replace}\ntime_out\njoin {p}{q}{r} {p}{q}{r}\n{second}\njoin all all\nrun 9000\n{third}\nread {reader} x\n\
         isolate {away}\ntime_out\n{restore}\nrun 9000\nread {writer} x\njoin all all\nrun 3000\nread {reader} x\n---\n"
    )
}

/// Bug 801.
#[test]
fn no_disk_that_returns_brings_back_a_write_that_a_read_has_missed() {
    assert_eq!(Vec::from_iter(failures(returning_disk, 1000).take(5)), []);
    rules::switch_off(Some(Rule::FenceReplacedDisks));
    let found = failures(returning_disk, 1000).filter(|(_, failure)| failure.starts_with("missed write"));
    assert_eq!(found.take(10).count(), 10);
}

/// A script in which leaders, heirs among them, cast lone votes on disks that come and go, while their shard is at any
/// stage of making those void.
fn heirs(seed: u64) -> String {
    let mut random = Rng::with_seed(seed);
    let readers = ["", "readers=all", "readers=none"][random.usize(..3)];
    let mut nodes = ['a', 'b', 'c', 'd', 'e'];
    random.shuffle(&mut nodes);
    let mut script = format!("cluster {readers}\nwrite {} y=1\nrun 300\n", nodes[0]);
    for value in 2..random.u32(6..16) {
        let (leader, [one, other]) =
            (nodes[random.usize(..4) / 3], [(); 2].map(|()| nodes[random.usize(..5)]));
        let lone =
            format!("isolate {leader}\nsend {leader} x={value}\nsend {leader} z={}\nrun 100", value + 100);
        let (moment, long) = (random.u32(..1500), [0, 7000][random.usize(..2)]);
        let commands = match random.u8(..12) {
            0..3 => format!(
                "{lone}\nbackup {leader}\nwipe {leader}\ntime_out\nrun {long}\nstart {leader}\njoin all all"
            ),
            3 | 4 => {
                format!("isolate {one}\ntime_out\nrestore {leader}\nstart {leader}\nrun 3000\njoin all all")
            }
            5 => format!("{lone}\nrun 7000\ntime_out\nread {one} x\njoin all all"),
            6 => format!("send {leader} y={value}\nrun {}\npower_off {one}\nstart {one}", moment / 10),
            7 => format!("send {leader} y={value}\nrun {}\npower_off all\nstart abcde", moment / 10),
            8 => format!("mute {one} {other}\nrun {moment}\nask_for_update {other} z"),
            9 => format!("hang_loads {one}{other}\nrun 3000\ndisk_delay all 0"),
            10 => format!("isolate {leader}\nrun 1000\ntime_out\nread_for_update {one} z\njoin all all"),
            _ => format!("crash {one}\nstart {one}\njoin all all"),
        };
        let pause = [moment, moment, 8000][random.usize(..3)];
        writeln!(script, "{commands}\nrun {pause}\nask {one} x\nrun {}", random.u32(..300)).unwrap();
    }
    script + "join all all\nrun 5000\nread a x\nread d x\n---\n"
}

#[test]
fn making_old_incarnations_void_loses_no_write_and_brings_none_back() {
    let seeds = std::env::var("HEIR_SEEDS").map_or(200, |it| it.parse().unwrap());
    assert_eq!(Vec::from_iter(failures(heirs, seeds).take(5)), []);
    rules::switch_off(Some(Rule::VoidVotesAreDropped));
    assert!(failures(heirs, 1000).any(|(_, failure)| failure.starts_with("missed write")));
}

/// A script in which a leader's floor runs ahead of what some of its peers know, and it then votes alone. Peers restart, lose
/// their disks and their links, before the group is read and afterwards.
fn rising_floors(seed: u64) -> String {
    let mut random = Rng::with_seed(seed);
    let mut nodes = ['a', 'b', 'c', 'd', 'e'];
    random.shuffle(&mut nodes);
    let [leader, p, q, r, _] = nodes;
    let undated = if random.u8(..6) == 0 { format!("undated={leader}") } else { String::new() };
    let mut script = format!("cluster first_reads=0 {undated}\nwrite {leader} y=1\nrun 300\n");
    // The date in milliseconds, as far as the script's own pauses tell.
    let mut date = 2500;
    for value in 2..random.u32(3..6) {
        for step in 0..12 {
            let peer = nodes[random.usize(1..5)];
            let (commands, longest) = match (step, random.u8(..12)) {
                (0, 0..6) => (format!("cut {leader} {p}{q}"), 3000),
                (3, _) => (format!("begin_close {leader} {}000", date + random.u32(..2500)), 150),
                (4, 0..6) => (format!("mute {leader} all"), 300),
                (4, 6..9) => (format!("cut {leader}{r} {p}{q}{}", nodes[4]), 300),
                (4, _) => (format!("isolate {leader}"), 900),
                (5, _) => (format!("send {leader} x={value}"), 50),
                (6, _) => (format!("isolate {leader}\ntime_out"), 8000),
                (7, 0..3) => (format!("power_off {leader}\nstart {leader}\njoin {leader} {p}{q}{r}"), 3000),
                (8 | 10, _) => (format!("ask {peer} x"), 3000),
                (11, _) => (format!("join all all\nrun 3000\nsend {leader} y={value}"), 3000),
                (_, 0) => (format!("crash {peer}\nstart {peer}"), 1000),
                (_, 1) => (format!("wipe {peer}\nstart {peer}"), 2000),
                (_, 2) => (format!("reset {leader} {peer}"), 300),
                (_, 3) => (format!("cut {peer} {p}"), 300),
                _ => continue,
            };
            let pause = random.u32(..longest);
            date += pause + if step == 11 { 3000 } else { 0 };
            writeln!(script, "{commands}\nrun {pause}").unwrap();
        }
    }
    script + "---\n"
}

#[test]
fn a_fence_for_a_shard_misses_no_write_whatever_the_leaders_floor() {
    let seeds = std::env::var("CEILING_SEEDS").map_or(500, |it| it.parse().unwrap());
    assert_eq!(Vec::from_iter(failures(rising_floors, seeds).take(5)), []);
    use Rule::*;
    for rule in [ShardFencesCloseATime, EntriesStayBelowTheCeiling, AllowancesOfAMajority, NoCeilingIsNoBound]
    {
        rules::switch_off(Some(rule));
        let is_found = failures(rising_floors, 2000).any(|(_, failure)| failure.starts_with("missed write"));
        assert!(is_found, "without {rule:?}");
    }
}

/// A script for any number of regions, in which a leader's floor runs ahead and it votes alone, while its peers and it are moved or
/// replaced. So successors answer for its ceiling, and heirs go on under its ballot.
fn successors(regions: usize, seed: u64) -> String {
    let mut random = Rng::with_seed(seed);
    let mut nodes = Vec::from_iter(('a'..='g').take(regions).map(String::from));
    random.shuffle(&mut nodes);
    let spares = String::from_iter(nodes.iter().map(|node| format!("{node}2")));
    let mut script =
        format!("cluster first_reads=0 regions={regions}\nstart {spares}\nwrite {} y=1\n", nodes[0]);
    // The date in milliseconds, as far as the script's own pauses tell.
    let mut date = 2200;
    for value in 2..random.u32(4..7) {
        for step in 0..12 {
            let (place, other) = (random.usize(1..regions), nodes[random.usize(1..regions)].clone());
            let (leader, peer) = (nodes[0].clone(), nodes[place].clone());
            let unheard = nodes[1..=regions / 2].concat();
            let mut move_away = |place: usize| {
                let node = &mut nodes[place];
                *node = node.strip_suffix('2').map_or(format!("{node}2"), String::from);
                format!("move 0 {node}")
            };
            let (commands, longest) = match (step, random.u8(..12)) {
                (0, 0..3) => (format!("power_off {leader}\nstart {leader}\nrun 1500\nask {peer} x"), 6000),
                (0, 3..6) => (format!("{}\nrun 1500\nask {peer} x", move_away(0)), 6000),
                (1, 0..4) => (format!("cut {leader} {unheard}"), 3000),
                (1, 4..7) => (format!("mute {other} {peer}"), 3000),
                (3, _) => (format!("begin_close {leader} {}000", date + random.u32(..2500)), 400),
                (4, 0..6) => (format!("mute {leader} all"), 300),
                (4, _) => (format!("isolate {leader}"), 900),
                (5, _) => (format!("send {leader} x={value}"), 50),
                (6, 0..9) => (format!("isolate {leader}\ntime_out\njoin {peer} {other}"), 5000),
                (6, _) => (format!("backup {leader}\nwipe {leader}\nstart {leader}\njoin all all"), 5000),
                (8 | 10, _) => (format!("ask {peer} x"), 3000),
                (11, _) => (format!("join all all\nrun 3000\nsend {leader} y={value}"), 3000),
                (_, 0) => (format!("crash {peer}\nstart {peer}"), 1000),
                (_, 1) => (format!("power_off {peer}\nstart {peer}"), 2000),
                (_, 9..) => (move_away(place), 2000),
                _ => continue,
            };
            let pause = random.u32(..longest);
            date += pause + [(0, 1500), (11, 3000)].iter().find(|it| it.0 == step).map_or(0, |it| it.1);
            writeln!(script, "{commands}\nrun {pause}").unwrap();
        }
    }
    script + "---\n"
}

#[test]
fn a_fence_for_a_shard_misses_no_write_among_successors_and_heirs() {
    let seeds = std::env::var("SUCCESSOR_SEEDS").map_or(100, |it| it.parse().unwrap());
    let scripts: [fn(u64) -> String; 3] =
        [|it| successors(3, it), |it| successors(5, it), |it| successors(7, it)];
    let misses = |script| failures(script, 2000).any(|(_, failure)| failure.starts_with("missed write"));
    for script in scripts {
        rules::switch_off(None);
        assert_eq!(Vec::from_iter(failures(script, seeds).take(5)), []);
        rules::switch_off(Some(Rule::ShardFencesCloseATime));
        assert!(misses(script));
    }
    rules::switch_off(Some(Rule::ShardFencesSpareHeirs));
    assert!(misses(scripts[1]), "no heir's write is in doubt");
}
