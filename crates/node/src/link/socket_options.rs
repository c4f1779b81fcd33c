//! Socket options that no library wraps.

use std::io;
use std::os::fd::AsRawFd;

use libc::c_int;

/// The socket wakes no reader until this much is unread.
#[expect(unsafe_code, reason = "no library wraps this option")]
pub fn set_low_water_mark(socket: &impl AsRawFd, bytes: usize) -> io::Result<()> {
    let (level, option, bytes) = (libc::SOL_SOCKET, libc::SO_RCVLOWAT, bytes as c_int);
    let (value, size) = ((&raw const bytes).cast(), size_of_val(&bytes) as libc::socklen_t);
    // SAFETY: the socket is open, and `value` points to `size` bytes that outlive the call.
    let status = unsafe { libc::setsockopt(socket.as_raw_fd(), level, option, value, size) };
    if status == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}
