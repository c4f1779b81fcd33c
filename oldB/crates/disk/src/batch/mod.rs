//! Lets many lookups on one thread share their trips to the disk.
//!
//! A lookup asks for a range, is told that it would block, and gives up. One [`ReadBatch::submit`]
//! then reads every range that was asked for, and the lookups run again. So lookups stay plain
//! functions, and need neither a thread nor a state machine each.

mod ring;

use std::collections::hash_map::Entry;
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use foldhash::HashMap;

use crate::{AlignedBuf, File};

/// A buffer is at least this large, so that it suits later batches too.
const BUFFER_BYTES: usize = 64 << 10;
/// Zeroing a new buffer costs as much as reading into it, so this much is kept.
const SPARE_BYTES: usize = 2 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReadMethod {
    /// All at once, with one system call.
    IoUring,
    /// One after another. Only more threads keep more reads in flight.
    Plain,
}

impl ReadMethod {
    /// Old kernels have no io_uring, and containers often forbid it.
    pub fn best() -> ReadMethod {
        ReadBatch::new(ReadMethod::IoUring).method()
    }
}

/// Must stay on the thread that made it, or it falls back to plain reads.
pub struct ReadBatch {
    ring: Option<ring::Ring>,
    /// Keeps the files open, and so their addresses distinct.
    reads: Vec<Read>,
    /// How many of `reads` have been submitted.
    submitted: usize,
    /// By the file's address, the contents' name, the offset and the length.
    places: HashMap<(usize, u64, u64, usize), usize>,
    buffers: Vec<(Arc<AlignedBuf>, Bytes)>,
    spare: Vec<AlignedBuf>,
    bytes: usize,
}

struct Read {
    file: Arc<dyn File>,
    offset: u64,
    len: usize,
    /// Which of the buffers it goes to, and where in it the widened range lies.
    buffer: usize,
    span: Range<usize>,
    /// How many bytes were added in front, to reach the start of a sector.
    lead: usize,
    outcome: Option<io::Result<()>>,
}

impl Read {
    fn wanted(&self) -> Range<usize> {
        self.span.start + self.lead..self.span.start + self.lead + self.len
    }
}

struct Shared(Arc<AlignedBuf>);

impl AsRef<[u8]> for Shared {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

impl ReadBatch {
    /// Falls back to plain reads if the kernel refuses the method.
    pub fn new(method: ReadMethod) -> ReadBatch {
        ReadBatch {
            ring: (method == ReadMethod::IoUring).then(ring::Ring::new).flatten(),
            reads: Vec::new(),
            submitted: 0,
            places: HashMap::default(),
            buffers: Vec::new(),
            spare: Vec::new(),
            bytes: 0,
        }
    }

    pub fn method(&self) -> ReadMethod {
        if self.ring.is_some() { ReadMethod::IoUring } else { ReadMethod::Plain }
    }

    /// Fails with [`ErrorKind::WouldBlock`] until the range has been asked for and submitted.
    /// The bytes share a large buffer, so copy whatever is kept for long.
    ///
    /// A range may be freed and written again while a batch is open. So `contents` names what the
    /// caller expects there, and bytes that were read under another name are not given to it.
    pub fn read(
        &mut self,
        file: &Arc<dyn File>,
        contents: u64,
        offset: u64,
        len: usize,
    ) -> io::Result<Bytes> {
        let read = match self.places.entry((Arc::as_ptr(file).addr(), contents, offset, len)) {
            Entry::Occupied(place) => &self.reads[*place.get()],
            Entry::Vacant(place) => {
                place.insert(self.reads.len());
                self.note(file.clone(), offset, len);
                return Err(ErrorKind::WouldBlock.into());
            }
        };
        match &read.outcome {
            None => Err(ErrorKind::WouldBlock.into()),
            Some(Ok(())) => Ok(self.buffers[read.buffer].1.slice(read.wanted())),
            Some(Err(error)) => Err(match error.raw_os_error() {
                Some(code) => io::Error::from_raw_os_error(code),
                None => io::Error::new(error.kind(), error.to_string()),
            }),
        }
    }

    fn note(&mut self, file: Arc<dyn File>, offset: u64, len: usize) {
        let sector = file.sector_bytes();
        let lead = (offset % sector as u64) as usize;
        let used = self.reads[self.submitted..].last().map_or(0, |last| last.span.end);
        let start = used.next_multiple_of(sector);
        let span = start..start + (lead + len).next_multiple_of(sector);
        self.bytes += span.len();
        let buffer = self.buffers.len();
        self.reads.push(Read { file, offset, len, buffer, span, lead, outcome: None });
    }

    /// Reads every range that is waiting, and returns how many there were.
    pub fn submit(&mut self) -> usize {
        let first = std::mem::replace(&mut self.submitted, self.reads.len());
        let reads = &mut self.reads[first..];
        let Some(bytes) = reads.last().map(|last| last.span.end) else { return 0 };
        let size = bytes.max(BUFFER_BYTES).next_power_of_two();
        let mut buffer = match self.spare.iter().position(|spare| spare.len() == size) {
            Some(at) => self.spare.swap_remove(at),
            None => AlignedBuf::zeroed(size),
        };
        self.ring = self.ring.take().and_then(|ring| ring.read(reads, &mut buffer));
        // This also retries whatever the ring could not do, and so finds the proper error.
        for read in reads.iter_mut().filter(|read| read.outcome.is_none()) {
            read.outcome = Some(read.file.read_at(read.offset, &mut buffer[read.wanted()]));
        }
        let buffer = Arc::new(buffer);
        self.buffers.push((buffer.clone(), Bytes::from_owner(Shared(buffer))));
        reads.len()
    }

    /// How much has been asked for since it was last cleared. The caller bounds it.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Forgets every range, and lets go of the files.
    pub fn clear(&mut self) {
        self.reads.clear();
        self.places.clear();
        (self.submitted, self.bytes) = (0, 0);
        for (buffer, bytes) in self.buffers.drain(..) {
            drop(bytes);
            self.spare.extend(Arc::into_inner(buffer));
        }
        while self.spare.iter().map(|spare| spare.len()).sum::<usize>() > SPARE_BYTES {
            self.spare.remove(0);
        }
    }
}
