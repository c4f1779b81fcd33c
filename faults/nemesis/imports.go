package nemesis

// Commands that may be killed and run again, and must then add nothing twice.

import (
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"flotilla/faults/cluster"
)

const importedRooms, importedRecords = 4, 10_000

type datedRecord struct {
	TimeMs uint64 `json:"time_ms"`
	Value  string `json:"value"`
}

// importAndRestore passes some rooms through an import, a backup in slices, and restores: of one room into the live cluster,
// and of all into twice as many shards. Nodes crash throughout, and the rooms must come out of each step as they went in.
func importAndRestore(t *turn) {
	prefix := "imported-" + rand.Text()[:8] + "-"
	file, place := filepath.Join(t.Dir, prefix+"lines"), filepath.Join(t.Dir, prefix+"backup")
	defer os.RemoveAll(file)
	defer os.RemoveAll(place)
	rooms := t.writeHistory(file, prefix)
	expectAll := func(in *cluster.Cluster, after string) {
		for room, records := range rooms {
			t.expectRecords(in, room, records, after)
		}
	}

	t.amid([]func(*turn){kill, pause, terminate, killAll}, func() {
		t.interruptOften("import", file)
		t.together([]string{"import", file}, []string{"import", file})
		expectAll(t.Cluster, "an import")
		t.together([]string{"backup", place, "--slice", "1/2"}, []string{"backup", place, "--slice", "2/2"})
		if restore := []string{"restore", place, "--partition", prefix + "0", "--as", prefix + "again", "--rate", "1MiB"}; !t.interruptOften(restore...) {
			// If it was killed just as it ended, the next run finds the room full, and may refuse.
			_, err := t.Cluster.Command(append(restore, "--timeout", "60s")...)
			t.mention("ran the restore again (error: %v)", err)
		}
		t.expectRecords(t.Cluster, prefix+"again", rooms[prefix+"0"], "the restore of a partition")
		t.expectPositions(t.Cluster, prefix+"again", t.positions(t.Cluster, prefix+"0"), "the restore of a partition")
	})

	// The increment must carry the records of a room that came back below every earlier copy's counter.
	dropped := prefix + "1"
	positions := t.positions(t.Cluster, dropped)
	var last struct{ Digest string }
	t.amid([]func(*turn){kill, killAll}, func() {
		t.together([]string{"drop", dropped})
		restore := []string{"restore", place, "--partition", dropped}
		t.together(restore, restore)
		t.expectPositions(t.Cluster, dropped, positions, "the restore of a dropped partition")
		printed, err := t.Cluster.Command("backup", place, "--incremental", "--json", "--timeout", "60s")
		t.must(err)
		t.must(json.Unmarshal([]byte(printed), &last))
	})

	wider, err := t.Cluster.FoundAnother(2)
	defer wider.Close()
	t.must(err)
	_, err = wider.Command("restore", place, "--digest", last.Digest, "--timeout", "60s")
	t.must(err)
	expectAll(wider, "a restore into more shards")
	t.expectPositions(wider, dropped, positions, "a restore into more shards")
}

func (t *turn) writeHistory(file, prefix string) map[string][]datedRecord {
	var lines strings.Builder
	rooms := map[string][]datedRecord{}
	for i := range importedRooms * importedRecords {
		room, record := fmt.Sprint(prefix, t.dice.IntN(importedRooms)), datedRecord{uint64(1_700_000_000_000 + i/7), rand.Text() + rand.Text()}
		rooms[room] = append(rooms[room], record)
		fmt.Fprintf(&lines, `{"partition": %q, "log": "log", "time_ms": %d, "value": %q}`+"\n", room, record.TimeMs, record.Value)
	}
	t.must(os.WriteFile(file, []byte(lines.String()), 0o644))
	return rooms
}

// interruptOften kills a command later and later, and reports whether it succeeded first.
func (t *turn) interruptOften(args ...string) bool {
	for life := t.between(20*time.Millisecond, 30*time.Millisecond); life < 400*time.Millisecond; life += life / 3 {
		command := t.Cluster.Prepare(args...)
		t.must(command.Start())
		time.Sleep(life)
		_ = command.Process.Kill() // It may have ended.
		if command.Wait() == nil {
			t.mention("%s ended within %v", args[0], life)
			return true
		}
	}
	return false
}

func (t *turn) together(commands ...[]string) {
	errs := make([]error, len(commands))
	var running sync.WaitGroup
	for i, args := range commands {
		running.Go(func() {
			var said string
			said, errs[i] = t.Cluster.Command(append(args, "--json", "--timeout", "60s")...)
			t.mention("%s said %.200s", args[0], strings.TrimSpace(said))
		})
	}
	running.Wait()
	t.must(errors.Join(errs...))
}

func (t *turn) expectRecords(in *cluster.Cluster, room string, want []datedRecord, after string) {
	printed, err := in.Command("read", room, "log", "--json", "--timeout", "60s")
	t.must(err)
	var got struct{ Records []datedRecord }
	t.must(json.Unmarshal([]byte(printed), &got))
	if !slices.Equal(got.Records, want) {
		t.Load.Lapse(fmt.Sprintf("after %s, the %d records of %s are not the %d of the file", after, len(got.Records), room, len(want)))
	}
}

type position struct{ Position uint64 }

func (t *turn) positions(in *cluster.Cluster, room string) []position {
	printed, err := in.Command("read", room, "log", "--json", "--timeout", "60s")
	t.must(err)
	var got struct{ Records []position }
	t.must(json.Unmarshal([]byte(printed), &got))
	return got.Records
}

func (t *turn) expectPositions(in *cluster.Cluster, room string, want []position, after string) {
	if got := t.positions(in, room); !slices.Equal(got, want) {
		t.Load.Lapse(fmt.Sprintf("after %s, the %d records of %s are not at the %d positions of the original", after, len(got), room, len(want)))
	}
}
