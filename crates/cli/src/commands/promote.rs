//! `flotilla promote`: a recovery in which every node outside the standby region is lost.

use std::time::Duration;

use flotilla_control::Recovery;
use flotilla_types::NodeId;

use super::recover::{Consent, carry_out};

#[derive(clap::Args)]
pub struct Args {
    /// Ids of nodes of the standby region that are gone for good too. Every other node there must answer
    #[arg(long, value_name = "NODE,...", value_delimiter = ',')]
    lost: Vec<u32>,

    #[command(flatten)]
    consent: Consent,
}

pub async fn run(Args { lost, consent }: Args) -> anyhow::Result<()> {
    consent.check("promote")?;
    let (client, lost) = (&consent.client, lost.into_iter().map(NodeId).collect());
    let recovery = Recovery::plan_promotion(&client.dialer(), &client.addr, lost).await?;
    let since = match recovery.alone_for {
        Some(time) => {
            let time = humantime::format_duration(Duration::from_secs(time.as_secs() + 1));
            format!("The standby region may lack the writes of up to the last {time}")
        }
        None => {
            "A far node has not been told that all its copies are current since it started, so the loss may be of any length"
                .into()
        }
    };
    say!(
        "{since}. A promotion loses every write that was acknowledged at home and had not arrived. A home region \
         that is only cut off goes on acknowledging writes, and those are lost too, so stop it or its clients first"
    );
    carry_out(recovery, consent).await
}
