//! Users whose calls share a connection, a submission or a stream to the leader.

use futures::future::join_all;

use super::watching::https_get;
use super::*;
use crate::harness::eventually;

#[tokio::test]
async fn each_call_on_a_shared_connection_is_judged_by_its_own_token_until_that_is_revoked() {
    let secured = Secured::start().await;
    let other = secured.cluster.cert("token other --role write --prefix other/").await;
    eventually("the reload", async || {
        secured.all_say(&secured.token(other.trim()), Code::Ok).await
    })
    .await;
    let tokens =
        [&secured.reader, &secured.writer, other.trim()].map(|it| Token::parse(it).unwrap());
    let channels =
        Vec::from_iter(secured.cluster.nodes().map(|it| secured.channel(&secured.anonymous(), it)));
    let codes_of = async |channel: &Channel, token: &Token| {
        let stub = || StoreClient::new(channel.clone().showing(token));
        let read = async |room| code(stub().get(patiently(get(room))).await);
        let write = async |room| code(stub().put(patiently(put(room))).await);
        <[Code; 4]>::from(tokio::join!(
            read("chat/a"),
            write("chat/a"),
            read("other/a"),
            write("other/a")
        ))
    };
    let (ok, denied) = (Code::Ok, Code::PermissionDenied);
    let rights = [[ok, denied, denied, denied], [ok, ok, denied, denied], [denied, denied, ok, ok]];
    let all_keep_to_their_rights = async |channel: &Channel| {
        assert_eq!(join_all(tokens.iter().map(|it| codes_of(channel, it))).await, rights);
    };
    // The first node does not lead all of these rooms.
    let rooms = ["chat/b", "chat/c", "chat/d", "chat/e", "chat/f", "chat/g", "chat/h", "chat/i"];
    let reader = StoreClient::new(channels[0].clone().showing(&tokens[0]));
    eventually("calls are forwarded on a stream", async || {
        join_all(rooms.map(async |room| reader.clone().get(patiently(get(room))).await.unwrap()))
            .await;
        join_all(channels.iter().map(all_keep_to_their_rights)).await;
        let page = https_get(&secured, &secured.reader, "/metrics").await;
        let count =
            page.lines().find_map(|it| it.strip_prefix("flotilla_forwarded_on_streams_total "));
        count.unwrap().parse::<u64>().unwrap() > 100
    })
    .await;

    secured.cluster.cert("revoke writer").await;
    let writer = secured.token(&secured.writer);
    eventually("the reload", async || secured.all_say(&writer, Code::Unauthenticated).await).await;
    for channel in &channels {
        assert!(!codes_of(channel, &tokens[1]).await.contains(&ok));
    }
}
