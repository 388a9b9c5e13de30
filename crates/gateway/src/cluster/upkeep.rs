//! Staying in touch with the nodes: dialing them, pinging them, and grading them.

use std::rc::Rc;
use std::time::Duration;

use quorate_call::wire::{Condition, Pong, Reply, Request};
use quorate_protocol::{Instant, MAX_REGIONS, NodeId, Partition, RegionId};
use quorate_transport::uptime;
use quorate_turn::chores;
use tokio::task::{spawn_local, yield_now};
use tokio::time::{sleep, timeout};
use tonic::Status;

use super::Cluster;
use super::dial::{Dialed, is_mistake};
use super::health::{Grade, Signs};
use super::identity::ClusterId;
use super::link::Link;
use super::peer::{Lane, Line, Peer, State};
use super::shares::{HARMLESS_WAIT, Standing};

const TICK: Duration = Duration::from_millis(20);
/// A tick that takes this long shows that the gateway itself was held up.
const HELD_UP: Duration = Duration::from_millis(70);
/// A link that has calls is pinged this often, and so is a node that is not healthy.
pub(super) const PING_BUSY_EVERY: Duration = Duration::from_millis(40);
/// Every node is pinged this often. Reads need the readings of its clock.
const PING_EVERY: Duration = Duration::from_millis(300);
/// A silent link is closed after this long, since TCP might take much longer to notice that its path is back.
const MAX_SILENCE: Duration = Duration::from_secs(5);
/// A link or a node that no call has wanted for this long is let go, unless it is needed for watching.
const MAX_IDLE: Duration = Duration::from_secs(60);
/// The gateway watches all nodes of its own region, and so many of each other.
const WATCHED_ABROAD: usize = 3;
/// A node's word that it has full links or a backlog holds for this long.
const SPARES_FOR: Duration = Duration::from_secs(1);
const FIRST_REDIAL: Duration = Duration::from_millis(50);
pub(super) const LAST_REDIAL: Duration = Duration::from_millis(500);
const REVIEW_EVERY: Duration = Duration::from_secs(1);
/// A chart with a lower version is fetched only this seldom. Most are from nodes that lag, but a salvage can lower it.
const RECHART_EVERY: Duration = Duration::from_secs(10);
pub(super) const QUESTION_TIMEOUT: Duration = Duration::from_secs(3);

impl Cluster {
    /// Ends only if the nodes refuse the gateway from the start, with the reason.
    pub async fn keep_in_touch(self: &Rc<Self>) -> anyhow::Error {
        let ticking = async {
            let mut reviewed = uptime();
            self.known.ticked.set(reviewed);
            loop {
                sleep(TICK).await;
                let now = uptime();
                let elapsed = now.since(self.known.ticked.replace(now));
                if elapsed >= HELD_UP {
                    self.known.attentive_since.set(now);
                }
                if now.since(reviewed) >= REVIEW_EVERY {
                    reviewed = now;
                    self.choose_whom_to_watch(now);
                    self.renew_token();
                    self.refusals.borrow_mut().age(std::time::Instant::now());
                }
                self.tick(now, elapsed);
            }
        };
        tokio::select! { biased; mistake = self.keep_asking_seeds() => mistake, never = ticking => never }
    }

