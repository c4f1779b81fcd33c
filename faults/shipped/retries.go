package shipped

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"flotilla/faults/api"
	"flotilla/faults/check"
)

const (
	// retryBudget is the client's side of the promise that failover sets off no avalanche.
	retryBudget check.Promise = "retry-budget"

	refusingShards = 400
	// Of docs/using/writing-a-client.md's rules, that for a search allows the most: a try for each shard every 0.5 to 1 s.
	retriesPerSecond = 2 * refusingShards
	// A client may hurry for as long as a failover takes, from when its last call first arrived.
	hurry, counted = 4 * time.Second, 4 * time.Second
	clientTimeout  = 10 * time.Second
)

// countRetries has each library make calls to many shards that refuse them all, and counts how often it asks again.
// If isSustained, each shard gets a call every second, and the count begins once the first have timed out.
func (s *stage) countRetries(reason api.Error_Reason, isSustained bool) {
	var players sync.WaitGroup
	for _, p := range s.players {
		if p.IsCommandLine {
			p.verdict.Figure = "-"
			continue
		}
		nodes := startRefusers(reason)
		s.atEnd(nodes.server.Stop)
		session, err := p.start(p.machine, []string{nodes.routes.Nodes[0].Addr})
		if s.note(err); err != nil {
			continue
		}
		s.atEnd(session.close)
		rooms := roomsOn(refusingShards, p.Name)
		callAll := func() {
			for _, r := range rooms {
				go session.append(r.name, "r0", smallBytes, 0)
			}
		}
		players.Go(func() {
			callAll()
			for deadline := time.Now().Add(clientTimeout); nodes.roomCount.Load() < refusingShards; time.Sleep(pace) {
				if time.Now().After(deadline) {
					p.verdict.add(check.WellFormed, "only %d calls were ever sent", nodes.roomCount.Load())
					return
				}
			}
			if isSustained {
				ctx, stop := context.WithCancel(context.Background())
				defer stop()
				go func() {
					for sleep(ctx, time.Second) {
						callAll()
					}
				}()
				time.Sleep(clientTimeout - hurry)
			}
			time.Sleep(hurry)
			before := nodes.attempts.Load()
			time.Sleep(counted)
			rate := float64(nodes.attempts.Load()-before) / counted.Seconds()
			p.verdict.Figure = fmt.Sprintf("%.0f/s", rate)
			if rate > retriesPerSecond {
				p.verdict.add(retryBudget, "the calls to %d shards made %.0f retries a second", refusingShards, rate)
			}
		})
	}
	players.Wait()
}

// Refusers are three nodes that answer pings and give routes, and refuse everything else.
type refusers struct {
	api.UnimplementedStoreServer
	server    *grpc.Server
	routes    *api.RoutesReply
	refusal   *api.Error
	attempts  atomic.Int64
	rooms     sync.Map // Those that have been written to.
	roomCount atomic.Int64
}

func startRefusers(reason api.Error_Reason) *refusers {
	r := &refusers{
		routes:  &api.RoutesReply{ClusterId: 1, Version: 1, ShardCount: refusingShards, EqualShards: refusingShards},
		refusal: &api.Error{Outcome: api.Error_NOT_APPLIED, Reason: reason},
	}
	for shard := range uint32(refusingShards) {
		r.routes.Replicas = append(r.routes.Replicas, 1+shard%3, 1+(shard+1)%3, 1+(shard+2)%3)
	}
	r.server = grpc.NewServer(grpc.UnaryInterceptor(r.unary))
	api.RegisterStoreServer(r.server, r)
	for id := range uint32(3) {
		listener := listen()
		r.routes.Nodes = append(r.routes.Nodes, &api.NodeAddress{Id: id + 1, Addr: listener.Addr().String()})
		go r.server.Serve(listener)
	}
	return r
}

func (r *refusers) unary(ctx context.Context, _ any, info *grpc.UnaryServerInfo, _ grpc.UnaryHandler) (any, error) {
	if info.FullMethod == api.Store_Routes_FullMethodName {
		return r.routes, nil
	}
	r.attempts.Add(1)
	encoded, _ := proto.Marshal(r.refusal)
	grpc.SetTrailer(ctx, metadata.Pairs("flotilla-error-bin", string(encoded)))
	return nil, status.Error(codes.Unavailable, r.refusal.Reason.String())
}

func (r *refusers) Stream(stream api.Store_StreamServer) error {
	for {
		message, err := stream.Recv()
		if err != nil {
			return err
		}
		answer := &api.StreamReply{}
		for _, call := range message.Calls {
			if _, seen := r.rooms.LoadOrStore(string(call.GetBatch().GetPartition())+string(call.GetAppend().GetPartition()), true); !seen {
				r.roomCount.Add(1)
			}
			answer.Replies = append(answer.Replies, &api.Reply{Tag: call.Tag, Result: &api.Reply_Error{Error: r.refusal}})
		}
		r.attempts.Add(int64(len(message.Calls)))
		if err := stream.Send(answer); err != nil {
			return err
		}
	}
}
