//! What other threads have left for one worker.
//!
//! It needs no bound of its own. Admission bounds the requests, and each session its wishes. All else
//! answers something that the worker asked for, or comes a few times a second.

use std::collections::VecDeque;
use std::time::Instant;

use flotilla_multiraft::{Reply, Ticket, Worker};
use flotilla_types::Moment;
use parking_lot::{Condvar, Mutex};

use super::bell::Ring;
use super::hub::Hub;
use super::submission::Submission;
use super::subscribers::Wishes;
use crate::os::clock;

/// Over all of a node's workers.
const ANSWER_BYTES: usize = 4 << 20;

/// It is asked between the worker's turns.
pub type Question = Box<dyn FnOnce(&mut Worker, &Mutex<Hub>) + Send>;

#[repr(align(128))] // Keeps inboxes off each other's cache lines.
pub struct Inbox {
    contents: Mutex<Contents>,
    answers_taken: Condvar,
    most_answer_bytes: usize,
}

#[derive(Default)]
struct Contents {
    questions: Vec<Question>,
    /// From lookups.
    answers: Vec<(Ticket, Reply)>,
    answer_bytes: usize,
    /// With the time at which each was submitted.
    submissions: VecDeque<(Submission, Instant)>,
    wishes: VecDeque<Wishes>,
    /// When the worker's turnstile may have requests for it.
    turnstile_due_at: Option<Moment>,
}

impl Inbox {
    pub fn one_of(workers: usize) -> Inbox {
        let (contents, answers_taken) = Default::default();
        Inbox { contents, answers_taken, most_answer_bytes: ANSWER_BYTES / workers }
    }

    /// How pressing its contents are. `None` if it has none.
    pub fn urgency(&self) -> Option<Ring> {
        let Contents { questions, answers, answer_bytes, submissions, wishes, turnstile_due_at } =
            &*self.contents.lock();
        if !questions.is_empty() || *answer_bytes > self.most_answer_bytes / 16 {
            return Some(Ring::Work);
        }
        let is_due = || turnstile_due_at.is_some_and(|at| at <= clock::moment());
        (answers.len() + submissions.len() + wishes.len() > 0 || is_due()).then_some(Ring::Requests)
    }

    /// It rings no bell. A loop looks at its inboxes after each turn, and takes several turns a second.
    pub fn set_turnstile_due_at(&self, due_at: Option<Moment>) {
        self.contents.lock().turnstile_due_at = due_at;
    }

    pub fn ask(&self, question: Question) {
        self.contents.lock().questions.push(question);
    }

    /// First waits while the answers that have not been taken hold too many `bytes`. Nothing else
    /// counts them until then, and many threads can read faster than one loop delivers.
    pub fn answer(&self, replies: impl Iterator<Item = (Ticket, Reply)>, bytes: usize) {
        let mut contents = self.contents.lock();
        self.answers_taken.wait_while(&mut contents, |it| it.answer_bytes > self.most_answer_bytes);
        contents.answer_bytes += bytes;
        contents.answers.extend(replies);
    }

    pub fn submit(&self, submission: Submission, now: Instant) {
        self.contents.lock().submissions.push_back((submission, now));
    }

    pub fn wish(&self, wishes: Wishes) {
        self.contents.lock().wishes.push_back(wishes);
    }

    pub fn take_questions_and_answers(&self) -> (Vec<Question>, Vec<(Ticket, Reply)>) {
        let mut contents = self.contents.lock();
        contents.answer_bytes = 0;
        self.answers_taken.notify_all();
        (std::mem::take(&mut contents.questions), std::mem::take(&mut contents.answers))
    }

    pub fn take_wishes(&self) -> Option<Wishes> {
        self.contents.lock().wishes.pop_front()
    }

    pub fn take_submission(&self) -> Option<(Submission, Instant)> {
        self.contents.lock().submissions.pop_front()
    }
}
