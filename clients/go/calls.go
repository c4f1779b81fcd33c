package flotilla

// A call's life, which docs/using/writing-a-client.md describes. Everything here but do runs under the client's lock.
//
//	do ──► queued ──► sent ──► done
//	        ▲ ▲ ▲     │ │ │
//	        │ │ └─────┘ │ │  redirected
//	        │ └── held ◄┘ │  no known leader: see search.go
//	        └── refused ◄─┘  overloaded: see lines.go

import (
	"context"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"flotilla.example/flotilla.git/clients/go/internal/pb"
)

const (
	// patience is how long a node that answers pings may sit on a call before another is asked.
	patience = 2 * time.Second
	// On a slow link, a call over largeBytes would hold up the stream and its pings.
	largeBytes = 128 << 10
	// A call over scoutBytes is too dear to send round the replicas.
	scoutBytes = 2 << 10
	// freeRedirects is how many hints a call follows without a pause.
	freeRedirects = 2
)

type place int

const (
	held   place = iota
	queued       // This attempt cannot have reached the node.
	sent
	refused // Pausing, or in its line.
	finished
)

type call struct {
	request   *pb.Call // Its tag names the call in all its attempts.
	size      int
	partition string
	shard     int
	began     time.Time
	deadline  time.Time

	place               place
	flow                *flow              // Of a large one that has been sent.
	link                *link              // If queued or sent.
	due                 time.Time          // Likewise: when it is next looked at.
	stopUnary           context.CancelFunc // For an attempt that is not on a stream.
	ignoredBy           *link              // The last that left it unanswered.
	doubts              *link              // For a probe that asks whether this node has been deposed. It is dropped if it fails.
	unansweredOn        pb.StoreClient     // The stream that has been given it and has yet to answer.
	failures, redirects int
	received            int64 // Its link's count of bytes, when it was last looked at.
	// An attempt may have been applied. Only the write's outcome ends the doubt.
	inDoubt bool

	done  chan struct{} // Nil for a probe: a small read that looks for the leader on behalf of another call.
	reply *pb.Reply
	err   error // Until it is done, the last thing that stood in its way.
}

// requestID is nil for a read.
func (k *call) requestID() []byte {
	if write := k.request.GetBatchIf(); write != nil {
		return write.RequestId
	}
	return k.request.GetBatch().GetRequestId()
}

func (k *call) isWrite() bool { return k.requestID() != nil }
func (k *call) isLarge() bool { return k.size > largeBytes }
func (k *call) isProbe() bool { return k.done == nil }

// isMiddling reports whether enough such calls would crowd the stream.
func (k *call) isMiddling() bool { return k.size > scoutBytes && !k.isLarge() }

// dueAt is when an attempt that begins now is first looked at. A probe stands for a call that has waited already.
// That look sends no read again, so a read's earlier waits count.
func (k *call) dueAt(now time.Time) time.Time {
	switch {
	case k.isProbe():
		return now.Add(patience / 2)
	case k.isWrite():
		return now.Add(patience)
	}
	return now.Add(max(patience-now.Sub(k.began), recheckPause))
}

// abandonAttempt stops waiting for the present attempt. A small one may still succeed.
func (k *call) abandonAttempt() {
	if k.place == sent {
		k.inDoubt, k.ignoredBy = k.inDoubt || k.isWrite(), k.link
		k.err = fmt.Errorf("%w: no answer from %s", ErrUnavailable, k.link.addr)
	}
	if k.isLarge() {
		k.setUnary(nil)
	}
}

func (k *call) setUnary(stop context.CancelFunc) {
	if k.stopUnary != nil {
		k.stopUnary()
	}
	k.stopUnary = stop
}

// do tries a request until it succeeds, fails for good or runs out of time. With an error, it also
// reports whether any attempt may have taken effect.
func (c *Client) do(ctx context.Context, partition string, request *pb.Call) (_ *pb.Reply, unknown bool, _ error) {
	k := &call{request: request, partition: partition, began: time.Now(), done: make(chan struct{})}
	if ctx.Err() != nil {
		return nil, false, ctx.Err()
	}
	k.deadline = k.began.Add(c.options.Timeout)
	if deadline, set := ctx.Deadline(); set && deadline.Before(k.deadline) {
		k.deadline = deadline
	}
	if err := c.checkLine(ctx, k); err != nil {
		return nil, false, err
	}
	if k.size = proto.Size(request); k.size > maxMessageBytes/2 { // No node would even read it.
		return nil, false, fmt.Errorf("%w: too large", ErrInvalid)
	}

	c.mu.Lock()
	if c.admit(k); c.ctx.Err() != nil {
		c.finish(k, nil, ErrClosed)
	} else {
		c.start(k)
	}
	c.mu.Unlock()
	select {
	case <-k.done:
	case <-ctx.Done():
		c.locked(func() { c.expire(k, ctx.Err()) })
	}
	return k.reply, k.inDoubt && k.err != nil, k.err
}

func (c *Client) admit(k *call) {
	c.lastTag++
	k.request.Tag, k.shard, k.err = c.lastTag, c.routes.shardOfCall(k), ErrUnavailable
	c.calls[c.lastTag] = k
}

