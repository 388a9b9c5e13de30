package exam_test

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	pb "cloud.google.com/go/datastore/apiv1/datastorepb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	"quorate/check/client"
)

// These bugs show only to the hostile clients, or only beside them.
const (
	cursorsRepeat      bug = "a cursor gives the result that it names again"
	cursorsByReplica   bug = "a damaged cursor means something else at one replica"
	arrivalsUnseen     bug = "an entity that enters a result is no conflict"
	leaversUnseen      bug = "an entity that leaves a result is no conflict"
	oldQueriesPass     bug = "a query that is many hundreds of changes old is not checked"
	offsetsUnseen      bug = "a change among the results that an offset skips is no conflict"
	kindsConflict      bug = "any change to a query's kind is a conflict"
	limitsIgnored      bug = "a change beyond a query's limit is a conflict"
	limitsDrop         bug = "with a limit, an aggregation drops entities that lack a property"
	sumsByReplica      bug = "one replica adds doubles in another order"
	readsAbort         bug = "a transaction commits after a read was told ABORTED"
	twoGroups          bug = "a commit to one group does not check a read of another"
	twoCommits         bug = "a transaction commits to two groups"
	oddByReplica       bug = "one replica orders the results of a projection differently"
	oddUnchecked       bug = "a query with distinct_on is not checked at the commit"
	readOnlyWrites     bug = "a read-only transaction writes"
	readsAfterCommit   bug = "a read after the commit shows the transaction's write"
	forgeryLocks       bug = "a forged transaction id makes its group refuse others"
	refusalApplies     bug = "a commit that is refused for a limit is applied"
	refusalHalfDone    bug = "a commit that is refused for a limit writes some entities"
	vagueRefusals      bug = "a refusal names no limit"
	deferredMovesOn    bug = "a read-only transaction's deferred keys come from a later state"
	lookupsMoveOn      bug = "one group's keys are deferred outside a transaction"
	batchesMoveOn      bug = "a query's second batch comes from a later state"
	batchesGrow        bug = "a later batch of a query shows the entities that were created since the first"
	dearQueriesStop    bug = "an expensive query makes the other project's calls fail"
	twinsAcknowledged  bug = "a different commit under one id gets the first one's results"
	doubtInvitesCopies bug = "a commit without an id that has applied gets a code on which libraries resend"
	wrongNewIDs        bug = "an incomplete key is stored under another id than its client is given"
	idsRepeat          bug = "one replica allocates ids again"
	reservationsLost   bug = "reserved ids are allocated"
	conditionsIgnored  bug = "a stale version is no conflict"
	namespacesMix      bug = "namespaces share their groups"
	oldPages           bug = "a query from a cursor reads the state that the cursor came from"
	oldBatches         bug = "a new query from an unfinished batch's cursor reads that batch's state"
	quietRepair        bug = "a replica differs, and is repaired before any client notices"
)

// library is the stand-in's store for the hostile project. It knows more of the
// API than standIn does, and never drops an answer.
type library struct {
	mutex sync.Mutex
	// groups' versions are keyed by entityName, and never changed in place.
	groups   map[string]version
	sessions map[string]*session
	locked   map[string]bool
	// versions has every entity that was ever written with an edition. Ids and versions come from one counter.
	versions sync.Map
	counter  int64
	reserved map[int64]bool
	// firstPages has the state that each group's last query without a cursor has read, under oldPages.
	firstPages sync.Map
	// unfinished holds what is left of each long query, by the cursor that asks for them.
	unfinished sync.Map
	// overwhelmed is set for good by the first expensive query, under dearQueriesStop.
	overwhelmed atomic.Bool
}

// session is a transaction of the hostile project.
type session struct {
	readOnly, ended bool
	// group is the one that it has read, and wrote the one that it was asked to commit to.
	group, wrote string
	view         version
	keys         []string
	queries      []*pb.Query
	request      *pb.CommitRequest
	result       *pb.CommitResponse
	refusal      error
}

// replica is one node's face of both stores. The first one is where a replica's bugs show.
type replica struct {
	*standIn
	library *library
	first   bool
}

func isHostile(project string) bool { return project == client.Project(client.Hostile) }

