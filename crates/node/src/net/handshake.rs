//! How a connection begins: who is calling, whom, and what for.

use std::collections::VecDeque;
use std::io;
use std::net::SocketAddr;
use std::os::fd::{AsFd, OwnedFd};
use std::sync::Arc;
use std::time::{Duration, Instant};

use async_task::Task;
use quorate_protocol::{NodeId, Seat};
use rustls::pki_types::CertificateDer;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::net::{TcpListener, TcpStream};
use tokio_rustls::TlsStream;

use super::attempts::Attempts;
use super::frame::{Connection, decode};
use super::socket;
use super::tls::{Tls, check_owner};
use crate::{Config, Congestion, Member, Sideline};

/// Opens every connection. Its last byte is the version of everything that follows.
const PREAMBLE: [u8; 8] = *b"quorate\x04";
/// Four round trips to a region that is very slow.
const PATIENCE: Duration = Duration::from_secs(4);
/// Handshakes in progress. Beyond this the oldest is dropped, so idle strangers keep nobody out.
const MOST_UNFINISHED: usize = 1024;
/// Of one core, for all who have not yet said who they are.
const SHARE_FOR_STRANGERS: f64 = 0.5;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Purpose {
    Stream,
    Bulk {
        session: u64,
    },
    Calls,
    /// A founder asks whether this is the first time that it starts.
    Witness {
        attempt: u64,
        founders: [u8; 32],
    },
    Join {
        seat: Seat,
        address: String,
    },
}

/// With TLS, the name is proven.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Identity {
    pub name: String,
    /// `None` until it has joined.
    pub id: Option<NodeId>,
}

#[derive(Serialize, Deserialize)]
struct Hello {
    preamble: [u8; 8],
    cluster: Shape,
    from: Identity,
    to: Option<NodeId>,
    purpose: Purpose,
}

/// What all nodes of a cluster must agree on.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
struct Shape {
    id: String,
    regions: Vec<String>,
    shards: u16,
}

/// The answer to a [`Hello`]. An error's encoding must stay the same in all versions.
type Welcome = Result<Identity, String>;

pub struct Dialed {
    pub connection: Connection,
    pub round_trip: Duration,
}

impl Dialed {
    /// For purposes that are a question in themselves.
    pub async fn answer<T: DeserializeOwned>(mut self) -> io::Result<T> {
        tokio::time::timeout(4 * PATIENCE, self.connection.inbox.next()).await?
    }
}

pub struct Accepted {
    pub connection: Connection,
    pub from: Identity,
    pub purpose: Purpose,
}

pub struct Transport {
    me: Identity,
    shape: Shape,
    proxy: Option<SocketAddr>,
    stream_congestion: Congestion,
    tls: Option<Tls>,
    strangers: Sideline,
}

/// A connection whose peer has not yet said who it is.
struct Opened {
    connection: Connection,
    certificate: Option<CertificateDer<'static>>,
    /// The same socket, for options that depend on the purpose.
    socket: OwnedFd,
}

impl Transport {
    pub fn new(config: &Config, id: Option<NodeId>) -> io::Result<Transport> {
        let cluster = &config.cluster;
        Ok(Transport {
            me: Identity { name: config.name.clone(), id },
            shape: Shape {
                id: cluster.id.clone(),
                regions: cluster.regions.to_vec(),
                shards: cluster.shards,
            },
            proxy: config.wan_proxy,
            stream_congestion: config.stream_congestion,
            tls: config.tls.as_ref().map(|files| Tls::new(files, &cluster.id, &config.name)).transpose()?,
            strangers: Sideline::start("quorate-greet", SHARE_FOR_STRANGERS)?,
        })
    }

    pub async fn dial(&self, member: &Member, purpose: Purpose) -> io::Result<Dialed> {
        let dialing = async { self.greet(self.connect(member).await?, Some(member), purpose).await };
        tokio::time::timeout(PATIENCE, dialing).await?
    }

    /// The same, for a caller that does not wait for its earlier attempts. `None` if those are enough.
    pub(super) async fn redial(
        &self,
        member: &Member,
        purpose: Purpose,
        attempts: &Attempts,
    ) -> io::Result<Option<Dialed>> {
        if attempts.are_enough(Instant::now()) {
            return Ok(None);
        }
        let dialing = async {
            let socket = self.connect(member).await?;
            let Some(_handshake) = attempts.begin(Instant::now()) else { return Ok(None) };
            self.greet(socket, Some(member), purpose).await.map(Some)
        };
        tokio::time::timeout(PATIENCE, dialing).await?
    }

    /// Calls whichever member has that address.
    pub async fn dial_seed(&self, address: &str, purpose: Purpose) -> io::Result<Dialed> {
        let dialing = async { self.greet(socket::connect(address, None).await?, None, purpose).await };
        tokio::time::timeout(PATIENCE, dialing).await?
    }

