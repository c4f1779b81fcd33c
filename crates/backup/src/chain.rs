//! A base and its increments, read as one whole copy of each shard.

use std::collections::BTreeMap;
use std::hash::{BuildHasher, RandomState};

use bytes::Bytes;
use flotilla_shard::{ChunkHead, Merge, Merged, Removals, check_chunk};
use flotilla_types::codec::Malformed;
use flotilla_types::{Build, Epoch, FormatVersion, ShardId, ShardTime, Slice};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::manifest::{MANIFEST, Manifest, ShardCopy};
use crate::pace::Meter;
use crate::place::{Folder, Place};
use crate::shard_file::{FileReader, READ_BYTES};
use crate::{Digest, Error, Progress, Report, aside, for_each_shard};

const SHARDS_AT_ONCE: usize = 16;
const MERGED_CHUNK_BYTES: usize = 256 << 10;

pub struct Chain {
    /// The newest first, back to where every shard has had a whole copy.
    links: Vec<(Folder, Manifest)>,
}

/// A chain of which one slice has been read from end to end, and found whole.
pub struct Archive {
    pub(crate) chain: Chain,
    /// What the shards know it by while they are restored. Only the same chunks have the same id, since
    /// a restore that is run again carries on from a chunk's number. Its upper half is the base's.
    pub(crate) id: u64,
    /// For each shard in the slice, a [tag](tag) of each of its chunks.
    tags: BTreeMap<ShardId, Vec<u32>>,
    key: RandomState,
    /// What a cluster must have in force to take them.
    pub(crate) format: FormatVersion,
}

/// The copy of one shard that an increment rests on.
#[derive(Clone, Copy)]
pub(crate) struct Footing {
    pub counter: u64,
    pub time: ShardTime,
    pub digest: Digest,
}

/// The chunks of a whole copy of one shard.
pub(crate) struct ShardReader {
    shard: ShardId,
    /// The oldest first.
    layers: Vec<FileReader>,
    copies: Vec<ShardCopy>,
    /// Of all but the first, which have been read once already.
    noted: Vec<Digest>,
    /// If there are several.
    merge: Option<Box<Merge>>,
    chunks_merged: u32,
}

impl Chain {
    /// Reads only the manifests: up to that of increment `last`, or else all.
    pub async fn open(place: &Place, last: Option<u32>) -> Result<Chain, Error> {
        place.check_exists()?;
        let begun = place.last_increment().await?;
        if last > Some(begun) {
            return Err(Error::NoSuchIncrement { last: begun });
        }
        let (mut links, mut wanting) = (Vec::<(Folder, Manifest)>::new(), Vec::new());
        for folder in (0..=last.unwrap_or(begun)).rev().map(|number| place.folder(number)) {
            let name = folder.name(MANIFEST);
            let manifest = match (Manifest::read(&folder).await?, links.last()) {
                (None, None) if folder.increment == 0 => return Err(Error::Incomplete),
                (None, None) => return Err(Error::IncompleteIncrement(folder.increment)),
                (None, Some(_)) => return Err(Error::Damaged(format!("{name} is missing"))),
                (Some(it), Some((_, next)))
                    if (it.id, it.copies.len()) != (next.parent, next.copies.len()) =>
                {
                    return Err(Error::Damaged(format!(
                        "the increment after {name} does not follow on from it"
                    )));
                }
                (Some(manifest), _) => manifest,
            };
            if links.is_empty() {
                wanting.extend(0..manifest.copies.len());
            }
            wanting.retain(|&shard| !manifest.copies[shard].is_whole);
            links.push((folder, manifest));
            if wanting.is_empty() {
                return Ok(Chain { links });
            }
        }
        Err(Error::Damaged("it is only an increment. Name the place that holds its base".into()))
    }

    /// Fails unless the backup has this digest. Its files are held to that as they are read.
    pub fn require(&self, required: Digest) -> Result<(), Error> {
        match self.newest().digest {
            Some(found) if found == required => Ok(()),
            Some(_) => Err(Error::OtherDigest { increment: self.links[0].0.increment }),
            None => Err(Error::NoDigest),
        }
    }

    pub(crate) fn newest(&self) -> &Manifest {
        &self.links[0].1
    }

    pub(crate) fn shards(&self) -> impl Iterator<Item = ShardId> + use<> {
        (0..self.newest().copies.len() as u32).map(ShardId)
    }

