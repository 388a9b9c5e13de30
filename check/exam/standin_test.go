package exam_test

import (
	"cmp"
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	pb "cloud.google.com/go/datastore/apiv1/datastorepb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
)

// bug is one way for the stand-in to break a promise.
type bug string

const (
	none           bug = ""
	staleReads     bug = "current reads lag"
	earlyReads     bug = "a read sees a write before the others can"
	tornSnapshots  bug = "a snapshot mixes two states"
	lostWrites     bug = "an acknowledged write is dropped"
	forgetting     bug = "old groups vanish"
	divergence     bug = "a replica has another order"
	noValidation   bug = "reads are not validated"
	writeSkew      bug = "only keys that are also written are validated"
	phantoms       bug = "only the rows of a query are validated"
	movingView     bug = "a transaction reads from several states"
	wrongSums      bug = "an increment returns the value before it"
	abortedCommits bug = "a commit is reported as aborted"
	falseComfort   bug = "a commit is said to have done nothing"
	appliedTwice   bug = "a commit that is sent again is applied again"
	rashRollback   bug = "Rollback of a committed transaction gets UNAVAILABLE"
	timidRollback  bug = "Rollback leaves a transaction in doubt that never commits"
	falseRollback  bug = "Rollback says that a transaction has committed, which has not"
	lyingRollback  bug = "Rollback always succeeds"
	internalErrors bug = "a failure is INTERNAL"
	flippedBits    bug = "a body is damaged"
	shortScans     bug = "a scan leaves out a group"
	stuck          bug = "groups stop answering"
)

// version is a group's entities by name, never changed once it is made.
type version map[string]*pb.Entity

type group struct {
	versions []version
	// made has the time of each but the first, in microseconds.
	made []int64
	// released is the last version that has been acknowledged.
	released int
}

type transaction struct {
	view     version
	at       int64
	keys     []string
	queries  []*pb.Query
	result   *pb.CommitResponse
	finished bool
}

// standIn is a Datastore under one lock, and so plainly correct unless it has a
// bug. It delays and drops answers, so that the correct one is hard to judge too.
type standIn struct {
	pb.UnimplementedDatastoreServer
	bug bug
	// calm is set while no storm is under way, and no answer may be dropped.
	calm         atomic.Bool
	mutex        sync.Mutex
	groups       map[string]*group
	transactions map[string]*transaction
}

var (
	errUnavailable = status.Error(codes.Unavailable, "the answer was dropped")
	errDidNothing  = status.Error(codes.Unavailable, "This call did nothing.")
)

// inDoubt gives a commit without an id a code after which its library does not send it again.
func inDoubt(ctx context.Context, request *pb.CommitRequest) error {
	switch library := strings.Join(metadata.ValueFromIncomingContext(ctx, "x-goog-api-client"), " "); {
	case request.GetTransaction() != nil:
		return errUnavailable
	case strings.Contains(library, "gl-java/"):
		return errInDoubt
	}
	return status.Error(codes.DeadlineExceeded, "the write may still commit")
}

func (s *standIn) sometimes(b bug) bool { return s.bug == b && rand.IntN(5) == 0 }

func (s *standIn) drops() bool { return !s.calm.Load() && rand.IntN(30) == 0 }

func (s *standIn) group(key *pb.Key) *group {
	name := key.Path[0].GetName()
	if s.groups[name] == nil {
		s.groups[name] = &group{versions: []version{{}}}
	}
	return s.groups[name]
}

func (g *group) newest() version { return g.versions[len(g.versions)-1] }

func (g *group) older() version { return g.versions[max(0, len(g.versions)-1-rand.IntN(3))] }

func nameOf(key *pb.Key) string { return key.Path[1].GetName() }

func (g *group) at(at int64) version {
	n, _ := slices.BinarySearch(g.made, at+1)
	return g.versions[n]
}

func (s *standIn) begin(options *pb.TransactionOptions) []byte {
	id := strconv.Itoa(len(s.transactions))
	s.transactions[id] = &transaction{at: options.GetReadOnly().GetReadTime().AsTime().UnixMicro()}
	return []byte(id)
}

func (s *standIn) BeginTransaction(_ context.Context, request *pb.BeginTransactionRequest) (*pb.BeginTransactionResponse, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return &pb.BeginTransactionResponse{Transaction: s.begin(request.TransactionOptions)}, nil
}

