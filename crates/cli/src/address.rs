//! The option that says which cluster a command is for.

use clap::error::ErrorKind;
use clap::{ArgMatches, Args, Command, FromArgMatches};
use flotilla_types::{ClusterAddress, HistoryName};

/// It stands for its nodes, each as `HOST:PORT`.
#[derive(Clone, Debug)]
pub struct Address(pub ClusterAddress);

#[derive(Args)]
#[command(about = None, long_about = None)]
struct Flag {
    /// The cluster's name and any of its nodes, as `flotilla init` printed them. With no name, any cluster will do
    #[arg(long, env = "FLOTILLA_ADDR", default_value = "127.0.0.1:7400")]
    #[arg(value_name = "NAME@HOST:PORT,...", value_parser = check)]
    addr: Vec<String>,
}

fn check(text: &str) -> Result<String, String> {
    flotilla_client::parse_address(&[text]).map(|_| text.into())
}

impl Address {
    pub fn name(&self) -> Option<HistoryName> {
        self.0.name
    }
}

impl std::ops::Deref for Address {
    type Target = Vec<String>;

    fn deref(&self) -> &Vec<String> {
        &self.0.nodes
    }
}

impl FromArgMatches for Address {
    fn from_arg_matches(matches: &ArgMatches) -> Result<Address, clap::Error> {
        let unusable = |why| clap::Error::raw(ErrorKind::ValueValidation, format!("{why}\n"));
        flotilla_client::parse_address(&Flag::from_arg_matches(matches)?.addr)
            .map(Address)
            .map_err(unusable)
    }

    fn update_from_arg_matches(&mut self, matches: &ArgMatches) -> Result<(), clap::Error> {
        Address::from_arg_matches(matches).map(|address| *self = address)
    }
}

impl Args for Address {
    fn augment_args(command: Command) -> Command {
        Flag::augment_args(command)
    }

    fn augment_args_for_update(command: Command) -> Command {
        Flag::augment_args_for_update(command)
    }
}
