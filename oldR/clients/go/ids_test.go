package flotilla_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/google/uuid"

	flotilla "flotilla/clients/go"
)

func TestRequestIDsFollowAClockThatWasSetBack(t *testing.T) {
	flotilla.NewRequestID()
	synctest.Test(t, func(t *testing.T) { // In here it is the year 2000.
		id := flotilla.NewRequestID()
		equal(t, time.Unix(id.Time().UnixTime()).UnixMilli(), time.Now().UnixMilli())
		equal(t, id.Version(), 7)
		equal(t, id.Variant(), uuid.RFC4122)
	})
}
