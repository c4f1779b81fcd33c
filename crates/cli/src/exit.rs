//! Exit statuses. Scripts rely on them.

use std::io;
use std::process::ExitCode;

use flotilla_control::{AdminError, InitError};
use flotilla_types::Error;

pub const HELP: &str = "Exit status: 0 done, 1 failed, 2 bad usage, \
                        3 not found or guard failed, 4 outcome unknown.";

/// Failures with an exit status of their own. Any other error exits with 1.
#[derive(Debug, thiserror::Error)]
pub enum Failure {
    #[error("{0}")]
    Usage(String),
    #[error("{0}")]
    NotFound(String),
}

/// Prints a command's error, if any, on stderr.
pub fn report(result: anyhow::Result<()>) -> ExitCode {
    let Err(error) = result else { return ExitCode::SUCCESS };
    // As in `flotilla follow room log | head`. A command whose status is a verdict gives that first.
    if error.downcast_ref().is_some_and(|io: &io::Error| io.kind() == io::ErrorKind::BrokenPipe) {
        return ExitCode::SUCCESS;
    }
    say!("error: {}", crate::terminal::disarmed(format!("{error:#}"), &io::stderr()));
    ExitCode::from(status(&error))
}

fn status(error: &anyhow::Error) -> u8 {
    match (error.downcast_ref(), error.downcast_ref::<Error>()) {
        (Some(Failure::Usage(_)), _) => 2,
        (Some(Failure::NotFound(_)), _)
        | (_, Some(Error::GuardFailed { .. } | Error::NoSuchRecord)) => 3,
        (_, Some(error)) if error.is_outcome_unknown() => 4,
        _ if error.downcast_ref().is_some_and(AdminError::is_outcome_unknown) => 4,
        _ if error.downcast_ref().is_some_and(InitError::is_outcome_unknown) => 4,
        _ => 1,
    }
}

#[cfg(test)]
mod tests {
    use flotilla_proto::v1;
    use flotilla_proto::v1::error::{Outcome, Reason};
    use serde_json::{Value, json};

    use super::*;

    #[test]
    fn each_reason_means_what_it_does_to_every_other_client() {
        let table: Value =
            serde_json::from_str(include_str!("../../../clients/reasons.json")).unwrap();
        let cases = table["cases"].as_array().unwrap();
        for known in (1..99).filter_map(|it| Reason::try_from(it).ok()) {
            assert!(cases.iter().any(|it| it["reason"] == known.as_str_name()), "{known:?}");
        }
        for case in cases {
            let reason =
                Reason::from_str_name(case["reason"].as_str().unwrap()).map_or(99, i32::from);
            let outcome = Outcome::from_str_name(case["outcome"].as_str().unwrap()).unwrap().into();
            let error = Error::from(v1::Error {
                reason,
                outcome,
                name: "later".into(),
                ..Default::default()
            });
            let found = json!({
                "reason": case["reason"],
                "outcome": if error.is_outcome_unknown() { "OUTCOME_UNKNOWN" } else { "NOT_APPLIED" },
                "retried": error.is_retryable(),
                "ends_doubt": error.is_recorded(),
                "exit_status": status(&error.into()),
            });
            assert_eq!(&found, case);
        }
    }
}
