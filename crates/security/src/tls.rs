//! TLS 1.3 settings, and what a certificate proves.
//!
//! One authority signs for nodes and clients. A node's certificate differs in two ways, and needs
//! both: it may serve, and it has the DNS name [`NODE_NAME`]. Sessions are never resumed, so every
//! connection is judged by the files as they are now.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use rustls::client::WebPkiServerVerifier;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::crypto::CryptoProvider;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use rustls::server::WebPkiClientVerifier;
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::{
    ClientConfig, DigitallySignedStruct, DistinguishedName, NamedGroup, RootCertStore,
    ServerConfig, SignatureScheme,
};
use tokio_util::either::Either;
use x509_parser::prelude::{ASN1Time, FromDer, GeneralName, X509Certificate};

use crate::Stream;
use crate::files::{File, SetupError};

/// In every node's certificate, and in no client's.
pub const NODE_NAME: &str = "node.flotilla.internal";

/// The protocols that a connection to a node's main port can ask for.
pub const GRPC: &[u8] = b"h2";
pub const LINK: &[u8] = b"flotilla-link";

/// Of the certificates that may come after the other end's own.
const MOST_ISSUERS: usize = 4;

/// Whether an encrypted connection has asked to be a link between nodes.
pub fn is_link(stream: &Stream) -> bool {
    matches!(stream, Either::Right(tls) if tls.protocol == LINK)
}

/// Whether the first bytes of a connection name the protocol of links. It is a guess, good only for ordering work.
pub fn asks_for_link(hello: &[u8]) -> bool {
    hello.windows(LINK.len()).any(|it| it == LINK)
}

/// When the first of the certificates that the other end has shown expires.
pub fn expiry(stream: &Stream) -> Option<SystemTime> {
    let Either::Right(tls) = stream else { return None };
    ends(&tls.certificates).min()
}

/// When the first of a node's certificates expires, or the last of the authorities that it trusts. While
/// an authority is being replaced, the old one's end does not matter.
pub fn end_of_chain(ca: &File, node: &File) -> Option<SystemTime> {
    let last_authority = ends(&certificates(ca).ok()?).max();
    ends(&certificates(node).ok()?).chain(last_authority).min()
}

fn ends(certificates: &[CertificateDer]) -> impl Iterator<Item = SystemTime> {
    let parsed = certificates.iter().filter_map(|it| X509Certificate::from_der(it).ok());
    let last_seconds = parsed.map(|(_, certificate)| certificate.validity().not_after);
    last_seconds.map(|it| SystemTime::from(it.to_datetime()) + Duration::from_secs(1))
}

/// What the other end of a connection has proved.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Peer {
    /// It did not use TLS, so not even a token is accepted from it.
    Plaintext,
    Anonymous,
    Client(String),
    Node,
}

impl Peer {
    /// `certificate` must have been verified.
    pub(crate) fn of(certificate: &CertificateDer) -> Peer {
        let Ok((_, certificate)) = X509Certificate::from_der(certificate) else {
            return Peer::Anonymous;
        };
        let usage = certificate.extended_key_usage().ok().flatten();
        let names = certificate.subject_alternative_name().ok().flatten();
        let node_name = GeneralName::DNSName(NODE_NAME);
        if usage.is_some_and(|usage| usage.value.server_auth)
            && names.is_some_and(|names| names.value.general_names.contains(&node_name))
        {
            return Peer::Node;
        }
        let name = certificate.subject().iter_common_name().next();
        let name = name.and_then(|name| name.as_str().ok());
        name.map_or(Peer::Anonymous, |name| Peer::Client(name.into()))
    }
}

/// `identity` is a certificate and its key.
pub fn client_config(
    ca: &File,
    identity: Option<(&File, &File)>,
) -> Result<ClientConfig, SetupError> {
    let verifier = WebPkiServerVerifier::builder_with_provider(roots(ca)?.into(), provider())
        .build()
        .map_err(|error| ca.error(error))?;
    let builder = ClientConfig::builder_with_provider(provider())
        .with_protocol_versions(&[&rustls::version::TLS13])
        .expect("the provider has TLS 1.3")
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(ShortChains(verifier)));
    let mut config = match identity {
        None => builder.with_no_client_auth(),
        Some((certificate, key)) => builder
            .with_client_auth_cert(certificates(certificate)?, private_key(key)?)
            .map_err(|error| mismatch(key, error))?,
    };
    config.resumption = rustls::client::Resumption::disabled();
    config.enable_secret_extraction = true;
    Ok(config)
}

