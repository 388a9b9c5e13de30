package judge

import (
	"testing"

	"quorate/check/history"
)

// twoWrites sets x to 1 and then to 2, with these versions. They also write another group, and are acknowledged at 1 and at 5.
func twoWrites(versions ...int64) []*history.Op {
	audit := read(8, 9, cells{"x": 2, history.Count: 2})
	ops := []*history.Op{audit}
	for i, version := range versions {
		id := int64(i + 1)
		op := write(4*id-4, 4*id-3, history.OK, nil, cells{"x": id})
		op.ID, op.Adds, op.Answers[0].Results = id, cells{history.Count: 1}, []history.Result{{Version: version}, {Version: 999}}
		ops, audit.Log = append(ops, op), append(audit.Log, id)
	}
	return ops
}

func TestAReadShowsTheStateOfItsTime(t *testing.T) {
	for name, c := range map[string]struct {
		call, asked, told, saw int64
		legal                  bool
	}{
		"at a version":                    {call: 6, asked: 100, saw: 1, legal: true},
		"just before it":                  {call: 6, asked: 99, saw: 1},
		"without an acknowledged write":   {call: 6, asked: 200, saw: 1},
		"without a write under way":       {call: 4, asked: 200, saw: 1},
		"a reply's time":                  {call: 4, told: 199, saw: 1, legal: true},
		"a reply's time that is too late": {call: 4, told: 200, saw: 1},
		"or too early":                    {call: 6, told: 199, saw: 2},
	} {
		op := read(c.call, 7, cells{"x": c.saw})
		op.Kind, op.ReadTime, op.ReplyTime = history.Snapshot, c.asked, c.told
		if violation := Group(append(twoWrites(100, 200), op), false); (violation == nil) != c.legal {
			t.Errorf("%s: got %v", name, violation)
		}
	}
	if violation := Group(twoWrites(100, 100), false); violation == nil || violation.Promise != Versions {
		t.Errorf("a version that does not rise: got %v", violation)
	}
}

func TestReadsAgreeOnTheVersionOfAWriteInDoubt(t *testing.T) {
	for times, legal := range map[[2]int64]bool{{150, 160}: true, {150, 150}: false, {160, 150}: false} {
		ops := twoWrites(100, 200)
		ops[2].Answers = []history.Answer{{At: 5, Code: history.Unavailable}}
		for i, at := range times {
			op := read(6, 7, cells{"x": int64(i + 1)})
			op.Kind, op.ReadTime = history.Snapshot, at
			ops = append(ops, op)
		}
		if violation := Group(ops, false); (violation == nil) != legal {
			t.Errorf("without it at %d, and with it at %d: got %v", times[0], times[1], violation)
		}
	}
}

func TestARestoreShowsTheStateOfItsTime(t *testing.T) {
	for at, right := range map[int64]int64{99: history.Absent, 100: 1, 199: 1, 200: 2} {
		for saw := range int64(3) {
			if violation := MomentOf(twoWrites(100, 200), at)(read(0, 1, cells{"x": saw})); (violation == nil) != (saw == right) {
				t.Errorf("at %d, x=%d: got %v", at, saw, violation)
			}
		}
	}
}
