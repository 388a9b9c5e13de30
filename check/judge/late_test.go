package judge

import (
	"testing"

	"quorate/check/history"
)

func TestAWriteInDoubtMayNotUndoOneThatWasSentLater(t *testing.T) {
	margin := int64(Margin)
	for _, logged := range []bool{false, true} {
		for sent, legal := range map[int64]bool{margin: true, margin + 2: false} {
			draft := write(0, 1, history.Unavailable, nil, cells{"x": 1})
			final := write(sent, sent+1, history.OK, nil, cells{"x": 2})
			audit := read(sent+2, sent+3, cells{"x": 1})
			if logged {
				draft.ID, final.ID = 1, 2
				draft.Adds, final.Adds = cells{history.Count: 1}, cells{history.Count: 1}
				audit.Reads[history.Count], audit.Log = 2, []int64{2, 1}
			}
			if violation := Group([]*history.Op{draft, final, audit}, false); (violation == nil) != legal {
				t.Errorf("logged %v, sent at %d: got %v", logged, sent, violation)
			}
		}
	}
}

func TestAWriteInDoubtMayNotApplyOnceALateReadHasMissedIt(t *testing.T) {
	late := int64(Margin+fence) + 2
	for _, c := range []struct {
		began         int64
		global, legal bool
	}{
		{began: late - 1, legal: true},
		{began: late},
		{began: late, global: true},
	} {
		draft := write(0, 1, history.Unavailable, nil, cells{"x": 1})
		draft.ID, draft.Adds = 1, cells{history.Count: 1}
		miss := read(c.began, late+1, cells{"x": history.Absent})
		audit := read(late+2, late+3, cells{"x": 1, history.Count: 1})
		miss.Global, audit.Log = c.global, []int64{1}
		if violation := Group([]*history.Op{draft, miss, audit}, false); (violation == nil) != c.legal {
			t.Errorf("%+v: got %v", c, violation)
		}
	}
}
