// Package client makes single Datastore calls over plain gRPC, and translates
// between entities and the record's cells. It never retries: every request
// that is sent is one that the record knows of.
package client

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"time"

	pb "cloud.google.com/go/datastore/apiv1/datastorepb"
	"google.golang.org/genproto/googleapis/rpc/code"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quorate/check/history"
)

// Node is a connection to one node of the store.
type Node struct {
	Name, Region string
	connection   *grpc.ClientConn
	api          pb.DatastoreClient
	dials        *atomic.Int64
}

// Dial connects lazily, and reconnects eagerly: a node's first moments after a
// restart are among those most worth examining.
func Dial(name, region, endpoint string) (*Node, error) {
	const window = 16 << 20
	dials := new(atomic.Int64)
	connection, err := grpc.NewClient("passthrough:///"+endpoint, append(Credentials(),
		grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
			dials.Add(1)
			return new(net.Dialer).DialContext(ctx, "tcp", address)
		}),
		grpc.WithNoProxy(),
		grpc.WithDisableRetry(),
		grpc.WithInitialWindowSize(window),
		grpc.WithInitialConnWindowSize(window),
		grpc.WithConnectParams(grpc.ConnectParams{
			Backoff:           backoff.Config{BaseDelay: 20 * time.Millisecond, Multiplier: 1, MaxDelay: 20 * time.Millisecond},
			MinConnectTimeout: 5 * time.Second,
		}))...)
	if err != nil {
		return nil, err
	}
	return &Node{name, region, connection, pb.NewDatastoreClient(connection), dials}, nil
}

// Dials counts the attempts to connect. If it is the same after two answers, the node did not restart between them.
func (n *Node) Dials() int64 { return n.dials.Load() }

// Close ends the connection.
func (n *Node) Close() error { return n.connection.Close() }

// call runs one request and says how it ended.
func (n *Node) call(timeout time.Duration, request func(context.Context) error) history.Answer {
	deadline := time.Now().Add(timeout)
	ctx, cancel := context.WithDeadline(context.Background(), deadline)
	defer cancel()
	err := request(ctx)
	result := status.Convert(err)
	answer := history.Answer{At: history.Now(), Node: n.Name, Code: history.Code(code.Code(result.Code()).String()), Message: result.Message()}
	if errors.As(err, new(malformed)) {
		answer.Code = history.Malformed
	}
	// gRPC servers may cancel a call at its deadline, and so beat our own timer.
	if result.Code() == codes.Canceled && time.Until(deadline) < time.Millisecond {
		answer.Code = history.DeadlineExceeded
	}
	return answer
}
