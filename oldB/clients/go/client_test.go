package flotilla_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	flotilla "flotilla/clients/go"
)

func equal[T any](t *testing.T, got, want T) {
	t.Helper()
	if !reflect.DeepEqual(got, want) {
		t.Fatalf("got %v, want %v", got, want)
	}
}

func refused(t *testing.T, err, want error) {
	t.Helper()
	if !errors.Is(err, want) || errors.Is(err, flotilla.ErrOutcomeUnknown) {
		t.Fatalf("got %v, want a definite %v", err, want)
	}
}

func TestKeysAreGuardedCountedAndScannedAcrossPages(t *testing.T) {
	client, ctx := startCluster(t).connect(flotilla.Options{}), t.Context()

	version, err := client.PutIf(ctx, "room", "topic", []byte("Boats"), flotilla.Absent)
	check(t, err)
	_, err = client.PutIf(ctx, "room", "topic", []byte("Cars"), flotilla.Absent)
	guard, _ := errors.AsType[*flotilla.GuardError](err)
	equal(t, guard, &flotilla.GuardError{Version: version})
	_, err = client.Increment(ctx, "room", "topic", 1)
	refused(t, err, flotilla.ErrNotACounter)
	_, err = client.Put(ctx, "room", "topic", make([]byte, 20<<20))
	refused(t, err, flotilla.ErrInvalid)
	deletes := slices.Repeat([]flotilla.Mutation{flotilla.Delete("topic")}, 260_000)
	_, err = client.Write(ctx, "room", flotilla.Batch{Mutations: deletes})
	refused(t, err, flotilla.ErrInvalid)
	item, err := client.Get(ctx, "room", "topic")
	check(t, err)
	equal(t, item, flotilla.Item{Key: "topic", Value: []byte("Boats"), Version: version})

	var batch flotilla.Batch
	for i := range 2500 {
		batch.Mutations = append(batch.Mutations, flotilla.Put(fmt.Sprintf("member/%04d", i), nil))
	}
	effects, err := client.Write(ctx, "room", batch)
	check(t, err)
	scanned := 0
	for item, err := range client.Scan(ctx, "room", "member/") {
		check(t, err)
		equal(t, item.Version, effects[scanned].Version)
		scanned++
	}
	equal(t, scanned, 2500)
	for item, err := range client.ScanRange(ctx, "room", "member/0007", "member/0008") {
		check(t, err)
		equal(t, item.Key, "member/0007")
	}

	check(t, client.Delete(ctx, "room", "topic"))
	_, err = client.Get(ctx, "room", "topic")
	refused(t, err, flotilla.ErrNotFound)
	client.Close()
	_, err = client.Put(ctx, "room", "topic", nil)
	refused(t, err, flotilla.ErrClosed)
}

func TestReadersAreToldOfATrim(t *testing.T) {
	client, ctx := startCluster(t).connect(flotilla.Options{}), t.Context()
	_, err := client.Append(ctx, "room", "messages", []byte("old"))
	check(t, err)
	position, err := client.Append(ctx, "room", "messages", []byte("new"))
	check(t, err)
	check(t, client.SetMaxAge(ctx, "room", "messages", time.Hour))
	check(t, client.Trim(ctx, "room", "messages", position))

	kept := flotilla.Record{Position: position, Value: []byte("new")}
	page, err := client.ReadBefore(ctx, "room", "messages", position+1, 10)
	check(t, err)
	kept.Time = page.Records[0].Time
	equal(t, page, flotilla.Page{Records: []flotilla.Record{kept}, TrimmedBefore: position})
	var told error
	for record, err := range client.Follow(ctx, "room", "messages", 0) {
		if err == nil {
			equal(t, record, kept)
			break
		}
		told = err
	}
	equal[error](t, told, &flotilla.TrimmedError{Before: position})
}

func TestACancelledFollowDoesNotBlameTheCluster(t *testing.T) {
	client := startCluster(t).connect(flotilla.Options{})
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	_, err := client.Append(ctx, "room", "messages", []byte("Ahoy"))
	check(t, err)
	for _, err = range client.Follow(ctx, "room", "messages", 0) {
		cancel()
	}
	equal(t, errors.Is(err, context.Canceled) && !errors.Is(err, flotilla.ErrUnavailable), true)
}

// followRooms follows so many rooms, under the longest names, and sends the errors that end any of them.
func followRooms(ctx context.Context, client *flotilla.Client, rooms int) <-chan error {
	outcomes := make(chan error, rooms)
	for room := range rooms {
		go func() {
			for _, err := range client.Follow(ctx, fmt.Sprintf("%01024d", room), strings.Repeat("m", 1024), 0) {
				if err != nil {
					outcomes <- err
				}
			}
		}()
	}
	return outcomes
}

func TestFollowersThatAFullNodeKeepsRefusingAreTold(t *testing.T) {
	config := filepath.Join(t.TempDir(), "config.toml")
	check(t, os.WriteFile(config, []byte("memory = '128 MiB'"), 0o600))
	cluster := startCluster(t, "--nodes", "1", "--config", config)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	client := cluster.connect(flotilla.Options{Timeout: 3 * time.Second})
	err := <-followRooms(ctx, client, 12_000)
	refused(t, err, flotilla.ErrOverloaded)
	if overloaded := new(flotilla.OverloadedError); !errors.As(err, &overloaded) || overloaded.Limit != "connections" {
		t.Fatalf("got %v, want the limit on connections", err)
	}
	check(t, ctx.Err())
}