/// A node refuses an expired certificate only by hanging up, which tells its owner nothing.
pub fn check_not_expired(file: &File) -> Result<(), SetupError> {
    let chain = certificates(file)?;
    let (_, certificate) = X509Certificate::from_der(&chain[0]).map_err(|it| file.error(it))?;
    let end = certificate.validity().not_after;
    if end < ASN1Time::now() {
        return Err(file.error(format!("expired on {end}; renew it with `flotilla cert client`")));
    }
    Ok(())
}

/// How a port answers a handshake.
///
/// A rustls server chooses P-384 for the key exchange whenever both ends know it, whatever their order. That costs
/// each of them several times the CPU of the rest of the handshake, and a round trip to ask the client for another key.
/// So only a client that knows no other group is answered by settings that have it.
#[derive(Clone)]
pub struct Acceptor {
    pub(crate) usual: Arc<ServerConfig>,
    pub(crate) with_every_group: Arc<ServerConfig>,
}

impl Acceptor {
    /// Refuses a certificate that other nodes would refuse.
    pub fn new(files: [&File; 3], protocols: &[&[u8]]) -> Result<Acceptor, SetupError> {
        let mut usual = CryptoProvider::clone(&provider());
        usual.kx_groups.retain(|group| group.name() != NamedGroup::secp384r1);
        let config = |provider| {
            let mut config = server_config(files, provider)?;
            config.alpn_protocols = protocols.iter().map(|it| it.to_vec()).collect();
            Ok(Arc::new(config))
        };
        Ok(Acceptor { usual: config(usual.into())?, with_every_group: config(provider())? })
    }
}

fn server_config(
    [ca, node, key]: [&File; 3],
    provider: Arc<CryptoProvider>,
) -> Result<ServerConfig, SetupError> {
    // A client may have a token instead of a certificate.
    let verifier = WebPkiClientVerifier::builder_with_provider(roots(ca)?.into(), provider.clone())
        .allow_unauthenticated()
        .build()
        .map_err(|error| ca.error(error))?;
    let (verifier, chain) = (Arc::new(ShortChains(verifier)), certificates(node)?);
    let verified = verifier.verify_client_cert(&chain[0], &chain[1..], UnixTime::now());
    verified.map_err(|error| node.error(format!("other nodes would not trust it ({error})")))?;
    if Peer::of(&chain[0]) != Peer::Node {
        return Err(node.error("not a node's certificate; make one with `flotilla cert node`"));
    }
    let mut config = ServerConfig::builder_with_provider(provider)
        .with_protocol_versions(&[&rustls::version::TLS13])
        .expect("the provider has TLS 1.3")
        .with_client_cert_verifier(verifier)
        .with_single_cert(chain, private_key(key)?)
        .map_err(|error| mismatch(key, error))?;
    config.send_tls13_tickets = 0;
    config.enable_secret_extraction = true;
    Ok(config)
}

/// The search for a path tries the issuers in every order, and nothing can interrupt it. A stranger who
/// sent enough of them could make it take seconds.
#[derive(Debug)]
struct ShortChains<V: ?Sized>(Arc<V>);

fn check_length(issuers: &[CertificateDer]) -> Result<(), rustls::Error> {
    if issuers.len() > MOST_ISSUERS {
        let why = format!("too many certificates: only {MOST_ISSUERS} may follow the first");
        return Err(rustls::Error::General(why));
    }
    Ok(())
}

impl ClientCertVerifier for ShortChains<dyn ClientCertVerifier> {
    fn verify_client_cert(
        &self,
        certificate: &CertificateDer,
        issuers: &[CertificateDer],
        now: UnixTime,
    ) -> Result<ClientCertVerified, rustls::Error> {
        check_length(issuers)?;
        self.0.verify_client_cert(certificate, issuers, now)
    }

