package hostile

import (
	"fmt"
	"sync"
	"time"

	pb "cloud.google.com/go/datastore/apiv1/datastorepb"

	"quorate/check/client"
	"quorate/check/history"
	"quorate/check/judge"
	"quorate/check/load"
)

const (
	// A trial has so many clients at once, each of which makes so many commits.
	takers, takings = 3, 6
	numberedKind    = "Numbered"
)

// numbers has several clients take numbers from one root, each for an entity of its own.
func numbers(t *Trial) {
	record := &judge.Numbers{Commits: make([]*history.Op, takers*takings)}
	t.Verdict = func(auditor load.Auditor) *judge.Violation {
		for deadline := time.Now().Add(auditor.Patience); ; time.Sleep(auditor.Patience / 50) {
			if census := t.census(auditor.Node(t.random)); succeeded(census.Op) {
				record.Censuses = append(record.Censuses, census)
				return record.Judge()
			} else if time.Now().After(deadline) {
				return judge.Failed(census.Op)
			}
		}
	}
	var clients []*Trial
	for range takers {
		clients = append(clients, t.beside(t.ctx))
	}
	var mutex sync.Mutex
	together(takers, func(i int) {
		t := clients[i]
		for n := i * takings; n < (i+1)*takings; n++ {
			record.Commits[n] = t.take(int64(n + 1))
			if census := t.census(t.anyNode()); succeeded(census.Op) {
				mutex.Lock()
				record.Censuses = append(record.Censuses, census)
				mutex.Unlock()
			}
		}
	})
	t.need(true)
}

// take gives the entity with this id the next number. The commit is sent again while it is in doubt, and at times in any case.
func (t *Trial) take(id int64) *history.Op {
	next := &pb.Entity{Properties: properties{"__next__": {ValueType: &pb.Value_StringValue{StringValue: "last"}}}}
	entity := &pb.Entity{Key: t.key(numberedKind, id), Properties: properties{"number": {ValueType: &pb.Value_EntityValue{EntityValue: next}}}}
	mutations := append(t.elsewhere(), upsert(entity))
	c, how := t.begin(t.anyNode(), client.ReadWrite), fmt.Sprint("takes a number for entity ", id)
	if t.chance(0.7) {
		return t.commit(c, how, mutations...)
	}
	op, request := t.newCommit(c, how, mutations...)
	op.Answers = []history.Answer{
		c.node.Commit(request, time.Duration(t.random.Int64N(int64(100*time.Millisecond)))),
		c.node.Commit(request, load.LongTimeout),
	}
	return op
}

func (t *Trial) census(node *client.Node) judge.Census {
	keys := []*pb.Key{client.GroupKey(t.Group.Name)}
	for id := range int64(takers * takings) {
		keys = append(keys, t.key(numberedKind, id+1))
	}
	op, reply := t.lookup(caller{node: node}, nil, keys...)
	census := judge.Census{Op: op, Numbers: map[int64]int64{}}
	for _, result := range reply.GetFound() {
		if id := idOf(result.Entity.GetKey()); id == 0 {
			census.Counter = result.Entity.Properties["last"].GetIntegerValue()
		} else {
			census.Numbers[id] = result.Entity.Properties["number"].GetIntegerValue()
		}
	}
	return census
}
