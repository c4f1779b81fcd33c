package flotilla_test

import (
	"math"
	"strings"
	"testing"
	"time"

	flotilla "flotilla/clients/go"
)

// A log's own setting wins over a rule, so the longest age is how one log is kept for ever.
func TestTheLongestMaxAgeKeepsALogThatARuleWouldTrim(t *testing.T) {
	c := startCluster(t)
	client, ctx := c.connect(flotilla.Options{}), t.Context()
	check(t, client.SetMaxAge(ctx, "room", "kept", math.MaxInt64))
	for _, log := range []string{"kept", "other"} {
		_, err := client.Append(ctx, "room", log, []byte("Ahoy"))
		check(t, err)
	}
	c.run("max-age", "--prefix", "room", "1s", "--addr", strings.Join(c.addrs(), ","))

	count := func(log string) int {
		page, err := client.ReadLatest(ctx, "room", log, 0)
		check(t, err)
		return len(page.Records)
	}
	for count("other") > 0 {
		time.Sleep(100 * time.Millisecond)
	}
	time.Sleep(2 * time.Second)
	equal(t, count("kept"), 1)
}