    /// Marks the nodes that must be watched as wanted, and lets those go that nobody wants.
    pub(super) fn choose_whom_to_watch(&self, now: Instant) {
        let Some(chart) = self.chart() else { return };
        for region in &chart.regions {
            let mut holds_shards = vec![false; region.nodes.len()];
            region
                .holders
                .iter()
                .for_each(|&it| holds_shards.get_mut(usize::from(it)).into_iter().for_each(|it| *it = true));
            let holders =
                Vec::from_iter(region.nodes.iter().zip(holds_shards).filter(|it| it.1).map(|it| it.0.0));
            let is_home = holders.first().map(|node| node.region) == self.known.home.get();
            let count = if is_home { holders.len() } else { holders.len().min(WATCHED_ABROAD) };
            let watched = holders.iter().cycle().skip(self.lot % holders.len().max(1)).take(count);
            watched.filter_map(|&node| self.peer(node)).for_each(|peer| peer.state.borrow_mut().wanted = now);
        }
        self.known.peers.borrow_mut().retain(|_, peer| {
            let state = &mut *peer.state.borrow_mut();
            let (is_wanted, first) = (now.since(state.wanted) < MAX_IDLE, state.any_link());
            let is_first = |link| first.as_ref().is_some_and(|first| Rc::as_ptr(first) == link);
            state.lines.retain(|it| {
                is_wanted && (is_first(Rc::as_ptr(&it.link)) || now.since(it.link.used.get()) < MAX_IDLE)
            });
            is_wanted
        });
    }

    fn tick(self: &Rc<Self>, now: Instant, elapsed: Duration) {
        let peers = Vec::from_iter(self.known.peers.borrow().values().cloned());
        self.measure_regions(&peers);
        let holds_calls = |line: &Line| line.link.window.borrow().holds_calls;
        self.known
            .lacks_credit
            .set(peers.iter().any(|peer| peer.state.borrow().lines.iter().any(holds_calls)));
        tend_windows(&peers, now, elapsed);
        let elapsed = elapsed.min(HELD_UP);
        for peer in &peers {
            self.ping_if_due(peer, now);
            peer.state.borrow().lines.iter().for_each(|line| line.link.rouse(now + 2 * TICK));
            if peer.state.borrow().any_link().is_none() {
                self.dial(peer, Lane::Worker(self.lot as u16), now);
            }
            self.grade(peer, now, elapsed);
            let wait = peer.state.borrow().wait();
            peer.state.borrow_mut().wide.adjust(wait, elapsed);
            self.tend_places(peer, now, elapsed);
        }
        self.adjust_shares(now, elapsed);
    }

    fn adjust_shares(&self, now: Instant, elapsed: Duration) {
        let (peers, mut nodes) = (self.known.peers.borrow(), Vec::new());
        // Of a node that gets few calls or none, little is known. It is taken to be no quicker than most.
        let mut waits = Vec::from_iter(peers.values().map(|peer| peer.state.borrow().wait()));
        waits.sort_unstable();
        let typical = waits.get(waits.len() / 2).copied().unwrap_or_default();
        let standing = |id| match peers.get(&id).map(|peer| (peer.grade.get(), peer.state.borrow())) {
            Some((grade, state)) => state.health.standing(now, grade, state.wait(), typical),
            None => Standing::Serving { wait: typical, peak: typical },
        };
        for (holders, shares) in self.known.shares.borrow_mut().iter_mut() {
            let of =
                |&region: &RegionId| (region, standing(NodeId { region, number: holders[region.index()] }));
            nodes.splice(.., self.known.nearest_first.borrow().iter().map(of));
            if let [(_, home), others @ ..] = &nodes[..] {
                shares.adjust(elapsed, *home, others);
                if self.known.is_way_abroad_full.get() {
                    shares.hurry_home(*home);
                }
            }
        }
    }

