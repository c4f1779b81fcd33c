//! Where a backup is kept: a directory, or a prefix in S3-compatible storage.
//!
//! A file appears whole or not at all, and is durable once it has. What cannot be read is an error, and never absent.

use std::collections::BTreeMap;
use std::fs::{File, TryLockError};
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::{fmt, io};

use bytes::Bytes;
use flotilla_disk::RealDisk;
use futures::StreamExt;
use object_store::aws::{AmazonS3, AmazonS3Builder, AmazonS3ConfigKey};
use object_store::buffered::BufWriter;
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt, PutMode};

use crate::manifest::{MANIFEST, is_work_of_a_run};
use crate::{Error, Key, aside};

/// S3 takes 10,000 parts, of at least 5 MiB.
const PART_BYTES: usize = 16 << 20;
const LOCAL_PART_BYTES: usize = 128 << 10;

#[derive(Clone)]
pub struct Place {
    store: Arc<dyn ObjectStore>,
    root: Path,
    /// As the user gave it.
    name: PathBuf,
    is_local: bool,
    key: Option<Arc<Key>>,
}

/// The part of a place that holds the base, or one increment.
#[derive(Clone)]
pub(crate) struct Folder {
    place: Place,
    /// The base is 0.
    pub increment: u32,
}

#[derive(Default)]
pub(crate) struct Listing {
    /// With their lengths.
    pub files: BTreeMap<String, u64>,
    pub folders: Vec<String>,
}

/// Keeps other backups out of a directory, where its file system can.
pub(crate) struct Lock {
    _directory: Option<File>,
    pub is_exclusive: bool,
}

impl fmt::Display for Place {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        self.name.display().fmt(out)
    }
}

impl Place {
    /// A path, or `s3://BUCKET/PREFIX`.
    pub fn new(name: &std::path::Path) -> Result<Place, Error> {
        let (store, root, is_local): (Arc<dyn ObjectStore>, _, _) =
            match name.to_str().and_then(|name| name.split_once("://")) {
                Some(("s3", rest)) => {
                    let (bucket, prefix) = rest.split_once('/').unwrap_or((rest, ""));
                    (Arc::new(s3(bucket)?), Path::parse(prefix), false)
                }
                Some(("file", path)) => return Place::new(path.as_ref()),
                Some((scheme, _)) => return Err(Error::Scheme(scheme.into())),
                None => {
                    let store = LocalFileSystem::new().with_fsync(true);
                    (Arc::new(store), Path::from_absolute_path(resolved(name)?), true)
                }
            };
        let root = root.map_err(object_store::Error::from)?;
        Ok(Place { store, root, name: name.into(), is_local, key: None })
    }

    /// All that is written is then encrypted, and all that is read must be.
    pub fn with_key(self, key: Option<Key>) -> Place {
        Place { key: key.map(Arc::new), ..self }
    }

    pub(crate) fn folder(&self, increment: u32) -> Folder {
        Folder { place: self.clone(), increment }
    }

    /// The last that was begun, or 0.
    pub(crate) async fn last_increment(&self) -> Result<u32, Error> {
        let number = |name: &String| increment_number(name);
        let Listing { files, folders } = self.folder(0).list().await?;
        let mut last = folders.iter().chain(files.keys()).filter_map(number).max().unwrap_or(0);
        // A network file system may give an old listing.
        while last < u32::MAX && self.folder(last + 1).length(MANIFEST).await?.is_some() {
            last += 1;
        }
        Ok(last)
    }

    /// A directory that is not there would seem to be a backup without its manifest.
    pub(crate) fn check_exists(&self) -> Result<(), Error> {
        if self.is_local {
            self.name.metadata()?;
        }
        Ok(())
    }

    /// Makes the directory too. The slices of one backup share a lock.
    pub(crate) fn lock(&self, is_shared: bool) -> Result<Lock, Error> {
        if !self.is_local {
            return Ok(Lock { _directory: None, is_exclusive: false });
        }
        RealDisk::new(&self.name)?;
        let file = File::open(&self.name)?;
        match if is_shared { file.try_lock_shared() } else { file.try_lock() } {
            Err(TryLockError::WouldBlock) => Err(Error::InUse(self.to_string())),
            // Some network file systems cannot lock a directory, and are still good places for a backup.
            locked => {
                Ok(Lock { _directory: Some(file), is_exclusive: locked.is_ok() && !is_shared })
            }
        }
    }
}

