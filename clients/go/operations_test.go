package flotilla_test

import (
	"errors"
	"fmt"
	"iter"
	"slices"
	"syscall"
	"testing"
	"time"

	flotilla "flotilla.example/flotilla.git/clients/go"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func sorted(t *testing.T, names iter.Seq2[string, error]) (all []string) {
	t.Helper()
	for name, err := range names {
		check(t, err)
		all = append(all, name)
	}
	slices.Sort(all)
	return all
}

func TestAGuardOnANumberMakesARepeatDoNothing(t *testing.T) {
	client, ctx := startCluster(t).connect(flotilla.Options{}), t.Context()
	deliver := func(number int64) error {
		_, err := client.Write(ctx, "ann", flotilla.Batch{
			Guards:    []flotilla.Guard{flotilla.Below("at", number)},
			Mutations: []flotilla.Mutation{flotilla.Put("at", fmt.Append(nil, number)), flotilla.Increment("unread", 1)},
		})
		return err
	}
	for _, number := range []int64{-1, 0, 1<<62 - 1, 1 << 62} {
		check(t, deliver(number))
		refused(t, deliver(number), flotilla.ErrGuardFailed)
	}
	must(client.Put(ctx, "ann", "at", []byte("soon")))
	refused(t, deliver(5), flotilla.ErrNotACounter)
	equal(t, must(client.Increment(ctx, "ann", "unread", 0)), int64(4))
}

func TestRecordsAreDatedEditedAndGuardedByTheirLogsEnd(t *testing.T) {
	client, ctx := startCluster(t).connect(flotilla.Options{}), t.Context()
	monday := time.Date(2024, 1, 1, 9, 0, 0, 0, time.UTC)
	tuesday := monday.AddDate(0, 0, 1)
	first := must(client.AppendAt(ctx, "room", "log", []byte("helo"), monday))
	second := must(client.AppendAt(ctx, "room", "log", []byte("secret"), tuesday))
	_, err := client.AppendAt(ctx, "room", "log", nil, monday)
	refused(t, err, flotilla.ErrTimeOutOfOrder)
	equal(t, must(client.ReadLog(ctx, "room", "log", flotilla.Since(monday.Add(time.Hour), 1))).Records[0].Position, second)

	must(client.Replace(ctx, "room", "log", first, []byte("hello")))
	marker := must(client.Erase(ctx, "room", "log", second))
	_, err = client.Erase(ctx, "room", "log", second)
	refused(t, err, flotilla.ErrNoSuchRecord)
	hello := flotilla.Record{Position: first, Value: []byte("hello"), Time: monday}
	equal(t, must(client.ReadLatest(ctx, "room", "log", 2)), flotilla.Page{Records: []flotilla.Record{hello}, End: marker})
	var seen []string
	for _, record := range must(client.ReadLog(ctx, "room", "log", flotilla.From(0, 0).WithEdits())).Records {
		seen = append(seen, fmt.Sprint(record.Kind, record.Target))
	}
	equal(t, seen, []string{fmt.Sprint(flotilla.Data, 0), fmt.Sprint(flotilla.Erased, 0), fmt.Sprint(flotilla.Replacement, first), fmt.Sprint(flotilla.Erasure, second)})

	// It is large, so that it goes as a unary call.
	send := flotilla.Batch{Mutations: []flotilla.Mutation{flotilla.Append("log", make([]byte, 200_000))}}
	for _, guard := range []flotilla.Guard{flotilla.Exists("member"), flotilla.LogEndsAt("log", first)} {
		send.Guards = []flotilla.Guard{guard}
		_, err = client.Write(ctx, "room", send)
		refused(t, err, flotilla.ErrGuardFailed)
	}
	failed, _ := errors.AsType[*flotilla.GuardError](err)
	equal(t, failed.Version, marker)
	version := must(client.Put(ctx, "room", "member", nil))
	send.Guards = []flotilla.Guard{flotilla.Exists("member"), flotilla.LogEndsAt("log", marker), {Key: "member", Version: version}}
	must(client.Write(ctx, "room", send))

	must(client.PutWithTTL(ctx, "room", "online", nil, time.Millisecond))
	for err = nil; err == nil; time.Sleep(50 * time.Millisecond) {
		_, err = client.Get(ctx, "room", "online")
	}
	refused(t, err, flotilla.ErrNotFound)
}

func TestRoomsAreListedPagedReadTogetherAndDroppedThoughANodeDies(t *testing.T) {
	cluster := startCluster(t)
	client, ctx := cluster.connect(flotilla.Options{Timeout: time.Minute}), t.Context()
	var rooms []string
	var queries []flotilla.Query
	for i := range 30 {
		room := fmt.Sprintf("room/%02d", i)
		must(client.Write(ctx, room, flotilla.Batch{Mutations: []flotilla.Mutation{
			flotilla.Append("", nil), flotilla.Append("log", []byte(room)),
			flotilla.Put("pin/a", nil), flotilla.Put("pin/b", nil), flotilla.Put("pin/c", nil), flotilla.Put("topic", nil),
		}}))
		rooms, queries = append(rooms, room), append(queries, flotilla.LogQuery(room, "log", flotilla.LogRange{Limit: 1}))
	}
	must(client.Put(ctx, "user/1", "name", nil))
	cluster.signal(rooms[0], true, syscall.SIGKILL)
	equal(t, sorted(t, client.Partitions(ctx, "room/")), rooms)
	equal(t, sorted(t, client.Logs(ctx, rooms[0])), []string{"", "log"})

	answers := client.ReadMany(ctx, append(queries, flotilla.GetQuery("user/1", "age"))...)
	for i, room := range rooms {
		equal(t, string(must(answers[i].Page, answers[i].Err).Records[0].Value), room)
	}
	refused(t, answers[len(rooms)].Err, flotilla.ErrNotFound)

	for reverse, want := range map[bool]string{false: "pin/a pin/b | pin/c | ", true: "pin/c pin/b | pin/a | "} {
		got := ""
		for next := (&flotilla.KeyRange{Prefix: "pin/", Reverse: reverse, Limit: 2}); next != nil; got += "| " {
			page := must(client.ScanPage(ctx, rooms[0], *next))
			for _, item := range page.Items {
				got += item.Key + " "
			}
			next = page.Next
		}
		equal(t, got, want)
	}

	check(t, client.DropLog(ctx, rooms[0], ""))
	check(t, client.DropKeys(ctx, rooms[0], "pin/"))
	check(t, client.DropPartition(ctx, rooms[1]))
	equal(t, sorted(t, client.Logs(ctx, rooms[0])), []string{"log"})
	equal(t, len(must(client.ScanPage(ctx, rooms[0], flotilla.KeyRange{})).Items), 1)
	equal(t, sorted(t, client.Partitions(ctx, "room/")), slices.Delete(rooms, 1, 2))
}
