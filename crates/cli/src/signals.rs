//! How SIGINT and SIGTERM end a command that has nothing to do before it ends.

use std::io;

use signal_hook::consts::{SIGINT, SIGTERM};
use signal_hook::iterator::Signals;
use signal_hook::low_level::emulate_default_handler;

/// Has them end the process as usual, but [between two lines](crate::output).
pub fn end_between_lines() -> io::Result<()> {
    let mut signals = Signals::new([SIGINT, SIGTERM])?;
    std::thread::Builder::new().spawn(move || {
        let Some(signal) = signals.forever().next() else { return };
        crate::output::stop();
        if !is_first_process() {
            _ = emulate_default_handler(signal);
        }
        // The status that a shell would report.
        std::process::exit(128 + signal)
    })?;
    Ok(())
}

/// A container's first process gets no signal for which it has no handler.
pub fn is_first_process() -> bool {
    std::process::id() == 1
}