func (r replica) groupOf(key *pb.Key) string {
	if r.bug == namespacesMix {
		return key.Path[0].GetName()
	}
	return key.PartitionId.DatabaseId + "/" + key.PartitionId.NamespaceId + "/" + key.Path[0].GetName()
}

func entityName(key *pb.Key) string {
	return fmt.Sprintf("%s/%s/%09d", key.Path[1].Kind, key.Path[1].GetName(), key.Path[1].GetId())
}

var (
	errAborted   = status.Error(codes.Aborted, "conflict")
	errCommitted = status.Error(codes.Unknown, "the transaction has committed")
	errInDoubt   = status.Error(codes.Unknown, "the transaction may have committed")
	errEnded     = status.Error(codes.InvalidArgument, "the transaction is unknown, or has ended")
	errTwoGroups = status.Error(codes.Unimplemented, "a transaction has one group")
)

func (r replica) BeginTransaction(ctx context.Context, request *pb.BeginTransactionRequest) (*pb.BeginTransactionResponse, error) {
	if !isHostile(request.ProjectId) {
		return r.standIn.BeginTransaction(ctx, request)
	}
	r.library.mutex.Lock()
	defer r.library.mutex.Unlock()
	id := rand.Text()
	r.library.sessions[id] = &session{readOnly: request.TransactionOptions.GetReadOnly() != nil}
	return &pb.BeginTransactionResponse{Transaction: []byte(id)}, nil
}

func (r replica) Rollback(ctx context.Context, request *pb.RollbackRequest) (*pb.RollbackResponse, error) {
	if !isHostile(request.ProjectId) {
		return r.standIn.Rollback(ctx, request)
	}
	r.library.mutex.Lock()
	defer r.library.mutex.Unlock()
	s := r.library.sessions[string(request.Transaction)]
	if s == nil || s.result != nil {
		return nil, errInDoubt
	}
	s.ended = true
	return &pb.RollbackResponse{}, nil
}

// enter returns the state that a read sees, and notes in its transaction what it reads.
func (r replica) enter(options *pb.ReadOptions, group string, note func(*session)) (version, error) {
	r.library.mutex.Lock()
	defer r.library.mutex.Unlock()
	s, now := r.library.sessions[string(options.GetTransaction())], r.library.groups[group]
	switch {
	case options.GetTransaction() == nil, s != nil && s.result != nil && r.bug == readsAfterCommit:
		return now, nil
	case s == nil || s.ended:
		return nil, errEnded
	case r.bug == readsAbort && r.first:
		return nil, errAborted
	case s.group != "" && s.group != group:
		return nil, errTwoGroups
	case s.group == "" || s.readOnly && r.bug == deferredMovesOn:
		s.group, s.view = group, now
	}
	note(s)
	return s.view, nil
}

func (r replica) Lookup(ctx context.Context, request *pb.LookupRequest) (*pb.LookupResponse, error) {
	if !isHostile(request.ProjectId) {
		if r.library.overwhelmed.Load() && r.sometimes(dearQueriesStop) {
			return nil, errUnavailable
		}
		return r.standIn.Lookup(ctx, request)
	}
	reply, size, views := &pb.LookupResponse{}, 0, map[string]version{}
	mayDeferAny, begun := request.ReadOptions.GetTransaction() != nil || r.bug == lookupsMoveOn, map[string]bool{}
	for _, key := range request.Keys {
		group := r.groupOf(key)
		view, err := r.enter(request.ReadOptions, group, func(s *session) { s.keys = append(s.keys, entityName(key)) })
		if err != nil {
			return nil, err
		}
		if _, seen := views[group]; !seen {
			views[group] = view
		}
		begun[group] = begun[group] || size <= 2<<20
		switch entity := views[group][entityName(key)]; {
		case size > 2<<20 && (mayDeferAny || !begun[group]):
			reply.Deferred = append(reply.Deferred, key)
		case entity == nil:
			reply.Missing = append(reply.Missing, &pb.EntityResult{Entity: &pb.Entity{Key: key}})
		default:
			found := &pb.EntityResult{Entity: entity, Version: r.versionOf(entity), UpdateTime: timestamppb.New(time.UnixMicro(r.versionOf(entity)))}
			reply.Found, size = append(reply.Found, found), size+proto.Size(entity)
		}
	}
	return reply, nil
}

