package flotilla

import (
	"context"
	"errors"
	"runtime"
	"sync/atomic"
	"time"

	"flotilla.example/flotilla.git/clients/go/internal/pb"
)

const (
	// A node for which something waits is pinged after this much quiet.
	busyPingAfter = 100 * time.Millisecond
	// Any other is pinged after as long again as the link has been idle, within these limits.
	firstIdlePing, longestIdlePing = time.Second, 20 * time.Second
	// It is lost when a ping has had no answer for answerWithin. One that has lately been slow is given
	// twice what it took, up to longestAnswer, and that allowance fades with each tick.
	answerWithin, longestAnswer, fade = 300 * time.Millisecond, time.Second, 0.98
	// By outOfReachAfter, a node that has really failed leads nothing.
	outOfReachAfter = 2 * time.Second
	// Redialling beats TCP's own backoff after an outage.
	hangUpAfter = 2 * time.Second
	// At a shared address the next connection may well lead to another node.
	sharedHangUpAfter = time.Second

	// A message ends with the call that takes it past this size.
	messageBytes = 64 << 10
	// A node whose CPU is nearly full asks for time between messages. It is granted up to longestGathering,
	// unless enoughCalls are ready to share a packet.
	longestGathering, enoughCalls = 10 * time.Millisecond, 8
)

var (
	errSilent  = errors.New("no answer")
	errUseless = errors.New("it serves no shard")
)

// A link is the client's view of one address: a batched stream, redialled when it breaks, and
// whether the node is still there. A silent node's calls go elsewhere but its stream stays open, so a
// late answer still counts. The client's lock guards the fields, and all methods but the goroutines' need it.
type link struct {
	client       *Client
	addr         string
	ctx          context.Context
	close        context.CancelFunc
	wake, wanted chan struct{} // There is something to send; the pause before a dial should end.
	received     atomic.Int64  // Bytes. They show that the node is there while a large reply is on its way.

	// store is nil until the node has answered a ping. Nothing is sent before then, so a node that is
	// down never makes a write's outcome unknown.
	store         pb.StoreClient
	subscriptions pb.SubscriptionsClient // On the same connection.
	hangUp        context.CancelCauseFunc
	silenceLimit  time.Duration
	bulk          *bulk

	outbox              []*call
	crowd               []*call // Middling calls that found no room in the window.
	window              window
	pingIsDue           bool
	inFlight, followers int
	forwardingUntil     time.Time
	lastMessage         time.Time
	gathering           time.Duration // Between messages, as the node last asked.
	used                time.Time     // When it last had a call or a follower, or was opened.

	heard, asked time.Time // asked is zero unless a ping, or a dial, is unanswered.
	counted      int64
	answerWithin time.Duration
	lost         error           // Why, if it is.
	alive        context.Context // Ends when it is lost.
	endAlive     context.CancelFunc
	// When a call last succeeded here, and when one last found no majority or was left unanswered.
	served, failed time.Time
	newestServed   uint64 // A tag.
}

func newLink(c *Client, addr string) *link {
	l := &link{
		client: c, addr: addr, wake: make(chan struct{}, 1), wanted: make(chan struct{}, 1),
		hangUp: func(error) {}, asked: time.Now(), answerWithin: answerWithin, silenceLimit: c.dialLimit(), served: time.Now(),
	}
	l.ctx, l.close = context.WithCancel(c.ctx)
	l.alive, l.endAlive = context.WithCancel(l.ctx)
	go l.run()
	return l
}

func (l *link) isAnswering() bool { return l.lost == nil && l.store != nil }

// isShared reports whether no node advertises the address. It may then lead to many, even for each call.
func (l *link) isShared() bool { return !l.client.routes.advertises(l.addr) }

func (l *link) isOutOfReach(now time.Time) bool {
	return l.lost != nil && now.Sub(l.heard) >= outOfReachAfter
}

// isFailing reports whether the node, though it answers, may be cut off from the others.
func (l *link) isFailing() bool { return l.failed.After(l.served) }

// isBehind reports whether the node is working through a queue, and has yet to come to a call.
func (l *link) isBehind(k *call, now time.Time) bool {
	isInCrowd := k.place == queued && k.isMiddling() && l.isAnswering()
	return isInCrowd || k.request.Tag > l.newestServed && l.isServing(now)
}

func (l *link) isServing(now time.Time) bool { return now.Sub(l.served) < patience }

