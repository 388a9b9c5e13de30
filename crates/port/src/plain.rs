//! The short way of a [plain read](quorate_call::plain) over gRPC, whose request has arrived whole.
//!
//! The general way can wait for a token, a body, a parser and a commit's turn, and its future has kilobytes for those. Here all that
//! is settled on the spot, by the same functions, or else the call is left to the general way. See journal/speed/twice-the-reads.md.

use std::pin::pin;
use std::time::Duration;

use bytes::{Buf, Bytes};
use futures_util::FutureExt;
use quorate_call::message::HEADER;
use quorate_call::{Conduct, Library, Method, plain, relay};
use quorate_http2::Head;
use quorate_protocol::GroupId;
use tonic::{Code, Status};

use crate::backend::{Backend, Call, PassOf};
use crate::connections::Charge;
use crate::dispatch::{Dispatcher, GRPC_SERVICES, deadline_after, deliver, uploader};
use crate::observed::Observed;
use crate::time_limit::TimeLimit;
use crate::{grpc, sequels};

/// A gateway does not check a plain read, and a node slows a link down that brings it invalid calls. So a client that has sent one
/// has this many of its next reads checked at its own port.
pub const READS_CHECKED_AFTER_A_MISTAKE: u32 = 1000;

/// A plain read that has passed the port's checks.
pub struct PlainRead<P> {
    call: Call<'static, P>,
    group: GroupId,
    limit: TimeLimit,
    /// Its answer takes these.
    accounts: Option<(Charge, Observed)>,
}

impl<B: Backend> Dispatcher<B> {
    /// Takes a call's whole body, if that is a plain read which nothing here would refuse or hold up.
    pub(crate) fn take_plain_read(
        &self,
        head: &Head,
        body: &mut Vec<u8>,
        waited: Option<Duration>,
    ) -> Option<PlainRead<PassOf<B>>> {
        let method = match head.all(":path").next()?.strip_prefix(GRPC_SERVICES[0].as_bytes())? {
            b"Lookup" => Method::Lookup,
            b"RunQuery" => Method::RunQuery,
            _ => return None,
        };
        let is_trusted = self.reads_to_check.replace(self.reads_to_check.get().saturating_sub(1)) == 0;
        let is_one_message = body.first() == Some(&0) && grpc::framed_length(body) == Some(body.len());
        (is_trusted && is_one_message && self.connection.is_proven() && grpc::is_grpc(head)).then_some(())?;
        let (project, group) = plain::target_of(method, &body[HEADER..])?;
        let library = Some(Library::of(head)).filter(|&it| !sequels::follows_batches(method, it))?;
        let pass = self.guard().for_grpc(head).now_or_never()?.ok()?;
        let (tenant, mut charge) =
            (uploader(Some(project), pass.as_ref()), self.connection.clone().admit_call().ok()?);
        charge.bill(tenant);
        charge.add(body.len()).ok()?;

        self.credit.note_call(tenant);
        let (observed, limit) = (self.observe(Some(method), head), self.limit_of(method, || library, waited));
        let caller = self.caller(method, library, limit).showing(Conduct::of(library, head));
        let caller = caller.having_waited(self.greeting.wait_of_call(waited));
        let mut request = Bytes::from(std::mem::take(body));
        request.advance(HEADER);
        observed.trace().note_request(&request);
        let (priority, deadline) = (self.priority(), deadline_after(grpc::timeout(head)));
        let call = Call { method, caller, request, pass, priority, deadline, delivery: None };
        Some(PlainRead { call, group, limit, accounts: Some((charge, observed)) })
    }

    /// Answers it, with a message that is ready to be sent. It is borrowed, since each future on the way would keep a copy.
    pub(crate) async fn read_plainly(&self, read: &mut PlainRead<PassOf<B>>) -> Result<Bytes, Status> {
        let (method, (charge, observed)) =
            (read.call.method, read.accounts.take().expect("it is answered once"));
        let answering = pin!(async move {
            self.shed_if_asked().await;
            let lookup = sequels::begin_lookup(&mut read.call)?;
            let answer = self.backend.read_plainly(&read.call, read.group, read.limit).await;
            let answer = match lookup {
                Some(lookup) => lookup.end(answer),
                None => answer,
            };
            self.note_outcome(answer.as_ref().map_or_else(Status::code, |_| Code::Ok));
            let Call { caller, request, .. } = &read.call;
            deliver(method, answer.map_err(|why| relay::of_a_read(caller.library, request, why))?, charge)
        });
        observed.answer(answering, |why| method.failure(why)).await
    }
}
