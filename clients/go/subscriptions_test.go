package flotilla_test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"syscall"
	"testing"
	"time"

	"google.golang.org/grpc"

	flotilla "flotilla.example/flotilla.git/clients/go"
	"flotilla.example/flotilla.git/clients/go/internal/pb"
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

func TestAPausedSubscriptionGoesOnThoughItsSetIsNeverEmptied(t *testing.T) {
	client := startCluster(t, "--nodes", "1").connect(flotilla.Options{Timeout: time.Minute})
	set := client.Subscriptions()
	for _, log := range []string{"busy", "quiet"} {
		set.Add(flotilla.Target{Partition: "room", Name: log, From: flotilla.FromNow})
		equal(t, next(t, set).Kind, flotilla.CaughtUp)
	}
	appendTo := func(log string, records int) {
		for range records {
			_, err := client.Append(t.Context(), "room", log, make([]byte, 300_000))
			check(t, err)
		}
	}
	appendTo("busy", 14) // These just fill the set.
	appendTo("quiet", 1)
	appendTo("other", 1) // Meanwhile that one arrives.
	next(t, set)
	for range 500 {
		if event := next(t, set); event.Kind == flotilla.Appended && event.Subscription.Name() == "quiet" {
			return
		}
		appendTo("busy", 1)
	}
	t.Fatal("the quiet log's record was overtaken by 500 later ones")
}

func TestEachFollowerOfOneLogGetsItsOwnCopyOfARecord(t *testing.T) {
	client := startCluster(t).connect(flotilla.Options{})
	set := client.Subscriptions()
	for range 3 {
		set.Add(flotilla.Target{Partition: "room", Name: "log"})
		next(t, set)
	}
	_, err := client.Append(t.Context(), "room", "log", []byte("Ahoy"))
	check(t, err)
	heard := map[*flotilla.Subscription]bool{}
	for range 3 {
		event := next(t, set)
		if string(event.Record.Value) != "Ahoy" || heard[event.Subscription] {
			t.Fatalf("got %+v", event)
		}
		heard[event.Subscription] = true
		clear(event.Record.Value)
	}
}

// A resettingNode begins each watch, and then loses its majority.
type resettingNode struct {
	pb.UnimplementedSubscriptionsServer
	sendsPart bool // Of the state, in between.
}

func (n resettingNode) Subscribe(stream pb.Subscriptions_SubscribeServer) error {
	for {
		request, err := stream.Recv()
		if err != nil {
			return err
		}
		for _, add := range request.Add {
			ended := &pb.Event_Ended{Ended: &pb.Error{Outcome: pb.Error_NOT_APPLIED, Reason: pb.Error_NO_QUORUM}}
			events := []*pb.Event{{Id: add.Id, Kind: &pb.Event_Reset_{Reset_: true}}}
			if n.sendsPart {
				events = append(events, &pb.Event{Id: add.Id, Kind: &pb.Event_Item{Item: &pb.Item{Key: []byte("key"), Version: 1}}})
			}
			stream.Send(&pb.SubscribeReply{Events: append(events, &pb.Event{Id: add.Id, Kind: ended})})
		}
	}
}

func TestAWatchThatGetsNothingButResetsEnds(t *testing.T) { expectAWatchToEnd(t, resettingNode{}) }

func TestAWatchThatNeverGetsMoreThanPartOfItsStateEnds(t *testing.T) {
	expectAWatchToEnd(t, resettingNode{sendsPart: true})
}

func expectAWatchToEnd(t *testing.T, at resettingNode) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	node, server := &brittleNode{slowNode{addr: listener.Addr().String()}}, grpc.NewServer()
	pb.RegisterStoreServer(server, node)
	pb.RegisterSubscriptionsServer(server, at)
	go server.Serve(listener)
	defer server.Stop()
	client, err := flotilla.Connect(t.Context(), []string{node.addr}, flotilla.Options{Timeout: 2 * time.Second})
	check(t, err)
	defer client.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	set := client.Subscriptions()
	set.Add(flotilla.Target{Partition: "room", Of: flotilla.OfPrefix})
	for event := (flotilla.Event{}); event.Kind != flotilla.Ended; check(t, err) {
		event, err = set.Next(ctx)
	}
}