    /// Hands each connection that passes the handshake to `serve`, which must not block.
    pub async fn listen(
        self: &Arc<Self>,
        listener: &TcpListener,
        serve: impl Fn(Accepted) + Clone + Send + 'static,
    ) {
        let mut unfinished = VecDeque::<Task<()>>::new();
        loop {
            let Ok((socket, address)) = listener.accept().await else {
                // Probably out of file descriptors, which trying again at once will not cure.
                tokio::time::sleep(Duration::from_millis(50)).await;
                continue;
            };
            // A node that has fallen behind would otherwise spend its time on callers that have left.
            if socket::has_hung_up(&socket) {
                continue;
            }
            unfinished.retain(|handshake| !handshake.is_finished());
            if unfinished.len() >= MOST_UNFINISHED {
                unfinished.pop_front();
            }
            let (transport, serve) = (self.clone(), serve.clone());
            let handshake = self.strangers.spawn(async move {
                match tokio::time::timeout(PATIENCE, transport.welcome(socket))
                    .await
                    .unwrap_or_else(|late| Err(late.into()))
                {
                    Ok(accepted) => serve(accepted),
                    Err(error) => tracing::debug!(%address, %error, "refused a connection to the peer port"),
                }
            });
            unfinished.push_back(handshake);
            self.strangers.lap().await;
        }
    }

    async fn connect(&self, member: &Member) -> io::Result<TcpStream> {
        let abroad = self.me.id.is_some_and(|me| me.seat != member.id.seat);
        socket::connect(&member.address, self.proxy.filter(|_| abroad)).await
    }

    async fn greet(
        &self,
        socket: TcpStream,
        member: Option<&Member>,
        purpose: Purpose,
    ) -> io::Result<Dialed> {
        let to = member.map(|member| member.id);
        let handle = socket.as_fd().try_clone_to_owned()?;
        let mut opened = match &self.tls {
            Some(tls) => Opened::secure(tls.connect(socket).await?, handle),
            None => Opened::plain(socket, handle),
        };
        self.tune(&opened, &purpose);
        let sent = Instant::now();
        let hello =
            Hello { preamble: PREAMBLE, cluster: self.shape.clone(), from: self.me.clone(), to, purpose };
        opened.connection.send(&hello).await?;
        let welcome: Welcome = opened.connection.inbox.next().await?;
        let peer = welcome.map_err(|why| io::Error::other(format!("the peer refused: {why}")))?;
        if member.is_some_and(|member| member.name != peer.name) {
            return Err(io::Error::other(format!("the node at that address is {}", peer.name)));
        }
        self.authenticate(&mut opened, &peer)?;
        Ok(Dialed { connection: opened.finish(&hello.purpose), round_trip: sent.elapsed() })
    }

    async fn welcome(&self, socket: TcpStream) -> io::Result<Accepted> {
        let socket = socket::tune(socket)?;
        let handle = socket.as_fd().try_clone_to_owned()?;
        let mut opened = match &self.tls {
            Some(tls) => Opened::secure(tls.accept(socket).await?, handle),
            None => Opened::plain(socket, handle),
        };
        let frame = opened.connection.inbox.frame().await?;
        let hello =
            self.check(&frame).and_then(|hello| self.authenticate(&mut opened, &hello.from).map(|()| hello));
        let welcome: Welcome = hello.as_ref().map(|_| self.me.clone()).map_err(ToString::to_string);
        opened.connection.send(&welcome).await?;
        let Hello { from, purpose, .. } = hello?;
        self.tune(&opened, &purpose);
        Ok(Accepted { connection: opened.finish(&purpose), from, purpose })
    }

    fn tune(&self, opened: &Opened, purpose: &Purpose) {
        let algorithm = match purpose {
            Purpose::Stream => self.stream_congestion,
            Purpose::Bulk { .. } => Congestion::Bbr,
            _ => return,
        };
        socket::set_congestion(&(&opened.socket).into(), algorithm);
    }

    fn check(&self, frame: &[u8]) -> io::Result<Hello> {
        let refuse = |why: &str| Err(io::Error::other(why));
        if !frame.starts_with(&PREAMBLE) {
            return refuse("it speaks another version of the protocol between nodes");
        }
        let hello: Hello = decode(frame)?;
        if hello.cluster.id != self.shape.id {
            return refuse("it belongs to another cluster");
        }
        if hello.cluster != self.shape {
            return refuse("its `regions` or `shards` differ from the caller's");
        }
        if hello.to.is_some() && hello.to != self.me.id {
            return refuse("it is not the node that was called");
        }
        Ok(hello)
    }

    fn authenticate(&self, opened: &mut Opened, peer: &Identity) -> io::Result<()> {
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
        Connection { socket: (*purpose == Purpose::Stream).then_some(self.socket), ..self.connection }
    }

    fn plain(stream: TcpStream, socket: OwnedFd) -> Opened {
        let (reader, writer) = stream.into_split();
        Opened { connection: Connection::new(Box::new(reader), Box::new(writer)), certificate: None, socket }
    }

    fn secure(stream: TlsStream<TcpStream>, socket: OwnedFd) -> Opened {
        let certificate = stream.get_ref().1.peer_certificates().and_then(|chain| chain.first()).cloned();
        let (reader, writer) = tokio::io::split(stream);
        Opened { connection: Connection::new(Box::new(reader), Box::new(writer)), certificate, socket }
    }
}

#[cfg(test)]
mod tests;
