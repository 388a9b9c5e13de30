//! What can go wrong, and be put right. Each variant is also a command of the scripts.

use quorate_protocol::rules::{self, Rule};
use quorate_protocol::{
    Entry, GroupMessage, Handover, LinkState, Mandate, Message, NodeId, RoomForCopies, Shard, Slot, Vigour,
};

use super::machine::Machine;
use super::time::Clock;
use super::{MILLIS, World};
use crate::disk::{Change, Image, PASSING};
use crate::names::{self, Node, Nodes};

#[derive(Clone, Copy, Debug, goldenscript::Command)]
pub enum Fault {
    /// Holds up all messages between two sets of nodes.
    Cut(Nodes, Nodes),
    /// Holds up the messages from the first set of nodes to the second.
    Mute(Nodes, Nodes),
    /// Holds up the bulk lane from the first set of nodes to the second.
    Clog(Nodes, Nodes),
    /// The same, but the senders see that their messages are moving, as they do on a narrow link.
    Crawl(Nodes, Nodes),
    /// These processes take their commits to be what that node has passed on.
    StandIn(Nodes, Node),
    /// These processes are told that their links are busy.
    BusyLinks(Nodes),
    /// These processes are told that their links are full.
    FullLinks(Nodes),
    /// These processes are told that their threads do not keep up, or that they do again.
    Overload(Nodes, bool),
    /// These processes are told that their threads are saturated, or that they no longer are.
    Saturate(Nodes, bool),
    /// Cuts these nodes off from all others.
    Isolate(Nodes),
    /// Adds milliseconds to each direction between two sets of nodes.
    Slow(Nodes, Nodes, u64),
    /// Each of these machines sends and receives only so many messages a second, through one queue. Zero ends that.
    Ration(Nodes, u64),
    /// Ends cuts and delays between two sets of nodes.
    Join(Nodes, Nodes),
    /// Ends the sessions between two sets of nodes, which loses what is on its way.
    Reset(Nodes, Nodes),
    /// Ends every session that is cut.
    TimeOut,
    Pause(Nodes),
    /// Pauses a machine and its clock, as a hypervisor does.
    Freeze(Node),
    Resume(Nodes),
    /// From now on a gateway stamps every read, with a reading that it asked for so many milliseconds before. Zero ends that.
    Stamp(u64),
    /// Makes these clocks 5% faster than the others, or stops that.
    Hurry(Nodes, bool),
    /// Syncs do not return.
    Stall(Nodes),
    /// Jobs do not run.
    Congest(Nodes),
    /// Long jobs do not run, but all others do.
    Pace(Nodes),
    /// Groups cannot be loaded, but those that are in memory go on.
    HangLoads(Nodes),
    /// Ends all four. From now on syncs take this many more milliseconds.
    DiskDelay(Nodes, u64),
    /// From now on reading a history takes this many more milliseconds, as a long one does on a cold disk.
    HistoryDelay(Nodes, u64),
    /// Keeps only so many entries of each log, unless its group is known to be damaged.
    Trim(Nodes, usize),
    /// Forgets the state transfers that these nodes are serving.
    Expire(Nodes),
    /// Kills the processes. Their freshness counters survive.
    Crash(Nodes),
    /// Gives up leases, as a process does that is asked to stop.
    Resign(Nodes),
    /// Takes the last step of an orderly stop too.
    BidFarewell(Nodes),
    /// The same, as a process does that has been told that its machine is going down.
    AnnounceReboot(Nodes),
    /// Cuts the power, which loses the freshness counters too.
    PowerOff(Nodes),
    Start(Nodes),
    Backup(Nodes),
    /// Kills the process, and puts the backup in the place of its disk.
    Restore(Node),
    /// Restarts the node with the backup's copy of the group with that number, as a merge of two stores can leave it. All
    /// else on its disk stays, and it must recover.
    RestoreRows(Node, u8),
    Wipe(Node),
    Vouch(Node),
    /// The map gives all of the first node's replicas to the second, in the belief that it is dead.
    Replace(Node, Node),
    /// The map moves a shard's replica to another node of its region.
    Move(u16, Node),
    /// Each of these nodes executes its next transaction wrongly, and no two in the same way.
    Misapply(Nodes),
    /// The same, but a restart that comes before the next [`Fault::Trim`] executes it rightly.
    Glitch(Nodes),
    /// The disks of these nodes have room to undo only so many expensive entries of a group.
    Cramp(Nodes, u8),
    /// These nodes have no room for copies of their peers' states, or have it again.
    Fill(Nodes, bool),
    /// Each of these nodes finds a bad block among the rows of the group with that number, if it has any.
    Damage(Nodes, u8),
    /// Each of these nodes can read its damaged copy of that group again.
    Mend(Nodes, u8),
    /// A flipped bit makes this node vote for a no-op in that slot of the first group, at the ballot that it has promised.
    Misvote(Node, u64),
    /// The same, but the bit flips before the node has checked the request, as one at the leader does.
    Misask(Node, u64),
    /// An operator chooses this node's copy of the group with that number.
    Overrule(Node, u8),
    /// An operator has this node compare its copy of that group with the others.
    Compare(Node, u8),
    /// The map gives all of the first node's replicas to the second, because it is silent. Nothing is written
    /// off.
    Rebuild(Node, Node),
    /// Wipes disks however many are lost already. The checks still fail if a replica then recovers without a
    /// write.
    Destroy(Nodes),
    /// Puts each node's backup in the place of its disk, however many are lost already. There must be a proof of
    /// that: the machine has not been rebooted since the backup, or a peer has seen the node serve under a later
    /// incarnation. Its power cannot fail until it has saved the proof.
    RollBack(Nodes),
    /// An operator accepts, at these nodes, the loss that keeps their replicas from recovering. The checks
    /// allow no write to be lost, so this is within the fault model only while the disks that are left have
    /// them all.
    Salvage(Nodes),
    /// An operator salvages every shard that needs it, whatever has been lost. From then on the checks demand, of each
    /// group, the entries that the disks which are left hold without a gap.
    GiveUp,
}

