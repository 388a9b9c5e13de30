//! The queue of connections that have not been accepted, and how long they may have waited in it.

use std::future::poll_fn;
use std::io;
use std::task::Context;
use std::time::Duration;

use quorate_protocol::Instant;
use quorate_turn::attention::{BEAT_EVERY, Beats};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::coop::has_budget_remaining;
use tokio::time::{Interval, MissedTickBehavior, interval};

/// The client port. It listens while its node starts, which can take any time.
pub struct Listener {
    socket: TcpListener,
    beats: Beats,
    beat: Interval,
    /// No connection in the queue arrived before this.
    queued_since: Instant,
    /// Once so many more connections have been accepted, the rest arrived after that time. A busy queue is never empty.
    mark: Option<(u32, Instant)>,
    /// The socket is older than this process, so only the kernel knows for how long its connections have waited.
    is_inherited: bool,
}

impl Listener {
    /// Listens at this address.
    pub fn bind(address: std::net::SocketAddr) -> io::Result<Listener> {
        Ok(Listener::new(quorate_transport::listen(address)?, Duration::ZERO))
    }

    /// Takes over a socket that a supervisor holds.
    pub fn inherit(socket: std::net::TcpListener) -> io::Result<Listener> {
        socket.set_nonblocking(true)?;
        Ok(Listener { is_inherited: true, ..Listener::new(TcpListener::from_std(socket)?, Duration::ZERO) })
    }

    /// The address that it listens at.
    pub fn address(&self) -> io::Result<std::net::SocketAddr> {
        self.socket.local_addr()
    }

    /// Takes over a socket that has been listening for `age`.
    pub fn new(socket: TcpListener, age: Duration) -> Listener {
        let (beats, mut beat) = (Beats::begin(), interval(BEAT_EVERY));
        beat.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let queued_since = Instant(beats.attentive_until().0.saturating_sub(age.as_micros() as u64));
        Listener { socket, beats, beat, queued_since, mark: None, is_inherited: false }
    }

    /// Returns the next connection, and the time since which it and its first request may have waited.
    pub async fn accept(&mut self) -> io::Result<(TcpStream, Instant)> {
        poll_fn(|cx| {
            self.poll_beats(cx);
            let accepted = self.socket.poll_accept(cx);
            // A task that has spent its budget is also told to wait, however long the queue is.
            if accepted.is_pending() && has_budget_remaining() {
                (self.queued_since, self.mark) = (self.beats.attentive_until(), None);
            }
            accepted.map_ok(|(socket, _)| {
                let age = self.is_inherited.then(|| quorate_transport::read_age(&socket)).flatten();
                (socket, self.note_accepted().min(quorate_transport::uptime() - age.unwrap_or_default()))
            })
        })
        .await
    }

    /// Returns the date of the connection that has just been accepted, and moves on that of the rest if it can.
    fn note_accepted(&mut self) -> Instant {
        let (since, recently) = (self.queued_since, self.beats.attentive_until());
        self.mark = match self.mark {
            Some((left, at)) => Some((left - 1, at)),
            // A full queue holds connections up at their clients, and those enter it with requests that are old already.
            None if recently > since => quorate_transport::read_backlog(&self.socket)
                .filter(|backlog| backlog.waiting < backlog.most / 2)
                .map(|backlog| (backlog.waiting, recently)),
            None => None,
        };
        if let Some((_, at)) = self.mark.take_if(|(left, _)| *left == 0) {
            self.queued_since = at;
        }
        since
    }

    /// Accepts nothing until `wait` ends, but goes on noting that its thread runs.
    pub async fn idle_until<T>(&mut self, wait: impl Future<Output = T>) -> T {
        let mut wait = std::pin::pin!(wait);
        poll_fn(|cx| {
            self.poll_beats(cx);
            wait.as_mut().poll(cx)
        })
        .await
    }

    fn poll_beats(&mut self, cx: &mut Context<'_>) {
        while self.beat.poll_tick(cx).is_ready() {
            self.beats.beat();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Bug 640. Tokio tells a task to wait after 128 operations, even if its socket is ready.
    #[tokio::test]
    async fn the_last_of_many_connections_has_waited_as_long_as_the_first() {
        let mut listener = Listener::bind(([127, 0, 0, 1], 0).into()).unwrap();
        let (address, opened) = (listener.socket.local_addr().unwrap(), listener.queued_since);
        let clients = Vec::from_iter((0..200).map(|_| std::net::TcpStream::connect(address).unwrap()));
        listener.idle_until(tokio::time::sleep(BEAT_EVERY * 6)).await;
        for number in 0..clients.len() {
            assert_eq!(listener.accept().await.unwrap().1, opened, "connection {number}");
        }
    }

    /// Bug 1843.
    #[tokio::test]
    async fn a_connection_in_a_supervisors_queue_is_as_old_as_it_is() {
        let socket = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let before = quorate_transport::uptime();
        let _client = std::net::TcpStream::connect(socket.local_addr().unwrap()).unwrap();
        let (after, margin) = (quorate_transport::uptime(), Duration::from_millis(500));
        tokio::time::sleep(3 * margin).await;
        let since = Listener::inherit(socket).unwrap().accept().await.unwrap().1;
        assert!((before - margin..after + margin).contains(&since));
    }

    /// Bug 641. Each connection is accepted as soon as eight more have arrived, so the queue is short and never empty.
    #[tokio::test]
    async fn a_connection_is_new_although_its_queue_is_never_empty() {
        let mut listener = Listener::bind(([127, 0, 0, 1], 0).into()).unwrap();
        let address = listener.socket.local_addr().unwrap();
        let connect = || std::net::TcpStream::connect(address).unwrap();
        let (mut clients, mut dates) = (Vec::from_iter((0..8).map(|_| connect())), Vec::new());
        for _ in 0..100 {
            clients.push(connect());
            listener.idle_until(tokio::time::sleep(BEAT_EVERY / 10)).await;
            dates.push(listener.accept().await.unwrap().1);
        }
        assert!(dates[99] > dates[0], "the last connection looks as old as the first");
    }

    /// The queue grows and shrinks, and is never empty.
    #[tokio::test]
    async fn no_connection_of_a_busy_queue_looks_newer_than_it_is() {
        let mut listener = Listener::bind(([127, 0, 0, 1], 0).into()).unwrap();
        let address = listener.socket.local_addr().unwrap();
        let connect = || (std::net::TcpStream::connect(address).unwrap(), quorate_transport::uptime());
        let mut clients = std::collections::VecDeque::from([connect()]);
        for (arrive, leave) in [(20, 1), (1, 19), (1, 1), (5, 2), (0, 3), (1, 2)] {
            clients.extend((0..arrive).map(|_| connect()));
            listener.idle_until(tokio::time::sleep(BEAT_EVERY * 4)).await;
            for (_client, connected) in clients.drain(..leave) {
                assert!(listener.accept().await.unwrap().1 <= connected);
            }
        }
    }
}
