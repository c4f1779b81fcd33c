package client

import (
	"context"
	"crypto/rand"
	"fmt"
	"strings"
	"sync"
	"time"

	"google.golang.org/grpc"

	"flotilla/faults/api"
)

// A Flood reads large values as fast as it can, and asks again the moment that it is refused, as no
// client should. It is not recorded.
type Flood struct {
	Values, ValueBytes int
	Connections        int // To each node.
	InFlight           int // On each connection.
}

// A FloodResult counts replies: "answered", "redirected", or the reason and limit of a failure.
type FloodResult map[string]int

func floodRoom(value int) []byte { return fmt.Append(nil, "flood-", value) }

// Fill stores the values, one to a room.
func (f Flood) Fill(addr string, patience time.Duration) error {
	crowd := NewCrowd(addr, patience)
	defer crowd.Leave()
	put := &api.PutRequest{Key: []byte("large"), Value: make([]byte, f.ValueBytes)}
	for value := range f.Values {
		put.Partition = floodRoom(value)
		rand.Read(put.Value)
		for _, err := crowd.store.Put(crowd.ctx, put); err != nil; _, err = crowd.store.Put(crowd.ctx, put) {
			if crowd.ctx.Err() != nil {
				return fmt.Errorf("storing value %d: %w", value, err)
			}
			time.Sleep(20 * time.Millisecond)
		}
	}
	return nil
}

// Run floods each of the nodes for the time given.
func (f Flood) Run(addrs []string, duration time.Duration) FloodResult {
	var (
		running sync.WaitGroup
		lock    sync.Mutex
		total   = FloodResult{}
	)
	for _, addr := range addrs {
		for range f.Connections {
			running.Go(func() {
				crowd := NewCrowd(addr, duration)
				defer crowd.Leave()
				result := f.read(crowd.ctx, crowd.store)
				lock.Lock()
				defer lock.Unlock()
				for kind, count := range result {
					total[kind] += count
				}
			})
		}
	}
	running.Wait()
	return total
}

// read needs no routes: it passes over, for a second, the values that the node said it does not lead.
func (f Flood) read(ctx context.Context, store api.StoreClient) FloodResult {
	result, redirected, next := FloodResult{}, make([]time.Time, f.Values), 0
	stream, err := store.Stream(ctx, grpc.MaxCallRecvMsgSize(16<<20))
	for wanted := f.InFlight; err == nil; {
		request, now := &api.StreamRequest{TimeoutMs: 5000}, time.Now()
		for passed := 0; len(request.Calls) < wanted; next = (next + 1) % f.Values {
			if passed++; now.Sub(redirected[next]) > time.Second || passed > f.Values {
				get := &api.GetRequest{Partition: floodRoom(next), Key: []byte("large")}
				request.Calls = append(request.Calls, &api.Call{Tag: uint64(next), Request: &api.Call_Get{Get: get}})
				passed = 0
			}
		}
		var message *api.StreamReply
		if err = stream.Send(request); err == nil {
			message, err = stream.Recv()
		}
		wanted = len(message.GetReplies())
		for _, reply := range message.GetReplies() {
			switch failure := reply.GetError(); {
			case failure == nil:
				result["answered"]++
			case failure.Reason == api.Error_NOT_LEADER:
				result["redirected"]++
				redirected[reply.Tag] = now
			case failure.Reason == api.Error_OVERLOADED:
				result[strings.ToLower(failure.Limit.String())]++
			default:
				result[strings.ToLower(failure.Reason.String())]++
			}
		}
	}
	return result
}
