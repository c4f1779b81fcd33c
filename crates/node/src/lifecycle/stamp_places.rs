//! Where this disk has left stamps that may still prove a copy of it.
//!
//! A stamp that stays behind when a volume moves goes on proving the disk as it was then. Peers that confirm
//! the disk fence that copy off, but a vouch does not. So a vouch first deletes those stamps, and is refused
//! if it cannot.
//!
//! ```text
//! stamp-places   | a line for each: the machine's id or "-", a space, and the path |, checksummed. An operator may delete it
//! ```
//!
//! A stamp in `stamp_dir` has "disk " before that. If it is not there, its disk may only be unmounted. So once
//! a start has had to make it anew, a line that begins with "missing " stands for the earlier one.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use flotilla_disk::{RealDisk, read_checked, write_atomic};
use parking_lot::Mutex;

pub const FILE: &str = "stamp-places";
const UNKNOWN_MACHINE: &str = "-";
const ON_DISK: &str = "disk ";
const MISSING: &str = "missing ";

#[derive(Debug, thiserror::Error)]
#[error(
    "it may have left a stamp that would let an old copy of its disk count: {trouble}. Bring the absent \
     node back instead. Or make sure that the stamp is gone for good, as one in memory is after a \
     reboot. Then delete `{FILE}` from this node's data directory, and vouch again"
)]
pub struct LeftBehind {
    trouble: String,
}

pub struct StampPlaces {
    disk: Arc<RealDisk>,
    machine: String,
    /// The lines of this process's own stamps.
    own: Vec<String>,
    on_disk: Option<PathBuf>,
    writing: Mutex<()>,
}

impl StampPlaces {
    pub fn new(
        disk: Arc<RealDisk>,
        in_memory: Option<PathBuf>,
        on_disk: Option<PathBuf>,
    ) -> io::Result<StampPlaces> {
        let id = fs::read_to_string("/etc/machine-id").unwrap_or_default();
        let machine = id.split_whitespace().next().unwrap_or(UNKNOWN_MACHINE).to_owned();
        let line = |(kind, path): (&str, &Option<PathBuf>)| {
            let path = fs::canonicalize(path.as_ref()?);
            Some(path.map(|path| format!("{kind}{machine} {}", path.display())))
        };
        let own = [("", &in_memory), (ON_DISK, &on_disk)].into_iter().filter_map(line);
        let own = own.collect::<io::Result<_>>()?;
        Ok(StampPlaces { disk, machine, own, on_disk, writing: Mutex::default() })
    }

    /// Call before the disk is judged, which writes to the stamps.
    pub fn add_own(&self) -> io::Result<()> {
        let _writing = self.writing.lock();
        // An unreadable list must neither stop the node nor pass for an empty one.
        let mut lines = self.read().unwrap_or_else(|_| vec![String::new()]);
        let is_blank = |path| fs::read(path).is_ok_and(|it| it.iter().all(|&byte| byte == 0));
        let is_made_anew = self.on_disk.as_ref().is_some_and(is_blank);
        let listed = self.own.iter().filter(|it| is_made_anew && lines.contains(it));
        let lost = listed.filter_map(|it| Some(format!("{MISSING}{}", it.strip_prefix(ON_DISK)?)));
        let new =
            Vec::from_iter(self.own.iter().cloned().chain(lost).filter(|it| !lines.contains(it)));
        if new.is_empty() {
            return Ok(());
        }
        lines.extend(new);
        self.write(&lines)
    }

    /// Call once peers have confirmed the disk, or no other stamp is left.
    pub fn forget_others(&self) -> io::Result<()> {
        let _writing = self.writing.lock();
        if self.read().is_ok_and(|lines| lines == self.own) {
            Ok(())
        } else {
            self.write(&self.own)
        }
    }

    /// Call before a vouch.
    pub fn delete_others(&self) -> Result<(), LeftBehind> {
        let of_list = |error| LeftBehind { trouble: format!("`{FILE}`: {error}") };
        for line in self.read().map_err(of_list)?.iter().filter(|it| !self.own.contains(it)) {
            self.delete(line).map_err(|trouble| LeftBehind { trouble })?;
            // Otherwise the next try would miss it.
            self.strike_off(line).map_err(of_list)?;
        }
        // An operator may have deleted the list.
        self.forget_others().map_err(of_list)
    }

