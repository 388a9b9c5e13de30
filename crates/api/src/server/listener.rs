//! The queue of connections that have not been accepted, and how long they may have waited in it.

use std::future::poll_fn;
use std::io;
use std::task::Context;

use quorate_protocol::Instant;
use quorate_worker::attention::{BEAT_EVERY, Beats};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::coop::has_budget_remaining;
use tokio::time::{Interval, MissedTickBehavior, interval};

/// The client port. It listens while its node starts, which can take any time.
pub struct Listener {
    socket: TcpListener,
    beats: Beats,
    beat: Interval,
    /// When the queue was last seen empty.
    queued_since: Instant,
}

impl Listener {
    /// Listens at this address.
    pub fn bind(address: std::net::SocketAddr) -> io::Result<Listener> {
        let (beats, mut beat) = (Beats::begin(), interval(BEAT_EVERY));
        beat.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let socket = quorate_node::listen(address)?;
        Ok(Listener { socket, beats, beat, queued_since: beats.attentive_until() })
    }

    /// Returns the next connection, and the time since which it and its first request may have waited.
    pub(super) async fn accept(&mut self) -> io::Result<(TcpStream, Instant)> {
        poll_fn(|cx| {
            self.poll_beats(cx);
            let accepted = self.socket.poll_accept(cx);
            // A task that has spent its budget is also told to wait, however long the queue is.
            if accepted.is_pending() && has_budget_remaining() {
                self.queued_since = self.beats.attentive_until();
            }
            accepted.map_ok(|(socket, _)| (socket, self.queued_since))
        })
        .await
    }

    /// Accepts nothing until `wait` ends, but goes on noting that its thread runs.
    pub(super) async fn idle_until<T>(&mut self, wait: impl Future<Output = T>) -> T {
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

    /// Each connection is accepted as soon as eight more have arrived, so the queue is short and never empty.
    #[tokio::test]
    #[should_panic(expected = "known issue 641:")]
    async fn known_issue_641_a_connection_is_new_although_its_queue_is_never_empty() {
        let mut listener = Listener::bind(([127, 0, 0, 1], 0).into()).unwrap();
        let address = listener.socket.local_addr().unwrap();
        let connect = || std::net::TcpStream::connect(address).unwrap();
        let (mut clients, mut dates) = (Vec::from_iter((0..8).map(|_| connect())), Vec::new());
        for _ in 0..100 {
            clients.push(connect());
            listener.idle_until(tokio::time::sleep(BEAT_EVERY / 10)).await;
            dates.push(listener.accept().await.unwrap().1);
        }
        assert!(dates[99] > dates[0], "known issue 641: the last connection looks as old as the first");
    }
}