    fn measure_regions(&self, peers: &[Rc<Peer>]) {
        let regions = self.chart().map_or(0, |chart| chart.regions.len());
        let (mut distances, mut paths) = (vec![Duration::MAX; regions], vec![None; regions]);
        let (mut are_all_full, mut is_any_narrow) = (None, false);
        let (mut with_room, mut without_room) = (0, 0);
        for peer in peers {
            let (health, region) = (&peer.state.borrow().health, peer.id.region);
            let Some(((shortest, is_full), path)) = health.way().zip(health.path()) else { continue };
            distances[region.index()] = shortest.min(distances[region.index()]);
            paths[region.index()] = paths[region.index()].into_iter().chain([(path, region)]).min();
            let is_abroad = self.known.home.get() != Some(region);
            let has_room = peer.grade.get() < Grade::Unwell && health.has_room();
            *(if has_room { &mut with_room } else { &mut without_room }) += u32::from(is_abroad);
            if is_abroad && !peer.grade.get().is_failing() {
                *are_all_full.get_or_insert(true) &= is_full;
            }
            // A network that queues each connection apart delays only the busiest.
            let is_narrow = |Line { link, .. }: &Line| link.window.borrow().is_narrow(link.heard.get());
            is_any_narrow |= is_abroad && peer.state.borrow().lines.iter().any(is_narrow);
        }
        self.known.is_room_abroad.set(with_room > without_room);
        self.known.is_way_abroad_full.set(are_all_full == Some(true) || is_any_narrow);
        let to_home = self.known.home.get().and_then(|home| paths[home.index()]);
        let mut paths = Vec::from_iter(paths.into_iter().flatten());
        paths.sort_unstable();
        self.known.hedging.round.set(paths.get(regions / 2).map_or(Duration::ZERO, |it| it.0));
        // Two regions that are about as near must not take turns.
        if let Some(&(path, nearest)) = paths.first().filter(|_| self.region_name.is_none())
            && to_home.is_none_or(|(to_home, _)| 2 * path + Duration::from_millis(2) < to_home)
        {
            self.known.home.set(Some(nearest));
        }
        let mut order = Vec::from_iter((0..regions).map(RegionId::new));
        order.sort_by_key(|&region| (self.known.home.get() != Some(region), distances[region.index()]));
        self.known.nearest_first.replace(order);
        self.known.distances.replace(distances);
    }

    /// The most of a link's `round_trip` that may be put down to its path. Links that share a narrow way would each take the
    /// others' queue for a longer path, and add to it. So none allows for more of a detour than all that are queueing have found.
    fn longest_path(&self, region: RegionId, link: &Rc<Link>, round_trip: Duration) -> Duration {
        let distances = self.known.distances.borrow();
        let distance = |region: RegionId| distances.get(region.index()).copied().unwrap_or(Duration::MAX);
        let mut detour = round_trip.saturating_sub(distance(region));
        if detour > HARMLESS_WAIT {
            for peer in self.known.peers.borrow().values() {
                let lines = &peer.state.borrow().lines;
                let others = lines.iter().filter(|it| !Rc::ptr_eq(&it.link, link));
                let paths = others.filter_map(|it| it.link.window.borrow().path_if_queueing());
                detour =
                    paths.map(|it| it.saturating_sub(distance(peer.id.region))).fold(detour, Duration::min);
            }
        }
        distance(region) + detour
    }

    fn grade(&self, peer: &Peer, now: Instant, elapsed: Duration) {
        let is_home = self.known.home.get() == Some(peer.id.region);
        let state = &mut *peer.state.borrow_mut();
        let signs = Signs {
            are_links_full: is_home && now < state.spares_until,
            is_way_abroad_full: is_home && self.known.is_way_abroad_full.get(),
            lacks_credit: self.known.lacks_credit.get(),
            ..state.signs(now, self.known.attentive_since.get())
        };
        if signs.silence >= MAX_SILENCE {
            state.lines.iter().for_each(|line| line.link.close());
        }
        // A node that has never answered has not relapsed. It may just be starting, together with the gateway.
        let elapsed = if state.has_served { elapsed } else { Duration::ZERO };
        let grade = state.health.judge(now, elapsed, signs);
        state.has_served |= grade == Grade::Healthy && !state.lines.is_empty();
        let before = peer.grade.replace(grade);
        if before != grade {
            tracing::debug!(
                node = peer.name,
                ?grade,
                why = state.trouble.as_ref().map(Status::message),
                "graded"
            );
            if state.has_served && before.max(grade) >= Grade::CutOff {
                tracing::info!(node = peer.name, ?grade, "a node's health has changed");
            }
            if grade > before {
                state.lines.iter().for_each(|line| line.link.credits.borrow_mut().dismiss());
            }
            self.known.changed.notify_waiters();
        }
    }

