//! Answers a retry without the log, where memory holds its first outcome.

use flotilla_types::{Effects, Error};

use crate::{Command, Shard};

impl Shard {
    /// The first outcome of the write that `command` repeats, if that is in memory. It was committed,
    /// so it is right on any replica and at any time. `None` leaves the answer to [`Shard::apply`].
    pub fn remembered_outcome(&self, command: &Command) -> Option<Result<Effects, Error>> {
        self.check_serving().ok()?;
        let id = command.scoped_id(&self.header.ids).filter(|&id| self.header.keeps(id))?;
        let (first, fingerprint) = (self.recent_outcome(id)?, Some(command.fingerprint()));
        first.is_repeated_by(fingerprint)?.then(|| first.answer(fingerprint))
    }
}
