//! Whom a node will talk with, once the handshake has proven a name. The state is in [`Peers`].

use std::io;
use std::sync::Arc;

use quorate_protocol::RegionId;

use super::{Dialed, Greeted, HANDSHAKE_TIMEOUT, Purpose, Transport};
use crate::identity::{Arrival, Identity, Refusal};
use crate::peers::Peers;
use crate::tripwire::Tripwire;
use quorate_cluster::{Applicant, Member};

impl Transport {
    /// Calls whichever member has that address, for [`Purpose::Locate`]. It looks first at who answers
    /// there: a node must not introduce itself to a copy of a member, which might take it for one of its own.
    pub async fn locate(self: &Arc<Self>, address: &str, region: Option<RegionId>) -> io::Result<Dialed> {
        let probe = async { self.greet(self.connect(address, region).await?, None, Purpose::Probe).await };
        let Greeted { peer, opened, .. } = tokio::time::timeout(HANDSHAKE_TIMEOUT, probe).await??;
        self.admit_callee(&peer, &Purpose::Locate, address, &opened.tripwire)
            .await
            .map_err(io::Error::other)?;
        self.dial_address(address, region, Purpose::Locate).await
    }

    /// The process that answers at `address` as this member of this cluster, if one does.
    async fn probe(&self, member: &Member, address: &str) -> Option<Identity> {
        let probe = async {
            let socket = self.connect(address, Some(member.id.region)).await?;
            self.greet(socket, Some(member), Purpose::Probe).await
        };
        let Greeted { peer, verdict, .. } =
            tokio::time::timeout(HANDSHAKE_TIMEOUT, probe).await.ok()?.ok()?;
        (verdict.is_none() && peer.membership.is_some()).then_some(peer)
    }

    /// Whether a process proves the applicant's name at its address. Nothing else that it says is believed.
    pub async fn finds(&self, applicant: &Applicant) -> bool {
        let probe = async {
            let socket = self.connect(&applicant.address, Some(applicant.region)).await?;
            self.greet(socket, None, Purpose::Probe).await
        };
        let greeted = tokio::time::timeout(HANDSHAKE_TIMEOUT, probe).await;
        matches!(greeted, Ok(Ok(Greeted { peer, .. })) if peer.name == applicant.name)
    }

    /// Whether the process that a probe has found at `address` has another history than this node.
    fn is_of_a_fork(&self, member: &Member, found: &Identity, address: &str) -> bool {
        let ours = self.peers.as_ref().zip(self.me.membership).filter(|(_, ours)| ours.id != member.id);
        ours.is_some_and(|(peers, ours)| peers.is_of_a_fork(found, ours, Some(address), true))
    }

    /// Fails if a process other than `process` answers at `address` as this member of this cluster.
    pub async fn check_sole(&self, member: &Member, address: &str, process: u64) -> Result<(), Refusal> {
        match self.probe(member, address).await {
            Some(peer) if peer.process != process && !self.is_of_a_fork(member, &peer, address) => {
                let is_serving = self.peers.as_ref().is_some_and(|it| it.is_serving(member.id, peer.process));
                Err(Refusal::Duplicate { name: member.name.clone(), address: address.into(), is_serving })
            }
            _ => Ok(()),
        }
    }

    /// Fails if the callee belongs to another creation of the cluster.
    pub(super) fn check_creation(&self, callee: &Identity) -> Result<(), Refusal> {
        match (&self.peers, self.me.membership, callee.membership) {
            (Some(peers), Some(ours), Some(theirs)) if theirs.cluster != ours.cluster => {
                peers.note_verdict(theirs.id, Some(&Refusal::OtherCreation), false);
                Err(Refusal::OtherCreation)
            }
            _ => Ok(()),
        }
    }

    /// Notes what a callee has said of this node. A retired node's word counts for nothing.
    pub(super) fn note_verdict(
        &self,
        callee: &Identity,
        verdict: Option<&Refusal>,
        as_known: Option<Arrival>,
    ) {
        let arrivals = as_known.zip(self.me.membership);
        let has_moved_on = arrivals.is_some_and(|(known, ours)| known.is_move_from(ours.arrival));
        if let Some((peers, theirs)) = self.peers.as_ref().zip(callee.membership)
            && peers.named(&callee.name).is_ok()
        {
            peers.note_verdict(theirs.id, verdict, has_moved_on);
        }
    }

