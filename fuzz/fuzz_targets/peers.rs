//! Five hosts whose messages are encoded, spoiled by the input, decoded and delivered.

#![no_main]

use std::cell::RefCell;
use std::collections::{BTreeMap, VecDeque};
use std::convert::Infallible;
use std::ops::ControlFlow;

use bytes::Bytes;
use libfuzzer_sys::fuzz_target;
use quorate_protocol::{
    AcceptorState, Advance, Advanced, Digest, Disk, Effort, Entry, Footprint, Freshness, GroupId, Head,
    History, Host, Instant, Message, NodeId, Page, ReadStamp, Record, RegionId, ReplicaRecord, Saved,
    Settings, Shard, Slot, Stamp, Stored, Tenant, Ticket, Txn, TxnId,
};

fuzz_target!(|data: &[u8]| {
    let _ = postcard::from_bytes::<Message>(data);
    let mut cluster = Cluster::new();
    for &step in data.as_chunks::<3>().0.iter().take(200) {
        cluster.step(step);
    }
});

struct Cluster {
    now: Instant,
    hosts: Vec<(Host, Heads)>,
    /// From, to, and the encoded message.
    wire: VecDeque<(usize, usize, Vec<u8>)>,
    requests: u8,
}

fn node(place: usize) -> NodeId {
    NodeId { region: RegionId::new(place), number: 1 }
}

impl Cluster {
    fn new() -> Cluster {
        let host = |place: usize| {
            let replicas = vec![(Shard(0), ReplicaRecord::founding([0, 1, 2, 3, 4].map(node).into()))];
            // The last has no proof that its disk is fresh, and so recovers.
            let saved = Saved { replicas, counter: (place < 4).then(Stamp::default), ..Saved::default() };
            let settings = Settings {
                shards: 1,
                large_entry: 200,
                page: 1,
                trusts_own_clock: true,
                ..Settings::default()
            };
            let mut host = Host::new(settings, node(place), saved, place as u64, Instant(0));
            (0..5).filter(|&peer| peer != place).for_each(|peer| host.link_up(Instant(0), node(peer)));
            (host, Heads::default())
        };
        let mut cluster = Cluster {
            now: Instant(0),
            hosts: (0..5).map(host).collect(),
            wire: VecDeque::new(),
            requests: 0,
        };
        cluster.step([0, 0, 0]);
        cluster
    }

    fn step(&mut self, [what, a, b]: [u8; 3]) {
        let (place, other) = (usize::from(a % 5), usize::from(b % 5));
        let (now, group) = (self.now, GroupId([b % 2; 16]));
        self.requests = self.requests.wrapping_add(1);
        let ticket = Ticket(self.requests.into());
        match what % 8 {
            0 => {
                self.now.0 += u64::from(a) * 1000;
                self.hosts.iter_mut().for_each(|(host, _)| host.tick(self.now));
                self.deliver(usize::from(!b));
            }
            1 => self.deliver(usize::from(a)),
            2 => {
                let txn = Txn {
                    tenant: Tenant::default(),
                    id: TxnId([self.requests; 16]),
                    writes: Footprint::Everything,
                    body: vec![0; b.into()].into(),
                };
                self.hosts[place].0.commit(now, ticket, group, txn, RegionId::new(place), Instant(u64::MAX));
            }
            3 => self.hosts[place].0.read(
                now,
                ticket,
                group,
                Freshness::Current,
                Footprint::Everything,
                ReadStamp::NONE,
            ),
            4 if place != other => {
                self.wire
                    .retain(|&(from, to, _)| (from, to) != (place, other) && (from, to) != (other, place));
                self.hosts[place].0.link_up(now, node(other));
                self.hosts[other].0.link_up(now, node(place));
            }
            _ => self.spoil(what, usize::from(a), b),
        }
        (0..5).for_each(|place| self.drain(place));
    }

    fn spoil(&mut self, how: u8, at: usize, byte: u8) {
        let Some((_, _, message)) = self.wire.get_mut(usize::from(how / 8)) else { return };
        let at = at % message.len();
        match how % 8 {
            5 => message[at] = byte,
            6 => message.insert(at, byte),
            // The largest numbers that there are.
            _ => drop(
                message.splice(at..=at, std::iter::repeat_n(0xff, usize::from(byte % 10)).chain([byte / 10])),
            ),
        }
    }

