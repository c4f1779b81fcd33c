//! `flotilla cert`: works on a directory of files, and never talks to a cluster.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, bail};
use flotilla_security::{ACCESS_FILE, AccessFile, Authority, Role, Token, User, client_files};

use crate::exit::Failure;
use crate::options::{parse_duration, parse_path};

pub const EXAMPLE: &str = "\
Example:
  flotilla cert ca
  flotilla cert client ops --role admin
  flotilla cert token chat --role write --prefix chat/ > chat.token
  flotilla cert node --host db1.example.com --out db1

Start each node with `--certs db1` and so on. When access.toml changes, copy it to every node.
Once the cluster runs, `flotilla user` changes users everywhere, with no file to copy.";

#[derive(clap::Subcommand)]
pub enum Command {
    /// Make the authority that signs the others: ca.crt, ca.key and an empty access.toml
    Ca {
        #[command(flatten)]
        home: Home,
        #[arg(long, default_value = "10years", value_parser = parse_duration)]
        lifetime: Duration,
    },
    /// Make or renew a node's certificate: node.crt and node.key
    Node {
        /// The node's names and IP addresses, which browsers and other gRPC clients check
        #[arg(long, value_name = "HOST,...", value_delimiter = ',', required = true)]
        host: Vec<String>,
        /// Write all that the node needs to this directory, and so leave ca.key behind
        #[arg(long, value_name = "DIR", value_parser = parse_path)]
        out: Option<PathBuf>,
        #[command(flatten)]
        home: Home,
        #[arg(long, default_value = "2years", value_parser = parse_duration)]
        lifetime: Duration,
    },
    /// Make or renew a user's certificate: client.NAME.crt and client.NAME.key
    Client {
        #[command(flatten)]
        user: UserArgs,
        /// The cluster keeps this user, so leave access.toml alone: see `flotilla user add`
        #[arg(long, conflicts_with = "role")]
        cluster_user: bool,
        #[arg(long, default_value = "1year", value_parser = parse_duration)]
        lifetime: Duration,
    },
    /// Print a new token for a user. Only its hash is kept
    Token(UserArgs),
    /// Print a new key for `backup --key-file`. Nothing keeps a copy, and a backup cannot be restored without it
    BackupKey,
    /// Remove a user from access.toml, and so shut out its tokens and certificates, unless the cluster keeps it
    Revoke {
        name: String,
        #[command(flatten)]
        home: Home,
    },
}

#[derive(clap::Args)]
pub struct Home {
    /// Where the authority and access.toml are
    #[arg(long, env = "FLOTILLA_CERTS", default_value = "certs", value_parser = parse_path)]
    dir: PathBuf,
}

#[derive(clap::Args)]
pub struct UserArgs {
    #[arg(value_parser = parse_name)]
    name: String,
    #[command(flatten)]
    rights: RightsArgs,
    #[command(flatten)]
    home: Home,
}

#[derive(clap::Args)]
pub struct RightsArgs {
    /// A new user needs one: read, write or admin. Each includes those before it
    #[arg(long)]
    role: Option<Role>,
    /// Limit the role to partitions that start with this. May be repeated
    #[arg(long, requires = "role")]
    prefix: Vec<String>,
    /// Allow no partition at all, as for a user that only watches status and metrics
    #[arg(long, requires = "role", conflicts_with = "prefix")]
    no_data: bool,
}

impl RightsArgs {
    /// The role, and its prefixes.
    pub fn given(&self) -> Option<(Role, Vec<String>)> {
        let everything = self.implies_all_partitions();
        Some((self.role?, if everything { vec![String::new()] } else { self.prefix.clone() }))
    }

    /// Whether there is a role, and nothing is said of what it covers.
    pub fn implies_all_partitions(&self) -> bool {
        self.role.is_some() && self.prefix.is_empty() && !self.no_data
    }
}

pub fn run(command: Command) -> anyhow::Result<()> {
    match command {
        Command::Ca { home: Home { dir }, lifetime } => {
            Authority::create(&dir, lifetime)?;
            say!("made an authority in {}; keep its ca.key off the nodes", dir.display());
        }
        Command::Node { host, out, home: Home { dir }, lifetime } => {
            let out = out.as_deref().unwrap_or(&dir);
            open_authority(&dir)?.issue_node(out, &host, lifetime)?;
            if out != dir {
                AccessFile::load(&dir)?.save(out)?;
            }
            say!("start the node with --certs {}", out.display());
        }
        Command::Client { user, cluster_user, lifetime } => {
            let (dir, name) = (&user.home.dir, &user.name);
            let authority = open_authority(dir)?;
            if !cluster_user {
                user.enrol(|_| ())?;
            }
            authority.issue_client(dir, name, lifetime)?;
            let (certificate, key) = client_files(dir, name);
            say!("use --tls-cert {} --tls-key {}", certificate.display(), key.display());
        }
        Command::BackupKey => println!("{}", flotilla_backup::Key::generate()),
        Command::Token(user) => {
            let token = Token::generate();
            user.enrol(|user| user.token_sha256.push(token.hash()))?;
            println!("{}", token.reveal());
        }
        Command::Revoke { name, home: Home { dir } } => {
            let unknown = || Failure::NotFound("there is no such user".into());
            edit_users(&dir, |access| Ok(access.users.remove(&name).ok_or_else(unknown)?))?;
            let file = dir.join(ACCESS_FILE);
            say!("each node shuts {name} out once it has a copy of {}", file.display());
            say!(
                "if `flotilla user list` shows that the cluster keeps it, run `flotilla user revoke` too"
            );
        }
    }
    Ok(())
}

fn open_authority(dir: &Path) -> anyhow::Result<Authority> {
    Authority::open(dir).context("no usable authority (see --dir, and `flotilla cert ca`)")
}

impl UserArgs {
    /// Adds the user if it is new. It never changes the rights of one that is not.
    fn enrol<T>(&self, change: impl FnOnce(&mut User) -> T) -> anyhow::Result<T> {
        let name = &self.name;
        edit_users(&self.home.dir, |access| {
            if let Some((role, prefixes)) = self.rights.given() {
                let new = || User::new(role, prefixes.clone());
                let user = access.users.entry(name.clone()).or_insert_with(new);
                if (user.role, &user.prefixes) != (role, &prefixes) {
                    bail!(Failure::Usage(format!(
                        "{name} has other rights already. Leave out --role, or edit {ACCESS_FILE}"
                    )));
                }
            }
            let unknown = || Failure::Usage(format!("{name} is a new user, and needs a --role"));
            Ok(change(access.users.get_mut(name).ok_or_else(unknown)?))
        })
    }
}

/// Under a lock, so that of two commands at once neither undoes the other's revocation.
fn edit_users<T>(
    dir: &Path,
    edit: impl FnOnce(&mut AccessFile) -> anyhow::Result<T>,
) -> anyhow::Result<T> {
    let lock = std::fs::File::open(dir).and_then(|dir| dir.lock().map(|()| dir));
    let _lock = lock.with_context(|| format!("cannot use {}", dir.display()))?;
    let mut access = AccessFile::load(dir)?;
    let result = edit(&mut access)?;
    access.save(dir)?;
    Ok(result)
}

/// It becomes part of a file's name.
pub fn parse_name(name: &str) -> Result<String, &'static str> {
    let plain = name.chars().all(|c| c.is_ascii_alphanumeric() || "-_.@".contains(c));
    let sound = plain && (1..=64).contains(&name.len());
    sound.then(|| name.into()).ok_or("a name is 1 to 64 letters, digits and the signs -_.@")
}
