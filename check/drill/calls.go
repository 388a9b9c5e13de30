package drill

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"sync"
	"time"

	pb "cloud.google.com/go/datastore/apiv1/datastorepb"

	"quorate/check/client"
	"quorate/check/history"
)

const (
	timeout = 30 * time.Second
	// patience tells "never" from "late".
	patience = 2 * time.Minute
)

func call(node *client.Node, request client.Request) error {
	if answer := node.Call(timeout, request); answer.Code != history.OK {
		return fmt.Errorf("%s has answered %s: %s", node.Name, answer.Code, answer.Message)
	}
	return nil
}

func insist(try func() error) error {
	deadline, err := time.Now().Add(patience), try()
	for ; err != nil && time.Now().Before(deadline); err = try() {
		time.Sleep(200 * time.Millisecond)
	}
	return err
}

func element(kind string, id int64) *pb.Key_PathElement {
	return &pb.Key_PathElement{Kind: kind, IdType: &pb.Key_PathElement_Id{Id: id}}
}

func upsert(properties map[string]*pb.Value, path ...*pb.Key_PathElement) *pb.Mutation {
	return &pb.Mutation{Operation: &pb.Mutation_Upsert{Upsert: &pb.Entity{Key: &pb.Key{Path: path}, Properties: properties}}}
}

func integer(n int64) *pb.Value { return &pb.Value{ValueType: &pb.Value_IntegerValue{IntegerValue: n}} }

// accounts are groups of one entity, each with an amount and so many random bytes.
func accounts(first, last, amount int64, size int) (mutations []*pb.Mutation) {
	for id := first; id <= last; id++ {
		file := &pb.Value{ExcludeFromIndexes: true, ValueType: &pb.Value_BlobValue{BlobValue: make([]byte, size)}}
		_, _ = rand.Read(file.GetBlobValue()) // It never fails.
		mutations = append(mutations, upsert(map[string]*pb.Value{"amount": integer(amount), "file": file}, element("Account", id)))
	}
	return mutations
}

// item is an entity in the second account's group.
func item(id int64) *pb.Mutation {
	return upsert(map[string]*pb.Value{"a": integer(id), "b": integer(-id), "c": integer(id % 7)}, element("Account", 2), element("Item", id))
}

// commit may apply its upserts more than once.
func commit(node *client.Node, project string, mutations []*pb.Mutation) error {
	request := &pb.CommitRequest{ProjectId: project, Mode: pb.CommitRequest_TRANSACTIONAL, Mutations: mutations,
		TransactionSelector: &pb.CommitRequest_SingleUseTransaction{SingleUseTransaction: &pb.TransactionOptions{}}}
	return insist(func() error {
		return call(node, func(ctx context.Context, api pb.DatastoreClient) error {
			_, err := api.Commit(ctx, request)
			return err
		})
	})
}

// fill gives so many accounts an amount of 1.
func fill(node *client.Node, project string, count int64, size int) error {
	var writing sync.WaitGroup
	failures := make([]error, min(count/20, 400))
	for writer := range failures {
		writing.Go(func() {
			for id := int64(writer + 1); id <= count && failures[writer] == nil; id += int64(len(failures)) {
				failures[writer] = commit(node, project, accounts(id, id, 1, size))
			}
		})
	}
	writing.Wait()
	return errors.Join(failures...)
}

func sum(node *client.Node, project string) (total int64, err error) {
	amounts := &pb.AggregationQuery_Aggregation_Sum{Property: &pb.PropertyReference{Name: "amount"}}
	request := &pb.RunAggregationQueryRequest{ProjectId: project, QueryType: &pb.RunAggregationQueryRequest_AggregationQuery{AggregationQuery: &pb.AggregationQuery{
		QueryType:    &pb.AggregationQuery_NestedQuery{NestedQuery: &pb.Query{Kind: []*pb.KindExpression{{Name: "Account"}}}},
		Aggregations: []*pb.AggregationQuery_Aggregation{{Alias: "total", Operator: &pb.AggregationQuery_Aggregation_Sum_{Sum: amounts}}},
	}}}
	err = call(node, func(ctx context.Context, api pb.DatastoreClient) error {
		reply, err := api.RunAggregationQuery(ctx, request)
		for _, result := range reply.GetBatch().GetAggregationResults() {
			total += result.AggregateProperties["total"].GetIntegerValue()
		}
		return err
	})
	return total, err
}
