package load

// Values that a fault can find again in a node's memory.

import (
	"fmt"
	"math/rand/v2"
	"time"

	"flotilla/faults/client"
	"flotilla/faults/history"
)

// Plant writes a key and a record to some new rooms.
// Each value begins with the needle, and has noise at the offset.
func (l *Load) Plant(count int) (rooms []string, needle string, offset int) {
	needle = fmt.Sprintf("planted%016x.", rand.Uint64())
	offset = len(needle) + len("0000 ")
	labels := 0
	newLabel := func() string {
		for {
			labels++
			if label := fmt.Sprintf("%s%04d", needle, labels); client.Size(label) > offset {
				return label
			}
		}
	}
	for range count {
		room := fmt.Sprintf("%s-room-%d", l.prefix, l.opened.Add(1))
		l.retry(l.Begin(1, history.Request{Room: room, Kind: history.Batch, ID: newID(), Mutations: []history.Mutation{
			{Kind: history.Put, Name: keys[0], Value: newLabel()}, {Kind: history.Append, Name: logs[0], Value: newLabel()},
		}}))
		rooms = append(rooms, room)
	}
	return rooms, needle, offset
}

// ReadBack reads all of each room.
func (l *Load) ReadBack(rooms []string, patience time.Duration) {
	for _, room := range rooms {
		if !l.audit(room, patience) {
			l.Lapse(fmt.Sprintf("%s could not be read back within %v", room, patience))
			return
		}
	}
}

// Retire has the rooms audited like any other, at random and at the end.
func (l *Load) Retire(rooms ...string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.retired = append(l.retired, rooms...)
}
