//! Moments at which a fault is likely to hurt. Scripts wait for them, and random runs strike at them.

use std::str::FromStr;

use quorate_protocol::{GroupMessage, Message, ShardMessage};

listed! {
    Cue:
    /// A node has written a vote, and not yet synced it.
    Casts,
    /// It has sent a vote.
    Votes,
    Prepares,
    Promises,
    Forwards,
    Invites,
    /// It is the first to apply a slot.
    Decides,
    /// The same, for a slot that changes the lease regions.
    ChangesLeaseRegions,
    Fetches,
    Installs,
    /// It has asked its peers to record a new incarnation.
    Fences,
    /// It has said that it has recorded one.
    Records,
    /// It has asked for a page of a summary or an inventory.
    AsksForList,
    /// It has sent one.
    Lists,
    /// It is about to be in good standing again.
    Recovers,
    Links,
    /// It finds a peer unhealthy, or has had to wait one out.
    Suspects,
}

impl Cue {
    pub(super) fn of_sending(message: &Message) -> Option<Cue> {
        Some(match message {
            Message::Group(_, GroupMessage::Vote { .. }) => Cue::Votes,
            Message::Group(_, GroupMessage::Prepare { .. } | GroupMessage::PrepareNoting { .. }) => {
                Cue::Prepares
            }
            Message::Group(_, GroupMessage::Promise { .. } | GroupMessage::PromiseNoting { .. }) => {
                Cue::Promises
            }
            Message::Group(_, GroupMessage::Forward { .. }) => Cue::Forwards,
            Message::Group(_, GroupMessage::Invite { .. }) => Cue::Invites,
            Message::Fetch { .. } => Cue::Fetches,
            Message::Shard(_, ShardMessage::Record { .. }) => Cue::Fences,
            Message::Shard(_, ShardMessage::Recorded { .. }) => Cue::Records,
            Message::Shard(_, ShardMessage::ListGroups(_) | ShardMessage::ListDifferences(..)) => {
                Cue::AsksForList
            }
            Message::Shard(_, ShardMessage::Listing { .. }) => Cue::Lists,
            _ => return None,
        })
    }
}

impl FromStr for Cue {
    type Err = String;

    fn from_str(name: &str) -> Result<Cue, String> {
        let is_named = |cue: &&Cue| format!("{cue:?}").eq_ignore_ascii_case(&name.replace('_', ""));
        Cue::ALL.iter().find(is_named).copied().ok_or_else(|| format!("the cues are {:?}", Cue::ALL))
    }
}
