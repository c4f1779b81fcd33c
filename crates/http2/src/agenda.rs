//! Which of a connection's calls have been woken, so that no other is polled.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::AcqRel;
use std::task::{Wake, Waker};

use parking_lot::Mutex;
use smallvec::SmallVec;

use crate::incoming::Inbox;

/// No call has this stream. It stands for the connection's own timer and its order to close.
pub const CONNECTION: u32 = 0;

#[derive(Default)]
pub struct Agenda {
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    woken: SmallVec<[u32; 4]>,
    /// The connection's, which never changes.
    task: Option<Waker>,
    is_asleep: bool,
}

impl Agenda {
    /// Moves the woken calls to `queue`. Returns whether the connection itself was woken.
    pub fn collect(&self, queue: &mut VecDeque<u32>) -> bool {
        let State { woken, is_asleep, .. } = &mut *self.state.lock();
        *is_asleep = false;
        if woken.is_empty() {
            return false;
        }
        let is_connection_woken = woken.contains(&CONNECTION);
        queue.extend(woken.drain(..).filter(|&stream| stream != CONNECTION));
        is_connection_woken
    }

    /// Returns whether nothing has been woken. If so, whatever is next wakes `task`.
    pub fn prepare_to_sleep(&self, task: &Waker) -> bool {
        let mut state = self.state.lock();
        state.task.get_or_insert_with(|| task.clone());
        state.is_asleep = state.woken.is_empty();
        state.is_asleep
    }
}

/// The part of a call that other tasks and threads can reach: its waker, and its request's body.
pub struct Slot {
    stream: u32,
    pub agenda: Arc<Agenda>,
    /// So that it is on the agenda, or in the queue, only once.
    is_due: AtomicBool,
    pub inbox: Mutex<Inbox>,
}

impl Slot {
    pub fn new(stream: u32, agenda: Arc<Agenda>) -> Arc<Slot> {
        Arc::new(Slot { stream, agenda, is_due: AtomicBool::new(false), inbox: Mutex::default() })
    }

    /// For a call whose request nobody will read.
    pub fn deaf(stream: u32, agenda: Arc<Agenda>) -> Arc<Slot> {
        let slot = Slot::new(stream, agenda);
        slot.inbox.lock().abandon();
        slot
    }

    /// Returns whether it was not due yet, in which case the caller must queue it.
    pub fn make_due(&self) -> bool {
        !self.is_due.swap(true, AcqRel)
    }

    /// Call it before each poll.
    pub fn begin_poll(&self) {
        self.is_due.swap(false, AcqRel);
    }

    pub fn is_woken_by(self: &Arc<Self>, waker: &Waker) -> bool {
        std::ptr::eq(waker.data(), Arc::as_ptr(self).cast())
    }
}

impl Wake for Slot {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        if !self.make_due() {
            return;
        }
        let mut state = self.agenda.state.lock();
        state.woken.push(self.stream);
        let task = std::mem::take(&mut state.is_asleep).then(|| state.task.clone()).flatten();
        drop(state);
        task.into_iter().for_each(Waker::wake);
    }
}
