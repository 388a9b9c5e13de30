//! How long a request may have waited in its socket.
//!
//! A call's deadline is relative, and its cancellation lies behind it. So a commit that a paused or busy node reads
//! late would look new, and could undo what its client has written elsewhere since it gave up.
//!
//! Once the socket is full, further requests wait in their sender's buffer, and are just as old. Over HTTP/2 the answer
//! to a ping shows where those end. HTTP/1.1 has no pings, so there a write begins only if nothing lies behind it.

use std::io::{self, IoSlice};
use std::os::fd::{AsRawFd, RawFd};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use parking_lot::Mutex;
use quorate_protocol::Instant;
use quorate_route::WRITE_LIFE;
use quorate_transport::{read_parting, read_silence, uptime};
use quorate_turn::attention::{Attention, UNNOTICED, attentive_until, wait_a_few_beats};
use rustix::io::ioctl_fionread;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::sync::Notify;
use tokio::task::coop::has_budget_remaining;
use tokio::task::yield_now;

/// A socket that has not been empty for this long is asked how much it holds.
const MEASURE_AFTER: Duration = Duration::from_millis(350);
/// TLS may hold up to a record that has left the socket, and that no round has looked at yet.
const BUFFERED_ABOVE: u64 = 32 << 10;
/// A socket that holds less has not made its sender wait.
const MAY_BE_FULL: u64 = 16 << 10;
/// After this long, an empty socket stands in for the answer to a ping.
const PONG_WITHIN: Duration = Duration::from_secs(5);
/// A connection that has nothing more to read finds that out within so many rounds.
const ROUNDS_TO_DRAIN: u64 = 3;

/// What one connection knows of the age of the bytes that it has not read.
#[derive(Clone, Default)]
pub struct Arrivals {
    state: Arc<Mutex<State>>,
    far_behind: Arc<Notify>,
    /// That of the worker which reads the connection.
    attention: Attention,
}

#[derive(Default)]
struct State {
    /// It is taken out before the socket is closed.
    socket: Option<RawFd>,
    /// No unread byte arrived before this. It is `None` while the connection sleeps with an empty socket.
    unread_since: Option<Instant>,
    /// The same, when this round of the connection began.
    round_since: Instant,
    /// When the kernel last said that the socket was empty. It is asked only while the worker's beats are late.
    found_empty: Instant,
    /// The same, once all that came before has been dealt with. No request of this round arrived before it.
    arrived_after: Instant,
    /// Every byte that has been read had arrived by then.
    all_arrived_by: Instant,
    /// How many rounds have begun.
    rounds: u64,
    /// Whether the connection has been woken, and has not had its turn yet.
    awaits_turn: bool,
    /// Whether the socket may hold more.
    is_behind: bool,
    /// Whether more may have left the socket, and wait in the buffers of TLS or HTTP.
    is_buffered: bool,
    /// Once so many more bytes have been read, the rest arrived after that time. A busy socket is never empty.
    mark: Option<(u64, Instant)>,
    can_ping: bool,
    /// When the socket was found to have held up its sender. Until a later ping is answered, nothing counts as new.
    dammed_at: Option<Instant>,
}

impl State {
    fn may_have_unread(&self) -> bool {
        self.is_behind || self.is_buffered || self.dammed_at.is_some()
    }
}

impl Arrivals {
    /// For a connection that has waited to be accepted `since` then.
    pub fn new(socket: &TcpStream, since: Instant) -> Arrivals {
        let is_behind = ioctl_fionread(socket) != Ok(0);
        let state = State {
            socket: Some(socket.as_raw_fd()),
            unread_since: is_behind.then_some(since),
            is_behind,
            ..State::default()
        };
        Arrivals {
            state: Arc::new(Mutex::new(state)),
            far_behind: Arc::default(),
            attention: Attention::of_this_worker(),
        }
    }

