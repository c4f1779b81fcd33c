//! Users and their rights, as `access.toml` lists them.

use std::collections::BTreeMap;
use std::num::NonZeroU32;
use std::path::Path;
use std::str::FromStr;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, LazyLock};

use flotilla_types::{Error, Share, UserWeight};
use serde::{Deserialize, Serialize};

use crate::files::{self, ACCESS_FILE, File, SetupError};
use crate::token::{Token, TokenHash};

/// Each includes those before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    Read,
    Write,
    Admin,
    /// Only a node's certificate gives this.
    #[serde(skip)]
    Node,
}

impl FromStr for Role {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Role, Self::Err> {
        match text {
            "read" => Ok(Role::Read),
            "write" => Ok(Role::Write),
            "admin" => Ok(Role::Admin),
            _ => Err("the roles are read, write and admin"),
        }
    }
}

#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct User {
    pub role: Role,
    /// Of the partitions that the role covers. It has no default, so that a file that is cut short
    /// grants less and never more.
    pub prefixes: Vec<String>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    token_sha256: Vec<TokenHash>,
    #[serde(default, skip_serializing_if = "UserWeight::is_default")]
    weight: UserWeight,
    max_rate: Option<NonZeroU32>,
}

impl User {
    pub fn new(role: Role, prefixes: Vec<String>) -> User {
        User { role, prefixes, token_sha256: Vec::new(), weight: <_>::default(), max_rate: None }
    }

    fn share(&self) -> Share {
        Share { weight: self.weight, max_rate: self.max_rate }
    }

    /// Only the token's hash is kept.
    pub fn add_token(&mut self) -> Token {
        let token = Token::generate();
        self.token_sha256.push(token.hash());
        token
    }
}

#[derive(Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct AccessFile {
    /// By name, which for a client certificate is its common name.
    #[serde(default)]
    pub users: BTreeMap<String, User>,
}

impl AccessFile {
    pub fn load(dir: &Path) -> Result<AccessFile, SetupError> {
        AccessFile::parse(&File::read(&dir.join(ACCESS_FILE))?)
    }

    pub fn save(&self, dir: &Path) -> Result<(), SetupError> {
        let path = dir.join(ACCESS_FILE);
        self.check().map_err(|problem| SetupError::new(&path, problem))?;
        let text = toml::to_string(self).map_err(|error| SetupError::new(&path, error))?;
        files::write(&path, &text, files::PUBLIC)
    }

    pub(crate) fn parse(file: &File) -> Result<AccessFile, SetupError> {
        // The parser's message would quote the line, where someone may have pasted a token.
        let access: AccessFile = toml::from_str(&file.text).map_err(|error| {
            let start = error.span().map_or(0, |span| span.start);
            let line = 1 + file.text.bytes().take(start).filter(|&byte| byte == b'\n').count();
            file.error(format!(
                "line {line} is not understood. Each [users.NAME] has a role (read, write or \
                 admin), a list of prefixes, and perhaps a list of hashes called token_sha256, a \
                 weight from 1 to 100 and a max_rate above 0"
            ))
        })?;
        access.check().map_err(|problem| file.error(problem))?;
        Ok(access)
    }

    fn check(&self) -> Result<(), String> {
        let limited = |user: &User| user.role == Role::Admin && user.prefixes != [""];
        match self.users.iter().find(|(_, user)| limited(user)) {
            Some((name, _)) => Err(format!("{name} is an admin, which no prefix can limit")),
            None => Ok(()),
        }
    }
}

/// What one credential allows, until a reload revokes it.
#[derive(Debug)]
pub struct Pass {
    /// Empty for a node.
    pub user: String,
    pub(crate) role: Role,
    prefixes: Vec<String>,
    revoked: AtomicBool,
}

impl Pass {
    pub(crate) fn new(user: &str, role: Role, prefixes: Vec<String>) -> Arc<Pass> {
        Arc::new(Pass { user: user.into(), role, prefixes, revoked: AtomicBool::new(false) })
    }

    /// For a call that another node has authorised. It allows less than that node's own.
    pub fn of_any_writer() -> Arc<Pass> {
        static ANY: LazyLock<Arc<Pass>> =
            LazyLock::new(|| Pass::new("", Role::Write, vec![String::new()]));
        ANY.clone()
    }

    pub fn check(&self, role: Role, partition: &[u8]) -> Result<(), Error> {
        if self.is_revoked() {
            // The caller may have a new pass by now, so this is worth a retry.
            return Err(Error::NotLeader { leader: None });
        }
        let covered = self.prefixes.iter().any(|prefix| partition.starts_with(prefix.as_bytes()));
        if covered && self.role >= role { Ok(()) } else { Err(Error::Denied) }
    }

