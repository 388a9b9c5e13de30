package exam_test

import (
	"cmp"
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	pb "cloud.google.com/go/datastore/apiv1/datastorepb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"quorate/check/client"
	"quorate/check/exam"
	"quorate/check/hostile"
	"quorate/check/judge"
	"quorate/check/load"
)

// Bugs that leave each group's own history sound, so that only a judge of several groups can see them.
const (
	halfCommits      bug = "a commit in doubt applies in only some groups"
	lateParticipants bug = "a commit in doubt shows later in some groups"
	readersUnchecked bug = "a group that is only read is not checked"
	queriesUnchecked bug = "a query without an ancestor is not checked"
	gapsUnchecked    bug = "a missing entity in a group that is only read is not checked"
	snapshotPerGroup bug = "a read-only transaction has a snapshot for each group"
	timePerGroup     bug = "a read_time misses a commit in doubt in some groups"
	tornRestores     bug = "a restore misses a commit in doubt in some groups"
	locksStay        bug = "a commit in doubt leaves a group locked"
	locksRestored    bug = "a restore brings back a lock"
)

// shelf is one state of a bank, by cell. An entity is never changed in place.
type shelf struct {
	entities map[string]*pb.Entity
	version  int64
	// laggard is a group of the commit that made this state, if its client was left in doubt.
	laggard string
}

// vault is a stand-in store for banks. It keeps every state of each, and checks a transaction by making its reads again.
type vault struct {
	pb.UnimplementedDatastoreServer
	bug    bug
	mutex  sync.Mutex
	banks  map[string][]shelf
	deals  []*deal
	locked map[string]bool
}

type deal struct {
	readOnly bool
	at       int64
	// snapshots has one state for all groups, but for one of the bugs.
	snapshots map[string]shelf
	checks    []func(now shelf, written map[string]bool) bool
	isOver    bool
	reply     *pb.CommitResponse
}

func rootName(key *pb.Key) string { return key.Path[0].GetName() }
func cellName(key *pb.Key) string { return key.Path[1].GetName() }

// bankOf takes a kind, which is a name, a hyphen and a bank.
func bankOf(kind string) string { return kind[slices.Index([]byte(kind), '-'):] }

// stateAt returns what a group is shown as, at a time or else now.
func (v *vault) stateAt(bank, group string, at int64) shelf {
	for n, s := range slices.Backward(v.banks[bank]) {
		isLate := v.bug == lateParticipants && n == len(v.banks[bank])-1 || v.bug == timePerGroup && at != 0
		if (at == 0 || s.version <= at) && !(isLate && group != "" && group == s.laggard) {
			return s
		}
	}
	return shelf{entities: map[string]*pb.Entity{}}
}

func (v *vault) begin(options *pb.TransactionOptions) []byte {
	d := &deal{readOnly: options.GetReadOnly() != nil, snapshots: map[string]shelf{}}
	d.at = options.GetReadOnly().GetReadTime().AsTime().UnixMicro()
	v.deals = append(v.deals, d)
	return []byte(strconv.Itoa(len(v.deals) - 1))
}

func (v *vault) deal(id []byte) *deal {
	if n, err := strconv.Atoi(string(id)); err == nil {
		return v.deals[n]
	}
	return &deal{}
}

func (v *vault) reader(options *pb.ReadOptions) (*deal, []byte) {
	id := options.GetTransaction()
	if begun := options.GetNewTransaction(); begun != nil {
		id = v.begin(begun)
	}
	d := v.deal(id)
	d.at = cmp.Or(d.at, options.GetReadTime().AsTime().UnixMicro())
	return d, id
}

func (v *vault) view(d *deal, bank, group string) shelf {
	if d.snapshots == nil || d.at != 0 && v.bug == timePerGroup {
		return v.stateAt(bank, group, d.at)
	}
	if v.bug != snapshotPerGroup || !d.readOnly {
		group = ""
	}
	if _, has := d.snapshots[group]; !has {
		d.snapshots[group] = v.stateAt(bank, "", d.at)
	}
	return d.snapshots[group]
}

func (v *vault) BeginTransaction(_ context.Context, r *pb.BeginTransactionRequest) (*pb.BeginTransactionResponse, error) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return &pb.BeginTransactionResponse{Transaction: v.begin(r.TransactionOptions)}, nil
}

func (v *vault) Lookup(_ context.Context, r *pb.LookupRequest) (*pb.LookupResponse, error) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	d, id := v.reader(r.ReadOptions)
	reply := &pb.LookupResponse{Transaction: id}
	for _, key := range r.Keys {
		entity := v.view(d, bankOf(key.Path[1].Kind), rootName(key)).entities[cellName(key)]
		d.checks = append(d.checks, func(now shelf, written map[string]bool) bool {
			isSkipped := !written[rootName(key)] && (v.bug == readersUnchecked || v.bug == gapsUnchecked && entity == nil)
			return isSkipped || now.entities[cellName(key)] == entity
		})
		if entity == nil {
			reply.Missing = append(reply.Missing, &pb.EntityResult{Entity: &pb.Entity{Key: key}})
		} else {
			reply.Found = append(reply.Found, &pb.EntityResult{Entity: entity})
		}
	}
	return reply, nil
}

