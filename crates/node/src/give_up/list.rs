//! The list of what giving up the damage loses, and the code that stands for it.
//!
//! ```text
//! giving-up   count, (the first key of a hole, the key after it) * count, and then a `GiveUpDamageReply` with the
//!             whole list that the operator has accepted, checksummed
//! ```
//!
//! That file lasts from before the first drop until the damage is gone. What has been dropped can no longer be named,
//! so every list includes the file's. A restart forgets where the damage is, so the file has that too. The same code
//! then finishes a run that a crash has cut short.

use std::collections::BTreeSet;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use flotilla_disk::{Disk, read_checked, write_atomic};
use flotilla_proto::v1::{DamageLoss, GiveUpDamageReply, damage_loss::Kind};
use flotilla_shard::{Losses, ShardLosses};
use flotilla_types::ShardId;
use flotilla_types::codec::{Decoder, Encode, Malformed};
use prost::Message;

const FILE: &str = "giving-up";
/// Of the losses in one reply, which generated stubs must be able to take.
const PAGE_BYTES: usize = 1 << 20;
const MOST_PLACES: usize = 1000;

#[derive(Clone, Default)]
pub struct List {
    pub places: BTreeSet<String>,
    pub holes: Vec<Range<Bytes>>,
    lines: BTreeSet<Line>,
}

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Line {
    shard: u32,
    /// Those that name no partition come last.
    is_of_the_shard: bool,
    partition: Bytes,
    log: Bytes,
    kind: Kind,
}

impl From<DamageLoss> for Line {
    fn from(loss: DamageLoss) -> Line {
        let kind = loss.kind();
        let DamageLoss { shard, partition, log, .. } = loss;
        Line {
            shard,
            is_of_the_shard: matches!(kind, Kind::RequestIds | Kind::Unnamed),
            partition,
            log,
            kind,
        }
    }
}

impl From<&Line> for DamageLoss {
    fn from(line: &Line) -> DamageLoss {
        let Line { shard, partition, log, kind, .. } = line.clone();
        DamageLoss { kind: kind.into(), shard, partition, log }
    }
}

impl List {
    /// That of a run which has begun to drop data, and has not ended. It is empty if there is none.
    pub fn accepted(disk: &dyn Disk) -> io::Result<List> {
        let Some(bytes) = read_checked(disk, FILE)? else { return Ok(List::default()) };
        let input = &mut Decoder(&bytes);
        let holes = decode_holes(input).map_err(io::Error::other)?;
        let stored = GiveUpDamageReply::decode(input.0)?;
        let lines = stored.losses.into_iter().map(Line::from).collect();
        Ok(List { places: stored.places.into_iter().collect(), holes, lines })
    }

    pub fn accept(&self, disk: &dyn Disk) -> io::Result<()> {
        let places = self.places.iter().cloned().collect();
        let losses = self.lines.iter().map(DamageLoss::from).collect();
        let mut out = Vec::new();
        out.varint(self.holes.len() as u64);
        self.holes.iter().flat_map(|it| [&it.start, &it.end]).for_each(|key| out.blob(key));
        GiveUpDamageReply { places, losses, ..Default::default() }.encode(&mut out)?;
        write_atomic(disk, FILE, &out)
    }

    pub fn forget_accepted(disk: &dyn Disk) -> io::Result<()> {
        match disk.remove(FILE) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
            removed => removed.and_then(|()| disk.sync_dir("")),
        }
    }

    pub fn with(mut self, losses: &Losses, shards: &[(ShardId, Arc<ShardLosses>)]) -> List {
        self.places.extend(losses.places().into_iter().map(String::from));
        self.holes = losses.keys().collect();
        let of_users = shards.iter().filter(|it| it.0 != ShardId::DIRECTORY);
        self.lines.extend(of_users.flat_map(|(shard, it)| lines_of(*shard, it)).map(Line::from));
        self
    }

    /// It stands for the places and for all that would be dropped. It leaves out the logs, which lose only what is in
    /// the damage, so that live writes seldom change it.
    pub fn code(&self) -> String {
        let mut code = DefaultHasher::new();
        self.places.hash(&mut code);
        let dropped =
            self.lines.iter().filter(|it| !matches!(it.kind, Kind::Records | Kind::UnnamedLogs));
        dropped.for_each(|it| it.hash(&mut code));
        format!("{:016x}", code.finish())
    }

    pub fn page(&self, skip: u64) -> GiveUpDamageReply {
        let mut bytes = 0;
        let losses = self.lines.iter().skip(skip as usize).map(DamageLoss::from).take_while(|it| {
            let has_room = bytes < PAGE_BYTES;
            bytes += it.encoded_len();
            has_room
        });
        GiveUpDamageReply {
            places: self.places.iter().take(MOST_PLACES).cloned().collect(),
            losses: losses.collect(),
            total: self.lines.len() as u64,
            code: self.code(),
            given_up: false,
        }
    }
}

fn decode_holes(input: &mut Decoder) -> Result<Vec<Range<Bytes>>, Malformed> {
    let count = input.varint()?;
    let mut key = || input.blob().map(Bytes::copy_from_slice);
    (0..count).map(|_| Ok(key()?..key()?)).collect()
}

fn lines_of(shard: ShardId, losses: &ShardLosses) -> impl Iterator<Item = DamageLoss> {
    let of =
        move |kind: Kind| DamageLoss { kind: kind.into(), shard: shard.0, ..Default::default() };
    let named = losses.partitions.iter().flat_map(move |(partition, loss)| {
        let of = move |kind| DamageLoss { partition: partition.clone(), ..of(kind) };
        let is_partial = !loss.everything;
        let kinds = [
            (Kind::Partition, loss.everything),
            (Kind::Keys, is_partial && loss.keys),
            (Kind::UnnamedLogs, is_partial && loss.unnamed_logs),
        ];
        let logs = loss.logs.iter().filter(move |_| is_partial);
        let logs = logs.map(move |log| DamageLoss { log: log.clone(), ..of(Kind::Records) });
        kinds.into_iter().filter(|it| it.1).map(move |it| of(it.0)).chain(logs)
    });
    named.chain(losses.request_ids.then(|| of(Kind::RequestIds))).chain([of(Kind::Unnamed)])
}
