//! Node processes that a test can kill and restart.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, OpenOptions};
use std::net::Ipv4Addr;
use std::path::PathBuf;
use std::process::{Child, Command};
use std::sync::Mutex;
use std::sync::atomic::{AtomicU32, Ordering};

use flotilla_client::{Client, Dialer, Options};
use flotilla_control::{Admin, stored_map};
use flotilla_disk::RealDisk;
use flotilla_proto::v1::ClusterStatus;
use flotilla_proto::v1::change_nodes_request::Action;
use flotilla_types::{HistoryName, NodeId, WallTime};
use rustix::process::{Pid, Signal, WaitId, WaitIdOptions, kill_process, waitid};
use tempfile::TempDir;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use super::{BINARY, Outcome, PATIENCE, eventually, faketime, flotilla, run};

/// Nodes are named by their index, which need not be their id.
pub struct Cluster {
    dir: TempDir,
    /// Holds each node's runtime directory. Scripts find it as `tmpfs`.
    tmpfs: TempDir,
    /// Each cluster has a loopback address of its own, so no port is ever contested.
    host: Ipv4Addr,
    /// Of the nodes that do not share it.
    own_hosts: BTreeMap<usize, Ipv4Addr>,
    processes: Vec<Option<Child>>,
    /// Every node names the first so many in `--join`.
    seeds: usize,
    /// Takes the place of those.
    join: Option<String>,
    /// Added to these nodes' command lines.
    flags: BTreeMap<usize, String>,
    /// The nodes that run the next release.
    successors: BTreeSet<usize>,
    /// And those that run the last.
    predecessors: BTreeSet<usize>,
    secured: bool,
    has_fake_clocks: bool,
    env: Vec<(&'static str, &'static str)>,
    /// What clients and commands are given. There is none until `recover` has printed one.
    name: Mutex<Option<HistoryName>>,
}

fn fresh_host() -> Ipv4Addr {
    static HOSTS: AtomicU32 = AtomicU32::new(1);
    let first = (std::process::id() % 60_000 + 256) << 8;
    let unique = first + HOSTS.fetch_add(1, Ordering::Relaxed);
    Ipv4Addr::from_bits(127 << 24 | unique)
}

/// The binary in `FLOTILLA_SUCCESSOR`, or else this one playing its own successor.
fn successor() -> Command {
    let built = std::env::var_os("FLOTILLA_SUCCESSOR");
    let rehearsal = built.is_none().then_some(("FLOTILLA_REHEARSE_UPGRADE", "1"));
    let mut command = Command::new(built.unwrap_or(BINARY.into()));
    command.envs(rehearsal);
    command
}

/// The last release's binary, which `make check-upgrade` builds.
pub fn predecessor() -> Command {
    Command::new(std::env::var_os("FLOTILLA_PREDECESSOR").expect("run `make check-upgrade`"))
}

impl Cluster {
    /// Three nodes with eight shards, all of them whole.
    pub async fn start() -> Cluster {
        Cluster::with_config("").await
    }

    pub async fn with_config(config: &str) -> Cluster {
        let mut cluster = Cluster::stopped(3, config);
        cluster.restart_all();
        cluster.run("init --shards 8 --nodes 3").await.text();
        cluster.await_whole().await;
        cluster
    }

    pub fn stopped(nodes: usize, config: &str) -> Cluster {
        let dir = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
        let tmpfs = tempfile::tempdir_in("/dev/shm").unwrap();
        std::os::unix::fs::symlink(tmpfs.path(), dir.path().join("tmpfs")).unwrap();
        let processes = (0..nodes).map(|_| None).collect();
        let cluster = Cluster {
            dir,
            tmpfs,
            host: fresh_host(),
            own_hosts: BTreeMap::new(),
            processes,
            seeds: 3,
            join: None,
            flags: BTreeMap::new(),
            successors: BTreeSet::new(),
            predecessors: BTreeSet::new(),
            secured: false,
            has_fake_clocks: false,
            env: Vec::new(),
            name: Mutex::default(),
        };
        cluster.configure(config);
        cluster
    }

    /// Makes certificates for the nodes, and for an admin whom the harness then acts as.
    pub async fn secure(&mut self) {
        self.cert("ca").await;
        self.cert(&format!("node --host {}", self.host)).await;
        self.cert("client admin --role admin").await;
        self.secured = true;
    }

    pub fn certs(&self) -> PathBuf {
        self.dir.path().join("certs")
    }

    /// Runs `flotilla cert` on the directory that the nodes share.
    pub async fn cert(&self, line: &str) -> String {
        run(&format!("cert {line} --dir {}", self.certs().display())).await.text()
    }

