//! How a connection begins: who is calling, whom, and what for.

mod greeter;
mod outdated;
mod trust;

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::net::SocketAddr;
use std::ops::RangeInclusive;
use std::os::fd::{AsFd, OwnedFd};
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use quorate_protocol::{NodeId, Partition, RegionId, version};
use rustls::pki_types::CertificateDer;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::timeout_at;
use tokio_rustls::TlsStream;

use super::attempts::{Attempts, Path};
use super::company::Company;
use super::frame::{Connection, decode};
use super::identity::{Arrival, Identity, MemberInfo, Refusal};
use super::peers::Peers;
use super::socket;
use super::tls::{Tls, check_owner};
use super::tripwire::{Guarded, Tripwire};
use crate::socket::MovableSocket;
use crate::{Congestion, Options, Shape, check_address, check_name};
use quorate_cluster::{CreationStep, Member};
use tokio::runtime::Handle;
use tokio_util::task::AbortOnDropHandle;

/// Opens every connection, in every version from 12 on. The versions at which the caller can run follow it.
const PREAMBLE: [u8; 8] = *b"quorate\x0c";
/// The longest that a handshake may take. It allows for four round trips to a region that is very slow.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(4);
/// Handshakes in progress. Beyond this the oldest is dropped, so idle strangers keep nobody out.
const MAX_UNFINISHED: usize = 1024;

/// What a connection is for. The caller says so in the handshake.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Purpose {
    /// The ordered connection of a partition's link.
    Stream(Partition),
    /// A further connection of that link's session, for large messages.
    Bulk {
        /// The partition that the link belongs to.
        partition: Partition,
        /// The random number that names the session.
        session: u64,
    },
    /// Clients' reads and commits, passed on. The worker that owns this partition answers them.
    Requests(Partition),
    /// The cluster's own calls, such as gossip, which never wait behind clients.
    Control,
    /// The caller wants the callee's map and the addresses that it knows.
    Locate,
    /// The caller only wants to know which process answers. Nothing follows the handshake.
    Probe,
    /// A step of `quorate cluster create`, with the digest of the founders that the caller was given.
    Create(CreationStep, [u8; 32]),
    /// The caller has an empty disk, and asks who it is.
    Join {
        /// The region that the caller is configured to be in.
        region: RegionId,
    },
    /// Another process has taken the caller's place, and the caller asks whether it is gone.
    Return,
}

impl Purpose {
    /// Whether both ends must be members of the same cluster.
    fn is_for_members(&self) -> bool {
        matches!(
            self,
            Purpose::Stream(_)
                | Purpose::Bulk { .. }
                | Purpose::Requests(_)
                | Purpose::Control
                | Purpose::Locate
        )
    }
}

#[derive(Serialize, Deserialize)]
struct Hello {
    preamble: [u8; 8],
    versions: RangeInclusive<u32>,
    cluster: Shape,
    from: Identity,
    to: Option<NodeId>,
    purpose: Purpose,
}

/// The answer to a [`Hello`]. An error's encoding must stay the same in all versions.
type Answer = Result<Welcome, String>;

#[derive(Serialize, Deserialize)]
struct Welcome {
    from: Identity,
    /// Why the callee refuses the caller, if it does.
    verdict: Option<Refusal>,
    /// The caller's [`MemberInfo::arrival`], as the callee last knew it.
    your_arrival: Option<Arrival>,
}

/// A connection that this node has made, after its handshake.
pub struct Dialed {
    /// The connection, ready for whatever its purpose is.
    pub connection: Connection,
    /// The time from this node's greeting to the callee's answer.
    pub round_trip: Duration,
}

impl Dialed {
    /// Waits for the callee's one answer, on a connection whose [`Purpose`] is itself the question.
    pub async fn answer<T: DeserializeOwned>(mut self) -> io::Result<T> {
        tokio::time::timeout(4 * HANDSHAKE_TIMEOUT, self.connection.inbox.next()).await?
    }
}