    /// The caller's decision about the process that has answered at `address`.
    pub(super) async fn admit_callee(
        self: &Arc<Self>,
        peer: &Identity,
        purpose: &Purpose,
        address: &str,
        tripwire: &Arc<Tripwire>,
    ) -> Result<(), Refusal> {
        match self.admit(peer, purpose, Some(address), tripwire).await {
            // A node that has been away may know none of today's members, and needs a map from one.
            Err(Refusal::Unknown { .. }) if *purpose == Purpose::Locate => Ok(()),
            admitted => admitted,
        }
    }

    /// Decides whether to talk with a process whose name is proven. Both ends apply the same rules.
    /// `reached_at` is the address that was dialed, if this node is the caller.
    pub(super) async fn admit(
        self: &Arc<Self>,
        peer: &Identity,
        purpose: &Purpose,
        reached_at: Option<&str>,
        tripwire: &Arc<Tripwire>,
    ) -> Result<(), Refusal> {
        let (Some(peers), Some(ours)) = (&self.peers, self.me.membership) else {
            let name = self.me.name.clone();
            return if purpose.is_for_members() { Err(Refusal::Empty { name }) } else { Ok(()) };
        };
        if peer.membership.is_some_and(|theirs| theirs.cluster != ours.cluster) {
            return Err(Refusal::OtherCreation);
        }
        peers.named(&peer.name)?;
        if !purpose.is_for_members() {
            return Ok(());
        }
        let Some(theirs) = peer.membership else { return Err(Refusal::Empty { name: peer.name.clone() }) };
        let about_maps = matches!(purpose, Purpose::Control | Purpose::Locate);
        if theirs.id != ours.id && peers.is_of_a_fork(peer, ours, reached_at, about_maps) {
            peers.note_fork(theirs.id);
            return Err(Refusal::Forked);
        }
        let member = peers.member(peer).inspect_err(|_| {
            if reached_at.is_none() {
                peers.note_unknown_caller(peer, theirs.id.region);
            }
        })?;
        if member.id == ours.id && peer.process != self.me.process {
            let address = self.me.addresses.first().cloned().unwrap_or(member.address);
            return Err(Refusal::Duplicate { name: member.name, address, is_serving: false });
        }
        if !peers.is_bound(member.id, peer.process) && reached_at != Some(&peers.address(&member)) {
            self.bind_if_sole(peers, &member, peer).await?;
        }
        if reached_at.is_some() {
            peers.bind(&member, peer, reached_at);
        }
        peers.note_arrival(peer, false);
        peers.track(peer, tripwire)
    }

    /// Takes a new process for the member, unless another one answers at the known address. Where
    /// nothing answers, the probe outlasts this handshake, and then it serves the next one.
    async fn bind_if_sole(
        self: &Arc<Self>,
        peers: &Arc<Peers>,
        member: &Member,
        peer: &Identity,
    ) -> Result<(), Refusal> {
        let probing = peers.probing(member.id).lock_owned().await;
        let (transport, peers, member, peer) = (self.clone(), peers.clone(), member.clone(), peer.clone());
        let probe = tokio::spawn(async move {
            let _probing = probing;
            if !peers.is_bound(member.id, peer.process) {
                let known = peers.address(&member);
                transport.check_sole(&member, &known, peer.process).await?;
                // The greeting may be seconds old, and its sender may have joined a fork since (bug 2260).
                if let Some(address) = peer.addresses.first().filter(|&it| *it != known)
                    && let Some(found) = transport.probe(&member, address).await
                    && transport.is_of_a_fork(&member, &found, address)
                {
                    return Err(Refusal::Forked);
                }
                peers.bind(&member, &peer, None);
            }
            Ok(())
        });
        // It is cancelled only when the process is ending, and then `track` refuses the connection.
        probe.await.unwrap_or(Ok(()))
    }
}
