//! What the cluster accepts of a new node, and should not.

use std::fs;

use quorate_api::Hash;
use quorate_lab::{Fault, Region};

use super::{ever, three_regions};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "known issue 3060:")]
async fn known_issue_3060_a_node_that_no_operator_has_added_brings_no_admin_token() {
    let rig = three_regions(|options| options.secure = true).await;
    let (stranger, (token, hash)) = (rig.demo.add_node(Region::UsWest).await.unwrap(), Hash::draw());
    rig.inject(Fault::Kill { node: stranger.name }).await;
    let lines = format!("recovery_token_hash = {:?}\nroot_token_hash", hash.to_hex());
    let config = fs::read_to_string(&stranger.config).unwrap().replace("root_token_hash", &lines);
    fs::write(&stranger.config, config).unwrap();
    rig.mend().await;
    let works =
        ever(async |_| rig.try_command(&format!("token list --token {token}")).status.success()).await;
    drop(rig);
    assert!(!works, "known issue 3060: a member honours the stranger's token");
}