    /// Sends the pings that cannot go [with a call](Cluster::link_to).
    fn ping_if_due(self: &Rc<Self>, peer: &Rc<Peer>, now: Instant) {
        let State { lines, carrier, .. } = &mut *peer.state.borrow_mut();
        let pinged = || lines.iter().filter(|line| line.lane != Lane::Bulk).map(|line| line.pinged);
        let every = if peer.grade.get() == Grade::Healthy { PING_EVERY } else { PING_BUSY_EVERY };
        // A node's idle links take turns, unless their workers get calls through another.
        let turns = if carrier.is_some() { 1 } else { pinged().count() as u32 };
        let next = pinged().min().filter(|&oldest| {
            now.since(oldest) >= every * turns || pinged().all(|at| now.since(at) >= every)
        });
        for line in lines {
            if line.lane == Lane::Bulk {
                line.probe_bulk(now, self.known.attentive_since.get());
            }
            let has_fallen_silent = now.since(line.pinged.max(line.link.heard.get())) >= PING_BUSY_EVERY
                && line.link.is_awaited();
            if next == Some(line.pinged) || has_fallen_silent {
                self.ping(peer, line, now);
            }
        }
    }

    /// Pings a link, unless it has been pinged within that time.
    pub(super) fn ping_unless_within(
        self: &Rc<Self>,
        peer: &Rc<Peer>,
        link: &Rc<Link>,
        span: Duration,
        now: Instant,
    ) {
        let is_due = |line: &&mut Line| Rc::ptr_eq(&line.link, link) && now.since(line.pinged) >= span;
        if let Some(line) = peer.state.borrow_mut().lines.iter_mut().find(is_due) {
            self.ping(peer, line, now);
        }
    }

    fn ping(self: &Rc<Self>, peer: &Rc<Peer>, line: &mut Line, now: Instant) {
        if line.lane == Lane::Bulk || line.awaits_pong {
            return;
        }
        (line.pinged, line.awaits_pong) = (now, true);
        line.link.window.borrow_mut().note_ping(now);
        let (cluster, peer, link) = (self.clone(), peer.clone(), line.link.clone());
        let asking = link.ask("", &Request::Ping);
        spawn_local(async move {
            let Some(Reply::Pong(mut pong, behind)) = asking.await else { return link.close() };
            if pong.condition == Condition::Refusing && cluster.has_a_newer_token(&peer, now) {
                pong.condition = Condition::Unwell;
            }
            peer.state.borrow_mut().hear(&link, &pong, uptime());
            peer.state.borrow_mut().note_behind(&link, behind.unwrap_or_default());
            cluster.learn(&peer, &link, &pong, now);
            link.serve(uptime());
            // Commits are answered late, so only pongs may give credit for them. The next ping goes behind those that have just got some.
            if link.window.borrow().holds_calls {
                yield_now().await;
                cluster.ping_unless_within(&peer, &link, Duration::ZERO, uptime());
            }
        });
    }

