//! Two nodes' links over real loopback sockets, driven by hand as the first loop would.

use std::io::Write;
use std::net::SocketAddr;
use std::sync::mpsc;

use bytes::Bytes;
use flotilla_placement::{NodeInfo, NodeState};
use flotilla_security::{Authority, Dialer, Port, Security, Stream};
use flotilla_types::{ClusterId, Incarnation};
use mio::{Events, Poll};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpListener;
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::runtime::Runtime;

use super::*;

const LIMITS: Limits = Limits { queue_bytes: 1 << 20, silence: Duration::from_secs(2) };

#[derive(Debug, PartialEq)]
enum Heard {
    Up(Incarnation),
    Down,
    Frame(Channel, Bytes),
}

struct Side {
    links: Links,
    poll: Poll,
    established: mpsc::Receiver<Established>,
    heard: Vec<Heard>,
    unsent: Vec<usize>,
    peer: NodeId,
}

struct Pair {
    sides: [Side; 2],
    now: Instant,
    _runtime: Runtime,
}

impl Side {
    fn new(
        node: u32,
        listener: TcpListener,
        peer_address: SocketAddr,
        runtime: &Runtime,
        security: Option<Arc<Security>>,
    ) -> Side {
        let (sender, established) = mpsc::channel();
        let connector = Arc::new(Connector {
            us: Member {
                name: None,
                cluster: ClusterId(1),
                node: NodeId(node),
                incarnation: Incarnation(node.into()),
                process: 0,
                epoch: Default::default(),
            },
            map: Box::new(Default::default),
            dialer: security.as_deref().map_or_else(Dialer::default, Security::dialer),
            runtime: runtime.handle().clone(),
            seat_of: Box::new(move |id| {
                let (addr, rack) = (peer_address.to_string(), String::new());
                Some(NodeInfo {
                    id,
                    addr,
                    rack,
                    incarnation: Incarnation(0),
                    state: NodeState::Active,
                })
            }),
            handshakes: Arc::default(),
            deliver: Box::new(move |connection| drop(sender.send(connection))),
        });
        let acceptor = connector.clone();
        runtime.spawn(async move {
            while let Ok((socket, _)) = listener.accept().await {
                let stream = match &security {
                    Some(security) => security.accept(socket, Port::Main).await.unwrap().0,
                    None => Stream::Left(socket),
                };
                let acceptor = acceptor.clone();
                tokio::spawn(async move { acceptor.accept(stream).await.ok() });
            }
        });
        let poll = Poll::new().unwrap();
        let links = Links::new(connector, poll.registry().try_clone().unwrap(), LIMITS);
        Side {
            links,
            poll,
            established,
            heard: Vec::new(),
            unsent: Vec::new(),
            peer: NodeId(3 - node),
        }
    }

    fn dial(&mut self) {
        self.links.set_neighbours([self.peer]);
    }

    fn send(&mut self, channel: Channel, payload: impl Into<Bytes>, now: Instant) -> bool {
        self.links.send([Frame::new(self.peer, channel, vec![payload.into()])], now) == 0
    }

    fn turn(&mut self, now: Instant) {
        let mut events = Events::with_capacity(8);
        self.poll.poll(&mut events, Some(Duration::from_millis(1))).unwrap();
        events.iter().for_each(|event| self.links.note(event));
        self.established.try_iter().for_each(|connection| self.links.adopt(connection, now));
        let inputs = self.links.receive(now).filter(|input| {
            if let Input::Unsent { bytes, .. } = input {
                self.unsent.push(*bytes);
            }
            !matches!(input, Input::Receiving { .. } | Input::Unsent { .. })
        });
        self.heard.extend(inputs.map(|input| match input {
            Input::LinkUp { incarnation, .. } => Heard::Up(incarnation),
            Input::Frame { channel, payload, .. } => Heard::Frame(channel, payload),
            _ => Heard::Down,
        }));
        self.links.send([], now);
    }
}

impl Pair {
    fn new() -> Pair {
        Pair::with(None)
    }

