package load

import (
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
		op.Attempts[0].Sent, op.Attempts[0].Received = taken.From, taken.To
	}
	l.Edit(func(record *history.Record) { record.Operations = append(record.Operations, reads...) })
	return nil
}
