// Package client makes single Datastore calls over gRPC and HTTP/1.1, and translates
// between entities and the record's cells. Nothing is retried unseen: every request
// that is sent is one that the record knows of.
package client

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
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

// Address is where a node or a gateway takes calls.
type Address struct {
	Name, Region, Endpoint string
	// Host may be nil for a node.
	Host *Host
	// HTTP sends some calls as protobuf over HTTP/1.1.
	HTTP bool
	// Plain marks a node of another cluster, which has neither TLS nor tokens.
	Plain bool
}

// Node is a client of one node or gateway. It sends each call on a connection that is chosen at random.
type Node struct {
	Address
	access access
	asJava blocking
	// connections has one more at its end, on which the client passes for ndb.
	connections []*grpc.ClientConn
}

// Dial connects lazily, and reconnects eagerly: a node's first moments after a
// restart are among those most worth examining.
func Dial(address Address) (*Node, error) {
	node := &Node{Address: address, access: toNodes, asJava: newBlocking()}
	if node.Host = cmp.Or(node.Host, &Host{}); node.Host.Gateway || node.Plain {
		node.access = toGateways
	}
	for _, agent := range append(make([]string, connectionsToANode), ndbAgent) {
		c, err := node.connect(agent)
		if err != nil {
			return nil, errors.Join(err, node.Close())
		}
		node.connections = append(node.connections, c)
	}
	return node, nil
}

func (n *Node) connect(agent string) (*grpc.ClientConn, error) {
	const window = 16 << 20
	return grpc.NewClient("passthrough:///"+n.Endpoint, append(slices.Clone(n.access.options),
		grpc.WithUserAgent(agent),
		grpc.WithNoProxy(),
		grpc.WithDisableRetry(),
		grpc.WithInitialWindowSize(window),
		grpc.WithInitialConnWindowSize(window),
		grpc.WithConnectParams(grpc.ConnectParams{
			Backoff:           backoff.Config{BaseDelay: 20 * time.Millisecond, Multiplier: 1, MaxDelay: 20 * time.Millisecond},
			MinConnectTimeout: 5 * time.Second,
		}))...)
}

// Close ends the connections.
func (n *Node) Close() (err error) {
	for _, c := range n.connections {
		err = errors.Join(err, c.Close())
	}
	return err
}

// Request makes the requests of one call.
type Request = func(context.Context, pb.DatastoreClient) error

// Call runs one request and says how it ended.
func (n *Node) Call(timeout time.Duration, request Request) history.Answer {
	return n.callAs(Library{}, timeout, request)
}

func (n *Node) callAs(library Library, timeout time.Duration, request Request) history.Answer {
	// HTTP is the default of Java's library.
	c := &channel{node: n, library: library, overHTTP: n.HTTP && (library.Name == java.Name) != (rand.IntN(10) == 0)}
	sent := history.Now()
	deadline := time.Now().Add(timeout)
	ctx, cancel := context.WithDeadline(context.Background(), deadline)
	defer cancel()
	err := request(ctx, pb.NewDatastoreClient(c))
	result := status.Convert(err)
	answer := history.Answer{Sent: sent, Deadline: sent + int64(timeout), At: history.Now(), Node: n.Name, HTTP: c.overHTTP, NoReply: c.noReply, Stranger: c.stranger,
		Code: history.Code(code.Code(result.Code()).String()), Message: result.Message()}
	if errors.As(err, new(malformed)) {
		answer.Code = history.Malformed
	}
	// gRPC servers may cancel a call at its deadline, and so beat our own timer.
	if result.Code() == codes.Canceled && time.Until(deadline) < time.Millisecond {
		answer.Code = history.DeadlineExceeded
	}
	return answer
}
