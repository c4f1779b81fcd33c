//! Flow control, for a call or for a whole connection.

use crate::frame::{Code, LARGEST, Output, Violation};

/// Every window's size until the other end says otherwise.
pub const DEFAULT_BYTES: u32 = 65_535;

/// What the client may still send.
pub struct ReceiveWindow {
    open: u32,
    /// Read since the client was last told.
    released: u32,
    /// Given before it was released.
    advanced: u32,
}

impl ReceiveWindow {
    pub fn new(bytes: u32) -> ReceiveWindow {
        ReceiveWindow { open: bytes, released: 0, advanced: 0 }
    }

    pub fn charge(&mut self, bytes: usize) -> Result<(), Violation> {
        let open = self.open.checked_sub(bytes as u32);
        self.open = open.ok_or(Violation(Code::FlowControl, "it sent more than its window"))?;
        Ok(())
    }

    /// What has been charged and not released, if the window was made with `bytes`.
    pub fn held(&self, bytes: u32) -> usize {
        (bytes + self.advanced - self.open - self.released) as usize
    }

    /// Tells the client of one byte ahead of time. No other frame is both harmless and needs no answer.
    pub fn advance(&mut self, stream: u32, out: &mut Output) {
        if self.advanced < DEFAULT_BYTES {
            out.window_update(stream, 1);
            (self.open, self.advanced) = (self.open + 1, self.advanced + 1);
        }
    }

    /// Tells the client seldom, but the sooner the less it has left.
    pub fn release(&mut self, bytes: usize, stream: u32, out: &mut Output) {
        let repaid = self.advanced.min(bytes as u32);
        self.advanced -= repaid;
        self.released += bytes as u32 - repaid;
        if self.released > self.open / 2 {
            out.window_update(stream, self.released);
            self.open += std::mem::take(&mut self.released);
        }
    }
}

/// What we may still send. Each call's own window is `initial` plus a credit that the call keeps, so
/// that a change of settings takes no time for each call.
pub struct SendWindows {
    pub connection: i64,
    pub initial: i64,
}

impl Default for SendWindows {
    fn default() -> SendWindows {
        SendWindows { connection: DEFAULT_BYTES.into(), initial: DEFAULT_BYTES.into() }
    }
}

/// Whether a client may widen `window` by so much.
pub fn check_update(window: i64, bytes: u32) -> Result<i64, Violation> {
    match i64::from(bytes) {
        0 => Err(Violation(Code::Protocol, "a window was widened by nothing")),
        bytes if window + bytes <= LARGEST.into() => Ok(bytes),
        _ => Err(Violation(Code::FlowControl, "a window is too wide")),
    }
}
