package flotilla

import (
	"context"
	"fmt"
	"iter"
	"slices"
	"time"

	"flotilla/clients/go/internal/pb"
)

// An Item is a key with its value.
type Item struct {
	Key     string
	Value   []byte
	Version uint64
}

// A Record is one entry of a log.
type Record struct {
	Position uint64
	Value    []byte    // Empty unless it is [Data].
	Time     time.Time // When it was appended, to the millisecond, in UTC. An edit does not change it.
	Kind     Kind
	Target   uint64 // Of a marker: the position of the record that was edited.
}

// A Kind says what a [Record] is. Only a reader that asks for edits gets any but [Data].
type Kind int

const (
	// Data is what was appended, or what last replaced it.
	Data = Kind(pb.Record_DATA)
	// Erased was data once.
	Erased = Kind(pb.Record_ERASED)
	// Erasure is the marker that erasing its target appended.
	Erasure = Kind(pb.Record_ERASURE)
	// Replacement is the marker that replacing its target appended. The bytes are at the target.
	Replacement = Kind(pb.Record_REPLACEMENT)
)

func toRecord(record *pb.Record) Record {
	return Record{record.Position, record.Value, time.UnixMilli(int64(record.TimeMs)).UTC(), Kind(record.Kind), record.Target}
}

// A Page is a part of a log: at most 1,000 records, and about 1 MiB.
type Page struct {
	Records       []Record // Oldest first, whichever way the log was read.
	TrimmedBefore uint64   // The log's trim mark, if the range reached below it.
	More          bool     // A limit ended the page, so the range may hold more.
	// End is the position of the log's last record, which may be a marker, or 0 if it has none.
	// [Client.ReadFrom] and [Client.ReadBefore] leave it 0.
	End uint64
}

func toPage(read *pb.ReadReply) Page {
	page := Page{TrimmedBefore: read.GetTrimmedBefore(), More: read.GetMore(), End: read.GetEnd()}
	page.Records = slices.Grow(page.Records, len(read.GetRecords()))
	for _, record := range read.GetRecords() {
		page.Records = append(page.Records, toRecord(record))
	}
	return page
}

func (c *Client) read(ctx context.Context, partition string, call *pb.Call) (*pb.Reply, error) {
	reply, _, err := c.do(ctx, partition, call)
	if err != nil {
		return nil, fmt.Errorf("flotilla: read: %w", err)
	}
	return reply, nil
}

// Get returns a key's value and version, or [ErrNotFound].
func (c *Client) Get(ctx context.Context, partition, key string) (Item, error) {
	request := &pb.GetRequest{Partition: []byte(partition), Key: []byte(key)}
	reply, err := c.read(ctx, partition, &pb.Call{Request: &pb.Call_Get{Get: request}})
	if err != nil {
		return Item{}, err
	}
	if got := reply.GetGet(); got.GetFound() {
		return Item{key, got.Value, got.Version}, nil
	}
	return Item{}, ErrNotFound
}

// Scan yields the keys that start with prefix, in order. They are fetched in pages, each of which
// comes from one moment. An error ends the sequence. For only a few keys, use [Client.ScanPage].
func (c *Client) Scan(ctx context.Context, partition, prefix string) iter.Seq2[Item, error] {
	return c.scan(ctx, partition, []byte(prefix), nil, nil)
}

// ScanRange is like [Client.Scan], for the keys from start up to, but without, end.
func (c *Client) ScanRange(ctx context.Context, partition, start, end string) iter.Seq2[Item, error] {
	return c.scan(ctx, partition, nil, []byte(start), []byte(end))
}

func (c *Client) scan(ctx context.Context, partition string, prefix, start, end []byte) iter.Seq2[Item, error] {
	return func(yield func(Item, error) bool) {
		for next := start; ; {
			request := &pb.ScanRequest{Partition: []byte(partition), Prefix: prefix, Start: next, End: end}
			reply, err := c.read(ctx, partition, &pb.Call{Request: &pb.Call_Scan{Scan: request}})
			if err != nil {
				yield(Item{}, err)
				return
			}
			for _, item := range reply.GetScan().GetItems() {
				if !yield(Item{string(item.Key), item.Value, item.Version}, nil) {
					return
				}
			}
			if next = reply.GetScan().GetNext(); next == nil {
				return
			}
		}
	}
}

// ReadLatest returns a log's newest records. A limit of 0 asks for a full page.
func (c *Client) ReadLatest(ctx context.Context, partition, log string, limit uint32) (Page, error) {
	return c.readLog(ctx, partition, log, &pb.ReadRequest{Limit: limit})
}

// ReadFrom returns the oldest records at or after a position.
func (c *Client) ReadFrom(ctx context.Context, partition, log string, from uint64, limit uint32) (Page, error) {
	return c.readLog(ctx, partition, log, &pb.ReadRequest{Limit: limit, Range: &pb.ReadRequest_From{From: from}})
}

// ReadBefore returns the newest records before a position.
func (c *Client) ReadBefore(ctx context.Context, partition, log string, before uint64, limit uint32) (Page, error) {
	return c.readLog(ctx, partition, log, &pb.ReadRequest{Limit: limit, Range: &pb.ReadRequest_Before{Before: before}})
}

func (c *Client) readLog(ctx context.Context, partition, log string, request *pb.ReadRequest) (Page, error) {
	request.Partition, request.Log = []byte(partition), []byte(log)
	reply, err := c.read(ctx, partition, &pb.Call{Request: &pb.Call_Read{Read: request}})
	return toPage(reply.GetRead()), err
}
