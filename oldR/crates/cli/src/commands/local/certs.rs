//! The certificates of a secured local cluster. Its nodes share one.

use std::path::Path;
use std::time::Duration;

use flotilla_security::{AccessFile, Authority, CA_CERT, Dialer, Role, User, client_files};

pub const DIR: &str = "certs";
/// A shell script that points commands at the admin's files. It holds no secret itself.
pub const ENV_FILE: &str = "admin.env";

const ADMIN: &str = "admin";
const LIFETIME: Duration = Duration::from_secs(10 * 365 * 24 * 3600);

/// Makes the certificates unless an earlier run did, and returns the admin's dialer.
pub fn prepare(cluster_dir: &Path) -> anyhow::Result<Dialer> {
    let dir = cluster_dir.join(DIR);
    let (ca, (certificate, key)) = (dir.join(CA_CERT), client_files(&dir, ADMIN));
    if !certificate.exists() {
        let authority =
            if ca.exists() { Authority::open(&dir)? } else { Authority::create(&dir, LIFETIME)? };
        authority.issue_node(&dir, &["localhost".into(), "127.0.0.1".into()], LIFETIME)?;
        let mut access = AccessFile::load(&dir)?;
        access.users.insert(ADMIN.into(), User::new(Role::Admin, vec![String::new()]));
        access.save(&dir)?;
        authority.issue_client(&dir, ADMIN, LIFETIME)?;
    }
    let paths = [("CERTS", &dir), ("TLS_CA", &ca), ("TLS_CERT", &certificate), ("TLS_KEY", &key)];
    let exports = paths.map(|(name, path)| {
        format!("export FLOTILLA_{name}='{}'\n", path.to_string_lossy().replace('\'', r"'\''"))
    });
    std::fs::write(cluster_dir.join(ENV_FILE), exports.concat())?;
    Ok(Dialer::with_certificate(&ca, &certificate, &key)?)
}
