package judge

import (
	"testing"
	"time"

	"quorate/check/history"
)

// rightMirror has commits of the versions 100 and 200, at the times 10 and 20.
func rightMirror() *Mirror {
	commit := func(at int64) *history.Op {
		op := write(at-1, at, history.OK, nil, nil)
		op.Answers[0].Results = []history.Result{{Version: 10 * at}}
		return op
	}
	return &Mirror{
		Edits:   []Edit{{commit(10), []int64{1, 2}, nil}, {commit(20), []int64{3}, []int64{1}}},
		Watches: []Watch{{read(11, 50, nil), 0, []Message{{12, 100}, {21, 0}, {22, 200}}}},
		Deltas:  []Delta{{read(19, 31, nil), 100, 200, map[int64]int64{3: 200}, map[int64]int64{1: 200}}},
	}
}

func TestWrongWatchesAndChangesAreCaught(t *testing.T) {
	if violation := rightMirror().Judge(); violation != nil {
		t.Fatal(violation)
	}
	late := []Message{{12, 100}, {int64(32 * time.Second), 0}, {int64(36 * time.Second), 0}}
	for name, wrong := range map[string]struct {
		promise Promise
		spoil   func(*Mirror)
	}{
		"a stale first message":  {Watches, func(m *Mirror) { m.Watches[0].Messages[0].Version = unwritten }},
		"a stale heartbeat":      {Watches, func(m *Mirror) { m.Watches[0].Messages = late }},
		"a version that repeats": {Watches, func(m *Mirror) { m.Watches[0].Messages[1].Version = 100 }},
		"a version of no commit": {Watches, func(m *Mirror) { m.Watches[0].Messages[1].Version = 150 }},
		"a report that a read lacks": {Watches, func(m *Mirror) {
			m.Watches[0].Messages[2].At, m.Deltas[0] = 18, Delta{read(19, 31, nil), 100, 100, nil, nil}
		}},
		"a stale version":    {CurrentReads, func(m *Mirror) { m.Deltas[0] = Delta{read(21, 31, nil), 100, 100, nil, nil} }},
		"a missing deletion": {Changes, func(m *Mirror) { m.Deltas[0].Deleted = nil }},
		"a missing change":   {Changes, func(m *Mirror) { m.Deltas[0].Changed = nil }},
		"an old change":      {Changes, func(m *Mirror) { m.Deltas[0].Changed[2] = 100 }},
	} {
		m := rightMirror()
		wrong.spoil(m)
		if violation := m.Judge(); violation == nil || violation.Promise != wrong.promise {
			t.Errorf("%s gives %v", name, violation)
		}
	}
}