    /// Call it when the connection's task has been woken, before it waits for its turn.
    pub fn begin_round(&self) {
        let state = &mut *self.state.lock();
        (state.rounds, state.awaits_turn) = (state.rounds + 1, true);
        state.dammed_at = state.dammed_at.filter(|&at| state.is_behind || uptime().since(at) < PONG_WITHIN);
        if !state.may_have_unread() {
            (state.unread_since, state.arrived_after) = (None, state.found_empty);
        }
        state.round_since = *state.unread_since.get_or_insert_with(attentive_until);
        if state.dammed_at.is_some() && uptime().since(state.round_since) >= WRITE_LIFE {
            self.far_behind.notify_waiters();
        }
    }

    /// Ends when a cancellation may have waited for [`WRITE_LIFE`], behind more than can be read in a moment.
    pub async fn far_behind(&self) {
        self.far_behind.notified().await
    }

    /// Call it after the connection has been polled, with whether its last attempt to read found nothing.
    pub fn note_drained(&self, is_drained: bool) {
        let state = &mut *self.state.lock();
        (state.is_buffered, state.awaits_turn) = (!is_drained, false);
    }

    /// For how long a cancellation may have lain unread, unless that is too short to matter. Any thread may ask.
    pub fn behind(&self) -> Option<Duration> {
        let state = self.state.lock();
        let since = match state.awaits_turn || state.may_have_unread() {
            true => state.unread_since.unwrap_or(state.round_since),
            false => self.attention.until(),
        };
        Some(uptime().since(since)).filter(|&behind| behind >= UNNOTICED)
    }

    /// Whether either side has ended the connection, even if its task has yet to notice. Any thread may ask.
    pub fn has_ended(&self) -> bool {
        let state = self.state.lock();
        state.socket.as_ref().is_none_or(|socket| read_parting(socket).is_some())
    }

    /// Whether nothing follows the request that has just been read over HTTP/1.1, not even the connection's end.
    pub async fn is_last_request(&self) -> bool {
        let first = self.state.lock().rounds;
        loop {
            yield_now().await;
            let state = self.state.lock();
            if state.rounds > first + ROUNDS_TO_DRAIN || (state.rounds > first && !state.may_have_unread()) {
                return !state.may_have_unread();
            }
        }
    }

    /// How long ago a request that is read in this round may have arrived, unless that is too short to matter.
    pub fn waited(&self) -> Option<Duration> {
        let state = self.state.lock();
        Some(uptime().since(state.round_since.max(state.arrived_after))).filter(|&waited| waited >= UNNOTICED)
    }

    /// How long ago, at the least, all that has been read so far arrived. [`Arrivals::waited`] is the other bound.
    pub fn surely_waited(&self) -> Duration {
        uptime().since(self.state.lock().all_arrived_by)
    }

    /// Gives a worker that was held up a moment to notice what has arrived, and then returns [`Arrivals::waited`]. It does
    /// not wait for a backlog in the socket, which may never end.
    pub async fn catch_up(&self) -> Option<Duration> {
        wait_a_few_beats(|| self.waited().is_none() || self.state.lock().is_behind).await;
        self.waited()
    }

    /// The connection will send a ping whenever [`Arrivals::needs_ping`] says so.
    pub fn offer_pings(&self) {
        self.state.lock().can_ping = true;
    }

    pub fn needs_ping(&self) -> bool {
        self.state.lock().dammed_at.is_some()
    }

    /// The client has answered the ping that was `sent` then, so it wrote all that follows later.
    pub fn note_pong(&self, sent: Instant) {
        let state = &mut *self.state.lock();
        if state.dammed_at.take_if(|&mut at| at <= sent).is_some() {
            state.unread_since = Some(sent);
        }
    }

