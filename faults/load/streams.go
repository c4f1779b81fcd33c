package load

// Short-lived streams, written and read through the gateways. Every request goes to one picked at random.

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"flotilla/faults/client"
	"flotilla/faults/history"
)

const (
	busyStreams      = 2
	postsPerProducer = 60
	postInterval     = 40 * time.Millisecond
)

type stream struct {
	*Load
	record   *history.Stream
	messages atomic.Int64
	sending  sync.WaitGroup
}

func (l *Load) anyGateway() client.Gateway { return client.Gateway(pick(l.options.Gateways...)) }

func (l *Load) runStreams() {
	for sleep(l.roomsRun, postInterval) {
		name := fmt.Sprintf("stream-%s-%d%s", l.prefix, l.opened.Add(1), pick("", "/log"))
		if l.CreateStream(l.anyGateway(), name, time.Second) {
			s := &stream{Load: l, record: &history.Stream{Name: name}}
			l.Edit(func(record *history.Record) { record.Streams = append(record.Streams, s.record) })
			s.run()
		}
	}
}

func (s *stream) run() {
	reading, hangUp := context.WithCancel(s.roomsRun)
	for _, live := range []string{"", "long-poll", "sse"} {
		s.rooms.Go(func() { s.read(reading, live) })
	}
	s.sending.Go(func() { s.produce("a") })
	s.sending.Go(func() { s.produce("b") })
	for i := 0; i < postsPerProducer && sleep(s.roomsRun, rand.N(postInterval)); i++ {
		s.send(s.newPost("", 0, 0))
	}
	s.sending.Wait()
	time.AfterFunc(pick(time.Second, followerPatience), hangUp)
}

// produce repeats each post until it is acknowledged, or until the producer crashes and comes back in a new epoch.
// Copies of a post race it or come late, also from an epoch that has been fenced, and some posts skip a number.
func (s *stream) produce(producer string) {
	epoch, seq := 0, 0
	for i := 0; i < postsPerProducer && sleep(s.roomsRun, rand.N(postInterval)); i++ {
		if seq > 0 && rand.IntN(20) == 0 {
			s.send(s.newPost(producer, epoch, seq+postsPerProducer))
		}
		post, crashes := s.newPost(producer, epoch, seq), rand.IntN(15) == 0
		if crashes || rand.IntN(3) == 0 {
			s.sending.Go(func() {
				time.Sleep(pick(0, rand.N(postInterval), rand.N(time.Second)))
				s.send(post)
			})
		}
		for !crashes && !s.send(post).IsAcknowledged() && sleep(s.roomsRun, rand.N(100*time.Millisecond)) {
			crashes = rand.IntN(10) == 0
		}
		if seq++; crashes {
			epoch, seq = epoch+1, 0
		}
	}
}

func (s *stream) newPost(producer string, epoch, seq int) *history.Post {
	post := &history.Post{Producer: producer, Epoch: epoch, Seq: seq}
	for range pick(1, 1, 3) {
		post.Messages = append(post.Messages, fmt.Sprintf("m%d.%04x", s.messages.Add(1), rand.IntN(1<<16)))
	}
	s.Edit(func(*history.Record) { s.record.Posts = append(s.record.Posts, post) })
	return post
}

func (s *stream) send(post *history.Post) history.PostAttempt {
	return s.Post(s.anyGateway(), s.record.Name, post, anyTimeout())
}

func (s *stream) read(ctx context.Context, live string) {
	next := history.StreamStart
	for pause := rand.N(500 * time.Millisecond); sleep(ctx, pause); pause = rand.N(200 * time.Millisecond) {
		stay, leave := context.WithTimeout(ctx, pick(rand.N(time.Second), time.Minute))
		s.ReadStream(stay, s.anyGateway(), s.record.Name, next, live, func(read history.StreamRead) {
			next = read.Next
			s.Edit(func(*history.Record) { s.record.Reads = append(s.record.Reads, read) })
		})
		leave()
	}
}

func (l *Load) auditStreams(patience time.Duration) {
	var streams []*history.Stream
	l.Edit(func(record *history.Record) { streams = record.Streams })
	for _, s := range streams {
		ctx, cancel := context.WithTimeout(context.Background(), patience)
		whole := history.StreamRead{Sent: l.Now(), From: history.StreamStart, Next: history.StreamStart}
		for !whole.UpToDate && sleep(ctx, time.Millisecond) {
			l.ReadStream(ctx, l.anyGateway(), s.Name, whole.Next, "", func(page history.StreamRead) {
				page.Sent, page.From, page.Messages = whole.Sent, whole.From, append(whole.Messages, page.Messages...)
				whole = page
			})
		}
		if cancel(); !whole.UpToDate {
			l.Lapse(fmt.Sprintf("%s could not be read back within %v", s.Name, patience))
			return
		}
		s.Final = &whole
	}
	if len(streams) == 0 && len(l.options.Gateways) > 0 {
		l.Lapse("no gateway ever created a stream")
	}
}