func (l *link) enqueue(k *call) {
	k.place, k.link, k.due = queued, l, time.Now().Add(patience)
	if l.outbox = append(l.outbox, k); len(l.outbox) == 1 || len(l.outbox) == enoughCalls {
		signal(l.wake)
	}
}

func (l *link) hear(now time.Time) {
	if !l.asked.IsZero() {
		l.answerWithin = max(l.answerWithin, min(2*now.Sub(l.asked), longestAnswer))
	}
	if l.lost != nil {
		l.alive, l.endAlive = context.WithCancel(l.ctx)
	}
	l.heard, l.asked, l.lost, l.counted = now, time.Time{}, nil, l.received.Load()
}

// lose makes the link take no calls until the node is heard from.
func (l *link) lose(cause error) {
	isNews := l.lost == nil
	l.lost, l.outbox, l.crowd = cause, nil, nil
	if isNews {
		l.endAlive()
		l.client.evacuate(l)
	}
}

// checkSilence pings a quiet node, and if mayJudge gives up on one that has not answered.
func (l *link) checkSilence(now time.Time, mayJudge bool) {
	if l.store != nil && l.received.Load() != l.counted {
		l.hear(now)
	}
	if !l.asked.IsZero() {
		if mayJudge && now.Sub(l.asked) >= l.silenceLimit {
			l.hangUp(errSilent)
		} else if mayJudge && now.Sub(l.asked) >= l.answerWithin && l.lost == nil {
			l.lose(errSilent)
		}
		return
	}
	l.answerWithin = max(time.Duration(fade*float64(l.answerWithin)), answerWithin)
	pingAfter := min(max(l.heard.Sub(l.used), firstIdlePing), longestIdlePing)
	if l.inFlight > 0 || l.followers > 0 || now.Before(l.forwardingUntil) {
		l.used, pingAfter = now, busyPingAfter
	}
	if l.store != nil && now.Sub(l.heard) >= pingAfter {
		l.asked, l.pingIsDue = now, true
		signal(l.wake)
	}
}

// pauseForACrowd follows a connection that was refused or hung up on. A node that is down does that at once.
// One that took long has a crowd at its door, which only gets in if it thins out.
func pauseForACrowd(took time.Duration) time.Duration {
	return backoff(1, 4*took+time.Millisecond, 2*time.Second)
}

// leastPause comes before each further dial, even while calls wait. It grows with the outage, so that a node
// which returns is not met by each of its clients ten times a second.
func leastPause(downFor time.Duration) time.Duration {
	return backoff(1, 20*time.Millisecond+downFor/4, 500*time.Millisecond)
}

// dialLimit is how long a dial may go unanswered. It is longer just after a slow start, which shows a crowd
// at the door. A client that hung up then would lose its place, and its next dial would slow all the others.
func (c *Client) dialLimit() time.Duration { return max(hangUpAfter, time.Until(c.crowdedUntil)) }

// run is a goroutine.
func (l *link) run() {
	downSince := time.Now()
	for failures := 1; l.ctx.Err() == nil; failures++ {
		ctx, hangUp := context.WithCancelCause(l.ctx)
		l.client.locked(func() { l.hangUp, l.asked, l.silenceLimit = hangUp, time.Now(), l.client.dialLimit() })
		dialled := time.Now()
		hangUp(l.receive(ctx))
		var wasTurnedAway bool
		l.client.locked(func() {
			if l.store != nil {
				failures, downSince = 1, time.Now()
			}
			wasTurnedAway = l.store == nil && context.Cause(ctx) != errSilent
			l.store, l.inFlight = nil, 0
			l.distrustBulk()
			l.lose(context.Cause(ctx))
		})
		if wasTurnedAway {
			sleep(l.ctx, pauseForACrowd(time.Since(dialled)))
		}
		sleep(l.ctx, leastPause(time.Since(downSince)))
		select {
		case <-time.After(backoff(failures-1, 20*time.Millisecond, time.Second)):
		case <-l.wanted:
		case <-l.ctx.Done():
		}
	}
}

