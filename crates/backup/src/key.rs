//! The key of an encrypted backup.
//!
//! Each manifest, each receipt and each frame of a shard's file is then a file in [age's format](https://age-encryption.org/v1)
//! in place of its plain bytes. Lengths, hashes and digests of frames are of what is stored. A place is encrypted wholly
//! or not at all, so a manifest that has been swapped for a plain one is refused.

use std::collections::HashSet;
use std::io::{self, Read, Write};
use std::path::Path;

use age::secrecy::ExposeSecret;
use age::{DecryptError, Decryptor, Encryptor, IdentityFile, NoCallbacks};

use crate::Error;

/// How every file in age's format begins.
const MAGIC: &[u8] = b"age-encryption.org/";
const LONGEST_FILE_BYTES: u64 = 64 << 10;

/// One or more of age's identities. What it seals, any one of them opens.
pub struct Key {
    file: IdentityFile<NoCallbacks>,
    identities: Vec<Box<dyn age::Identity + Send + Sync>>,
}

pub(crate) enum Unopened {
    OtherKey,
    Damaged,
}

pub(crate) fn is_sealed(bytes: &[u8]) -> bool {
    bytes.starts_with(MAGIC)
}

impl Key {
    /// The line of a new key's file.
    pub fn generate() -> String {
        age::pq::Identity::generate().to_string().expose_secret().into()
    }

    pub fn load(path: &Path) -> Result<Key, Error> {
        let read = || {
            let mut bytes = Vec::new();
            std::fs::File::open(path)?.take(LONGEST_FILE_BYTES + 1).read_to_end(&mut bytes)?;
            if bytes.len() as u64 > LONGEST_FILE_BYTES {
                return Err(io::Error::other(format!(
                    "it is longer than {LONGEST_FILE_BYTES} bytes"
                )));
            }
            Key::parse(str::from_utf8(&bytes).map_err(io::Error::other)?)
        };
        read().map_err(|why| Error::KeyFile(path.into(), why))
    }

    fn parse(text: &str) -> io::Result<Key> {
        // A key that is there twice counts once. Its line stays, so that messages have the right numbers.
        let (lines, mut seen) = (text.trim_start_matches('\u{feff}').lines(), HashSet::new());
        let lines = lines.map(str::trim).map(|it| if seen.insert(it) { it } else { "" });
        let lines = Vec::from_iter(lines).join("\n");
        let file = || IdentityFile::from_buffer(lines.as_bytes());
        let key =
            Key { file: file()?, identities: file()?.into_identities().map_err(io::Error::other)? };
        // It may have no key, or keys of kinds that do not go together.
        key.seal(&[]).map(|_| key)
    }

    pub(crate) fn seal(&self, plain: &[u8]) -> io::Result<Vec<u8>> {
        let recipients = self.file.to_recipients().map_err(io::Error::other)?;
        let encryptor = Encryptor::with_recipients(recipients.iter().map(|it| &**it as _));
        let mut writer = encryptor.map_err(io::Error::other)?.wrap_output(Vec::new())?;
        writer.write_all(plain)?;
        writer.finish()
    }

    /// Whether a file that it opens was sealed with just these identities, no more and no fewer.
    pub(crate) fn is_all_of(&self, sealed: &[u8]) -> bool {
        // The header has a stanza for each recipient, and perhaps a random one that is for nobody.
        let header = sealed.split(|&it| it == b'\n').take_while(|line| !line.starts_with(b"---"));
        let tags =
            header.filter_map(|line| line.strip_prefix(b"-> ")?.split(|&it| it == b' ').next());
        let opens = |identity: &dyn age::Identity| {
            Decryptor::new_buffered(sealed)
                .and_then(|it| it.decrypt([identity].into_iter()))
                .is_ok()
        };
        tags.filter(|tag| !tag.ends_with(b"-grease")).count() == self.identities.len()
            && self.identities.iter().all(|it| opens(&**it))
    }

    pub(crate) fn open(&self, sealed: &[u8]) -> Result<Vec<u8>, Unopened> {
        let identities = self.identities.iter().map(|it| &**it as _);
        let mut plain = Vec::with_capacity(sealed.len());
        match Decryptor::new_buffered(sealed).and_then(|it| it.decrypt(identities)) {
            Ok(mut reader) => {
                reader.read_to_end(&mut plain).map(|_| plain).or(Err(Unopened::Damaged))
            }
            Err(DecryptError::NoMatchingKeys) => Err(Unopened::OtherKey),
            Err(_) => Err(Unopened::Damaged),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keys_are_all_of_a_files_only_if_they_are_the_same_set() {
        #[expect(deprecated, reason = "age-keygen makes such keys")]
        let classic = || age::x25519::Identity::generate().to_string().expose_secret().to_owned();
        for [a, b, c] in [[(); 3].map(|_| Key::generate()), [(); 3].map(|_| classic())] {
            let key = |lines: &[&str]| Key::parse(&lines.join("\n")).unwrap();
            let sealed = key(&[&a, &b]).seal(b"text").unwrap();
            assert!(key(&[&b, &a, &b]).is_all_of(&sealed));
            for other in [&[&*a][..], &[&a, &a], &[&a, &c], &[&a, &b, &c]] {
                assert!(!key(other).is_all_of(&sealed));
            }
        }
    }

    #[test]
    fn a_file_that_is_too_long_is_refused_and_not_cut() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let text = [Key::generate(), "#".repeat(LONGEST_FILE_BYTES as usize), Key::generate()];
        std::fs::write(&file, text.join("\n")).unwrap();
        assert!(Key::load(file.path()).err().unwrap().to_string().contains("is longer than"));
    }

    #[test]
    fn a_file_as_an_editor_saves_it_has_the_same_key_and_no_message_shows_one() {
        let (line, other) = (Key::generate(), Key::generate());
        let sealed = Key::parse(&format!("{line}\n{other}")).unwrap().seal(b"text").unwrap();
        for saved in [format!("\u{feff}# ours\r\n\r\n {line} \r\n"), other] {
            assert_eq!(Key::parse(&saved).unwrap().open(&sealed).ok().unwrap(), b"text");
        }
        for garbled in ["", "# only a comment", &line[..line.len() - 1]] {
            let message = Key::parse(garbled).err().unwrap().to_string();
            assert!(!message.contains(&line[20..40]), "{message}");
        }
    }
}
