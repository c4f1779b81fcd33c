//! Which rules a backup holds, if they were changed while it was taken.
//!
//! A log's own age is copied with its shard, at some moment in between. It may have been set after
//! that, to spare the log from a new rule, or removed before, once a rule was raised. So neither list is safe.

use std::time::Duration;

use flotilla_types::{MaxAgeRule, MaxAgeRules};

/// Rules under which no log has a shorter age than under either list.
pub(crate) fn longer_ages(first: &MaxAgeRules, last: &MaxAgeRules) -> MaxAgeRules {
    let mut rules = last.rules.clone();
    let is_removed = |old: &&MaxAgeRule| !last.rules.iter().any(|it| it.has_scope_of(old));
    rules.extend(first.rules.iter().filter(is_removed).cloned());
    let ages = rules.iter().map(|it| Some(longest_age(first, it)?.max(longest_age(last, it)?)));
    let aged: Vec<_> = rules.iter().zip(ages).collect();
    // Where a list has no age, a rule is needed only to win over another.
    let is_needed = |rule| aged.iter().any(|&(other, age)| age.is_some() && yields(other, rule));
    let kept = aged.iter().filter_map(|&(rule, age)| {
        let max_age = age.or(is_needed(rule).then_some(Duration::MAX))?;
        Some(MaxAgeRule { max_age, ..rule.clone() })
    });
    MaxAgeRules { version: last.version, rules: kept.collect() }
}

/// The longest that `list` gives any log of `scope` by no higher rule. `None` if it may give none.
fn longest_age(list: &MaxAgeRules, scope: &MaxAgeRule) -> Option<Duration> {
    let rules = list.rules.iter().filter(|rule| yields(rule, scope));
    let covering = rules.clone().filter(|rule| rule.log.is_none() || rule.log == scope.log);
    let lowest = covering.map(rank).max()?;
    rules.filter(|rule| rank(rule) >= lowest).map(|rule| rule.max_age).max()
}

/// Whether `rule` is for some log of `other`, and does not win over it.
fn yields(rule: &MaxAgeRule, other: &MaxAgeRule) -> bool {
    let may_share_a_name = rule.log.is_none() || other.log.is_none() || rule.log == other.log;
    other.prefix.starts_with(&rule.prefix) && may_share_a_name && rank(rule) <= rank(other)
}

fn rank(rule: &MaxAgeRule) -> (usize, bool) {
    (rule.prefix.len(), rule.log.is_some())
}

#[cfg(test)]
mod tests {
    use super::*;

    const PREFIXES: [&str; 3] = ["", "a", "ab"];

    /// Each of six scopes has no rule, or one of two ages.
    fn every_list() -> Vec<MaxAgeRules> {
        let list = |number: u64| {
            let scopes = PREFIXES.iter().flat_map(|&it| [(it, None), (it, Some("x".into()))]);
            let rules = scopes.zip(0..).map(|((prefix, log), digit)| {
                let max_age = Duration::from_secs(number / 3u64.pow(digit) % 3);
                MaxAgeRule { prefix: prefix.into(), log, max_age }
            });
            MaxAgeRules { version: 1, rules: rules.filter(|it| !it.max_age.is_zero()).collect() }
        };
        (0..3u64.pow(6)).map(list).collect()
    }

    fn age(list: &MaxAgeRules, partition: &str, log: &str) -> Duration {
        let holds = |rule: &&MaxAgeRule| {
            partition.as_bytes().starts_with(&rule.prefix)
                && rule.log.as_ref().is_none_or(|name| name == log)
        };
        let winner = list.rules.iter().filter(holds).max_by_key(|rule| rank(rule));
        winner.map_or(Duration::MAX, |rule| rule.max_age)
    }

    #[test]
    fn no_log_gets_a_shorter_age_than_either_list_gave_it() {
        let lists = Vec::from_iter(every_list().into_iter().step_by(4));
        for (first, last) in lists.iter().flat_map(|first| lists.iter().map(move |it| (first, it)))
        {
            let both = longer_ages(first, last);
            for (partition, log) in PREFIXES.iter().flat_map(|it| [(it, "x"), (it, "y")]) {
                let [first, last, both] = [first, last, &both].map(|it| age(it, partition, log));
                assert!(both >= first.max(last));
            }
        }
    }

    #[test]
    fn a_list_that_has_not_changed_is_kept_as_it_is() {
        every_list().iter().for_each(|list| assert_eq!(&longer_ages(list, list), list));
    }
}
