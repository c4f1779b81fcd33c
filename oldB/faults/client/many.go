package client

// Calls that span rooms.

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/status"

	"flotilla/faults/api"
	"flotilla/faults/history"
)

const gatherFor = 10 * time.Millisecond

// A gatherer sends the reads that come within a moment of each other as one ReadMany.
type gatherer struct {
	mu      sync.Mutex
	calls   []*api.Call
	waiting []chan *api.Reply
}

func (g *gatherer) call(ctx context.Context, c *Client, store api.StoreClient, call *api.Call) *api.Reply {
	replied := make(chan *api.Reply, 1)
	g.mu.Lock()
	g.calls, g.waiting = append(g.calls, call), append(g.waiting, replied)
	if call.Tag = uint64(len(g.calls)); call.Tag == 1 {
		time.AfterFunc(gatherFor, func() { g.send(c, store) })
	}
	g.mu.Unlock()
	select {
	case reply := <-replied:
		return reply
	case <-ctx.Done():
		return noReply("DeadlineExceeded")
	}
}

func (g *gatherer) send(c *Client, store api.StoreClient) {
	g.mu.Lock()
	calls, waiting := g.calls, g.waiting
	g.calls, g.waiting = nil, nil
	g.mu.Unlock()

	ctx, cancel := context.WithTimeout(c.ctx, streamTimeoutMs*time.Millisecond)
	defer cancel()
	message, err := store.ReadMany(ctx, &api.ReadManyRequest{Calls: calls})
	inOrder := slices.EqualFunc(calls, message.GetReplies(), func(call *api.Call, reply *api.Reply) bool { return call.Tag == reply.Tag })
	if err == nil && !inOrder {
		c.Lapse(fmt.Sprintf("%d reads in one call did not get a reply each, in order: %.300v", len(calls), message))
	}
	for i, replied := range waiting {
		if inOrder {
			replied <- message.Replies[i]
		} else {
			replied <- noReply(status.Code(err).String())
		}
	}
}

// List records a walk through the partitions with a prefix. Each page is asked of any node, until it comes or ctx ends.
func (c *Client) List(ctx context.Context, prefix string, limit uint32) {
	ctx, hangUp := context.WithCancel(ctx)
	defer hangUp()
	leave, admitted := c.gate.enter(hangUp)
	defer leave()
	if !admitted {
		return
	}
	listing := history.Listing{Prefix: prefix, Sent: c.Now()}
	request := &api.ListPartitionsRequest{Prefix: []byte(prefix), Limit: limit}
	for !listing.Whole && ctx.Err() == nil {
		attempt, cancel := context.WithTimeout(ctx, time.Second)
		page, err := c.node(c.AnyNode()).store.ListPartitions(attempt, request)
		if cancel(); err != nil {
			time.Sleep(50 * time.Millisecond)
			continue
		}
		listing.Names = append(listing.Names, decodeNames(page)...)
		request.Cursor, listing.Whole = page.Next, page.Next == nil
	}
	listing.Received = c.Now()
	c.Edit(func(record *history.Record) { record.Listings = append(record.Listings, listing) })
}
