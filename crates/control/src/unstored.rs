//! A node whose disk hangs, or is full, can store no map. It goes on following the map in memory, so that it
//! still routes calls rightly, and knows when it has been removed. Its replicas go only by a stored map.
//! It stores what it has heard once the disk allows, even if no node that told it is left.

use std::time::Duration;

use rand::seq::IteratorRandom;

use crate::control::Shared;
use crate::{Membership, spread};

const LOOK_EVERY: Duration = Duration::from_millis(500);
const FETCH_TIMEOUT: Duration = Duration::from_secs(2);
const STORE_EVERY: Duration = Duration::from_secs(1);

pub(crate) async fn run<L>(node: &Shared<L>) {
    tokio::join!(follow(node), store(node));
}

/// Apart from [`follow`], since it waits for the disk.
async fn store<L>(node: &Shared<L>) {
    loop {
        node.rest(STORE_EVERY).await;
        let Some(Membership { map, .. }) = node.seat.heard.borrow().clone() else { continue };
        if map.version() > node.member().map.version() {
            node.change_seat(move |seat| seat.advance(Some((*map).clone()), Vec::new())).await.ok();
        }
    }
}

async fn follow<L>(node: &Shared<L>) {
    let mut was_behind = false;
    loop {
        node.rest(LOOK_EVERY).await;
        let Some(Membership { node: me, map }) = node.seat.heard.borrow().clone() else { continue };
        let is_behind = map.version() > node.member().map.version();
        if !(std::mem::replace(&mut was_behind, is_behind) && is_behind) {
            continue;
        }
        let others = map.nodes().iter().filter(|it| it.id != me && it.state.holds_replicas());
        let Some(source) = others.choose(&mut rand::rng()) else { continue };
        if let Ok(map) = spread::whole_map(&node.settings.dialer, &source.addr, FETCH_TIMEOUT).await
        {
            node.seat.hear(map.into());
        }
    }
}
