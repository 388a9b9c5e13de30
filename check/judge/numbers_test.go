package judge

import (
	"strings"
	"testing"

	"quorate/check/history"
)

func TestWrongNumbersAreCaught(t *testing.T) {
	commits := []*history.Op{
		write(0, 1, history.OK, nil, nil), write(2, 3, history.Aborted, nil, nil),
		write(4, 5, history.OK, nil, nil), write(6, 7, history.OK, nil, nil), nil,
	}
	early, late := write(2, 3, history.OK, nil, nil), write(8, 9, history.OK, nil, nil)
	for why, census := range map[string]Census{
		"":                 {late, 3, map[int64]int64{1: 1, 3: 2, 4: 3}},
		"has had":          {late, 3, map[int64]int64{1: 2, 3: 3}},
		"both have":        {late, 2, map[int64]int64{1: 1, 3: 2, 4: 2}},
		"has the number 4": {late, 3, map[int64]int64{1: 1, 3: 2, 4: 4}},
		"Only 3":           {late, 4, map[int64]int64{1: 1, 3: 2, 4: 4}},
		"refused":          {late, 4, map[int64]int64{1: 1, 2: 2, 3: 3, 4: 4}},
		"acknowledged":     {late, 2, map[int64]int64{1: 1, 3: 2}},
		"a later one":      {late, 3, map[int64]int64{1: 1, 3: 3, 4: 2}},
	} {
		n := Numbers{commits, []Census{{early, 1, map[int64]int64{1: 1}}, census}}
		if violation := n.Judge(); (violation == nil) != (why == "") || violation != nil && !strings.Contains(violation.Why, why) {
			t.Errorf("the verdict on %+v does not say %q", census, why)
		}
	}
}
