//! Taking one call to a node that answers it.
//!
//! A call goes to the best replica of its group. It *fails over* to the next if its node is failing or its link breaks. As
//! far as the budget allows, it is also *hedged* if it takes unusually long, and tried elsewhere after a refusal.
//! Each copy needs credit on its link. The first waits for that, and a further one is sent only when there is some.
//!
//! Every copy that has left is accounted for: the caller hears that nothing was done only if each node has said so.

use std::borrow::Cow;
use std::future::poll_fn;
use std::pin::Pin;
use std::rc::Rc;
use std::task::Poll;
use std::time::Duration;

use bytes::Bytes;
use quorate_admission::{Class, Rejected};
use quorate_call::wire::{self, Foreign, Needs, Reply, Request};
use quorate_call::{Answer, Order, failed_harmlessly, project_of};
use quorate_protocol::{GroupId, Instant, NodeId, Shard, Tenant};
use quorate_route::{Error, Holders, WRITE_LIFE};
use quorate_transport::uptime;
use quorate_turn::admission::count_refusal;
use smallvec::SmallVec;
use tokio::time::timeout;
use tonic::{Code, Status};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::Cluster;
use super::credit::{Flow, Kind, Seniority};
use super::dial::bad_token;
use super::health::Grade;
use super::link::{Asked, Link};
use super::peer::Peer;
use super::repair::Place;
use super::upkeep::PING_BUSY_EVERY;
use crate::calls::{Answered, Limit, Nodes};
use crate::metrics::count_further_copy;

/// A call that has nowhere to go looks again after this long, if nothing changes sooner.
pub(super) const PAUSE: Duration = Duration::from_millis(50);
/// A call waits for credit or a place until it has only one in so many parts of its time left. It is then refused, and is not in doubt.
const PARTS_OF_ITS_TIME: u32 = 6;
const LINK_IS_FULL: &str = "the gateway is given more than its connection to a node carries: spread the clients over more machines, or add nodes";
const UNDER_REPAIR: &str = "every region is still catching up on this group's shard, and takes only a few of its calls meanwhile: `quorate status` shows how far they are";
/// A transaction begins at a running time that is no older than this.
const MAX_TIME_AGE: Duration = Duration::from_secs(5);
/// One that is no older than this can be carried forward to the present.
const FRESH_TIME_AGE: Duration = Duration::from_secs(1);

/// A copy's node, its reply, and to which process it was sent, and when.
type Running = (Rc<Peer>, Asked, u64, Instant);

/// The copies of one call.
struct Copies<'a> {
    cluster: &'a Rc<Cluster>,
    group: Option<GroupId>,
    order: &'a Order,
    /// When the gateway gives up, by its boot clock. No copy does anything later.
    expires: Instant,
    running: SmallVec<[Running; 2]>,
    /// A copy that has ended may have had an effect.
    is_in_doubt: bool,
    /// What has kept the last copy back.
    obstacle: Option<Obstacle>,
    /// It has one if its shard was under repair.
    place: Option<Place>,
    /// Whose credit its copies need, if any.
    flow: Option<Flow>,
    /// It has one once it has waited for a link.
    seniority: Option<Seniority>,
    /// Whether a link has just woken it, so that it may pass the calls that still wait.
    has_its_turn: bool,
}

enum Obstacle {
    /// This link to this node has no room, or no credit for this flow.
    Link(Rc<Peer>, Rc<Link>, Flow),
    /// The group's shard is under repair, and this node has no place for another such call.
    Repair(Rc<Peer>, Shard, GroupId),
}

impl<'a> Copies<'a> {
    fn new(cluster: &'a Rc<Cluster>, group: Option<GroupId>, order: &'a Order, limit: &Limit) -> Self {
        let expires = match limit {
            Limit::Read(deadline) => uptime() + deadline.saturating_duration_since(std::time::Instant::now()),
            Limit::Write(life) => life.expires(),
        };
        let is_retry = || cluster.refusals.borrow_mut().take(|| hash_of(order));
        // A read is cheap, and its bytes do not tell its retry from another client's new read.
        let flow = Flow::of(order).map(|it| {
            if it.kind != Kind::Read && is_retry() { Flow { kind: Kind::Retry, ..it } } else { it }
        });
        Copies {
            flow,
            seniority: None,
            has_its_turn: false,
            cluster,
            group,
            order,
            expires,
            running: SmallVec::new(),
            is_in_doubt: false,
            obstacle: None,
            place: None,
        }
    }

