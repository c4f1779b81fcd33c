//! A group is open only to users who may write its state and read its prefix.

use flotilla_client::{Client, Error, GroupOptions, Options};

use super::Secured;
use crate::groups::{messages, take_until};
use crate::harness::eventually;

#[tokio::test]
async fn a_member_needs_the_right_to_write_its_groups_partition_and_to_read_its_prefix() {
    let secured = Secured::start().await;
    let (cluster, mut users) = (&secured.cluster, Vec::new());
    for rights in ["worker --role write", "viewer --role read"] {
        let token = cluster
            .cert(&format!("token {rights} --prefix chat/ --prefix flotilla/group/push"))
            .await;
        users.push(token.trim().to_string());
    }
    let connect = async |token: &str| {
        let options = Options { dialer: secured.token(token), ..Options::default() };
        eventually("every node knows the token", async || {
            let mut is_known = true;
            for addr in cluster.addrs() {
                is_known &= Client::connect(&[addr], options.clone()).await.is_ok();
            }
            is_known
        })
        .await;
        Client::connect(&cluster.addrs(), options).await.unwrap()
    };
    let (worker, viewer) = (connect(&users[0]).await, connect(&users[1]).await);
    let (admin, outsider) = (cluster.client().await, connect(&secured.writer).await);
    admin.append("chat/a", "messages", "hello").await.unwrap();
    let everything = || GroupOptions::default();
    admin.group("push-all", everything()).next().await.unwrap();
    admin.group("other", everything()).next().await.unwrap();

    take_until(&mut worker.group("push", messages()), "hello").await;
    assert_eq!(worker.group("other", messages()).next().await, Err(Error::Denied));
    assert_eq!(worker.group("push-all", everything()).next().await, Err(Error::Denied));
    assert!(matches!(worker.group("push-all", messages()).next().await, Err(Error::Invalid(_))));
    for user in [&viewer, &outsider] {
        assert_eq!(user.group("push", messages()).next().await, Err(Error::Denied));
        assert_eq!(user.reset_group("push", true).await, Err(Error::Denied));
        assert_eq!(user.delete_group("push").await, Err(Error::Denied));
    }
    let names = async |user: &Client| {
        Vec::from_iter(user.groups().await.unwrap().into_iter().map(|it| it.name))
    };
    assert_eq!(names(&admin).await, ["other", "push", "push-all"]);
    assert_eq!(names(&viewer).await, ["push", "push-all"]);
    assert!(names(&outsider).await.is_empty());
}