impl World {
    /// Injects a fault, unless it is outside the fault model: a third lost disk, or a false oath.
    pub fn inject(&mut self, fault: Fault) -> bool {
        let allowed = self.allows(fault);
        if allowed {
            self.note(format_args!("FAULT {fault:?}"));
            self.cause(fault);
        }
        allowed
    }

    /// Takes back every [`Fault::Misapply`] that has not struck yet.
    pub fn stop_misapplying(&mut self) {
        self.machines.iter_mut().for_each(|machine| machine.drive.next_mistake = None);
    }

    fn allows(&self, fault: Fault) -> bool {
        match fault {
            Fault::Restore(node) => self.machines[node.index()].backup.is_some() && self.can_lose_disk(node),
            Fault::RollBack(nodes) => nodes.iter().all(|node| {
                let Machine { backup, has_rebooted, .. } = &self.machines[node.index()];
                backup
                    .as_ref()
                    .is_some_and(|backup| !has_rebooted || self.has_served_since(node, backup, !nodes))
            }),
            // Three old disks that nothing proves to be old are outside the model.
            Fault::PowerOff(nodes) => nodes.iter().all(|node| {
                let machine = &self.machines[node.index()];
                machine.rolled_back_to != Some(machine.drive.durable.stamp)
            }),
            Fault::Wipe(node) | Fault::RestoreRows(node, _) => self.can_lose_disk(node),
            Fault::Replace(old, new) => old.region() == new.region() && self.can_lose_disk(old),
            Fault::Rebuild(old, new) => old.region() == new.region() && self.may_rebuild(old),
            Fault::Salvage(_) => self.has_a_copy_of_everything(),
            Fault::GiveUp => self.shards().any(|shard| self.needs_salvage(shard)),
            Fault::Vouch(node) => self.is_awake(node) && self.is_intact(node),
            Fault::Overrule(node, group) => {
                self.is_awake(node) && !self.disk(node).is_damaged(names::group(group))
            }
            Fault::Compare(node, _) => self.is_awake(node),
            Fault::Freeze(node) => self.may_freeze(node),
            Fault::Misvote(node, _) | Fault::Misask(node, _) => {
                self.is_awake(node) && self.disk(node).groups.contains_key(&names::group(0))
            }
            _ => true,
        }
    }

