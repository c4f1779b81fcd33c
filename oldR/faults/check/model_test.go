package check

import (
	"strings"
	"testing"

	"flotilla/faults/history"
)

func TestAPageEndsWithTheItemThatTakesItPastAMebibyte(t *testing.T) {
	big := strings.Repeat("x", 600<<10)
	items := []history.Item{item("a", big, 1), item("b", big, 2), item("c", "small", 3), item("d", "small", 4)}
	room := state{keys: map[string]history.Item{}}
	for _, it := range items {
		room.keys[it.Name] = it
	}
	log := logState{records: items}
	forward := &history.Request{Kind: history.Read, Forward: true}
	backward := &history.Request{Kind: history.Read, Position: 4}
	for size := 1; size <= 3; size++ {
		page := &history.Attempt{Items: items[:size], More: true, Next: items[size].Name}
		if room.explainsKeys(&history.Request{Kind: history.Scan}, page) != (size == 2) {
			t.Errorf("a scan of %d items is misjudged", size)
		}
		if log.explains(forward, page) != (size == 2) {
			t.Errorf("a read of %d records is misjudged", size)
		}
		if log.explains(backward, &history.Attempt{Items: items[3-size : 3], More: true}) != (size == 3) {
			t.Errorf("a backward read of %d records is misjudged", size)
		}
	}
}