    fn with(security: Option<Arc<Security>>) -> Pair {
        let runtime = Runtime::new().unwrap();
        let [one, two] =
            [(); 2].map(|_| runtime.block_on(TcpListener::bind("127.0.0.1:0")).unwrap());
        let [to_one, to_two] = [&one, &two].map(|listener| listener.local_addr().unwrap());
        let sides = [
            Side::new(1, one, to_two, &runtime, security.clone()),
            Side::new(2, two, to_one, &runtime, security),
        ];
        Pair { sides, now: Instant::now(), _runtime: runtime }
    }

    fn linked() -> Pair {
        Pair::linked_with(None)
    }

    /// One pair in plaintext, and one under TLS.
    fn linked_each_way() -> [Pair; 2] {
        let (dir, lifetime) = (tempfile::tempdir().unwrap(), Duration::from_secs(3600));
        let authority = Authority::create(dir.path(), lifetime).unwrap();
        authority.issue_node(dir.path(), &[], lifetime).unwrap();
        [None, Some(Arc::new(Security::open(dir.path()).unwrap()))].map(Pair::linked_with)
    }

    fn linked_with(security: Option<Arc<Security>>) -> Pair {
        let mut pair = Pair::with(security);
        pair.sides[1].dial();
        pair.expect([&[Heard::Up(Incarnation(2))], &[Heard::Up(Incarnation(1))]]);
        pair
    }

    /// Runs both sides until they have heard just this.
    fn expect(&mut self, expected: [&[Heard]; 2]) {
        let give_up = Instant::now() + Duration::from_secs(20);
        let waiting = |sides: &[Side; 2]| (0..2).any(|i| sides[i].heard.len() < expected[i].len());
        while waiting(&self.sides) && Instant::now() < give_up {
            self.sides.iter_mut().for_each(|side| side.turn(self.now));
        }
        for (side, expected) in self.sides.iter_mut().zip(expected) {
            assert_eq!(std::mem::take(&mut side.heard), expected);
        }
    }
}

#[test]
fn frames_cross_both_ways_on_both_channels() {
    for mut pair in Pair::linked_each_way() {
        let large = Bytes::from_iter((0..9_000_000u32).map(|i| (i % 251) as u8));
        for channel in [Channel::Live, Channel::Bulk] {
            assert!(pair.sides[0].send(channel, "small", pair.now));
            assert!(pair.sides[1].send(channel, large.clone(), pair.now));
            let (large, small) = (large.clone(), "small".into());
            pair.expect([&[Heard::Frame(channel, large)], &[Heard::Frame(channel, small)]]);
        }
    }
}

#[test]
fn the_host_is_told_how_much_of_a_watched_frame_is_unsent_until_none_is() {
    const BYTES: usize = 20_000_000;
    for mut pair in Pair::linked_each_way() {
        let frame = Frame::new(NodeId(2), Channel::Live, vec![vec![7; BYTES].into()]);
        let ([sender, receiver], now) = (&mut pair.sides, pair.now);
        sender.links.send([Frame { is_watched: true, ..frame }], now);
        sender.turn(now);
        assert!(matches!(sender.unsent[..], [bytes] if bytes > BYTES / 2), "{:?}", sender.unsent);
        while receiver.heard.is_empty() {
            receiver.turn(now);
            sender.turn(now);
        }
        assert_eq!(std::mem::take(&mut sender.unsent).last(), Some(&0));
        sender.send(Channel::Live, vec![7; BYTES], now);
        sender.turn(now);
        assert!(sender.unsent.is_empty());
    }
}

#[test]
fn a_heartbeat_is_fetched_by_a_later_turn_or_when_news_follows() {
    for mut pair in Pair::linked_each_way() {
        let heard = |payload: &'static str| Heard::Frame(Channel::Live, payload.into());
        let heartbeat = || Frame {
            peer: NodeId(2),
            channel: Channel::Live,
            parts: vec!["beat".into()],
            can_wait: true,
            is_watched: false,
        };

        pair.sides[0].links.send([heartbeat()], pair.now);
        while pair.sides[1].heard.is_empty() {
            pair.now += HEARTBEAT_DELAY;
            pair.sides[1].turn(pair.now);
        }
        pair.sides[0].links.send([heartbeat()], pair.now);
        pair.sides[0].send(Channel::Live, "news", pair.now);
        pair.expect([&[], &[heard("beat"), heard("beat"), heard("news")]]);
    }
}

