//! The reads that a connection has taken from its socket, and has had no time to begin.
//!
//! A gateway has no admission control, and reading a request costs it a tenth of what serving it does. So one that falls behind
//! reads ahead, and the queue stands here and not in the socket. Pings, cancellations and commits then pass it.
//! See journal/network/finish-before-you-begin.md.

use std::collections::VecDeque;
use std::time::Duration;

use quorate_protocol::Instant;
use quorate_route::WRITE_LIFE;
use tonic::Status;

use super::connections::Charge;

/// A round begins so many reads, which take about 2 ms. It can read four times as many.
const READS_IN_A_ROUND: usize = 96;

/// The reads that wait, oldest first.
pub struct Backlog<T> {
    waiting: VecDeque<Waiting<T>>,
    /// How many more reads this round may begin.
    room: usize,
}

struct Waiting<T> {
    read: T,
    /// After this time it is refused. Otherwise a lasting overload would begin only reads whose clients are about to give up.
    until: Instant,
    _charge: Charge,
}

impl<T> Default for Backlog<T> {
    fn default() -> Self {
        Backlog { waiting: VecDeque::new(), room: 0 }
    }
}

impl<T> Backlog<T> {
    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    pub fn begin_round(&mut self) {
        self.room = READS_IN_A_ROUND;
    }

    /// Takes room for a call that has just been read, if there is any, and none waits for it.
    pub fn take_room(&mut self) -> bool {
        let is_free = self.room > 0 && self.is_empty();
        self.room -= usize::from(is_free);
        is_free
    }

    /// Adds a read, which may wait for three quarters of its time.
    pub fn push(&mut self, read: T, now: Instant, timeout: Option<Duration>, charge: Charge) {
        let until = now + timeout.unwrap_or(WRITE_LIFE).min(WRITE_LIFE) * 3 / 4;
        self.waiting.push_back(Waiting { read, until, _charge: charge });
    }

    /// The next read that this round must deal with, and its refusal if it has waited too long. A read that is not `wanted`
    /// any more is dropped.
    pub fn pop(&mut self, now: Instant, wanted: impl Fn(&T) -> bool) -> Option<(T, Result<(), Status>)> {
        while self.waiting.pop_front_if(|it| !wanted(&it.read)).is_some() {}
        let Waiting { read, until, .. } = self.waiting.pop_front_if(|it| self.room > 0 || now >= it.until)?;
        if self.is_empty() {
            self.waiting.shrink_to(READS_IN_A_ROUND);
        }
        self.room -= usize::from(now < until);
        Some((read, if now < until { Ok(()) } else { Err(too_busy()) }))
    }
}

fn too_busy() -> Status {
    Status::unavailable(
        "the gateway is given more calls than it has processor time for. Nothing was done. Give it more cores, and \
         spread the calls over more connections.",
    )
}

#[cfg(test)]
mod tests {
    use std::cell::RefCell;
    use std::rc::Rc;

    use axum::body::Body;
    use bytes::Bytes;
    use http::{Request, Response};
    use quorate_admission::Memory;
    use quorate_call::{Changes, Message, Method};
    use quorate_http2::frame::{self, flag, kind};
    use quorate_http2::put_field;
    use tokio::io::{AsyncReadExt, AsyncWriteExt, duplex};
    use tokio::task::{LocalSet, spawn_local, yield_now};

    use super::*;
    use crate::connections::Connections;
    use crate::dispatch::Dispatcher;
    use crate::guard::{Guard, NoTokens};
    use crate::{Arrivals, Backend, Call, http2, turns};

    /// It notes each call that is begun, and never answers.
    struct Notary(Guard<NoTokens>, RefCell<Vec<Method>>);

    impl Backend for Notary {
        type Keeper = NoTokens;

        fn guard(&self) -> &Guard<NoTokens> {
            &self.0
        }

        async fn is_ready(&self) -> bool {
            true
        }

        fn out_of_time(&self) -> Status {
            Status::unavailable("")
        }

        async fn call(&self, call: Call<'_, NoTokens>) -> Result<Message, Status> {
            self.1.borrow_mut().push(call.method);
            std::future::pending().await
        }

