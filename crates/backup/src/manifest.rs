//! A backup's files (format 5). The base lies at the root, and increment N in `increment-N/`.
//!
//! ```text
//! shard-N-RUN      (length: u32, little-endian │ a snapshot's chunk, as a Zstandard frame)*
//! manifest         format u8 │ id u64 │ cluster u64 │ began │ epoch │ maximum ages │ count │ copy* │ parent u64
//!                  │ [the maximum ages that await confirmation │ [digest*]]
//! receipt-RUN-N    format u8 │ cluster u64 │ began │ parent u64 │ count │ maximum ages* │ count │ (shard │ copy)*
//!                  │ [digest*]
//! copy             token range │ bytes │ chunks │ XXH3-64 of the frames u64 │ run u64 │ counter │ 1 if whole
//! ```
//!
//! The [digests](crate::digest) are one for each copy, of 32 bytes. Release 0.3 writes none, and ignores them.
//!
//! An [encrypted](crate::key) backup has the same contents. Release 0.3 finds it unreadable.
//!
//! Formats 3 and 4 have no increments and no compression. A copy ends with its hash, its file is
//! `shard-N`, and a manifest ends with its copies.
//!
//! Each run of the command has a random number, which is in the names of its files, so no file is ever
//! overwritten. A receipt names copies that are durable and have been read back. The manifest is written once
//! every shard has one. So a folder that has a manifest is complete, and it vouches for every byte. Its copies'
//! ranges tile the tokens, so every partition is in exactly one. Both are checksummed small files.

use flotilla_disk::{checked_contents, with_checksum};
use flotilla_types::codec::{Decoder, Encode, Malformed};
use flotilla_types::{
    ClusterId, Epoch, MaxAgeRule, MaxAgeRules, ShardId, Token, TokenRange, WallTime,
};

use crate::key::{self, Unopened};
use crate::place::Folder;
use crate::{Digest, Error};

pub(crate) const FORMAT: u8 = 5;
/// Every format from this one on is read.
pub(crate) const OLDEST_FORMAT: u8 = 3;
pub(crate) const MANIFEST: &str = "manifest";
pub(crate) const RECEIPT: &str = "receipt-";

#[derive(Clone, Debug, Default)]
pub(crate) struct Manifest {
    /// Random, and never 0. An increment's upper half is its base's.
    pub id: u64,
    pub cluster: ClusterId,
    /// The backup holds every write that was acknowledged before this.
    pub began: WallTime,
    /// The latest that the cluster was in when the backup was taken.
    pub epoch: Epoch,
    /// The rules for many logs at once. A log's own setting is with its records.
    pub max_ages: MaxAgeRules,
    /// Those that awaited confirmation, after a recovery of the directory.
    pub proposed_max_ages: Vec<MaxAgeRule>,
    /// By shard.
    pub copies: Vec<ShardCopy>,
    /// The id of the manifest before, or 0 for the base.
    pub parent: u64,
    /// Of the file that it was read from, if its copies have digests.
    pub digest: Option<Digest>,
}

/// One shard's file.
#[derive(Clone, Copy, Debug)]
pub(crate) struct ShardCopy {
    /// As the shard had them at the moment of its copy, whatever the routes say.
    pub tokens: TokenRange,
    pub summary: Summary,
    /// It is 0 in formats 3 and 4, which give no counter either.
    pub run: u64,
    pub counter: u64,
    /// Otherwise it holds only what is new since the copy before.
    pub is_whole: bool,
    /// Of its file and all that it rests on.
    pub digest: Option<Digest>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Summary {
    pub bytes: u64,
    pub chunks: u32,
    pub hash: u64,
}

/// Some of what one run has done.
#[derive(Clone, Debug)]
pub(crate) struct Receipt {
    pub cluster: ClusterId,
    pub began: WallTime,
    pub parent: u64,
    /// Those that these shards went by, or were about to take.
    pub max_ages: Vec<MaxAgeRules>,
    pub copies: Vec<(ShardId, ShardCopy)>,
}

/// Whether a run of the command may have left a file of this name.
pub(crate) fn is_work_of_a_run(name: &str) -> bool {
    matches!(name.split('-').collect::<Vec<_>>()[..], ["shard", _, run] | ["receipt", run, _] if run.len() == 16)
}

impl ShardCopy {
    pub fn file(&self, shard: ShardId) -> String {
        file_of(shard, self.run)
    }

    pub fn is_compressed(&self) -> bool {
        self.run != 0
    }

