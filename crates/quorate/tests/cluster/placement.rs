//! Weights, moving one shard, and the log of such commands.

use quorate_lab::Region::UsEast;
use quorate_node::Role;

use crate::load::Load;
use crate::membership::share;
use crate::rig::Rig;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn shards_follow_weights_and_single_moves_under_load() {
    let rig = Rig::start_with(|it| (it.shards, it.nodes_per_region) = (Some(6), Some(2))).await;
    let load = Load::start(&rig).await;
    let shares = |progress| ["eu-west-1", "eu-west-2"].map(|name| share(&progress, name).1);
    assert_eq!(shares(rig.cluster("weight 200 eu-west-2")), [2, 4]);
    assert_eq!(shares(rig.cluster("move 0 --to eu-west-2")), [1, 5]);
    assert_eq!(shares(rig.cluster("rebalance")), [2, 4]);
    assert!(rig.command("cluster list").contains("4, weight 200, pinned [0]"));
    assert!(rig.refusal("move 6 --to eu-west-1").contains("shards 0 to 5"));
    assert!(rig.refusal("weight 0 eu-west-1").contains("from 1 to 10000"));

    let warning =
        String::from_utf8(rig.try_command("cluster weight 1 eu-east-2 --at-once 6").stderr).unwrap();
    assert!(warning.contains("eu-east-2 is active, but gets none of the 6 shards"), "{warning}");
    assert_eq!(share(&rig.settles().await, "eu-east-2"), (Role::Active, 0));
    load.finish(&rig).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_admins_commands_are_logged_with_their_token_and_without_secrets() {
    let rig = Rig::start_with(|it| (it.shards, it.regions, it.secure) = (Some(2), Some(3), true)).await;
    let token = rig.command("token create --access admin --all-projects on-call --via us-east");
    let token = token.trim();
    assert!(
        !rig.try_command(&format!("cluster drain nobody --token {token} --via us-east")).status.success()
    );
    let reader = rig.command("token create --access read --project test --via us-east");
    // A feed needs only such a token, and keeps to its project.
    let feed = |project| {
        rig.try_command(&format!("feed --once --project {project} --token {} --via us-east", reader.trim()))
    };
    assert_eq!(["test", "other"].map(|project| feed(project).status.success()), [true, false]);

    let log = std::fs::read_to_string(rig.node(UsEast).data.with_file_name("node.log")).unwrap();
    let commands = Vec::from_iter(log.lines().filter(|line| line.contains("an admin's command")));
    let drain = commands.iter().position(|line| line.contains("(on-call)")).expect(&log);
    assert!(commands[drain].contains("POST /admin/cluster") && commands[drain].contains("nobody"), "{log}");
    assert!(
        commands[drain + 1].contains("409") && commands[drain - 2].contains("POST /admin/tokens"),
        "{log}"
    );
    assert!(!log.contains(token));
}