    fn strike_off(&self, line: &str) -> io::Result<()> {
        let _writing = self.writing.lock();
        self.write(&Vec::from_iter(self.read()?.into_iter().filter(|it| it != line)))
    }

    fn delete(&self, line: &str) -> Result<(), String> {
        let place = line.strip_prefix(ON_DISK).or(line.strip_prefix(MISSING));
        let (machine, path) =
            place.unwrap_or(line).split_once(' ').ok_or("the list of its stamps was damaged")?;
        if machine != self.machine {
            return Err(format!("{path:?}, on the machine whose /etc/machine-id is {machine:?}"));
        }
        if line.starts_with(MISSING) || place.is_some() && !Path::new(path).exists() {
            return Err(format!("{path:?} was not found, and its disk may only be unmounted"));
        }
        delete_unless_held(path.as_ref()).map_err(|error| format!("{path:?}: {error}"))
    }

    fn read(&self) -> io::Result<Vec<String>> {
        let text = read_checked(&*self.disk, FILE)?.unwrap_or_default();
        Ok(String::from_utf8_lossy(&text).lines().map(String::from).collect())
    }

    fn write(&self, lines: &[String]) -> io::Result<()> {
        let text: String = lines.iter().map(|line| format!("{line}\n")).collect();
        write_atomic(&*self.disk, FILE, text.as_bytes())
    }
}

fn delete_unless_held(path: &Path) -> io::Result<()> {
    let file = match File::open(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(()),
        opened => opened?,
    };
    file.try_lock().map_err(|_| io::Error::other("a running node holds it"))?;
    fs::remove_file(path)?;
    path.parent().map_or(Ok(()), |folder| File::open(folder)?.sync_all())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A start with its stamp in memory at `name`.
    fn start(root: &Path, name: &str) -> StampPlaces {
        let (disk, stamp) = (Arc::new(RealDisk::new(root).unwrap()), root.join(name));
        fs::write(&stamp, "proof").unwrap();
        let places = StampPlaces::new(disk, Some(stamp), None).unwrap();
        places.add_own().unwrap();
        places
    }

    #[test]
    fn a_vouch_deletes_every_earlier_stamp_unless_a_node_holds_it() {
        let root = tempfile::tempdir().unwrap();
        let names = ["first.stamp", "second.stamp", "third.stamp"];
        let [.., places] = names.map(|name| start(root.path(), name));
        let held = File::open(root.path().join(names[0])).unwrap();
        held.lock().unwrap();
        assert!(places.delete_others().unwrap_err().to_string().contains("a running node"));
        held.unlock().unwrap();
        places.delete_others().unwrap();
        assert_eq!(names.map(|name| root.path().join(name).exists()), [false, false, true]);
    }

    #[test]
    fn a_stamp_dir_that_is_not_mounted_refuses_a_vouch_whether_or_not_another_is_named() {
        for later in ["first.stamp", "second.stamp"] {
            let root = tempfile::tempdir().unwrap();
            let start = |name: &str, bytes: &[u8]| {
                let (disk, stamp) =
                    (Arc::new(RealDisk::new(&root).unwrap()), root.path().join(name));
                fs::write(&stamp, bytes).unwrap();
                let places = StampPlaces::new(disk, None, Some(stamp)).unwrap();
                places.add_own().map(|()| places).unwrap()
            };
            start("first.stamp", &[0; 48]);
            start("first.stamp", b"proof").delete_others().unwrap();
            fs::remove_file(root.path().join("first.stamp")).unwrap();
            start(later, &[0; 48]);
            let refusal = start(later, b"unproved").delete_others().unwrap_err();
            assert!(refusal.to_string().contains("unmounted"));
        }
    }

    #[test]
    fn a_stamp_on_another_machine_or_a_damaged_list_refuses_a_vouch_until_peers_confirm() {
        for list in [flotilla_disk::with_checksum(b"other /dev/shm/a.stamp\n"), b"garbled".into()] {
            let root = tempfile::tempdir().unwrap();
            fs::write(root.path().join(FILE), list).unwrap();
            start(root.path(), "own.stamp");
            let places = start(root.path(), "own.stamp");
            assert!(places.delete_others().is_err());
            places.forget_others().unwrap();
            places.delete_others().unwrap();
        }
    }
}
