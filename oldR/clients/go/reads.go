package flotilla

import (
	"context"
	"fmt"
	"iter"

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
	Value    []byte
}

// A Page is a part of a log: at most 1,000 records, and about 1 MiB.
type Page struct {
	Records       []Record // Oldest first, whichever way the log was read.
	TrimmedBefore uint64   // The log's trim mark, if the range reached below it.
	More          bool     // A limit ended the page, so the range may hold more.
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
// comes from one moment. An error ends the sequence.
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
	read := reply.GetRead()
	page := Page{TrimmedBefore: read.GetTrimmedBefore(), More: read.GetMore()}
	for _, record := range read.GetRecords() {
		page.Records = append(page.Records, Record{record.Position, record.Value})
	}
	return page, err
}