    /// Takes in what a pong says of the node's speed, and of the cluster.
    pub(super) fn learn(self: &Rc<Self>, peer: &Peer, link: &Rc<Link>, pong: &Pong, asked: Instant) {
        let (known, now) = (&self.known, uptime());
        let is_sparing = pong.are_links_full || pong.has_backlog;
        peer.state.borrow_mut().health.note_load(pong.is_overloaded || is_sparing);
        if pong.is_overloaded || is_sparing {
            peer.state.borrow_mut().holds_back_until = now + SPARES_FOR;
        }
        link.credits.borrow_mut().is_node_full = now < peer.state.borrow().holds_back_until;
        // A gateway that was held up meanwhile has not measured the node.
        let unticked = now.since(known.ticked.get());
        if asked >= known.attentive_since.get() && unticked < HELD_UP {
            peer.state.borrow_mut().measure(link, pong, now);
        }
        link.window.borrow_mut().note_hold_up(known.ticked.get() + TICK, now);
        if is_sparing {
            peer.state.borrow_mut().spares_until = now + SPARES_FOR;
        }
        if pong.are_links_full {
            peer.state.borrow_mut().full_until = now + SPARES_FOR;
        }
        // A link cannot tell a queue that many share from a longer path, or from its node's lag, but the node can. If each link
        // made room for the others' queue, it would grow without end (bug 6930).
        let longest_path = self.longest_path(peer.id.region, link, now.since(asked));
        let longest_path = longest_path.min(peer.state.borrow().longest_path(now));
        let lag = if pong.are_links_full { Duration::ZERO } else { pong.lag };
        link.window.borrow_mut().note_pong(now, now.since(asked), lag, longest_path);
        if let Some(time) = pong.running_time
            && known.running_time.get().is_none_or(|(_, last)| last <= asked)
            && known
                .running_time
                .replace(Some((time, asked)))
                .is_none_or(|(_, last)| now.since(last) > REVIEW_EVERY)
        {
            known.changed.notify_waiters();
        }
        self.grade(peer, now, Duration::ZERO);
        let ours = self.chart().map_or(0, |chart| chart.version);
        let pause = if pong.chart > ours { REVIEW_EVERY } else { RECHART_EVERY };
        if pong.chart != ours
            && peer.grade.get() < Grade::Unwell
            && now.since(known.chart_asked.get()) >= pause
        {
            known.chart_asked.set(now);
            let (cluster, asking) = (self.clone(), link.ask("", &Request::Chart));
            spawn_local(async move {
                if let Some(Reply::Chart(chart)) = asking.await {
                    cluster.known.chart.replace(Some(Rc::new(chart)));
                    cluster.known.shares.borrow_mut().retain(|_, shares| !shares.is_whole());
                }
            });
        }
    }

    /// Begins to open a link, unless a dial is in progress or has just failed.
    pub(super) fn dial(self: &Rc<Self>, peer: &Rc<Peer>, lane: Lane, now: Instant) {
        let state = &mut *peer.state.borrow_mut();
        if state.dialing_since.is_none() && now >= state.next_dial {
            state.dialing_since = Some(now);
            spawn_local(self.clone().keep_link(peer.clone(), lane));
        }
    }

    /// Opens a link, and carries it until it ends.
    async fn keep_link(self: Rc<Self>, peer: Rc<Peer>, lane: Lane) {
        let (dialed, link) = (self.reach(&peer, lane).await, Rc::<Link>::default());
        peer.state.borrow_mut().dialing_since = None;
        let trouble = match dialed {
            Ok(Dialed { connection, welcome, asked, token }) => {
                link.token.replace(token);
                peer.state.borrow_mut().add(lane, link.clone(), &welcome, asked, uptime());
                self.learn(&peer, &link, &welcome.pong, asked);
                self.known.changed.notify_waiters();
                Status::unavailable(link.carry(connection, &self.known.changed).await)
            }
            Err(why) => why,
        };
        {
            let state = &mut *peer.state.borrow_mut();
            state.lines.retain(|line| !Rc::ptr_eq(&line.link, &link));
            if is_mistake(&trouble) && !state.trouble.as_ref().is_some_and(is_mistake) {
                tracing::warn!(
                    node = peer.name,
                    address = state.address,
                    "cannot use a node: {}",
                    trouble.message()
                );
            }
            state.next_dial = uptime() + LAST_REDIAL.min(FIRST_REDIAL * (1 << state.failed_dials));
            (state.trouble, state.failed_dials) = (Some(trouble), (state.failed_dials + 1).min(8));
        }
        // A node that was let go as idle is not down.
        if self.known.peers.borrow().get(&peer.id).is_some_and(|it| Rc::ptr_eq(it, &peer)) {
            self.grade(&peer, uptime(), Duration::ZERO);
        }
    }

