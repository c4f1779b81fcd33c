package flotilla

import (
	"context"
	"errors"
	"runtime"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"flotilla/clients/go/internal/pb"
)

const (
	// A node that owes replies is pinged after pingAfter of quiet, and given up after silenceLimit.
	pingAfter    = 100 * time.Millisecond
	silenceLimit = 400 * time.Millisecond
	tick         = 50 * time.Millisecond
	dialLimit    = 3 * time.Second
	redialPause  = 100 * time.Millisecond

	// A message ends with the call that takes it past this size.
	batchBytes = 4 << 20
	// Callers wait when this many calls are queued for one node.
	queueLength = 4096
)

var (
	errSilent     = errors.New("the node is silent")
	errConnecting = errors.New("the node is not connected")
)

// A link is one batched stream to one node. Once it fails it is replaced, not repaired.
type link struct {
	ctx   context.Context // Ends when the link fails, with the reason as its cause.
	fail  context.CancelCauseFunc
	born  time.Time
	store pb.StoreClient // Set before ready is closed.
	// ready is closed once the node has answered a ping. Nothing is sent before then, so a node
	// that is down never makes a write's outcome unknown.
	ready chan struct{}
	// suspect is set if the last link to this node failed. No caller waits for such a link.
	suspect bool
	queue   chan *pb.Call
	ping    chan struct{}

	mu      sync.Mutex
	lastTag uint64
	pending map[uint64]chan *pb.Reply
	heard   bool // Since the last tick.
}

// linkTo starts to connect if need be. It returns nil for a node that the routes do not list.
func (c *Client) linkTo(node uint32) *link {
	addr, known := c.routes.Load().addrs[node]
	if !known {
		return nil
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	old := c.links[addr]
	if old != nil && (old.ctx.Err() == nil || time.Since(old.born) < redialPause) {
		return old
	}
	l := &link{
		born:    time.Now(),
		ready:   make(chan struct{}),
		suspect: old != nil,
		queue:   make(chan *pb.Call, queueLength),
		ping:    make(chan struct{}, 1),
		pending: map[uint64]chan *pb.Reply{},
	}
	l.ctx, l.fail = context.WithCancelCause(c.ctx)
	go func() { l.fail(l.run(c, addr)) }()
	c.links[addr] = l
	return l
}

func (l *link) isReady() bool {
	select {
	case <-l.ready:
		return l.ctx.Err() == nil
	default:
		return false
	}
}

// isGivenUp reports whether a hint that names this node should be ignored.
func (l *link) isGivenUp() bool {
	return l == nil || !l.isReady() && (l.suspect || l.ctx.Err() != nil || time.Since(l.born) > silenceLimit)
}

// call makes one attempt, and returns either a reply or a failure.
func (l *link) call(ctx context.Context, request *pb.Call) (*pb.Reply, *pb.Error) {
	if !l.isReady() && !l.isGivenUp() {
		select {
		case <-l.ready:
		case <-l.ctx.Done():
		case <-ctx.Done():
		case <-time.After(silenceLimit):
		}
	}
	if !l.isReady() {
		return nil, unsent(errors.Join(errConnecting, context.Cause(l.ctx)))
	}

	answer := make(chan *pb.Reply, 1)
	l.mu.Lock()
	l.lastTag++
	tag := l.lastTag
	l.pending[tag] = answer
	l.mu.Unlock()
	defer func() {
		l.mu.Lock()
		delete(l.pending, tag)
		l.mu.Unlock()
	}()

	// For a node that answers pings and nothing else. Any other enforces attemptLimit itself.
	limit := time.After(attemptLimit + silenceLimit)
	for queue, failure := l.queue, unsent; ; {
		select {
		case queue <- &pb.Call{Tag: tag, Request: request.Request}:
			queue, failure = nil, unanswered
		case reply := <-answer:
			return reply, reply.GetError()
		case <-l.ctx.Done():
			return nil, failure(context.Cause(l.ctx))
		case <-ctx.Done():
			return nil, failure(errSilent)
		case <-limit:
			return nil, failure(errSilent)
		}
	}
}

// run connects, and then hands out replies until the link fails.
func (l *link) run(c *Client, addr string) error {
	conn, err := c.dial(addr)
	if err != nil {
		return err
	}
	defer conn.Close()
	l.store = pb.NewStoreClient(conn)
	dialing := time.AfterFunc(dialLimit, func() { l.fail(errSilent) })
	defer dialing.Stop()
	stream, err := l.store.Stream(c.withHeaders(l.ctx))
	if err != nil {
		return err
	}
	l.ping <- struct{}{}
	go l.send(stream)

	for first := true; ; first = false {
		message, err := stream.Recv()
		if err != nil {
			return err
		}
		if first {
			dialing.Stop()
			close(l.ready)
			go l.watch()
		}
		if message.RoutesVersion > c.routes.Load().Version {
			c.noteStaleRoutes()
		}
		l.deliver(message.Replies)
	}
}

func (l *link) deliver(replies []*pb.Reply) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.heard = true
	for _, reply := range replies {
		if answer, waiting := l.pending[reply.Tag]; waiting {
			delete(l.pending, reply.Tag)
			answer <- reply
		}
	}
}

// send stops at an error, which Recv then reports in more detail.
func (l *link) send(stream pb.Store_StreamClient) {
	for {
		message := &pb.StreamRequest{TimeoutMs: uint32(attemptLimit.Milliseconds())}
		select {
		case first := <-l.queue:
			message.Calls = l.gather(first)
		case <-l.ping:
		case <-l.ctx.Done():
			return
		}
		if stream.Send(message) != nil {
			return
		}
	}
}

// gather takes the calls that are ready, and waits for no others.
func (l *link) gather(first *pb.Call) []*pb.Call {
	runtime.Gosched() // Lets callers that can already run add theirs.
	calls := []*pb.Call{first}
	for size := proto.Size(first); size < batchBytes && len(l.queue) > 0; {
		call := <-l.queue
		calls, size = append(calls, call), size+proto.Size(call)
	}
	return calls
}

// watch gives up a silent node. It counts ticks, not time, so that a pause of this process is not
// blamed on the node.
func (l *link) watch() {
	var quiet time.Duration
	for sleep(l.ctx, tick) {
		l.mu.Lock()
		if l.heard || len(l.pending) == 0 && quiet < pingAfter {
			quiet = 0
		} else {
			quiet += tick
		}
		l.heard = false
		l.mu.Unlock()

		if quiet >= silenceLimit {
			l.fail(errSilent)
		} else if quiet == pingAfter {
			select {
			case l.ping <- struct{}{}:
			default:
			}
		}
	}
}
