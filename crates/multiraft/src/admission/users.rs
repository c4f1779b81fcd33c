//! Each user's part of the node's budgets, which lies between the whole and the shares of its connections.
//!
//! So a user gains no room by opening more connections, and always leaves some for a quieter user.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicI64, AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use flotilla_types::{Limit, Share};

use super::{Admission, Budget, HELD_PER_FREE, SharesByLeader};

/// A user counts as present for this long after its last call.
const PRESENT_FOR: Duration = Duration::from_secs(30);
/// Credit is kept in thousandths of a call, so that a low ceiling earns some in every interval.
const PARTS_PER_CALL: i64 = 1000;

pub(super) struct User {
    /// No other user of this node has had it.
    pub number: u64,
    pub name: String,
    pub requests: Arc<Budget>,
    pub reads: [Arc<Budget>; 2],
    pub unary_writes: Arc<Budget>,
    pub queued_reads: Arc<Budget>,
    pub forwards_by_leader: SharesByLeader,
    weight: AtomicU32,
    /// In calls a second, or 0 for none.
    ceiling: AtomicU32,
    /// What the ceiling still allows. It holds a second's worth at most. Only threads that race can overdraw it.
    credit: AtomicI64,
    /// Since the users were last tended.
    has_called: AtomicBool,
}

impl User {
    fn new(number: u64, name: &str, node: &Admission) -> User {
        User {
            number,
            name: name.into(),
            requests: node.requests.share(HELD_PER_FREE),
            reads: node.reads.each_ref().map(|budget| budget.share(HELD_PER_FREE)),
            unary_writes: node.unary_writes.share(1),
            queued_reads: node.queued_reads.share(1),
            forwards_by_leader: Default::default(),
            weight: 1.into(),
            ceiling: 0.into(),
            credit: 0.into(),
            has_called: false.into(),
        }
    }

    pub fn weight(&self) -> u32 {
        self.weight.load(Relaxed)
    }

    fn set_share(&self, Share { weight, max_rate }: Share) {
        self.weight.store(weight.get(), Relaxed);
        let ceiling = max_rate.map_or(0, u32::from);
        if self.ceiling.swap(ceiling, Relaxed) != ceiling {
            self.credit.store(i64::from(ceiling) * PARTS_PER_CALL, Relaxed);
        }
    }

    /// How many more calls its ceiling allows now.
    #[inline]
    pub fn calls_left(&self) -> usize {
        match self.ceiling.load(Relaxed) {
            0 => usize::MAX,
            _ => (self.credit.load(Relaxed).max(0) / PARTS_PER_CALL) as usize,
        }
    }

    #[inline]
    pub fn check_ceiling(&self, calls: usize) -> Result<(), Limit> {
        if calls > self.calls_left() { Err(Limit::Quota) } else { Ok(()) }
    }

    /// Whether or not it is taken.
    #[inline]
    pub fn note_call(&self) {
        // A store for every call would pass the line from core to core.
        if !self.has_called.load(Relaxed) {
            self.has_called.store(true, Relaxed);
        }
    }

    #[inline]
    pub fn count_calls(&self, calls: usize) {
        if self.ceiling.load(Relaxed) != 0 {
            self.credit.fetch_sub(calls as i64 * PARTS_PER_CALL, Relaxed);
        }
    }

    pub fn uncount_call(&self) {
        self.add_credit(|_| PARTS_PER_CALL);
    }

    fn earn_credit(&self, elapsed: Duration) {
        self.add_credit(|most| (most as f64 * elapsed.as_secs_f64()) as i64);
    }

    /// `earned` is given a second's worth.
    fn add_credit(&self, earned: impl FnOnce(i64) -> i64) {
        let most = i64::from(self.ceiling.load(Relaxed)) * PARTS_PER_CALL;
        let earned = earned(most);
        let add = |credit: i64| (credit < most).then(|| most.min(credit.saturating_add(earned)));
        _ = self.credit.fetch_update(Relaxed, Relaxed, add);
    }
}

/// Those that have an account, or have lately made a call.
#[derive(Default)]
pub(super) struct Users {
    /// Each with the time since its last call. The empty name is that of the cluster's own nodes.
    by_name: BTreeMap<String, (Arc<User>, Duration)>,
    last_number: u64,
}

