//! A secured cluster. Its nodes log at `debug`, so that a leak would show.

mod audit;
mod changes;
mod floods;
mod forwarded;
mod groups;
mod listings;
mod open_calls;
mod refusals;
mod restores;
mod shares;
mod sharing;
mod slow;
mod upkeep;
mod users;
mod watching;

use std::path::Path;

use flotilla_proto::v1;
use flotilla_proto::v1::store_client::StoreClient;
use flotilla_security::{Channel, Dialer, Token, client_files};
use tonic::transport::Endpoint;
use tonic::{Code, Status};

use crate::harness::{Cluster, PATIENCE};

/// Three nodes, with a reader and a writer of `chat/`.
struct Secured {
    cluster: Cluster,
    reader: String,
    writer: String,
}

impl Secured {
    async fn start() -> Secured {
        Secured::with_config("").await
    }

    async fn with_config(config: &str) -> Secured {
        Secured::found(Cluster::stopped(3, config)).await
    }

    async fn found(mut cluster: Cluster) -> Secured {
        cluster.secure().await;
        let reader = cluster.cert("token reader --role read --prefix chat/").await.trim().into();
        let writer = cluster.cert("token writer --role write --prefix chat/").await.trim().into();
        cluster.cert("client writer").await;
        cluster.restart_all();
        cluster.run(&format!("init --shards 8 --nodes {}", cluster.nodes().len())).await.text();
        cluster.await_whole().await;
        Secured { cluster, reader, writer }
    }

    fn anonymous(&self) -> Dialer {
        Dialer::anonymous(&self.cluster.certs().join("ca.crt")).unwrap()
    }

    fn token(&self, token: &str) -> Dialer {
        Dialer::with_token(&self.cluster.certs().join("ca.crt"), &Token::parse(token).unwrap())
            .unwrap()
    }

    /// Trusts the cluster, and shows it a client certificate from `dir`.
    fn certificate(&self, dir: &Path, name: &str) -> Dialer {
        let (certificate, key) = client_files(dir, name);
        Dialer::with_certificate(&self.cluster.certs().join("ca.crt"), &certificate, &key).unwrap()
    }

    fn channel(&self, dialer: &Dialer, node: usize) -> Channel {
        let endpoint = Endpoint::from_shared(format!("http://{}", self.cluster.addr(node)));
        dialer.connect_lazy(endpoint.unwrap())
    }

    fn stub(&self, dialer: &Dialer, node: usize) -> StoreClient<Channel> {
        StoreClient::new(self.channel(dialer, node))
    }

    /// Whether every node answers a request for routes with `wanted`.
    async fn all_say(&self, dialer: &Dialer, wanted: Code) -> bool {
        let ask = async |node| self.stub(dialer, node).routes(v1::RoutesRequest::default()).await;
        let answers = futures::future::join_all(self.cluster.nodes().map(ask)).await;
        answers.into_iter().all(|answer| code(answer) == wanted)
    }

    fn all_logged(&self, text: &str) -> bool {
        self.cluster.nodes().all(|node| self.cluster.log_text(node).contains(text))
    }
}

fn code<T>(result: Result<T, Status>) -> Code {
    result.map_or_else(|status| status.code(), |_| Code::Ok)
}

fn patiently<T>(message: T) -> tonic::Request<T> {
    let mut request = tonic::Request::new(message);
    request.set_timeout(PATIENCE);
    request
}

fn put(partition: &'static str) -> v1::PutRequest {
    v1::PutRequest { partition: partition.into(), key: "k".into(), ..Default::default() }
}

fn get(partition: &'static str) -> v1::GetRequest {
    v1::GetRequest { partition: partition.into(), key: "k".into() }
}

fn follow(partition: &'static str) -> v1::FollowRequest {
    v1::FollowRequest { partition: partition.into(), log: "messages".into(), from: 0 }
}