func TestAFollowFromTheEndOfALogGivesJustWhatIsNew(t *testing.T) {
	client := startCluster(t).connect(flotilla.Options{Timeout: time.Minute})
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	_, err := client.Append(ctx, "room", "log", []byte("old"))
	check(t, err)
	for event, err := range client.Subscribe(ctx, flotilla.Target{Partition: "room", Name: "log", From: 1 << 62}) {
		if check(t, err); string(event.Record.Value) == "new" {
			return
		} else if event.Kind != flotilla.CaughtUp {
			t.Fatalf("got %+v", event)
		}
		_, err = client.Append(ctx, "room", "log", []byte("new"))
		check(t, err)
	}
}

func TestAFollowerOfADroppedRoomGetsTheRestoredRecordsThatItLacks(t *testing.T) {
	cluster, place := startCluster(t), t.TempDir()
	client, addr := cluster.connect(flotilla.Options{Timeout: time.Minute}), "--addr="+cluster.addrs()[0]
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	var positions []uint64
	for range 3 {
		positions = append(positions, must(client.Append(ctx, "room", "log", []byte("old"))))
	}
	cluster.run("backup", place, addr)
	cluster.run("drop", "room", addr)
	var got []uint64
	isRestored := false
	for event, err := range client.Subscribe(ctx, flotilla.Target{Partition: "room", Name: "log", From: positions[1]}) {
		if check(t, err); event.Kind == flotilla.CaughtUp && !isRestored {
			cluster.run("restore", place, "--partition", "room", addr)
			positions, isRestored = append(positions, must(client.Append(ctx, "room", "log", []byte("new")))), true
		} else if event.Kind == flotilla.Appended {
			if got = append(got, event.Record.Position); string(event.Record.Value) == "new" {
				break
			}
		}
	}
	if !slices.Equal(got, positions[1:]) {
		t.Fatalf("got %v of %v", got, positions)
	}
}

func TestWatchesThatShareASetAllCatchUpThoughItIsReadLate(t *testing.T) {
	const rooms, keys = 100, 60
	client := startCluster(t, "--nodes", "1").connect(flotilla.Options{Timeout: time.Minute})
	set := client.Subscriptions()
	for room := range rooms {
		set.Add(flotilla.Target{Partition: fmt.Sprint(room), Of: flotilla.OfPrefix})
		for next(t, set).Kind != flotilla.CaughtUp {
		}
	}
	var batch flotilla.Batch
	for key := range keys {
		batch.Mutations = append(batch.Mutations, flotilla.Put(fmt.Sprint(key), make([]byte, 4000)))
	}
	for room := range rooms {
		must(client.Write(t.Context(), fmt.Sprint(room), batch))
	}
	seen := map[string]bool{}
	for given := 0; len(seen) < rooms*keys; given++ {
		if event := next(t, set); event.Kind == flotilla.Changed {
			seen[event.Subscription.Partition()+"/"+event.Item.Key] = true
		}
		if given%10 == 0 {
			time.Sleep(time.Millisecond) // It is slower than the node.
		}
		if given > 2*rooms*keys {
			t.Fatalf("%d events have brought only %d keys", given, len(seen))
		}
	}
}

func TestAFollowFromJavaScriptsLargestNumberBeginsAtTheEndAndAHugeNameDoesNotEndIt(t *testing.T) {
	client := startCluster(t, "--nodes", "1").connect(flotilla.Options{Timeout: time.Minute})
	set := client.Subscriptions()
	set.Add(flotilla.Target{Partition: "room", Name: "log", From: 1<<53 - 1})
	equal(t, next(t, set).Kind, flotilla.CaughtUp)
	for _, err := range client.Follow(t.Context(), "room", string(make([]byte, 17<<20)), 0) {
		equal(t, errors.Is(err, flotilla.ErrInvalid), true)
	}
	position := must(client.Append(t.Context(), "room", "log", nil))
	equal(t, next(t, set).Record.Position, position)
}
