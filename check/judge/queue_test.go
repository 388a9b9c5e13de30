package judge

import (
	"strings"
	"testing"

	"quorate/check/history"
)

func TestWrongDeliveriesAreCaught(t *testing.T) {
	done, refused := write(0, 1, history.OK, nil, nil), write(0, 1, history.Aborted, nil, nil)
	for why, look := range map[string]Look{
		"":                   {Latest: 4, Present: []int64{3, 4}, Overdue: true},
		"twice":              {Latest: 1, Present: []int64{1}},
		"refused":            {Latest: 3, Present: []int64{2, 3}},
		"missing":            {Latest: 4, Present: []int64{4}},
		"gone back":          {},
		"not been delivered": {Latest: 3, Present: []int64{3}, Overdue: true},
	} {
		q := Queue{[]*history.Op{done, refused, done, done}, []Look{{Latest: 1, Present: []int64{1}, Take: done}, look}}
		if violation := q.Judge(); (violation == nil) != (why == "") || violation != nil && !strings.Contains(violation.Why, why) {
			t.Errorf("the verdict on %+v does not say %q", look, why)
		}
	}
}
