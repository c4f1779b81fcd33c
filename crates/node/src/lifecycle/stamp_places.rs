//! Where this disk has left stamps that may still prove a copy of it.
//!
//! A stamp that stays behind when a volume moves goes on proving the disk as it was then. Peers that confirm
//! the disk fence that copy off, but a vouch does not. So a vouch first deletes those stamps, and is refused
//! if it cannot.
//!
//! ```text
//! stamp-places   | a line for each: the machine's name (see `machine_name`), a space, and the path |, checksummed. An operator may delete it
//! ```
//!
//! A stamp in `stamp_dir` has "disk " before that. If it is not there, its disk may only be unmounted. So once
//! a start has had to make it anew, a line that begins with "missing " stands for the earlier one.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use flotilla_disk::{RealDisk, read_checked, write_atomic};
use flotilla_types::FormatVersion;
use parking_lot::Mutex;

use super::machine_name::{ThisMachine, describe_other};

pub const FILE: &str = "stamp-places";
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
    machine: ThisMachine,
    /// Whether machines are named as in format 7. It changes only under `writing`.
    is_hashed: AtomicBool,
    in_memory: Option<PathBuf>,
    on_disk: Option<PathBuf>,
    writing: Mutex<()>,
}

impl StampPlaces {
    /// `format` is the data directory's.
    pub fn new(
        disk: Arc<RealDisk>,
        machine: ThisMachine,
        format: FormatVersion,
        in_memory: Option<PathBuf>,
        on_disk: Option<PathBuf>,
    ) -> io::Result<StampPlaces> {
        Ok(StampPlaces {
            disk,
            machine,
            is_hashed: (format >= FormatVersion::V7).into(),
            in_memory: in_memory.map(fs::canonicalize).transpose()?,
            on_disk: on_disk.map(fs::canonicalize).transpose()?,
            writing: Mutex::default(),
        })
    }

    pub fn is_behind(&self, format: FormatVersion) -> bool {
        format >= FormatVersion::V7 && !self.is_hashed.load(Relaxed)
    }

    /// Takes the machines' ids out of the list, once `format` has ended the way back to a release that needs them.
    pub fn follow_format(&self, format: FormatVersion) -> io::Result<()> {
        let _writing = self.writing.lock();
        self.is_hashed.fetch_or(format >= FormatVersion::V7, Relaxed);
        match (self.read_stored(), self.read()) {
            (Ok(stored), Ok(lines)) if stored != lines => self.write(&lines),
            _ => Ok(()),
        }
    }

    fn own_name(&self) -> String {
        self.machine.name(self.is_hashed.load(Relaxed))
    }

    /// The lines of this process's own stamps.
    fn own(&self) -> Vec<String> {
        let line = |(kind, path): (&str, &Option<PathBuf>)| {
            Some(format!("{kind}{} {}", self.own_name(), path.as_ref()?.display()))
        };
        [("", &self.in_memory), (ON_DISK, &self.on_disk)].into_iter().filter_map(line).collect()
    }

    /// Call before the disk is judged, which writes to the stamps.
    pub fn add_own(&self) -> io::Result<()> {
        let _writing = self.writing.lock();
        // An unreadable list must neither stop the node nor pass for an empty one.
        let (own, mut lines) = (self.own(), self.read().unwrap_or_else(|_| vec![String::new()]));
        let is_blank = |path| fs::read(path).is_ok_and(|it| it.iter().all(|&byte| byte == 0));
        let is_made_anew = self.on_disk.as_ref().is_some_and(is_blank);
        let listed = own.iter().filter(|it| is_made_anew && lines.contains(it));
        let lost = listed.filter_map(|it| Some(format!("{MISSING}{}", it.strip_prefix(ON_DISK)?)));
        let new = Vec::from_iter(own.iter().cloned().chain(lost).filter(|it| !lines.contains(it)));
        if new.is_empty() {
            return Ok(());
        }
        lines.extend(new);
        self.write(&lines)
    }

    /// Call once peers have confirmed the disk, or no other stamp is left.
    pub fn forget_others(&self) -> io::Result<()> {
        let (_writing, own) = (self.writing.lock(), self.own());
        if self.read_stored().is_ok_and(|lines| lines == own) { Ok(()) } else { self.write(&own) }
    }

    /// Call before a vouch.
    pub fn delete_others(&self) -> Result<(), LeftBehind> {
        let of_list = |error| LeftBehind { trouble: format!("`{FILE}`: {error}") };
        let writing = self.writing.lock();
        let (own, mut left) = (self.own(), self.read().map_err(of_list)?);
        while let Some(place) = left.iter().position(|it| !own.contains(it)) {
            self.delete(&left.remove(place)).map_err(|trouble| LeftBehind { trouble })?;
            // Otherwise the next try would miss it.
            self.write(&left).map_err(of_list)?;
        }
        drop(writing);
        // An operator may have deleted the list.
        self.forget_others().map_err(of_list)
    }

