package network

import (
	"fmt"
	"strings"

	"flotilla/faults/shell"
)

// Limit makes the links share so many kilobits a second, and returns the function that lifts that.
// Only one limit can be in force.
func (n *Network) Limit(links []Link, kbit int) (lift func() error, err error) {
	var script strings.Builder
	fmt.Fprintln(&script, "qdisc add dev lo root handle 1: htb")
	fmt.Fprintf(&script, "class add dev lo parent 1: classid 1:1 htb rate %dkbit quantum %s\n", kbit, mtu)
	for _, link := range links {
		fmt.Fprintf(&script, "filter add dev lo parent 1: protocol ip u32 match ip src %s match ip dst %s flowid 1:1\n", link.From, link.To)
	}
	_, err = shell.Pipe(script.String(), "tc", "-batch", "-")
	return func() error { return shell.Script([]string{"tc", "qdisc", "del", "dev", "lo", "root"}) }, err
}
