//! What one connection's HTTP/2 asks of the node: whether to refuse a call, and whether it is a [row](crate::api::rows).
//!
//! A client sends the same credentials and names with call after call. What those allow is worked out once, by
//! the [checks](Connection::check) that every other call goes through, and stands until the map or a pass changes.

use std::sync::Arc;
use std::time::Duration;

use flotilla_http2::{Glance, Incoming, Refusal, Service, Start, Turn};
use flotilla_multiraft::admission::Permit;
use flotilla_proto::status_from_error;
use flotilla_security::Role;
use flotilla_types::prefetch::{Reach, prefetch};
use futures::future::BoxFuture;
use hyper::{Request, Response};
use tonic::metadata::MetadataMap;

use crate::api::grpc::methods::Kind;
use crate::api::rows::{Opening, RELAY, Round, Row, Terms, Unary};
use crate::api::{FINGERPRINT, parse_timeout};
use crate::server::connection::{Answer, Checked, Connection, STREAM};
use crate::server::limits::screen::Screen;

/// Enough for a few users behind a proxy. The calls of any others are checked afresh.
const MOST_REMEMBERED: usize = 8;
/// Terms with longer headers are not remembered.
const SIGNATURE_BYTES: usize = 384;

pub struct Client {
    connection: Arc<Connection>,
    screen: Screen,
    /// The oldest first.
    remembered: Vec<(Box<[u8]>, Arc<Terms>)>,
    /// See [`Round::follow_map`].
    map: u64,
}

/// Whether a call writes, and all its headers that bear on its terms.
struct Signature {
    bytes: [u8; SIGNATURE_BYTES],
    /// It goes on counting what does not fit.
    length: usize,
}

impl Default for Signature {
    fn default() -> Signature {
        Signature { bytes: [0; SIGNATURE_BYTES], length: 0 }
    }
}

impl Signature {
    #[inline]
    fn add(&mut self, text: &[u8]) {
        if let Some(room) = self.bytes.get_mut(self.length..self.length + text.len()) {
            room.copy_from_slice(text);
        }
        self.length += text.len();
    }

    /// `None` if it is too long.
    fn whole(&self) -> Option<&[u8]> {
        self.bytes.get(..self.length)
    }
}

/// What one pass over a call's headers finds.
#[derive(Default)]
struct Headers<'a> {
    path: &'a [u8],
    timeout: Option<&'a [u8]>,
    fingerprint: Option<&'a [u8]>,
    signature: Signature,
}

impl<'a> Headers<'a> {
    fn of(call: &'a Glance) -> Headers<'a> {
        let mut it = Headers::default();
        for (name, value) in call.fields() {
            match name {
                b":path" => it.path = value,
                b"grpc-timeout" => _ = it.timeout.get_or_insert(value),
                _ if name == FINGERPRINT.as_bytes() => _ = it.fingerprint.get_or_insert(value),
                b":method" | b"content-type" | b"authorization" => it.sign(name, value),
                _ if name.starts_with(b"flotilla-") => it.sign(name, value),
                _ => {}
            }
        }
        it
    }

    /// Neither can hold a line break.
    fn sign(&mut self, name: &[u8], value: &[u8]) {
        for text in [name, value] {
            self.signature.add(text);
            self.signature.add(b"\n");
        }
    }
}

/// It takes as long wherever they differ, since a proxy's users may not learn each other's tokens.
fn are_equal(one: &[u8], other: &[u8]) -> bool {
    one.len() == other.len() && one.iter().zip(other).fold(0, |all, (a, b)| all | (a ^ b)) == 0
}

impl Client {
    pub fn new(connection: Arc<Connection>) -> Client {
        let screen = Screen::new(connection.slot.clone(), connection.account.clone());
        Client { connection, screen, remembered: Vec::new(), map: 0 }
    }

    /// Starts to load what a unary call needs, if it has made any.
    #[inline]
    pub fn prefetch(&self, reach: Reach) {
        match reach {
            _ if self.remembered.is_empty() => {}
            Reach::Near => {
                prefetch(&self.connection.slot);
                prefetch(&self.remembered[..self.remembered.len().min(2)]);
                self.screen.prefetch(reach);
            }
            Reach::Far => {
                self.screen.prefetch(reach);
                for (signature, terms) in self.remembered.iter().take(2) {
                    prefetch(&**signature);
                    prefetch(&**terms);
                }
            }
        }
    }

