//! What runs replicas: their lanes, their lists and links to each neighbour, and the pace of writers.

pub mod env;
pub mod lane;
pub mod links;
pub mod multi_append;
pub mod outbox;
pub mod ration;
pub mod syncs;
pub mod throttle;
