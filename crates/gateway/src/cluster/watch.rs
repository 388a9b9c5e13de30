//! A watch at a gateway. One node runs it. The gateway keeps the versions that it has passed on, and so can move it to another.

use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::stream::{self, LocalBoxStream};
use futures_util::{StreamExt, TryStreamExt};
use prost::Message;
use quorate_call::wire::{self, Reply, Request};
use quorate_call::{Changes, failed_harmlessly, relay};
use quorate_entity::watch::{Change, WatchRequest, WatchResponse};
use quorate_protocol::{GroupId, Instant, NodeId};
use quorate_route::WRITE_LIFE;
use quorate_transport::uptime;
use tokio::time::{sleep, timeout};
use tonic::{Code, Status};

use super::Cluster;
use super::link::Link;
use super::peer::Peer;
use super::search::{PAUSE, refusal};

/// A watch moves to a better node at most this often, since that node must look at all of its groups.
const REVIEW_EVERY: Duration = Duration::from_secs(15);

/// A node's heartbeat is due after 4 s, and has its way to go.
const HEARTBEAT_IS_LATE: Duration = Duration::from_millis(4250);

/// A node's message, and until when it vouches for heartbeats, if the node has said so.
type Vouched = (WatchResponse, Option<Limit>);

/// A moment by the gateway's clock, and by the cluster's running time. Only the second goes on while the gateway's machine is paused.
#[derive(Clone, Copy)]
struct Limit {
    uptime: Instant,
    running: u64,
}

struct Watch {
    cluster: Rc<Cluster>,
    /// It has the versions that the client has been told of.
    request: WatchRequest,
    /// The node that holds this group is preferred.
    first_group: Option<GroupId>,
    running: Option<Running>,
}

/// The watch at one node, where it ends when this is dropped.
struct Running {
    peer: Rc<Peer>,
    link: Rc<Link>,
    number: u64,
    since: Instant,
}

impl Drop for Running {
    fn drop(&mut self) {
        self.link.tell(&Request::Unwatch(self.number));
    }
}

impl Cluster {
    /// Answers an encoded request.
    pub fn watch(self: Rc<Self>, request: Bytes) -> Changes {
        let cluster = self.clone();
        let heard = Rc::new(move || cluster.known.running_time.get().map_or(0, |(time, _)| time));
        let watch =
            WatchRequest::parse(request).map_err(|why| failed_harmlessly(why.into())).map(|request| Watch {
                cluster: self,
                first_group: request.first_group(),
                request,
                running: None,
            });
        let next = async |watch: Result<Watch, Status>| {
            let mut watch = watch?;
            Ok(Some((watch.next().await?, Ok(watch))))
        };
        with_heartbeats(stream::try_unfold(watch, next).boxed_local(), HEARTBEAT_IS_LATE, heard)
    }
}

/// Adds a heartbeat whenever no message has come `within` so long, as while the watch changes nodes. If the last message no
/// longer vouches for one, the watch ends instead.
///
/// `heard` gives the running time in the last pong. Only that shows a pause with all clocks (bug 4734).
fn with_heartbeats(
    messages: LocalBoxStream<'static, Result<Vouched, Status>>,
    within: Duration,
    heard: Rc<dyn Fn() -> u64>,
) -> Changes {
    let next = move |(mut messages, limit): (LocalBoxStream<'static, _>, Option<Limit>)| {
        let heard = heard.clone();
        async move {
            let next: Option<Vouched> = match limit {
                None => messages.try_next().await?,
                Some(end) => match timeout(within, messages.try_next()).await {
                    Ok(next) => next?,
                    Err(_) if uptime() < end.uptime && heard() < end.running => {
                        Some((WatchResponse::default(), limit))
                    }
                    Err(_) => return Err(relay::interrupted("no node has taken the watch over in time")),
                },
            };
            Ok(next.map(|(message, limit)| ((message, Duration::ZERO), (messages, limit))))
        }
    };
    stream::try_unfold((messages, None), next).boxed_local()
}

impl Watch {
    async fn next(&mut self) -> Result<Vouched, Status> {
        let stays =
            |it: &&Running| uptime().since(it.since) < REVIEW_EVERY || !self.has_better_than(&it.peer);
        let message = match self.running.as_ref().filter(stays) {
            Some(running) => self.ask(running, Request::MoreChanges(running.number)).await.ok(),
            None => None,
        };
        // An error that lasts comes again when the watch is opened.
        let message = match message {
            Some(message) => message,
            None => Box::pin(self.open()).await?,
        };
        for &Change { group, version } in &message.0.changes {
            self.request.groups.get_mut(group as usize).into_iter().for_each(|it| it.version = version);
        }
        Ok(message)
    }