/// A connection that another process has made, after its handshake.
pub struct Accepted {
    /// The connection, ready for whatever its purpose is.
    pub connection: Connection,
    /// Who the caller is. With TLS, its name has been proven.
    pub from: Identity,
    /// What the caller wants.
    pub purpose: Purpose,
}

/// Makes and accepts this process's connections to other nodes.
pub struct Transport {
    me: Identity,
    region: RegionId,
    /// `None` while this process is no member of a cluster.
    peers: Option<Arc<Peers>>,
    shape: Shape,
    proxy: Option<SocketAddr>,
    stream_congestion: Congestion,
    tls: Option<Tls>,
    /// How the attempts to connect to each member have gone.
    paths: Mutex<BTreeMap<NodeId, Path>>,
    /// Where handshakes with other nodes are begun.
    runtime: Handle,
}

/// A connection whose peer has not yet said who it is.
struct Opened {
    connection: Connection,
    certificate: Option<CertificateDer<'static>>,
    /// The same socket, for options that depend on the purpose.
    socket: OwnedFd,
    tripwire: Arc<Tripwire>,
}

/// A connection whose callee has introduced itself.
struct Greeted {
    opened: Opened,
    peer: Identity,
    /// Why the callee refuses the caller, if it does.
    verdict: Option<Refusal>,
    your_arrival: Option<Arrival>,
    round_trip: Duration,
}

/// The refusal that made a handshake fail, if that is why it failed.
pub fn refusal(error: &io::Error) -> Option<&Refusal> {
    error.get_ref()?.downcast_ref()
}

impl Transport {
    /// Without `member`, the process can only create a cluster or join one. It must be called on the runtime that
    /// is to dial other nodes.
    pub fn new(options: Options, member: Option<(MemberInfo, Arc<Peers>)>) -> io::Result<Transport> {
        let Options { name, region, addresses, shape, proxy, stream_congestion, tls } = options;
        let tls = tls.map(|files| Tls::new(&files, &shape.id, &name)).transpose()?;
        let (membership, peers) = member.unzip();
        let me =
            Identity { name, membership, process: rand::random(), addresses, company: Company::default() };
        Ok(Transport {
            me,
            region,
            peers,
            shape,
            proxy,
            stream_congestion,
            tls,
            paths: Mutex::default(),
            runtime: Handle::current(),
        })
    }

    /// When the certificates in use expire, each with the file that it was loaded from.
    pub fn expiries(&self) -> impl Iterator<Item = (std::time::SystemTime, &std::path::Path)> {
        self.tls.iter().flat_map(Tls::expiries)
    }

    /// Connects to a member. Any thread may call it, and none of the handshake's work falls to that thread.
    pub async fn dial(self: &Arc<Self>, member: &Member, purpose: Purpose) -> io::Result<Dialed> {
        let dialed = self.redial(member, purpose, &Arc::default()).await?;
        dialed.ok_or_else(|| io::Error::other("the attempt was not made"))
    }

    /// The same, for a caller that does not wait for its earlier attempts. `None` if those are enough.
    pub async fn redial(
        self: &Arc<Self>,
        member: &Member,
        purpose: Purpose,
        attempts: &Arc<Attempts>,
    ) -> io::Result<Option<Dialed>> {
        if attempts.are_enough(Instant::now()) {
            return Ok(None);
        }
        let began = Instant::now();
        if !self.paths.lock().entry(member.id).or_default().admit(attempts, began)? {
            return Ok(None);
        }
        let (transport, callee, attempts) = (self.clone(), member.clone(), attempts.clone());
        let dialing = self.runtime.spawn(async move {
            let (address, deadline) = (transport.address(&callee), (began + HANDSHAKE_TIMEOUT).into());
            let socket = timeout_at(deadline, transport.connect(&address, Some(callee.id.region))).await;
            let socket = socket.unwrap_or_else(|late| Err(late.into()));
            transport.paths.lock().entry(callee.id).or_default().note(
                &attempts,
                began,
                socket.as_ref().err(),
            );
            let (socket, Some(_handshake)) = (socket?, attempts.begin(Instant::now())) else {
                return Ok(None);
            };
            timeout_at(deadline, transport.call(socket, &address, Some(&callee), purpose)).await?.map(Some)
        });
        let dialed = AbortOnDropHandle::new(dialing).await?;
        if let (Err(_), Some(peers)) = (&dialed, &self.peers) {
            peers.miss(member.id);
        }
        dialed
    }