    /// Dials the node's last address, and if that fails, the one that other nodes know.
    async fn reach(&self, peer: &Peer, lane: Lane) -> Result<Dialed, Status> {
        let partition =
            Partition(if let Lane::Worker(partition) = lane { partition } else { self.lot as u16 });
        let proxy = self.wan_proxy.filter(|_| self.known.home.get() != Some(peer.id.region));
        let dial = async |address: &str| {
            let dialed = self.dialer.dial(address, partition, proxy).await?;
            self.served.admit(ClusterId::of(&dialed.welcome))?;
            let is_another = || Status::unavailable(format!("another node answers at {address}"));
            Some(dialed).filter(|it| it.welcome.node == peer.id).ok_or_else(is_another)
        };
        let last = peer.state.borrow().address.clone();
        let mut dialed = match &last {
            Some(address) => dial(address).await,
            None => Err(Status::unavailable("no other node knows its address")),
        };
        if dialed.is_err()
            && let Some(address) = self.locate(peer).await.filter(|address| last.as_ref() != Some(address))
        {
            dialed = dial(&address).await;
            if dialed.is_ok() {
                peer.state.borrow_mut().address = Some(address);
            }
        }
        dialed
    }

    /// Asks a healthy node for another's address, if possible in that one's region, since the gateway's own may be going dark.
    /// At the start, none is connected yet.
    async fn locate(&self, wanted: &Peer) -> Option<String> {
        let link = || {
            let peers = self.known.peers.borrow();
            let connected =
                peers.values().filter_map(|peer| Some((peer.id, peer.state.borrow().any_link()?)));
            let rank =
                |id: NodeId| (self.rank(id, None).grade, id.region != wanted.id.region, self.rank(id, None));
            Some(connected.min_by_key(|&(id, _)| rank(id))?.1)
        };
        let link = self.wait_for(LAST_REDIAL, link).await.ok()?;
        match timeout(QUESTION_TIMEOUT, link.ask("", &Request::Locate(wanted.id))).await {
            Ok(Some(Reply::Address(address))) => Some(address),
            _ => None,
        }
    }

    /// Whether a node that has refused the token of what was `sent` then has been given another since.
    pub(super) fn has_a_newer_token(&self, peer: &Peer, sent: Instant) -> bool {
        self.renew_token();
        peer.state.borrow().token_renewed >= sent
    }

    /// Gives every link the token that the file has now. Calls in progress keep the old one.
    fn renew_token(&self) {
        let Some(token @ Some(_)) = chores::note("reading the token", self.dialer.token()) else { return };
        for peer in self.known.peers.borrow().values() {
            let state = &mut *peer.state.borrow_mut();
            for line in state.lines.iter().filter(|line| line.link.token.borrow().is_some()) {
                if line.link.token.replace(token.clone()) != token {
                    line.link.tell(&Request::Hello(token.clone()));
                    state.token_renewed = uptime();
                }
            }
        }
    }
}

/// Tells the windows of silences and hold-ups, and passes on the credit of calls that were woken and have gone elsewhere.
fn tend_windows(peers: &[Rc<Peer>], now: Instant, elapsed: Duration) {
    let for_each_link = |act: &mut dyn FnMut(usize, &Link)| {
        for peer in peers {
            peer.state.borrow().lines.iter().for_each(|line| act(peer.id.region.index(), &line.link));
        }
    };
    let [mut heard, mut unhindered] = [[Instant(0); MAX_REGIONS]; 2];
    for_each_link(&mut |region, link| {
        heard[region] = heard[region].max(link.heard.get());
        unhindered[region] = unhindered[region].max(link.window.borrow().unhindered);
    });
    let is_silent = |since| now.since(since) >= 2 * TICK;
    for_each_link(&mut |region, link| {
        let (window, own) = (&mut *link.window.borrow_mut(), link.heard.get());
        // Links that share a narrow way are silent by turns, but never all at once, and none of their pings is quick.
        if is_silent(heard[region]) || (is_silent(own) && unhindered[region] > own) {
            window.note_silence(elapsed);
        }
        window.note_hold_up(now - elapsed + TICK, now);
    });
    for_each_link(&mut |_, link| {
        link.serve(now);
        link.credits.borrow_mut().forget_the_idle();
    });
}
