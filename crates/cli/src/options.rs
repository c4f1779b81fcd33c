//! The options of every command that talks to a cluster.

use std::io::Write;
use std::time::Duration;

#[derive(Clone, Debug, clap::Args)]
#[command(about = None, long_about = None, next_help_heading = "Client options")]
pub struct ClientOptions {
    /// Any nodes of the cluster
    #[arg(long, env = "FLOTILLA_ADDR", default_value = "127.0.0.1:7400")]
    #[arg(value_name = "ADDR,...", value_delimiter = ',')]
    pub addr: Vec<String>,

    /// How long to keep retrying
    #[arg(long, default_value = "10s", value_parser = humantime::parse_duration)]
    pub timeout: Duration,

    /// Print the result as JSON
    #[arg(long)]
    pub json: bool,
}

impl ClientOptions {
    /// Prints a result on stdout: `value` as one line of JSON under `--json`, and otherwise `text`.
    pub fn print(
        &self,
        value: &impl serde::Serialize,
        text: impl std::fmt::Display,
    ) -> anyhow::Result<()> {
        let line = if self.json { serde_json::to_string(value)? } else { text.to_string() };
        Ok(writeln!(std::io::stdout(), "{line}")?)
    }
}
