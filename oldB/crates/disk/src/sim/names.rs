//! The simulated directory tree: the names that are visible, and those that are durable.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};

use rand::RngExt;
use rand::rngs::SmallRng;

use crate::split_path;

pub type Inode = u64;
pub const ROOT: Inode = 0;

/// A directory and a name in it.
type Place = (Inode, String);

#[derive(Clone, Default)]
pub struct Names {
    visible: BTreeMap<Place, Inode>,
    durable: BTreeMap<Place, Inode>,
    unsynced: Vec<Move>,
}

/// A creation has no `from`, and a removal no `to`.
#[derive(Clone)]
struct Move {
    inode: Inode,
    from: Option<Place>,
    to: Option<Place>,
}

impl Move {
    fn apply(&self, names: &mut BTreeMap<Place, Inode>) {
        names.retain(|_, inode| *inode != self.inode);
        names.extend(self.to.clone().map(|to| (to, self.inode)));
    }
}

impl Names {
    pub fn find(&self, path: &str) -> io::Result<Inode> {
        if path.is_empty() {
            return Ok(ROOT);
        }
        let missing = || io::Error::new(ErrorKind::NotFound, format!("{path}: no such file"));
        self.visible.get(&self.place(path)?).copied().ok_or_else(missing)
    }

    fn place(&self, path: &str) -> io::Result<Place> {
        let (dir, name) = split_path(path);
        Ok((self.find(dir)?, name.to_owned()))
    }

    pub fn list(&self, dir: Inode) -> impl Iterator<Item = (&str, Inode)> {
        let entries = self.visible.range((dir, String::new())..(dir + 1, String::new()));
        entries.map(|((_, name), inode)| (name.as_str(), *inode))
    }

    pub fn relink(&mut self, inode: Inode, from: Option<&str>, to: Option<&str>) -> io::Result<()> {
        let place = |path: Option<&str>| path.map(|path| self.place(path)).transpose();
        let change = Move { inode, from: place(from)?, to: place(to)? };
        change.apply(&mut self.visible);
        self.unsynced.push(change);
        Ok(())
    }

    pub fn sync(&mut self, dir: Inode) {
        for change in std::mem::take(&mut self.unsynced) {
            if change.from.iter().chain(&change.to).any(|(parent, _)| *parent == dir) {
                change.apply(&mut self.durable);
                self.unsynced.retain(|earlier| earlier.inode != change.inode);
            } else {
                self.unsynced.push(change);
            }
        }
    }

    /// Whether `inode` has a name, or could have one after a power loss.
    pub fn mentions(&self, inode: Inode) -> bool {
        self.durable.values().any(|named| *named == inode)
            || self.unsynced.iter().any(|change| change.inode == inode)
    }

    pub fn power_loss(&mut self, rng: &mut SmallRng) {
        for change in self.unsynced.drain(..).filter(|_| rng.random()) {
            change.apply(&mut self.durable);
        }
        self.visible = self.durable.clone();
    }
}
