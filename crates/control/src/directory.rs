//! The map as it is kept in the directory, which is an ordinary shard.
//!
//! The key `head` holds the newest version, and every commit is guarded by it, so there is one
//! line of versions however many nodes think that they lead. Without it the founding map stands.
//! The guard also stands in for a request id, so no wall clock can stop a commit.
//! The log `history` leads up to that version. Its records, joined, are:
//!
//! ```text
//! history = (kind:u8 body:blob)...      kind 0: a whole map; kind 1: a delta
//! ```
//!
//! From format 6 on, the key `made` holds the ids of the operators' last changes, oldest first, each a u64.

use std::time::Duration;

use bytes::Bytes;
use flotilla_placement::{ClusterMap, Delta};
use flotilla_types::codec::{Decoder, Encode, Malformed};
use flotilla_types::{
    Answer, Condition, Error, Guard, LogRange, Mutation, Query, RequestId, ShardId, Write, limits,
};

use crate::LocalNode;

pub const PARTITION: Bytes = Bytes::from_static(b"directory");
const HEAD: Bytes = Bytes::from_static(b"head");
const HISTORY: Bytes = Bytes::from_static(b"history");
const MADE: Bytes = Bytes::from_static(b"made");
const MOST_MADE: usize = 256;
const WHOLE: u8 = 0;
const DELTA: u8 = 1;
/// Every so many versions, the whole map takes the place of the history.
const WHOLE_EVERY: u64 = 32;
const TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, Debug)]
pub(crate) struct Head {
    pub version: u64,
    unchanged: Condition,
}

pub(crate) async fn head(local: &impl LocalNode) -> Result<Head, Error> {
    let query = Query::Get { partition: PARTITION, key: HEAD };
    Ok(match local.read(ShardId::DIRECTORY, query, TIMEOUT).await? {
        Answer::Item(Some(item)) => Head {
            version: Decoder(&item.value).fixed().map_err(invalid)?,
            unchanged: Condition::Version(item.version),
        },
        _ => Head { version: 1, unchanged: Condition::Absent },
    })
}

/// The ids of the last changes that were made.
pub(crate) async fn made(local: &impl LocalNode) -> Result<Vec<u64>, Error> {
    let query = Query::Get { partition: PARTITION, key: MADE };
    Ok(match local.read(ShardId::DIRECTORY, query, TIMEOUT).await? {
        Answer::Item(Some(item)) => {
            item.value.as_chunks().0.iter().map(|&id| u64::from_le_bytes(id)).collect()
        }
        _ => Vec::new(),
    })
}

/// The last whole map, if one has been written, and the deltas since.
pub(crate) async fn history(
    local: &impl LocalNode,
) -> Result<(Option<ClusterMap>, Vec<Delta>), Error> {
    let (mut bytes, mut from) = (Vec::new(), 0);
    loop {
        let query = Query::Read {
            partition: PARTITION,
            log: HISTORY,
            range: LogRange::From(from),
            limit: 0,
        };
        let Answer::Log(page) = local.read(ShardId::DIRECTORY, query, TIMEOUT).await? else {
            return Err(invalid(Malformed("the history is not a log")));
        };
        if page.trimmed_before.is_some() {
            bytes.clear();
        }
        for record in page.records {
            bytes.extend_from_slice(&record.value);
            from = record.position + 1;
        }
        if !page.more {
            return parse(Decoder(&bytes)).map_err(invalid);
        }
    }
}

fn parse(mut input: Decoder) -> Result<(Option<ClusterMap>, Vec<Delta>), Malformed> {
    let (mut whole, mut deltas) = (None, Vec::new());
    while !input.is_empty() {
        match input.byte()? {
            WHOLE => whole = Some(ClusterMap::decode(input.blob()?)?),
            DELTA => deltas.push(Delta::decode(input.blob()?)?),
            _ => return Err(Malformed("the history holds something unknown")),
        }
    }
    Ok((whole, deltas))
}

