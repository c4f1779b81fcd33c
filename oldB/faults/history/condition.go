package history

import "slices"

// A Condition is what is wrong with the cluster from one moment until the next Condition.
// Nodes are named by address. Whatever is not listed is sound.
type Condition struct {
	At     Time
	Change string
	// It is the next step of a fault that comes and goes, and no new failure.
	Continues bool `json:",omitempty"`
	Harm
}

// Harm lists the nodes and links that certainly do not work, and those that may or may not.
type Harm struct {
	Down, Doubtful []string `json:",omitempty"`
	Cut, Poor      []Pair   `json:",omitempty"`
	// Rebooted, and not yet confirmed by their peers. They count only where all three replicas are sound.
	Unproved []string `json:",omitempty"`
	// Down, while all other nodes are unproved. No shard with a replica on one of them may answer.
	Awaited      []string `json:",omitempty"`
	ClocksBehind bool     `json:",omitempty"` // On a majority, to whom a right id seems to be from the future.
}

// A Pair is the link between two nodes, in either order.
type Pair [2]string

// HasMajority reports whether a shard certainly has a connected majority, given that its three
// replicas are somewhere among the nodes.
func (h Harm) HasMajority(nodes []string) bool {
	sound := func(p Pair) bool { return !h.broken(p) && !touches(p, h.Doubtful, h.Poor) }
	allSound := func(nodes []string) bool {
		return !slices.ContainsFunc(Pairs(nodes), func(p Pair) bool { return !sound(p) })
	}
	for i := range nodes {
		if others := slices.Delete(slices.Clone(nodes), i, i+1); allSound(others) && !overlap(others, h.Unproved) {
			return true
		}
	}
	return len(nodes) > 0 && allSound(nodes)
}

func overlap(a, b []string) bool {
	return slices.ContainsFunc(a, func(node string) bool { return slices.Contains(b, node) })
}

// LacksMajority reports whether a shard with its replicas among the nodes certainly has none.
func (h Harm) LacksMajority(nodes []string) bool {
	if len(nodes) == 3 && overlap(nodes, h.Awaited) {
		return true
	}
	return len(nodes) > 1 && !slices.ContainsFunc(Pairs(nodes), func(p Pair) bool { return !h.broken(p) })
}

func (h Harm) broken(p Pair) bool { return touches(p, h.Down, h.Cut) }

func touches(p Pair, nodes []string, links []Pair) bool {
	return slices.Contains(nodes, p[0]) || slices.Contains(nodes, p[1]) ||
		slices.Contains(links, p) || slices.Contains(links, Pair{p[1], p[0]})
}

// Pairs returns every link among the nodes.
func Pairs(nodes []string) []Pair {
	var pairs []Pair
	for i, a := range nodes {
		for _, b := range nodes[:i] {
			pairs = append(pairs, Pair{a, b})
		}
	}
	return pairs
}

// A Placement is where each shard's replicas were at a moment when none was moving.
type Placement struct {
	At       Time
	Replicas [][]string
}

// An Exit is the end of a node's process.
type Exit struct {
	At        Time
	Node      string
	Status    string
	Explained bool   // A fault called for it.
	Panic     string `json:",omitempty"`
}

// A Lapse is something that the cluster failed to do, in the words of whoever was waiting for it.
type Lapse struct {
	At   Time
	What string
	// Some shard was not yet whole. More time, or less load, might have been enough.
	Unfinished bool `json:",omitempty"`
}

// A Span is a stretch of the run.
type Span struct{ From, To Time }

// Overlaps reports whether the two have a moment in common.
func (s Span) Overlaps(other Span) bool { return s.From <= other.To && other.From <= s.To }
