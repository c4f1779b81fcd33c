package flotilla_test

import (
	"errors"
	"fmt"
	"testing"

	flotilla "flotilla.example/flotilla.git/clients/go"
)

func TestOneOfManyBatchesFailsByItselfAndNamesItsStep(t *testing.T) {
	client, ctx := startCluster(t).connect(flotilla.Options{}), t.Context()
	_, err := client.Put(ctx, "user/7", "unread", []byte("no number"))
	check(t, err)
	batches := make([]flotilla.PartitionBatch, 1500)
	for i := range batches {
		batches[i].Partition = fmt.Sprint("user/", i)
		batches[i].Mutations = []flotilla.Mutation{flotilla.Increment("own", int64(i)), flotilla.Increment("unread", 1)}
	}
	for i, outcome := range client.WriteMany(ctx, batches...) {
		var failed *flotilla.StepError
		if i != 7 && (outcome.Err != nil || outcome.Effects[0].Counter != int64(i)) ||
			i == 7 && !(errors.As(outcome.Err, &failed) && failed.Step == 1 && errors.Is(outcome.Err, flotilla.ErrNotACounter)) {
			t.Fatalf("batch %d: %+v", i, outcome)
		}
	}
}
