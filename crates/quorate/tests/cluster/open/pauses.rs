//! What a node gets wrong between waking from a pause of its clocks and hearing a peer.

use std::time::Duration;

use quorate_lab::Fault;
use quorate_lab::Region::UsEast;

use super::{ever, three_regions};
use crate::rig::eventually;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "known issue 1400:")]
async fn known_issue_1400_a_node_that_was_paused_with_its_clocks_refuses_a_revoked_token() {
    let (_scratch, library) = crate::late_writes::build_pausing_clocks(true);
    let preload = (format!("{UsEast}-1"), "LD_PRELOAD".into(), library.into());
    let rig = three_regions(|options| (options.secure, options.environment) = (true, vec![preload])).await;
    let is_honoured = ever(async |_| {
        rig.mend().await;
        let token = rig.command("token create metrics --access read --all-projects");
        let works = || {
            rig.try_command(&format!("query Note/1 --snapshot --via us-east --token {}", token.trim()))
                .status
                .success()
        };
        eventually("the token works", async || works()).await;
        rig.inject(Fault::Pause { node: rig.name(UsEast) }).await;
        rig.inject(Fault::Dark { region: UsEast }).await;
        tokio::time::sleep(Duration::from_millis(4200)).await;
        let revoke = format!("token revoke {} --via us-west", token.trim());
        eventually("it is revoked", async || rig.try_command(&revoke).status.success()).await;
        rig.inject(Fault::Resume { node: rig.name(UsEast) }).await;
        works()
    })
    .await;
    drop(rig);
    assert!(!is_honoured, "known issue 1400: the revoked token has read a snapshot");
}
