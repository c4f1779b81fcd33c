//! A feed stays within its consumer's prefixes.

use flotilla_client::{Client, FeedOptions, Options};
use flotilla_proto::v1::{self, feed_client::FeedClient};
use flotilla_types::Error;
use tonic::Code;

use super::{Secured, code};

#[tokio::test]
async fn a_feed_is_refused_unless_its_user_may_read_every_partition_with_its_prefix() {
    let secured = Secured::start().await;
    let admin = secured.cluster.client().await;
    for name in ["chat/a", "chatter", "mail/a"] {
        admin.append(name, "log", "hello").await.unwrap();
    }
    let dialer = secured.token(&secured.reader);
    let mut stub = FeedClient::new(secured.channel(&dialer, 0));
    let options = Options { dialer, ..Options::default() };
    let reader = Client::connect(&secured.cluster.addrs(), options).await.unwrap();
    let feed = |prefix: &'static str| {
        reader.changes(FeedOptions { prefix: prefix.into(), ..Default::default() })
    };
    let request =
        |prefix: &'static str| v1::ChangesRequest { prefix: prefix.into(), ..Default::default() };
    for prefix in ["", "chat", "mail/"] {
        let mut feed = feed(prefix);
        while let Ok(batch) = feed.next().await.inspect_err(|it| assert_eq!(*it, Error::Denied)) {
            assert!(batch.moved.is_empty(), "it was served");
        }
        assert_eq!(code(stub.changes(request(prefix)).await), Code::PermissionDenied);
    }

    let (mut replies, mut partitions) =
        (stub.changes(request("chat/")).await.unwrap().into_inner(), Vec::new());
    while let Some(reply) = replies.message().await.unwrap() {
        partitions.extend(reply.changes.into_iter().map(|it| it.partition));
        if reply.shards_behind == 0 {
            break;
        }
    }
    assert_eq!(partitions, ["chat/a"]);
}