    pub fn dialer(&self) -> Dialer {
        if !self.secured {
            return Dialer::default().naming(self.name());
        }
        let [ca, certificate, key] = self.admin_files();
        Dialer::with_certificate(&ca, &certificate, &key).unwrap().naming(self.name())
    }

    pub fn name(&self) -> Option<HistoryName> {
        *self.name.lock().unwrap()
    }

    /// For clients and commands from now on.
    pub fn set_name(&self, name: Option<HistoryName>) {
        *self.name.lock().unwrap() = name;
    }

    /// That of the map on the node's disk.
    pub fn name_of(&self, node: usize) -> Option<HistoryName> {
        stored_map(&RealDisk::new(self.data_dir(node)).unwrap()).unwrap().unwrap().name()
    }

    /// For `--addr`: the name, if clients have been given one, and `nodes`.
    pub fn address_of(&self, nodes: impl IntoIterator<Item = usize>) -> String {
        let nodes = nodes.into_iter().map(|node| self.addr(node)).collect();
        flotilla_types::ClusterAddress { name: self.name(), nodes }.to_string()
    }

    pub fn address(&self) -> String {
        self.address_of(self.nodes())
    }

    fn admin_files(&self) -> [PathBuf; 3] {
        ["ca.crt", "client.admin.crt", "client.admin.key"].map(|name| self.certs().join(name))
    }

    /// Takes effect as nodes restart.
    pub fn configure(&self, config: &str) {
        fs::write(self.dir.path().join("config.toml"), config).unwrap();
    }

    /// Takes effect as nodes restart.
    pub fn set_env(&mut self, name: &'static str, value: &'static str) {
        self.env.push((name, value));
    }

    /// Takes effect as the node restarts.
    pub fn set_successor(&mut self, node: usize, is_successor: bool) {
        self.successors.remove(&node);
        self.successors.extend(is_successor.then_some(node));
    }

    /// Takes effect as the node restarts.
    pub fn set_predecessor(&mut self, node: usize, is_predecessor: bool) {
        self.predecessors.remove(&node);
        self.predecessors.extend(is_predecessor.then_some(node));
    }

    /// Takes effect as the node restarts. `flags` is split at spaces.
    pub fn set_flags(&mut self, node: usize, flags: &str) {
        self.flags.insert(node, flags.into());
    }

    /// Takes effect as nodes restart.
    pub fn set_join(&mut self, seeds: &[String]) {
        self.join = Some(seeds.join(","));
    }

    /// Gives each node a wall clock of its own, as it restarts.
    pub fn fake_clocks(&mut self) {
        self.has_fake_clocks = true;
        self.nodes().for_each(|node| faketime::set_offset(&self.clock_file(node), 0));
    }

    /// Returns once the running node's clock is off by this much.
    pub async fn set_clock(&self, node: usize, seconds: i64) {
        faketime::set_offset(&self.clock_file(node), seconds);
        eventually("the clock steps", async || {
            let expected = (WallTime::now().0 / 1000) as i64 + seconds;
            (self.gauge(node, "flotilla_clock_seconds").await - expected as f64).abs() < 60.0
        })
        .await;
    }

    pub fn clock_file(&self, node: usize) -> PathBuf {
        self.data_dir(node).with_extension("clock")
    }

    /// As a hypervisor does when it loads a snapshot. Call it before the node starts, too.
    pub fn set_vm_generation(&self, node: usize, generation: u64) {
        let mut page = [0; 4096];
        page[..4].copy_from_slice(b"VCLK");
        page[24..32].copy_from_slice(&(1u64 << 8).to_le_bytes());
        page[104..112].copy_from_slice(&generation.to_le_bytes());
        let mut options = fs::File::options();
        let file = options.create(true).truncate(false).write(true).open(self.vmclock_file(node));
        std::io::Write::write_all(&mut file.unwrap(), &page).unwrap();
    }

    pub fn vmclock_file(&self, node: usize) -> PathBuf {
        self.data_dir(node).with_extension("vmclock")
    }

    pub fn with_one_seed(nodes: usize, config: &str) -> Cluster {
        let mut cluster = Cluster::stopped(nodes, config);
        cluster.seeds = 1;
        cluster
    }

    /// Starts the first `nodes`, and founds a cluster on them. Each has its index plus 1 as its id.
    pub async fn found(&mut self, nodes: usize, shards: u32) {
        (0..nodes).for_each(|node| self.restart(node));
        let addr = self.addr(0);
        run(&format!(
            "init --shards {shards} --nodes {nodes} --addr {addr} --timeout {PATIENCE:?}"
        ))
        .await
        .text();
        self.await_whole().await;
    }

