package flotilla

// What feeds and groups share: calls that any node serves, each on a connection of its own.

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	"flotilla.example/flotilla.git/clients/go/internal/pb"
)

// feedSilence ends such a call. A node sends a reply every second.
const feedSilence = 3 * time.Second

// anyNode goes on to another node whenever one fails.
type anyNode struct {
	client  *Client
	first   int // Among the addresses.
	heard   time.Time
	refused time.Time // When the client's name was first refused, since it was last served in full.
}

// hear notes what a node says of itself in a reply, or says why the node must not be believed.
func (a *anyNode) hear(routesVersion uint64, epoch uint32) (err error) {
	c := a.client
	c.locked(func() {
		if routesVersion > 0 {
			err = c.admitEpoch(epoch)
		}
		if routesVersion > c.routes.Version {
			signal(c.staleRoutes)
		}
	})
	return err
}

// run makes attempts until one returns nil.
func (a *anyNode) run(ctx context.Context, attempt func(_ context.Context, addr string, toConnect time.Duration) *pb.Error) error {
	c := a.client
	nextAddr, stop := iter.Pull(a.addrs)
	defer stop()
	for toConnect := feedSilence; ; {
		addr, _ := nextAddr()
		heard := a.heard
		failure := attempt(ctx, addr, toConnect)
		if toConnect = feedSilence; a.heard.After(heard) && failure.GetReason() == pb.Error_NO_QUORUM {
			toConnect = time.Second // That node may still serve some shards, which wait meanwhile.
		}
		switch {
		case failure == nil:
			return nil
		case ctx.Err() == nil && a.isRefusedForGood(failure):
			return errorFrom(addr, failure)
		case !sleep(ctx, 100*time.Millisecond):
			return context.Cause(ctx)
		case time.Since(a.heard) > c.options.Timeout:
			return errors.Join(context.DeadlineExceeded, errorFrom(addr, failure))
		}
		signal(c.staleRoutes)
	}
}

func (a *anyNode) isRefusedForGood(failure *pb.Error) (is bool) {
	if !isAboutTheName(failure) {
		return isFinal(failure)
	}
	if a.refused.IsZero() {
		a.refused = time.Now()
	}
	a.client.locked(func() { is = a.client.believes(failure, a.refused) })
	return is
}

// addrs says whom to ask, without end. Any number may be silent, so each that gives nothing is followed by
// the last that was of use.
func (a *anyNode) addrs(yield func(string) bool) {
	c := a.client
	var useless string
	for turn, addr := a.first, ""; ; {
		if addr == "" || addr == useless {
			addrs := slices.Clone(c.seeds)
			c.locked(func() {
				for _, l := range c.answering() {
					addrs = append(addrs, l.addr)
				}
				addrs = append(addrs, pick(c.routes.Nodes).GetAddr())
			})
			addr, turn = addrs[turn%len(addrs)], turn+1
		}
		asked, heard := addr, a.heard
		if !yield(asked) {
			return
		} else if a.heard.After(heard) {
			c.informant.Store(&asked)
			addr, useless = "", ""
		} else if addr = *c.informant.Load(); addr == asked {
			useless = asked
		}
	}
}

// A watched connection is given up when it is silent, unless its caller is not waiting.
type watched struct {
	conn   *grpc.ClientConn
	ctx    context.Context // For its call.
	hangUp context.CancelCauseFunc
	isIdle atomic.Bool
}

func (c *Client) dialWatched(ctx context.Context, addr string, toConnect time.Duration) (*watched, error) {
	var received atomic.Int64
	conn, err := c.dial(addr, &received)
	if err != nil {
		return nil, err
	}
	w := &watched{conn: conn}
	w.ctx, w.hangUp = context.WithCancelCause(c.withHeaders(ctx, addr))
	go func() {
		for silence := feedSilence - toConnect; sleep(w.ctx, feedSilence/6); {
			if silence += feedSilence / 6; received.Swap(0) > 0 || w.isIdle.Load() {
				silence = 0
			} else if silence >= feedSilence {
				w.hangUp(errSilent)
			}
		}
		_ = conn.Close()
	}()
	return w, nil
}

func (w *watched) close() { w.hangUp(nil) }

// failure says why a call has ended. The call is nil if it never began.
func (w *watched) failure(call grpc.ClientStream, err error) *pb.Error {
	if call == nil || w.ctx.Err() != nil {
		return unanswered(explain(cmp.Or(context.Cause(w.ctx), err)))
	}
	return failureOf(err, call.Trailer())
}

// untilClosed also ends when the client is closed.
func (c *Client) untilClosed(ctx context.Context) (context.Context, func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	stop := context.AfterFunc(c.ctx, func() { cancel(ErrClosed) })
	return ctx, func() {
		stop()
		cancel(nil)
	}
}
