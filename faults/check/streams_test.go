package check

import (
	"slices"
	"testing"

	"flotilla/faults/history"
)

// A streamStory is an honest record of one stream.
type streamStory struct {
	*story
	*history.Stream
	first, second, plain, reborn, fenced, gap, lost *history.Post
}

func honestStream() *streamStory {
	s := &streamStory{story: honestStory(), Stream: &history.Stream{Name: "stream"}}
	s.first = s.post("p", 0, 0, "02", []int{0, 200, 204}, "a", "b")
	s.second = s.post("p", 0, 1, "", []int{503, 204}, "c")
	s.plain = s.post("", 0, 0, "04", []int{204}, "d")
	s.reborn = s.post("p", 1, 0, "05", []int{200}, "e")
	s.fenced = s.post("p", 0, 2, "", []int{403}, "fenced")
	s.gap = s.post("p", 1, 9, "", []int{409}, "gap")
	s.lost = s.post("", 0, 0, "", []int{0}, "lost")
	s.Reads = []history.StreamRead{
		{Sent: s.now + 1, From: "-1", Next: "02", Messages: []string{"a", "b"}},
		{Sent: s.now + 1, From: "02", Next: "05", Messages: []string{"c", "d", "e"}, UpToDate: true},
	}
	s.Final = &history.StreamRead{Sent: s.now + 1, From: "-1", Next: "09", Messages: []string{"a", "b", "c", "d", "e"}, UpToDate: true}
	s.Streams = []*history.Stream{s.Stream}
	return s
}

func (s *streamStory) post(producer string, epoch, seq int, next string, statuses []int, messages ...string) *history.Post {
	post := &history.Post{Producer: producer, Epoch: epoch, Seq: seq, Messages: messages}
	for _, status := range statuses {
		s.now += 2
		post.Attempts = append(post.Attempts, history.PostAttempt{Sent: s.now - 1, Received: s.now, Status: status, Next: next})
	}
	s.Posts = append(s.Posts, post)
	return post
}

func (s *streamStory) endsWith(message string) { s.Final.Messages = append(s.Final.Messages, message) }

func TestAnHonestRecordOfAStreamPasses(t *testing.T) {
	s := honestStream()
	for range 2 {
		if verdict := All(&s.Record, unhurried); !verdict.Passed() {
			t.Fatalf("%+v", verdict)
		}
		s.endsWith("lost")
	}
}

func TestEachCheckOfStreamsRejectsADoctoredRecord(t *testing.T) {
	for _, d := range []struct {
		broken Promise
		how    string
		doctor func(*streamStory)
	}{
		{NothingInvented, "a message from nowhere", func(s *streamStory) { s.endsWith("stray") }},
		{AtMostOnce, "a retry that is stored again", func(s *streamStory) { s.endsWith("c") }},
		{AtMostOnce, "a retry that is called new", func(s *streamStory) { s.first.Attempts[2].Status = 200 }},
		{AtomicBatch, "half of a post", func(s *streamStory) { s.lost.Messages = []string{"half", "rest"}; s.endsWith("half") }},
		{Durable, "an acknowledged post that is lost", func(s *streamStory) { s.lost.Attempts[0].Status = 204 }},
		{NotAppliedIsTrue, "a refused post that is stored", func(s *streamStory) { s.endsWith("gap") }},
		{ProducerOrder, "a post from a fenced epoch", func(s *streamStory) { s.fenced.Attempts[0].Status = 0; s.endsWith("fenced") }},
		{ProducerOrder, "a post that skips a number", func(s *streamStory) { s.gap.Attempts[0].Status = 0; s.endsWith("gap") }},
		{ProducerOrder, "the newest epoch fenced", func(s *streamStory) { s.gap.Attempts[0].Status = 403 }},
		{ProducerOrder, "the next number refused", func(s *streamStory) { s.gap.Seq = 1 }},
		{Linearizable, "a post that passes an acknowledged one", func(s *streamStory) { s.plain.Attempts[0].Sent, s.plain.Attempts[0].Received = 0, 1 }},
		{FollowIsWhole, "a read with a gap", func(s *streamStory) { s.Reads[1].Messages = slices.Delete(s.Reads[1].Messages, 1, 2) }},
		{FollowIsWhole, "a read of what is then gone", func(s *streamStory) { s.Reads[1].Messages = append(s.Reads[1].Messages, "lost") }},
		{Durable, "a stale read that is called up to date", func(s *streamStory) { s.Reads[0].UpToDate = true }},
		{PositionsRise, "an offset with two places", func(s *streamStory) { s.Reads[1].Next = "04" }},
		{PositionsRise, "an offset that falls", func(s *streamStory) { s.plain.Attempts[0].Next = "01" }},
	} {
		s := honestStream()
		d.doctor(s)
		expectBroken(t, &s.Record, d.broken, d.how)
	}
}
