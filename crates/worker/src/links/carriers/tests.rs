use std::cell::Cell;
use std::collections::BTreeSet;
use std::rc::Rc;

use futures_util::FutureExt;
use quorate_protocol::{Message, NodeId, RegionId};
use quorate_transport::session::Encoded;
use tokio::io::AsyncReadExt;
use tokio::task::spawn_local;
use tokio::time::sleep;

use super::*;

const BEAT: Duration = Duration::from_millis(5);

/// The links of all partitions to one peer.
struct Pair {
    links: Vec<Link>,
    /// How many workers each end has.
    workers: [usize; 2],
}

impl Pair {
    fn new(partitions: u64, workers: [usize; 2]) -> Pair {
        let link =
            |id| Link::new(Arc::new(Session::new(id, NodeId { region: RegionId::new(0), number: 0 })), None);
        Pair { links: (0..partitions).map(link).collect(), workers }
    }

    /// Inspects the links of all partitions but those of a worker that is stuck at the peer, which keeps its bulk connections silent.
    fn inspect_beside(&mut self, beat: Duration, stuck: Option<usize>) {
        let [ours, theirs] = self.workers;
        for index in 0..self.links.len() {
            let (lower, [link, ..]) = self.links.split_at_mut(index) else { unreachable!() };
            *link.session.peers_worker.lock() = Some(index % theirs);
            link.session.heard.store(true, Relaxed);
            link.session.heard_in_bulk.iter().for_each(|it| it.store(stuck != Some(index % theirs), Relaxed));
            link.tend_sharing(beat, ours);
            assert_eq!(link.inspect(true, index % ours), None);
            let mut choice = Choice::new(link, Partition(index as u16));
            lower.iter_mut().for_each(|other| choice.offer(other));
            choice.board();
        }
    }

    fn inspect(&mut self, beat: Duration, times: u32) {
        (0..times).for_each(|_| self.inspect_beside(beat, None));
    }

    /// Has a partition send a message of about so many bytes.
    fn send(&self, partition: usize, bytes: usize) {
        let mut encoded = Encoded::default();
        let message =
            Message::Contended { group: quorate_protocol::GroupId([0; 16]), entities: vec![0; bytes] };
        encoded.set(Partition(partition as u16), message);
        self.links[partition].session.send_stream(&encoded, true);
    }

    /// The partitions whose connections are in use.
    fn carriers(&self) -> Vec<u64> {
        let carrier = |link: &Link| link.session.carrier().map_or(link.session.id, |it| it.id);
        BTreeSet::from_iter(self.links.iter().map(carrier)).into_iter().collect()
    }

    fn relayed(&self) -> Vec<u64> {
        self.links.iter().filter(|it| *it.sharing.is_relayed.borrow()).map(|it| it.session.id).collect()
    }
}

/// How many writes to sockets a second takes, in which each partition sends each peer a message at every multiple of `every`.
/// The workers wake one after another, over 2 ms.
fn writes(peers: usize, partitions: u64, workers: usize, beat: Duration, every: Duration) -> usize {
    quorate_virtual_time::run(0, async move || {
        let mut pairs = Vec::from_iter((0..peers).map(|_| Pair::new(partitions, [workers; 2])));
        pairs.iter_mut().for_each(|pair| pair.inspect(beat, 3));
        let count = Rc::new(Cell::new(0));
        for link in pairs.iter().flat_map(|pair| &pair.links) {
            let ((near, mut far), session, count) =
                (tokio::io::duplex(1 << 20), link.session.clone(), count.clone());
            spawn_local(async move { session.stream.pump(Box::new(near)).await });
            spawn_local(async move {
                while far.read_buf(&mut Vec::with_capacity(1 << 20)).await.is_ok_and(|bytes| bytes > 0) {
                    count.update(|count| count + 1);
                }
            });
        }
        sleep(Duration::from_secs(1)).await;
        count.set(0);
        for _ in 0..1000 / every.as_millis() {
            for worker in 0..workers {
                let own = (worker..partitions as usize).step_by(workers);
                own.for_each(|partition| pairs.iter().for_each(|pair| pair.send(partition, 40)));
                match worker == workers / 2 {
                    true => sleep(Duration::from_millis(1)).await,
                    false => tokio::task::yield_now().await,
                }
            }
            sleep(every - Duration::from_millis(1)).await;
        }
        count.get()
    })
}

#[test]
fn packets_grow_with_the_peers_and_not_with_the_partitions_or_the_workers() {
    for peers in [1, 4, 8] {
        for (partitions, workers) in [(1, 1), (16, 1), (16, 2), (16, 8), (64, 32)] {
            let of_pings = writes(peers, partitions, workers, Duration::ZERO, Duration::from_millis(50));
            assert!((20 * peers..=3 * 20 * peers).contains(&of_pings), "{of_pings} for {workers} workers");
            let of_votes = writes(peers, partitions, workers, BEAT, Duration::from_millis(4));
            assert!(
                (100 * peers..=201 * peers * if workers == FEW_WORKERS { 2 } else { 1 }).contains(&of_votes),
                "{of_votes} for {workers} workers"
            );
        }
    }
}

#[test]
fn few_workers_hand_nothing_over() {
    let mut pair = Pair::new(8, [2, 2]);
    let mut with = |workers| {
        pair.workers = [workers; 2];
        pair.inspect(BEAT, RELAYED_FOR + 2);
        (pair.carriers(), pair.relayed())
    };
    assert_eq!(
        [2, 4, 2, 1].map(&mut with),
        [(vec![0, 1], vec![]), (vec![0], vec![0]), (vec![0, 1], vec![]), (vec![0], vec![])]
    );
}

#[test]
fn a_peer_with_many_workers_gets_few_connections_from_a_node_with_one() {
    let mut pair = Pair::new(16, [1, 8]);
    pair.inspect(Duration::ZERO, 3);
    assert_eq!(pair.carriers(), [0, 1]);
}

#[test]
fn streams_that_would_overfill_the_trunk_take_their_own_connections() {
    let mut pair = Pair::new(4, [4, 4]);
    let mut carriers_at = |bytes| {
        for _ in 0..6 {
            (0..4).for_each(|partition| pair.send(partition, bytes));
            pair.inspect(BEAT, 1);
        }
        pair.carriers().len()
    };
    assert_eq!([TRUNK_BYTES / 5, TRUNK_BYTES * 2 / 5, TRUNK_BYTES, 1].map(&mut carriers_at), [1, 2, 4, 1]);
}

#[test]
fn a_carrier_whose_worker_is_stuck_loses_its_passengers_before_it_ends() {
    let mut pair = Pair::new(4, [4, 4]);
    pair.inspect(BEAT, 3);
    (0..45).for_each(|_| pair.inspect_beside(BEAT, Some(0)));
    assert_eq!(pair.carriers(), [0, 1]);
    let is_stranded = |link: &Link| link.session.stranded.notified().now_or_never().is_some();
    pair.links.remove(0);
    assert!(!pair.links.iter().any(is_stranded));
    pair.links.remove(0);
    assert!(pair.links.iter().all(is_stranded), "a carrier that ends may have lost its passengers' messages");
}
