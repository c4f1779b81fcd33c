//! Whose a data directory is, whether it can be trusted, and what becomes of it if not.
//!
//! A directory that holds data but no legible identity must begin a new life. So condemning it
//! takes one rename, and beginning that life can be interrupted anywhere and done again.
//!
//! ```text
//! identity      | format: 4 | life: 8 | tripwires' fingerprint: 8 | rejoining: 1 | era: 8 | has a log: 1 |, checksummed
//! seal, stamp   the tripwires
//! ```

use std::io::{self, ErrorKind};
use std::sync::Arc;

use flotilla_disk::{Disk, read_checked, write_atomic};
use flotilla_types::codec::{Decoder, Encode, Malformed};
use flotilla_types::{BatchNo, Life};

use crate::stamp_file::{Place, StampFile, StampFiles};
use crate::tripwires::{self, STAMP, Seal};

/// Of the whole directory.
const FORMAT: u32 = 4;
/// It is read too. The number is raised before anything else is written, so that its own version
/// refuses the directory from then on.
const EARLIER_FORMAT: u32 = 3;
const IDENTITY: &str = "identity";
const CONDEMNED: &str = "identity.condemned";

/// What the operator can add to the defences that are always on.
#[derive(Clone, Debug, Default)]
pub struct Safeguards {
    /// Suspect a restore at every start.
    pub strict_rejoin: bool,
    /// On a disk that is never rolled back together with the data directory.
    pub stamp_file: Option<Place>,
}

#[derive(Debug, thiserror::Error)]
pub enum CustodyError {
    #[error(
        "it has format {0}, and this version reads only format {EARLIER_FORMAT} or {FORMAT}. It was \
         left untouched: run the version of Flotilla that wrote it"
    )]
    Format(u32),
    #[error("it holds data, but its identity file is missing, damaged or condemned")]
    Nameless,
    #[error(transparent)]
    Io(#[from] io::Error),
}

/// Why a node must rejoin its groups strictly. None of these proves that anything was lost.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Suspicion {
    #[error("the data directory has been copied, moved or restored")]
    Tripwire,
    #[error(
        "the data directory has been copied, moved or restored: this node has run on without it"
    )]
    Outrun,
    #[error("the stamp file is missing, damaged or another directory's")]
    StampFile,
    #[error("an earlier strict rejoin was interrupted")]
    Unfinished,
    /// There is no sign of a restore at all.
    #[error("strict rejoin is turned on")]
    Policy,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Identity {
    format: u32,
    life: Life,
    fingerprint: u64,
    rejoining: bool,
    /// Drawn afresh whenever the directory is found to have been outrun. 0 until then.
    era: u64,
    /// The stamp cannot say so for sure, since it is not synced.
    has_log: bool,
}

#[derive(Debug)]
pub struct Custody {
    disk: Arc<dyn Disk>,
    identity: Identity,
    suspicion: Option<Suspicion>,
    must_reach: BatchNo,
    stamped: BatchNo,
}

impl Custody {
    /// Begins a life if the directory holds none of the names in `data`. A suspicion is durable
    /// before the evidence for it is gone, and lasts until [`Custody::rejoined`].
    pub fn open(
        disk: Arc<dyn Disk>,
        data: &[&str],
        safeguards: &Safeguards,
    ) -> Result<(Custody, StampFiles), CustodyError> {
        let recorded = Identity::read(&*disk, data)?;
        Custody::take(disk, recorded, safeguards)
    }

    /// Begins a new life in a directory that is [`Nameless`](CustodyError::Nameless). `salvage` hands
    /// the old files over to that life. Until it has succeeded, the directory stays condemned.
    pub fn reincarnate<E: From<CustodyError>>(
        disk: Arc<dyn Disk>,
        safeguards: &Safeguards,
        salvage: impl FnOnce(Life) -> Result<(), E>,
    ) -> Result<(Custody, StampFiles), E> {
        condemn(&*disk).map_err(CustodyError::Io)?;
        let (custody, stamps) = Custody::take(disk.clone(), None, safeguards)?;
        salvage(custody.life())?;
        disk.remove(CONDEMNED).and_then(|()| disk.sync_dir("")).map_err(CustodyError::Io)?;
        Ok((custody, stamps))
    }

