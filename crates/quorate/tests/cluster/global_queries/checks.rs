//! What a transaction has read outside the groups that it writes must have held all along.

use super::*;
use crate::build::{insert, key, send};

/// Bugs 3200, 3652 and 3653.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_change_that_is_undone_aborts_a_query_and_changes_beside_its_results_do_not() {
    let rig = three_nodes().await;
    let mail = &Mail::at(&rig.nodes[0].endpoint);
    let task = |id: u8, open| upsert(&format!("Team/1/Task/{id}"), &[("open", int(open)), ("a", int(5))]);
    let open = || all("Task", vec![filter("open", Op::Equal, int(1))], &[]);
    let replaced = vec![delete("Team/1/Task/2"), insert("Team/1/Task/2", &[])];
    let beside = || vec![vec![task(2, 2)], vec![task(3, 0)], replaced.clone(), vec![delete("Team/1/Task/3")]];
    let cases = [
        (true, open(), vec![vec![task(1, 0)], vec![task(3, 1)]]),
        (false, open(), vec![vec![task(2, 1)], replaced.clone()]),
        (
            false,
            all("__property__", Vec::new(), &[]),
            vec![[1, 2].map(|id| upsert(&format!("Team/1/Task/{id}"), &[])).into(), vec![task(3, 0)]],
        ),
        (true, open(), beside()),
        (false, open(), beside()),
    ];
    let mut outcomes = Vec::new();
    for (is_aggregated, query, commits) in cases {
        mail.commit(vec![task(1, 1), task(2, 0), delete("Team/1/Task/3")]).await.unwrap();
        let reader = mail.begin().await;
        match is_aggregated {
            true => drop(reader.aggregate(build::aggregation(query, "a")).await),
            false => drop(reader.keys(&query).await),
        }
        for mutations in commits {
            mail.commit(mutations).await.unwrap();
        }
        outcomes.push(reader.commit(vec![delete("Report/1")]).await.err().map(|why| why.code()));
    }
    assert_eq!(outcomes, [Some(Code::Aborted), Some(Code::Aborted), Some(Code::Aborted), None, None]);
}

/// Bug 3655, outside the log.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_message_that_raises_a_groups_version_aborts_whoever_has_read_that_version() {
    let rig = Rig::start_with(|options| options.regions = Some(3)).await;
    let (mail, mut outcomes) = (&Mail::at(&rig.nodes[0].endpoint), Vec::new());
    for (root, kind, sends) in
        [("U/1", "__entity_group__", true), ("U/2", "__entity_group__", false), ("U/3", "", true)]
    {
        mail.write([upsert(root, &[])]).await;
        let (query, other) =
            (build::query(root, kind, Vec::new(), &[]), build::query("Other/1", "K", Vec::new(), &[]));
        let (reader, writer) = tokio::join!(mail.begin(), mail.begin());
        reader.keys(&other).await;
        tokio::join!(reader.keys(&query), writer.keys(&query));
        if sends {
            mail.commit(vec![send(key(root), upsert("Log/1", &[]))]).await.unwrap();
        }
        let ends = [reader.results(&query).await.err(), writer.commit(vec![delete("Report/1")]).await.err()];
        outcomes.push(ends.map(|it| it.map(|why| why.code())));
    }
    assert_eq!(outcomes, [[Some(Code::Aborted); 2], [None; 2], [None; 2]]);
}

