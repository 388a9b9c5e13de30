package hostile

import (
	"context"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"time"

	pb "cloud.google.com/go/datastore/apiv1/datastorepb"

	"quorate/check/client"
	"quorate/check/history"
	"quorate/check/judge"
	"quorate/check/load"
)

// commitTries bounds how often a commit in doubt is sent.
const commitTries = 4

// Trial is what one hostile client did to one group.
type Trial struct {
	Kind  string
	Group *load.Group
	// Violations are the answers that contradicted the client's model.
	Violations []*judge.Violation
	// Verdict, if set, judges a record of the trial's own. It is called when the auditor's regions must be healthy.
	Verdict func(load.Auditor) *judge.Violation

	clients *Clients
	ctx     context.Context
	began   int64
	// random, notes and revisions belong to the trial's own goroutine.
	random    *rand.Rand
	notes     map[int64]note
	revisions int64
	// mutex guards Violations.
	mutex sync.Mutex
}

// beside returns another client of the trial's group, for a goroutine of its own. It only records.
func (t *Trial) beside(ctx context.Context) *Trial {
	return &Trial{Group: t.Group, clients: t.clients, ctx: ctx, random: rand.New(rand.NewPCG(t.random.Uint64(), 0))}
}

// object records a violation. The trial goes on.
func (t *Trial) object(promise judge.Promise, why string, evidence ...*history.Op) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.Violations = append(t.Violations, &judge.Violation{Promise: promise, Why: why, Evidence: evidence})
}

// need ends the trial unless a step that the rest depends on has succeeded.
// What was recorded until then is still audited and judged.
func (t *Trial) need(succeeded bool) {
	if !succeeded || t.ctx.Err() != nil {
		runtime.Goexit()
	}
}

// calm reports whether no fault has been active since the trial began.
func (t *Trial) calm() bool {
	since := t.clients.calmSince.Load()
	return since != 0 && since <= t.began
}

func (t *Trial) nodes() []*client.Node { return *t.clients.nodes.Load() }
func (t *Trial) anyNode() *client.Node { return pick(t, t.nodes()...) }
func (t *Trial) chance(p float64) bool { return t.random.Float64() < p }
func (t *Trial) project() string       { return client.Project(t.Group.Name) }

func pick[T any](t *Trial, from ...T) T { return from[t.random.IntN(len(from))] }

func succeeded(op *history.Op) bool { return op.Success() != nil }

// caller says where and how a call is made.
type caller struct {
	node        *client.Node
	transaction []byte
	eventual    bool
	excuse      history.Excuse
	// hangUp, if set, is how soon the caller gives up.
	hangUp time.Duration
}

func (c caller) excused(excuse history.Excuse) caller {
	c.excuse = excuse
	return c
}

func (c caller) timeout() time.Duration {
	if c.hangUp > 0 {
		return c.hangUp
	}
	return load.LongTimeout
}

func (c caller) readOptions() *pb.ReadOptions {
	switch {
	case c.transaction != nil:
		return &pb.ReadOptions{ConsistencyType: &pb.ReadOptions_Transaction{Transaction: c.transaction}}
	case c.eventual:
		return &pb.ReadOptions{ConsistencyType: &pb.ReadOptions_ReadConsistency_{ReadConsistency: pb.ReadOptions_EVENTUAL}}
	}
	return nil
}

// probe makes one call and records it.
func (t *Trial) probe(c caller, how string, request func(context.Context, pb.DatastoreClient) error) *history.Op {
	if c.transaction != nil {
		how += ", in a transaction"
	} else if c.eventual {
		how += ", eventual"
	}
	op := &history.Op{Group: t.Group.Name, Kind: history.Probe, How: how, Excuse: c.excuse, Call: history.Now()}
	op.Answers = []history.Answer{c.node.Call(c.timeout(), request)}
	t.Group.Record(op)
	return op
}

// begin starts a transaction at the node, or else at another one.
func (t *Trial) begin(node *client.Node, mode client.Mode) caller {
	for tries := 1; ; tries++ {
		view := client.View{Node: node, Mode: mode, Timeout: load.LongTimeout,
			Op: &history.Op{Group: t.Group.Name, Kind: history.Probe, How: string(mode), Call: history.Now()}}
		view.Op.Answers = []history.Answer{view.Begin()}
		t.Group.Record(view.Op)
		if t.need(succeeded(view.Op) || tries < 3); succeeded(view.Op) {
			return caller{node: node, transaction: view.Transaction}
		}
		node = t.anyNode()
	}
}