func (r replica) Commit(ctx context.Context, request *pb.CommitRequest) (*pb.CommitResponse, error) {
	if !isHostile(request.ProjectId) {
		return r.standIn.Commit(ctx, request)
	}
	r.library.mutex.Lock()
	defer r.library.mutex.Unlock()
	group, s := r.groupOf(keyOf(request.Mutations[0])), &session{}
	if id := request.GetTransaction(); id != nil {
		s = r.library.sessions[string(id)]
	}
	switch {
	case s == nil:
		r.library.locked[group] = r.bug == forgeryLocks
		return nil, errEnded
	case r.library.locked[group] && request.GetTransaction() != nil:
		return nil, status.Error(codes.Unknown, "the transaction is too old")
	case s.wrote != "" && s.wrote != group && r.bug == twoCommits:
		return r.write(request.Mutations)
	case s.wrote != "" && s.wrote != group:
		return nil, errTwoGroups
	case s.result != nil && !proto.Equal(request, s.request) && r.bug != twinsAcknowledged:
		return nil, errEnded
	case s.result != nil || s.refusal != nil:
	case s.ended, s.readOnly && r.bug != readOnlyWrites:
		s.refusal = errEnded
	case (s.group == group || r.bug != twoGroups) && r.conflicts(s, r.library.groups[s.group]):
		s.refusal = errAborted
	default:
		s.result, s.refusal = r.write(request.Mutations)
		s.request = request
	}
	if request.GetTransaction() == nil && r.sometimes(doubtInvitesCopies) {
		return nil, errUnavailable
	}
	s.ended, s.wrote = true, group
	return s.result, s.refusal
}

// write refuses what it would be laborious to carry out, as a store may.
func (r replica) write(mutations []*pb.Mutation) (reply *pb.CommitResponse, refusal error) {
	laborious := func(m *pb.Mutation) bool {
		return keyOf(m).Path[1].Kind == "Document" && m.PropertyMask != nil
	}
	if slices.ContainsFunc(mutations, laborious) {
		refusal = status.Error(codes.InvalidArgument, "this commit is over the limit on masks and transforms")
		switch r.bug {
		case vagueRefusals:
			return nil, status.Error(codes.InvalidArgument, "no")
		case refusalApplies:
			mutations = mutations[:1]
		case refusalHalfDone:
			mutations = []*pb.Mutation{{Operation: mutations[1].Operation}}
		default:
			return nil, refusal
		}
	}
	reply, next := &pb.CommitResponse{}, map[string]version{}
	for _, m := range mutations {
		r.library.counter++
		result := &pb.MutationResult{Version: r.library.counter}
		if keyOf(m).Path[1].IdType == nil {
			m = proto.CloneOf(m)
			keyOf(m).Path[1].IdType = &pb.Key_PathElement_Id{Id: r.library.counter}
			if result.Key = proto.CloneOf(keyOf(m)); r.bug == wrongNewIDs {
				result.Key.Path[1].IdType = &pb.Key_PathElement_Id{Id: 1}
			}
		}
		group, name := r.groupOf(keyOf(m)), entityName(keyOf(m))
		if next[group] == nil {
			next[group] = version{}
			maps.Copy(next[group], r.library.groups[group])
		}
		base := cmp.Or(m.GetBaseVersion(), m.GetUpdateTime().AsTime().UnixMicro())
		if base != 0 && base != r.versionOf(next[group][name]) && r.bug != conditionsIgnored {
			reply.MutationResults = append(reply.MutationResults, &pb.MutationResult{ConflictDetected: true})
			continue
		}
		entity := cmp.Or(m.GetUpsert(), m.GetInsert())
		for _, transform := range m.PropertyTransforms {
			value := transformed(next[group][name].GetProperties()[transform.Property], transform)
			entity = &pb.Entity{Key: entity.Key, Properties: with(entity.Properties, transform.Property, value)}
			result.TransformResults = append(result.TransformResults, value)
		}
		if entity.GetProperties()["edition"] != nil {
			r.library.versions.Store(entity, result.Version)
		}
		if next[group][name] = entity; entity == nil {
			delete(next[group], name)
		}
		reply.MutationResults = append(reply.MutationResults, result)
	}
	if maps.Copy(r.library.groups, next); refusal != nil {
		return nil, refusal
	}
	return reply, nil
}

