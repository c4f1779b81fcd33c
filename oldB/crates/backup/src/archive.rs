//! A backup's directory (format 4).
//!
//! ```text
//! shard-N    (length: u32, little-endian │ a snapshot's chunk)*
//! manifest   format u8 │ id u64 │ cluster u64 │ began │ epoch │ maximum ages │ count │ shards
//! shard      token range │ bytes │ chunks │ XXH3-64 u64
//! ```
//!
//! The manifest is a checksummed small file, and is written once all else is durable and has
//! been read back as a restore would read it. So a directory that has one is complete and can be
//! restored, and it vouches for every byte. Its shards' ranges tile the tokens, so every partition
//! is in exactly one file.

use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use bytes::Bytes;
use flotilla_disk::{Disk, RealDisk, read_checked, write_atomic};
use flotilla_shard::{MAX_CHUNK_BYTES, check_chunk, epoch_of_chunk};
use flotilla_types::codec::{Decoder, Encode, Malformed};
use flotilla_types::{ClusterId, Epoch, MaxAgeRules, ShardId, Token, TokenRange, WallTime};
use tokio::fs::File;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use xxhash_rust::xxh3::Xxh3;

use crate::pace::Meter;
use crate::{Error, Progress, for_each_shard};

pub(crate) const FORMAT: u8 = 5;
/// Every format from this one on is read: only their chunks differ, and they say how.
pub(crate) const OLDEST_FORMAT: u8 = 3;
const MANIFEST: &str = "manifest";

#[derive(Debug)]
pub struct Manifest {
    /// Random, and never 0.
    pub(crate) id: u64,
    pub cluster: ClusterId,
    /// The backup holds every write that was acknowledged before this.
    pub began: WallTime,
    /// The latest that the cluster or any of its shards was in when the backup was taken.
    pub epoch: Epoch,
    /// The rules for many logs at once. A log's own setting is with its records.
    pub(crate) max_ages: MaxAgeRules,
    pub(crate) shards: Vec<(TokenRange, Summary)>,
}

/// Of one shard's file.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Summary {
    bytes: u64,
    pub chunks: u32,
    hash: u64,
}

/// A backup that has been read from end to end, and found whole.
pub struct Archive {
    directory: PathBuf,
    pub manifest: Manifest,
}

impl Manifest {
    pub fn shard_count(&self) -> u32 {
        self.shards.len() as u32
    }

    pub fn bytes(&self) -> u64 {
        self.shards.iter().map(|(_, shard)| shard.bytes).sum()
    }

    pub(crate) fn ranges(&self) -> impl Iterator<Item = TokenRange> {
        self.shards.iter().map(|&(range, _)| range)
    }

    fn check_tiling(&self) -> Result<(), Error> {
        let mut ranges: Vec<_> = self.ranges().collect();
        ranges.sort_unstable();
        let mut next = Some(Token::MIN);
        for range in ranges {
            if next != Some(range.first) {
                return Err(Error::Untiled(next.map_or(range.first, |next| next.min(range.first))));
            }
            next = range.last.next();
        }
        next.map_or(Ok(()), |token| Err(Error::Untiled(token)))
    }

    pub(crate) fn write(&self, disk: &RealDisk) -> io::Result<()> {
        let mut out = vec![FORMAT];
        out.fixed(self.id);
        out.fixed(self.cluster.0);
        out.varint(self.began.0);
        out.varint(self.epoch.0.into());
        self.max_ages.encode(&mut out);
        out.varint(self.shards.len() as u64);
        for (range, shard) in &self.shards {
            range.encode(&mut out);
            out.varint(shard.bytes);
            out.varint(shard.chunks.into());
            out.fixed(shard.hash);
        }
        disk.sync_dir("")?;
        write_atomic(disk, MANIFEST, &out)
    }

    fn read(directory: &Path) -> Result<Manifest, Error> {
        // A directory that is not there would seem to be a backup without its manifest.
        directory.metadata()?;
        let damaged = || Error::Damaged("its manifest is unreadable".into());
        match read_checked(&RealDisk::for_reading(directory), MANIFEST) {
            Err(error) if error.kind() == ErrorKind::InvalidData => Err(damaged()),
            found => match found?.ok_or(Error::Incomplete)?.split_first().ok_or_else(damaged)? {
                (&(OLDEST_FORMAT..=FORMAT), fields) => {
                    Manifest::decode(&mut Decoder(fields)).map_err(|_| damaged())
                }
                (&format, _) => Err(Error::Format(format)),
            },
        }
    }

    fn decode(input: &mut Decoder) -> Result<Manifest, Malformed> {
        let (id, cluster, began) = (input.fixed()?, input.fixed()?, input.varint()?);
        let epoch = input.varint32()?.try_into()?;
        let max_ages = MaxAgeRules::decode(input)?;
        let shards = (0..input.varint32()?).map(|_| {
            let range = TokenRange::decode(input)?;
            let (bytes, chunks, hash) = (input.varint()?, input.varint32()?, input.fixed()?);
            Ok((range, Summary { bytes, chunks, hash }))
        });
        let shards = shards.collect::<Result<_, _>>()?;
        Ok(Manifest {
            id,
            cluster: ClusterId(cluster),
            began: WallTime(began),
            epoch,
            max_ages,
            shards,
        })
    }
}

impl Archive {
    pub async fn verify(directory: &Path, progress: &dyn Fn(Progress)) -> Result<Archive, Error> {
        Archive::verify_against(Manifest::read(directory)?, directory, progress).await
    }

