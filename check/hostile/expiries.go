package hostile

import (
	"context"
	"fmt"
	"time"

	pb "cloud.google.com/go/datastore/apiv1/datastorepb"
	"google.golang.org/protobuf/types/known/timestamppb"

	"quorate/check/client"
	"quorate/check/history"
	"quorate/check/judge"
	"quorate/check/load"
)

const (
	// Expiries is the kind of trial that needs the Policy.
	Expiries    = "expiries"
	sessionKind = "Session"
	sessions    = 12
	// lastTurn is the time after which the last of seven regions takes up an expiry that the others have left.
	lastTurn = 25 * time.Second
)

// Policy has the arguments with which `quorate ttl` makes the sessions expire.
var Policy = []string{"set", "--project", client.Project(client.Hostile), sessionKind + ".expires", "--within", "10s", "--now", "--force"}

// expiries writes sessions that expired a day ago, and sessions that will in a day. It extends some of the first while they are being deleted.
func expiries(t *Trial) {
	record, keys := &judge.Sessions{}, []*pb.Key(nil)
	for id := range int64(sessions) {
		keys = append(keys, keyIn(t.Group.Name+"-sessions", sessionKind, id+1))
	}
	write := func(keys []*pb.Key, span time.Duration) {
		expires := &pb.Value{ValueType: &pb.Value_TimestampValue{TimestampValue: timestamppb.New(time.Now().Add(span))}, ExcludeFromIndexes: t.chance(0.5)}
		mutations := each(keys, func(key *pb.Key) *pb.Mutation {
			return upsert(&pb.Entity{Key: key, Properties: properties{"expires": expires}})
		})
		ids := each(keys, idOf)
		op := t.probe(caller{node: t.anyNode()}, fmt.Sprintf("lets %v expire in %s", ids, span), func(ctx context.Context, api pb.DatastoreClient) error {
			_, err := api.Commit(ctx, &pb.CommitRequest{ProjectId: t.project(), Mode: pb.CommitRequest_NON_TRANSACTIONAL, Mutations: mutations})
			return err
		})
		record.Writes = append(record.Writes, judge.SessionWrite{Op: op, IDs: ids, IsDue: span < 0})
		t.need(succeeded(op))
	}
	t.Verdict = func(auditor load.Auditor) *judge.Violation {
		for deadline := time.Now().Add(lastTurn + auditor.Patience); ; time.Sleep(auditor.Patience / 50) {
			isOverdue := time.Now().After(deadline)
			look, present := t.present(auditor.Node(t.random), keys)
			if !succeeded(look) && isOverdue {
				return judge.Failed(look)
			} else if violation, isFinal := record.Judge(look, present); succeeded(look) && (isFinal || isOverdue) {
				return violation
			}
		}
	}
	write(keys[:2], 24*time.Hour)
	write(keys[2:], -24*time.Hour)
	for _, key := range keys[4:] {
		sleep(t.ctx, time.Duration(t.random.Int64N(int64(100*time.Millisecond))))
		write([]*pb.Key{key}, 24*time.Hour)
	}
}

func (t *Trial) present(node *client.Node, keys []*pb.Key) (*history.Op, []int64) {
	op, reply := t.lookup(caller{node: node}, nil, keys...)
	return op, each(reply.GetFound(), func(result *pb.EntityResult) int64 { return idOf(result.Entity.GetKey()) })
}
