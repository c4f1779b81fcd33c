//! A multi-append with a large value travels in pieces, and other shards' multi-appends pass it.
//!
//! The value is modelled as several entries, one in each piece, so that a follower which joins the
//! wrong pieces holds a log that the checks can tell from its leader's.

use crate::bugs::Bug;
use crate::checks::{Count, Env};
use crate::link::{Message, MultiAppend, Receipt};
use crate::log::{NodeId, Set};
use crate::node::Node;

pub const PIECES: usize = 4;

#[derive(Clone)]
pub struct Piece {
    place: usize,
    count: usize,
    /// The multi-append, with only this piece's entries.
    part: MultiAppend,
}

/// The pieces that have come so far, joined. They are only in memory.
#[derive(Clone)]
pub struct Partial {
    next_place: usize,
    joined: MultiAppend,
}

/// One without a large value, which only has to keep its place behind one, is a single piece.
pub fn cut(whole: MultiAppend, has_large_value: bool) -> Vec<Piece> {
    let entries = &whole.appends[0].append.entries;
    let chunks = entries.chunks(if has_large_value { 1 } else { entries.len() });
    let count = chunks.len();
    let piece = |(place, chunk): (usize, &[_])| {
        let mut part = whole.clone();
        part.appends[0].append.entries = chunk.to_vec();
        Piece { place, count, part }
    };
    chunks.enumerate().map(piece).collect()
}

impl Node {
    /// A shard's appends stay in order. They are encoded once, so the slowest link decides for all.
    pub fn must_follow_pieces(&self, env: &Env) -> bool {
        self.links.iter().any(|link| !link.unsent_pieces.is_empty())
            && !env.has(Bug::AppendOvertakesOwnShard)
    }

    /// Each frame takes one piece of a large value, and the small multi-appends that waited for it.
    pub fn send_pieces(&mut self) {
        for link in &mut self.links {
            link.next_frame.pieces.extend(link.unsent_pieces.pop_front());
            while let Some(small) = link.unsent_pieces.pop_front_if(|it| it.count == 1) {
                link.next_frame.pieces.push(small);
            }
        }
    }

    /// Nothing is checked, logged or answered until the multi-append is whole.
    pub fn receive_piece(
        &mut self,
        from: NodeId,
        piece: Piece,
        exceptions: &mut Vec<Message>,
        env: &mut Env,
    ) {
        let (Piece { place, count, mut part }, batch) = (piece, self.current_batch());
        let link = &mut self.links[from];
        let continues = |it: &Partial| {
            (it.joined.number == part.number || env.has(Bug::PieceIgnoresNumber))
                && (it.next_place == place || env.has(Bug::PieceIgnoresPlace))
        };
        let joined = match link.partial.take().filter(continues) {
            _ if place == 0 => part,
            Some(Partial { mut joined, .. }) => {
                joined.appends[0].append.entries.append(&mut part.appends[0].append.entries);
                joined
            }
            // A lost piece loses the whole, as a lost frame would.
            None => return,
        };
        if place + 1 < count {
            if env.has(Bug::PieceIsAcknowledged) {
                let MultiAppend { channel, number, .. } = joined;
                let receipt = Receipt { channel, number, exceptions: Set::default() };
                link.acknowledge_after_sync.push_back((batch, receipt));
            }
            link.partial = Some(Partial { next_place: place + 1, joined });
            return;
        }
        if count > 1 {
            env.count(Count::PiecesJoined);
        }
        let is_later = |it: &Receipt| it.channel == joined.channel && it.number > joined.number;
        if link.acknowledge_after_sync.iter().any(|(_, it)| is_later(it)) {
            env.count(Count::PiecesOvertaken);
        }
        self.receive(from, joined, exceptions, env);
    }
}
