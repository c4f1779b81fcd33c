package flotilla

// Calls that a node has no room for wait their turn, oldest first.
//
// A refusal opens a line for the calls that are likely to wait for the same thing. The line sends on a little more
// than the node answers, so an overload is never multiplied. If calls have to wait for long, the youngest are turned
// away, so the waits of the others stay short.

import (
	"container/heap"
	"context"
	"slices"
	"time"

	"flotilla.example/flotilla.git/clients/go/internal/pb"
)

const (
	// More than one, so that a line finds out when the node has more room.
	callsPerAnswer = 1.25
	// For a call that the node sends elsewhere. The rest probably belong there too.
	callsPerRedirect = 8
	// A call is late once it has spent one part in this many of its timeout.
	lateParts = 8
	// For how long a refusal, or a late call, says how the node is.
	lineMemory = time.Second
	// A client with no more calls than this turns none away, since it is not what overloads the node.
	fewCalls = 256
	// The longest that the client keeps back its own refusal.
	longestHold = time.Second
)

// A lineID names the writes, or the reads, that one node leads for one set of replicas.
type lineID struct {
	addr     string
	replicas [replicasPerShard]uint32
	isWrite  bool
}

type line struct {
	waiting ranking
	credit  float64 // How many calls may go.
	// Until then new calls must join it too, or they would take the room that older ones wait for.
	holdsNewUntil     time.Time
	lateUntil, endsAt time.Time
	lateTimeout       time.Duration // The longest of the late calls'. A much more patient call may still wait.
}

// The first in line has the lowest rank.
const (
	rankInDoubt = iota // A node can often answer it from memory.
	rankUsual
	rankStale // It has spent half of its timeout. If such calls went first, all might be answered too late.
)

type ranked struct {
	rank int
	*call
}

// ranking is a heap. Tags are in order of age.
type ranking []ranked

func (w ranking) Len() int      { return len(w) }
func (w ranking) Swap(i, j int) { w[i], w[j] = w[j], w[i] }
func (w ranking) Less(i, j int) bool {
	return w[i].rank < w[j].rank || w[i].rank == w[j].rank && w[i].request.Tag < w[j].request.Tag
}
func (w *ranking) Push(it any) { *w = append(*w, it.(ranked)) }
func (w *ranking) Pop() any {
	last := (*w)[len(*w)-1]
	*w = slices.Delete(*w, len(*w)-1, len(*w))
	return last
}

func (k *call) timeout() time.Duration    { return k.deadline.Sub(k.began) }
func (k *call) isLate(now time.Time) bool { return now.Sub(k.began) >= k.timeout()/lateParts }

func (c *Client) isInDoubt(k *call) bool {
	return k.inDoubt || k.isWrite() && c.doubts.has(k.requestID())
}

func (c *Client) lineID(addr string, k *call) lineID {
	id := lineID{addr: addr, isWrite: k.isWrite()}
	copy(id.replicas[:], c.routes.Replicas[k.shard*replicasPerShard:])
	slices.Sort(id.replicas[:])
	return id
}

func (c *Client) noteLate(l *line, timeout time.Duration, now time.Time) {
	if now.Before(l.lateUntil) {
		timeout = max(timeout, l.lateTimeout)
	}
	l.lateUntil, l.endsAt, l.lateTimeout = now.Add(lineMemory), now.Add(lineMemory), timeout
	c.hasLateLines.Store(true)
}

// turnsAway reports whether a call that would have to wait must fail, because it is young and others are late.
func (c *Client) turnsAway(k *call, l *line, now time.Time) bool {
	if !now.Before(l.lateUntil) || k.timeout() > 2*l.lateTimeout || len(c.calls) <= fewCalls ||
		k.isLate(now) || k.isProbe() || c.isInDoubt(k) {
		return false
	}
	c.noteLate(l, 0, now)
	return true
}

// lineAhead is the line that a new call must join, if any.
func (c *Client) lineAhead(k *call) *line {
	if len(c.lines) == 0 {
		return nil
	}
	if l := c.lines[c.lineID(c.leaderOf(k.shard), k)]; l != nil && k.began.Before(l.holdsNewUntil) {
		return l
	}
	return nil
}

