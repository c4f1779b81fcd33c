//! Reads through io_uring.

use std::io::ErrorKind;
use std::os::fd::AsRawFd;

use io_uring::{IoUring, opcode, types};

use super::Read;
use crate::{AlignedBuf, QueueDepth};

const DEPTH: usize = 128;

pub(super) struct Ring(IoUring);

impl Ring {
    pub fn new() -> Option<Ring> {
        // From Linux 6.1 on, completions can wait for us instead of interrupting us one by one.
        let deferring =
            IoUring::builder().setup_single_issuer().setup_defer_taskrun().build(DEPTH as u32);
        deferring.or_else(|_| IoUring::new(DEPTH as u32)).ok().map(Ring)
    }

    /// Gives an outcome to each read that succeeds. Returns the ring if it can be used again.
    pub fn read(mut self, reads: &mut [Read], buffer: &mut AlignedBuf) -> Option<Ring> {
        let (bytes, mut done) = (buffer.len(), 0);
        while let Some(file) = reads.get(done).map(|read| read.file.clone()) {
            let wanted = DEPTH.min(reads.len() - done);
            let have_ended = QueueDepth::with_room(file.queue_depth(), wanted, |count| {
                let chunk = &mut reads[done..done + count];
                done += count;
                let in_flight = self.queue(chunk, buffer);
                self.complete(chunk, in_flight)
            });
            if !have_ended {
                // The kernel may still write to that memory, so it must never be reused.
                std::mem::forget(std::mem::replace(buffer, AlignedBuf::zeroed(bytes)));
                reads.iter_mut().for_each(|read| read.outcome = None);
                return None;
            }
        }
        Some(self)
    }

    #[expect(unsafe_code, reason = "the kernel fills the buffer while no borrow protects it")]
    fn queue(&mut self, reads: &[Read], buffer: &mut [u8]) -> usize {
        let mut queue = self.0.submission();
        let (memory, room) = (buffer.as_mut_ptr(), buffer.len());
        for (index, read) in reads.iter().enumerate() {
            let (Some(fd), Ok(len)) = (read.file.fd(), u32::try_from(read.span.len())) else {
                continue;
            };
            assert!(read.span.end <= room);
            let into = memory.wrapping_add(read.span.start);
            let entry = opcode::Read::new(types::Fd(fd.as_raw_fd()), into, len)
                .offset(read.offset - read.lead as u64);
            // SAFETY: the spans are disjoint and within the buffer. `Ring::read` leaves the buffer
            // alone until every one of these reads has ended, or else leaks it.
            let pushed = unsafe { queue.push(&entry.build().user_data(index as u64)) };
            pushed.expect("the queue is empty, and as deep as a chunk");
        }
        queue.len()
    }

    /// Returns whether all have ended.
    fn complete(&mut self, reads: &mut [Read], mut in_flight: usize) -> bool {
        while in_flight > 0 {
            let waited = self.0.submit_and_wait(in_flight);
            if waited.is_err_and(|error| error.kind() != ErrorKind::Interrupted) {
                return false;
            }
            for ended in self.0.completion() {
                in_flight -= 1;
                let read = &mut reads[ended.user_data() as usize];
                // The widened range may pass the end of the file.
                if usize::try_from(ended.result()).is_ok_and(|got| got >= read.lead + read.len) {
                    read.outcome = Some(Ok(()));
                }
            }
        }
        true
    }
}
