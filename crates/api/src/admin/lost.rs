//! `/admin/diverged/GROUP/give-up`: an operator empties a group of which no region has a whole copy.

use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::Json;
use axum::extract::{Path, State};
use futures_util::future::try_join_all;
use http::StatusCode;
use quorate_entity::{GivenUp, version_of};
use quorate_node::Node;
use quorate_protocol::{GroupId, NodeId, Slot};
use quorate_storage::{Reach, Remains};
use serde::{Deserialize, Serialize};

use super::asking::{Answer, QUICK_TIMEOUT, Question, Refusal, ask, from_store, name_of, parse_group};
use super::diverged;

/// The time allowed for reading a whole group.
const READ_TIMEOUT: Duration = Duration::from_secs(100);
const WRITE_TIMEOUT: Duration = Duration::from_secs(30);
const LOOK_EVERY: Duration = Duration::from_millis(200);

/// What each region's node has had of the group.
#[derive(Debug, Serialize, Deserialize)]
pub struct LostGroup(pub Vec<(String, Remains)>);

/// The body says whether the loss is accepted. Otherwise the nodes only save what they can read.
pub async fn give_up(
    State(node): State<Arc<Node>>,
    Path(id): Path<String>,
    Json(accepts_loss): Json<bool>,
) -> Result<Json<LostGroup>, Refusal> {
    let group = parse_group(&id)?;
    let unchanged = |why| (StatusCode::CONFLICT, format!("{why}. Nothing was given up"));
    examine(&node, group, false).await.map_err(unchanged)?;
    let copies = examine(&node, group, true).await.map_err(unchanged)?;
    if accepts_loss {
        let &(holder, _) =
            copies.iter().max_by_key(|(_, it)| (it.decided, it.entities)).expect("there is a region");
        ask::<()>(&node, holder, &Question::GiveUp { group }, READ_TIMEOUT).await.map_err(|why| {
            let name = name_of(&node, holder);
            (
                StatusCode::SERVICE_UNAVAILABLE,
                format!("{name} may not have given the group up: {why}. Try again"),
            )
        })?;
    }
    Ok(Json(LostGroup(copies.into_iter().map(|(holder, it)| (name_of(&node, holder), it)).collect())))
}

/// Every region's copy, if none of them can ever be served.
async fn examine(node: &Node, group: GroupId, is_saved: bool) -> Answer<Vec<(NodeId, Remains)>> {
    let question = &Question::Remains { group, is_saved };
    let look = async |holder| match ask::<(Remains, bool)>(node, holder, question, READ_TIMEOUT).await {
        Ok(answer) => Ok((holder, answer)),
        Err(why) => Err(format!("{} may have a sound copy: {why}", name_of(node, holder))),
    };
    let copies = try_join_all(node.map().holders(node.shard_of(group)).map(look)).await?;
    let last = copies.iter().map(|(_, (it, _))| it.decided).max().unwrap_or_default();
    if last == Slot(0) {
        return Err("nothing has ever been written to that group. Check the key and the project".into());
    }
    for (holder, (remains, is_stranded)) in &copies {
        if let Some(slot) = remains.sound_at.filter(|&slot| slot == last || !is_stranded) {
            return Err(format!(
                "that group is not lost, since {} has a sound copy with {} of its {} slots. If it stays stopped, \
                 choose a copy with `quorate diverged keep`",
                name_of(node, *holder),
                slot.0,
                last.0
            ));
        }
    }
    Ok(copies.into_iter().map(|(holder, (remains, _))| (holder, remains)).collect())
}

/// This node's copy, and whether that cannot catch up.
pub async fn remains(node: &Arc<Node>, group: GroupId, is_saved: bool) -> Answer<(Remains, bool)> {
    // Such a store is deleted once its node has every group, and so would be as soon as this one is given up.
    if let Some(kept) = tokio::task::block_in_place(|| node.membership().kept_stores()).first() {
        return Err(format!(
            "it keeps a damaged store in {}, which may have the group. Stop it, and try `quorate restore-store`. If \
             that does not bring the group back, move its kept stores out of its data folder",
            kept.path.display()
        ));
    }
    let remains = from_store(node, group, move |store| store.remains(group, is_saved)).await?;
    Ok((remains, is_lost(node, group).await))
}

async fn is_lost(node: &Node, group: GroupId) -> bool {
    node.workers()
        .on_shard(node.shard_of(group), move |driver| driver.look(|host, _| host.lacks_copy(group)))
        .await
}

/// Empties this node's copy, and makes that the copy of all.
pub async fn empty(node: &Arc<Node>, group: GroupId) -> Answer<()> {
    let now = node
        .confirmed_stamp(Instant::now() + QUICK_TIMEOUT)
        .await
        .map_err(|error| error.to_string())?
        .version();
    let mut state = GivenUp::new(now, node.running_time());
    if group == quorate_node::ID_COUNTER_GROUP {
        state.begin_with(crate::datastore::restart_of_counter()).map_err(|error| error.to_string())?;
    }
    let page = from_store(node, group, move |store| store.state_to_give_up(group, state)).await?;
    let (deadline, mut was_lost) = (Instant::now() + QUICK_TIMEOUT, false);
    loop {
        // The store may have found the damage only just now.
        match is_lost(node, group).await {
            false if was_lost => break,
            is_lost => was_lost = is_lost,
        }
        if Instant::now() > deadline {
            return Err("its copy is changing".into());
        }
        if was_lost {
            let page = page.clone();
            let shard = node.shard_of(group);
            node.workers()
                .on_shard(shard, move |driver| driver.act(|host, now| host.give_up(now, group, page)))
                .await;
        }
        tokio::time::sleep(LOOK_EVERY).await;
    }
    let version = from_store(node, group, move |store| version_of(&store.view(group, Reach::Disk)?)).await?;
    if version < Some(now) {
        return Err("its copy has been repaired meanwhile".into());
    }
    tracing::warn!(%group, "an operator has given a lost group up, and it is empty now");
    diverged::overrule(node, group).await?;
    // A disk that has missed the order has the old rows at the same slot, and would take them for current.
    let deadline = Instant::now() + WRITE_TIMEOUT;
    while let Err(error) = node.membership().write_nothing(group, deadline).await {
        if Instant::now() > deadline {
            return Err(format!("it is empty, but could not be written: {error}"));
        }
        tokio::time::sleep(LOOK_EVERY).await;
    }
    Ok(())
}
