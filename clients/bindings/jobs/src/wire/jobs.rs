//! Reads what Java's `flotilla.Job` and Node's `encode.ts` have written.

use std::time::Duration;

use bytes::{Buf, Bytes};
use flotilla_client::{
    Condition, Error, GroupOptions, Guard, LogRange, Mutation, Query, RequestId, WallTime, Write,
};

use crate::connect::Settings;
use crate::task::{self, Task, Word};

struct Job(Bytes);

fn malformed<T>(_: T) -> Error {
    Error::Invalid("the native library is of another build than the code that calls it".into())
}

pub fn decode(bytes: Bytes) -> Result<Task, Error> {
    let job = &mut Job(bytes);
    let task = match job.byte()? {
        0 => Task::Connect(job.list(Job::text)?, job.settings()?),
        1 => Task::Write(job.write()?),
        2 => Task::Read(job.query()?),
        3 => Task::ReadMany(job.list(Job::query)?),
        4 => Task::follow(job.blob()?, job.blob()?, job.long()?, job.flag()?),
        5 => Task::watch(job.blob()?, job.blob()?, job.flag()?),
        6 => Task::feed(
            job.optional(Job::blob)?,
            job.blob()?,
            (job.int()?, job.int()?),
            job.flag()?,
        )?,
        7 => Task::Next(job.int()?),
        8 => Task::WriteMany(job.list(Job::write)?),
        9 => Task::Join(job.text()?, job.group_options()?),
        10 => Task::Tell(job.int()?, Word::Acknowledge(job.int()?)),
        11 => Task::Tell(job.int()?, Word::Renew(job.int()?)),
        12 => Task::Tell(job.int()?, Word::Leave),
        13 => Task::Groups,
        14 => Task::ResetGroup(job.text()?, job.flag()?),
        15 => Task::DeleteGroup(job.text()?),
        tag => return Err(malformed(tag)),
    };
    job.0.is_empty().then_some(task).ok_or_else(|| malformed(()))
}

impl Job {
    fn byte(&mut self) -> Result<u8, Error> {
        self.0.try_get_u8().map_err(malformed)
    }

    fn flag(&mut self) -> Result<bool, Error> {
        Ok(self.byte()? != 0)
    }

    fn int(&mut self) -> Result<u32, Error> {
        self.0.try_get_u32().map_err(malformed)
    }

    fn long(&mut self) -> Result<u64, Error> {
        self.0.try_get_u64().map_err(malformed)
    }

    /// The longest signed number stands for the longest that there is.
    fn duration(&mut self) -> Result<Duration, Error> {
        let ms = self.long()?;
        Ok(Duration::from_millis(if ms == i64::MAX as u64 { u64::MAX } else { ms }))
    }

    fn blob(&mut self) -> Result<Bytes, Error> {
        let length = self.int()? as usize;
        (length <= self.0.len()).then(|| self.0.split_to(length)).ok_or_else(|| malformed(()))
    }

    fn text(&mut self) -> Result<String, Error> {
        String::from_utf8(self.blob()?.into()).map_err(malformed)
    }

    fn optional<T>(&mut self, read: fn(&mut Job) -> Result<T, Error>) -> Result<Option<T>, Error> {
        self.flag()?.then(|| read(self)).transpose()
    }

    fn list<T>(&mut self, read: fn(&mut Job) -> Result<T, Error>) -> Result<Vec<T>, Error> {
        (0..self.int()?).map(|_| read(self)).collect()
    }

    fn settings(&mut self) -> Result<Settings, Error> {
        Ok(Settings {
            timeout: self.duration()?,
            tls_ca: self.optional(Job::text)?,
            tls_cert: self.optional(Job::text)?,
            tls_key: self.optional(Job::text)?,
            token: self.optional(Job::text)?,
        })
    }

    fn group_options(&mut self) -> Result<GroupOptions, Error> {
        Ok(GroupOptions {
            prefix: self.blob()?,
            log: self.optional(Job::blob)?,
            from_now: self.flag()?,
            batch_bytes: self.int()?,
            member: self.text()?,
        })
    }

    fn write(&mut self) -> Result<(Write, bool), Error> {
        let id = self.optional(|it| RequestId::from_slice(&it.blob()?))?;
        Ok(task::write(id, self.blob()?, self.list(Job::guard)?, self.list(Job::mutation)?))
    }

    fn guard(&mut self) -> Result<Guard, Error> {
        let (tag, key) = (self.byte()?, self.blob()?);
        let condition = match (tag, self.long()?) {
            (0, 0) => Condition::Absent,
            (0, version) => Condition::Version(version),
            (1, _) => Condition::Exists,
            (2, bound) => Condition::Below(bound as i64),
            (3, position) => Condition::LogEndsAt(position),
            _ => return Err(malformed(tag)),
        };
        Ok(Guard { key, condition })
    }

    fn mutation(&mut self) -> Result<Mutation, Error> {
        let (tag, name) = (self.byte()?, self.blob()?);
        Ok(match tag {
            0 => Mutation::Put { key: name, value: self.blob()? },
            1 => Mutation::PutWithTtl { key: name, value: self.blob()?, ttl: self.duration()? },
            2 => Mutation::Delete { key: name },
            3 => Mutation::Increment { key: name, delta: self.long()? as i64 },
            4 => Mutation::Append { log: name, record: self.blob()? },
            5 => {
                Mutation::AppendAt { log: name, record: self.blob()?, time: WallTime(self.long()?) }
            }
            6 => Mutation::Trim { log: name, before: self.long()? },
            7 => Mutation::SetMaxAge { log: name, max_age: Some(self.duration()?) },
            8 => Mutation::Erase { log: name, position: self.long()? },
            9 => Mutation::Replace { log: name, position: self.long()?, record: self.blob()? },
            10 => Mutation::DropLog { log: name },
            11 => Mutation::DropKeys { prefix: name },
            12 => Mutation::DropPartition,
            _ => return Err(malformed(tag)),
        })
    }

    fn query(&mut self) -> Result<Query, Error> {
        let (tag, partition) = (self.byte()?, self.blob()?);
        Ok(match tag {
            0 => Query::Get { partition, key: self.blob()? },
            1 => {
                let (prefix, range) = (self.blob()?, (self.blob()?, self.optional(Job::blob)?));
                task::scan(partition, prefix, range, self.flag()?, self.int()?)
            }
            2 => {
                let (log, range) = (self.blob()?, self.log_range()?);
                Query::ReadLog { partition, log, range, limit: self.int()?, edits: self.flag()? }
            }
            3 => Query::ListLogs { partition, after: self.optional(Job::blob)?, limit: 0 },
            4 => {
                let cursor = self.optional(Job::blob)?.unwrap_or_default();
                Query::ListPartitions { prefixes: vec![partition], cursor, limit: 0 }
            }
            _ => return Err(malformed(tag)),
        })
    }

    fn log_range(&mut self) -> Result<LogRange, Error> {
        Ok(match (self.byte()?, self.long()?) {
            (0, _) => LogRange::LATEST,
            (1, position) => LogRange::From(position),
            (2, position) => LogRange::Before(position),
            (3, time) => LogRange::Since(WallTime(time)),
            (tag, _) => return Err(malformed(tag)),
        })
    }
}
