package hostile

import (
	"maps"
	"slices"

	"quorate/check/client"
	"quorate/check/history"
	"quorate/check/judge"
)

// mostChanges keeps a transaction's queries less than 1,024 changes old. Each
// commit also changes the group's log, and a trial makes few enough to leave room for that.
const mostChanges = 1000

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
	// after is the note that the start cursor names, if there is one.
	after note
	// counted says that the transaction only counted the results.
	counted bool
}

// rest returns the matches that lie beyond the start cursor.
func (r reading) rest(notes map[int64]note) []note {
	return slices.DeleteFunc(r.matches(notes), func(n note) bool { return r.after.id != 0 && r.compare(n, r.after) <= 0 })
}

// answer returns what the transaction would be shown of these notes.
func (r reading) answer(notes map[int64]note) []note {
	return each(r.window(r.rest(notes)), func(n note) note {
		switch {
		case r.counted:
			return note{}
		case r.keysOnly:
			return note{id: n.id}
		}
		return n
	})
}

// reach returns a test of whether a note lies in the range that the search went through. That
// includes one match beyond the limit, because a reply says whether there are more results.
func (r reading) reach(notes map[int64]note) func(note) bool {
	rest, last := r.rest(notes), note{}
	if r.limit > 0 && r.offset+r.limit < len(rest) {
		last = rest[r.offset+r.limit]
	}
	return func(n note) bool {
		return n.id != 0 && r.admits(n) && (r.after.id == 0 || r.compare(n, r.after) >= 0) && (last.id == 0 || r.compare(n, last) <= 0)
	}
}

func (t *Trial) overlapOnce(node *client.Node, s search) {
	r := reading{search: s, counted: t.chance(0.15)}
	if all := s.matches(t.notes); !r.counted && len(all) > 3 && t.chance(0.3) {
		_, batch := t.expect(caller{node: node}, s, all)
		t.need(batch != nil)
		r.after, r.start = all[2], batch.EntityResults[2].Cursor
	}
	r.limit, r.offset, r.keysOnly = pick(t, 0, 1, 3, 8), pick(t, 0, 0, 2), !r.counted && t.chance(0.2)

	c := t.begin(node, client.ReadWrite)
	var read *history.Op
	if r.counted {
		var values properties
		read, values = t.aggregate(c, r.search, []measure{{"count", ""}})
		t.need(values != nil && values["count"].GetIntegerValue() == int64(len(r.answer(t.notes))))
	} else {
		op, batch := t.expect(c, r.search, r.window(r.rest(t.notes)))
		t.need(batch != nil)
		read = op
	}

	before, reaches := maps.Clone(t.notes), r.reach(t.notes)
	evidence, overlaps := []*history.Op{read}, t.chance(0.5)
	commits, size := 1+t.random.IntN(3), pick(t, 1, 1, 3, 10, 10, 40, 40, mostChanges/3)
	overlapping := t.random.IntN(commits)
	for i := range commits {
		changes := t.drawChanges(size, func(old, next note) bool { return !reaches(old) && !reaches(next) })
		if overlaps && i == overlapping {
			maps.Copy(changes, t.drawChanges(1, func(old, next note) bool { return reaches(old) || reaches(next) }))
		}
		evidence = append(evidence, t.change(changes))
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
	case !overlaps && commit.Answers[0].Code == history.Aborted && t.calm() && !t.mayLag(c):
		// A fault may abort any transaction, and so may an optimistic read of an earlier state.
		t.object(judge.NoFalseConflicts, "No fault was active, and no change lay in the range of the transaction's query.", evidence...)
	}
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
		if wanted(old, next) {
			changes[id] = next
		}
	}
	return changes
}
