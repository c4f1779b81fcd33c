package main

import (
	"context"
	"fmt"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/nats-io/nats-server/v2/server"
	"github.com/nats-io/nats.go/jetstream"
)

const (
	// duplicateWindow is how long a message id is remembered: as long as Flotilla's client retries.
	duplicateWindow = 10 * time.Second
	// streamsAtOnce is how many streams a node creates at a time.
	streamsAtOnce = 16
	setupPause    = 50 * time.Millisecond
)

// A shard is a stream, and a room is one of its subjects: "SHARD.ROOM".
func streamName(shard int) string { return "shard" + strconv.Itoa(shard) }

func serverName(node int) string { return "node" + strconv.Itoa(node) }

func jetStreamConfig(spec options) string {
	interval := "sync_interval: always"
	if spec.NoFsync {
		interval = "" // every two minutes
	}
	security := ""
	if spec.Certs != "" {
		security = fmt.Sprintf("tls { cert_file: %[1]q, key_file: %[1]q, ca_file: %[2]q, verify: true, timeout: 30 }",
			filepath.Join(spec.Certs, identityFile), filepath.Join(spec.Certs, trustFile))
	}
	return fmt.Sprintf(`
		server_name: %s
		listen: %q
		disable_sublist_cache: true
		%s
		jetstream {
			store_dir: "."
			%s
		}
		cluster {
			name: peers
			listen: %q
			routes: ["nats://%s"]
			compression: off
			%s
		}`,
		serverName(spec.Index), spec.ClientAddrs[spec.Index], security, interval,
		spec.RaftAddrs[spec.Index], strings.Join(spec.RaftAddrs, `", "nats://`), security)
}

// serveJetStream runs an unmodified nats-server. It is ready once it leads its share of the streams.
func serveJetStream(spec options, ready func()) error {
	opts := &server.Options{NoSigs: true, LogFile: "nats.log"}
	if err := opts.ProcessConfigString(jetStreamConfig(spec)); err != nil {
		return err
	}
	s, err := server.NewServer(opts)
	if err != nil {
		return err
	}
	s.ConfigureLogger()
	s.Start()
	for !s.ReadyForConnections(time.Second) || !s.JetStreamIsCurrent() {
		time.Sleep(setupPause)
	}

	conn, err := connectNATS(spec, spec.ClientAddrs[spec.Index])
	if err != nil {
		return err
	}
	js, err := jetstream.New(conn)
	if err != nil {
		return err
	}
	var tasks sync.WaitGroup
	for task := range streamsAtOnce {
		tasks.Go(func() {
			for shard := spec.Index + task*spec.Nodes; shard < spec.Shards; shard += streamsAtOnce * spec.Nodes {
				for _, config := range streamsOf(spec, shard) {
					createAndLead(s, js, config)
				}
			}
		})
	}
	tasks.Wait()
	conn.Close()
	ready()
	s.WaitForShutdown()
	return nil
}

func streamsOf(spec options, shard int) []jetstream.StreamConfig {
	if spec.Mix != nil {
		return chatStreams(shard, spec)
	}
	return []jetstream.StreamConfig{{Name: streamName(shard), Subjects: []string{strconv.Itoa(shard) + ".*"}}}
}

// createAndLead keeps trying. Whoever started the node gives up in the end.
func createAndLead(s *server.Server, js jetstream.JetStream, config jetstream.StreamConfig) {
	config.Storage, config.Replicas, config.Duplicates = jetstream.FileStorage, replicas, duplicateWindow
	for {
		ctx, cancel := context.WithTimeout(context.Background(), 2*time.Second)
		_, err := js.CreateStream(ctx, config)
		cancel()
		if err == nil {
			break
		}
		time.Sleep(setupPause)
	}
	leads := func() bool { return s.JetStreamIsStreamLeader(server.DEFAULT_GLOBAL_ACCOUNT, config.Name) }
	stepDown := toJSON(server.JSApiLeaderStepdownRequest{Placement: &server.Placement{Preferred: s.Name()}})
	for !leads() {
		js.Conn().Request(fmt.Sprintf(server.JSApiStreamLeaderStepDownT, config.Name), stepDown, time.Second)
		for asked := time.Now(); !leads() && time.Since(asked) < time.Second; {
			time.Sleep(setupPause / 10)
		}
	}
}
