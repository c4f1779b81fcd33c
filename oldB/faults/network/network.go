// Package network cuts, thins and delays the traffic between loopback addresses.
// It takes over the firewall and the routing rules, so it is only for use inside a sandbox.
package network

import (
	"fmt"
	"strings"
	"sync"

	"flotilla/faults/shell"
)

// A Link is one direction between two IP addresses.
type Link struct{ From, To string }

// A Rule spoils some links.
type Rule struct {
	Links       []Link
	LossPercent int  // 100 cuts the links.
	Reset       bool // A lost packet resets its connection instead of vanishing.
	Delayed     bool // Packets pass through the delay line.
}

// A Network is the set of rules in force.
type Network struct {
	*DelayLine
	mu    sync.Mutex
	rules map[*Rule]bool
}

// New returns a network that delivers everything.
func New() (*Network, error) {
	line, err := openDelayLine()
	return &Network{DelayLine: line, rules: map[*Rule]bool{}}, err
}

// Apply puts a rule in force, and returns the function that lifts it.
func (n *Network) Apply(rule Rule) (lift func() error, err error) {
	lift = func() error { return n.change(func() { delete(n.rules, &rule) }) }
	return lift, n.change(func() { n.rules[&rule] = true })
}

// Mend lifts every rule.
func (n *Network) Mend() error { return n.change(func() { clear(n.rules) }) }

// change edits the rules and replaces the firewall in one transaction.
func (n *Network) change(edit func()) error {
	n.mu.Lock()
	defer n.mu.Unlock()
	edit()
	var input, output strings.Builder
	for rule := range n.rules {
		verdict := "drop"
		if rule.Reset {
			verdict = "meta l4proto tcp reject with tcp reset"
		}
		if rule.LossPercent > 0 {
			fmt.Fprintf(&input, "%s numgen random mod 100 <= %d %s\n", rule.match(), rule.LossPercent-1, verdict)
		}
		if rule.Delayed {
			fmt.Fprintf(&output, "%s meta mark set %s\n", rule.match(), delayMark)
		}
	}
	// Dropping on input hides the loss from the sender, as a real network does.
	_, err := shell.Pipe(fmt.Sprintf(`flush ruleset
		table ip faults {
			chain input { type filter hook input priority 0; %s }
			chain output { type route hook output priority 0; %s }
		}
		`, &input, &output), "nft", "-f", "-")
	return err
}

func (r *Rule) match() string {
	pairs := make([]string, len(r.Links))
	for i, link := range r.Links {
		pairs[i] = link.From + " . " + link.To
	}
	return "ip saddr . ip daddr { " + strings.Join(pairs, ", ") + " }"
}
