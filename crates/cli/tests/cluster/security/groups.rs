//! A group is open only to users who may write its state and read its prefix.

use flotilla_client::{Client, Error, GroupOptions, Options};
use flotilla_proto::error_from_status;
use flotilla_proto::v1::groups_client::GroupsClient;
use flotilla_types::Limit;
use futures::future::join_all;

use super::*;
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

impl Secured {
    async fn connect_as(&self, dialer: &Dialer) -> Client {
        let options = Options { dialer: dialer.clone(), timeout: PATIENCE, ..Options::default() };
        Client::connect(&self.cluster.addrs(), options).await.unwrap()
    }

    /// Makes it, and leaves it with no members.
    async fn make_group(&self, name: &str, prefix: &str, log: &str) {
        let (group, prefix, log) =
            (name.into(), prefix.to_owned().into(), Some(log.to_owned().into()));
        let join = v1::JoinGroup { group, prefix, log, ..Default::default() };
        let join = v1::ConsumeRequest { kind: Some(v1::consume_request::Kind::Join(join)) };
        let mut node = GroupsClient::new(self.channel(&self.cluster.dialer(), 0));
        let mut replies = node.consume(futures::stream::iter([join])).await.unwrap().into_inner();
        while replies.message().await.unwrap().is_some() {}
    }
}

const WORKER: &str = "worker --role write --prefix chat/ --prefix flotilla/group/push";

#[tokio::test]
async fn a_worker_can_neither_write_a_groups_state_nor_delete_a_group_that_it_may_not_read() {
    let secured = Secured::start().await;
    let dialer = secured.add_user(WORKER).await;
    let (worker, admin) = (secured.connect_as(&dialer).await, secured.cluster.client().await);
    secured.make_group("push", "chat/", "messages").await;
    secured.make_group("push-billing", "billing/", "charges").await;

    assert_eq!(worker.put("flotilla/group/push", "k", "").await, Err(Error::Denied));
    assert_eq!(worker.drop_partition("flotilla/group/push").await.map(drop), Err(Error::Denied));
    for node in secured.cluster.nodes() {
        let put = secured.stub(&dialer, node).put(patiently(put("flotilla/group/push"))).await;
        assert_eq!(code(put), Code::PermissionDenied);
    }
    admin.put("flotilla/group/push", "k", "").await.unwrap();

    assert_eq!(worker.delete_group("push-billing").await, Err(Error::Denied));
    assert_eq!(worker.delete_group("push").await, Ok(true));
    assert_eq!(admin.delete_group("push-billing").await, Ok(true));
}

#[tokio::test]
async fn a_group_with_more_state_than_any_can_have_is_read_only_in_part_and_can_be_deleted() {
    let secured = Secured::with_config("memory = '256 MiB'").await;
    let admin = secured.cluster.client().await;
    secured.make_group("push", "chat/", "messages").await;
    let member = v1::GroupMember { slices: vec![0; 1_000_000], ..Default::default() };
    let member = bytes::Bytes::from(prost::Message::encode_to_vec(&member));
    for key in (0..20).flat_map(|it| [format!("roster/member/{it}"), format!("caught-up/x{it}")]) {
        admin.put("flotilla/group/push", key, member.clone()).await.unwrap();
    }

    for listing in join_all((0..8).map(|_| admin.groups())).await {
        assert_eq!(listing.unwrap()[0].members, []);
    }
    for node in secured.cluster.nodes() {
        let peak = secured.cluster.peak_memory_bytes(node) >> 20;
        assert!(peak < 256, "node {node} took {peak} MiB");
    }
    assert_eq!(admin.delete_group("push").await, Ok(true));
}

#[tokio::test]
async fn calls_of_groups_and_changes_of_rules_count_toward_their_users_ceiling() {
    let secured = Secured::start().await;
    let worker = secured.add_user(&format!("{WORKER} --max-rate 2")).await;
    secured.make_group("push", "chat/", "messages").await;
    let channel = secured.channel(&worker, 0);
    let groups = || GroupsClient::new(channel.clone());
    let group = || "push".to_string();
    let call = async |kind| match kind {
        0 => groups().list_groups(v1::ListGroupsRequest::default()).await.err(),
        1 => groups()
            .reset_group(v1::ResetGroupRequest { group: group(), ..Default::default() })
            .await
            .err(),
        2 => groups()
            .delete_group(v1::DeleteGroupRequest { group: group(), ..Default::default() })
            .await
            .err(),
        _ => {
            let mut admin = v1::admin_client::AdminClient::new(channel.clone());
            admin.set_max_ages(v1::SetMaxAgesRequest::default()).await.err()
        }
    };
    for kind in 0..4 {
        let began = std::time::Instant::now();
        let errors = join_all((0..100).map(|_| call(kind))).await.into_iter().flatten();
        let over = Some(Error::Overloaded(Limit::Quota));
        let taken = 100 - errors.filter(|it| error_from_status(it) == over).count() as u64;
        assert!(taken <= 2 * (began.elapsed().as_secs() + 2), "{taken} of kind {kind}");
    }
}

#[tokio::test]
async fn the_metrics_name_a_group_only_to_those_who_may_read_it() {
    let secured = Secured::start().await;
    let add = async |line| secured.cluster.run(&format!("user add {line}")).await.text();
    let (worker, monitor) = (add(WORKER).await, add("monitor --role read --no-data").await);
    let scraper = add("scraper --role read --prefix flotilla/group/").await;
    secured.make_group("push", "chat/", "messages").await;
    secured.make_group("billing", "billing/", "charges").await;
    let named = async |token: &str| {
        let page = super::watching::https_get(&secured, token.trim(), "/metrics").await;
        assert!(page.contains("# EOF"));
        ["push", "billing"].map(|it| page.contains(&format!("group=\"{it}\"")))
    };
    eventually("the node has read them", async || named(&scraper).await == [true, true]).await;
    assert_eq!([named(&worker).await, named(&monitor).await], [[true, false], [false, false]]);
}

#[tokio::test]
async fn a_listing_of_groups_is_charged_to_its_caller_as_it_grows() {
    let secured = Secured::with_config("memory = '128 MiB'").await;
    let (admin, long) = (secured.cluster.client().await, bytes::Bytes::from(vec![b'x'; 1024]));
    let definition = v1::GroupDefinition { prefix: long.clone(), log: Some(long), slices: 8 };
    let definition = bytes::Bytes::from(prost::Message::encode_to_vec(&definition));
    // Their reply would fit in a connection's buffers, but not beside the list that it is made from.
    for hundred in 0..30 {
        join_all((0..100).map(async |group| {
            let name = format!("many/{hundred}-{group}");
            let partition = format!("flotilla/group/{name}");
            admin.put(partition, "roster/definition", definition.clone()).await.unwrap();
            admin.put("flotilla/group/", name, "").await.unwrap();
        }))
        .await;
    }
    let list = async |dialer: Dialer| {
        let mut node = GroupsClient::new(secured.channel(&dialer, 0));
        let reply = node.list_groups(patiently(v1::ListGroupsRequest::default())).await;
        reply.map(|it| it.into_inner().groups.len()).map_err(|it| error_from_status(&it))
    };
    assert_eq!(list(secured.cluster.dialer()).await, Err(Some(Error::Overloaded(Limit::Buffers))));
    let few = secured.add_user("few --role read --prefix flotilla/group/many/7-").await;
    assert_eq!(list(few).await, Ok(100));
}