// newCommit records a write of the mutations, which has yet to be sent.
func (t *Trial) newCommit(c caller, how string, mutations ...*pb.Mutation) (*history.Op, *client.Commit) {
	op := t.Group.NewEntry(how)
	op.Excuse, op.Call = c.excuse, history.Now()
	t.Group.Record(op)
	return op, client.NewCommit(op, c.transaction).With(mutations...)
}

// commit sends a transaction's commit, and sends it again, there or elsewhere, while it is in doubt.
func (t *Trial) commit(c caller, how string, mutations ...*pb.Mutation) *history.Op {
	op, request := t.newCommit(c, how, mutations...)
	op.Answers = append(op.Answers, c.node.Commit(request, c.timeout()))
	for op.InDoubt() && len(op.Answers) < commitTries && t.ctx.Err() == nil {
		sleep(t.ctx, t.clients.options.Pause/4)
		op.Answers = append(op.Answers, pick(t, c.node, t.anyNode()).Commit(request, load.LongTimeout))
	}
	return op
}

// write commits mutations that the rest of the trial depends on.
func (t *Trial) write(excuse history.Excuse, how string, mutations ...*pb.Mutation) *history.Op {
	op := t.commit(t.begin(t.anyNode(), client.ReadWrite).excused(excuse), how, mutations...)
	t.need(succeeded(op))
	return op
}

// lookup reads keys, and checks that the reply accounts for each of them once.
func (t *Trial) lookup(c caller, mask *pb.PropertyMask, keys ...*pb.Key) (op *history.Op, reply *pb.LookupResponse) {
	how := fmt.Sprintf("lookup of %d keys, the first %s", len(keys), nameOf(keys[0]))
	op = t.probe(c, how, func(ctx context.Context, api pb.DatastoreClient) (err error) {
		reply, err = api.Lookup(ctx, &pb.LookupRequest{ProjectId: t.project(), ReadOptions: c.readOptions(), Keys: keys, PropertyMask: mask})
		return err
	})
	if !succeeded(op) {
		return op, nil
	}
	op.Result = fmt.Sprintf("%d found, %d missing, %d deferred", len(reply.Found), len(reply.Missing), len(reply.Deferred))
	answered := slices.Clone(reply.Deferred)
	for _, result := range slices.Concat(reply.Found, reply.Missing) {
		answered = append(answered, result.GetEntity().GetKey())
	}
	if !slices.Equal(sortedNames(keys), sortedNames(answered)) {
		t.object(judge.IntactData, "The reply does not account for each key of the lookup once.", op)
	}
	return op, reply
}

// runQuery follows a query through its batches, as the official clients do. It returns them as one, or nil.
func (t *Trial) runQuery(c caller, how string, query *pb.Query) (op *history.Op, whole *pb.QueryResultBatch) {
	var results []*pb.EntityResult
	for ; query != nil; query = client.Rest(query, whole) {
		if op, whole = t.runBatch(c, how, query); whole == nil || t.ctx.Err() != nil && client.Rest(query, whole) != nil {
			return op, nil
		}
		results = append(results, whole.EntityResults...)
	}
	whole.EntityResults = results
	op.Result = brief(idsOf(whole))
	return op, whole
}

// runBatch returns one batch of a query, or nil.
func (t *Trial) runBatch(c caller, how string, query *pb.Query) (op *history.Op, batch *pb.QueryResultBatch) {
	op = t.probe(c, how, func(ctx context.Context, api pb.DatastoreClient) error {
		reply, err := api.RunQuery(ctx, &pb.RunQueryRequest{ProjectId: t.project(), ReadOptions: c.readOptions(),
			QueryType: &pb.RunQueryRequest_Query{Query: query}})
		batch = reply.GetBatch()
		return err
	})
	if succeeded(op) {
		op.Result = brief(idsOf(batch))
	}
	return op, batch
}

func idsOf(batch *pb.QueryResultBatch) (ids []int64) {
	for _, result := range batch.GetEntityResults() {
		ids = append(ids, idOf(result.GetEntity().GetKey()))
	}
	return ids
}

func brief(ids []int64) string {
	if len(ids) > 12 {
		return fmt.Sprintf("%v and %d more", ids[:12], len(ids)-12)
	}
	return fmt.Sprint(ids)
}