    /// Sends a copy, unless the node has no link with room for it yet, or no place.
    fn send(&mut self, peer: &Rc<Peer>, now: Instant) -> bool {
        let is_large = self.order.size() > wire::LARGE;
        let Some(link) = self.cluster.link_to(peer, self.group, is_large, now) else { return false };
        let mut place = None;
        if self.place.is_none()
            && let Some(group) = self.group
            && let Some(shard) = self.cluster.shard_to_wait_for(self.order, group, peer)
        {
            place = peer.places.take();
            if place.is_none() {
                self.obstacle = Some(Obstacle::Repair(peer.clone(), shard, group));
                return false;
            }
        }
        if let Some(flow) = self.flow {
            let has_credit = link.credits.borrow().allow(flow, std::mem::take(&mut self.has_its_turn));
            let is_open = link.window.borrow().is_open();
            if !is_open {
                link.window.borrow_mut().holds_calls |= has_credit;
                self.cluster.ping_unless_within(peer, &link, Duration::ZERO, now);
            }
            if !(is_open && has_credit) {
                self.obstacle = Some(Obstacle::Link(peer.clone(), link, flow));
                return false;
            }
        }
        self.place = self.place.take().or(place);
        let project = is_large.then(|| project_of(self.order.method, &self.order.request)).flatten();
        let asked =
            link.ask(project.unwrap_or_default(), &self.cluster.wrap(self.order, peer, now, self.expires));
        self.running.push((peer.clone(), asked.on_credit(self.flow, now), peer.state.borrow().process, now));
        peer.sent.inc();
        true
    }

    /// Sends a call that has long waited for a `full` node to the best other that has room, and returns that one.
    fn move_on(&mut self, full: &Peer, asked: &[NodeId], now: Instant) -> Option<NodeId> {
        self.flow.filter(|it| it.kind != Kind::Retry)?;
        let (cluster, known) = (self.cluster, &self.cluster.known);
        let mut passed = SmallVec::<[NodeId; 8]>::from_iter(asked.iter().copied().chain([full.id]));
        let has_room = |it: &Rc<Peer>| it.grade.get() < Grade::Unwell && it.state.borrow().health.has_room();
        let home = self.group.zip(known.home.get()).and_then(|(group, home)| cluster.holder(group, home));
        let home = home.filter(|it| !passed.contains(it)).and_then(|it| cluster.peer(it)).filter(has_room);
        // Unless the node says that it is full, the queue may be one that the ways to all regions share. A call costs more
        // abroad, so unless most nodes there have room, it is paid for as a hedge is.
        let may_go_abroad = now < full.state.borrow().holds_back_until
            && (known.is_room_abroad.get() || known.hedging.spend());
        let best_first =
            std::iter::from_fn(|| cluster.choose(self.group, &passed).inspect(|it| passed.push(it.id)));
        let others = if may_go_abroad { known.nearest_first.borrow().len() - 1 } else { 0 };
        let next = best_first.take(others).find(has_room).or(home)?;
        self.send(&next, now).then_some(next.id)
    }

    /// Waits `until` then for the obstacle to go, and returns whether it has. The call `began` at that time.
    async fn wait_for(&mut self, obstacle: &Obstacle, began: Instant, until: Duration) -> bool {
        match obstacle {
            Obstacle::Link(_, link, flow) => {
                let waits = &self.cluster.waits;
                let seniority =
                    *self.seniority.get_or_insert_with(|| (began, waits.replace(waits.get() + 1)));
                let turn = timeout(until, link.wait(*flow, seniority)).await;
                self.has_its_turn = turn == Ok(true);
                turn.is_ok()
            }
            Obstacle::Repair(peer, shard, group) => {
                timeout(until, peer.places.wait(*shard, *group)).await.is_ok()
            }
        }
    }

