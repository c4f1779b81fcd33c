//! What the calls of one [`Client::read_many`] or [`Client::write_many`] share, so that none fails for being one of many.
//!
//! A shard is *given up* once two of its calls have timed out, one after the other, with no answer between.
//! Its other calls then fail at once. One timeout is too little, since a pause of this process causes that.

use std::sync::Mutex;
use std::time::Duration;

use flotilla_types::{Error, ShardId, Token, TokenMap, Write, Written};
use foldhash::HashMap;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep};

use crate::Client;

/// A node holds as many full pages for a stream.
const REPEATS_AT_ONCE: usize = 8;
const REPEAT_PAUSE: Duration = Duration::from_millis(20);

#[doc(hidden)]
pub struct ManyCalls<'a> {
    client: &'a Client,
    turns: Semaphore,
    /// When the latest answer came.
    answered: Mutex<Instant>,
    tokens: TokenMap,
    outages: Mutex<Outages>,
}

struct Outages {
    /// When a read of each first timed out, and the error of a later one.
    shards: HashMap<ShardId, (Instant, Option<Error>)>,
    /// When any last did. A timeout after that, the shards that were given up are tried again.
    latest: Instant,
}

fn found_no_room<T>(result: &Result<T, Error>) -> bool {
    matches!(result, Err(Error::Overloaded(_)))
}

impl<'a> ManyCalls<'a> {
    pub fn new(client: &'a Client) -> Self {
        let (turns, answered) = (Semaphore::new(REPEATS_AT_ONCE), Instant::now().into());
        let outages = Outages { shards: HashMap::default(), latest: Instant::now() }.into();
        ManyCalls { client, turns, answered, tokens: client.first_tokens(), outages }
    }

    /// Reads that found no room are repeated a few at a time, until no read has been answered
    /// for the timeout.
    pub async fn read<T, Read: Future<Output = Result<T, Error>>>(
        &self,
        partition: Token,
        read: impl Fn() -> Read,
    ) -> Result<T, Error> {
        let shard = self.tokens.shard_at(partition);
        let mut result = self.attempt(shard, read()).await;
        if found_no_room(&result) {
            let _turn = self.turns.acquire().await;
            while self.answered.lock().unwrap().elapsed() < self.client.options.timeout {
                result = self.attempt(shard, read()).await;
                if !found_no_room(&result) {
                    break;
                }
                sleep(REPEAT_PAUSE).await;
            }
        }
        result
    }

    /// Likewise. A write that found no room was not applied, by any attempt.
    pub(crate) async fn write(
        &self,
        write: &mut Write,
        may_redate: bool,
    ) -> Result<Written, Error> {
        let (shard, mut turn) = (self.tokens.shard_of(&write.partition), None);
        loop {
            let result = match may_redate {
                true => self.attempt(shard, self.client.send_or_redate(write)).await,
                false => self.attempt(shard, self.client.send(write.clone())).await,
            };
            match (found_no_room(&result), &turn) {
                (false, _) => return result,
                (true, None) => turn = Some(self.turns.acquire().await),
                (true, Some(_)) => sleep(REPEAT_PAUSE).await,
            }
            if self.answered.lock().unwrap().elapsed() >= self.client.options.timeout {
                return result;
            }
        }
    }

    /// The timeout for finding room begins again.
    pub fn note_progress(&self) {
        *self.answered.lock().unwrap() = Instant::now();
    }

    async fn attempt<T>(
        &self,
        shard: ShardId,
        read: impl Future<Output = Result<T, Error>>,
    ) -> Result<T, Error> {
        let began = Instant::now();
        {
            let outages = self.outages.lock().unwrap();
            if let Some((_, Some(error))) = outages.shards.get(&shard)
                && began < outages.latest + self.client.options.timeout
            {
                return Err(error.clone());
            }
        }
        let result = read.await;
        let mut outages = self.outages.lock().unwrap();
        let is_unserved = |error: &&Error| error.is_retryable() || error.is_about_the_name();
        match result.as_ref().err().filter(is_unserved) {
            None => {
                self.note_progress();
                outages.shards.remove(&shard);
            }
            Some(error)
                if !found_no_room(&result)
                    && began.elapsed() >= self.client.options.timeout / 2 =>
            {
                outages.latest = Instant::now();
                let (first, later) = outages.shards.entry(shard).or_insert((Instant::now(), None));
                if began >= *first {
                    // The calls that get it are never sent.
                    *later = Some(match error.clone() {
                        Error::Unreachable { tried, .. } => {
                            Error::Unreachable { tried, in_doubt: false }
                        }
                        Error::Interrupted => Error::DeadlinePassed,
                        error => error,
                    });
                }
            }
            Some(_) => {}
        }
        result
    }
}
