package hostile

import (
	"slices"

	pb "cloud.google.com/go/datastore/apiv1/datastorepb"

	"quorate/check/client"
	"quorate/check/history"
	"quorate/check/judge"
)

// damagedCursors pages through searches that only one replica has an index for.
//
// A sound cursor must continue exactly where it was. A damaged one may be refused,
// or mean some other position, but it must mean the same at every replica.
func damagedCursors(t *Trial) {
	t.loadNotes()
	searches := []search{t.newSearch(), t.newSearch(), t.newSearch()}
	searches[0].order, searches[0].descending = keyProperty, true // A replica with no index scans backwards.
	indexed := t.indexAtOneNode(searches...)
	var earlier [][]byte
	for _, s := range searches {
		all := s.matches(t.notes)
		_, batch := t.expect(caller{node: indexed}, s, all)
		t.need(batch != nil && len(all) > 0)
		for round := range 4 {
			at := t.random.IntN(len(all))
			cursor := batch.EntityResults[at].Cursor
			earlier = append(earlier, cursor)
			t.need(len(cursor) > 0)
			s.start, s.end, s.limit = cursor, nil, 1+t.random.IntN(4)
			t.expect(caller{node: t.anyNode()}, s, s.window(all[at+1:]))

			if s.start = t.damage(cursor, pick(t, earlier...)); round == 0 {
				s.start = cursor[:len(cursor)-1] // The likeliest accident.
			}
			if t.chance(0.25) {
				s.start, s.end, s.limit = nil, s.start, 0
			}
			if accepted := t.compareNodes(s, all); accepted || round == 0 {
				t.commitAfter(pick(t, indexed, t.anyNode()), s)
			}
		}
	}
}

// damage returns a spoiled copy of an opaque value, perhaps forged with part of another.
func (t *Trial) damage(sound, other []byte) []byte {
	spoiled := slices.Clone(sound)
	// What a value means is mostly at its end, behind any seal.
	at := len(spoiled) - 1 - min(t.random.IntN(len(spoiled)), t.random.IntN(len(spoiled)))
	switch t.random.IntN(7) {
	case 0:
		spoiled = spoiled[:max(at, 1)]
	case 1:
		spoiled[at] ^= 1 << t.random.IntN(8)
	case 2:
		spoiled[at] = pick[byte](t, 0, 1, 0xfe, 0xff)
	case 3:
		spoiled = append(spoiled, slices.Repeat([]byte{pick[byte](t, 0, 1, 0xff)}, pick(t, 1, 2, 100))...)
	case 4:
		spoiled = slices.Delete(spoiled, at, min(at+1, len(spoiled)))
	case 5:
		spoiled = slices.Insert(spoiled, at, byte(t.random.IntN(256)))
	default:
		spoiled = append(spoiled[:at], other[min(at, len(other)-1):]...)
	}
	return spoiled
}

// compareNodes runs a search with a damaged cursor at every node, and reports whether they accepted it.
func (t *Trial) compareNodes(s search, all []note) (accepted bool) {
	op, batch := t.agreeOn(func(c caller) (*history.Op, *pb.QueryResultBatch) { return t.find(c, s) })
	if ids := idsOf(batch); len(ids) > 0 {
		from := max(0, slices.Index(each(all, noteID), ids[0]))
		if !t.shows(s, batch, all[from:min(from+len(ids), len(all))]) {
			t.object(judge.ExactQueries, "Whatever the cursor means, these are not consecutive results of the query.", op)
		}
	}
	return batch != nil
}

// commitAfter commits a transaction that ran the search, after another write has
// made the replicas check its reads. The audit shows whether they all decided alike.
func (t *Trial) commitAfter(node *client.Node, s search) {
	c := t.begin(node, client.ReadWrite)
	if op, _ := t.find(c.excused(history.Irregular), s); !succeeded(op) {
		c.excuse = history.Irregular // A refused read may have ended the transaction.
	}
	t.write("", "unrelated")
	t.commit(c, "after "+s.String())
}
