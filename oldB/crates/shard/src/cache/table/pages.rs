//! Pages of one size, in a mapping of their own, so that what is freed goes back to the kernel.
//!
//! A page keeps its number when it moves. Once a few are vacant, those at the end of the mapping
//! move into the gaps, and the end is given back.

use std::ops::Range;

use memmap2::{Advice, MmapMut, MmapOptions, UncheckedAdvice};

/// So many pages may lie vacant before their memory is given back.
pub(super) const SPARE_PAGES: usize = 4;
/// Addresses beyond a stripe's capacity, for the row that overfills it.
pub(super) const SLACK_BYTES: usize = 2 << 20;
/// A multiple of any kernel's page size.
const KERNEL_PAGE_BYTES: usize = 64 << 10;

#[derive(Debug)]
pub(super) struct Pages {
    memory: MmapMut,
    page_bytes: usize,
    /// By page number: where in `memory` it lies, counted in pages.
    frames: Vec<u32>,
    /// The last is used first.
    vacant: Vec<u32>,
    /// How many frames are in memory. They come first.
    touched: usize,
}

impl Pages {
    /// Takes only addresses, until pages are used.
    pub fn new(most_pages: usize, page_bytes: usize) -> Pages {
        let bytes = (most_pages * page_bytes).next_multiple_of(KERNEL_PAGE_BYTES);
        let memory = MmapOptions::new().len(bytes).no_reserve_swap().map_anon();
        let memory = memory.expect("there are addresses to spare");
        // A new huge page would hold up a turn, and part of one cannot be given back for good.
        memory.advise(Advice::NoHugePage).ok();
        Pages { memory, page_bytes, frames: Vec::new(), vacant: Vec::new(), touched: 0 }
    }

    pub fn page_bytes(&self) -> usize {
        self.page_bytes
    }

    pub fn used(&self) -> usize {
        self.frames.len() - self.vacant.len()
    }

    pub fn resident_bytes(&self) -> usize {
        self.touched * self.page_bytes
    }

    /// Where `page` lies in [`Self::bytes`].
    #[inline]
    pub fn start_of(&self, page: u32) -> usize {
        self.frames[page as usize] as usize * self.page_bytes
    }

    #[inline]
    pub fn bytes(&self) -> &[u8] {
        &self.memory
    }

    pub fn bytes_mut(&mut self) -> &mut [u8] {
        &mut self.memory
    }

    pub fn take(&mut self) -> u32 {
        let page = self.vacant.pop().unwrap_or_else(|| {
            self.frames.push(self.frames.len() as u32);
            self.frames.len() as u32 - 1
        });
        self.touched = self.touched.max(self.frames[page as usize] as usize + 1);
        page
    }

    pub fn free(&mut self, page: u32) {
        self.vacant.push(page);
    }

    pub fn give_back_surplus(&mut self) {
        let used = self.used();
        if self.touched <= used + SPARE_PAGES {
            return;
        }
        let is_gap = |page: &&u32| (self.frames[**page as usize] as usize) < used;
        let mut gaps: Vec<u32> = self.vacant.iter().filter(is_gap).copied().collect();
        self.vacant.sort_unstable();
        for page in 0..self.frames.len() as u32 {
            if self.frames[page as usize] as usize >= used
                && self.vacant.binary_search(&page).is_err()
            {
                let gap = gaps.pop().expect("each page beyond the end leaves a gap before it");
                let (from, to) = (self.start_of(page), self.start_of(gap));
                self.memory.copy_within(from..from + self.page_bytes, to);
                self.frames.swap(page as usize, gap as usize);
            }
        }
        self.vacant.sort_unstable_by_key(|&page| std::cmp::Reverse(self.frames[page as usize]));
        self.discard(used * self.page_bytes..self.resident_bytes());
        self.touched = used;
    }

    #[expect(unsafe_code, reason = "it zeroes memory, which a borrow could be looking at")]
    fn discard(&mut self, range: Range<usize>) {
        let [start, end] =
            [range.start, range.end].map(|at| at.next_multiple_of(KERNEL_PAGE_BYTES));
        // SAFETY: `&mut self` shows that nothing borrows the mapping, and the range lies within it.
        unsafe {
            self.memory.unchecked_advise_range(UncheckedAdvice::DontNeed, start, end - start)
        }
        .ok();
    }
}
