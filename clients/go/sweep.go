package flotilla

// Calls that have had no answer: when to wait, when to ask elsewhere, and when to give up.

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"time"

	"flotilla.example/flotilla.git/clients/go/internal/pb"
)

const (
	tick = 50 * time.Millisecond
	// recheckPause is how often a call that is overdue, or large, is looked at.
	recheckPause = 500 * time.Millisecond
	// A link that brings arrivingBytes in that time may be bringing a large reply.
	arrivingBytes = 16 << 10
)

// watch checks for silence and deadlines, until the client is closed.
func (c *Client) watch() {
	var nextSweep time.Time
	for last := time.Now(); sleep(c.ctx, tick); last = time.Now() {
		c.locked(func() {
			now := time.Now()
			c.budget.earn(retriesPerSecond * tick.Seconds())
			for _, l := range c.links {
				// If this process was held up, the silence may be our own.
				l.checkSilence(now, now.Sub(last) < 3*tick)
			}
			c.tendLines(now)
			if len(c.searches) > 0 && c.isRenamed(c.routes) {
				signal(c.staleRoutes) // The nodes that have our name may be back, and nothing else would show it.
			}
			if !now.Before(nextSweep) {
				nextSweep = c.sweep(now)
			}
		})
	}
}

// sweep returns when to sweep again.
func (c *Client) sweep(now time.Time) time.Time {
	next := c.endSearchesForSlowLeaders(now, now.Add(min(recheckPause, c.options.Timeout)))
	c.sweepLines()
	maps.DeleteFunc(c.detours, func(_ int, it detour) bool { return now.Sub(it.at) >= patience })
	maps.DeleteFunc(c.doubted, func(_ int, since time.Time) bool { return now.Sub(since) >= patience/2 })
	for _, k := range c.calls {
		due := k.deadline
		if (k.place == sent || k.place == queued) && k.due.Before(due) {
			due = k.due
		}
		switch {
		case k.doubts != nil && !now.Before(due):
			c.finish(k, nil, nil)
		case !now.Before(k.deadline):
			c.expire(k, context.DeadlineExceeded)
		case !now.Before(due):
			c.recheck(k, now)
		case due.Before(next):
			next = due
		}
	}
	return next
}

// recheck looks at an overdue call. The node may only be slow, or the link, and then sending the call
// again would add to that. So a large call, or a read whose reply may be large, stays while a probe finds out.
func (c *Client) recheck(k *call, now time.Time) {
	k.due = now.Add(recheckPause)
	if k.isLarge() && k.link.isShared() {
		k.link.distrustBulk() // Later calls must not hide the silence of the node that has this one.
	}
	s := c.searches[k.shard]
	isScout, stays := s != nil && s.scout == k, k.isLarge() || !k.isWrite() && !k.isProbe()
	// On a narrow link, a large call may itself be why its node answers nothing else.
	isFlowing := k.flow != nil && k.flow.isFlowing(now)
	// A sound node forwards a large call itself, which beats starting it again.
	mayMove := !isScout && !isFlowing && !(k.isLarge() && k.link.isAnswering() && k.link.isServing(now))
	via := c.wayRound(k.shard, k.link, now)
	if mayMove && via != nil && k.flow != nil && k.flow.waitOutPause() {
		mayMove = false
	}
	before := k.received
	k.received = k.link.received.Load()
	mayBeArriving := !k.isWrite() && k.received-before >= arrivingBytes
	switch {
	case mayMove && c.leaderOf(k.shard) != k.link.addr:
		k.abandonAttempt()
		c.route(k)
	case k.link.isBehind(k, now):
		c.doubt(k, now)
	case via != nil && !isScout && !k.isLarge() && !k.isProbe() && !mayBeArriving && c.budget.spend():
		k.abandonAttempt()
		via.forward(k, now)
	case isScout || !stays && c.budget.spend():
		k.abandonAttempt()
		k.unansweredOn = nil
		c.onFailed(k.link, now)
		c.hold(k, k.link.addr)
	case stays && s == nil && (k.isLarge() || c.budget.spend()):
		c.route(c.probeFor(k))
	}
}

// A detour is made when a node names a leader that has not answered us.
type detour struct {
	leader, via *link
	at          time.Time
}

// wayRound returns a node that has just named this leader, and forwarded to it for us.
func (c *Client) wayRound(shard int, leader *link, now time.Time) *link {
	if it := c.detours[shard]; it.leader == leader && now.Sub(it.at) < patience/2 && it.via.isAnswering() {
		return it.via
	}
	return nil
}

// doubt asks another replica, since a node that works through old calls may have been deposed meanwhile,
// and not know. If that leads to a new leader, the calls move when they are next looked at.
func (c *Client) doubt(k *call, now time.Time) {
	if _, lately := c.doubted[k.shard]; lately {
		return
	}
	var others []*link
	for _, addr := range c.routes.replicas(k.shard) {
		if l := c.usable(addr); l != nil && l != k.link {
			others = append(others, l)
		}
	}
	if len(others) > 0 && c.budget.spend() {
		probe := c.probeFor(k)
		probe.doubts, c.doubted[k.shard] = k.link, now
		pick(others).enqueue(probe)
	}
}

// onOpinion has such a probe follow one hint, unless that names the node that it doubts.
func (c *Client) onOpinion(probe *call, failure *pb.Error) {
	probe.redirects++
	hint := c.routes.addrs[failure.Leader]
	if probe.redirects > 1 || hint == probe.doubts.addr || !c.send(probe, hint) {
		c.finish(probe, nil, nil)
	}
}

// evacuate takes back the calls that were given to a node that is now lost. A large one that is on its
// way stays, as it may be the cause of the silence, and its probes will tell.
func (c *Client) evacuate(l *link) {
	for _, k := range c.calls {
		if k.link == l && k.doubts != nil {
			c.finish(k, nil, nil)
		} else if k.link == l && (k.place == queued || k.place == sent && !k.isLarge()) {
			k.abandonAttempt()
			c.hold(k, l.addr)
		}
	}
}

func (c *Client) expire(k *call, cause error) {
	if k.place == finished {
		return
	}
	if k.abandonAttempt(); k.place == sent && k.isLarge() {
		k.link.distrustBulk()
	}
	if s := c.searches[k.shard]; s != nil {
		k.err = cmp.Or(s.unconfirmed, s.wrongName, k.err)
	}
	c.finish(k, nil, fmt.Errorf("%w: %w%s", cause, k.err, c.describeLost(k.shard)))
	c.searchOnWithout(k)
}
