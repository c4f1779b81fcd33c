//! The words that every other crate shares: ids, time, operations and errors.

pub mod codec;
mod error;
mod ids;
pub mod limits;
mod max_age;
pub mod prefetch;
mod read;
mod refusal;
mod time;
mod token_map;
mod tokens;
mod write;

pub use error::Error;
pub use ids::{BatchNo, ClusterId, Epoch, Life, NodeId, RequestId, ShardId};
pub use max_age::{MaxAgeRule, MaxAgeRules};
pub use read::{Answer, Item, LogPage, LogRange, NamePage, Query, Record, RecordKind, ScanPage};
pub use refusal::Limit;
pub use time::{Moment, Now, ShardTime, WallTime};
pub use token_map::TokenMap;
pub use tokens::{Token, TokenRange};
pub use write::{Condition, Effect, Effects, Guard, Mutation, Write, Written};