    pub fn nodes(&self) -> std::ops::Range<usize> {
        0..self.processes.len()
    }

    /// Before any node's first start.
    pub fn set_host(&mut self, host: Ipv4Addr) {
        self.host = host;
    }

    /// Before the node's first start.
    pub fn give_own_host(&mut self, node: usize) {
        self.own_hosts.insert(node, fresh_host());
    }

    pub fn addr(&self, node: usize) -> String {
        format!("{}:{}", self.own_hosts.get(&node).unwrap_or(&self.host), 27_400 + 2 * node)
    }

    pub fn http(&self, node: usize) -> String {
        format!("{}:{}", self.host, 27_401 + 2 * node)
    }

    pub fn addrs(&self) -> Vec<String> {
        self.nodes().map(|node| self.addr(node)).collect()
    }

    pub fn data_dir(&self, node: usize) -> PathBuf {
        self.dir.path().join(format!("node-{node}"))
    }

    pub fn runtime_dir(&self, node: usize) -> PathBuf {
        self.tmpfs.path().join(format!("node-{node}"))
    }

    fn log(&self, node: usize) -> PathBuf {
        self.data_dir(node).with_extension("log")
    }

    /// What all of the node's processes have logged.
    pub fn log_text(&self, node: usize) -> String {
        fs::read_to_string(self.log(node)).unwrap_or_default()
    }

    fn command(&self, node: usize, data_dir_of: usize) -> Command {
        let (addr, http) = (self.addr(node), self.http(node));
        let join =
            self.nodes().take(self.seeds).map(|seed| self.addr(seed)).collect::<Vec<_>>().join(",");
        let join = self.join.clone().unwrap_or(join);
        let mut command = match node {
            _ if self.successors.contains(&node) => successor(),
            _ if self.predecessors.contains(&node) => predecessor(),
            _ => Command::new(BINARY),
        };
        command
            .env("CACHE_DIRECTORY", self.data_dir(node).with_extension("cache"))
            .env("RUNTIME_DIRECTORY", self.runtime_dir(node))
            .envs(
                Some(self.vmclock_file(node))
                    .filter(|it| it.exists())
                    .map(|it| ("FLOTILLA_VMCLOCK", it)),
            )
            .envs(self.env.iter().copied())
            .current_dir(&self.dir)
            .args(["node", "--listen", &addr, "--http", &http, "--join", &join]);
        command.args(self.flags.get(&node).into_iter().flat_map(|flags| flags.split(' ')));
        command.args(["--config", "config.toml", "--data-dir"]).arg(self.data_dir(data_dir_of));
        if self.has_fake_clocks {
            command.envs(faketime::environment(&self.clock_file(node)));
        }
        if self.secured {
            let own = Some(self.data_dir(node).with_extension("certs")).filter(|it| it.exists());
            command.arg("--certs").arg(own.unwrap_or(self.certs())).env("FLOTILLA_LOG", "debug");
        }
        command
    }

    /// Runs a node that is expected to refuse to start.
    pub async fn try_node(&self, node: usize, data_dir_of: usize) -> Outcome {
        super::finish(self.command(node, data_dir_of).into()).await
    }

    pub fn restart(&mut self, node: usize) {
        self.restart_on(node, node);
    }

    pub fn restart_on(&mut self, node: usize, data_dir_of: usize) {
        assert!(self.processes[node].is_none(), "node {node} is running");
        let log = OpenOptions::new().create(true).append(true).open(self.log(node)).unwrap();
        let mut command = self.command(node, data_dir_of);
        self.processes[node] =
            Some(command.stdout(log.try_clone().unwrap()).stderr(log).spawn().unwrap());
    }

    pub fn restart_all(&mut self) {
        self.nodes().for_each(|node| self.restart(node));
    }

    /// Fails if the node has exited by itself.
    pub fn signal(&mut self, node: usize, signal: Signal) {
        let process = self.processes[node].as_mut().expect("the node was started");
        assert_eq!(process.try_wait().unwrap(), None, "node {node} exited");
        let pid = Pid::from_child(process);
        kill_process(pid, signal).unwrap();
        if signal == Signal::STOP {
            // Its threads run on until one of them is scheduled to take the signal.
            waitid(WaitId::Pid(pid), WaitIdOptions::STOPPED).unwrap();
        }
    }

    /// `kill -9`, for all of `nodes` at once.
    pub fn kill(&mut self, nodes: impl IntoIterator<Item = usize> + Clone) {
        nodes.clone().into_iter().for_each(|node| self.signal(node, Signal::KILL));
        nodes.into_iter().for_each(|node| _ = self.processes[node].take().unwrap().wait());
    }

