package flotilla

import (
	"testing"
	"time"

	"flotilla/clients/go/internal/pb"
)

func TestASmallCallDoesNotWaitBehindACrowdOfLargerOnes(t *testing.T) {
	l := &link{store: pb.NewStoreClient(nil), window: newWindow()}
	for tag := range uint64(100) {
		l.enqueue(&call{request: &pb.Call{Tag: tag}, size: 8000})
	}
	l.enqueue(&call{request: &pb.Call{Tag: 100}, size: 50})

	var order []uint64
	for pings := 1; pings > 0; {
		pings = 0
		for message := l.nextMessage(time.Now()); message != nil; message = l.nextMessage(time.Now()) {
			for _, k := range message.Calls {
				order = append(order, k.Tag)
			}
			if len(message.Calls) == 0 {
				pings++
			}
		}
		for range pings {
			l.window.onAnswer(time.Now())
		}
	}
	if len(order) != 101 || order[5] != 100 {
		t.Fatalf("they were sent as %v", order)
	}
}