    /// The error of a call that has waited for as long as it may.
    fn give_up(&self, obstacle: Obstacle, now: Instant) -> Error {
        if self.flow.is_some_and(|it| it.kind != Kind::Read) {
            self.cluster.refusals.borrow_mut().note(std::time::Instant::now(), hash_of(self.order));
        }
        let (sent, mut why) = (self.has_strays(), UNDER_REPAIR);
        let readiness = self.cluster.readiness();
        if let Obstacle::Link(peer, link, flow) = obstacle {
            link.credits.borrow_mut().note_refusal(now, flow);
            if readiness.is_ok() && !link.credits.borrow().allow(flow, true) {
                let class = if flow.kind == Kind::Read { Class::Call } else { Class::Commit };
                let rejected = count_refusal(Rejected::new(class, quorate_admission::Limit::Queue));
                return Error::Overloaded { node: peer.name.clone(), rejected, sent };
            }
            why = LINK_IS_FULL;
        }
        Error::Unavailable { why: readiness.err().unwrap_or_else(|| why.into()), sent }
    }

    /// Waits until a copy ends, the cluster changes, or it is time to `look` again. Returns the copy's node and its
    /// answer, which is `None` if its link has broken, or the token that it has refused has been replaced.
    async fn wait(&mut self, now: Instant, look: Duration) -> Option<(Rc<Peer>, Option<Answer>)> {
        // A link rouses its calls a little before their time.
        let needs_a_timer = look <= PAUSE || self.running.is_empty();
        let ended = poll_fn(|cx| {
            let poll = |(place, (_, asked, ..)): (usize, &mut Running)| match Pin::new(asked).poll(cx) {
                Poll::Ready(reply) => Some((place, reply)),
                Poll::Pending => None,
            };
            let ended = self.running.iter_mut().enumerate().find_map(poll);
            let is_over =
                ended.is_some() || self.running.iter().any(|(_, asked, ..)| asked.is_roused(now + look));
            if is_over { Poll::Ready(ended) } else { Poll::Pending }
        });
        let (place, reply) = match needs_a_timer {
            false => ended.await,
            true => {
                let changed = self.cluster.known.changed.notified();
                let either = async {
                    tokio::select! { biased; ended = ended => ended, () = changed => None }
                };
                Box::pin(timeout(look, either)).await.ok()?
            }
        }?;
        let answer = match reply {
            Some(Reply::Answer(answer)) => Some(answer),
            Some(Reply::Refusal(code, why)) => Some(Answer::refusal(refusal(code, why))),
            _ => None,
        };
        self.is_in_doubt |= answer.is_none();
        let (peer, _, process, sent) = self.running.swap_remove(place);
        quorate_trace::with_current(|it| it.note_answer(&peer.name, answer.as_ref().and_then(|it| it.spent)));
        if let (Some(sight), Some(Answer { result: Ok(_), source, .. })) = (&self.order.sight, &answer) {
            self.cluster.shown.note(sight, (process, *source), sent, uptime());
        }
        let is_unauthenticated = |it: &Answer| {
            it.result.as_ref().is_err_and(|why| why.0 == Code::Unauthenticated as i32)
                && !it.may_take_effect()
        };
        Some((
            peer.clone(),
            answer.filter(|it| !(is_unauthenticated(it) && self.cluster.has_a_newer_token(&peer, sent))),
        ))
    }

    fn has_strays(&self) -> bool {
        self.is_in_doubt || !self.running.is_empty()
    }

    fn conclude(&self, node: NodeId, answer: Answer) -> Answered {
        Answered { node, answer, has_strays: self.has_strays() }
    }
}

fn hash_of(order: &Order) -> u64 {
    xxh3_64_with_seed(&order.request, order.project.0)
}

pub(super) fn refusal(code: i32, why: String) -> Status {
    match Code::from(code) {
        Code::Unauthenticated => bad_token(true),
        code => Status::new(code, why),
    }
}

