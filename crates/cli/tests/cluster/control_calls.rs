//! The calls that the control plane makes: where they come from, and how many a client can cause.

use std::net::{IpAddr, SocketAddr};
use std::sync::{Arc, Mutex};

use flotilla_control::Admin;
use flotilla_proto::v1;
use flotilla_proto::v1::admin_client::AdminClient;
use futures::future::join_all;
use tokio::io::AsyncReadExt;
use tokio::net::TcpListener;
use tonic::transport::Endpoint;

use crate::harness::{Cluster, PATIENCE, eventually};

/// Listens in a node's place and never answers. It notes where each gRPC connection came from.
#[derive(Clone, Default)]
struct SilentNode(Arc<Mutex<Vec<IpAddr>>>);

impl SilentNode {
    async fn listen(addr: &str) -> SilentNode {
        let (listener, node) = (TcpListener::bind(addr).await.unwrap(), SilentNode::default());
        let callers = node.0.clone();
        tokio::spawn(async move {
            while let Ok((mut socket, from)) = listener.accept().await {
                let callers = callers.clone();
                tokio::spawn(async move {
                    let mut preface = [0; 3];
                    if socket.read_exact(&mut preface).await.is_ok() && &preface == b"PRI" {
                        callers.lock().unwrap().push(from.ip());
                        _ = socket.read_to_end(&mut Vec::new()).await;
                    }
                });
            }
        });
        node
    }

    fn callers(&self) -> Vec<IpAddr> {
        self.0.lock().unwrap().clone()
    }

    async fn await_a_call_from(&self, addr: &str) {
        let listen = addr.parse::<SocketAddr>().unwrap().ip();
        eventually("a call arrives", async || !self.callers().is_empty()).await;
        let callers = std::mem::take(&mut *self.0.lock().unwrap());
        assert!(callers.iter().all(|&caller| caller == listen), "{callers:?} is not {listen}");
    }
}

/// Firewalls, and the partitions of the fault runs, tell nodes apart by this address.
#[tokio::test]
async fn joins_surveys_and_map_fetches_come_from_the_listen_address() {
    let mut cluster = Cluster::stopped(4, "");
    let seed = SilentNode::listen(&cluster.addr(3)).await;
    let mut newcomer = Cluster::with_one_seed(1, "");
    newcomer.set_flags(0, &format!("--join {}", cluster.addr(3)));
    newcomer.restart(0);
    seed.await_a_call_from(&newcomer.addr(0)).await;
    drop(newcomer);

    cluster.found(3, 8).await;
    cluster.kill([1, 2]);
    let member = SilentNode::listen(&cluster.addr(2)).await;
    Admin::new(vec![cluster.addr(0)], PATIENCE).status().await.unwrap();
    member.await_a_call_from(&cluster.addr(0)).await;

    // A node that starts asks its neighbours for the map.
    cluster.kill([0]);
    cluster.restart(1);
    member.await_a_call_from(&cluster.addr(1)).await;
}

#[tokio::test]
async fn a_flood_of_status_calls_shares_a_few_surveys() {
    const CALLS: usize = 500;
    let mut cluster = Cluster::start().await;
    cluster.kill([2]);
    let surveyed = SilentNode::listen(&cluster.addr(2)).await;
    let endpoint = Endpoint::from_shared(format!("http://{}", cluster.addr(0))).unwrap();
    let admin = AdminClient::new(endpoint.connect().await.unwrap());

    let ask = async |_| admin.clone().status(v1::StatusRequest {}).await.unwrap().into_inner();
    for status in join_all((0..CALLS).map(ask)).await {
        assert!(!status.nodes[2].up);
    }
    let connections = surveyed.callers().len();
    assert!(connections < CALLS / 5, "{CALLS} calls made {connections} connections to one node");
}

#[tokio::test]
async fn a_late_copy_of_a_change_that_changed_nothing_does_not_undo_a_later_one() {
    let cluster = Cluster::start().await;
    let channel = crate::greedy::endpoint(&cluster, 0).connect().await.unwrap();
    let resume = async || {
        let action = v1::change_nodes_request::Action::Resume.into();
        let request = v1::ChangeNodesRequest { action, nodes: vec![3], change_id: 7 };
        AdminClient::new(channel.clone()).change_nodes(request).await.unwrap();
    };
    resume().await;
    cluster.drain(2).await;
    resume().await;
    assert_eq!(cluster.status().await.nodes[2].state, "drained");
}