    /// What a reboot does to a stopped node.
    pub fn empty_tmpfs(&self, node: usize) {
        fs::remove_dir_all(self.runtime_dir(node)).unwrap();
    }

    /// As far as a node can tell. Unsynced writes survive all the same.
    pub fn cut_power(&mut self, nodes: impl IntoIterator<Item = usize> + Clone) {
        self.kill(nodes.clone());
        nodes.into_iter().for_each(|node| self.empty_tmpfs(node));
    }

    /// Waits until every node is up, and would be trusted after a restart of its process.
    pub async fn await_proved(&self) {
        let is_proved = async || self.status().await.nodes.iter().all(|it| it.up && !it.unproved);
        eventually("every disk is confirmed", is_proved).await;
    }

    /// SIGTERM, after which the node must exit cleanly.
    pub async fn stop(&mut self, node: usize) {
        self.signal(node, Signal::TERM);
        eventually("the node exits", async || self.has_stopped(node)).await;
    }

    /// Whether a node that was told to stop has done so. It must exit cleanly.
    pub fn has_stopped(&mut self, node: usize) -> bool {
        if let Some(status) = self.processes[node].as_mut().and_then(|it| it.try_wait().unwrap()) {
            self.processes[node] = None;
            assert!(status.success());
        }
        self.processes[node].is_none()
    }

    /// Waits until the node has stopped by itself, with a failure.
    pub async fn await_failure(&mut self, node: usize) {
        let process = self.processes[node].as_mut().unwrap();
        eventually("the node exits", async || process.try_wait().unwrap().is_some()).await;
        assert_eq!(self.processes[node].take().unwrap().wait().unwrap().code(), Some(1));
    }

    /// Waits until the node has stopped by itself, because the cluster has removed it.
    pub async fn await_removal(&mut self, node: usize) {
        let process = self.processes[node].as_mut().unwrap();
        eventually("the removed node exits", async || process.try_wait().unwrap().is_some()).await;
        assert!(
            fs::read_to_string(self.log(node))
                .unwrap()
                .contains("has been removed from its cluster")
        );
        self.processes[node] = None;
    }

    /// Fails if the node has exited by itself, unless the cluster has removed it.
    pub fn is_running(&mut self, node: usize) -> bool {
        let Some(process) = &mut self.processes[node] else { return false };
        if process.try_wait().unwrap().is_some() {
            self.processes[node] = None;
            assert!(self.was_removed(node), "node {node} exited");
        }
        self.processes[node].is_some()
    }

    pub fn was_removed(&self, node: usize) -> bool {
        self.log_text(node).contains("has been removed from its cluster")
    }

    /// `kill -9`, for a node that may be down, or about to exit as removed.
    pub fn switch_off(&mut self, node: usize) {
        if self.is_running(node) {
            let mut process = self.processes[node].take().unwrap();
            _ = process.kill();
            _ = process.wait();
        }
    }

    pub async fn status(&self) -> ClusterStatus {
        self.admin().status().await.unwrap()
    }

    /// Runs `script` beside the data directories.
    pub async fn shell(&self, script: &str) {
        let mut command = tokio::process::Command::new("sh");
        let status = command.args(["-ec", script]).current_dir(&self.dir).status().await.unwrap();
        assert!(status.success(), "`{script}` failed");
    }

    pub fn wipe(&self, node: usize) {
        fs::remove_dir_all(self.data_dir(node)).unwrap();
    }

    /// Deletes what the node's machine remembers of its cluster.
    pub fn forget(&self, node: usize) {
        fs::remove_dir_all(self.data_dir(node).with_extension("cache")).unwrap();
    }

    pub async fn client(&self) -> Client {
        Client::connect(
            &self.addrs(),
            Options { timeout: PATIENCE, dialer: self.dialer(), ..Options::default() },
        )
        .await
        .unwrap()
    }

    /// Runs a client command, patiently unless it has a timeout of its own. The name that `recover` prints is used
    /// from then on.
    pub async fn run(&self, line: &str) -> Outcome {
        let timeout = if line.contains("--timeout") {
            String::new()
        } else {
            format!(" --timeout {PATIENCE:?}")
        };
        let mut command = flotilla(&format!("{line} --addr {}{timeout}", self.address()));
        let is_recovery = line.starts_with("recover") || line.starts_with("promote");
        if is_recovery {
            command.current_dir(&self.dir);
        }
        if self.secured {
            let names = ["FLOTILLA_TLS_CA", "FLOTILLA_TLS_CERT", "FLOTILLA_TLS_KEY"];
            command.envs(names.into_iter().zip(self.admin_files()));
        }
        let outcome = super::finish(command).await;
        if is_recovery && !line.contains("--dry-run") {
            outcome.printed_name().inspect(|&name| self.set_name(Some(name)));
        }
        outcome
    }

