//! Who has sent a call, and whether the node would know if they had given it up.

use std::sync::Arc;
use std::time::{Duration, Instant};

use quorate_call::order::{Errand, access_for};
use quorate_call::prepare::Sender;
use quorate_call::wire::{Needs, Stamps};
use quorate_call::{Conduct, Grant, Library};
use quorate_protocol::RegionId;
use quorate_route::{WRITE_LIFE, WriteLife};
use quorate_turn::attention::{Awake, caught_up};

use crate::arrivals::Arrivals;

/// What a node knows of the sender of a call.
#[derive(Clone)]
pub struct Caller {
    /// The client library that has sent the call.
    pub library: Library,
    /// What else its headers say.
    pub conduct: Conduct,
    /// Those of the client's connection, if that ends at this node.
    arrivals: Option<Arrivals>,
    awake: Awake,
    /// When the client's node stops the call, if that has a limit of its own.
    time_limit: Option<Instant>,
    /// How long the call may have waited for the node to start or to run, and to judge its token.
    pub waited: Duration,
    /// When the client stops waiting, once the call has reached a node.
    deadline: Option<Instant>,
    /// The step that a gateway has sent with the call.
    errand: Option<Arc<Errand>>,
    /// Only a call that a gateway or another node has passed on has these.
    pub stamps: Option<Stamps>,
    /// The region that its gateway is nearest to.
    pub origin: Option<RegionId>,
    pub needs: Needs,
}

impl Caller {
    /// For a call that begins now.
    pub fn new(library: Library, arrivals: Option<Arrivals>) -> Caller {
        Caller {
            library,
            conduct: Conduct::PASSED_ON,
            arrivals,
            awake: Awake::from_now(),
            time_limit: None,
            waited: Duration::ZERO,
            deadline: None,
            errand: None,
            stamps: None,
            origin: None,
            needs: Needs::default(),
        }
    }

    /// The same, for a call that its client has made at this port.
    pub fn showing(self, conduct: Conduct) -> Caller {
        Caller { conduct, ..self }
    }

    /// The same, for a call that is stopped at this time, however long its client would wait.
    pub fn answered_by(self, time_limit: Option<Instant>) -> Caller {
        Caller { time_limit, ..self }
    }

    /// Whether it is stopped before its client's deadline.
    pub fn has_time_limit(&self) -> bool {
        self.time_limit.is_some()
    }

    /// The same, for a call that may have waited so long for this node.
    pub fn having_waited(self, waited: Duration) -> Caller {
        Caller { waited, ..self }
    }

    pub fn waiting_until(self, deadline: Instant) -> Caller {
        Caller { deadline: Some(deadline), ..self }
    }

    /// Whether the client of a write has hung up, or its deadline has passed. Any thread may ask.
    pub fn has_left(&self) -> bool {
        self.deadline.is_some_and(|it| Instant::now() >= it)
            || self.arrivals.as_ref().is_some_and(Arrivals::has_ended)
    }

    pub fn on_errand(
        self,
        errand: Option<Arc<Errand>>,
        stamps: Stamps,
        origin: Option<RegionId>,
        needs: Needs,
    ) -> Caller {
        Caller { errand, stamps: Some(stamps), origin, needs, ..self }
    }

    pub fn errand(&self) -> Option<&Errand> {
        self.errand.as_deref()
    }

    /// What the meaning of its request depends on.
    pub fn sender<'a>(&'a self, grant: Option<&'a Grant>) -> Sender<'a> {
        let (errand, habits) = (self.errand(), self.library.habits());
        Sender {
            grant,
            habits,
            naming: errand.and_then(|it| it.naming.as_ref()),
            access_of_step: errand.map(|it| access_for(&it.step)),
            is_command: self.library == Library::Command,
        }
    }

    /// When a call that has this `deadline` must have its answer.
    pub fn end_of_call(&self, deadline: Instant) -> Instant {
        self.time_limit.map_or(deadline, |limit| limit.min(deadline))
    }

    /// Begins the life of one copy of a write, on behalf of a call that has this `deadline`.
    pub async fn begin_write(&self, deadline: Instant) -> WriteLife {
        // The call may have been cancelled while this thread was held up.
        caught_up().await;
        WriteLife::begin(|| self.deadline_of_write(deadline))
    }

    /// A write may live for [`WRITE_LIFE`] after its call has ended. So if a cancellation may be lying unread, that time
    /// counts from when it may have arrived. A machine that was suspended has not even received it.
    fn deadline_of_write(&self, deadline: Instant) -> Instant {
        let now = Instant::now();
        if self.awake.was_interrupted() {
            return deadline.min(now);
        }
        match self.arrivals.as_ref().and_then(Arrivals::behind) {
            Some(behind) => deadline.min(now + WRITE_LIFE.saturating_sub(behind)),
            None => deadline,
        }
    }
}