/// Bugs 3067 and 4451.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_project_with_too_many_guards_loses_only_its_own_and_is_told_of_no_rival() {
    let rig = Rig::start_with(|options| options.regions = Some(3)).await;
    let (mail, query) = (Mail::at(&rig.nodes[0].endpoint), all("K", Vec::new(), &[]));
    let neighbour = rig.client(UsEast);
    let modest = neighbour.begin().await.unwrap();
    neighbour
        .query(Some(pb::read_options::ConsistencyType::Transaction(modest.clone())), query.clone())
        .await
        .unwrap();
    let begin = async || {
        let transaction = mail.begin().await;
        transaction.keys(&query).await;
        transaction
    };
    let open = [begin().await, begin().await];
    join_all((0..260).map(|_| begin())).await;
    neighbour.commit(Some(modest), vec![crate::spanning::insert("R", 1)]).await.unwrap();
    for refusal in
        [open[0].results(&query).await.unwrap_err(), open[1].commit(vec![delete("R/1")]).await.unwrap_err()]
    {
        assert!(
            refusal.code() == Code::Aborted && refusal.message().contains("can no longer be checked"),
            "{refusal}"
        );
    }
}

/// Bug 4001.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_transaction_whose_query_was_aborted_never_commits() {
    let rig = Rig::start_with(|options| options.regions = Some(3)).await;
    let (mail, mut query) = (Mail::at(&rig.nodes[0].endpoint), all("K", Vec::new(), &["rank"]));
    let ranked = |id, rank| upsert(&format!("G/1/K/{id}"), &[("rank", int(rank))]);
    mail.write((1..=1500).map(|id| ranked(id, id))).await;
    assert!(mail.advance(&mut query, &mut Vec::new()).await.unwrap());
    mail.write([ranked(1, 2000)]).await;
    let transaction = mail.begin().await;
    assert_eq!(transaction.results(&query).await.unwrap_err().code(), Code::Aborted);
    assert_eq!(transaction.commit(vec![upsert("Receipt/1", &[])]).await.unwrap_err().code(), Code::Aborted);
}

/// Bug 3654. The query finds nothing, because a commit with a fast clock has deleted the order or changed it.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_commit_has_a_higher_version_than_all_that_its_query_has_read() {
    let clock = crate::leases::FakeClock::new();
    clock.set("+0.4");
    let rig = Rig::start_with(|options| {
        (options.regions, options.nodes_per_region, options.shards) = (Some(3), Some(2), Some(12));
        clock.give_to("us-central-1", options);
    })
    .await;
    let at = |name: &str| Mail::at(&rig.nodes.iter().find(|it| it.name == name).unwrap().endpoint);
    let (fast, biller) = (at("us-central-1"), at("us-east-1"));
    for round in 0..8 {
        // Every other round finds its index built.
        let kind = format!("Order{}", round / 2);
        let (order, invoice) = (format!("{kind}/{}", round + 1), format!("Invoice/{}", round + 1));
        fast.write([upsert(&order, &[("open", int(1))])]).await;
        let closed = fast.write([if round < 4 { delete(&order) } else { upsert(&order, &[]) }]).await;
        let transaction = biller.begin().await;
        assert!(transaction.keys(&all(&kind, vec![filter("open", Op::Equal, int(1))], &[])).await.is_empty());
        transaction.commit(vec![upsert(&invoice, &[])]).await.unwrap();
        let billed = biller.results(&build::query(&invoice, "", Vec::new(), &[])).await.unwrap()[0].version;
        assert!(billed > closed, "round {round}");
    }
}

/// Bug 4007.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_neighbours_entity_that_comes_and_goes_aborts_no_query_of_its_kind() {
    let rig = Rig::start_with(|options| options.regions = Some(3)).await;
    let (transaction, neighbour) = (Mail::at(&rig.nodes[0].endpoint).begin().await, rig.client(UsEast));
    transaction.keys(&all("Part", Vec::new(), &[])).await;
    for (group, bytes) in [(1, 1), (2, 100_000)] {
        let deletion = pb::mutation::Operation::Delete(crate::client::key(&[("Idle", group), ("Part", 1)]));
        for mutation in [crate::client::put_noise(group, 1, bytes), build::mutation(deletion)] {
            neighbour.commit(None, vec![mutation]).await.unwrap();
        }
    }
    transaction.commit(vec![upsert("Part/1", &[])]).await.unwrap();
}
