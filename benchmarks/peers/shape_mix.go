package main

import (
	"fmt"
	"math"
	"math/rand/v2"
	"time"

	"github.com/BurntSushi/toml"
)

// A mix is what the peers use of one of Flotilla's workload files. workloads/README.md explains the keys.
type mix struct {
	ReadsPerWrite float64       `toml:"reads_per_write"`
	MaxAge        time.Duration `toml:"max_age"`
	Callers       struct{ Count int }
	Rooms         struct {
		Count, Keys  int
		Zipf, Offset float64
	}
	Preload struct{ Size int }
	History struct {
		Every, Records int
		Size           size
	}
	Writes, Reads []operation
}

type operation struct {
	Op     string
	Weight float64
	Size   size
	Count  int
}

// A size is log-normal if it has a median, and otherwise spread evenly.
type size struct{ min, max, median, mean float64 }

func (s *size) UnmarshalTOML(data any) error {
	fields, isTable := data.(map[string]any)
	if !isTable {
		fields = map[string]any{"min": data, "max": data}
	}
	for name, field := range map[string]*float64{"min": &s.min, "max": &s.max, "median": &s.median, "mean": &s.mean} {
		bytes, _ := fields[name].(int64)
		*field = float64(bytes)
	}
	return nil
}

func (s size) draw() int {
	if s.median == 0 {
		return int(s.min + rand.Float64()*(s.max-s.min))
	}
	sigma := math.Sqrt(2 * math.Log(s.mean/s.median))
	return max(leastValueBytes, int(math.Round(s.median*math.Exp(sigma*rand.NormFloat64()))))
}

// loadMix drops the trims, which a peer's user would leave to a maximum age.
func loadMix(path string) (*mix, error) {
	var m mix
	if _, err := toml.DecodeFile(path, &m); err != nil {
		return nil, err
	}
	if m.Rooms.Zipf != 1 || m.Callers.Count == 0 {
		return nil, fmt.Errorf("%s must have callers.count, and a rooms.zipf of 1", path)
	}
	writes := m.Writes
	m.Writes = nil
	for _, write := range writes {
		if write.Op != "trim" {
			m.Writes = append(m.Writes, write)
		}
	}
	return &m, nil
}

// resize scales the rooms as `flotilla bench --preload` does.
func (m *mix) resize(bytes float64) {
	perRoom := float64(m.Preload.Size * m.Rooms.Keys)
	if m.History.Records > 0 {
		mean := max(m.History.Size.mean, (m.History.Size.min+m.History.Size.max)/2)
		perRoom += mean * float64(m.History.Records) / float64(m.History.Every)
	}
	if perRoom > 0 {
		m.Rooms.Count = int(math.Ceil(bytes / perRoom))
	}
}

func (m *mix) roomsWithHistory() int { return (m.Rooms.Count + m.History.Every - 1) / m.History.Every }

// drawRoom gives room k the weight 1 / (k + 1 + offset), by inverting the integral of that.
func (m *mix) drawRoom() int {
	first := m.Rooms.Offset + 0.5
	return min(m.Rooms.Count-1, int(first*math.Pow(1+float64(m.Rooms.Count)/first, rand.Float64())-first))
}

func drawOperation(operations []operation) operation {
	var total float64
	for _, op := range operations {
		total += op.Weight
	}
	left := total * rand.Float64()
	for _, op := range operations {
		if left -= op.Weight; left < 0 {
			return op
		}
	}
	return operations[0]
}