    pub(crate) async fn verify_against(
        manifest: Manifest,
        directory: &Path,
        progress: &dyn Fn(Progress),
    ) -> Result<Archive, Error> {
        manifest.check_tiling()?;
        let mut archive = Archive { directory: directory.into(), manifest };
        let shards = archive.manifest.shard_count();
        let meter = Meter::new("verifying", shards, u64::MAX, progress);
        let epochs = for_each_shard(shards, 4, async |shard| {
            let (mut file, mut epoch) = (archive.open(shard).await?, None);
            while let Some(chunk) = file.next_chunk().await? {
                epoch = epoch.or_else(|| epoch_of_chunk(&chunk));
                meter.pace(chunk.len()).await;
            }
            meter.finish_shard();
            Ok(epoch.unwrap_or_default())
        })
        .await?;
        // Before format 5, a recovery could leave the map in an earlier epoch than the shards.
        archive.manifest.epoch = epochs.into_iter().fold(archive.manifest.epoch, Epoch::max);
        Ok(archive)
    }

    pub(crate) async fn open(&self, shard: ShardId) -> Result<ShardReader, Error> {
        let (_, expected) = self.manifest.shards[shard.0 as usize];
        let file = match File::open(path_of(&self.directory, shard)).await {
            Err(error) if error.kind() == ErrorKind::NotFound => Err(damage(shard, "is missing"))?,
            file => file?,
        };
        if file.metadata().await?.len() != expected.bytes {
            return Err(damage(shard, "has the wrong length"));
        }
        Ok(ShardReader { shard, file, expected, tally: Tally::default() })
    }
}

fn path_of(directory: &Path, shard: ShardId) -> PathBuf {
    directory.join(format!("shard-{shard}"))
}

fn damage(shard: ShardId, what: &str) -> Error {
    Error::Damaged(format!("shard-{shard} {what}"))
}

/// Checks each chunk as it passes, and sums them up.
#[derive(Default)]
struct Tally {
    summary: Summary,
    hasher: Xxh3,
}

impl Tally {
    fn add(&mut self, shard: ShardId, chunk: &[u8]) -> Result<(), Error> {
        check_chunk(chunk, self.summary.chunks)
            .map_err(|malformed| damage(shard, &format!("holds {malformed}")))?;
        self.hasher.update(chunk);
        self.summary.bytes += (size_of::<u32>() + chunk.len()) as u64;
        self.summary.chunks += 1;
        self.summary.hash = self.hasher.digest();
        Ok(())
    }
}

pub(crate) struct ShardWriter {
    shard: ShardId,
    file: File,
    tally: Tally,
}

impl ShardWriter {
    /// Discards what an earlier attempt wrote, since that is from another moment.
    pub async fn create(directory: &Path, shard: ShardId) -> Result<ShardWriter, Error> {
        let mut options = File::options();
        options.write(true).create(true).truncate(true).mode(0o600);
        let file = options.open(path_of(directory, shard)).await?;
        Ok(ShardWriter { shard, file, tally: Tally::default() })
    }

    pub async fn push(&mut self, chunk: &[u8]) -> Result<(), Error> {
        self.tally.add(self.shard, chunk)?;
        let length = (chunk.len() as u32).to_le_bytes();
        Ok(self.file.write_all(&[&length, chunk].concat()).await?)
    }

    pub async fn finish(mut self) -> Result<Summary, Error> {
        // Syncing alone would not report a write that failed in the background.
        self.file.flush().await?;
        self.file.sync_all().await?;
        Ok(self.tally.summary)
    }
}

pub(crate) struct ShardReader {
    shard: ShardId,
    file: File,
    expected: Summary,
    tally: Tally,
}

impl ShardReader {
    /// Returns `None` only after exactly the chunks that the manifest vouches for.
    pub async fn next_chunk(&mut self) -> Result<Option<Bytes>, Error> {
        if self.tally.summary == self.expected {
            return Ok(None);
        }
        let left = self.expected.bytes - self.tally.summary.bytes;
        let wrong = || damage(self.shard, "does not match the manifest");
        let left = left.checked_sub(size_of::<u32>() as u64).ok_or_else(wrong)?;
        let length = self.file.read_u32_le().await? as usize;
        if length as u64 > left || length > MAX_CHUNK_BYTES {
            return Err(wrong());
        }
        let mut chunk = vec![0; length];
        self.file.read_exact(&mut chunk).await?;
        self.tally.add(self.shard, &chunk)?;
        Ok(Some(chunk.into()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_manifest_must_hold_each_token_once() {
        let fault = |ranges: &[(u32, u32)]| {
            let range = |&(first, last)| TokenRange { first: Token(first), last: Token(last) };
            let shards = ranges.iter().map(|ends| (range(ends), Summary::default())).collect();
            let (cluster, began, epoch, max_ages) = Default::default();
            match (Manifest { id: 1, cluster, began, epoch, max_ages, shards }).check_tiling() {
                Err(Error::Untiled(token)) => Some(token.0),
                _ => None,
            }
        };
        assert_eq!(fault(&[(10, u32::MAX), (0, 9)]), None);
        assert_eq!(fault(&[(0, 8), (10, u32::MAX)]), Some(9));
        assert_eq!(fault(&[(0, u32::MAX), (10, u32::MAX)]), Some(10));
        assert_eq!(fault(&[(0, 9)]), Some(10));
        assert_eq!(fault(&[]), Some(0));
    }
}
