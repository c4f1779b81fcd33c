//! What each viewer asks for itself: the hot partitions that it may read, the slow requests that it may see, and one shard.

use std::sync::Arc;

use axum::extract::{Query, State};
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use axum::{Extension, Router};
use flotilla_control::{Control, LocalNode};
use flotilla_proto::v1::top_request::Order;
use flotilla_proto::v1::{ListSlowRequest, PartitionLoad, SlowRequest, TopRequest};
use flotilla_security::Pass;
use flotilla_types::{RequestId, ShardId};
use serde::{Deserialize, Serialize};
use serde_json::json;

use crate::{NO_CLUSTER, respond};

const LISTED: u32 = 8;

type Answer = Result<Response, (StatusCode, &'static str)>;

/// On a secured node each request must carry its [`Pass`].
pub fn lookups<L: LocalNode>(control: Control<L>) -> Router {
    let router =
        Router::new().route("/console/top.json", get(top)).route("/console/slow.json", get(slow));
    router.route("/console/shard.json", get(shard)).with_state(control)
}

#[derive(Deserialize)]
struct Top {
    by: String,
}

async fn top<L: LocalNode>(
    State(control): State<Control<L>>,
    pass: Option<Extension<Arc<Pass>>>,
    Query(Top { by }): Query<Top>,
) -> Answer {
    let unknown = (StatusCode::BAD_REQUEST, "`by` is total, writes, reads or deliveries.");
    let order = Order::from_str_name(&by.to_uppercase()).ok_or(unknown)?;
    let request = TopRequest { order: order.into(), limit: LISTED, ..Default::default() };
    let reply = control.busiest(request, pass.as_ref().map(|it| &*it.0)).await.ok_or(NO_CLUSTER)?;
    let row = |it: &PartitionLoad| {
        json!({
            "partition": String::from_utf8_lossy(&it.partition), "shard": it.shard,
            "writes": it.writes_per_s, "reads": it.reads_per_s, "deliveries": it.deliveries_per_s,
        })
    };
    Ok(json(Vec::from_iter(reply.partitions.iter().map(row))))
}

async fn slow<L: LocalNode>(
    State(control): State<Control<L>>,
    pass: Option<Extension<Arc<Pass>>>,
) -> Answer {
    let wanted = ListSlowRequest { limit: LISTED, ..Default::default() };
    let reply =
        control.slow_requests(wanted, pass.as_ref().map(|it| &*it.0)).await.ok_or(NO_CLUSTER)?;
    let row = |it: &SlowRequest| {
        json!({
            "time_ms": it.time_ms, "node": it.node, "user": it.user, "kind": it.kind(), "error": it.error,
            "id": it.request_id[..].try_into().ok().map(|id| RequestId(id).to_string()),
            "partition": it.partition.as_deref().map(String::from_utf8_lossy), "times_ms": it.times_in_ms(),
        })
    };
    Ok(json(Vec::from_iter(reply.requests.iter().rev().map(row))))
}

#[derive(Deserialize)]
struct Which {
    shard: Option<u32>,
    #[serde(default)]
    partition: String,
}

async fn shard<L: LocalNode>(
    State(control): State<Control<L>>,
    Query(Which { shard, partition }): Query<Which>,
) -> Answer {
    let of_partition = control.shard_of(partition.as_bytes()).ok_or(NO_CLUSTER)?;
    let detail = control.shard_detail(shard.map_or(of_partition, ShardId)).await;
    detail.map(json).ok_or((StatusCode::NOT_FOUND, "There is no such shard."))
}

fn json(value: impl Serialize) -> Response {
    let bytes = serde_json::to_vec(&value).expect("its keys are strings");
    respond("application/json", bytes.into()).into_response()
}