impl Nodes for Rc<Cluster> {
    async fn to_group(
        &self,
        group: Option<GroupId>,
        order: &Order,
        may_hedge: bool,
        limit: Limit,
    ) -> Result<Answered, Error> {
        let (mut copies, is_write) =
            (Copies::new(self, group, order, &limit), matches!(limit, Limit::Write(_)));
        let (hedging, began) = (&self.known.hedging, uptime());
        let mut hedge_at =
            (may_hedge && order.size() <= wire::LARGE).then(|| began + hedging.wait_for(order, is_write));
        // The nodes that have a copy or have refused one, and the last refusal.
        let (mut asked, mut refused) = (SmallVec::<[NodeId; 4]>::new(), None);
        // A call that waits looks for room elsewhere when it would be hedged, and again whenever it has waited twice as long.
        let (mut now, mut cause, mut patience) = (began, None, None);
        while now < copies.expires {
            let best_running = copies.running.iter().map(|(peer, ..)| peer.grade.get()).min();
            let is_hedge_due = hedge_at.take_if(|at| now >= *at).is_some();
            let mut look = hedge_at.map_or(copies.expires, |at| at.min(copies.expires)).since(now);
            if best_running.is_none_or(Grade::is_failing) {
                // A query without an ancestor has longer, but only while a node works on it.
                if order.method.reads() && now.since(began) >= WRITE_LIFE {
                    break;
                }
                let next = self
                    .choose(group, &asked)
                    .filter(|it| best_running.is_none_or(|best| it.may_stand_in_for(best)));
                let is_hopeless =
                    best_running.is_none() && next.as_ref().is_none_or(|it| it.grade.get() >= Grade::CutOff);
                if is_hopeless {
                    let of_token = || Some((next.as_ref()?.id, Answer::refusal(self.refusal_of_token()?)));
                    if let Some((node, answer)) = refused.take().or_else(of_token) {
                        return Ok(copies.conclude(node, answer));
                    }
                }
                copies.obstacle = None;
                match next.filter(|next| copies.send(next, now)) {
                    Some(next) => {
                        asked.push(next.id);
                        cause.replace("failover").inspect(|cause| count_further_copy(cause));
                    }
                    None if best_running.is_none()
                        && let Some(obstacle) = copies.obstacle.take() =>
                    {
                        let time = WRITE_LIFE.min(copies.expires.since(began));
                        let last = began + (time - time / PARTS_OF_ITS_TIME);
                        let stays = patience.get_or_insert_with(|| hedging.wait_for(order, is_write));
                        let until = last.min(began + *stays);
                        let is_over = now >= last
                            || !Box::pin(copies.wait_for(&obstacle, began, until.since(now))).await;
                        now = uptime();
                        if is_over && (until == last || now >= last) {
                            return Err(copies.give_up(obstacle, now));
                        }
                        if is_over && let Obstacle::Link(full, ..) = obstacle {
                            asked.extend(copies.move_on(&full, &asked, now));
                        }
                        if is_over {
                            (*stays, hedge_at) = (2 * now.since(began), None);
                        }
                        continue;
                    }
                    None => look = look.min(PAUSE),
                }
            } else if is_hedge_due
                && let Some(next) = self.choose(group, &asked).filter(|it| it.grade.get() < Grade::Unwell)
                && next.state.borrow().health.has_room()
                && self.pay_for_a_copy(group, copies.running[0].0.id, now)
                && copies.send(&next, now)
            {
                asked.push(next.id);
                count_further_copy("hedge");
            }
            let ended = copies.wait(now, look).await;
            now = uptime();
            match ended {
                Some((peer, Some(answer))) if !answer.may_differ_elsewhere() => {
                    if answer.result.is_ok() {
                        hedging.note_success(is_write, now.since(began));
                    }
                    return Ok(copies.conclude(peer.id, answer));
                }
                Some((peer, Some(answer))) => {
                    // A healthy node has tried its best already. When all regions are overloaded, asking each in turn
                    // would only make that worse. And a copy that has no time to be answered would leave a write in doubt.
                    let has_stand_in =
                        |grade| self.choose(group, &asked).is_some_and(|it| it.may_stand_in_for(grade));
                    let is_worth_another = || match peer.grade.get() {
                        _ if copies.expires.since(now) < now.since(began) => false,
                        grade if !has_stand_in(grade) => false,
                        Grade::Healthy => {
                            may_hedge && refused.is_none() && self.pay_for_a_copy(group, peer.id, now)
                        }
                        _ => true,
                    };
                    if copies.running.is_empty() && !is_worth_another() {
                        return Ok(copies.conclude(peer.id, answer));
                    }
                    copies.is_in_doubt |= answer.may_take_effect();
                    (refused, cause) = (Some((peer.id, answer)), Some("refusal"));
                }
                Some((peer, None)) => asked.retain(|node| *node != peer.id),
                None => {}
            }
        }
        let sent = copies.has_strays();
        refused.map(|(node, answer)| copies.conclude(node, answer)).ok_or_else(|| match self.readiness() {
            Ok(()) => Error::Deadline { sent },
            Err(why) => Error::Unavailable { why, sent },
        })
    }

