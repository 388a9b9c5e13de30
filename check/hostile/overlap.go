package hostile

import (
	"fmt"
	"maps"
	"slices"

	pb "cloud.google.com/go/datastore/apiv1/datastorepb"

	"quorate/check/client"
	"quorate/check/history"
	"quorate/check/judge"
)

// remembered is how many changes old a transaction's queries must be, before it may be aborted for their age alone.
const remembered = 1024

// overlap changes notes between a transaction's query and its commit. The commit must
// be refused if the query's answer has changed, and must succeed if every
// change lies outside the range that the query went through. In between, either is right.
func overlap(t *Trial) {
	t.loadNotes()
	searches := []search{t.newSearch(), t.newSearch()}
	indexed := t.indexAtOneNode(searches...)
	for range 5 {
		t.overlapOnce(pick(t, indexed, t.anyNode()), pick(t, searches...))
	}
}

// reading is a search as one transaction ran it.
type reading struct {
	search
	// after and upTo are the notes that the cursors name, if there are any.
	after, upTo note
	// aggregate is what the transaction computed from the results, if it did not fetch them.
	aggregate *measure
}

// rest returns the matches that lie between the cursors.
func (r reading) rest(notes map[int64]note) []note {
	return slices.DeleteFunc(r.matches(notes), func(n note) bool {
		return r.after.id != 0 && r.compare(n, r.after) <= 0 || r.upTo.id != 0 && r.compare(n, r.upTo) > 0
	})
}

// answer returns what the transaction would be shown of these notes.
func (r reading) answer(notes map[int64]note) []note {
	results := r.window(r.rest(notes))
	switch {
	case r.aggregate != nil:
		value, _ := r.aggregate.over(results)
		return []note{{amount: value}}
	case r.keysOnly:
		return each(results, func(n note) note { return note{id: n.id} })
	}
	return results
}

// reach returns a test of whether a note lies in the range that the search went through. That
// includes one match beyond its end, because a reply says whether there are more results.
func (r reading) reach(notes map[int64]note) func(note) bool {
	last, upTo := note{}, r.upTo
	r.upTo = note{}
	for i, n := range r.rest(notes) {
		if r.limit > 0 && i == r.offset+r.limit || upTo.id != 0 && r.compare(n, upTo) > 0 {
			last = n
			break
		}
	}
	return func(n note) bool {
		return r.includes(n) && (r.after.id == 0 || r.compare(n, r.after) >= 0) && (last.id == 0 || r.compare(n, last) <= 0)
	}
}

func (t *Trial) overlapOnce(node *client.Node, s search) {
	r := reading{search: s, aggregate: pick(t, nil, nil, nil, nil, nil, nil, &measure{"count", ""}, &measure{"sum", "revision"})}
	if all := s.matches(t.notes); r.aggregate == nil && len(all) > 9 && t.chance(0.4) {
		_, batch := t.expect(caller{node: node}, s, all)
		t.need(batch != nil)
		if t.chance(0.7) {
			r.after, r.start = all[2], batch.EntityResults[2].Cursor
		}
		if t.chance(0.5) {
			r.upTo, r.end = all[8], batch.EntityResults[8].Cursor
		}
	}
	r.limit, r.offset, r.keysOnly = pick(t, 0, 1, 3, 8), pick(t, 0, 0, 2), r.aggregate == nil && t.chance(0.2)

	c := t.begin(node, client.ReadWrite)
	var read *history.Op
	if r.aggregate != nil {
		var values properties
		read, values = t.aggregate(c, r.search, []measure{*r.aggregate})
		want := r.answer(t.notes)[0].amount
		right := number(values[r.aggregate.alias()]) == want
		if succeeded(read) && !right && !t.mayLag(c) {
			t.object(judge.ExactQueries, fmt.Sprintf("The aggregation should give %v.", want), read)
		}
		t.need(right)
	} else {
		op, batch := t.expect(c, r.search, r.window(r.rest(t.notes)))
		t.need(batch != nil)
		read = op
	}

	before, reaches := maps.Clone(t.notes), r.reach(t.notes)
	evidence, overlaps := []*history.Op{read}, t.chance(0.5)
	commits, size := 1+t.random.IntN(3), pick(t, 1, 1, 3, 10, 10, 40, 40, 300)
	overlapping, age := t.random.IntN(commits), 0
	for i := range commits {
		changes := t.drawChanges(size, func(old, next note) bool { return !reaches(old) && !reaches(next) })
		if overlaps && i == overlapping {
			maps.Copy(changes, t.drawChanges(1, func(old, next note) bool { return reaches(old) || reaches(next) }))
		}
		evidence = append(evidence, t.change(changes))
		age += len(changes) + 1 // Each commit also changes the group's log.
	}
	// Changes of another kind make the query as old as is allowed, or older, or bury it under many bytes.
	if filler := t.drawFiller(remembered - 2 - age); len(filler) > 0 {
		evidence = append(evidence, t.write("", fmt.Sprintf("writes %d entities of another kind", len(filler)), each(filler, upsert)...))
		age += len(filler) + 1
	}
	if t.chance(0.2) {
		c.node = t.anyNode()
	}
	commit := t.commit(c, "after "+r.String())
	evidence = append(evidence, commit)
	switch changed := !slices.Equal(r.answer(before), r.answer(t.notes)); {
	case changed && succeeded(commit):
		why := "The transaction committed, although its query would by then have given notes " + brief(each(r.window(r.rest(t.notes)), noteID)) + " with their latest contents."
		t.object(judge.Serializable, why, evidence...)
	case !overlaps && age < remembered && commit.Answers[0].Code == history.Aborted && t.calm() && !t.mayLag(c):
		// A fault may abort any transaction.
		t.object(judge.NoFalseConflicts, fmt.Sprintf("No fault was active, and none of the %d changes lay in the range of the transaction's query.", age), evidence...)
	}
}

// drawFiller mostly returns nothing, and otherwise a few large entities, or room small ones, or more.
func (t *Trial) drawFiller(room int) []*pb.Entity {
	values := properties{"revision": integer(t.revisions)}
	switch t.random.IntN(12) {
	case 0:
		values["padding"] = padding(300_000, 0)
		return t.documents(documentKind, 4, values)
	case 1:
		return t.documents(documentKind, room, values)
	case 2:
		return t.documents(documentKind, room+pick(t, 1, 2, 3, 1500), values)
	}
	return nil
}

// drawChanges draws up to count inserts, updates and deletes that are wanted.
func (t *Trial) drawChanges(count int, wanted func(old, next note) bool) map[int64]note {
	changes := map[int64]note{}
	for tries := 0; len(changes) < count && tries < 20*noteCount; tries++ {
		id := 1 + t.random.Int64N(2*noteCount)
		old, next := t.notes[id], t.newNote(id)
		if old.id != 0 && t.chance(0.3) {
			next = note{}
		} else if old.id != 0 && t.chance(0.4) {
			next.folder, next.day, next.tags = old.folder, old.day, old.tags // It keeps its place in every search.
		}
		if next.id != 0 && len(changes) == 0 && t.chance(0.2) {
			next.bulk = 5000
		}
		if wanted(old, next) {
			changes[id] = next
		}
	}
	return changes
}
