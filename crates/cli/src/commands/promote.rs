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
            format!("The standby region has been out of touch with home for up to {time}")
        }
        None => {
            "A far node has been out of touch with home since it started, so it cannot say for how long"
                .into()
        }
    };
    say!(
        "{since}. A promotion loses every write that was acknowledged there and had not arrived by then. A home region \
         that is only cut off goes on acknowledging writes, and those are lost too, so stop it or its clients first"
    );
    carry_out(recovery, consent).await
}
