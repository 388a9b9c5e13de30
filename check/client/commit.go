package client

import (
	"context"
	"time"

	pb "cloud.google.com/go/datastore/apiv1/datastorepb"

	"quorate/check/history"
)

// Commit is a write's request. It is built once, so that it can be sent again unchanged.
type Commit struct {
	request *pb.CommitRequest
	// counters are the cells that the request's first mutations increment.
	counters []string
	// spans says that it writes several of a bank's branches.
	spans bool
}

// NewCommit turns op into mutations of the given transaction, or of a
// single-use one if that is nil. There, op.Reads are the conditions of an
// insert or an update.
func NewCommit(op *history.Op, transaction []byte) *Commit {
	c := &Commit{request: &pb.CommitRequest{ProjectId: Project(op.Group), Mode: pb.CommitRequest_TRANSACTIONAL}, spans: len(op.Branches()) > 1}
	for cell, amount := range op.Adds {
		c.counters = append(c.counters, cell)
		c.request.Mutations = append(c.request.Mutations, increment(op, cell, amount))
	}
	for cell, value := range op.Writes {
		mutation := &pb.Mutation{}
		switch required, conditional := op.Reads[cell]; {
		case value == history.Absent:
			mutation.Operation = &pb.Mutation_Delete{Delete: cellKey(op.Group, cell)}
		case transaction != nil || !conditional:
			mutation.Operation = &pb.Mutation_Upsert{Upsert: item(op.Group, cell, value)}
		case required == history.Absent:
			mutation.Operation = &pb.Mutation_Insert{Insert: item(op.Group, cell, value)}
		default:
			mutation.Operation = &pb.Mutation_Update{Update: item(op.Group, cell, value)}
		}
		c.request.Mutations = append(c.request.Mutations, mutation)
	}
	switch {
	case transaction != nil:
		c.request.TransactionSelector = &pb.CommitRequest_Transaction{Transaction: transaction}
	case len(c.request.Mutations) == 1 || op.ID%2 == 1 && !c.spans:
		c.NonTransactional()
	default:
		c.request.TransactionSelector = &pb.CommitRequest_SingleUseTransaction{SingleUseTransaction: transactionOptions(ReadWrite)}
	}
	return c
}

// NonTransactional lets a commit without an id span groups, and returns c. It stays atomic within each.
func (c *Commit) NonTransactional() *Commit {
	c.request.Mode, c.request.TransactionSelector = pb.CommitRequest_NON_TRANSACTIONAL, nil
	return c
}

// With adds mutations of entities that are not cells, and returns c.
func (c *Commit) With(mutations ...*pb.Mutation) *Commit {
	c.request.Mutations = append(c.request.Mutations, mutations...)
	return c
}

// increment reads nothing, so it makes no two transactions conflict. Nor does
// the append that goes with an increment of the count.
func increment(op *history.Op, cell string, amount int64) *pb.Mutation {
	transforms := []*pb.PropertyTransform{
		{Property: valueProperty, TransformType: &pb.PropertyTransform_Increment{Increment: integer(amount)}},
	}
	if name, _ := history.Split(cell); name == history.Count {
		id := integer(op.ID)
		id.ExcludeFromIndexes = true
		transforms = append(transforms, &pb.PropertyTransform{Property: logProperty,
			TransformType: &pb.PropertyTransform_AppendMissingElements{AppendMissingElements: &pb.ArrayValue{Values: []*pb.Value{id}}}})
	}
	return &pb.Mutation{
		Operation:          &pb.Mutation_Upsert{Upsert: &pb.Entity{Key: cellKey(op.Group, cell)}},
		PropertyMask:       &pb.PropertyMask{},
		PropertyTransforms: transforms,
	}
}

// Commit sends the request once.
func (n *Node) Commit(c *Commit, timeout time.Duration) history.Answer {
	return n.commit(Library{}, c, timeout)
}

func (n *Node) commit(library Library, c *Commit, timeout time.Duration) history.Answer {
	var sums history.Cells
	var results []history.Result
	if c.spans {
		n.Host.Spanning.Add(1)
	}
	answer := n.callAs(library, timeout, func(ctx context.Context, api pb.DatastoreClient) error {
		reply, err := api.Commit(ctx, c.request)
		if err != nil {
			return err
		}
		if got, want := len(reply.MutationResults), len(c.request.Mutations); got != want {
			return malformedf("A commit of %d mutations has %d results.", want, got)
		}
		for _, result := range reply.MutationResults {
			results = append(results, history.Result{Version: result.Version, Conflict: result.ConflictDetected})
			if path := result.GetKey().GetPath(); len(path) > 0 {
				results[len(results)-1].NewID = path[len(path)-1].GetId()
			}
		}
		sums = history.Cells{}
		for i, cell := range c.counters {
			results := reply.MutationResults[i].GetTransformResults()
			if len(results) == 0 {
				return malformedf("The increment of %s has no result.", cell)
			}
			sums[cell] = results[0].GetIntegerValue()
		}
		return nil
	})
	answer.Sums, answer.Results = sums, results
	return answer
}

// Rollback asks that a transaction of the group's project never commit.
func (n *Node) Rollback(group string, transaction []byte, timeout time.Duration) history.Answer {
	answer := n.Call(timeout, func(ctx context.Context, api pb.DatastoreClient) error {
		_, err := api.Rollback(ctx, &pb.RollbackRequest{ProjectId: Project(group), Transaction: transaction})
		return err
	})
	answer.Rollback = true
	return answer
}
