//! The words that every other crate shares: ids, time, operations and errors.

pub mod codec;
mod copier;
mod encoded_page;
mod epoch_start;
mod error;
pub mod feed;
mod history_name;
mod ids;
pub mod limits;
mod max_age;
mod packed_changes;
pub mod prefetch;
mod read;
mod refusal;
pub mod settings;
mod share;
mod slice;
pub mod stream_keys;
mod subscription;
mod time;
mod token_map;
mod tokens;
mod users;
mod versions;
mod write;

pub use copier::Copier;
pub use encoded_page::{EncodedPage, RawAnswer};
pub use epoch_start::EpochStart;
pub use error::{AwaitedPeer, Error};
pub use history_name::{BadAddress, ClusterAddress, HistoryName};
pub use ids::{BatchNo, ClusterId, Epoch, Incarnation, NodeId, RequestId, ShardId};
pub use max_age::{MaxAgeRule, MaxAgeRules};
pub use packed_changes::PackedChanges;
pub use read::{
    Answer, Item, LogPage, LogRange, NamePage, Query, Record, RecordKind, ScanPage,
    common_prefixes, prefix_end,
};
pub use refusal::Limit;
pub use share::{BadUserWeight, Share, UserWeight};
pub use slice::Slice;
pub use subscription::{Cursor, Event, Start, Subscription, Target};
pub use time::{Awake, Moment, Now, ShardTime, Steady, Unpaused, WallTime, lifetime_ms};
pub use token_map::TokenMap;
pub use tokens::{Token, TokenRange};
pub use users::{Role, TokenHash, User, Users};
pub use versions::{Build, FormatVersion, TooNew};
pub use write::{
    Condition, Effect, Effects, Guard, IMPORT_PREFIX, Mutation, PlainWrite, RESTORE_KEY, Restoring,
    Write, Written,
};
