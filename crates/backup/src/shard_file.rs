//! Writes and reads one shard's file. Both check each chunk as a restore will, on a thread of the pool.

use std::sync::Arc;

use bytes::{Buf, Bytes, BytesMut};
use flotilla_shard::{MAX_CHUNK_BYTES, check_chunk};
use flotilla_types::codec::Malformed;
use flotilla_types::{FormatVersion, ShardId};
use object_store::buffered::BufWriter;
use tokio::io::AsyncWriteExt;
use xxhash_rust::xxh3::Xxh3;

use crate::digest::Digester;
use crate::manifest::{ShardCopy, Summary};
use crate::place::Folder;
use crate::{Digest, Error, Key, aside};

const COMPRESSION_LEVEL: i32 = 1;
const LENGTH_BYTES: usize = size_of::<u32>();
/// So much of one shard is asked for at a time. No file or request stays open between.
pub const READ_BYTES: usize = 4 << 20;

#[derive(Default)]
struct Tally {
    summary: Summary,
    hasher: Xxh3,
    digester: Digester,
}

impl Tally {
    fn add(&mut self, frame: &[u8], digest: Digest) {
        self.digester.add(digest);
        self.hasher.update(frame);
        self.summary.bytes += (LENGTH_BYTES + frame.len()) as u64;
        self.summary.chunks += 1;
        self.summary.hash = self.hasher.digest();
    }
}

pub struct FileWriter {
    name: String,
    out: BufWriter,
    key: Option<Arc<Key>>,
    tally: Tally,
}

impl FileWriter {
    pub fn new(folder: &Folder, file: &str) -> FileWriter {
        FileWriter {
            name: folder.name(file),
            out: folder.writer(file),
            key: folder.key(),
            tally: Tally::default(),
        }
    }

    pub async fn push(&mut self, chunk: Bytes) -> Result<(), Error> {
        let (number, key) = (self.tally.summary.chunks, self.key.clone());
        let compress = move || {
            check_chunk(&chunk, number)?;
            let frame =
                zstd::bulk::compress(&chunk, COMPRESSION_LEVEL).and_then(|frame| match key {
                    Some(key) => key.seal(&frame),
                    None => Ok(frame),
                });
            Ok(frame.map(|it| (Digest::of(&it), it)))
        };
        let (digest, frame) = aside(compress).await.map_err(|it| holds(&self.name, it))??;
        self.tally.add(&frame, digest);
        self.out.put(Bytes::copy_from_slice(&(frame.len() as u32).to_le_bytes())).await?;
        // Its buffer has room for the whole chunk, and may be held until a part is full.
        Ok(self.out.put(Bytes::copy_from_slice(&frame)).await?)
    }

    /// The digest is of what it was given, whatever the storage now holds.
    pub async fn finish(mut self) -> Result<(Summary, Digest), Error> {
        self.out.shutdown().await?;
        Ok((self.tally.summary, self.tally.digester.finish()))
    }

    /// If this fails, what was written only takes space.
    pub async fn discard(mut self) {
        self.out.abort().await.ok();
    }
}

pub struct FileReader {
    folder: Folder,
    file: String,
    copy: ShardCopy,
    read_bytes: usize,
    /// What has been read beyond the frames in the tally.
    buffer: BytesMut,
    tally: Tally,
    /// The latest that its chunks so far need.
    pub format: FormatVersion,
}

impl FileReader {
    pub async fn open(
        folder: &Folder,
        shard: ShardId,
        copy: ShardCopy,
        read_bytes: usize,
    ) -> Result<FileReader, Error> {
        let (folder, file, (buffer, tally)) =
            (folder.clone(), copy.file(shard), Default::default());
        let reader = FileReader {
            folder,
            file,
            copy,
            read_bytes,
            buffer,
            tally,
            format: FormatVersion::OLDEST,
        };
        match reader.folder.length(&reader.file).await? {
            None => Err(reader.damage("is missing")),
            Some(length) if length != copy.summary.bytes => {
                Err(reader.damage("has the wrong length"))
            }
            Some(_) => Ok(reader),
        }
    }

    /// Its chunks were checked when it was written, so its hash is enough. Returns the file's digest.
    pub async fn check_unchanged(
        folder: &Folder,
        shard: ShardId,
        copy: ShardCopy,
    ) -> Result<Digest, Error> {
        let mut file = FileReader::open(folder, shard, copy, READ_BYTES).await?;
        while file.next_frame().await?.is_some() {}
        Ok(file.digest())
    }

    /// Of what has been read.
    pub fn digest(&self) -> Digest {
        self.tally.digester.finish()
    }

    /// Returns `None` only after exactly the chunks that the manifest vouches for.
    pub async fn next_chunk(&mut self) -> Result<Option<Bytes>, Error> {
        let number = self.tally.summary.chunks;
        let Some(frame) = self.next_frame().await? else { return Ok(None) };
        let (is_compressed, key) = (self.copy.is_compressed(), self.folder.key());
        let open = move || {
            let frame = match key.map(|key| key.open(&frame)) {
                Some(plain) => plain.or(Err(Malformed("a chunk that cannot be decrypted")))?.into(),
                None => frame,
            };
            let chunk = match is_compressed.then(|| zstd::bulk::decompress(&frame, MAX_CHUNK_BYTES))
            {
                Some(chunk) => chunk.or(Err(Malformed("a chunk cannot be decompressed")))?.into(),
                None => frame,
            };
            check_chunk(&chunk, number).map(|format| (chunk, format))
        };
        let (chunk, format) =
            aside(open).await.map_err(|it| holds(&self.folder.name(&self.file), it))?;
        self.format = self.format.max(format);
        Ok(Some(chunk))
    }

    async fn next_frame(&mut self) -> Result<Option<Bytes>, Error> {
        if self.tally.summary == self.copy.summary && self.tally.summary.chunks > 0 {
            return Ok(None);
        }
        self.fill(LENGTH_BYTES).await?;
        let length = LENGTH_BYTES + (&self.buffer[..]).get_u32_le() as usize;
        self.fill(length).await?;
        let frame = self.buffer.split_to(length).freeze().slice(LENGTH_BYTES..);
        let (digest, frame) = aside(move || (Digest::of(&frame), frame)).await;
        self.tally.add(&frame, digest);
        Ok(Some(frame))
    }

    async fn fill(&mut self, bytes: usize) -> Result<(), Error> {
        let (taken, length) = (self.tally.summary.bytes, self.copy.summary.bytes);
        let start = taken + self.buffer.len() as u64;
        if self.buffer.len() < bytes && bytes <= 2 * MAX_CHUNK_BYTES && start < length {
            let end = length.min(taken + bytes.max(self.read_bytes) as u64);
            self.buffer.extend_from_slice(&self.folder.read_part(&self.file, start..end).await?);
        }
        if self.buffer.len() < bytes {
            Err(self.damage("does not match the manifest"))
        } else {
            Ok(())
        }
    }

    fn damage(&self, what: &str) -> Error {
        Error::Damaged(format!("{} {what}", self.folder.name(&self.file)))
    }
}

fn holds(file: &str, malformed: Malformed) -> Error {
    Error::Damaged(format!("{file} holds {malformed}"))
}
