//! Hints that memory is about to be used.
//!
//! With tens of thousands of shards, each one's state has left the cache before its next write.
//! Fetching many shards' state at once costs little more than fetching one's.

use std::sync::Arc;

pub const CACHE_LINE: usize = 64;

/// What to fetch. Each step reads only what the one before it has fetched, to learn the addresses.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Reach {
    /// What a value points to.
    Near,
    /// What that points to in turn.
    Far,
}

/// Starts loading all of `value` into the cache, and does not wait.
#[inline(always)]
pub fn prefetch<T: ?Sized>(value: &T) {
    prefetch_start(value, size_of_val(value));
}

/// The same for its first `length` bytes.
#[inline(always)]
pub fn prefetch_start<T: ?Sized>(value: &T, length: usize) {
    let start = std::ptr::from_ref(value).cast::<u8>();
    (0..length).step_by(CACHE_LINE).for_each(|offset| line(start.wrapping_add(offset)));
    line(start.wrapping_add(length.saturating_sub(1)));
}

/// The same for a shared value, with the counts of its owners.
#[inline(always)]
pub fn prefetch_shared<T>(value: &Arc<T>) {
    prefetch_counts(Arc::as_ptr(value));
    prefetch(&**value);
}

/// Starts loading the counts that lie before a shared value, and the start of that, to write them. It may have been dropped.
#[inline(always)]
pub fn prefetch_counts<T>(value: *const T) {
    let counts = value.cast::<u8>().wrapping_sub(2 * size_of::<usize>());
    line_to_write(counts);
    line_to_write(counts.wrapping_add(CACHE_LINE - 1));
}

/// A line that another core has written must be taken from it, and not only copied, before this one can write it.
#[inline(always)]
#[allow(unsafe_code, unused_variables)]
fn line_to_write(address: *const u8) {
    // SAFETY: a prefetch reads nothing and cannot fault, whatever the address.
    #[cfg(target_arch = "x86_64")]
    unsafe {
        std::arch::asm!("prefetchw [{}]", in(reg) address, options(nostack, readonly, preserves_flags));
    }
}

/// The same for the one line that has the byte at `offset`.
#[inline(always)]
pub fn prefetch_at<T>(value: &T, offset: usize) {
    line(std::ptr::from_ref(value).cast::<u8>().wrapping_add(offset));
}

/// Starts loading the end of `items`, and this many `lines` of the space where the next will go.
#[inline(always)]
pub fn prefetch_end<T>(items: &[T], lines: usize) {
    let end = items.as_ptr_range().end.cast::<u8>();
    (0..=lines).for_each(|count| line(end.wrapping_sub(1).wrapping_add(count * CACHE_LINE)));
}

/// Into the first level. Fetching only into the second was a fifth dearer on one machine, and no
/// cheaper on another: see `journal/decisions/flat-profile.md`.
#[inline(always)]
#[allow(unsafe_code, unused_variables)]
fn line(address: *const u8) {
    // SAFETY: a prefetch reads nothing and cannot fault, whatever the address.
    #[cfg(target_arch = "x86_64")]
    unsafe {
        use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
        _mm_prefetch::<_MM_HINT_T0>(address.cast());
    }
}