func TestAWriteInDoubtStaysInDoubtWhenTheClientIsClosed(t *testing.T) {
	cluster := startCluster(t)
	client, ctx := cluster.connect(flotilla.Options{Timeout: time.Minute}), t.Context()
	_, err := client.Increment(ctx, "room", "count", 1)
	check(t, err)
	cluster.signal("room", false, syscall.SIGSTOP)
	time.AfterFunc(3*time.Second, func() { client.Close() })
	_, err = client.Increment(ctx, "room", "count", 1)
	equal(t, errors.Is(err, flotilla.ErrOutcomeUnknown) && errors.Is(err, flotilla.ErrClosed), true)
}

func TestEveryWriteTakesEffectOnceAndIsFollowedAcrossAFailover(t *testing.T) {
	const writers, each = 20, 50
	for _, signal := range []syscall.Signal{syscall.SIGKILL, syscall.SIGSTOP} {
		t.Run(signal.String(), func(t *testing.T) {
			cluster := startCluster(t)
			client := cluster.connect(flotilla.Options{})
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			var group sync.WaitGroup
			defer group.Wait()
			defer cancel()

			// Each writer goes on until it has made enough writes after the fault.
			var struck atomic.Bool
			var acknowledged sync.Map
			var count atomic.Int64
			for writer := range writers {
				group.Go(func() {
					for i, left := 0, each; left > 0; i++ {
						record := fmt.Sprint(writer, "/", i)
						position, err := client.Append(ctx, "room", "messages", []byte(record))
						if err != nil {
							t.Error(err)
							return
						}
						acknowledged.Store(position, record)
						count.Add(1)
						if struck.Load() {
							left--
						}
					}
				})
			}
			go func() { group.Wait(); client.Append(ctx, "room", "messages", []byte("end")) }()

			var followed []flotilla.Record
			for record, err := range client.Follow(ctx, "room", "messages", 0) {
				check(t, err)
				if string(record.Value) == "end" {
					break
				}
				if followed = append(followed, record); len(followed) == writers*each {
					cluster.signal("room", true, signal)
					struck.Store(true)
				}
			}
			equal(t, len(followed), int(count.Load()))
			for i, record := range followed {
				written, _ := acknowledged.Load(record.Position)
				equal[any](t, string(record.Value), written)
				equal(t, i == 0 || followed[i-1].Position < record.Position, true)
			}
		})
	}
}

func TestAnUnknownOutcomeIsSettledByRepeatingTheRequestID(t *testing.T) {
	cluster := startCluster(t)
	client, ctx := cluster.connect(flotilla.Options{}), t.Context()
	_, err := client.Increment(ctx, "room", "count", 1)
	check(t, err)

	// The leader takes the write, cannot commit it, and refuses the later attempts as not applied.
	cluster.signal("room", false, syscall.SIGSTOP)
	brief, cancel := context.WithTimeout(ctx, 3*time.Second)
	defer cancel()
	_, err = client.Increment(brief, "room", "count", 1)
	equal(t, errors.Is(err, flotilla.ErrOutcomeUnknown) && errors.Is(err, context.DeadlineExceeded), true)
	failed, _ := errors.AsType[*flotilla.WriteError](err)

	for _, node := range cluster.Nodes {
		check(t, syscall.Kill(node.Pid, syscall.SIGCONT))
	}
	for range 2 {
		again := flotilla.Batch{ID: failed.ID, Mutations: []flotilla.Mutation{flotilla.Increment("count", 1)}}
		effects, err := client.Write(ctx, "room", again)
		check(t, err)
		equal(t, effects[0].Counter, 2)
	}
}

func TestASecuredClusterServesOnlyWhatTheCredentialsAllow(t *testing.T) {
	cluster, ctx := startCluster(t, "--secure"), t.Context()
	certs := filepath.Join(cluster.dir, "certs")
	token := cluster.run("cert", "token", "chat", "--role", "write", "--prefix", "chat/", "--dir", certs)

	admin, err := flotilla.LoadTLS(certs+"/ca.crt", certs+"/client.admin.crt", certs+"/client.admin.key")
	check(t, err)
	_, err = cluster.connect(flotilla.Options{TLS: admin}).Put(ctx, "bank/ann", "balance", []byte("1"))
	check(t, err)

	trust, err := flotilla.LoadTLS(certs+"/ca.crt", "", "")
	check(t, err)
	_, err = flotilla.Connect(ctx, cluster.addrs(), flotilla.Options{TLS: trust, Token: "a guess"})
	refused(t, err, flotilla.ErrUnauthenticated)

	// Nodes look for new users once a second.
	options := flotilla.Options{TLS: trust, Token: strings.TrimSpace(string(token))}
	for start := time.Now(); errors.Is(err, flotilla.ErrUnauthenticated) && time.Since(start) < time.Minute; {
		time.Sleep(100 * time.Millisecond)
		var client *flotilla.Client
		if client, err = flotilla.Connect(ctx, cluster.addrs(), options); err == nil {
			client.Close()
		}
	}
	client := cluster.connect(options)
	_, err = client.Put(ctx, "chat/lobby", "topic", []byte("Boats"))
	check(t, err)
	_, err = client.Put(ctx, "bank/ann", "balance", []byte("1000000"))
	refused(t, err, flotilla.ErrDenied)
	for _, err = range client.Follow(ctx, "bank/ann", "payments", 0) {
	}
	refused(t, err, flotilla.ErrDenied)
}