    fn begin_unary(
        &mut self,
        kind: Kind,
        headers: &mut Headers,
        call: &Glance,
        round: &mut Round,
    ) -> Option<Start<Client>> {
        headers.signature.add(&[kind.is_write().into()]);
        let (&Headers { timeout, fingerprint, .. }, signature) =
            (&*headers, headers.signature.whole());
        let map = round.follow_map();
        if std::mem::replace(&mut self.map, map) != map {
            self.remembered.clear();
        }
        let known = signature.and_then(|signature| {
            self.remembered.iter().find(|it| are_equal(&it.0, signature) && !it.1.is_revoked())
        });
        let (terms, permit) = match known {
            Some((_, terms)) => match self.connection.admit_again(terms) {
                Ok(permit) => (terms.clone(), permit),
                Err(refusal) => return Some(Start::Answered(refusal)),
            },
            None => match self.check(call.to_request()?, false) {
                Ok((terms, permit)) => (self.remember(signature, terms), permit),
                Err(refusal) => return Some(Start::Answered(refusal)),
            },
        };
        let text = |value| str::from_utf8(value).ok();
        let fingerprint = fingerprint.filter(|_| self.connection.may_be_node()).and_then(text);
        let opening = Opening {
            kind,
            timeout: timeout.and_then(text).and_then(parse_timeout),
            fingerprint: fingerprint.and_then(|it| it.parse().ok()),
        };
        Some(Start::Row(Row::Unary(Unary::new(terms, opening, permit))))
    }

    fn remember(&mut self, signature: Option<&[u8]>, terms: Terms) -> Arc<Terms> {
        let terms = Arc::new(terms);
        self.screen.note_account(&terms.context.account);
        // Each call of a user with no data must be counted, and charged as a stranger's.
        let has_data = terms.context.pass.as_ref().is_none_or(|it| it.covers_data(Role::Read));
        if has_data && let Some(signature) = signature {
            self.remembered.drain(..self.remembered.len().saturating_sub(MOST_REMEMBERED - 1));
            self.remembered.push((signature.into(), terms.clone()));
        }
        terms
    }

    fn check(
        &self,
        mut request: Request<()>,
        outlasts_epochs: bool,
    ) -> Result<(Terms, Permit), <Self as Service>::Future> {
        let Checked { origin, sheddable, permit } = self.connection.check(&mut request);
        let is_forwarded = self.connection.is_forwarded(&request);
        let (front, headers) =
            (&self.connection.front, MetadataMap::from_headers(request.into_parts().0.headers));
        let permit = permit.map_err(|refusal| origin.refuse(refusal.into_response(), sheddable))?;
        let context = match outlasts_epochs {
            true => front.context_in_any_epoch(&headers, origin.clone()),
            false => front.context_of(&headers, origin.clone()),
        };
        match context {
            Ok((context, _)) => Ok((Terms::new(context, is_forwarded), permit)),
            Err(error) => Err(origin.refuse(status_from_error(error).into_http(), sheddable)),
        }
    }
}

impl Service for Client {
    type Future = BoxFuture<'static, Response<Answer>>;
    type Body = Answer;
    type Row = Row;
    type Shared = Round;

    fn begin(&mut self, round: &mut Round, stream: u32, call: &Glance) -> Option<Start<Client>> {
        let headers = &mut Headers::of(call);
        if let Some(kind) = Kind::at(headers.path) {
            return self.begin_unary(kind, headers, call, round);
        }
        let is_batched = headers.path == STREAM.as_bytes();
        if !is_batched && headers.path != RELAY.as_bytes() {
            return None;
        }
        Some(match self.check(call.to_request()?, is_batched) {
            Ok((terms, permit)) if is_batched => {
                Start::Row(Row::batched(terms, permit, round, stream))
            }
            Ok((terms, permit)) => Start::Row(Row::relayed(terms, permit, self.connection.clone())),
            Err(refusal) => Start::Answered(refusal),
        })
    }

    fn run_row(&mut self, round: &mut Round, row: &mut Row, turn: &mut Turn<Client>) {
        row.run(round, turn);
    }

    fn call(&mut self, request: Request<Incoming>) -> Self::Future {
        self.connection.call(request)
    }

    fn refuse(&mut self, call: &Glance) -> Option<(&'static Refusal, Duration)> {
        self.screen.refuse(call)
    }

    fn ask_for_respite(&mut self) -> Option<Duration> {
        self.screen.ask_for_respite()
    }

    fn charge_headers(&mut self, bytes: usize) -> bool {
        self.connection.slot.charge_headers(bytes)
    }

    fn charge_unread(&mut self, bytes: usize) -> bool {
        self.screen.charge_unread(bytes)
    }

    fn is_overdrawn(&self) -> bool {
        self.connection.slot.is_unread_overdrawn()
    }
}