// open returns the read's transaction, or a stand-alone one, and its id if it is new.
func (s *standIn) open(g *group, options *pb.ReadOptions) (t *transaction, created []byte) {
	id := options.GetTransaction()
	if options.GetNewTransaction() != nil {
		created = s.begin(options.GetNewTransaction())
		id = created
	}
	if t = s.transactions[string(id)]; t != nil {
		if t.at != 0 {
			t.view = g.at(t.at)
		} else if t.view == nil || s.bug == movingView {
			t.view = g.newest()
		}
		return t, created
	}
	view := g.newest()
	switch eventual := options.GetReadConsistency() == pb.ReadOptions_EVENTUAL; {
	case options.GetReadTime() != nil:
		view = g.at(options.GetReadTime().AsTime().UnixMicro())
	case eventual && s.bug == tornSnapshots:
		view = maps.Clone(view)
		maps.DeleteFunc(view, func(name string, _ *pb.Entity) bool { return name < "item4" && name != "count" })
	case eventual, s.sometimes(staleReads):
		view = g.older()
	case s.bug == earlyReads && rand.IntN(2) == 0:
		view = g.versions[g.released]
	}
	return &transaction{view: view}, nil
}

func (s *standIn) Lookup(_ context.Context, request *pb.LookupRequest) (*pb.LookupResponse, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	g := s.group(request.Keys[0])
	switch {
	case s.sometimes(internalErrors):
		return nil, status.Error(codes.Internal, "oops")
	case s.bug == stuck && len(g.versions) > 3:
		return nil, errUnavailable
	}
	t, created := s.open(g, request.ReadOptions)
	reply := &pb.LookupResponse{Transaction: created}
	for _, key := range request.Keys {
		t.keys = append(t.keys, nameOf(key))
		if entity := t.view[nameOf(key)]; entity != nil {
			reply.Found = append(reply.Found, &pb.EntityResult{Entity: s.damaged(entity)})
		} else {
			reply.Missing = append(reply.Missing, &pb.EntityResult{Entity: &pb.Entity{Key: key}})
		}
	}
	return reply, nil
}

func (s *standIn) damaged(entity *pb.Entity) *pb.Entity {
	entity = proto.CloneOf(entity)
	if body := entity.Properties["body"].GetBlobValue(); len(body) > 0 && s.sometimes(flippedBits) {
		body[0] ^= 1
	}
	if log := entity.Properties["log"].GetArrayValue().GetValues(); len(log) > 1 && s.sometimes(divergence) {
		log[0], log[1] = log[1], log[0]
	}
	return entity
}

func (s *standIn) RunQuery(_ context.Context, request *pb.RunQueryRequest) (*pb.RunQueryResponse, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	query := request.GetQuery()
	ancestor := query.Filter.GetCompositeFilter().Filters[0].GetPropertyFilter().Value.GetKeyValue()
	t, created := s.open(s.group(ancestor), request.ReadOptions)
	if s.bug != phantoms {
		t.queries = append(t.queries, query)
	}
	batch := &pb.QueryResultBatch{MoreResults: pb.QueryResultBatch_NO_MORE_RESULTS}
	for _, entity := range t.view.run(query) {
		t.keys = append(t.keys, nameOf(entity.Key))
		batch.EntityResults = append(batch.EntityResults, &pb.EntityResult{Entity: entity})
	}
	return &pb.RunQueryResponse{Batch: batch, Transaction: created}, nil
}

func (v version) run(query *pb.Query) []*pb.Entity {
	var rows []*pb.Entity
	for _, name := range slices.Sorted(maps.Keys(v)) {
		matches := v[name].Key.Path[1].Kind == query.Kind[0].Name
		for _, filter := range query.Filter.GetCompositeFilter().Filters[1:] {
			equality := filter.GetPropertyFilter()
			// The keys of a query without an ancestor begin with the group that its client records.
			matches = matches && (equality.Property.Name == "__key__" || proto.Equal(v[name].Properties[equality.Property.Name], equality.Value))
		}
		if matches {
			rows = append(rows, v[name])
		}
	}
	for _, order := range query.Order {
		value := func(e *pb.Entity) int64 { return e.Properties[order.Property.Name].GetIntegerValue() }
		slices.SortFunc(rows, func(a, b *pb.Entity) int { return cmp.Compare(value(a), value(b)) })
		if order.Direction == pb.PropertyOrder_DESCENDING {
			slices.Reverse(rows)
		}
	}
	if query.Limit != nil {
		return rows[:min(len(rows), int(query.Limit.Value))]
	}
	return rows
}

func keyOf(m *pb.Mutation) *pb.Key {
	return cmp.Or(m.GetDelete(), cmp.Or(m.GetUpsert(), m.GetInsert(), m.GetUpdate()).GetKey())
}

