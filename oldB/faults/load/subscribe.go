package load

// Each room has a few subscribers. They start late, move from node to node, and stay on after the room
// has gone quiet, often for long enough that whatever they still lack is overdue.

import (
	"context"
	"math/rand/v2"
	"time"

	"flotilla/faults/client"
	"flotilla/faults/history"
)

func (l *Load) startSubscribers(busy context.Context, r *room) {
	ctx, hangUp := context.WithCancel(l.roomsRun)
	context.AfterFunc(busy, func() { time.AfterFunc(pick(time.Second, followerPatience), hangUp) })
	for _, subscription := range []history.Subscription{
		{Of: history.OfLog, Name: anyLog(), Edits: pick(true, false)},
		{Of: history.OfKey, Name: pick(pick(keys...), counter, lease)},
		{Of: history.OfPrefix, Name: pick("", "", "k", "k/", "twin/")},
	} {
		subscription.Room = r.name
		l.rooms.Go(func() { l.subscribe(ctx, r, &client.Subscriber{Subscription: &subscription}) })
	}
}

func (l *Load) subscribe(ctx context.Context, r *room, s *client.Subscriber) {
	sleep(ctx, rand.N(time.Second))
	if s.Of == history.OfLog {
		s.From, s.FromNow = pick(0, 0, r.recent(r.ends, s.Name, 10)), rand.IntN(4) == 0
	}
	for pause := time.Duration(0); sleep(ctx, pause); pause = rand.N(pick(50*time.Millisecond, 500*time.Millisecond)) {
		stay, leave := context.WithTimeout(ctx, pick(rand.N(time.Second), time.Hour, time.Hour))
		if rand.IntN(2) == 0 {
			l.Subscribe(stay, s, l.AnyNode(), true)
		} else {
			l.Subscribe(stay, s, l.Leader(l.ShardOf(r.name)), false)
		}
		if leave(); s.Of != history.OfLog && rand.IntN(4) == 0 {
			s.Forget()
		}
	}
	l.Edit(func(record *history.Record) { record.Subscriptions = append(record.Subscriptions, s.Subscription) })
}
