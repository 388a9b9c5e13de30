package judge

import (
	"cmp"
	"fmt"
	"slices"
	"sort"

	"quorate/check/history"
)

// event is the call of an operation, or its acknowledgement.
type event struct {
	at       int64
	returned bool
	op       *history.Op
}

// events lists the writes that committed and the reads that answered, by time.
// Calls come first in a tie, since equal times prove no order.
func (run *serial) events(ops []*history.Op) []event {
	var calls, returns []event
	for _, op := range ops {
		success := op.Success()
		if success != nil || run.position[op] != 0 {
			calls = append(calls, event{op.Call, false, op})
		}
		if success != nil && op.Kind != history.Snapshot {
			returns = append(returns, event{success.At, true, op})
		}
	}
	all := append(calls, returns...)
	slices.SortStableFunc(all, func(a, b event) int { return cmp.Compare(a.at, b.at) })
	return all
}

// floor is the longest prefix of the log that some client is known to have seen.
type floor struct {
	position int
	setBy    *history.Op
}

// checkRealTime places every read in the log. A current read goes at the first
// state that fits, at or above the floor when it was called. A later place
// could only raise the floor for others, so if this fails, every placement does.
func (run *serial) checkRealTime(ops []*history.Op) *Violation {
	// sentBy[n] is when the last of the first n+1 writes was sent.
	sentBy := make([]int64, len(run.writes))
	for n, write := range run.writes {
		sentBy[n] = max(write.Call, sentBy[max(n-1, 0)])
	}
	var seen floor
	for _, e := range run.events(ops) {
		op := e.op
		switch {
		case e.returned:
			if run.position[op] > seen.position {
				seen = floor{run.position[op], op}
			}
		case op.Kind == history.Write:
			if run.position[op] <= seen.position {
				why := "The second operation began after the first had ended, and the log has it earlier."
				return broken(Serializable, why, seen.setBy, op)
			}
		default:
			end := op.Success().At
			ceiling := sort.Search(len(sentBy), func(n int) bool { return sentBy[n] > end })
			if violation := run.place(op, seen, ceiling); violation != nil {
				return violation
			}
		}
	}
	return nil
}

// place finds a state for the read, among those whose writes had all been sent.
func (run *serial) place(read *history.Op, seen floor, ceiling int) *Violation {
	if read.Kind == history.Read {
		for n := seen.position; n <= ceiling; n++ {
			if run.states[n].shows(read) {
				run.position[read] = n
				return nil
			}
		}
	}
	last := run.lastShowing(read, ceiling)
	switch {
	case last < 0:
		why := fmt.Sprintf("No prefix of the log gives this answer. After the %d writes that it could have seen, the group was %s.",
			ceiling, run.states[ceiling].cells)
		return broken(CommittedPrefix, why, append(slices.Clone(run.writes[max(0, ceiling-3):ceiling]), read)...)
	case read.Kind == history.Snapshot:
		return nil
	}
	promise := CurrentReads
	if seen.setBy.Kind == history.Read {
		promise = NoGoingBack
	}
	why := fmt.Sprintf("The last read below misses write number %d of the group, shown first. It began after a client had seen number %d.",
		last+1, seen.position)
	return broken(promise, why, slices.Compact([]*history.Op{run.writes[last], seen.setBy, read})...)
}
