//! `flotilla user`: the users that a secured cluster keeps.

use std::io::{IsTerminal, Write};
use std::num::NonZeroU32;
use std::path::{Path, PathBuf};

use anyhow::{anyhow, bail};
use comfy_table::{Table, presets};
use flotilla_proto::v1::user_change::Action;
use flotilla_proto::v1::{self, NodeBehind, UserChange};
use flotilla_security::{AccessFile, Role, Token, User};
use flotilla_types::{TokenHash, UserWeight};
use serde_json::{Value, json};

use super::cert::{RightsArgs, parse_name};
use crate::ClientOptions;
use crate::exit::Failure;
use crate::options::parse_path;
use crate::terminal::escaped;

pub const EXAMPLE: &str = "\
Examples:
  flotilla user add chat --role write --prefix chat/ --weight 4 > chat.token
  flotilla user set backfill --max-rate 2000
  flotilla user revoke chat --token-id 5f1c09ab
  flotilla user revoke backfill
  flotilla user list
  flotilla user import certs/access.toml";

#[derive(clap::Subcommand)]
pub enum Command {
    /// Add a user, or give one another token, and print the token. Only its hash is kept
    Add {
        #[command(flatten)]
        user: UserArgs,
        /// Make no token, for a user who shows a certificate: see `flotilla cert client --cluster-user`
        #[arg(long)]
        no_token: bool,
        #[command(flatten)]
        client: ClientOptions,
    },
    /// Change a user's rights, weight or ceiling
    Set {
        #[command(flatten)]
        user: UserArgs,
        /// Lift the ceiling
        #[arg(long, conflicts_with = "max_rate")]
        no_max_rate: bool,
        #[command(flatten)]
        client: ClientOptions,
    },
    /// Shut a user out of every node for good, even one that is in access.toml
    Revoke {
        name: String,
        /// Take only this token away. `flotilla user list` shows the ids
        #[arg(long, value_name = "ID", value_parser = parse_token_id)]
        token_id: Vec<bytes::Bytes>,
        /// Revoke the name even if the node that answers does not know it, as when only others' files have it
        #[arg(long, conflicts_with = "token_id")]
        unlisted: bool,
        #[command(flatten)]
        client: ClientOptions,
    },
    /// Show the users, and any node that lacks the latest change
    List(ClientOptions),
    /// Print the cluster's users and revoked names, in the form of access.toml
    Export(ClientOptions),
    /// Add those of a file's users that the cluster lacks, with their tokens, and revoke its revoked names
    Import {
        /// An access.toml, or what `flotilla user export` printed
        #[arg(value_parser = parse_path)]
        file: PathBuf,
        #[command(flatten)]
        client: ClientOptions,
    },
}

#[derive(clap::Args)]
pub struct UserArgs {
    #[arg(value_parser = parse_name)]
    name: String,
    #[command(flatten)]
    rights: RightsArgs,
    /// From 1, the default, to 100. Users who overload a node are served in proportion to this
    #[arg(long)]
    weight: Option<UserWeight>,
    /// The most calls that each node takes from the user in a second
    #[arg(long, value_name = "CALLS")]
    max_rate: Option<NonZeroU32>,
}

impl From<UserArgs> for v1::User {
    fn from(UserArgs { name, rights, weight, max_rate }: UserArgs) -> v1::User {
        v1::User {
            name,
            rights: rights.given().map(|(role, prefixes)| v1::Rights::new(role, prefixes)),
            token_sha256: Vec::new(),
            weight: weight.map(UserWeight::get),
            max_rate: max_rate.map(u32::from),
        }
    }
}

fn parse_token_id(text: &str) -> Result<bytes::Bytes, &'static str> {
    let start = TokenHash::parse_start(text).filter(|it| it.len() >= TokenHash::ID_BYTES);
    start.map(Into::into).ok_or("a token's id is the first 8 hexadecimal digits of its hash")
}

