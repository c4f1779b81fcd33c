package shipped

import (
	"cmp"
	"context"
	"errors"
	"math"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"flotilla/faults/api"
	"flotilla/faults/check"
	"flotilla/faults/cluster"
	"flotilla/faults/history"
	"flotilla/faults/network"
)

const shardsPerNode = 2

// A Suite is what every scenario shares.
type Suite struct {
	Binary  string
	Clients []Client
	Network *network.Network
	Hold    time.Duration // How long a fault lasts. Over 5 s, or waiting it out would pass.
}

// A stage is one scenario's cluster, and a machine for each client.
type stage struct {
	*Suite
	nodes []*cluster.Node
	addrs []string // What clients are given.
	// Libraries are given only the first, and must learn of the others.
	oneSeed bool
	players []*player
	outage  outage

	loading context.Context
	callers sync.WaitGroup
	cleanup []func() error
	errs    []error
}

type player struct {
	Client
	machine  *network.Machine
	session  session
	rooms    []*room
	tourists []*tourist
	verdict  Verdict
}

// Play runs a scenario against all the clients at once. It leaves the nodes' logs in dir.
func (suite *Suite) Play(scenario Scenario, dir string) (verdicts []Verdict, err error) {
	s := &stage{Suite: suite}
	defer func() {
		for i := range s.cleanup {
			s.note(s.cleanup[len(s.cleanup)-1-i]())
		}
		err = errors.Join(append(s.errs, err)...)
	}()
	for _, client := range suite.Clients {
		machine, err := suite.Network.NewMachine()
		if err != nil {
			return nil, err
		}
		s.atEnd(machine.Close)
		s.players = append(s.players, &player{Client: client, machine: machine, verdict: Verdict{Client: client.Name}})
	}
	if scenario.refusal != 0 {
		s.countRetries(scenario.refusal, scenario.isSustained)
	} else if err := s.playOnCluster(scenario, dir); err != nil {
		return nil, err
	}
	for _, p := range s.players {
		verdicts = append(verdicts, p.verdict)
	}
	return verdicts, nil
}

func (s *stage) playOnCluster(scenario Scenario, dir string) error {
	count := cmp.Or(scenario.nodes, 3)
	shape := cluster.Options{
		Binary: s.Binary, Dir: dir, Nodes: count, Shards: shardsPerNode * count, RackSize: count / 3,
		Config: "memory = '512 MiB'\nlog_cap = '64 MiB'\n", Loops: []int{0, 2, 3},
	}
	nodes, err := cluster.Start(shape, history.NewRecorder(0))
	s.cleanup = append(s.cleanup, nodes.Close)
	if err != nil {
		return err
	}
	s.nodes, s.addrs = nodes.Members, cluster.Addrs(nodes.Members)
	var stop context.CancelFunc
	s.loading, stop = context.WithCancel(context.Background())
	scenario.play(s)
	s.mend()
	time.Sleep(time.Second)
	stop()
	s.callers.Wait()

	for deadline := time.Now().Add(2 * check.ResumeWithin); !s.allAreFollowed() && time.Now().Before(deadline); {
		time.Sleep(pace)
	}
	return s.judge(s.nodes[count-1].Addr)
}

func (s *stage) note(err error) { s.errs = append(s.errs, err) }

func (s *stage) atEnd(undo func()) {
	s.cleanup = append(s.cleanup, func() error { undo(); return nil })
}

// begin starts the clients, each with a caller and a follower on every shard. It returns once every
// caller has had an answer.
func (s *stage) begin() {
	var starting sync.WaitGroup
	for _, p := range s.players {
		addrs, pace := s.addrs, pace
		if p.IsCommandLine {
			pace = commandLinePace
		} else if s.oneSeed {
			addrs = addrs[:1]
		}
		var err error
		if p.session, err = p.start(p.machine, addrs); err != nil {
			panic(err) // No scenario could be played.
		}
		s.atEnd(p.session.close)
		p.rooms = roomsOn(shardsPerNode*len(s.nodes), p.Name)
		for _, r := range p.rooms {
			r.follow(p.session)
			starting.Add(1)
			s.callers.Go(func() {
				r.read(p.session)
				starting.Done()
				r.chat(s.loading, p.session, pace)
			})
		}
	}
	starting.Wait()
	time.Sleep(time.Second)
}

// inBulkyRoom gives each client one more room, and waits for all to have done their part in it.
func (s *stage) inBulkyRoom(part func(*player, *room)) {
	var parts sync.WaitGroup
	for _, p := range s.players {
		r := &room{name: p.Name + "/bulky", isBulky: true}
		p.rooms = append(p.rooms, r)
		parts.Go(func() { part(p, r) })
	}
	parts.Wait()
}

func (s *stage) allAreFollowed() bool {
	for _, p := range s.players {
		for _, r := range p.rooms {
			if !r.isFollowed() {
				return false
			}
		}
	}
	return true
}

// judge reads the logs with plain stubs, so that no client vouches for itself.
func (s *stage) judge(addr string) error {
	conn, err := grpc.NewClient("passthrough:///"+addr, grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithNoProxy(), grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(math.MaxInt32)))
	if err != nil {
		return err
	}
	defer conn.Close()
	for _, p := range s.players {
		for _, t := range p.tourists {
			p.verdict.Violations = append(p.verdict.Violations, t.verdict.Violations...)
			p.verdict.longest = max(p.verdict.longest, t.verdict.longest)
		}
		for _, r := range p.rooms {
			log, err := readLog(api.NewStoreClient(conn), r.name)
			if err != nil {
				return err
			}
			p.verdict.judge(r, log, s.outage)
		}
	}
	return nil
}

func readLog(store api.StoreClient, room string) (log []answer, _ error) {
	from := &api.ReadRequest_From{}
	for more := true; more; {
		page, err := store.Read(context.Background(), &api.ReadRequest{Partition: []byte(room), Log: []byte(logName), Range: from})
		if err != nil {
			return nil, err
		}
		for _, record := range page.Records {
			log, from.From = append(log, answer{outcome: ok, position: record.Position, text: labelOf(string(record.Value))}), record.Position+1
		}
		more = page.More
	}
	return log, nil
}
