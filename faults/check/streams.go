package check

// Streams are never trimmed, so each one's last contents must account for all that its writers and readers were told.

import (
	"cmp"
	"maps"
	"net/http"
	"slices"

	"flotilla/faults/history"
)

type stream struct {
	*history.Stream
	found  *findings
	places map[string]int  // Of each message, in the last contents.
	stored []*history.Post // In their order there.
}

func checkStreams(record *history.Record, found *findings) {
	for _, recorded := range record.Streams {
		if recorded.Final == nil {
			continue // That is among the lapses.
		}
		s := &stream{Stream: recorded, found: found, places: map[string]int{}}
		s.checkContents()
		s.checkOrder()
		for _, post := range s.Posts {
			s.checkReplies(post)
		}
		s.checkReads()
	}
}

func (s *stream) checkContents() {
	authors, at := map[string]*history.Post{}, s.Final.Received
	for _, post := range s.Posts {
		for _, message := range post.Messages {
			authors[message] = post
		}
	}
	for place, message := range s.Final.Messages {
		_, repeated := s.places[message]
		switch post := authors[message]; {
		case post == nil:
			s.found.add(NothingInvented, at, s.Name, "nobody sent %s", message)
		case repeated:
			s.found.add(AtMostOnce, at, s.Name, "%s is there twice, from %+v", message, *post)
		case !slices.Contains(s.stored, post):
			s.stored = append(s.stored, post)
			if !s.holdsAt(place, post.Messages) {
				s.found.add(AtomicBatch, at, s.Name, "%v are not there together", post.Messages)
			}
		}
		s.places[message] = place
	}
}

func (s *stream) holdsAt(place int, messages []string) bool {
	end := place + len(messages)
	return end <= len(s.Final.Messages) && slices.Equal(s.Final.Messages[place:end], messages)
}

// checkOrder holds the posts to real time, and each producer's to its epochs and numbers.
func (s *stream) checkOrder() {
	last, latest := map[string]*history.Post{}, history.Time(0)
	for _, post := range s.stored {
		if post.Earliest() == history.Never {
			s.found.add(NotAppliedIsTrue, s.Final.Received, s.Name, "%+v is there, though it was refused", *post)
			continue
		}
		if latest = max(latest, post.Earliest()); post.Acknowledged() < latest {
			s.found.add(Linearizable, latest, s.Name, "%+v comes after a post that was sent at %v", *post, latest)
		}
		before := cmp.Or(last[post.Producer], &history.Post{Epoch: -1})
		follows := post.Epoch == before.Epoch && post.Seq == before.Seq+1 || post.Epoch > before.Epoch && post.Seq == 0
		if last[post.Producer] = post; post.Producer != "" && !follows {
			s.found.add(ProducerOrder, post.Earliest(), s.Name, "%+v comes after %+v", *post, *before)
		}
	}
}

func (s *stream) checkReplies(post *history.Post) {
	if at := post.Acknowledged(); at != history.Never && !slices.Contains(s.stored, post) {
		s.found.add(Durable, at, s.Name, "%+v is not there", *post)
	}
	calledNew := 0
	for _, a := range post.Attempts {
		fences := func(other *history.Post) bool {
			return other.Producer == post.Producer && other.Epoch > post.Epoch && other.Earliest() <= a.Received
		}
		precedes := func(other *history.Post) bool {
			return other.Producer == post.Producer && other.Epoch == post.Epoch && other.Seq == post.Seq-1 && other.Acknowledged() < a.Sent
		}
		if a.Status == http.StatusForbidden && !slices.ContainsFunc(s.stored, fences) ||
			a.Status == http.StatusConflict && (post.Seq == 0 || slices.ContainsFunc(s.Posts, precedes)) {
			s.found.add(ProducerOrder, a.Received, s.Name, "%+v was refused with no cause", *post)
		}
		if a.Status == http.StatusOK {
			calledNew++
		}
	}
	if calledNew > 1 {
		s.found.add(AtMostOnce, post.Acknowledged(), s.Name, "%+v was twice called new", *post)
	}
}

// checkReads gives each offset one place, and each reply just the messages between its two.
func (s *stream) checkReads() {
	offsets := map[string]int{history.StreamStart: 0}
	define := func(offset string, place int, at history.Time) {
		if other, known := offsets[offset]; known && other != place || offset == "" {
			s.found.add(PositionsRise, at, s.Name, "the offset %q stands after %d messages, and after %d", offset, other, place)
		}
		offsets[offset] = place
	}
	for _, post := range s.stored {
		for _, a := range post.Attempts {
			if a.Status == http.StatusOK || a.IsAcknowledged() && post.Producer == "" {
				define(a.Next, s.places[post.Messages[0]]+len(post.Messages), a.Received)
			}
		}
	}
	for _, read := range append(slices.Clip(s.Reads), *s.Final) {
		if !s.holdsAt(offsets[read.From], read.Messages) {
			s.found.add(FollowIsWhole, read.Received, s.Name, "%+v is not what follows the first %d messages", read, offsets[read.From])
			return
		}
		end := offsets[read.From] + len(read.Messages)
		define(read.Next, end, read.Received)
		for _, post := range s.stored {
			if read.UpToDate && post.Acknowledged() < read.Sent && s.places[post.Messages[0]] >= end {
				s.found.add(Durable, read.Received, s.Name, "%+v is called up to date, and lacks %+v", read, *post)
				break
			}
		}
	}
	delete(offsets, history.StreamStart)
	if !slices.IsSortedFunc(slices.Sorted(maps.Keys(offsets)), func(a, b string) int { return offsets[a] - offsets[b] }) {
		s.found.add(PositionsRise, s.Final.Received, s.Name, "its offsets do not sort as their places do")
	}
}