/// Absolute and without `..`, though its end need not exist.
fn resolved(path: &std::path::Path) -> io::Result<PathBuf> {
    let path = std::path::absolute(path)?;
    let existing = path.ancestors().find(|it| it.exists()).unwrap_or(&path);
    Ok(existing.canonicalize()?.join(path.strip_prefix(existing).expect("it is an ancestor")))
}

/// Without a key the library would ask an instance metadata address for one, so a key is required.
fn s3(bucket: &str) -> Result<AmazonS3, Error> {
    use AmazonS3ConfigKey::{AccessKeyId, Endpoint, S3Endpoint, SecretAccessKey};
    if bucket.is_empty()
        || !bucket.bytes().all(|it| it.is_ascii_alphanumeric() || b"-._".contains(&it))
    {
        return Err(Error::Bucket);
    }
    let mut builder = AmazonS3Builder::new();
    for (name, value) in std::env::vars_os() {
        let name = name.to_string_lossy().to_ascii_lowercase();
        // A file of settings that was saved on Windows leaves a carriage return in each.
        let value = value.to_str().unwrap_or_default().trim();
        if let (true, Ok(key)) = (name.starts_with("aws_") && !value.is_empty(), name.parse()) {
            builder = builder.with_config(key, value);
        }
    }
    let setting = |key| builder.get_config_value(&key);
    if setting(AccessKeyId).and(setting(SecretAccessKey)).is_none() {
        return Err(Error::NoCredentials);
    }
    let endpoint = setting(S3Endpoint).or(setting(Endpoint));
    let is_plain = match endpoint.as_deref().map(|it| it.split_once("://")) {
        Some(Some(("http", _))) => true,
        None | Some(Some(("https", _))) => false,
        Some(_) => return Err(Error::Endpoint),
    };
    // It fails only if one is installed already.
    #[expect(deprecated, reason = "ring has no post-quantum key exchange")]
    rustls::crypto::ring::default_provider().install_default().ok();
    let builder = builder.with_http_connector(crate::s3_client::Connector);
    Ok(builder.with_bucket_name(bucket).with_allow_http(is_plain).build()?)
}

/// The library's listing leaves out any entry that it cannot look at.
fn list_directory(directory: &std::path::Path) -> Result<Listing, Error> {
    let failed = |path: &std::path::Path, why| Error::Storage(format!("{}: {why}", path.display()));
    let is_absent = |error: &io::Error| error.kind() == io::ErrorKind::NotFound;
    let mut listing = Listing::default();
    let entries = match directory.read_dir() {
        Err(error) if is_absent(&error) => return Ok(listing),
        entries => entries.map_err(|why| failed(directory, why))?,
    };
    for entry in entries {
        let entry = entry.map_err(|why| failed(directory, why))?;
        let name = entry.file_name().to_string_lossy().into_owned();
        match entry.path().metadata() {
            Ok(found) if found.is_dir() => listing.folders.push(name),
            Ok(_) if is_half_written(&name) => {}
            Ok(found) => _ = listing.files.insert(name, found.len()),
            // Another run has just renamed or removed it. None does so to a folder or a link.
            Err(error) if is_absent(&error) && is_file_or_gone(&entry) => {}
            Err(_) if !is_part_of_a_backup(&name) => {}
            Err(error) => return Err(failed(&entry.path(), error)),
        }
    }
    Ok(listing)
}

fn increment_number(name: &str) -> Option<u32> {
    name.strip_prefix("increment-")?.parse().ok()
}

fn is_part_of_a_backup(name: &str) -> bool {
    name == MANIFEST || is_work_of_a_run(name) || increment_number(name).is_some()
}

fn is_file_or_gone(entry: &std::fs::DirEntry) -> bool {
    entry.file_type().map_or_else(|it| it.kind() == io::ErrorKind::NotFound, |it| it.is_file())
}

