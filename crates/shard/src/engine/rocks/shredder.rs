//! Frees the space of merged files a little at a time.
//!
//! A file system that discards what is deleted holds up the disk meanwhile: 14 ms for one file of
//! 64 MiB, as measured. But nothing is freed while a file is open. So we hold a merge's inputs open
//! while RocksDB deletes them, and then shorten them in steps.
//!
//! Only a file that has no name left is ever changed. All of this is optional: after any failure,
//! or a crash, the space is freed at once.

use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::thread;
use std::time::Duration;

use flotilla_disk::{IoClass, IoScheduler};
use rustix::process::{Resource, getrlimit};

const STEP_BYTES: u64 = 4 << 20;
/// Reads that began before the merge ended keep its inputs from being deleted.
const READS_END_WITHIN: Duration = Duration::from_millis(8);

pub(super) struct Shredder(Vec<File>);

impl Shredder {
    /// Stops at half the limit on open files: a merge that finds none left stops the node. Each new
    /// file gets the lowest free number.
    pub fn hold(paths: impl Iterator<Item = PathBuf>) -> Shredder {
        let most = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX) / 2;
        let files = paths.flat_map(|path| File::options().write(true).open(path));
        Shredder(files.take_while(|file| (file.as_raw_fd() as u64) < most).collect())
    }

    pub fn bytes(&self) -> u64 {
        self.0.iter().flat_map(File::metadata).map(|it| it.len()).sum()
    }

    /// Frees all that is left as soon as it `must_stop`.
    pub fn run(self, scheduler: &IoScheduler, must_stop: impl Fn() -> bool) {
        thread::sleep(READS_END_WITHIN);
        for file in self.0 {
            shred(&file, scheduler, &must_stop).ok();
        }
    }
}

fn shred(file: &File, scheduler: &IoScheduler, must_stop: impl Fn() -> bool) -> io::Result<()> {
    let metadata = file.metadata()?;
    if metadata.nlink() > 0 {
        return Ok(());
    }
    for step in (0..metadata.len().div_ceil(STEP_BYTES)).rev().take_while(|_| !must_stop()) {
        scheduler.admit(IoClass::Deletion, STEP_BYTES as usize);
        file.set_len(step * STEP_BYTES)?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::env;
    use std::process::Command;

    use rustix::process::{Rlimit, setrlimit};

    use super::*;

    #[test]
    fn only_a_file_without_any_name_is_shortened() {
        let directory = tempfile::tempdir().unwrap();
        let paths = ["kept", "linked", "deleted"].map(|name| directory.path().join(name));
        let files = paths.each_ref().map(|path| File::create(path).unwrap());
        files.iter().for_each(|file| file.set_len(3 * STEP_BYTES).unwrap());
        let shredder = Shredder::hold(paths.iter().cloned());
        std::fs::hard_link(&paths[1], directory.path().join("copy")).unwrap();
        paths[1..].iter().for_each(|path| std::fs::remove_file(path).unwrap());

        shredder.run(&IoScheduler::default(), || false);
        assert_eq!(files.map(|file| file.metadata().unwrap().len() / STEP_BYTES), [3, 3, 0]);
    }

    /// Runs itself as a child process, since the limit would hold for other tests too.
    #[test]
    fn a_wide_merge_is_left_the_files_that_it_needs() {
        if env::var_os("WITH_FEW_FILES").is_none() {
            let mut child = Command::new(env::current_exe().unwrap());
            child.arg(thread::current().name().unwrap()).env("WITH_FEW_FILES", "");
            return assert!(child.output().unwrap().status.success());
        }
        setrlimit(Resource::Nofile, Rlimit { current: Some(100), maximum: Some(100) }).unwrap();
        let input = tempfile::NamedTempFile::new().unwrap();
        let shredder = Shredder::hold((0..100).map(|_| input.path().into()));
        let outputs = (0..40).map(|_| File::open(input.path())).collect::<io::Result<Vec<_>>>();
        assert!(outputs.is_ok() && !shredder.0.is_empty());
    }
}
