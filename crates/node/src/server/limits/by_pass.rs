//! A share of some budget for each credential, which is forgotten once that is revoked.

use std::sync::Arc;

use flotilla_security::Pass;
use foldhash::HashMap;
use parking_lot::Mutex;

/// By the address of the pass in memory.
pub struct ByPass<T>(Mutex<HashMap<usize, (Arc<Pass>, T)>>);

impl<T> Default for ByPass<T> {
    fn default() -> Self {
        ByPass(Mutex::default())
    }
}

impl<T: Clone> ByPass<T> {
    pub fn get_or_make(&self, pass: &Arc<Pass>, make: impl FnOnce() -> T) -> T {
        let mut all = self.0.lock();
        if let Some((_, share)) = all.get(&Arc::as_ptr(pass).addr()) {
            return share.clone();
        }
        all.retain(|_, (known, _)| !known.is_revoked());
        let share = make();
        all.insert(Arc::as_ptr(pass).addr(), (pass.clone(), share.clone()));
        share
    }
}
