//! Takes submissions through a worker's [turnstile](flotilla_multiraft::admission::Turnstile).
//!
//! What has to wait there is cut into short pieces, each a submission of one user's calls. A piece is parsed only once
//! it goes in, so it is dropped like any other if its time is up by then.

use std::time::Instant;

use flotilla_multiraft::admission::{Admitted, Batch, Load, Turnstile};
use flotilla_proto::PlainBuilder;
use flotilla_types::Moment;

use super::submission::{Part, Requester, Submission};

/// A piece ends with the call that takes it to this many bytes of its user's allowance.
const PIECE_BYTES: usize = 8 << 10;

/// With the time at which it was submitted.
pub struct Piece(pub Submission, pub Instant);

impl Batch for Piece {
    fn admitted(&mut self) -> &mut Admitted {
        match &mut self.0 {
            Submission::Checked(_, requester) => &mut requester.admitted,
            Submission::Plain { parts, .. } => &mut parts[0].requester.admitted,
        }
    }
}

/// Returns the calls that may go in at once. The turnstile keeps the others.
pub fn sift(
    turnstile: &mut Turnstile<Piece>,
    submission: Submission,
    submitted: Instant,
    now: Moment,
) -> Option<Submission> {
    match submission {
        Submission::Checked(calls, mut requester) => {
            if turnstile.let_in(&mut requester.admitted, now) {
                return Some(Submission::Checked(calls, requester));
            }
            let (mut left, mut calls) = (calls.len(), calls.into_iter());
            while left > 0 {
                let (count, requester) = cut_piece(&mut requester, &mut left);
                let piece = Submission::Checked(calls.by_ref().take(count).collect(), requester);
                turnstile.hold(Piece(piece, submitted));
            }
            None
        }
        Submission::Plain { message, tokens, mut parts } => {
            let mut let_in = |part: &mut Part| turnstile.let_in(&mut part.requester.admitted, now);
            let Some(first_held) = parts.iter_mut().position(|part| !let_in(part)) else {
                return Some(Submission::Plain { message, tokens, parts });
            };
            let (mut calls, mut passed) =
                (message.encoded_calls(), (PlainBuilder::default(), vec![]));
            for (place, mut part) in parts.into_iter().enumerate() {
                let Part { count, pass, requester } = &mut part;
                if place < first_held
                    || place > first_held && turnstile.let_in(&mut requester.admitted, now)
                {
                    calls.by_ref().take(*count).for_each(|call| passed.0.push(call));
                    passed.1.push(part);
                    continue;
                }
                while *count > 0 {
                    let ((count, requester), mut own) =
                        (cut_piece(requester, count), PlainBuilder::default());
                    calls.by_ref().take(count).for_each(|call| own.push(call));
                    let parts = vec![Part { count, pass: pass.clone(), requester }];
                    let piece =
                        Submission::Plain { message: own.finish(), tokens: tokens.clone(), parts };
                    turnstile.hold(Piece(piece, submitted));
                }
            }
            let (message, parts) = (passed.0.finish(), passed.1);
            (!parts.is_empty()).then_some(Submission::Plain { message, tokens, parts })
        }
    }
}

/// Takes the first few of the calls that are `left`, with their part of the room. Returns how many those are.
fn cut_piece(whole: &mut Requester, left: &mut usize) -> (usize, Requester) {
    let bytes_each = (whole.admitted.load().bytes / *left).max(1);
    let count = PIECE_BYTES.div_ceil(bytes_each).min(*left);
    *left -= count;
    let admitted = match *left {
        0 => std::mem::take(&mut whole.admitted),
        _ => whole.admitted.split_off(Load { requests: count, bytes: count * bytes_each }),
    };
    (count, Requester { admitted, deadline: whole.deadline, reply_to: whole.reply_to.clone() })
}

#[cfg(test)]
mod tests {
    use std::sync::{Arc, Weak};
    use std::time::Duration;

    use flotilla_multiraft::admission::Admission;
    use flotilla_proto::{PlainMessage, v1};
    use flotilla_types::{Share, TokenMap};
    use prost::Message;

    use super::*;

    #[test]
    fn a_users_calls_go_in_once_each_and_in_order_and_a_quiet_users_pass_them() {
        let node = Arc::new(Admission::new(Load { requests: 4096, bytes: 64 << 20 }));
        let [loud, quiet] = ["loud", "quiet"].map(|it| node.open_account_of(it, Share::default()));
        let runs = [(&loud, 10), (&loud, 500), (&quiet, 2), (&loud, 1), (&quiet, 1)];
        let parts = Vec::from_iter(runs.map(|(account, count)| {
            let admitted = account.admit(Load { requests: count, bytes: 300 * count }).unwrap();
            let requester = Requester { admitted, deadline: Moment::NEVER, reply_to: Weak::new() };
            Part { count, pass: None, requester }
        }));
        let call = |tag| v1::Call { tag, request: Some(v1::call::Request::Get(<_>::default())) };
        let request = v1::StreamRequest { calls: (0..514).map(call).collect(), timeout_ms: 0 };
        let message = PlainMessage::check(request.encode_to_vec().into()).unwrap();
        let submission = Submission::Plain { message, tokens: TokenMap::equal(4), parts };
        let tags_of = |submission| {
            let Submission::Plain { message, parts, .. } = submission else {
                panic!("it is plain")
            };
            assert!(parts.iter().all(|it| it.requester.admitted.load().requests == it.count));
            assert_eq!(parts.iter().map(|it| it.count).sum::<usize>(), message.call_count());
            Vec::from_iter(message.encoded_calls().map(|it| it.tag()))
        };

        let (mut turnstile, mut now, mut later) = (Turnstile::default(), Moment(0), Vec::new());
        let at_once = tags_of(sift(&mut turnstile, submission, Instant::now(), now).unwrap());
        assert!(at_once.into_iter().eq((0..10).chain([510, 511, 513])));
        turnstile.release(now, |piece| later.extend(tags_of(piece.0)));
        assert!((1..200).contains(&later.len()));
        while turnstile.due_at().is_some() {
            now = now + Duration::from_millis(100);
            turnstile.adapt(node.outlook(0.0));
            turnstile.release(now, |piece| later.extend(tags_of(piece.0)));
        }
        assert!(later.into_iter().eq((10..510).chain([512])));
        assert_eq!(node.in_flight(), Load::default());
    }
}
