package history

import "net/http"

// A Stream is one log as the HTTP gateways serve it, with all that was sent to it and read from it.
type Stream struct {
	Name  string
	Posts []*Post
	Reads []StreamRead
	// All its messages, as read after everything else. Nil if that failed.
	Final *StreamRead
}

// A Post appends messages that no other has. Without a producer it is sent only once.
type Post struct {
	Producer   string `json:",omitempty"`
	Epoch, Seq int
	Messages   []string
	Attempts   []PostAttempt
}

// A PostAttempt is one sending of a Post.
type PostAttempt struct {
	Gateway        string
	Sent, Received Time
	Status         int    // 0 if no reply came.
	Next           string `json:",omitempty"` // The stream's tail.
}

// IsAcknowledged reports whether the gateway said that the messages are in the stream.
func (a PostAttempt) IsAcknowledged() bool {
	return a.Status == http.StatusOK || a.Status == http.StatusNoContent
}

// IsRefused reports whether the producer was fenced, or had skipped a number.
func (a PostAttempt) IsRefused() bool {
	return a.Status == http.StatusForbidden || a.Status == http.StatusConflict
}

// Earliest is the soonest that it can have taken effect: Never, if every attempt was refused.
func (p *Post) Earliest() Time {
	earliest := Never
	for _, a := range p.Attempts {
		if !a.IsRefused() {
			earliest = min(earliest, a.Sent)
		}
	}
	return earliest
}

// Acknowledged returns when it first was, or Never.
func (p *Post) Acknowledged() Time {
	first := Never
	for _, a := range p.Attempts {
		if a.IsAcknowledged() {
			first = min(first, a.Received)
		}
	}
	return first
}

// StreamStart is the offset before a stream's first message.
const StreamStart = "-1"

// A StreamRead is one reply to a read, or the server-sent events up to one that gives an offset.
type StreamRead struct {
	Gateway        string
	Live           string `json:",omitempty"`
	Sent, Received Time
	From, Next     string
	Messages       []string `json:",omitempty"`
	UpToDate       bool
}