pub async fn run(command: Command) -> anyhow::Result<()> {
    match command {
        Command::Add { user, no_token, client } => {
            let token = (!no_token).then(Token::generate);
            let token_sha256 = token.iter().map(|it| it.hash().0.to_vec().into()).collect();
            let (name, user) = (user.name.clone(), v1::User { token_sha256, ..user.into() });
            let mut value = change(&client, [(Action::Add, user)], false).await?;
            let Some(token) = token else {
                return client.print_done(&value, format!("{name} is a user"));
            };
            (value["token"], value["token_id"]) = (token.reveal().into(), token.hash().id().into());
            // A token that nobody has seen is of no use, and must not go to the log in its place.
            let lost = |it| anyhow!("token {} was added, but not printed: {it}", token.hash().id());
            client.print(&value, token.reveal()).map_err(lost)
        }
        Command::Set { user, no_max_rate, client } => {
            if user.rights.implies_all_partitions() {
                let advice = "--role needs --prefix or --no-data here. For every partition, give --prefix ''";
                bail!(Failure::Usage(advice.into()));
            }
            let (text, mut user) = (format!("{} is changed", user.name), v1::User::from(user));
            user.max_rate = user.max_rate.or(no_max_rate.then_some(0));
            client.print_done(&change(&client, [(Action::Set, user)], false).await?, text)
        }
        Command::Revoke { name, token_id, unlisted, client } => {
            let text = match token_id.len() {
                0 => format!("{name} is revoked"),
                1 => format!("that token of {name} is revoked"),
                _ => format!("those tokens of {name} are revoked"),
            };
            let user = v1::User { name, token_sha256: token_id, ..Default::default() };
            client.print_done(&change(&client, [(Action::Revoke, user)], unlisted).await?, text)
        }
        Command::List(client) => list(&client).await,
        Command::Export(client) => {
            let mut file = AccessFile::default();
            for (name, user) in understood(&client.admin().latest_users().await?.users)? {
                match user {
                    Some(user) => _ = file.users.insert(name, user),
                    None => _ = file.revoked.insert(name),
                }
            }
            let (mut out, text) = (std::io::stdout(), file.to_export());
            let text = if out.is_terminal() { in_ascii(&text) } else { text };
            Ok(out.write_all(text.as_bytes()).and_then(|()| out.flush())?)
        }
        Command::Import { file, client } => import(&file, &client).await,
    }
}

async fn import(file: &Path, client: &ClientOptions) -> anyhow::Result<()> {
    let AccessFile { revoked, users } = AccessFile::read_for_import(file)?;
    let revocations = revoked.iter().map(|name| (Action::Revoke, v1::User::of(name, None)));
    let additions = users.iter().map(|(name, it)| (Action::Add, v1::User::of(name, Some(it))));
    let mut value = change(client, revocations.chain(additions), true).await?;
    // Only the node that took the change knows which admins it has left in its file.
    let kept = client.admin().latest_users().await.map_err(|error| {
        anyhow!("the users have been imported, but could not be listed afterwards: {error}")
    })?;
    let is_admin = |it: &Option<User>| it.as_ref().is_some_and(|it| it.role == Role::Admin);
    let kept = understood(&kept.users)?.into_iter();
    let admins = kept.filter(|(name, user)| is_admin(user) && users.contains_key(name));
    let admins = Vec::from_iter(admins.map(|(name, _)| name));
    let mut text = format!(
        "the file's {} users and {} revoked names have been imported. access.toml no longer changes those users, \
         except for the admins that the nodes' copies already have",
        users.len(),
        revoked.len()
    );
    if !admins.is_empty() {
        let names = Vec::from_iter(admins.iter().map(|it| escaped(it.as_bytes())));
        text += &format!(
            "\nThe cluster keeps these admins, so only `flotilla user revoke` shuts them out: {}",
            names.join(", ")
        );
    }
    value["admins_in_cluster"] = json!(admins);
    client.print_done(&value, text)
}

