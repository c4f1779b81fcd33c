//! Numbered lists that have been sent on one channel, and await their replies.

use std::collections::VecDeque;

use crate::format::multi_append::{ListReply, Number};
use crate::format::parts::Parts;

pub struct Outstanding<T> {
    /// Every list's items, oldest first, and then those of the open list.
    items: VecDeque<T>,
    lengths: VecDeque<(Number, usize)>,
    open_length: usize,
    open_bytes: Parts,
}

impl<T> Default for Outstanding<T> {
    fn default() -> Self {
        let (items, lengths) = Default::default();
        Outstanding { items, lengths, open_length: 0, open_bytes: Parts::default() }
    }
}

impl<T> Outstanding<T> {
    pub fn len(&self) -> usize {
        self.items.len()
    }

    pub fn oldest(&self) -> Option<Number> {
        self.lengths.front().map(|&(number, _)| number)
    }

    /// Adds `items` to the open list, whose first bytes `begin` writes. The caller must add theirs to what is returned.
    #[inline]
    pub fn extend(
        &mut self,
        items: impl IntoIterator<Item = T>,
        begin: impl FnOnce(&mut Vec<u8>),
    ) -> &mut Parts {
        if self.open_length == 0 {
            begin(&mut self.open_bytes.open);
        }
        for item in items {
            self.items.push_back(item);
            self.open_length += 1;
        }
        &mut self.open_bytes
    }

    /// Takes back the open list, if it has anything.
    pub fn take_open(&mut self) -> Option<(VecDeque<T>, Parts)> {
        let length = Some(std::mem::take(&mut self.open_length)).filter(|&it| it > 0)?;
        let items = self.items.split_off(self.items.len() - length);
        Some((items, std::mem::take(&mut self.open_bytes)))
    }

    /// Ends the open list, if it has anything, and lets `send` take its bytes.
    pub fn close(&mut self, number: Number, send: impl FnOnce(&mut Parts)) {
        if self.open_length == 0 {
            return;
        }
        assert!(self.lengths.back().is_none_or(|&(last, _)| last < number), "numbers rise");
        self.lengths.push_back((number, std::mem::take(&mut self.open_length)));
        send(&mut self.open_bytes);
        self.open_bytes.clear();
    }

    /// The items that a reply is likely to be for.
    pub fn oldest_items(&self) -> impl Iterator<Item = &T> {
        self.items.iter().take(self.lengths.front().map_or(0, |&(_, length)| length))
    }

    /// Calls `resolve` with each item of the list that `reply` names, and whether it succeeded.
    /// Replies come in order, so earlier lists were lost, and their items fail.
    #[inline]
    pub fn on_reply(&mut self, reply: &ListReply, mut resolve: impl FnMut(T, bool)) {
        while let Some((number, length)) = self.lengths.pop_front_if(|it| it.0 <= reply.number) {
            let mut exceptions = reply.exceptions.iter().peekable();
            for (item, position) in self.items.drain(..length).zip(0..) {
                let is_excepted = exceptions.next_if_eq(&&position).is_some();
                resolve(item, number == reply.number && !is_excepted);
            }
        }
        if self.items.is_empty() {
            self.items.shrink_to(4096);
        }
    }

    /// Stops waiting for every list that has been closed.
    pub fn abandon(&mut self) -> impl Iterator<Item = T> {
        self.lengths.clear();
        self.items.drain(..self.items.len() - self.open_length)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_reply_vouches_for_one_list_and_not_for_its_exceptions() {
        let numbered = |turn| Number { turn, ..Number::default() };
        let mut outstanding = Outstanding::default();
        for (number, items) in [(1, "ab"), (3, "cde"), (4, "f")] {
            outstanding.extend(items.chars(), |_| {});
            outstanding.close(numbered(number), |_| {});
        }
        let mut reply = |number, exceptions: &[u32]| {
            let (mut succeeded, mut failed) = (String::new(), String::new());
            let reply = ListReply { number: numbered(number), exceptions: exceptions.into() };
            outstanding.on_reply(&reply, |item, is_ok| {
                if is_ok { succeeded.push(item) } else { failed.push(item) }
            });
            format!("{succeeded}/{failed}")
        };
        assert_eq!(reply(3, &[1]), "ce/abd");
        assert_eq!(reply(3, &[]), "/");
        assert_eq!(reply(5, &[]), "/f");
    }
}
