//! Sorts the plain calls of all a thread's connections by the worker that owns their shard, still as their bytes.
//!
//! A worker's calls lie in a buffer of their own, so that no two cores count references to the same one. Each run of
//! them that has one caller is a [`Part`], with that caller's pass, room, deadline and mailbox.

use std::sync::Arc;

use flotilla_multiraft::WorkerCount;
use flotilla_multiraft::admission::Admitted;
use flotilla_proto::{PlainBuilder, PlainMessage};
use flotilla_security::Pass;
use flotilla_types::{Moment, TokenMap};

use super::admission::cost;
use crate::driver::{Mailbox, Part, Requester, Submission};
use crate::os::clock;

/// No further message joins so many bytes or calls. A worker cannot stop within a submission.
const MOST_BYTES: usize = 64 << 10;
const MOST_CALLS: usize = 512;
/// A call that joins a part gets its deadline, which costs the call less than this part of its timeout.
const MOST_LOST_ONE_IN: u32 = 64;

pub struct Gathering {
    /// By the workers' numbers.
    sheets: Vec<Sheet>,
    workers: WorkerCount,
    /// `None` while it is empty.
    tokens: Option<TokenMap>,
    bytes: usize,
    calls: usize,
}

#[derive(Default)]
struct Sheet {
    calls: PlainBuilder,
    parts: Vec<Part>,
    /// The count and the bytes of the calls that are in no part yet.
    loose: (usize, usize),
}

#[derive(Clone, Copy)]
pub struct Caller<'a> {
    pub pass: &'a Option<Arc<Pass>>,
    pub deadline: Moment,
    pub mailbox: &'a Arc<Mailbox>,
}

impl Gathering {
    pub fn new(workers: WorkerCount) -> Gathering {
        let sheets = (0..workers.get()).map(|_| Sheet::default()).collect();
        Gathering { sheets, workers, tokens: None, bytes: 0, calls: 0 }
    }

    pub fn is_full(&self) -> bool {
        self.bytes >= MOST_BYTES || self.calls >= MOST_CALLS
    }

    /// `tokens` must be the same until the calls are taken.
    pub fn add(
        &mut self,
        message: &PlainMessage<&[u8]>,
        mut admitted: Admitted,
        caller: Caller,
        tokens: &TokenMap,
    ) {
        self.tokens.get_or_insert_with(|| tokens.clone());
        let workers = self.workers.get();
        self.sheets.iter_mut().for_each(|sheet| sheet.calls.expect_share_of(message, workers));
        for call in message.encoded_calls() {
            let owner = match workers {
                1 => 0,
                _ => self.workers.owner(tokens.shard_of(call.partition())),
            };
            let Sheet { calls, loose, .. } = &mut self.sheets[owner];
            *loose = (loose.0 + 1, loose.1 + call.byte_count());
            calls.push(call);
        }
        let mut left = message.call_count();
        self.calls += left;
        for sheet in self.sheets.iter_mut().filter(|sheet| sheet.loose.0 > 0) {
            let (count, bytes) = std::mem::take(&mut sheet.loose);
            (left, self.bytes) = (left - count, self.bytes + bytes);
            let own = match left {
                0 => std::mem::take(&mut admitted),
                _ => admitted.split_off(cost(count, bytes)),
            };
            sheet.add_part(count, own, caller);
        }
    }

    /// Each with the number of its worker.
    pub fn take(&mut self) -> impl Iterator<Item = (usize, Submission)> {
        let (tokens, sheets) = (self.tokens.take(), self.sheets.iter_mut().enumerate());
        (self.bytes, self.calls) = (0, 0);
        sheets.filter(|(_, sheet)| !sheet.parts.is_empty()).map(move |(worker, sheet)| {
            // The next round will be much like this one, and a buffer is copied as it grows.
            let parts = Vec::with_capacity(sheet.parts.len());
            let next = Sheet { calls: sheet.calls.with_same_room(), parts, loose: (0, 0) };
            let Sheet { calls, parts, .. } = std::mem::replace(sheet, next);
            let tokens = tokens.clone().expect("it came with the first call");
            (worker, Submission::Plain { message: calls.finish(), tokens, parts })
        })
    }
}

