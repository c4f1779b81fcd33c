//! The key of an encrypted backup.
//!
//! Each manifest, each receipt and each frame of a shard's file is then a file in [age's format](https://age-encryption.org/v1)
//! in place of its plain bytes. Lengths, hashes and digests of frames are of what is stored. A place is encrypted wholly
//! or not at all, so a manifest that has been swapped for a plain one is refused.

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
            Key::parse(&io::read_to_string(std::fs::File::open(path)?.take(LONGEST_FILE_BYTES))?)
        };
        read().map_err(|why| Error::KeyFile(path.into(), why))
    }

    fn parse(text: &str) -> io::Result<Key> {
        let lines =
            Vec::from_iter(text.trim_start_matches('\u{feff}').lines().map(str::trim)).join("\n");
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