/// The clock stands still, so no turn looks for heartbeats, and only the socket can announce a frame.
#[test]
fn short_news_wakes_the_reader_in_any_mix_with_heartbeats_and_a_lone_heartbeat_never_does() {
    for mut pair in Pair::linked_each_way() {
        let heard = |payload: &'static str| Heard::Frame(Channel::Live, payload.into());
        let beat = Frame::new(NodeId(2), Channel::Live, vec!["beat".into()]);
        let heartbeat = || Frame { can_wait: true, parts: beat.parts.clone(), ..beat };
        for _ in 0..3 {
            for _ in 0..3 {
                pair.sides[0].send(Channel::Live, "news", pair.now);
                pair.expect([&[], &[heard("news")]]);
            }
            // The reader is still alert for the first.
            pair.sides[0].links.send([heartbeat()], pair.now);
            pair.expect([&[], &[heard("beat")]]);
            pair.sides[0].links.send([heartbeat()], pair.now);
            (0..5).for_each(|_| pair.sides[1].turn(pair.now));
            assert_eq!(pair.sides[1].heard, []);
            pair.sides[0].send(Channel::Live, "news", pair.now);
            pair.expect([&[], &[heard("beat"), heard("news")]]);
        }
    }
}

#[test]
fn only_the_first_frame_of_a_busy_stretch_is_padded_unless_the_peer_speaks_only_format_6() {
    use flotilla_types::FormatVersion;
    for (format, busy) in [(FormatVersion::V6, 260), (FormatVersion::V7, 0)] {
        let mut outbox = connection::Outbox::new(1 << 20, format);
        let frames =
            [("a", false), ("b", false), ("", true), ("c", false), ("d", true), ("e", false)];
        let padding = frames.map(|(payload, can_wait)| {
            let before = outbox.bytes();
            outbox.push(vec![payload.into()], can_wait);
            outbox.bytes() - before - payload.len() - 13
        });
        assert_eq!(padding, [260, busy, 0, busy, 0, 260]);
    }
}

#[test]
fn simultaneous_dials_settle_on_one_connection_in_any_order() {
    for reversed in [[false, false], [false, true], [true, false], [true, true]] {
        let mut pair = Pair::new();
        pair.sides.iter_mut().for_each(Side::dial);
        for (side, reversed) in pair.sides.iter_mut().zip(reversed) {
            let mut both: Vec<_> = side.established.iter().take(2).collect();
            both.sort_by_key(|connection| connection.we_dialled != reversed);
            both.into_iter().for_each(|connection| side.links.adopt(connection, pair.now));
            side.links.inputs.clear();
        }
        pair.sides[0].send(Channel::Live, "settled", pair.now);
        pair.expect([&[], &[Heard::Frame(Channel::Live, "settled".into())]]);
    }
}

/// Each side has its own dial first, and the other's up to a round trip later.
#[test]
fn distant_nodes_that_dial_each_other_settle_on_one_connection() {
    for delay in [600, 1900, 10_000].map(Duration::from_millis) {
        let mut pair = Pair::new();
        pair.sides.iter_mut().for_each(Side::dial);
        let connections = pair.sides.each_ref().map(|side| {
            let mut both: Vec<_> = side.established.iter().take(2).collect();
            both.sort_by_key(|connection| !connection.we_dialled);
            both
        });
        for (side, both) in pair.sides.iter_mut().zip(connections) {
            for (connection, now) in both.into_iter().zip([pair.now, pair.now + delay]) {
                side.links.adopt(connection, now);
            }
            side.links.inputs.clear();
        }
        pair.now += delay;
        pair.sides[0].send(Channel::Live, "settled", pair.now);
        pair.expect([&[], &[Heard::Frame(Channel::Live, "settled".into())]]);
    }
}