func (s shelf) evaluate(q *pb.Query) (results []*pb.Entity) {
	for _, cell := range slices.Sorted(maps.Keys(s.entities)) {
		entity := s.entities[cell]
		differs := func(f *pb.Filter) bool {
			return !proto.Equal(entity.Properties[f.GetPropertyFilter().Property.Name], f.GetPropertyFilter().Value)
		}
		if entity.Key.Path[1].Kind == q.Kind[0].Name && !slices.ContainsFunc(q.Filter.GetCompositeFilter().GetFilters(), differs) {
			results = append(results, entity)
		}
	}
	for _, order := range q.Order {
		value := func(e *pb.Entity) int64 { return e.Properties[order.Property.Name].GetIntegerValue() }
		slices.SortFunc(results, func(a, b *pb.Entity) int { return cmp.Compare(value(a), value(b)) })
		if order.Direction == pb.PropertyOrder_DESCENDING {
			slices.Reverse(results)
		}
	}
	return results[:min(len(results), int(cmp.Or(q.Limit.GetValue(), 1000)))]
}

func (v *vault) query(options *pb.ReadOptions, q *pb.Query) ([]*pb.Entity, []byte) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	d, id := v.reader(options)
	then := v.view(d, bankOf(q.Kind[0].Name), "")
	d.checks = append(d.checks, func(now shelf, written map[string]bool) bool {
		isSkipped := func(e *pb.Entity) bool { return v.bug == queriesUnchecked && !written[rootName(e.Key)] }
		return slices.Equal(slices.DeleteFunc(now.evaluate(q), isSkipped), slices.DeleteFunc(then.evaluate(q), isSkipped))
	})
	return then.evaluate(q), id
}

func (v *vault) RunQuery(_ context.Context, r *pb.RunQueryRequest) (*pb.RunQueryResponse, error) {
	results, id := v.query(r.ReadOptions, r.GetQuery())
	batch := &pb.QueryResultBatch{MoreResults: pb.QueryResultBatch_NO_MORE_RESULTS}
	for _, entity := range results {
		batch.EntityResults = append(batch.EntityResults, &pb.EntityResult{Entity: entity})
	}
	return &pb.RunQueryResponse{Batch: batch, Transaction: id}, nil
}

func amount(n int64) *pb.Value { return &pb.Value{ValueType: &pb.Value_IntegerValue{IntegerValue: n}} }

func (v *vault) RunAggregationQuery(_ context.Context, r *pb.RunAggregationQueryRequest) (*pb.RunAggregationQueryResponse, error) {
	results, id := v.query(r.ReadOptions, r.GetAggregationQuery().GetNestedQuery())
	asked, sum := r.GetAggregationQuery().Aggregations[0], int64(0)
	for _, entity := range results {
		sum += entity.Properties[asked.GetSum().Property.Name].GetIntegerValue()
	}
	result := &pb.AggregationResult{AggregateProperties: map[string]*pb.Value{asked.Alias: amount(sum)}}
	return &pb.RunAggregationQueryResponse{Batch: &pb.AggregationResultBatch{AggregationResults: []*pb.AggregationResult{result}}, Transaction: id}, nil
}

func (v *vault) Rollback(_ context.Context, r *pb.RollbackRequest) (*pb.RollbackResponse, error) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	d := v.deal(r.Transaction)
	if d.isOver = true; d.reply != nil {
		return nil, status.Error(codes.Unknown, "it has committed")
	}
	return &pb.RollbackResponse{}, nil
}

func targetOf(m *pb.Mutation) *pb.Key {
	return cmp.Or(m.GetDelete(), m.GetUpsert().GetKey(), m.GetInsert().GetKey())
}

func (v *vault) Commit(_ context.Context, r *pb.CommitRequest) (*pb.CommitResponse, error) {
	time.Sleep(rand.N(100 * time.Millisecond))
	v.mutex.Lock()
	defer v.mutex.Unlock()
	d, bank, written := v.deal(r.GetTransaction()), bankOf(targetOf(r.Mutations[0]).Path[1].Kind), map[string]bool{}
	doubt := status.Error(codes.DeadlineExceeded, "it may still commit")
	if len(d.reply.GetMutationResults()) > 0 {
		return d.reply, nil
	} else if d.reply != nil {
		return nil, doubt
	}
	now, isAborted := v.stateAt(bank, "", 0), d.isOver
	d.isOver = true
	for _, m := range r.Mutations {
		written[rootName(targetOf(m))], isAborted = true, isAborted || v.locked[rootName(targetOf(m))]
		if m.GetInsert() != nil && now.entities[cellName(targetOf(m))] != nil {
			return nil, status.Error(codes.AlreadyExists, "it exists")
		}
	}
	for _, holds := range d.checks {
		isAborted = isAborted || !holds(now, written)
	}
	if isAborted {
		return nil, status.Error(codes.Aborted, "conflict")
	}
	next := shelf{entities: maps.Clone(now.entities), version: max(time.Now().UnixMicro(), now.version) + 1}
	if len(written) == 2 && r.GetTransaction() != nil && rand.IntN(2) == 0 {
		next.laggard = rootName(targetOf(r.Mutations[0]))
		v.locked[next.laggard] = v.bug == locksStay
	}
	d.reply = &pb.CommitResponse{}
	for _, m := range r.Mutations {
		if v.bug != halfCommits || rootName(targetOf(m)) != next.laggard {
			d.reply.MutationResults = append(d.reply.MutationResults, next.apply(m))
		}
	}
	if v.banks[bank] = append(v.banks[bank], next); next.laggard != "" {
		d.reply = &pb.CommitResponse{}
		return nil, doubt
	}
	return d.reply, nil
}

