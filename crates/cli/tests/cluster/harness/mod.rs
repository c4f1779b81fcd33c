//! What the tests share.

mod browser;
mod cluster;
pub mod faketime;
pub mod http2;
mod load;
mod s3;

use std::process::{Output, Stdio};
use std::time::{Duration, Instant};

use serde_json::Value;
use tokio::process::Command;

pub use self::s3::S3;
pub use browser::Browser;
pub use cluster::{Cluster, predecessor};
pub use load::{Acknowledged, Load, append, read_all, record_value, undated};

/// How long anything may take before a test gives up.
pub const PATIENCE: Duration = Duration::from_secs(90);

pub const BINARY: &str = env!("CARGO_BIN_EXE_flotilla");

pub async fn eventually(what: &str, mut holds: impl AsyncFnMut() -> bool) {
    let deadline = Instant::now() + PATIENCE;
    while !holds().await {
        assert!(Instant::now() < deadline, "gave up waiting until {what}");
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
}

/// The first `count` seeds, or those that `SEED_RANGE=first..end` names.
pub fn seeds(count: u64) -> impl Iterator<Item = u64> {
    let seeds = std::env::var("SEED_RANGE").unwrap_or(format!("0..{count}"));
    let (first, end) = seeds.split_once("..").expect("a range");
    (first.parse().unwrap()..end.parse().unwrap()).inspect(|seed| println!("seed {seed}"))
}

/// `line` is split at spaces.
pub fn flotilla(line: &str) -> Command {
    let mut command = Command::new(BINARY);
    command.args(line.split(' ')).stdin(Stdio::null());
    command
}

/// What a finished command left behind.
#[derive(Debug)]
pub struct Outcome {
    pub status: Option<i32>,
    pub stdout: String,
    pub stderr: String,
}

pub async fn run(line: &str) -> Outcome {
    finish(flotilla(line)).await
}

/// As at the left of `| true`.
pub async fn run_into_a_closed_pipe(line: &str) -> Outcome {
    let (mut command, (_, pipe)) = (flotilla(line), std::io::pipe().unwrap());
    let child = command.stdout(pipe).stderr(Stdio::piped()).kill_on_drop(true).spawn().unwrap();
    let Output { status, stderr, .. } = child.wait_with_output().await.unwrap();
    let stderr = String::from_utf8_lossy(&stderr).into();
    Outcome { status: status.code(), stdout: String::new(), stderr }
}

pub async fn finish(mut command: Command) -> Outcome {
    let output = tokio::time::timeout(2 * PATIENCE, command.kill_on_drop(true).output()).await;
    let Output { status, stdout, stderr } =
        output.unwrap_or_else(|_| panic!("{command:?} hangs")).unwrap();
    let text = |bytes| String::from_utf8(bytes).unwrap();
    Outcome { status: status.code(), stdout: text(stdout), stderr: text(stderr) }
}

impl Outcome {
    /// The name in the address that it printed, as text or as JSON.
    pub fn printed_name(&self) -> Option<flotilla_types::HistoryName> {
        self.stdout.split_once('@')?.0.rsplit([' ', '"']).next()?.parse().ok()
    }

    #[track_caller]
    pub fn text(self) -> String {
        assert_eq!(self.status, Some(0), "{self:?}");
        self.stdout
    }

    #[track_caller]
    pub fn json(self) -> Value {
        serde_json::from_str(&self.text()).unwrap()
    }

    /// It exited with `status`, printed no result, and said `complaint`.
    #[track_caller]
    pub fn fails(self, status: i32, complaint: &str) {
        assert!(self.status == Some(status) && self.stdout.is_empty(), "{self:?}");
        assert!(self.stderr.contains(complaint), "{self:?}");
    }
}