    async fn to_home(
        &self,
        node: NodeId,
        group: GroupId,
        order: &Order,
        limit: Limit,
    ) -> Result<Answered, Error> {
        let mut copies = Copies::new(self, Some(group), order, &limit);
        let home = self.peer(node).ok_or_else(|| self.unavailable(false))?;
        let began = uptime();
        let mut now = began;
        while now < copies.expires && !copies.is_in_doubt {
            // A home without a majority can still answer reads, from its snapshot. And while all nodes are failing, the
            // home is as likely to recover as any.
            let is_failing =
                home.grade.get() >= if order.method.reads() { Grade::Silent } else { Grade::CutOff };
            let is_lost = || match home.grade.get() {
                Grade::Down => true,
                // A majority that is only slow makes all nodes say so. One that really has none refuses the commit itself.
                Grade::CutOff if copies.running.is_empty() => {
                    self.choose(Some(group), &[node]).is_none_or(|other| other.grade.get() != Grade::CutOff)
                }
                Grade::Silent if home.state.borrow().has_just_served(self.partition_of(Some(group)), now) => {
                    false
                }
                _ => self.choose(Some(group), &[node]).is_some_and(|other| !other.grade.get().is_failing()),
            };
            if is_failing && is_lost() {
                break;
            }
            let is_sent = !copies.running.is_empty() || copies.send(&home, now);
            let left = copies.expires.since(now);
            let ended = copies.wait(now, if is_sent && !is_failing { left } else { left.min(PAUSE) }).await;
            now = uptime();
            if let Some((_, Some(answer))) = ended {
                if answer.result.is_ok() && order.method.writes() {
                    self.known.hedging.note_success(true, now.since(began));
                }
                return Ok(copies.conclude(node, answer));
            }
        }
        let trouble = match home.grade.get() {
            grade if grade < Grade::CutOff && now >= copies.expires => {
                return Err(Error::Deadline { sent: copies.has_strays() });
            }
            Grade::CutOff => "has no majority in reach",
            _ => "does not answer",
        };
        Err(Error::Unavailable {
            why: format!("{} holds the transaction, and {trouble}", home.name),
            sent: copies.has_strays(),
        })
    }

    fn tell(&self, node: NodeId, group: GroupId, order: Order) {
        let now = uptime();
        if let Some(peer) = self.peer(node)
            && let Some(link) = self.link_to(&peer, Some(group), false, now)
        {
            link.tell(&self.wrap(&order, &peer, now, now + WRITE_LIFE));
        }
    }

    async fn pace_wide(&self, project: Tenant, group: GroupId) -> impl Sized {
        let window = self.choose(Some(group), &[])?.state.borrow_mut().wide.of(project);
        Some(window.enter().await)
    }

    async fn running_time(&self, deadline: std::time::Instant) -> Result<u64, Status> {
        let recent =
            || self.known.running_time.get().filter(|&(_, asked)| uptime().since(asked) <= MAX_TIME_AGE);
        let (time, _) = match recent() {
            Some(known) => known,
            None => {
                Box::pin(self.wait_for(deadline.saturating_duration_since(std::time::Instant::now()), recent))
                    .await?
            }
        };
        Ok(time)
    }

    async fn present_running_time(&self, deadline: std::time::Instant) -> Result<u64, Status> {
        let present = || {
            let (time, asked) = self.known.running_time.get()?;
            let age = uptime().since(asked);
            (age <= FRESH_TIME_AGE).then(|| time + age.as_micros() as u64)
        };
        let patience = FRESH_TIME_AGE.min(deadline.saturating_duration_since(std::time::Instant::now()));
        match Box::pin(self.wait_for(patience, present)).await {
            Ok(time) => Ok(time),
            Err(_) => self.running_time(deadline).await,
        }
    }
}

