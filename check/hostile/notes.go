package hostile

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"

	pb "cloud.google.com/go/datastore/apiv1/datastorepb"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"quorate/check/client"
	"quorate/check/history"
	"quorate/check/judge"
)

// This file is the model of queries: notes, and searches over them.

const (
	noteKind = "Note"
	// noteCount is enough notes that a replica which scans them builds an index.
	noteCount = 300
	// A note has one folder, one day and two tags, each below these bounds.
	folders, days, tags = 12, 60, 20
)

// note is an entity with a few indexed properties. The zero note is one that does not exist.
type note struct {
	// revision is different for every note that a trial writes.
	id, revision, folder, day int64
	tags                      [2]int64
	// credit and debit are left out of the entity when they are zero.
	credit, debit int64
	amount        float64
	// bulk, if not zero, is how many values the note has in an array that no search asks about.
	bulk int
}

func (t *Trial) newNote(id int64) note {
	t.revisions++
	sometimes := func() int64 { return t.random.Int64N(2) * t.random.Int64N(1000) }
	return note{
		id: id, revision: t.revisions, folder: t.random.Int64N(folders), day: t.random.Int64N(days),
		tags: [2]int64{t.random.Int64N(tags), t.random.Int64N(tags)}, credit: sometimes(), debit: sometimes(),
		// The amounts differ so much in size that their rounded sum depends on the order of the additions.
		amount: t.random.NormFloat64() * math.Pow(10, float64(t.random.IntN(9))),
	}
}

func (t *Trial) entityOf(n note) *pb.Entity {
	values := properties{
		"revision": integer(n.revision), "folder": integer(n.folder), "day": integer(n.day),
		"tags": array(each(n.tags[:], integer)), "amount": {ValueType: &pb.Value_DoubleValue{DoubleValue: n.amount}},
	}
	for name, value := range map[string]int64{"credit": n.credit, "debit": n.debit} {
		if value != 0 {
			values[name] = integer(value)
		}
	}
	if n.bulk > 0 {
		values["bulk"], values["padding"] = array(integers(0, n.bulk)), padding(20*n.bulk, 0)
	}
	return &pb.Entity{Key: t.key(noteKind, n.id), Properties: values}
}

// change commits new contents for the notes with these ids, and keeps the model in step.
func (t *Trial) change(changes map[int64]note) *history.Op {
	var mutations []*pb.Mutation
	ids := slices.Sorted(maps.Keys(changes))
	for _, id := range ids {
		if n := changes[id]; n.id == 0 {
			mutations = append(mutations, remove(t.key(noteKind, id)))
			delete(t.notes, id)
		} else {
			mutations = append(mutations, t.rewrite(t.notes[id], n))
			t.notes[id] = n
		}
	}
	return t.write("", "changes notes "+brief(ids), mutations...)
}

// rewrite turns a note into another. It sometimes leaves the folder and the day out of its mask,
// and moves them by increments, so that the request does not show where the note ends up.
func (t *Trial) rewrite(old, next note) *pb.Mutation {
	mutation := upsert(t.entityOf(next))
	if old.id != 0 && t.chance(0.2) {
		mutation.PropertyMask = &pb.PropertyMask{Paths: []string{"revision", "tags", "credit", "debit", "amount", "bulk", "padding"}}
		for name, amount := range map[string]int64{"folder": next.folder - old.folder, "day": next.day - old.day} {
			delete(mutation.GetUpsert().Properties, name)
			mutation.PropertyTransforms = append(mutation.PropertyTransforms,
				&pb.PropertyTransform{Property: name, TransformType: &pb.PropertyTransform_Increment{Increment: integer(amount)}})
		}
	}
	return mutation
}

// loadNotes fills the group. The ids are even, which leaves room for new notes between them.
func (t *Trial) loadNotes() {
	t.notes = map[int64]note{}
	changes := map[int64]note{}
	for id := int64(2); id <= 2*noteCount; id += 2 {
		changes[id] = t.newNote(id)
	}
	t.change(changes)
}

