//! An episode is a few faults that belong together, and usually their repair.

use fastrand::Rng;
use quorate_protocol::{Quorum, RegionSet, Shard};

use super::draw::Draw;
use crate::names::{Node, Nodes};
use crate::world::{Cue, Fault, MILLIS, Micros, SECOND, World};

listed! {
    Kind:
    Isolate,
    Split,
    /// Leaves a bare majority of the regions joined, and few other links, until the next of its kind.
    BareMajority,
    Cut,
    Mute,
    Deafen,
    Clog,
    /// A cut, at whose end all that it held up is lost.
    Gap,
    Reset,
    Slow,
    Pause,
    Drift,
    Stall,
    Congest,
    SlowDisk,
    Trim,
    Restart,
    Stop,
    Reboot,
    OldDisk,
    Wipe,
    Replace,
    Move,
    Rebuild,
}

impl Kind {
    /// Those that the only node of a cluster must survive.
    pub const LONE: [Kind; 9] = [
        Kind::Pause,
        Kind::Drift,
        Kind::Stall,
        Kind::Congest,
        Kind::SlowDisk,
        Kind::Trim,
        Kind::Restart,
        Kind::Stop,
        Kind::Reboot,
    ];
    /// Those that make a node forget something. They are drawn more often.
    pub const FORGETFUL: [Kind; 5] = [Kind::Restart, Kind::Reboot, Kind::OldDisk, Kind::Wipe, Kind::Replace];
}

#[derive(Clone, Copy, Debug)]
pub struct Episode {
    pub kind: Kind,
    pub after: Micros,
    /// It begins at the first such cue after that time, and usually strikes the node that gave it.
    pub cue: Option<Cue>,
    /// Its repair comes after at most this long.
    pub longest: Micros,
    pub seed: u64,
}

impl Episode {
    /// Each fault with its delay.
    pub fn faults(self, world: &World, cued: Option<Node>) -> Vec<(Micros, Fault)> {
        use Fault::*;
        let random = &mut Rng::with_seed(self.seed);
        let quorum = world.quorum();
        let shard = Shard(random.u16(..world.setup.settings.shards));
        let drawn = world.node_for(shard, random.region(quorum));
        let node = cued.filter(|_| random.percent(70)).unwrap_or(drawn);
        let (one, some, all) = (Nodes::from(node), Nodes::of_regions(random.regions(quorum)), Nodes::ALL);
        let victims = random.one_of(&[one, one, one, one | drawn.into(), one | some, all]);
        let running = victims & (world.awake() | world.mapped());
        let start = if random.bool() { 0 } else { random.span(50, 50 * MILLIS) };
        let end = start + random.span(self.longest / 256, self.longest);
        let between = |first, last| vec![(start, first), (end, last)];
        match self.kind {
            Kind::Isolate => between(Isolate(one), Join(one, all)),
            Kind::Split => between(Isolate(some), Join(some, !some)),
            Kind::BareMajority => {
                bare_majority(random, quorum).into_iter().map(|fault| (start, fault)).collect()
            }
            Kind::Cut => between(Cut(one, some), Join(one, some)),
            Kind::Mute => between(Mute(one, some), Join(one, some)),
            Kind::Deafen => between(Mute(some, one), Join(one, some)),
            Kind::Clog => between(Clog(all, victims), Join(victims, all)),
            Kind::Congest => between(Congest(victims), DiskDelay(victims, 0)),
            Kind::Gap => vec![(start, Cut(one, some)), (end, Reset(one, some)), (end, Join(one, some))],
            Kind::Reset => {
                (0..random.u64(1..5)).map(|flap| (start + flap * end / 4, Reset(one, some))).collect()
            }
            Kind::Slow => {
                between(Slow(one, random.one_of(&[some, all]), random.span(20, 700)), Join(one, all))
            }
            Kind::Pause => between(Pause(running), Resume(running)),
            Kind::Drift => vec![(start, Hurry(one, false)), (start, Hurry(!one, true))],
            Kind::Stall => between(Stall(victims), DiskDelay(victims, 0)),
            Kind::SlowDisk => between(DiskDelay(victims, random.span(10, 600)), DiskDelay(victims, 0)),
            Kind::Trim => {
                vec![(start, Trim(all, random.usize(..3))), (end, Trim(all, 0)), (end, Expire(victims))]
            }
            Kind::Restart => between(Crash(running), Start(running)),
            Kind::Stop => stop(random, quorum, node, start, end),
            Kind::Reboot => {
                let mut faults = between(PowerOff(running), Start(running));
                faults.extend(
                    running.iter().filter(|_| random.percent(20)).map(|node| (end + end / 8, Vouch(node))),
                );
                faults
            }
            Kind::OldDisk => {
                let lost = if random.bool() { PowerOff(one) } else { Crash(one) };
                vec![(0, Backup(one)), (end, lost), (end, Restore(node)), (end + start, Start(one))]
            }
            Kind::Wipe => between(Wipe(node), Start(one)),
            Kind::Replace => displace(random, quorum, node, Replace, start, end),
            Kind::Rebuild => displace(random, quorum, node, Rebuild, start, end),
            Kind::Move => {
                let to = neighbour(random, node);
                vec![(0, Start(to.into())), (0, Move(shard.0, to))]
            }
        }
    }
}