    /// Calls whichever node has that address. `region` is where the address is, if that is known.
    pub async fn dial_address(
        self: &Arc<Self>,
        address: &str,
        region: Option<RegionId>,
        purpose: Purpose,
    ) -> io::Result<Dialed> {
        if matches!(purpose, Purpose::Join { .. })
            && let Some(advice) = self.advice_if_outdated(address, region).await?
        {
            return Err(io::Error::other(advice));
        }
        let dialing = async { self.call(self.connect(address, region).await?, address, None, purpose).await };
        tokio::time::timeout(HANDSHAKE_TIMEOUT, dialing).await?
    }

    /// The random number by which peers know this process.
    pub fn process(&self) -> u64 {
        self.me.process
    }

    /// Hands each connection that passes the handshake to `serve`, which is called on another
    /// thread and must not block. `note` is told how each attempt to accept one has ended.
    pub async fn listen(
        self: &Arc<Self>,
        listener: &TcpListener,
        serve: impl Fn(Accepted) + Clone + Send + 'static,
        note: impl Fn(Result<(), &io::Error>),
    ) {
        let mut unfinished = VecDeque::<AbortOnDropHandle<()>>::new();
        loop {
            let accepted = listener.accept().await;
            note(accepted.as_ref().map(drop));
            let Ok((socket, address)) = accepted else {
                // Probably out of file descriptors, which trying again at once will not cure.
                tokio::time::sleep(Duration::from_millis(50)).await;
                continue;
            };
            // A node that has fallen behind would otherwise spend its time on callers that have left.
            if socket::has_hung_up(&socket) {
                continue;
            }
            unfinished.retain(|handshake| !handshake.is_finished());
            if unfinished.len() >= MAX_UNFINISHED {
                unfinished.pop_front();
            }
            let (transport, serve, accepted_on) = (self.clone(), serve.clone(), Handle::current().id());
            let handshake = greeter::spawn(async move {
                match tokio::time::timeout(HANDSHAKE_TIMEOUT, transport.welcome(socket, accepted_on))
                    .await
                    .unwrap_or_else(|late| Err(late.into()))
                {
                    Ok(accepted) => serve(accepted),
                    Err(error) => tracing::debug!(%address, %error, "refused a connection to the peer port"),
                }
            });
            unfinished.push_back(handshake);
            // Waiting for a turn on that thread keeps new callers from flooding it.
            _ = greeter::spawn(async {}).await;
        }
    }

    /// Where the member is dialed.
    pub fn address(&self, member: &Member) -> String {
        self.peers.as_ref().map_or_else(|| member.address.clone(), |peers| peers.address(member))
    }

    async fn connect(&self, address: &str, region: Option<RegionId>) -> io::Result<TcpStream> {
        let abroad = region.is_some_and(|region| region != self.region);
        socket::connect(address, self.proxy.filter(|_| abroad)).await
    }

