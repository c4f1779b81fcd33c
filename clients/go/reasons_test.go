package flotilla

import (
	"cmp"
	"encoding/json"
	"errors"
	"os"
	"testing"

	"flotilla.example/flotilla.git/clients/go/internal/pb"
)

func TestEachReasonMeansWhatItDoesToEveryOtherClient(t *testing.T) {
	var table struct {
		Cases []struct {
			Reason    string
			Retried   bool
			EndsDoubt bool `json:"ends_doubt"`
		}
	}
	text, err := os.ReadFile("../reasons.json")
	if err = errors.Join(err, json.Unmarshal(text, &table)); err != nil || len(table.Cases) == 0 {
		t.Fatal("no cases:", err)
	}
	for _, c := range table.Cases {
		failure := &pb.Error{Reason: pb.Error_Reason(cmp.Or(pb.Error_Reason_value[c.Reason], 99))}
		if isFinal(failure) == c.Retried || mayPass(toError(failure)) != c.Retried || isRecorded(failure) != c.EndsDoubt {
			t.Errorf("%s is taken otherwise", c.Reason)
		}
	}
}
