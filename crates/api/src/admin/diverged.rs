//! `/admin/diverged/GROUP/keep`: an operator settles a group whose replicas differ.

use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use axum::Json;
use axum::extract::{Path, State};
use futures_util::future::join_all;
use http::StatusCode;
use quorate_node::Node;
use quorate_protocol::{GroupId, Report, Stop};
use quorate_storage::Reach;
use serde::{Deserialize, Serialize};

use super::asking::{
    Answer, QUICK_TIMEOUT, Question, Refusal, ask, bad_request, from_store, name_of, parse_group, region_of,
};
use super::group::Held;

/// How long the chosen node waits for the others to confirm an order. It is less than [`QUICK_TIMEOUT`].
const CONFIRM_WITHIN: Duration = Duration::from_secs(3);

/// The groups that one node does not serve, because their replicas differ.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct StoppedGroups {
    /// How many there are.
    pub count: usize,
    /// The ids of the first few, each with a sentence that says why.
    pub some: Vec<(String, String)>,
}

/// What came of choosing one region's copy of a group.
#[derive(Debug, Serialize, Deserialize)]
pub struct KeptCopy {
    /// The node that has the chosen copy.
    pub node: String,
    /// The regions that have confirmed that they no longer serve theirs, and will replace it.
    pub told: Vec<String>,
}

pub fn stopped_groups(node: &Node, report: &Report) -> StoppedGroups {
    let why = |stop| match stop {
        Stop::Undecided(fork) => {
            format!("its replicas differ from slot {} on, and no majority agrees", fork.differed.0)
        }
        Stop::Unrepeatable(slot) => format!(
            "a restart did not reproduce this copy from slot {} on, so it waits for a sound one",
            slot.0
        ),
        Stop::Outvoted(slot, _) => {
            format!("this copy is wrong from slot {} on, and is being replaced", slot.0)
        }
        Stop::Damaged => "this copy is damaged, and is being replaced".to_owned(),
        Stop::Overruled(region, _) => {
            format!(
                "this copy is being replaced with that of {}, which takes an operator if that one is stopped too",
                region_of(node, region)
            )
        }
    };
    let some = report.stopped.iter().map(|&(group, stop)| (group.to_string(), why(stop)));
    StoppedGroups { count: report.stopped_groups, some: some.collect() }
}

pub async fn keep(
    State(node): State<Arc<Node>>,
    Path(id): Path<String>,
    Json(region): Json<String>,
) -> Result<Json<KeptCopy>, Refusal> {
    let group = parse_group(&id)?;
    let region = node.config().cluster.region_id(&region).map_err(bad_request)?;
    let holders = node.map().holders(node.shard_of(group));
    let holder = holders[region.index()];
    let name = name_of(&node, holder);
    // The others are asked first, so that a busy group's chosen copy does not seem to be behind them.
    let question = Question::Log { group, limit: 0 };
    let applied = async |holder| {
        ask::<Held>(&node, holder, &question, QUICK_TIMEOUT).await.map(|held| held.log.applied)
    };
    let furthest = join_all(holders.map(&applied)).await.into_iter().flatten().max().unwrap_or(0);
    let own = applied(holder).await.ok();
    if own == Some(0) && furthest == 0 {
        let why =
            "nothing has ever been written to that group. Check the key and the project. Nothing was changed";
        return Err((StatusCode::NOT_FOUND, why.to_owned()));
    }
    if let Some(own) = own.filter(|&own| own < furthest) {
        let why = format!(
            "{name} has applied only {own} of the group's {furthest} slots, and no replica may go back. Nothing was \
             changed. Try again when it has caught up, or choose another region"
        );
        return Err((StatusCode::CONFLICT, why));
    }
    // The first note outlasts a crash of this node. The second also covers what other copies have shown in between.
    let tell_followers = async |effect| {
        let why = |why| {
            format!("the choice cannot be noted in the cluster's map: {why}. {effect}. Run the command again")
        };
        node.membership()
            .note_choice(group)
            .await
            .map_err(|error| (StatusCode::SERVICE_UNAVAILABLE, why(error)))
    };
    tell_followers("No copy was chosen").await?;
    match ask(&node, holder, &Question::Overrule { group }, QUICK_TIMEOUT).await {
        Ok(told) => tell_followers("The copy was chosen").await.map(|()| Json(KeptCopy { node: name, told })),
        Err(why) => Err((StatusCode::CONFLICT, format!("{name} could not impose its copy: {why}"))),
    }
}

/// Gives the order at the chosen node. Returns the regions that have confirmed it in time.
pub async fn overrule(node: &Arc<Node>, group: GroupId) -> Answer<Vec<String>> {
    let view = from_store(node, group, move |store| store.view(group, Reach::Disk).map(drop)).await;
    view.map_err(|why| format!("{why}. No copy was chosen. Choose another region"))?;
    let time = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64;
    let number =
        node.overrule(group, time).await.ok_or("it is not in good standing for that group's shard")?;
    let began = Instant::now();
    loop {
        let confirmed = node.overruled(group, number).await.ok_or("a later command has chosen a copy")?;
        if confirmed.count() == node.quorum().peers() || began.elapsed() > CONFIRM_WITHIN {
            return Ok(confirmed.iter().map(|region| region_of(node, region)).collect());
        }
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
}
