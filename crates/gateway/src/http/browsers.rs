//! Keeps web pages that were not invited away from the cluster, and stored bytes from becoming a page.

use std::net::IpAddr;

use axum::http::uri::Authority;
use axum::http::{HeaderMap, HeaderName, HeaderValue, Method, Request, StatusCode, Uri, header};
use axum::response::{IntoResponse, Response};

use super::WithHeader;
use crate::Settings;
use crate::failure::Failure;

/// Nothing is cached, since a record may be erased, and a token revoked.
const ALWAYS: [(HeaderName, &str); 4] = [
    (header::CACHE_CONTROL, "no-cache, no-store"),
    (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
    (header::CONTENT_SECURITY_POLICY, "sandbox; default-src 'none'"),
    (HeaderName::from_static("cross-origin-resource-policy"), "same-origin"),
];

/// The reply to a request that is to reach no route.
pub fn intercept<B>(settings: &Settings, request: &Request<B>) -> Option<Response> {
    let refuse = |why| Some(Failure::new(StatusCode::FORBIDDEN, why).into_response());
    let headers = request.headers();
    if settings.only_local_hosts && host(request.uri(), headers).is_none_or(|it| !is_local(&it)) {
        // A page's own name can be made to resolve to this machine.
        refuse("this gateway asks for no token, so it answers only as localhost")
    } else if request.method() == Method::OPTIONS {
        // A browser heeds these only if `finish` allows its origin. `*` does not cover the first header.
        let preflight = (StatusCode::NO_CONTENT.into_response())
            .with(header::ACCESS_CONTROL_ALLOW_METHODS, "GET, HEAD, PUT, POST, DELETE")
            .with(header::ACCESS_CONTROL_ALLOW_HEADERS, "authorization, *")
            .with(header::ACCESS_CONTROL_MAX_AGE, 600);
        Some(preflight)
    } else if headers.contains_key(header::ORIGIN) && allowed_origin(settings, headers).is_none() {
        // A browser sends some POSTs without asking first.
        refuse("pages of this origin may not call the gateway; see --allow-origin")
    } else {
        None
    }
}

pub fn allowed_origin(settings: &Settings, headers: &HeaderMap) -> Option<HeaderValue> {
    let origin = headers.get(header::ORIGIN)?;
    settings.origins.iter().any(|it| it == "*" || it == origin).then(|| origin.clone())
}

pub fn finish(mut response: Response, allowed_origin: Option<HeaderValue>) -> Response {
    let headers = response.headers_mut();
    for (name, value) in ALWAYS {
        headers.insert(name, HeaderValue::from_static(value));
    }
    if let Some(origin) = allowed_origin {
        headers.insert(header::ACCESS_CONTROL_ALLOW_ORIGIN, origin);
        headers.insert(header::ACCESS_CONTROL_EXPOSE_HEADERS, HeaderValue::from_static("*"));
    }
    response
}

/// HTTP/2 has it in the URI, and HTTP/1 in a header.
pub fn host(uri: &Uri, headers: &HeaderMap) -> Option<Authority> {
    uri.authority().cloned().or_else(|| headers.get(header::HOST)?.as_bytes().try_into().ok())
}

fn is_local(authority: &Authority) -> bool {
    let host = authority.host().trim_matches(['[', ']']);
    host.eq_ignore_ascii_case("localhost") || host.parse().is_ok_and(|ip: IpAddr| ip.is_loopback())
}
