use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use flotilla_engine::Access;
use flotilla_engine::{Excerpt, Landmark, Scan, Snapshot};

use crate::keys::{self, Key};
use crate::{Direction, EngineError, View, Visitor};

#[derive(Debug)]
pub(super) struct RunsView(pub Arc<Snapshot>);

fn scan_of(range: &Range<Key>, direction: Direction) -> Scan<'_> {
    let direction = match direction {
        Direction::Forward => flotilla_engine::Direction::Forward,
        Direction::Backward => flotilla_engine::Direction::Backward,
    };
    Scan { keys: &range.start..&range.end, direction, group: keys::group_of_range(range) }
}

impl View for RunsView {
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>, EngineError> {
        Ok(self.0.get(key, None)?)
    }

    fn scan(
        &self,
        range: &Range<Key>,
        direction: Direction,
        visit: &mut Visitor,
    ) -> Result<(), EngineError> {
        self.0.scan(scan_of(range, direction), None, visit)
    }

    fn get_with(&self, key: &[u8], access: Access) -> Result<Option<Bytes>, EngineError> {
        Ok(self.0.get(key, access)?)
    }

    fn scan_with(
        &self,
        range: &Range<Key>,
        direction: Direction,
        access: Access,
        visit: &mut Visitor,
    ) -> Result<(), EngineError> {
        self.0.scan(scan_of(range, direction), access, visit)
    }

    fn may_contain_key(&self, key: &[u8]) -> bool {
        self.0.may_contain_key(key)
    }

    fn may_contain(&self, key: &[u8]) -> bool {
        self.0.may_contain(key)
    }

    fn runs_with_group(&self, key: &[u8]) -> usize {
        self.0.runs_with_group(key)
    }

    fn landmarks(&self, range: &Range<Key>) -> Vec<Landmark> {
        self.0.landmarks(&range.start..&range.end)
    }

    fn refreshed(&self) -> Option<Arc<dyn View>> {
        Some(Arc::new(RunsView(self.0.refreshed()?)))
    }

    fn excerpt(&self, ranges: &[Range<Key>]) -> Option<Arc<dyn View>> {
        let owned = |it: &Range<Key>| it.start[..].into()..it.end[..].into();
        Some(Arc::new(ExcerptView(self.0.excerpt(&Vec::from_iter(ranges.iter().map(owned))))))
    }

    fn approximate_bytes(&self, range: &Range<Key>) -> u64 {
        self.0.approximate_bytes(&range.start..&range.end)
    }
}

#[derive(Debug)]
struct ExcerptView(Arc<Excerpt>);

impl ExcerptView {
    fn view(&self) -> Result<RunsView, EngineError> {
        self.0.snapshot().map(RunsView).ok_or(EngineError::Withdrawn)
    }
}

impl View for ExcerptView {
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>, EngineError> {
        assert!(!self.0.has_passed(key..&keys::successor(key)), "it was let go of");
        self.view()?.get(key)
    }

    fn scan(
        &self,
        range: &Range<Key>,
        direction: Direction,
        visit: &mut Visitor,
    ) -> Result<(), EngineError> {
        self.scan_with(range, direction, Access::default(), visit)
    }

    fn scan_with(
        &self,
        range: &Range<Key>,
        direction: Direction,
        access: Access,
        visit: &mut Visitor,
    ) -> Result<(), EngineError> {
        assert!(!self.0.has_passed(&range.start..&range.end), "it was let go of");
        self.view()?.scan_with(range, direction, access, visit)
    }

    fn pass(&self, key: &[u8]) {
        self.0.pass(key)
    }

    fn approximate_bytes(&self, range: &Range<Key>) -> u64 {
        self.view().map_or(0, |view| view.approximate_bytes(range))
    }
}
