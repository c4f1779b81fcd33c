package main

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"time"

	"flotilla/faults/check"
	"flotilla/faults/history"
)

const (
	recordFile = "history.jsonl.gz"
	fewOfEach  = 3 // Violations printed for each promise, and rooms drawn.
)

// judge checks a record, prints the verdict, and leaves a report and pictures in dir.
func judge(record *history.Record, options check.Options, dir string) (*check.Verdict, error) {
	verdict := check.All(record, options)
	summarize(os.Stdout, record, verdict, fewOfEach)
	if !verdict.Passed() {
		fmt.Printf("  NOT PASSED: the evidence is in %s\n", dir)
	}

	var errs []error
	write := func(name string, fill func(io.Writer) error) {
		var contents bytes.Buffer
		errs = append(errs, fill(&contents), os.WriteFile(filepath.Join(dir, name), contents.Bytes(), 0o644))
	}
	write("report.txt", func(w io.Writer) error { summarize(w, record, verdict, 1000); return nil })
	write("timeline.html", func(w io.Writer) error { return check.DrawTimeline(w, record, verdict) })
	for _, room := range roomsToDraw(verdict) {
		write(room+".html", func(w io.Writer) error { return check.DrawRoom(w, record, room, options.SearchTime) })
	}
	return verdict, errors.Join(errs...)
}

func roomsToDraw(verdict *check.Verdict) (rooms []string) {
	for _, v := range verdict.Violations {
		// A reply that lacks a part has no place in a picture.
		if v.Room != "" && v.Promise != check.WellFormed && len(rooms) < fewOfEach && !slices.Contains(rooms, v.Room) {
			rooms = append(rooms, v.Room)
		}
	}
	return rooms
}

func summarize(w io.Writer, record *history.Record, verdict *check.Verdict, most int) {
	outcomes := map[history.Outcome]int{}
	retried, followed, byGateway := 0, 0, 0
	for _, op := range record.Operations {
		retried += min(1, len(op.Attempts)-1)
		for _, attempt := range op.Attempts {
			if outcomes[attempt.Outcome]++; attempt.ByGateway && attempt.IsAnswer() {
				byGateway++
			}
		}
	}
	for _, follow := range record.Follows {
		for _, reply := range follow.Replies {
			followed += len(reply.Records)
		}
	}
	fmt.Fprintf(w, "  %d operations checked in %v from %s UTC; %d were retried; %d records followed; %d probes\n",
		verdict.Checked, record.Ended.Sub(record.Began).Round(time.Second), record.Began.UTC().Format("15:04:05.000"),
		retried, followed, len(record.Probes))
	if len(record.Subscriptions)+len(record.Listings) > 0 {
		events := map[history.EventKind]int{}
		for _, subscription := range record.Subscriptions {
			for _, event := range subscription.Events {
				events[event.Kind]++
			}
		}
		fmt.Fprintf(w, "  %d deliveries to %d subscribers, which caught up %d times; %d listings\n",
			events[history.Delivered], len(record.Subscriptions), events[history.CaughtUp], len(record.Listings))
	}
	summarizeFeeds(w, record.Feeds)
	summarizeStreams(w, record.Streams)
	if byGateway > 0 {
		fmt.Fprintf(w, "  %d calls for keys and batches were answered by gateways\n", byGateway)
	}
	summarizeAgeingLogs(w, record.AgeingLogs)
	fmt.Fprintf(w, "  attempts: %d done, %d rejected, %d not applied, %d unknown\n",
		outcomes[history.Done], outcomes[history.Rejected], outcomes[history.NotApplied], outcomes[history.Unknown])
	if len(verdict.Stalls) > 0 {
		stall := verdict.Stalls[0]
		fmt.Fprintf(w, "  longest stall, with or without a majority: %v, in shard %d from %.1fs\n",
			stall.Length().Round(time.Millisecond), stall.Shard, stall.From.Seconds())
	}

	counts := map[check.Promise]int{}
	for _, v := range verdict.Violations {
		if counts[v.Promise]++; counts[v.Promise] <= most {
			fmt.Fprintln(w, "  VIOLATION", v)
		}
	}
	if len(counts) > 0 {
		fmt.Fprintln(w, "  violations in all:", counts)
	}
	if n := len(verdict.Undecided); n > 0 {
		fmt.Fprintf(w, "  UNDECIDED: %d rooms, such as %v\n", n, verdict.Undecided[:min(n, most)])
	}
}

func summarizeStreams(w io.Writer, streams []*history.Stream) {
	statuses, reads := map[int]int{}, map[string]int{}
	for _, stream := range streams {
		for _, read := range stream.Reads {
			reads[cmp.Or(read.Live, "catch-up")]++
		}
		for _, post := range stream.Posts {
			for _, attempt := range post.Attempts {
				statuses[attempt.Status]++
			}
		}
	}
	if len(streams) > 0 {
		fmt.Fprintf(w, "  %d streams; posts by status: %v; reads: %v\n", len(streams), statuses, reads)
	}
}

func summarizeAgeingLogs(w io.Writer, logs []*history.AgeingLog) {
	answers, reads, gone := 0, 0, 0
	for _, log := range logs {
		answers, reads = answers+len(log.Operations), reads+len(log.Reads)
		for _, read := range log.Reads {
			if read.Next == "" {
				gone++
			}
		}
	}
	if len(logs) > 0 {
		fmt.Fprintf(w, "  %d answers about %d ageing logs, and %d reads by gateways, of which %d got 410\n", answers, len(logs), reads, gone)
	}
}

func summarizeFeeds(w io.Writer, feeds []*history.Feed) {
	kinds, sum := map[history.ChangeKind]int{}, 0
	for _, feed := range feeds {
		sum += len(feed.Changes)
		for _, change := range feed.Changes {
			kinds[change.Kind]++
		}
	}
	if len(feeds) > 0 {
		fmt.Fprintf(w, "  %d changes to %d consumers: %v\n", sum, len(feeds), kinds)
	}
}
