package backend

import (
	"context"
	"errors"
	"fmt"
	"net"
	"time"

	"github.com/gocql/gocql"

	"compare/wan"
)

// cassandra keeps a group in one partition, with the counter a static column.
type cassandra struct{ session *gocql.Session }

// Reads are SERIAL. Writes are lightweight transactions at SERIAL whose commit
// phase is not awaited (ANY), which paxos_state_purging: repaired makes safe.
const (
	serialRead  = gocql.Consistency(gocql.Serial)
	commitLevel = gocql.Any
)

// OpenCassandra is an Open.
func OpenCassandra(ctx context.Context, endpoints []Endpoint) ([]Client, error) {
	var clients []Client
	for _, e := range endpoints {
		host, _, err := net.SplitHostPort(e.Addr)
		if err != nil {
			return nil, err
		}
		cfg := gocql.NewCluster(e.Addr)
		cfg.Dialer = e.Netns
		cfg.HostFilter = gocql.WhiteListHostFilter(host)
		cfg.ProtoVersion = 4
		cfg.Timeout = 15 * time.Second
		cfg.SerialConsistency = gocql.Serial
		cfg.DefaultTimestamp = false
		cfg.WriteCoalesceWaitTime = 0
		s, err := cfg.CreateSession()
		if err != nil {
			return nil, err
		}
		clients = append(clients, &cassandra{s})
	}

	replication := "'class': 'NetworkTopologyStrategy'"
	for _, dc := range wan.Regions {
		replication += fmt.Sprintf(", '%s': 1", dc)
	}
	for _, ddl := range []string{
		`CREATE KEYSPACE IF NOT EXISTS compare WITH replication = {` + replication + `}`,
		`CREATE TABLE IF NOT EXISTS compare.groups
			(grp text, id text, n bigint static, body blob, PRIMARY KEY (grp, id))`,
	} {
		if err := clients[0].(*cassandra).await(ctx, ddl); err != nil {
			return nil, err
		}
	}
	for _, c := range clients {
		if err := c.(*cassandra).await(ctx, `SELECT n FROM compare.groups WHERE grp = 'ready'`); err != nil {
			return nil, err
		}
	}
	return clients, nil
}

// await repeats a statement until it succeeds at ALL, for a minute at most.
func (c *cassandra) await(ctx context.Context, stmt string) (err error) {
	for range 60 {
		if err = c.query(ctx, gocql.All, stmt).Exec(); err == nil || ctx.Err() != nil {
			break
		}
		time.Sleep(time.Second)
	}
	return err
}

func (c *cassandra) query(ctx context.Context, level gocql.Consistency, stmt string, args ...any) *gocql.Query {
	return c.session.Query(stmt, args...).WithContext(ctx).Consistency(level)
}

func (c *cassandra) Read(ctx context.Context, group string) (n int64, err error) {
	err = c.query(ctx, serialRead, `SELECT DISTINCT n FROM compare.groups WHERE grp = ?`, group).Scan(&n)
	if errors.Is(err, gocql.ErrNotFound) {
		return 0, nil
	}
	return n, err
}

func (c *cassandra) Begin(ctx context.Context, group string) (Txn, error) {
	n, err := c.Read(ctx, group)
	return Txn{Group: group, Counter: n}, err
}

func (c *cassandra) Commit(ctx context.Context, t Txn, item Item) error {
	var old any // a new group's counter is null
	if t.Counter > 0 {
		old = t.Counter
	}
	return c.lwt(ctx, ErrConflict, `UPDATE compare.groups SET n = ?, body = ? WHERE grp = ? AND id = ? IF n = ?`,
		t.Counter+1, item.Body, t.Group, item.ID, old)
}

func (c *cassandra) Insert(ctx context.Context, group string, item Item) error {
	return c.lwt(ctx, ErrExists, `INSERT INTO compare.groups (grp, id, body) VALUES (?, ?, ?) IF NOT EXISTS`,
		group, item.ID, item.Body)
}

func (c *cassandra) lwt(ctx context.Context, otherwise error, stmt string, args ...any) error {
	applied, err := c.query(ctx, commitLevel, stmt, args...).MapScanCAS(map[string]any{})
	if err == nil && !applied {
		return otherwise
	}
	return err
}

func (c *cassandra) Dump(ctx context.Context, group string) (n int64, items []Item, err error) {
	rows := c.query(ctx, serialRead, `SELECT n, id, body FROM compare.groups WHERE grp = ?`, group).PageSize(0).Iter()
	for {
		var item Item
		if !rows.Scan(&n, &item.ID, &item.Body) {
			return n, items, rows.Close()
		}
		items = append(items, item)
	}
}

func (c *cassandra) Close() { c.session.Close() }
