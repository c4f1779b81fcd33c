package flotilla

import (
	"context"

	"google.golang.org/protobuf/proto"
)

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
	c.each(len(batches), func(m *many, i int) {
		batch, outcome, bytes := batches[i], &outcomes[i], 0
		for _, mutation := range batch.Mutations {
			bytes += proto.Size(mutation.encoded)
		}
		outcome.Err = m.do(ctx, batch.Partition, bytes, func() (err error) {
			outcome.Effects, err = c.Write(ctx, batch.Partition, batch.Batch)
			return err
		})
		if outcome.Err == errGivenUp {
			outcome.Err = &WriteError{ID: batch.ID, Err: errGivenUp}
		}
	})
	return outcomes
}
