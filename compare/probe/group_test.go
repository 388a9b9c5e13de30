package probe

import (
	"context"
	"testing"
	"time"

	"compare/backend"
)

// The checks must reject each kind of wrong answer, or passing means nothing.
func TestChecks(t *testing.T) {
	g := newGroup("g", 0)
	ok, no, maybe := g.newItem(), g.newItem(), g.newItem()
	g.committed(ok.ID, 0, nil)
	g.committed(no.ID, 0, backend.ErrConflict)
	g.committed(maybe.ID, 1, context.DeadlineExceeded)

	dump := func(counter int64, items ...backend.Item) error {
		_, err := g.verify(counter, items)
		return err
	}
	for name, err := range map[string]error{
		"unknown write absent":  dump(1, ok),
		"unknown write present": dump(2, ok, maybe),
		"current read":          g.observed(g.known(), 1),
	} {
		if err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
	for name, err := range map[string]error{
		"lost write":           dump(0),
		"refused write stored": dump(2, ok, no),
		"torn write":           dump(2, ok),
		"wrong body":           dump(1, backend.Item{ID: ok.ID, Body: no.Body}),
		"stale read":           g.observed(g.known(), 0),
		"impossible read":      g.observed(g.known(), 3),
		"lost update":          g.committed(maybe.ID, 0, nil),
	} {
		if err == nil {
			t.Errorf("%s: accepted", name)
		}
	}
}

func TestLongestGap(t *testing.T) {
	samples := []sample{{end: 2, ok: true}, {end: 5}, {end: 7, ok: true}}
	for to, want := range map[time.Duration]time.Duration{8: 5, 20: 13} {
		if got := longestGap(samples, 1, to); got != want {
			t.Errorf("to %d: got %d, want %d", to, got, want)
		}
	}
}
