package client

import (
	"testing"

	"flotilla/faults/api"
)

func TestAShardReachesToTheNextFirstToken(t *testing.T) {
	routes := &api.RoutesReply{EqualShards: 3, FirstTokens: []uint32{200, 100}}
	owners := map[uint64]uint32{0: 0, 99: 0, 100: 4, 199: 4, 200: 3, 0x55555555: 3, 0x55555556: 1, 0xffffffff: 2}
	for token, want := range owners {
		if got := shardAt(routes, token); got != want {
			t.Errorf("token %#x is in shard %d, not %d", token, want, got)
		}
	}
}