        fn watch(&self, _: Bytes, _: Option<NoTokens>) -> Changes {
            unreachable!("no test watches")
        }

        async fn route(&self, _: Request<Body>, _: Option<NoTokens>) -> Result<Response<Body>, Status> {
            unreachable!("every test uses gRPC")
        }
    }

    fn put_call(out: &mut Vec<u8>, stream: u32, method: &str) {
        let (mut head, path) = (Vec::new(), format!("/google.datastore.v1.Datastore/{method}"));
        let fields = [
            (":method", "POST"),
            (":scheme", "http"),
            (":path", &path),
            ("content-type", "application/grpc"),
        ];
        fields.into_iter().for_each(|(name, value)| put_field(&mut head, name, value.as_bytes()));
        frame::put(out, kind::HEADERS, flag::END_HEADERS, stream, &head);
        frame::put(out, kind::DATA, flag::END_STREAM, stream, &[0; 5]);
    }

    /// Bug 6100.
    #[tokio::test]
    async fn other_sockets_and_pings_and_commits_and_cancellations_all_pass_a_backlog_of_reads() {
        const READS: u32 = 5000;
        let mut sent = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n".to_vec();
        frame::put(&mut sent, kind::SETTINGS, 0, 0, &[]);
        (0..READS).for_each(|number| put_call(&mut sent, 2 * number + 1, "Lookup"));
        frame::put(&mut sent, kind::RESET, 0, 2 * READS - 3, &8u32.to_be_bytes());
        put_call(&mut sent, 2 * READS + 1, "Commit");
        frame::put(&mut sent, kind::PING, 0, 0, b"is it up");
        let (mut client, socket) = duplex(sent.len());
        client.write_all(&sent).await.unwrap();

        let notary = Rc::new(Notary(Guard::Open(Default::default()), RefCell::default()));
        let registration = Connections::new(8, 1, Memory::AMPLE).open();
        let dispatcher =
            Dispatcher::new(notary.clone(), registration.connection.clone(), Arrivals::default());
        dispatcher.credit.note_success();
        drop(dispatcher.connection.begin_commit());
        let serving = async move {
            let conversation = http2::converse(socket, std::time::Instant::now(), &dispatcher);
            turns::run(&dispatcher, (), conversation).await;
        };
        let begun = || notary.1.borrow().len();
        let watching = async {
            spawn_local(serving);
            let (mut answers, mut begun_before_pong) = (Vec::new(), None);
            for _ in 0..READS {
                let before = begun();
                // A task that yields runs again when the runtime has looked at its sockets.
                yield_now().await;
                assert!(begun() - before <= 3 * READS_IN_A_ROUND, "{} calls at once", begun() - before);
                _ = futures_util::FutureExt::now_or_never(client.read_buf(&mut answers));
                if answers.windows(8).any(|it| it == b"is it up") {
                    begun_before_pong.get_or_insert(begun());
                }
            }
            begun_before_pong.unwrap()
        };
        assert!(LocalSet::new().run_until(watching).await < READS as usize / 2);
        let commit = notary.1.borrow().iter().position(|&it| it == Method::Commit);
        assert!(commit.unwrap() < READS as usize / 2);
        assert_eq!(begun(), READS as usize, "all but the cancelled read, and the commit");
    }

    #[test]
    fn a_read_that_has_little_time_left_is_refused_and_takes_no_room() {
        let registration = Connections::new(8, 1, Memory::AMPLE).open();
        let mut backlog = Backlog::default();
        for number in 0..300 {
            let timeout = (number < 100).then_some(Duration::from_secs(1));
            backlog.push(
                number,
                Instant(0),
                timeout,
                registration.connection.clone().admit_waiting(0).unwrap(),
            );
        }
        let mut round = |millis: u64| {
            backlog.begin_round();
            let popped = std::iter::from_fn(|| backlog.pop(Instant(millis * 1000), |_| true));
            let (begun, refused): (Vec<_>, Vec<_>) = popped.partition(|(_, verdict)| verdict.is_ok());
            (begun.len(), refused.len())
        };
        assert_eq!([750, 3374, 3375].map(&mut round), [(96, 100), (96, 0), (0, 8)]);
    }
}