#[test]
fn a_new_connection_is_not_given_up_before_a_distant_peer_can_have_answered() {
    let mut pair = Pair::new();
    let (side, round_trip) = (&mut pair.sides[0], LIMITS.silence * 3 / 2);
    side.dial();
    let connection = side.established.recv().unwrap();
    side.links.adopt(Established { round_trip, ..connection }, pair.now);
    side.links.tend(pair.now + round_trip + Duration::from_millis(100));
    assert_eq!(side.links.sessions.len(), 1);
    side.links.tend(pair.now + round_trip * 2);
    assert_eq!(side.links.sessions.len(), 0);
}

/// Each connection's bytes take over two seconds each way.
#[test]
fn nodes_get_a_link_though_a_round_trip_outlasts_the_usual_patience() {
    let runtime = Runtime::new().unwrap();
    let [one, two, relay] =
        [(); 3].map(|_| runtime.block_on(TcpListener::bind("127.0.0.1:0")).unwrap());
    let [to_two, to_relay] = [&two, &relay].map(|listener| listener.local_addr().unwrap());
    let pass_on = async |mut from: OwnedReadHalf, mut to: OwnedWriteHalf| {
        let mut bytes = [0; 256];
        while let Ok(length @ 1..) = from.read(&mut bytes).await {
            tokio::time::sleep(connector::PATIENCE * 9 / 16).await;
            to.write_all(&bytes[..length]).await.ok();
        }
    };
    runtime.spawn(async move {
        while let Ok((near, _)) = relay.accept().await {
            let far = tokio::net::TcpStream::connect(to_two).await.unwrap();
            let (near, far) = (near.into_split(), far.into_split());
            tokio::spawn(pass_on(near.0, far.1));
            tokio::spawn(pass_on(far.0, near.1));
        }
    });
    let mut sides =
        [(1, one), (2, two)].map(|(id, it)| Side::new(id, it, to_relay, &runtime, None));
    sides[0].dial();
    for side in &sides {
        side.established.recv_timeout(Duration::from_secs(40)).expect("no link");
    }
}

#[test]
fn a_session_ends_once_its_peer_cannot_speak_the_format_in_force() {
    let mut pair = Pair::linked();
    let links = &mut pair.sides[0].links;
    links.sessions.get_mut(&NodeId(2)).unwrap().formats.newest.0 =
        flotilla_types::FormatVersion::OLDEST.0 - 1;
    links.tend(pair.now);
    assert!(matches!(links.receive(pair.now).next(), Some(Input::LinkDown { .. })));
}

/// The host takes turns without reading its links while it holds frames for a sync.
#[test]
fn frames_of_an_old_session_are_not_sent_on_a_new_connection() {
    let mut pair = Pair::new();
    let side = &mut pair.sides[0];
    side.dial();
    side.links.adopt(side.established.recv().unwrap(), pair.now);
    side.send(Channel::Live, "old", pair.now);
    assert_eq!(side.links.receive(pair.now).count(), 1);
    side.send(Channel::Live, "new", pair.now);
    pair.expect([&[], &[Heard::Up(Incarnation(1)), Heard::Frame(Channel::Live, "new".into())]]);
}

#[test]
fn a_closed_connection_is_reported_after_its_last_frame_and_dialled_again() {
    for mut pair in Pair::linked_each_way() {
        pair.sides[0].send(Channel::Live, "last words", pair.now);
        pair.sides[0].links.sessions.clear();
        let last_words = Heard::Frame(Channel::Live, "last words".into());
        pair.expect([
            &[Heard::Up(Incarnation(2))],
            &[last_words, Heard::Down, Heard::Up(Incarnation(1))],
        ]);
    }
}

#[test]
fn a_silent_connection_is_replaced() {
    let mut pair = Pair::linked();
    pair.now += LIMITS.silence * 2;
    pair.sides[1].links.tend(pair.now);
    pair.expect([
        &[Heard::Down, Heard::Up(Incarnation(2))],
        &[Heard::Down, Heard::Up(Incarnation(1))],
    ]);
}

