//! Takes what streams wish to the worker's registry, and collects what that tells them.

use flotilla_types::Moment;

use super::Worker;
use crate::Output;
use crate::subscribe::{Notice, StreamId, Wish};

impl Worker {
    /// A wish goes to the owner of its [shard](Wish::shard), or else to every worker. It is answered
    /// in [`Output::news`].
    pub fn wish(&mut self, now: Moment, stream: StreamId, wish: Wish) {
        let (sender, registry) = (&mut self.sender, &mut self.replicas.out.subscriptions);
        match wish {
            Wish::Add(shard, adds) => sender.queue(registry.add(stream, shard, adds, now)),
            Wish::Feed(shard, ask) => sender.queue(registry.ask(stream, shard, ask, now)),
            Wish::Cancel(id) => registry.cancel(stream, id),
            Wish::Close => registry.close(stream),
            Wish::Poll => {
                self.polled.push((stream, registry.poll(stream, now)));
                self.queue_due_probes(now);
            }
        }
    }

    pub(super) fn queue_due_probes(&mut self, now: Moment) {
        self.replicas.out.subscriptions.due_probes(now).for_each(|it| self.sender.queue(it));
    }

    /// Of a subscription that is live on this worker.
    pub fn subscribed_partition(&self, stream: StreamId, id: u64) -> Option<&[u8]> {
        self.replicas.out.subscriptions.partition_of(stream, id)
    }

    /// A stream gets one batch, in which notices keep their order.
    pub(super) fn collect_news(&mut self, out: &mut Output) {
        let (made, before) = (&mut self.replicas.out, out.news.len());
        made.subscriptions.collect(&mut out.news);
        made.counters.subscriptions = made.subscriptions.len() as u64;
        for (stream, is_sure) in self.polled.drain(..) {
            out.news.push((stream, vec![Notice::Polled { is_sure, workers: self.count.get() }]));
        }
        if out.news.len() == before {
            return;
        }
        out.news.sort_by_key(|&(stream, _)| stream);
        out.news.dedup_by(|(stream, later), (first, batch)| {
            if stream == first {
                batch.append(later);
            }
            stream == first
        });
    }
}
