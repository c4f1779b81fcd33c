//! TCP connections that come from a chosen address.

use std::io;
use std::net::{IpAddr, SocketAddr};

use tokio::net::{TcpSocket, TcpStream};

/// `source` is ignored if it is not of the target's family.
pub(crate) async fn connect(source: Option<IpAddr>, target: SocketAddr) -> io::Result<TcpStream> {
    let socket = if target.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    if let Some(source) = source.filter(|source| source.is_ipv4() == target.is_ipv4()) {
        // The port that this takes may be one that a restarting node wants to listen on.
        socket.set_reuseaddr(true)?;
        #[cfg(target_os = "linux")]
        bind_without_port(&socket)?;
        socket.bind(SocketAddr::new(source, 0))?;
    }
    socket.set_nodelay(true)?;
    socket.connect(target).await
}

/// Tries each address of `host_and_port` in turn.
pub(crate) async fn connect_by_name(source: IpAddr, host_and_port: &str) -> io::Result<TcpStream> {
    let mut outcome = Err(io::ErrorKind::NotFound.into());
    for target in tokio::net::lookup_host(host_and_port).await? {
        outcome = connect(Some(source), target).await;
        if outcome.is_ok() {
            break;
        }
    }
    outcome
}

/// Leaves the choice of a port to `connect`, which needs only one that is free for its target.
/// `bind` would search for one that is free for all, which is slow with many nodes on a machine.
#[cfg(target_os = "linux")]
#[expect(unsafe_code, reason = "no library wraps this option")]
fn bind_without_port(socket: &impl std::os::fd::AsRawFd) -> io::Result<()> {
    let (level, option, on) = (libc::IPPROTO_IP, libc::IP_BIND_ADDRESS_NO_PORT, 1 as libc::c_int);
    let (value, size) = ((&raw const on).cast(), size_of_val(&on) as libc::socklen_t);
    // SAFETY: the socket is open, and `value` points to `size` bytes that outlive the call.
    let status = unsafe { libc::setsockopt(socket.as_raw_fd(), level, option, value, size) };
    if status == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}
