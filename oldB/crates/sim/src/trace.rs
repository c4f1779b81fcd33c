//! What a run prints, and the fingerprint that shows whether two runs were the same.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::fmt::Arguments;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::io::Write;

use flotilla_types::{Moment, NodeId, ShardId};

/// How much a run prints. It never changes what the run does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, clap::ValueEnum)]
pub enum Detail {
    Nothing,
    /// Faults, crashes, maps, and changes of leader or membership.
    Story,
    /// Also every request, reply, frame, log record and job.
    Everything,
}

pub(crate) struct Trace {
    pub detail: Detail,
    /// What was last printed about each replica.
    pub views: BTreeMap<(NodeId, ShardId), Option<String>>,
    fingerprint: DefaultHasher,
    output: RefCell<Box<dyn Write>>,
}

impl Trace {
    pub fn new(detail: Detail, output: impl Write + 'static) -> Trace {
        let output = RefCell::new(Box::new(output) as _);
        Trace { detail, views: BTreeMap::new(), fingerprint: DefaultHasher::new(), output }
    }

    pub fn absorb(&mut self, value: impl Hash) {
        value.hash(&mut self.fingerprint);
    }

    pub fn fingerprint(&self) -> u64 {
        self.fingerprint.finish()
    }

    /// A reader that has seen enough, such as `head`, ends the run. A panic would read as a failed seed.
    pub fn print(&self, now: Moment, text: Arguments) {
        if writeln!(self.output.borrow_mut(), "{:10.6} {text}", now.0 as f64 / 1e6).is_err() {
            std::process::exit(1);
        }
    }
}

macro_rules! trace {
    ($sim:expr, $detail:ident, $($text:tt)*) => {
        if $sim.trace.detail >= $crate::Detail::$detail {
            $sim.trace.print($sim.agenda.now(), format_args!($($text)*));
        }
    };
}
pub(crate) use trace;

impl Detail {
    /// For story tests: `FLOTILLA_SIM_TRACE=story` or `everything`.
    pub(crate) fn from_environment() -> Detail {
        let name = std::env::var("FLOTILLA_SIM_TRACE").unwrap_or_default();
        clap::ValueEnum::from_str(&name, true).unwrap_or(Detail::Nothing)
    }
}
