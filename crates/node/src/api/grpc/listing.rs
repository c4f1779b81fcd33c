//! `ListPartitions`: one page from many shards, in place of a call for each.
//!
//! The cursor's shard answers first. While each shard is listed to its end, the next are asked in *waves*
//! that grow, up to as many as seem to fit. The page ends before the first shard that fails or does not
//! fit, so its cursor is always one that a shard returned, and the next call begins with that shard.

use std::time::Duration;

use bytes::Bytes;
use flotilla_control::Membership;
use flotilla_proto::v1::{self, reply};
use flotilla_proto::{Request, Response};
use flotilla_types::limits::PAGE_ITEMS;
use flotilla_types::{Answer, Error, NamePage, Query, Token, TokenMap};

use crate::api::{Context, Front};
use crate::os::clock;

const GROWTH: usize = 4;
const WIDEST_WAVE: usize = 256;
/// Of a wave's requests, each of which has all the prefixes.
const WAVE_BYTES: usize = 256 << 10;
/// No wave begins after so many shards, or so long.
const MOST_SHARDS: usize = 4096;
const LAST_WAVE_WITHIN: Duration = Duration::from_millis(100);
const WAVE_PATIENCE: Duration = Duration::from_millis(750);

impl Front {
    pub(super) async fn list_partitions(
        &self,
        context: &Context,
        membership: &Membership,
        request: v1::ListPartitionsRequest,
    ) -> Result<Response, Error> {
        let (began, query) = (clock::moment(), Query::try_from(request.clone())?);
        let mut later = later_cursors(membership.map.tokens(), query.token()).peekable();
        let first = match self.unary(context, membership, Request::Read(query)).await? {
            Response::Answer(Answer::Names(first)) if context.may_forward => first,
            response => return Ok(response),
        };
        let mut joined = Joined::new(first, request.limit);
        let request_bytes = prost::Message::encoded_len(&request) + size_of_val(&*request.any_of);
        while later.peek().is_some_and(|next| joined.goes_on_at(next))
            && clock::moment() < began + LAST_WAVE_WITHIN
            && let width @ 1.. = joined.next_width().min(WAVE_BYTES / request_bytes.max(1))
        {
            let cursors = Vec::from_iter(later.by_ref().take(width));
            let call = |cursor: &Bytes| {
                let (cursor, limit) = (cursor.clone(), joined.room() as u32);
                let list = v1::ListPartitionsRequest { cursor, limit, ..request.clone() };
                v1::Call { tag: 0, request: Some(v1::call::Request::ListPartitions(list)) }
            };
            let calls = cursors.iter().map(call).collect();
            let deadline = clock::moment() + WAVE_PATIENCE.min(clock::until(context.deadline) / 2);
            let hurried = Context { deadline, ..context.clone() };
            let replies = self.read_many(&hurried, membership, calls).await?;
            for (cursor, reply) in cursors.iter().zip(replies) {
                if let Some(reply::Result::List(page)) = reply.result {
                    joined.offer(cursor, page.into());
                }
            }
        }
        Ok(Response::Answer(Answer::Names(joined.page)))
    }
}

/// Those at which the shards after `token`'s begin, in order.
fn later_cursors(tokens: &TokenMap, token: Token) -> impl Iterator<Item = Bytes> {
    let next_shard = |token: &Token| tokens.range(tokens.shard_at(*token)).last.next();
    let firsts = std::iter::successors(next_shard(&token), next_shard);
    firsts.map(|token| Bytes::copy_from_slice(&token.0.to_be_bytes()))
}

/// The pages of shards that follow each other with no gap.
struct Joined {
    page: NamePage,
    shards: usize,
    most_names: usize,
}

impl Joined {
    fn new(page: NamePage, limit: u32) -> Joined {
        let most_names = if limit == 0 { PAGE_ITEMS } else { limit.min(PAGE_ITEMS) };
        Joined { page, shards: 1, most_names: most_names as usize }
    }

    fn room(&self) -> usize {
        self.most_names.saturating_sub(self.page.names.len())
    }

    fn goes_on_at(&self, cursor: &Bytes) -> bool {
        self.page.next.as_ref() == Some(cursor)
    }

    /// Partitions are spread evenly, so the next shards are taken to be like those so far.
    fn next_width(&self) -> usize {
        let that_fit = self.room() * self.shards / self.page.names.len().max(1);
        that_fit.min(GROWTH * self.shards).min(WIDEST_WAVE).min(MOST_SHARDS - self.shards)
    }

    /// Takes the page that began at `cursor`, if it is the next one and fits whole.
    fn offer(&mut self, cursor: &Bytes, NamePage { names, next }: NamePage) {
        if self.goes_on_at(cursor) && names.len() <= self.room() {
            self.page.names.extend(names);
            (self.page.next, self.shards) = (next, self.shards + 1);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn page(names: &[&'static str], next: &'static str) -> NamePage {
        NamePage { names: names.iter().map(|&it| it.into()).collect(), next: Some(next.into()) }
    }

    #[test]
    fn a_page_never_passes_over_a_shard_that_failed_did_not_fit_or_has_more() {
        for (second, expected) in [
            (Some(page(&["b"], "3")), page(&["a", "b", "c"], "4")),
            (None, page(&["a"], "2")),
            (Some(page(&["x", "y", "z"], "3")), page(&["a"], "2")),
            (Some(page(&["b"], "within 2")), page(&["a", "b"], "within 2")),
        ] {
            let mut joined = Joined::new(page(&["a"], "2"), 3);
            second.into_iter().for_each(|it| joined.offer(&"2".into(), it));
            joined.offer(&"3".into(), page(&["c"], "4"));
            assert_eq!(joined.page, expected);
        }
    }
}
