//! What a gateway and a node say to each other on the node's client port. See journal/network/the-gateways-wire.md.
//!
//! A connection begins with a [`Preface`] in the clear, which takes it to the worker that owns some partition. TLS follows
//! if the gateway uses it, and then checksummed [frames](quorate_transport::frame). Each frame of the gateway's is a
//! [`Head`] and a [`Request`], and the first is a `Hello`. Each of the node's is the head's number and a [`Reply`], in any order.
//!
//! Datastore's messages travel as the bytes that the client sent, and that storage gave.

use std::borrow::Cow;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use quorate_entity::watch::WatchResponse;
use quorate_protocol::{Instant, NodeId, Partition, ReadStamp, RegionId, Shard};
use serde::{Deserialize, Deserializer, Serialize};
use tonic::Status;

use crate::order::{Answer, Order};

/// The first bytes of a connection. Neither HTTP nor TLS begins so, and so no web page can send them.
pub const OPENING: [u8; 2] = [0xf1, b'Q'];
/// Gateways and nodes of different releases meet. A release may add variants at the end of [`Request`] and [`Reply`], and fields
/// [at the end of a frame](unless_absent). Any other change needs a new version.
pub const VERSION: u8 = 1;
/// A larger request may have to wait unread for admission, so it should have a connection apart from the others.
pub const LARGE: usize = 256 << 10;
/// No gateway can have a node hold its answers for longer.
pub const LONGEST_BEAT: Duration = Duration::from_millis(10);
/// The number of a request that wants no reply.
pub const UNANSWERED: u64 = 0;

/// A current read takes a barrier at any node that has no stamp here, since that node's clock may have stood still.
pub type Stamps = Arc<[(NodeId, ReadStamp)]>;

/// What a node must know before it gives a connection to a worker.
#[derive(Clone, Copy)]
pub struct Preface {
    /// The gateway's [`VERSION`].
    pub version: u8,
    /// Whether a TLS handshake follows.
    pub is_encrypted: bool,
    /// The owner of this partition is to serve the connection.
    pub partition: Partition,
}

impl Preface {
    /// Its bytes, which begin with [`OPENING`].
    pub fn encode(self) -> [u8; 6] {
        let [low, high] = self.partition.0.to_le_bytes();
        [OPENING[0], OPENING[1], self.version, self.is_encrypted.into(), low, high]
    }

    /// Reads bytes that are known to begin with [`OPENING`].
    pub fn decode([_, _, version, is_encrypted, low, high]: [u8; 6]) -> Preface {
        let partition = Partition(u16::from_le_bytes([low, high]));
        Preface { version, is_encrypted: is_encrypted != 0, partition }
    }
}

/// What precedes each request in its frame.
#[derive(Serialize, Deserialize)]
pub struct Head {
    /// The number that the reply will have.
    pub number: u64,
    /// The project whose quota a [`LARGE`] request waits for. Others may leave it empty.
    pub project: String,
}

impl Head {
    /// The head of a small request.
    pub fn of(number: u64) -> Head {
        Head { number, project: String::new() }
    }
}

/// What a gateway asks of a node.
#[derive(Serialize, Deserialize)]
#[allow(clippy::large_enum_variant, reason = "nearly every request is a call")]
pub enum Request<'a> {
    /// Gives the token, if any, by which all later requests are judged. It may be repeated with another.
    /// The first is followed by the name of the gateway's clock.
    Hello(Option<String>),
    /// Asks for a [`Pong`]. It may be followed by [the link's beat](beat_in).
    Ping,
    /// Asks for the [`Chart`].
    Chart,
    /// Asks for the address of a node's client port.
    Locate(NodeId),
    /// Ends the request that has this frame's number. Neither gets a reply.
    Cancel,
    /// A Datastore call.
    Call {
        /// What is to be done.
        order: Cow<'a, Order>,
        /// When the call must have ended, by the node's boot clock. No delay on the way can extend that.
        expires: Instant,
        /// For a read, what the gateway knows of the clocks of the nodes that should serve it.
        stamps: Stamps,
        /// The gateway's own region. A write counts for that, whichever region serves it.
        origin: Option<RegionId>,
        /// What it needs because of the gateway's other calls.
        needs: Option<Needs>,
        /// What names it. Version 13 neither sends nor heeds this.
        #[serde(deserialize_with = "unless_absent")]
        traced: Option<Traced>,
    },
    /// A request of the API that the gateway does not understand.
    Foreign(Foreign),
    /// Opens a watch under a number of the gateway's choice, with an encoded `WatchRequest`, and asks for its first message.
    Watch(u64, Bytes),
    /// Asks for the next message of that watch. After a refusal or a `Cancel`, it has ended.
    MoreChanges(u64),
    /// Ends that watch, unless a request waits for it.
    Unwatch(u64),
}

/// The beat on which a node is to answer, if these bytes are a `Ping`. Version 13 neither sends nor heeds one.
pub fn beat_in(request: &[u8]) -> Duration {
    quorate_transport::frame::decode(request)
        .map_or(Duration::ZERO, |(_, beat): (Request, Duration)| beat.min(LONGEST_BEAT))
}

