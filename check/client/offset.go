package client

import (
	"context"
	"fmt"
	"time"

	pb "cloud.google.com/go/datastore/apiv1/datastorepb"

	"quorate/check/history"
)

// MeasureOffset writes to a new group at the first of these nodes that answers, and returns its version less its update time.
func MeasureOffset(nodes []*Node, patience time.Duration) (offset int64, err error) {
	probe := func(ctx context.Context, c pb.DatastoreClient) error {
		key := &pb.Key{Path: []*pb.Key_PathElement{{Kind: "Probe", IdType: &pb.Key_PathElement_Id{Id: time.Now().UnixMicro()}}}}
		write := &pb.Mutation{Operation: &pb.Mutation_Upsert{Upsert: &pb.Entity{Key: key}}}
		reply, err := c.Commit(ctx, &pb.CommitRequest{ProjectId: Project(""), Mode: pb.CommitRequest_NON_TRANSACTIONAL, Mutations: []*pb.Mutation{write}})
		for _, result := range reply.GetMutationResults() {
			offset = result.Version - result.UpdateTime.AsTime().UnixMicro()
		}
		return err
	}
	for try, end := 0, time.Now().Add(patience); ; try++ {
		answer := nodes[try%len(nodes)].Call(5*time.Second, probe)
		if answer.Code == history.OK {
			return offset, nil
		}
		if try >= len(nodes) && time.Now().After(end) {
			return 0, fmt.Errorf("no node has taken a first write: %s", answer.Message)
		}
		time.Sleep(100 * time.Millisecond)
	}
}
