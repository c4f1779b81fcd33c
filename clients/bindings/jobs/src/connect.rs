//! A client's settings, and its first connection.

use std::path::Path;
use std::time::Duration;

use flotilla_client::{Client, Dialer, Options, Token};

use crate::Failure;

pub struct Settings {
    pub timeout: Duration,
    pub tls_ca: Option<String>,
    pub tls_cert: Option<String>,
    pub tls_key: Option<String>,
    pub token: Option<String>,
}

pub async fn connect(addrs: &[String], settings: &Settings) -> Result<Client, Failure> {
    let invalid = |why: String| Failure::local("INVALID", &why);
    flotilla_client::parse_address(addrs).map_err(invalid)?;
    let timeout = settings.timeout;
    let options =
        Options { timeout, dialer: dialer(settings).map_err(invalid)?, ..Options::default() };
    Client::connect(addrs, options).await.map_err(|error| {
        let reason = if error.is_unauthenticated() { "UNAUTHENTICATED" } else { "CANNOT_CONNECT" };
        Failure::local(reason, &error.to_string())
    })
}

fn dialer(Settings { tls_ca, tls_cert, tls_key, token, .. }: &Settings) -> Result<Dialer, String> {
    let garbled = "the token is empty or garbled: it cannot have a space or an accent in it";
    let token = token.as_deref().map(|text| Token::parse(text).ok_or(garbled)).transpose()?;
    let [ca, cert, key] = [tls_ca, tls_cert, tls_key].map(|path| path.as_deref().map(Path::new));
    let dialer = match (ca, token, cert, key) {
        (None, None, None, None) => Ok(Dialer::default()),
        (None, ..) => return Err("a token or certificate needs tlsCa".into()),
        (Some(ca), Some(token), ..) => Dialer::with_token(ca, &token),
        (Some(ca), None, Some(cert), Some(key)) => Dialer::with_certificate(ca, cert, key),
        (Some(ca), None, None, None) => Dialer::anonymous(ca),
        _ => return Err("tlsCert and tlsKey go together".into()),
    };
    dialer.map_err(|error| error.to_string())
}
