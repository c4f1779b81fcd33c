//! Numbered lists that have been sent on one channel, and await their replies.

use std::collections::VecDeque;

use flotilla_types::codec::Encode;

use crate::format::multi_append::{ListReply, Number};
use crate::worker::outbox::recycle;

pub struct Outstanding<T> {
    /// Every list's items, oldest first, and then those of the open list.
    items: VecDeque<T>,
    lengths: VecDeque<(Number, usize)>,
    open_length: usize,
    open_bytes: Vec<u8>,
}

impl<T> Default for Outstanding<T> {
    fn default() -> Self {
        let (items, lengths) = Default::default();
        Outstanding { items, lengths, open_length: 0, open_bytes: Vec::new() }
    }
}

impl<T> Outstanding<T> {
    pub fn len(&self) -> usize {
        self.items.len()
    }

    pub fn oldest(&self) -> Option<Number> {
        self.lengths.front().map(|&(number, _)| number)
    }

    /// Adds `item` to the open list. The caller must encode it into what is returned.
    #[inline]
    pub fn push(&mut self, item: T) -> &mut Vec<u8> {
        self.items.push_back(item);
        self.open_length += 1;
        &mut self.open_bytes
    }

    /// Moves `items`, whose encoding is `bytes`, to the open list.
    pub fn append(&mut self, items: &mut Vec<T>, bytes: &mut Vec<u8>) {
        self.open_length += items.len();
        self.items.extend(items.drain(..));
        if self.open_bytes.is_empty() {
            std::mem::swap(&mut self.open_bytes, bytes);
        } else {
            self.open_bytes.extend_from_slice(bytes);
            recycle(bytes);
        }
    }

    /// Ends the open list, if it has anything, and adds it to `frame` as a section.
    pub fn close(&mut self, number: Number, tag: u8, frame: &mut Vec<u8>) {
        if self.open_length == 0 {
            return;
        }
        assert!(self.lengths.back().is_none_or(|&(last, _)| last < number), "numbers rise");
        self.lengths.push_back((number, std::mem::take(&mut self.open_length)));
        let mut head = Vec::with_capacity(10);
        head.varint(number.0);
        frame.reserve(self.open_bytes.len() + 64);
        frame.push(tag);
        frame.varint((head.len() + self.open_bytes.len()) as u64);
        frame.extend_from_slice(&head);
        frame.extend_from_slice(&self.open_bytes);
        recycle(&mut self.open_bytes);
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
        let mut outstanding = Outstanding::default();
        for (number, items) in [(1, "ab"), (3, "cde"), (4, "f")] {
            items.chars().for_each(|item| outstanding.push(item).push(0));
            outstanding.close(Number(number), 0, &mut Vec::new());
        }
        let mut reply = |number, exceptions: &[u32]| {
            let (mut succeeded, mut failed) = (String::new(), String::new());
            let reply = ListReply { number: Number(number), exceptions: exceptions.into() };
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
