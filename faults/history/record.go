package history

import (
	"compress/gzip"
	"encoding/json"
	"errors"
	"io"
	"os"
	"sync"
	"time"
)

// A Record is everything known about a run.
type Record struct {
	Header
	Operations    []*Operation
	Probes        []*Operation // Writes that only ask whether a shard is serving.
	Follows       []*Follow
	Subscriptions []*Subscription
	Listings      []Listing
	Streams       []*Stream
	Feeds         []*Feed
	AgeingLogs    []*AgeingLog
	WrongClocks   []Span      // When some node's wall clock was not the recorder's.
	Conditions    []Condition // Empty if the faults came from outside.
	Placements    []Placement
	Exits         []Exit
	Lapses        []Lapse
}

// A Header describes a run as a whole.
type Header struct {
	Began, Ended time.Time
	IDWindow     time.Duration // How long the cluster remembers request ids, or 0 if that is not known.
}

// A Recorder builds a Record from many goroutines.
type Recorder struct {
	mu     sync.Mutex
	record Record
}

// NewRecorder starts the run's clock.
func NewRecorder(idWindow time.Duration) *Recorder {
	return &Recorder{record: Record{Header: Header{Began: time.Now(), IDWindow: idWindow}}}
}

// Now reads the run's clock.
func (r *Recorder) Now() Time { return time.Since(r.record.Began) }

// Edit gives sole access to the record, and to the operations in it.
func (r *Recorder) Edit(edit func(*Record)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	edit(&r.record)
}

// Lapse notes something that the cluster failed to do.
func (r *Recorder) Lapse(what string) { r.AddLapse(Lapse{What: what}) }

// AddLapse gives the lapse its time.
func (r *Recorder) AddLapse(lapse Lapse) {
	lapse.At = r.Now()
	r.Edit(func(record *Record) { record.Lapses = append(record.Lapses, lapse) })
}

// Finish returns the record. Nothing may be recorded afterwards.
func (r *Recorder) Finish() *Record {
	r.record.Ended = time.Now()
	return &r.record
}

// A line of a saved record has one of these fields. The first line has all but the bulky lists.
type line struct {
	Run          *Record       `json:",omitempty"`
	Operation    *Operation    `json:",omitempty"`
	Probe        *Operation    `json:",omitempty"`
	Follow       *Follow       `json:",omitempty"`
	Subscription *Subscription `json:",omitempty"`
	Stream       *Stream       `json:",omitempty"`
	Feed         *Feed         `json:",omitempty"`
}

// Save writes the record as gzipped JSON lines, so that zgrep can pick out one room.
func (r *Record) Save(path string) error {
	run := *r
	run.Operations, run.Probes, run.Follows, run.Subscriptions, run.Streams, run.Feeds = nil, nil, nil, nil, nil, nil
	lines := []line{{Run: &run}}
	for _, op := range r.Operations {
		lines = append(lines, line{Operation: op})
	}
	for _, probe := range r.Probes {
		lines = append(lines, line{Probe: probe})
	}
	for _, follow := range r.Follows {
		lines = append(lines, line{Follow: follow})
	}
	for _, subscription := range r.Subscriptions {
		lines = append(lines, line{Subscription: subscription})
	}
	for _, stream := range r.Streams {
		lines = append(lines, line{Stream: stream})
	}
	for _, feed := range r.Feeds {
		lines = append(lines, line{Feed: feed})
	}

	file, err := os.Create(path)
	if err != nil {
		return err
	}
	zipped, _ := gzip.NewWriterLevel(file, gzip.BestSpeed)
	encoder := json.NewEncoder(zipped)
	for i := 0; i < len(lines) && err == nil; i++ {
		err = encoder.Encode(lines[i])
	}
	return errors.Join(err, zipped.Close(), file.Close())
}

// Load reads what Save wrote.
func Load(path string) (*Record, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	unzipped, err := gzip.NewReader(file)
	if err != nil {
		return nil, err
	}
	record := &Record{}
	for decoder := json.NewDecoder(unzipped); ; {
		var next line
		switch err := decoder.Decode(&next); {
		case err == io.EOF:
			return record, nil
		case err != nil:
			return nil, err
		case next.Run != nil:
			record = next.Run
		case next.Operation != nil:
			record.Operations = append(record.Operations, next.Operation)
		case next.Probe != nil:
			record.Probes = append(record.Probes, next.Probe)
		case next.Follow != nil:
			record.Follows = append(record.Follows, next.Follow)
		case next.Subscription != nil:
			record.Subscriptions = append(record.Subscriptions, next.Subscription)
		case next.Stream != nil:
			record.Streams = append(record.Streams, next.Stream)
		case next.Feed != nil:
			record.Feeds = append(record.Feeds, next.Feed)
		}
	}
}
