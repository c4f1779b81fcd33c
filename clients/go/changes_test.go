package flotilla_test

import (
	"errors"
	"iter"
	"syscall"
	"testing"
	"time"

	flotilla "flotilla.example/flotilla.git/clients/go"
)

func TestAFeedOutlivesItsNodeAndResumesFromItsCursor(t *testing.T) {
	cluster := startCluster(t)
	client, ctx := cluster.connect(flotilla.Options{Timeout: time.Minute}), t.Context()
	var joined []byte
	// open returns what takes so many changes, and goes on until the feed has caught up.
	open := func(cursor []byte) func(int) ([]flotilla.Change, []byte) {
		next, stop := iter.Pull2(client.Changes(ctx, flotilla.FeedOptions{Cursor: cursor, Prefix: "chat/"}))
		t.Cleanup(stop)
		return func(count int) (changes []flotilla.Change, _ []byte) {
			for {
				batch, err, _ := next()
				check(t, err)
				for _, moved := range batch.Moved() {
					joined = append(joined, moved...)
				}
				if changes = append(changes, batch.Changes...); len(changes) > count {
					t.Fatalf("wanted %d, got %+v", count, changes)
				} else if len(changes) == count && batch.ShardsBehind == 0 {
					return changes, batch.Cursor()
				}
			}
		}
	}
	for _, name := range [][2]string{{"chat/a", "gone"}, {"chat/a", "kept"}, {"mail/a", "key"}} {
		_, err := client.Put(ctx, name[0], name[1], []byte("value"))
		check(t, err)
	}
	take := open(nil)
	puts, _ := take(2)

	check(t, syscall.Kill(cluster.Nodes[0].Pid, syscall.SIGSTOP))
	for !cluster.isStopped(cluster.Nodes[0].Pid) {
		time.Sleep(time.Millisecond)
	}
	position, err := client.Append(ctx, "chat/a", "log", []byte("hello"))
	check(t, err)
	records, cursor := take(1)
	if r := records[0]; r.Kind != flotilla.RecordAppended || r.Name != "log" || r.Version != position || string(r.Value) != "hello" || time.Since(r.Time) > time.Hour {
		t.Fatalf("%+v", r)
	}
	check(t, syscall.Kill(cluster.Nodes[0].Pid, syscall.SIGCONT))

	check(t, client.Delete(ctx, "chat/a", "gone"))
	for _, cursor := range [][]byte{cursor, joined} {
		kept, _ := open(cursor)(1)
		for _, put := range puts {
			if kept[0].Scope.Removes(put.Token, put.Name, put.Version) != (put.Name == "gone") {
				t.Fatalf("%+v is wrong about %+v", kept[0].Scope, put)
			}
		}
	}
	for _, wrong := range [][]byte{cursor, []byte("my notes")} {
		for _, err := range client.Changes(ctx, flotilla.FeedOptions{Cursor: wrong}) {
			if !errors.Is(err, flotilla.ErrInvalid) {
				t.Fatalf("a cursor for another prefix gave %v", err)
			}
		}
	}
}
