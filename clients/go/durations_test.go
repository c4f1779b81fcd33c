package flotilla

import (
	"encoding/json"
	"errors"
	"os"
	"testing"
	"time"
)

func TestAgesAndTTLsAreSentAsByEveryOtherClient(t *testing.T) {
	var table struct {
		Cases []struct {
			Micros time.Duration
			Age    *uint64 `json:"age_ms"`
			TTL    *uint64 `json:"ttl_ms"`
		}
		Times []struct {
			Micros int64
			Millis uint64 `json:"time_ms"`
		}
	}
	text, err := os.ReadFile("../durations.json")
	if err = errors.Join(err, json.Unmarshal(text, &table)); err != nil || len(table.Cases) == 0 {
		t.Fatal("no cases:", err)
	}
	for _, c := range table.Times {
		if sent := AppendAt("log", nil, time.UnixMicro(c.Micros)).encoded.GetAppendAt().TimeMs; sent != c.Millis {
			t.Errorf("the time %d µs gives %d ms", c.Micros, sent)
		}
	}
	for _, c := range table.Cases {
		span := c.Micros * time.Microsecond
		expect := func(mutation Mutation, sent uint64, wanted *uint64) {
			t.Helper()
			if (mutation.invalid != nil) != (wanted == nil) || wanted != nil && sent != *wanted {
				t.Errorf("%v gives %d ms, and the error %v", span, sent, mutation.invalid)
			} else if wanted == nil {
				// This client has no nodes, so it must refuse before it sends.
				batch := Batch{Mutations: []Mutation{Delete("key"), mutation}}
				if _, err := new(Client).Write(t.Context(), "room", batch); !errors.Is(err, ErrInvalid) {
					t.Errorf("a write with %v gives %v", span, err)
				}
			}
		}
		age, put := SetMaxAge("log", span), PutWithTTL("key", nil, span)
		expect(age, age.encoded.GetMaxAgeMs(), c.Age)
		if span == 0 {
			c.TTL = new(uint64) // A node refuses that.
		}
		expect(put, put.encoded.GetPutWithTtl().GetTtlMs(), c.TTL)
	}
}
