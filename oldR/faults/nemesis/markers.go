package nemesis

// Much of the engine's heap is free space or a second copy, where damage harms nothing. So a fault
// stores values that it can find again in the files, and damages every copy of those as well.

import (
	"crypto/rand"
	"fmt"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"flotilla/faults/shell"
)

const (
	markersPerFault  = 8
	checkpointWithin = time.Minute
)

type place struct {
	path   string
	offset int64
}

// plantMarkers returns once a checkpoint of the victim holds them. They are never overwritten.
func (t *turn) plantMarkers() {
	for len(t.markers) < markersPerFault {
		// Random, so that compression leaves it as it is.
		room, marker := "marker-"+rand.Text(), rand.Text()
		if slices.Contains(t.Load.Replicas(t.Load.ShardOf(room)), t.victim.Addr) {
			_, err := t.Cluster.Command("put", room, "marker", marker, "--timeout", "60s")
			t.must(err)
			t.markers, t.markerRooms = append(t.markers, marker), append(t.markerRooms, room)
		}
	}
	// Writing root-b is a checkpoint's last step.
	root := func() string {
		page, err := shell.Pipe("", "cat", t.engineFile("root-b"))
		t.must(err)
		return page
	}
	before := root()
	for deadline := time.Now().Add(checkpointWithin); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		if now := root(); len(t.placesOf(t.markers[markersPerFault-1:])) == 0 {
			before = now
		} else if now != before {
			return
		}
	}
	t.must(fmt.Errorf("no checkpoint of %v holds the markers", t.victim))
}

// readMarkers fails unless each is still there, as it was written.
func (t *turn) readMarkers() {
	for i, room := range t.markerRooms {
		value, err := t.Cluster.Command("get", room, "marker", "--timeout", "60s")
		t.must(err)
		if strings.TrimSpace(value) != t.markers[i] {
			t.must(fmt.Errorf("%s holds %q, and not the marker %s", room, value, t.markers[i]))
		}
	}
}

// placesOf finds every copy in the victim's heap, in the order of each file.
func (t *turn) placesOf(markers []string) (places []place) {
	const search = `cd "$1" && LC_ALL=C grep -HboaFs -f - -- *.heap; true`
	found, err := shell.Pipe(strings.Join(markers, "\n"), "sh", "-c", search, "sh", t.engineFile(""))
	t.must(err)
	for line := range strings.Lines(found) {
		fields := strings.Split(line, ":")
		offset, err := strconv.ParseInt(fields[1], 10, 64)
		t.must(err)
		places = append(places, place{t.engineFile(fields[0]), offset})
	}
	return places
}

// livePlaces includes at least one that the engine needs.
func (t *turn) livePlaces() []place {
	places := t.placesOf(t.markers)
	if len(places) == 0 {
		t.must(fmt.Errorf("%v's heap has lost the markers", t.victim))
	}
	return places
}

func (t *turn) engineFile(name string) string { return filepath.Join(t.victim.DataDir, "state", name) }
