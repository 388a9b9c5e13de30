//! A region whose pings are prompt, but whose link carries less than a group is written.

use quorate_lab::Fault;
use quorate_lab::Region::{EuEast, EuWest, UsEast, UsWest};

use crate::client::put_noise;
use crate::rig::{Rig, eventually};

/// The link carries each of these writes in two seconds, and a call may take ten. But the leaders take turns, and each sends every
/// undecided entry again.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "known issue 892:")]
async fn known_issue_892_large_writes_go_on_through_a_narrow_link() {
    let rig = Rig::start().await;
    let client = rig.client(UsEast);
    let write = async || client.commit(None, vec![put_noise(1, 1, 500_000)]).await;
    rig.inject(Fault::Bandwidth { region: EuEast, mbit: 2.0 }).await;
    for _ in 0..30 {
        eventually("a large write succeeds", async || write().await.is_ok()).await;
    }
    rig.inject(Fault::Dark { region: UsWest }).await;
    rig.inject(Fault::Dark { region: EuWest }).await;
    for _ in 0..10 {
        if let Err(error) = write().await {
            // A rig that is dropped in a panic keeps its folder.
            drop(rig);
            panic!("known issue 892: {error}");
        }
    }
}
