//! Callers that give each attempt a short timeout, and retry with the same request id.
//!
//! They have no budget, like much code that is written around a client. An answer that comes after
//! its attempt's timeout is thrown away, since such a caller has stopped listening.

use std::collections::BTreeMap;
use std::time::Duration;

use flotilla_client::{Completion, Options, Request, Response, Routes};
use flotilla_types::Error;
use tokio::time::{Instant, timeout_at};

use crate::transport::Transport;
use crate::workload::CallerSpec;

/// A pause is random, up to a bound that begins at the first of these and doubles up to the second.
const PAUSES: [Duration; 2] = [Duration::from_millis(10), Duration::from_millis(250)];

pub struct Callers<T> {
    transport: Transport<Attempt<T>>,
    /// `None` if each request is given to the client once, for the whole timeout.
    attempt_timeout: Option<Duration>,
    timeout: Duration,
    /// By the end of the pause, and the number of attempts before.
    pausing: BTreeMap<(Instant, u64), (T, Box<Retry>)>,
    ended: Vec<Completion<Attempt<T>>>,
    /// In all.
    attempts: u64,
    failures: u64,
}

struct Attempt<T> {
    token: T,
    retry: Option<Box<Retry>>,
}

struct Retry {
    request: Request,
    attempt_ends: Instant,
    gives_up_at: Instant,
    longest_pause: Duration,
    /// An attempt at a write may have been applied.
    in_doubt: bool,
}

impl<T: Send + 'static> Callers<T> {
    pub fn new(
        routes: &Routes,
        options: &Options,
        spec: CallerSpec,
        clients: usize,
        attempt_timeout: Option<Duration>,
    ) -> anyhow::Result<Callers<T>> {
        let timeout = options.timeout;
        let options = Options { timeout: attempt_timeout.unwrap_or(timeout), ..options.clone() };
        let transport = Transport::new(routes, &options, spec, clients)?;
        let (pausing, ended) = Default::default();
        Ok(Callers {
            transport,
            attempt_timeout,
            timeout,
            pausing,
            ended,
            attempts: 0,
            failures: 0,
        })
    }

    #[inline]
    pub fn submit(&mut self, request: Request, token: T) {
        let retry = self.attempt_timeout.map(|attempt_timeout| {
            let now = Instant::now();
            Box::new(Retry {
                request: request.clone(),
                attempt_ends: now + attempt_timeout,
                gives_up_at: now + self.timeout,
                longest_pause: PAUSES[0],
                in_doubt: false,
            })
        });
        self.attempts += 1;
        self.transport.submit(request, Attempt { token, retry });
    }

    /// One attempt, and not from a client chosen at random.
    pub fn submit_from(&mut self, client: usize, request: Request, token: T) {
        self.transport.submit_from(client, request, Attempt { token, retry: None });
    }

    pub fn pending(&self) -> usize {
        self.transport.pending() + self.pausing.len()
    }

    /// Since the last call.
    pub fn take_attempts(&mut self) -> u64 {
        std::mem::take(&mut self.attempts)
    }

    /// Waits for some attempts or pauses to end, which may finish no request. Cancel safe.
    pub async fn drive(&mut self, completions: &mut Vec<Completion<T>>) {
        let driving = self.transport.drive(&mut self.ended);
        match self.pausing.first_key_value() {
            Some((&(until, _), _)) => _ = timeout_at(until, driving).await,
            None => driving.await,
        }
        let now = Instant::now();
        for Completion { token: Attempt { token, retry }, result } in self.ended.drain(..) {
            let Some(mut retry) = retry else {
                completions.push(Completion { token, result });
                continue;
            };
            match retry.on_result(result, now) {
                Next::Finish(result) => completions.push(Completion { token, result }),
                Next::PauseUntil(until) => {
                    self.failures += 1;
                    self.pausing.insert((until, self.failures), (token, retry));
                }
            }
        }
        while let Some(first) = self.pausing.first_entry().filter(|it| it.key().0 <= now) {
            let (token, mut retry) = first.remove();
            retry.attempt_ends = now + self.attempt_timeout.expect("only such callers pause");
            self.attempts += 1;
            self.transport.submit(retry.request.clone(), Attempt { token, retry: Some(retry) });
        }
    }
}

#[derive(Debug, PartialEq)]
enum Next {
    Finish(Result<Response, Error>),
    PauseUntil(Instant),
}

impl Retry {
    fn on_result(&mut self, result: Result<Response, Error>, now: Instant) -> Next {
        let is_write = matches!(self.request, Request::Write(_));
        let is_outcome = matches!(
            result,
            Ok(_) | Err(Error::GuardFailed { .. } | Error::NotACounter | Error::CounterOverflow)
        );
        let error = match result {
            result if is_outcome && now <= self.attempt_ends => return Next::Finish(result),
            Err(error) if !is_outcome => error,
            _ if is_write => Error::Interrupted,
            _ => Error::DeadlinePassed,
        };
        self.in_doubt |= is_write && error.is_outcome_unknown();
        let until = now + self.longest_pause.mul_f64(rand::random());
        self.longest_pause = (2 * self.longest_pause).min(PAUSES[1]);
        if until < self.gives_up_at && (error.is_retryable() || error == Error::DeadlinePassed) {
            return Next::PauseUntil(until);
        }
        let hides_doubt = self.in_doubt && !error.is_outcome_unknown();
        Next::Finish(Err(if hides_doubt { Error::Interrupted } else { error }))
    }
}

#[cfg(test)]
mod tests {
    use flotilla_types::{Limit, RequestId, Write};

    use super::*;

    #[test]
    fn a_late_outcome_is_retried_and_leaves_the_write_in_doubt() {
        let (start, ms) = (Instant::now(), Duration::from_millis);
        let (guard, refusal) =
            (Error::GuardFailed { guard: 0, version: Some(7) }, Error::Overloaded(Limit::Requests));
        // When each attempt ends, and how; then what the caller is told after the last.
        let cases = [
            (vec![(50, &guard)], &guard),
            (vec![(50, &refusal), (60, &guard)], &guard),
            (vec![(50, &refusal), (9000, &refusal)], &refusal),
            (vec![(150, &guard), (9000, &refusal)], &Error::Interrupted),
        ];
        for (attempts, told) in cases {
            let (partition, guards, mutations) = Default::default();
            let mut retry = Retry {
                request: Request::Write(Write {
                    id: RequestId::NONE,
                    partition,
                    guards,
                    mutations,
                }),
                attempt_ends: start + ms(100),
                gives_up_at: start + ms(8000),
                longest_pause: PAUSES[0],
                in_doubt: false,
            };
            let end =
                |&(at, error): &(u64, &Error)| retry.on_result(Err(error.clone()), start + ms(at));
            let mut steps = Vec::from_iter(attempts.iter().map(end));
            assert_eq!(steps.pop(), Some(Next::Finish(Err(told.clone()))));
            assert!(steps.iter().all(|step| matches!(step, Next::PauseUntil(_))));
        }
    }
}