// receive opens a stream, and hands out its replies until it ends.
func (l *link) receive(ctx context.Context) error {
	c := l.client
	conn, err := c.dial(l.addr, &l.received)
	if err != nil {
		return err
	}
	defer conn.Close()
	store := pb.NewStoreClient(conn)
	stream, err := store.Stream(c.withHeaders(ctx, l.addr))
	if err != nil {
		return explain(err)
	}
	c.locked(func() {
		if l.isShared() {
			l.asked, l.silenceLimit = time.Now(), sharedHangUpAfter
		}
	})
	stream.Send(&pb.StreamRequest{}) // Recv reports its error, in more detail.
	for {
		message, err := stream.Recv()
		if err != nil {
			return explain(err)
		}
		c.locked(func() {
			if err = c.admitEpoch(message.Epoch); err != nil {
				l.lose(err)
				return
			}
			now := time.Now()
			if l.store == nil {
				l.store, l.subscriptions, l.window, l.used = store, pb.NewSubscriptionsClient(conn), newWindow(), now
				l.silenceLimit = min(l.silenceLimit, hangUpAfter)
				go l.transmit(ctx, stream)
			}
			l.hear(now)
			l.inFlight -= len(message.Replies)
			l.gathering = min(time.Duration(message.GatherMicros)*time.Microsecond, longestGathering)
			if len(message.Replies) == 0 {
				l.window.onAnswer(now)
			}
			if len(message.Replies) == 0 || len(l.outbox) > 0 && l.gatherFor(now) <= 0 {
				signal(l.wake)
			}
			for _, reply := range message.Replies {
				c.onReply(l, reply, now)
			}
			if message.RoutesVersion > c.routes.Version {
				signal(c.staleRoutes)
			}
		})
		if err != nil {
			return err
		}
	}
}

// gatherFor is how much longer the calls in the outbox wait for others. A lone call never does.
func (l *link) gatherFor(now time.Time) time.Duration {
	if l.inFlight <= 0 || len(l.outbox) == 0 || len(l.outbox) >= enoughCalls {
		return 0
	}
	return l.lastMessage.Add(l.gathering).Sub(now)
}

// transmit is a goroutine. It sends the calls that are ready, and waits for others only if the node has asked.
func (l *link) transmit(ctx context.Context, stream pb.Store_StreamClient) {
	for {
		var message *pb.StreamRequest
		var gathered <-chan time.Time
		runtime.Gosched() // Lets callers that can already run add theirs.
		l.client.locked(func() {
			now := time.Now()
			if wait := l.gatherFor(now); wait > 0 {
				gathered = time.After(wait)
			} else if ctx.Err() == nil {
				message = l.nextMessage(now)
			}
		})
		if message != nil {
			if stream.Send(message) != nil {
				return
			}
			continue
		}
		select {
		case <-l.wake:
		case <-gathered:
		case <-ctx.Done():
			return
		}
	}
}

// nextMessage returns nil if there is nothing to send.
func (l *link) nextMessage(now time.Time) *pb.StreamRequest {
	var calls []*pb.Call
	deadline := now
	l.pingIsDue = l.pingIsDue || l.window.wantsPing()
	for size, pingsFirst := 0, l.window.wantsPing(); size < messageBytes && !pingsFirst; {
		k := l.nextCall()
		if k == nil {
			break
		}
		switch {
		case k.place != queued || k.link != l: // It finished, or moved, while it waited.
		case k.isLarge():
			l.sendLarge(k, now)
		case k.request.GetListPartitions() != nil && !k.isProbe(): // On the stream it would cover only one shard.
			l.forward(k, now)
		case k.isMiddling() && !l.window.hasRoom():
			l.crowd = append(l.crowd, k)
		case k.unansweredOn == l.store: // That copy will be answered, and another would only queue behind it.
			k.place, k.due = sent, k.dueAt(now)
		default:
			k.place, k.due, k.unansweredOn = sent, k.dueAt(now), l.store
			if k.isMiddling() {
				l.window.onSent(k.size, now)
			}
			if calls, size = append(calls, k.request), size+k.size; k.deadline.After(deadline) {
				deadline = k.deadline
			}
		}
	}
	if len(calls) == 0 && !l.pingIsDue {
		return nil
	}
	if l.inFlight += len(calls); len(calls) == 0 {
		l.pingIsDue = false
		l.window.onPing(now)
	} else {
		l.lastMessage, l.used = now, now
	}
	return &pb.StreamRequest{Calls: calls, TimeoutMs: uint32(min(max(deadline.Sub(now).Milliseconds(), 1), 1<<31))}
}

// nextCall takes the oldest that may be looked at, or returns nil.
func (l *link) nextCall() (k *call) {
	queue := &l.outbox
	if len(l.crowd) > 0 && l.window.hasRoom() {
		queue = &l.crowd
	}
	if len(*queue) > 0 {
		k, (*queue)[0], *queue = (*queue)[0], nil, (*queue)[1:]
	}
	return k
}