    fn encode(&self, out: &mut Vec<u8>) {
        self.tokens.encode(out);
        out.varint(self.summary.bytes);
        out.varint(self.summary.chunks.into());
        out.fixed(self.summary.hash);
        out.fixed(self.run);
        out.varint(self.counter);
        out.push(self.is_whole.into());
    }

    fn decode(input: &mut Decoder, format: u8) -> Result<ShardCopy, Malformed> {
        let tokens = TokenRange::decode(input)?;
        let summary =
            Summary { bytes: input.varint()?, chunks: input.varint32()?, hash: input.fixed()? };
        let (run, counter, is_whole) = match format {
            FORMAT => (input.fixed()?, input.varint()?, input.byte()? == 1),
            _ => (0, 0, true),
        };
        Ok(ShardCopy { tokens, summary, run, counter, is_whole, digest: None })
    }
}

/// `None` unless each has one.
fn digests_of<'a>(copies: impl Iterator<Item = &'a ShardCopy>) -> Option<Vec<u8>> {
    copies.map(|it| Some(it.digest?.0)).collect::<Option<Vec<_>>>().map(|it| it.concat())
}

fn decode_digests<'a>(
    input: &mut Decoder,
    mut copies: impl Iterator<Item = &'a mut ShardCopy>,
) -> Result<(), Malformed> {
    if input.is_empty() {
        return Ok(());
    }
    copies.try_for_each(|copy| input.array().map(|it| copy.digest = Some(Digest(it))))
}

pub(crate) fn file_of(shard: ShardId, run: u64) -> String {
    if run == 0 { format!("shard-{shard}") } else { format!("shard-{shard}-{run:016x}") }
}

impl Manifest {
    pub async fn read(folder: &Folder) -> Result<Option<Manifest>, Error> {
        let manifest = read(folder, MANIFEST, Manifest::decode).await?;
        let Some((mut manifest, digest)) = manifest else { return Ok(None) };
        manifest.digest = manifest.copies.iter().all(|it| it.digest.is_some()).then_some(digest);
        manifest.check_tiling().map(|()| Some(manifest))
    }

    fn check_tiling(&self) -> Result<(), Error> {
        let mut ranges = Vec::from_iter(self.copies.iter().map(|copy| copy.tokens));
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

    /// A manifest is never replaced, so one that could not be read would spoil its whole backup.
    pub fn check_readable(&self) -> Result<(), Error> {
        let bytes = self.encode();
        let contents = checked_contents(&bytes).expect("it has just been made");
        let read = Manifest::decode(&mut Decoder(&contents[1..]), contents[0]);
        read.map_err(|it| Error::Damaged(format!("its manifest would hold {it}")))?.check_tiling()
    }

    pub fn encode(&self) -> Vec<u8> {
        let mut out = vec![FORMAT];
        out.fixed(self.id);
        out.fixed(self.cluster.0);
        out.varint(self.began.0);
        out.varint(self.epoch.0.into());
        self.max_ages.encode(&mut out);
        out.varint(self.copies.len() as u64);
        self.copies.iter().for_each(|copy| copy.encode(&mut out));
        out.fixed(self.parent);
        let digests = digests_of(self.copies.iter());
        if !self.proposed_max_ages.is_empty() || digests.is_some() {
            MaxAgeRules { rules: self.proposed_max_ages.clone(), ..self.max_ages }.encode(&mut out);
        }
        out.extend(digests.unwrap_or_default());
        with_checksum(&out)
    }

    fn decode(input: &mut Decoder, format: u8) -> Result<Manifest, Malformed> {
        let mut manifest = Manifest {
            id: input.fixed()?,
            cluster: ClusterId(input.fixed()?),
            began: WallTime(input.varint()?),
            epoch: input.varint32()?.try_into()?,
            max_ages: MaxAgeRules::decode(input)?,
            copies: list(input, |input| ShardCopy::decode(input, format))?,
            parent: if format == FORMAT { input.fixed()? } else { 0 },
            proposed_max_ages: match input.is_empty() {
                true => Vec::new(),
                false => MaxAgeRules::decode(input)?.rules,
            },
            digest: None,
        };
        decode_digests(input, manifest.copies.iter_mut()).map(|()| manifest)
    }
}

impl Receipt {
    pub async fn read(folder: &Folder, file: &str) -> Result<Option<Receipt>, Error> {
        Ok(read(folder, file, Receipt::decode).await?.map(|it| it.0))
    }

