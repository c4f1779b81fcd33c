//! Each end is tested against rustls's own records, so that two like mistakes cannot cancel out.

use std::sync::Arc;
use std::time::Duration;

use rustls::crypto::CryptoProvider;
use rustls::{ClientConfig, ServerConfig, SupportedCipherSuite};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpListener;
use tokio_rustls::{TlsAcceptor, TlsConnector, TlsStream};

use super::*;
use crate::files::{CA_CERT, File, NODE_CERT, NODE_KEY};
use crate::{Authority, NODE_NAME, tls};

pub(super) type Reference = TlsStream<TcpStream>;

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Side {
    Client,
    Server,
}

/// Of the authority, a node and its key.
fn files() -> [File; 3] {
    let (dir, lifetime) = (tempfile::tempdir().unwrap(), Duration::from_secs(3600));
    Authority::create(dir.path(), lifetime).unwrap().issue_node(dir.path(), &[], lifetime).unwrap();
    [CA_CERT, NODE_CERT, NODE_KEY].map(|name| File::read(&dir.path().join(name)).unwrap())
}

fn configs() -> (ClientConfig, tls::Acceptor) {
    let [ca, node, key] = files();
    let client = tls::client_config(&ca, Some((&node, &key))).unwrap();
    (client, tls::Acceptor::new([&ca, &node, &key], &[]).unwrap())
}

async fn sockets() -> (TcpStream, TcpStream) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let near = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
    let far = listener.accept().await.unwrap().0;
    [&near, &far].iter().for_each(|it| it.set_nodelay(true).unwrap());
    (near, far)
}

/// Our end is on `side`. The other has only the one cipher, and as a server it sends tickets.
pub(super) async fn pair_with(side: Side, suite: SupportedCipherSuite) -> (Box<Tls>, Reference) {
    let (near, far) = sockets().await;
    let provider =
        Arc::new(CryptoProvider { cipher_suites: vec![suite], ..(*tls::provider()).clone() });
    let key = rcgen::KeyPair::generate().unwrap();
    let certificate = rcgen::CertificateParams::new([NODE_NAME.into()]).unwrap().self_signed(&key);
    let (certificate, mut roots) =
        (certificate.unwrap().der().clone(), rustls::RootCertStore::empty());
    roots.add(certificate.clone()).unwrap();
    let serving = |provider| {
        let builder =
            ServerConfig::builder_with_provider(provider).with_safe_default_protocol_versions();
        let key = key.serialize_der().try_into().unwrap();
        builder
            .unwrap()
            .with_no_client_auth()
            .with_single_cert(vec![certificate.clone()], key)
            .unwrap()
    };
    let dialling = |provider| {
        let builder =
            ClientConfig::builder_with_provider(provider).with_safe_default_protocol_versions();
        builder.unwrap().with_root_certificates(roots.clone()).with_no_client_auth()
    };
    if side == Side::Client {
        let mut ours = dialling(tls::provider());
        ours.enable_secret_extraction = true;
        let theirs = TlsAcceptor::from(Arc::new(serving(provider))).accept(far);
        let (ours, theirs) = tokio::join!(Tls::connect(near, ours.into(), tls::GRPC), theirs);
        return (ours.unwrap(), theirs.unwrap().into());
    }
    let mut ours = serving(tls::provider());
    ours.enable_secret_extraction = true;
    let theirs = TlsConnector::from(Arc::new(dialling(provider)));
    let theirs = theirs.connect(NODE_NAME.try_into().unwrap(), near);
    let usual = Arc::new(ours);
    let acceptor = tls::Acceptor { with_every_group: usual.clone(), usual };
    let (ours, theirs) = tokio::join!(Tls::accept(far, acceptor), theirs);
    (ours.unwrap(), theirs.unwrap().into())
}

pub(super) async fn pair(side: Side) -> (Box<Tls>, Reference) {
    pair_with(side, tls::provider().cipher_suites[0]).await
}

/// Both ends are ours.
pub(super) async fn own_pair() -> [Box<Tls>; 2] {
    let ((client, server), (near, far)) = (configs(), sockets().await);
    let (client, server) =
        tokio::join!(Tls::connect(near, client.into(), tls::GRPC), Tls::accept(far, server));
    [client.unwrap(), server.unwrap()]
}

pub(super) async fn pass(
    bytes: &[u8],
    from: &mut (impl AsyncWrite + Unpin),
    to: &mut (impl AsyncRead + Unpin),
) {
    let mut got = vec![0; bytes.len()];
    let send = async {
        from.write_all(bytes).await?;
        from.flush().await
    };
    tokio::try_join!(send, to.read_exact(&mut got)).unwrap();
    assert!(got == bytes, "{} bytes were altered", bytes.len());
}