/// What a call needs because of the gateway's other calls, which its node may not have seen.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Needs {
    /// A snapshot read must show every slot that was chosen longer ago.
    pub max_lag: Option<quorate_route::LagLimit>,
    /// Nodes ignore it. Gateways of earlier releases send it, with a commit of nothing, before the parts of a wide commit.
    pub groups_to_pay_for: usize,
    /// A commit should get a higher version than this. Version 13 neither sends nor heeds it.
    #[serde(deserialize_with = "unless_absent")]
    pub above_version: Option<u64>,
}

/// What a call carries for the operator's sake.
#[derive(Serialize, Deserialize)]
pub struct Traced {
    /// The names that it has at the gateway.
    pub tag: quorate_trace::Tag,
    /// Now and then, the gateway's name and how it has done.
    pub report: Option<Box<(String, quorate_trace::ledger::Vitals)>>,
}

/// What a node answers.
#[derive(Serialize, Deserialize)]
pub enum Reply {
    /// The request has done nothing. These are a gRPC code and a message.
    Refusal(i32, String),
    /// The reply to a `Hello`.
    Welcome(Welcome),
    /// The reply to a `Ping`, and the worker's shards that other regions can serve better until it has caught up, in order.
    /// Version 13 neither sends nor heeds those.
    Pong(Pong, #[serde(deserialize_with = "unless_absent")] Option<Vec<Shard>>),
    /// The reply to a `Chart`.
    Chart(Chart),
    /// The reply to a `Locate`.
    Address(String),
    /// The reply to a `Call`.
    Answer(Answer),
    /// The reply to a `Foreign` request: the HTTP status, the content type and the body.
    Foreign(u16, String, Bytes),
    /// The reply to a `Watch`, and to `MoreChanges`, and for how long after it was made it vouches for heartbeats.
    Changes(WatchResponse, Option<Duration>),
}

impl From<Status> for Reply {
    fn from(status: Status) -> Reply {
        Reply::Refusal(status.code().into(), status.message().into())
    }
}

/// A `POST` that is passed on as it came.
#[derive(Serialize, Deserialize)]
pub struct Foreign {
    /// Its path and query.
    pub path: String,
    /// Its content type.
    pub content_type: String,
    /// Its body.
    pub body: Bytes,
}

/// Who has answered a connection.
#[derive(Serialize, Deserialize)]
pub struct Welcome {
    /// The random number that the cluster was given when it was created. Its copies have the same.
    pub cluster: u128,
    /// The node.
    pub node: NodeId,
    /// A random number of its process. Readings of its clock mean nothing to another.
    pub process: u64,
    /// How many workers it has.
    pub workers: usize,
    /// How it is.
    pub pong: Pong,
    /// The random number that tells the cluster from its salvaged copies too.
    pub identity: Option<u128>,
}

/// Decodes a field that has been added at the very end of some checksummed bytes. Earlier releases neither write nor read it.
pub fn unless_absent<'de, T: Deserialize<'de>, D: Deserializer<'de>>(
    bytes: D,
) -> Result<Option<T>, D::Error> {
    Ok(Option::deserialize(bytes).unwrap_or(None))
}

/// How one worker of a node is.
#[derive(Default, Serialize, Deserialize)]
pub struct Pong {
    /// The node's boot clock.
    pub clock: Instant,
    /// The cluster's running time, if a majority has confirmed the node's clock.
    pub running_time: Option<u64>,
    /// The version of its [`Chart`].
    pub chart: u64,
    /// How many of the node's workers are active. They own the partitions in turn.
    pub active_workers: u16,
    /// Whether it can serve.
    pub condition: Condition,
    /// Whether it is keeping calls waiting.
    pub is_overloaded: bool,
    /// How long its peers' messages wait for its time. A gateway's pings pass those, but commits and barriers do not.
    pub lag: Duration,
    /// Whether its links to other regions are full. Sending calls there would then only add to that.
    pub are_links_full: bool,
    /// Whether its commits are waiting for long. A hedge of one would only add to the work of the same replicas.
    pub has_backlog: bool,
}

/// What a worker knows of its own health.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Condition {
    /// It knows of nothing wrong.
    #[default]
    Well,
    /// Its disk is late, or it is recovering or stopping. It would pass calls on to other regions.
    Unwell,
    /// It does not hear a majority of the regions, or none has confirmed its list of tokens.
    CutOff,
    /// It no longer takes the gateway's token.
    Refusing,
}

/// As much of the cluster's map as a gateway needs. It is only advice, since any node serves any call.
#[derive(Serialize, Deserialize)]
pub struct Chart {
    /// The version of the map.
    pub version: u64,
    /// The number of shards.
    pub shards: u16,
    /// The number of partitions.
    pub partitions: u16,
    /// The regions, in the order of their numbers.
    pub regions: Vec<ChartedRegion>,
}

/// One region in a [`Chart`].
#[derive(Serialize, Deserialize)]
pub struct ChartedRegion {
    /// Its name.
    pub name: String,
    /// Its nodes and their names, in the order of their numbers.
    pub nodes: Vec<(NodeId, String)>,
    /// For each shard, the number of the node that is likeliest to serve it.
    pub holders: Vec<u16>,
}
