//! What the client does with the name in its address, beside nodes that have another.

use flotilla_client::{Client, ConnectError, Error, Followed, Options};

use crate::fake::{Cluster, LATER, Step, renamed};
use crate::{PATIENT, append};

fn named_cluster() -> Cluster {
    let cluster = Cluster::start();
    cluster.state().name = "first";
    cluster
}

async fn connect(cluster: &Cluster, name: &str) -> Result<Client, ConnectError> {
    let address = format!("{name}{}", cluster.state().addrs.join(","));
    Client::connect(&[address], Options { timeout: PATIENT, ..Options::default() }).await
}

async fn catch_up(client: &Client) -> Result<(), Error> {
    let mut feed = client.changes(Default::default());
    while feed.next().await?.shards_behind > 0 {}
    Ok(())
}

/// What becomes of a write, a follow and a feed.
async fn use_it(client: &Client) -> [Result<(), Error>; 3] {
    let write = append(client).await.map(drop);
    let follow = client.follow("room", "log", 0).next().await;
    [write, follow.map(|it| assert!(matches!(it, Followed::Record(_)))), catch_up(client).await]
}

#[tokio::test]
async fn a_node_that_was_recovered_by_mistake_stops_no_client_with_the_name() {
    let cluster = named_cluster();
    let running = connect(&cluster, "first@").await.unwrap();
    append(&running).await.unwrap();
    cluster.state().renamed = vec![1];
    cluster.state().leader = 2;

    let started_later = connect(&cluster, "first@").await.unwrap();
    for client in [running, started_later] {
        assert_eq!(use_it(&client).await, [Ok(()), Ok(()), Ok(())]);
    }
    assert_eq!(cluster.state().names_heard, ["first".to_string()].into());
}

#[tokio::test]
async fn a_client_that_found_only_renamed_nodes_is_refused_until_those_of_its_name_are_back() {
    let cluster = named_cluster();
    cluster.state().renamed = vec![1];
    cluster.state().leader = 2;
    cluster.state().down = vec![2, 3];
    let client = connect(&cluster, "first@").await.unwrap();
    assert_eq!(use_it(&client).await, [Err(renamed()), Err(renamed()), Err(renamed())]);
    assert!(renamed().to_string().starts_with("not applied") && cluster.state().log.is_empty());

    cluster.state().down.clear();
    assert_eq!(use_it(&client).await, [Ok(()), Ok(()), Ok(())]);
    assert_eq!(cluster.state().names_heard, ["first".to_string()].into());
}

#[tokio::test]
async fn a_write_that_was_in_doubt_before_its_shard_was_renamed_stays_so_and_is_told_why() {
    let cluster = named_cluster();
    let client = connect(&cluster, "").await.unwrap();
    cluster.state().script = [Step::ApplyAndHangUp, Step::Fail(renamed())].into();
    let error = append(&client).await.unwrap_err();
    let text = error.to_string();
    assert!(error.is_outcome_unknown() && !text.contains("not applied"), "{text}");
    assert!(text.contains(&format!("{LATER}@")), "{text}");
}

#[tokio::test]
async fn a_client_with_no_name_refuses_addresses_that_have_two() {
    let cluster = named_cluster();
    cluster.state().renamed = vec![3];
    let refusal = connect(&cluster, "").await.unwrap_err().to_string();
    assert!(refusal.contains("to first") && refusal.contains("to later"), "{refusal}");
}

#[tokio::test]
async fn a_node_that_ignores_names_is_not_taken_for_one_that_has_the_clients() {
    let cluster = Cluster::start();
    let refusal = connect(&cluster, "first@").await.unwrap_err().to_string();
    assert!(refusal.contains("has never had the name"), "{refusal}");
    append(&connect(&cluster, "").await.unwrap()).await.unwrap();
}

#[tokio::test]
async fn a_feed_that_is_refused_for_the_sake_of_a_shard_outside_its_slice_says_so() {
    let cluster = named_cluster();
    cluster.state().renamed = vec![1, 2, 3];
    cluster.state().spares_our_shard = true;
    for name in ["first@", ""] {
        let client = connect(&cluster, name).await.unwrap();
        assert_eq!(
            [append(&client).await.map(drop), catch_up(&client).await],
            [Ok(()), Err(renamed())]
        );
    }
}
