package client

import (
	"context"
	"sync"
)

// Suspend hangs up on every call and follow, and sends no more until resume is called.
// All the answers in the record so far were thus given before it returned.
func (c *Client) Suspend() (resume func()) {
	c.gate.shut()
	c.gate.calls.Lock()
	c.gate.calls.Unlock()
	return c.gate.open
}

// A gate lets calls out while it is open.
type gate struct {
	calls   sync.RWMutex // Held for reading by each call in flight.
	opening context.Context
	shut    context.CancelFunc
}

func (g *gate) open() {
	g.calls.Lock()
	defer g.calls.Unlock()
	g.opening, g.shut = context.WithCancel(context.Background())
}

// enter has hangUp called if the gate shuts before leave is. Call leave even if not admitted.
func (g *gate) enter(hangUp func()) (leave func(), admitted bool) {
	g.calls.RLock()
	forget := context.AfterFunc(g.opening, hangUp)
	return func() { forget(); g.calls.RUnlock() }, g.opening.Err() == nil
}