/// An orderly stop, often while one region is dark and another is stopping too. The node comes back on its own disk, and may
/// then be given a copy from the moment of the stop.
fn stop(random: &mut Rng, quorum: Quorum, node: Node, start: Micros, end: Micros) -> Vec<(Micros, Fault)> {
    use Fault::*;
    let (one, back) = (Nodes::from(node), end + end / 4);
    let mut faults = vec![(start, Resign(one)), (end, Crash(one)), (back, Start(one))];
    if random.percent(70) {
        let farewell = if random.bool() { BidFarewell(one) } else { AnnounceReboot(one) };
        faults.extend([((start + end) / 2, farewell), (end, Backup(one))]);
        faults.extend(random.bool().then_some((end, PowerOff(one))));
        if quorum != Quorum::ONE && random.percent(75) {
            let others =
                quorum.others(node.region()).map(|region| Nodes::of_regions(RegionSet::NONE.with(region)));
            let mut others = Vec::from_iter(others);
            random.shuffle(&mut others);
            let (mut away, first) = (others[0], others[1]);
            if matches!(farewell, AnnounceReboot(_)) && random.bool() {
                away = others[..quorum.spare()].iter().fold(away, |away, &region| away | region);
            } else {
                faults.extend([(start, Resign(first)), (end, Crash(first)), (back, Start(first))]);
                faults.extend(random.bool().then_some((end, PowerOff(first))));
            }
            faults.extend([
                (0, Isolate(away)),
                (0, Reset(away, !away)),
                (random.span(end, 4 * end), Join(away, !away)),
            ]);
        }
        if random.bool() {
            let again = back + random.span(MILLIS, 2 * SECOND);
            faults.extend([(again, PowerOff(one)), (again, Restore(node)), (again, Start(one))]);
        }
    }
    faults
}

fn bare_majority(random: &mut Rng, quorum: Quorum) -> Vec<Fault> {
    let mut regions = quorum.each(|region| Nodes::of_regions(RegionSet::NONE.with(region)));
    random.shuffle(&mut regions);
    let mut faults = Vec::from_iter(random.percent(75).then_some(Fault::TimeOut));
    faults.push(Fault::Join(Nodes::ALL, Nodes::ALL));
    faults.extend(regions[..quorum.spare()].iter().copied().map(Fault::Isolate));
    for _ in 0..random.usize(..4) {
        faults.push(Fault::Join(regions[random.usize(..quorum.spare())], random.one_of(&regions)));
    }
    faults
}

/// The old node is dead, or only seems so: cut off with a friend, paused, or not even that.
fn displace(
    random: &mut Rng,
    quorum: Quorum,
    old: Node,
    order: fn(Node, Node) -> Fault,
    start: Micros,
    end: Micros,
) -> Vec<(Micros, Fault)> {
    use Fault::*;
    let new = neighbour(random, old);
    let zombie = Nodes::from(old);
    let island = zombie | Node::new(random.region(quorum), 0).into();
    let (fall, rise) = random.one_of(&[
        (Crash(zombie), Start(zombie)),
        (Pause(zombie), Resume(zombie)),
        (Isolate(zombie), Join(zombie, Nodes::ALL)),
        (Isolate(island), Join(island, Nodes::ALL)),
        (Resume(zombie), Resume(zombie)),
    ]);
    vec![(start, fall), (start, Start(new.into())), (start, order(old, new)), (end + SECOND, rise)]
}

/// Another machine of the same region.
fn neighbour(random: &mut Rng, node: Node) -> Node {
    Node::new(
        node.region(),
        (usize::from(node.id().number) + random.usize(1..Node::PER_REGION)) % Node::PER_REGION,
    )
}
