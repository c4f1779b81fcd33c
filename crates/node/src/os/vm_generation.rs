//! The hypervisor's count of how often this machine was loaded from a snapshot.
//!
//! A process that is reverted with its memory seems to itself only to have been paused. The VMClock device
//! tells the two apart, since its counter has changed before the machine runs again. The older
//! VM Generation ID is of no use: Linux gives it only to its own random number generator.
//!
//! ```text
//! struct vmclock_abi, little-endian
//! | "VCLK" | ... | at 24, flags: 8, of which bit 8 says that there is a counter | ... | at 104, the counter: 8 |
//! ```

use std::fs::File;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::LazyLock;

use memmap2::{MmapOptions, MmapRaw};

const DEVICE: &str = "/dev/vmclock0";
const MAGIC: [u8; 4] = *b"VCLK";
const FLAGS_AT: usize = 24;
const HAS_COUNTER: u64 = 1 << 8;
const COUNTER_AT: usize = 104;

static COUNTER: LazyLock<Result<Counter, NoCounter>> = LazyLock::new(|| {
    let named = std::env::var_os("FLOTILLA_VMCLOCK").filter(|it| !it.is_empty());
    let (is_named, path) = (named.is_some(), named.map_or(DEVICE.into(), PathBuf::from));
    Counter::open(&path).map_err(|cause| NoCounter { path, cause, is_named })
});

#[derive(Debug, thiserror::Error)]
#[error("cannot use {} as a VMClock: {cause}", path.display())]
pub struct NoCounter {
    path: PathBuf,
    cause: io::Error,
    /// The operator has asked for this device.
    pub is_named: bool,
}

impl NoCounter {
    /// Most machines have no such device, or one without a counter.
    pub fn is_usual(&self) -> bool {
        matches!(self.cause.kind(), ErrorKind::NotFound | ErrorKind::Unsupported)
    }
}

pub fn check() -> Result<(), &'static NoCounter> {
    COUNTER.as_ref().map(drop)
}

/// The count when this process first asked, or 0 if the machine has none.
pub fn at_start() -> u64 {
    COUNTER.as_ref().map_or(0, |it| it.first)
}

/// It makes no system call.
pub fn has_changed() -> bool {
    COUNTER.as_ref().is_ok_and(|it| it.word(COUNTER_AT) != it.first)
}

struct Counter {
    page: MmapRaw,
    first: u64,
}

impl Counter {
    fn open(path: &Path) -> io::Result<Counter> {
        let device = File::open(path)?;
        let mut magic = [0; MAGIC.len()];
        io::Read::read_exact(&mut &device, &mut magic)?;
        if magic != MAGIC {
            return Err(io::Error::other("it is not a VMClock"));
        }
        // The driver maps exactly one page.
        let page = MmapOptions::new().len(rustix::param::page_size()).map_raw_read_only(&device)?;
        let counter = Counter { page, first: 0 };
        if counter.word(FLAGS_AT) & HAS_COUNTER == 0 {
            return Err(io::Error::new(ErrorKind::Unsupported, "it has no generation counter"));
        }
        Ok(Counter { first: counter.word(COUNTER_AT), ..counter })
    }

    #[expect(unsafe_code, reason = "the hypervisor changes the page behind the compiler's back")]
    fn word(&self, at: usize) -> u64 {
        // SAFETY: both offsets are multiples of 8 within the page, which is mapped while `self` lives.
        u64::from_le(unsafe { self.page.as_ptr().add(at).cast::<u64>().read_volatile() })
    }
}