func (c *Client) finish(k *call, reply *pb.Reply, err error) {
	delete(c.calls, k.request.Tag)
	k.place, k.reply, k.err = finished, reply, err
	k.setUnary(nil)
	if k.inDoubt && err != nil {
		c.doubts.add(k.requestID())
	}
	if !k.isProbe() {
		close(k.done)
	}
}

// route sends a call to its shard's leader, or holds it until that is found.
func (c *Client) route(k *call) {
	leader := c.leaderOf(k.shard)
	if k.ignoredBy != nil && k.ignoredBy.addr == leader && !k.isLarge() && time.Since(k.began) >= patience {
		if via := c.wayRound(k.shard, k.ignoredBy, time.Now()); via != nil {
			via.forward(k, time.Now())
			return
		}
	}
	if c.searches[k.shard] != nil || !c.send(k, leader) {
		c.hold(k, leader)
	}
}

// send fails if the node is lost or unknown.
func (c *Client) send(k *call, addr string) bool {
	l := c.usable(addr)
	if l != nil {
		l.enqueue(k)
	}
	return l != nil
}

func (c *Client) onReply(l *link, reply *pb.Reply, now time.Time) {
	k, failure := c.calls[reply.Tag], reply.GetError()
	if k != nil && len(c.lines) > 0 {
		c.creditLine(k, l, failure, now)
	}
	switch {
	case k == nil:
	case failure == nil: // A success is good even from an attempt that we had given up on.
		l.served, l.newestServed = now, max(l.newestServed, reply.Tag)
		c.budget.earn(retriesPerSuccess)
		if c.finish(k, reply, nil); k.doubts != nil {
			c.leaders[k.shard] = l.addr
		}
		c.endSearch(k.shard, l.addr, now)
	case k.doubts != nil:
		c.onOpinion(k, failure)
	// This can be an abandoned attempt's failure, in place of the present one's, only if the call is
	// already in doubt. So a mix-up costs a retry, and never a false "not applied".
	case k.place == sent && k.link == l:
		k.unansweredOn = nil
		c.onFailure(k, l, failure, now)
	default:
		k.unansweredOn = nil
	}
}

func (c *Client) onFailure(k *call, l *link, failure *pb.Error, now time.Time) {
	k.failures++
	wasInDoubt := k.inDoubt
	// "Not applied" speaks for one attempt. An earlier one may still take effect.
	k.inDoubt = k.isWrite() && (k.inDoubt || failure.Outcome != pb.Error_NOT_APPLIED) && !isRecorded(failure)
	k.err = errorFrom(l.addr, failure)
	if failure.UsableDateMs != 0 && !wasInDoubt {
		k.err = &misdated{k.err, failure.UsableDateMs}
	}
	switch {
	case failure.Reason == pb.Error_NOT_LEADER:
		c.redirect(k, l, c.routes.addrs[failure.Leader], now)
	case failure.Reason == pb.Error_OVERLOADED:
		c.onRefusal(k, l, failure.Limit, now)
		c.endSearch(k.shard, l.addr, now)
	case isAboutTheName(failure) && !c.believes(failure, k.began): // This node may be the one that is out of date.
		signal(c.staleRoutes)
		c.onFailed(l, now)
		c.hold(k, l.addr)
		c.searches[k.shard].wrongName = k.err
	case isFinal(failure):
		c.finish(k, nil, k.err)
		c.endSearch(k.shard, l.addr, now)
	default:
		if k.isLarge() {
			l.distrustBulk()
		}
		c.onFailed(l, now)
		c.hold(k, l.addr)
		if failure.UnconfirmedNode != 0 {
			c.searches[k.shard].unconfirmed = k.err
		}
	}
}

// redirect follows a node's hint, or has the node forward the call if we cannot.
func (c *Client) redirect(k *call, l *link, hint string, now time.Time) {
	k.redirects++
	if hint == l.addr {
		hint = ""
	}
	isReplica, leader := slices.Contains(c.routes.replicas(k.shard), l.addr), c.links[hint]
	if isReplica && hint == "" {
		c.onFailed(l, now)
	}
	hintIsUseless := leader != nil && (leader.isOutOfReach(now) || (leader.lost != nil || leader == k.ignoredBy) && now.Sub(k.began) >= patience)
	// Only a replica knows the leader. Any other node guesses, but could look for it.
	// So could a replica that is cut off from the leader.
	needsForwarding := hintIsUseless || hint == "" && c.isOnlyWay(k.shard, l.addr, now) ||
		!isReplica && c.hasReplicaOutOfReach(k.shard, now) && (hint == "" || leader != nil && leader.isFailing())
	switch {
	case needsForwarding && l.isAnswering():
		l.forward(k, now)
		if hintIsUseless {
			c.detours[k.shard] = detour{leader, l, now}
		}
		// A leader that answers is probably only slow, and other calls should not wait for this one.
		if hintIsUseless && leader.isAnswering() && c.searches[k.shard] != nil {
			c.endSearch(k.shard, l.addr, now)
			c.leaders[k.shard] = hint
		}
	case k.redirects <= freeRedirects && c.send(k, hint):
		c.leaders[k.shard] = hint
	default:
		c.hold(k, l.addr)
	}
}
