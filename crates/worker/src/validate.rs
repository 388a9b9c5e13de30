//! Refusing a peer's garbage before the protocol takes its word for a group's state.
//!
//! A row that does not decode would take this node's replicas out of service whenever it was read. So a
//! page with one is delivered as "nothing to send", and the protocol asks another peer.

use quorate_entity::{is_sealed, unseal};
use quorate_protocol::{Fetched, GroupMessage, Items, Message, NodeId, ShardMessage, Vote};

use crate::Pool;

/// Whether a transaction in the message has changed since it was made. Replicas would skip it, and could outvote those that
/// have executed it, so such a message is neither sent nor taken (bug 1015).
pub fn is_spoiled(message: &Message) -> bool {
    match message {
        Message::Group(_, message) => match message {
            GroupMessage::Forward { txn, .. } => unseal(txn).is_none(),
            GroupMessage::Accept { entry, .. }
            | GroupMessage::Vote { entry: Some(entry), .. }
            | GroupMessage::Entry(Vote { entry, .. }) => !is_sealed(entry),
            GroupMessage::Promise { votes, .. } | GroupMessage::PromiseNoting { votes, .. } => {
                !votes.iter().flat_map(|vote| &vote.entry).all(is_sealed)
            }
            _ => false,
        },
        Message::Shard(_, ShardMessage::Listing { items: Items::Inventory(groups), .. }) => {
            groups.iter().flat_map(|(_, stored)| &stored.votes).any(|vote| !is_sealed(&vote.entry))
        }
        Message::FetchReply { fetched, .. } => fetched
            .iter()
            .any(|(_, it)| matches!(it, Fetched::Entries { entries, .. } if !entries.iter().all(is_sealed))),
        _ => false,
    }
}

/// Replaces each bad page in a message with "nothing to send". A worker may do this itself for the stream, whose
/// pages are small.
pub fn validate(peer: NodeId, mut message: Message) -> Message {
    let Message::FetchReply { fetched, .. } = &mut message else { return message };
    let mut refused = None;
    for (group, fetched) in fetched {
        // A patch is checked as it is completed.
        if let Fetched::Page { page, is_patch: false, .. } = fetched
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

#[cfg(test)]
mod tests {
    use quorate_entity::Commit;
    use quorate_protocol::{Ballot, Entry, GroupId, PromisedVote, Shard, Slot, Stored, Txn, TxnId};

    use super::*;

    /// Bug 1015.
    #[test]
    fn a_flipped_bit_is_found_in_each_message_that_carries_entries() {
        let sound = Commit::cancel(TxnId([1; 16]), 1).into_txn();
        for (txn, expected) in [(sound.clone(), false), (Txn { id: TxnId([3; 16]), ..sound.clone() }, true)] {
            let entry = Entry { txns: [sound.clone(), txn].into(), ..Entry::default() };
            let (group, slot, ballot) = (GroupId([0; 16]), Slot(1), Ballot::default());
            let vote = Vote { slot, ballot, entry: entry.clone() };
            let votes = vec![PromisedVote { slot, ballot, entry: Some(entry.clone()) }];
            let of_groups = [
                GroupMessage::Accept { slot, ballot, decided: slot, entry: entry.clone() },
                GroupMessage::Vote {
                    slot,
                    ballot,
                    decided: slot,
                    grants: Default::default(),
                    forecast: None,
                    awaited: Default::default(),
                    entry: Some(entry.clone()),
                },
                GroupMessage::PromiseNoting {
                    ballot,
                    released: slot,
                    head: Default::default(),
                    votes: votes.clone(),
                    notes: Default::default(),
                },
                GroupMessage::Promise { ballot, released: slot, head: Default::default(), votes },
                GroupMessage::Entry(vote.clone()),
            ];
            let items = Items::Inventory(vec![(group, Stored { votes: vec![vote], ..Stored::default() })]);
            let fetched = Fetched::Entries {
                promise: ballot,
                after: slot,
                entries: vec![entry],
                is_partial: false,
                testimony: None,
            };
            let others = [
                Message::Shard(Shard(0), ShardMessage::Listing { token: 0, items, next: None }),
                Message::FetchReply { fetched: vec![(group, fetched)], background: false },
            ];
            for message in of_groups.map(|it| Message::Group(group, it)).iter().chain(&others) {
                assert_eq!(is_spoiled(message), expected, "{message:?}");
            }
        }
    }
}
