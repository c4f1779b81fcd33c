//! Which rules a backup holds, if they were changed while it was taken, and a recovered directory, if it had missed a change.
//!
//! A log's own age is copied with its shard, and is safe only with the rules of that moment. It may have been set
//! after that, to spare the log from a new rule, or removed before, once a rule was raised. So every list counts.

use std::collections::BTreeSet;
use std::time::Duration;

use flotilla_types::{MaxAgeRule, MaxAgeRules};

/// Stands for no age. It is longer than any that a cluster can hold.
const FOR_EVER: Duration = Duration::MAX;

/// Rules within the limits, under which no log has a shorter age than under either list.
pub fn longer_ages(first: &MaxAgeRules, last: &MaxAgeRules) -> MaxAgeRules {
    let mut both = last.clone();
    for rule in &first.rules {
        both.rules.push(rule.clone());
        // Its scope is there already, or has no room. Then a wider rule takes its age.
        if both.validate().is_err() {
            both.rules.pop();
        }
    }
    // Every log has the same rules as one of these. `None` is a name that no rule has.
    let rules = || first.rules.iter().chain(&last.rules);
    let prefixes = BTreeSet::from_iter(rules().map(|it| &it.prefix[..]));
    let names = BTreeSet::from_iter(rules().map(|it| it.log.as_deref()).chain([None]));
    let mut ages = vec![Duration::ZERO; both.rules.len()];
    for log in prefixes.iter().flat_map(|&prefix| names.iter().map(move |&name| (prefix, name))) {
        let age = |list| winner(list, log).map_or(FOR_EVER, |index| list.rules[index].max_age);
        if let Some(index) = winner(&both, log) {
            ages[index] = ages[index].max(age(first)).max(age(last));
        }
    }
    let rules = both.rules.into_iter().zip(ages);
    let rules = Vec::from_iter(rules.map(|(rule, max_age)| MaxAgeRule { max_age, ..rule }));
    // A rule with no age is needed only to win over another.
    let is_needed = |rule: &&_| rules.iter().any(|it| it.max_age != FOR_EVER && yields(it, rule));
    MaxAgeRules { version: last.version, rules: rules.iter().filter(is_needed).cloned().collect() }
}

/// The index of the rule that decides for a log.
fn winner(list: &MaxAgeRules, (partition, name): (&[u8], Option<&[u8]>)) -> Option<usize> {
    let rules = list.rules.iter().enumerate().filter(|(_, rule)| {
        partition.starts_with(&rule.prefix) && (rule.log.is_none() || rule.log.as_deref() == name)
    });
    rules.max_by_key(|(_, rule)| rank(rule)).map(|(index, _)| index)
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
    use flotilla_types::limits::MAX_AGE_RULES;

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
    fn a_log_whose_rule_finds_no_room_gets_no_shorter_age() {
        let lists = Vec::from_iter(every_list().into_iter().step_by(41));
        for (first, last) in lists.iter().flat_map(|first| lists.iter().map(move |it| (first, it)))
        {
            let mut last = last.clone();
            while last.rules.len() < MAX_AGE_RULES {
                let (prefix, max_age) =
                    (last.rules.len().to_string().into(), Duration::from_secs(1));
                last.rules.push(MaxAgeRule { prefix, log: None, max_age });
            }
            let both = longer_ages(first, &last);
            both.validate().unwrap();
            for (partition, log) in PREFIXES.iter().flat_map(|it| [(it, "x"), (it, "y")]) {
                let [first, last, both] = [first, &last, &both].map(|it| age(it, partition, log));
                assert!(both >= first.max(last));
            }
        }
    }

    #[test]
    fn a_list_that_has_not_changed_is_kept_as_it_is() {
        every_list().iter().for_each(|list| assert_eq!(&longer_ages(list, list), list));
    }
}
