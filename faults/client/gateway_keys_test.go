package client

import (
	"net/http"
	"testing"

	"flotilla/faults/history"
)

func TestAnIDThatAGatewayCallsTooOldIsRecordedAsExpired(t *testing.T) {
	for text, isExpired := range map[string]bool{
		"outcome unknown: the request id is too old for the shard to remember": true,
		"outcome unknown: timed out": false,
	} {
		var attempt history.Attempt
		decodeError(jsonReply{Error: text, Outcome: "unknown"}.failure(http.StatusGatewayTimeout), &attempt)
		if attempt.Outcome != history.Unknown || (attempt.Reason == history.ExpiredID) != isExpired {
			t.Errorf("%q was recorded as %+v", text, attempt)
		}
	}
}
