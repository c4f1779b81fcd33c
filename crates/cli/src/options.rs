//! The options of every command that talks to a cluster.

use std::time::{Duration, Instant};

use flotilla_client::{Client, Dialer, Options, Routes};
use flotilla_control::{Admin, OneCluster};
pub use flotilla_types::settings::{parse_duration, parse_path, parse_rate};

use crate::address::Address;
use crate::credentials::Credentials;

/// As good as for ever, and can still be added to any reading of the clock.
const LONGEST_WAIT: Duration = Duration::from_secs(100 * 365 * 24 * 3600);

#[derive(Clone, Debug, clap::Args)]
#[command(about = None, long_about = None, next_help_heading = "Client options")]
pub struct ClientOptions {
    #[command(flatten)]
    pub addr: Address,

    /// How long to keep retrying
    #[arg(long, default_value = "10s", value_parser = parse_wait)]
    pub timeout: Duration,

    /// Print the result as JSON
    #[arg(long)]
    pub json: bool,

    #[command(flatten)]
    credentials: Credentials,

    #[arg(skip)]
    cluster: OneCluster,
}

impl ClientOptions {
    /// Its calls carry the name in the address.
    pub fn dialer(&self) -> Dialer {
        self.credentials.0.clone().naming(self.addr.name())
    }

    pub fn client_options(&self) -> Options {
        Options {
            timeout: self.timeout,
            dialer: self.dialer(),
            cluster: self.cluster.id(),
            ..Options::default()
        }
    }

    /// A client whose calls may take what connecting has left of the timeout.
    pub async fn connect(&self) -> anyhow::Result<Client> {
        let (mut options, start) = (self.client_options(), Instant::now());
        let routes = self.discover().await?;
        options.timeout = options.timeout.saturating_sub(start.elapsed());
        Ok(Client::new(routes, options))
    }

    /// For a command that runs on. Each later outage may take the whole timeout.
    pub async fn connect_to_stay(&self) -> anyhow::Result<Client> {
        Ok(Client::new(self.discover().await?, self.client_options()))
    }

    async fn discover(&self) -> anyhow::Result<Routes> {
        let routes = Routes::discover(&self.addr, &self.client_options()).await?;
        self.cluster.meet(routes.cluster())?;
        Ok(routes)
    }

    pub fn admin(&self) -> Admin {
        self.admin_at(self.addr.to_vec())
    }

    pub fn admin_at(&self, addrs: Vec<String>) -> Admin {
        Admin::new(addrs, self.timeout).with_dialer(self.dialer()).keeping_to(self.cluster.clone())
    }

    /// Prints a result on stdout: `value` as one line of JSON under `--json`, and otherwise `text`.
    pub fn print(
        &self,
        value: &impl serde::Serialize,
        text: impl std::fmt::Display,
    ) -> anyhow::Result<()> {
        let line = if self.json { serde_json::to_string(value)? } else { text.to_string() };
        let line = crate::terminal::disarmed(line, &std::io::stdout()) + "\n";
        Ok(crate::output::print(line.as_bytes())?)
    }

    /// As [`Self::print`], for a change that has been made. It never fails, since a script would
    /// take that to mean that it should make the change again.
    pub fn print_done(
        &self,
        value: &impl serde::Serialize,
        text: impl std::fmt::Display,
    ) -> anyhow::Result<()> {
        if let Some((given, found)) = self.addr.name().zip(self.cluster.name())
            && given != found
        {
            say!(
                "note: no node named {given} has answered, so this was done in {found}, which was recovered or moved from it"
            );
        }
        if let Err(error) = self.print(value, &text) {
            let text = crate::terminal::disarmed(text.to_string(), &std::io::stderr());
            say!("warning: it is done, but the result could not be printed: {error}\n{text}");
        }
        Ok(())
    }
}

pub fn parse_wait(text: &str) -> Result<Duration, String> {
    Ok(parse_duration(text)?.min(LONGEST_WAIT))
}

/// Refuses at once what would otherwise be dialled, in vain, until the timeout.
pub fn parse_addr(addr: &str) -> Result<String, &'static str> {
    let (host, port) = addr.rsplit_once(':').unwrap_or_default();
    let sound = !host.is_empty() && !host.contains(['/', ' ']) && port.parse::<u16>().is_ok();
    sound.then(|| addr.into()).ok_or("an address is HOST:PORT, such as 127.0.0.1:7400")
}