// checkLine turns a new call away if its line does, but only after most of its time has passed, or a second.
// Callers who retry at once would otherwise starve this process of the time to send any. It takes the lock itself.
func (c *Client) checkLine(ctx context.Context, k *call) error {
	if !c.hasLateLines.Load() {
		return nil
	}
	c.turnstile.Lock()
	c.mu.Lock()
	k.shard = c.routes.shardOfCall(k)
	l := c.lineAhead(k)
	isTurnedAway := l != nil && l.credit < 1 && c.turnsAway(k, l, k.began)
	c.mu.Unlock()
	c.turnstile.Unlock()
	if !isTurnedAway {
		return nil
	}
	sleep(ctx, min(k.timeout()*3/4, longestHold))
	return &OverloadedError{Limit: "client"}
}

// start sends a new call on its way, unless it has to wait behind older ones.
func (c *Client) start(k *call) {
	if l := c.lineAhead(k); l == nil {
		c.route(k)
	} else if c.join(k, l); k.place == refused {
		k.err = &OverloadedError{Limit: "client"}
	}
}

// onRefusal has the call pause before it joins its line, so that one which is always refused holds up no others.
func (c *Client) onRefusal(k *call, from *link, limit pb.Error_Limit, now time.Time) {
	id := c.lineID(from.addr, k)
	l := c.lines[id]
	if l == nil {
		l = &line{}
		c.lines[id] = l
	}
	k.place, l.credit, l.endsAt = refused, 0, now.Add(lineMemory)
	// Any other limit leaves room for some of the line's calls, and only the node can tell which.
	if limit == pb.Error_LIMIT_REQUESTS || limit == pb.Error_LIMIT_COPYSET {
		l.holdsNewUntil = now.Add(lineMemory)
	}
	if k.isLate(now) {
		c.noteLate(l, k.timeout(), now)
	}
	if c.turnsAway(k, l, now) {
		c.finish(k, nil, k.err)
		return
	}
	c.after(backoff(k.failures, 20*time.Millisecond, 500*time.Millisecond), func() {
		if k.place != refused {
			return
		}
		if l := c.lines[c.lineID(c.leaderOf(k.shard), k)]; l != nil {
			c.join(k, l)
		} else {
			c.route(k)
		}
	})
}

func (c *Client) join(k *call, l *line) {
	rank := rankUsual
	if k.place = refused; c.isInDoubt(k) {
		rank = rankInDoubt
	}
	heap.Push(&l.waiting, ranked{rank, k})
	c.advance(l, 0, time.Now())
}

// creditLine is for each reply, before it is acted on. Any but a refusal shows that the node has room.
func (c *Client) creditLine(k *call, from *link, failure *pb.Error, now time.Time) {
	switch l := c.lines[c.lineID(from.addr, k)]; {
	case l == nil || failure.GetReason() == pb.Error_OVERLOADED:
	case failure == nil || isFinal(failure):
		c.advance(l, callsPerAnswer, now)
	default:
		c.advance(l, callsPerRedirect, now)
	}
}

// tendLines lets one call go at each tick, so that a line with none in flight goes on. A lost node's lines let all go.
func (c *Client) tendLines(now time.Time) {
	isAnyLate := false
	for id, l := range c.lines {
		credit, node := 1, c.links[id.addr]
		isLost := node == nil || node.lost != nil
		if isLost {
			credit = len(l.waiting)
		}
		if c.advance(l, float64(credit), now); len(l.waiting) == 0 && (isLost || !now.Before(l.endsAt)) {
			delete(c.lines, id)
		}
		isAnyLate = isAnyLate || now.Before(l.lateUntil)
	}
	c.hasLateLines.Store(isAnyLate)
}

// sweepLines lets go of the calls whose shards have been found to have another leader, or none.
func (c *Client) sweepLines() {
	for id, l := range c.lines {
		l.waiting = slices.DeleteFunc(l.waiting, func(it ranked) bool {
			if it.place == refused && (c.leaderOf(it.shard) != id.addr || c.searches[it.shard] != nil) {
				c.route(it.call)
			}
			return it.place != refused
		})
		heap.Init(&l.waiting)
	}
}

// advance adds to a line's credit, and spends that on its first calls.
func (c *Client) advance(l *line, credit float64, now time.Time) {
	for l.credit += credit; len(l.waiting) > 0; {
		switch first := &l.waiting[0]; {
		case first.place != refused:
			heap.Pop(&l.waiting)
		case l.credit < 1:
			if now.Before(l.holdsNewUntil) {
				l.holdsNewUntil = now.Add(lineMemory)
			}
			if first.isLate(now) {
				c.noteLate(l, first.timeout(), now)
			}
			return
		case first.rank != rankStale && now.Sub(first.began) >= first.timeout()/2:
			first.rank = rankStale
			heap.Fix(&l.waiting, 0)
		default:
			l.credit--
			c.route(heap.Pop(&l.waiting).(ranked).call)
		}
	}
}
