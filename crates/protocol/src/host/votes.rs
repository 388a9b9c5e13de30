//! Sends this replica's votes, once they are durable.

use super::Host;
use crate::context::Cx;
use crate::group::Input;
use crate::report::Event;
use crate::rules::Rule;
use crate::writer::OwnVote;
use crate::{GroupMessage, Lane, Message, Txn};

impl Host {
    /// Puts a durable vote in the stream. It reports the grants as they are now, because a pong may have left
    /// since the vote was cast.
    pub(super) fn send_vote(&mut self, vote: OwnVote) {
        let OwnVote { group, slot, ballot, decided, cast, ref request, ref forwarder } = vote;
        let env = &mut self.env;
        let replica = self.replicas.get_mut(group.shard(env.settings.shards));
        let Some(replica) = replica.filter(|replica| replica.is_good()) else { return };
        let (forecast, awaited) = self.groups.finish_vote(&Cx { env, replica }, &vote);
        let grants = replica.grants(
            env,
            if Rule::GrantsAsOfSending.is_off() { env.now + env.now.since(cast) } else { env.now },
        );
        if let Some((entry, _)) = request
            && env.lane_for(entry.size()) == Lane::Bulk
            && let Some(tenant) = entry.txns.iter().find_map(Txn::owner)
        {
            env.owners.note(group, tenant);
            replica.peers().for_each(|peer| env.send(peer, Message::Owner { group, tenant }));
        }
        for peer in replica.peers() {
            let mut entry = request
                .as_ref()
                .filter(|(_, regions)| regions.contains(peer.region))
                .map(|(entry, _)| entry.clone());
            if let Some(&(_, named)) = forwarder.as_deref().filter(|it| it.0 == peer) {
                env.count(Event::ForwardNamed);
                entry = None;
                let accept = match request.as_ref().map_or(0, |(entry, _)| entry.floor) {
                    0 => GroupMessage::AcceptForwarded { slot, ballot, decided, entry: named, awaited },
                    floor => GroupMessage::AcceptForwardedAbove {
                        slot,
                        ballot,
                        decided,
                        entry: named,
                        awaited,
                        floor,
                    },
                };
                env.send(peer, Message::Group(group, accept));
            }
            if let Some(entry) = entry.take_if(|entry| env.lane_for(entry.size()) == Lane::Bulk) {
                env.count(Event::LargeEntry);
                let accept = GroupMessage::Accept { slot, ballot, decided, entry };
                env.send_on(Lane::Bulk, peer, Message::Group(group, accept));
            }
            let lane = if request.is_some() { Lane::Stream } else { Lane::of_vote(awaited, peer) };
            if lane == Lane::Unhurried {
                env.count(Event::VoteUnhurried);
            }
            let vote = GroupMessage::Vote { slot, ballot, decided, grants, entry, forecast, awaited };
            env.send_on(lane, peer, Message::Group(group, vote));
        }
        if self.groups.is_busy(group) {
            self.enter(group, Input::Voted { slot, ballot, decided, grants });
        }
    }
}
