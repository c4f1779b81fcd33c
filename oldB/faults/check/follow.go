package check

import (
	"fmt"
	"slices"

	"flotilla/faults/history"
)

// checkFollows holds each stream to every record that anyone knows the log to have. A follower
// resumes one past the last record that it got, so whole streams add up to a whole log.
func (r *room) checkFollows(found *findings) {
	if len(r.follows) == 0 {
		return
	}
	sightings := r.firstSightings()
	for _, follow := range r.follows {
		known := slices.DeleteFunc(slices.Clone(sightings), func(s sighting) bool {
			return !s.inLog || s.Name != follow.Log || !r.isOwed(s.Item, false)
		})
		next := follow.From
		for _, reply := range follow.Replies {
			var fault string
			if next, fault = r.advance(follow, reply, next, known); fault != "" {
				found.add(FollowIsWhole, reply.Received, r.name, "a stream from %s %s", follow.Node, fault)
				break
			}
		}
	}
}

// advance returns the position that a stream must go on from after a reply, or what is wrong with it.
func (r *room) advance(follow *history.Follow, reply history.FollowReply, next uint64, known []sighting) (uint64, string) {
	if reply.TrimmedBefore > r.highestMark(follow.Log) {
		return 0, fmt.Sprintf("blames a trim to %d that nobody asked for", reply.TrimmedBefore)
	}
	next = max(next, reply.TrimmedBefore)
	for _, record := range reply.Records {
		if record.Version < next {
			return 0, fmt.Sprintf("went back to %v when %d was next", record, next)
		}
		for _, s := range known {
			if next <= s.Version && s.Version < record.Version {
				return 0, fmt.Sprintf("skipped %v", s.Item)
			}
		}
		next = record.Version + 1
	}
	for _, s := range known {
		if len(reply.Records) == 0 && s.Version >= next && reply.Received-max(s.at, follow.Sent) > ResumeWithin {
			return 0, fmt.Sprintf("gives signs of life but not %v, which existed at %v", s.Item, s.at)
		}
	}
	return next, ""
}