    pub fn encode(&self) -> Vec<u8> {
        let mut out = vec![FORMAT];
        out.fixed(self.cluster.0);
        out.varint(self.began.0);
        out.fixed(self.parent);
        out.varint(self.max_ages.len() as u64);
        self.max_ages.iter().for_each(|list| list.encode(&mut out));
        out.varint(self.copies.len() as u64);
        for (shard, copy) in &self.copies {
            out.varint(shard.0.into());
            copy.encode(&mut out);
        }
        out.extend(digests_of(self.copies.iter().map(|it| &it.1)).unwrap_or_default());
        with_checksum(&out)
    }

    fn decode(input: &mut Decoder, format: u8) -> Result<Receipt, Malformed> {
        let mut receipt = Receipt {
            cluster: ClusterId(input.fixed()?),
            began: WallTime(input.varint()?),
            parent: input.fixed()?,
            max_ages: list(input, MaxAgeRules::decode)?,
            copies: list(input, |it| {
                Ok((ShardId(it.varint32()?), ShardCopy::decode(it, format)?))
            })?,
        };
        decode_digests(input, receipt.copies.iter_mut().map(|it| &mut it.1)).map(|()| receipt)
    }
}

/// A manifest or a receipt, as `folder` stores it.
pub(crate) fn stored(folder: &Folder, plain: Vec<u8>) -> Result<Vec<u8>, Error> {
    Ok(folder.key().map(|key| key.seal(&plain)).transpose()?.unwrap_or(plain))
}

/// For a file that has been read, and beside which a run is to write. Every key of a place must open all of it.
pub(crate) async fn check_same_keys(folder: &Folder, file: &str) -> Result<(), Error> {
    let Some(key) = folder.key() else { return Ok(()) };
    let is_same = folder.read(file).await?.is_none_or(|sealed| key.is_all_of(&sealed));
    is_same.then_some(()).ok_or_else(|| Error::OtherKeys(folder.name(file)))
}

/// With the digest of its plain bytes.
async fn read<T>(
    folder: &Folder,
    file: &str,
    decode: fn(&mut Decoder, u8) -> Result<T, Malformed>,
) -> Result<Option<(T, Digest)>, Error> {
    let Some(bytes) = folder.read(file).await? else { return Ok(None) };
    let name = folder.name(file);
    let damaged = || Error::Damaged(format!("{name} is unreadable"));
    let bytes = match (folder.key(), key::is_sealed(&bytes)) {
        (None, false) => bytes,
        (None, true) => return Err(Error::NeedsKey(name)),
        (Some(_), false) if checked_contents(&bytes).is_some() => {
            return Err(Error::NotEncrypted(name));
        }
        (Some(key), _) => match key.open(&bytes) {
            Ok(plain) => plain.into(),
            Err(Unopened::OtherKey) => return Err(Error::OtherKey(name)),
            Err(Unopened::Damaged) => return Err(damaged()),
        },
    };
    match checked_contents(&bytes).and_then(<[u8]>::split_first).ok_or_else(damaged)? {
        (&format @ OLDEST_FORMAT..=FORMAT, fields) => {
            let decoded = decode(&mut Decoder(fields), format).map_err(|_| damaged())?;
            Ok(Some((decoded, Digest::of(&bytes))))
        }
        (&format, _) => Err(Error::Format(format)),
    }
}

fn list<T>(
    input: &mut Decoder,
    item: impl Fn(&mut Decoder) -> Result<T, Malformed>,
) -> Result<Vec<T>, Malformed> {
    (0..input.varint32()?).map(|_| item(input)).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_manifest_that_could_not_be_read_back_is_refused() {
        let (tokens, summary) = (TokenRange::ALL, Summary::default());
        let copies =
            vec![ShardCopy { tokens, summary, run: 1, counter: 0, is_whole: true, digest: None }];
        let mut manifest = Manifest { copies, ..Manifest::default() };
        let rule = MaxAgeRule { prefix: "".into(), log: None, max_age: Default::default() };
        for is_readable in [true, false] {
            manifest.proposed_max_ages.push(rule.clone());
            assert_eq!(manifest.check_readable().is_ok(), is_readable);
        }
    }

    #[test]
    fn a_manifest_must_hold_each_token_once() {
        let fault = |ranges: &[(u32, u32)]| {
            let copy = |&(first, last)| {
                let tokens = TokenRange { first: Token(first), last: Token(last) };
                ShardCopy {
                    tokens,
                    summary: Summary::default(),
                    run: 0,
                    counter: 0,
                    is_whole: true,
                    digest: None,
                }
            };
            let copies = ranges.iter().map(copy).collect();
            match (Manifest { copies, ..Manifest::default() }).check_tiling() {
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
