//! What an operator has said about a user's part of each node.

use std::fmt;
use std::num::NonZeroU32;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Share {
    pub weight: UserWeight,
    /// The most calls that one node takes from the user in a second.
    pub max_rate: Option<NonZeroU32>,
}

/// Users who ask a node for more than it can do are served in proportion to this.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "u32")]
pub struct UserWeight(u32);

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a user's weight is a whole number from 1 to 100")]
pub struct BadUserWeight;

impl UserWeight {
    pub fn get(self) -> u32 {
        self.0
    }

    pub fn is_default(&self) -> bool {
        *self == UserWeight::default()
    }
}

impl Default for UserWeight {
    fn default() -> UserWeight {
        UserWeight(1)
    }
}

impl TryFrom<u32> for UserWeight {
    type Error = BadUserWeight;

    fn try_from(weight: u32) -> Result<UserWeight, BadUserWeight> {
        (1..=100).contains(&weight).then_some(UserWeight(weight)).ok_or(BadUserWeight)
    }
}

impl FromStr for UserWeight {
    type Err = BadUserWeight;

    fn from_str(text: &str) -> Result<UserWeight, BadUserWeight> {
        text.parse::<u32>().or(Err(BadUserWeight))?.try_into()
    }
}

impl fmt::Display for UserWeight {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.0.fmt(f)
    }
}