    fn client_auth_mandatory(&self) -> bool {
        self.0.client_auth_mandatory()
    }

    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        self.0.root_hint_subjects()
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        self.0.verify_tls12_signature(message, certificate, signature)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        self.0.verify_tls13_signature(message, certificate, signature)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.0.supported_verify_schemes()
    }
}

impl ServerCertVerifier for ShortChains<WebPkiServerVerifier> {
    fn verify_server_cert(
        &self,
        certificate: &CertificateDer,
        issuers: &[CertificateDer],
        name: &ServerName,
        ocsp_response: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, rustls::Error> {
        check_length(issuers)?;
        self.0.verify_server_cert(certificate, issuers, name, ocsp_response, now)
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        self.0.verify_tls12_signature(message, certificate, signature)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        self.0.verify_tls13_signature(message, certificate, signature)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.0.supported_verify_schemes()
    }
}

#[expect(
    deprecated,
    reason = "ring has no post-quantum key exchange; docs/operating/security.md says so"
)]
/// A dialer agrees on its key in the first of these groups. The library would begin with P-384, the dearest by far.
/// It would also begin with AES-256, although these groups and our certificates have only the strength of AES-128.
pub(crate) fn provider() -> Arc<CryptoProvider> {
    use rustls::crypto::ring::{cipher_suite, default_provider, kx_group};
    let kx_groups = vec![kx_group::X25519, kx_group::SECP256R1, kx_group::SECP384R1];
    let cipher_suites = vec![
        cipher_suite::TLS13_AES_128_GCM_SHA256,
        cipher_suite::TLS13_AES_256_GCM_SHA384,
        cipher_suite::TLS13_CHACHA20_POLY1305_SHA256,
    ];
    Arc::new(CryptoProvider { kx_groups, cipher_suites, ..default_provider() })
}

fn roots(ca: &File) -> Result<RootCertStore, SetupError> {
    let mut roots = RootCertStore::empty();
    for certificate in certificates(ca)? {
        roots.add(certificate).map_err(|error| ca.error(error))?;
    }
    Ok(roots)
}

/// At least one.
fn certificates(file: &File) -> Result<Vec<CertificateDer<'static>>, SetupError> {
    let all: Result<Vec<_>, _> = CertificateDer::pem_slice_iter(file.text.as_bytes()).collect();
    all.ok().filter(|all| !all.is_empty()).ok_or_else(|| file.error("not a certificate in PEM"))
}

fn private_key(file: &File) -> Result<PrivateKeyDer<'static>, SetupError> {
    PrivateKeyDer::from_pem_slice(file.text.as_bytes())
        .map_err(|_| file.error("not a private key in PEM"))
}

fn mismatch(key: &File, error: rustls::Error) -> SetupError {
    key.error(format!("not usable with its certificate ({error})"))
}

#[cfg(test)]
mod tests {
    use std::path::{Path, PathBuf};

    use rcgen::ExtendedKeyUsagePurpose::{ClientAuth, ServerAuth};
    use tokio::net::TcpStream;

    use super::*;

    /// Issues a node's files in `dir`, and returns the paths of the authority, a maze and its key.
    /// Each of the first dozen could have issued any other, and the rest are read at every step.
    fn maze(dir: &Path) -> [PathBuf; 3] {
        let lifetime = Duration::from_secs(3600);
        let authority = crate::Authority::create(dir, lifetime).unwrap();
        authority.issue_node(dir, &[], lifetime).unwrap();
        let keys = [(); 150].map(|()| rcgen::KeyPair::generate().unwrap());
        let chain = keys.iter().enumerate().map(|(place, key)| {
            let mut params = rcgen::CertificateParams::default();
            let name = if place <= 12 { "maze" } else { "wall" };
            params.distinguished_name.push(rcgen::DnType::CommonName, name);
            if place > 0 {
                params.is_ca = rcgen::IsCa::Ca(rcgen::BasicConstraints::Unconstrained);
            }
            params.self_signed(key).unwrap().pem()
        });
        let [ca, certificate, key] = ["ca.crt", "it.crt", "it.key"].map(|it| dir.join(it));
        std::fs::write(&certificate, String::from_iter(chain)).unwrap();
        std::fs::write(&key, keys[0].serialize_pem()).unwrap();
        [ca, certificate, key]
    }