/// The library writes a file as `NAME#N`, and then renames it.
fn is_half_written(name: &str) -> bool {
    name.split_once('#').is_some_and(|(file, _)| file == MANIFEST || is_work_of_a_run(file))
}

impl Folder {
    /// From the place's root.
    pub fn name(&self, file: &str) -> String {
        match self.increment {
            0 => file.into(),
            number => format!("increment-{number}/{file}"),
        }
    }

    pub fn key(&self) -> Option<Arc<Key>> {
        self.place.key.clone()
    }

    fn path(&self, file: &str) -> Path {
        self.place.root.parts().chain(Path::from(self.name(file)).parts()).collect()
    }

    fn directory(&self) -> PathBuf {
        self.place.name.join(self.name(""))
    }

    pub async fn list(&self) -> Result<Listing, Error> {
        if self.place.is_local {
            let directory = self.directory();
            return aside(move || list_directory(&directory)).await;
        }
        let own = self.path("");
        let found = self.place.store.list_with_delimiter(Some(&own)).await?;
        let name = |path: &Path| path.filename().unwrap_or_default().to_owned();
        // A console makes a folder as an empty object of that name.
        let files = found.objects.iter().filter(|it| it.location != own);
        Ok(Listing {
            files: files.map(|it| (name(&it.location), it.size)).collect(),
            folders: found.common_prefixes.iter().map(name).collect(),
        })
    }

    pub async fn length(&self, file: &str) -> Result<Option<u64>, Error> {
        Ok(if_found(self.place.store.head(&self.path(file)).await)?.map(|it| it.size))
    }

    pub async fn read(&self, file: &str) -> Result<Option<Bytes>, Error> {
        if_found(async { self.place.store.get(&self.path(file)).await?.bytes().await }.await)
    }

    pub async fn read_part(&self, file: &str, bytes: Range<u64>) -> Result<Bytes, Error> {
        Ok(self.place.store.get_range(&self.path(file), bytes).await?)
    }

    pub async fn write(&self, file: &str, bytes: Vec<u8>) -> Result<(), Error> {
        Ok(self.place.store.put(&self.path(file), bytes.into()).await.map(drop)?)
    }

    /// Of several processes that write the same file, only the first does. It is not told so.
    pub async fn write_first(&self, file: &str, bytes: Vec<u8>, lock: &Lock) -> Result<(), Error> {
        let (path, payload) = (self.path(file), bytes.clone().into());
        match self.place.store.put_opts(&path, payload, PutMode::Create.into()).await {
            Ok(_) | Err(object_store::Error::AlreadyExists { .. }) => Ok(()),
            // In a directory that takes a hard link, which not every file system has.
            Err(_) if lock.is_exclusive && self.length(file).await?.is_none() => {
                self.write(file, bytes).await
            }
            Err(error) => Err(error.into()),
        }
    }

    pub fn writer(&self, file: &str) -> BufWriter {
        let part = if self.place.is_local { LOCAL_PART_BYTES } else { PART_BYTES };
        BufWriter::with_capacity(self.place.store.clone(), self.path(file), part)
            .with_max_concurrency(2)
    }

    /// Removes `files`, and in a directory those that were left half written. It may fail, since a bucket
    /// may allow no deletion. Then they only take space.
    pub async fn tidy(&self, files: impl Iterator<Item = String>) {
        let paths = Vec::from_iter(files.map(|file| Ok(self.path(&file))));
        self.place.store.delete_stream(futures::stream::iter(paths).boxed()).count().await;
        let entries = self.place.is_local.then(|| self.directory().read_dir());
        for entry in entries.into_iter().flatten().flatten().flatten() {
            if entry.file_name().to_str().is_some_and(is_half_written) {
                std::fs::remove_file(entry.path()).ok();
            }
        }
    }
}

fn if_found<T>(result: object_store::Result<T>) -> Result<Option<T>, Error> {
    match result {
        Err(object_store::Error::NotFound { .. }) => Ok(None),
        result => Ok(Some(result?)),
    }
}
