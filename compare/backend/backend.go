// Package backend puts the stores behind one interface. A group (one user's
// data, or a shared calendar) is a counter and a set of items.
package backend

import (
	"context"
	"errors"
	"net"

	"go.mongodb.org/mongo-driver/v2/mongo"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"compare/wan"
)

// These two errors mean that the call wrote nothing. After any other error,
// the outcome of a write is unknown.
var (
	ErrConflict = errors.New("conflict")
	ErrExists   = errors.New("item exists")
)

// Client talks to one region's server. Every call is linearizable, none is
// retried, and all are safe for concurrent use.
type Client interface {
	// Read returns the group's counter, 0 for a new group.
	Read(ctx context.Context, group string) (int64, error)
	// Begin is the read of a read-modify-write.
	Begin(ctx context.Context, group string) (Txn, error)
	// Commit atomically adds one to the counter and stores the item, if the
	// counter is still t.Counter.
	Commit(ctx context.Context, t Txn, item Item) error
	// Insert stores the item if the group has none with its ID.
	Insert(ctx context.Context, group string, item Item) error
	// Dump returns the group's counter and items from one snapshot.
	Dump(ctx context.Context, group string) (int64, []Item, error)
	Close()
}

// Txn is what a read-modify-write has read.
type Txn struct {
	Group   string
	Counter int64
	// Provisional says that Counter may be stale, unless the commit succeeds.
	Provisional bool
	handle      []byte // Datastore's transaction
	session     *mongo.Session
}

// Home is the region of the group's user, with which its name begins.
func Home(group string) int { return int(group[0] - '0') }

// Item is a message or an event.
type Item struct {
	ID   string
	Body []byte
}

// Endpoint is one region's server.
type Endpoint struct {
	Addr  string
	Netns *wan.Netns
}

// Open prepares a store, and returns a client for each region.
type Open func(ctx context.Context, endpoints []Endpoint) ([]Client, error)

func (e Endpoint) grpc() (*grpc.ClientConn, error) {
	return grpc.NewClient("passthrough:///"+e.Addr,
		grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(1<<30)),
		grpc.WithContextDialer(func(ctx context.Context, addr string) (net.Conn, error) {
			return e.Netns.DialContext(ctx, "tcp", addr)
		}))
}
