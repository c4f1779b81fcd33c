//! Asks every node to purge, and whether it has. It needs no directory, and keeps nothing between calls.

use std::collections::HashMap;
use std::time::Duration;

use flotilla_multiraft::Holdup;
use flotilla_placement::ClusterMap;
use flotilla_proto::v1;
use flotilla_security::Dialer;
use futures::{StreamExt, stream};

use crate::dial::{Client, FAN_OUT, call};
use crate::{names, survey, wire};

const PATIENCE: Duration = Duration::from_secs(1);

/// The purge is over once all are done, and then are still done when asked to `seal` it.
pub(crate) async fn ask_all(
    dialer: &Dialer,
    map: &ClusterMap,
    tickets: HashMap<u32, u64>,
    seal: bool,
) -> v1::PurgeReply {
    let mut reply = v1::PurgeReply { tickets, ..Default::default() };
    let mut asks = Vec::new();
    for seat in survey::present(map) {
        let ticket = reply.tickets.get(&seat.id.0).copied().unwrap_or(0);
        let request = names::within(wire::PurgeTicket { ticket, seal }, map);
        let ask = |mut node: Client| async move { node.purge(request).await };
        asks.push(async move {
            let progress = call(dialer, &seat.addr, PATIENCE, ask).await;
            (seat.id.0, progress.ok().filter(|it| it.node == seat.id.0))
        });
    }
    let answers: Vec<_> = stream::iter(asks).buffer_unordered(FAN_OUT).collect().await;
    for (node, progress) in answers {
        reply.tickets.extend(progress.as_ref().map(|it| (node, it.ticket)));
        match progress {
            Some(progress) if progress.is_done => {}
            Some(progress) => _ = reply.waiting_for.insert(node, progress.holdup),
            None => _ = reply.waiting_for.insert(node, "it does not answer".into()),
        }
    }
    v1::PurgeReply { done: reply.waiting_for.is_empty(), ..reply }
}

pub(crate) fn in_words(holdup: Option<Holdup>) -> String {
    holdup.map(|it| it.to_string()).unwrap_or_default()
}
