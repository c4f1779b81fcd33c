package flotilla

import (
	"context"
	"net"
	"sync"
)

// NameServers holds a func() []string for each host name that a test answers for.
var NameServers sync.Map

func init() {
	lookUp = func(ctx context.Context, host string) ([]string, error) {
		if answer, known := NameServers.Load(host); known {
			return answer.(func() []string)(), nil
		}
		return net.DefaultResolver.LookupHost(ctx, host)
	}
}