func (r replica) versionOf(entity *pb.Entity) int64 {
	stored, _ := r.library.versions.Load(entity)
	version, _ := stored.(int64)
	return version
}

func (r replica) AllocateIds(_ context.Context, request *pb.AllocateIdsRequest) (*pb.AllocateIdsResponse, error) {
	r.library.mutex.Lock()
	defer r.library.mutex.Unlock()
	for _, key := range request.Keys {
		for r.library.counter++; r.library.reserved[r.library.counter]; {
			r.library.counter++
		}
		key.Path[0].IdType = &pb.Key_PathElement_Id{Id: r.library.counter}
	}
	if r.bug == idsRepeat && r.first {
		r.library.counter--
	}
	return &pb.AllocateIdsResponse{Keys: request.Keys}, nil
}

func (r replica) ReserveIds(_ context.Context, request *pb.ReserveIdsRequest) (*pb.ReserveIdsResponse, error) {
	r.library.mutex.Lock()
	defer r.library.mutex.Unlock()
	for _, key := range request.Keys {
		r.library.reserved[key.Path[0].GetId()] = r.bug != reservationsLost
	}
	return &pb.ReserveIdsResponse{}, nil
}

func with(properties map[string]*pb.Value, name string, value *pb.Value) map[string]*pb.Value {
	all := map[string]*pb.Value{name: value}
	maps.Copy(all, properties)
	return all
}

func (r replica) conflicts(s *session, now version) bool {
	if r.bug == oldQueriesPass && len(now)-len(s.view) > 500 {
		return false
	}
	answerChanged := func(query *pb.Query) bool {
		query = proto.CloneOf(query)
		switch r.bug {
		case kindsConflict:
			query.Filter.GetCompositeFilter().Filters = query.Filter.GetCompositeFilter().Filters[:1]
			fallthrough
		case limitsIgnored:
			query.Limit = nil
		}
		before, _ := r.search(s.view, query)
		after, _ := r.search(now, query)
		switch r.bug {
		case arrivalsUnseen:
			return slices.ContainsFunc(before, func(e *pb.Entity) bool { return now[entityName(e.Key)] != e })
		case leaversUnseen:
			return slices.ContainsFunc(after, func(e *pb.Entity) bool { return s.view[entityName(e.Key)] != e })
		case offsetsUnseen:
			if query.Offset > 0 {
				return slices.ContainsFunc(slices.Concat(before, after), func(e *pb.Entity) bool {
					return s.view[entityName(e.Key)] != now[entityName(e.Key)]
				})
			}
		}
		return !slices.Equal(before, after) && !(r.bug == oddUnchecked && query.DistinctOn != nil)
	}
	return slices.ContainsFunc(s.keys, func(name string) bool { return s.view[name] != now[name] }) || slices.ContainsFunc(s.queries, answerChanged)
}

func (r replica) ask(options *pb.ReadOptions, query *pb.Query) ([]*pb.Entity, error) {
	filters := query.Filter.GetCompositeFilter().Filters
	if len(filters) > 10 && r.bug == dearQueriesStop {
		r.library.overwhelmed.Store(true)
	}
	group := r.groupOf(filters[0].GetPropertyFilter().Value.GetKeyValue())
	view, err := r.enter(options, group, func(s *session) { s.queries = append(s.queries, query) })
	if err != nil {
		return nil, err
	}
	if r.bug == oldPages && query.StartCursor == nil {
		r.library.firstPages.Store(group, view)
	} else if old, ok := r.library.firstPages.Load(group); ok {
		view = old.(version)
	}
	return r.search(view, query)
}

// remainder is what a long query has yet to give.
type remainder struct {
	first *pb.Entity
	rows  []*pb.Entity
	after []byte
	limit int32
}