#[test]
fn a_peer_that_stops_reading_loses_whole_frames_and_keeps_the_rest_in_order() {
    for mut pair in Pair::linked_each_way() {
        let payloads = (0..=255).map(|number| Bytes::from(vec![number; 300_001]));
        let queued: Vec<_> = payloads
            .filter(|payload| pair.sides[0].send(Channel::Live, payload.clone(), pair.now))
            .map(|payload| Heard::Frame(Channel::Live, payload))
            .collect();
        assert!(queued.len() < 256, "the queue is bounded");
        pair.expect([&[], &queued]);
    }
}

#[test]
fn the_host_is_told_of_a_large_frame_only_while_more_of_it_comes() {
    let mut pair = Pair::new();
    pair.sides[1].dial();
    let mut sender = pair.sides[1].established.recv().unwrap();
    pair.expect([&[Heard::Up(Incarnation(2))], &[]]);
    let payload = [Bytes::from(vec![7; flotilla_multiraft::LARGE_FRAME_BYTES])];
    let mut is_told = || {
        pair.now += HEARTBEAT_DELAY;
        pair.sides[0]
            .links
            .receive(pair.now)
            .any(|it| matches!(it, Input::Receiving { bytes: 1000, .. }))
    };
    sender.socket.write_all(&[&frame::header(&payload, false)[..], &[7; 1000]].concat()).unwrap();
    let give_up = Instant::now() + Duration::from_secs(20);
    while !is_told() {
        assert!(Instant::now() < give_up);
    }
    assert!(!is_told());
}

#[test]
fn garbage_ends_the_session_and_nothing_else() {
    let mut pair = Pair::new();
    pair.sides[1].dial();
    let mut vandal = pair.sides[1].established.recv().unwrap();
    vandal.socket.write_all(&[0xff; 1000]).unwrap();
    pair.expect([&[Heard::Up(Incarnation(2)), Heard::Down], &[]]);
}

#[test]
fn bytes_slipped_into_an_encrypted_link_end_it() {
    let [_, mut pair] = Pair::linked_each_way();
    pair.sides[1].links.sessions.clear();
    pair.expect([&[Heard::Down], &[]]);
    pair.sides[1].dial();
    let mut vandal = pair.sides[1].established.recv().unwrap();
    // Any sooner, the bytes could arrive with the handshake's last, and end that instead.
    pair.expect([&[Heard::Up(Incarnation(2))], &[]]);
    let forged = [Bytes::from(vec![7; 1000])];
    vandal.socket.write_all(&[&frame::header(&forged, false)[..], &forged[0]].concat()).unwrap();
    pair.expect([&[Heard::Down], &[]]);
}

/// The certificate lasts for an hour.
#[test]
fn a_link_ends_with_its_certificate_whoever_dialled() {
    for side in [0, 1] {
        let [_, mut pair] = Pair::linked_each_way();
        pair.sides[side].dial();
        let links = &mut pair.sides[side].links;
        links.limits.silence = Duration::from_secs(86_400);
        links.tend(pair.now + Duration::from_secs(3000));
        assert_eq!(links.sessions.len(), 1);
        links.tend(pair.now + Duration::from_secs(3700));
        assert_eq!(links.sessions.len(), 0);
    }
}

#[test]
fn a_catch_up_keeps_a_session_with_a_node_that_is_no_neighbour() {
    let mut pair = Pair::linked();
    for (channels, end) in
        [(&[Channel::Live, Channel::Bulk][..], &[][..]), (&[Channel::Live], &[Heard::Down])]
    {
        pair.now += 2 * LINGER;
        for &channel in channels {
            assert!(pair.sides[1].send(channel, "more", pair.now));
            pair.expect([&[Heard::Frame(channel, "more".into())], &[]]);
        }
        let receiver = &mut pair.sides[0];
        receiver.links.tend(pair.now);
        receiver.turn(pair.now);
        assert_eq!(receiver.heard, end);
    }
}
