package judge

import (
	"testing"

	"quorate/check/history"
)

func TestAnAbortInACalmSpellNeedsARival(t *testing.T) {
	for name, c := range map[string]struct {
		other   *history.Op
		isRival bool
	}{
		"a write of what it has read": {write(3, 4, history.OK, nil, cells{"x": 2}), true},
		"an earlier one in doubt":     {write(0, 1, history.Unavailable, nil, cells{"x": 2}), true},
		"one that had ended":          {write(0, 1, history.OK, nil, cells{"x": 2}), false},
		"a later one":                 {write(7, 8, history.OK, nil, cells{"x": 2}), false},
		"one that was refused":        {write(3, 4, history.NotFound, nil, cells{"x": 2}), false},
		"a write of what it writes":   {write(3, 4, history.OK, nil, cells{"y": 2}), false},
	} {
		aborted := write(5, 6, history.Aborted, cells{"x": 1}, cells{"y": 1})
		aborted.Begun = read(2, 3, nil).Call
		if got := Unrivalled([]*history.Op{aborted, c.other}, history.Span{To: aborted.Last().At}); (got == nil) != c.isRival {
			t.Errorf("%s: the judge says %v", name, got)
		}
		answer := aborted.Last()
		answer.Rollback, answer.Provisional, answer.Message = true, true, "its provisional reads"
		aborted.Answers = []history.Answer{answer}
		if got := Unrivalled([]*history.Op{aborted, c.other}, history.Span{To: answer.At}); (got == nil) != c.isRival {
			t.Errorf("%s, for a Rollback: the judge says %v", name, got)
		}
	}
}