func (s shelf) apply(m *pb.Mutation) *pb.MutationResult {
	cell, result := cellName(targetOf(m)), &pb.MutationResult{Version: s.version}
	old, entity := s.entities[cell].GetProperties(), cmp.Or(m.GetUpsert(), m.GetInsert())
	if s.entities[cell] = entity; entity == nil {
		delete(s.entities, cell)
	} else if entity.Properties == nil {
		entity.Properties = map[string]*pb.Value{}
	}
	for _, t := range m.PropertyTransforms {
		value := amount(old[t.Property].GetIntegerValue() + t.GetIncrement().GetIntegerValue())
		if more := t.GetAppendMissingElements(); more != nil {
			value.ValueType = &pb.Value_ArrayValue{ArrayValue: &pb.ArrayValue{Values: slices.Concat(old[t.Property].GetArrayValue().GetValues(), more.Values)}}
		}
		entity.Properties[t.Property], result.TransformResults = value, append(result.TransformResults, value)
	}
	return result
}

// restored returns a new store that has each bank as it was at a time.
func (v *vault) restored(at int64) *vault {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	copied := &vault{banks: map[string][]shelf{}, locked: map[string]bool{}}
	for bank := range v.banks {
		s := v.stateAt(bank, "", at)
		copied.locked[s.laggard] = v.bug == locksRestored
		if s.entities = maps.Clone(s.entities); v.bug == tornRestores {
			maps.DeleteFunc(s.entities, func(_ string, e *pb.Entity) bool { return rootName(e.Key) == s.laggard })
			for cell, e := range v.stateAt(bank, "", s.version-1).entities {
				if rootName(e.Key) == s.laggard {
					s.entities[cell] = e
				}
			}
		}
		copied.banks[bank] = []shelf{s}
	}
	return copied
}

// examineBanks runs the banks' load against a vault, and then judges a restore to the middle of the run.
func examineBanks(t *testing.T, b bug) *exam.Exam {
	store := &vault{bug: b, banks: map[string][]shelf{}, locked: map[string]bool{}}
	var nodes []*client.Node
	for _, region := range regions {
		nodes = append(nodes, serve(t, region, store))
	}
	options := load.Options{Run: "test", Seed: uint64(time.Now().UnixNano()), Rate: 4000, Banks: true, OnlyBanks: true}
	others, err := hostile.New(hostile.Options{Options: options}, nodes)
	if err != nil {
		t.Fatal(err)
	}
	e := &exam.Exam{
		Load: load.New(options, nodes), Hostile: others, Metrics: new(standIn).metrics, Weather: exam.Outside{Survivors: regions[:1]},
		Length: 3 * time.Second, Moment: time.Now().Add(2 * time.Second).UnixMicro(), Patience: 30 * time.Second, Progress: func(exam.Totals) {},
	}
	if b == locksStay {
		e.Patience = time.Second
	}
	if err := e.Run(t.Context()); err != nil {
		t.Fatal(err)
	}
	if b == locksRestored {
		e.Patience = time.Second
	}
	e.JudgeRestored([]*client.Node{serve(t, "a", store.restored(e.Moment))}, true)
	return e
}

func TestACorrectStoreKeepsItsBanks(t *testing.T) {
	e := examineBanks(t, none)
	for _, finding := range e.Findings {
		t.Errorf("%s: %s", finding.Group, finding.Violation)
	}
	for _, what := range []string{"transfer", "sign-up", "claim by query", "claim by keys", "skew", "in doubt and applied", "read at a read_time", "read in a transaction"} {
		if e.Totals.Spanning[what] == 0 {
			t.Errorf("no %s was judged: %v", what, e.Totals.Spanning)
		}
	}
}

func TestEveryBugPlantedAcrossGroupsIsCaughtAndNamed(t *testing.T) {
	for b, promise := range map[bug]judge.Promise{
		halfCommits:      judge.Atomic,
		lateParticipants: judge.Serializable,
		readersUnchecked: judge.Serializable,
		queriesUnchecked: judge.UniqueValues,
		gapsUnchecked:    judge.UniqueValues,
		snapshotPerGroup: judge.RightTotals,
		timePerGroup:     judge.ReadTimes,
		tornRestores:     judge.Restores,
		locksStay:        judge.Progress,
		locksRestored:    judge.Progress,
	} {
		mustFind(t, b, promise, func(t *testing.T) *exam.Exam { return examineBanks(t, b) })
	}
}
