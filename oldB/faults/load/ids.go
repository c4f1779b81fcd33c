package load

import (
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/google/uuid"
)

// The checks take an id to be about as old as its first attempt.
const shareFor = 50 * time.Millisecond

func newID() string { return uuid.Must(uuid.NewV7()).String() }

// sharedIDs gives some writes an id that other rooms have just used. Each must take effect all the same.
type sharedIDs struct {
	mu    sync.Mutex
	id    string
	made  time.Time
	rooms []string
}

func (s *sharedIDs) next(room string) string {
	if rand.IntN(4) > 0 {
		return newID()
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if time.Since(s.made) > shareFor || slices.Contains(s.rooms, room) {
		s.id, s.made, s.rooms = newID(), time.Now(), nil
	}
	s.rooms = append(s.rooms, room)
	return s.id
}
