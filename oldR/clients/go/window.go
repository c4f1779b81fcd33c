package flotilla

import "time"

const (
	leastWindow  = 32 << 10
	longestQueue = 500 * time.Millisecond
	// A link that has been idle for longer may have narrowed.
	windowGoodFor = time.Second
)

// A window keeps a crowd of middling calls in the outbox, where small calls and pings can pass it.
//
// A node answers each ping at once and in order, which shows that all before it has arrived. No more
// is sent than arrives in a round trip and half a second, so the socket holds up a small call no longer.
// A ping that is wanted must be sent at once, so that a full window always has one in it.
type window struct {
	bytes int
	// Sent and not known to have arrived, and the part of that which no ping follows.
	onTheWay, unmarked int
	pings              []ping
	roundTrip          time.Duration
	measured           time.Time
}

type ping struct {
	sent          time.Time
	marks, behind int // The bytes since the one before, and all that were on the way.
}

func newWindow() window { return window{bytes: leastWindow} }

func (w *window) hasRoom() bool   { return w.onTheWay < w.bytes }
func (w *window) wantsPing() bool { return w.unmarked >= leastWindow/2 }

func (w *window) onSent(bytes int, now time.Time) {
	if w.onTheWay == w.unmarked && now.Sub(w.measured) > windowGoodFor {
		w.bytes = leastWindow
	}
	w.onTheWay += bytes
	w.unmarked += bytes
}

func (w *window) onPing(now time.Time) {
	w.pings, w.unmarked = append(w.pings, ping{now, w.unmarked, w.onTheWay}), 0
}

func (w *window) onAnswer(now time.Time) {
	if len(w.pings) == 0 {
		return
	}
	p := w.pings[0]
	w.pings, w.onTheWay = w.pings[1:], w.onTheWay-p.marks
	took := max(now.Sub(p.sent), time.Microsecond)
	// Behind so little, a longer wait means a longer link.
	if took < w.roundTrip || p.behind < 2*leastWindow && w.bytes == leastWindow {
		w.roundTrip = took
	}
	if p.marks >= leastWindow/2 {
		fits := float64(p.behind) * (w.roundTrip + longestQueue).Seconds() / took.Seconds()
		fits += leastWindow / 2 // Room for what no ping follows yet.
		w.bytes, w.measured = int(min(max(fits, leastWindow), float64(2*w.bytes))), now
	}
}
