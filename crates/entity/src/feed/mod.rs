//! The feed of all changes: its messages, and what it reads of one group.
//!
//! The feed is a question about the present state: which entities have been written or deleted above some version? So nodes keep no
//! log for it, and nothing for each consumer. `docs/feed.md` has the promises, and `docs/quorate.proto` the messages.

mod reading;

use bytes::Bytes;
use prost::Message;
use serde::{Deserialize, Serialize};

pub use reading::{Bookmark, Found, Marks, Question, Room};

use crate::error::require;
use crate::scan::ScanGroupsRequest;
use crate::{Invalid, layout, pb};

const MAX_KINDS: usize = 64;
const MAX_KIND_BYTES: usize = 1500;

/// Makes a [`ScanGroupsRequest`] ask for the next changes in its range.
#[derive(Clone, PartialEq, Eq, Hash, Message)]
pub struct FeedRequest {
    /// The last page's `position`. Without one, the feed begins with a copy of all entities.
    #[prost(bytes = "bytes", tag = "1")]
    pub position: Bytes,
    /// Only entities of these kinds count, and of the scan's `kind`. If none is named, all do.
    #[prost(string, repeated, tag = "2")]
    pub kinds: Vec<String>,
}

/// Some changes, which are to be applied in order.
#[derive(Clone, PartialEq, Message)]
pub struct FeedPage {
    /// A large group may go on in later pages.
    #[prost(message, repeated, tag = "1")]
    pub groups: Vec<GroupChanges>,
    /// Where the feed goes on. It is to be saved once the changes have been applied.
    #[prost(bytes = "vec", tag = "2")]
    pub position: Vec<u8>,
    /// More changes may be waiting, so the next request should follow at once.
    #[prost(bool, tag = "3")]
    pub has_more: bool,
    /// The pages so far cover every commit up to this time, in microseconds since 1970. It is zero while the copy is
    /// incomplete: at first, and within a group's reset.
    #[prost(uint64, tag = "4")]
    pub complete_until: u64,
    /// The time of this request.
    #[prost(uint64, tag = "5")]
    pub time: u64,
    /// Why some shards could not be read. Later requests try those again.
    #[prost(string, repeated, tag = "6")]
    pub troubles: Vec<String>,
}

/// What has changed in one group. No key is both among the entities and among the deleted ones.
#[derive(Clone, PartialEq, Message)]
pub struct GroupChanges {
    /// Stands for the group, which has no key once it is empty.
    #[prost(bytes = "vec", tag = "1")]
    pub id: Vec<u8>,
    /// All that the consumer has of the group is to be dropped first. What the group has follows.
    #[prost(bool, tag = "2")]
    pub reset: bool,
    /// Those that have been written.
    #[prost(message, repeated, tag = "3")]
    pub entities: Vec<pb::EntityResult>,
    /// Each has only its key and the version of its deletion.
    #[prost(message, repeated, tag = "4")]
    pub deleted: Vec<pb::EntityResult>,
}

/// Which entities a feed is about.
#[derive(Clone, Serialize, Deserialize)]
pub struct Selection {
    /// Its project, databases and namespaces. All else is left out.
    scan: ScanGroupsRequest,
    /// The [`layout::kind_prefix`] of each kind in order, or else the one prefix of all entities.
    prefixes: Vec<Vec<u8>>,
    /// Goes into the ids of groups, so that those tell nobody about another project's keys.
    cluster: u128,
}

impl Selection {
    /// Checks what a scan selects. [`Selection::in_cluster`] must follow.
    pub fn new(scan: &ScanGroupsRequest, kinds: &[String]) -> Result<Selection, Invalid> {
        scan.check()?;
        require!(
            scan.limit == 0 && scan.read_time == 0 && scan.marks_of.is_none() && !scan.awaits_messages,
            "a feed has no limit, read_time, marks_of or awaits_messages"
        );
        require!(kinds.len() <= MAX_KINDS, "a feed has {} kinds, and the most is {MAX_KINDS}", kinds.len());
        let mut prefixes = Vec::new();
        for kind in kinds.iter().chain(Some(&scan.kind).filter(|it| !it.is_empty())) {
            require!((1..=MAX_KIND_BYTES).contains(&kind.len()), "a kind has 1 to {MAX_KIND_BYTES} bytes");
            require!(
                !(kind.len() >= 4 && kind.starts_with("__") && kind.ends_with("__")),
                "no entity of the reserved kind {kind:?} is stored, so it has no feed"
            );
            prefixes.push(layout::kind_prefix(kind).to_vec());
        }
        prefixes.sort_unstable();
        prefixes.dedup();
        prefixes.extend(prefixes.is_empty().then(|| vec![layout::ENTITY]));
        let unless = |is_ignored: bool, name: &str| if is_ignored { String::new() } else { name.to_owned() };
        let scan = ScanGroupsRequest {
            project_id: scan.project_id.clone(),
            database_id: unless(scan.all_databases, &scan.database_id),
            namespace_id: unless(scan.all_namespaces, &scan.namespace_id),
            all_databases: scan.all_databases,
            all_namespaces: scan.all_namespaces,
            ..Default::default()
        };
        Ok(Selection { scan, prefixes, cluster: 0 })
    }

    /// The same selection in the cluster with this id.
    #[must_use]
    pub fn in_cluster(self, cluster: u128) -> Selection {
        Selection { cluster, ..self }
    }

    /// The project that asks.
    pub fn tenant(&self) -> quorate_protocol::Tenant {
        crate::tenant_of(self.scan.project_id.as_bytes())
    }

    /// Hashes of its cluster and of all else, which tie a position to it.
    pub fn fingerprints(&self) -> [[u8; 8]; 2] {
        let rest = postcard::to_stdvec(&(&self.scan, &self.prefixes)).expect("it serializes");
        [crate::strong_hash(&self.cluster.to_le_bytes()), crate::strong_hash(&rest)]
    }

    /// About how many bytes it holds.
    pub fn size(&self) -> usize {
        self.scan.encoded_len() + self.prefixes.iter().map(Vec::len).sum::<usize>()
    }

    fn has(&self, row: &[u8]) -> bool {
        self.prefixes.iter().any(|prefix| row.starts_with(prefix))
    }
}