    pub fn prefixes(&self) -> &[String] {
        &self.prefixes
    }

    /// Whether any partition that begins with `prefix` is one of its own.
    pub fn overlaps(&self, prefix: &[u8]) -> bool {
        let mut own = self.prefixes.iter().map(String::as_bytes);
        own.any(|own| own.starts_with(prefix) || prefix.starts_with(own))
    }

    /// Whether it has `role` for at least one partition.
    pub fn covers_data(&self, role: Role) -> bool {
        self.role >= role && !self.prefixes.is_empty()
    }

    /// Whether the credential has been removed, or its rights changed.
    pub fn is_revoked(&self) -> bool {
        self.revoked.load(Relaxed)
    }
}

#[derive(PartialEq)]
pub(crate) enum Credential {
    Token(TokenHash),
    Certificate { name: String },
}

#[derive(Default)]
pub(crate) struct Passes(Vec<(Credential, Arc<Pass>)>, BTreeMap<String, Share>);

impl Passes {
    pub fn find(&self, credential: &Credential) -> Option<Arc<Pass>> {
        self.0.iter().find(|(known, _)| known == credential).map(|(_, pass)| pass.clone())
    }

    pub fn share_of(&self, user: &str) -> Share {
        self.1.get(user).copied().unwrap_or_default()
    }

    /// Revokes each pass that `access` changes or drops. Streams under the others carry on.
    pub fn update(&mut self, access: AccessFile) {
        let mut old = std::mem::take(&mut self.0);
        self.1 = access.users.iter().map(|(name, user)| (name.clone(), user.share())).collect();
        for (name, User { role, prefixes, token_sha256, .. }) in access.users {
            let tokens = token_sha256.into_iter().map(Credential::Token);
            for credential in tokens.chain([Credential::Certificate { name: name.clone() }]) {
                let unchanged = old.iter().position(|(known, pass)| {
                    *known == credential && pass.role == role && pass.prefixes == prefixes
                });
                self.0.push(match unchanged {
                    Some(index) => old.swap_remove(index),
                    None => (credential, Pass::new(&name, role, prefixes.clone())),
                });
            }
        }
        old.iter().for_each(|(_, pass)| pass.revoked.store(true, Relaxed));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn load(text: &str) -> Result<AccessFile, SetupError> {
        let dir = tempfile::tempdir().unwrap();
        std::fs::write(dir.path().join(ACCESS_FILE), text).unwrap();
        AccessFile::load(dir.path())
    }

    #[test]
    fn a_pass_covers_its_prefixes_up_to_its_role() {
        let pass = Pass::new("ann", Role::Read, vec!["a/".into(), "b".into()]);
        assert_eq!(pass.check(Role::Read, b"a/1").and(pass.check(Role::Read, b"b")), Ok(()));
        assert_eq!(pass.check(Role::Read, b"a"), Err(Error::Denied));
        assert_eq!(pass.check(Role::Write, b"a/1"), Err(Error::Denied));
        assert_eq!(
            Pass::new("ann", Role::Write, vec![]).check(Role::Read, b""),
            Err(Error::Denied)
        );
    }

    #[test]
    fn a_doubtful_file_is_refused_without_being_quoted() {
        for user in [
            "role = 'read'",
            "role = 'node'\nprefixes = ['']",
            "role = 'admin'\nprefixes = ['a/']",
            "role = 'read'\nprefixes = ['']\ntoken_sha256 = ['flt_secret']",
            "role = 'read'\nprefixes = ['']\ntoken_sha256 = 'flt_secret'",
            "role = 'read'\nprefixes = ['']\nweight = 0",
            "role = 'read'\nprefixes = ['']\nmax_rate = 0",
            "flt_secret",
        ] {
            let error = load(&format!("[users.ann]\n{user}")).err().expect(user);
            assert!(!error.to_string().contains("secret"), "{error}");
        }
    }

    #[test]
    fn an_update_revokes_only_the_passes_that_it_changes() {
        let user = |name, role| format!("[users.{name}]\nrole = '{role}'\nprefixes = ['']\n");
        let mut passes = Passes::default();
        passes.update(load(&["a", "b", "c"].map(|name| user(name, "write")).concat()).unwrap());
        let find = |name: &str| passes.find(&Credential::Certificate { name: name.into() });
        let held = ["a", "b", "c"].map(|name| find(name).unwrap());

        passes.update(load(&[user("a", "write"), user("b", "read")].concat()).unwrap());
        assert_eq!(held.map(|pass| pass.is_revoked()), [false, true, true]);
    }
}