func (s *standIn) Commit(ctx context.Context, request *pb.CommitRequest) (*pb.CommitResponse, error) {
	time.Sleep(rand.N(20 * time.Millisecond))
	s.mutex.Lock()
	g := s.group(keyOf(request.Mutations[0]))
	reply, err := s.commit(g, request)
	made := len(g.versions) - 1
	s.mutex.Unlock()
	time.Sleep(rand.N(20 * time.Millisecond))
	s.mutex.Lock()
	defer s.mutex.Unlock()
	g.released = max(g.released, made)
	switch {
	case s.drops():
		return nil, inDoubt(ctx, request)
	case s.sometimes(abortedCommits):
		return nil, status.Error(codes.Aborted, "not really")
	case s.sometimes(falseComfort):
		return nil, errDidNothing
	}
	return reply, err
}

func (s *standIn) commit(g *group, request *pb.CommitRequest) (*pb.CommitResponse, error) {
	t := cmp.Or(s.transactions[string(request.GetTransaction())], &transaction{})
	switch {
	case t.result != nil && s.bug != appliedTwice:
		return t.result, nil
	case s.drops():
		return nil, errUnavailable
	case s.drops():
		return nil, errDidNothing
	case t.result == nil && (t.finished || s.conflicts(t, g.newest(), request.Mutations)):
		t.finished = true
		return nil, status.Error(codes.Aborted, "conflict, or rolled back")
	}
	next, reply := maps.Clone(g.newest()), &pb.CommitResponse{}
	for _, mutation := range request.Mutations {
		result, err := s.apply(next, mutation)
		if err != nil {
			return nil, err
		}
		reply.MutationResults = append(reply.MutationResults, result)
	}
	if !s.sometimes(lostWrites) {
		g.versions, g.made = append(g.versions, next), append(g.made, time.Now().UnixMicro()+1)
	}
	t.result = cmp.Or(t.result, reply)
	return t.result, nil
}

func (s *standIn) conflicts(t *transaction, now version, mutations []*pb.Mutation) bool {
	keyChanged := func(name string) bool {
		written := slices.ContainsFunc(mutations, func(m *pb.Mutation) bool { return nameOf(keyOf(m)) == name })
		return t.view[name] != now[name] && (written || s.bug != writeSkew)
	}
	rowsChanged := func(query *pb.Query) bool { return !slices.Equal(t.view.run(query), now.run(query)) }
	return s.bug != noValidation && (slices.ContainsFunc(t.keys, keyChanged) || slices.ContainsFunc(t.queries, rowsChanged))
}

func (s *standIn) apply(v version, mutation *pb.Mutation) (*pb.MutationResult, error) {
	name, result := nameOf(keyOf(mutation)), &pb.MutationResult{}
	switch {
	case mutation.GetInsert() != nil && v[name] != nil:
		return nil, status.Error(codes.AlreadyExists, name)
	case mutation.GetUpdate() != nil && v[name] == nil:
		return nil, status.Error(codes.NotFound, name)
	case mutation.GetDelete() != nil:
		delete(v, name)
	case mutation.PropertyMask == nil:
		v[name] = cmp.Or(mutation.GetUpsert(), mutation.GetInsert(), mutation.GetUpdate())
	default:
		properties := map[string]*pb.Value{}
		for _, transform := range mutation.PropertyTransforms {
			old := v[name].GetProperties()[transform.Property]
			value := transformed(old, transform)
			if properties[transform.Property] = value; old != nil && s.bug == wrongSums {
				value = old
			}
			result.TransformResults = append(result.TransformResults, value)
		}
		v[name] = &pb.Entity{Key: keyOf(mutation), Properties: properties}
	}
	return result, nil
}

func transformed(old *pb.Value, transform *pb.PropertyTransform) *pb.Value {
	if amount := transform.GetIncrement(); amount != nil {
		return &pb.Value{ValueType: &pb.Value_IntegerValue{IntegerValue: old.GetIntegerValue() + amount.GetIntegerValue()}}
	}
	values, added := old.GetArrayValue().GetValues(), transform.GetAppendMissingElements().Values[0]
	if !slices.ContainsFunc(values, func(v *pb.Value) bool { return v.GetIntegerValue() == added.GetIntegerValue() }) {
		values = append(slices.Clip(values), added)
	}
	return &pb.Value{ValueType: &pb.Value_ArrayValue{ArrayValue: &pb.ArrayValue{Values: values}}}
}

func (s *standIn) Rollback(_ context.Context, request *pb.RollbackRequest) (*pb.RollbackResponse, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	t := s.transactions[string(request.Transaction)]
	if t.result != nil && s.bug == rashRollback {
		return nil, errUnavailable
	}
	if t.result != nil && s.bug != lyingRollback {
		return nil, errCommitted
	}
	switch s.bug {
	case timidRollback:
		return nil, errInDoubt
	case falseRollback:
		return nil, errCommitted
	}
	t.finished = true
	return &pb.RollbackResponse{}, nil
}
