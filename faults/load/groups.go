package load

// Consumer groups, whose members come and go through the whole run.

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"flotilla/faults/client"
	"flotilla/faults/history"
)

const (
	membersOfEach = 3
	// The lag is promised only roughly.
	lagAllowance = 2 * time.Second
	// The group that starts from now does so only once there is something to leave out.
	fromNowAfter = 2 * time.Second
)

func (l *Load) startGroups() {
	rooms := l.prefix + "-room-"
	for _, group := range []history.Group{{}, {FromNow: true, Log: logs[0]}} {
		group.Asked, group.Started, group.Finished = history.Never, history.Never, history.Never
		feed := &history.Feed{Name: fmt.Sprint(l.prefix, "-group-", len(l.groups)), Prefix: rooms, Group: &group}
		g := &client.Group{Consumer: client.Consumer{Feed: feed, Rooms: rooms}}
		l.groups = append(l.groups, g)
		l.Edit(func(record *history.Record) { record.Feeds = append(record.Feeds, feed) })
		for range membersOfEach {
			l.rooms.Go(func() { l.keepJoining(g) })
		}
	}
}

func (l *Load) keepJoining(g *client.Group) {
	if g.Group.FromNow {
		sleep(l.roomsRun, fromNowAfter)
	}
	for sleep(l.roomsRun, rand.N(time.Second>>rand.IntN(5))) {
		stay, leave := context.WithTimeout(l.roomsRun, rand.N(30*time.Second>>pick(0, 0, 2, 4)))
		l.Join(stay, g, l.AnyNode(), pick[uint32](0, 1), func() client.Conduct {
			switch rand.IntN(300) {
			case 0: // It keeps the batch past its lease, and then tries to acknowledge it.
				return client.Conduct{Takes: 5*time.Second + rand.N(4*time.Second)}
			case 1, 2:
				return client.Conduct{Takes: rand.N(2 * time.Second)}
			case 3, 4:
				return client.Conduct{Takes: rand.N(2 * time.Second), Crashes: true}
			}
			return client.Conduct{Takes: rand.N(5 * time.Millisecond)}
		})
		leave()
	}
}

// finishGroups is for when the writes have stopped.
func (l *Load) finishGroups(patience time.Duration) {
	var finishing sync.WaitGroup
	for _, g := range l.groups {
		ctx, finish := context.WithTimeout(context.Background(), patience)
		finishing.Go(func() {
			for sleep(ctx, 50*time.Millisecond) {
				l.Join(ctx, g, l.AnyNode(), 0, func() client.Conduct { return client.Conduct{} })
			}
		})
		finishing.Go(func() {
			defer finish()
			for stopped := l.Now(); l.CaughtUpTo(ctx, g, l.AnyNode()) < stopped+lagAllowance; {
				if !sleep(ctx, 200*time.Millisecond) {
					l.Lapse(fmt.Sprintf("the group %s did not catch up within %v", g.Name, patience))
					return
				}
			}
			g.Group.Finished = l.Now()
		})
	}
	finishing.Wait()
}
