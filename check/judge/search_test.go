package judge

import (
	"testing"

	"quorate/check/history"
)

type cells = history.Cells

func read(call, at int64, saw cells) *history.Op {
	return &history.Op{Kind: history.Read, Call: call, Reads: saw, Answers: []history.Answer{{At: at, Code: history.OK}}}
}

func write(call, at int64, code history.Code, saw, sets cells) *history.Op {
	return &history.Op{Kind: history.Write, Call: call, Reads: saw, Writes: sets, Answers: []history.Answer{{At: at, Code: code}}}
}

func increment(call, at, sum int64) *history.Op {
	return &history.Op{Kind: history.Write, Call: call, Adds: cells{"x": 1},
		Answers: []history.Answer{{At: at, Code: history.OK, Sums: cells{"x": sum}}}}
}

// disowned is a write that was told that it did nothing.
func disowned(sets cells) *history.Op {
	op := write(0, 1, history.Unavailable, nil, sets)
	op.Answers[0].Message = "This call did nothing. Try again."
	return op
}

func TestGroupsWithoutALog(t *testing.T) {
	x0, x1, x2 := cells{"x": 0}, cells{"x": 1}, cells{"x": 2}
	both := cells{"x": 0, "y": 0}
	for name, c := range map[string]struct {
		legal, preloaded bool
		ops              []*history.Op
	}{
		"a read during a write may miss it": {legal: true, ops: []*history.Op{write(0, 9, history.OK, nil, x1), read(5, 6, x0)}},
		"a read after it may not":           {ops: []*history.Op{write(0, 4, history.OK, nil, x1), read(5, 6, x0)}},
		"nor may one after a read that saw it": {
			ops: []*history.Op{write(0, 9, history.OK, nil, x1), read(1, 2, x1), read(3, 4, x0)}},
		"a write in doubt may commit late": {legal: true,
			ops: []*history.Op{write(0, 1, history.Unavailable, nil, x1), read(2, 3, x0), read(4, 5, x1)}},
		"or never":                 {legal: true, ops: []*history.Op{write(0, 1, history.Unavailable, x2, x1), read(2, 3, x0)}},
		"an aborted write may not": {ops: []*history.Op{write(0, 1, history.Aborted, nil, x1), read(2, 3, x1)}},
		"nor one that did nothing": {ops: []*history.Op{disowned(x1), read(2, 3, x1)}},
		"a lost update":            {ops: []*history.Op{write(0, 9, history.OK, x0, x1), write(0, 9, history.OK, x0, x2)}},
		"write skew":               {ops: []*history.Op{write(0, 9, history.OK, both, x1), write(0, 9, history.OK, both, cells{"y": 1})}},
		"half a transaction": {
			ops: []*history.Op{write(0, 9, history.OK, nil, cells{"x": 1, "y": 1}), read(1, 2, cells{"x": 1, "y": 0})}},
		"a preloaded cell starts anywhere": {legal: true, preloaded: true, ops: []*history.Op{increment(0, 1, 8), increment(2, 3, 9)}},
		"but then counts by one":           {preloaded: true, ops: []*history.Op{increment(0, 1, 8), increment(2, 3, 10)}},
		"and does not change by itself":    {preloaded: true, ops: []*history.Op{read(0, 1, x2), read(2, 3, x1)}},
	} {
		if violation := Group(c.ops, c.preloaded); (violation == nil) != c.legal {
			t.Errorf("%s: got %v", name, violation)
		}
	}
}
