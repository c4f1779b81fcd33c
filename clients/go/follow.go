package flotilla

import (
	"context"
	"fmt"
	"iter"
)

// TrimmedError tells a follower that any records between the last that it got and this position
// were trimmed before they could be sent.
type TrimmedError struct{ Before uint64 }

func (e *TrimmedError) Error() string {
	return fmt.Sprintf("flotilla: the records before position %d were trimmed", e.Before)
}

// Follow yields a log's records from a position on, in order, with no gap or repeat, and then
// waits for more. It carries on by itself after a failover.
//
// The sequence goes on after a [TrimmedError], and after a [ForeignPositionError] from the position that
// it names. Any other error ends it: the end of ctx, a refusal,
// or the client's timeout passing with no node serving the log, as when the shard has no leader
// ([ErrUnavailable]) or the leader has no room ([ErrOverloaded]). To resume, follow from one past
// the last position received.
func (c *Client) Follow(ctx context.Context, partition, log string, from uint64) iter.Seq2[Record, error] {
	return func(yield func(Record, error) bool) {
		for event, err := range c.Subscribe(ctx, Target{Partition: partition, Name: log, From: from}) {
			if event.Kind == Trimmed {
				err = &TrimmedError{Before: event.Before}
			} else if event.Kind == Rewound {
				err = event.Err
			}
			if (err != nil || event.Kind == Appended) && !yield(event.Record, err) {
				return
			}
		}
	}
}

// Watch yields a key's state, and then its changes. It ends as [Client.Follow] does.
func (c *Client) Watch(ctx context.Context, partition, key string) iter.Seq2[Event, error] {
	return c.Subscribe(ctx, Target{Of: OfKey, Partition: partition, Name: key})
}

// WatchPrefix does the same for all the keys that start with prefix.
func (c *Client) WatchPrefix(ctx context.Context, partition, prefix string) iter.Seq2[Event, error] {
	return c.Subscribe(ctx, Target{Of: OfPrefix, Partition: partition, Name: prefix})
}

// Subscribe yields the events of one subscription of any kind, until the first error.
func (c *Client) Subscribe(ctx context.Context, target Target) iter.Seq2[Event, error] {
	return func(yield func(Event, error) bool) {
		set := c.Subscriptions()
		defer set.Add(target).Cancel()
		for {
			event, err := set.Next(ctx)
			if event.Kind == Ended {
				err = event.Err
			}
			if !yield(event, err) || err != nil {
				return
			}
		}
	}
}
