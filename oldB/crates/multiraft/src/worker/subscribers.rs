//! Takes what streams wish to the lanes that it concerns, and collects what the lanes tell them.

use std::sync::Arc;

use flotilla_shard::ChangeList;
use flotilla_types::Moment;

use super::Worker;
use crate::format::lane_of;
use crate::subscribe::{Notice, StreamId, Wish};
use crate::{Config, Output};

impl Worker {
    pub fn on_wish(&mut self, stream: StreamId, wish: Wish, now: Moment) {
        let sender = &mut self.multi_appends.sender;
        let mut registries = self.lanes.iter_mut().map(|lane| &mut lane.out.subscriptions);
        match wish {
            Wish::Add(shard, adds) => {
                let registry = registries.nth(lane_of(shard)).expect("each shard has a lane");
                sender.queue(registry.add(stream, shard, adds, now));
            }
            Wish::Cancel(id) => registries.for_each(|it| it.cancel(stream, id)),
            Wish::Close => registries.for_each(|it| it.close(stream)),
            Wish::Poll => {
                let unsure = registries.filter_map(|it| {
                    (!it.poll(stream, now, |probe| sender.queue(probe))).then_some(())
                });
                self.polled.push((stream, unsure.count() == 0));
            }
        }
    }

    pub fn keep_change_list(&mut self, list: Arc<ChangeList>, config: &Config) {
        let lists = &self.lanes[0].out.subscriptions.lists;
        let lists = Arc::new(lists.with(list, config.change_list_bytes()));
        self.lanes.iter_mut().for_each(|lane| lane.out.subscriptions.lists = lists.clone());
    }

    /// A stream gets one batch, in which each lane's notices keep their order.
    pub fn collect_news(&mut self, out: &mut Output) {
        for lane in self.lanes.iter_mut().map(|lane| &mut lane.out) {
            lane.subscriptions.collect(&mut out.news);
            lane.counters.subscriptions = lane.subscriptions.len() as u64;
        }
        let polled = self.polled.drain(..);
        out.news.extend(polled.map(|(stream, is_sure)| (stream, vec![Notice::Polled { is_sure }])));
        out.news.sort_by_key(|&(stream, _)| stream);
        out.news.dedup_by(|(stream, later), (first, batch)| {
            if stream == first {
                batch.append(later);
            }
            stream == first
        });
    }
}
