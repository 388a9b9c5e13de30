package judge

import (
	"fmt"
	"math"
	"slices"

	"quorate/check/history"
)

// checkTimes holds the versions of a log's writes, and the read_time of requests and replies, against its order.
func (run *serial) checkTimes(ops []*history.Op) *Violation {
	var last *history.Op
	for _, write := range run.writes {
		if write.Version() == 0 {
			continue
		}
		if last != nil && write.Version() <= last.Version() {
			return broken(Versions, "The second write comes later in the log, and has no higher version.", last, write)
		}
		last = write
	}
	for _, read := range ops {
		// A commit that is under way may be missing at a time that a client has chosen, but not at that of a reply.
		at, begun := read.ReadTime, read.Call
		if at == 0 {
			at, begun = read.ReplyTime, math.MaxInt64
		}
		if at == 0 || read.Kind == history.Write || read.Success() == nil {
			continue
		}
		first, last := run.statesAt(at, begun)
		if !slices.ContainsFunc(run.states[first:last+1], func(s state) bool { return s.shows(read) }) {
			why := fmt.Sprintf("At the last read's time, %d, the group had %d to %d writes. It shows the state after %d.",
				at, first, last, run.lastShowing(read, len(run.writes)))
			return broken(ReadTimes, why, append(slices.Clone(run.writes[max(0, first-1):min(last+1, len(run.writes))]), read)...)
		}
	}
	return nil
}

// statesAt returns the first and the last state that may be that of a time, for a read that has begun then.
func (run *serial) statesAt(at, begun int64) (first, last int) {
	for n, write := range run.writes {
		if version := write.Version(); version > at {
			return first, n
		} else if version != 0 && write.Success().At < begun {
			first = n + 1
		}
	}
	return first, len(run.writes)
}

// Moment judges a read of a cluster that has been restored to some time. A write in doubt leaves more than one right answer.
type Moment func(read *history.Op) *Violation

// MomentOf takes a record that has passed, and to which nothing more can commit. It returns nil unless that has a log.
func MomentOf(ops []*history.Op, at int64) Moment {
	if isBank(ops) {
		if b, violation := openBank(withoutProbes(ops)); violation == nil {
			return b.moment(at)
		}
		return nil
	}
	run, violation := serialize(withoutProbes(ops))
	if violation != nil {
		return nil
	}
	first, last := run.statesAt(at, math.MaxInt64)
	states := slices.Clone(run.states[first : last+1])
	return func(read *history.Op) *Violation {
		if slices.ContainsFunc(states, func(s state) bool { return s.shows(read) }) {
			return nil
		}
		return broken(Restores, fmt.Sprintf("At the time to which it was restored, the group was %s.", states[0].cells), read)
	}
}
