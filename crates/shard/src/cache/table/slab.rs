//! Memory for rows: pages of one size, each cut into cells of one size class.
//!
//! Rows grow as rooms fill, and a general allocator would be left with pages that one row pins. Here
//! rows can move. As soon as a class has a page's worth of free cells, it empties a page and frees
//! it. So a class wastes less than a page, whatever has come before.

use std::ops::Range;

use super::pages::{Pages, SLACK_BYTES};

/// A row's address within its page is in these units.
const UNIT: usize = 8;
const OFFSET_BITS: u32 = 12;
pub(super) const LARGEST_PAGE_BYTES: usize = UNIT << OFFSET_BITS;
const SMALLEST_CELL_BYTES: usize = 32;

/// Where a cell is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Cell(u32);

#[derive(Debug)]
pub(super) struct Slab {
    pub pages: Pages,
    /// By page number: the size of its cells.
    cell_bytes: Vec<u16>,
    /// Smallest first.
    classes: Box<[Class]>,
}

#[derive(Debug, Default)]
struct Class {
    cell_bytes: usize,
    pages: Vec<u32>,
    /// How many of the last page's cells have ever been used. The rest are free too, but are not listed, or a row
    /// that came and went at the start of a page would cost as much as the whole page.
    cut: usize,
    free: Vec<Cell>,
}

impl Cell {
    fn of(page: u32, number: usize, cell_bytes: usize) -> Cell {
        Cell(page << OFFSET_BITS | (number * cell_bytes / UNIT) as u32)
    }

    fn page(self) -> u32 {
        self.0 >> OFFSET_BITS
    }

    fn offset(self) -> usize {
        (self.0 as usize & ((1 << OFFSET_BITS) - 1)) * UNIT
    }
}

impl Slab {
    pub fn new(pages: Pages) -> Slab {
        let page_bytes = pages.page_bytes();
        assert!(page_bytes <= LARGEST_PAGE_BYTES);
        // Each is a tenth larger than the last, and then as large as lets as many share a page.
        let next = |&last: &usize| {
            let cells = page_bytes / (last + last / 10 + 1).next_multiple_of(UNIT);
            Some(page_bytes.checked_div(cells)? / UNIT * UNIT)
        };
        let sizes = std::iter::successors(Some(SMALLEST_CELL_BYTES), next);
        let classes: Box<[_]> =
            sizes.map(|cell_bytes| Class { cell_bytes, ..Class::default() }).collect();
        // Remnants may begin a page in every class before evictions have freed one.
        assert!((classes.len() + 1) * page_bytes <= SLACK_BYTES);
        Slab { pages, cell_bytes: Vec::new(), classes }
    }

    /// The size of the cell that `len` bytes would get, unless they are too many.
    pub fn cell_bytes_for(&self, len: usize) -> Option<usize> {
        Some(self.classes.get(self.class_for(len))?.cell_bytes)
    }

    #[inline]
    pub fn get(&self, cell: Cell) -> &[u8] {
        &self.pages.bytes()[self.range(cell)]
    }

    pub fn get_mut(&mut self, cell: Cell) -> &mut [u8] {
        let range = self.range(cell);
        &mut self.pages.bytes_mut()[range]
    }

    pub fn allocate(&mut self, len: usize) -> Cell {
        let (number, page_bytes) = (self.class_for(len), self.pages.page_bytes());
        let class = &mut self.classes[number];
        if let Some(cell) = class.free.pop() {
            return cell;
        } else if class.pages.is_empty() || class.cut == page_bytes / class.cell_bytes {
            self.add_page(number);
        }
        let class = &mut self.classes[number];
        class.cut += 1;
        Cell::of(*class.pages.last().expect("it has one"), class.cut - 1, class.cell_bytes)
    }

    /// Tells `moved` the contents, the old place and the new of any other cell that it moves.
    pub fn free(&mut self, cell: Cell, mut moved: impl FnMut(&[u8], Cell, Cell)) {
        let (cell_bytes, page_bytes) = (self.get(cell).len(), self.pages.page_bytes());
        let number = self.class_for(cell_bytes);
        let class = &mut self.classes[number];
        class.free.push(cell);
        if class.free.len() < class.cut {
            return;
        }
        let page = class.pages.pop().expect("the free cells lie in pages");
        let (mut unused, mut elsewhere): (Vec<_>, Vec<_>) =
            class.free.drain(..).partition(|free| free.page() == page);
        unused.sort_unstable();
        let cut = std::mem::replace(&mut class.cut, page_bytes / cell_bytes);
        for from in (0..cut).map(|number| Cell::of(page, number, cell_bytes)) {
            if unused.binary_search(&from).is_err() {
                let to = elsewhere.pop().expect("as many are free elsewhere as are used here");
                let (source, target) = (self.range(from), self.range(to));
                self.pages.bytes_mut().copy_within(source, target.start);
                moved(self.get(to), from, to);
            }
        }
        self.pages.free(page);
    }

    #[inline]
    fn range(&self, cell: Cell) -> Range<usize> {
        let start = self.pages.start_of(cell.page()) + cell.offset();
        start..start + usize::from(self.cell_bytes[cell.page() as usize])
    }

    fn class_for(&self, len: usize) -> usize {
        self.classes.partition_point(|class| class.cell_bytes < len)
    }

    fn add_page(&mut self, class: usize) {
        let (class, page) = (&mut self.classes[class], self.pages.take());
        self.cell_bytes.resize(self.cell_bytes.len().max(page as usize + 1), 0);
        self.cell_bytes[page as usize] = class.cell_bytes as u16;
        class.pages.push(page);
        class.cut = 0;
    }
}
