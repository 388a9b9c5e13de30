// Package client makes single Datastore calls over plain gRPC, and translates
// between entities and the record's cells. It never retries: every request
// that is sent is one that the record knows of.
package client

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	pb "cloud.google.com/go/datastore/apiv1/datastorepb"
	"google.golang.org/genproto/googleapis/rpc/code"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quorate/check/history"
)

// connectionsToANode is how many connections a Node has. The store gives each connection to one of
// its workers, so the calls of one transaction arrive on different workers.
const connectionsToANode = 4

// Node is a client of one node of the store. It sends each call on a connection that is chosen at random.
type Node struct {
	Name, Region string
	connections  []*grpc.ClientConn
}

// Dial connects lazily, and reconnects eagerly: a node's first moments after a
// restart are among those most worth examining.
func Dial(name, region, endpoint string) (*Node, error) {
	node := &Node{Name: name, Region: region}
	for range connectionsToANode {
		c, err := connect(endpoint)
		if err != nil {
			return nil, errors.Join(err, node.Close())
		}
		node.connections = append(node.connections, c)
	}
	return node, nil
}

func connect(endpoint string) (*grpc.ClientConn, error) {
	const window = 16 << 20
	return grpc.NewClient("passthrough:///"+endpoint, append(Credentials(),
		grpc.WithNoProxy(),
		grpc.WithDisableRetry(),
		grpc.WithInitialWindowSize(window),
		grpc.WithInitialConnWindowSize(window),
		grpc.WithConnectParams(grpc.ConnectParams{
			Backoff:           backoff.Config{BaseDelay: 20 * time.Millisecond, Multiplier: 1, MaxDelay: 20 * time.Millisecond},
			MinConnectTimeout: 5 * time.Second,
		}))...)
}

func (n *Node) anyConnection() *grpc.ClientConn { return n.connections[rand.IntN(len(n.connections))] }

func (n *Node) api() pb.DatastoreClient { return pb.NewDatastoreClient(n.anyConnection()) }

// Close ends the connections.
func (n *Node) Close() (err error) {
	for _, c := range n.connections {
		err = errors.Join(err, c.Close())
	}
	return err
}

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
