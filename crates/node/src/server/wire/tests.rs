use std::io::{Read, Write};
use std::task::Waker;

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use super::*;

struct Rig {
    wire: Wire,
    readiness: Readiness,
    desk: Desk,
    sockets: mio::Poll,
}

/// With the client's end.
async fn rig() -> (Rig, std::net::TcpStream) {
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let client = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
    client.set_nodelay(true).unwrap();
    let stream = Stream::Left(listener.accept().await.unwrap().0);
    let (mut wire, sockets) =
        (Wire::new(stream, <_>::default()).unwrap(), mio::Poll::new().unwrap());
    wire.register(sockets.registry(), Token(0)).unwrap();
    (Rig { wire, readiness: Readiness::UNKNOWN, desk: Desk::new(1), sockets }, client)
}

impl Rig {
    fn wait(&mut self) {
        let mut events = mio::Events::with_capacity(1);
        self.sockets.poll(&mut events, Some(std::time::Duration::from_secs(60))).unwrap();
        self.readiness.note(events.iter().next().expect("an event was lost"));
    }

    fn round<T>(&mut self, turn: impl FnOnce(&mut Lent, &mut Context) -> T) -> T {
        let Rig { wire, readiness, desk, .. } = self;
        let received = wire.receive(readiness, desk);
        let mut lent = wire.lend(readiness, desk, received);
        let outcome = turn(&mut lent, &mut Context::from_waker(Waker::noop()));
        let output = lent.give_back();
        wire.send(output, readiness, desk).unwrap();
        desk.clear();
        outcome
    }

    /// No bytes mean the end.
    fn take(&mut self) -> Vec<u8> {
        loop {
            match self.round(|lent, context| lent.poll_take(context).map(|it| it.unwrap().to_vec()))
            {
                Poll::Ready(bytes) => return bytes,
                Poll::Pending => self.wait(),
            }
        }
    }
}

#[tokio::test]
async fn each_byte_is_taken_once_whether_it_was_read_ahead_or_left_over() {
    for seed in 0..20 {
        let ((mut rig, mut client), mut rng) = (rig().await, SmallRng::seed_from_u64(seed));
        let (mut sent, mut got) = (Vec::new(), Vec::new());
        for _ in 0..300 {
            let length = [rng.random_range(1..200), AHEAD_BYTES, 9000]
                [rng.random_range(0..12_usize).saturating_sub(9)];
            let request = Vec::from_iter((0..length).map(|_| rng.random::<u8>()));
            client.write_all(&request).unwrap();
            sent.extend(request);
            match rng.random_range(0..4) {
                0 => rig.round(|lent, context| assert!(lent.poll_write(context, b"!").is_ready())),
                _ => {
                    while got.len() < sent.len() {
                        got.extend(rig.take());
                    }
                }
            }
        }
        client.shutdown(Shutdown::Write).unwrap();
        while let bytes @ [_, ..] = &rig.take()[..] {
            got.extend(bytes);
        }
        assert!(got == sent, "seed {seed}");
    }
}

#[tokio::test]
async fn a_request_that_overlaps_another_leaves_nothing_in_the_socket() {
    let (mut rig, mut client) = rig().await;
    for request in [&b"one"[..], b"two"] {
        client.write_all(request).unwrap();
        assert_eq!(rig.take(), request);
    }
    let left = rig.wire.near.socket.peek(&mut [0]).map_err(|it| it.kind());
    assert_eq!(left, Err(ErrorKind::WouldBlock), "it would keep a small window shut");
    drop(rig);
    assert_eq!(client.read(&mut [0]).unwrap(), 0);
}

#[tokio::test]
async fn a_client_that_stops_reading_is_owed_little_and_later_gets_all_in_order() {
    let (mut rig, mut client) = rig().await;
    let mut written = Vec::<u8>::new();
    for step in 0.. {
        let reply = vec![step as u8; [700, 700, 40_000][step % 3]];
        let write = |lent: &mut Lent, context: &mut Context| lent.poll_write(context, &reply);
        let Poll::Ready(taken) = rig.round(write) else { break };
        written.extend(&reply[..taken.unwrap()]);
    }
    assert!(rig.wire.near.unsent.len() <= LONG_OUTPUT_BYTES + STEP_BYTES);
    let reader = std::thread::spawn(move || {
        let mut got = Vec::new();
        client.read_to_end(&mut got).map(|_| got).unwrap()
    });
    while rig.round(|lent, context| lent.poll_shutdown(context).map(Result::unwrap)).is_pending() {
        rig.wait();
    }
    assert!(reader.join().unwrap() == written);
}
