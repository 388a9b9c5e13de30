package hostile

import (
	"fmt"
	"slices"

	pb "cloud.google.com/go/datastore/apiv1/datastorepb"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"quorate/check/history"
	"quorate/check/judge"
)

// storedCursors changes notes between the pages of a search. Each page must be current.
func storedCursors(t *Trial) {
	t.loadNotes()
	r := reading{search: t.newSearch()}
	for range 5 {
		r.limit = pick(t, r.limit, 0, 2, 5, 5)
		page := r.window(r.rest(t.notes))
		_, batch := t.expect(caller{node: t.anyNode()}, r.search, page)
		t.need(batch != nil)
		if len(page) > 0 {
			r.after, r.start = page[len(page)-1], pick(t, batch.EndCursor, batch.EntityResults[len(page)-1].Cursor)
		}
		t.change(t.drawChanges(10, func(old, next note) bool { return r.includes(old) || r.includes(next) }))
	}
}

// unfinishedCursors stores the cursor of a batch that has kept its snapshot, and begins a new query from it
// after a write. That query must be current. It may be aborted only if it could be the old one's next batch.
func unfinishedCursors(t *Trial) {
	const count, high = 1100, 5000
	documents := t.documents(documentKind, count, properties{"edition": integer(1)})
	query := t.query(documentKind)
	query.Limit = pick(t, nil, wrapperspb.Int32(high))
	t.overfill(documents)
	t.need(t.store(fmt.Sprintf("writes %d entities", count), documents))
	first, batch := t.runBatch(caller{node: t.anyNode()}, fmt.Sprint("the first batch, with the limit ", query.Limit), query)
	t.need(batch.GetMoreResults() == pb.QueryResultBatch_NOT_FINISHED)
	shown := len(batch.EntityResults)

	from := pick(t, 0, shown)
	copy(documents[from:], t.documents(documentKind, count, properties{"edition": integer(2)})[from:])
	write := t.write(history.Expensive, fmt.Sprintf("rewrites all but the first %d", from), each(documents[from:], upsert)...)
	for _, limit := range []*wrapperspb.Int32Value{nil, wrapperspb.Int32(10), wrapperspb.Int32(int32(high - shown)), wrapperspb.Int32(high + 1)} {
		next := t.query(documentKind)
		next.StartCursor, next.Limit = batch.EndCursor, limit
		op, rest := t.runQuery(caller{node: t.anyNode()}, fmt.Sprint("a query from its cursor, with the limit ", limit), next)
		want := documents[shown:]
		if limit != nil {
			want = want[:min(len(want), int(limit.Value))]
		}
		isRight := func(got *pb.EntityResult, want *pb.Entity) bool {
			return idOf(got.GetEntity().GetKey()) == idOf(want.Key) && sameProperties(got.Entity, want)
		}
		switch isNew := limit.GetValue() > query.Limit.GetValue(); {
		case rest != nil && !slices.EqualFunc(rest.EntityResults, want, isRight):
			t.object(judge.CurrentReads, "A query from a stored cursor does not show what was written before it began.", first, write, op)
		case op.Last().Code == history.Aborted && (isNew || from == shown && t.calm()):
			t.object(judge.Progress, "A query from a stored cursor was aborted without need.", first, write, op)
		}
	}
	t.discard(documents)
}
