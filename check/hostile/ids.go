package hostile

import (
	"context"
	"fmt"
	"slices"

	pb "cloud.google.com/go/datastore/apiv1/datastorepb"

	"quorate/check/client"
	"quorate/check/history"
	"quorate/check/judge"
	"quorate/check/load"
)

const messageKind = "Message"

// delivery is one commit of new messages, one for each of these groups.
type delivery struct {
	op     *history.Op
	groups []string
	send   func()
}

// newKeys puts entities with incomplete keys, as Google's libraries do, into one group or two. Each
// must be stored at most once, and an acknowledged one under the id that its client was given.
func newKeys(t *Trial) {
	own, other := t.Group.Name, t.Group.Name+"-other"
	var all []delivery
	for range 4 {
		some := []delivery{t.newDelivery(own), t.newDelivery(own), t.newDelivery(own, own), t.newDelivery(other, own, other)}
		together(len(some), func(i int) { some[i].send() })
		all = append(all, some...)
		t.need(true)
	}
	reads, stored := map[string]*history.Op{}, map[[2]int64][]int64{}
	for _, group := range []string{own, other} {
		var batch *pb.QueryResultBatch
		// The puts that matter most are those under faults, so this outlasts the faults.
		for batch == nil {
			reads[group], batch = t.runQuery(caller{node: t.anyNode()}, "all messages of "+group, queryIn(group, messageKind))
			sleep(t.ctx, t.clients.options.Pause/4)
			t.need(batch != nil || reads[group].Last().Code.Retryable())
		}
		for _, result := range batch.EntityResults {
			values := result.GetEntity().GetProperties()
			message := [2]int64{values["write"].GetIntegerValue(), values["place"].GetIntegerValue()}
			stored[message] = append(stored[message], idOf(result.GetEntity().GetKey()))
		}
	}
	for _, d := range all {
		for place, group := range d.groups {
			ids := stored[[2]int64{d.op.ID, int64(place)}]
			why := fmt.Sprintf("Message %d of this commit is stored under the ids %v.", place+1, ids)
			switch success := d.op.Success(); {
			case len(ids) > 1:
				t.object(judge.AtMostOnce, why, d.op, reads[group])
			case len(ids) > 0 && (d.op.Denial() != nil || d.op.Disowned()):
				t.object(judge.AbortedIsFinal, why, d.op, reads[group])
			// The first result is that of the log's entry.
			case success != nil && !slices.Contains(ids, success.Results[1+place].NewID):
				t.object(judge.Durable, fmt.Sprintf("%s Its client was given %d.", why, success.Results[1+place].NewID), d.op, reads[group])
			}
		}
	}
}

func (t *Trial) newDelivery(groups ...string) delivery {
	c := caller{node: t.anyNode()}
	library := pick(t, t.clients.options.LibrariesAt(c.node)...)
	isInOneGroup := groups[0] == t.Group.Name
	if isInOneGroup && t.chance(0.2) {
		c = t.begin(c.node, client.ReadWrite)
	}
	op, commit := t.newCommit(c, fmt.Sprint("new messages for ", groups))
	for place, group := range groups {
		key := keyIn(group, messageKind, 0)
		key.Path[1].IdType = nil
		message := &pb.Entity{Key: key, Properties: properties{"write": integer(op.ID), "place": integer(int64(place))}}
		commit.With(pick(t, upsert(message), &pb.Mutation{Operation: &pb.Mutation_Insert{Insert: message}}))
	}
	if !isInOneGroup {
		commit.NonTransactional()
	}
	if again := pick(t, c.node, t.anyNode()); c.transaction != nil {
		return delivery{op, groups, func() {
			op.Answers = []history.Answer{c.node.Commit(commit, load.LongTimeout), again.Commit(commit, load.LongTimeout)}
		}}
	}
	return delivery{op, groups, func() { c.node.Put(library, op, commit, load.LongTimeout) }}
}

// allocatedIDs asks for ids, and reserves those that would probably have come next. No
// id may be given twice in the whole run, or be given once it has been reserved.
func allocatedIDs(t *Trial) {
	node := t.anyNode()
	for range 8 {
		if ids := t.allocate(node, pick(t, 1, 3, 20)); len(ids) > 0 && t.chance(0.5) {
			t.reserve(slices.Max(ids)+pick[int64](t, 1, 1, 2, 10), pick[int64](t, 1, 5, 70), pick[int64](t, 1, 1, 2))
		}
		t.need(true)
	}
}

// ticket returns a root key, which is incomplete for the id 0.
func (t *Trial) ticket(id int64) *pb.Key {
	key := &pb.Key{PartitionId: &pb.PartitionId{ProjectId: t.project()}, Path: []*pb.Key_PathElement{{Kind: "Ticket"}}}
	if id != 0 {
		key.Path[0].IdType = &pb.Key_PathElement_Id{Id: id}
	}
	return key
}

func (t *Trial) allocate(node *client.Node, count int) (ids []int64) {
	op := t.probe(caller{node: node}, fmt.Sprintf("allocates %d ids", count), func(ctx context.Context, api pb.DatastoreClient) error {
		reply, err := api.AllocateIds(ctx, &pb.AllocateIdsRequest{ProjectId: t.project(), Keys: slices.Repeat([]*pb.Key{t.ticket(0)}, count)})
		for _, key := range reply.GetKeys() {
			ids = append(ids, each(key.Path, (*pb.Key_PathElement).GetId)...)
		}
		return err
	})
	op.Result = brief(ids)
	if succeeded(op) && (len(ids) != count || slices.Min(ids) <= 0 || slices.Max(ids) >= 1<<53) {
		t.object(judge.FreshIDs, "Each key must get one id, above zero and below 2^53.", op)
	}
	for _, id := range ids {
		if earlier, isTaken := t.clients.allocated.LoadOrStore(id, op); isTaken {
			t.object(judge.FreshIDs, fmt.Sprintf("The id %d was given twice.", id), earlier.(*history.Op), op)
		}
		if earlier, isTaken := t.clients.reserved.Load(id); isTaken && earlier.(*history.Op).Success().At < op.Call {
			t.object(judge.FreshIDs, fmt.Sprintf("The id %d had been reserved.", id), earlier.(*history.Op), op)
		}
	}
	return ids
}

func (t *Trial) reserve(first, count, step int64) {
	var ids []int64
	for i := range count {
		ids = append(ids, first+i*step)
	}
	op := t.probe(caller{node: t.anyNode()}, "reserves "+brief(ids), func(ctx context.Context, api pb.DatastoreClient) error {
		_, err := api.ReserveIds(ctx, &pb.ReserveIdsRequest{ProjectId: t.project(), Keys: each(ids, t.ticket)})
		return err
	})
	for _, id := range ids {
		if succeeded(op) {
			t.clients.reserved.LoadOrStore(id, op)
		}
	}
}
