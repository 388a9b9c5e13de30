//! A lookup whose caller carries no note. It defers keys only if they do not fit, however slow its node is.
//!
//! It first has the usual time of a read, so that its caller hears of an outage as soon as any other. If its node is getting on with it
//! but cannot finish, it is read again with all the time until its deadline.

use quorate_call::Message;
use quorate_call::manner::{Manner, is_out_of_time};
use tonic::Status;

use crate::backend::{Backend, Call, PassOf};
use crate::time_limit::lift_time_limit;

/// Has the backend answer a `request` on behalf of this call, whose caller is left with the time limit that now holds.
pub async fn call<B: Backend>(
    backend: &B,
    call: &mut Call<'_, PassOf<B>>,
    request: &[u8],
) -> Result<Message, Status> {
    loop {
        let (is_patient, mut request) = (!call.caller.has_time_limit(), request.to_vec());
        Manner { defers_only_for_size: true, is_patient, ..Manner::default() }.put(&mut request);
        match backend.call(Call { request: request.into(), ..call.clone() }).await {
            Err(why) if !is_patient && is_out_of_time(&why) => {
                lift_time_limit();
                call.caller = call.caller.clone().answered_by(None);
            }
            answer => return answer,
        }
    }
}