// indexAtOneNode makes one replica scan all notes for each search, so that it alone builds indexes for them.
func (t *Trial) indexAtOneNode(searches ...search) *client.Node {
	return t.indexQueriesAtOneNode(each(searches, t.queryOf)...)
}

func (t *Trial) indexQueriesAtOneNode(queries ...*pb.Query) *client.Node {
	node := t.anyNode()
	t.lookup(caller{node: node}, nil, t.key(noteKind, 2)) // The replica catches up.
	for _, query := range queries {
		t.runQuery(caller{node: node, eventual: true, excuse: history.Irregular}, "a query, to have an index built", query)
	}
	sleep(t.ctx, t.clients.options.Pause)
	return node
}

// condition is a filter, and the same filter as a function.
type condition struct {
	text   string
	filter *pb.Filter
	admits func(note) bool
}

func (t *Trial) newCondition() condition {
	folder, day, tag := t.random.Int64N(folders), 1+t.random.Int64N(days/4), t.random.Int64N(tags)
	other, id := (folder+5)%folders, 1+t.random.Int64N(2*noteCount)
	return pick(t,
		condition{fmt.Sprint("folder = ", folder), where("folder", pb.PropertyFilter_EQUAL, integer(folder)),
			func(n note) bool { return n.folder == folder }},
		condition{fmt.Sprint("tags = ", tag), where("tags", pb.PropertyFilter_EQUAL, integer(tag)),
			func(n note) bool { return slices.Contains(n.tags[:], tag) }},
		condition{fmt.Sprintf("folder in (%d, %d)", folder, other), where("folder", pb.PropertyFilter_IN, array([]*pb.Value{integer(folder), integer(other)})),
			func(n note) bool { return n.folder == folder || n.folder == other }},
		condition{fmt.Sprint("day <= ", day), where("day", pb.PropertyFilter_LESS_THAN_OR_EQUAL, integer(day)),
			func(n note) bool { return n.day <= day }},
		condition{fmt.Sprint("day > ", days-2-day), where("day", pb.PropertyFilter_GREATER_THAN, integer(days-2-day)),
			func(n note) bool { return n.day > days-2-day }},
		condition{fmt.Sprintf("folder = %d or day = %d", folder, day), combine(pb.CompositeFilter_OR,
			where("folder", pb.PropertyFilter_EQUAL, integer(folder)), where("day", pb.PropertyFilter_EQUAL, integer(day))),
			func(n note) bool { return n.folder == folder || n.day == day }},
		condition{"folder not in 1 to 10", where("folder", pb.PropertyFilter_NOT_IN, array(integers(1, 10))),
			func(n note) bool { return n.folder < 1 || n.folder > 10 }},
		condition{"debit <= 300", where("debit", pb.PropertyFilter_LESS_THAN_OR_EQUAL, integer(300)),
			func(n note) bool { return n.debit != 0 && n.debit <= 300 }},
		condition{fmt.Sprintf("%d < id <= %d", id-1, id+60), combine(pb.CompositeFilter_AND,
			where(keyProperty, pb.PropertyFilter_GREATER_THAN_OR_EQUAL, keyValue(t.key(noteKind, id))),
			where(keyProperty, pb.PropertyFilter_LESS_THAN_OR_EQUAL, keyValue(t.key(noteKind, id+60)))),
			func(n note) bool { return n.id >= id && n.id <= id+60 }},
	)
}

// search is a query over notes. A limit of zero means none.
type search struct {
	condition
	// order is the key, the day, the credit, the tags, or empty where the order of the results does not matter.
	order         string
	descending    bool
	offset, limit int
	keysOnly      bool
	start, end    []byte
}

func (t *Trial) newSearch() search {
	s := search{condition: t.newCondition(), order: pick(t, keyProperty, keyProperty, "day", "day", "credit", "tags"), descending: t.chance(0.6)}
	if s.order == "tags" && strings.HasPrefix(s.text, "tags") {
		s.order = "day" // Which of an array's values sorts it would depend on the filter.
	}
	return s
}

