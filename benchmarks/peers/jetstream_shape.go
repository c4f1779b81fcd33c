package main

import (
	"encoding/json"
	"fmt"
	"strconv"
	"time"

	"github.com/nats-io/nats-server/v2/server"
	"github.com/nats-io/nats.go"
	"github.com/nats-io/nats.go/jetstream"
)

// In the shapes a shard is three streams, since its cursors, its messages and its history are each kept by another rule.
func chatStream(shard int, k kind) string { return fmt.Sprintf("chat%d-%d", shard, k) }

func chatStreams(shard int, o options) (configs []jetstream.StreamConfig) {
	for k, config := range []jetstream.StreamConfig{messages: {MaxAge: o.Mix.MaxAge}, cursor: {MaxMsgsPerSubject: 1}, history: {}} {
		config.Name, config.AllowDirect = chatStream(shard, kind(k)), o.DirectGets
		config.Subjects = []string{config.Name + ".>"}
		configs = append(configs, config)
	}
	return configs
}

// A jetStreamCaller has a connection to each node, and sends straight to a stream's first leader.
type jetStreamCaller struct {
	shards int
	direct bool
	nodes  []jetstream.JetStream
}

func dialJetStreamCaller(o options) (caller, error) {
	c := jetStreamCaller{shards: o.Shards, direct: o.DirectGets}
	for _, addr := range o.ClientAddrs {
		conn, err := connectNATS(o, addr)
		if err != nil {
			return nil, err
		}
		js, err := jetstream.New(conn, jetstream.WithPublishAsyncTimeout(requestTimeout), jetstream.WithPublishAsyncMaxPending(jetStreamInFlight))
		if err != nil {
			return nil, err
		}
		c.nodes = append(c.nodes, js)
	}
	return c, nil
}

func connectNATS(o options, addr string) (*nats.Conn, error) {
	security, err := clientTLS(o)
	if err != nil {
		return nil, err
	}
	options := []nats.Option{nats.NoReconnect(), nats.Timeout(30 * time.Second)}
	if security != nil {
		options = append(options, nats.Secure(security))
	}
	return nats.Connect(addr, options...)
}

func (c jetStreamCaller) locate(p place) (leader jetstream.JetStream, stream, subject string) {
	shard := int(mix64(uint64(p.room)) % uint64(c.shards))
	stream = chatStream(shard, p.kind)
	return c.nodes[shard%len(c.nodes)], stream, stream + "." + strconv.Itoa(p.room) + "." + strconv.Itoa(p.key)
}

func (c jetStreamCaller) write(values []value) (version uint64, err error) {
	var futures []jetstream.PubAckFuture
	for _, v := range values {
		js, _, subject := c.locate(v.place)
		// Its proof serves as a request id.
		id := fmt.Sprintf("%x", v.bytes[len(v.bytes)-8:])
		future, err := js.PublishAsync(subject, v.bytes, jetstream.WithMsgID(id), jetstream.WithRetryAttempts(0))
		if err != nil {
			return 0, err
		}
		futures = append(futures, future)
	}
	for _, future := range futures {
		select {
		case ack := <-future.Ok():
			version = ack.Sequence
		case err = <-future.Err():
		}
	}
	return version, err
}

// read gives only the last record, since no call reads a subject backwards.
func (c jetStreamCaller) read(p place, _ uint64, _ int) ([]value, error) {
	js, stream, subject := c.locate(p)
	if c.direct {
		return getFromAnyReplica(js.Conn(), p, stream, subject)
	}
	reply, err := js.Conn().Request(fmt.Sprintf(server.JSApiMsgGetT, stream), toJSON(server.JSApiMsgGetRequest{LastFor: subject}), requestTimeout)
	if err != nil {
		return nil, err
	}
	var got server.JSApiMsgGetResponse
	switch err := json.Unmarshal(reply.Data, &got); {
	case err != nil:
		return nil, err
	case got.Error == nil:
		return []value{{p, got.Message.Sequence, got.Message.Data}}, nil
	case got.Error.ErrCode == uint16(server.JSNoMessageFoundErr):
		return nil, nil
	}
	return nil, got.Error
}

func getFromAnyReplica(conn *nats.Conn, p place, stream, subject string) ([]value, error) {
	reply, err := conn.Request(fmt.Sprintf(server.JSDirectGetLastBySubjectT, stream, subject), nil, requestTimeout)
	if err != nil || reply.Header.Get("Status") == "404" {
		return nil, err
	}
	sequence, err := strconv.ParseUint(reply.Header.Get(server.JSSequence), 10, 64)
	return []value{{p, sequence, reply.Data}}, err
}