    #[tokio::test]
    async fn a_maze_of_certificates_is_not_searched() {
        let dir = tempfile::tempdir().unwrap();
        let [ca, certificate, key] = maze(dir.path());
        let stranger = crate::Dialer::with_certificate(&ca, &certificate, &key).unwrap();

        let node = crate::Security::open(dir.path()).unwrap();
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let near = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let (far, began) = (listener.accept().await.unwrap().0, std::time::Instant::now());
        let (_, verdict) =
            tokio::join!(stranger.open_link(near), node.accept(far, crate::Port::Main));
        let refusal = verdict.unwrap_err().to_string();
        assert!(refusal.contains("too many"), "{refusal}, after {:?}", began.elapsed());
    }

    #[tokio::test]
    async fn a_maze_at_an_address_that_is_dialled_is_not_searched() {
        let dir = tempfile::tempdir().unwrap();
        let [ca, chain, key] = maze(dir.path()).map(|path| File::read(&path).unwrap());
        let mut config = ServerConfig::builder_with_provider(provider())
            .with_safe_default_protocol_versions()
            .unwrap()
            .with_no_client_auth()
            .with_single_cert(certificates(&chain).unwrap(), private_key(&key).unwrap())
            .unwrap();
        config.alpn_protocols.push(LINK.into());
        let stranger = tokio_rustls::TlsAcceptor::from(Arc::new(config));

        let dialer = crate::Dialer::new(client_config(&ca, None).unwrap());
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let near = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let (far, began) = (listener.accept().await.unwrap().0, std::time::Instant::now());
        let (verdict, _) = tokio::join!(dialer.open_link(near), stranger.accept(far));
        let refusal = verdict.unwrap_err().to_string();
        assert!(refusal.contains("too many"), "{refusal}, after {:?}", began.elapsed());
    }

    #[tokio::test]
    async fn the_hello_of_a_client_that_has_hung_up_is_not_answered() {
        use tokio::io::{AsyncReadExt, AsyncWriteExt, Interest};

        let dir = tempfile::tempdir().unwrap();
        let ca = File::read(&maze(dir.path())[0]).unwrap();
        let (config, mut hello) = (client_config(&ca, None).unwrap(), Vec::new());
        let client = rustls::ClientConnection::new(config.into(), NODE_NAME.try_into().unwrap());
        client.unwrap().write_tls(&mut hello).unwrap();

        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut near = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        near.write_all(&hello).await.unwrap();
        near.shutdown().await.unwrap();
        let far = listener.accept().await.unwrap().0;
        while !far.ready(Interest::READABLE).await.unwrap().is_read_closed() {
            tokio::task::yield_now().await;
        }
        let node = crate::Security::open(dir.path()).unwrap();
        node.accept(far, crate::Port::Main).await.unwrap_err();
        let mut answer = Vec::new();
        _ = near.read_to_end(&mut answer).await;
        assert_eq!(answer.len(), 0);
    }

    #[test]
    fn a_dialer_offers_the_cheapest_key_exchange_first() {
        assert_eq!(provider().kx_groups[0].name(), rustls::NamedGroup::X25519);
    }

    #[test]
    fn only_a_certificate_with_both_marks_is_a_nodes() {
        let is_node = |name: &str, usages: &[_]| {
            let mut params = rcgen::CertificateParams::new([name.to_owned()]).unwrap();
            params.distinguished_name.push(rcgen::DnType::CommonName, NODE_NAME);
            params.extended_key_usages = usages.to_vec();
            let key = rcgen::KeyPair::generate().unwrap();
            Peer::of(params.self_signed(&key).unwrap().der()) == Peer::Node
        };
        assert!(is_node(NODE_NAME, &[ServerAuth, ClientAuth]));
        assert!(!is_node(NODE_NAME, &[ClientAuth]));
        assert!(!is_node(NODE_NAME, &[]));
        assert!(!is_node("*.flotilla.internal", &[ServerAuth, ClientAuth]));
    }
}
