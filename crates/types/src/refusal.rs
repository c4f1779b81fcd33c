//! The limits at which work is refused. No refusal can be made without naming one.

use std::fmt;

macro_rules! limits {
    ($($limit:ident = $name:literal: $meaning:literal,)*) => {
        /// What was full when a request was refused as [overloaded](crate::Error::Overloaded).
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
        pub enum Limit {
            $(#[doc = $meaning] $limit,)*
        }

        impl Limit {
            /// In the order of their numbers in `store.proto`.
            pub const ALL: [Limit; [$($name),*].len()] = [$(Limit::$limit),*];

            /// As in metrics, logs and the console.
            pub fn name(self) -> &'static str {
                [$($name),*][self as usize]
            }

            pub fn meaning(self) -> &'static str {
                [$($meaning),*][self as usize]
            }
        }
    };
}

limits! {
    Unknown = "unknown": "the node named no limit that this version knows",
    Requests = "requests": "the node has too many requests in flight",
    Connections = "connections": "the node has too many connections, calls or followers",
    Buffers = "buffers": "too many bytes wait to be sent or received",
    Shard = "shard": "too many requests wait for this shard",
    Copyset = "copyset": "too many requests wait for this shard's slow replicas",
    ColdReads = "cold_reads": "too many reads wait for the disk",
    LargeReads = "large_reads": "too many large reads wait for the disk",
    Storage = "storage": "checkpoints or compaction are behind, or too many request ids are ahead of the clock",
    Exports = "exports": "too many exports are running",
    Directory = "directory": "too many changes wait for the directory",
    Client = "client": "this client has too many calls waiting",
    Quota = "quota": "this user makes more calls in a second than its ceiling allows",
}

impl Limit {
    /// Whether the node is likely to refuse a write to any other shard too.
    pub fn is_node_wide(self) -> bool {
        use Limit::*;
        matches!(self, Unknown | Requests | Connections | Storage | Quota)
    }
}

impl fmt::Display for Limit {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "limit `{}`: {}", self.name(), self.meaning())
    }
}
