//! What a command holds, once it has been decoded.

use std::time::Duration;

use flotilla_types::{
    Condition, Epoch, EpochStart, FormatVersion, MaxAgeRules, RecordKind, Token, WallTime,
};
use smallvec::SmallVec;

use crate::RestoreStep;
use crate::checksum::Value;
use crate::numbers::Leap;
use crate::scoped_id::ScopedId;
use crate::seal::Fingerprint;

/// All that a replica learns of time. The default tells it nothing.
#[derive(Clone, Copy, Debug, Default)]
pub struct Stamp {
    /// At least this long has really passed since the log's previous command was stamped.
    pub elapsed_ms: u32,
    /// What the group's wall clocks said. It may be wrong by any amount, and may go back.
    pub wall: WallTime,
    /// How much later it was by then, if the leader could tell. Request ids expire by `wall` alone,
    /// and records are dated by the sum.
    pub lag_ms: Option<u16>,
    /// How long request ids are remembered.
    pub id_window_ms: u32,
}

impl Stamp {
    #[inline]
    pub(crate) fn elapsed(self) -> Duration {
        Duration::from_millis(self.elapsed_ms.into())
    }

    /// The present by the clocks, or somewhat earlier.
    #[inline]
    pub(crate) fn reading(self) -> Option<WallTime> {
        let lag = Duration::from_millis(self.lag_ms.unwrap_or(0).into());
        (self.wall != WallTime::UNKNOWN).then(|| self.wall + lag)
    }
}

pub(crate) enum Body<'a> {
    Write(Batch<'a>),
    Jump(u64, Epoch),
    StartEpoch(u64, EpochStart),
    Skip(u64),
    Leap(Box<Leap>, FormatVersion),
    SetMaxAges(MaxAgeRules),
    StopMaxAges(u64),
    ReviewStreams(Option<&'a [u8]>),
    ConfirmDate(WallTime),
    Restore(u64, RestoreStep<'a>),
}

/// A [`Write`] that borrows from its command.
#[derive(Debug)]
pub(crate) struct Batch<'a> {
    pub id: Option<ScopedId>,
    /// How an attempt in another format would have scoped it, if format 3 used its date.
    pub other_id: Option<ScopedId>,
    pub is_of_format_3: bool,
    /// Then its id is always hashed, its whole fingerprint is kept, its dates are checked in another way, and it is
    /// held to the rules of streams. It is true of later formats too.
    pub is_of_format_6: bool,
    /// Then no key's name or value makes it a restore's, and it takes a version even if it only trims.
    pub is_of_format_7: bool,
    /// Then a trim is refused at any position that was lost, as a read is, even if it would remove nothing.
    /// And an import's first record for a stream with no `config` leaves that stream's keys.
    /// And a drop of more streams' keys than it can free the logs of is refused.
    pub is_of_format_8: bool,
    /// Formats 3 and 4 had none.
    pub fingerprint: Option<Fingerprint>,
    pub partition: &'a [u8],
    pub token: Token,
    pub guards: Vec<(&'a [u8], Condition)>,
    /// Each with the name of its key or log, or its prefix.
    pub changes: SmallVec<[(&'a [u8], Change<'a>); 1]>,
}

#[derive(Clone, Copy, Debug)]
pub(crate) enum Change<'a> {
    /// With its TTL.
    Put(Value<'a>, Option<Duration>),
    Delete,
    Increment(i64),
    Append(Value<'a>),
    Trim(u64),
    SetMaxAge(Option<Duration>),
    /// Replaces the record at this position, or with no bytes erases it.
    Edit(Option<Value<'a>>, u64),
    AppendAt(Value<'a>, WallTime),
    DropLog,
    DropKeys,
    DropPartition,
    /// It is alone in its batch.
    Renew,
    /// These three are those of [`Restoring`].
    PassCounter(u64, u32),
    BeginLog(u64, Option<Duration>, &'a [u8]),
    Restored(RestoredRecord<'a>),
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct RestoredRecord<'a> {
    pub position: u64,
    pub date: WallTime,
    pub kind: RecordKind,
    pub value: Value<'a>,
}

impl<'a> Batch<'a> {
    /// Most batches are one put or append, whose outcome depends on nothing that is stored.
    #[inline]
    pub fn blind_change(&self) -> Option<(&'a [u8], Change<'a>)> {
        match self.changes[..] {
            [only @ (_, Change::Put(..) | Change::Append(_))] if self.guards.is_empty() => {
                Some(only)
            }
            _ => None,
        }
    }

    /// A trim takes no version of its own. So from format 7 on a batch that begins with one takes a version first,
    /// and no feed or backup that has the trim stands at a counter which a history without it also has.
    #[inline]
    pub fn versions_ahead(&self) -> u64 {
        u64::from(self.is_of_format_7 && matches!(self.changes[..], [(_, Change::Trim(_)), ..]))
    }
}

impl Change<'_> {
    #[inline]
    pub fn takes_a_version(self) -> bool {
        !matches!(self, Change::Trim(_))
    }
}
