//! A folder of this user's own, in a place that every user of the machine may share.

use std::fs::{self, DirBuilder};
use std::io;
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};

/// `flotilla-UID`, in the folder that the environment's `variable` names, or else in `default`.
pub fn private_folder(variable: &str, default: &str) -> PathBuf {
    users_folder(&named_folder(variable).unwrap_or(default.into()))
}

/// The folder that the environment's `variable` names, if any.
pub fn named_folder(variable: &str) -> Option<PathBuf> {
    // systemd may list several.
    std::env::split_paths(&std::env::var_os(variable).filter(|it| !it.is_empty())?).next()
}

/// This user's folder in `root`.
pub fn users_folder(root: &Path) -> PathBuf {
    root.join(format!("flotilla-{}", rustix::process::geteuid().as_raw()))
}

/// Creates `folder` if it is missing, and fails if another user could have put files in it.
pub fn claim_folder(folder: &Path) -> io::Result<()> {
    DirBuilder::new().recursive(true).mode(0o700).create(folder)?;
    let found = fs::symlink_metadata(folder)?;
    let is_ours = found.uid() == rustix::process::geteuid().as_raw();
    if !(found.is_dir() && is_ours && found.mode() & 0o077 == 0) {
        return Err(io::Error::other("it is not private to this user"));
    }
    Ok(())
}
