//! `flotilla groups`.

use std::io::{self, Write};

use flotilla_client::{Error, Group, GroupDefinition, GroupMember};
use serde_json::{Value, json};

use super::show::{line_of, set_bytes};
use crate::exit::Failure;
use crate::{ClientOptions, terminal};

#[derive(clap::Args)]
pub struct Args {
    /// Show only this group, with its members
    #[arg(value_name = "NAME")]
    group: Option<String>,
    /// Have it start again from the beginning. Its members join again by themselves
    #[arg(long, requires = "group")]
    reset: bool,
    /// With --reset: have it pass over all that it has yet to get
    #[arg(long, requires = "reset")]
    from_now: bool,
    /// Remove it with its cursors. It must have no members
    #[arg(long, requires = "group", conflicts_with = "reset")]
    delete: bool,
    #[command(flatten)]
    options: ClientOptions,
}

impl Args {
    pub async fn run(self) -> anyhow::Result<()> {
        let client = self.options.connect().await?;
        let name = self.group.as_deref().unwrap_or_default();
        let missing =
            || Failure::NotFound(format!("there is no group {}", name.escape_debug())).into();
        if self.reset {
            return client.reset_group(name, self.from_now).await.map_err(|error| match error {
                Error::Invalid(why) if why.starts_with("there is no group") => missing(),
                error => anyhow::Error::from(error),
            });
        } else if self.delete {
            return client.delete_group(name).await?.then_some(()).ok_or_else(missing);
        }
        let mut groups = client.list_groups(self.group.clone()).await?;
        groups.retain(|it| self.group.is_none() || it.name == name);
        if self.group.is_some() && groups.is_empty() {
            return Err(missing());
        }
        let mut stdout = io::stdout().lock();
        let lines = if self.options.json {
            let lines = groups.iter().map(|it| to_json(it).to_string() + "\n").collect();
            terminal::disarmed(lines, &stdout).into_bytes()
        } else {
            to_text(&groups, self.group.is_some())
        };
        Ok(stdout.write_all(&lines)?)
    }
}

fn to_json(Group { name, definition, members, lag_ms }: &Group) -> Value {
    let Some(GroupDefinition { prefix, log, slices }) = definition.clone() else {
        return json!({ "name": name, "unavailable": true });
    };
    let member = |GroupMember { name, node, slices, busy }: &GroupMember| json!({ "name": name, "node": node, "slices": slices, "busy": busy });
    let (members, lag) = (Vec::from_iter(members.iter().map(member)), *lag_ms as f64 / 1000.0);
    let mut object =
        json!({ "name": name, "slices": slices, "members": members, "lag_seconds": lag });
    set_bytes(&mut object, "prefix", &prefix);
    log.inspect(|log| set_bytes(&mut object, "log", log));
    object
}

fn to_text(groups: &[Group], with_members: bool) -> Vec<u8> {
    let mut text = b"GROUP\tMEMBERS\tLAG\tPREFIX\tLOG\n".to_vec();
    for Group { name, definition, members, lag_ms } in groups {
        let Some(GroupDefinition { prefix, log, slices }) = definition.clone() else {
            text.extend(line_of(&[name, "?", "unavailable", "", ""].map(str::as_bytes)));
            continue;
        };
        let [count, lag] = [members.len().to_string(), format!("{} s", lag_ms / 1000)];
        let log = log.unwrap_or_default();
        text.extend(line_of(&[name.as_bytes(), count.as_bytes(), lag.as_bytes(), &prefix, &log]));
        if with_members {
            text.extend(b"\nMEMBER\tNODE\tSLICES\tSTATE\n");
            for member in members {
                let (node, share) =
                    (member.node.to_string(), format!("{} of {slices}", member.slices.len()));
                let state = if member.busy { "busy" } else { "ready" };
                text.extend(line_of(&[&*member.name, &node, &share, state].map(str::as_bytes)));
            }
        }
    }
    text
}
