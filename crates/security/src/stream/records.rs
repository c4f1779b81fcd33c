//! TLS 1.3's records after the handshake (RFC 8446, section 5), with no socket.
//!
//! rustls makes the handshake and derives every key, and `ring` does the cryptography. This only frames: it opens a
//! record where it lies, and seals one straight into its caller's buffer. rustls's own record layer allocates and copies
//! for each record, which was a seventh of what a small call cost a node. See journal/decisions/records-in-place.md.
//!
//! ```text
//! | 23 | 3 | 3 | length: 2 | content | its kind: 1 | zeros | tag: 16 |
//!  └─── authenticated ────┘ └────────── encrypted ─────────┘
//! ```
//!
//! A record that breaks a rule ends the connection for good. The other end is hung up on, and is sent no alert.

use std::io::{self, ErrorKind};

use flotilla_types::prefetch::prefetch;
use ring::aead::{self, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use rustls::client::ClientConnectionData;
use rustls::kernel::KernelConnection;
use rustls::server::ServerConnectionData;
use rustls::{
    AlertDescription, ConnectionTrafficSecrets, Error, ExtractedSecrets, InvalidMessage,
    PeerMisbehaved,
};

pub(super) const HEADER_BYTES: usize = 5;
const TAG_BYTES: usize = 16;
const MOST_CONTENT_BYTES: usize = 1 << 14;
const MOST_SEALED_BYTES: usize = MOST_CONTENT_BYTES + 256;
/// Of a message of the handshake, with its header.
pub(super) const MOST_MESSAGE_BYTES: usize = 64 << 10;
/// So many records in a row may bring no data. They cost work, and no limit further up would see them.
const MOST_IDLE_RECORDS: u8 = 32;

/// The kinds of content.
const ALERT: u8 = 21;
const HANDSHAKE: u8 = 22;
const DATA: u8 = 23;

/// The messages that may follow the handshake.
const NEW_SESSION_TICKET: u8 = 4;
const KEY_UPDATE: u8 = 24;

/// Derives the next keys.
pub(super) enum Schedule {
    Client(KernelConnection<ClientConnectionData>),
    Server(KernelConnection<ServerConnectionData>),
}

#[repr(C)] // What both directions need comes first.
pub struct Records {
    state: State,
    rare: Box<Rare>,
    opening: Key,
    sealing: Key,
}

struct State {
    /// The start of a record.
    partial: Vec<u8>,
    /// `sealing` is replaced before it seals the record of this number.
    replace_at: u64,
    idle_records: u8,
    is_within_message: bool,
    has_ended: bool,
}

struct Rare {
    schedule: Schedule,
    /// The cipher's limit, with room for the record that announces the next key.
    records_per_key: u64,
    /// The start of a message of the handshake.
    message: Vec<u8>,
    failure: Option<Error>,
}

/// For one direction.
struct Key {
    key: LessSafeKey,
    iv: [u8; NONCE_LEN],
    /// The number of the next record.
    next: u64,
}

impl Key {
    fn new((next, secrets): (u64, ConnectionTrafficSecrets)) -> Result<Key, Error> {
        let (algorithm, key, iv) = match secrets {
            ConnectionTrafficSecrets::Aes128Gcm { key, iv } => (&aead::AES_128_GCM, key, iv),
            ConnectionTrafficSecrets::Aes256Gcm { key, iv } => (&aead::AES_256_GCM, key, iv),
            ConnectionTrafficSecrets::Chacha20Poly1305 { key, iv } => {
                (&aead::CHACHA20_POLY1305, key, iv)
            }
            _ => return Err(Error::General("the cipher is not known".into())),
        };
        let key = UnboundKey::new(algorithm, key.as_ref()).expect("it is for this cipher");
        let iv = iv.as_ref().try_into().expect("every cipher has the same nonces");
        Ok(Key { key: LessSafeKey::new(key), iv, next })
    }

    /// Never the same one twice.
    #[inline]
    fn take_nonce(&mut self) -> Nonce {
        let mut nonce = self.iv;
        nonce[4..].iter_mut().zip(self.next.to_be_bytes()).for_each(|(byte, it)| *byte ^= it);
        self.next = self.next.checked_add(1).expect("no connection lasts for 2^64 records");
        Nonce::assume_unique_for_key(nonce)
    }
}

/// The length of the record that begins so, or until that is known, of its header.
#[inline]
pub(super) fn known_length(start: &[u8]) -> usize {
    match start {
        [_, _, _, high, low, ..] => HEADER_BYTES + usize::from(u16::from_be_bytes([*high, *low])),
        _ => HEADER_BYTES,
    }
}

/// Refuses the start of a record as soon as it is seen to be wrong.
fn check_header(start: &[u8]) -> Result<(), Error> {
    if start.first().is_some_and(|&kind| kind != DATA) {
        return Err(InvalidMessage::InvalidContentType.into());
    }
    let fits = known_length(start) <= HEADER_BYTES + MOST_SEALED_BYTES;
    if fits { Ok(()) } else { Err(Error::PeerSentOversizedRecord) }
}

impl Records {
    /// So much of its start is needed in both directions.
    pub const HEAD_BYTES: usize = size_of::<State>();

    pub(super) fn new(secrets: ExtractedSecrets, schedule: Schedule) -> Result<Records, Error> {
        let suite = match &schedule {
            Schedule::Client(client) => client.negotiated_cipher_suite(),
            Schedule::Server(server) => server.negotiated_cipher_suite(),
        };
        let suite = suite.tls13().ok_or(Error::General("only TLS 1.3 is spoken".into()))?;
        let records_per_key = suite.common.confidentiality_limit - 2;
        Ok(Records {
            opening: Key::new(secrets.rx)?,
            sealing: Key::new(secrets.tx)?,
            state: State {
                partial: Vec::new(),
                replace_at: records_per_key,
                idle_records: 0,
                is_within_message: false,
                has_ended: false,
            },
            rare: Box::new(Rare { schedule, records_per_key, message: Vec::new(), failure: None }),
        })
    }

    #[inline]
    pub fn prefetch_for_opening(&self) {
        prefetch(&self.opening);
    }

    #[inline]
    pub fn prefetch_for_sealing(&self) {
        prefetch(&self.sealing);
    }

    /// Takes the next `bytes` from the socket, and delivers the data of each record that they complete.
    /// Afterwards, ask whether the connection [is still open](Self::is_open).
    #[inline]
    pub fn open(&mut self, bytes: &mut [u8], mut deliver: impl FnMut(&[u8])) {
        if let Err(failure) = self.open_all(bytes, &mut deliver) {
            (self.state.has_ended, self.rare.failure) = (true, Some(failure));
        }
    }

    /// False once the other end has said that it will send no more.
    #[inline]
    pub fn is_open(&self) -> io::Result<bool> {
        match self.state.has_ended.then(|| self.rare.failure.clone()) {
            Some(Some(failure)) => Err(io::Error::new(ErrorKind::InvalidData, failure)),
            ended => Ok(ended.is_none()),
        }
    }

    fn open_all(
        &mut self,
        mut bytes: &mut [u8],
        deliver: &mut dyn FnMut(&[u8]),
    ) -> Result<(), Error> {
        while !bytes.is_empty() && !self.state.has_ended {
            let partial = &mut self.state.partial;
            if partial.is_empty() && known_length(bytes) <= bytes.len() {
                let record = bytes.split_off_mut(..known_length(bytes)).expect("it is whole");
                self.open_record(record, deliver)?;
                continue;
            }
            let missing = known_length(partial) - partial.len();
            partial.reserve_exact(missing);
            partial.extend(&*bytes.split_off_mut(..missing.min(bytes.len())).expect("it is there"));
            check_header(partial)?;
            if partial.len() == known_length(partial) {
                let mut record = std::mem::take(partial);
                self.open_record(&mut record, deliver)?;
            }
        }
        Ok(())
    }

    fn open_record(
        &mut self,
        record: &mut [u8],
        deliver: &mut dyn FnMut(&[u8]),
    ) -> Result<(), Error> {
        check_header(record)?;
        let ((header, sealed), nonce) =
            (record.split_at_mut(HEADER_BYTES), self.opening.take_nonce());
        let opened = self.opening.key.open_in_place(nonce, Aad::from(&*header), sealed);
        let opened = opened.map_err(|_| Error::DecryptError)?;
        if opened.len() > MOST_CONTENT_BYTES + 1 {
            return Err(Error::PeerSentOversizedRecord);
        }
        let end = opened.iter().rposition(|&byte| byte != 0);
        let end = end.ok_or(PeerMisbehaved::IllegalTlsInnerPlaintext)?;
        match (opened[end], &opened[..end]) {
            (DATA, data @ [_, ..]) if !self.state.is_within_message => {
                self.state.idle_records = 0;
                deliver(data);
                Ok(())
            }
            (kind, content) => self.on_idle_record(kind, content),
        }
    }

    #[cold]
    fn on_idle_record(&mut self, kind: u8, content: &[u8]) -> Result<(), Error> {
        self.state.idle_records += 1;
        if self.state.idle_records > MOST_IDLE_RECORDS {
            return Err(PeerMisbehaved::TooManyEmptyFragments.into());
        }
        match (kind, content) {
            (HANDSHAKE, [_, ..]) => self.on_messages(content),
            _ if self.state.is_within_message => {
                Err(PeerMisbehaved::MessageInterleavedWithHandshakeMessage.into())
            }
            (DATA, _) => Ok(()),
            (ALERT, &[_level, alert]) => match AlertDescription::from(alert) {
                AlertDescription::CloseNotify => {
                    self.state.has_ended = true;
                    Ok(())
                }
                // Some libraries send it just before they close.
                AlertDescription::UserCanceled => Ok(()),
                alert => Err(Error::AlertReceived(alert)),
            },
            _ => Err(InvalidMessage::InvalidContentType.into()),
        }
    }

    /// A message may span records, and a record may hold several.
    fn on_messages(&mut self, content: &[u8]) -> Result<(), Error> {
        let held = [&std::mem::take(&mut self.rare.message), content].concat();
        let (mut rest, is_client) = (&held[..], matches!(self.rare.schedule, Schedule::Client(_)));
        while let [kind, a, b, c, ..] = *rest {
            let length = 4 + u32::from_be_bytes([0, a, b, c]) as usize;
            match (kind, length) {
                (KEY_UPDATE, 5) => {}
                // A proxy may offer one. Sessions are never resumed.
                (NEW_SESSION_TICKET, ..=MOST_MESSAGE_BYTES) if is_client => {}
                _ => return Err(InvalidMessage::UnexpectedMessage("after the handshake").into()),
            }
            match rest.split_off(..length) {
                None => break,
                Some([KEY_UPDATE, ..]) if !rest.is_empty() => {
                    return Err(PeerMisbehaved::KeyEpochWithPendingFragment.into());
                }
                Some(&[KEY_UPDATE, .., wants_ours]) => self.on_key_update(wants_ours)?,
                Some(_) => {}
            }
        }
        (self.rare.message, self.state.is_within_message) = (rest.into(), !rest.is_empty());
        Ok(())
    }

    fn on_key_update(&mut self, wants_ours: u8) -> Result<(), Error> {
        match wants_ours {
            0 => {}
            1 => self.state.replace_at = 0,
            _ => return Err(InvalidMessage::InvalidKeyUpdate.into()),
        }
        self.opening = Key::new(match &mut self.rare.schedule {
            Schedule::Client(client) => client.update_rx_secret(),
            Schedule::Server(server) => server.update_rx_secret(),
        }?)?;
        Ok(())
    }

    /// Appends to `out` the records for all of `pieces`, which share as few as they can.
    #[inline]
    pub fn seal<'a>(&mut self, pieces: impl IntoIterator<Item = &'a [u8]>, out: &mut Vec<u8>) {
        let mut begun_at = None;
        for mut piece in pieces {
            while !piece.is_empty() {
                let start = *begun_at.get_or_insert_with(|| self.begin_record(out));
                let room = start + HEADER_BYTES + MOST_CONTENT_BYTES - out.len();
                let part = piece.split_off(..room.min(piece.len())).expect("it is there");
                out.extend_from_slice(part);
                if let Some(start) = begun_at.take_if(|_| part.len() == room) {
                    self.end_record(DATA, start, out);
                }
            }
        }
        if let Some(start) = begun_at {
            self.end_record(DATA, start, out);
        }
    }

    /// Appends the record which says that no more will follow.
    pub fn seal_end(&mut self, out: &mut Vec<u8>) {
        const WARNING: u8 = 1;
        let start = self.begin_record(out);
        out.extend([WARNING, AlertDescription::CloseNotify.into()]);
        self.end_record(ALERT, start, out);
    }

    /// Returns where it starts.
    fn begin_record(&mut self, out: &mut Vec<u8>) -> usize {
        if self.sealing.next >= self.state.replace_at {
            self.replace_own_key(out);
        }
        out.extend_from_slice(&[DATA, 3, 3, 0, 0]);
        out.len() - HEADER_BYTES
    }

    fn end_record(&mut self, kind: u8, start: usize, out: &mut Vec<u8>) {
        out.push(kind);
        let ((header, content), nonce) =
            (out[start..].split_at_mut(HEADER_BYTES), self.sealing.take_nonce());
        header[3..].copy_from_slice(&((content.len() + TAG_BYTES) as u16).to_be_bytes());
        let tag = self.sealing.key.seal_in_place_separate_tag(nonce, Aad::from(&*header), content);
        out.extend_from_slice(tag.expect("a record is short").as_ref());
    }

    #[cold]
    fn replace_own_key(&mut self, out: &mut Vec<u8>) {
        self.state.replace_at = u64::MAX;
        let start = self.begin_record(out);
        out.extend([KEY_UPDATE, 0, 0, 1, 0]);
        self.end_record(HANDSHAKE, start, out);
        let secrets = match &mut self.rare.schedule {
            Schedule::Client(client) => client.update_tx_secret(),
            Schedule::Server(server) => server.update_tx_secret(),
        };
        self.sealing = secrets.and_then(Key::new).expect("the first key was made the same way");
        self.state.replace_at = self.rare.records_per_key;
    }
}

#[cfg(test)]
mod tests;
