//! Users and their rights, as `access.toml` lists them.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, LazyLock, OnceLock};

use flotilla_types::{Error, Role, User};
use serde::{Deserialize, Serialize};

use crate::files::{self, ACCESS_FILE, File, SetupError};

#[derive(Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct AccessFile {
    /// These names are shut out, whether this file or the cluster has them as users.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub revoked: BTreeSet<String>,
    /// By name, which for a client certificate is its common name.
    #[serde(default)]
    pub users: BTreeMap<String, User>,
}

impl AccessFile {
    pub fn load(dir: &Path) -> Result<AccessFile, SetupError> {
        AccessFile::read(&dir.join(ACCESS_FILE))
    }

    pub fn read(path: &Path) -> Result<AccessFile, SetupError> {
        AccessFile::parse(&File::read(path)?)
    }

    pub fn save(&self, dir: &Path) -> Result<(), SetupError> {
        let path = dir.join(ACCESS_FILE);
        self.check().map_err(|problem| SetupError::new(&path, problem))?;
        files::write(&path, &self.to_text(), files::PUBLIC)
    }

    pub fn to_text(&self) -> String {
        toml::to_string(self).expect("no user has a node's role")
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
        self.users.iter().try_for_each(|(name, user)| user.check(name))
    }
}

type Witness = fn(&Pass, Role, &[u8]);

static ON_DENIAL: OnceLock<Witness> = OnceLock::new();

/// From now on, `witness` is told of every [check](Pass::check) in this process that denies a call.
pub fn on_denial(witness: Witness) {
    _ = ON_DENIAL.set(witness);
}

/// What one credential allows, until a change of its user revokes it.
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

    /// For what a caller has asked to do.
    pub fn check(&self, role: Role, partition: &[u8]) -> Result<(), Error> {
        if self.is_revoked() {
            // The caller may have a new pass by now, so this is worth a retry.
            return Err(Error::NotLeader { leader: None });
        }
        if self.allows(role, partition) {
            return Ok(());
        }
        ON_DENIAL.get().inspect(|witness| witness(self, role, partition));
        Err(Error::Denied)
    }

    /// For choosing what to show a caller, whose call has been let in.
    #[inline]
    pub fn allows(&self, role: Role, partition: &[u8]) -> bool {
        self.role >= role && self.prefixes.iter().any(|it| partition.starts_with(it.as_bytes()))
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

    pub fn is_of_a_node(&self) -> bool {
        self.role == Role::Node
    }

    /// Whether the credential has been removed, or its rights changed.
    pub fn is_revoked(&self) -> bool {
        self.revoked.load(Relaxed)
    }

    pub(crate) fn revoke(&self) {
        self.revoked.store(true, Relaxed);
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
}
