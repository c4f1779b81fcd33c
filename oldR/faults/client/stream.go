package client

import (
	"context"
	"fmt"
	"sync"

	"flotilla/faults/api"
)

const (
	streamTimeoutMs = 2000
	maxBatch        = 64
)

// A stream is the batched stream to one node, opened again whenever it has broken.
type stream struct {
	mu      sync.Mutex
	current *session
}

// A session is one call of Store.Stream.
type session struct {
	ctx    context.Context
	end    context.CancelFunc
	outbox chan *api.Call

	mu      sync.Mutex
	lastTag uint64
	waiting map[uint64]chan *api.Reply
}

func (s *stream) call(ctx context.Context, c *Client, store api.StoreClient, call *api.Call) *api.Reply {
	s.mu.Lock()
	if s.current == nil || s.current.ctx.Err() != nil {
		s.current = &session{outbox: make(chan *api.Call, maxBatch), waiting: map[uint64]chan *api.Reply{}}
		s.current.ctx, s.current.end = context.WithCancel(c.ctx)
		go s.current.run(c, store)
	}
	session := s.current
	s.mu.Unlock()
	return session.call(ctx, call)
}

func (s *session) call(ctx context.Context, call *api.Call) *api.Reply {
	replied := make(chan *api.Reply, 1)
	s.mu.Lock()
	s.lastTag++
	call.Tag = s.lastTag
	s.waiting[call.Tag] = replied
	s.mu.Unlock()

	for outbox := s.outbox; ; {
		select {
		case outbox <- call:
			outbox = nil
		case reply := <-replied:
			return reply
		case <-s.ctx.Done():
			return noReply("StreamBroke")
		case <-ctx.Done():
			return noReply("DeadlineExceeded")
		}
	}
}

func (s *session) run(c *Client, store api.StoreClient) {
	defer s.end()
	wire, err := store.Stream(s.ctx)
	if err != nil {
		return
	}
	go s.send(wire)
	for {
		message, err := wire.Recv()
		if err != nil {
			return
		}
		for _, reply := range message.Replies {
			s.mu.Lock()
			replied, expected := s.waiting[reply.Tag]
			delete(s.waiting, reply.Tag)
			s.mu.Unlock()
			if expected {
				replied <- reply
			} else {
				c.Lapse(fmt.Sprintf("a stream gave a reply that no call was owed: %v", reply))
			}
		}
	}
}

func (s *session) send(wire api.Store_StreamClient) {
	for {
		message := &api.StreamRequest{TimeoutMs: streamTimeoutMs}
		select {
		case call := <-s.outbox:
			message.Calls = append(message.Calls, call)
		case <-s.ctx.Done():
			return
		}
		for len(s.outbox) > 0 && len(message.Calls) < maxBatch {
			message.Calls = append(message.Calls, <-s.outbox)
		}
		if wire.Send(message) != nil {
			return // The receiving side learns why, and ends the session.
		}
	}
}
