package flotilla_test

import (
	"context"
	"fmt"
	"slices"
	"syscall"
	"testing"
	"time"

	flotilla "flotilla/clients/go"
)

func next(t *testing.T, set *flotilla.Subscriptions) flotilla.Event {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	event, err := set.Next(ctx)
	check(t, err)
	check(t, event.Err)
	return event
}

func TestOneSetHearsEveryRoomOnceThroughTheDeathOfALeader(t *testing.T) {
	cluster := startCluster(t)
	client, ctx := cluster.connect(flotilla.Options{Timeout: time.Minute}), t.Context()
	set, rooms := client.Subscriptions(), []string{"room"}
	for number := range 50 {
		rooms = append(rooms, fmt.Sprint(number))
	}
	for _, room := range rooms {
		set.Add(flotilla.Target{Partition: room, Name: "log"})
	}
	for round := range 3 {
		written := map[string]uint64{}
		for _, room := range rooms {
			position, err := client.Append(ctx, room, "log", []byte("Ahoy"))
			check(t, err)
			written[room] = position
		}
		if round == 1 {
			cluster.signal("room", true, syscall.SIGKILL)
		}
		for len(written) > 0 {
			if event := next(t, set); event.Kind == flotilla.Appended {
				equal(t, event.Record.Position, written[event.Subscription.Partition()])
				delete(written, event.Subscription.Partition())
			}
		}
	}
}

func TestAWatchGivesTheStateAndThenItsChanges(t *testing.T) {
	client, ctx := startCluster(t, "--nodes", "1").connect(flotilla.Options{}), t.Context()
	_, err := client.Put(ctx, "room", "user/ann", []byte("here"))
	check(t, err)
	var got []string
	for event, err := range client.WatchPrefix(ctx, "room", "user/") {
		check(t, err)
		got = append(got, fmt.Sprint(event.Kind, " ", event.Item.Key, string(event.Item.Value)))
		if event.Kind == flotilla.CaughtUp {
			check(t, client.Delete(ctx, "room", "user/ann"))
		} else if event.Kind == flotilla.KeyAbsent {
			break
		}
	}
	want := []string{fmt.Sprint(flotilla.Reset, " "), fmt.Sprint(flotilla.Changed, " user/annhere"), fmt.Sprint(flotilla.CaughtUp, " "), fmt.Sprint(flotilla.KeyAbsent, " user/ann")}
	if !slices.Equal(got, want) {
		t.Fatalf("got %q, want %q", got, want)
	}
}

func TestASetThatIsNotReadHoldsUpNoOtherAndMissesNothing(t *testing.T) {
	client := startCluster(t, "--nodes", "1").connect(flotilla.Options{})
	idle, eager := client.Subscriptions(), client.Subscriptions()
	nextRecord := func(set *flotilla.Subscriptions) uint64 {
		for {
			if event := next(t, set); event.Kind == flotilla.Appended {
				return event.Record.Position
			}
		}
	}
	for _, set := range []*flotilla.Subscriptions{idle, eager} {
		set.Add(flotilla.Target{Partition: "room", Name: "log", From: flotilla.FromNow})
		equal(t, next(t, set).Kind, flotilla.CaughtUp)
	}
	var written []uint64
	for range 60 {
		position, err := client.Append(t.Context(), "room", "log", make([]byte, 300_000))
		check(t, err)
		equal(t, nextRecord(eager), position)
		written = append(written, position)
	}
	for _, position := range written {
		equal(t, nextRecord(idle), position)
	}
}
