//! The HTTP client for S3. It gives up a request after a silence, however long the whole takes.
//!
//! The library's own limit on silence counts an upload as one, so uploads have a client that watches their bodies go.
//! The library does not lend out its own, so that one must be given each of its settings again.

use std::convert::Infallible;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::stream::{self, StreamExt, TryStreamExt};
use http_body::Frame;
use http_body_util::{BodyExt, StreamBody};
use object_store::client::{
    DnsResolver, HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse,
    HttpService, ReqwestConnector,
};
use object_store::{ClientConfigKey, ClientOptions};
use rand::seq::SliceRandom;
use reqwest::dns::{Addrs, Name, Resolve, Resolving};
use reqwest::{Body, Certificate, NoProxy, Proxy, header};
use tokio::sync::watch;
use tokio::time::{Instant, sleep_until};

const SILENCE: Duration = Duration::from_secs(60);
const USER_AGENT: &str = concat!("flotilla/", env!("CARGO_PKG_VERSION"));
const PIECE_BYTES: usize = 16 << 10;

#[derive(Debug)]
pub struct Connector;

#[derive(Debug)]
struct Client {
    uploads: reqwest::Client,
    others: HttpClient,
}

impl HttpConnector for Connector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        let patient = options.clone().with_timeout_disabled().with_read_timeout(SILENCE);
        let others = ReqwestConnector::default().connect(&patient)?;
        let failed = |source| object_store::Error::Generic { store: "S3", source };
        Ok(HttpClient::new(Client { uploads: uploader(options).map_err(failed)?, others }))
    }
}

/// It reaches and trusts the storage as the library's client does, but always over HTTP/1.
fn uploader(
    options: &ClientOptions,
) -> Result<reqwest::Client, Box<dyn std::error::Error + Send + Sync>> {
    use ClientConfigKey::*;
    let (mut builder, setting) = (reqwest::Client::builder(), |key| options.get_config_value(&key));
    let is_on = |key| {
        setting(key)
            .is_some_and(|it| ["1", "true", "on", "yes", "y"].contains(&&*it.to_ascii_lowercase()))
    };
    let duration = |key| setting(key).map(|it| humantime::parse_duration(&it)).transpose();
    if let Some(url) = setting(ProxyUrl) {
        let excluded = setting(ProxyExcludes).and_then(|it| NoProxy::from_string(&it));
        builder = builder.proxy(Proxy::all(url)?.no_proxy(excluded));
        let authority = setting(ProxyCaCertificate).map(|it| Certificate::from_pem(it.as_bytes()));
        builder = builder.tls_certs_merge(authority.transpose()?);
    }
    if is_on(NoSystemCertificates) {
        builder = builder.tls_certs_only([]);
    }
    // It is shared out among the name's addresses, so that a silent one leaves time for the next.
    if let Some(limit) = duration(ConnectTimeout)? {
        builder = builder.connect_timeout(limit);
    }
    if let Some(limit) = duration(PoolIdleTimeout)? {
        builder = builder.pool_idle_timeout(limit);
    }
    if let Some(most) = setting(PoolMaxIdlePerHost) {
        builder = builder.pool_max_idle_per_host(most.parse()?);
    }
    let resolver =
        Resolver { given: options.dns_resolver().cloned(), shuffles: is_on(RandomizeAddresses) };
    Ok(builder
        .dns_resolver(resolver)
        .user_agent(setting(UserAgent).unwrap_or_else(|| USER_AGENT.into()))
        .danger_accept_invalid_certs(is_on(AllowInvalidCertificates))
        .https_only(!is_on(AllowHttp))
        .http1_only()
        .build()?)
}

/// If a retry began at the same address, it would never get past one that connects and then says nothing.
struct Resolver {
    /// In place of the system's.
    given: Option<Arc<dyn DnsResolver>>,
    shuffles: bool,
}

impl Resolve for Resolver {
    fn resolve(&self, name: Name) -> Resolving {
        let (given, shuffles) = (self.given.clone(), self.shuffles);
        Box::pin(async move {
            // The URL's port takes the place of 0.
            let mut addresses: Vec<SocketAddr> = match given {
                Some(it) => {
                    it.resolve(name.as_str()).await?.into_iter().map(|ip| (ip, 0).into()).collect()
                }
                None => tokio::net::lookup_host((name.as_str(), 0)).await?.collect(),
            };
            if shuffles {
                addresses.shuffle(&mut rand::rng());
            }
            Ok(Box::new(addresses.into_iter()) as Addrs)
        })
    }
}

#[async_trait]
impl HttpService for Client {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        match request.method() == reqwest::Method::PUT {
            true => upload(&self.uploads, request, SILENCE).await,
            false => self.others.execute(request).await,
        }
    }
}

