package demo

import (
	"encoding/json"
	"testing"
	"time"
)

func TestOnlyEmptiedLogsExcuseAGap(t *testing.T) {
	var gaps Gaps
	if err := json.Unmarshal([]byte(`[["1970-01-01T00:00:10Z","1970-01-01T00:00:20.5Z"]]`), &gaps); err != nil {
		t.Fatal(err)
	}
	for second, isWithin := range map[int64]bool{5: false, 15: true, 25: false} {
		trim := period{time.Unix(second, 0), time.Unix(second+1, 0)}
		if err := gaps.check([]period{trim}, time.Second); (err == nil) != isWithin || gaps.Include(second*1e6) != isWithin {
			t.Errorf("logs that were emptied at second %d give %v", second, err)
		}
	}
	if gaps.check(nil, time.Hour) == nil {
		t.Error("a gap passes without any fault")
	}
}
