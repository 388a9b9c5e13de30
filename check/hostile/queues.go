package hostile

import (
	"context"
	"fmt"
	"time"

	pb "cloud.google.com/go/datastore/apiv1/datastorepb"

	"quorate/check/client"
	"quorate/check/history"
	"quorate/check/judge"
	"quorate/check/load"
)

const (
	// sendings is how many commits a trial makes. The entity with the next id has the number of the latest.
	sendings = 10
	latestID = sendings + 1
	// takeOver is the time within which the replicas begin a delivery that its node has left.
	takeOver = 10 * time.Second
)

// queues sends messages to another group, and deletes there what has arrived.
func queues(t *Trial) {
	q := &judge.Queue{}
	t.Verdict = func(auditor load.Auditor) *judge.Violation {
		for deadline := time.Now().Add(takeOver + auditor.Patience); ; time.Sleep(auditor.Patience / 50) {
			isOverdue := time.Now().After(deadline)
			look := t.look(auditor.Node(t.random))
			if look.Overdue = isOverdue; succeeded(look.Op) && (isOverdue || look.Latest >= q.Due()) {
				q.Looks = append(q.Looks, look)
				return q.Judge()
			} else if isOverdue {
				return judge.Failed(look.Op)
			}
		}
	}
	for n := range int64(sendings) {
		q.Commits = append(q.Commits, t.send(n+1))
		if t.need(!q.Commits[n].InDoubt()); t.chance(0.4) {
			continue
		}
		if look := t.look(t.anyNode()); succeeded(look.Op) {
			deletions := each(each(look.Present, t.receiversKey), remove)
			look.Take = t.probe(caller{node: t.anyNode()}, fmt.Sprint("deletes ", look.Present), func(ctx context.Context, api pb.DatastoreClient) error {
				_, err := api.Commit(ctx, &pb.CommitRequest{ProjectId: t.project(), Mode: pb.CommitRequest_NON_TRANSACTIONAL, Mutations: deletions})
				return err
			})
			q.Looks = append(q.Looks, look)
		}
	}
}

func (t *Trial) receiversKey(id int64) *pb.Key {
	return keyIn(t.Group.Name+"-receiver", documentKind, id)
}

// send makes commit n. Its client sometimes hangs up and tries to roll it back.
func (t *Trial) send(n int64) *history.Op {
	message := func(verb string, value *pb.Value) *pb.Mutation {
		key := t.key("__outbox__", 0)
		key.Path[1].IdType = nil
		return upsert(&pb.Entity{Key: key, Properties: properties{verb: value}})
	}
	writing := func(id int64) *pb.Mutation {
		entity := &pb.Entity{Key: t.receiversKey(id), Properties: properties{"number": integer(n)}}
		return message("upsert", &pb.Value{ValueType: &pb.Value_EntityValue{EntityValue: entity}})
	}
	mutations := append(t.elsewhere(), message("delete", keyValue(t.receiversKey(n))), writing(n), writing(latestID))
	c, how := t.begin(t.anyNode(), client.ReadWrite), fmt.Sprint("sends message ", n)
	if t.chance(0.7) {
		return t.commit(c, how, mutations...)
	}
	op, request := t.newCommit(c, how, mutations...)
	op.Answers = []history.Answer{
		c.node.Commit(request, time.Duration(t.random.Int64N(int64(100*time.Millisecond)))),
		c.node.Rollback(t.Group.Name, c.transaction, load.LongTimeout),
	}
	if op.InDoubt() {
		op.Answers = append(op.Answers, c.node.Commit(request, load.LongTimeout))
	}
	return op
}

func (t *Trial) look(node *client.Node) judge.Look {
	var keys []*pb.Key
	for id := range int64(latestID) {
		keys = append(keys, t.receiversKey(id+1))
	}
	op, reply := t.lookup(caller{node: node}, nil, keys...)
	look := judge.Look{Op: op}
	for _, result := range reply.GetFound() {
		if id := idOf(result.Entity.GetKey()); id == latestID {
			look.Latest = result.Entity.Properties["number"].GetIntegerValue()
		} else {
			look.Present = append(look.Present, id)
		}
	}
	return look
}
