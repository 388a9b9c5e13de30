//! The verdict on a cluster, from what its nodes say of themselves.

use serde::{Deserialize, Serialize};

use super::status::{Member, RegionStatus};

/// How a cluster is doing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Health {
    /// Every shard has all its replicas, and they are up to date and hear each other. A node may be restarted.
    Healthy,
    /// All data is served, with less than the usual reserve.
    Degraded,
    /// Some data cannot be written.
    Unavailable,
}

/// A node with so many stale groups is behind, however quickly each is fetched.
const FAR_BEHIND: usize = 1000;
/// What a replica in good standing is said to be doing while a group of it stays stale.
pub const CATCHING_UP: &str = "catching up";

/// The verdict, and a sentence that explains it.
pub fn judge(shards: u16, regions: &[RegionStatus]) -> (Health, String) {
    let members = || regions.iter().flat_map(|region| &region.nodes);
    let majority = regions.len() / 2 + 1;
    // One replica that hears a majority can lead. Its voters need not reach each other.
    let can_lead = |member: &Member| {
        let links = member.status.iter().flat_map(|it| &it.links);
        links.filter(|it| it.round_trip_ms.or(it.unhealthy_round_trip_ms).is_some()).count() + 1 >= majority
    };
    let replicas = Vec::from_iter((0..shards).map(|shard| {
        let holds =
            |member: &Member| member.status.as_ref().is_some_and(|it| it.good_shards.contains(&shard));
        let has_leader = members().any(|it| holds(it) && can_lead(it));
        regions.iter().filter(|region| has_leader && region.nodes.iter().any(holds)).count()
    }));
    let (fewest, lost) =
        (replicas.iter().min().copied().unwrap_or(0), replicas.iter().filter(|it| **it < majority));
    let troubles = Vec::from_iter(members().filter_map(|it| Some(format!("{} {}", it.name, trouble(it)?))));
    let why = match troubles.len() {
        0 => "shards are moving".into(),
        1..=3 => troubles.join(", "),
        all => format!("{}, and {} more nodes are in trouble", troubles[..2].join(", "), all - 2),
    };
    match lost.count() {
        // How many replicas can be spared then depends on which they are.
        0 if fewest == regions.len() && troubles.is_empty() => match members().find_map(cut_link) {
            Some(why) => (Health::Degraded, format!("Degraded: every shard is served, but {why}.")),
            None => (Health::Healthy, "Healthy: every region serves all data.".into()),
        },
        0 => {
            let spare = fewest - majority;
            (
                Health::Degraded,
                format!(
                    "Degraded: every shard is served, and can lose {spare} more of its replicas, but {why}."
                ),
            )
        }
        lost => (
            Health::Unavailable,
            format!("Unavailable: {lost} of {shards} shards have no majority, since {why}."),
        ),
    }
}

fn cut_link(member: &Member) -> Option<String> {
    let unheard = member.status.as_ref()?.unheard.as_ref()?;
    Some(format!("{} does not hear {}", member.name, unheard.first()?))
}

fn trouble(member: &Member) -> Option<&'static str> {
    let Some(status) = &member.status else { return member.has_shards.then_some("is silent") };
    let troubles = [
        (status.recovering_replicas > 0, "is recovering"),
        (status.not_ready.is_some(), "is not ready"),
        (status.stopped_groups.count > 0, "has stopped groups"),
        (status.damage.damaged_groups > 0, "has damaged groups"),
        (status.stale_groups >= FAR_BEHIND || status.waiting_for.contains_key(CATCHING_UP), "is catching up"),
        (status.failing.as_ref().is_some_and(|it| !it.is_empty()), "has background work that fails"),
    ];
    troubles.into_iter().find_map(|(applies, trouble)| applies.then_some(trouble))
}
