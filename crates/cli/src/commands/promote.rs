//! `flotilla promote`: a recovery in which every node outside the standby region is lost.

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
    carry_out(recovery, consent).await
}