    /// Runs a client command of the last release, on a cluster that is not secured.
    pub async fn run_predecessor(&self, line: &str) -> Outcome {
        let (mut command, addrs) = (predecessor(), self.addrs().join(","));
        command.args(format!("{line} --addr {addrs} --timeout {PATIENCE:?}").split(' '));
        super::finish(command.into()).await
    }

    /// Runs a client command of the next release, on a cluster that is not secured.
    pub async fn run_successor(&self, line: &str) -> Outcome {
        self.run_successor_at(0, line).await
    }

    pub async fn run_successor_at(&self, node: usize, line: &str) -> Outcome {
        let mut command = successor();
        command
            .args(format!("{line} --addr {} --timeout {PATIENCE:?}", self.addr(node)).split(' '));
        super::finish(command.into()).await
    }

    pub fn admin(&self) -> Admin {
        Admin::new(self.addrs(), PATIENCE).with_dialer(self.dialer())
    }

    /// Waits until every node is up and every shard has a leader and all its replicas.
    pub async fn await_whole(&self) {
        eventually("the cluster is whole", async || {
            let status = self.status().await;
            status.nodes.iter().all(|node| node.up)
                && status.leaderless == 0
                && status.under_replicated == 0
        })
        .await;
    }

    pub async fn drain(&self, node: usize) {
        self.admin().change_nodes(Action::Drain, &[self.id(node).await]).await.unwrap();
    }

    pub async fn id(&self, node: usize) -> NodeId {
        let seats = self.status().await.nodes;
        NodeId(seats.iter().find(|seat| seat.addr == self.addr(node)).unwrap().id)
    }

    /// The node that acknowledges a write of the key `probe` in `partition`.
    pub async fn leader_of(&self, partition: &str) -> usize {
        let seats = self.status().await.nodes;
        let written = self.run(&format!("put {partition} probe 1 --json")).await.json();
        let leader = seats.iter().find(|seat| seat.id == written["leader"]).unwrap();
        self.addrs().iter().position(|addr| *addr == leader.addr).unwrap()
    }

    /// The whole response, status line included. Empty if the node does not answer.
    pub async fn http_get(&self, node: usize, path: &str) -> String {
        self.http_call(node, "GET", path).await
    }

    pub async fn http_call(&self, node: usize, method: &str, path: &str) -> String {
        let mut response = String::new();
        if let Ok(mut stream) = TcpStream::connect(self.http(node)).await {
            _ = stream.write_all(format!("{method} {path} HTTP/1.0\r\n\r\n").as_bytes()).await;
            _ = stream.read_to_string(&mut response).await;
        }
        response
    }

    pub fn pid(&self, node: usize) -> Pid {
        Pid::from_child(self.processes[node].as_ref().expect("the node was started"))
    }

    pub fn peak_memory_bytes(&self, node: usize) -> u64 {
        let pid = self.pid(node).as_raw_pid();
        let status = std::fs::read_to_string(format!("/proc/{pid}/status")).unwrap();
        let line = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap();
        line.trim_end_matches("kB").trim().parse::<u64>().unwrap() << 10
    }

    pub async fn metric(&self, node: usize, name: &str) -> u64 {
        self.gauge(node, name).await as u64
    }

    pub async fn gauge(&self, node: usize, name: &str) -> f64 {
        let page = self.http_get(node, "/metrics").await;
        let value = page.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(' '));
        value.unwrap_or_else(|| panic!("node {node} has no metric {name}")).parse().unwrap()
    }
}

impl Drop for Cluster {
    /// Shows the nodes' logs if the test failed, and fails it if a node exited by itself.
    fn drop(&mut self) {
        let mut exits = Vec::new();
        for (node, process) in self.processes.iter_mut().enumerate() {
            let Some(process) = process else { continue };
            exits.extend(process.try_wait().unwrap().map(|status| (node, status)));
            _ = process.kill();
            _ = process.wait();
        }
        if std::thread::panicking() || !exits.is_empty() {
            for node in self.nodes() {
                eprintln!(
                    "--- node {node}\n{}",
                    fs::read_to_string(self.log(node)).unwrap_or_default()
                );
            }
        }
        let none_exited = || assert!(exits.is_empty(), "nodes exited: {exits:?}");
        match std::thread::panicking() {
            true => flotilla_known_issue::check_despite_the_mark(none_exited),
            false => none_exited(),
        }
    }
}
