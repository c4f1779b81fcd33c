//! A node's side: its certificate directory, and the decision to let a request in.

use std::fmt;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::SystemTime;

use flotilla_types::{Error, Share, Users};
use parking_lot::{Mutex, RwLock};
use rustls::ClientConfig;
use tokio::net::TcpStream;
use tonic::codegen::http::{HeaderMap, header};

use crate::files::{ACCESS_FILE, CA_CERT, File, NODE_CERT, NODE_KEY, SetupError};
use crate::passes::Passes;
use crate::{AccessFile, Dialer, Need, Pass, Peer, Role, Stream, Tls, Token, tls};

/// The first byte of every TLS connection.
const HANDSHAKE_RECORD: u8 = 22;

#[derive(Clone, Copy)]
pub enum Port {
    /// gRPC and links.
    Main,
    Http,
}

pub struct Security {
    dir: PathBuf,
    dialer: Dialer,
    /// For each [`Port`].
    acceptors: RwLock<[tls::Acceptor; 2]>,
    passes: RwLock<Passes>,
    node_pass: Arc<Pass>,
    /// What the settings in use were made from.
    tls_files: Mutex<[File; 3]>,
    access_file: Mutex<Option<File>>,
    /// What `passes` was made from. It is locked throughout each change of those.
    users: Mutex<(Arc<AccessFile>, Arc<Users>)>,
    /// Until the node has a map, it cannot tell the cluster's users from strangers.
    knows_cluster: AtomicBool,
    /// See [`Self::suspend_users`].
    are_users_suspended: AtomicBool,
}

impl fmt::Debug for Security {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.debug_struct("Security").field("dir", &self.dir).finish_non_exhaustive()
    }
}

impl Security {
    pub fn open(dir: &Path) -> Result<Security, SetupError> {
        let files = read_tls_files(dir)?;
        let (acceptors, client) = configure(&files)?;
        let security = Security {
            dir: dir.into(),
            dialer: Dialer::new(client),
            acceptors: RwLock::new(acceptors),
            passes: RwLock::default(),
            node_pass: Pass::new("", None, Role::Node, vec![String::new()]),
            tls_files: Mutex::new(files),
            access_file: Mutex::default(),
            users: Mutex::default(),
            knows_cluster: false.into(),
            are_users_suspended: false.into(),
        };
        security.reload_users()?;
        Ok(security)
    }

    /// Returns whether the files had changed. New connections use them, and open ones carry on.
    /// After an error, nothing has changed.
    pub fn reload_certificates(&self) -> Result<bool, SetupError> {
        let mut in_use = self.tls_files.lock();
        let files = read_tls_files(&self.dir)?;
        if files == *in_use {
            return Ok(false);
        }
        let (acceptors, client) = configure(&files)?;
        *self.acceptors.write() = acceptors;
        self.dialer.replace(client);
        *in_use = files;
        Ok(true)
    }

    /// Likewise, but passes that have been given out are revoked if they no longer hold.
    pub fn reload_users(&self) -> Result<bool, SetupError> {
        let mut in_use = self.access_file.lock();
        let file = File::read(&self.dir.join(ACCESS_FILE))?;
        if in_use.as_ref() == Some(&file) {
            return Ok(false);
        }
        let (access, mut users) = (AccessFile::parse(&file)?, self.users.lock());
        users.0 = access.into();
        self.replace_passes(&users.0, &users.1);
        *in_use = Some(file);
        Ok(true)
    }

    /// Goes by the cluster's `users` from now on, unless it has had later ones. It revokes passes as a reload does.
    pub fn adopt(&self, users: &Arc<Users>) {
        let (file, in_use) = &mut *self.users.lock();
        if users.version > in_use.version {
            *in_use = users.clone();
            self.replace_passes(file, in_use);
            tracing::info!(version = users.version, "took the cluster's users");
        }
        self.knows_cluster.store(true, SeqCst);
    }

    /// Until [`Self::resume_users`], every user is sent elsewhere, since any may have been revoked. Nodes are let in.
    pub fn suspend_users(&self) {
        self.are_users_suspended.store(true, SeqCst);
    }

    pub fn resume_users(&self) {
        self.are_users_suspended.store(false, SeqCst);
    }

    fn replace_passes(&self, file: &AccessFile, cluster: &Users) {
        let next = self.passes.read().successor(file, cluster);
        let old = std::mem::replace(&mut *self.passes.write(), next);
        old.retire(&self.passes.read());
    }