    fn take(
        disk: Arc<dyn Disk>,
        recorded: Option<Identity>,
        safeguards: &Safeguards,
    ) -> Result<(Custody, StampFiles), CustodyError> {
        let life = recorded.map_or_else(|| Life(disk.salt()), |identity| identity.life);
        let fingerprint = tripwires::fingerprint(&*disk)?;
        let armed = recorded.is_some_and(|identity| identity.fingerprint == fingerprint);
        let local = StampFile::open(&*disk, STAMP)?;
        let place = safeguards.stamp_file.as_ref();
        let elsewhere = place.map(|at| StampFile::open(&*at.disk, &at.name)).transpose()?.flatten();
        let reach =
            |file: &StampFile| file.found.filter(|found| found.0 == life).map(|found| found.1);
        let elsewhere = elsewhere.filter(|file| reach(file).is_some());
        let must_reach = local.iter().chain(&elsewhere).filter_map(reach).max().unwrap_or_default();
        let stamped = local.as_ref().and_then(reach).unwrap_or_default();

        let suspicion = recorded.and_then(|identity| {
            (!armed)
                .then_some(Suspicion::Tripwire)
                .or((place.is_some() && elsewhere.is_none()).then_some(Suspicion::StampFile))
                .or(identity.rejoining.then_some(Suspicion::Unfinished))
        });
        if let (Some(identity), Some(_)) = (recorded, suspicion) {
            Identity { rejoining: true, ..identity }.write(&*disk)?;
        }
        let (seal, local) = match local.filter(|_| armed) {
            Some(local) => (Seal::open(&*disk)?, local),
            None => (Seal::create(&*disk)?, StampFile::create(&*disk, STAMP, life, must_reach)?),
        };
        let fingerprint = tripwires::fingerprint(&*disk)?;
        let era = recorded.map_or(0, |identity| identity.era);
        let has_log = recorded.is_some_and(|identity| identity.has_log);
        let rejoining = suspicion.is_some();
        let identity = Identity { format: FORMAT, life, fingerprint, rejoining, era, has_log };
        let suspicion =
            suspicion.or(recorded.filter(|_| safeguards.strict_rejoin).map(|_| Suspicion::Policy));
        if recorded != Some(identity) {
            identity.write(&*disk)?;
        }
        // What was read may have been in the page cache alone.
        disk.sync_dir("")?;
        let elsewhere = match (elsewhere, place) {
            (None, Some(at)) => Some(StampFile::create(&*at.disk, &at.name, life, must_reach)?),
            (elsewhere, _) => elsewhere,
        };
        Ok((
            Custody { disk, identity, suspicion, must_reach, stamped },
            StampFiles { life, local, seal, elsewhere },
        ))
    }

    pub fn life(&self) -> Life {
        self.identity.life
    }

    /// What the stamp outside calls this life. That stamp is set back with a restored log, so the name
    /// changes then. Otherwise a later copy from before the restore would pass for honest.
    pub fn outside_name(&self) -> Life {
        Life(self.identity.life.0 ^ self.identity.era)
    }

    pub fn suspicion(&self) -> Option<Suspicion> {
        self.suspicion
    }

    /// A log that ends before this batch is damaged, or an old copy.
    pub fn must_reach(&self) -> BatchNo {
        self.must_reach
    }

    /// How far the log went by the directory's own stamp, which goes back with it if it is restored whole.
    pub fn stamped(&self) -> BatchNo {
        self.stamped
    }

    /// Whether this life has made its log. If not, and there is none, nothing is missing.
    pub fn has_log(&self) -> bool {
        self.identity.has_log || self.must_reach > BatchNo(0)
    }

    /// Call once the log durably exists, and before anything is written to it.
    pub fn note_log(&mut self) -> io::Result<()> {
        if !self.has_log() {
            self.identity.has_log = true;
            self.identity.write(&*self.disk)?;
        }
        Ok(())
    }