impl Users {
    pub fn get_or_add(&mut self, name: &str, share: Share, node: &Admission) -> Arc<User> {
        let (user, _) = self.by_name.entry(name.into()).or_insert_with(|| {
            self.last_number += 1;
            (Arc::new(User::new(self.last_number, name, node)), PRESENT_FOR)
        });
        user.set_share(share);
        user.clone()
    }

    pub fn revise(&self, share_of: impl Fn(&str) -> Share) {
        self.by_name.iter().for_each(|(name, (user, _))| user.set_share(share_of(name)));
    }

    /// Returns how many are present.
    pub fn tend(&mut self, elapsed: Duration) -> usize {
        let mut present = 0;
        self.by_name.retain(|name, (user, silent_for)| {
            let has_called = user.has_called.swap(false, Relaxed);
            *silent_for = if has_called { Duration::ZERO } else { *silent_for + elapsed };
            user.earn_credit(elapsed);
            present += usize::from(*silent_for < PRESENT_FOR && !name.is_empty());
            *silent_for < PRESENT_FOR || Arc::strong_count(user) > 1
        });
        for (user, _) in self.by_name.values() {
            let budgets = user.reads.iter().chain([&user.requests]);
            budgets.for_each(|budget| budget.assure((present > 1).then_some(present)));
        }
        present
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::admission::{Account, Load};

    fn node() -> Arc<Admission> {
        Arc::new(Admission::new(Load { requests: 1000, bytes: 1 << 30 }))
    }

    #[test]
    fn a_user_gains_no_room_by_its_connections_and_leaves_some_for_another() {
        let node = node();
        let accounts = [(); 100].map(|()| node.open_account_of("loud", Share::default()));
        let fill =
            |account: Arc<Account>| std::iter::from_fn(move || account.admit(Load::one(1)).ok());
        let held = Vec::from_iter(accounts.into_iter().flat_map(fill));
        assert!((7900..=8000).contains(&held.len()), "{} of 10,000", held.len());
        assert!(node.open_account_of("quiet", Share::default()).room().requests > 1500);
    }

    #[test]
    fn a_cut_of_the_limit_that_a_flood_has_overdrawn_leaves_another_user_its_part() {
        let node = node();
        let [loud, quiet] = ["loud", "quiet"].map(|it| node.open_account_of(it, Share::default()));
        let _held = [loud.admit(Load::requests(7000)).unwrap(), quiet.admit(Load::one(1)).unwrap()];
        node.requests.set_request_capacity(1000);
        node.tend_users(Duration::from_millis(100), false);
        assert!(loud.room().requests == 0 && quiet.room().requests > 450);
    }

    #[test]
    fn a_ceiling_holds_over_all_connections_and_through_reconnecting_until_it_is_lifted() {
        let (node, tenth) = (node(), Duration::from_millis(100));
        let share = Share { max_rate: 25.try_into().ok(), ..Share::default() };
        let call = || node.open_account_of("ann", share).admit(Load::one(1)).map(drop);
        let taken = || std::iter::from_fn(|| call().ok()).count();
        assert_eq!((taken(), call()), (25, Err(Limit::Quota)));
        let in_tenths = [(); 10].map(|()| (node.tend_users(tenth, false), taken()).1);
        assert_eq!(in_tenths.iter().sum::<usize>(), 25);
        node.tend_users(100 * tenth, false);
        assert_eq!(taken(), 25);

        let account = node.open_account_of("ann", share);
        node.tend_users(100 * tenth, false);
        assert_eq!(account.admit(Load::requests(26)).err(), Some(Limit::Quota));
        assert!(account.admit(Load::requests(25)).is_ok());
        assert_eq!((account.room().requests, account.refuse_calls()), (0, Limit::Quota));
        node.revise_users(|_| Share::default());
        assert!(account.admit(Load::requests(1000)).is_ok());
    }

    #[test]
    fn a_node_is_shared_only_while_two_users_call_it() {
        let (node, second) = (node(), Duration::from_secs(1));
        let [ann, nodes] = ["ann", ""].map(|name| node.open_account_of(name, Share::default()));
        let is_shared_after = |seconds| {
            for _ in 0..seconds {
                drop([&ann, &nodes].map(|it| it.admit(Load::one(1))));
                node.tend_users(second, false);
            }
            node.is_shared()
        };
        assert!(!is_shared_after(1));
        let bob = node.open_account_of("bob", Share::default());
        assert!(!is_shared_after(1));
        bob.on_refused_writes();
        assert_eq!([1, 40].map(is_shared_after), [true, false]);
    }
}
