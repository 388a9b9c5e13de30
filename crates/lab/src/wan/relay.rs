//! One emulated connection: the handshake, then bytes moved between two sockets as a [`Flight`] in
//! each direction allows.

use std::io::{self, IoSlice};
use std::net::{Ipv4Addr, SocketAddrV4};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;
use tokio::net::tcp::{ReadHalf, WriteHalf};

use super::conditions::Path;
use super::flight::{Flight, MAX_BURST};
use super::socks::{self, Answer};
use super::timer::{Alarm, Timer};
use super::{Network, intake, socket};
use crate::Region;

const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
/// How long TCP waits before it sends a lost SYN again.
const SYN_TIMEOUT: Duration = Duration::from_secs(1);
const BURSTS_IN_ONE_WRITE: usize = 16;

pub async fn serve(
    client: std::net::TcpStream,
    from: Region,
    network: Arc<Network>,
    timer: Arc<Timer>,
) -> io::Result<()> {
    let mut client = TcpStream::from_std(client)?;
    let target = tokio::time::timeout(REQUEST_TIMEOUT, socks::read_request(&mut client)).await??;
    let of_client_port = network
        .client_ports
        .lock()
        .get(&target.port())
        .copied()
        .filter(|_| *target.ip() == Ipv4Addr::LOCALHOST);
    let Some(to) = network.subnet.region_of(*target.ip()).or(of_client_port) else {
        return socks::answer(&mut client, Answer::NotAllowed).await;
    };
    let there =
        Direction { network: &network, timer: &timer, from, to, gateway: of_client_port.map(|_| from) };
    let back = Direction { from: to, to: from, ..there };
    let server = tokio::select! {
        server = handshake(there, back, target) => server,
        () = hung_up(&client) => return Ok(()),
    };
    let Ok(mut server) = server else { return socks::answer(&mut client, Answer::Refused).await };
    socks::answer(&mut client, Answer::Connected).await?;

    let ((from_client, to_client), (from_server, to_server)) = (client.split(), server.split());
    network.connections.fetch_add(1, Relaxed);
    // When one end is gone, the other still gets what it had sent, and only then the news.
    let _ = tokio::join!(there.carry(from_client, to_server), back.carry(from_server, to_client));
    network.connections.fetch_sub(1, Relaxed);
    Ok(())
}

/// Takes a round trip, also to be refused, and hangs for as long as either direction is cut.
async fn handshake(there: Direction<'_>, back: Direction<'_>, target: SocketAddrV4) -> io::Result<TcpStream> {
    there.carry_handshake_packet().await;
    back.carry_handshake_packet().await;
    socket()?.connect(target.into()).await
}

async fn hung_up(client: &TcpStream) {
    if matches!(client.peek(&mut [0]).await, Ok(1)) {
        std::future::pending().await
    }
}

#[derive(Clone, Copy)]
struct Direction<'a> {
    network: &'a Network,
    timer: &'a Timer,
    from: Region,
    to: Region,
    /// The region of the end that is a gateway, if one is.
    gateway: Option<Region>,
}

enum Delivery {
    /// All that has arrived is delivered.
    Done,
    /// There may be more.
    Partial,
    ReceiverFull,
    StreamEnded,
    PathCut,
}

impl Direction<'_> {
    fn path(self) -> Path {
        self.network.conditions.borrow().path(self.from, self.to, self.gateway)
    }

    async fn opened(self) -> Path {
        let mut conditions = self.network.conditions.subscribe();
        let _ =
            conditions.wait_for(|conditions| conditions.path(self.from, self.to, self.gateway).open).await;
        self.path()
    }

    async fn carry_handshake_packet(self) {
        loop {
            let path = self.opened().await;
            let lost = fastrand::f64() < path.loss;
            let wait = if lost { SYN_TIMEOUT } else { path.delay };
            Alarm::new(self.timer).until(Some(Instant::now() + wait)).await;
            if !lost && self.path().open {
                return;
            }
        }
    }

    async fn carry(self, sender: ReadHalf<'_>, mut receiver: WriteHalf<'_>) -> io::Result<()> {
        let links = [&self.network.uplinks[self.from.index()], &self.network.downlinks[self.to.index()]];
        let mut flight = Flight::new(links, fastrand::Rng::new());
        let mut alarm = Alarm::new(self.timer);
        intake::ask_for_timestamps(sender.as_ref());
        let mut sender_closed = false;
        loop {
            let now = Instant::now();
            let receiver_full = match self.deliver(now, &mut flight, &receiver)? {
                Delivery::StreamEnded => return receiver.shutdown().await,
                Delivery::PathCut => {
                    // Nothing is read meanwhile, so the sender's own buffer fills, as it would.
                    let path = self.opened().await;
                    flight.resend_all(Instant::now(), &path);
                    continue;
                }
                Delivery::Partial => continue,
                Delivery::ReceiverFull => true,
                Delivery::Done => false,
            };
            let room = if sender_closed { Err(None) } else { flight.room(now, &self.path()) };
            let arrival = flight.next_arrival().filter(|_| !receiver_full);
            tokio::select! {
                biased;
                (bytes, sent) = intake::read(sender.as_ref(), room.unwrap_or(0)), if room.is_ok() => {
                    let length = bytes.len();
                    sender_closed = length == 0;
                    // Bytes that waited for room did not set out before there was some.
                    flight.send(sent.max(now), &self.path(), bytes);
                    if length > MAX_BURST / 4 {
                        // Bulk must not keep this worker from the small messages of others.
                        tokio::task::yield_now().await;
                    }
                }
                () = alarm.until(arrival.into_iter().chain(room.err().flatten()).min()) => {}
                ready = receiver.writable(), if receiver_full => ready?,
            }
        }
    }

    fn deliver(self, now: Instant, flight: &mut Flight, receiver: &WriteHalf) -> io::Result<Delivery> {
        // Held until the write is made, so that nothing crosses after a cut has been confirmed.
        let conditions = self.network.conditions.borrow();
        let path = conditions.path(self.from, self.to, self.gateway);
        if !path.open {
            return Ok(Delivery::PathCut);
        }
        let mut slices = [IoSlice::new(&[]); BURSTS_IN_ONE_WRITE];
        let arrived = slices.iter_mut().zip(flight.arrived(now, &path));
        let count = arrived.map(|(slice, bytes)| *slice = IoSlice::new(bytes)).count();
        let written = match &slices[..count] {
            [] => return Ok(Delivery::Done),
            [first, ..] if first.is_empty() => return Ok(Delivery::StreamEnded),
            slices => match receiver.try_write_vectored(slices) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => return Ok(Delivery::ReceiverFull),
                written => written?,
            },
        };
        flight.delivered(now, &path, written);
        self.network.delivered[self.from.index()][self.to.index()].fetch_add(written as u64, Relaxed);
        Ok(Delivery::Partial)
    }
}