async fn upload(
    client: &reqwest::Client,
    request: HttpRequest,
    silence: Duration,
) -> Result<HttpResponse, HttpError> {
    let (mut head, body) = request.into_parts();
    head.headers.insert(header::CONTENT_LENGTH, body.content_length().into());
    let blocks: Vec<Bytes> = body.into_data_stream().try_collect().await?;
    let pieces =
        blocks.iter().flat_map(|it| it.chunks(PIECE_BYTES).map(|piece| it.slice_ref(piece)));
    let began = Instant::now();
    let (postpone, deadline) = watch::channel(began + silence);
    let frames = stream::iter(Vec::from_iter(pieces)).map(move |piece| {
        // The last pieces leave the system's buffers unseen, and the slower the link, the later.
        postpone.send_replace(Instant::now() + silence + began.elapsed());
        Ok::<_, Infallible>(Frame::data(piece))
    });
    let request = HttpRequest::from_parts(head, Bytes::new().into());
    let exchange = async {
        let request = request.map(|_| Body::wrap(StreamBody::new(frames))).try_into()?;
        let reply = client.execute(request).await?;
        let (status, headers) = (reply.status(), reply.headers().clone());
        let mut response = HttpResponse::new(reply.bytes().await?.into());
        (*response.status_mut(), *response.headers_mut()) = (status, headers);
        reqwest::Result::Ok(response)
    };
    let silent = async {
        while let Some(at) = { Some(*deadline.borrow()).filter(|&it| it > Instant::now()) } {
            sleep_until(at).await;
        }
    };
    // This kind is retried. A backup may repeat any of its uploads.
    let kind = HttpErrorKind::Request;
    tokio::select! {
        response = exchange => response.map_err(|it| HttpError::new(kind, it.without_url())),
        () = silent => Err(HttpError::new_boxed(kind, "the storage has fallen silent".into())),
    }
}

#[cfg(test)]
mod tests {
    use std::net::{IpAddr, Ipv4Addr};

    use object_store::client::DnsFuture;
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::{TcpListener, TcpSocket, TcpStream};

    use super::*;

    const ADDRESSES: [IpAddr; 3] = [loopback(11), loopback(12), loopback(13)];

    const fn loopback(last: u8) -> IpAddr {
        IpAddr::V4(Ipv4Addr::new(127, 0, 0, last))
    }

    #[derive(Debug)]
    struct ThreeAddresses;

    impl DnsResolver for ThreeAddresses {
        fn resolve(&self, _: &str) -> DnsFuture {
            Box::pin(async { Ok(ADDRESSES.into()) })
        }
    }

    fn install_tls() {
        #[expect(deprecated, reason = "ring has no post-quantum key exchange")]
        rustls::crypto::ring::default_provider().install_default().ok();
    }

    /// Storage that answers only at the last of its addresses. The others queue so many connections, and take none.
    async fn storage(backlog: u32) -> (ClientOptions, u16, [TcpListener; 2]) {
        install_tls();
        let server = TcpListener::bind((ADDRESSES[2], 0)).await.unwrap();
        let port = server.local_addr().unwrap().port();
        tokio::spawn(async move {
            while let Ok((mut stream, _)) = server.accept().await {
                _ = stream.read(&mut [0; 4096]).await;
                _ = stream
                    .write_all(b"HTTP/1.1 200 OK\r\ncontent-length: 0\r\nconnection: close\r\n\r\n")
                    .await;
            }
        });
        let others = [0, 1].map(|at| {
            let socket = TcpSocket::new_v4().unwrap();
            socket.bind((ADDRESSES[at], port).into()).unwrap();
            socket.listen(backlog).unwrap()
        });
        // With a proxy that is not used, none from the environment is.
        let options = ClientOptions::new()
            .with_proxy_url(format!("http://127.0.0.13:{port}"))
            .with_proxy_excludes("storage.test");
        (options.with_allow_http(true).with_dns_resolver(Arc::new(ThreeAddresses)), port, others)
    }

    fn request(method: reqwest::Method, port: u16) -> HttpRequest {
        let mut request = HttpRequest::new(Bytes::new().into());
        (*request.method_mut(), *request.uri_mut()) =
            (method, format!("http://storage.test:{port}/").parse().unwrap());
        request
    }

    #[tokio::test]
    async fn uploads_and_downloads_get_past_addresses_that_are_switched_off() {
        let (options, port, silent) = storage(0).await;
        // A listener whose queue is full drops every attempt to connect.
        let fill = silent.iter().map(|it| TcpStream::connect(it.local_addr().unwrap()));
        let _queued = futures::future::try_join_all(fill).await.unwrap();
        let in_order = options.with_config(ClientConfigKey::RandomizeAddresses, "false");
        let client = Connector.connect(&in_order).unwrap();
        let [up, down] = [reqwest::Method::PUT, reqwest::Method::GET]
            .map(|it| client.execute(request(it, port)));
        let (up, down) = tokio::join!(up, down);
        assert!(up.unwrap().status().is_success() && down.unwrap().status().is_success());
    }

    #[tokio::test]
    async fn an_uploads_retries_get_past_addresses_that_connect_and_say_nothing() {
        let (options, port, _frozen) = storage(1024).await;
        let client = uploader(&options).unwrap();
        let attempt =
            || upload(&client, request(reqwest::Method::PUT, port), Duration::from_secs(2));
        let attempts = futures::future::join_all((0..100).map(|_| attempt())).await;
        assert!(attempts.iter().any(Result::is_ok), "each began at the first address");
    }

    #[tokio::test]
    async fn an_upload_that_is_never_answered_is_given_up() {
        install_tls();
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let mut request = HttpRequest::new(vec![0; 100].into());
        *request.uri_mut() = format!("http://{}/", listener.local_addr().unwrap()).parse().unwrap();
        let client = reqwest::Client::builder().no_proxy().build().unwrap();
        let error = upload(&client, request, Duration::from_millis(100)).await.unwrap_err();
        assert!(error.to_string().contains("fallen silent"), "{error}");
    }
}