    fn note_read(&self, socket: &TcpStream, bytes: usize) {
        let state = &mut *self.state.lock();
        state.is_behind = true;
        match &mut state.mark {
            Some((left, _)) if *left > bytes as u64 => *left -= bytes as u64,
            Some((_, at)) => (state.unread_since, state.mark) = (Some(*at), None),
            None => {}
        }
        let now = uptime();
        let is_late = now.since(state.unread_since.unwrap_or(state.round_since)) >= MEASURE_AFTER;
        let silence = (is_late || quorate_trace::delays::is_thread_late())
            .then(|| read_silence(socket))
            .flatten()
            .unwrap_or_default();
        // The clock is read after the socket, or a pause between the two would count twice.
        state.all_arrived_by = Instant(uptime().0.saturating_sub(silence.as_micros() as u64));
        if state.dammed_at.is_none()
            && is_late
            && let Ok(left) = ioctl_fionread(socket)
        {
            // What a full socket holds says nothing about the age of what waits behind it.
            if state.can_ping && left + bytes as u64 >= MAY_BE_FULL {
                (state.dammed_at, state.mark) = (Some(now), None);
            } else {
                state.mark.get_or_insert((left + BUFFERED_ABOVE, now));
            }
        }
    }

    /// A connection that cannot get rid of its answers does not read, however often it is woken.
    fn note_write<T>(&self, socket: &TcpStream, written: Poll<T>) -> Poll<T> {
        if written.is_pending() && ioctl_fionread(socket) != Ok(0) {
            self.state.lock().is_behind = true;
        }
        written
    }

    /// The runtime says so from memory, and may be behind the times. A busy worker's beats prove little, so it asks the
    /// kernel. An empty socket says nothing of what waits at the sender, which only pings can rule out.
    fn note_empty(&self, socket: &TcpStream) {
        let (state, now) = (&mut *self.state.lock(), uptime());
        (state.is_behind, state.mark) = (false, None);
        let is_late = now.since(state.round_since) >= MEASURE_AFTER;
        if is_late && state.can_ping && state.dammed_at.is_none() && ioctl_fionread(socket) == Ok(0) {
            state.found_empty = now;
        }
    }
}

/// A socket that keeps its [`Arrivals`] up to date.
pub struct Watched {
    pub socket: TcpStream,
    pub arrivals: Arrivals,
}

impl Drop for Watched {
    fn drop(&mut self) {
        self.arrivals.state.lock().socket = None;
    }
}

impl AsyncRead for Watched {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        into: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let before = into.filled().len();
        let read = Pin::new(&mut self.socket).poll_read(cx, into);
        match read {
            Poll::Ready(_) => self.arrivals.note_read(&self.socket, into.filled().len() - before),
            Poll::Pending if has_budget_remaining() => self.arrivals.note_empty(&self.socket),
            // A task that has spent its budget is told to wait without a look at the socket.
            Poll::Pending => self.arrivals.state.lock().is_behind = true,
        }
        read
    }
}

impl AsyncWrite for Watched {
    fn poll_write(mut self: Pin<&mut Self>, cx: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        let written = Pin::new(&mut self.socket).poll_write(cx, bytes);
        self.arrivals.note_write(&self.socket, written)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        pieces: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let written = Pin::new(&mut self.socket).poll_write_vectored(cx, pieces);
        self.arrivals.note_write(&self.socket, written)
    }

    fn is_write_vectored(&self) -> bool {
        self.socket.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(cx)
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::TcpListener;

    use super::*;

    #[tokio::test]
    async fn a_request_ages_while_its_connection_is_clogged_with_answers() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut client = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let socket = listener.accept().await.unwrap().0;
        let arrivals = Arrivals::new(&socket, uptime());
        client.write_all(b"a request").await.unwrap();
        socket.peek(&mut [0]).await.unwrap();

        arrivals.begin_round();
        let mut watched = Watched { socket, arrivals: arrivals.clone() };
        while watched.write_all(&[0; 1 << 16]).now_or_never().is_some() {}
        tokio::time::sleep(UNNOTICED).await;
        arrivals.begin_round();
        assert!(arrivals.waited().is_some());
    }