/// Makes `map`, which `delta` led to, the newest, unless the directory has moved on from `head`.
/// Any ids take the place of those that are [`made`].
pub(crate) async fn commit(
    local: &impl LocalNode,
    head: Head,
    delta: &Delta,
    map: &ClusterMap,
    ids: &[u64],
) -> Result<(), Error> {
    let (step, whole) = encode_readably(delta, map)?;
    let mut mutations = Vec::new();
    let mut bytes = Vec::new();
    if map.version() == head.version + 1 && !map.version().is_multiple_of(WHOLE_EVERY) {
        bytes.push(DELTA);
        bytes.blob(&step);
    } else {
        mutations.push(Mutation::Trim { log: HISTORY, before: u64::MAX });
        bytes.push(WHOLE);
        bytes.blob(&whole);
    }
    let append = |chunk| Mutation::Append { log: HISTORY, record: Bytes::copy_from_slice(chunk) };
    mutations.extend(bytes.chunks(limits::VALUE_BYTES).map(append));
    write(local, head, map.version(), mutations, ids).await
}

/// Has `ids` take the place of those that are [`made`], unless the directory has moved on from `head`. The head is
/// written again, so that no commit which has read the earlier ids can put them back.
pub(crate) async fn remember(local: &impl LocalNode, head: Head, ids: &[u64]) -> Result<(), Error> {
    write(local, head, head.version, Vec::new(), ids).await
}

async fn write(
    local: &impl LocalNode,
    head: Head,
    version: u64,
    mut mutations: Vec<Mutation>,
    ids: &[u64],
) -> Result<(), Error> {
    mutations
        .push(Mutation::Put { key: HEAD, value: Bytes::copy_from_slice(&version.to_le_bytes()) });
    if let Some(last) = ids.rchunks(MOST_MADE).next() {
        let value = last.iter().flat_map(|id| id.to_le_bytes()).collect();
        mutations.push(Mutation::Put { key: MADE, value });
    }
    let write = Write {
        id: RequestId::NONE,
        partition: PARTITION,
        guards: vec![Guard { key: HEAD, condition: head.unchanged }],
        mutations: mutations.into(),
    };
    write.validate()?;
    local.write(ShardId::DIRECTORY, write, TIMEOUT).await.map(drop)
}

/// Every node stores both, and one that could not be read back would stop them all.
fn encode_readably(delta: &Delta, map: &ClusterMap) -> Result<(Vec<u8>, Vec<u8>), Error> {
    let (step, whole) = (delta.encode(), map.encode());
    match Delta::decode(&step).and(ClusterMap::decode(&whole)) {
        Ok(_) => Ok((step, whole)),
        Err(error) => Err(Error::Invalid(format!("the change would leave the map with {error}"))),
    }
}

fn invalid(error: Malformed) -> Error {
    Error::Invalid(format!("the directory holds {error}"))
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use flotilla_disk::SimDisk;
    use flotilla_types::{ClusterId, MaxAgeRule};
    use flotilla_witness::Custody;

    use super::*;
    use crate::fixtures;
    use crate::format_mark::FormatMark;
    use crate::seat::{Seat, stored_map};

    #[test]
    fn a_map_that_could_not_be_read_back_is_neither_committed_nor_saved() {
        let rule = |number: usize| MaxAgeRule {
            prefix: number.to_string().into(),
            log: None,
            max_age: Duration::from_secs(1),
        };
        for (rules, is_readable) in
            [(limits::MAX_AGE_RULES, true), (limits::MAX_AGE_RULES + 1, false)]
        {
            let (disk, mut map) = (Arc::new(SimDisk::new(1)), fixtures::map(5, 3));
            let (custody, _) = Custody::open(disk.clone(), &[], &Default::default()).unwrap();
            let mark = FormatMark::new(Arc::new(custody.into()));
            let seat = Seat::open(disk.clone(), mark, "node-2", None).unwrap();
            seat.promise(1, map.clone()).unwrap();
            seat.found(ClusterId(5)).unwrap();

            let delta =
                Delta { max_ages: Some((0..rules).map(rule).collect()), ..map.next_delta() };
            map.apply(&delta).unwrap();
            assert_eq!(encode_readably(&delta, &map).is_ok(), is_readable);
            assert_eq!(seat.advance(None, vec![delta]).is_ok(), is_readable);
            assert_eq!(stored_map(&*disk).unwrap().unwrap().version(), 1 + u64::from(is_readable));
        }
    }
}