#[tokio::test]
async fn data_of_any_length_passes_both_ways_with_each_cipher_and_ends_cleanly() {
    let bytes = Vec::from_iter((0..8 << 20).map(|it: u32| (it % 251) as u8));
    for suite in tls::provider().cipher_suites.clone() {
        for side in [Side::Client, Side::Server] {
            let (mut ours, mut theirs) = pair_with(side, suite).await;
            // The first is a zero, which must not be taken for padding. The last fills the sockets.
            for length in [1, 300, 16_383, 16_384, 16_385, 32_768, 70_000, bytes.len()] {
                pass(&bytes[..length], &mut ours, &mut theirs).await;
                pass(&bytes[..length], &mut theirs, &mut ours).await;
            }
            tokio::try_join!(ours.shutdown(), theirs.shutdown()).unwrap();
            assert_eq!(
                ours.read(&mut [0]).await.unwrap() + theirs.read(&mut [0]).await.unwrap(),
                0
            );
        }
    }
}

#[tokio::test]
async fn a_reader_with_little_room_gets_the_rest_later_and_then_learns_of_a_cut() {
    let (mut ours, mut theirs) = pair(Side::Server).await;
    theirs.write_all(b"all hands on deck").await.unwrap();
    theirs.get_mut().0.shutdown().await.unwrap();
    for &byte in b"all hands on deck" {
        assert_eq!(ours.read_u8().await.unwrap(), byte);
    }
    assert_eq!(ours.read(&mut [0]).await.unwrap_err().kind(), ErrorKind::UnexpectedEof);
}

#[tokio::test]
async fn data_that_comes_with_the_end_of_the_handshake_is_kept() {
    let ((client, server), (near, far)) = (configs(), sockets().await);
    let server = tokio::spawn(Tls::accept(far, server));
    // On this one thread, both are sent before the server has its next turn.
    let mut client = Tls::connect(near, client.into(), tls::GRPC).await.unwrap();
    client.write_all(b"ahoy").await.unwrap();
    assert_eq!(server.await.unwrap().unwrap().session.unread, b"ahoy");
}

#[tokio::test]
async fn an_end_whose_certificate_is_refused_is_told_why() {
    let ((_, server), (near, far)) = (configs(), sockets().await);
    let (dir, lifetime) = (tempfile::tempdir().unwrap(), Duration::from_secs(3600));
    Authority::create(dir.path(), lifetime).unwrap().issue_node(dir.path(), &[], lifetime).unwrap();
    let other = crate::Security::open(dir.path()).unwrap().dialer();
    let (client, server) = tokio::join!(other.open_grpc(near), Tls::accept(far, server));
    assert!(client.unwrap_err().to_string().contains("invalid peer certificate"));
    assert!(server.unwrap_err().to_string().contains("received fatal alert"));
}

#[tokio::test]
async fn a_server_that_speaks_no_tls_is_not_waited_for() {
    let ((client, _), (near, mut far)) = (configs(), sockets().await);
    far.write_all(b"HTTP/1.1 400").await.unwrap();
    let refusal = Tls::connect(near, client.into(), tls::GRPC).await.unwrap_err();
    assert_eq!(refusal.kind(), ErrorKind::InvalidData);
}

#[tokio::test]
async fn the_key_exchange_is_the_one_that_the_client_begins_with_and_p384_only_if_it_has_no_other()
{
    use rustls::crypto::ring::kx_group::{SECP256R1, SECP384R1, X25519};
    use rustls::pki_types::pem::PemObject;

    let ([ca, node, key], mut roots) = (files(), rustls::RootCertStore::empty());
    roots.add(CertificateDer::from_pem_slice(ca.text.as_bytes()).unwrap()).unwrap();
    let acceptor = tls::Acceptor::new([&ca, &node, &key], &[]).unwrap();
    for kx_groups in
        [vec![X25519, SECP256R1, SECP384R1], vec![SECP256R1, SECP384R1, X25519], vec![SECP384R1]]
    {
        let (first, (near, far)) = (kx_groups[0].name(), sockets().await);
        let provider = CryptoProvider { kx_groups, ..(*tls::provider()).clone() };
        let config = ClientConfig::builder_with_provider(provider.into())
            .with_safe_default_protocol_versions();
        let config = config.unwrap().with_root_certificates(roots.clone()).with_no_client_auth();
        let client =
            TlsConnector::from(Arc::new(config)).connect(NODE_NAME.try_into().unwrap(), near);
        let (mut client, mut server) =
            tokio::try_join!(client, Tls::accept(far, acceptor.clone())).unwrap();
        let state = client.get_ref().1;
        assert_eq!(state.negotiated_key_exchange_group().unwrap().name(), first);
        assert_eq!(state.handshake_kind(), Some(rustls::HandshakeKind::Full));
        pass(b"ahoy", &mut client, &mut server).await;
    }
}
