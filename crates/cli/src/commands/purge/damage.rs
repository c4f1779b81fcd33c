//! Names what a lone node cannot read, and gives it up once the operator has accepted that very list.

use anyhow::ensure;
use flotilla_control::Admin;
use flotilla_proto::v1::damage_loss::Kind;
use flotilla_proto::v1::{DamageLoss, GiveUpDamageRequest};
use serde_json::{Value, json};

use crate::ClientOptions;
use crate::commands::data::show::set_bytes;
use crate::terminal::escaped;

pub const HINT: &str =
    ". If the disk has a bad block, `flotilla purge --list-damage` shows what is lost with it";
const NO_DAMAGE: &str = "the node knows of no damage to give up";

pub async fn list(admin: &Admin, client: &ClientOptions) -> anyhow::Result<()> {
    let mut all = admin.give_up_damage(&GiveUpDamageRequest::default()).await?;
    if all.places.is_empty() {
        let text =
            format!("{NO_DAMAGE}. A scrub finds any, and so does a purge that follows a write");
        return client.print(&json!({ "damage": [], "losses": [], "code": null }), text);
    }
    while let skip = all.losses.len() as u64
        && skip < all.total
    {
        let page = admin.give_up_damage(&GiveUpDamageRequest { skip, code: String::new() }).await?;
        ensure!(
            (&page.code, page.total) == (&all.code, all.total),
            "the damage changed while it was being listed; run this again"
        );
        all.losses.extend(page.losses);
    }
    let places = all.places.iter().map(|place| format!("damage: {place}"));
    let losses = Value::from_iter(all.losses.iter().map(as_json));
    client.print(
        &json!({ "damage": all.places, "losses": losses, "code": all.code }),
        Vec::from_iter(places.chain(all.losses.iter().map(in_words))).join("\n"),
    )?;
    say!(
        "Keep this list. To lose all of it for good, run `flotilla purge --give-up-damage {}`",
        all.code
    );
    Ok(())
}

pub async fn give_up(admin: &Admin, code: String) -> anyhow::Result<()> {
    match admin.give_up_damage(&GiveUpDamageRequest { code, skip: 0 }).await?.given_up {
        true => say!("the damage has been given up"),
        false => say!("note: {NO_DAMAGE}"),
    }
    Ok(())
}

fn in_words(loss: &DamageLoss) -> String {
    let (partition, shard) = (escaped(&loss.partition), loss.shard);
    match loss.kind() {
        Kind::Partition => format!("lost: all of {partition}"),
        Kind::Keys => format!("lost: the keys of {partition}"),
        Kind::Records => format!("lost: records of the log {} of {partition}", escaped(&loss.log)),
        Kind::UnnamedLogs => {
            format!("lost: any log of {partition} whose name is only in the damage")
        }
        Kind::RequestIds => format!("lost: the request ids that shard {shard} remembers"),
        Kind::Unnamed => {
            format!("lost: any partition of shard {shard} whose name is only in the damage")
        }
    }
}

fn as_json(loss: &DamageLoss) -> Value {
    let mut object =
        json!({ "kind": loss.kind().as_str_name().to_lowercase(), "shard": loss.shard });
    if !matches!(loss.kind(), Kind::Unnamed | Kind::RequestIds) {
        set_bytes(&mut object, "partition", &loss.partition);
    }
    if loss.kind() == Kind::Records {
        set_bytes(&mut object, "log", &loss.log);
    }
    object
}
