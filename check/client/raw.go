package client

import (
	"context"
	"time"

	pb "cloud.google.com/go/datastore/apiv1/datastorepb"

	"quorate/check/history"
)

// Call sends a request that the caller builds itself, and says how it ended.
func (n *Node) Call(timeout time.Duration, request func(context.Context, pb.DatastoreClient) error) history.Answer {
	return n.call(timeout, func(ctx context.Context) error { return request(ctx, n.api()) })
}
