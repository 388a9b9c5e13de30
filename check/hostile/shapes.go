package hostile

import (
	"slices"
	"strings"

	pb "cloud.google.com/go/datastore/apiv1/datastorepb"
	"google.golang.org/protobuf/encoding/prototext"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"quorate/check/client"
	"quorate/check/history"
	"quorate/check/judge"
)

// oddQueries sends queries that the model does not cover: projections, distinct_on,
// several orders and inequalities, and no kind. The store is held only to its own word.
// All nodes must give one answer, and a transaction must be aborted if that answer has changed.
func oddQueries(t *Trial) {
	t.loadNotes()
	queries := []*pb.Query{t.newOddQuery(), t.newOddQuery(), t.newOddQuery()}
	indexed := t.indexQueriesAtOneNode(queries...)
	for _, query := range queries {
		batch := t.agree(query)
		if cursor := batch.GetEndCursor(); len(cursor) > 0 {
			next := proto.CloneOf(query)
			next.StartCursor = t.damage(cursor, cursor[:1])
			t.agree(next)
			next.StartCursor = cursor
			t.agree(next)
			query = pick(t, query, next)
		}
		if batch != nil {
			t.commitAcrossChanges(pick(t, indexed, t.anyNode()), query)
		}
	}
}

func (t *Trial) newOddQuery() *pb.Query {
	names := []string{"folder", "day", "tags", "credit", "debit"}
	t.random.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
	var filters []*pb.Filter
	for range t.random.IntN(3) {
		operator := pick(t, pb.PropertyFilter_LESS_THAN, pb.PropertyFilter_GREATER_THAN, pb.PropertyFilter_NOT_EQUAL)
		filters = append(filters, pick(t, t.newCondition().filter, where(pick(t, names...), operator, integer(t.random.Int64N(tags)))))
	}
	query := t.query(noteKind, filters...)
	orders := t.random.IntN(3)
	for _, name := range names[:orders] {
		query.Order = append(query.Order, orderBy(name, t.chance(0.5)))
	}
	if t.chance(0.6) {
		for _, name := range names[:max(orders, 1)+t.random.IntN(2)] {
			query.Projection = append(query.Projection, &pb.Projection{Property: &pb.PropertyReference{Name: name}})
		}
		if t.chance(0.5) {
			query.DistinctOn = []*pb.PropertyReference{{Name: names[0]}}
		}
	} else if t.chance(0.15) {
		query = t.query(noteKind, where(keyProperty, pb.PropertyFilter_GREATER_THAN, keyValue(t.key(noteKind, 100))))
		query.Kind = nil
	}
	query.Limit, query.Offset = wrapperspb.Int32(pick[int32](t, 1, 3, 10, 40)), pick[int32](t, 0, 0, 2)
	return query
}

// describe spells a query out, without the ancestor that all of a trial's queries have.
func describe(query *pb.Query) string {
	query = proto.CloneOf(query)
	all := query.Filter.GetCompositeFilter()
	all.Filters = all.Filters[1:]
	return strings.Join(strings.Fields(prototext.MarshalOptions{}.Format(query)), " ")
}

// whole runs a query that may be refused.
func (t *Trial) whole(c caller, query *pb.Query) (*history.Op, *pb.QueryResultBatch) {
	return t.runQuery(c.excused(history.Irregular), describe(query), query)
}

func sameResults(a, b *pb.QueryResultBatch) bool {
	return slices.EqualFunc(a.GetEntityResults(), b.GetEntityResults(), func(a, b *pb.EntityResult) bool { return proto.Equal(a.Entity, b.Entity) })
}

// agree runs a query at every node. All that answer must give the same results, or all refuse it.
// It returns their answer, or nil if there is none.
func (t *Trial) agree(query *pb.Query) *pb.QueryResultBatch {
	_, batch := t.agreeOn(func(c caller) (*history.Op, *pb.QueryResultBatch) { return t.whole(c, query) })
	return batch
}

func (t *Trial) agreeOn(run func(caller) (*history.Op, *pb.QueryResultBatch)) (first *history.Op, answer *pb.QueryResultBatch) {
	nodes := t.nodes()
	ops, batches := make([]*history.Op, len(nodes)), make([]*pb.QueryResultBatch, len(nodes))
	together(len(nodes), func(i int) { ops[i], batches[i] = run(caller{node: nodes[i], excuse: history.Irregular}) })
	for i, op := range ops {
		switch code := op.Answers[0].Code; {
		case batches[i] == nil && code != history.InvalidArgument:
		case first == nil:
			first, answer = op, batches[i]
		case code != first.Answers[0].Code || !sameResults(batches[i], answer):
			t.object(judge.SameAnswers, "Two nodes gave different answers to one query of notes that did not change.", first, op)
		}
	}
	t.need(true)
	return first, answer
}

// commitAcrossChanges changes notes under a transaction, and asks its query again just before it commits.
func (t *Trial) commitAcrossChanges(node *client.Node, query *pb.Query) {
	c := t.begin(node, client.ReadWrite)
	read, before := t.whole(c, query)
	t.need(before != nil)
	shown := idsOf(before)
	changes := t.drawChanges(pick(t, 1, 3, 20), func(note, note) bool { return true })
	if t.chance(0.3) {
		changes = t.drawChanges(1, func(old, _ note) bool { return old.id != 0 && slices.Contains(shown, old.id) })
	}
	change := t.change(changes)
	reread, after := t.whole(caller{node: t.anyNode()}, query)
	if commit := t.commit(c, "after an odd query"); succeeded(commit) && after != nil && !sameResults(before, after) {
		t.object(judge.Serializable, "The transaction committed, although the answer to its query had changed.", read, change, reread, commit)
	}
}
