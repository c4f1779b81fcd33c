//! HTTP/2 by hand, for saying what no library would.

use std::io;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

pub const DATA: u8 = 0;
pub const HEADERS: u8 = 1;
pub const SETTINGS: u8 = 4;
const PING: u8 = 6;

pub fn frame(kind: u8, flags: u8, stream: u32, payload: &[u8]) -> Vec<u8> {
    let length = (payload.len() as u32).to_be_bytes();
    [&length[1..], &[kind, flags], &stream.to_be_bytes(), payload].concat()
}

pub fn opening() -> Vec<u8> {
    [&b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"[..], &frame(SETTINGS, 0, 0, &[])].concat()
}

/// Of a POST to `path`.
pub fn headers(path: &str) -> Vec<u8> {
    [&[0x83, 0x86, 0x04, path.len() as u8], path.as_bytes()].concat()
}

/// Returns once the node has read the `frames`.
pub async fn deliver(socket: &mut TcpStream, frames: &[u8]) {
    try_deliver(socket, frames).await.expect("the node hung up");
}

pub async fn try_deliver(socket: &mut TcpStream, frames: &[u8]) -> io::Result<()> {
    socket.write_all(&[frames, &frame(PING, 0, 0, b"the end.")].concat()).await?;
    let mut heard = Vec::new();
    while !heard.windows(8).any(|window| window == b"the end.") {
        if socket.read_buf(&mut heard).await? == 0 {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
    }
    Ok(())
}
