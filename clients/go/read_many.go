package flotilla

import "context"

// A Query is one of the reads of [Client.ReadMany].
type Query struct {
	partition string
	run       func(context.Context, *Client, *Answer)
}

// An Answer has the field for its [Query]'s kind, or else an error.
type Answer struct {
	Item  Item     // Of a [GetQuery]. An absent key is [ErrNotFound].
	Items ItemPage // Of a [ScanQuery].
	Page  Page     // Of a [LogQuery].
	Err   error
}

// GetQuery is [Client.Get] for [Client.ReadMany].
func GetQuery(partition, key string) Query {
	return Query{partition, func(ctx context.Context, c *Client, a *Answer) { a.Item, a.Err = c.Get(ctx, partition, key) }}
}

// ScanQuery is [Client.ScanPage] for [Client.ReadMany].
func ScanQuery(partition string, keys KeyRange) Query {
	return Query{partition, func(ctx context.Context, c *Client, a *Answer) { a.Items, a.Err = c.ScanPage(ctx, partition, keys) }}
}

// LogQuery is [Client.ReadLog] for [Client.ReadMany].
func LogQuery(partition, log string, records LogRange) Query {
	return Query{partition, func(ctx context.Context, c *Client, a *Answer) {
		a.Page, a.Err = c.ReadLog(ctx, partition, log, records)
	}}
}

// ReadMany answers reads of any partitions, in order. Each is linearizable, and fails, by itself.
func (c *Client) ReadMany(ctx context.Context, queries ...Query) []Answer {
	answers := make([]Answer, len(queries))
	c.each(len(queries), func(m *many, i int) {
		answers[i].Err = m.do(ctx, queries[i].partition, 0, func() error {
			queries[i].run(ctx, c, &answers[i])
			return answers[i].Err
		})
	})
	return answers
}
