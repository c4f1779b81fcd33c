//! The options that prove who a client is. They are loaded as they are parsed, so a file that
//! cannot be used is bad usage, and a token is never held in anything that can be printed.

use std::path::PathBuf;

use anyhow::{Context, bail};
use clap::error::ErrorKind;
use clap::{ArgMatches, Args, Command, FromArgMatches};
use flotilla_security::{Dialer, Token};

#[derive(Clone, Debug)]
pub struct Credentials(pub Dialer);

#[derive(Args)]
#[command(about = None, long_about = None)]
struct Flags {
    /// Use TLS, and trust the nodes that this authority has signed
    #[arg(long, env = "FLOTILLA_TLS_CA", value_name = "FILE")]
    tls_ca: Option<PathBuf>,
    /// A client certificate
    #[arg(long, env = "FLOTILLA_TLS_CERT", value_name = "FILE")]
    tls_cert: Option<PathBuf>,
    /// Its key
    #[arg(long, env = "FLOTILLA_TLS_KEY", value_name = "FILE")]
    tls_key: Option<PathBuf>,
    /// A token, which is used instead of any certificate. Other users can see a command line
    #[arg(long, env = "FLOTILLA_TOKEN", hide_env_values = true)]
    token: Option<String>,
    /// A file that holds a token
    #[arg(long, env = "FLOTILLA_TOKEN_FILE", value_name = "FILE", conflicts_with = "token")]
    token_file: Option<PathBuf>,
}

impl Flags {
    fn load(self) -> anyhow::Result<Dialer> {
        // The path is left out of the error, in case it is the token itself.
        let read = |path| std::fs::read_to_string(path).context("cannot read --token-file");
        let text = self.token_file.map(read).transpose()?.or(self.token);
        let parse = |text: String| Token::parse(&text).context("the token is empty or garbled");
        let token = text.map(parse).transpose()?;
        Ok(match (self.tls_ca, token, self.tls_cert, self.tls_key) {
            (None, None, None, None) => Dialer::default(),
            (None, ..) => bail!("a token or certificate is only sent under TLS; add --tls-ca"),
            (Some(ca), Some(token), ..) => Dialer::with_token(&ca, &token)?,
            (Some(ca), None, Some(cert), Some(key)) => Dialer::with_certificate(&ca, &cert, &key)?,
            (Some(ca), None, None, None) => Dialer::anonymous(&ca)?,
            _ => bail!("--tls-cert and --tls-key go together"),
        })
    }
}

impl FromArgMatches for Credentials {
    fn from_arg_matches(matches: &ArgMatches) -> Result<Credentials, clap::Error> {
        let unusable = |error| clap::Error::raw(ErrorKind::ValueValidation, format!("{error:#}\n"));
        Flags::from_arg_matches(matches)?.load().map(Credentials).map_err(unusable)
    }

    fn update_from_arg_matches(&mut self, matches: &ArgMatches) -> Result<(), clap::Error> {
        Credentials::from_arg_matches(matches).map(|credentials| *self = credentials)
    }
}

impl Args for Credentials {
    fn augment_args(command: Command) -> Command {
        Flags::augment_args(command)
    }

    fn augment_args_for_update(command: Command) -> Command {
        Flags::augment_args_for_update(command)
    }
}
