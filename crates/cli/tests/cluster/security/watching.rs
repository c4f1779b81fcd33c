//! What an operator's views show of a secured cluster, and to whom.

use flotilla_proto::v1;
use flotilla_proto::v1::admin_client::AdminClient;
use flotilla_types::WallTime;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tonic::Code;

use super::{Secured, code};
use crate::harness::eventually;
use crate::top::keep_busy;

pub async fn https_get(secured: &Secured, token: &str, path: &str) -> String {
    let socket = TcpStream::connect(secured.cluster.http(0)).await.unwrap();
    let mut stream = secured.anonymous().open_http(socket).await.unwrap();
    let request = format!("GET {path} HTTP/1.0\r\nauthorization: Bearer {token}\r\n\r\n");
    stream.write_all(request.as_bytes()).await.unwrap();
    let mut response = String::new();
    _ = stream.read_to_string(&mut response).await;
    response.split_once("\r\n\r\n").unwrap().1.into()
}

#[tokio::test]
async fn a_user_sees_only_its_own_hot_rooms_however_busy_the_others_and_cannot_finalize() {
    let secured = Secured::start().await;
    let monitor = secured.cluster.cert("token monitor --role read --no-data").await;
    let admin = secured.cluster.client().await;
    let mut reader = AdminClient::new(secured.channel(&secured.token(&secured.reader), 0));
    assert_eq!(
        code(reader.finalize_upgrade(v1::FinalizeUpgradeRequest {}).await),
        Code::PermissionDenied
    );
    let look = async {
        let on_console = |token| https_get(&secured, token, "/console/top.json?by=total");
        eventually("the reader sees its room", async || {
            let top = reader.top(v1::TopRequest { limit: 1, ..Default::default() });
            let (top, console) = tokio::join!(top, on_console(&secured.reader));
            let answers = [format!("{:?}", top.unwrap().get_ref()), console];
            assert!(!answers.concat().contains("mail/"), "{answers:?}");
            answers.iter().all(|it| it.contains("chat/quiet"))
        })
        .await;
        let others = v1::TopRequest { prefix: "mail/".into(), ..Default::default() };
        assert_eq!(reader.top(others).await.unwrap().into_inner().partitions, []);
        eventually("the monitor is let in", async || on_console(monitor.trim()).await == "[]")
            .await;
    };
    tokio::select! {
        never = keep_busy(&admin, ["chat/quiet", "mail/busy", "mail/busiest"]) => match never {},
        () = look => {}
    }
}

#[tokio::test]
async fn a_metric_says_when_the_certificate_in_use_or_its_authority_expires() {
    let secured = Secured::start().await;
    let host = secured.cluster.addr(0).split_once(':').unwrap().0.to_owned();
    // The authority lasts ten years.
    for (lifetime, days) in [("3days", 3), ("20years", 3652)] {
        secured.cluster.cert(&format!("node --host {host} --lifetime {lifetime}")).await;
        eventually(&format!("it has {days} days left"), async || {
            let page = https_get(&secured, &secured.reader, "/metrics").await;
            let name = "flotilla_certificate_expiry_timestamp_seconds ";
            let end: u64 =
                page.lines().find_map(|it| it.strip_prefix(name)).unwrap().parse().unwrap();
            ((end - WallTime::now().0 / 1000) / 86_400).abs_diff(days) <= 1
        })
        .await;
    }
}
