//! How a node whose disk cannot be trusted starts a new incarnation, with no operator and no supervisor.
//!
//! It condemns the directory and executes its own command line again. That stops every thread and
//! closes every file and socket, but keeps the process id. The fresh start salvages the files.

use std::convert::Infallible;
use std::os::unix::process::CommandExt;
use std::process::Command;
use std::sync::{Arc, OnceLock};

use flotilla_disk::RealDisk;
use tokio::sync::Notify;

use crate::lifecycle::data_dir::{self, Doubt};
use crate::lifecycle::failure::{self, Failure};

static DISK: OnceLock<Arc<RealDisk>> = OnceLock::new();
static MUST_RESTART: Notify = Notify::const_new();

/// Names the data directory, once this process holds its lock.
pub fn prepare(disk: Arc<RealDisk>) {
    DISK.get_or_init(|| disk);
}

/// May be called on any thread. Returns only if there can be no new incarnation.
pub fn begin(doubt: Doubt) -> Result<Infallible, Failure> {
    let disk = DISK.get().expect("only an open directory is found wanting");
    data_dir::condemn(disk, doubt).map_err(|error| Failure::DataDir(disk.root().into(), error))?;
    restart()
}

/// The same, for an incarnation that goes on.
pub fn restart() -> Result<Infallible, Failure> {
    if std::thread::current().name() == Some("main") {
        return start_again();
    }
    // The new process would inherit this thread's priority, so the main thread must start it.
    MUST_RESTART.notify_one();
    loop {
        std::thread::park();
    }
}

/// For the main thread to await.
pub async fn when_due() {
    MUST_RESTART.notified().await;
    let Err(error) = start_again();
    failure::stop(error)
}

fn start_again() -> Result<Infallible, Failure> {
    let mut words = std::env::args_os();
    let name = words.next().unwrap_or_default();
    // After an upgrade our own file is gone, and the name that started us leads to its successor.
    let program = std::env::current_exe().ok().filter(|path| path.exists());
    let program = program.unwrap_or_else(|| name.clone().into());
    Err(Command::new(program).arg0(name).args(words).exec().into())
}
