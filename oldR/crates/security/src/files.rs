//! The files of a certificate directory.

use std::fs::OpenOptions;
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

pub const CA_CERT: &str = "ca.crt";
pub const CA_KEY: &str = "ca.key";
pub const NODE_CERT: &str = "node.crt";
pub const NODE_KEY: &str = "node.key";
pub const ACCESS_FILE: &str = "access.toml";

pub const PUBLIC: u32 = 0o644;
pub const PRIVATE: u32 = 0o600;

/// A client's certificate and key.
pub fn client_files(dir: &Path, name: &str) -> (PathBuf, PathBuf) {
    (dir.join(format!("client.{name}.crt")), dir.join(format!("client.{name}.key")))
}

/// A file that cannot be used. It never quotes the contents, which may be secret.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{}: {problem}", path.display())]
pub struct SetupError {
    path: PathBuf,
    problem: String,
}

impl SetupError {
    pub(crate) fn new(path: &Path, problem: impl ToString) -> SetupError {
        SetupError { path: path.into(), problem: problem.to_string() }
    }
}

/// A file's contents, with its path for errors.
#[derive(PartialEq)]
pub struct File {
    path: PathBuf,
    pub text: String,
}

impl File {
    pub fn read(path: &Path) -> Result<File, SetupError> {
        let text = std::fs::read_to_string(path).map_err(|error| SetupError::new(path, error))?;
        Ok(File { path: path.into(), text })
    }

    pub fn error(&self, problem: impl ToString) -> SetupError {
        SetupError::new(&self.path, problem)
    }
}

/// Replaces the file in one step, so that a running node never reads half of it. Once this
/// has returned, a power loss does not bring back the old one.
pub fn write(path: &Path, text: &str, mode: u32) -> Result<(), SetupError> {
    let draft = path.with_added_extension("new");
    // The parent of a bare name is empty, and so cannot be opened.
    let dotted = Path::new(".").join(path);
    let folder = dotted.parent().unwrap_or(&dotted);
    let attempt = || {
        let new_folders = folder.ancestors().take_while(|it| !it.exists()).count();
        std::fs::create_dir_all(folder)?;
        // A draft that is left over would keep its own mode.
        _ = std::fs::remove_file(&draft);
        let mut file = OpenOptions::new().write(true).create_new(true).mode(mode).open(&draft)?;
        file.write_all(text.as_bytes())?;
        file.sync_all()?;
        std::fs::rename(&draft, path)?;
        folder.ancestors().take(1 + new_folders).try_for_each(|it| sync_folder(it, &file))
    };
    attempt().map_err(|error| SetupError::new(path, error))
}

/// One may be allowed to write in a folder and not to open it, and some file systems cannot sync a
/// folder by itself. Then all of the file system is synced, by way of a `file` that is on it.
fn sync_folder(folder: &Path, file: &std::fs::File) -> io::Result<()> {
    match std::fs::File::open(folder).and_then(|folder| folder.sync_all()) {
        #[cfg(target_os = "linux")]
        Err(it) if matches!(it.kind(), ErrorKind::PermissionDenied | ErrorKind::InvalidInput) => {
            Ok(rustix::fs::syncfs(file)?)
        }
        outcome => outcome,
    }
}
