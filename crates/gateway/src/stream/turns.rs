//! Has one producer's requests take turns, so that a batch does not overtake the one before it.
//!
//! It only saves retries. Guards keep the order, also between gateways.

use std::collections::HashMap;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;

/// A partition and a key.
type Name = (Bytes, Bytes);
type Queue = Arc<tokio::sync::Mutex<()>>;

/// Each queue is kept with the number of requests in it.
#[derive(Default)]
pub struct Turns(Mutex<HashMap<Name, (Queue, usize)>>);

impl Turns {
    pub async fn in_turn<T>(&self, name: Name, work: impl Future<Output = T>) -> T {
        let queue = {
            let mut queues = self.0.lock();
            let (queue, members) = queues.entry(name.clone()).or_default();
            *members += 1;
            queue.clone()
        };
        let _member = Member(self, name);
        let _turn = queue.lock().await;
        work.await
    }
}

struct Member<'a>(&'a Turns, Name);

impl Drop for Member<'_> {
    fn drop(&mut self) {
        let mut queues = self.0.0.lock();
        let (_, members) = queues.get_mut(&self.1).expect("it is a member");
        *members -= 1;
        if *members == 0 {
            queues.remove(&self.1);
        }
    }
}
