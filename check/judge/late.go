package judge

import (
	"math"
	"time"

	"quorate/check/history"
)

// Margin is how long after its call has ended a write may still be overtaken by one that it then undoes.
const Margin = 5 * time.Second

// lastChance returns the time after which no write that is sent may come before op in the log.
func lastChance(op *history.Op) int64 {
	ended := int64(math.MinInt64)
	for _, answer := range op.Answers {
		if answer.OfCommit() {
			ended = max(ended, answer.At)
		}
	}
	if ended == math.MinInt64 {
		return math.MaxInt64
	}
	return ended + int64(Margin)
}

// checkNoLateWrites holds every write to its last chance. Only one in doubt can miss it and still respect real time.
func (run *serial) checkNoLateWrites() *Violation {
	var newest *history.Op
	for _, write := range run.writes {
		if newest != nil && newest.Call > lastChance(write) {
			why := "The first write was sent more than five seconds after the second had failed, and the log has it earlier."
			return broken(NoLateWrites, why, newest, write)
		}
		if newest == nil || write.Call > newest.Call {
			newest = write
		}
	}
	return nil
}

// fence is how long after its last chance a write may still be missed by a current read, and then apply.
const fence = 3 * time.Second

// checkMissedWrites looks for a write in doubt that has applied after a late enough read had missed it.
func (run *serial) checkMissedWrites(ops []*history.Op) *Violation {
	for n, write := range run.writes {
		if write.Success() != nil {
			continue
		}
		ended := lastChance(write)
		for _, read := range ops {
			counts := read.Kind == history.Read && read.Call-int64(fence) > ended && read.Success() != nil
			if counts && run.position[read] <= n && run.lastShowing(read, len(run.writes)) == n {
				return broken(NoLateWrites, "The write applied although this read, over eight seconds after its failure, had missed it.", write, read)
			}
		}
	}
	return nil
}