    fn delete(&self, line: &str) -> Result<(), String> {
        let (kind, machine, path) = parse(line).ok_or("the list of its stamps was damaged")?;
        if machine != self.own_name() {
            return Err(format!("{path:?}, on {}", describe_other(machine)));
        }
        if kind == MISSING || kind == ON_DISK && !Path::new(path).exists() {
            return Err(format!("{path:?} was not found, and its disk may only be unmounted"));
        }
        delete_unless_held(path.as_ref()).map_err(|error| format!("{path:?}: {error}"))
    }

    fn read(&self) -> io::Result<Vec<String>> {
        let in_format = |line: String| match parse(&line).filter(|_| self.is_hashed.load(Relaxed)) {
            Some((kind, machine, path)) => format!("{kind}{} {path}", self.machine.hashed(machine)),
            None => line,
        };
        Ok(self.read_stored()?.into_iter().map(in_format).collect())
    }

    fn read_stored(&self) -> io::Result<Vec<String>> {
        let text = read_checked(&*self.disk, FILE)?.unwrap_or_default();
        Ok(String::from_utf8_lossy(&text).lines().map(String::from).collect())
    }

    fn write(&self, lines: &[String]) -> io::Result<()> {
        let text: String = lines.iter().map(|line| format!("{line}\n")).collect();
        write_atomic(&*self.disk, FILE, text.as_bytes())
    }
}

/// A line's kind, machine and path.
fn parse(line: &str) -> Option<(&'static str, &str, &str)> {
    let kind = [ON_DISK, MISSING].into_iter().find(|it| line.starts_with(it)).unwrap_or("");
    let (machine, path) = line[kind.len()..].split_once(' ')?;
    Some((kind, machine, path))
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

    const ID: &str = "0123456789abcdef0123456789abcdef";

    /// A start with its stamp in memory at `name`.
    fn start(root: &Path, name: &str) -> StampPlaces {
        start_on(ThisMachine::new(ID, "db1"), FormatVersion::V7, root, name)
    }

    fn start_on(
        machine: ThisMachine,
        format: FormatVersion,
        root: &Path,
        name: &str,
    ) -> StampPlaces {
        let (disk, stamp) = (Arc::new(RealDisk::new(root).unwrap()), root.join(name));
        fs::write(&stamp, "proof").unwrap();
        let places = StampPlaces::new(disk, machine, format, Some(stamp), None).unwrap();
        places.add_own().unwrap();
        places
    }

    #[test]
    fn a_machines_id_is_stored_only_while_release_0_3_may_need_it_and_is_never_told() {
        let (root, other_id) = (tempfile::tempdir().unwrap(), "f".repeat(32));
        let stored =
            || String::from_utf8_lossy(&fs::read(root.path().join(FILE)).unwrap()).into_owned();
        let start =
            |id, name| start_on(ThisMachine::new(id, "db1"), FormatVersion::V6, root.path(), name);
        start(ID, "first.stamp");
        start(&other_id, "second.stamp");
        let places = start(ID, "third.stamp");
        assert!(
            stored().contains(&format!("{ID} {}\n", root.path().join("third.stamp").display()))
        );

        places.follow_format(FormatVersion::V7).unwrap();
        assert!(!stored().contains(ID) && !stored().contains(&other_id), "{}", stored());
        // It still tells this machine's stamps from the other's.
        let refusal = places.delete_others().unwrap_err().to_string();
        assert!(refusal.contains("second.stamp") && !refusal.contains(&other_id), "{refusal}");
        assert!(!root.path().join("first.stamp").exists());

        let root = tempfile::tempdir().unwrap();
        let start =
            |id| start_on(ThisMachine::new(id, "db1"), FormatVersion::V6, root.path(), "a.stamp");
        start(&other_id);
        assert!(!start(ID).delete_others().unwrap_err().to_string().contains(&other_id));
    }

    #[test]
    fn a_machine_with_the_same_id_and_another_host_name_is_another_machine() {
        let root = tempfile::tempdir().unwrap();
        start(root.path(), "first.stamp");
        let twin =
            start_on(ThisMachine::new(ID, "db2"), FormatVersion::V7, root.path(), "second.stamp");
        assert!(twin.delete_others().unwrap_err().to_string().contains("called \"db1\""));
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
                let machine = ThisMachine::new(ID, "db1");
                let places =
                    StampPlaces::new(disk, machine, FormatVersion::V7, None, Some(stamp)).unwrap();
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