    /// Its bytes are those that a restore reads.
    pub fn report(&self) -> Report {
        let (folder, Manifest { cluster, began, epoch, copies, digest, .. }) = &self.links[0];
        let layers = self.shards().flat_map(|shard| self.layers(shard));
        Report {
            cluster: *cluster,
            shards: copies.len() as u32,
            bytes: layers.fold(0, |sum, (_, copy)| copy.summary.bytes.saturating_add(sum)),
            began: *began,
            epoch: *epoch,
            increment: folder.increment,
            is_complete: true,
            digest: *digest,
        }
    }

    /// The shard's last whole copy, and those since.
    fn layers(&self, shard: ShardId) -> Vec<(&Folder, ShardCopy)> {
        let copies = self.links.iter().map(|(folder, it)| (folder, it.copies[shard.0 as usize]));
        let increments = copies.clone().take_while(|(_, copy)| !copy.is_whole).count();
        copies.take(increments + 1).rev().collect()
    }

    /// What an increment of the shard may go on from. It reads every file that such an
    /// increment would rest on, and fails unless they are as they were written.
    pub(crate) async fn footing(&self, shard: ShardId) -> Result<Option<Footing>, Error> {
        let last = self.newest().copies.get(shard.0 as usize);
        let Some(last) = last.filter(|it| it.run != 0) else { return Ok(None) };
        let mut files = Vec::new();
        for (folder, copy) in self.layers(shard) {
            files.push((copy, FileReader::check_unchanged(folder, shard, copy).await?));
        }
        let digest = check_digest(shard, files)?;
        let mut file = FileReader::open(&self.links[0].0, shard, *last, READ_BYTES).await?;
        let first = file.next_chunk().await?.ok_or_else(|| altered(shard))?;
        let time = ChunkHead::of(&first).map_err(|it| unmergeable(shard, it))?.time();
        Ok(Some(Footing { counter: last.counter, time, digest }))
    }

    pub(crate) async fn read(&self, shard: ShardId) -> Result<ShardReader, Error> {
        let layers = self.layers(shard);
        let (mut merge, mut noted) = (None, Vec::new());
        if layers.len() > 1 {
            let mut removals = Removals::default();
            for &(folder, copy) in &layers[1..] {
                let mut file = FileReader::open(folder, shard, copy, READ_BYTES).await?;
                while let Some(chunk) = file.next_chunk().await? {
                    let more = aside(move || removals.note(&chunk).map(|()| removals)).await;
                    removals = more.map_err(|it| unmergeable(shard, it))?;
                }
                noted.push(file.digest());
            }
            merge = Some(Merge::new(removals).map_err(|it| unmergeable(shard, it))?.into());
        }
        let read_bytes = READ_BYTES / layers.len().min(16);
        let (mut files, copies) = (Vec::new(), layers.iter().map(|it| it.1).collect());
        for (folder, copy) in layers {
            files.push(FileReader::open(folder, shard, copy, read_bytes).await?);
        }
        Ok(ShardReader { shard, layers: files, copies, noted, merge, chunks_merged: 0 })
    }

    /// Finds what it can of other slices' damage without reading their files: any that is missing or cut short.
    async fn check_lengths(&self) -> Result<(), Error> {
        let mut listings = BTreeMap::new();
        for (folder, _) in &self.links {
            listings.insert(folder.increment, folder.list().await?.files);
        }
        for shard in self.shards() {
            for (folder, copy) in self.layers(shard) {
                let file = copy.file(shard);
                if listings[&folder.increment].get(&file) != Some(&copy.summary.bytes) {
                    let name = folder.name(&file);
                    return Err(Error::Damaged(format!(
                        "{name} is missing, or has the wrong length"
                    )));
                }
            }
        }
        Ok(())
    }

    /// `build` is this program's.
    pub async fn verify(
        mut self,
        slice: Slice,
        build: Build,
        progress: &dyn Fn(Progress),
    ) -> Result<Archive, Error> {
        if slice != Slice::WHOLE {
            self.check_lengths().await?;
        }
        let shards = Vec::from_iter(slice.of(self.shards()));
        let meter = Meter::new("verifying", shards.len() as u32, u64::MAX, progress);
        let (key, is_merged) = (RandomState::new(), self.links.len() > 1);
        let found = for_each_shard(shards.clone(), SHARDS_AT_ONCE, async |shard| {
            let (mut reader, mut tags, mut hash, mut counter) =
                (self.read(shard).await?, Vec::new(), 0, 0);
            while let Some(chunk) = reader.next_chunk().await? {
                if tags.is_empty() {
                    counter = ChunkHead::of(&chunk).expect("it has been checked").counter;
                }
                if reader.merge.is_some() {
                    hash = xxh3_64_with_seed(&chunk, hash);
                }
                tags.push(tag(&key, &chunk).await);
                meter.pace(chunk.len()).await;
            }
            meter.finish_shard();
            let format = reader.layers.iter().map(|it| it.format).max();
            Ok((tags, hash as u32, Epoch::of(counter), format))
        });
        let (found, newest) = (found.await?, &mut self.links[0].1);
        // Before format 5, a recovery could leave the map in an earlier epoch than the shards.
        newest.epoch = found.iter().map(|it| it.2).fold(newest.epoch, Epoch::max);
        // Slices must agree on the id without reading each other's shards. One build merges the same files alike.
        let merging = match slice != Slice::WHOLE && is_merged {
            true => xxh3_64(format!("{} {}", build.release, build.commit).as_bytes()) as u32,
            false => found.iter().fold(0, |all, it| all ^ it.1),
        };
        let id = newest.id ^ u64::from(merging);
        let format = found.iter().filter_map(|it| it.3).fold(FormatVersion::OLDEST, Ord::max);
        Ok(Archive {
            chain: self,
            id,
            format,
            tags: shards.into_iter().zip(found.into_iter().map(|it| it.0)).collect(),
            key,
        })
    }
}

