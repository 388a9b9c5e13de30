package judge

import (
	"strings"
	"testing"

	"quorate/check/history"
)

func TestEarlyAndMissingExpiriesAreCaught(t *testing.T) {
	done, refused := write(0, 1, history.OK, nil, nil), write(0, 1, history.Aborted, nil, nil)
	s := Sessions{[]SessionWrite{{done, []int64{1, 2, 3}, true}, {done, []int64{2}, false}, {refused, []int64{3}, false}}}
	for why, present := range map[string][]int64{"": {2, 3}, "before its time": {1}, "has not deleted": {1, 2}} {
		violation, isFinal := s.Judge(done, present)
		if (violation == nil) != (why == "") || violation != nil && !strings.Contains(violation.Why, why) || isFinal == (why == "has not deleted") {
			t.Errorf("the verdict on %v does not say %q", present, why)
		}
	}
}