    /// As it was last read.
    pub fn file(&self) -> Arc<AccessFile> {
        self.users.lock().0.clone()
    }

    /// When other nodes and clients will stop accepting the certificate that is in use.
    pub fn certificate_expiry(&self) -> Option<SystemTime> {
        let [ca, node, _] = &*self.tls_files.lock();
        tls::end_of_chain(ca, node)
    }

    /// Dials other nodes as this one.
    pub fn dialer(&self) -> Dialer {
        self.dialer.clone()
    }

    /// Waits for the connection's first byte, and leaves it unread.
    pub async fn wants_tls(socket: &TcpStream) -> io::Result<bool> {
        let mut first = [0];
        socket.peek(&mut first).await?;
        Ok(first == [HANDSHAKE_RECORD])
    }

    /// The caller must limit the time and the CPU that this takes.
    pub async fn accept(&self, socket: TcpStream, port: Port) -> io::Result<(Stream, Peer)> {
        let acceptor = self.acceptors.read()[port as usize].clone();
        let stream = Tls::accept(socket, acceptor).await?;
        let peer = stream.certificates.first().map_or(Peer::Anonymous, Peer::of);
        Ok((Stream::Right(stream), peer))
    }

    /// Returns the caller's pass, unless nothing is needed. A token counts before a certificate.
    pub fn admit(
        &self,
        peer: &Peer,
        headers: &HeaderMap,
        need: Need,
    ) -> Result<Option<Arc<Pass>>, Error> {
        let Need::Role(role) = need else { return Ok(None) };
        // What `init` calls needs an admin of the file, and says so at once.
        let is_final = self.knows_cluster.load(SeqCst) || role >= Role::Admin;
        let pass = match (peer, headers.get(header::AUTHORIZATION)) {
            (Peer::Plaintext, _) | (Peer::Anonymous, None) => return Err(Error::Unauthenticated),
            (Peer::Client(_), _) | (_, Some(_)) if self.are_users_suspended.load(SeqCst) => {
                return Err(Error::NotLeader { leader: None });
            }
            (_, Some(header)) => {
                let hash = Token::from_header(header).map(|token| token.hash());
                hash.and_then(|hash| self.passes.read().of_token(hash).cloned())
            }
            (Peer::Client(name), None) => self.pass_of(name),
            (Peer::Node, None) => Some(self.node_pass.clone()),
        };
        let pass = pass.ok_or(if is_final {
            Error::Unauthenticated
        } else {
            Error::NotLeader { leader: None }
        })?;
        if pass.role >= role { Ok(Some(pass)) } else { Err(Error::Denied) }
    }

    /// A change of it revokes no pass.
    pub fn share_of(&self, user: &str) -> Share {
        self.passes.read().share_of(user)
    }

    /// The pass under which a call runs that another node has passed on. That node's users may be out of date.
    pub fn admit_forwarded(&self, credential: &str) -> Result<Arc<Pass>, Error> {
        if self.are_users_suspended.load(SeqCst) {
            return Err(Error::NoQuorum);
        }
        self.passes.read().of_credential(credential).cloned()
    }

    /// The pass of a user's certificate, which every user has.
    fn pass_of(&self, user: &str) -> Option<Arc<Pass>> {
        self.passes.read().of_name(user).cloned()
    }
}

/// Whether [`Security::accept`] failed because the client showed a certificate that is expired, or another authority's.
pub fn is_bad_certificate(error: &io::Error) -> bool {
    let cause = error.get_ref().and_then(|it| it.downcast_ref());
    matches!(cause, Some(rustls::Error::InvalidCertificate(_)))
}

fn read_tls_files(dir: &Path) -> Result<[File; 3], SetupError> {
    let read = |name| File::read(&dir.join(name));
    Ok([read(CA_CERT)?, read(NODE_CERT)?, read(NODE_KEY)?])
}

fn configure(
    [ca, node, key]: &[File; 3],
) -> Result<([tls::Acceptor; 2], ClientConfig), SetupError> {
    let acceptor = |protocols| tls::Acceptor::new([ca, node, key], protocols);
    Ok((
        [acceptor(&[tls::GRPC, tls::LINK])?, acceptor(&[])?],
        tls::client_config(ca, Some((node, key)))?,
    ))
}
