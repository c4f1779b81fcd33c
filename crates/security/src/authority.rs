//! Makes certificates, with ECDSA P-256 keys.

use std::path::Path;
use std::time::{Duration, SystemTime};

use rcgen::ExtendedKeyUsagePurpose::{ClientAuth, ServerAuth};
use rcgen::KeyUsagePurpose::{DigitalSignature, KeyCertSign};
use rcgen::{BasicConstraints, CertificateParams, DnType, IsCa, Issuer, KeyPair};

use crate::files::{self, CA_CERT, CA_KEY, File, NODE_CERT, NODE_KEY, PRIVATE, PUBLIC, SetupError};
use crate::{ACCESS_FILE, AccessFile, NODE_NAME, client_files};

/// A certificate is valid from this long ago, for the sake of slow clocks.
const BACKDATE: Duration = Duration::from_secs(24 * 3600);
const LONGEST_LIFETIME: Duration = Duration::from_secs(100 * 365 * 24 * 3600);

pub struct Authority {
    certificate: File,
    issuer: Issuer<'static, KeyPair>,
}

impl Authority {
    /// Also starts an empty list of users. It never replaces an authority.
    pub fn create(dir: &Path, lifetime: Duration) -> Result<Authority, SetupError> {
        if dir.join(CA_CERT).exists() {
            return Err(SetupError::new(dir, "there is an authority here already"));
        }
        let failed = |error| SetupError::new(dir, error);
        let key = new_key().map_err(failed)?;
        // While one authority replaces another, their names must differ.
        let id: String = key.public_key_raw()[1..5].iter().map(|b| format!("{b:02x}")).collect();
        let mut params = params(&format!("Flotilla CA {id}"), lifetime);
        params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        params.key_usages = vec![KeyCertSign];
        let certificate = params.self_signed(&key).map_err(failed)?;
        if !dir.join(ACCESS_FILE).exists() {
            AccessFile::default().save(dir)?;
        }
        files::write(&dir.join(CA_KEY), &key.serialize_pem(), PRIVATE)?;
        files::write(&dir.join(CA_CERT), &certificate.pem(), PUBLIC)?;
        Authority::open(dir)
    }

    /// If there are several certificates, the key is that of the first.
    pub fn open(dir: &Path) -> Result<Authority, SetupError> {
        let (certificate, key) = (File::read(&dir.join(CA_CERT))?, File::read(&dir.join(CA_KEY))?);
        let key =
            KeyPair::from_pem(&key.text).map_err(|_| key.error("not a private key in PEM"))?;
        let issuer = Issuer::from_ca_cert_pem(&certificate.text, key);
        let issuer = issuer.map_err(|_| certificate.error("not a certificate in PEM"))?;
        Ok(Authority { certificate, issuer })
    }

    /// Writes a node's certificate and key to `dir`, and ours unless one is there.
    /// `hosts` are the names and IP addresses that other tools will expect of it.
    pub fn issue_node(
        &self,
        dir: &Path,
        hosts: &[String],
        lifetime: Duration,
    ) -> Result<(), SetupError> {
        let names = CertificateParams::new([hosts, &[NODE_NAME.into()]].concat());
        let mut params = params("Flotilla node", lifetime);
        params.subject_alt_names = names.map_err(|e| SetupError::new(dir, e))?.subject_alt_names;
        params.extended_key_usages = vec![ServerAuth, ClientAuth];
        if !dir.join(CA_CERT).exists() {
            files::write(&dir.join(CA_CERT), &self.certificate.text, PUBLIC)?;
        }
        self.issue(params, &dir.join(NODE_CERT), &dir.join(NODE_KEY))
    }

    /// Writes the [`client_files`] of the user `name`. No name can make them a node's.
    pub fn issue_client(
        &self,
        dir: &Path,
        name: &str,
        lifetime: Duration,
    ) -> Result<(), SetupError> {
        let mut params = params(name, lifetime);
        params.extended_key_usages = vec![ClientAuth];
        let (certificate, key) = client_files(dir, name);
        self.issue(params, &certificate, &key)
    }

    fn issue(
        &self,
        mut params: CertificateParams,
        certificate_path: &Path,
        key_path: &Path,
    ) -> Result<(), SetupError> {
        params.is_ca = IsCa::ExplicitNoCa;
        params.key_usages = vec![DigitalSignature];
        params.use_authority_key_identifier_extension = true;
        let failed = |error| SetupError::new(certificate_path, error);
        let key = new_key().map_err(failed)?;
        let certificate = params.signed_by(&key, &self.issuer).map_err(failed)?;
        files::write(key_path, &key.serialize_pem(), PRIVATE)?;
        files::write(certificate_path, &certificate.pem(), PUBLIC)
    }
}

/// The library's default is P-384, with which a handshake takes about ten times the CPU.
fn new_key() -> Result<KeyPair, rcgen::Error> {
    KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)
}

fn params(name: &str, lifetime: Duration) -> CertificateParams {
    let (mut params, now) = (CertificateParams::default(), SystemTime::now());
    params.distinguished_name.push(DnType::CommonName, name);
    params.not_before = (now - BACKDATE).into();
    params.not_after = (now + lifetime.min(LONGEST_LIFETIME)).into();
    params
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_key_is_on_the_curve_that_is_cheap_to_verify() {
        let (dir, day) = (tempfile::tempdir().unwrap(), Duration::from_secs(86_400));
        let authority = Authority::create(dir.path(), day).unwrap();
        authority.issue_node(dir.path(), &[], day).unwrap();
        authority.issue_client(dir.path(), "user", day).unwrap();
        let user = client_files(dir.path(), "user").1;
        for path in [dir.path().join(CA_KEY), dir.path().join(NODE_KEY), user] {
            let key = KeyPair::from_pem(&File::read(&path).unwrap().text).unwrap();
            assert_eq!(key.algorithm(), &rcgen::PKCS_ECDSA_P256_SHA256, "{path:?}");
        }
    }
}