/// TOML escapes only ASCII's control characters, and a terminal obeys others too.
fn in_ascii(text: &str) -> String {
    let shown = |c: char| if c.is_ascii() { c.into() } else { format!("\\U{:08X}", u32::from(c)) };
    text.chars().map(shown).collect()
}

/// Returns what `--json` prints.
async fn change(
    client: &ClientOptions,
    changes: impl IntoIterator<Item = (Action, v1::User)>,
    is_import: bool,
) -> anyhow::Result<Value> {
    let to_wire =
        |(action, user): (Action, _)| UserChange { action: action.into(), user: Some(user) };
    let changes = Vec::from_iter(changes);
    // A name goes into the audit log, so a token in its place must not be sent.
    if changes.iter().any(|(_, user)| user.name.contains("flt_") && user.name.len() > 32) {
        let advice =
            "that is a token, not a name. To take one away, see `flotilla user revoke --token-id`";
        bail!(Failure::Usage(advice.into()));
    }
    let changes = changes.into_iter().map(to_wire).collect();
    let reply = client.admin().change_users(changes, is_import).await?;
    Ok(json!({ "map_version": reply.map_version, "nodes_behind": warn_of(&reply.nodes_behind) }))
}

/// Returns their ids.
fn warn_of(nodes: &[NodeBehind]) -> Vec<u32> {
    for NodeBehind { id, addr } in nodes {
        say!(
            "warning: node {id} at {addr} has not confirmed the latest change of users. If it runs, it may go by the \
             earlier ones until it hears from another node"
        );
    }
    nodes.iter().map(|node| node.id).collect()
}

fn understood(users: &[v1::User]) -> anyhow::Result<Vec<(String, Option<User>)>> {
    let convert =
        |it: &v1::User| Ok((it.name.clone(), it.laid_over(None).map_err(|it| anyhow!(it))?));
    users.iter().map(convert).collect()
}

async fn list(client: &ClientOptions) -> anyhow::Result<()> {
    let reply = client.admin().list_users().await?;
    if !reply.nodes_behind.is_empty() {
        say!(
            "warning: the node that answered could not ask all the others, so this list may be out of date"
        );
    }
    let (mut table, mut rows) = (Table::new(), Vec::new());
    let heads = ["USER", "KEPT IN", "ROLE", "PREFIXES", "WEIGHT", "MAX RATE", "TOKENS"];
    table.load_style(presets::NOTHING).set_header(heads);
    for (place, users) in [("cluster", &reply.users), ("file", &reply.file_users)] {
        for (name, user) in understood(users)? {
            let shown = escaped(name.as_bytes());
            let Some(User { role, prefixes, token_sha256, weight, max_rate }) = user else {
                table.add_row([&*shown, place, "revoked"]);
                rows.push(json!({ "name": name, "kept_in": place, "revoked": true }));
                continue;
            };
            let ids = Vec::from_iter(token_sha256.iter().map(TokenHash::id));
            table.add_row([
                shown,
                place.into(),
                Role::name(role).into(),
                prefixes_in_words(&prefixes),
                weight.to_string(),
                max_rate.map_or("-".into(), |it| it.to_string()),
                ids.join(" "),
            ]);
            rows.push(json!({
                "name": name, "kept_in": place, "revoked": false, "role": role, "prefixes": prefixes,
                "weight": weight, "max_rate": max_rate, "token_ids": ids,
            }));
        }
    }
    if reply.file_users_left_out > 0 {
        say!("access.toml has {} more users, which are not listed", reply.file_users_left_out);
    }
    let value = json!({ "users": rows, "nodes_behind": warn_of(&reply.nodes_behind) });
    client.print(&value, table.trim_fmt())
}

fn prefixes_in_words(prefixes: &[String]) -> String {
    let quoted = |prefix: &String| format!("\"{}\"", escaped(prefix.as_bytes()));
    match prefixes {
        [] => "no data".into(),
        _ if prefixes.iter().any(String::is_empty) => "all".into(),
        _ => Vec::from_iter(prefixes.iter().map(quoted)).join(" "),
    }
}
