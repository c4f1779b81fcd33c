//! Users and their rights, as `access.toml` lists them.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use flotilla_types::feed::GROUPS_PREFIX;
use flotilla_types::{Error, Role, TokenHash, User};
use serde::{Deserialize, Serialize};

use crate::files::{self, ACCESS_FILE, File, SetupError};

const EXPORT_BEGINS: &str = "# Start of `flotilla user export`";
const EXPORT_ENDS: &str = "# End of the export";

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

    fn read(path: &Path) -> Result<AccessFile, SetupError> {
        AccessFile::parse(&File::read(path)?)
    }

    /// Reads an `access.toml` or an [export](Self::to_export), unless it is what a failed export leaves.
    pub fn read_for_import(path: &Path) -> Result<AccessFile, SetupError> {
        let file = File::read(path)?;
        let has_line = |wanted| file.text.lines().any(|line| line.trim() == wanted);
        if has_line(EXPORT_BEGINS) && !has_line(EXPORT_ENDS) {
            return Err(file.error("this export has been cut short. Export the users again"));
        }
        let access = AccessFile::parse(&file)?;
        if access.users.is_empty() && access.revoked.is_empty() && !has_line("[users]") {
            return Err(
                file.error("it has no list of users. An export that fails leaves such a file")
            );
        }
        Ok(access)
    }

    /// Between two comments, so that a copy which has been cut short can be told.
    pub fn to_export(&self) -> String {
        format!("{EXPORT_BEGINS}\n{}{EXPORT_ENDS}\n", self.to_text())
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

/// How one node tells another which credential a caller has shown: the user's name in hexadecimal, so that a header
/// can hold any, and for a token a dot and its id.
pub fn credential(user: &[u8], token: Option<TokenHash>) -> String {
    let name: String = user.iter().map(|byte| format!("{byte:02x}")).collect();
    match token {
        Some(token) => format!("{name}.{}", token.id()),
        None => name,
    }
}

/// What one credential allows, until a change of its user revokes it.
#[derive(Debug)]
pub struct Pass {
    /// Empty for a node.
    pub user: String,
    /// See [`credential`]. Empty for a node.
    pub credential: String,
    pub(crate) role: Role,
    prefixes: Vec<String>,
    revoked: AtomicBool,
}

impl Pass {
    pub(crate) fn new(
        user: &str,
        token: Option<TokenHash>,
        role: Role,
        prefixes: Vec<String>,
    ) -> Arc<Pass> {
        let credential = credential(user.as_bytes(), token);
        Arc::new(Pass { user: user.into(), credential, role, prefixes, revoked: false.into() })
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

    /// For a write that a caller has made up. Nodes trust a group's state, so no mere writer may make up that.
    #[inline]
    pub fn check_write(&self, partition: &[u8]) -> Result<(), Error> {
        let is_of_a_group = partition.starts_with(GROUPS_PREFIX.as_bytes());
        self.check(if is_of_a_group { Role::Admin } else { Role::Write }, partition)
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
        let pass = Pass::new("ann", None, Role::Read, vec!["a/".into(), "b".into()]);
        assert_eq!(pass.check(Role::Read, b"a/1").and(pass.check(Role::Read, b"b")), Ok(()));
        assert_eq!(pass.check(Role::Read, b"a"), Err(Error::Denied));
        assert_eq!(pass.check(Role::Write, b"a/1"), Err(Error::Denied));
        assert_eq!(
            Pass::new("ann", None, Role::Write, vec![]).check(Role::Read, b""),
            Err(Error::Denied)
        );
    }

    #[test]
    fn an_export_is_imported_only_if_it_is_whole() {
        let dir = tempfile::tempdir().unwrap();
        let import = |text: &str| {
            std::fs::write(dir.path().join("export"), text).unwrap();
            AccessFile::read_for_import(&dir.path().join("export")).map(|it| it.users.len())
        };
        let users = ["ann", "bob"].map(|name| (name.into(), User::new(Role::Read, Vec::new())));
        let file = AccessFile { revoked: ["eve".into()].into(), users: users.into() };
        let text = file.to_export();
        assert_eq!([import(&text), import(&text.replace('\n', "\r\n"))], [Ok(2), Ok(2)]);
        for length in 0..text.len() - 1 {
            assert!(import(&text[..length]).is_err(), "{}", &text[..length]);
        }
        let empty = AccessFile::default();
        assert_eq!([import(&empty.to_export()), import(&empty.to_text())], [Ok(0), Ok(0)]);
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