    fn cause(&mut self, fault: Fault) {
        let all = self.nodes;
        let pairs = |from: Nodes, to: Nodes| {
            (from & all).iter().flat_map(move |from| (to & all).iter().map(move |to| (from, to)))
        };
        let both_ways = |one, other| pairs(one, other).chain(pairs(other, one));
        match fault {
            Fault::Cut(one, other) => {
                both_ways(one, other).for_each(|(from, to)| self.network.pipe(from, to).cut = true)
            }
            Fault::Mute(from, to) => {
                pairs(from, to).for_each(|(from, to)| self.network.pipe(from, to).cut = true)
            }
            Fault::Crawl(from, to) => pairs(from, to).for_each(|(from, to)| {
                let pipe = self.network.pipe(from, to);
                (pipe.clogged, pipe.crawls) = (true, true);
            }),
            Fault::Overload(nodes, is_failing) => {
                let vigour = if is_failing { Vigour::Failing } else { Vigour::HasRoom };
                (nodes & self.awake()).iter().for_each(|node| self.process(node).host.set_vigour(vigour));
            }
            Fault::Saturate(nodes, is_so) => {
                (nodes & self.awake()).iter().for_each(|node| self.process(node).host.set_saturated(is_so));
            }
            Fault::StandIn(nodes, origin) => {
                (nodes & self.awake()).iter().for_each(|node| self.process(node).commits_for = origin);
            }
            Fault::BusyLinks(nodes) => self.set_link_state(nodes, LinkState::Busy),
            Fault::FullLinks(nodes) => self.set_link_state(nodes, LinkState::Full),
            Fault::Clog(from, to) => {
                pairs(from, to).for_each(|(from, to)| self.network.pipe(from, to).clogged = true)
            }
            Fault::Isolate(nodes) => self.cause(Fault::Cut(nodes, !nodes)),
            Fault::Slow(one, other, millis) => {
                both_ways(one, other)
                    .for_each(|(from, to)| self.network.pipe(from, to).delay = millis * MILLIS);
            }
            Fault::Ration(nodes, rate) => nodes.iter().for_each(|node| self.network.ration(node, rate)),
            Fault::Join(one, other) => both_ways(one, other).for_each(|(from, to)| self.join(from, to)),
            Fault::Reset(one, other) => pairs(one, other).for_each(|(one, other)| self.reset(one, other)),
            Fault::TimeOut => {
                for (from, to) in pairs(Nodes::ALL, Nodes::ALL) {
                    if self.network.pipe(from, to).cut {
                        self.reset(from, to);
                    }
                }
            }
            Fault::Pause(nodes) => {
                (nodes & self.awake()).iter().for_each(|node| self.process(node).paused = true)
            }
            Fault::Freeze(node) => self.freeze(node),
            Fault::Stamp(millis) => self.setup.stamp_age = millis * MILLIS,
            Fault::Resume(nodes) => (nodes & all).iter().for_each(|node| self.resume(node)),
            Fault::Hurry(nodes, fast) => {
                let (now, rate) = (self.now(), Clock::RATES[usize::from(fast)]);
                nodes.iter().for_each(|node| self.machine(node).clock.set_rate(now, rate));
            }
            Fault::Stall(nodes) => nodes.iter().for_each(|node| self.machine(node).stalled = true),
            Fault::Congest(nodes) => nodes.iter().for_each(|node| self.machine(node).congested = true),
            Fault::HangLoads(nodes) => nodes.iter().for_each(|node| self.machine(node).hangs_on_loads = true),
            Fault::Pace(nodes) => nodes.iter().for_each(|node| self.machine(node).paced = true),
            Fault::DiskDelay(nodes, millis) => {
                (nodes & all).iter().for_each(|node| self.delay_disk(node, millis))
            }
            Fault::HistoryDelay(nodes, millis) => {
                nodes.iter().for_each(|node| self.machine(node).history_delay = millis * MILLIS)
            }
            Fault::Trim(nodes, keep) => nodes.iter().for_each(|node| self.machine(node).drive.trim(keep)),
            Fault::Expire(nodes) => nodes.iter().for_each(|node| self.machine(node).drive.expire_exports()),
            Fault::Crash(nodes) => (nodes & all).iter().for_each(|node| self.crash(node)),
            Fault::Resign(nodes) => (nodes & self.awake()).iter().for_each(|node| self.resign(node)),
            Fault::BidFarewell(nodes) | Fault::AnnounceReboot(nodes) => {
                let is_reboot = matches!(fault, Fault::AnnounceReboot(_));
                self.cause(Fault::Resign(nodes));
                (nodes & self.awake())
                    .iter()
                    .for_each(|node| self.call(node, |host, now| host.bid_farewell(now, is_reboot)));
            }
            Fault::PowerOff(nodes) => (nodes & all).iter().for_each(|node| self.power_off(node)),
            Fault::Start(nodes) => (nodes & all).iter().for_each(|node| self.start(node)),
            Fault::Backup(nodes) => nodes.iter().for_each(|node| self.back_up(node)),
            Fault::Restore(node) => self.swap_disk(node, self.machines[node.index()].backup.clone()),
            Fault::RestoreRows(node, group) => {
                let (machine, group) = (self.machine(node), names::group(group));
                let (mut image, backup) = (machine.drive.durable.clone(), machine.backup.as_ref());
                image
                    .groups
                    .extend(backup.and_then(|it| it.groups.get(&group)).map(|it| (group, it.clone())));
                // A real store that has been put together like this has no life, and so loses its censuses.
                image.replicas.values_mut().for_each(|it| it.census = Default::default());
                self.swap_disk(node, Some(image));
                self.power_off(node);
                self.start(node);
            }
            Fault::Wipe(node) => self.swap_disk(node, None),
            Fault::Vouch(node) => drop(self.call(node, |host, now| host.vouch(now))),
            Fault::Replace(old, new) => self.reassign_all(old, new, Mandate::Replace),
            Fault::Rebuild(old, new) => self.reassign_all(old, new, Mandate::Rebuild),
            Fault::Destroy(nodes) => (nodes & all).iter().for_each(|node| self.swap_disk(node, None)),
            Fault::RollBack(nodes) => {
                for node in nodes.iter() {
                    self.cause(Fault::Restore(node));
                    let machine = self.machine(node);
                    machine.rolled_back_to = Some(machine.drive.durable.stamp);
                }
            }
            Fault::Salvage(nodes) => {
                for shard in self.shards() {
                    let has_votes = |&node: &Node| {
                        let replica = self.host(node).and_then(|host| host.replica(shard));
                        replica.and_then(|replica| replica.handover).is_some_and(Handover::has_votes)
                    };
                    let leftovers = Vec::from_iter(self.awake().iter().filter(has_votes).map(Node::id));
                    for node in (nodes & self.awake()).iter() {
                        self.call(node, |host, now| host.salvage(now, shard, &leftovers));
                    }
                }
            }
            Fault::GiveUp => {
                self.awake().iter().for_each(|node| self.sync_all(node));
                for shard in self.shards() {
                    if self.needs_salvage(shard) {
                        self.give_up(shard);
                    }
                }
                self.cause(Fault::Salvage(Nodes::ALL));
            }
            Fault::Misapply(nodes) | Fault::Glitch(nodes) => {
                let kind = if matches!(fault, Fault::Glitch(_)) { PASSING } else { 0 };
                for node in (nodes & all).iter() {
                    self.machine(node).drive.next_mistake = Some(self.random.u32(1..PASSING) | kind);
                }
            }
            Fault::Cramp(nodes, room) => {
                (nodes & all).iter().for_each(|node| self.machine(node).drive.room = Some(room.into()))
            }
            Fault::Fill(nodes, is_so) => {
                let room = if is_so { RoomForCopies::None } else { RoomForCopies::Any };
                (nodes & self.awake())
                    .iter()
                    .for_each(|node| _ = self.process(node).host.set_room_for_copies(room));
            }
            Fault::Damage(nodes, group) => {
                let group = names::group(group);
                for node in (nodes & self.awake()).iter() {
                    if self.disk(node).applied(group) > Slot(0) {
                        self.oracle.damaged.insert(group);
                        self.machine(node).drive.change(Change::Damage(group));
                    }
                }
            }
            Fault::Mend(nodes, group) => {
                let group = names::group(group);
                for node in (nodes & self.awake()).iter() {
                    if self.disk(node).is_damaged(group) {
                        self.count("run: a damaged copy could be read again");
                        self.machine(node).drive.change(Change::Mend(group));
                    }
                }
            }
            Fault::Overrule(node, group) => {
                let time = self.now();
                self.oracle.overruled.insert(names::group(group));
                let mistake = self.disk(node).groups.get(&names::group(group)).map_or(0, |it| it.mistake);
                self.oracle.adopt(names::group(group), mistake);
                self.last_order = self.call(node, |host, now| host.overrule(now, names::group(group), time));
            }
            Fault::Compare(node, group) => {
                self.call(node, |host, now| host.compare(now, names::group(group)))
            }
            Fault::Misask(node, slot) => self.misask(node, Slot(slot)),
            Fault::Misvote(node, slot) => {
                self.process(node).misvotes = true;
                rules::without(Rule::RequestsWithinReach, || self.misask(node, Slot(slot)))
            }
            Fault::Move(shard, to) => self.reassign(Shard(shard), to, Mandate::Move),
        }
    }

