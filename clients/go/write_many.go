package flotilla

import (
	"context"
	"sync"
	"sync/atomic"
)

const writesAtOnce = 1024

// A PartitionBatch is one write of [Client.WriteMany].
type PartitionBatch struct {
	Partition string
	Batch
}

// An Outcome is what [Client.Write] would have returned.
type Outcome struct {
	Effects []Effect
	Err     error
}

// WriteMany applies batches of any partitions, and returns their outcomes in order. Each has its own request id,
// and fails by itself. They are concurrent, so even two of one partition may take effect in either order.
func (c *Client) WriteMany(ctx context.Context, batches ...PartitionBatch) []Outcome {
	outcomes := make([]Outcome, len(batches))
	var begun atomic.Int64
	var writers sync.WaitGroup
	for range min(len(batches), writesAtOnce) {
		writers.Go(func() {
			for i := begun.Add(1) - 1; i < int64(len(batches)); i = begun.Add(1) - 1 {
				outcomes[i].Effects, outcomes[i].Err = c.Write(ctx, batches[i].Partition, batches[i].Batch)
			}
		})
	}
	writers.Wait()
	return outcomes
}