    /// The caller's side of a handshake, which succeeds if each end admits the other.
    async fn call(
        self: &Arc<Self>,
        socket: TcpStream,
        address: &str,
        member: Option<&Member>,
        purpose: Purpose,
    ) -> io::Result<Dialed> {
        let company = || self.introduce_to(None).company;
        let told = company();
        let Greeted { opened, peer, verdict, your_arrival, round_trip } =
            self.greet(socket, member, purpose.clone()).await?;
        self.note_verdict(&peer, verdict.as_ref(), your_arrival);
        verdict.map_or(Ok(()), Err).map_err(io::Error::other)?;
        // A greeting can wait for seconds at a node that is paused, while its sender joins a fork.
        if company().has_changed_since(&told) {
            return Err(io::Error::other("members have moved, or an epoch has begun, during the handshake"));
        }
        self.admit_callee(&peer, &purpose, address, &opened.tripwire).await.map_err(io::Error::other)?;
        self.peers
            .iter()
            .filter(|_| purpose.is_for_members())
            .for_each(|peers| peers.note_arrival(&peer, true));
        Ok(Dialed { connection: opened.finish(&purpose), round_trip })
    }

    fn introduce_to(&self, listener: Option<NodeId>) -> Identity {
        let company = self.peers.as_ref().map(|peers| peers.company(listener)).unwrap_or_default();
        Identity { company, ..self.me.clone() }
    }

    /// Exchanges introductions, and checks the callee's certificate.
    async fn greet(
        &self,
        socket: TcpStream,
        member: Option<&Member>,
        purpose: Purpose,
    ) -> io::Result<Greeted> {
        let versions = self.offer(&purpose);
        self.greet_at(socket, member, purpose, versions).await
    }

    /// The same, with an offer of these `versions`.
    async fn greet_at(
        &self,
        socket: TcpStream,
        member: Option<&Member>,
        purpose: Purpose,
        versions: RangeInclusive<u32>,
    ) -> io::Result<Greeted> {
        let to = member.map(|member| member.id);
        let handle = socket.as_fd().try_clone_to_owned()?;
        let socket = MovableSocket::new(socket, Handle::current().id());
        let mut opened = match &self.tls {
            Some(tls) => Opened::secure(tls.connect(socket).await?, handle),
            None => Opened::plain(socket, handle),
        };
        self.tune(&opened, &purpose);
        let sent = Instant::now();
        let hello = Hello {
            preamble: PREAMBLE,
            versions,
            cluster: self.shape.clone(),
            from: self.introduce_to(to),
            to,
            purpose,
        };
        opened.connection.send(&hello).await?;
        let answer: Answer = opened.connection.inbox.next().await?;
        let Welcome { from: peer, verdict, your_arrival } =
            answer.map_err(|why| io::Error::other(format!("the peer refused: {why}")))?;
        if member.is_some_and(|member| member.name != peer.name) {
            return Err(io::Error::other(format!("the node at that address is {}", peer.name)));
        }
        self.authenticate(&mut opened, &peer)?;
        self.check_creation(&peer).map_err(io::Error::other)?;
        Ok(Greeted { opened, peer, verdict, your_arrival, round_trip: sent.elapsed() })
    }

    /// The callee's side of a handshake.
    async fn welcome(
        self: &Arc<Self>,
        socket: TcpStream,
        accepted_on: tokio::runtime::Id,
    ) -> io::Result<Accepted> {
        let socket = socket::tune(socket)?;
        let handle = socket.as_fd().try_clone_to_owned()?;
        let socket = MovableSocket::new(socket, accepted_on);
        let mut opened = match &self.tls {
            Some(tls) => Opened::secure(tls.accept(socket).await?, handle),
            None => Opened::plain(socket, handle),
        };
        let frame = opened.connection.inbox.frame().await?;
        let hello =
            self.check(&frame).and_then(|hello| self.authenticate(&mut opened, &hello.from).map(|()| hello));
        let Hello { from, purpose, .. } = match hello {
            Ok(hello) => hello,
            Err(error) => {
                opened.connection.send(&Answer::Err(error.to_string())).await?;
                return Err(error);
            }
        };
        let admitted = self.admit(&from, &purpose, None, &opened.tripwire).await;
        let your_arrival =
            self.peers.as_ref().zip(from.membership).and_then(|(peers, it)| peers.arrival(it.id));
        let me = self.introduce_to(from.membership.map(|it| it.id));
        let welcome = Welcome { from: me, verdict: admitted.clone().err(), your_arrival };
        opened.connection.send(&Answer::Ok(welcome)).await?;
        admitted.map_err(io::Error::other)?;
        self.tune(&opened, &purpose);
        Ok(Accepted { connection: opened.finish(&purpose), from, purpose })
    }