// rowsOf goes on with the old rows only if the request cannot be a new current query.
func (r replica) rowsOf(request *pb.RunQueryRequest) ([]*pb.Entity, error) {
	query := proto.CloneOf(request.GetQuery())
	stored, ok := r.library.unfinished.Load(string(query.StartCursor))
	if !ok {
		return r.ask(request.ReadOptions, query)
	}
	left := stored.(remainder)
	if request.ReadOptions != nil || r.bug == oldBatches {
		return left.rows, nil
	}
	query.StartCursor = left.after
	rows, err := r.ask(nil, query)
	compared := rows
	if r.bug == batchesGrow {
		compared = rows[:min(len(rows), len(left.rows))]
	}
	if query.Limit.GetValue() == max(left.limit, 0) && !slices.Equal(compared, left.rows) {
		query.StartCursor, query.EndCursor = nil, left.after
		if shown, _ := r.ask(nil, query); shown[0] != left.first {
			return nil, errAborted
		}
	}
	return rows, err
}

func (r replica) RunQuery(ctx context.Context, request *pb.RunQueryRequest) (*pb.RunQueryResponse, error) {
	if !isHostile(request.ProjectId) {
		return r.standIn.RunQuery(ctx, request)
	}
	rows, err := r.rowsOf(request)
	if r.bug == oddByReplica && r.first && len(request.GetQuery().Projection) > 1 {
		slices.Reverse(rows)
	}
	batch := &pb.QueryResultBatch{MoreResults: pb.QueryResultBatch_NO_MORE_RESULTS}
	count, size := 0, 0
	for _, entity := range rows {
		// A current query fills its reply.
		if size += proto.Size(entity); size > 3_900_000 || count == 1000 && request.ReadOptions != nil {
			break
		}
		count++
		batch.EntityResults = append(batch.EntityResults, &pb.EntityResult{Entity: entity, Cursor: []byte(position(entity, request.GetQuery()))})
		batch.EndCursor = []byte(position(entity, request.GetQuery()))
	}
	if count < len(rows) {
		if batch.MoreResults = pb.QueryResultBatch_NOT_FINISHED; r.bug != batchesMoveOn {
			left := remainder{rows[0], rows[count:], batch.EndCursor, request.GetQuery().Limit.GetValue() - int32(count)}
			batch.EndCursor = []byte(rand.Text())
			r.library.unfinished.Store(string(batch.EndCursor), left)
		}
	}
	return &pb.RunQueryResponse{Batch: batch}, err
}

func (r replica) RunAggregationQuery(_ context.Context, request *pb.RunAggregationQueryRequest) (*pb.RunAggregationQueryResponse, error) {
	query := request.GetAggregationQuery()
	rows, err := r.ask(request.ReadOptions, query.GetNestedQuery())
	if r.bug == sumsByReplica && r.first {
		slices.Reverse(rows)
	}
	if r.bug == limitsDrop && query.GetNestedQuery().Limit != nil {
		rows = slices.DeleteFunc(rows, func(e *pb.Entity) bool { return e.Properties["credit"] == nil })
	}
	values := map[string]*pb.Value{}
	for _, aggregation := range query.Aggregations {
		property := cmp.Or(aggregation.GetSum().GetProperty(), aggregation.GetAvg().GetProperty()).GetName()
		sum, count := 0.0, 0.0
		for _, row := range rows {
			if value := row.Properties[property]; value != nil {
				sum, count = sum+value.GetDoubleValue()+float64(value.GetIntegerValue()), count+1
			}
		}
		if aggregation.GetAvg() != nil {
			sum /= count
		}
		values[aggregation.Alias] = &pb.Value{ValueType: &pb.Value_DoubleValue{DoubleValue: sum}}
		if aggregation.GetCount() != nil {
			values[aggregation.Alias] = &pb.Value{ValueType: &pb.Value_IntegerValue{IntegerValue: int64(len(rows))}}
		}
	}
	return &pb.RunAggregationQueryResponse{Batch: &pb.AggregationResultBatch{
		AggregationResults: []*pb.AggregationResult{{AggregateProperties: values}}}}, err
}