    /// Bug 660. The kernel counts in ticks of up to 10 ms, which a busy machine may deliver late.
    #[tokio::test]
    async fn the_sure_wait_is_that_of_the_newest_bytes_however_long_the_connection_was_idle() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut client = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let socket = listener.accept().await.unwrap().0;
        let (arrivals, ticks) = (Arrivals::new(&socket, uptime()), Duration::from_millis(200));
        let mut watched = Watched { socket, arrivals: arrivals.clone() };
        arrivals.begin_round();
        for wait in [2 * MEASURE_AFTER, Duration::ZERO] {
            let sent = uptime();
            client.write_all(b"?").await.unwrap();
            watched.socket.peek(&mut [0]).await.unwrap();
            tokio::time::sleep(wait).await;
            watched.read_u8().await.unwrap();
            let sure = arrivals.surely_waited();
            assert!(wait <= sure + ticks && sure <= uptime().since(sent) + ticks, "{sure:?} of {wait:?}");
        }
    }

    /// Bug 640.
    #[tokio::test]
    async fn a_request_ages_although_its_task_has_no_budget_to_read_it() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut client = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let socket = listener.accept().await.unwrap().0;
        client.write_all(b"a request").await.unwrap();
        socket.peek(&mut [0]).await.unwrap();
        let arrivals = Arrivals::new(&socket, uptime());
        tokio::time::sleep(UNNOTICED).await;

        arrivals.begin_round();
        let mut watched = Watched { socket, arrivals: arrivals.clone() };
        while tokio::task::coop::consume_budget().now_or_never().is_some() {}
        assert!(watched.read_u8().now_or_never().is_none());
        arrivals.note_drained(true);
        arrivals.begin_round();
        assert!(arrivals.waited().is_some());
    }

    /// Bug 966. Each poll stands for one round of a connection that waits long for its rounds.
    #[tokio::test]
    async fn a_commit_waits_for_the_beats_of_its_worker_and_not_for_a_round_at_each() {
        tokio::spawn(quorate_turn::attention::keep_watch());
        let arrivals = Arrivals::default();
        arrivals.begin_round();
        while arrivals.waited().is_none() {
            tokio::time::sleep(UNNOTICED).await;
        }
        let mut catching_up = std::pin::pin!(arrivals.catch_up());
        assert!(catching_up.as_mut().now_or_never().is_none());
        // What the worker is sure to have noticed lags two beats behind, so each of these takes three.
        for _ in 0..2 {
            let began = uptime();
            while attentive_until() <= began {
                tokio::time::sleep(UNNOTICED / 10).await;
            }
        }
        assert!(catching_up.now_or_never().is_some_and(|waited| waited.is_some()));
    }

    /// A commit goes on in a task of its own, or on another worker, while its connection waits.
    #[tokio::test]
    async fn a_cancellation_may_lie_unread_while_its_connection_or_its_worker_does_not_run() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let _client = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let arrivals = Arrivals::new(&listener.accept().await.unwrap().0, uptime());
        arrivals.begin_round();
        tokio::time::sleep(UNNOTICED).await;
        assert!(arrivals.behind().is_some());
        arrivals.note_drained(true);
        assert!(arrivals.behind().is_none());

        quorate_turn::attention::keep_watch().now_or_never();
        tokio::time::sleep(UNNOTICED).await;
        assert!(std::thread::spawn(move || arrivals.behind()).join().unwrap().is_some());
    }

    /// An idle HTTP/2 connection and its client, on a worker whose last beat was long ago.
    async fn on_a_late_worker() -> (std::net::TcpStream, Watched) {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let client = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let socket = listener.accept().await.unwrap().0;
        let arrivals = Arrivals::new(&socket, uptime());
        arrivals.offer_pings();
        quorate_turn::attention::keep_watch().now_or_never();
        tokio::time::sleep(UNNOTICED).await;
        (client, Watched { socket, arrivals })
    }

    /// Sends bytes without letting the runtime see them.
    fn send_unseen(client: &mut std::net::TcpStream, watched: &Watched, bytes: u64) {
        io::Write::write_all(client, &vec![0; bytes as usize]).unwrap();
        while ioctl_fionread(&watched.socket).unwrap() < bytes {
            std::thread::yield_now();
        }
    }

    /// Runs a round that reads all that the runtime knows of, and returns the wait of the next round's requests.
    fn wait_after_a_round(watched: &mut Watched, is_drained: bool) -> Duration {
        watched.arrivals.begin_round();
        while watched.read(&mut [0; 64 << 10]).now_or_never().is_some() {}
        watched.arrivals.note_drained(is_drained);
        watched.arrivals.begin_round();
        watched.arrivals.waited().unwrap_or_default()
    }

    /// Bug 971.
    #[tokio::test]
    async fn a_request_is_no_older_than_the_last_time_that_its_socket_was_empty() {
        let (_client, mut watched) = on_a_late_worker().await;
        let began = uptime();
        let waited = wait_after_a_round(&mut watched, true);
        assert!(waited <= uptime().since(began), "it is said to have waited {waited:?}");
    }

    #[tokio::test]
    async fn a_round_that_found_nothing_leaves_unseen_buffered_and_held_up_requests_old() {
        let (mut client, mut watched) = on_a_late_worker().await;
        wait_after_a_round(&mut watched, true);
        send_unseen(&mut client, &watched, 1);
        std::thread::sleep(UNNOTICED);
        assert!(wait_after_a_round(&mut watched, true) >= UNNOTICED);

        let (_client, mut watched) = on_a_late_worker().await;
        assert!(wait_after_a_round(&mut watched, false) >= UNNOTICED);

        let (mut client, mut watched) = on_a_late_worker().await;
        send_unseen(&mut client, &watched, MAY_BE_FULL);
        watched.socket.readable().await.unwrap();
        assert!(wait_after_a_round(&mut watched, true) >= UNNOTICED);
    }

    #[tokio::test]
    #[should_panic(expected = "known issue 972:")]
    async fn known_issue_972_a_request_that_comes_as_a_stall_ends_is_known_to_be_new() {
        let (mut client, mut watched) = on_a_late_worker().await;
        wait_after_a_round(&mut watched, true);
        std::thread::sleep(UNNOTICED);
        let sent = uptime();
        send_unseen(&mut client, &watched, 1);
        watched.arrivals.begin_round();
        watched.read_u8().await.unwrap();
        let waited = watched.arrivals.waited().unwrap_or_default();
        assert!(waited <= uptime().since(sent), "known issue 972: it is said to have waited {waited:?}");
    }

    /// All was sent at once. The socket is read quickly enough that nothing stays in it for long, but most of the
    /// requests wait in their sender's buffer.
    #[tokio::test]
    async fn requests_age_behind_a_socket_that_is_read_steadily() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        rustix::net::sockopt::set_socket_recv_buffer_size(&listener, 64 << 10).unwrap();
        let mut client = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let socket = listener.accept().await.unwrap().0;
        let arrivals = Arrivals::new(&socket, uptime());
        arrivals.offer_pings();
        tokio::spawn(async move { client.write_all(&vec![0; 64 << 20]).await });
        socket.peek(&mut [0]).await.unwrap();

        let mut watched = Watched { socket, arrivals: arrivals.clone() };
        arrivals.begin_round();
        tokio::time::sleep(MEASURE_AFTER).await;
        for _ in 0..64 {
            watched.read_exact(&mut [0; 8 << 10]).await.unwrap();
        }
        tokio::time::sleep(UNNOTICED - MEASURE_AFTER).await;
        arrivals.begin_round();
        assert!(arrivals.needs_ping() && arrivals.waited().is_some());
    }
}
