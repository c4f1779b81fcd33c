//! A slow or silent name server delays only what needs that name.

use std::fs;
use std::process::Command;

use rustix::process::Signal;
use tempfile::TempDir;

use crate::harness::{Cluster, Outcome, eventually, finish, flotilla};

/// Answers the lookups of the processes that have its `environment`.
pub struct NameServer(TempDir);

impl NameServer {
    pub fn new() -> NameServer {
        let dir = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
        let source = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/cluster/harness/name_server.c");
        let mut compile = Command::new("cc");
        compile.args(["-shared", "-fPIC", "-o", "resolver.so", source, "-ldl"]).current_dir(&dir);
        assert!(compile.status().unwrap().success());
        NameServer(dir)
    }

    pub fn environment(&self) -> [(&'static str, &'static str); 2] {
        let dir = self.0.path().display();
        [("LD_PRELOAD", format!("{dir}/resolver.so").leak()), ("NAMES", dir.to_string().leak())]
    }

    /// Gives `name` the hosts of `addrs`.
    pub fn answer(&self, name: &str, addrs: &[String]) {
        let hosts: Vec<_> = addrs.iter().map(|addr| addr.split_once(':').unwrap().0).collect();
        fs::write(self.0.path().join("draft"), hosts.join("\n")).unwrap();
        fs::rename(self.0.path().join("draft"), self.0.path().join(name)).unwrap();
    }

    fn hang(&self, name: &str) {
        fs::remove_file(self.0.path().join(name)).unwrap();
    }

    pub async fn run(&self, line: &str) -> Outcome {
        let mut command = flotilla(line);
        command.envs(self.environment());
        finish(command).await
    }
}

pub fn port(addr: &str) -> &str {
    addr.split_once(':').unwrap().1
}

#[tokio::test]
async fn nodes_serve_and_link_again_while_lookups_hang() {
    let (names, mut cluster) = (NameServer::new(), Cluster::stopped(3, ""));
    names.environment().into_iter().for_each(|(name, value)| cluster.set_env(name, value));
    for node in cluster.nodes() {
        names.answer(&format!("n{node}"), &[cluster.addr(node)]);
        cluster.set_flags(node, &format!("--advertise n{node}:{}", port(&cluster.addr(node))));
    }
    cluster.restart_all();
    let to_first = format!("--addr {} --timeout 90s", cluster.addr(0));
    names.run(&format!("init --shards 8 --nodes 3 {to_first}")).await.text();
    cluster.await_whole().await;

    names.hang("n2");
    cluster.kill([2]);
    eventually("the log names the lookup", async || {
        cluster.log_text(0).contains("the name server has not answered for n2:")
    })
    .await;
    let metrics = tokio::time::timeout(crate::harness::PATIENCE, cluster.http_get(0, "/metrics"));
    assert!(metrics.await.unwrap().contains("200 OK"));

    // The only majority needs a new link, which only the first node can dial, at the address that it kept.
    ["n0", "n1"].into_iter().for_each(|name| names.hang(name));
    cluster.kill([1]);
    cluster.restart(1);
    // The command's own lookups hang too, so its call is forwarded. It must not wait for them to exit.
    names.run(&format!("put room key value {to_first}")).await.text();

    names.answer("n2", &[cluster.addr(2)]);
    eventually("the log says so", async || cluster.log_text(0).contains("lookups work again"))
        .await;
}

#[tokio::test]
async fn commands_reach_the_one_address_of_a_name_that_answers() {
    let (names, mut clusters) = (NameServer::new(), [(); 4].map(|()| Cluster::stopped(1, "")));
    for cluster in &mut clusters {
        cluster.found(1, 1).await;
    }
    names.answer("all", &clusters.each_ref().map(|cluster| cluster.addr(0)));
    clusters[..3].iter_mut().for_each(|cluster| cluster.signal(0, Signal::STOP));
    let to_all = format!("--addr all:{} --timeout 90s", port(&clusters[0].addr(0)));
    for command in ["put room key value", "status"] {
        names.run(&format!("{command} {to_all}")).await.text();
    }
}

#[tokio::test]
async fn a_command_that_gives_up_on_a_lookup_blames_the_name_server() {
    let names = NameServer::new();
    for command in ["get room key", "status", "init --shards 1"] {
        let outcome = names.run(&format!("{command} --addr silent:1 --timeout 300ms")).await;
        outcome.fails(1, "the name server has not answered for silent:1");
    }
}

#[tokio::test]
async fn a_host_name_stands_for_all_of_its_addresses() {
    let (names, mut clusters) = (NameServer::new(), [(); 2].map(|()| Cluster::stopped(1, "")));
    for cluster in &mut clusters {
        cluster.found(1, 1).await;
    }
    let [theirs, ours] = &clusters;
    ours.run("put room key ours").await.text();
    let (all, name) = (format!("all:{}", port(&ours.addr(0))), ours.status().await.name);
    names.answer("all", &[theirs.addr(0), ours.addr(0)]);
    for command in ["get room key", "status"] {
        // The other address has a second to answer, which on a busy machine may be too little.
        eventually("the addresses are found to disagree", async || {
            let outcome = names.run(&format!("{command} --addr {all} --timeout 90s")).await;
            outcome.stderr.contains("the addresses disagree")
        })
        .await;
    }
    // Each dial begins with another address, but the name may have any number.
    names.answer("all", &[vec![theirs.addr(0); 40], vec![ours.addr(0)]].concat());
    let read = names.run(&format!("get room key --addr {name}@{all} --timeout 90s")).await;
    assert_eq!(read.text(), "ours");
}

#[tokio::test]
async fn init_waits_for_every_address_of_a_seed_and_a_new_node_compares_them() {
    let (names, mut clusters) = (NameServer::new(), [(); 3].map(|()| Cluster::stopped(1, "")));
    let all = format!("all:{}", port(&clusters[0].addr(0)));
    names.answer("all", &[clusters[0].addr(0), clusters[1].addr(0)]);
    let [first, second, newcomer] = &mut clusters;
    first.restart(0);
    eventually("only the second is missing", async || {
        let outcome = names.run(&format!("init --shards 1 --addr {all} --timeout 1s")).await;
        assert_eq!(outcome.status, Some(1), "{outcome:?}");
        let is_up = tokio::net::TcpStream::connect(first.addr(0)).await.is_ok();
        is_up && outcome.stderr.contains(&second.addr(0))
    })
    .await;

    first.kill([0]);
    first.found(1, 1).await;
    second.found(1, 1).await;
    names.environment().into_iter().for_each(|(name, value)| newcomer.set_env(name, value));
    newcomer.set_join(&[all]);
    newcomer.try_node(0, 0).await.fails(1, &second.addr(0));
}
