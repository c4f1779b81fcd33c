package flotilla

import (
	"context"
	"net"
	"sync"
	"time"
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

// Glimpse acts as if the node had just been heard, over a link that was then cut again.
func (c *Client) Glimpse(addr string) {
	c.locked(func() {
		c.usable(addr)
		c.links[addr].heard = time.Now()
	})
}