    /// Call once the log has been recovered up to `last`, and before any stamp is recorded.
    /// `outside` is what the stamp outside the data directory says, if there is one.
    ///
    /// Neither it nor the seal's date convicts, since an operator may have restored every node.
    pub fn check_log(&mut self, last: BatchNo, outside: Option<(Life, BatchNo)>) -> io::Result<()> {
        // A new life finds its predecessor's stamp, and replaces that before its first batch.
        let is_outrun = outside.is_some_and(|(life, batch)| match life == self.outside_name() {
            true => batch > last,
            false => last > BatchNo(0),
        });
        if is_outrun || Seal::open(&*self.disk)?.is_ahead_of(last)? {
            if !std::mem::replace(&mut self.identity.rejoining, true) {
                self.suspicion = Some(Suspicion::Outrun);
            }
            self.identity.era = self.disk.salt();
            self.identity.write(&*self.disk)?;
        }
        Ok(())
    }

    /// Every group has been rejoined, durably.
    pub fn rejoined(&mut self) -> io::Result<()> {
        self.suspicion = None;
        if std::mem::take(&mut self.identity.rejoining) {
            self.identity.write(&*self.disk)?;
        }
        Ok(())
    }
}

/// Fails if the directory says that it has another format. It changes nothing.
pub fn check_format(disk: &dyn Disk) -> Result<(), CustodyError> {
    match Identity::read(disk, &[]) {
        Ok(_) | Err(CustodyError::Nameless) => Ok(()),
        Err(error) => Err(error),
    }
}

impl Identity {
    fn read(disk: &dyn Disk, data: &[&str]) -> Result<Option<Identity>, CustodyError> {
        let names = disk.list("")?;
        // Another format's files are left alone even if they were condemned.
        let is_condemned = names.iter().any(|name| name == CONDEMNED);
        let bytes = match read_checked(disk, if is_condemned { CONDEMNED } else { IDENTITY }) {
            Ok(Some(bytes)) => bytes,
            Ok(None) if !names.iter().any(|name| data.contains(&name.as_str())) => return Ok(None),
            Err(error) if error.kind() != ErrorKind::InvalidData => return Err(error.into()),
            Ok(None) | Err(_) => return Err(CustodyError::Nameless),
        };
        let input = &mut Decoder(&bytes);
        match input.array().map(u32::from_le_bytes) {
            Ok(format) if format != FORMAT && format != EARLIER_FORMAT => {
                Err(CustodyError::Format(format))
            }
            Ok(format) if !is_condemned => {
                Identity::decode(format, input).map(Some).or(Err(CustodyError::Nameless))
            }
            _ => Err(CustodyError::Nameless),
        }
    }

    fn decode(format: u32, input: &mut Decoder) -> Result<Identity, Malformed> {
        let (life, fingerprint) = (Life(input.fixed()?), input.fixed()?);
        let rejoining = input.byte()? != 0;
        let era = if input.is_empty() { 0 } else { input.fixed()? };
        let has_log = !input.is_empty() && input.byte()? != 0;
        Ok(Identity { format, life, fingerprint, rejoining, era, has_log })
    }

    fn write(self, disk: &dyn Disk) -> io::Result<()> {
        let mut out = FORMAT.to_le_bytes().to_vec();
        out.fixed(self.life.0);
        out.fixed(self.fingerprint);
        out.push(self.rejoining.into());
        out.fixed(self.era);
        out.push(self.has_log.into());
        write_atomic(disk, IDENTITY, &out)
    }
}

/// Durably ends the directory's life. Its files may still be open.
pub fn condemn(disk: &dyn Disk) -> io::Result<()> {
    match disk.rename(IDENTITY, CONDEMNED) {
        Err(error) if error.kind() == ErrorKind::NotFound => {
            if !disk.list("")?.iter().any(|name| name == CONDEMNED) {
                disk.create(CONDEMNED)?;
            }
        }
        renamed => renamed?,
    }
    disk.sync_dir("")
}