impl Cluster {
    /// Takes a further copy of a call that has been `at` a node from the budget, unless the group's node in the gateway's region is
    /// holding calls back. The copy would fill that node's links further, or pass its backlog by.
    fn pay_for_a_copy(&self, group: Option<GroupId>, at: NodeId, now: Instant) -> bool {
        let own = group.and_then(|group| self.holder(group, self.known.home.get()?)).unwrap_or(at);
        self.peer(own).is_some_and(|it| now >= it.state.borrow().spares_until) && self.known.hedging.spend()
    }

    /// The request that carries an order to this node. The node has the others of its region read their own groups.
    fn wrap<'a>(&self, order: &'a Order, peer: &Peer, now: Instant, expires: Instant) -> Request<'a> {
        let mut others =
            Vec::from_iter(order.also_reads.iter().filter_map(|&group| self.holder(group, peer.id.region)));
        others.sort_unstable();
        others.dedup();
        let stamp = |peer: &Peer| (peer.id, peer.state.borrow().readings.stamp(now));
        let stamps = others
            .iter()
            .filter_map(|&other| Some(stamp(&*self.peer(other)?)))
            .chain([stamp(peer)])
            .collect();
        let max_lag = order.sight.as_ref().and_then(|sight| {
            let holders = Holders { region: peer.id.region, map: self.chart().map_or(0, |it| it.version) };
            let limit = self.shown.limit(sight, (peer.state.borrow().process, holders), now)?;
            let seen_at = |lag, peer: &Peer| peer.state.borrow().readings.seen_of(lag, now);
            let others = || others.iter().filter_map(|&other| self.peer(other));
            Some(
                limit.narrowed(|lag| {
                    others().fold(seen_at(lag, peer), |least, it| least.min(seen_at(lag, &it)))
                }),
            )
        });
        Request::Call {
            needs: Some(Needs { max_lag, ..order.needs }),
            order: Cow::Borrowed(order),
            origin: self.known.home.get(),
            expires: peer.state.borrow().readings.translate(expires),
            stamps,
            traced: crate::traced::of_current_call(now),
        }
    }

    /// The link on which a call can go to this node now. A better one is dialed if that is worth it.
    pub(super) fn link_to(
        self: &Rc<Self>,
        peer: &Rc<Peer>,
        group: Option<GroupId>,
        is_large: bool,
        now: Instant,
    ) -> Option<Rc<Link>> {
        let (link, missing) = peer.state.borrow_mut().link_for(self.partition_of(group), is_large, now);
        missing.into_iter().for_each(|lane| self.dial(peer, lane, now));
        link.filter(|link| link.has_room()).inspect(|link| {
            link.used.set(now);
            // In a large cluster, pings that did not share the calls' packets would add half as many.
            self.ping_unless_within(peer, link, PING_BUSY_EVERY, now);
        })
    }

    /// Waits for something that contact with the nodes brings, for as long as a call would.
    pub(super) async fn wait_for<T>(
        &self,
        at_most: Duration,
        look: impl Fn() -> Option<T>,
    ) -> Result<T, Status> {
        let waiting = async {
            loop {
                if let Some(found) = look().map(Ok).or_else(|| self.refusal_of_token().map(Err)) {
                    return found;
                }
                _ = timeout(PAUSE, self.known.changed.notified()).await;
            }
        };
        // The client should hear the reason before its own deadline passes.
        timeout(WRITE_LIFE.min(at_most * 9 / 10), waiting)
            .await
            .map_err(|_| failed_harmlessly(self.unavailable(false)))?
    }

    /// Sends a request to a healthy node, once. Returns the status, the content type and the body of its answer.
    pub async fn pass_on(self: &Rc<Self>, request: Foreign) -> Result<(u16, String, Bytes), Status> {
        let link =
            || self.link_to(&self.choose(None, &[])?, None, request.body.len() > wire::LARGE, uptime());
        let link = self.wait_for(WRITE_LIFE, link).await?;
        match link.ask("", &Request::Foreign(request)).await {
            Some(Reply::Foreign(status, content_type, body)) => Ok((status, content_type, body)),
            Some(Reply::Refusal(code, why)) => Err(refusal(code, why)),
            _ => Err(Status::unknown(
                "the node that had this request was lost. The request may have taken effect.",
            )),
        }
    }
}