    /// Whether another node is healthier, or is as healthy and in the gateway's own region.
    fn has_better_than(&self, peer: &Peer) -> bool {
        let standing = |node: NodeId| {
            let super::Rank { grade, is_abroad, .. } = self.cluster.rank(node, None);
            (grade, is_abroad)
        };
        self.cluster.choose(self.first_group, &[]).is_some_and(|best| standing(best.id) < standing(peer.id))
    }

    /// Has the best node that can run the watch do so, and returns its first message.
    async fn open(&mut self) -> Result<Vouched, Status> {
        self.running = None;
        let (cluster, encoded) = (&self.cluster, Bytes::from(self.request.encode_to_vec()));
        let (began, mut failed) = (uptime(), Vec::new());
        loop {
            let best = || {
                let untried =
                    cluster.choose(self.first_group, &failed).filter(|it| !it.grade.get().is_failing());
                let peer = untried.or_else(|| cluster.choose(self.first_group, &[]))?;
                let link = cluster.link_to(&peer, self.first_group, encoded.len() > wire::LARGE, uptime())?;
                Some(Running { peer, link, number: rand::random(), since: uptime() })
            };
            let running = cluster.wait_for(WRITE_LIFE, best).await?;
            match self.ask(&running, Request::Watch(running.number, encoded.clone())).await {
                Err(why) if why.code() == Code::Unavailable && uptime().since(began) < WRITE_LIFE => {
                    failed.push(running.peer.id);
                    sleep(PAUSE * failed.len() as u32).await;
                }
                first => {
                    self.running = Some(running);
                    return first;
                }
            }
        }
    }

    /// Waits for a message, unless the node fails. One that is alive answers or refuses in time.
    async fn ask(
        &self,
        Running { peer, link, .. }: &Running,
        request: Request<'_>,
    ) -> Result<Vouched, Status> {
        peer.state.borrow_mut().wanted = uptime();
        let (asked, running) = (uptime(), self.cluster.known.running_time.get().map(|(time, _)| time));
        link.used.set(asked);
        let failing = async {
            while !(peer.grade.get().is_failing() && self.has_better_than(peer)) {
                self.cluster.known.changed.notified().await;
            }
        };
        let reply = tokio::select! {
            biased;
            reply = link.ask(&self.request.project_id, &request).patiently() => reply,
            () = failing => None,
        };
        match reply {
            Some(Reply::Changes(message, vouches_for)) => {
                let limit = |lasts: Duration| Limit {
                    uptime: asked + lasts,
                    running: running.map_or(u64::MAX, |it| it + lasts.as_micros() as u64),
                };
                Ok((message, vouches_for.map(limit)))
            }
            Some(Reply::Refusal(code, why)) => Err(refusal(code, why)),
            _ => Err(failed_harmlessly(self.cluster.unavailable(false))),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Which of the first three items are messages, if the node falls silent after vouching for so many seconds. The gateway then
    /// hears that so many have `passed` in the cluster.
    async fn shown(vouched: u64, passed: u64) -> Vec<bool> {
        let limit =
            Limit { uptime: uptime() + Duration::from_secs(vouched), running: vouched * 1_000_000 + 1 };
        let messages = stream::iter([Ok((WatchResponse::default(), Some(limit)))]).chain(stream::pending());
        let heard = Rc::new(move || passed * 1_000_000);
        let shown = with_heartbeats(messages.boxed_local(), Duration::from_millis(1), heard);
        shown.take(3).map(|it| it.is_ok()).collect().await
    }

    /// Bug 3504.
    #[tokio::test]
    async fn a_silence_is_filled_with_heartbeats_only_while_a_node_vouches_for_them() {
        assert_eq!(shown(3600, 0).await, [true; 3]);
        assert_eq!(shown(0, 0).await, [true, false]);
    }

    /// Bug 4734.
    #[tokio::test]
    async fn a_gateway_that_hears_that_it_was_paused_with_its_clocks_adds_no_heartbeat() {
        assert_eq!(shown(3600, 3601).await, [true, false]);
    }
}