impl Sheet {
    fn add_part(
        &mut self,
        count: usize,
        admitted: Admitted,
        Caller { pass, deadline, mailbox }: Caller,
    ) {
        if let Some(Part { requester, count: so_far, .. }) = self.parts.last_mut()
            && requester.reply_to.as_ptr() == Arc::as_ptr(mailbox)
            && requester.deadline <= deadline
            && deadline - requester.deadline < clock::until(deadline) / MOST_LOST_ONE_IN
        {
            requester.admitted.join(admitted);
            *so_far += count;
            return;
        }
        let requester = Requester { admitted, deadline, reply_to: Arc::downgrade(mailbox) };
        self.parts.push(Part { count, pass: pass.clone(), requester });
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use flotilla_multiraft::admission::{Admission, Load};
    use flotilla_proto::v1;
    use prost::Message;

    use super::*;
    use crate::api::rows::admission::cost_of;
    use crate::driver::Call;

    fn gets(tags: std::ops::Range<u64>) -> Vec<u8> {
        let get = |tag: u64| v1::GetRequest { partition: tag.to_string().into(), key: "k".into() };
        let call = |tag| v1::Call { tag, request: Some(v1::call::Request::Get(get(tag))) };
        v1::StreamRequest { calls: tags.map(call).collect(), ..Default::default() }.encode_to_vec()
    }

    #[test]
    fn a_plain_message_is_charged_for_its_values() {
        let put = v1::PutRequest { value: vec![7; 100_000].into(), ..Default::default() };
        let calls = vec![v1::Call { tag: 1, request: Some(v1::call::Request::Put(put)) }];
        let message = v1::StreamRequest { calls, ..Default::default() }.encode_to_vec();
        assert!(cost_of(&PlainMessage::check(&message[..]).unwrap()).bytes > 100_000);
    }

    #[test]
    fn each_call_reaches_its_owner_once_in_order_with_its_own_caller_and_room_and_no_later_deadline()
     {
        let admission = Arc::new(Admission::new(Load { requests: 1000, bytes: 64 << 20 }));
        let (tokens, workers) = (TokenMap::equal(400), WorkerCount::new(3));
        let callers = [(); 2].map(|()| (admission.open_account(), Arc::<Mailbox>::default()));
        let in_ms = |ms| Moment(0) + Duration::from_secs(3600) + Duration::from_millis(ms);
        // Fifty calls each: who makes them, by when, and the deadline that they get.
        let messages = [(0, 20, 20), (0, 21, 20), (0, 10, 10), (1, 10, 10), (1, 900_000, 900_000)];
        let mut gathering = Gathering::new(workers);
        for (first, (who, ms, _)) in (0..).step_by(50).zip(messages) {
            let ((account, mailbox), bytes) = (&callers[who], gets(first..first + 50));
            let message = PlainMessage::check(&bytes[..]).unwrap();
            let caller = Caller { pass: &None, deadline: in_ms(ms), mailbox };
            gathering.add(&message, account.admit(cost_of(&message)).unwrap(), caller, &tokens);
        }

        let (submissions, mut tags) = (Vec::from_iter(gathering.take()), Vec::new());
        assert_eq!((submissions.len(), gathering.take().count()), (3, 0));
        for (worker, submission) in submissions {
            let Submission::Plain { message, parts, .. } = submission else {
                panic!("it was decoded")
            };
            let mut calls = message.calls().map(|call| Call::check(call, None, &tokens).unwrap());
            let first = tags.len();
            assert_eq!(parts.len(), 4);
            for Part { count, requester, .. } in parts {
                assert_eq!(admission.in_flight().requests, 250 - tags.len());
                for call in calls.by_ref().take(count) {
                    let (who, _, ms) = messages[call.tag as usize / 50];
                    assert_eq!(
                        (workers.owner(call.shard), requester.deadline),
                        (worker, in_ms(ms))
                    );
                    assert_eq!(requester.reply_to.as_ptr(), Arc::as_ptr(&callers[who].1));
                    tags.push(call.tag);
                }
            }
            assert!(tags[first..].is_sorted());
        }
        tags.sort();
        assert!(tags.into_iter().eq(0..250));
        assert_eq!(admission.in_flight(), Load::default());
    }
}