impl Archive {
    pub fn report(&self) -> Report {
        self.chain.report()
    }

    pub(crate) fn has(&self, shard: ShardId) -> bool {
        self.tags.contains_key(&shard)
    }

    pub(crate) fn chunks(&self, shard: ShardId) -> u32 {
        self.tags[&shard].len() as u32
    }

    /// A restore reads each file again, and sends its chunks long before its digest is known. So it asks this of each.
    pub(crate) async fn check_unchanged(
        &self,
        shard: ShardId,
        number: u32,
        chunk: &Bytes,
    ) -> Result<(), Error> {
        let verified = self.tags[&shard].get(number as usize);
        (verified == Some(&tag(&self.key, chunk).await)).then_some(()).ok_or_else(|| altered(shard))
    }
}

impl ShardReader {
    /// Each has been checked. Returns `None` only once every layer has been read to its end, and fits its digest.
    pub async fn next_chunk(&mut self) -> Result<Option<Bytes>, Error> {
        let chunk = self.next_merged().await?;
        if chunk.is_none() {
            let digests = Vec::from_iter(self.layers.iter().map(FileReader::digest));
            if digests[1..] != self.noted {
                return Err(altered(self.shard));
            }
            check_digest(self.shard, self.copies.iter().copied().zip(digests).collect())?;
        }
        Ok(chunk)
    }

    async fn next_merged(&mut self) -> Result<Option<Bytes>, Error> {
        let Some(mut merge) = self.merge.take() else { return self.layers[0].next_chunk().await };
        let mut supply: Option<Option<Bytes>> = None;
        let number = self.chunks_merged;
        let chunk = loop {
            let advance = move || {
                supply.map_or(Ok(()), |chunk| merge.supply(chunk.as_ref()))?;
                let next = merge.advance(MERGED_CHUNK_BYTES)?;
                if let Merged::Chunk(chunk) = &next {
                    check_chunk(chunk, number)?;
                }
                Ok((next, merge))
            };
            let next;
            (next, merge) = aside(advance).await.map_err(|it| unmergeable(self.shard, it))?;
            match next {
                Merged::Needs(layer) => supply = Some(self.layers[layer].next_chunk().await?),
                Merged::Chunk(chunk) => break Some(chunk),
                Merged::Done => break None,
            }
        };
        (self.merge, self.chunks_merged) = (Some(merge), number + 1);
        Ok(chunk)
    }
}

/// Takes a shard's copies, the oldest first, each with the digest of its file. Returns that of the last copy.
fn check_digest(shard: ShardId, files: Vec<(ShardCopy, Digest)>) -> Result<Digest, Error> {
    let chained = |earlier, &(copy, file): &(ShardCopy, Digest)| {
        Some(file.of_copy(earlier, copy.is_compressed()))
    };
    let found = files.iter().fold(None, chained).expect("a shard has a copy");
    let recorded = files.last().and_then(|it| it.0.digest);
    recorded.is_none_or(|it| it == found).then_some(found).ok_or_else(|| altered(shard))
}

/// Four bytes for each chunk are enough, since nobody who could alter one knows the key.
async fn tag(key: &RandomState, chunk: &Bytes) -> u32 {
    let (key, chunk) = (key.clone(), chunk.clone());
    aside(move || key.hash_one(chunk) as u32).await
}

fn altered(shard: ShardId) -> Error {
    Error::Damaged(format!("a file of shard {shard} has been altered since it was written"))
}

fn unmergeable(shard: ShardId, why: Malformed) -> Error {
    Error::Damaged(format!("the copies of shard {shard} do not fit together: {why}"))
}