    /// Gives the node a request for a no-op, in which only the slot is wrong.
    fn misask(&mut self, node: Node, slot: Slot) {
        let group = names::group(0);
        let copy = &self.disk(node).groups[&group];
        let (ballot, decided) = (copy.acceptor.promise, copy.head.applied);
        let leader = self.node_for(self.shard_of(group), ballot.region).id();
        self.oracle.misvoted.insert((group, slot));
        let accept = GroupMessage::Accept { slot, ballot, decided, entry: Entry::default() };
        self.call(node, |host, now| host.receive(now, leader, Message::Group(group, accept)));
    }

    fn reassign_all(&mut self, old: Node, new: Node, mandate: fn(NodeId) -> Mandate) {
        for shard in self.shards() {
            if self.node_for(shard, old.region()) == old {
                self.reassign(shard, new, mandate);
            }
        }
    }

    fn resume(&mut self, node: Node) {
        let now = self.now();
        if let Some(process) = self.machine(node).process.as_mut().filter(|process| process.paused) {
            (process.paused, process.awake_since) = (false, now);
            self.thaw(node);
            self.wake(node);
        }
    }

    fn delay_disk(&mut self, node: Node, millis: u64) {
        let machine = self.machine(node);
        machine.disk_delay = millis * MILLIS;
        let holds =
            [&mut machine.stalled, &mut machine.congested, &mut machine.paced, &mut machine.hangs_on_loads];
        if holds.map(std::mem::take).contains(&true) {
            self.wake(node);
        }
    }

    fn power_off(&mut self, node: Node) {
        self.crash(node);
        let now = self.now();
        let machine = self.machine(node);
        (machine.counter, machine.has_rebooted) = (Default::default(), true);
        machine.clock.restart(now);
    }

    fn back_up(&mut self, node: Node) {
        self.sync_some(node);
        let machine = self.machine(node);
        (machine.backup, machine.has_rebooted) = (Some(machine.drive.durable.clone()), false);
    }

    fn swap_disk(&mut self, node: Node, image: Option<Image>) {
        self.crash(node);
        self.lose_disk(node);
        self.machine(node).has_lost_a_disk = true;
        self.machine(node).drive.restore(image.unwrap_or_default());
    }
}
