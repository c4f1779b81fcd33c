//! Listings, edits and many reads stay within the caller's role and prefixes.

use bytes::Bytes;
use flotilla_client::{Client, Options};
use flotilla_proto::v1::{self, call, reply};
use flotilla_types::Error;
use tonic::Code;

use super::{Secured, code, get, patiently};

#[tokio::test]
async fn a_user_lists_reads_and_removes_only_within_its_own_role_and_prefixes() {
    let secured = Secured::start().await;
    let admin = secured.cluster.client().await;
    for name in ["chat/a", "chat/b", "chatter", "mail/a", ""] {
        admin.append(name, "log", "hello").await.unwrap();
    }
    let reader = secured.token(&secured.reader);
    for node in secured.cluster.nodes() {
        let mut stub = secured.stub(&reader, node);
        for prefix in ["", "chat", "chat/"] {
            let (mut listed, mut next) = (Vec::new(), Some(Bytes::new()));
            while let Some(cursor) = next {
                let list = v1::ListPartitionsRequest {
                    prefix: prefix.into(),
                    cursor,
                    ..Default::default()
                };
                let page = stub.list_partitions(patiently(list)).await.unwrap().into_inner();
                listed.extend(page.names);
                next = page.next;
            }
            listed.sort();
            assert_eq!(listed, ["chat/a", "chat/b"]);
        }
        let others = v1::ListPartitionsRequest { prefix: "mail/".into(), ..Default::default() };
        assert_eq!(code(stub.list_partitions(others).await), Code::PermissionDenied);
        let logs = v1::ListLogsRequest { partition: "mail/a".into(), ..Default::default() };
        assert_eq!(code(stub.list_logs(logs).await), Code::PermissionDenied);

        let calls = ["chat/a", "mail/a"]
            .map(|it| v1::Call { tag: 0, request: Some(call::Request::Get(get(it))) });
        let many = patiently(v1::ReadManyRequest { calls: calls.into() });
        let replies = stub.read_many(many).await.unwrap().into_inner().replies;
        assert!(matches!(replies[0].result, Some(reply::Result::Get(_))), "{replies:?}");
        assert_eq!(replies[1].result, Some(Error::Denied.into()));
    }

    let connect = async |dialer| {
        let options = Options { dialer, ..Options::default() };
        Client::connect(&secured.cluster.addrs(), options).await.unwrap()
    };
    let (reader, writer) = (connect(reader).await, connect(secured.token(&secured.writer)).await);
    let (mut count, mut next) = (0, Some(None));
    while let Some(cursor) = next {
        let page = reader.list_partitions("", cursor, 0).await.unwrap();
        (count, next) = (count + page.names.len(), page.next.map(Some));
    }
    assert_eq!(count, 2);
    assert_eq!(reader.drop_partition("chat/a").await, Err(Error::Denied));
    assert_eq!(reader.erase("chat/a", "log", 1).await, Err(Error::Denied));
    assert_eq!(writer.drop_partition("mail/a").await, Err(Error::Denied));
    assert_eq!(writer.drop_partition("chat/a").await, Ok(()));
}
