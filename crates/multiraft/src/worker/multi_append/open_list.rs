//! A list of appends that has yet to be sent, from which a narrow link takes those that must wait.

use bytes::Bytes;
use flotilla_types::NodeId;
use flotilla_types::codec::Decoder;

use super::outstanding::Outstanding;
use crate::format::multi_append::{Append, open_appends};
use crate::replica::Sent;

pub struct OpenList<'a> {
    pub(super) appends: &'a mut Outstanding<Sent>,
    pub(super) peer: NodeId,
    /// Of its large appends.
    pub large_bytes: usize,
}

impl OpenList<'_> {
    /// An append is removed together with what the leader remembers of it. Otherwise the list's
    /// acknowledgement would vouch for entries that the follower has not been sent.
    #[cold]
    pub fn remove_if(self, mut is_taken: impl FnMut(Append, &Bytes) -> bool) {
        let Some((mut items, parts)) = self.appends.take_open() else { return };
        let mut parts = Vec::from_iter(parts.finish());
        let (.., first) = open_appends(&parts[0]).expect("this worker began it");
        let heading_bytes = parts[0].len() - first.0.len();
        let heading = parts[0].split_to(heading_bytes);
        // No append spans two parts.
        for part in &parts {
            let mut input = Decoder(part);
            while !input.is_empty() {
                let start = part.len() - input.0.len();
                // If bad memory has altered an entry, the rest is lost, as the follower would have refused it.
                let Ok(append) = Append::decode(&mut input, Some(self.peer)) else { return };
                let sent = items.pop_front().expect("there is one for each append");
                assert_eq!((sent.address, sent.last_index), (append.address, append.last_index()));
                if !is_taken(append, part) {
                    let list = self.appends.extend([sent], |out| out.extend_from_slice(&heading));
                    list.push(part.slice(start..part.len() - input.0.len()));
                }
            }
        }
    }
}
