//! Users and their rights, as `access.toml` and the cluster's map hold them.
//!
//! ```text
//! entry = name:blob 0                          the name has been revoked
//!       | name:blob role:u8 list(blob) list(hash:32) weight max_rate      roles count from 1, and a rate of 0 is none
//! ```

use std::collections::BTreeMap;
use std::fmt;
use std::num::NonZeroU32;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::codec::{Decoder, Encode, Malformed};
use crate::{Share, UserWeight};

/// Each includes those before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    Read = 1,
    Write,
    Admin,
    /// Only a node's certificate gives this.
    #[serde(skip)]
    Node,
}

impl Role {
    /// Of those that a user can have.
    pub fn numbered(number: i32) -> Option<Role> {
        [Role::Read, Role::Write, Role::Admin].into_iter().find(|&role| role as i32 == number)
    }

    pub fn name(self) -> &'static str {
        ["read", "write", "admin", "node"][self as usize - 1]
    }
}

impl FromStr for Role {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Role, Self::Err> {
        let mut roles = (1..).map_while(Role::numbered);
        roles.find(|role| role.name() == text).ok_or("the roles are read, write and admin")
    }
}

/// A token's SHA-256, written in hexadecimal.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct TokenHash(pub [u8; 32]);

impl TokenHash {
    /// How many of its first bytes name a token for people.
    pub const ID_BYTES: usize = 4;

    pub fn id(&self) -> String {
        self.to_string()[..2 * TokenHash::ID_BYTES].into()
    }

    /// The bytes of a hash, or of its start.
    pub fn parse_start(hex: &str) -> Option<Vec<u8>> {
        let byte = |at: usize| u8::from_str_radix(hex.get(at..at + 2)?, 16).ok();
        (0..hex.len()).step_by(2).map(byte).collect()
    }
}

impl fmt::Display for TokenHash {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.0.iter().try_for_each(|byte| write!(f, "{byte:02x}"))
    }
}

impl From<TokenHash> for String {
    fn from(hash: TokenHash) -> String {
        hash.to_string()
    }
}

impl TryFrom<String> for TokenHash {
    type Error = &'static str;

    fn try_from(hex: String) -> Result<TokenHash, Self::Error> {
        let bytes = TokenHash::parse_start(&hex).and_then(|bytes| bytes.try_into().ok());
        bytes.map(TokenHash).ok_or("not a SHA-256 hash")
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct User {
    pub role: Role,
    /// Of the partitions that the role covers. It has no default, so that a file that is cut short
    /// grants less and never more.
    pub prefixes: Vec<String>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub token_sha256: Vec<TokenHash>,
    #[serde(default, skip_serializing_if = "UserWeight::is_default")]
    pub weight: UserWeight,
    pub max_rate: Option<NonZeroU32>,
}

impl User {
    pub fn new(role: Role, prefixes: Vec<String>) -> User {
        User { role, prefixes, token_sha256: Vec::new(), weight: <_>::default(), max_rate: None }
    }

    pub fn share(&self) -> Share {
        Share { weight: self.weight, max_rate: self.max_rate }
    }

    pub fn check(&self, name: &str) -> Result<(), String> {
        match self.role == Role::Admin && self.prefixes != [""] {
            true => Err(format!("{name} is an admin, which no prefix can limit")),
            false => Ok(()),
        }
    }
}

/// The users that a cluster keeps. An entry here takes the place of any of the same name in a node's file.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Users {
    /// That of the map which last changed them.
    pub version: u64,
    /// `None` for a name that has been revoked. It stays so, since a certificate or a file may still have it.
    pub by_name: BTreeMap<String, Option<User>>,
}

impl Users {
    pub fn encode_entry(out: &mut Vec<u8>, name: &str, user: Option<&User>) {
        out.blob(name.as_bytes());
        let Some(user) = user else { return out.push(0) };
        out.push(user.role as u8);
        out.varint(user.prefixes.len() as u64);
        user.prefixes.iter().for_each(|prefix| out.blob(prefix.as_bytes()));
        out.varint(user.token_sha256.len() as u64);
        user.token_sha256.iter().for_each(|hash| out.extend(hash.0));
        out.varint(user.weight.get().into());
        out.varint(user.max_rate.map_or(0, u32::from).into());
    }

    pub fn decode_entry(input: &mut Decoder) -> Result<(String, Option<User>), Malformed> {
        let text = |input: &mut Decoder| {
            String::from_utf8(input.blob()?.into()).or(Err(Malformed("a user is not UTF-8")))
        };
        let name = text(input)?;
        let role = match input.byte()? {
            0 => return Ok((name, None)),
            role => Role::numbered(role.into()).ok_or(Malformed("a user's role is unknown"))?,
        };
        let user = User {
            role,
            prefixes: (0..input.varint()?).map(|_| text(input)).collect::<Result<_, _>>()?,
            token_sha256: (0..input.varint()?)
                .map(|_| input.array().map(TokenHash))
                .collect::<Result<_, _>>()?,
            weight: input.varint32()?.try_into().or(Err(Malformed("a user's weight is wrong")))?,
            max_rate: NonZeroU32::new(input.varint32()?),
        };
        Ok((name, Some(user)))
    }
}
