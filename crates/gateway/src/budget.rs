//! Counts the memory that callers hold. Nobody waits for it: a request that does not fit is refused.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use crate::failure::Failure;

pub struct Budget {
    bytes_left: AtomicUsize,
    /// Is charged too.
    whole: Option<Arc<Budget>>,
}

/// Gives its bytes back when it is dropped.
pub struct Charge {
    budget: Arc<Budget>,
    bytes: usize,
}

impl Budget {
    pub fn new(bytes: usize) -> Arc<Budget> {
        Arc::new(Budget { bytes_left: bytes.into(), whole: None })
    }

    /// A budget that may take up to `bytes` of this one.
    pub fn share(self: &Arc<Self>, bytes: usize) -> Arc<Budget> {
        Arc::new(Budget { bytes_left: bytes.into(), whole: Some(self.clone()) })
    }

    pub fn charge(self: &Arc<Self>, bytes: usize) -> Result<Charge, Failure> {
        let mut charge = Charge { budget: self.clone(), bytes: 0 };
        charge.add(bytes)?;
        Ok(charge)
    }

    fn take(&self, bytes: usize) -> bool {
        if self.bytes_left.try_update(Relaxed, Relaxed, |left| left.checked_sub(bytes)).is_err() {
            return false;
        }
        let fits = self.whole.as_ref().is_none_or(|whole| whole.take(bytes));
        if !fits {
            self.bytes_left.fetch_add(bytes, Relaxed);
        }
        fits
    }

    fn give_back(&self, bytes: usize) {
        self.bytes_left.fetch_add(bytes, Relaxed);
        self.whole.iter().for_each(|whole| whole.give_back(bytes));
    }
}

impl Charge {
    pub fn add(&mut self, bytes: usize) -> Result<(), Failure> {
        if !self.budget.take(bytes) {
            return Err(Failure::busy("the gateway's memory, or this token's share, is used up"));
        }
        self.bytes += bytes;
        Ok(())
    }

    /// `other` must be to the same budget.
    pub fn absorb(&mut self, mut other: Charge) {
        self.bytes += std::mem::take(&mut other.bytes);
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.budget.give_back(self.bytes);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_charge_must_fit_both_its_share_and_the_whole_and_a_refused_one_takes_nothing() {
        let whole = Budget::new(10);
        let [ann, bob] = [(); 2].map(|()| whole.share(6));
        let held = ann.charge(6).unwrap();
        assert!(ann.charge(1).is_err() && bob.charge(5).is_err() && bob.charge(4).is_ok());
        drop(held);
        assert!(bob.charge(6).is_ok() && whole.charge(10).is_ok());
    }
}