// includes reports whether the note passes the filter, and has the property that the search sorts by.
func (s search) includes(n note) bool {
	return n.id != 0 && s.admits(n) && (s.order != "credit" || n.credit != 0)
}

func (s search) String() string {
	text := "notes where " + s.text
	for _, part := range []struct {
		present bool
		text    string
	}{
		{s.order != "", " by " + s.order}, {s.order != "" && s.descending, " descending"},
		{s.offset > 0, fmt.Sprint(" offset ", s.offset)}, {s.limit > 0, fmt.Sprint(" limit ", s.limit)}, {s.keysOnly, " keys only"},
		{s.start != nil, fmt.Sprintf(" from %x", s.start)}, {s.end != nil, fmt.Sprintf(" to %x", s.end)},
	} {
		if part.present {
			text += part.text
		}
	}
	return text
}

func (t *Trial) queryOf(s search) *pb.Query {
	query := t.query(noteKind, s.filter)
	query.Offset, query.StartCursor, query.EndCursor = int32(s.offset), s.start, s.end
	if s.order != "" {
		query.Order = []*pb.PropertyOrder{orderBy(s.order, s.descending)}
	}
	if s.limit > 0 {
		query.Limit = wrapperspb.Int32(int32(s.limit))
	}
	if s.keysOnly {
		query.Projection = []*pb.Projection{{Property: &pb.PropertyReference{Name: keyProperty}}}
	}
	return query
}

// compare orders two notes as the search does. Ties go by ascending key.
func (s search) compare(a, b note) int {
	return cmp.Or(cmp.Compare(s.rank(a), s.rank(b)), cmp.Compare(a.id, b.id))
}

// rank is what the search sorts a note by. Of an array, that is the value which comes first.
func (s search) rank(n note) int64 {
	sign := int64(1)
	if s.descending {
		sign = -1
	}
	switch s.order {
	case "day":
		return sign * n.day
	case "credit":
		return sign * n.credit
	case "tags":
		return min(sign*n.tags[0], sign*n.tags[1])
	}
	return sign * n.id
}

// matches returns, in order, all notes that pass the filter.
func (s search) matches(notes map[int64]note) []note {
	return slices.DeleteFunc(slices.SortedFunc(maps.Values(notes), s.compare), func(n note) bool { return !s.includes(n) })
}

// window applies the offset and the limit.
func (s search) window(matches []note) []note {
	matches = matches[min(s.offset, len(matches)):]
	if s.limit > 0 {
		return matches[:min(s.limit, len(matches))]
	}
	return matches
}

func noteID(n note) int64 { return n.id }

// find runs a search.
func (t *Trial) find(c caller, s search) (*history.Op, *pb.QueryResultBatch) {
	return t.runQuery(c, s.String(), t.queryOf(s))
}

// shows reports whether a batch has exactly these notes.
func (t *Trial) shows(s search, batch *pb.QueryResultBatch, notes []note) bool {
	return slices.EqualFunc(batch.EntityResults, notes, func(result *pb.EntityResult, n note) bool {
		return idOf(result.GetEntity().GetKey()) == n.id && (s.keysOnly || sameProperties(result.Entity, t.entityOf(n)))
	})
}

func sameProperties(a, b *pb.Entity) bool {
	return maps.EqualFunc(a.GetProperties(), b.GetProperties(), func(a, b *pb.Value) bool { return proto.Equal(a, b) })
}

// expect runs a search that must give exactly these notes, if it is answered.
func (t *Trial) expect(c caller, s search, want []note) (*history.Op, *pb.QueryResultBatch) {
	op, batch := t.find(c, s)
	if batch == nil || t.shows(s, batch, want) {
		return op, batch
	}
	if !t.mayLag(c) {
		t.object(judge.ExactQueries, "The query should give the latest contents of notes "+brief(each(want, noteID))+".", op)
	}
	return op, nil
}

// mayLag reports whether the caller may be shown an earlier state of the group.
func (t *Trial) mayLag(c caller) bool {
	return c.eventual
}
