//! Refusing a peer's garbage before the protocol takes its word for a group's state.
//!
//! A row that does not decode would take this node's replicas out of service whenever it was read. So a
//! page with one is delivered as "nothing to send", and the protocol asks another peer.

use quorate_protocol::{Fetched, Message, NodeId};

use crate::Pool;

/// Replaces each bad page in a message with "nothing to send". A worker may do this itself for the stream, whose
/// pages are small.
pub fn validate(peer: NodeId, mut message: Message) -> Message {
    let Message::FetchReply { fetched, .. } = &mut message else { return message };
    let mut refused = None;
    for (group, fetched) in fetched {
        if let Fetched::Page { page, .. } = fetched
            && let Err(error) = quorate_storage::validate_page(page)
        {
            *fetched = Fetched::Nothing;
            refused = Some((*group, error));
        }
    }
    if let Some((group, error)) = refused {
        tracing::warn!(?peer, %group, %error, "refused a peer's copy of a group, and will ask another; run `quorate verify`");
    }
    message
}

/// For the bulk connections. A megabyte of pages would hold up every socket, so it goes to another thread.
pub async fn validate_in_background(pool: &Pool, peer: NodeId, message: Message) -> Message {
    match &message {
        Message::FetchReply { fetched, .. }
            if fetched.iter().any(|(_, fetched)| matches!(fetched, Fetched::Page { .. })) =>
        {
            pool.run(move || validate(peer, message)).await
        }
        _ => message,
    }
}
