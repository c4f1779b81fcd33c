//! How runs that never meet make one backup: each leaves receipts for the shards that it has copied, and
//! whichever finds one for every shard writes the manifest. They may be slices, or one run and its rerun.

use std::cell::RefCell;
use std::cmp::Reverse;
use std::collections::{BTreeMap, HashSet};
use std::time::Duration;

use flotilla_control::longer_ages;
use flotilla_types::{ClusterId, Epoch, MaxAgeRules, ShardId, WallTime};
use futures::stream::{self, StreamExt, TryStreamExt};
use tokio::sync::Notify;
use tokio::time::timeout;

use crate::manifest::{
    MANIFEST, Manifest, RECEIPT, Receipt, ShardCopy, check_same_keys, is_work_of_a_run, stored,
};
use crate::place::{Folder, Lock};
use crate::{Error, Warning};

/// A run that is killed loses the shards that it finished within so long.
const SAVING_INTERVAL: Duration = Duration::from_secs(1);
const READS_AT_ONCE: usize = 32;

/// One run's.
pub struct Receipts<'a> {
    folder: &'a Folder,
    run: u64,
    blank: Receipt,
    unsaved: RefCell<Receipt>,
}

impl<'a> Receipts<'a> {
    pub fn new(folder: &'a Folder, run: u64, blank: Receipt) -> Receipts<'a> {
        Receipts { folder, run, unsaved: blank.clone().into(), blank }
    }

    /// `max_ages` are those in force at the moment of the copy.
    pub fn add(&self, shard: ShardId, copy: ShardCopy, max_ages: &MaxAgeRules) {
        let unsaved = &mut *self.unsaved.borrow_mut();
        unsaved.copies.push((shard, copy));
        if !unsaved.max_ages.contains(max_ages) {
            unsaved.max_ages.push(max_ages.clone());
        }
    }

    /// Saves them now and then, and when `work` has ended, even if it failed.
    pub async fn saved_during<T>(
        &self,
        work: impl Future<Output = Result<T, Error>>,
    ) -> Result<T, Error> {
        let ended = Notify::new();
        let working = async {
            let result = work.await;
            ended.notify_one();
            Ok(result)
        };
        let saving = async {
            for serial in 0_u64.. {
                let is_last = timeout(SAVING_INTERVAL, ended.notified()).await.is_ok();
                let receipt = self.unsaved.replace(self.blank.clone());
                if !receipt.copies.is_empty() {
                    let file = format!("{RECEIPT}{:016x}-{serial}", self.run);
                    self.folder.write(&file, stored(self.folder, receipt.encode())?).await?;
                }
                if is_last {
                    break;
                }
            }
            Ok::<_, Error>(())
        };
        tokio::try_join!(working, saving)?.0
    }
}

/// Those of `cluster` that follow on from the manifest `parent`. Any may vanish once the folder is complete.
pub async fn read_all(
    folder: &Folder,
    cluster: ClusterId,
    parent: u64,
    warn: &dyn Fn(Warning),
) -> Result<Vec<Receipt>, Error> {
    let files = folder.list().await?.files;
    let names = files.keys().filter(|name| name.starts_with(RECEIPT));
    let reads = stream::iter(names).map(async |name| match Receipt::read(folder, name).await {
        // It only saved work. In an increment the key is known to be right, since it has opened the last manifest.
        Err(damage)
            if matches!(damage, Error::Damaged(_))
                || parent != 0 && matches!(damage, Error::OtherKey(_)) =>
        {
            warn(Warning::Unsound(damage));
            Ok(None)
        }
        Ok(Some(receipt)) => check_same_keys(folder, name).await.map(|()| Some(receipt)),
        read => read,
    });
    let found: Vec<_> = reads.buffered(READS_AT_ONCE).try_collect().await?;
    let mut receipts = Vec::from_iter(found.into_iter().flatten());
    // Release 0.2 let a restored cluster begin an increment. That must not lock the owner out.
    if let Some(other) = receipts.iter().find(|it| it.cluster != cluster && parent == 0) {
        return Err(Error::OtherCluster(other.cluster));
    }
    receipts.retain(|it| (it.cluster, it.parent) == (cluster, parent));
    // A listing that was under way may have missed a file that a receipt names. This one cannot.
    let files = folder.list().await?.files;
    for receipt in &mut receipts {
        receipt.copies.retain(|(shard, it)| files.get(&it.file(*shard)) == Some(&it.summary.bytes));
    }
    Ok(receipts)
}

/// A shard is copied again only if its earlier copy is unsound, or by two runs at once. So the later run's counts.
pub fn copies(receipts: &[Receipt]) -> BTreeMap<ShardId, ShardCopy> {
    let mut receipts = Vec::from_iter(receipts);
    receipts.sort_by_key(|it| it.began);
    let mut copies = BTreeMap::new();
    receipts.iter().for_each(|it| copies.extend(it.copies.iter().copied()));
    copies
}

/// The lists that were in force during the backup, the newest first. `present` may be from a node that is behind.
pub fn max_ages<'a>(receipts: &'a [Receipt], present: &'a MaxAgeRules) -> Vec<&'a MaxAgeRules> {
    let mut lists = Vec::from_iter(receipts.iter().flat_map(|it| &it.max_ages));
    if lists.iter().all(|list| list.version <= present.version) {
        lists.insert(0, present);
    }
    lists.sort_by_key(|list| Reverse(list.version));
    lists.dedup_by(|a, b| a.rules == b.rules);
    lists
}

/// With a copy for each shard that has any, and as yet no cluster. `lists` are from [`max_ages`].
pub fn manifest(
    receipts: &[Receipt],
    lists: &[&MaxAgeRules],
    parent: u64,
    began: WallTime,
) -> Manifest {
    let copies = copies(receipts);
    let base = if parent == 0 { rand::random_range(1..=u32::MAX).into() } else { parent >> 32 };
    Manifest {
        id: base << 32 | u64::from(rand::random_range(1..=u32::MAX)),
        cluster: ClusterId::default(),
        began: receipts.iter().map(|it| it.began).fold(began, WallTime::min),
        epoch: copies.values().map(|copy| Epoch::of(copy.counter)).max().unwrap_or_default(),
        max_ages: lists[1..].iter().fold(lists[0].clone(), |held, list| longer_ages(list, &held)),
        proposed_max_ages: Vec::new(),
        copies: copies.into_values().collect(),
        parent,
        digest: None,
    }
}

/// Writes the manifest, unless another run has. Then it removes what the one that was written does not need.
pub async fn complete(folder: &Folder, manifest: &Manifest, lock: &Lock) -> Result<(), Error> {
    manifest.check_readable()?;
    folder.write_first(MANIFEST, stored(folder, manifest.encode())?, lock).await?;
    let written = Manifest::read(folder).await?.ok_or(Error::Incomplete)?;
    let needed: HashSet<_> =
        (0..).zip(&written.copies).map(|(shard, it)| it.file(ShardId(shard))).collect();
    let files = folder.list().await?.files;
    if let Some(file) = needed.iter().find(|&file| !files.contains_key(file)) {
        return Err(Error::Damaged(format!("{} was removed meanwhile", folder.name(file))));
    }
    let files = files.into_keys();
    folder.tidy(files.filter(|file| is_work_of_a_run(file) && !needed.contains(file))).await;
    Ok(())
}

/// Frees the room of the copies that earlier runs left with no receipt. No other run may be under way.
pub async fn remove_leftovers(folder: &Folder, receipts: &[Receipt]) -> Result<(), Error> {
    let kept: HashSet<_> = copies(receipts).iter().map(|(&shard, it)| it.file(shard)).collect();
    let is_left_over = |file: &String| {
        is_work_of_a_run(file) && !file.starts_with(RECEIPT) && !kept.contains(file)
    };
    let files = folder.list().await?.files;
    // A complete folder has no receipts.
    if folder.length(MANIFEST).await?.is_none() {
        folder.tidy(files.into_keys().filter(is_left_over)).await;
    }
    Ok(())
}
