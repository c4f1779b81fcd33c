package main

import (
	"cmp"
	"fmt"
	"math"
	"time"

	gocql "github.com/apache/cassandra-gocql-driver/v2"
)

const cassandraStartLimit = 4 * time.Minute

// The values are random, so compression would only cost CPU. A speculative read would too, on nodes that are all equally busy.
const cassandraTableOptions = `compression = {'enabled': false} AND compaction = {'class': 'UnifiedCompactionStrategy'}
	AND speculative_retry = 'NONE' AND additional_write_policy = 'NONE' AND gc_grace_seconds = 60`

var cassandraTables = [...]string{messages: "chat.messages", cursor: "chat.cursors", history: "chat.history"}

// A cassandraCaller is one session of Apache's Go driver, with one connection to each node, and one for control.
type cassandraCaller struct{ session *gocql.Session }

func dialCassandra(o options) (caller, error) {
	session, err := newCassandraSession(o)
	return cassandraCaller{session}, err
}

func newCassandraSession(o options) (*gocql.Session, error) {
	security, err := clientTLS(o)
	if err != nil {
		return nil, err
	}
	config := gocql.NewCluster(o.ClientAddrs...)
	// Version 5 adds checksums, which TLS has already.
	config.ProtoVersion, config.NumConns, config.Consistency = 4, 1, gocql.Quorum
	config.Timeout, config.WriteCoalesceWaitTime = requestTimeout, 0
	if security != nil {
		config.SslOpts = &gocql.SslOptions{Config: security, EnableHostVerification: true}
	}
	// Every node is a replica of every room, so any coordinator is the best.
	config.PoolConfig.HostSelectionPolicy = gocql.RoundRobinHostPolicy()
	config.Metadata.CacheMode = gocql.Disabled
	config.Events.DisableSchemaEvents = true
	return config.CreateSession()
}

// createCassandra first waits until all three nodes are up.
func createCassandra(o options, m *mix) error {
	schema := []string{`CREATE KEYSPACE IF NOT EXISTS chat WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 3}`,
		`CREATE TABLE IF NOT EXISTS chat.cursors (room int, member int, body blob, PRIMARY KEY (room, member)) WITH ` + cassandraTableOptions}
	for table, ttl := range map[kind]time.Duration{messages: m.MaxAge, history: 0} {
		schema = append(schema, fmt.Sprintf(`CREATE TABLE IF NOT EXISTS %s (room int, id bigint, body blob, PRIMARY KEY (room, id))
			WITH CLUSTERING ORDER BY (id DESC) AND default_time_to_live = %.0f AND %s`, cassandraTables[table], ttl.Seconds(), cassandraTableOptions))
	}
	create := func() error {
		session, err := newCassandraSession(o)
		if err != nil {
			return err
		}
		defer session.Close()
		for _, statement := range schema {
			if err := session.Query(statement).Exec(); err != nil {
				return err
			}
		}
		return session.Query(`SELECT id FROM chat.history WHERE room = 0`).Consistency(gocql.All).Exec()
	}
	err := create()
	for began := time.Now(); err != nil && time.Since(began) < cassandraStartLimit; err = create() {
		time.Sleep(2 * time.Second)
	}
	return err
}

// insertion makes a value's version its timestamp too, so that the newest write of a key wins.
func insertion(v value) (string, []any) {
	if v.kind == cursor {
		return `INSERT INTO chat.cursors (room, member, body) VALUES (?, ?, ?) USING TIMESTAMP ?`, []any{v.room, v.key, v.bytes, int64(v.version)}
	}
	return `INSERT INTO ` + cassandraTables[v.kind] + ` (room, id, body) VALUES (?, ?, ?)`, []any{v.room, int64(v.version), v.bytes}
}

func (c cassandraCaller) write(values []value) (uint64, error) {
	last := values[len(values)-1]
	if len(values) == 1 {
		statement, arguments := insertion(last)
		return last.version, c.session.Query(statement, arguments...).Exec()
	}
	batch := c.session.Batch(gocql.UnloggedBatch)
	for _, v := range values {
		statement, arguments := insertion(v)
		batch.Query(statement, arguments...)
	}
	return last.version, batch.Exec()
}

func (c cassandraCaller) read(p place, before uint64, limit int) ([]value, error) {
	var query *gocql.Query
	if p.kind == cursor {
		query = c.session.Query(`SELECT WRITETIME(body), body FROM chat.cursors WHERE room = ? AND member = ?`, p.room, p.key)
	} else {
		query = c.session.Query(`SELECT id, body FROM `+cassandraTables[p.kind]+` WHERE room = ? AND id < ? LIMIT ?`, p.room, int64(cmp.Or(before, math.MaxInt64)), limit)
	}
	var values []value
	rows := query.Iter()
	for {
		var version int64
		var bytes []byte
		if !rows.Scan(&version, &bytes) {
			return values, rows.Close()
		}
		values = append(values, value{p, uint64(version), bytes})
	}
}
