package flotilla

// Which history the caller means, when the addresses that it gave may lead to several.
// docs/using/writing-a-client.md has the rules.

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"

	"flotilla.example/flotilla.git/clients/go/internal/pb"
)

const (
	// othersPatience is how long the other addresses have to answer, once one has. A caller with no name
	// waits less if the cluster that has answered lists them all as its own nodes.
	othersPatience, othersPatienceIfListed = time.Second, 200 * time.Millisecond
	// nodesAsked is how many nodes are asked, with the seeds, whether they still have the caller's name.
	nodesAsked = 8
	// askedAtOnce is well within the usual limit on files.
	askedAtOnce = 256
	// noRoutes, as the version that a caller has, gets a reply that lists no shard.
	noRoutes = math.MaxUint64
)

var namePattern = regexp.MustCompile(`^[a-z0-9-]{1,15}$`)

// parseAddress joins the parts of an address. Each is HOST:PORT, or several with commas, and any may follow NAME@.
func parseAddress(parts []string) (name string, seeds []string, _ error) {
	if len(parts) == 0 {
		return "", nil, errors.New("flotilla: no address given")
	}
	for seed := range strings.SplitSeq(strings.Join(parts, ","), ",") {
		if own, rest, isNamed := strings.Cut(seed, "@"); isNamed {
			if own = strings.TrimSpace(own); !namePattern.MatchString(own) {
				return "", nil, fmt.Errorf("flotilla: %q is not a cluster's name, which is 1 to 15 lower-case letters, digits and hyphens", own)
			} else if name != "" && name != own {
				return "", nil, fmt.Errorf("flotilla: the address has two names, %s and %s", name, own)
			}
			name, seed = own, rest
		}
		seed = strings.TrimSpace(seed)
		if _, _, err := net.SplitHostPort(seed); err != nil || strings.ContainsAny(seed, "@/ ") {
			return "", nil, fmt.Errorf("flotilla: %q is not HOST:PORT", seed)
		}
		seeds = append(seeds, seed)
	}
	return name, seeds, nil
}

// orBetter returns the routes to go by, given that first came first. A caller with a name takes a node that
// has that name now, before one that has been renamed since. One with none refuses addresses that disagree.
// A host name stands for all of its addresses.
func (c *Client) orBetter(ctx context.Context, first *routes, addrs []string) (*routes, error) {
	if c.name != "" && first.Name == c.name || c.name == "" && c.clusterID != "" {
		return first, nil
	}
	wait := othersPatience
	if c.name == "" && !slices.ContainsFunc(addrs, func(addr string) bool { return !first.advertises(addr) }) {
		wait = othersPatienceIfListed
	}
	survey, cancel := context.WithTimeout(ctx, min(wait, c.options.Timeout/4))
	defer cancel()
	for other := range c.survey(survey, addrs, first.source) {
		switch {
		case c.name != "" && other.reply.Name == c.name:
			better, failure := c.fetchRoutes(ctx, other.addr, nil, fetchLimit)
			if failure != nil {
				return nil, errorFrom(other.addr, failure)
			}
			return better, nil
		case c.name == "" && !agree(first.RoutesReply, other.reply):
			return nil, fmt.Errorf("%w: %s, but %s; put the name of the one that you mean before them, as in NAME@HOST:PORT, or leave out the wrong address",
				ErrAddressesDisagree, describeOwner(first.source, first.RoutesReply), describeOwner(other.addr, other.reply))
		}
	}
	return first, nil
}

// A sighting is what the node at one address has said of itself.
type sighting struct {
	addr  string
	reply *pb.RoutesReply
}

// survey asks every address of the seeds but one, and gives the answers until all have come or ctx ends.
func (c *Client) survey(ctx context.Context, seeds []string, but string) <-chan sighting {
	answers, turns := make(chan sighting), make(chan struct{}, askedAtOnce)
	var seen sync.Map
	var askers sync.WaitGroup
	ask := func(addr string) {
		turns <- struct{}{}
		defer func() { <-turns }()
		if reply, failure := c.askForRoutes(ctx, addr, nil, noRoutes, fetchLimit); failure == nil {
			select {
			case answers <- sighting{addr, reply}:
			case <-ctx.Done():
			}
		}
	}
	for _, seed := range seeds {
		askers.Go(func() {
			for _, addr := range expand(ctx, seed) {
				if _, isAsked := seen.LoadOrStore(addr, true); !isAsked && addr != but {
					askers.Go(func() { ask(addr) })
				}
			}
		})
	}
	go func() {
		askers.Wait()
		close(answers)
	}()
	return answers
}

// fetchPastStrangers allows for a refusal of the caller's name or credentials, which speaks for only one
// address of a host name.
func (c *Client) fetchPastStrangers(ctx context.Context, seed string, limit time.Duration) (*routes, *pb.Error) {
	fresh, failure := c.fetchRoutes(ctx, seed, nil, limit)
	if isAboutTheName(failure) || failure.GetReason() == pb.Error_UNAUTHENTICATED {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		if other, isFound := <-c.survey(ctx, []string{seed}, seed); isFound {
			return c.fetchRoutes(ctx, other.addr, nil, limit)
		}
	}
	return fresh, failure
}

// agree allows for an upgrade that is being finalized, when only some of a cluster's nodes know its name.
func agree(a, b *pb.RoutesReply) bool {
	return a.ClusterId == b.ClusterId && (a.Name == b.Name || a.Name == "" || b.Name == "")
}

func describeOwner(addr string, reply *pb.RoutesReply) string {
	if reply.Name == "" {
		return fmt.Sprintf("%s belongs to cluster %016x, which has no name yet", addr, reply.ClusterId)
	}
	return fmt.Sprintf("%s belongs to %s", addr, reply.Name)
}

// isRenamed reports whether the caller gave a name, and the routes are from a node that has had another since.
func (c *Client) isRenamed(r *routes) bool { return c.name != "" && r.Name != c.name }

// believes reports whether a refusal by name settles a call that began then. For a client with a name, it does
// only once the other nodes have been asked in vain for that name. It needs the client's lock.
func (c *Client) believes(refusal *pb.Error, began time.Time) bool {
	return refusal.Reason == pb.Error_RENAMED && (c.name == "" || !c.nameMissed.Before(began))
}

func isAboutTheName(failure *pb.Error) bool {
	return failure.GetReason() == pb.Error_RENAMED || failure.GetReason() == pb.Error_UNKNOWN_NAME
}
