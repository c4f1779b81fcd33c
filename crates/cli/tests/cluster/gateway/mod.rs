//! `flotilla gateway`, beyond what the protocol's own suite checks in `crates/gateway/conformance`.

mod durations;
mod expiry;
mod json;
mod live;
mod old_streams;
mod protection;
mod restores;
mod streams;

use std::process::Stdio;

use reqwest::header::HeaderMap;
use serde_json::Value;
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::{Child, Command};

use crate::harness::{Cluster, PATIENCE, flotilla};

const BYTES: &str = "content-type: application/octet-stream";
const JSON: &str = "content-type: application/json";
const TEXT: &str = "content-type: text/plain";

pub struct Gateway {
    process: Child,
    url: String,
    http: reqwest::Client,
}

#[derive(Debug)]
pub struct Reply {
    pub status: u16,
    headers: HeaderMap,
    pub body: String,
}

impl Gateway {
    pub async fn start(cluster: &Cluster, flags: &str) -> Gateway {
        Gateway::spawn(cluster, Gateway::command(cluster, flags)).await
    }

    pub async fn of_the_last_release(cluster: &Cluster) -> Gateway {
        let mut command = Command::from(crate::harness::predecessor());
        command.args(Gateway::command(cluster, "").as_std().get_args());
        Gateway::spawn(cluster, command).await
    }

    fn command(cluster: &Cluster, flags: &str) -> Command {
        let line = format!("gateway --listen 127.0.0.1:0 --addr {} {flags}", cluster.address());
        flotilla(line.trim_end())
    }

    async fn spawn(cluster: &Cluster, mut command: Command) -> Gateway {
        let mut process = command.stdout(Stdio::piped()).kill_on_drop(true).spawn().unwrap();
        let said = BufReader::new(process.stdout.take().unwrap()).lines().next_line().await;
        #[expect(deprecated, reason = "ring has no post-quantum key exchange")]
        rustls::crypto::ring::default_provider().install_default().ok();
        let ca = std::fs::read(cluster.certs().join("ca.crt"));
        let ca = ca.map(|pem| reqwest::Certificate::from_pem(&pem).unwrap());
        let http = reqwest::Client::builder().tls_certs_only(ca).no_proxy().timeout(PATIENCE);
        let url = said.unwrap().unwrap().replace("serving ", "");
        Gateway { process, url, http: http.build().unwrap() }
    }

    /// `line` is a method, and what follows `/v1/`. Each header is `NAME: VALUE`.
    async fn open(&self, line: &str, headers: &[&str], body: &str) -> reqwest::Response {
        let (method, path) = line.split_once(' ').unwrap();
        let request = self.http.request(method.parse().unwrap(), format!("{}/v1/{path}", self.url));
        let headers = headers.iter().map(|header| header.split_once(": ").unwrap());
        let request = headers.fold(request, |request, (name, value)| request.header(name, value));
        request.body(body.to_owned()).send().await.unwrap()
    }

    pub async fn send(&self, line: &str, headers: &[&str], body: &str) -> Reply {
        let response = self.open(line, headers, body).await;
        let (status, headers) = (response.status().as_u16(), response.headers().clone());
        Reply { status, headers, body: response.text().await.unwrap() }
    }

    pub async fn get(&self, path: &str) -> Reply {
        self.send(&format!("GET {path}"), &[], "").await
    }
}

impl Reply {
    #[track_caller]
    pub fn is(self, status: u16) -> Reply {
        assert_eq!(self.status, status, "{:.500}", self.body);
        self
    }

    #[track_caller]
    fn fails(self, status: u16, complaint: &str) {
        let error = self.is(status).json()["error"].to_string();
        assert!(error.contains(complaint), "{error}");
    }

    fn json(&self) -> Value {
        serde_json::from_str(&self.body).unwrap()
    }

    pub fn offset(&self) -> String {
        self.headers["stream-next-offset"].to_str().unwrap().into()
    }
}

/// Reads events until they hold `text`, or end.
async fn events_until(events: &mut reqwest::Response, text: &str) -> String {
    let mut all = String::new();
    while !(all.contains(text) && all.ends_with("\n\n"))
        && let Some(chunk) = events.chunk().await.unwrap()
    {
        all += str::from_utf8(&chunk).unwrap();
    }
    all
}

/// The first line of each `data` event.
fn data_of(events: &str) -> String {
    events.split("event: data\ndata:").skip(1).map(|it| it.lines().next().unwrap()).collect()
}