    fn tune(&self, opened: &Opened, purpose: &Purpose) {
        let algorithm = match purpose {
            Purpose::Stream(_) => self.stream_congestion,
            Purpose::Bulk { .. } => Congestion::Bbr,
            _ => return,
        };
        crate::congestion::set_congestion(&(&opened.socket).into(), algorithm);
    }

    /// The versions at which this process can still run. Once its cluster has been upgraded, it shuns the old release.
    fn versions(&self) -> RangeInclusive<u32> {
        let (oldest, newest) = version::supported().into_inner();
        oldest.max(self.peers.as_ref().map_or(0, |peers| peers.directory.map().cluster_version))..=newest
    }

    fn check(&self, frame: &[u8]) -> io::Result<Hello> {
        let refuse = |why: &str| Err(io::Error::other(why));
        let Ok((PREAMBLE, theirs)) = postcard::from_bytes::<(_, RangeInclusive<u32>)>(frame) else {
            return refuse("it speaks another version of the protocol between nodes");
        };
        if !self.versions().any(|version| theirs.contains(&version)) {
            let [ours, theirs] =
                [self.versions(), theirs].map(|it| format!("{} to {}", it.start(), it.end()));
            return refuse(&format!(
                "the two have no version in common: it can run at {ours}, and the caller at {theirs}. Give the older one a newer release"
            ));
        }
        let hello: Hello = decode(frame)?;
        if let Some(why) = hello.from.membership.and(outdated::objection(&theirs)) {
            return refuse(&why);
        }
        if hello.cluster.id != self.shape.id {
            return refuse("it belongs to another cluster");
        }
        if hello.cluster != self.shape {
            return refuse("its `regions`, `shards` or `partitions` differ from the caller's");
        }
        if hello.to.zip(self.me.membership).is_some_and(|(called, ours)| called != ours.id) {
            return refuse("it is not the node that was called");
        }
        Ok(hello)
    }

    fn authenticate(&self, opened: &mut Opened, peer: &Identity) -> io::Result<()> {
        check_name("a node's name", &peer.name).map_err(io::Error::other)?;
        peer.addresses.iter().try_for_each(|address| check_address(address)).map_err(io::Error::other)?;
        if self.tls.is_some() {
            let certificate = opened.certificate.as_ref().ok_or(io::Error::other("it has no certificate"))?;
            check_owner(certificate, &self.shape.id, &peer.name)?;
        }
        opened.connection.inbox.trust();
        Ok(())
    }
}

impl Opened {
    fn finish(self, purpose: &Purpose) -> Connection {
        Connection { socket: matches!(purpose, Purpose::Stream(_)).then_some(self.socket), ..self.connection }
    }

    fn plain(stream: MovableSocket, socket: OwnedFd) -> Opened {
        let (reader, writer) = tokio::io::split(stream);
        let tripwire = Arc::<Tripwire>::default();
        let connection = Connection::new(Box::new(Guarded(reader, tripwire.clone())), Box::new(writer));
        Opened { connection, certificate: None, socket, tripwire }
    }

    fn secure(stream: TlsStream<MovableSocket>, socket: OwnedFd) -> Opened {
        let certificate = stream.get_ref().1.peer_certificates().and_then(|chain| chain.first()).cloned();
        let (reader, writer) = tokio::io::split(stream);
        let tripwire = Arc::<Tripwire>::default();
        let connection = Connection::new(Box::new(Guarded(reader, tripwire.clone())), Box::new(writer));
        Opened { connection, certificate, socket, tripwire }
    }
}

#[cfg(test)]
mod tests;
