//! Rules for maximum ages, to and from their messages.

use std::time::Duration;

use flotilla_types::MaxAgeRule;

use crate::v1;

impl From<v1::MaxAgeRule> for MaxAgeRule {
    fn from(v1::MaxAgeRule { prefix, log, max_age_ms }: v1::MaxAgeRule) -> MaxAgeRule {
        MaxAgeRule { prefix, log, max_age: Duration::from_millis(max_age_ms) }
    }
}

/// Rounds up, so that nothing expires early and a short age does not remove the rule.
impl From<MaxAgeRule> for v1::MaxAgeRule {
    fn from(MaxAgeRule { prefix, log, max_age }: MaxAgeRule) -> v1::MaxAgeRule {
        let max_age_ms = max_age.as_nanos().div_ceil(1_000_000).try_into().unwrap_or(u64::MAX);
        v1::MaxAgeRule { prefix, log, max_age_ms }
    }
}
