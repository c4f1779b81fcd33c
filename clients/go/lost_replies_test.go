package flotilla_test

// Every method that changes anything says that its outcome is unknown if its reply is lost.

import (
	"bytes"
	"errors"
	"net"
	"reflect"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	flotilla "flotilla.example/flotilla.git/clients/go"
)

const mark = "doubtful"

// Any other method is called as a change, so a new one needs no entry to be tested.
var changeNothing = strings.Fields(`Close Glimpse Get Scan ScanRange ScanPage ReadLog ReadLatest ReadFrom ReadBefore ReadMany
	Logs Partitions Follow Watch WatchPrefix Subscribe Subscriptions Changes Group Groups`)

// relayTo stands in for the node. Once a connection has carried the mark, its replies are dropped.
func relayTo(t *testing.T, node string) (addr string, marked chan struct{}) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	t.Cleanup(func() { listener.Close() })
	addr, marked = listener.Addr().String(), make(chan struct{})
	tell := sync.OnceFunc(func() { close(marked) })
	pass := func(from, to net.Conn, isMarked *atomic.Bool, isReplies bool) {
		defer to.Close()
		for buffer := make([]byte, 1<<16); ; {
			count, err := from.Read(buffer)
			if err != nil {
				return
			} else if bytes.Contains(buffer[:count], []byte(mark)) {
				isMarked.Store(true)
				tell()
			}
			if !isReplies || !isMarked.Load() {
				to.Write(bytes.ReplaceAll(buffer[:count], []byte(node), []byte(addr)))
			}
		}
	}
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			if far, err := net.Dial("tcp", node); err == nil {
				isMarked := new(atomic.Bool)
				go pass(near, far, isMarked, false)
				go pass(far, near, isMarked, true)
			}
		}
	}()
	return addr, marked
}

func TestAChangeIsInDoubtOnceItHasBeenSent(t *testing.T) {
	node, tested := startCluster(t, "--nodes", "1").addrs()[0], 0
	batch := flotilla.Batch{Mutations: []flotilla.Mutation{flotilla.Delete("key")}}
	given := []any{t.Context(), mark, time.Hour, batch, []flotilla.PartitionBatch{{Partition: mark, Batch: batch}}}
	for method := range reflect.TypeFor[*flotilla.Client]().Methods() {
		if slices.Contains(changeNothing, method.Name) {
			continue
		}
		addr, marked := relayTo(t, node)
		client := connectWithTimeout(t, addr, time.Minute)
		arguments := []reflect.Value{reflect.ValueOf(client)}
		for at := 1; at < method.Type.NumIn(); at++ {
			argument := reflect.Zero(method.Type.In(at))
			for _, it := range given {
				if reflect.TypeOf(it).AssignableTo(method.Type.In(at)) {
					argument = reflect.ValueOf(it)
				}
			}
			arguments = append(arguments, argument)
		}
		go func() {
			<-marked
			client.Close()
		}()
		call := method.Func.Call
		if method.Type.IsVariadic() {
			call = method.Func.CallSlice
		}
		results := call(arguments)
		err, _ := results[len(results)-1].Interface().(error)
		if outcomes, isMany := results[0].Interface().([]flotilla.Outcome); isMany {
			err = outcomes[0].Err
		}
		if tested++; !errors.Is(err, flotilla.ErrOutcomeUnknown) {
			t.Errorf("%s ended with %v", method.Name, err)
		}
	}
	equal(t, tested > 15, true)
}
