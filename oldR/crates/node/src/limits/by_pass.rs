//! A share of some budget for each credential, which is forgotten once that is revoked.

use std::sync::Arc;

use flotilla_security::Pass;
use parking_lot::Mutex;

pub struct ByPass<T>(Mutex<Vec<(Arc<Pass>, T)>>);

impl<T> Default for ByPass<T> {
    fn default() -> Self {
        ByPass(Mutex::default())
    }
}

impl<T: Clone> ByPass<T> {
    pub fn get_or_make(&self, pass: &Arc<Pass>, make: impl FnOnce() -> T) -> T {
        let mut all = self.0.lock();
        if let Some((_, share)) = all.iter().find(|(known, _)| Arc::ptr_eq(known, pass)) {
            return share.clone();
        }
        all.retain(|(known, _)| !known.is_revoked());
        let share = make();
        all.push((pass.clone(), share.clone()));
        share
    }
}
