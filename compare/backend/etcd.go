package backend

import (
	"context"
	"fmt"
	"strconv"
	"strings"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"

	"compare/wan"
)

// etcd keeps a group's counter at GROUP/n and its items at GROUP/i/ID.
type etcd struct {
	conn *grpc.ClientConn
	kv   pb.KVClient
}

// OpenEtcd is an Open. It moves the leader to where commits are quickest on average.
func OpenEtcd(ctx context.Context, endpoints []Endpoint) ([]Client, error) {
	const leader = wan.Central
	var clients []Client
	var admins []pb.MaintenanceClient
	for _, e := range endpoints {
		conn, err := e.grpc()
		if err != nil {
			return nil, err
		}
		clients = append(clients, &etcd{conn, pb.NewKVClient(conn)})
		admins = append(admins, pb.NewMaintenanceClient(conn))
	}
	for range 30 {
		if steerLeader(ctx, admins, leader) {
			return clients, nil
		}
		time.Sleep(time.Second)
	}
	return nil, fmt.Errorf("etcd: could not make %s the leader", endpoints[leader].Addr)
}

// steerLeader reports whether all members follow member want, and asks any
// other leader to hand over to it.
func steerLeader(ctx context.Context, members []pb.MaintenanceClient, want int) bool {
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	target, err := members[want].Status(ctx, &pb.StatusRequest{})
	if err != nil {
		return false
	}
	agreed := true
	for _, m := range members {
		s, err := m.Status(ctx, &pb.StatusRequest{})
		if err != nil {
			return false
		}
		if s.Leader != target.Header.MemberId {
			agreed = false
			if s.Leader == s.Header.MemberId {
				m.MoveLeader(ctx, &pb.MoveLeaderRequest{TargetID: target.Header.MemberId}) // the next round checks
			}
		}
	}
	return agreed
}

func (c *etcd) Read(ctx context.Context, group string) (int64, error) {
	r, err := c.kv.Range(ctx, &pb.RangeRequest{Key: []byte(group + "/n")})
	if err != nil || len(r.Kvs) == 0 {
		return 0, err
	}
	return strconv.ParseInt(string(r.Kvs[0].Value), 10, 64)
}

func (c *etcd) Begin(ctx context.Context, group string) (Txn, error) {
	n, err := c.Read(ctx, group)
	return Txn{Group: group, Counter: n}, err
}

func (c *etcd) Commit(ctx context.Context, t Txn, item Item) error {
	key := t.Group + "/n"
	// A key's version is its number of puts, so it equals the counter.
	return c.putIf(ctx, key, t.Counter, ErrConflict,
		etcdPut(key, strconv.AppendInt(nil, t.Counter+1, 10)),
		etcdPut(t.Group+"/i/"+item.ID, item.Body))
}

func (c *etcd) Insert(ctx context.Context, group string, item Item) error {
	key := group + "/i/" + item.ID
	return c.putIf(ctx, key, 0, ErrExists, etcdPut(key, item.Body))
}

func (c *etcd) putIf(ctx context.Context, key string, version int64, otherwise error, puts ...*pb.RequestOp) error {
	r, err := c.kv.Txn(ctx, &pb.TxnRequest{
		Compare: []*pb.Compare{{
			Key:         []byte(key),
			Target:      pb.Compare_VERSION,
			Result:      pb.Compare_EQUAL,
			TargetUnion: &pb.Compare_Version{Version: version},
		}},
		Success: puts,
	})
	if err == nil && !r.Succeeded {
		return otherwise
	}
	return err
}

func etcdPut(key string, value []byte) *pb.RequestOp {
	return &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: []byte(key), Value: value}}}
}

func (c *etcd) Dump(ctx context.Context, group string) (n int64, items []Item, err error) {
	r, err := c.kv.Range(ctx, &pb.RangeRequest{Key: []byte(group + "/"), RangeEnd: []byte(group + "0")}) // '0' follows '/'
	if err != nil {
		return 0, nil, err
	}
	for _, kv := range r.Kvs {
		if id, ok := strings.CutPrefix(string(kv.Key), group+"/i/"); ok {
			items = append(items, Item{id, kv.Value})
		} else if n, err = strconv.ParseInt(string(kv.Value), 10, 64); err != nil {
			return 0, nil, err
		}
	}
	return n, items, nil
}

func (c *etcd) Close() { c.conn.Close() }