    fn deliver(&mut self, most: usize) {
        for _ in 0..most {
            let Some((from, to, message)) = self.wire.pop_front() else { return };
            if let Ok(message) = postcard::from_bytes(&message) {
                self.hosts[to].0.receive(self.now, node(from), message);
                self.drain(to);
            }
        }
    }

    /// Does all that a host asks for, at once.
    fn drain(&mut self, place: usize) {
        let (host, disk) = &mut self.hosts[place];
        while host.has_batch() || !host.output().jobs.is_empty() {
            if let Some(batch) = host.take_batch() {
                batch.records.into_iter().for_each(|record| disk.write(record));
                host.synced(self.now, batch.stamp.seq);
            }
            for job in std::mem::take(&mut host.output().jobs) {
                let Ok(done) = job.run(disk);
                host.done(self.now, done);
            }
        }
        let messages = std::mem::take(host.output()).messages.into_iter();
        self.wire.extend(
            messages
                .map(|(to, _, message)| (place, to.region.index(), postcard::to_stdvec(&message).unwrap())),
        );
    }
}

/// A disk with no rows and no log.
#[derive(Default)]
struct Heads(RefCell<BTreeMap<GroupId, Stored>>);

impl Heads {
    fn write(&mut self, record: Record) {
        let groups = self.0.get_mut();
        match record {
            Record::AcceptorState(group, acceptor) => groups.entry(group).or_default().acceptor = acceptor,
            Record::Vote(group, vote) => {
                let votes = &mut groups.entry(group).or_default().votes;
                votes.retain(|old| old.slot != vote.slot);
                votes.insert(votes.partition_point(|old| old.slot < vote.slot), vote);
            }
            Record::Unvote(..)
            | Record::Replica(..)
            | Record::Forget(_)
            | Record::Stop(..)
            | Record::FloorLimit(_) => {}
        }
    }

    fn set_head(&self, group: GroupId, head: Head) {
        self.0.borrow_mut().entry(group).or_default().head = head;
    }
}

impl Disk for Heads {
    type Error = Infallible;

    fn load(&self, group: GroupId) -> Result<Stored, Infallible> {
        let mut stored = self.0.borrow().get(&group).cloned().unwrap_or_default();
        stored.votes.retain(|vote| vote.slot > stored.head.applied);
        Ok(stored)
    }

    fn scan(
        &self,
        first: GroupId,
        last: GroupId,
        visit: &mut dyn FnMut(GroupId, AcceptorState, Head) -> ControlFlow<()>,
    ) -> Result<(), Infallible> {
        let groups = self.0.borrow();
        let mut groups = groups.range(first..).take_while(|(group, _)| **group <= last);
        let _ = groups.try_for_each(|(group, stored)| visit(*group, stored.acceptor, stored.head));
        Ok(())
    }

    fn advance(
        &self,
        Advance { group, entries, head, .. }: &Advance,
        _: Effort,
    ) -> Result<Advanced, Infallible> {
        self.set_head(*group, *head);
        let outcomes = entries.iter().flat_map(|entry| entry.txns.iter()).map(|_| Some(Bytes::new()));
        Ok(Advanced {
            head: *head,
            digest: Digest::default(),
            digests_before: vec![Digest::default(); entries.len()],
            outcomes: outcomes.collect(),
            is_damaged: false,
            undo: quorate_protocol::Undo::Kept(0),
        })
    }

    fn digest(&self, group: GroupId, slot: Slot) -> Result<Option<Digest>, Infallible> {
        Ok((slot <= self.load(group)?.head.applied).then(Digest::default))
    }

    fn history(&self, group: GroupId) -> Result<History, Infallible> {
        let applied = self.load(group)?.head.applied;
        Ok(History { applied, digests: vec![Digest::default()], ..History::default() })
    }

    fn keep_aside(&self, _: GroupId) -> Result<(), Infallible> {
        Ok(())
    }

    fn entry(&self, _: GroupId, _: Slot) -> Result<Option<Entry>, Infallible> {
        Ok(None)
    }

    fn export(&self, group: GroupId, _: Option<&Bytes>) -> Result<Option<Page>, Infallible> {
        Ok(Some(Page { head: self.load(group)?.head, from: None, next: None, rows: Bytes::new() }))
    }

    fn install(&self, group: GroupId, page: &Page) -> Result<(), Infallible> {
        if page.next.is_none() {
            self.set_head(group, page.head);
        }
        Ok(())
    }
}
