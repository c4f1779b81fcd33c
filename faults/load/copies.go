package load

import (
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"flotilla/faults/client"
	"flotilla/faults/history"
)

// AuditCopy reads the retired rooms from another cluster, and records that as if this one had been
// read at some moment while the copy was taken. It leaves out the key whose TTL has run on since.
func (l *Load) AuditCopy(addrs []string, taken history.Span, patience time.Duration) error {
	connected, err := client.Connect(history.NewRecorder(0), addrs)
	if err != nil {
		return err
	}
	defer connected.Close()
	other := &Load{Client: connected, options: l.options}
	other.options.Gateways = nil // They serve the original.
	l.mu.Lock()
	retired := l.retired
	l.mu.Unlock()
	for _, room := range retired {
		keys := []history.Request{{Room: room, Kind: history.Scan, End: lease}, {Room: room, Kind: history.Scan, Start: lease + "\x00"}}
		if !other.readAll(slices.Concat(keys, readsOfLogs(room)), patience) {
			return fmt.Errorf("the copy of %s could not be read", room)
		}
	}
	var reads []*history.Operation
	other.Edit(func(record *history.Record) { reads = record.Operations })
	for _, op := range reads {
		page := &op.Attempts[0]
		page.Sent, page.Received, page.Node, page.Streamed, page.AmongMany = taken.From, taken.To, "a copy", false, false
		// The same answer again would prove nothing, and make the search far longer.
		if whole, _ := json.Marshal(op); !l.copied[string(whole)] {
			l.copied[string(whole)] = true
			l.Edit(func(record *history.Record) { record.Operations = append(record.Operations, op) })
		}
	}
	return nil
}
