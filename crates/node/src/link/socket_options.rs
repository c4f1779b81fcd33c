//! Socket options that no library wraps.

use std::io;
use std::os::fd::AsRawFd;

use libc::c_int;

/// The socket wakes no reader until this much is unread.
pub fn set_low_water_mark(socket: &impl AsRawFd, bytes: usize) -> io::Result<()> {
    set(socket, libc::SOL_SOCKET, libc::SO_RCVLOWAT, bytes as c_int)
}

/// Leaves the choice of a port to `connect`, which needs only one that is free for its target.
/// `bind` would search for one that is free for all, which is slow with many nodes on a machine.
pub fn bind_without_port(socket: &impl AsRawFd) -> io::Result<()> {
    #[cfg(target_os = "linux")]
    set(socket, libc::IPPROTO_IP, libc::IP_BIND_ADDRESS_NO_PORT, 1)?;
    Ok(())
}

#[expect(unsafe_code, reason = "no library wraps these options")]
fn set(socket: &impl AsRawFd, level: c_int, option: c_int, value: c_int) -> io::Result<()> {
    let (value, size) = ((&raw const value).cast(), size_of_val(&value) as libc::socklen_t);
    // SAFETY: the socket is open, and `value` points to `size` bytes that outlive the call.
    let status = unsafe { libc::setsockopt(socket.as_raw_fd(), level, option, value, size) };
    if status == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}
