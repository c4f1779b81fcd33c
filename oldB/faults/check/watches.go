package check

// A watcher applies its events as a client would. At each `caught_up`, progress or sign of life,
// no key's state may be one that had certainly been overtaken by then.

import (
	"fmt"
	"slices"
	"strings"

	"flotilla/faults/history"
)

type watcher struct {
	*room
	*history.Subscription
	known   []sighting              // Every version of the watched keys.
	view    map[string]history.Item // The keys that it holds to be present.
	floor   map[string]uint64       // The lowest version in which each may still be shown.
	isWhole bool
}

func (r *room) newWatcher(s *history.Subscription, sightings []sighting) *watcher {
	w := &watcher{room: r, Subscription: s, view: map[string]history.Item{}, floor: map[string]uint64{}}
	w.known = slices.DeleteFunc(slices.Clone(sightings), func(seen sighting) bool { return seen.inLog || !w.watches(seen.Name) })
	return w
}

func (w *watcher) watches(key string) bool {
	return key == w.Name || w.Of == history.OfPrefix && strings.HasPrefix(key, w.Name)
}

func (w *watcher) take(event history.Event, added history.Time) string {
	switch item := event.Item; event.Kind {
	case history.Added:
		w.isWhole = false
	case history.Reset:
		clear(w.view)
		w.isWhole = false
	case history.Delivered:
		if !w.watches(item.Name) || item.Version < w.floor[item.Name] {
			return fmt.Sprintf("gave %v, which is not watched, or is older than a state that it had given", item)
		}
		w.view[item.Name], w.floor[item.Name] = item, item.Version
	case history.NoKey, history.NoKeys:
		for key, held := range w.view {
			if key != item.Name && (event.Kind == history.NoKey || !strings.HasPrefix(key, item.Name)) {
				continue
			}
			if !w.mayHaveGone(held, event.At) {
				return fmt.Sprintf("called %v absent, which nothing can have removed yet", held)
			}
			delete(w.view, key)
			w.floor[key] = held.Version + 1
		}
	case history.CaughtUp:
		w.isWhole = true
		return w.whyStale(event, added)
	case history.Progress, history.Heard:
		if w.isWhole {
			return w.whyStale(event, max(added, event.At-ResumeWithin))
		}
	case history.Ended:
	default:
		return "got a log's event: " + string(event.Kind)
	}
	return ""
}

// whyStale holds the view to all that had happened by the horizon, and to every version that the event claims.
func (w *watcher) whyStale(event history.Event, horizon history.Time) string {
	for _, s := range w.known {
		held, present := w.view[s.Name]
		if owed := s.at < horizon || s.Version <= event.Number; owed && present && held.Version < s.Version {
			return fmt.Sprintf("holds %v at %q %d, and lacks %v, which existed at %v", held, event.Kind, event.Number, s.Item, s.at)
		} else if owed && !present && !w.mayHaveGone(s.Item, event.At) {
			return fmt.Sprintf("holds nothing at %q %d, and lacks %v, which existed at %v", event.Kind, event.Number, s.Item, s.at)
		} else if held == s.Item && w.hadGone(s, horizon) {
			return fmt.Sprintf("holds %v at %q, which had gone by %v", held, event.Kind, horizon)
		}
	}
	return ""
}

// mayHaveGone reports whether the key can have been absent at some time after it had this version, and by the time given.
func (r *room) mayHaveGone(item history.Item, by history.Time) bool {
	written := history.Time(0) // A counter's value names no write.
	if author, known := r.authors[item.Value]; known {
		written = author.op.Earliest()
	}
	return slices.ContainsFunc(r.removals, func(a author) bool {
		m := a.mutation()
		removes := m.Removes(item.Name) || m.TTL != 0 && m.Name == item.Name
		return removes && a.acknowledged() >= written && a.op.Earliest()+m.TTL <= by
	})
}

// hadGone reports whether a delete, or a read that found the key absent, came wholly between the sighting and a time.
func (r *room) hadGone(s sighting, by history.Time) bool {
	return slices.ContainsFunc(r.operations, func(op *history.Operation) bool {
		answer := op.Success()
		if answer == nil || op.Earliest() <= s.at || answer.Received >= by {
			return false
		}
		_, present := findItem(answer.Items, s.Name)
		return coversKey(op, answer, s.Name) && !present || slices.ContainsFunc(op.Mutations, func(m history.Mutation) bool { return m.Removes(s.Name) })
	})
}
